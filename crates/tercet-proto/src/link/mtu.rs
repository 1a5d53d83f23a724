//! Path MTU discovery (RFC 8899).
//!
//! Jumbo frames save most datagrams of a short session, so a host probes for them before its first large reply. Smaller
//! gains repay their probes only in a long session, which searches the sizes in ascending order.

use crate::packet::BASE_DATAGRAM_BYTES;

/// The IPv6 payloads of WireGuard's and Ethernet's MTU. The last probe has `max_datagram_bytes`.
const PROBE_SIZES: [usize; 2] = [1372, 1452];
/// A search starts after this many full datagrams, and repeats whenever their count has grown eightfold.
const FIRST_SEARCH_COUNT: u32 = 64;

pub(super) struct MtuDiscovery {
    datagram_bytes: u16,
    /// The size of the latest probe, or 0 before the first one.
    probe_bytes: u16,
    is_probe_due: bool,
    /// A larger size has failed, so the peer's datagrams are no longer evidence for this direction.
    has_failed: bool,
    /// Since the link was last idle.
    full_datagram_count: u32,
    next_search_count: u32,
}

impl MtuDiscovery {
    pub fn new() -> Self {
        Self {
            datagram_bytes: BASE_DATAGRAM_BYTES as u16,
            probe_bytes: 0,
            is_probe_due: false,
            has_failed: false,
            full_datagram_count: 0,
            next_search_count: FIRST_SEARCH_COUNT,
        }
    }

    pub fn datagram_bytes(&self) -> usize {
        self.datagram_bytes.into()
    }

    pub fn count_recent_bytes(&self) -> usize {
        self.full_datagram_count as usize * self.datagram_bytes()
    }

    pub fn record_idleness(&mut self) {
        self.full_datagram_count = 0;
    }

    pub fn record_full_datagram(&mut self) {
        self.full_datagram_count = self.full_datagram_count.wrapping_add(1);
        if self.full_datagram_count == self.next_search_count {
            (self.is_probe_due, self.next_search_count) = (true, self.next_search_count.saturating_mul(8));
        }
    }

    /// Adopts the size of a datagram from the peer, since nearly every path has one MTU in both directions.
    pub fn record_arrival(&mut self, length: usize) {
        if !self.has_failed {
            self.datagram_bytes = self.datagram_bytes.max(length as u16);
        }
    }

    /// Returns the size of a probe to send now. `may_try_maximum` is asked only if that would be the first probe.
    pub fn poll_probe(
        &mut self,
        max_bytes: usize,
        may_search: bool,
        may_try_maximum: impl FnOnce() -> bool,
    ) -> Option<usize> {
        let size = if may_search && std::mem::take(&mut self.is_probe_due) {
            let mut sizes = PROBE_SIZES.into_iter().chain([max_bytes]).map(|size| size.min(max_bytes));
            sizes.find(|&size| size > self.datagram_bytes() * 33 / 32)?
        } else {
            let is_first = self.probe_bytes == 0 && !self.has_failed;
            (is_first && 2 * self.datagram_bytes() < max_bytes && may_try_maximum()).then_some(max_bytes)?
        };
        self.probe_bytes = size as u16;
        Some(size)
    }

    pub fn confirm_probe(&mut self, size: u64) {
        if size == u64::from(self.probe_bytes) {
            (self.datagram_bytes, self.is_probe_due) = (self.datagram_bytes.max(self.probe_bytes), true);
        }
    }

    /// Returns to the base size, because larger datagrams may have stopped arriving.
    pub fn restart(&mut self) {
        if self.datagram_bytes() > BASE_DATAGRAM_BYTES {
            *self = Self { has_failed: true, ..Self::new() };
        }
    }
}
