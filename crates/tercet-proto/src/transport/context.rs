//! The node-wide state that sessions and handshakes share.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::handshake::key_store::KeyStore;
use super::pool::AcceptState;
use super::recovery::RoundTripEstimator;
use super::{Input, TransportEvent};
use crate::crypto::{self, Secret, Tag};
use crate::identity::Incarnation;
use crate::{Address, Config, Counters, IoEvent, NodeKey, SessionId, Time};

const MAX_BACKOFF: Duration = Duration::from_secs(1);

pub(crate) struct Context {
    pub now: Time,
    pub config: Arc<Config>,
    pub key: NodeKey,
    pub incarnation: Incarnation,
    pub addresses: Vec<Address>,
    pub counters: Counters,
    pub(super) rng: StdRng,
    /// Combines the samples of all sessions.
    pub(super) round_trip: RoundTripEstimator,
    pub(super) reset_key: Secret,
    pub(super) key_store: KeyStore,
    /// Whether an incoming connection waits for a slot in the pool.
    pub(super) accept_state: AcceptState,
    pub(super) inputs: VecDeque<Input>,
    pub(super) io_events: VecDeque<IoEvent>,
    /// Datagrams that do not come from a session's channels.
    pub(super) datagrams: VecDeque<(SocketAddr, Bytes)>,
}

impl Context {
    pub(super) fn new(key: NodeKey, addresses: Vec<Address>, config: Arc<Config>, seed: Secret, now: Time) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            now,
            config,
            incarnation: Incarnation(rng.random()),
            addresses,
            counters: Counters::default(),
            rng,
            round_trip: RoundTripEstimator::default(),
            reset_key: key.derive_secret("reset", &[]),
            key,
            key_store: KeyStore::default(),
            accept_state: AcceptState::Idle,
            inputs: VecDeque::new(),
            io_events: VecDeque::new(),
            datagrams: VecDeque::new(),
        }
    }

    pub fn generate_secret(&mut self) -> Secret {
        self.rng.random()
    }

    /// IDs are unpredictable, because anyone can obtain the reset token of an unused ID.
    pub(super) fn generate_session_id(&mut self) -> SessionId {
        SessionId(self.rng.random_range(1..=u64::MAX))
    }

    /// The token is the same in every incarnation, so a restarted node can end its old sessions.
    pub(super) fn compute_reset_token(&self, session: SessionId) -> Tag {
        crypto::compute_tag(&self.reset_key, "token", &session.0.to_be_bytes())
    }

    pub(super) fn emit(&mut self, event: TransportEvent) {
        self.inputs.push_back(Input::Event(event));
    }

    /// Adds up to 25%.
    pub(super) fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration + duration / 1024 * u32::from(self.rng.random::<u8>())
    }

    pub(super) fn compute_backoff(&mut self, base: Duration, attempt_count: u32) -> Time {
        if attempt_count == 0 {
            return self.now + base;
        }
        let max_backoff = MAX_BACKOFF.min(self.config.lease_duration / 16).max(base);
        self.now + self.add_jitter((base * (1 << attempt_count.min(8))).min(max_backoff))
    }
}
