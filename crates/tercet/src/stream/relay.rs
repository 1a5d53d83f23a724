//! Passes progress between an outgoing stream and what its source reads.
//!
//! A relay reads only when its own receiver grants credit, which a slow one does rarely. The progress of that receiver
//! therefore counts for the received streams that feed the relay. The application's code is between the two, so they are
//! related by a read while the source is polled, or by a read and a write to a pipe with the same waker.

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::Context;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tercet_proto::{StreamId, Time};
use tokio::time::{Sleep, sleep};

use super::{Caller, Receiver};
use crate::shared::Shared;

/// How often a stream passes on the progress of its receiver, or reports that of its source.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(200);

thread_local! {
    /// Present while a sender polls its source.
    static SOURCE_ACTIVITY: RefCell<Option<Activity>> = const { RefCell::new(None) };
    /// By the address of the waker of the read.
    static LATEST_READS: RefCell<UpstreamMap> = RefCell::default();
}

/// Names a received stream without keeping it open.
#[derive(Clone, Debug)]
pub struct Upstream(pub(super) Weak<Receiver>);

impl PartialEq for Upstream {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl Upstream {
    /// Restarts the timeout as of `age` ago, unless the stream's reader waits for bytes. Returns false if the stream is closed.
    pub(super) fn record_progress(&self, age: Duration) -> bool {
        let Some(receiver) = self.0.upgrade() else { return false };
        receiver.node.shared().update(|state| state.endpoint.stream(receiver.id).record_relay_progress(age));
        true
    }

    pub(super) fn find_caller(&self) -> Option<Caller> {
        self.0.upgrade()?.caller
    }

    /// Records that the task of `context` reads this stream, or data that came from it.
    pub fn record_read(&self, context: &Context<'_>) {
        let record_in_source = |activity: &RefCell<Option<Activity>>| {
            activity.borrow_mut().as_mut().map(|activity| activity.upstreams.insert(self.0.as_ptr().addr(), self))
        };
        // A thread's destructors can read a stream.
        if SOURCE_ACTIVITY.try_with(record_in_source) == Ok(None) {
            _ = LATEST_READS.try_with(|reads| reads.borrow_mut().insert(get_waker_address(context), self));
        }
    }

    /// Returns the stream that the task of `context` has read last on this thread.
    pub(super) fn find_latest_read(context: &Context<'_>) -> Option<Self> {
        LATEST_READS.try_with(|reads| reads.borrow().0.get(&get_waker_address(context)).cloned()).ok()?
    }
}

pub(super) fn get_waker_address(context: &Context<'_>) -> usize {
    context.waker().data().addr()
}

/// Records that the source that is being polled has made progress without producing bytes.
pub(super) fn record_source_progress() {
    _ = SOURCE_ACTIVITY
        .try_with(|activity| activity.borrow_mut().as_mut().map(|activity| activity.has_progress = true));
}

/// Whether the poller of the current source wants a received stream to stay open after its end.
pub(super) fn keeps_ended_stream() -> bool {
    SOURCE_ACTIVITY.try_with(|activity| activity.borrow().as_ref().is_some_and(|activity| activity.keeps_ended_stream))
        == Ok(true)
}

/// Requires [`keeps_ended_stream`].
pub(super) fn keep_ended_stream(receiver: Arc<Receiver>) {
    SOURCE_ACTIVITY.with_borrow_mut(|activity| activity.as_mut()?.ended_stream.replace(receiver));
}

#[derive(Default)]
struct UpstreamMap(FxHashMap<usize, Upstream>);

impl UpstreamMap {
    /// Removes the closed streams before the map would grow.
    fn insert(&mut self, key: usize, upstream: &Upstream) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, upstream| upstream.0.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        self.0.insert(key, upstream.clone());
    }
}

/// What the polls of a source have done.
#[derive(Default)]
struct Activity {
    /// By their addresses.
    upstreams: UpstreamMap,
    has_progress: bool,
    keeps_ended_stream: bool,
    ended_stream: Option<Arc<Receiver>>,
}

/// The state of one outgoing stream, or of a copy to a file.
#[derive(Default)]
pub(super) struct Relay {
    activity: Activity,
    timer: Option<Pin<Box<Sleep>>>,
    /// The latest progress of the stream that was passed upstream.
    progress_at: Option<Time>,
    /// The stream waits for its source, so its receiver does not delay any read.
    pub(super) is_source_pending: bool,
    /// The source has returned a chunk since the latest report, so it is not idle even while it is pending.
    pub(super) has_new_chunk: bool,
}

impl Relay {
    /// With `keeps_ended_stream`, the received stream that ends last stays open, so that progress can still be reported to it.
    pub(super) fn new(keeps_ended_stream: bool) -> Self {
        Self { activity: Activity { keeps_ended_stream, ..Activity::default() }, ..Self::default() }
    }

    pub(super) fn close_ended_stream(&mut self) {
        self.activity.ended_stream = None;
    }

    /// Runs `poll_source`, and records what it reads.
    pub(super) fn observe_source<T>(&mut self, poll_source: impl FnOnce() -> T) -> T {
        // A source can make a call, which polls another source.
        let outer = SOURCE_ACTIVITY.try_with(|activity| activity.replace(Some(std::mem::take(&mut self.activity))));
        let _guard = scopeguard::guard(outer, |outer| {
            self.activity = outer.ok().and_then(|outer| SOURCE_ACTIVITY.replace(outer)).unwrap_or_default();
        });
        poll_source()
    }

    pub(super) fn list_upstreams(&self) -> Vec<Upstream> {
        self.activity.upstreams.0.values().cloned().collect()
    }

    /// Makes the reports for the outgoing stream `id` that are due, and wakes `context` for the next ones.
    pub(super) fn poll_reports(&mut self, context: &mut Context<'_>, shared: &Arc<Shared>, id: StreamId) {
        let Activity { upstreams: UpstreamMap(upstreams), has_progress, .. } = &mut self.activity;
        while (*has_progress || (!upstreams.is_empty() && (self.has_new_chunk || !self.is_source_pending)))
            && self.timer.get_or_insert_with(|| Box::pin(sleep(REPORT_INTERVAL))).as_mut().poll(context).is_ready()
        {
            (self.timer, self.has_new_chunk) = (None, false);
            let progress_at = shared.update(|state| {
                if std::mem::take(has_progress) {
                    state.endpoint.stream(id).record_source_progress();
                }
                state.endpoint.stream(id).find_timeout_start()
            });
            if let Some(time) = progress_at.filter(|_| progress_at > self.progress_at) {
                self.progress_at = progress_at;
                // Progress gets older at each relay, so relays that feed each other cannot renew it without end.
                let age = shared.runtime.now() - time + REPORT_INTERVAL;
                upstreams.retain(|_, upstream| upstream.record_progress(age));
            }
        }
    }
}
