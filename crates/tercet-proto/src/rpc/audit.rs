//! Supports the checks of the tables' counters.

/// Compares a counter with what a walk of its table has found.
pub(super) fn compare_counts<T: PartialEq + std::fmt::Debug>(name: &str, counted: T, actual: T) -> Result<(), String> {
    if counted == actual { Ok(()) } else { Err(format!("{name}: counted {counted:?}, but found {actual:?}")) }
}
