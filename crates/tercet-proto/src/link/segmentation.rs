//! Detects a path that silently drops segmented sends (UDP segmentation offload) but carries single datagrams.
//!
//! A ping is a single datagram, so only acknowledged data shows that batches arrive. After a loss without that evidence, a
//! link sends single datagrams, eight times as many after each consecutive failure.

/// The single datagrams that follow the first failure.
const FIRST_SUSPENSION_COUNT: u32 = 16;
const MAX_FAILURE_COUNT: u8 = 5;

#[derive(Default)]
pub(super) struct Segmentation {
    state: State,
    /// Failures since the path last carried a batch.
    failure_count: u8,
    /// In `Trial`, the bytes in flight up to the end of the first batch. In `Suspended`, the datagrams still to send singly.
    remaining_count: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Untested,
    Trial,
    Confirmed,
    Suspended,
}

impl Segmentation {
    pub fn is_suspended(&self) -> bool {
        self.state == State::Suspended
    }

    /// `bytes_in_flight` includes this send.
    pub fn record_send(&mut self, datagram_count: usize, bytes_in_flight: usize) {
        match self.state {
            State::Untested if datagram_count > 1 => {
                (self.state, self.remaining_count) = (State::Trial, bytes_in_flight as u32);
            }
            State::Suspended if self.remaining_count <= 1 => self.state = State::Untested,
            State::Suspended => self.remaining_count -= 1,
            _ => {}
        }
    }

    pub fn record_ack(&mut self, byte_count: usize) {
        if self.state == State::Trial {
            self.remaining_count = self.remaining_count.saturating_sub(byte_count as u32);
            if self.remaining_count == 0 {
                (self.state, self.failure_count) = (State::Confirmed, 0);
            }
        }
    }

    /// Records a gap or a timeout. One loss on a confirmed path is usually congestion, where single datagrams would add load.
    pub fn record_loss(&mut self) {
        match self.state {
            State::Confirmed => self.state = State::Untested,
            State::Trial => {
                self.state = State::Suspended;
                self.remaining_count = FIRST_SUSPENSION_COUNT << (3 * self.failure_count);
                self.failure_count = MAX_FAILURE_COUNT.min(self.failure_count + 1);
            }
            State::Untested | State::Suspended => {}
        }
    }
}
