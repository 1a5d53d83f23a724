//! The memory of incoming large payloads.
//!
//! A payload gets memory for all of its bytes at once, so partial payloads cannot deadlock. Its sender keeps all of it, so the
//! receiver can take that memory back without loss: it discards what has arrived, and requests the payload again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Receiver, Receivers};
use crate::memory::{Category, Pool, Waiter};
use crate::packet::ChannelId;
use crate::stream::ChannelKey::Recv;
use crate::stream::progress::ProgressTracker;
use crate::stream::usage::{Metered, Usage};
use crate::stream::{INITIAL_CREDIT_BYTES, PayloadKind, StreamContext, StreamFrame};
use crate::timers::PROBE_INTERVAL;
use crate::transfer::Direction::Incoming;
use crate::wire::Violation;
use crate::{ClassId, Features, Limit, LimitError, StreamError, Time};

/// A session whose payloads get no byte for this long yields their memory if it is needed. Each repetition doubles it.
const STALL_TIMEOUT: Duration = Duration::from_millis(2500);
/// Results come first, since calls wait for them.
const KINDS: [PayloadKind; 2] = [PayloadKind::Result, PayloadKind::Arguments];

pub(super) struct Payload {
    bytes: Vec<u8>,
    length: usize,
    kind: PayloadKind,
    state: PayloadState,
    /// The link's channel for its bytes. Frames always name its first one.
    link_channel: ChannelId,
    /// Its sender cannot repeat it and has fallen silent, so it keeps its credit, but has memory only for `bytes`.
    is_shrunk: bool,
    /// It is a detached call's, which a refusal would lose.
    is_retained: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum PayloadState {
    /// Its first bytes or its `Blocked` frame follow.
    Announced,
    /// It has neither memory nor credit.
    Blocked,
    /// It has memory, and gets credit.
    Admitted,
    /// It has memory, and uses the initial credit.
    Uncredited,
    /// It was discarded, and its `Reopen` frame follows.
    Preempted,
}

#[derive(Default)]
pub(super) struct Payloads {
    /// By [`PayloadKind`]. Each kind has its own pool, and must not wait behind the other.
    queues: [PayloadQueue; 2],
    /// The first channel of each payload that has another, by that link channel.
    reopened: BTreeMap<ChannelId, ChannelId>,
    /// When to check that payloads with memory still arrive.
    stall_check_at: Time,
    /// The preemptions after a stall since the last complete payload.
    stall_count: u32,
    /// What the sender was told that it may add to its initial credit, and until when. No memory is set aside for it.
    extra_credit: usize,
    credit_expiry: Time,
}

#[derive(Default)]
struct PayloadQueue {
    /// The payloads that need more credit, in the order of their calls.
    channels: BTreeSet<ChannelId>,
    /// Of the first one.
    wait: Option<Box<MemoryWait>>,
    /// What the pool has of this session.
    pool_bytes: usize,
}

struct MemoryWait {
    limit: LimitError,
    /// Absent while it waits for the session's other payloads.
    waiter: Option<Waiter>,
    /// Since when neither the pool nor the session has made progress, and when that fails the payload.
    stalled_since: Time,
    deadline: Time,
}

impl Payload {
    pub fn new(channel: ChannelId, kind: PayloadKind, length: usize) -> Self {
        let (bytes, state) = (Vec::new(), PayloadState::Announced);
        Self { bytes, length, kind, state, link_channel: channel, is_shrunk: false, is_retained: false }
    }

    pub fn compute_usage(&self) -> Usage {
        let payloads = if self.has_memory() && !self.is_shrunk { self.length } else { self.bytes.len() };
        let results = if self.kind == PayloadKind::Result { payloads } else { 0 };
        let uncredited_payloads = if self.state == PayloadState::Uncredited { self.length } else { 0 };
        Usage { payloads, results, uncredited_payloads, ..Usage::default() }
    }

    pub fn into_complete_bytes(self) -> Option<Vec<u8>> {
        (self.bytes.len() == self.length).then_some(self.bytes)
    }

    fn has_memory(&self) -> bool {
        matches!(self.state, PayloadState::Admitted | PayloadState::Uncredited)
    }
}

impl Payloads {
    pub fn remove(&mut self, context: &mut StreamContext, channel: ChannelId, payload: &Payload) {
        let queue = &mut self.queues[payload.kind as usize];
        if queue.channels.remove(&channel) && queue.channels.is_empty() {
            queue.wait = None;
        }
        if self.reopened.remove(&payload.link_channel).is_some() {
            context.link.close_channel(Recv(payload.link_channel));
        }
        if payload.kind == PayloadKind::Arguments && payload.bytes.len() == payload.length {
            // Its call takes over the charge, so that no waiter finds these bytes free in between.
            context.account.add(Category::IncomingCalls, payload.length);
        }
    }

    #[inline]
    pub fn update_pools(&mut self, context: &StreamContext, Usage { payloads, results, .. }: Usage) {
        for (kind, byte_count) in [(PayloadKind::Arguments, payloads - results), (PayloadKind::Result, results)] {
            let previous = std::mem::replace(&mut self.queues[kind as usize].pool_bytes, byte_count);
            context.account.update_partial_bytes(select_pool(kind), previous, byte_count);
        }
    }

    pub fn list_blocked(&self) -> impl Iterator<Item = &ChannelId> {
        self.queues.iter().flat_map(|queue| &queue.channels)
    }

    pub fn next_deadline(&self, usage: Usage) -> Time {
        let find_deadline = |queue: &PayloadQueue| queue.wait.as_ref().map_or(Time::MAX, |wait| wait.deadline);
        let stall_check_at = if usage.payloads > 0 { self.stall_check_at } else { Time::MAX };
        let credit_expiry = if self.extra_credit > 0 { self.credit_expiry } else { Time::MAX };
        find_deadline(&self.queues[0]).min(find_deadline(&self.queues[1])).min(stall_check_at).min(credit_expiry)
    }

    /// Restarts the time after which the payloads count as stalled.
    pub fn record_progress(&mut self, now: Time) {
        self.stall_check_at = now + STALL_TIMEOUT.saturating_mul(2u32.saturating_pow(self.stall_count));
    }

    fn send_extra_credit(&mut self, context: &mut StreamContext, byte_count: usize) {
        self.credit_expiry = context.link.now() + context.compute_credit_lifetime();
        if std::mem::replace(&mut self.extra_credit, byte_count) != byte_count {
            context.send_frame(StreamFrame::ExtraCredit(byte_count));
        }
    }
}

impl Receivers {
    pub fn is_payload(&self, channel: ChannelId) -> bool {
        self.find_payload(channel).is_some()
    }

    /// Returns the channel by which frames name the stream or payload whose bytes arrive on `link_channel`.
    #[inline]
    pub fn resolve_channel(&self, link_channel: ChannelId) -> ChannelId {
        self.payloads.reopened.get(&link_channel).copied().unwrap_or(link_channel)
    }

    pub fn has_blocked_payloads(&self) -> bool {
        self.payloads.queues.iter().any(|queue| !queue.channels.is_empty())
    }

    pub fn find_queue_limit(&self, channel: ChannelId) -> Option<LimitError> {
        let queue = self.payloads.queues.iter().find(|queue| queue.channels.contains(&channel))?;
        Some(queue.wait.as_ref()?.limit)
    }

    /// Grants credit to payloads, as far as there is memory and an allowance for them. Returns one that must fail.
    ///
    /// The calls behind a payload can hold the memory for which it waits, so a wait ends once its pool has served nobody
    /// for the payload's timeout.
    pub fn grant_payloads(
        &mut self,
        context: &mut StreamContext,
        progress: &mut ProgressTracker,
    ) -> Option<(ChannelId, LimitError)> {
        let now = context.link.now();
        for kind in KINDS {
            while let Some(&channel) = self.payloads.queues[kind as usize].channels.first() {
                if self.grant_payload(context, channel) == Some(true) {
                    progress.record_consumption(Recv(channel), now);
                    continue;
                }
                let Some(wait) = &mut self.payloads.queues[kind as usize].wait else { break };
                wait.deadline = wait.stalled_since + progress.terms(Recv(channel))?.timeout;
                // A payload that is arriving frees its memory or times out by itself.
                if self.channels.usage().payloads > 0 {
                    wait.deadline = Time::MAX;
                } else if wait.deadline <= now {
                    return Some((channel, wait.limit));
                }
                break;
            }
            if !self.other_classes.is_empty() {
                self.grant_later_payloads(context, progress, kind);
            }
        }
        None
    }

    /// Serves the first payload of each traffic class, unless it would take memory for which an earlier one waits.
    #[cold]
    fn grant_later_payloads(&mut self, context: &mut StreamContext, progress: &mut ProgressTracker, kind: PayloadKind) {
        let wait = self.payloads.queues[kind as usize].wait.take();
        let mut classes = self.other_classes | ClassId::DEFAULT.into();
        while let Some(class) = context.pop_class(Incoming, &mut classes) {
            let is_eligible = |own: &Receiver| {
                let is_admitted = own.payload.as_ref().is_some_and(|own| own.state == PayloadState::Admitted);
                own.class == class && (is_admitted || wait.is_none())
            };
            while let Some(&channel) = self.payloads.queues[kind as usize]
                .channels
                .iter()
                .skip(1)
                .find(|&&id| self.channels.get(id).is_some_and(is_eligible))
                && self.grant_payload(context, channel) == Some(true)
            {
                progress.record_consumption(Recv(channel), context.link.now());
            }
        }
        self.payloads.queues[kind as usize].wait = wait;
    }

    /// Withdraws unused extra credit, and preempts the payloads of a stalled sender if the node needs their memory.
    pub fn release_unused_memory(&mut self, context: &mut StreamContext) {
        let now = context.link.now();
        if self.payloads.extra_credit > 0 && self.payloads.credit_expiry <= now {
            self.payloads.send_extra_credit(context, 0);
        }
        if self.usage().payloads == 0 || now < self.payloads.stall_check_at {
            return;
        }
        self.payloads.stall_check_at = now + PROBE_INTERVAL;
        let is_needed = context.account.has_node_waiters()
            || (context.link.is_suspect() && context.account.check_retention().is_err());
        if !is_needed {
            return;
        }
        if !can_preempt(context) {
            return self.shrink_payloads(context);
        }
        // Without unused credit, a sender that answers waits for this node's link.
        let has_credit = |receiver: &Receiver| receiver.payload.is_some() && receiver.compute_usage().expected > 0;
        let mut receivers = self.channels.list_ids().into_iter().filter_map(|channel| self.channels.get(channel));
        if context.link.is_unresponsive() || receivers.any(has_credit) {
            self.preempt_payloads(context, ChannelId::MESSAGES);
            self.payloads.stall_count += 1;
        }
    }

    pub fn set_retained(&mut self, channel: ChannelId, is_retained: bool) {
        self.update_payload(channel, |payload| payload.is_retained = is_retained);
    }

    /// Ignores a payload that has started without credit.
    pub(super) fn queue_payload(&mut self, channel: ChannelId) {
        if self.find_payload(channel).is_some_and(|payload| payload.state == PayloadState::Announced) {
            self.reset_payload(channel, PayloadState::Blocked);
        }
    }

    /// Does nothing for a payload that has ended, whose `Stop` also closes `link_channel` at its sender.
    pub fn reopen_payload(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        link_channel: ChannelId,
    ) -> Result<(), Violation> {
        let Some(receiver) = self.channels.get(channel) else { return Ok(()) };
        if receiver.payload.as_ref().is_none_or(|payload| payload.state != PayloadState::Preempted) {
            return Err("a reopened channel was not preempted");
        }
        context.link.open_channel(Recv(link_channel));
        self.payloads.reopened.insert(link_channel, channel);
        self.update_payload(channel, |payload| {
            payload.state = PayloadState::Blocked;
            payload.link_channel = link_channel;
        });
        Ok(())
    }

    /// Returns why the channel ends, if it does.
    pub fn extend_payload(
        &mut self,
        context: &mut StreamContext,
        (channel, link_channel): (ChannelId, ChannelId),
        bytes: &[u8],
    ) -> Result<Option<StreamError>, Violation> {
        let Some(Receiver { payload: Some(payload), max_limit, class, .. }) = self.channels.get(channel) else {
            return Ok(None);
        };
        context.table.record_class_bytes(*class, Incoming, bytes.len());
        // The link may have delivered these bytes before their channel was closed.
        if payload.state == PayloadState::Preempted || payload.link_channel != link_channel {
            return Ok(None);
        }
        if (payload.bytes.len() + bytes.len()) as u64 > *max_limit {
            return Err("stream data exceeds its credit or length");
        }
        if payload.state == PayloadState::Announced {
            let (kind, length) = (payload.kind, payload.length);
            // Extra credit would let the sender bypass the weights of traffic classes.
            if context.report_class(Incoming, *class) {
                self.payloads.send_extra_credit(context, 0);
            }
            match self.admit_uncredited(context, channel, kind, length) {
                Ok(()) => {}
                Err(_) if can_preempt(context) => {
                    self.preempt_payloads(context, channel);
                    return Ok(None);
                }
                Err(error) => return Ok(Some(StreamError::Broken(error.into()))),
            }
        } else if payload.is_shrunk {
            // Its bytes cannot wait, so they may take what the pools leave free.
            self.update_payload(channel, |payload| payload.is_shrunk = false);
            self.update_account(context);
            if let Err(error) = context.account.check_guarantee_or_limit() {
                return Ok(Some(StreamError::Broken(error.into())));
            }
        }
        let is_complete = self.channels.update(channel, |receiver, _| {
            let payload = receiver.payload.as_mut()?;
            payload.bytes.reserve_exact(payload.length - payload.bytes.len());
            payload.bytes.extend_from_slice(bytes);
            receiver.received = payload.bytes.len() as u64;
            Some(payload.bytes.len() == payload.length)
        }) == Some(Some(true));
        if is_complete {
            self.payloads.stall_count = 0;
        }
        self.payloads.record_progress(context.link.now());
        self.payloads.credit_expiry = context.link.now() + context.compute_credit_lifetime();
        Ok(is_complete.then_some(StreamError::Stopped))
    }

    /// Returns whether the payload has got credit.
    fn grant_payload(&mut self, context: &mut StreamContext, channel: ChannelId) -> Option<bool> {
        let &Receiver { payload: Some(Payload { kind, length, state, .. }), limit, received, class, .. } =
            self.channels.get(channel)?
        else {
            return None;
        };
        let wait = self.payloads.queues[kind as usize].wait.take();
        let has_waited = wait.as_ref().is_some_and(|wait| wait.waiter.is_some());
        // A sender that does not answer leaves the queue, and its wait starts anew once it answers.
        if state != PayloadState::Admitted {
            if state == PayloadState::Preempted || context.link.is_suspect() {
                return None;
            }
            self.acquire_in_turn(context, kind, length, wait)?;
        }
        let remainder = length - limit as usize;
        let byte_count = context.take_payload_allowance(Incoming, class, remainder, remainder);
        // A payload that waits for the link holds no memory, unless it would lose its turn in the pool.
        if byte_count > 0 || has_waited {
            self.update_payload(channel, |payload| payload.state = PayloadState::Admitted);
        }
        self.update_account(context);
        if limit == received && (byte_count > 0 || has_waited) {
            self.payloads.record_progress(context.link.now());
        }
        if byte_count == 0 {
            return None;
        }
        self.channels.update(channel, |receiver, _| receiver.send_limit(context, channel, limit + byte_count as u64));
        if !self.credit_queue.is_empty() {
            self.deficit.record_overtaking(byte_count);
        }
        if byte_count == remainder {
            self.payloads.queues[kind as usize].channels.remove(&channel);
        }
        // The initial credit grows while it is exceeded, so that a series of payloads waits only once.
        let credit = (2 * self.usage().payloads).min(context.compute_stream_share());
        if limit == 0
            && credit > INITIAL_CREDIT_BYTES + self.payloads.extra_credit
            && can_preempt(context)
            && !context.account.has_node_waiters()
            && !context.report_class(Incoming, class)
        {
            self.payloads.send_extra_credit(context, credit - INITIAL_CREDIT_BYTES);
        }
        Some(true)
    }

    /// Charges `length` bytes for the first payload of `kind`, or starts or continues its `wait`.
    fn acquire_in_turn(
        &mut self,
        context: &mut StreamContext,
        kind: PayloadKind,
        length: usize,
        mut wait: Option<Box<MemoryWait>>,
    ) -> Option<()> {
        let mut waiter = wait.as_mut().and_then(|wait| wait.waiter.take());
        let Err(limit) = self.acquire_memory(context, (kind, length), self.usage().payloads, &mut waiter) else {
            return Some(());
        };
        if wait.is_none() {
            context.send_frame(StreamFrame::PayloadsQueued(limit));
        }
        let stalled_since = match (wait.filter(|wait| wait.deadline < Time::MAX), &waiter) {
            (Some(wait), Some(waiter)) => wait.stalled_since.max(waiter.served_at),
            _ => context.link.now(),
        };
        let wait = MemoryWait { limit, waiter, stalled_since, deadline: Time::MAX };
        self.payloads.queues[kind as usize].wait = Some(Box::new(wait));
        None
    }

    /// `held_bytes` are the payloads with which this one shares the peer's limit.
    fn acquire_memory(
        &mut self,
        context: &mut StreamContext,
        (kind, length): (PayloadKind, usize),
        held_bytes: usize,
        waiter: &mut Option<Waiter>,
    ) -> Result<(), LimitError> {
        // One payload may exceed the peer's limit by itself.
        if held_bytes > 0 {
            let maximum = context.link.config().max_buffered_bytes_per_peer;
            Limit::BufferedBytesPerPeer.check(held_bytes + length, maximum).inspect_err(|_| *waiter = None)?;
        }
        let session = (context.partition, context.link.key());
        context.account.acquire(context.link.now(), (select_pool(kind), length), session, waiter)?;
        self.payloads.queues[kind as usize].pool_bytes += length;
        Ok(())
    }

    /// Gives memory to a payload that has started on the initial credit.
    fn admit_uncredited(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        kind: PayloadKind,
        length: usize,
    ) -> Result<(), LimitError> {
        let Usage { uncredited, uncredited_payloads, .. } = self.usage();
        // A refusal would lose the payload of a sender that cannot repeat it. But complete arguments stay in memory, so a series
        // of them must stop at the node's limit.
        let is_exempt = !can_preempt(context)
            && uncredited + uncredited_payloads + length <= INITIAL_CREDIT_BYTES
            && (kind == PayloadKind::Result || context.account.check_guarantee_or_limit().is_ok());
        // It would hold its memory behind the payload that waits.
        if let Some(wait) = self.payloads.queues[kind as usize].wait.as_ref().filter(|wait| wait.waiter.is_some())
            && can_preempt(context)
        {
            return Err(wait.limit);
        }
        if !is_exempt {
            self.acquire_memory(context, (kind, length), uncredited_payloads, &mut None)?;
        }
        self.channels.update(channel, |receiver, _| receiver.initial_end = Some(length as u64));
        self.update_payload(channel, |payload| payload.state = PayloadState::Uncredited);
        self.update_account(context);
        Ok(())
    }

    /// Discards the payload on channel `first`, if any, and the later ones with memory, which would hold it behind that one.
    /// Their sender starts each again once it has credit.
    fn preempt_payloads(&mut self, context: &mut StreamContext, first: ChannelId) {
        self.payloads.send_extra_credit(context, 0);
        for channel in self.channels.list_ids() {
            let is_selected = |payload: &&Payload| channel == first || (channel > first && payload.has_memory());
            let Some(&Payload { link_channel, .. }) = self.find_payload(channel).filter(is_selected) else { continue };
            context.link.close_channel(Recv(link_channel));
            self.payloads.reopened.remove(&link_channel);
            self.reset_payload(channel, PayloadState::Preempted);
            context.send_frame(StreamFrame::Preempt(channel));
            context.link.counters().payloads_preempted += 1;
        }
        self.update_account(context);
    }

    /// Frees what a suspect sender has not filled. That can lose its calls, so it happens only for a session that waits.
    fn shrink_payloads(&mut self, context: &mut StreamContext) {
        if !(context.link.is_suspect() && context.account.has_node_waiters()) {
            return;
        }
        let is_port_closed = context.link.is_peer_port_closed();
        for channel in self.channels.list_ids() {
            self.update_payload(channel, |payload| {
                if payload.state == PayloadState::Admitted && (is_port_closed || !payload.is_retained) {
                    payload.bytes.shrink_to_fit();
                    payload.is_shrunk = true;
                }
            });
        }
        self.update_account(context);
    }

    /// Leaves the payload without bytes and credit, in its queue.
    fn reset_payload(&mut self, channel: ChannelId, state: PayloadState) {
        self.channels.update(channel, |receiver, _| {
            let Some(payload) = receiver.payload.take() else { return };
            self.payloads.queues[payload.kind as usize].channels.insert(channel);
            let payload = Some(Payload { bytes: Vec::new(), state, ..payload });
            *receiver = Receiver { id: receiver.id, class: receiver.class, payload, ..Receiver::default() };
        });
    }

    fn find_payload(&self, channel: ChannelId) -> Option<&Payload> {
        self.channels.get(channel)?.payload.as_ref()
    }

    fn update_payload(&mut self, channel: ChannelId, change: impl FnOnce(&mut Payload)) {
        self.channels.update(channel, |receiver, _| receiver.payload.as_mut().map(change));
    }
}

fn select_pool(kind: PayloadKind) -> Pool {
    if kind == PayloadKind::Arguments { Pool::Arguments } else { Pool::Results }
}

fn can_preempt(context: &StreamContext) -> bool {
    context.link.get_features().contains(Features::PREEMPTION)
}
