//! The progress timeouts of a session's channels.
//!
//! A channel that is queued cannot progress, so its timeout is suspended for up to `stream_queue_timeout`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::StreamTerms;
use super::context::{ChannelKey, StreamLink};
use crate::memory::RETRY_INTERVAL;
use crate::time::{Timer, TimerSet};
use crate::{LimitError, QueueTimeout, StreamError, Time};

/// How often a slow receiver reports progress, which the sender cannot see otherwise. It follows the shortest timeout
/// of the session's channels, since those that are queued depend on the reports of the others.
pub(super) struct ReportInterval(Duration);

impl Default for ReportInterval {
    fn default() -> Self {
        Self(Duration::from_secs(2))
    }
}

impl ReportInterval {
    pub fn duration(&self) -> Duration {
        self.0
    }

    pub fn record_timeout(&mut self, timeout: Duration) {
        self.0 = self.0.min(timeout / 8);
    }
}

#[derive(Default)]
pub(super) struct ProgressTimeouts {
    channels: BTreeMap<ChannelKey, Channel>,
    /// By [`StreamTerms::queue`].
    queues: BTreeMap<u64, Queue>,
    timers: TimerSet<ChannelKey>,
    /// The length of the link's past waits for a connection slot, and the start of the current one.
    slot_wait_total: Duration,
    slot_wait_start: Option<Time>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Progress {
    time: Time,
    /// How long the link had waited for slots until `time`.
    slot_wait: Duration,
}

struct Channel {
    terms: StreamTerms,
    progress: Progress,
    /// Until its receiver first reads it, a stream is queued behind the other streams of its queue.
    is_started: bool,
    timer: Timer,
}

#[derive(Default)]
struct Queue {
    /// The last progress of a started channel.
    progress: Progress,
    channel_count: usize,
}

impl ProgressTimeouts {
    pub fn insert(&mut self, key: ChannelKey, terms: StreamTerms, now: Time) {
        let mut timer = Timer::default();
        self.timers.arm(&mut timer, key, now + terms.timeout);
        self.queues.entry(terms.queue).or_default().channel_count += 1;
        self.channels.insert(key, Channel { terms, progress: self.create_progress(now), is_started: false, timer });
    }

    /// Returns the time from which the channel's timeout was running.
    pub fn remove(&mut self, key: ChannelKey) -> Option<Time> {
        let progress = self.find_progress(key)?;
        let mut channel = self.channels.remove(&key)?;
        self.timers.disarm(&mut channel.timer, key);
        let queue = self.queues.get_mut(&channel.terms.queue)?;
        queue.channel_count -= 1;
        if queue.channel_count == 0 {
            self.queues.remove(&channel.terms.queue);
        }
        Some(progress.time)
    }

    pub fn terms(&self, key: ChannelKey) -> Option<StreamTerms> {
        Some(self.channels.get(&key)?.terms)
    }

    pub fn set_timeout(&mut self, key: ChannelKey, timeout: Duration) {
        let Some(channel) = self.channels.get_mut(&key) else { return };
        channel.terms.timeout = timeout;
        self.timers.arm(&mut channel.timer, key, channel.progress.time + timeout);
    }

    /// Records that the receiver reads the channel.
    pub fn record_start(&mut self, key: ChannelKey) {
        if let Some(channel) = self.channels.get_mut(&key).filter(|channel| !channel.is_started) {
            channel.is_started = true;
            channel.progress = channel.progress.max(self.queues[&channel.terms.queue].progress);
        }
    }

    pub fn record_progress(&mut self, key: ChannelKey, now: Time) {
        let progress = self.create_progress(now);
        let Some(channel) = self.channels.get_mut(&key) else { return };
        channel.progress = progress;
        if channel.is_started {
            self.queues.entry(channel.terms.queue).and_modify(|queue| queue.progress = progress);
        }
    }

    /// `is_queued` tells whether the session waits for a transfer scheduler, which counts as a wait for a slot.
    pub fn observe_link(&mut self, link: &dyn StreamLink, is_queued: bool) {
        let is_waiting = is_queued && !link.is_suspect();
        self.slot_wait_total = self.create_progress(link.now()).slot_wait;
        self.slot_wait_start = is_waiting.then(|| link.now());
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.next_deadline().filter(|&deadline| deadline < Time::MAX)
    }

    /// Returns a channel that has timed out. `find_memory_limit` tells whether a channel waits for memory.
    pub fn pop_expired(
        &mut self,
        link: &dyn StreamLink,
        find_memory_limit: impl Fn(ChannelKey) -> Option<LimitError>,
    ) -> Option<(ChannelKey, StreamError)> {
        let (now, queue_timeout) = (link.now(), link.config().stream_queue_timeout);
        loop {
            let key = self.timers.pop_expired(now)?;
            let memory_limit = find_memory_limit(key).filter(|_| !link.is_suspect());
            let limit = memory_limit;
            let progress = if memory_limit.is_some() { self.create_progress(now) } else { self.find_progress(key)? };
            let resumed_at = progress.time + (self.create_progress(now).slot_wait - progress.slot_wait);
            let channel = self.channels.get_mut(&key)?;
            self.timers.disarm(&mut channel.timer, key);
            let timeout = channel.terms.timeout;
            let (deadline, queue_deadline) = (resumed_at + timeout, channel.progress.time + queue_timeout.max(timeout));
            if deadline <= now {
                return Some((key, StreamError::Timeout { timeout }));
            }
            if queue_deadline <= now {
                return Some((key, StreamError::Queued(QueueTimeout { timeout: queue_timeout, limit })));
            }
            // The peer chooses the timeout, and must not make a waiting channel poll at that rate.
            let deadline = if limit.is_some() { deadline.max(now + RETRY_INTERVAL) } else { deadline };
            self.timers.arm(&mut channel.timer, key, deadline.min(queue_deadline));
        }
    }

    /// Returns the last progress of the channel, or of the channels behind which it is queued.
    fn find_progress(&self, key: ChannelKey) -> Option<Progress> {
        let Channel { terms, progress, is_started, .. } = *self.channels.get(&key)?;
        Some(if is_started { progress } else { progress.max(self.queues[&terms.queue].progress) })
    }

    fn create_progress(&self, now: Time) -> Progress {
        Progress { time: now, slot_wait: self.slot_wait_total + (now - self.slot_wait_start.unwrap_or(now)) }
    }
}
