//! The `[[link]]` tables: access links with a rate and a finite queue, as between a node and its switch.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use crate::plan::Plan;

/// One direction of a node's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Port {
    From(IpAddr),
    To(IpAddr),
}

/// Totals over both directions of all links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkCounters {
    /// Includes IP and transport headers.
    pub sent_bytes: u64,
    pub sent_packets: u64,
    pub dropped_packets: u64,
    /// Packets that the forwarder delivered late, because it lacked CPU time.
    pub late_packets: u64,
}

/// A first-in, first-out queue that drops at its tail.
struct Queue {
    seconds_per_byte: f64,
    max_wait: Duration,
    delay: Duration,
    /// The time at which the last packet in the queue has been sent.
    idle_at: Instant,
}

/// The queues of all links.
#[derive(Default)]
pub(super) struct Bottlenecks {
    queues: HashMap<Port, Queue>,
    pub counters: LinkCounters,
}

impl Bottlenecks {
    pub fn new(plan: &Plan, now: Instant) -> Self {
        let mut queues = HashMap::new();
        for link in &plan.links {
            let create_queue = || Queue {
                seconds_per_byte: 8e-6 / link.spec.mbit_per_s,
                max_wait: Duration::from_secs_f64(link.spec.queue_ms / 1e3),
                delay: Duration::from_secs_f64(link.spec.delay_ms / 1e3),
                idle_at: now,
            };
            queues.extend([Port::From(link.ip), Port::To(link.ip)].map(|port| (port, create_queue())));
        }
        Self { queues, counters: LinkCounters::default() }
    }

    /// Returns the time at which a packet that reached `port` at `arrival_time` leaves it, or `None` if it is dropped.
    pub fn transmit_packet(&mut self, port: Port, byte_count: usize, arrival_time: Instant) -> Option<Instant> {
        let Some(queue) = self.queues.get_mut(&port) else { return Some(arrival_time) };
        if queue.idle_at > arrival_time + queue.max_wait {
            self.counters.dropped_packets += 1;
            return None;
        }
        self.counters.sent_bytes += byte_count as u64;
        self.counters.sent_packets += 1;
        let duration = Duration::from_secs_f64(byte_count as f64 * queue.seconds_per_byte);
        queue.idle_at = queue.idle_at.max(arrival_time) + duration;
        Some(queue.idle_at + queue.delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::tests::plan_smoke;

    #[test]
    fn burst_leaves_at_the_rate_until_the_queue_is_full() {
        let plan = plan_smoke(&["link=[{ target = 'shards', mbit_per_s = 8, queue_ms = 2.5, delay_ms = 10 }]"]);
        let (start, ip) = (Instant::now(), plan.links[0].ip);
        let mut bottlenecks = Bottlenecks::new(&plan, start);
        let mut transmit = |port, arrival_ms| {
            let time = bottlenecks.transmit_packet(port, 1000, start + Duration::from_millis(arrival_ms))?;
            Some(((time - start).as_secs_f64() * 1e3).round())
        };
        let departures_ms = [0, 0, 0, 0, 1, 20].map(|arrival_ms| transmit(Port::From(ip), arrival_ms));
        assert_eq!(departures_ms, [Some(11.0), Some(12.0), Some(13.0), None, Some(14.0), Some(31.0)]);
        assert_eq!(transmit(Port::To(ip), 0), Some(11.0));
        assert_eq!(transmit(Port::To(plan.get_address(plan.workers.start, Duration::ZERO).ip()), 0), Some(0.0));
        assert_eq!([bottlenecks.counters.sent_bytes, bottlenecks.counters.dropped_packets], [6000, 1]);
    }
}
