//! Discovers whether a path carries datagrams of `max_datagram_bytes`, as in RFC 8899 with one probe size.

use crate::Config;

/// Probes are sent after this many full datagrams, and then at counts that grow by `PROBE_BACKOFF_FACTOR`.
const FIRST_PROBE_COUNT: u32 = 64;
const PROBE_BACKOFF_FACTOR: u32 = 8;

#[derive(Default)]
pub(super) struct DatagramSize {
    is_maximum_confirmed: bool,
    full_datagram_count: u32,
    probe_count: u8,
}

impl DatagramSize {
    pub fn get_bytes(&self, config: &Config) -> usize {
        if self.is_maximum_confirmed { config.max_datagram_bytes } else { config.get_base_datagram_bytes() }
    }

    pub fn record_full_datagram(&mut self) {
        self.full_datagram_count = self.full_datagram_count.saturating_add(1);
    }

    /// Returns whether to send a probe now.
    pub fn poll_probe(&mut self, config: &Config) -> bool {
        let threshold = FIRST_PROBE_COUNT.saturating_mul(PROBE_BACKOFF_FACTOR.saturating_pow(self.probe_count.into()));
        let is_due = self.full_datagram_count > threshold && self.get_bytes(config) < config.max_datagram_bytes;
        self.probe_count += u8::from(is_due);
        is_due
    }

    pub fn confirm_maximum(&mut self) {
        self.is_maximum_confirmed = self.probe_count > 0;
    }

    /// Returns to the base size after a timeout, because the route may have changed.
    pub fn handle_timeout(&mut self) {
        if self.is_maximum_confirmed {
            *self = Self::default();
        }
    }
}
