//! The references and revokers that wait for the next incarnation of their host.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::host_credential::{HostCredential, HostGeneration, RestoreToken};
use super::{Dial, HolderTimer, Introductions, Origin};
use crate::handshake::{Credential, LastAddress, Outage};
use crate::io::SessionKey;
use crate::memory::Quota;
use crate::rpc::tables::{Outbox, Task};
use crate::time::{Timer, TimerSet};
use crate::timers::{PROBE_INTERVAL, scale};
use crate::{Address, NodeId, ReferenceError, ReferenceId, RevokerId, SessionError, Time};

/// The interval at which a session pings a closed port.
pub(in crate::rpc) const RETRY_INTERVAL: Duration = scale(PROBE_INTERVAL, 1, 2);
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
    /// Live sessions whose host may have restarted at another address, with the addresses that they ping.
    pub suspect_sessions: Vec<(SessionKey, Option<SocketAddr>)>,
    pub introductions: Option<Box<Introductions>>,
    /// The quota of the ended session.
    pub quota: Option<Quota>,
    /// Why that session ended.
    pub(super) cause: ReferenceError,
    /// The start of the outage.
    pub started_at: Time,
    /// The latest deadline of its tokens and revokers.
    pub deadline: Time,
    /// Its first handshake waits for its timer, or until something needs the host.
    pub is_postponed: bool,
    /// Its latest handshake has found the port closed.
    pub is_port_closed: bool,
    pub(super) has_failed_handshake: bool,
    /// Where the successor is looked for, as [`Self::set_addresses`] has recorded it.
    addresses: Vec<Address>,
    last_address: LastAddress,
    /// The session of its current handshake. The failure of an earlier one says nothing about the host's present process.
    pub handshake: Option<SessionKey>,
    /// Only its latest timer starts an attempt.
    timer_number: u64,
}

impl Restoration {
    /// Whether nothing has left its session yet.
    pub fn is_speculative(&self) -> bool {
        self.references.is_empty() && self.revokers.is_empty()
    }

    /// Adds a reference with `token`.
    pub fn add_reference(&mut self, id: ReferenceId, token: &mut RestoreToken) {
        token.deadline = token.deadline.min(self.started_at + token.credential.lifetime);
        self.deadline = self.deadline.max(token.deadline);
        self.references.push(id);
    }

    pub fn add_revoker(&mut self, id: RevokerId, session: SessionKey) {
        self.deadline = self.deadline.max(self.credential.expiry.min(self.started_at + self.credential.lifetime));
        self.revokers.push((id, session));
    }

    /// Returns when the handshakes end. A session that is only suspect ends with its lease.
    pub fn get_deadline(&self) -> Time {
        if self.is_speculative() { self.credential.expiry } else { self.deadline }
    }

    /// Whether the host has announced its restart, so that its successor is about to answer.
    pub fn is_planned(&self) -> bool {
        self.cause == ReferenceError::Session(SessionError::Restarted)
    }

    /// Records where a session has last known the host: its `last_address`, and what it has `advertised`.
    pub fn set_addresses(&mut self, last_address: LastAddress, advertised: &[Address]) {
        self.last_address = last_address;
        self.addresses = self.credential.list_addresses(last_address.mapping, advertised);
    }

    pub fn describe_outage(&self) -> Outage {
        let Self { started_at, is_port_closed, last_address: LastAddress { address, mapping }, .. } = *self;
        let inherited_address = address.filter(|_| self.is_planned() && !self.has_failed_handshake);
        Outage { started_at, is_planned: self.is_planned(), is_port_closed, mapping, inherited_address }
    }

    pub fn prepare_dial(&self, now: Time) -> (Dial, Credential) {
        let HostCredential { generation, identifier, key, giver, .. } = &*self.credential;
        let (identifier, expected_delay) = (identifier.clone(), Duration::ZERO);
        let dial = Dial::new(self.addresses.clone(), Origin::Restoration(*generation), now);
        (dial, Credential { identifier, key: *key, expected_delay, host_incarnation: None, giver: *giver })
    }
}

impl Restorations {
    /// Returns the restoration of what the host of `credential` has issued, and starts it after `delay` unless something waits for it.
    pub fn open(
        &mut self,
        now: Time,
        timers: &mut TimerSet<HolderTimer>,
        credential: &Arc<HostCredential>,
        cause: &ReferenceError,
        quota: Option<&Quota>,
        delay: Duration,
    ) -> &mut Restoration {
        let restoration = self.entries.entry(credential.generation).or_insert_with(|| {
            let (references, revokers, suspect_sessions, started_at, deadline, timer_number) = Default::default();
            let (credential, quota, cause) = (credential.clone(), quota.cloned(), cause.clone());
            Restoration {
                addresses: credential.addresses.clone(),
                last_address: LastAddress::default(),
                handshake: None,
                credential,
                references,
                revokers,
                suspect_sessions,
                quota,
                cause,
                started_at,
                deadline,
                introductions: None,
                is_postponed: false,
                is_port_closed: false,
                has_failed_handshake: false,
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
            (restoration.cause, restoration.started_at) = (cause.clone(), now.saturating_sub(silence));
            (restoration.is_postponed, restoration.handshake) = (restoration.is_planned(), None);
            restoration.has_failed_handshake = false;
            self.schedule_attempt(timers, credential.generation, now + delay);
        }
        self.entries.get_mut(&credential.generation).expect("it was just inserted")
    }

    /// Returns the restorations of the host's processes up to `generation`, all of which its successor serves.
    pub fn list_generations_until(&self, generation: HostGeneration) -> Vec<HostGeneration> {
        self.entries.range(HostGeneration { number: 0, ..generation }..=generation).map(|(&own, _)| own).collect()
    }

    /// Whether something of a later process of the host waits too, whose handshake serves `generation` as well.
    pub fn has_later_generation(&self, generation: HostGeneration) -> bool {
        let mut later = self.entries.range(generation..=HostGeneration { number: u64::MAX, ..generation });
        later.any(|(own, restoration)| own.succeeds(generation) && !restoration.is_speculative())
    }

    /// Whether the latest host of a suspended reference with `token` has announced its restart, and no handshake has failed since.
    pub fn expects_successor(&self, token: &RestoreToken) -> bool {
        let generation = token.credential.generation;
        let latest = self.entries.range(generation..=HostGeneration { number: u64::MAX, ..generation }).next_back();
        latest.is_some_and(|(_, restoration)| restoration.is_planned() && !restoration.has_failed_handshake)
    }

    /// Returns a restoration with `host` that has been postponed. The caller must attempt it.
    #[inline]
    pub fn take_postponed(&mut self, host: NodeId) -> Option<HostGeneration> {
        let first = HostGeneration { host, fingerprint: [0; 8], number: 0 };
        let entries = self.entries.range_mut(first..).take_while(|(generation, _)| generation.host == host);
        let (&generation, restoration) = entries.filter(|(_, restoration)| restoration.is_postponed).last()?;
        (restoration.is_postponed, restoration.timer_number) = (false, 0);
        Some(generation)
    }

    /// Starts the postponed restorations that have to deliver the revocation of `revoker`.
    pub fn expedite_revocation(&mut self, outbox: &mut Outbox, revoker: RevokerId) {
        for (&generation, restoration) in &mut self.entries {
            if restoration.is_postponed && restoration.revokers.iter().any(|&(id, _)| id == revoker) {
                (restoration.is_postponed, restoration.timer_number) = (false, 0);
                outbox.push(Task::AttemptRestoration(Box::new(generation)));
            }
        }
    }

    pub(super) fn schedule_attempt(
        &mut self,
        timers: &mut TimerSet<HolderTimer>,
        generation: HostGeneration,
        due_at: Time,
    ) {
        let Restorations { entries, waiting, timer_count, .. } = self;
        *timer_count += 1;
        entries.entry(generation).and_modify(|restoration| restoration.timer_number = *timer_count);
        waiting.insert(*timer_count, generation);
        timers.arm(&mut Timer::default(), HolderTimer::Restoration(*timer_count), due_at);
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox, number: u64) {
        let is_latest = |generation: &_| self.entries.get(generation).is_some_and(|own| own.timer_number == number);
        if let Some(generation) = self.waiting.remove(&number).filter(is_latest) {
            outbox.push(Task::AttemptRestoration(Box::new(generation)));
        }
    }
}
