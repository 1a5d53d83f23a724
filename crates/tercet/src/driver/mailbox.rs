//! Wakes the driver of a partition.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::Waker;

use parking_lot::Mutex;

/// The driver runs, and has seen every change.
const RUNNING: u8 = 0;
/// The driver waits, and has seen every change.
const IDLE: u8 = 1;
const NOTIFIED: u8 = 2;

/// One partition's access to the inboxes of all partitions.
pub(crate) struct Mailbox {
    index: usize,
    inboxes: Arc<[Inbox]>,
}

/// Aligned so that partitions do not share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Inbox {
    status: AtomicU8,
    driver_waker: Mutex<Option<Waker>>,
}

impl Mailbox {
    pub(crate) fn create_group(partition_count: usize) -> impl Iterator<Item = Self> {
        let inboxes: Arc<[_]> = (0..partition_count).map(|_| Inbox::default()).collect();
        (0..partition_count).map(move |index| Self { index, inboxes: inboxes.clone() })
    }

    /// Makes the driver poll the endpoint again.
    #[inline]
    pub(crate) fn notify(&self) {
        self.inbox().notify();
    }

    /// Stores the waker that `create_waker` returns. No other driver stores one in between.
    pub(super) fn set_driver_waker(&self, create_waker: impl FnOnce() -> Option<Waker>) {
        let mut waker = self.inbox().driver_waker.lock();
        *waker = create_waker().or(waker.take());
    }

    pub(super) fn is_notified(&self) -> bool {
        self.inbox().status.load(Acquire) == NOTIFIED
    }

    pub(super) fn is_idle(&self) -> bool {
        self.inbox().status.load(Acquire) == IDLE
    }

    /// Marks the driver as running, and returns whether it was notified.
    #[inline]
    pub(super) fn take_notification(&self) -> bool {
        let status = &self.inbox().status;
        status.load(Acquire) != RUNNING && status.swap(RUNNING, AcqRel) == NOTIFIED
    }

    /// Requests a wake-up for the next notification. Returns false if there already is one.
    pub(super) fn try_become_idle(&self) -> bool {
        self.inbox().status.compare_exchange(RUNNING, IDLE, AcqRel, Acquire) != Err(NOTIFIED)
    }

    /// Withdraws the request for a wake-up.
    pub(super) fn become_busy(&self) {
        _ = self.inbox().status.compare_exchange(IDLE, RUNNING, AcqRel, Acquire);
    }

    /// Wakes the driver even if it appears to run, because a replaced driver may have changed its status.
    pub(super) fn wake_driver(&self) {
        self.inbox().status.swap(NOTIFIED, AcqRel);
        self.inbox().wake_driver();
    }

    fn inbox(&self) -> &Inbox {
        &self.inboxes[self.index]
    }
}

impl Inbox {
    fn notify(&self) {
        if self.status.swap(NOTIFIED, AcqRel) == IDLE {
            self.wake_driver();
        }
    }

    fn wake_driver(&self) {
        if let Some(waker) = &*self.driver_waker.lock() {
            waker.wake_by_ref();
        }
    }
}
