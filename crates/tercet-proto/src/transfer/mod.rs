//! The scheduling of a node's own network link (`journal/decisions/streams/transfer-rounds.md`).
//!
//! A sender asks its [`TransferScheduler`] before it writes bytes of a stream or large payload, and a receiver before it
//! grants credit for them. The rate therefore covers both paths, and a queued transfer has no backlog that needs a
//! connection. Small messages, acknowledgements and handshakes bypass it.

mod contention;
mod flow;
mod lengths;
mod node;
mod one_way_delay;
mod probe;
mod queue;
mod rate;
mod scheduler;
#[cfg(test)]
pub(crate) mod tests;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use self::probe::RoundTrip;
pub(crate) use self::scheduler::TransferScheduler;
use crate::config::KIB;
use crate::io::SessionKey;
use crate::{Address, Time};

/// A session that moves fewer bytes at once does not contend for the link.
pub(crate) const MIN_BULK_BYTES: usize = KIB;
/// A message of up to this size never waits for a scheduler.
pub(crate) const MAX_UNSCHEDULED_BYTES: usize = 8 * KIB;

#[derive(Clone, Copy, Default)]
pub(crate) enum Direction {
    #[default]
    Outgoing,
    Incoming,
}

/// The state of a session's transfers in one direction.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// The bytes that sources are about to write, or that have credit and have not arrived.
    pub expected_bytes: usize,
    pub unacknowledged_bytes: usize,
    /// What remains of the chunks that sources have produced, and that did not fit their grants.
    pub held_bytes: usize,
    /// The transfer that wants a grant has earlier bytes that wait for its path.
    pub is_backlogged: bool,
    pub has_pending_source: bool,
    pub round_trip: Duration,
}

/// What a scheduler needs its partition to do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    /// The session has received an allowance.
    AdvanceSession(SessionKey),
    SendPing(SessionKey),
    /// That partition must call [`Transfers::wake`].
    WakePartition(u8),
}

/// One partition's schedulers, indexed by [`Direction`].
#[derive(Default)]
pub(crate) struct Transfers {
    schedulers: [TransferScheduler; 2],
    /// Peers at these addresses do not use the link, and their round trips would hide its queue.
    own_addresses: Vec<IpAddr>,
}

impl Transfers {
    /// `link_mbit_per_s` is 0 if the rate is unknown.
    pub fn new(addresses: &[Address], link_mbit_per_s: u32) -> Self {
        let find_ip = |address: &Address| if let Address::Ip(address) = address { Some(address.ip()) } else { None };
        let localhost = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        let schedulers = [Direction::Outgoing, Direction::Incoming]
            .map(|direction| TransferScheduler::new(direction, link_mbit_per_s));
        Self { schedulers, own_addresses: addresses.iter().filter_map(find_ip).chain(localhost).collect() }
    }

    /// Creates the schedulers of another partition, which share the node's rates.
    pub fn create_partition(&self, index: u8) -> Self {
        let schedulers = self.schedulers.each_ref().map(|scheduler| scheduler.create_partition(index));
        Self { schedulers, own_addresses: self.own_addresses.clone() }
    }

    /// Takes the `times` at which a round trip started, passed the peer (on its clock) and ended, and the session's `minimum`.
    #[inline]
    pub fn add_round_trip(&mut self, key: SessionKey, peer: IpAddr, times: [Time; 3], minimum: Duration) {
        for scheduler in &mut self.schedulers {
            if scheduler.is_probed(times[2], key) {
                scheduler.add_round_trip(&RoundTrip {
                    key,
                    is_local: self.own_addresses.contains(&peer),
                    times,
                    minimum,
                });
            }
        }
    }

    /// Records a session that a peer has opened.
    pub fn record_new_session(&mut self, now: Time) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.record_new_session(now));
    }

    /// While the CPU is the bottleneck, more transfers would only delay each other and the handshakes.
    pub fn set_cpu_busy(&mut self, is_busy: bool) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.is_cpu_busy = is_busy);
    }

    /// Takes whether the threads had no time left in the latest period.
    pub fn record_cpu_usage(&mut self, is_saturated: bool) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.is_cpu_saturated = is_saturated);
    }

    /// Makes the partition look for a grant that another has assigned to it.
    pub fn wake(&mut self) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.is_turn_due = true);
    }

    #[inline]
    pub fn poll_action(&mut self, now: Time) -> Option<Action> {
        self.schedulers.iter_mut().find_map(|scheduler| scheduler.poll_action(now))
    }

    #[inline]
    pub fn has_action(&self, now: Time) -> bool {
        self.schedulers.iter().any(|scheduler| scheduler.has_action(now))
    }

    pub fn is_queued(&self, key: SessionKey) -> bool {
        self.schedulers.iter().any(|scheduler| scheduler.is_queued(key))
    }

    pub fn count_queued(&self) -> usize {
        self.schedulers.iter().map(TransferScheduler::queue_length).sum()
    }

    pub fn remove_session(&mut self, now: Time, key: SessionKey) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.remove_session(now, key));
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.schedulers.iter().filter_map(TransferScheduler::next_deadline).min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.handle_timeout(now));
    }
}

impl Index<Direction> for Transfers {
    type Output = TransferScheduler;

    fn index(&self, direction: Direction) -> &TransferScheduler {
        &self.schedulers[direction as usize]
    }
}

impl IndexMut<Direction> for Transfers {
    fn index_mut(&mut self, direction: Direction) -> &mut TransferScheduler {
        &mut self.schedulers[direction as usize]
    }
}
