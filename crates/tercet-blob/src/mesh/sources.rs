//! The sources of one fetch: their references, and whether they may be used.

use std::time::Duration;

use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use tercet::NodeId;
use tokio::time::Instant;

use super::picker::{Picker, SourceKey};
use super::tracker::MAX_SOURCES_PER_NODE;
use crate::Location;
use crate::piece_set::PieceSet;
use crate::protocol::{Introduction, MAX_PEERS, SourceRef};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// A recipient with fewer responsive peers asks for this many more.
const MIN_PEER_COUNT: usize = 4;
/// A reference is renewed at a random point in this part of its lifetime. The peer's greeting renews it too.
const RENEWAL_RANGE: std::ops::Range<f64> = 0.5..0.7;
/// The part of a lifetime after which a failed renewal is repeated, and by which one is advanced to share a request.
const RENEWAL_SLACK: f64 = 0.15;
const MAX_LIFETIME: Duration = Duration::from_secs(3600);

pub(super) struct Sources {
    pub picker: Picker,
    entries: FxHashMap<SourceKey, Source>,
    corrupt_node_ids: FxHashSet<NodeId>,
    introduction_backoff: Backoff,
}

pub(super) struct Source {
    pub reference: SourceRef,
    /// `None` for the host.
    pub shared_depth: Option<u8>,
    /// When the latest request for an offer was sent.
    pub requested_at: Option<Instant>,
    /// The missing pieces that the unanswered request for an offer names.
    pub pending_request: Option<PieceSet>,
    pub min_latency: Option<Duration>,
    /// It gets no request before this time, because other sources offer the same pieces sooner.
    pub suspended_until: Option<Instant>,
    /// Present from a failure until the next delivery.
    backoff: Option<Backoff>,
    /// `None` for the host.
    renewal: Option<Renewal>,
}

struct Renewal {
    received_at: Instant,
    due_at: Instant,
    slack: Duration,
}

#[derive(Clone, Copy)]
struct Backoff {
    retry_at: Instant,
    delay: Duration,
}

impl Backoff {
    fn after(previous: Option<Self>, now: Instant) -> Self {
        let delay = previous.map_or(MIN_RETRY_DELAY, |previous| MAX_RETRY_DELAY.min(previous.delay * 2));
        Self { retry_at: now + delay.mul_f64(rand::rng().random_range(1.0..1.5)), delay }
    }
}

impl Source {
    /// Whether a call has failed since its latest delivery.
    pub fn has_failed(&self) -> bool {
        self.backoff.is_some()
    }

    pub fn is_usable(&self, now: Instant) -> bool {
        self.backoff.is_none_or(|backoff| now >= backoff.retry_at)
    }
}

impl Sources {
    pub fn new(now: Instant, piece_count: usize, host_source: SourceRef) -> Self {
        let (entries, corrupt_node_ids) = Default::default();
        let introduction_backoff = Backoff::after(None, now);
        let mut sources = Self { picker: Picker::new(piece_count), entries, corrupt_node_ids, introduction_backoff };
        sources.insert(SourceKey::Host, host_source, None, None);
        sources
    }

    pub fn get(&self, key: SourceKey) -> Option<&Source> {
        self.entries.get(&key)
    }

    pub fn get_mut(&mut self, key: SourceKey) -> Option<&mut Source> {
        self.entries.get_mut(&key)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (SourceKey, &Source)> {
        self.entries.iter().map(|(key, source)| (*key, source))
    }

    /// Adds a peer and returns its key, or renews the reference of a known one.
    pub fn add_peer(&mut self, now: Instant, introduction: Introduction) -> Option<SourceKey> {
        let Introduction { member_id, node_id, shared_depth, lifetime, source, .. } = introduction;
        let (key, lifetime) = (SourceKey::Member { node_id, member_id }, lifetime.min(MAX_LIFETIME));
        let due_at = now + lifetime.mul_f64(rand::rng().random_range(RENEWAL_RANGE));
        let renewal = Some(Renewal {
            received_at: now,
            due_at,
            slack: lifetime.mul_f64(RENEWAL_SLACK).max(MIN_RETRY_DELAY / 10),
        });
        if let Some(known) = self.entries.get_mut(&key) {
            (known.reference, known.renewal) = (source, renewal);
            return None;
        }
        let is_accepted = self.count_free_entries() > 0
            && !self.corrupt_node_ids.contains(&node_id)
            && self.entries.keys().filter(|key| key.node_id() == Some(node_id)).count() < MAX_SOURCES_PER_NODE;
        let shared_depth = shared_depth.min(Location::MAX_DEPTH as u8);
        is_accepted.then(|| self.insert(key, source, Some(shared_depth), renewal)).map(|()| key)
    }

    pub fn remove(&mut self, key: SourceKey) {
        self.entries.remove(&key);
        self.picker.remove_source(key);
    }

    /// Refuses later introductions of that node, and returns its present sources.
    pub fn ban_node(&mut self, node_id: NodeId) -> Vec<SourceKey> {
        self.corrupt_node_ids.insert(node_id);
        self.entries.keys().copied().filter(|key| key.node_id() == Some(node_id)).collect()
    }

    /// An answer proves only that the source is alive, so it does not make up for a failed read.
    pub fn record_answer(&mut self, key: SourceKey) {
        self.picker.set_responsive(key, self.get(key).is_some_and(|source| source.backoff.is_none()));
    }

    pub fn record_delivery(&mut self, key: SourceKey) {
        self.entries.entry(key).and_modify(|source| source.backoff = None);
        self.picker.set_responsive(key, true);
        self.picker.set_punctual(key, true);
    }

    /// Ignores a call from before the latest renewal, since its reference may just have expired.
    pub fn record_failure(&mut self, now: Instant, key: SourceKey, called_at: Instant) {
        if self
            .get(key)
            .and_then(|source| source.renewal.as_ref())
            .is_some_and(|renewal| called_at < renewal.received_at)
        {
            return;
        }
        self.entries.entry(key).and_modify(|source| source.backoff = Some(Backoff::after(source.backoff, now)));
        self.picker.set_responsive(key, false);
    }

    /// Stops relying on the sources that have left a request for an offer unanswered for `timeout`.
    pub fn check_silence(&mut self, now: Instant, timeout: Duration) {
        for (&key, source) in self.entries.iter().filter(|(_, source)| source.pending_request.is_some()) {
            if source.requested_at.is_some_and(|time| now - time >= timeout) {
                self.picker.set_responsive(key, false);
            }
        }
    }

    /// Returns the members whose references should be renewed now, and the number of further peers to ask for.
    pub fn plan_introductions(&mut self, now: Instant, is_stalled: bool) -> Option<(Vec<u64>, usize)> {
        let mut additional_count = 0;
        let needs_peers = is_stalled || self.picker.count_responsive_peers() < MIN_PEER_COUNT;
        if needs_peers && now >= self.introduction_backoff.retry_at {
            self.introduction_backoff = Backoff::after(Some(self.introduction_backoff), now);
            additional_count = MIN_PEER_COUNT.min(self.count_free_entries());
        }
        let is_due = |source: &Source| source.renewal.as_ref().is_some_and(|renewal| renewal.due_at <= now);
        if additional_count == 0 && !self.entries.values().any(is_due) {
            return None;
        }
        let mut renewed_ids = Vec::new();
        for (key, source) in &mut self.entries {
            if let (SourceKey::Member { member_id, .. }, Some(renewal)) = (key, &mut source.renewal)
                && renewal.due_at <= now + renewal.slack
            {
                renewal.due_at = now + renewal.slack;
                renewed_ids.push(*member_id);
            }
        }
        Some((renewed_ids, additional_count))
    }

    fn count_free_entries(&self) -> usize {
        MAX_PEERS + 1 - self.entries.len()
    }

    fn insert(&mut self, key: SourceKey, reference: SourceRef, shared_depth: Option<u8>, renewal: Option<Renewal>) {
        let (requested_at, pending_request, min_latency, suspended_until, backoff) = Default::default();
        let source = Source {
            reference,
            shared_depth,
            requested_at,
            pending_request,
            min_latency,
            suspended_until,
            backoff,
            renewal,
        };
        self.entries.insert(key, source);
        self.picker.add_source(key, shared_depth);
    }
}
