//! Hints that load memory into the CPU's cache, so that several misses overlap (`journal/call-cost.md`).

const CACHE_LINE_BYTES: usize = 64;

pub(crate) fn prefetch_value<T>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of::<T>());
}

#[inline]
pub(crate) fn prefetch_bytes(start: *const u8, length: usize) {
    for offset in (0..length).step_by(CACHE_LINE_BYTES).chain(length.checked_sub(1)) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}
