//! Path MTU discovery (RFC 8899). A padded ping probes each size in ascending order, and its pong confirms it.

use crate::transport::packet::BASE_DATAGRAM_BYTES;

/// The IPv6 payloads of WireGuard's and Ethernet's MTU. The last probe has `max_datagram_bytes`.
const PROBE_SIZES: [u16; 2] = [1372, 1452];
/// A search starts after this many full datagrams, and repeats whenever their count has grown eightfold.
const FIRST_SEARCH_COUNT: u32 = 32;

pub(super) struct MtuDiscovery {
    confirmed_bytes: u16,
    is_probe_due: bool,
    full_datagram_count: u32,
    next_search_count: u32,
}

impl MtuDiscovery {
    pub fn new() -> Self {
        Self {
            confirmed_bytes: BASE_DATAGRAM_BYTES as u16,
            is_probe_due: false,
            full_datagram_count: 0,
            next_search_count: FIRST_SEARCH_COUNT,
        }
    }

    pub fn datagram_bytes(&self) -> usize {
        self.confirmed_bytes.into()
    }

    /// Returns the size of the next probe, which is `datagram_bytes` once the search has reached `max_bytes`.
    pub fn probe_bytes(&self, max_bytes: usize) -> usize {
        let size = PROBE_SIZES.into_iter().find(|&size| size > self.confirmed_bytes);
        size.map_or(max_bytes, usize::from).min(max_bytes)
    }

    pub fn record_full_datagram(&mut self) {
        self.full_datagram_count = self.full_datagram_count.wrapping_add(1);
        if self.full_datagram_count == self.next_search_count {
            (self.is_probe_due, self.next_search_count) = (true, self.next_search_count.saturating_mul(8));
        }
    }

    /// Returns the size of a probe to send now.
    pub fn poll_probe(&mut self, max_bytes: usize) -> Option<usize> {
        (std::mem::take(&mut self.is_probe_due) && self.datagram_bytes() < max_bytes)
            .then(|| self.probe_bytes(max_bytes))
    }

    pub fn confirm_probe(&mut self, max_bytes: usize) {
        (self.confirmed_bytes, self.is_probe_due) = (self.probe_bytes(max_bytes) as u16, true);
    }

    /// Returns to the base size, because larger datagrams may have stopped arriving.
    pub fn restart(&mut self) {
        if self.datagram_bytes() > BASE_DATAGRAM_BYTES {
            *self = Self::new();
        }
    }
}
