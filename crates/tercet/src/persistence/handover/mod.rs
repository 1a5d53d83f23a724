//! Passes a node's sockets and its handover record from one process to the next, once and in memory.

mod channel;
mod predecessor;
mod reservation;
mod successor;

use std::fmt::Display;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tercet_proto::{Endpoint, HandoverError, HandoverRecord, StoredState, log_line};

#[cfg(feature = "fuzzing")]
pub(crate) use self::channel::decode_message;
pub(crate) use self::channel::encode_message;
pub(super) use self::channel::{Channel, Message, STALL_TIMEOUT, bind_listener, remove_listener};
pub(super) use self::predecessor::Successors;
use self::reservation::Reservation;
pub(crate) use self::successor::Successor;
use crate::driver::Executor;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What a successor has received.
pub(crate) struct Handover {
    is_durable: bool,
    record: Option<Result<HandoverRecord, HandoverError>>,
    /// The listener and the UDP sockets, or none if the node must bind its own.
    pub descriptors: Vec<OwnedFd>,
    /// Present while the predecessor waits for [`Message::Started`].
    channel: Option<Channel>,
    reservation: Option<Reservation>,
    /// The predecessor has stopped for this very process, which no supervisor need restart.
    is_takeover: bool,
}

/// What a predecessor leaves beside its sockets. A later release must read it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inheritance {
    record: Bytes,
    /// Whether its state file, which reserves the next generation, is durable.
    is_durable: bool,
}

impl Inheritance {
    pub fn new(record: &HandoverRecord, is_durable: bool) -> Self {
        Self { record: Bytes::from_owner(record.to_bytes()), is_durable }
    }
}

impl Handover {
    /// The predecessor is still closing its sessions meanwhile.
    fn new(Inheritance { record, is_durable }: Inheritance, descriptors: Vec<OwnedFd>) -> Self {
        let record = Some(HandoverRecord::from_bytes(&record));
        Self { is_durable, record, descriptors, channel: None, reservation: None, is_takeover: false }
    }

    /// Returns the `error` of a step of the start, unless a takeover has made this the only process that can serve. It then
    /// waits until the step should be repeated.
    pub async fn wait_for_retry<E: Display>(handover: Option<&Self>, error: E) -> Result<(), E> {
        if !handover.is_some_and(|handover| handover.is_takeover) {
            return Err(error);
        }
        log_line!(ERROR, %error, "cannot start after the takeover; no process serves until a further attempt succeeds");
        tokio::time::sleep(RETRY_INTERVAL).await;
        Ok(())
    }

    /// Returns whether the node can start without a write.
    pub(super) fn continue_generation(&self, state: &StoredState) -> bool {
        matches!(&self.record, Some(Ok(record)) if state.use_reserved_generation(record)) && self.is_durable
    }

    pub(super) fn continue_clock(&self, runtime: &mut Executor) {
        if let Some(Ok(record)) = &self.record {
            // In this order, a delay can only advance the clock.
            let instant = runtime.platform.now();
            runtime.set_clock(instant, record.continue_clock(runtime.platform.read_system_time()));
        }
    }

    /// Without the record, the node serves as after a crash.
    pub fn apply_record(&mut self, endpoint: &mut Endpoint) {
        if let Some(Err(error)) = self.record.take().map(|record| endpoint.inherit(record?)) {
            log_line!(WARN, %error, "cannot use the predecessor's handover record; its unredeemed gifts fail");
        }
    }

    pub async fn report_start(self) {
        drop(self.reservation);
        if let Some(mut channel) = self.channel {
            _ = channel.send(&Message::Started).await;
        }
    }
}

/// Returns the address of the sockets of a handover.
pub(crate) fn read_local_address(descriptors: &[OwnedFd]) -> Option<SocketAddr> {
    SockRef::from(descriptors.first()?).local_addr().ok()?.as_socket()
}
