//! The order of grants, and the rate's reaction to a model of a bottleneck.

use std::collections::VecDeque;

use slotmap::KeyData;

use super::Direction::Outgoing;
use super::base_delay::RecentDelays;
use super::contention::{MAX_UNSCHEDULED_SESSIONS, MAX_UNSCHEDULED_TRANSFERS};
use super::paced_grants::PacedGrants;
use super::pacing_gate::PacingGate;
use super::rate::{Observations, RateController};
use super::*;
use crate::config::MIB;

const MILLISECOND: Duration = Duration::from_millis(1);
const BASE_ROUND_TRIP: Duration = Duration::from_millis(3);

pub(crate) fn create_keys(count: usize) -> Vec<SessionKey> {
    (0..count as u64).map(|index| KeyData::from_ffi(100 + index).into()).collect()
}

/// Queues the first few of `create_keys`, which are about to finish, behind bytes that fill the node's limit.
pub(crate) fn fill_link(transfers: &mut Transfers, direction: Direction) {
    let (scheduler, keys) = (&mut transfers[direction], create_keys(MAX_UNSCHEDULED_SESSIONS + 1));
    keys.iter().for_each(|&key| scheduler.record_burst(Time::ZERO, key, MIB));
    for &key in &keys[..3] {
        scheduler.consume_allowance(Time::ZERO, key, MIB);
        assert_eq!(scheduler.poll_allowance(Time::ZERO, key, Some(1)), 0);
    }
}

/// Makes the outgoing link count as congested at `now`, and leaves no session in the queue.
pub(crate) fn congest_link(transfers: &mut Transfers, now: Time) {
    let keys = create_keys(MAX_UNSCHEDULED_SESSIONS + 1);
    keys.iter().for_each(|&key| transfers[Outgoing].record_burst(now, key, MIB));
    keys.iter().for_each(|&key| _ = transfers[Outgoing].poll_allowance(now, key, Some(1 << 30)));
    keys.iter().for_each(|&key| transfers.remove_session(now, key));
    assert!(transfers[Outgoing].is_congested(now));
}

/// Advances `now` to the next grant.
pub(crate) fn wait_for_grant(transfers: &mut Transfers, now: &mut Time) -> SessionKey {
    loop {
        if let Some(key) = transfers.poll_grant(*now) {
            return key;
        }
        *now = transfers.next_deadline().unwrap().max(*now);
        transfers.handle_timeout(*now);
    }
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
        keys.iter().for_each(|&key| transfers.remove_session(Time::ZERO, key));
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

/// The clock of a node starts at zero, so a flow without a start time would be as old as all others.
#[test]
fn serve_series_of_equal_transfers_in_turn_on_a_new_node() {
    let mut batch = Batch::start(vec![100_000; 10], true);
    let mut completion_counts = [0; 10];
    while completion_counts.iter().sum::<usize>() < 20 {
        let key = wait_for_grant(&mut batch.transfers, &mut batch.now);
        let index = batch.keys.binary_search(&key).unwrap();
        while batch.write(index) {
            (batch.offsets[index], completion_counts[index]) = (0, completion_counts[index] + 1);
        }
    }
    assert!(!completion_counts.contains(&0), "completion_counts={completion_counts:?} now={:?}", batch.now);
}

#[test]
fn grant_a_short_transfer_at_once() {
    let mut batch = Batch::start(vec![12_000; 100], true);
    let key = wait_for_grant(&mut batch.transfers, &mut batch.now);
    assert_eq!(batch.transfers[Outgoing].poll_allowance(batch.now, key, None), 12_001);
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
    let durations = [false, true].map(|is_busy| {
        let mut batch = Batch::start(vec![100_000; 10], true);
        batch.transfers.set_cpu_busy(is_busy);
        batch.finish_transfers(5);
        batch.now - Time::ZERO
    });
    assert!(2 * durations[1] > 3 * durations[0], "durations={durations:?}");
    // The interval applies at once, before the rate has followed.
    let mut batch = Batch::start(vec![100_000; 10], true);
    batch.transfers.set_cpu_busy(true);
    let times = [(); 2].map(|()| {
        wait_for_grant(&mut batch.transfers, &mut batch.now);
        batch.now
    });
    assert!(times[1] - times[0] >= MILLISECOND, "times={times:?}");
}

fn create_observations(delay: Duration, admitted_bytes: f64, delivered_bytes: f64) -> Observations {
    Observations {
        admitted_bytes: admitted_bytes as isize,
        delivered_bytes: delivered_bytes as usize,
        ..Observations::from_sample(delay, BASE_ROUND_TRIP + delay)
    }
}

/// A fluid model of a FIFO queue that holds `max_delay`, before a link of `capacity` bytes per second.
struct Bottleneck {
    capacity: f64,
    max_delay: Duration,
    controller: RateController,
    now: Time,
    queued_bytes: f64,
    /// What other flows send in each round trip.
    foreign_window_bytes: f64,
    foreign_queued_bytes: f64,
    feedback: VecDeque<(Time, Observations)>,
}

/// The fractions of the capacity that were delivered and lost, and the longest queueing delay.
#[derive(Debug, Default)]
struct Outcome {
    utilization: f64,
    loss: f64,
    max_delay: Duration,
}

impl Bottleneck {
    fn new(capacity: f64, max_delay: Duration) -> Self {
        let (controller, now, queued_bytes, feedback) = Default::default();
        Self {
            capacity,
            max_delay,
            controller,
            now,
            queued_bytes,
            foreign_window_bytes: 0.0,
            foreign_queued_bytes: 0.0,
            feedback,
        }
    }

    fn compute_delay(&self) -> Duration {
        Duration::from_secs_f64((self.queued_bytes + self.foreign_queued_bytes).max(0.0) / self.capacity)
    }

    /// Runs for a second. `extra_delay` is a delay that the node's transfers do not cause.
    fn run_second(&mut self, extra_delay: Duration) -> Outcome {
        let (step, mut outcome) = (MILLISECOND / 10, Outcome::default());
        for _ in 0..10_000 {
            self.now = self.now + step;
            let admitted_bytes = self.controller.rate * step.as_secs_f64();
            self.controller.observations.admitted_bytes += admitted_bytes as isize;
            self.queued_bytes += admitted_bytes;
            self.foreign_queued_bytes +=
                self.foreign_window_bytes * step.div_duration_f64(BASE_ROUND_TRIP + self.compute_delay());
            let sent_share =
                (self.capacity * step.as_secs_f64() / (self.queued_bytes + self.foreign_queued_bytes)).min(1.0);
            let delivered_bytes = sent_share * self.queued_bytes;
            self.foreign_queued_bytes *= 1.0 - sent_share;
            let lost_bytes =
                (self.queued_bytes - delivered_bytes - self.capacity * self.max_delay.as_secs_f64()).max(0.0);
            self.queued_bytes -= delivered_bytes + lost_bytes;
            let delay = self.compute_delay();
            outcome.utilization += delivered_bytes / self.capacity;
            outcome.loss += lost_bytes / self.capacity;
            outcome.max_delay = outcome.max_delay.max(delay);
            let delay = delay + extra_delay;
            let observations = Observations {
                lost_bytes: lost_bytes as u64,
                has_lost_datagram: lost_bytes >= 1.0,
                ..create_observations(delay, 0.0, delivered_bytes)
            };
            self.feedback.push_back((self.now + BASE_ROUND_TRIP + delay, observations));
            while let Some((_, observations)) = self.feedback.pop_front_if(|(time, _)| *time <= self.now) {
                self.controller.observations.merge(observations);
            }
            self.controller.update_rate(self.now);
        }
        outcome
    }
}

#[test]
fn fill_a_bottleneck_with_a_short_queue() {
    for capacity in [12.5e6, 125e6, 1250e6] {
        for max_delay in [MILLISECOND, 100 * MILLISECOND] {
            let mut link = Bottleneck::new(capacity, max_delay);
            let outcomes = [(); 2].map(|()| link.run_second(Duration::ZERO));
            let [first, second] = &outcomes;
            assert!(
                first.utilization > 0.85
                    && second.utilization > 0.93
                    && second.loss < 0.02
                    && second.max_delay < 4 * MILLISECOND,
                "capacity={capacity} max_delay={max_delay:?} outcomes={outcomes:?}"
            );
        }
    }
}

/// Returns the rate on a link of 100 MB/s, after rounds whose `delays_ms` do not depend on that rate. The program offers
/// `offered_rate`.
fn run_with_foreign_delay(delays_ms: &[u32], offered_rate: f64) -> f64 {
    let (mut controller, mut now) = (RateController::default(), Time::ZERO);
    for delay in delays_ms.iter().cycle().take(1000).map(|&delay_ms| delay_ms * MILLISECOND) {
        let (rate, seconds) = (controller.rate.min(offered_rate), (BASE_ROUND_TRIP + delay).as_secs_f64());
        now = now + BASE_ROUND_TRIP + delay;
        controller.observations.merge(create_observations(delay, rate * seconds, rate.min(1e8) * seconds));
        controller.update_rate(now);
    }
    controller.rate
}

#[test]
fn keep_the_rate_despite_short_stalls_of_peers() {
    let rate = run_with_foreign_delay(&[12, 0, 0, 0], f64::MAX);
    assert!(rate >= 1e8, "rate={rate}");
}

#[test]
fn keep_a_useful_rate_under_a_foreign_delay() {
    let rates = [1e5, f64::MAX].map(|offered_rate| run_with_foreign_delay(&[5, 8, 11], offered_rate));
    assert!(rates[0] > 10e6 && rates[1] > 70e6, "rates={rates:?}");
}

#[test]
fn follow_a_capacity_that_falls_and_rises() {
    let mut link = Bottleneck::new(125e6, 20 * MILLISECOND);
    let outcomes = [125e6, 12.5e6, 12.5e6, 12.5e6, 12.5e6, 125e6].map(|capacity| {
        link.capacity = capacity;
        link.run_second(Duration::ZERO)
    });
    assert!(
        outcomes[1].loss < 2.0 && outcomes[4].loss < 0.02 && outcomes[5].utilization > 0.8,
        "outcomes={outcomes:?}"
    );
}

#[test]
fn lower_the_rate_when_full_send_buffers_stop_the_admission() {
    let (mut controller, mut now, delay) = (RateController::default(), Time::ZERO, 97 * MILLISECOND);
    for _ in 0..40 {
        now = now + BASE_ROUND_TRIP + delay;
        controller.observations = Observations { has_backlog: true, ..create_observations(delay, 5e4, 5e4) };
        controller.update_rate(now);
    }
    assert!(controller.rate < 5e5, "rate={}", controller.rate);
}

/// Sessions report a backlog only when they advance, which is rare on a slow link.
#[test]
fn admit_less_than_the_link_carries_while_send_buffers_keep_a_queue() {
    let (mut controller, mut now, delay) = (RateController::default(), Time::ZERO, 47 * MILLISECOND);
    let (capacity, period) = (2.5e6, (BASE_ROUND_TRIP + delay) / 4);
    let rates = Vec::from_iter((0..800).map(|index| {
        now = now + period;
        let [admitted_bytes, delivered_bytes] = [controller.rate, capacity].map(|rate| rate * period.as_secs_f64());
        let observations = create_observations(delay, admitted_bytes, delivered_bytes);
        controller.observations = Observations { has_backlog: index % 4 == 0, ..observations };
        controller.update_rate(now);
        controller.rate
    }));
    let mean_rate = rates[400..].iter().sum::<f64>() / 400.0;
    assert!(mean_rate < 0.8 * capacity, "mean_rate={mean_rate}");
}

#[test]
fn fit_two_grants_in_a_short_queue() {
    let (mut pacer, mut now) = (pacer::Pacer::default(), Time::ZERO);
    // One millisecond at 100 Mbit/s.
    let queue_bytes = 12_500;
    for _ in 0..8 {
        now = now + MILLISECOND;
        let observations = create_observations(MILLISECOND, 0.0, queue_bytes as f64);
        pacer.add_observations(now, Observations { lost_bytes: 1000, ..observations });
    }
    let byte_count = pacer.reserve_grant(now).byte_count;
    assert!(2 * byte_count < queue_bytes, "byte_count={byte_count}");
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

/// Returns whether the schedule starts beside one transfer, while another session measures `delays_ms` in turn, one every 5 ms.
fn is_single_transfer_scheduled(bytes_per_sample: usize, base_ms: u32, delays_ms: &[u32]) -> bool {
    let (mut scheduler, keys, mut now) = (TransferScheduler::default(), create_keys(2), Time::ZERO);
    scheduler.consume_allowance(now, keys[0], MIB);
    for delay_ms in delays_ms.iter().cycle().take(40) {
        now = now + 5 * MILLISECOND;
        scheduler.record_delivery(now, keys[0], bytes_per_sample);
        scheduler.add_call_delay(now, keys[1], *delay_ms * MILLISECOND, (base_ms + delay_ms) * MILLISECOND);
    }
    scheduler.is_contended(now)
}

#[test]
fn schedule_a_single_transfer_only_if_it_delays_calls() {
    assert!(is_single_transfer_scheduled(100_000, 1, &[5]));
    assert!(!is_single_transfer_scheduled(100_000, 1, &[0]), "no queue");
    assert!(!is_single_transfer_scheduled(100_000, 1, &[5, 5, 5, 0]), "jitter");
    assert!(!is_single_transfer_scheduled(100_000, 20, &[5]), "a distant path");
    assert!(!is_single_transfer_scheduled(2_000, 1, &[5]), "a slow transfer");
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
fn compete_with_a_foreign_queue_and_drain_the_own_one_afterwards() {
    let mut link = Bottleneck::new(62.5e6, 20 * MILLISECOND);
    let outcomes = [10, 10, 10, 0, 0, 0].map(|delay_ms| link.run_second(delay_ms * MILLISECOND));
    assert!(outcomes[2].utilization > 0.7 && outcomes[5].max_delay < 4 * MILLISECOND, "outcomes={outcomes:?}");
}

/// The other flows keep `window_ms` of the link's time in flight, so their queue grows with the node's rate.
#[test]
fn share_a_link_with_flows_that_keep_a_queue() {
    for (window_ms, idle_seconds) in [(10, 0), (10, 1), (30, 0), (30, 1)] {
        let (capacity, window) = (125e6, window_ms * MILLISECOND);
        let mut link = Bottleneck::new(capacity, 200 * MILLISECOND);
        (0..idle_seconds).for_each(|_| _ = link.run_second(Duration::ZERO));
        link.foreign_window_bytes = capacity * window.as_secs_f64();
        let shares = [(); 12].map(|()| link.run_second(Duration::ZERO).utilization);
        let share = shares[4..].iter().sum::<f64>() / 8.0;
        assert!((0.25..0.75).contains(&share), "window={window:?} idle_seconds={idle_seconds} shares={shares:?}");
    }
}

#[test]
fn subtract_the_nodes_queue_from_a_new_sessions_base_delay_until_it_expires() {
    let (mut recent_delays, mut sessions) = (RecentDelays::default(), <[BaseDelay; 5]>::default());
    // The time, the session, its sample and its expected base delay. Sessions 2 to 4 are distant.
    let samples = [
        [(0, 0, 2, 2), (0, 3, 80, 76), (1, 0, 10, 2), (1, 1, 10, 2), (1, 2, 50, 30)].as_slice(),
        // Without other transfers a sample is the base, and a guess lasts for the rest of its period and the next one.
        &[(5, 4, 50, 50), (35, 1, 10, 2), (35, 2, 50, 30), (70, 1, 10, 10), (70, 2, 50, 50), (70, 0, 10, 10)],
    ]
    .concat();
    for (seconds, index, sample_ms, expected_ms) in samples {
        let (now, sample) = (Time::ZERO + Duration::from_secs(seconds), sample_ms * MILLISECOND);
        let delay = sessions[index].add_sample(now, sample, || recent_delays.find_queue_delay(now, sample));
        recent_delays.add_samples(now, sample - delay, delay);
        assert_eq!(sample - delay, expected_ms * MILLISECOND, "seconds={seconds} index={index}");
    }
}

#[test]
fn recover_from_the_minimum_rate_under_a_delay_or_loss_that_does_not_respond() {
    for (delays_ms, loss_share) in [([25, 100, 0, 60], 0.0), ([0; 4], 0.03), ([5; 4], 0.15)] {
        let (mut controller, mut now, mut rates) = (RateController::default(), Time::ZERO, Vec::new());
        for index in 0..2500 {
            // For the first 5 s, the link itself is slow.
            let (delay, capacity) = (delays_ms[index / 10 % 4] * MILLISECOND, if index < 500 { 1e5 } else { 25e5 });
            let (admitted_bytes, delivered_bytes) = (controller.rate / 100.0, controller.rate.min(capacity) / 100.0);
            let observations = create_observations(delay, admitted_bytes, delivered_bytes);
            controller
                .observations
                .merge(Observations { lost_bytes: (loss_share * admitted_bytes) as u64, ..observations });
            now = now + 10 * MILLISECOND;
            controller.update_rate(now);
            rates.push(controller.rate.min(capacity));
        }
        let mean_rate = rates[2000..].iter().sum::<f64>() / 500.0;
        assert!(mean_rate > 1.8e6, "delays_ms={delays_ms:?} loss_share={loss_share} mean_rate={mean_rate}");
    }
}

#[test]
fn serve_every_long_transfer_beside_a_session_with_endless_short_ones() {
    let (mut transfers, keys, mut now) = (Transfers::default(), create_keys(8), Time::ZERO);
    fill_link(&mut transfers, Outgoing);
    keys.iter().for_each(|&key| transfers.remove_session(now, key));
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
fn keep_the_bytes_in_flight_when_transfers_start_on_a_longer_path() {
    let (mut controller, mut now) = (RateController::default(), Time::ZERO);
    for (round_trip_ms, expected_bytes) in [(2, 25e3..40e3), (100, 250e3..400e3), (1000, 500e3..800e3)] {
        let round_trip = round_trip_ms * MILLISECOND;
        now = now + Duration::from_secs(5);
        controller.observations = Observations::from_sample(Duration::ZERO, round_trip);
        controller.update_rate(now);
        let byte_count = controller.rate * round_trip.as_secs_f64();
        assert!(expected_bytes.contains(&byte_count), "round_trip={round_trip:?} byte_count={byte_count}");
    }
}

#[test]
fn keep_the_rate_while_no_peer_answers() {
    let (mut controller, mut now) = (RateController::default(), Time::ZERO);
    for index in 0..1000 {
        now = now + MILLISECOND;
        if index == 0 {
            controller.observations = Observations::from_sample(6 * MILLISECOND, 9 * MILLISECOND);
        }
        controller.observations.admitted_bytes += (controller.rate / 1000.0) as isize;
        controller.update_rate(now);
    }
    assert!(controller.rate > 5e6, "rate={}", controller.rate);
}

#[test]
fn charge_a_short_transfer_only_its_bytes() {
    let mut batch = Batch::start(vec![1000; 1000], true);
    let seconds = batch.finish_transfers(900) as f64 / capacity::INITIAL_RATE;
    assert!((batch.now - Time::ZERO).as_secs_f64() < 1.1 * seconds, "now={:?} seconds={seconds}", batch.now);
}

/// Returns schedulers in which `count` sessions have just requested their first grant.
fn queue_sessions(count: usize, remainder: Option<u64>) -> (Transfers, Vec<SessionKey>) {
    let (mut transfers, keys) = (Transfers::default(), create_keys(count));
    fill_link(&mut transfers, Outgoing);
    keys.iter().for_each(|&key| _ = transfers[Outgoing].poll_allowance(Time::ZERO, key, remainder));
    for &key in &keys[..3] {
        transfers.remove_session(Time::ZERO, key);
    }
    (transfers, keys[3..].to_vec())
}

/// Returns the highest number of 200 long streams that hold a part of a chunk, after one transfer of `earlier_length` has ended.
fn count_chunk_holders(chunk_bytes: usize, earlier_length: usize) -> usize {
    let ((mut transfers, mut keys), mut now) = (queue_sessions(200, None), Time::ZERO);
    let earlier_key = keys.pop().unwrap();
    transfers[Outgoing].record_transfer(now, earlier_key, earlier_length);
    transfers.remove_session(now, earlier_key);
    keys.iter().for_each(|&key| _ = transfers[Outgoing].poll_allowance(now, key, None));
    let (mut held_bytes, mut max_holder_count) = (vec![0; keys.len()], 0);
    for _ in 0..5000 {
        let key = wait_for_grant(&mut transfers, &mut now);
        let (scheduler, held) = (&mut transfers[Outgoing], &mut held_bytes[keys.binary_search(&key).unwrap()]);
        while let allowance @ 1.. = scheduler.poll_allowance(now, key, None) {
            scheduler.consume_allowance(now, key, allowance);
            scheduler.record_transfer(now, key, allowance);
            *held = (*held + chunk_bytes - allowance) % chunk_bytes;
        }
        scheduler.report_usage(now, key, Usage { held_bytes: *held, ..Usage::default() });
        max_holder_count = max_holder_count.max(held_bytes.iter().filter(|&&byte_count| byte_count > 0).count());
    }
    max_holder_count
}

#[test]
fn finish_a_chunk_before_other_sources_produce_one() {
    let holder_count = count_chunk_holders(128 * KIB, 0);
    assert!(holder_count <= 4, "holder_count={holder_count}");
}

/// The short transfer predicts that each new stream ends before the rest of a chunk would.
#[test]
fn limit_the_held_chunks_after_a_short_transfer() {
    for (chunk_bytes, earlier_length, max_holder_count) in
        [(128 * KIB, 10_000, 16), (128 * KIB, 30_000, 16), (128 * KIB, 60_000, 16), (4 * MIB, 10_000, 40)]
    {
        let holder_count = count_chunk_holders(chunk_bytes, earlier_length);
        assert!(
            holder_count <= max_holder_count,
            "chunk_bytes={chunk_bytes} earlier_length={earlier_length} holder_count={holder_count}"
        );
    }
}

#[test]
fn rank_a_chunk_that_an_exemption_has_begun() {
    let mut flow = flow::Flow::new(Time::ZERO);
    let (lengths, status) = (lengths::RecentLengths::default(), pacer::PacerStatus::default());
    flow.set_held_bytes(KIB);
    flow.request_grant(crate::ClassId::DEFAULT, Some(1 << 30), &lengths);
    flow.receive_grant(Time::ZERO, (KIB, None), false, MILLISECOND);
    flow.exemption = Some(Box::new(exemption::Exemption::new(Time::ZERO)));
    flow.consume_allowance(2 * KIB);
    flow.record_transfer(2 * KIB);
    flow.set_held_bytes(127 * KIB);
    flow.request_grant(crate::ClassId::DEFAULT, Some(1 << 30), &lengths);
    assert_eq!(flow.compute_priority(flow.request.unwrap(), &status, 0).remaining_bytes, 127 << 10);
}

#[test]
fn keep_the_priority_of_a_chunk_that_uses_a_part_of_each_grant() {
    let ((mut transfers, _), mut now) = (queue_sessions(200, None), Time::ZERO);
    let (key, mut held_bytes) = (wait_for_grant(&mut transfers, &mut now), 20 * KIB);
    while held_bytes > 0 {
        let scheduler = &mut transfers[Outgoing];
        // The session's credit or memory allows only this much.
        scheduler.consume_allowance(now, key, KIB);
        scheduler.record_transfer(now, key, KIB);
        held_bytes -= KIB;
        scheduler.report_usage(now, key, Usage { held_bytes, ..Usage::default() });
        if held_bytes > 0 && scheduler.poll_allowance(now, key, Some(1 << 30)) == 0 {
            // One grant in eight goes to the oldest flow.
            assert!((0..2).any(|_| wait_for_grant(&mut transfers, &mut now) == key), "held_bytes={held_bytes}");
        }
    }
}

/// Returns the number of grants in the next half millisecond. Each finds its source pending, and is refunded.
fn count_pending_sources(transfers: &mut Transfers, now: &mut Time) -> usize {
    let (end, mut count) = (*now + MILLISECOND / 2, 0);
    while let Some(deadline) = transfers.next_deadline().filter(|&deadline| deadline < end) {
        *now = deadline.max(*now);
        if let Some(key) = transfers.poll_grant(*now) {
            transfers[Outgoing].report_usage(*now, key, Usage::default());
            count += 1;
        }
    }
    count
}

#[test]
fn run_few_transfers_while_the_cpu_is_saturated() {
    let ((mut transfers, _), mut now) = (queue_sessions(1000, Some(4_000_000)), Time::ZERO);
    transfers[Outgoing].concurrency.period_bytes = MIB;
    transfers.record_cpu_usage(true);
    now = now + 100 * MILLISECOND;
    assert_eq!(count_pending_sources(&mut transfers, &mut now), 8);
    // Sources that stay pending stop counting.
    wait_for_grant(&mut transfers, &mut now);
    assert!(now < Time::ZERO + 103 * MILLISECOND, "now={now:?}");
    (0..25).for_each(|_| transfers.record_cpu_usage(false));
    assert!(count_pending_sources(&mut transfers, &mut now) > 900);
}

#[test]
fn ping_a_waiting_session_and_ignore_the_delay_of_connections() {
    let (peer, mut now) = (Ipv4Addr::new(10, 0, 0, 1).into(), Time::ZERO);
    let ((mut transfers, keys), mut ping_count) = (queue_sessions(100, Some(1 << 30)), 0);
    let (mut paths, mut byte_count) = (Vec::from_iter(keys.iter().map(|_| PathDelays::default())), 0);
    let mut add_sample = |transfers: &mut Transfers, now: Time, key, delay: Duration, traffic| {
        let times = [now.saturating_sub(BASE_ROUND_TRIP + delay), now.saturating_sub(MILLISECOND), now];
        transfers.add_round_trip(now, key, peer, &mut paths[keys.binary_search(&key).unwrap()], times, traffic);
    };
    now = now + BASE_ROUND_TRIP;
    keys.iter().for_each(|&key| add_sample(&mut transfers, now, key, Duration::ZERO, Traffic::Messages));
    while now < Time::ZERO + 300 * MILLISECOND && byte_count < 1000 * MIB {
        let key = wait_for_grant(&mut transfers, &mut now);
        let scheduler = &mut transfers[Outgoing];
        if scheduler.poll_probe(key) {
            ping_count += 1;
            // Some periods have only the samples of connections.
            if ping_count % 3 == 1 {
                add_sample(&mut transfers, now, key, Duration::ZERO, Traffic::Messages);
            }
            continue;
        }
        while let allowance @ 1.. = scheduler.poll_allowance(now, key, Some(1 << 30)) {
            scheduler.consume_allowance(now, key, allowance);
            scheduler.record_transfer(now, key, allowance);
            scheduler.record_delivery(now, key, allowance);
            byte_count += allowance;
        }
        scheduler.report_usage(now, key, Usage::default());
        match byte_count < 10 * MIB {
            true => add_sample(&mut transfers, now, key, Duration::ZERO, Traffic::Datagrams),
            false => add_sample(&mut transfers, now, key, 10 * MILLISECOND, Traffic::Connection),
        }
    }
    let duration_ms = (now - Time::ZERO).as_millis();
    assert!(duration_ms < 300, "byte_count={byte_count}");
    assert!((1..=duration_ms).contains(&ping_count), "{ping_count} pings in {duration_ms} ms");
}

#[test]
fn never_fill_the_queue_of_a_link_whose_rate_is_configured() {
    let mut link = Bottleneck { controller: RateController::new(1000), ..Bottleneck::new(125e6, MILLISECOND) };
    let outcome = link.run_second(Duration::ZERO);
    assert!(outcome.utilization > 0.93 && outcome.max_delay < MILLISECOND / 10, "outcome={outcome:?}");
}

#[test]
fn follow_a_link_that_is_slower_than_its_configured_rate() {
    let mut link = Bottleneck { controller: RateController::new(25_000), ..Bottleneck::new(12.5e6, 20 * MILLISECOND) };
    let outcomes = [(); 2].map(|()| link.run_second(Duration::ZERO));
    assert!(outcomes[1].utilization > 0.9 && outcomes[1].loss < 0.02, "outcomes={outcomes:?}");
}

#[test]
fn run_all_transfers_while_other_work_saturates_the_cpu() {
    let ((mut transfers, _), mut now) = (queue_sessions(1000, Some(4_000_000)), Time::ZERO);
    transfers[Outgoing].record_transfer(now, SessionKey::default(), 20 * KIB);
    transfers.record_cpu_usage(true);
    now = now + 100 * MILLISECOND;
    assert!(count_pending_sources(&mut transfers, &mut now) > 900);
}

#[test]
fn run_more_transfers_on_a_long_round_trip_while_the_cpu_is_saturated() {
    let ((mut transfers, _), mut now) = (queue_sessions(1000, Some(4_000_000)), Time::ZERO);
    transfers[Outgoing].add_delay(now, Duration::ZERO, 10 * MILLISECOND, Traffic::Datagrams);
    transfers.record_new_session(now + 5 * MILLISECOND);
    now = now + 100 * MILLISECOND;
    transfers[Outgoing].concurrency.period_bytes = MIB;
    transfers.record_cpu_usage(true);
    assert_eq!(count_pending_sources(&mut transfers, &mut now), 88);
}

/// A nearby session measures `queue_delay`, and three distant ones start beside it. Returns what those measure after 100 ms.
fn measure_distant_delays(base_round_trip: Duration, queue_delay: Duration) -> [Duration; 3] {
    let ((mut transfers, keys), mut paths) = (queue_sessions(10, Some(1 << 30)), <[PathDelays; 4]>::default());
    let mut add_sample = |now: Time, index: usize, round_trip: Duration| {
        let (peer, times) = (Ipv4Addr::new(10, 0, 0, 1).into(), [now.saturating_sub(round_trip), now, now]);
        transfers.add_round_trip(now, keys[index], peer, &mut paths[index], times, Traffic::Datagrams);
    };
    let start = Time::ZERO + 200 * MILLISECOND;
    add_sample(start, 0, MILLISECOND);
    for now in (1..50).map(|step| start + 2 * step * MILLISECOND) {
        add_sample(now, 0, MILLISECOND + queue_delay);
        (1..4).for_each(|index| add_sample(now, index, base_round_trip + queue_delay));
    }
    [1, 2, 3].map(|index| paths[index].round_trip.add_sample(start, base_round_trip + queue_delay, Duration::default))
}

#[test]
fn keep_a_guess_that_the_measured_queue_confirms() {
    assert_eq!(measure_distant_delays(2 * MILLISECOND, 8 * MILLISECOND).map(|delay| delay.as_millis() >= 8), [true; 3]);
}

#[test]
fn measure_no_queue_for_distant_sessions_that_start_beside_a_nearby_one() {
    let delays = measure_distant_delays(14 * MILLISECOND, Duration::ZERO);
    assert!(delays.iter().all(|&delay| delay <= 2 * MILLISECOND), "an empty queue has the delays {delays:?}");
}

#[test]
fn allow_paced_grants_only_behind_a_deep_queue_and_without_stalls() {
    for (depth_ms, expected) in [(1, false), (20, true)] {
        let (mut link, mut gate) = (Bottleneck::new(100e6, depth_ms * MILLISECOND), PacingGate::default());
        link.run_second(Duration::ZERO);
        // The link loses a third of its capacity, so its queue fills.
        link.capacity = 66e6;
        for _ in 0..20 {
            let delay = link.max_delay.min(5 * MILLISECOND);
            link.now = link.now + MILLISECOND;
            link.controller.observations.merge(create_observations(delay, 100e3, 66e3));
            link.controller.update_rate(link.now);
            gate.update(link.now, &link.controller);
        }
        link.run_second(Duration::ZERO);
        for now in [link.now, link.now + 200 * MILLISECOND] {
            gate.update(now, &link.controller);
        }
        gate.record_stall(link.now);
        assert_eq!(gate.is_open, expected, "depth_ms={depth_ms}");
        gate.record_stall(link.now + MILLISECOND);
        gate.update(link.now + 20_000 * MILLISECOND, &link.controller);
        assert!(!gate.is_open, "depth_ms={depth_ms}");
    }
}

/// K351.
#[test]
#[should_panic(expected = "the wait counted as a pause")]
fn detect_no_pause_in_a_partition_that_has_waited_for_the_bytes_of_another() {
    let (mut first, keys) = (Transfers::default(), create_keys(3));
    let mut second = first.create_partition(1);
    fill_link(&mut first, Outgoing);
    let start = Time::ZERO + MILLISECOND;
    second[Outgoing].consume_allowance(start, keys[0], 16 * KIB);
    second[Outgoing].report_usage(start, keys[0], Usage { unacknowledged_bytes: 16 * KIB, ..Usage::default() });
    assert_eq!(second[Outgoing].poll_allowance(start, keys[0], Some(1 << 30)), 0);
    assert_eq!(second[Outgoing].find_grant_time(), None);
    keys.iter().for_each(|&key| first.remove_session(start, key));

    second.handle_timeout(start + 9 * MILLISECOND);
    assert_eq!(second[Outgoing].resumed_at, None, "the wait counted as a pause");
}

#[test]
fn share_the_rate_among_paced_grants_and_small_ones() {
    const RATE: f64 = 100e6;
    let (mut grants, mut ends, mut paced_bytes) = (PacedGrants::default(), [Time::ZERO; 3], 0);
    for now in (0..10_000).map(|step| Time::ZERO + step * MILLISECOND / 10) {
        // Small grants take 40% of the rate.
        paced_bytes += grants.advance(now, 4000, 0).0;
        for (index, end) in ends.iter_mut().enumerate().filter(|(_, end)| **end <= now) {
            let start = now.saturating_sub(MILLISECOND);
            *end = grants.start_grant((index, 1.0), start, RATE, Duration::ZERO, MIB).end;
        }
    }
    assert!((0.57..0.65).contains(&(paced_bytes as f64 / RATE)), "paced_bytes={paced_bytes}");
}

#[test]
fn limit_the_duration_of_the_paced_grant_of_a_light_class() {
    const RATE: f64 = 100e6;
    let (mut grants, mut now) = (PacedGrants::default(), Time::ZERO);
    while now < Time::ZERO + 200 * MILLISECOND {
        now = grants.start_grant((0, 10_000.0), now, RATE, Duration::ZERO, 32 * KIB).end;
        grants.advance(now, 0, 0);
    }
    let duration = grants.start_grant((1, 1.0), now, RATE, Duration::ZERO, MIB).compute_duration();
    assert!(duration <= 8 * MILLISECOND, "duration={duration:?}");
}
