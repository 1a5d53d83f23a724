//! The limit on the pieces that are in flight in one direction.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use tokio::time::Instant;

/// The typical latency is the mean of about this many.
const LATENCY_SAMPLE_COUNT: u32 = 8;
/// A transfer is overdue after this many typical latencies.
const OVERDUE_FACTOR: u32 = 3;
const MIN_OVERDUE_AGE: Duration = Duration::from_millis(50);

/// Transfers that cross the link of a group have their own window, since it can be far slower than the links within the group.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Distance {
    Near,
    /// The recipient has nearer peers, for which it imports the pieces.
    Far,
}

/// One window for each distance.
pub(super) struct Windows([Window; 2]);

impl Windows {
    pub fn new(queue_duration: Duration) -> Self {
        // The gateways of a group share its link, so together they have the least size of a near window.
        let far = Window::new(queue_duration, 1, Duration::from_millis(300));
        Self([Window::new(queue_duration, 4, Duration::from_millis(100)), far])
    }
}

impl Index<Distance> for Windows {
    type Output = Window;

    fn index(&self, distance: Distance) -> &Window {
        &self.0[distance as usize]
    }
}

impl IndexMut<Distance> for Windows {
    fn index_mut(&mut self, distance: Distance) -> &mut Window {
        &mut self.0[distance as usize]
    }
}

/// Holds as many pieces as the link delivers in `queue_duration`, beyond those that the round trips need.
///
/// A larger window would not raise the rate, but each piece would take longer to reach the next recipient. An overdue
/// transfer does not count, so a slow or dead peer does not leave the link idle.
pub(super) struct Window {
    queue_duration: Duration,
    min_size: f64,
    size: f64,
    delivered_count: u64,
    typical_latency: Duration,
    /// The latencies in `typical_latency`, including the initial guess.
    sample_count: u32,
}

/// The state of a window when a transfer started.
#[derive(Clone, Copy)]
pub(super) struct Flight {
    pub started_at: Instant,
    pub piece_count: usize,
    delivered_count: u64,
}

impl Window {
    fn new(queue_duration: Duration, min_size: usize, typical_latency: Duration) -> Self {
        let min_size = min_size as f64;
        Self { queue_duration, min_size, size: min_size, delivered_count: 0, typical_latency, sample_count: 1 }
    }

    pub fn size(&self) -> usize {
        self.size.round() as usize
    }

    pub fn start_flight(&self, now: Instant, piece_count: usize) -> Flight {
        Flight { started_at: now, piece_count, delivered_count: self.delivered_count }
    }

    /// `min_latency` is the shortest latency of that peer's earlier flights, and is updated.
    pub fn record_delivery(&mut self, now: Instant, flight: Flight, min_latency: &mut Option<Duration>) {
        let latency = now - flight.started_at;
        self.delivered_count += flight.piece_count as u64;
        let target_latency = self.queue_duration + min_latency.unwrap_or_default();
        let sample = (self.delivered_count - flight.delivered_count) as f64 * target_latency.div_duration_f64(latency);
        // The size follows the samples within about one latency, and at most doubles in that time.
        let weight = (flight.piece_count as f64 / self.size).min(1.0);
        self.size = (self.size + weight * (sample.min(2.0 * self.size) - self.size)).max(self.min_size);

        let bounded_latency = latency.min(self.overdue_age());
        self.sample_count = LATENCY_SAMPLE_COUNT.min(self.sample_count + 1);
        self.typical_latency = (self.typical_latency * (self.sample_count - 1) + bounded_latency) / self.sample_count;
        *min_latency = Some(min_latency.map_or(latency, |earlier| earlier.min(latency)));
    }

    pub fn overdue_age(&self) -> Duration {
        (self.typical_latency * OVERDUE_FACTOR).max(MIN_OVERDUE_AGE)
    }

    pub fn is_overdue(&self, now: Instant, flight: &Flight) -> bool {
        now - flight.started_at >= self.overdue_age()
    }

    pub fn count_in_flight<'a>(&self, now: Instant, flights: impl Iterator<Item = &'a Flight>) -> usize {
        flights.filter(|flight| !self.is_overdue(now, flight)).map(|flight| flight.piece_count).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const QUEUE_DURATION: Duration = Duration::from_millis(80);

    /// Keeps the window full on a link that sends one piece at a time. Returns the link's utilization and the last latency.
    fn simulate_link(piece_duration: Duration, round_trip: Duration) -> (f64, Duration) {
        let (start, mut window) = (Instant::now(), Window::new(QUEUE_DURATION, 4, QUEUE_DURATION));
        let (mut now, mut link_free_at, mut flights, mut min_latency) = (start, start, VecDeque::new(), None);
        let (mut latency, delivery_count) = (Duration::ZERO, 50_000);
        for _ in 0..delivery_count {
            while flights.len() < window.size() {
                link_free_at = link_free_at.max(now) + piece_duration;
                flights.push_back((link_free_at + round_trip, window.start_flight(now, 1)));
            }
            let (arrival, flight) = flights.pop_front().expect("the window is not empty");
            (now, latency) = (arrival, arrival - flight.started_at);
            window.record_delivery(now, flight, &mut min_latency);
        }
        ((piece_duration * delivery_count).div_duration_f64(now - start), latency)
    }

    #[test]
    fn window_fills_any_link_with_a_short_queue() {
        for (piece_micros, round_trip_millis) in [(40, 0), (1_000, 1), (10_000, 1), (10_000, 400), (1_000, 100)] {
            let (piece_duration, round_trip) =
                (Duration::from_micros(piece_micros), Duration::from_millis(round_trip_millis));
            let (utilization, latency) = simulate_link(piece_duration, round_trip);
            let is_short = latency < round_trip + 2 * QUEUE_DURATION;
            assert!(utilization > 0.95 && is_short, "{piece_duration:?} {round_trip:?}: {utilization} {latency:?}");
        }
    }
}
