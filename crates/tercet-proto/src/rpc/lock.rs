//! Locks the state that partitions share.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// No critical section of `rpc` can panic halfway through a change.
pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
