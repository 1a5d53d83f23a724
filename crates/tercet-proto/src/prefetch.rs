//! Loads the cache lines of a record in parallel (`journal/decisions/scheduling/cache-misses-of-a-wide-job.md`).

const CACHE_LINE_BYTES: usize = 64;
/// The argument of `prefetch_read_data` for the first-level cache.
const FIRST_LEVEL: i32 = 0;

/// Starts loading `value` into the CPU's cache, and does not wait for it.
#[inline]
pub(crate) fn prefetch_value<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES).chain([size_of::<T>().saturating_sub(1)]) {
        branches::prefetch_read_data::<u8, FIRST_LEVEL>(start.wrapping_add(offset));
    }
}
