//! The part of a resource that traffic of low priority keeps, as in deficit round robin.

use crate::config::KIB;

/// Traffic of low priority gets one byte for this many that overtake it.
const PRIORITY_WEIGHT: usize = 7;
/// Shorter bursts of high priority are not interrupted.
const MIN_DEFICIT_BYTES: isize = 8 * KIB as isize;

/// The bytes that are owed to traffic of low priority. It is negative after a turn that took more.
#[derive(Default)]
pub(crate) struct Deficit(isize);

impl Deficit {
    pub const ZERO: Self = Self(0);

    /// Returns the bytes that traffic of low priority may take first, if its turn is due.
    pub fn find_due_bytes(&self) -> Option<usize> {
        (self.0 >= MIN_DEFICIT_BYTES).then_some(self.0 as usize)
    }

    /// Records `byte_count` bytes of high priority that were served while others waited.
    pub fn record_overtaking(&mut self, byte_count: usize) {
        self.0 = self.0.saturating_add_unsigned(byte_count.div_ceil(PRIORITY_WEIGHT));
    }

    /// Records `byte_count` bytes of low priority. Those out of turn incur no debt.
    pub fn record_service(&mut self, byte_count: usize) {
        let minimum = if self.find_due_bytes().is_some() { isize::MIN } else { self.0.min(0) };
        self.0 = self.0.saturating_sub_unsigned(byte_count).max(minimum);
    }
}
