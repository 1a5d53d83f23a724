//! The rate's reaction to a model of a bottleneck.

use std::collections::VecDeque;
use std::time::Duration;

use super::MILLISECOND;
use crate::Time;
use crate::transfer::rate::{INITIAL_RATE, Observations, RateController, Sample};

const BASE_ROUND_TRIP: Duration = Duration::from_millis(3);

/// Reports a ping that has waited for `delay`, and the bytes since the previous report.
fn report_period(controller: &mut RateController, now: Time, delay: Duration, byte_counts: [f64; 3]) {
    let [admitted_bytes, delivered_bytes, lost_bytes] = byte_counts.map(|count| count as usize);
    controller.add_sample(now, Sample { is_local: false, queue_delay: delay, round_trip: BASE_ROUND_TRIP + delay });
    let observations = Observations {
        admitted_bytes: admitted_bytes as isize,
        delivered_bytes,
        lost_bytes,
        ..Observations::default()
    };
    controller.add_observations(now, observations);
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
    feedback: VecDeque<(Time, Duration, [f64; 3])>,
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
            let observations = Observations { admitted_bytes: admitted_bytes as isize, ..Observations::default() };
            self.controller.add_observations(self.now, observations);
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
            self.feedback.push_back((self.now + BASE_ROUND_TRIP + delay, delay, [0.0, delivered_bytes, lost_bytes]));
            while let Some((_, delay, byte_counts)) = self.feedback.pop_front_if(|(time, ..)| *time <= self.now) {
                report_period(&mut self.controller, self.now, delay, byte_counts);
            }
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
        report_period(&mut controller, now, delay, [rate * seconds, rate.min(1e8) * seconds, 0.0]);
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
fn recover_from_the_minimum_rate_under_a_delay_or_loss_that_does_not_respond() {
    for (delays_ms, loss_share) in [([25, 100, 0, 60], 0.0), ([0; 4], 0.03), ([5; 4], 0.15)] {
        let (mut controller, mut now, mut rates) = (RateController::default(), Time::ZERO, Vec::new());
        for index in 0..2500 {
            // For the first 5 s, the link itself is slow.
            let (delay, capacity) = (delays_ms[index / 10 % 4] * MILLISECOND, if index < 500 { 1e5 } else { 25e5 });
            let (admitted_bytes, delivered_bytes) = (controller.rate / 100.0, controller.rate.min(capacity) / 100.0);
            now = now + 10 * MILLISECOND;
            report_period(&mut controller, now, delay, [admitted_bytes, delivered_bytes, loss_share * admitted_bytes]);
            rates.push(controller.rate.min(capacity));
        }
        let mean_rate = rates[2000..].iter().sum::<f64>() / 500.0;
        assert!(mean_rate > 1.8e6, "delays_ms={delays_ms:?} loss_share={loss_share} mean_rate={mean_rate}");
    }
}

#[test]
fn lower_the_rate_when_full_send_buffers_stop_the_admission() {
    let (mut controller, mut now, delay) = (RateController::default(), Time::ZERO, 97 * MILLISECOND);
    for _ in 0..40 {
        now = now + BASE_ROUND_TRIP + delay;
        controller.add_observations(now, Observations { slow_path_count: 1, ..Observations::default() });
        report_period(&mut controller, now, delay, [5e4, 5e4, 0.0]);
    }
    assert!(controller.rate < 5e5, "rate={}", controller.rate);
}

#[test]
fn fit_two_grants_in_a_short_queue() {
    let mut link = Bottleneck::new(12.5e6, MILLISECOND);
    link.run_second(Duration::ZERO);
    let byte_count = link.controller.compute_grant_bytes();
    assert!(2 * byte_count < 12_500, "byte_count={byte_count}");
}

#[test]
fn keep_the_rate_while_no_peer_answers() {
    let (mut controller, mut now) = (RateController::default(), Time::ZERO + 20 * MILLISECOND);
    report_period(&mut controller, now, 6 * MILLISECOND, [0.0; 3]);
    for _ in 0..1000 {
        now = now + MILLISECOND;
        let admitted_bytes = (controller.rate / 1000.0) as isize;
        controller.add_observations(now, Observations { admitted_bytes, ..Observations::default() });
    }
    assert!(controller.rate > INITIAL_RATE / 2.0, "rate={}", controller.rate);
}

#[test]
fn keep_few_bytes_in_flight_while_transfers_saturate_the_cpu() {
    let mut link = Bottleneck::new(1250e6, 20 * MILLISECOND);
    link.run_second(Duration::ZERO);
    let limits = [false, true].map(|is_saturated| {
        link.controller.is_cpu_saturated = is_saturated;
        link.controller.compute_max_in_flight()
    });
    assert!(
        2 * limits[1] < limits[0] && limits[1] as f64 > 1250e6 * BASE_ROUND_TRIP.as_secs_f64(),
        "limits={limits:?}"
    );
}

#[test]
fn keep_the_limit_on_bytes_in_flight_while_other_work_saturates_the_cpu() {
    let mut controller = RateController::default();
    let expected = controller.compute_max_in_flight();
    controller.is_cpu_saturated = true;
    assert_eq!(controller.compute_max_in_flight(), expected);
}
