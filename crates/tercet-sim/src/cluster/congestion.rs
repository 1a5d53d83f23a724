//! The congestion control of a simulated TCP sender behind a bottleneck: slow start, AIMD, a retransmission timeout and pacing.
//!
//! The bytes of a dropped segment leave with the next one, so the link carries what it would with selective
//! acknowledgements, but the receiver never waits for a gap.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep_until};

use super::network::Network;

/// IP and TCP with timestamps.
pub const HEADER_BYTES: usize = 52;
pub const SEGMENT_BYTES: usize = 1500 - HEADER_BYTES;
const INITIAL_WINDOW_SEGMENTS: f64 = 10.0;
/// As on Linux.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Linux sends the bytes of this time as one burst.
const PACING_BURST: Duration = Duration::from_millis(1);

/// What a socket shares with its sender.
#[derive(Default)]
pub struct SocketState {
    /// In bytes per second.
    pub pacing_rate: Option<u64>,
    pub retransmission_count: u32,
}

struct Sender {
    network: Arc<Mutex<Network>>,
    nodes: [usize; 2],
    unsent: BytesMut,
    /// The arrival time of the acknowledgement of each segment in flight, or `None` if the segment was dropped.
    in_flight: VecDeque<Option<Instant>>,
    window_segments: f64,
    slow_start_threshold: f64,
    /// The segments in flight that were sent before the window was last reduced.
    recovery_count: usize,
    timeout: Duration,
    timer_start: Instant,
    sent_count: u64,
    socket: Arc<Mutex<SocketState>>,
    /// When the segments so far have left at their pacing rate.
    paced_until: Instant,
}

/// Sends `writes` from the first of `nodes` to the second, and passes each segment to `deliver` with its arrival time.
/// An empty write marks the end, and is delivered too.
pub async fn send_segments(
    network: Arc<Mutex<Network>>,
    nodes: [usize; 2],
    mut writes: UnboundedReceiver<Bytes>,
    socket: Arc<Mutex<SocketState>>,
    deliver: impl Fn(Instant, Bytes),
) {
    let mut sender = Sender {
        network,
        nodes,
        unsent: BytesMut::new(),
        in_flight: VecDeque::new(),
        window_segments: INITIAL_WINDOW_SEGMENTS,
        slow_start_threshold: f64::INFINITY,
        recovery_count: 0,
        timeout: MIN_RETRANSMISSION_TIMEOUT,
        timer_start: Instant::now(),
        sent_count: 0,
        socket,
        paced_until: Instant::now(),
    };
    let (mut is_open, mut is_paced) = (true, false);
    while is_open || !sender.unsent.is_empty() {
        tokio::select! {
            biased;
            write = writes.recv(), if is_open => match write.filter(|bytes| !bytes.is_empty()) {
                Some(bytes) => sender.unsent.extend_from_slice(&bytes),
                None => is_open = false,
            },
            () = sleep_until(sender.find_deadline()), if !sender.in_flight.is_empty() => sender.handle_deadline(),
            () = sleep_until(sender.paced_until - PACING_BURST), if is_paced => {}
        }
        is_paced = sender.fill_window(&deliver);
    }
    let arrival_time = sender.network.lock().compute_arrival_time(nodes);
    deliver(arrival_time, Bytes::new());
}

impl Sender {
    /// Returns whether the pacing rate holds bytes back.
    fn fill_window(&mut self, deliver: impl Fn(Instant, Bytes)) -> bool {
        if self.in_flight.is_empty() {
            self.timer_start = Instant::now();
        }
        let window = self.network.lock().find_max_tcp_window(self.nodes).min(self.window_segments as usize);
        while !self.unsent.is_empty() && self.in_flight.len() < window {
            let (length, mut network) = (self.unsent.len().min(SEGMENT_BYTES), self.network.lock());
            if self.paced_until > Instant::now() + PACING_BURST {
                return true;
            }
            if let Some(rate) = self.socket.lock().pacing_rate {
                network.paced_bytes += length;
                self.paced_until =
                    self.paced_until.max(Instant::now()) + Duration::from_secs_f64(length as f64 / rate as f64);
            }
            let acknowledgement_time = network.transmit_packet(self.nodes, HEADER_BYTES + length).map(|arrival_time| {
                deliver(arrival_time, self.unsent.split_to(length).freeze());
                self.sent_count += 1;
                // Every second segment is acknowledged. A later acknowledgement covers for a dropped one.
                let byte_count = if self.sent_count.is_multiple_of(2) { HEADER_BYTES } else { 0 };
                let return_time = network.transmit_packet([self.nodes[1], self.nodes[0]], byte_count);
                arrival_time + (return_time.unwrap_or(arrival_time) - Instant::now())
            });
            self.in_flight.push_back(acknowledgement_time);
        }
        false
    }

    /// Returns the time of the next acknowledgement, or of the retransmission timeout if none will come.
    fn find_deadline(&self) -> Instant {
        self.in_flight.iter().find_map(|time| *time).unwrap_or(self.timer_start + self.timeout)
    }

    fn handle_deadline(&mut self) {
        self.timer_start = Instant::now();
        let Some(dropped_count) = self.in_flight.iter().position(Option::is_some) else {
            self.slow_start_threshold = (self.window_segments / 2.0).max(2.0);
            (self.window_segments, self.recovery_count, self.timeout) = (1.0, 0, 2 * self.timeout);
            self.socket.lock().retransmission_count += self.in_flight.len() as u32;
            return self.in_flight.clear();
        };
        let is_window_limited = 2.0 * self.in_flight.len() as f64 >= self.window_segments;
        self.in_flight.drain(..=dropped_count);
        self.socket.lock().retransmission_count += dropped_count as u32;
        self.timeout = MIN_RETRANSMISSION_TIMEOUT;
        if dropped_count > self.recovery_count {
            self.slow_start_threshold = (self.window_segments / 2.0).max(2.0);
            (self.window_segments, self.recovery_count) = (self.slow_start_threshold, self.in_flight.len());
            return;
        }
        self.recovery_count = self.recovery_count.saturating_sub(dropped_count + 1);
        if is_window_limited {
            let is_slow_start = self.window_segments < self.slow_start_threshold;
            self.window_segments += if is_slow_start { 1.0 } else { 1.0 / self.window_segments };
        }
    }
}
