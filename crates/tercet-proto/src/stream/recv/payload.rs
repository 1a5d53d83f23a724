//! The memory of incoming large payloads.
//!
//! A payload gets memory for all of its bytes at once, so partial payloads cannot deadlock. Those beyond the initial credit
//! wait for it in order. That credit grows while it is exceeded, so that a series of payloads waits only once.

use std::collections::BTreeSet;

use super::{Receiver, Receivers};
use crate::link::Link;
use crate::memory::{Category, Overdraft, RETRY_INTERVAL, Reservation};
use crate::packet::ChannelId;
use crate::stream::ChannelKey::Recv;
use crate::stream::progress::ProgressTracker;
use crate::stream::{INITIAL_CREDIT_BYTES, StreamContext, StreamFrame};
use crate::timers::PROBE_INTERVAL;
use crate::transfer::Direction::Incoming;
use crate::{Limit, LimitError, StreamError, Time};

#[derive(Default)]
pub(super) struct PayloadQueue {
    /// The payloads that need more credit.
    pub blocked: BTreeSet<ChannelId>,
    wait: Option<Box<MemoryWait>>,
    overdraft: Option<Overdraft>,
    /// That of the first blocked payload, until its memory is allocated.
    reservation: Option<Reservation>,
    /// What the node's total of incoming results has of this session.
    pub result_bytes: usize,
    /// What was added to the initial credit, and until when.
    extra_credit: usize,
    credit_expiry: Time,
    /// The most extra credit that the sender may still use, because it may not have learned of a withdrawal.
    pub max_extra_credit: usize,
    is_withdrawal_overdue: bool,
}

struct MemoryWait {
    limit: LimitError,
    retry_at: Time,
    /// The node's count of served waits, and since when it has had this value.
    served_count: usize,
    stalled_since: Time,
}

impl PayloadQueue {
    pub fn remove(&mut self, channel: ChannelId) {
        self.reservation.take_if(|_| self.blocked.first() == Some(&channel));
        if self.blocked.remove(&channel) && self.blocked.is_empty() {
            self.wait = None;
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.wait
            .iter()
            .map(|wait| wait.retry_at)
            .chain((self.max_extra_credit > 0).then_some(self.credit_expiry))
            .min()
    }

    fn send_extra_credit(&mut self, context: &mut StreamContext, byte_count: usize) {
        (self.extra_credit, self.credit_expiry) = (byte_count, context.link.now() + context.compute_credit_lifetime());
        self.max_extra_credit = self.max_extra_credit.max(byte_count);
        context.send_frame(StreamFrame::ExtraCredit(byte_count));
    }

    /// Returns the extra credit that other sessions cannot get.
    pub fn count_promised_bytes(&self) -> usize {
        if self.is_withdrawal_overdue { self.max_extra_credit } else { self.extra_credit }
    }

    /// Withdraws unused extra credit. A payload that crosses the withdrawal cannot wait for memory, so the credit stays
    /// valid until a lifetime after the sender has answered.
    fn expire_extra_credit(&mut self, context: &mut StreamContext) {
        let now = context.link.now();
        if self.max_extra_credit == 0 || now < self.credit_expiry {
            return;
        }
        if self.extra_credit > 0 {
            return self.send_extra_credit(context, 0);
        }
        let since = context.link.get().and_then(Link::unacknowledged_since);
        let is_overdue =
            since.is_some_and(|since| since + PROBE_INTERVAL <= now) && !context.link.is_peer_port_closed();
        if !std::mem::replace(&mut self.is_withdrawal_overdue, is_overdue) && !is_overdue {
            self.max_extra_credit = 0;
        }
        self.credit_expiry = now + context.compute_credit_lifetime();
    }

    /// Returns whether `length` bytes may be allocated beside `allocated` ones. If not, starts or continues a wait.
    fn poll_memory(&mut self, context: &mut StreamContext, allocated: usize, length: usize, is_result: bool) -> bool {
        let (now, served_count) = (context.link.now(), context.account.served_wait_count());
        let stalled_wait = self.wait.as_ref().filter(|wait| wait.served_count == served_count && allocated == 0);
        let stalled_since = stalled_wait.map_or(now, |wait| wait.stalled_since);
        // One payload may exceed the peer's limit by itself.
        let result = match allocated {
            0 if is_result && !context.link.is_suspect() => {
                self.overdraft = None;
                context.account.admit_result(length).map(|overdraft| self.overdraft = overdraft)
            }
            0 if stalled_since + RETRY_INTERVAL <= now && context.account.get(Category::IncomingCalls) < length => {
                context.account.check_stalled_arguments(length)
            }
            0 => context.account.check(length),
            _ if is_result => {
                context.check_memory(allocated + length, length).and(context.account.check_result(length))
            }
            _ => context.check_memory(allocated + length, length),
        };
        let may_pass_results = allocated == 0 && !is_result;
        let Some(limit) = result.err().filter(|_| {
            !(may_pass_results && context.account.admit_arguments_beside_results(length, &mut self.reservation))
        }) else {
            if self.wait.take().is_some_and(|wait| wait.limit.limit == Limit::BufferedBytes) {
                context.account.record_served_wait();
            }
            return true;
        };
        let wait = MemoryWait { limit, retry_at: now + RETRY_INTERVAL, served_count, stalled_since };
        if self.wait.replace(Box::new(wait)).is_none() {
            context.send_frame(StreamFrame::PayloadsQueued(limit));
        }
        false
    }
}

impl Receivers {
    pub fn is_payload(&self, channel: ChannelId) -> bool {
        self.channels.get(channel).is_some_and(|receiver| receiver.payload.is_some())
    }

    pub fn find_queue_limit(&self, channel: ChannelId) -> Option<LimitError> {
        self.payloads.wait.as_ref().filter(|_| self.payloads.blocked.contains(&channel)).map(|wait| wait.limit)
    }

    /// Returns the first payload that waits for memory, its limit, and since when no waiter of the node was served.
    pub fn find_stalled_payload(&self) -> Option<(ChannelId, LimitError, Time)> {
        // A payload that is arriving frees its memory or times out by itself.
        let wait = self.payloads.wait.as_ref().filter(|_| self.usage().payloads == 0)?;
        Some((*self.payloads.blocked.first()?, wait.limit, wait.stalled_since))
    }

    /// Grants credit to the next payload if there is memory and an allowance for it, and returns its channel.
    pub fn grant_payload(&mut self, context: &mut StreamContext, progress: &ProgressTracker) -> Option<ChannelId> {
        let channel = *self.payloads.blocked.first()?;
        let Receiver { expected_length, limit, .. } = *self.channels.get(channel)?;
        let (length, remainder) = (expected_length? as usize, (expected_length? - limit) as usize);
        let is_result = !progress.is_at_host(Recv(channel));
        if limit == 0 && must_yield_memory(context, length) {
            // The wait starts anew once the peer answers.
            (self.payloads.wait, self.payloads.reservation) = (None, None);
            return None;
        }
        if limit == 0 && !self.payloads.poll_memory(context, self.usage().payloads, length, is_result) {
            return None;
        }
        let byte_count @ 1.. = context.take_payload_allowance(Incoming, remainder, remainder) else {
            return None;
        };
        self.payloads.reservation = None;
        self.channels.update(channel, |receiver, _| {
            if limit == 0 {
                (receiver.payload, receiver.is_granted_result) = (Some(Vec::with_capacity(length)), is_result);
            }
            receiver.send_limit(context, channel, limit + byte_count as u64);
        });
        self.update_account(context);
        if !self.credit_queue.is_empty() {
            self.deficit.record_overtaking(byte_count);
        }
        if byte_count == remainder {
            self.payloads.remove(channel);
        }
        let credit = (2 * self.usage().payloads).min(context.compute_stream_share());
        if limit == 0 && credit > INITIAL_CREDIT_BYTES + self.payloads.extra_credit {
            self.payloads.send_extra_credit(context, credit - INITIAL_CREDIT_BYTES);
        }
        Some(channel)
    }

    /// Takes back unused extra credit, and the memory that a suspect peer has not filled if the node is short of it.
    pub fn release_unused_memory(&mut self, context: &mut StreamContext) {
        self.payloads.expire_extra_credit(context);
        if context.link.is_suspect() || self.usage().payloads == 0 {
            self.payloads.overdraft = None;
        }
        if self.usage().payloads > 0 && must_yield_memory(context, 0) {
            let is_port_closed = context.link.is_peer_port_closed();
            for channel in self.channels.list_ids() {
                self.channels.update(channel, |Receiver { payload, is_retained, .. }, _| {
                    payload.as_mut().filter(|_| !*is_retained || is_port_closed).map(Vec::shrink_to_fit)
                });
            }
        }
        self.update_account(context);
    }

    pub fn set_retained(&mut self, channel: ChannelId, is_retained: bool) {
        self.channels.update(channel, |receiver, _| receiver.is_retained = is_retained);
    }

    /// Ignores a payload that has started without credit.
    pub(super) fn queue_payload(&mut self, channel: ChannelId) {
        self.channels.update(channel, |receiver, _| {
            if receiver.initial_end.is_none() {
                (receiver.initial_end, receiver.max_limit) = (Some(0), 0);
                self.payloads.blocked.insert(channel);
            }
        });
    }

    /// Returns why the channel ends, if it does. The payload's memory is allocated again if it was released.
    pub(super) fn extend_payload(
        &mut self,
        context: &mut StreamContext,
        id: ChannelId,
        bytes: &[u8],
    ) -> Option<StreamError> {
        self.payloads.credit_expiry = context.link.now() + context.compute_credit_lifetime();
        let end = self.channels.update(id, |receiver, _| {
            let (payload, length) = (receiver.payload.as_mut()?, receiver.expected_length?);
            if let (Some(_), released_bytes @ 1..) = (receiver.initial_end, length as usize - payload.capacity())
                && let Err(error) = context.account.check_in_reserve(released_bytes)
            {
                return Some(StreamError::Broken(error.into()));
            }
            payload.reserve_exact(length as usize - payload.len());
            payload.extend_from_slice(bytes);
            receiver.initial_end.get_or_insert(length);
            receiver.received = payload.len() as u64;
            (receiver.received == length).then_some(StreamError::Stopped)
        });
        self.update_account(context);
        end?
    }
}

/// Whether the peer is suspect while the node is short of the memory that it holds and `byte_count` more.
fn must_yield_memory(context: &StreamContext, byte_count: usize) -> bool {
    context.link.is_suspect() && context.account.check_suspect_growth(byte_count).is_err()
}
