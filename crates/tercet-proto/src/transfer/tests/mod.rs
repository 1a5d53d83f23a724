//! The order and the size of grants.

mod rate;

use slotmap::KeyData;

use super::Direction::{Incoming, Outgoing};
use super::contention::{MAX_UNSCHEDULED_SESSIONS, MAX_UNSCHEDULED_TRANSFERS};
use super::one_way_delay::OneWayDelays;
use super::rate::{EFFICIENT_GRANT_BYTES, INITIAL_RATE};
use super::*;
use crate::config::MIB;

const MILLISECOND: Duration = Duration::from_millis(1);

pub(crate) fn create_keys(count: usize) -> Vec<SessionKey> {
    (0..count as u64).map(|index| KeyData::from_ffi(100 + index).into()).collect()
}

/// Queues the first few of `create_keys`, which are about to finish, behind bytes that fill the node's limit.
pub(crate) fn fill_link(transfers: &mut Transfers, direction: Direction) {
    let (scheduler, keys) = (&mut transfers[direction], create_keys(MAX_UNSCHEDULED_SESSIONS + 1));
    keys.iter().for_each(|&key| scheduler.record_burst(Time::ZERO, key, MIB));
    scheduler.consume_allowance(Time::ZERO, keys[MAX_UNSCHEDULED_SESSIONS], MIB);
    for &key in &keys[..3] {
        assert_eq!(scheduler.poll_allowance(Time::ZERO, key, Some(1)), 0);
    }
    assert_eq!(transfers.poll_action(Time::ZERO), None);
}

/// Advances `now` to the next grant.
pub(crate) fn wait_for_grant(transfers: &mut Transfers, now: &mut Time) -> SessionKey {
    loop {
        if let Some(key) = poll_grant(transfers, *now) {
            return key;
        }
        *now = transfers.next_deadline().unwrap().max(*now);
        transfers.handle_timeout(*now);
    }
}

fn poll_grant(transfers: &mut Transfers, now: Time) -> Option<SessionKey> {
    std::iter::from_fn(|| transfers.poll_action(now))
        .find_map(|action| if let Action::AdvanceSession(key) = action { Some(key) } else { None })
}

/// Transfers of the given lengths that start together, on paths that deliver at once.
struct Batch {
    transfers: Transfers,
    now: Time,
    keys: Vec<SessionKey>,
    lengths: Vec<usize>,
    are_lengths_known: bool,
    offsets: Vec<usize>,
    /// What the first transfer has in flight after each write.
    unacknowledged_bytes: usize,
}

impl Batch {
    fn start(lengths: Vec<usize>, are_lengths_known: bool) -> Self {
        let (mut transfers, keys, offsets) = (Transfers::default(), create_keys(lengths.len()), vec![0; lengths.len()]);
        fill_link(&mut transfers, Outgoing);
        create_keys(100).into_iter().for_each(|key| transfers.remove_session(Time::ZERO, key));
        let mut batch =
            Self { transfers, now: Time::ZERO, keys, lengths, are_lengths_known, offsets, unacknowledged_bytes: 0 };
        (0..batch.keys.len()).for_each(|index| _ = batch.write(index));
        batch
    }

    /// Writes until the session is queued, or returns that its transfer has ended.
    fn write(&mut self, index: usize) -> bool {
        let (scheduler, now, key) = (&mut self.transfers[Outgoing], self.now, self.keys[index]);
        while let remaining_bytes @ 1.. = self.lengths[index] - self.offsets[index] {
            let allowance =
                scheduler.poll_allowance(now, key, self.are_lengths_known.then_some(remaining_bytes as u64));
            let byte_count @ 1.. = allowance.min(remaining_bytes) else { return false };
            scheduler.consume_allowance(now, key, byte_count);
            scheduler.record_transfer(now, key, byte_count);
            scheduler.report_usage(now, key, Usage::default());
            if index == 0 {
                scheduler.report_usage(
                    now,
                    key,
                    Usage { unacknowledged_bytes: self.unacknowledged_bytes, ..Usage::default() },
                );
            }
            self.offsets[index] += byte_count;
        }
        self.transfers.remove_session(now, key);
        true
    }

    /// Returns the bytes of all transfers once `count` more have ended.
    fn finish_transfers(&mut self, mut count: usize) -> usize {
        while count > 0 {
            let key = wait_for_grant(&mut self.transfers, &mut self.now);
            count -= usize::from(self.write(self.keys.binary_search(&key).unwrap()));
        }
        self.offsets.iter().sum()
    }
}

#[test]
fn finish_equal_transfers_one_after_another() {
    for (length, is_known) in [(100_000, true), (100_000, false), (MIB + MIB / 2, false), (12 * MIB, false)] {
        let median_bytes = Batch::start(vec![length; 100], is_known).finish_transfers(50);
        assert!(median_bytes < 62 * length, "length={length} is_known={is_known} median_bytes={median_bytes}");
    }
}

#[test]
fn finish_the_shortest_transfers_first() {
    let lengths: Vec<_> = (1..=100).rev().map(|index| index * 10_000).collect();
    let ideal_bytes: usize = lengths[50..].iter().sum();
    let median_bytes = Batch::start(lengths, true).finish_transfers(50);
    assert!(median_bytes < ideal_bytes * 5 / 4, "median_bytes={median_bytes} ideal_bytes={ideal_bytes}");
}

#[test]
fn keep_a_share_for_the_oldest_transfer() {
    let mut batch = Batch::start([vec![1024 * MIB], vec![100_000; 100]].concat(), true);
    let total = batch.finish_transfers(90);
    assert!((total / 10..total / 5).contains(&batch.offsets[0]), "oldest={} total={total}", batch.offsets[0]);
}

#[test]
fn keep_the_share_of_the_oldest_transfer_while_its_bytes_are_in_flight() {
    let mut batch = Batch::start([vec![1024 * MIB], vec![100_000; 100]].concat(), true);
    batch.unacknowledged_bytes = 20 * KIB;
    let total = batch.finish_transfers(90);
    assert!(batch.offsets[0] > total / 10, "oldest={} total={total}", batch.offsets[0]);
}

#[test]
fn grant_a_short_transfer_at_once() {
    let mut batch = Batch::start(vec![50_000; 100], true);
    let key = wait_for_grant(&mut batch.transfers, &mut batch.now);
    assert_eq!(batch.transfers[Outgoing].poll_allowance(batch.now, key, None), 50_001);
}

#[test]
fn stop_charging_the_bytes_of_paused_peers() {
    let (mut transfers, mut now) = (Transfers::default(), Time::ZERO);
    fill_link(&mut transfers, Outgoing);
    wait_for_grant(&mut transfers, &mut now);
    assert!((10..50).contains(&(now - Time::ZERO).as_millis()), "now={now:?}");
}

#[test]
fn grant_less_while_the_cpu_is_busy() {
    let (mut transfers, _) = queue_sessions(25_000, 100, Some(100_000_000));
    let mut now = Time::ZERO;
    transfers.set_cpu_busy(true);
    let grants = [(); 2].map(|()| {
        let key = wait_for_grant(&mut transfers, &mut now);
        (now, transfers[Outgoing].poll_allowance(now, key, None))
    });
    assert!(grants[1].0 - grants[0].0 >= MILLISECOND && grants[1].1 == EFFICIENT_GRANT_BYTES, "grants={grants:?}");
}

#[test]
fn leave_a_few_transfers_unscheduled_beside_ordinary_messages() {
    let (mut transfers, keys, mut now) = (Transfers::default(), create_keys(500), Time::ZERO);
    let (scheduler, (transfer_keys, message_keys)) =
        (&mut transfers[Outgoing], keys.split_at(MAX_UNSCHEDULED_TRANSFERS));
    for &message_key in message_keys {
        now = now + 2 * MILLISECOND;
        assert!(scheduler.admit_message(now, message_key, 30_000));
        for &key in transfer_keys {
            assert_eq!(scheduler.poll_allowance(now, key, None), usize::MAX);
            scheduler.consume_allowance(now, key, MIB);
            scheduler.record_delivery(now, key, MIB);
        }
    }
    // On a slow link, a transfer rarely completes a record.
    now = now + 300 * MILLISECOND;
    scheduler.consume_allowance(now, message_keys[0], MIB);
    assert!(scheduler.is_contended(now));
}

#[test]
fn attribute_a_queue_to_its_direction() {
    for clock_offset in [Duration::ZERO, Duration::from_secs(4294)] {
        let (mut delays, mut start) = (OneWayDelays::default(), Time::ZERO);
        for expected in [[0, 0], [9, 0], [0, 7], [3, 5]].map(|delays_ms| delays_ms.map(Duration::from_millis)) {
            start = start + 300 * MILLISECOND;
            let arrival = start + MILLISECOND + expected[0];
            let times = [start, arrival + clock_offset, arrival + MILLISECOND + expected[1]];
            let actual = delays.split_delay(times, expected[0] + expected[1]);
            assert_eq!(
                actual.map(|delay| (delay + MILLISECOND / 2).as_millis()),
                expected.map(|delay| delay.as_millis())
            );
        }
    }
}

#[test]
fn serve_every_long_transfer_beside_a_session_with_endless_short_ones() {
    let (mut transfers, keys, mut now) = (Transfers::default(), create_keys(8), Time::ZERO);
    fill_link(&mut transfers, Outgoing);
    create_keys(100).into_iter().for_each(|key| transfers.remove_session(now, key));
    let (mut grant_counts, mut due_keys) = ([0; 8], keys.clone());
    for _ in 0..8000 {
        for key in due_keys.drain(..) {
            let remainder = if key == keys[0] { 1000 } else { 1 << 30 };
            transfers[Outgoing].record_burst(now, key, MIB);
            while transfers[Outgoing].poll_allowance(now, key, Some(remainder)) > 0 {
                transfers[Outgoing].consume_allowance(now, key, MIB);
                transfers[Outgoing].record_transfer(now, key, MIB);
                transfers[Outgoing].report_usage(now, key, Usage::default());
            }
        }
        due_keys.push(wait_for_grant(&mut transfers, &mut now));
        grant_counts[keys.binary_search(&due_keys[0]).unwrap()] += 1;
    }
    assert!(grant_counts[1] > 800 && grant_counts[2..].iter().all(|&count| count > 0), "{grant_counts:?}");
}

#[test]
fn charge_a_short_transfer_only_its_bytes() {
    let mut batch = Batch::start(vec![1000; 1000], true);
    let seconds = batch.finish_transfers(900) as f64 / INITIAL_RATE;
    assert!((batch.now - Time::ZERO).as_secs_f64() < 1.1 * seconds, "now={:?} seconds={seconds}", batch.now);
}

/// Returns schedulers in which `count` sessions have just requested their first grant.
fn queue_sessions(link_mbit_per_s: u32, count: usize, remainder: Option<u64>) -> (Transfers, Vec<SessionKey>) {
    let (mut transfers, keys) = (Transfers::new(&[], link_mbit_per_s), create_keys(count + 100).split_off(100));
    for direction in [Outgoing, Incoming] {
        keys.iter().for_each(|&key| transfers[direction].record_burst(Time::ZERO, key, MIB));
    }
    // The first session gets its grant at once.
    for key in create_keys(1).into_iter().chain(keys.clone()) {
        transfers[Outgoing].poll_allowance(Time::ZERO, key, remainder);
    }
    transfers.remove_session(Time::ZERO, create_keys(1)[0]);
    (transfers, keys)
}

#[test]
fn finish_a_chunk_before_other_sources_produce_one() {
    const CHUNK_BYTES: usize = 128 * KIB;
    let ((mut transfers, keys), mut now) = (queue_sessions(0, 200, None), Time::ZERO);
    let mut held_bytes = vec![0; keys.len()];
    for _ in 0..5000 {
        let key = wait_for_grant(&mut transfers, &mut now);
        let (scheduler, held) = (&mut transfers[Outgoing], &mut held_bytes[keys.binary_search(&key).unwrap()]);
        while let allowance @ 1.. = scheduler.poll_allowance(now, key, None) {
            scheduler.consume_allowance(now, key, allowance);
            scheduler.record_transfer(now, key, allowance);
            *held = (*held + CHUNK_BYTES - allowance) % CHUNK_BYTES;
        }
        scheduler.report_usage(now, key, Usage { held_bytes: *held, ..Usage::default() });
        let holder_count = held_bytes.iter().filter(|&&byte_count| byte_count > 0).count();
        assert!(holder_count <= 4, "holder_count={holder_count} now={now:?}");
    }
}

/// Writes the session's whole allowance, which is not acknowledged, and requests another grant. Returns the number of bytes.
fn use_grant(scheduler: &mut TransferScheduler, now: Time, key: SessionKey, remainder: Option<u64>) -> usize {
    let byte_count = scheduler.poll_allowance(now, key, remainder);
    scheduler.consume_allowance(now, key, byte_count);
    scheduler.record_transfer(now, key, byte_count);
    scheduler.poll_allowance(now, key, remainder);
    byte_count
}

#[test]
fn grant_a_millisecond_of_the_link_or_an_efficient_size() {
    for (link_mbit_per_s, expected) in [(20, 7050), (200, EFFICIENT_GRANT_BYTES), (1000, 117_500)] {
        let ((mut transfers, _), mut now) = (queue_sessions(link_mbit_per_s, 100, Some(1 << 30)), Time::ZERO);
        let key = wait_for_grant(&mut transfers, &mut now);
        assert!(transfers[Outgoing].poll_allowance(now, key, None).abs_diff(expected) <= 1, "expected={expected}");
    }
}

#[test]
fn pass_the_link_from_a_slow_path_to_further_transfers() {
    let ((mut transfers, _), mut now) = (queue_sessions(1000, 100, Some(1 << 30)), Time::ZERO);
    let mut keys = Vec::from_iter((0..8).map(|_| {
        let key = wait_for_grant(&mut transfers, &mut now);
        use_grant(&mut transfers[Outgoing], now, key, Some(1 << 29));
        key
    }));
    keys.dedup();
    assert!(keys.len() >= 4 && now < Time::ZERO + 9 * MILLISECOND, "keys={keys:?} now={now:?}");
}

#[test]
fn keep_the_grant_of_a_pending_source_for_a_moment() {
    let ((mut transfers, _), mut now) = (queue_sessions(1000, 100, None), Time::ZERO);
    let key = wait_for_grant(&mut transfers, &mut now);
    let (scheduler, usage) = (&mut transfers[Outgoing], Usage { has_pending_source: true, ..Usage::default() });
    let allowance = scheduler.poll_allowance(now, key, None);
    scheduler.consume_allowance(now, key, allowance);
    scheduler.report_usage(now, key, usage);
    assert_eq!(scheduler.poll_allowance(now, key, None), allowance);
    scheduler.handle_timeout(now + MILLISECOND);
    assert_eq!(scheduler.in_flight_bytes(), 0);
}

#[test]
fn spread_credit_over_streams_that_will_probably_end_soon() {
    let (mut transfers, keys, mut now) = (Transfers::default(), create_keys(200), Time::ZERO);
    let (ended_keys, keys) = keys.split_at(100);
    for &key in ended_keys {
        transfers[Incoming].consume_allowance(now, key, 100_000);
        transfers[Incoming].record_transfer(now, key, 100_000);
        transfers.remove_session(now, key);
    }
    keys.iter().for_each(|&key| _ = transfers[Incoming].poll_allowance(now, key, None));
    let mut credits = vec![0; keys.len()];
    for _ in 0..6 {
        let key = wait_for_grant(&mut transfers, &mut now);
        credits[keys.binary_search(&key).unwrap()] += use_grant(&mut transfers[Incoming], now, key, None);
    }
    assert!(credits.iter().all(|&credit| credit < 40_000), "credits={credits:?}");
}

#[test]
fn ping_sessions_without_bytes_in_flight() {
    let ((mut transfers, _), mut now) = (queue_sessions(1000, 100, Some(1 << 30)), Time::ZERO);
    let (mut running_keys, mut pinged_keys) = (Vec::new(), Vec::new());
    while pinged_keys.len() < 8 {
        match transfers.poll_action(now) {
            Some(Action::AdvanceSession(key)) => {
                use_grant(&mut transfers[Outgoing], now, key, Some(1 << 29));
                running_keys.push(key);
            }
            Some(Action::SendPing(key)) => pinged_keys.push(key),
            _ => {
                now = transfers.next_deadline().unwrap();
                transfers.handle_timeout(now);
            }
        }
    }
    assert!(pinged_keys.iter().all(|key| !running_keys.contains(key)), "{pinged_keys:?} {running_keys:?}");
    assert_eq!(pinged_keys[..4], pinged_keys[4..]);
}

#[test]
fn assign_the_next_grant_to_the_partition_with_a_much_shorter_transfer() {
    let ((mut first, _), mut now) = (queue_sessions(1000, 100, Some(1 << 30)), Time::ZERO);
    let (mut second, key) = (first.create_partition(1), create_keys(1)[0]);
    while poll_grant(&mut first, now).is_some() {}
    second[Outgoing].record_burst(now, key, MIB);
    assert_eq!((second[Outgoing].poll_allowance(now, key, Some(100_000)), second.poll_action(now)), (0, None));
    // Only the partition that has asked last needs a timer.
    assert_eq!(first.next_deadline(), None);
    now = second.next_deadline().unwrap();
    assert_eq!(first.poll_action(now), Some(Action::WakePartition(1)));
    second.wake();
    assert_eq!(poll_grant(&mut second, now), Some(key));
    second.remove_session(now, key);
    assert_eq!(std::iter::from_fn(|| second.poll_action(now)).last(), Some(Action::WakePartition(0)));
}
