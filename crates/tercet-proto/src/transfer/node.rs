//! One direction of the node's link, which its partitions share: its window, and which partition gets the next grant.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicIsize, AtomicU8, AtomicUsize};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use super::contention::Contention;
use super::rate::{INITIAL_RATE, Observations, RateController};
use crate::Time;
use crate::timers::TIMER_GRANULARITY;

/// The link counts as congested for this long after it last had a backlog.
const CONGESTION_PERIOD: Duration = Duration::from_millis(100);
/// A partition that has had no grant for this long gets the next one, whatever its ranks.
const MAX_PARTITION_WAIT: Duration = Duration::from_millis(20);
/// A slow start that fails has briefly lengthened the link's queue, so a node risks one in this time.
const EXEMPTION_INTERVAL: Duration = Duration::from_millis(500);
const MAX_DEBT_SECONDS: f64 = 0.05;

#[derive(Default)]
pub(super) struct NodeLink {
    state: Mutex<LinkState>,
    /// The limit on bytes in flight, less the charged ones.
    spare_bytes: AtomicIsize,
    waiting_partition_count: AtomicUsize,
    /// The only partition that wakes for the next grant.
    timer_owner: AtomicU8,
}

#[derive(Default)]
pub(super) struct LinkState {
    pub controller: RateController,
    pub contention: Contention,
    congested_until: Time,
    max_charged_bytes: isize,
    /// When the bytes that were admitted so far will have passed the link.
    free_at: Time,
    ping_at: Time,
    /// When the next transfer may get a slow start of its own.
    exemption_at: Time,
    partitions: Vec<Partition>,
}

#[derive(Clone, Copy, Default)]
struct Partition {
    /// The lowest rank in its queue, and since when it has had no grant.
    waiter: Option<(u64, Time)>,
    /// The grants that other partitions have charged for it.
    assigned_bytes: usize,
}

/// A partition's copy of the link's state.
#[derive(Clone, Copy, Default)]
pub(super) struct LinkStatus {
    pub contended_until: Time,
    pub congested_until: Time,
    pub next_grant_at: Time,
    pub grant_bytes: usize,
    pub flight_time: Duration,
}

pub(super) enum Turn {
    /// The calling partition may grant this many bytes. They are charged until it calls [`NodeLink::add_charge`].
    Own(usize),
    /// This partition has a grant, and must be woken.
    Other(u8),
}

impl NodeLink {
    /// `link_mbit_per_s` is 0 if the rate is unknown.
    pub fn new(link_mbit_per_s: u32) -> Self {
        let state = LinkState { controller: RateController::new(link_mbit_per_s), ..LinkState::default() };
        Self { state: Mutex::new(state), ..Self::default() }
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.spare_bytes.load(SeqCst) >= 0
    }

    #[inline]
    pub fn has_waiters(&self) -> bool {
        self.waiting_partition_count.load(SeqCst) > 0
    }

    #[inline]
    pub fn is_timer_owner(&self, index: u8) -> bool {
        self.timer_owner.load(SeqCst) == index
    }

    pub fn add_charge(&self, byte_count: isize) {
        self.spare_bytes.fetch_sub(byte_count, SeqCst);
    }

    /// Adds a partition's `observations`, and returns the locked state.
    pub fn update_state(
        &self,
        now: Time,
        observations: Observations,
        is_cpu_saturated: bool,
    ) -> MutexGuard<'_, LinkState> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if state.find_contention_end() <= now {
            state.controller.start_round(now);
            state.exemption_at = now + 2 * EXEMPTION_INTERVAL;
        }
        state.add_observations(now, observations);
        state.controller.is_cpu_saturated = is_cpu_saturated;
        let max_bytes = state.controller.compute_max_in_flight() as isize;
        self.add_charge(std::mem::replace(&mut state.max_charged_bytes, max_bytes) - max_bytes);
        state
    }

    /// Publishes the lowest `rank` in the queue of partition `index`, and assigns the next grant if the window has room.
    pub fn take_turn(
        &self,
        state: &mut LinkState,
        now: Time,
        index: u8,
        rank: Option<u64>,
        is_ready: bool,
    ) -> Option<Turn> {
        self.timer_owner.store(index, SeqCst);
        let index = usize::from(index);
        state.partitions.resize(state.partitions.len().max(index + 1), Partition::default());
        let own = &mut state.partitions[index];
        own.waiter = rank.map(|rank| (rank, own.waiter.map_or(now, |(_, since)| since)));
        let assigned_bytes = std::mem::take(&mut own.assigned_bytes);
        // A partition that releases bytes after this either sees the waiter, or this one sees the room.
        self.publish_waiters(state);
        if assigned_bytes > 0 {
            return Some(Turn::Own(assigned_bytes));
        }
        if !(is_ready && state.free_at <= now && self.has_room()) {
            return None;
        }
        // Waking another partition is worth it only for a much shorter transfer.
        let find_order = |(other, partition): (usize, &Partition)| {
            let (rank, since) = partition.waiter?;
            Some(((since + MAX_PARTITION_WAIT).min(now), if other == index { rank / 2 } else { rank }, other))
        };
        let (_, _, next) = state.partitions.iter().enumerate().filter_map(find_order).min()?;
        let byte_count = state.controller.compute_grant_bytes();
        state.admit_bytes(now, byte_count);
        self.add_charge(byte_count as isize);
        let partition = &mut state.partitions[next];
        if next == index {
            partition.waiter = rank.map(|rank| (rank, now));
            return Some(Turn::Own(byte_count));
        }
        // A partition that is blocked thus holds only one grant.
        *partition = Partition { waiter: None, assigned_bytes: partition.assigned_bytes + byte_count };
        self.publish_waiters(state);
        Some(Turn::Other(next as u8))
    }

    fn publish_waiters(&self, state: &LinkState) {
        let count = state.partitions.iter().filter(|partition| partition.waiter.is_some()).count();
        self.waiting_partition_count.store(count, SeqCst);
    }
}

impl LinkState {
    pub fn get_status(&self) -> LinkStatus {
        LinkStatus {
            contended_until: self.find_contention_end(),
            congested_until: self.congested_until,
            next_grant_at: self.free_at,
            grant_bytes: self.controller.compute_grant_bytes(),
            flight_time: self.controller.compute_flight_time(),
        }
    }

    pub fn record_backlog(&mut self, now: Time) {
        self.congested_until = now + CONGESTION_PERIOD;
    }

    /// The link is congested once the bytes without a grant are more than a round trip ahead of the rate.
    pub fn record_ungranted_bytes(&mut self, now: Time, byte_count: usize) {
        self.admit_bytes(now, byte_count);
        if self.free_at > now + self.controller.compute_flight_time().max(2 * TIMER_GRANULARITY) {
            self.record_backlog(now);
        }
    }

    /// Charges a message of `byte_count` bytes if the link is free, and returns whether it is.
    pub fn admit_message(&mut self, now: Time, byte_count: usize) -> bool {
        let is_free = self.free_at <= now;
        if is_free {
            self.admit_bytes(now, byte_count);
        }
        is_free
    }

    /// Returns when `byte_count` bytes have passed, if the previous ones have passed at `start`. The link's unused time counts
    /// for as long as a timer can be late.
    pub fn pace_bytes(&self, now: Time, start: Time, byte_count: isize) -> Time {
        let earliest = now.saturating_sub(self.controller.compute_max_burst(
            self.partitions.iter().any(|partition| partition.waiter.is_some_and(|(_, since)| since < now)),
        ));
        let duration = Duration::from_secs_f64(byte_count.unsigned_abs() as f64 / self.controller.rate);
        let end = if byte_count < 0 { start.saturating_sub(duration) } else { start.max(earliest) + duration };
        end.min(now + Duration::from_secs_f64(MAX_DEBT_SECONDS))
    }

    /// A low rate may be that of the current peers' own links, so a transfer that joins them may bypass it.
    pub fn admit_exemption(&mut self, now: Time) -> bool {
        let is_admitted = self.exemption_at <= now && self.controller.rate < INITIAL_RATE;
        if is_admitted {
            self.exemption_at = now + EXEMPTION_INTERVAL;
        }
        is_admitted
    }

    /// Returns whether a ping is due.
    pub fn poll_ping(&mut self, now: Time) -> bool {
        let is_due = self.ping_at <= now;
        if is_due {
            self.ping_at = now + self.controller.compute_ping_interval();
        }
        is_due
    }

    fn admit_bytes(&mut self, now: Time, byte_count: usize) {
        self.add_observations(now, Observations { admitted_bytes: byte_count as isize, ..Observations::default() });
    }

    fn add_observations(&mut self, now: Time, observations: Observations) {
        self.free_at = self.pace_bytes(now, self.free_at, observations.admitted_bytes);
        self.controller.add_observations(now, observations);
    }

    fn find_contention_end(&self) -> Time {
        self.contention.find_end().max(self.congested_until)
    }
}
