//! The scheduling of a node's own network link (`journal/decisions/streams/transfer-scheduler.md`).
//!
//! A sender asks its [`TransferScheduler`] before it writes bytes of a stream or large payload, and a receiver before it
//! grants credit for them. The rate therefore covers both paths, and a queued transfer has no backlog that needs a
//! connection. Small messages, acknowledgements and handshakes bypass it.

mod age_share;
mod base_delay;
mod call_delay;
mod capacity;
mod class_share;
mod concurrency;
mod contention;
mod exemption;
mod fallback;
mod flow;
mod flow_order;
mod foreign_delay;
mod lengths;
mod one_way_delay;
mod paced_grants;
mod pacer;
mod pacing_gate;
mod probe;
mod rate;
mod scheduler;
#[cfg(test)]
pub(crate) mod tests;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use self::base_delay::{BaseDelay, MeasuredDelays};
use self::one_way_delay::OneWayDelays;
pub(crate) use self::scheduler::TransferScheduler;
use crate::config::KIB;
use crate::io::SessionKey;
use crate::{Address, ClassId, ClassTable, Time};

/// A session that moves fewer bytes at once does not contend for the link.
pub(crate) const MIN_BULK_BYTES: usize = KIB;
/// A message of up to this size never waits for a scheduler.
pub(crate) const MAX_UNSCHEDULED_BYTES: usize = 8 * KIB;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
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
    pub is_backlogged: bool,
    pub round_trip: Duration,
    pub pacing: PacingSupport,
}

/// Whether the sender's kernel can pace a session's bytes.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum PacingSupport {
    #[default]
    Unavailable,
    NeedsConnection,
    Ready,
}

/// What a session was transferring when it measured a round trip.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Traffic {
    Messages,
    Datagrams,
    /// The round trip includes the wait behind the session's own bytes: in both sockets, and at the link of a slower peer.
    Connection,
    /// The answer to a ping in a datagram, which has passed the bytes in the sockets.
    Pong,
}

/// The delays of one session's path without queueing.
#[derive(Default)]
pub(crate) struct PathDelays {
    round_trip: BaseDelay,
    one_way: OneWayDelays,
}

/// One partition's schedulers, indexed by [`Direction`].
#[derive(Default)]
pub(crate) struct Transfers {
    schedulers: [TransferScheduler; 2],
    /// Peers at these addresses do not use the link, and their round trips would hide its queue.
    own_addresses: Vec<IpAddr>,
    measured_delays: MeasuredDelays,
}

impl Transfers {
    /// `link_mbit_per_s` is 0 if the rate is unknown.
    pub fn new(addresses: &[Address], link_mbit_per_s: u32) -> Self {
        let find_ip = |address: &Address| if let Address::Ip(address) = address { Some(address.ip()) } else { None };
        let localhost = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        let schedulers = [Direction::Outgoing, Direction::Incoming]
            .map(|direction| TransferScheduler::new(direction, link_mbit_per_s));
        Self {
            schedulers,
            own_addresses: addresses.iter().filter_map(find_ip).chain(localhost).collect(),
            ..Self::default()
        }
    }

    /// Must precede [`Self::create_partition`].
    pub fn set_classes(&mut self, table: &ClassTable) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.set_classes(table));
    }

    /// Creates the schedulers of another partition, which share the node's rates.
    pub fn create_partition(&self, index: u8) -> Self {
        let schedulers = self.schedulers.each_ref().map(|scheduler| scheduler.create_partition(index));
        Self { schedulers, own_addresses: self.own_addresses.clone(), ..Self::default() }
    }

    /// Only sessions with transfers steer the rate, since others may use another interface.
    #[inline]
    pub fn add_round_trip(
        &mut self,
        now: Time,
        key: SessionKey,
        peer: IpAddr,
        path: &mut PathDelays,
        times: [Time; 3],
        traffic: Traffic,
    ) {
        let (sample, schedulers) = (times[2] - times[0], &mut self.schedulers);
        let find_queue_delay =
            || schedulers[0].find_queue_delay(now, sample).max(schedulers[1].find_queue_delay(now, sample));
        let mut delay = path.round_trip.add_sample(now, sample, find_queue_delay);
        if path.round_trip.is_measured() {
            self.measured_delays.add_sample(now, delay);
        } else if let Some(max_delay) =
            self.measured_delays.find_maximum(now).filter(|_| traffic != Traffic::Connection)
        {
            delay = path.round_trip.correct_guess(delay, max_delay);
        }
        let delays = path.one_way.split_delay(times, delay);
        let has_transfers = matches!(traffic, Traffic::Datagrams | Traffic::Connection)
            || schedulers.iter().any(|scheduler| scheduler.is_probed(now, key, traffic == Traffic::Pong));
        let is_remote = !self.own_addresses.contains(&peer);
        for (scheduler, delay) in schedulers.iter_mut().zip(delays) {
            if scheduler.update_exemption(now, key, sample) || !is_remote {
                continue;
            }
            match has_transfers {
                true => scheduler.add_delay(now, delay, sample, traffic),
                false => scheduler.add_call_delay(now, key, delay, sample),
            }
        }
    }

    /// Whether a `Pong` may answer the ping of a scheduler.
    #[inline]
    pub fn is_probing(&self, now: Time) -> bool {
        self.schedulers.iter().any(|scheduler| scheduler.probe.is_active(now))
    }

    /// Records a session that a peer has opened.
    pub fn record_new_session(&mut self, now: Time) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.record_new_session(now));
    }

    /// While the CPU is the bottleneck, more transfers would only delay each other and the handshakes.
    pub fn set_cpu_busy(&mut self, is_busy: bool) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.is_cpu_busy = is_busy);
    }

    /// Adjusts the number of concurrent transfers after a period in which the threads were busy or had time left.
    pub fn record_cpu_usage(&mut self, is_saturated: bool) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.record_cpu_usage(is_saturated));
    }

    /// Returns a queued session that has received an allowance, or that must send a ping.
    #[inline]
    pub fn poll_grant(&mut self, now: Time) -> Option<SessionKey> {
        self.schedulers.iter_mut().find_map(|scheduler| scheduler.poll_grant(now))
    }

    #[inline]
    pub fn is_grant_due(&self, now: Time) -> bool {
        self.schedulers.iter().any(|scheduler| scheduler.is_grant_due(now))
    }

    pub fn is_queued(&self, key: SessionKey) -> bool {
        self.schedulers.iter().any(|scheduler| scheduler.is_queued(key))
    }

    pub fn count_queued(&self) -> usize {
        self.schedulers.iter().map(TransferScheduler::queue_length).sum()
    }

    pub fn count_queued_in_class(&self, class: ClassId) -> usize {
        self.schedulers.iter().map(|scheduler| scheduler.count_queued_in_class(class)).sum()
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
