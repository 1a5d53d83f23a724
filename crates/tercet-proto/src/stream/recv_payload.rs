//! The incoming large payloads of a session.
//!
//! A payload gets memory for all of its bytes at once, so partial payloads cannot deadlock. Those beyond the session's
//! window wait for it in order. The window grows while it is exceeded, so that a series of payloads waits only once.

use std::collections::{BTreeMap, BTreeSet};

use derive_more::{Add, Sub, Sum};

use super::{DataError, INITIAL_PAYLOAD_WINDOW_BYTES, StreamContext, StreamFrame, compare_counts, rank_payload};
use crate::memory::{Category, RETRY_INTERVAL};
use crate::packet::ChannelId;
use crate::transfer::Direction::Incoming;
use crate::{Limit, LimitError, Time};

#[derive(Default)]
pub(super) struct RecvPayloads {
    payloads: BTreeMap<ChannelId, RecvPayload>,
    /// The payloads that need more credit.
    blocked: BTreeSet<ChannelId>,
    usage: Usage,
    wait: Option<MemoryWait>,
    /// What was added to the initial window, and until when.
    extra_window: usize,
    window_expiry: Time,
}

#[derive(Clone, Copy)]
struct MemoryWait {
    limit: LimitError,
    retry_at: Time,
    /// The node's count of served waits, and since when it has had this value.
    served_count: usize,
    stalled_since: Time,
}

#[derive(Add, Clone, Copy, Debug, Default, PartialEq, Sub, Sum)]
struct Usage {
    allocated: usize,
    /// The length of the payloads that came without credit.
    uncredited: usize,
    /// The bytes that the sender may send, and that have not arrived.
    in_flight: usize,
}

#[derive(Default)]
struct RecvPayload {
    length: usize,
    /// Allocated with the first credit, or with the first byte.
    buffer: Vec<u8>,
    uses_window: bool,
    /// The offset up to which the sender may send.
    limit: usize,
}

impl RecvPayload {
    fn compute_usage(&self) -> Usage {
        Usage {
            allocated: self.buffer.capacity(),
            uncredited: if self.uses_window { self.length } else { 0 },
            in_flight: self.limit.saturating_sub(self.buffer.len()),
        }
    }

    fn allocate_buffer(&mut self) {
        self.buffer.reserve_exact(self.length - self.buffer.len());
    }
}

impl RecvPayloads {
    pub fn insert(&mut self, context: &StreamContext, channel: ChannelId, length: usize) {
        self.payloads.insert(channel, RecvPayload { length, ..RecvPayload::default() });
        self.window_expiry = context.link.now() + context.compute_credit_lifetime();
    }

    /// Returns the payload if it is complete.
    pub fn remove(&mut self, context: &mut StreamContext, channel: ChannelId) -> Option<Vec<u8>> {
        let payload = self.payloads.remove(&channel)?;
        if self.blocked.remove(&channel) && self.blocked.is_empty() {
            self.wait = None;
        }
        self.usage = self.usage - payload.compute_usage();
        context.account.subtract(Category::RecvStreams, payload.buffer.capacity());
        (payload.limit > 0 && payload.buffer.len() == payload.length).then_some(payload.buffer)
    }

    pub fn contains(&self, channel: ChannelId) -> bool {
        self.payloads.contains_key(&channel)
    }

    pub fn allocated_bytes(&self) -> usize {
        self.usage.allocated
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.usage.in_flight
    }

    pub fn promised_bytes(&self) -> usize {
        self.extra_window.saturating_sub(self.usage.allocated)
    }

    pub fn find_queue_limit(&self, channel: ChannelId) -> Option<LimitError> {
        self.wait.filter(|_| self.blocked.contains(&channel)).map(|wait| wait.limit)
    }

    /// Returns the first payload that waits for memory, its limit, and since when no waiter of the node was served.
    pub fn find_stalled(&self) -> Option<(ChannelId, LimitError, Time)> {
        // A payload that is arriving frees its memory or times out by itself.
        let wait = self.wait.filter(|_| self.usage.allocated == 0)?;
        Some((*self.blocked.first()?, wait.limit, wait.stalled_since))
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.wait
            .map(|wait| wait.retry_at)
            .into_iter()
            .chain((self.extra_window > 0).then_some(self.window_expiry))
            .min()
    }

    pub fn handle_blocked(&mut self, channel: ChannelId) {
        if self.payloads.get(&channel).is_some_and(|payload| payload.limit == 0) {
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
        let (is_blocked, window) = (self.blocked.contains(&channel), INITIAL_PAYLOAD_WINDOW_BYTES + self.extra_window);
        self.update(context, channel, |payload, context, others| {
            let (length, is_uncredited) = (payload.length, payload.limit == 0);
            if payload.buffer.len() + bytes.len() > length || (is_uncredited && is_blocked) {
                return Err(DataError::Violation("payload data exceeds its credit or length"));
            }
            if is_uncredited {
                // A correct sender exceeds the window only with bytes that crossed a smaller one, so those need memory.
                if others.uncredited.saturating_add(length) > window {
                    context.check_memory(others.uncredited + length, length).map_err(DataError::Limit)?;
                }
                (payload.uses_window, payload.limit) = (true, length);
            } else if let released_bytes @ 1.. = length - payload.buffer.capacity() {
                context.account.check(released_bytes).map_err(DataError::Limit)?;
            }
            payload.allocate_buffer();
            payload.buffer.extend_from_slice(bytes);
            Ok(payload.buffer.len() == length)
        })
    }

    /// Grants credit to the next payload if there is memory and an allowance for it, and returns its channel.
    pub fn grant_next(&mut self, context: &mut StreamContext) -> Option<ChannelId> {
        let channel = *self.blocked.first()?;
        let RecvPayload { length, limit, .. } = self.payloads[&channel];
        if limit == 0 && !self.poll_memory(context, length) {
            return None;
        }
        let byte_count @ 1.. = context.take_allowance(Incoming, length - limit, rank_payload(length - limit)) else {
            return None;
        };
        self.update(context, channel, |payload, context, _| {
            if limit == 0 {
                payload.allocate_buffer();
            }
            payload.limit += byte_count;
            context.send_frame(StreamFrame::Credit { channel, limit: payload.limit as u64 });
        });
        if limit + byte_count == length {
            self.blocked.remove(&channel);
        }
        let window = (2 * self.usage.allocated).min(context.compute_stream_share());
        if limit == 0 && window > INITIAL_PAYLOAD_WINDOW_BYTES + self.extra_window {
            self.send_window(context, window - INITIAL_PAYLOAD_WINDOW_BYTES);
        }
        Some(channel)
    }

    /// Takes back an unused window, and the memory that a suspect peer has not filled if the node is short of it.
    pub fn release_unused_memory(&mut self, context: &mut StreamContext) {
        if self.extra_window > 0 && self.window_expiry <= context.link.now() {
            self.send_window(context, 0);
        }
        if context.link.is_suspect() && context.account.check_retention().is_err() {
            for channel in Vec::from_iter(self.payloads.keys().copied()) {
                self.update(context, channel, |payload, _, _| payload.buffer.shrink_to_fit());
            }
        }
    }

    pub fn audit(&self) -> Result<(), String> {
        compare_counts("incoming payloads", self.usage, self.payloads.values().map(RecvPayload::compute_usage).sum())
    }

    /// Returns whether `length` more bytes may be allocated. If not, starts or continues a wait.
    fn poll_memory(&mut self, context: &mut StreamContext, length: usize) -> bool {
        // One payload may exceed the peer's limit by itself.
        let total = if self.usage.allocated == 0 { 0 } else { self.usage.allocated + length };
        let Err(limit) = context.check_memory(total, length) else {
            if self.wait.take().is_some_and(|wait| wait.limit.limit == Limit::BufferedBytes) {
                context.account.record_served_wait();
            }
            return true;
        };
        let (now, served_count) = (context.link.now(), context.account.served_wait_count());
        let stalled_wait = self.wait.filter(|wait| wait.served_count == served_count && self.usage.allocated == 0);
        let stalled_since = stalled_wait.map_or(now, |wait| wait.stalled_since);
        let wait = MemoryWait { limit, retry_at: now + RETRY_INTERVAL, served_count, stalled_since };
        if self.wait.replace(wait).is_none() {
            context.send_frame(StreamFrame::PayloadsQueued(limit));
        }
        false
    }

    fn send_window(&mut self, context: &mut StreamContext, extra_window: usize) {
        (self.extra_window, self.window_expiry) =
            (extra_window, context.link.now() + context.compute_credit_lifetime());
        context.send_frame(StreamFrame::PayloadWindow(extra_window));
    }

    /// Passes an open payload and the usage of the others to `change`, and keeps the total and the account consistent.
    fn update<T>(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        change: impl FnOnce(&mut RecvPayload, &mut StreamContext, Usage) -> T,
    ) -> T {
        let payload = self.payloads.get_mut(&channel).expect("the caller has found the payload");
        let before = payload.compute_usage();
        let output = change(payload, context, self.usage - before);
        self.usage = self.usage - before + payload.compute_usage();
        let byte_count = context.account.get(Category::RecvStreams) + payload.buffer.capacity() - before.allocated;
        context.account.set(Category::RecvStreams, byte_count);
        output
    }
}
