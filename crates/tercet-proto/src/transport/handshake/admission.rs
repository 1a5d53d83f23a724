//! The bounded, fair queue of handshakes that wait for public-key work.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use crate::crypto::{Secret, Tag};
use crate::transport::packet::Source;
use crate::{ConnectionId, NodeId, Time};

/// Distinct first messages that one node may have queued in one class.
const MAX_QUEUED_PER_INITIATOR: usize = 4;
/// Invalid credentials get an authenticated refusal at most this often, about 5% of a core.
const REFUSAL_INTERVAL: Duration = Duration::from_millis(2);
const REFUSAL_BURST: u32 = 32;
/// A conservative estimate of one handshake, for computing retry delays.
const HANDSHAKE_COST: Duration = Duration::from_micros(200);

/// Retry packets sent for each handshake. Sending one costs several times as much as queuing its attempt.
const RETRIES_PER_HANDSHAKE: usize = 32;
const MAX_QUEUED_RETRIES: usize = 16_384;

/// The RPC layer's judgment of a credential.
pub(crate) struct Authorization {
    /// The key of the first message's tag.
    pub key: Secret,
    /// Names the giver's session or the published object. Classes are served in turn.
    pub class: u64,
    /// The silence that the initiator expects, as in its `Credential`.
    pub backlog: Duration,
}

/// A first message.
pub(super) struct Attempt {
    /// The packet's tag, which identifies the copies of a valid attempt.
    pub fingerprint: Tag,
    pub source: Source,
    pub packet_length: usize,
    pub initiator: NodeId,
    pub credential: Bytes,
    pub noise_message: Bytes,
    /// `None` for an invalid credential.
    pub class: Option<u64>,
    /// For a known credential with a wrong tag: the proof which shows that only the tag was altered.
    pub expected_proof: Option<Tag>,
}

#[derive(Default)]
pub(in crate::transport) struct Admission {
    classes: BTreeMap<u64, VecDeque<Attempt>>,
    last_served_class: u64,
    queued_count: usize,
    counts_by_initiator: BTreeMap<(u64, NodeId), usize>,
    /// Valid attempts that are queued or running, with the latest connection that carried a copy.
    pub(super) in_progress: HashMap<Tag, Option<ConnectionId>>,
    retries: VecDeque<(SocketAddr, Bytes)>,
    refusals: VecDeque<Attempt>,
    /// When the refusal budget is full again.
    refusal_budget_full_at: Time,
}

impl Admission {
    pub fn len(&self) -> usize {
        self.queued_count + self.refusals.len()
    }

    pub(super) fn estimate_delay(&self) -> Duration {
        HANDSHAKE_COST.saturating_mul(self.queued_count as u32)
    }

    /// Returns whether the attempt was queued. A full queue takes the slot from its longest class.
    pub(super) fn push(&mut self, now: Time, attempt: Attempt, capacity: usize) -> bool {
        let Some(class) = attempt.class else { return self.push_refusal(now, attempt) };
        let key = (class, attempt.initiator);
        if self.counts_by_initiator.get(&key) == Some(&MAX_QUEUED_PER_INITIATOR) {
            return false;
        }
        if self.queued_count >= capacity {
            let own_length = self.classes.get(&class).map_or(0, VecDeque::len);
            match self.classes.iter().max_by_key(|(_, queue)| queue.len()) {
                Some((&longest, queue)) if queue.len() > own_length + 1 => self
                    .remove(longest, VecDeque::pop_back)
                    .map(|dropped| self.in_progress.remove(&dropped.fingerprint)),
                _ => return false,
            };
        }
        *self.counts_by_initiator.entry(key).or_default() += 1;
        self.queued_count += 1;
        self.in_progress.insert(attempt.fingerprint, attempt.source.connection);
        self.classes.entry(class).or_default().push_back(attempt);
        true
    }

    pub(super) fn push_retry(&mut self, address: SocketAddr, packet: Bytes) {
        if self.retries.len() < MAX_QUEUED_RETRIES {
            self.retries.push_back((address, packet));
        }
    }

    pub(super) fn take_retries(&mut self) -> impl Iterator<Item = (SocketAddr, Bytes)> {
        let limit = if self.len() == 0 { usize::MAX } else { RETRIES_PER_HANDSHAKE };
        self.retries.drain(..limit.min(self.retries.len()))
    }

    pub(super) fn pop(&mut self) -> Option<Attempt> {
        let later_classes = self.classes.range(self.last_served_class.wrapping_add(1)..);
        let Some((&class, _)) = later_classes.chain(&self.classes).next() else { return self.refusals.pop_front() };
        self.last_served_class = class;
        self.remove(class, VecDeque::pop_front)
    }

    fn remove(&mut self, class: u64, pop: fn(&mut VecDeque<Attempt>) -> Option<Attempt>) -> Option<Attempt> {
        let queue = self.classes.get_mut(&class)?;
        let attempt = pop(queue)?;
        if queue.is_empty() {
            self.classes.remove(&class);
        }
        self.queued_count -= 1;
        let key = (class, attempt.initiator);
        if let Some(count @ 2..) = self.counts_by_initiator.remove(&key) {
            self.counts_by_initiator.insert(key, count - 1);
        }
        Some(attempt)
    }

    fn push_refusal(&mut self, now: Time, attempt: Attempt) -> bool {
        let has_budget = self.refusal_budget_full_at - now < REFUSAL_INTERVAL * REFUSAL_BURST
            && self.refusals.len() < REFUSAL_BURST as usize;
        if has_budget {
            self.refusal_budget_full_at = self.refusal_budget_full_at.max(now) + REFUSAL_INTERVAL;
            self.refusals.push_back(attempt);
        }
        has_budget
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_attempt(admission: &mut Admission, class: Option<u64>, index: u8) -> bool {
        let attempt = Attempt {
            fingerprint: [index; 16],
            source: Source { address: ([127, 0, 0, 1], 1).into(), connection: None },
            packet_length: 0,
            initiator: NodeId::from_bytes([index; 32]),
            credential: Bytes::new(),
            noise_message: Bytes::new(),
            expected_proof: None,
            class,
        };
        admission.push(Time::ZERO, attempt, 10)
    }

    #[test]
    fn serve_another_class_while_one_fills_the_queue() {
        let mut admission = Admission::default();
        assert_eq!((0..100).filter(|&index| push_attempt(&mut admission, Some(1), index)).count(), 10);
        assert!(push_attempt(&mut admission, Some(2), 200));
        assert_eq!(admission.len(), 10);
        let classes: Vec<_> = std::iter::from_fn(|| admission.pop()?.class).take(3).collect();
        assert_eq!(classes, [1, 2, 1]);
    }

    #[test]
    fn limit_refusals_and_serve_them_last() {
        let mut admission = Admission::default();
        assert_eq!((0..100).filter(|&index| push_attempt(&mut admission, None, index)).count(), REFUSAL_BURST as usize);
        assert!(push_attempt(&mut admission, Some(1), 200));
        assert_eq!(admission.pop().unwrap().class, Some(1));
    }
}
