//! The order of grants, and the limit's reaction to a model of a bottleneck.

use slotmap::KeyData;

use super::Direction::Outgoing;
use super::limit::{INITIAL_LIMIT_BYTES, InFlightLimit};
use super::scheduler::MAX_UNSCHEDULED_FLOWS;
use super::*;
use crate::config::MIB;

const MILLISECOND: Duration = Duration::from_millis(1);
const BASE_ROUND_TRIP: Duration = Duration::from_millis(3);

pub(crate) fn create_keys(count: usize) -> Vec<SessionKey> {
    (0..count as u64).map(|index| KeyData::from_ffi(100 + index).into()).collect()
}

pub(crate) fn fill_limit(transfers: &mut Transfers, direction: Direction) {
    for key in create_keys(MAX_UNSCHEDULED_FLOWS + 1) {
        assert_eq!(transfers[direction].poll_allowance(Time::ZERO, key), usize::MAX);
        transfers[direction].consume_allowance(Time::ZERO, key, INITIAL_LIMIT_BYTES);
    }
}

/// Sends the next allowance whole, and queues its session again.
fn serve_next(transfers: &mut Transfers) -> (SessionKey, usize) {
    let key = transfers.poll_grant(Time::ZERO).unwrap();
    let scheduler = &mut transfers[Outgoing];
    let byte_count = scheduler.poll_allowance(Time::ZERO, key);
    scheduler.consume_allowance(Time::ZERO, key, byte_count);
    scheduler.record_transfer(key, byte_count);
    assert_eq!(scheduler.poll_allowance(Time::ZERO, key), 0);
    scheduler.report_in_flight(Time::ZERO, key, 0, MILLISECOND);
    (key, byte_count)
}

fn create_queue(keys: &[SessionKey]) -> Transfers {
    let mut transfers = Transfers::default();
    fill_limit(&mut transfers, Outgoing);
    transfers[Outgoing].record_transfer(keys[0], 1024 * MIB);
    for &key in keys {
        assert_eq!(transfers[Outgoing].poll_allowance(Time::ZERO, key), 0);
        transfers[Outgoing].report_in_flight(Time::ZERO, key, 0, MILLISECOND);
    }
    transfers
}

#[test]
fn finish_short_transfers_in_order_and_keep_a_share_for_the_oldest() {
    let keys = create_keys(101);
    let mut transfers = create_queue(&keys);
    let (mut byte_counts, mut totals_at_end) = ([0; 101], Vec::new());
    while totals_at_end.len() < 90 {
        let (key, byte_count) = serve_next(&mut transfers);
        let index = keys.binary_search(&key).unwrap();
        byte_counts[index] += byte_count;
        if index > 0 && byte_counts[index] >= 100_000 {
            transfers.remove_session(Time::ZERO, key);
            totals_at_end.push(byte_counts.iter().sum::<usize>());
        }
    }
    let (median, total) = (totals_at_end[44], totals_at_end[89]);
    assert!(median < total * 6 / 10, "median={median} total={total}");
    assert!((total / 10..total / 5).contains(&byte_counts[0]), "oldest={} total={total}", byte_counts[0]);
}

#[test]
fn stop_charging_the_bytes_of_paused_peers() {
    let (mut transfers, key) = (Transfers::default(), create_keys(100)[99]);
    fill_limit(&mut transfers, Outgoing);
    assert_eq!(transfers[Outgoing].poll_allowance(Time::ZERO, key), 0);
    let mut now = Time::ZERO;
    while transfers.poll_grant(now).is_none() {
        now = transfers.next_deadline().unwrap();
        transfers.handle_timeout(now);
    }
    assert!((20..100).contains(&(now - Time::ZERO).as_millis()), "now={now:?}");
}

/// Returns the limit after 10 s behind a link of `rate` bytes per second, in multiples of the bandwidth-delay product.
fn simulate_bottleneck(rate: f64, max_delay: Duration) -> f64 {
    let (mut limit, mut now) = (InFlightLimit::default(), Time::ZERO);
    while now < Time::ZERO + Duration::from_secs(10) {
        let drain_time = Duration::from_secs_f64(limit.byte_count() as f64 / rate);
        let round_trip = drain_time.clamp(BASE_ROUND_TRIP, BASE_ROUND_TRIP + max_delay);
        let sent_bytes = limit.byte_count() as f64 * MILLISECOND.div_duration_f64(round_trip);
        limit.record_transfer(sent_bytes.min(rate / 1000.0) as usize);
        limit.record_loss((sent_bytes - rate / 1000.0) as usize);
        now = now + MILLISECOND;
        limit.add_round_trip(now, round_trip, BASE_ROUND_TRIP, true);
    }
    limit.byte_count() as f64 / rate / BASE_ROUND_TRIP.as_secs_f64()
}

#[test]
fn fill_a_bottleneck_with_a_short_queue() {
    for rate in [12.5e6, 125e6, 1250e6] {
        for max_delay in [MILLISECOND, 100 * MILLISECOND] {
            let ratio = simulate_bottleneck(rate, max_delay);
            assert!((1.0..2.5).contains(&ratio), "rate={rate} max_delay={max_delay:?} ratio={ratio}");
        }
    }
}

#[test]
fn share_the_base_delay_within_a_subnet_until_it_expires() {
    let mut delays = BaseDelays::default();
    let samples =
        [(0, [10, 0, 0, 1], 2, 2), (1, [10, 0, 0, 2], 9, 2), (1, [10, 0, 1, 1], 50, 50), (70, [10, 0, 0, 1], 9, 9)];
    for (seconds, peer, sample_ms, expected_ms) in samples {
        let now = Time::ZERO + Duration::from_secs(seconds);
        assert_eq!(delays.add_sample(now, peer.into(), sample_ms * MILLISECOND), expected_ms * MILLISECOND);
    }
}
