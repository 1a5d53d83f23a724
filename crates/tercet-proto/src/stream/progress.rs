//! The progress timeouts of a session's channels, and the reports that the peer needs for its own.
//!
//! A channel that is queued cannot progress. The end at which it waits therefore reports the wait at regular intervals, and
//! both ends add its length to their timeouts, for up to `stream_queue_timeout`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::ChannelKey::{self, Recv, Send};
use super::{StreamContext, StreamFrame, StreamTerms};
use crate::link::LinkHandle;
use crate::packet::ChannelId;
use crate::small_map::SmallMap;
use crate::time::{Timer, TimerSet};
use crate::timers::TIMER_GRANULARITY;
use crate::{LimitError, QueueTimeout, StreamError, Time};

/// Progress is reported within this part of a timeout.
const PROGRESS_REPORT_DIVISOR: u32 = 8;
/// A partition costs a channel at most this much more of its timeout than it lasts.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A wait is reported at least this many times in a timeout.
const WAIT_REPORT_COUNT: u32 = 4;
/// The most channels in one `Queued` frame, which bounds the work that it causes.
pub(super) const MAX_QUEUED_RUN_LENGTH: usize = 16;
/// The peer chooses the timeouts, and must not make this node visit each of its channels at that rate.
const MIN_WAIT_REPORT_INTERVAL_PER_CHANNEL: Duration = Duration::from_micros(20);
/// The same for the timer of a channel that waits for memory.
const MIN_MEMORY_WAIT_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(smart_default::SmartDefault)]
pub(super) struct ProgressTracker {
    channels: SmallMap<ChannelKey, Channel>,
    /// By [`StreamTerms::queue`].
    queues: SmallMap<u64, Queue>,
    timers: TimerSet<ChannelKey>,
    /// The incoming channels with progress that their sender cannot see.
    unreported: BTreeSet<ChannelId>,
    /// Since when there has been progress to report.
    unreported_since: Option<Time>,
    /// Since when channels have waited at this end without an interruption, and without a report.
    waiting_since: Option<Time>,
    unreported_wait_since: Option<Time>,
    is_wait_report_due: bool,
    suspect_since: Option<Time>,
    /// Reports follow the shortest timeout of the session, since queued channels depend on the reports of the others.
    #[default(Duration::from_secs(30))]
    shortest_timeout: Duration,
}

struct Channel {
    terms: StreamTerms,
    progress_at: Time,
    /// Its latest progress, plus the length of its waits since.
    restarted_at: Time,
    /// The end of the waits that `restarted_at` includes.
    waited_until: Option<Time>,
    /// The period before the latest wait. Delayed reports arrive together, so the next one can extend that wait into it.
    uncounted_period: Range<Time>,
    /// Until its receiver first reads it, a stream is queued behind the other streams of its queue.
    is_started: bool,
    timer: Timer,
}

impl Channel {
    /// Returns the length of the part of `wait` that was not counted before.
    fn add_wait(&mut self, wait: Range<Time>) -> Duration {
        let previous_end = self.waited_until.replace(wait.end).unwrap_or(Time::ZERO);
        if previous_end < wait.start {
            self.uncounted_period = previous_end..wait.start;
            return wait.end - wait.start;
        }
        let Range { start, end } = self.uncounted_period;
        self.uncounted_period.end = wait.start.clamp(start, end);
        (wait.end - previous_end) + (end - self.uncounted_period.end)
    }
}

#[derive(Default)]
struct Queue {
    /// The latest `restarted_at` of a started or waiting channel.
    restarted_at: Time,
    channel_count: usize,
}

impl ProgressTracker {
    pub fn insert(&mut self, key: ChannelKey, terms: StreamTerms, now: Time) {
        let channel = Channel {
            terms,
            progress_at: now,
            restarted_at: now,
            waited_until: None,
            uncounted_period: Time::ZERO..Time::ZERO,
            is_started: false,
            timer: Timer::default(),
        };
        self.channels.insert(key, channel);
        let queue = self.queues.remove(&terms.queue).unwrap_or_default();
        self.queues.insert(terms.queue, Queue { channel_count: queue.channel_count + 1, ..queue });
        self.set_timeout(key, terms.timeout);
    }

    /// Returns the time from which the channel's timeout was running.
    pub fn remove(&mut self, key: ChannelKey) -> Option<Time> {
        let restarted_at = self.find_restart_time(key)?;
        let mut channel = self.channels.remove(&key)?;
        self.timers.disarm(&mut channel.timer, key);
        if let Recv(channel) = key {
            self.unreported.remove(&channel);
        }
        let queue = self.queues.get_mut(&channel.terms.queue)?;
        queue.channel_count -= 1;
        if queue.channel_count == 0 {
            self.queues.remove(&channel.terms.queue);
        }
        Some(restarted_at)
    }

    pub fn terms(&self, key: ChannelKey) -> Option<StreamTerms> {
        Some(self.channels.get(&key)?.terms)
    }

    pub fn is_at_host(&self, key: ChannelKey) -> bool {
        self.terms(key).is_some_and(|terms| terms.queue % 2 == 1)
    }

    pub fn set_timeout(&mut self, key: ChannelKey, timeout: Duration) {
        let Some(channel) = self.channels.get_mut(&key) else { return };
        (channel.terms.timeout, self.shortest_timeout) = (timeout, self.shortest_timeout.min(timeout));
        self.timers.arm(&mut channel.timer, key, channel.restarted_at + timeout);
    }

    /// Records that the receiver reads the channel.
    pub fn record_start(&mut self, key: ChannelKey) {
        if let Some(channel) = self.channels.get_mut(&key).filter(|channel| !channel.is_started)
            && let Some(queue) = self.queues.get(&channel.terms.queue)
        {
            channel.is_started = true;
            channel.restarted_at = channel.restarted_at.max(queue.restarted_at);
        }
    }

    pub fn record_progress(&mut self, key: ChannelKey, now: Time) {
        let Some(channel) = self.channels.get_mut(&key) else { return };
        (channel.progress_at, channel.restarted_at) = (channel.progress_at.max(now), channel.restarted_at.max(now));
        if let Some(queue) = self.queues.get_mut(&channel.terms.queue).filter(|_| channel.is_started) {
            queue.restarted_at = queue.restarted_at.max(now);
        }
    }

    /// Records that the channel has waited at either end for `duration`, which may overlap earlier reports.
    pub fn record_wait(&mut self, key: ChannelKey, now: Time, duration: Duration) {
        if let Some(channel) = self.channels.get_mut(&key)
            && let Some(queue) = self.queues.get_mut(&channel.terms.queue)
        {
            let duration = channel.add_wait(now.saturating_sub(duration)..now);
            let start =
                if channel.is_started { channel.restarted_at } else { channel.restarted_at.max(queue.restarted_at) };
            channel.restarted_at = now.min(start + duration);
            queue.restarted_at = queue.restarted_at.max(channel.restarted_at);
        }
    }

    /// Adds a stall of this node to the timeouts of the uploads that its handlers read. Their queues keep their times,
    /// which are also the deadlines of calls that have not started.
    pub fn handle_stall(&mut self, now: Time, stall: Duration, is_payload: impl Fn(ChannelId) -> bool) {
        let keys = Vec::from_iter(self.channels.iter().map(|(&key, _)| key));
        for key in keys.into_iter().filter(|&key| matches!(key, Recv(channel) if !is_payload(channel))) {
            let is_at_host = self.is_at_host(key);
            if let Some(channel) = self.channels.get_mut(&key).filter(|channel| is_at_host && channel.is_started) {
                channel.restarted_at = now.min(channel.restarted_at + stall);
            }
        }
    }

    /// Records progress that the channel's receiver has caused.
    pub fn record_consumption(&mut self, key: ChannelKey, now: Time) {
        self.record_start(key);
        self.record_progress(key, now);
        if let Recv(channel) = key {
            self.unreported.insert(channel);
        }
    }

    /// Sends the reports of progress that are due. `has_waiters` tells whether any channel may wait at this end.
    pub fn advance(&mut self, context: &mut StreamContext, has_waiters: bool) {
        let now = context.link.now();
        if context.link.is_suspect() {
            if self.suspect_since.is_none() {
                self.suspect_since = Some(now);
                self.extend_reported_waits(context.link.last_arrival());
            }
        } else if let Some(since) = self.suspect_since.take() {
            // The peer could not report that these still wait, and its reports compete with everything else that resumes.
            let waited = self.channels.iter().filter(|(_, channel)| channel.waited_until.is_some());
            Vec::from_iter(waited.map(|(&key, _)| key))
                .into_iter()
                .for_each(|key| self.record_wait(key, now, now - since));
        }
        self.waiting_since = has_waiters.then(|| self.waiting_since.unwrap_or(now));
        self.unreported_wait_since = self.unreported_wait_since.or(has_waiters.then_some(now));
        self.unreported_since = (!self.unreported.is_empty()).then(|| self.unreported_since.unwrap_or(now));
        if self.find_progress_report_time().is_some_and(|time| time <= now) {
            self.unreported_since = None;
            while let Some(channel) = self.unreported.pop_first() {
                context.send_frame(StreamFrame::Progress { channel, time: now });
            }
        }
    }

    /// Returns whether [`Self::report_waits`] must be called. A report to a suspect peer is due as soon as it answers.
    pub fn poll_wait_report(&mut self, link: &LinkHandle) -> bool {
        if self.find_wait_report_time().is_some_and(|time| time <= link.now()) {
            (self.unreported_wait_since, self.is_wait_report_due) = (None, true);
        }
        !link.is_suspect() && std::mem::take(&mut self.is_wait_report_due)
    }

    /// Extends the timeouts of the channels that wait at this end, and tells the peer.
    pub fn report_waits(&mut self, context: &mut StreamContext, mut keys: Vec<ChannelKey>) {
        keys.sort_unstable();
        let now = context.link.now();
        let duration = now - self.waiting_since.unwrap_or(now);
        keys.iter().for_each(|&key| self.record_wait(key, now, duration));
        let is_next = |key: &ChannelKey, next: &ChannelKey| match (key, next) {
            (Send(channel), Send(next)) | (Recv(channel), Recv(next)) => channel.0 + 1 == next.0,
            _ => false,
        };
        for run in keys.chunk_by(is_next).flat_map(|run| run.chunks(MAX_QUEUED_RUN_LENGTH)) {
            let (key @ (Send(first_channel) | Recv(first_channel)), count) = (run[0], run.len() as u64);
            let is_sender = key == Send(first_channel);
            context.send_frame(StreamFrame::Queued { first_channel, count, is_sender, duration });
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let deadlines = [self.timers.next_deadline(), self.find_progress_report_time(), self.find_wait_report_time()];
        deadlines.into_iter().flatten().min()
    }

    /// Returns a channel that has timed out. `find_memory_limit` tells whether a channel waits for memory.
    pub fn pop_expired(
        &mut self,
        link: &LinkHandle,
        find_memory_limit: impl Fn(ChannelKey) -> Option<LimitError>,
    ) -> Option<(ChannelKey, StreamError)> {
        let (now, queue_timeout) = (link.now(), link.config().stream_queue_timeout);
        loop {
            let key = self.timers.pop_expired(now)?;
            let limit = find_memory_limit(key).filter(|_| !link.is_suspect());
            let restarted_at = if limit.is_some() { now } else { self.find_restart_time(key)? };
            let channel = self.channels.get_mut(&key)?;
            self.timers.disarm(&mut channel.timer, key);
            let timeout = channel.terms.timeout;
            let (deadline, queue_deadline) = (restarted_at + timeout, channel.progress_at + queue_timeout.max(timeout));
            if deadline <= now {
                return Some((key, StreamError::Timeout { timeout }));
            }
            if queue_deadline <= now {
                return Some((key, StreamError::Queued(QueueTimeout { timeout: queue_timeout, limit })));
            }
            let deadline = if limit.is_some() { deadline.max(now + MIN_MEMORY_WAIT_TIMEOUT) } else { deadline };
            self.timers.arm(&mut channel.timer, key, deadline.min(queue_deadline));
        }
    }

    /// Returns the last restart of the channel, or of the channels behind which it is queued.
    pub fn find_restart_time(&self, key: ChannelKey) -> Option<Time> {
        let Channel { terms, restarted_at, is_started, .. } = *self.channels.get(&key)?;
        Some(if is_started { restarted_at } else { restarted_at.max(self.queues.get(&terms.queue)?.restarted_at) })
    }

    pub fn find_queue_restart_time(&self, key: ChannelKey) -> Option<Time> {
        Some(self.queues.get(&self.terms(key)?.queue)?.restarted_at)
    }

    /// Counts the waits whose next report was not due before the peer fell silent at `silent_since`.
    fn extend_reported_waits(&mut self, silent_since: Time) {
        let interval = self.compute_wait_report_interval();
        let waits = self.channels.iter().filter_map(|(&key, channel)| {
            let end = channel.waited_until.filter(|&end| (channel.progress_at..silent_since).contains(&end))?;
            (silent_since - end <= interval).then_some((key, silent_since - end))
        });
        Vec::from_iter(waits).into_iter().for_each(|(key, duration)| self.record_wait(key, silent_since, duration));
    }

    fn find_progress_report_time(&self) -> Option<Time> {
        let since = self.unreported_since?;
        Some(since + MAX_REPORT_INTERVAL.min(self.shortest_timeout / PROGRESS_REPORT_DIVISOR))
    }

    fn find_wait_report_time(&self) -> Option<Time> {
        Some(self.unreported_wait_since? + self.compute_wait_report_interval())
    }

    fn compute_wait_report_interval(&self) -> Duration {
        let min_interval = TIMER_GRANULARITY + MIN_WAIT_REPORT_INTERVAL_PER_CHANNEL * self.channels.len() as u32;
        min_interval.max(MAX_REPORT_INTERVAL.min(self.shortest_timeout / WAIT_REPORT_COUNT))
    }
}
