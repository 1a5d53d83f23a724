//! The incoming large payloads of a session.
//!
//! A payload gets memory for all of its bytes at once, so partial payloads cannot deadlock. Those beyond the session's
//! window wait for it in order. The window grows while it is exceeded, so that a series of payloads waits only once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::timeout::ReportInterval;
use super::{DataError, INITIAL_PAYLOAD_WINDOW_BYTES, StreamContext, StreamFrame, compare_counts};
use crate::memory::{Category, RETRY_INTERVAL};
use crate::transfer::Direction::Incoming;
use crate::transport::ChannelId;
use crate::{Limit, LimitError, Time};

#[derive(Default)]
pub(super) struct RecvPayloads {
    payloads: BTreeMap<ChannelId, RecvPayload>,
    /// The payloads that wait for credit.
    blocked: BTreeSet<ChannelId>,
    /// The payload that has memory, but credit for only a part of its bytes.
    partially_credited: Option<ChannelId>,
    /// The bytes that senders may send, and that have not arrived.
    in_flight_bytes: usize,
    wait: Option<MemoryWait>,
    allocated_bytes: usize,
    /// The part of `allocated_bytes` that came without credit.
    window_bytes: usize,
    /// What was added to the initial window.
    extra_window: usize,
    window_used_at: Time,
    window_lifetime: Duration,
    report_interval: ReportInterval,
}

#[derive(Clone, Copy)]
struct MemoryWait {
    limit: LimitError,
    retry_at: Time,
    /// The node's count of served waits, and since when it has had this value.
    served_count: usize,
    stalled_since: Time,
}

struct RecvPayload {
    length: usize,
    /// Allocated with the credit, or with the first byte.
    buffer: Option<Vec<u8>>,
    uses_window: bool,
    /// The offset up to which the sender may send.
    limit: usize,
    reported_at: Time,
}

impl RecvPayload {
    fn count_in_flight(&self) -> usize {
        self.limit.saturating_sub(self.buffer.as_ref().map_or(0, Vec::len))
    }
}

impl RecvPayloads {
    pub fn insert(&mut self, channel: ChannelId, length: usize, now: Time) {
        self.payloads
            .insert(channel, RecvPayload { length, buffer: None, uses_window: false, limit: 0, reported_at: now });
        self.window_used_at = now;
    }

    /// Returns the payload if it is complete.
    pub fn remove(&mut self, channel: ChannelId) -> Option<Vec<u8>> {
        let payload = self.payloads.remove(&channel)?;
        if self.blocked.remove(&channel) && self.blocked.is_empty() {
            self.wait = None;
        }
        self.partially_credited.take_if(|credited| *credited == channel);
        self.in_flight_bytes -= payload.count_in_flight();
        self.window_bytes -= if payload.uses_window { payload.length } else { 0 };
        payload
            .buffer
            .inspect(|buffer| self.allocated_bytes -= buffer.capacity())
            .filter(|buffer| buffer.len() == payload.length)
    }

    pub fn contains(&self, channel: ChannelId) -> bool {
        self.payloads.contains_key(&channel)
    }

    pub fn allocated_bytes(&self) -> usize {
        self.allocated_bytes
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    pub fn promised_bytes(&self) -> usize {
        self.extra_window.saturating_sub(self.allocated_bytes)
    }

    pub fn find_queue_limit(&self, channel: ChannelId) -> Option<LimitError> {
        self.wait.filter(|_| self.blocked.contains(&channel)).map(|wait| wait.limit)
    }

    /// Returns the first payload that waits for memory, its limit, and since when no waiter of the node was served.
    pub fn find_stalled(&self) -> Option<(ChannelId, LimitError, Time)> {
        // A payload that is arriving frees its memory or times out by itself.
        let wait = self.wait.filter(|_| self.allocated_bytes == 0)?;
        Some((*self.blocked.first()?, wait.limit, wait.stalled_since))
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.compute_window_expiry().into_iter().chain(self.wait.map(|wait| wait.retry_at)).min()
    }

    pub fn record_timeout(&mut self, timeout: Duration) {
        self.report_interval.record_timeout(timeout);
    }

    pub fn handle_blocked(&mut self, channel: ChannelId) {
        if self.payloads.get(&channel).is_some_and(|payload| payload.buffer.is_none()) {
            self.blocked.insert(channel);
        }
    }

    /// Returns whether the payload is complete.
    pub fn handle_data(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        bytes: &[u8],
    ) -> Result<bool, DataError> {
        let Some(RecvPayload { length, buffer: Some(buffer), reported_at, limit, .. }) =
            self.payloads.get_mut(&channel)
        else {
            self.admit_uncredited(context, channel)?;
            return self.handle_data(context, channel, bytes);
        };
        let (now, length) = (context.link.now(), *length);
        if buffer.len() + bytes.len() > length {
            return Err(DataError::Violation("payload data exceeds its length"));
        }
        if let released_bytes @ 1.. = length - buffer.capacity() {
            context.account.check(released_bytes).map_err(DataError::Limit)?;
            buffer.reserve_exact(length - buffer.len());
            self.allocated_bytes += released_bytes;
            context.account.add(Category::RecvStreams, released_bytes);
        }
        self.in_flight_bytes -= limit.saturating_sub(buffer.len()).min(bytes.len());
        buffer.extend_from_slice(bytes);
        if buffer.len() < length && now - *reported_at >= self.report_interval.duration() {
            *reported_at = now;
            context.send_frame(StreamFrame::Credit { channel, limit: *limit as u64, is_progress: true });
        }
        Ok(buffer.len() == length)
    }

    /// Grants credit to the next payload if there is memory and an allowance for it, and returns its channel.
    pub fn grant_next(&mut self, context: &mut StreamContext) -> Option<ChannelId> {
        if let Some(channel) = self.partially_credited {
            return self.extend_credit(context, channel);
        }
        let (now, channel) = (context.link.now(), *self.blocked.first()?);
        let length = self.payloads[&channel].length;
        let maximum = context.link.config().max_buffered_bytes_per_peer;
        let admission = match self.allocated_bytes {
            0 => Ok(()),
            allocated_bytes => Limit::BufferedBytesPerPeer.check(allocated_bytes + length, maximum),
        };
        if let Err(limit) = admission.and_then(|()| context.account.check(length)) {
            let served_count = context.account.served_wait_count();
            let stalled_wait = self.wait.filter(|wait| wait.served_count == served_count && self.allocated_bytes == 0);
            let stalled_since = stalled_wait.map_or(now, |wait| wait.stalled_since);
            let wait = MemoryWait { limit, retry_at: now + RETRY_INTERVAL, served_count, stalled_since };
            if self.wait.replace(wait).is_none() {
                context.send_frame(StreamFrame::PayloadsQueued(limit));
            }
            return None;
        }
        if self.wait.take().is_some_and(|wait| wait.limit.limit == Limit::BufferedBytes) {
            context.account.record_served_wait();
        }
        if context.poll_allowance(Incoming, Some(length as u64)) == 0 {
            return None;
        }
        self.blocked.remove(&channel);
        self.allocate(context, channel, false);
        self.extend_credit(context, channel);
        let window = (2 * self.allocated_bytes).min(context.compute_stream_share());
        if window > INITIAL_PAYLOAD_WINDOW_BYTES + self.extra_window {
            (self.window_used_at, self.window_lifetime) = (now, context.compute_credit_lifetime());
            self.send_window(context, window);
        }
        Some(channel)
    }

    /// Takes back the memory that a suspect peer has not filled, if the node is short of it.
    pub fn release_unfilled_bytes(&mut self, context: &mut StreamContext) {
        if context.account.check_retention().is_ok() {
            return;
        }
        for buffer in self.payloads.values_mut().filter_map(|payload| payload.buffer.as_mut()) {
            let unfilled_bytes = buffer.capacity() - buffer.len();
            buffer.shrink_to_fit();
            self.allocated_bytes -= unfilled_bytes;
            context.account.subtract(Category::RecvStreams, unfilled_bytes);
        }
    }

    pub fn handle_timeout(&mut self, context: &mut StreamContext) {
        if self.compute_window_expiry().is_some_and(|expiry| expiry <= context.link.now()) {
            self.send_window(context, INITIAL_PAYLOAD_WINDOW_BYTES);
        }
    }

    pub fn audit(&self) -> Result<(), String> {
        compare_counts(
            "payloads in flight",
            self.in_flight_bytes,
            self.payloads.values().map(RecvPayload::count_in_flight).sum(),
        )?;
        let buffers = self.payloads.values().filter_map(|payload| payload.buffer.as_ref());
        compare_counts("incoming payloads", self.allocated_bytes, buffers.map(Vec::capacity).sum())
    }

    /// Returns `channel` unless the session has no allowance.
    fn extend_credit(&mut self, context: &mut StreamContext, channel: ChannelId) -> Option<ChannelId> {
        let payload = self.payloads.get_mut(&channel)?;
        let demand = payload.length - payload.limit;
        let byte_count @ 1.. = context.take_allowance(Incoming, demand, Some(demand as u64)) else { return None };
        self.in_flight_bytes -= payload.count_in_flight();
        payload.limit += byte_count;
        self.in_flight_bytes += payload.count_in_flight();
        self.partially_credited = (payload.limit < payload.length).then_some(channel);
        context.send_frame(StreamFrame::Credit { channel, limit: payload.limit as u64, is_progress: true });
        Some(channel)
    }

    fn admit_uncredited(&mut self, context: &mut StreamContext, channel: ChannelId) -> Result<(), DataError> {
        if self.blocked.contains(&channel) {
            return Err(DataError::Violation("payload data precedes its credit"));
        }
        let length = self.payloads[&channel].length;
        // A correct sender exceeds the window only with bytes that crossed a smaller one, so those need memory.
        if self.window_bytes + length > INITIAL_PAYLOAD_WINDOW_BYTES + self.extra_window {
            let maximum = context.link.config().max_buffered_bytes_per_peer;
            let admission = Limit::BufferedBytesPerPeer.check(self.window_bytes + length, maximum);
            admission.and_then(|()| context.account.check(length)).map_err(DataError::Limit)?;
        }
        self.allocate(context, channel, true);
        Ok(())
    }

    fn compute_window_expiry(&self) -> Option<Time> {
        (self.extra_window > 0).then(|| self.window_used_at + self.window_lifetime)
    }

    fn send_window(&mut self, context: &mut StreamContext, byte_count: usize) {
        self.extra_window = byte_count - INITIAL_PAYLOAD_WINDOW_BYTES;
        context.send_frame(StreamFrame::PayloadWindow(byte_count));
    }

    fn allocate(&mut self, context: &mut StreamContext, channel: ChannelId, uses_window: bool) {
        let Some(payload) = self.payloads.get_mut(&channel) else { return };
        (payload.buffer, payload.uses_window) = (Some(Vec::with_capacity(payload.length)), uses_window);
        self.allocated_bytes += payload.length;
        payload.limit = if uses_window { payload.length } else { 0 };
        self.window_bytes += payload.limit;
        self.in_flight_bytes += payload.limit;
        context.account.add(Category::RecvStreams, payload.length);
    }
}
