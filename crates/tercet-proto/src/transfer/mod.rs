//! The scheduling of a node's own network link (`journal/transfer-scheduler.md`).
//!
//! A sender asks its [`TransferScheduler`] before it writes bytes of a stream or large payload, and a receiver before it
//! grants credit for them. The limit therefore covers both paths, and a queued transfer has no backlog that needs a
//! connection. Messages, acknowledgements and handshakes bypass it.

mod base_delay;
mod limit;
mod scheduler;
#[cfg(test)]
pub(crate) mod tests;

use std::net::IpAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use self::base_delay::BaseDelays;
pub(crate) use self::scheduler::TransferScheduler;
use crate::Time;
use crate::transport::SessionKey;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Outgoing,
    Incoming,
}

/// One partition's schedulers, indexed by [`Direction`].
#[derive(Default)]
pub(crate) struct Transfers {
    schedulers: [TransferScheduler; 2],
    base_delays: BaseDelays,
}

impl Transfers {
    /// Creates the schedulers of another partition, which share the node's limits.
    pub fn create_partition(&self) -> Self {
        Self { schedulers: self.schedulers.each_ref().map(TransferScheduler::create_partition), ..Self::default() }
    }

    /// `is_minimum` tells whether `sample` is the lowest of its session.
    #[inline]
    pub fn add_round_trip(&mut self, now: Time, key: SessionKey, peer: IpAddr, sample: Duration, is_minimum: bool) {
        if is_minimum || self.schedulers.iter().any(TransferScheduler::is_contended) {
            let base = self.base_delays.add_sample(now, peer, sample);
            self.schedulers.iter_mut().for_each(|scheduler| scheduler.add_round_trip(now, key, sample, base));
        }
    }

    /// Returns a queued session that has received an allowance.
    #[inline]
    pub fn poll_grant(&mut self, now: Time) -> Option<SessionKey> {
        self.schedulers.iter_mut().find_map(|scheduler| scheduler.poll_grant(now))
    }

    #[inline]
    pub fn is_grant_due(&self) -> bool {
        self.schedulers.iter().any(TransferScheduler::is_grant_due)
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
