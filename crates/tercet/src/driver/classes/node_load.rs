//! What the partitions of a node know of one another's traffic classes.
//!
//! A class whose sessions are all in one partition would otherwise get its share of only one thread. So while several classes
//! are active, a driver counts the slow calls that wait in other partitions as its own.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_proto::{ClassId, ClassSet, MAX_CLASSES, Time};
use tokio::sync::Semaphore;

/// A class counts as active for this long after it had a call.
const ACTIVE_PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct NodeLoad {
    classes: ClassSet,
    /// For each class, until when it is active, in microseconds.
    active_until: [AtomicU64; MAX_CLASSES],
    /// For each class, a bit for each partition in which its slow calls wait.
    offers: [AtomicU64; MAX_CLASSES],
    /// Has a permit for each thread without a driver. More helpers would take turns with the drivers, whatever their classes.
    pub(in crate::driver) spare_threads: Arc<Semaphore>,
}

impl NodeLoad {
    pub(crate) fn new(classes: ClassSet, spare_thread_count: usize) -> Self {
        let (active_until, offers) = Default::default();
        Self { classes, active_until, offers, spare_threads: Semaphore::new(spare_thread_count).into() }
    }

    /// Records that `classes` have had calls, and returns the active classes of the node.
    pub(super) fn record_activity(&self, classes: ClassSet, now: Time) -> ClassSet {
        let convert_time = |time: Time| (time - Time::ZERO).as_micros() as u64;
        for class in classes.iter() {
            self.active_until[class.get_index()].store(convert_time(now + ACTIVE_PERIOD), Relaxed);
        }
        self.classes
            .iter()
            .filter(|class| convert_time(now) < self.active_until[class.get_index()].load(Relaxed))
            .collect()
    }

    pub(super) fn set_offer(&self, class: ClassId, partition_index: usize, is_offered: bool) {
        let (offers, bit) = (&self.offers[class.get_index()], 1 << partition_index);
        // A store would invalidate the cache line on every other core.
        match (offers.load(Relaxed) & bit != 0, is_offered) {
            (false, true) => _ = offers.fetch_or(bit, Relaxed),
            (true, false) => _ = offers.fetch_and(!bit, Relaxed),
            _ => {}
        }
    }

    pub(super) fn has_offer(&self, class: ClassId, own_index: usize) -> bool {
        self.offers[class.get_index()].load(Relaxed) & !(1 << own_index) != 0
    }

    /// Returns the next partition after `own_index` that offers calls of `class`. It renews its offer with each call.
    pub(super) fn take_offer(&self, class: ClassId, own_index: usize) -> Option<usize> {
        let others = self.offers[class.get_index()].load(Relaxed) & !(1 << own_index);
        let distance = (others != 0).then(|| others.rotate_right(own_index as u32).trailing_zeros())?;
        let index = (own_index + distance as usize) % u64::BITS as usize;
        self.set_offer(class, index, false);
        Some(index)
    }
}
