//! Statics of which a forked child gets its own, since it inherits locks and their waiters but none of the threads.

use tercet_proto::RacyLazy;

/// The values of a process's ancestors precede its own, and are never used again.
pub struct ProcessLocal<T> {
    process_id: u32,
    value: T,
    next: RacyLazy<Self>,
}

impl<T: Default> ProcessLocal<T> {
    /// Creates the value of this process.
    #[expect(clippy::new_without_default, reason = "it only initializes statics")]
    pub fn new() -> Self {
        Self { process_id: std::process::id(), value: T::default(), next: RacyLazy::new(Self::new) }
    }

    /// Returns the value of this process.
    pub fn get(&self) -> &T {
        if self.process_id == std::process::id() { &self.value } else { self.next.get() }
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn lock_that_the_parent_holds_is_free_in_the_child() {
        let inherited = ProcessLocal::<Mutex<u8>> { process_id: std::process::id() + 1, ..ProcessLocal::new() };
        let _parent_guard = inherited.value.lock();
        *inherited.get().try_lock().unwrap() = 7;
        assert_eq!(*inherited.get().lock(), 7);
    }
}
