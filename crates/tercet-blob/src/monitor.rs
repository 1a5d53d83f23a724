//! What a fetch has achieved and when, for its callback, its incoming call and its timeouts.

use std::time::Duration;

use tercet::ProgressReporter;
use tokio::time::Instant;

use crate::Progress;
use crate::content::Content;
use crate::piece_set::PieceSet;

const REPORT_INTERVAL: Duration = Duration::from_millis(10);

#[derive(derive_more::Debug)]
pub(crate) struct Monitor {
    /// Of the incoming call that awaits the fetch.
    pub reporter: Option<ProgressReporter>,
    #[debug(skip)]
    pub callback: Box<dyn FnMut(Progress) + Send>,
    /// The latest argument of `callback`.
    pub verified_bytes: Option<u64>,
    verified_at: Instant,
    reported_at: Instant,
    /// The first loss of the host since the fetch last advanced or waited in its queue.
    lost_at: Option<Instant>,
}

/// Why a fetch receives nothing.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wait {
    /// The host answers, and serves other recipients first.
    Admission,
    /// A stream is open. Its own timeout distinguishes a queue from a stall.
    Stream,
}

impl Monitor {
    pub fn new(reporter: Option<ProgressReporter>) -> Self {
        let (callback, now) = (Box::new(|_| ()), Instant::now());
        Self { reporter, callback, verified_bytes: None, verified_at: now, reported_at: now, lost_at: None }
    }

    /// Starts the timeouts.
    pub fn start(&mut self) {
        self.verified_at = Instant::now();
    }

    /// Reports the `pieces` of `content`, and returns the time since a byte last arrived.
    pub fn record_state(&mut self, content: &Content, pieces: &PieceSet, wait: Option<Wait>) -> Duration {
        let (now, layout) = (Instant::now(), content.layout());
        let verified_bytes = layout.count_bytes(pieces);
        if self.verified_bytes.replace(verified_bytes) != Some(verified_bytes) {
            (self.verified_at, self.lost_at) = (now, None);
            (self.callback)(Progress { verified_bytes, length: layout.length() });
        }
        self.lost_at.take_if(|_| wait == Some(Wait::Admission));
        let arrival_at = *content.last_arrival_at.lock();
        // Streams that stall one after another must not keep the call alive.
        let active_at = if wait.is_some() && self.lost_at.is_none() { now } else { arrival_at };
        if active_at >= self.reported_at + REPORT_INTERVAL {
            self.reported_at = active_at;
            self.reporter.iter().for_each(ProgressReporter::report_progress);
        }
        now - self.verified_at.max(arrival_at)
    }

    pub fn record_host_loss(&mut self) {
        self.lost_at.get_or_insert_with(Instant::now);
    }

    /// Returns how much longer the fetch may try to reach its host.
    pub fn compute_reconnect_time(&self, reconnect_timeout: Duration, queue_timeout: Duration) -> Duration {
        let outage = self.lost_at.map_or(Duration::ZERO, |time| time.elapsed());
        let until_stall = reconnect_timeout.max(queue_timeout).saturating_sub(self.verified_at.elapsed());
        reconnect_timeout.saturating_sub(outage).min(until_stall)
    }
}

/// Counts the whole of `work`, which is local, as progress.
pub(crate) async fn report_during<T>(reporter: Option<&ProgressReporter>, work: impl Future<Output = T>) -> T {
    let Some(reporter) = reporter else { return work.await };
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(5 * REPORT_INTERVAL, &mut work).await {
            Ok(output) => return output,
            Err(_) => reporter.report_progress(),
        }
    }
}
