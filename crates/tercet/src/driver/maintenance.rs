//! The driver's optional work: ephemeral keys for later handshakes, and the return of free memory.

use std::time::Duration;

use tercet_proto::{Endpoint, Time};

/// The time without a backlog before the first batch of keys, so that a refill never competes with a burst.
const KEY_DELAY: Duration = Duration::from_millis(50);
/// A batch takes about 0.1 ms, so a refill uses a twentieth of a core.
const KEY_BATCH_SIZE: usize = 12;
const KEY_BATCH_INTERVAL: Duration = Duration::from_millis(2);
const MIN_TRIMMED_SESSIONS: usize = 512;

#[derive(Default)]
pub(super) struct Maintenance {
    next_keys_at: Time,
    /// Since the heap was last trimmed.
    peak_session_count: usize,
}

impl Maintenance {
    /// Computes at most one batch, and returns when the next one is due.
    #[inline]
    pub fn compute_due_keys(&mut self, endpoint: &mut Endpoint, now: Time, is_busy: bool) -> Option<Time> {
        if is_busy || self.next_keys_at == Time::ZERO {
            self.next_keys_at = now + KEY_DELAY;
        } else if self.next_keys_at <= now && endpoint.needs_spare_keys() {
            (0..KEY_BATCH_SIZE).for_each(|_| endpoint.compute_spare_key());
            self.next_keys_at = now + KEY_BATCH_INTERVAL;
        }
        endpoint.needs_spare_keys().then_some(self.next_keys_at)
    }

    /// Returns true once three quarters of at least `MIN_TRIMMED_SESSIONS` sessions have ended.
    pub fn poll_heap_trim(&mut self, session_count: usize) -> bool {
        let is_due = self.peak_session_count >= MIN_TRIMMED_SESSIONS.max(4 * session_count);
        self.peak_session_count = if is_due { 0 } else { self.peak_session_count.max(session_count) };
        is_due
    }
}

/// By itself, glibc returns only the end of its heap. `malloc_trim` blocks every allocation while it visits the free chunks,
/// for up to 0.1 ms a resident megabyte, so a larger heap keeps its free pages (`journal/bugs/driver-starvation/heap-trim.md`).
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code)]
pub(super) fn trim_small_heap() {
    const MAX_RESIDENT_BYTES: usize = 256 << 20;
    let statistics = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let resident_page_count = statistics.split(' ').nth(1).and_then(|count| count.parse::<usize>().ok());
    if resident_page_count.is_some_and(|count| count <= MAX_RESIDENT_BYTES / rustix::param::page_size()) {
        // SAFETY: `malloc_trim` is thread-safe and has no preconditions.
        unsafe { nix::libc::malloc_trim(0) };
    }
}
