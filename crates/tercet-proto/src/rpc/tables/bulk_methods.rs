//! Defers the calls whose results would only wait for the node's link.
//!
//! A handler that returns its data in memory would otherwise build thousands of results in a stampede, which takes the CPU
//! from handshakes. A method is deferred only if all of its recent results were large, since a deferred call has no length
//! to be scheduled by. A stream that holds neither its own memory nor an uncounted descriptor counts as a small result.

use std::collections::BTreeMap;

use crate::config::KIB;
use crate::io::SessionKey;
use crate::stream::PAYLOAD_WEIGHT;
use crate::transfer::TransferScheduler;
use crate::{ClassId, MethodName, Time};

const MAX_METHODS: usize = 16;
const MIN_RESULT_BYTES: u64 = 8 * KIB as u64;
/// This many transfers ahead of a result keep the link busy while its handler runs.
const MAX_TRANSFERS_AHEAD: usize = 32;

#[derive(Default)]
pub(in crate::rpc) struct BulkMethods {
    methods: Vec<BulkMethod>,
    ticket_count: u64,
}

/// A deferred call's position in its method's queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rpc) struct DeferralTicket(u64);

struct BulkMethod {
    name: MethodName,
    /// Each traffic class has its own queue for the link.
    class: ClassId,
    /// At most the length of the latest result. It rises slowly, so it stays near the shortest recent one. After
    /// a small result it stays 0 until the congestion ends.
    result_bytes: u64,
    /// The scheduler divides the latest result's length by this.
    weight: u64,
    /// Exactly the sessions whose call is deferred.
    sessions: BTreeMap<DeferralTicket, SessionKey>,
    /// Handlers may finish late, so calls resume no faster than at twice the link's rate.
    resume_at: Time,
}

impl BulkMethods {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.methods.is_empty()
    }

    /// Records a result that was built while transfers or calls were waiting. `stream_bytes` is the length of its costly streams.
    pub fn record_result(&mut self, (name, class): (&MethodName, ClassId), payload_bytes: u64, stream_bytes: u64) {
        let (byte_count, weight) =
            (stream_bytes.saturating_add(payload_bytes), if stream_bytes == 0 { PAYLOAD_WEIGHT } else { 1 });
        let byte_count = if byte_count > MIN_RESULT_BYTES { byte_count } else { 0 };
        if let Some(method) = self.methods.iter_mut().find(|method| method.name == *name && method.class == class) {
            (method.result_bytes, method.weight) = (byte_count.min(method.result_bytes.saturating_mul(5) / 4), weight);
        } else if self.methods.len() < MAX_METHODS {
            let (result_bytes, sessions) = (byte_count.min(MIN_RESULT_BYTES), BTreeMap::new());
            self.methods.push(BulkMethod {
                name: name.clone(),
                class,
                result_bytes,
                weight,
                sessions,
                resume_at: Time::ZERO,
            });
        }
    }

    /// Returns a ticket if the session must wait for [`Self::poll_session`] before it starts a call of `name`.
    pub fn defer_call(
        &mut self,
        (now, scheduler): (Time, &TransferScheduler),
        (name, class): (&MethodName, ClassId),
        key: SessionKey,
    ) -> Option<DeferralTicket> {
        let method = self.methods.iter_mut().find(|method| method.name == *name && method.class == class)?;
        // Beside an idle link, earlier deferrals cause no new ones. Repeated calls would otherwise sustain the queue.
        let is_behind_others = !method.sessions.is_empty() && scheduler.is_congested(now);
        (method.result_bytes > MIN_RESULT_BYTES && (is_behind_others || method.is_link_full(scheduler))).then(|| {
            self.ticket_count += 1;
            method.sessions.insert(DeferralTicket(self.ticket_count), key);
            DeferralTicket(self.ticket_count)
        })
    }

    pub fn remove_ticket(&mut self, ticket: DeferralTicket) {
        self.methods.iter_mut().for_each(|method| _ = method.sessions.remove(&ticket));
    }

    /// Returns a session whose deferred call may start.
    pub fn poll_session(&mut self, now: Time, scheduler: &mut TransferScheduler) -> Option<SessionKey> {
        self.methods.retain(|method| !method.sessions.is_empty() || scheduler.is_congested(now));
        let method = self
            .methods
            .iter_mut()
            .find(|method| method.find_resume_time(scheduler).is_some_and(|time| time <= now))?;
        method.resume_at = scheduler.pace_bytes(now, method.resume_at, method.result_bytes / 2);
        method.sessions.pop_first().map(|(_, key)| key)
    }

    #[inline]
    pub fn next_deadline(&self, scheduler: &TransferScheduler) -> Option<Time> {
        self.methods.iter().filter_map(|method| method.find_resume_time(scheduler)).min()
    }
}

impl BulkMethod {
    fn is_link_full(&self, scheduler: &TransferScheduler) -> bool {
        let remainder = scheduler.find_queued_remainder(self.class, MAX_TRANSFERS_AHEAD);
        remainder.is_some_and(|length| length / 2 <= self.result_bytes / self.weight)
    }

    fn find_resume_time(&self, scheduler: &TransferScheduler) -> Option<Time> {
        (!self.sessions.is_empty() && !self.is_link_full(scheduler)).then_some(self.resume_at)
    }
}
