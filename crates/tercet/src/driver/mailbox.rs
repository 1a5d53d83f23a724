//! Wakes the driver of a partition, and carries messages to it from other partitions and threads.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::task::Waker;

use parking_lot::Mutex;
use tercet_proto::{Endpoint, HandshakeOutput, PartitionMessage};

use super::datagram::Arrival;

/// The driver runs, and has seen every change.
const RUNNING: u8 = 0;
/// The driver waits, and has seen every change.
const IDLE: u8 = 1;
const NOTIFIED: u8 = 2;
/// An inbox with this many messages drops forwarded datagrams, as a full socket does.
const MAX_FORWARDED_DATAGRAMS: usize = 4096;

/// One partition's access to the inboxes of all partitions. It dereferences to its own.
pub(crate) struct Mailbox {
    pub(crate) partition_index: usize,
    pub(super) inboxes: Arc<[Inbox]>,
}

/// Aligned so that partitions do not share a cache line.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Inbox {
    status: AtomicU8,
    driver_waker: Mutex<Option<Waker>>,
    messages: Mutex<Vec<Message>>,
    /// Saves the lock of an empty `messages`.
    has_messages: AtomicBool,
}

pub(super) enum Message {
    Endpoint(PartitionMessage),
    Handshake(HandshakeOutput),
    /// A datagram that arrived on another partition's socket.
    Datagram(Arrival, Box<[u8]>),
}

impl Mailbox {
    pub(crate) fn create_group(partition_count: usize) -> impl Iterator<Item = Self> {
        let inboxes: Arc<[_]> = (0..partition_count).map(|_| Inbox::default()).collect();
        (0..partition_count).map(move |partition_index| Self { partition_index, inboxes: inboxes.clone() })
    }

    /// Posts the endpoint's messages, and returns whether there were any. The partition's lock keeps them in order.
    pub(super) fn send_messages(&self, endpoint: &mut Endpoint) -> bool {
        let mut has_sent = false;
        while let Some((index, message)) = endpoint.poll_partition_message() {
            self.inboxes[index].post(Message::Endpoint(message));
            has_sent = true;
        }
        has_sent
    }
}

impl Deref for Mailbox {
    type Target = Inbox;

    fn deref(&self) -> &Inbox {
        &self.inboxes[self.partition_index]
    }
}

impl Inbox {
    /// Makes the driver poll the endpoint again.
    #[inline]
    pub(crate) fn notify(&self) {
        if self.status.swap(NOTIFIED, AcqRel) == IDLE {
            self.driver_waker.lock().iter().for_each(Waker::wake_by_ref);
        }
    }

    pub(super) fn post(&self, message: Message) {
        let mut messages = self.messages.lock();
        if messages.len() < MAX_FORWARDED_DATAGRAMS || !matches!(message, Message::Datagram(..)) {
            messages.push(message);
        }
        drop(messages);
        self.has_messages.store(true, Release);
        self.notify();
    }

    /// Marks the driver as running, and passes this partition's messages to `endpoint`. Returns whether there were any.
    #[inline]
    pub(super) fn receive_messages(&self, endpoint: &mut Endpoint) -> bool {
        let was_notified = self.status.load(Acquire) != RUNNING && self.status.swap(RUNNING, AcqRel) == NOTIFIED;
        if !(was_notified && self.has_messages.load(Acquire) && self.has_messages.swap(false, AcqRel)) {
            return false;
        }
        let messages = std::mem::take(&mut *self.messages.lock());
        for message in messages {
            match message {
                Message::Endpoint(message) => endpoint.handle_partition_message(message),
                Message::Handshake(output) => endpoint.finish_handshake(output),
                Message::Datagram(arrival, mut packet) => arrival.deliver(endpoint, &mut packet),
            }
        }
        true
    }

    /// Stores the waker that `create_waker` returns. No other driver stores one in between.
    pub(super) fn set_driver_waker(&self, create_waker: impl FnOnce() -> Option<Waker>) {
        let mut waker = self.driver_waker.lock();
        *waker = create_waker().or(waker.take());
    }

    pub(super) fn is_notified(&self) -> bool {
        self.status.load(Acquire) == NOTIFIED
    }

    pub(super) fn is_idle(&self) -> bool {
        self.status.load(Acquire) == IDLE
    }

    /// Requests a wake-up for the next notification. Returns false if there already is one.
    pub(super) fn try_become_idle(&self) -> bool {
        self.status.compare_exchange(RUNNING, IDLE, AcqRel, Acquire) != Err(NOTIFIED)
    }

    /// Withdraws the request for a wake-up.
    pub(super) fn become_busy(&self) {
        _ = self.status.compare_exchange(IDLE, RUNNING, AcqRel, Acquire);
    }

    /// Wakes the driver even if it appears to run, because a replaced driver may have changed its status.
    pub(super) fn wake_driver(&self) {
        self.status.swap(NOTIFIED, AcqRel);
        self.driver_waker.lock().iter().for_each(Waker::wake_by_ref);
    }
}
