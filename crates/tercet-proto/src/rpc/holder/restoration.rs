//! The references and revokers that wait for the next incarnation of their host.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::{Dial, HolderTimer, Origin, Reference, State};
use crate::crypto::Secret;
use crate::handshake::Credential;
use crate::identity::Incarnation;
use crate::io::SessionKey;
use crate::memory::Quota;
use crate::rpc::partition::{Tables, Task};
use crate::time::Timer;
use crate::timers::{INITIAL_TIMEOUT, PROBE_INTERVAL, scale};
use crate::{Address, Event, NodeId, PeerDescription, ReferenceError, ReferenceId, RevokerId, SessionError, Time};

/// The interval at which a session pings a closed port.
pub(in crate::rpc) const RETRY_INTERVAL: Duration = scale(PROBE_INTERVAL, 1, 2);
/// In a long outage, the wait between two handshakes is this part of its duration.
const LONG_OUTAGE_DIVISOR: u32 = 64;
/// After a planned stop the successor is expected soon, and each handshake after the first sets its own pace.
const PLANNED_RETRY_INTERVAL: Duration = scale(INITIAL_TIMEOUT, 1, 5);

/// Admits a handshake with any later incarnation of a host.
pub(in crate::rpc) struct HostCredential {
    pub generation: HostGeneration,
    pub incarnation: Incarnation,
    pub addresses: Vec<Address>,
    pub identifier: Vec<u8>,
    pub key: Secret,
    /// The node that has introduced the host, for this node's peer filter.
    pub giver: Option<NodeId>,
    pub lifetime: Duration,
    pub expiry: Time,
}

impl HostCredential {
    fn create_timeout_error(&self, timeout: Duration) -> ReferenceError {
        let peer = PeerDescription::new(self.generation.host, self.addresses.clone()).into();
        ReferenceError::RestoreTimeout { timeout, peer }
    }
}

/// One process of a host, by its position among those of its state directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rpc) struct HostGeneration {
    pub host: NodeId,
    pub fingerprint: [u8; 8],
    pub number: u64,
}

impl HostGeneration {
    /// Whether this process has started after `other` had ended, with the same state.
    pub fn succeeds(self, other: Self) -> bool {
        (self.host, self.fingerprint) == (other.host, other.fingerprint) && self.number > other.number
    }
}

pub(in crate::rpc) struct RestoreToken {
    /// It expires with the token.
    pub credential: Arc<HostCredential>,
    pub bytes: Box<[u8]>,
    /// When a host's loader first failed for it.
    pub first_failure: Option<Time>,
}

#[derive(Default)]
pub(in crate::rpc) struct Restorations {
    pub entries: BTreeMap<HostGeneration, Restoration>,
    /// The restorations between two handshakes, by the numbers of their timers.
    waiting: BTreeMap<u64, HostGeneration>,
    timer_count: u64,
    /// The references with `is_restoring`.
    pub reference_count: usize,
}

/// What this partition has held of one process of a host. One handshake at a time serves all of it.
pub(in crate::rpc) struct Restoration {
    pub credential: Arc<HostCredential>,
    /// Some may have been released.
    pub references: Vec<ReferenceId>,
    /// Each holds a handle, and is still bound to its ended session.
    pub revokers: Vec<(RevokerId, SessionKey)>,
    /// Live sessions whose host may have restarted at another address of its name, with the addresses that they ping.
    pub suspect_sessions: Vec<(SessionKey, SocketAddr)>,
    /// The quota of the ended session.
    pub quota: Option<Quota>,
    /// Why that session ended.
    cause: ReferenceError,
    /// The start of the outage.
    pub started_at: Time,
    /// Its first handshake waits for its timer, or until something needs the host.
    pub is_postponed: bool,
    /// Its latest handshake has found the port closed.
    pub is_port_closed: bool,
    /// Only its latest timer starts an attempt.
    timer_number: u64,
}

impl Restoration {
    /// Whether nothing has left its session yet.
    pub fn is_speculative(&self) -> bool {
        self.references.is_empty() && self.revokers.is_empty()
    }

    /// Whether the host has announced its restart, so that its successor is about to answer.
    pub fn is_planned(&self) -> bool {
        self.cause == ReferenceError::Session(SessionError::Restarted)
    }

    pub fn prepare_dial(&self, now: Time) -> (Dial, Credential) {
        let HostCredential { generation, addresses, identifier, key, giver, .. } = &*self.credential;
        let (identifier, expected_delay) = (identifier.clone(), Duration::ZERO);
        let dial = Dial::new(addresses.clone(), Origin::Restoration(*generation), now);
        (dial, Credential { identifier, key: *key, expected_delay, host_incarnation: None, giver: *giver })
    }
}

impl Reference {
    /// Whether it outlasts its session. One that has broken from some position on has nothing to restore.
    #[inline]
    pub fn is_restorable(&self) -> bool {
        self.token.is_some()
            && matches!(self.state, State::Confirmed { is_open: true })
            && self.calls.truncation.is_none()
    }
}

impl Tables {
    /// Makes the calls and gifts of a restorable reference wait for its host, or lets them continue.
    pub fn set_restoring(&mut self, id: ReferenceId, is_restoring: bool) {
        if std::mem::replace(&mut self.references[id].is_restoring, is_restoring) != is_restoring {
            let count = &mut self.restorations.reference_count;
            *count = if is_restoring { *count + 1 } else { *count - 1 };
            self.references[id].close_gift_source();
            self.outbox.emit(Event::ReferenceChanged(id));
            self.outbox.schedule_reference(id);
        }
    }

    /// Ends the placeholders of a restoring reference in time, since their recipients wait no longer.
    #[cold]
    pub fn limit_deferred_gifts(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        if let Some(made_at) = reference.deferred_gifts.iter().map(|deferred| deferred.gift.made_at).min() {
            let deadline = made_at + self.config.handoff_timeout;
            self.holder_timers.arm(&mut reference.timer, HolderTimer::Reference(id), deadline);
        }
    }

    pub(super) fn handle_gift_timeout(&mut self, id: ReferenceId) {
        self.references[id].timer = Timer::default();
        self.outbox.schedule_reference(id);
    }

    /// Returns the error of a gift of a restoring reference, once its recipient waits no longer.
    #[cold]
    pub(super) fn find_gift_timeout(&self, reference: &Reference, made_at: Time) -> Option<ReferenceError> {
        let token = reference.token.as_ref().filter(|_| made_at + self.config.handoff_timeout <= self.now)?;
        Some(token.credential.create_timeout_error(self.config.handoff_timeout))
    }

    /// Returns the restoration of what the host of `credential` has issued, and starts it after `delay` unless something waits for it.
    pub fn open_restoration(
        &mut self,
        credential: &Arc<HostCredential>,
        cause: &ReferenceError,
        quota: Option<&Quota>,
        delay: Duration,
    ) -> &mut Restoration {
        let restoration = self.restorations.entries.entry(credential.generation).or_insert_with(|| {
            let (references, revokers, suspect_sessions, started_at, timer_number) = Default::default();
            let (credential, quota, cause) = (credential.clone(), quota.cloned(), cause.clone());
            Restoration {
                credential,
                references,
                revokers,
                suspect_sessions,
                quota,
                cause,
                started_at,
                is_postponed: false,
                is_port_closed: false,
                timer_number,
            }
        });
        if restoration.credential.expiry < credential.expiry {
            restoration.credential = credential.clone();
        }
        if restoration.is_speculative() {
            let silence = match *cause {
                ReferenceError::Session(SessionError::LeaseExpired { lease_duration, .. }) => lease_duration,
                _ => Duration::ZERO,
            };
            (restoration.cause, restoration.started_at) = (cause.clone(), self.now.saturating_sub(silence));
            restoration.is_postponed = restoration.is_planned();
            self.schedule_attempt(credential.generation, self.now + delay);
        }
        self.restorations.entries.get_mut(&credential.generation).expect("it was just inserted")
    }

    /// Returns a restoration with `host` that has been postponed. The caller must attempt it.
    #[inline]
    pub fn take_postponed_restoration(&mut self, host: NodeId) -> Option<HostGeneration> {
        let first = HostGeneration { host, fingerprint: [0; 8], number: 0 };
        let entries =
            self.restorations.entries.range_mut(first..).take_while(|(generation, _)| generation.host == host);
        let (&generation, restoration) = entries.filter(|(_, restoration)| restoration.is_postponed).last()?;
        (restoration.is_postponed, restoration.timer_number) = (false, 0);
        Some(generation)
    }

    /// Starts a postponed restoration of reference `id`.
    #[cold]
    pub fn expedite_restoration(&mut self, id: ReferenceId) {
        let host = self.references[id].token.as_ref().map(|token| token.credential.generation.host);
        if let Some(generation) = host.and_then(|host| self.take_postponed_restoration(host)) {
            self.outbox.push(Task::AttemptRestoration(Box::new(generation)));
        }
    }

    /// Starts the postponed restorations that have to deliver the revocation of `revoker`.
    pub fn expedite_revocation(&mut self, revoker: RevokerId) {
        for (&generation, restoration) in &mut self.restorations.entries {
            if restoration.is_postponed && restoration.revokers.iter().any(|&(id, _)| id == revoker) {
                (restoration.is_postponed, restoration.timer_number) = (false, 0);
                self.outbox.push(Task::AttemptRestoration(Box::new(generation)));
            }
        }
    }

    /// Forgets what the application has released. Returns whether anything still waits.
    pub fn prune_restoration(&mut self, generation: HostGeneration) -> bool {
        let Some(restoration) = self.restorations.entries.get_mut(&generation) else { return false };
        restoration.references.retain(|&id| self.references.get(id).is_some_and(Reference::is_confirmed));
        let unused = restoration.revokers.extract_if(.., |(id, _)| self.revokers.is_abandoned(*id)).collect::<Vec<_>>();
        let is_needed = !restoration.is_speculative() || !restoration.suspect_sessions.is_empty();
        unused.into_iter().for_each(|(id, _)| self.release_revoker(id));
        if !is_needed {
            self.restorations.entries.remove(&generation);
        }
        is_needed
    }

    /// Schedules the next handshake, or gives up once the tokens have expired.
    pub fn retry_restoration(
        &mut self,
        generation: HostGeneration,
        is_port_closed: bool,
        add_jitter: impl FnOnce(Duration) -> Duration,
    ) {
        let Some(restoration) = self.restorations.entries.get_mut(&generation) else { return };
        let (outage, expiry) = (self.now - restoration.started_at, restoration.credential.expiry);
        if expiry <= self.now {
            let error = restoration.credential.create_timeout_error(restoration.credential.lifetime);
            return self.fail_restoration(generation, &error);
        }
        restoration.is_port_closed = is_port_closed;
        let delay = match restoration.is_planned() && is_port_closed {
            true => PLANNED_RETRY_INTERVAL,
            false => outage.clamp(INITIAL_TIMEOUT, RETRY_INTERVAL),
        };
        let delay = delay.max(outage / LONG_OUTAGE_DIVISOR);
        self.schedule_attempt(generation, expiry.min(self.now + add_jitter(delay)));
    }

    fn schedule_attempt(&mut self, generation: HostGeneration, due_at: Time) {
        let Restorations { entries, waiting, timer_count, .. } = &mut self.restorations;
        *timer_count += 1;
        entries.entry(generation).and_modify(|restoration| restoration.timer_number = *timer_count);
        waiting.insert(*timer_count, generation);
        self.holder_timers.arm(&mut Timer::default(), HolderTimer::Restoration(*timer_count), due_at);
    }

    pub fn handle_restoration_timeout(&mut self, number: u64) {
        let is_latest =
            |generation: &_| self.restorations.entries.get(generation).is_some_and(|own| own.timer_number == number);
        if let Some(generation) = self.restorations.waiting.remove(&number).filter(is_latest) {
            self.outbox.push(Task::AttemptRestoration(Box::new(generation)));
        }
    }

    /// Forgets the inherited certificates once they have expired.
    pub fn purge_inheritance(&mut self) {
        if let Some(expiry) = self.node.inheritance.remove_expired(self.now) {
            self.holder_timers.arm(&mut Timer::default(), HolderTimer::Inheritance, expiry);
        }
    }

    pub fn expire_publications_at(&mut self, deadline: Time) {
        self.holder_timers.arm(&mut Timer::default(), HolderTimer::Publications, deadline);
    }

    /// Ends all restorations, since no timer runs after the node has closed.
    pub fn close_restorations(&mut self) {
        while let Some(&generation) = self.restorations.entries.keys().next() {
            self.fail_restoration(generation, &ReferenceError::Session(SessionError::LocalShutdown));
        }
    }

    /// Handles the refusal of the credential by this incarnation of the host.
    pub fn refuse_restoration(&mut self, generation: HostGeneration, incarnation: Incarnation) {
        let Some(Restoration { credential, cause, .. }) = self.restorations.entries.get(&generation) else { return };
        let error = if incarnation == credential.incarnation { cause.clone() } else { ReferenceError::RestoreRefused };
        self.fail_restoration(generation, &error);
    }

    pub fn fail_restoration(&mut self, generation: HostGeneration, error: &ReferenceError) {
        let Some(Restoration { references, revokers, .. }) = self.restorations.entries.remove(&generation) else {
            return;
        };
        for id in references {
            if self.references.contains_key(id) {
                self.fail_unrouted(id, error.clone());
            }
        }
        for (id, session) in revokers {
            self.unbind_revoker(id, session, Some(error));
            self.release_revoker(id);
        }
    }
}
