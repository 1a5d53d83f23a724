//! A mutex that its main user holds for long batches, and passes to other threads between their items
//! (`journal/decisions/handoffs/cores-of-a-giver.md`).
//!
//! A task that sleeps on a partition's lock blocks every other task of its thread, and the driver of another partition.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// Several items of a batch, and about the cost of a sleep. A longer wait probably means that the holder was preempted.
const MAX_SPIN_DURATION: Duration = Duration::from_micros(30);

pub(crate) struct PartitionLock<T> {
    mutex: Mutex<T>,
    /// The threads that spin or sleep.
    waiter_count: AtomicUsize,
}

impl<T> PartitionLock<T> {
    pub fn new(value: T) -> Self {
        Self { mutex: Mutex::new(value), waiter_count: AtomicUsize::new(0) }
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.mutex.try_lock().unwrap_or_else(|| self.wait_for_lock())
    }

    /// Lets the waiting threads go first, if there are any. `guard` must be this lock's.
    #[inline]
    pub fn yield_to_waiters(&self, guard: &mut MutexGuard<'_, T>) {
        if self.waiter_count.load(Relaxed) > 0 {
            MutexGuard::unlocked(guard, || {
                spin_until(|| (self.waiter_count.load(Relaxed) == 0 && !self.mutex.is_locked()).then_some(()))
            });
        }
    }

    #[cold]
    fn wait_for_lock(&self) -> MutexGuard<'_, T> {
        self.waiter_count.fetch_add(1, Relaxed);
        let guard = spin_until(|| self.mutex.try_lock()).unwrap_or_else(|| self.mutex.lock());
        self.waiter_count.fetch_sub(1, Relaxed);
        guard
    }
}

fn spin_until<T>(mut poll: impl FnMut() -> Option<T>) -> Option<T> {
    let start = Instant::now();
    loop {
        let output = poll();
        if output.is_some() || start.elapsed() >= MAX_SPIN_DURATION {
            return output;
        }
        std::hint::spin_loop();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_the_lock_to_a_waiter_between_two_items() {
        let lock = PartitionLock::new(false);
        std::thread::scope(|scope| {
            let (mut guard, start) = (lock.lock(), Instant::now());
            scope.spawn(|| *lock.lock() = true);
            while !*guard {
                assert!(start.elapsed() < Duration::from_secs(60), "the waiter did not get the lock");
                lock.yield_to_waiters(&mut guard);
            }
        });
        assert_eq!(lock.waiter_count.load(Relaxed), 0);
    }
}
