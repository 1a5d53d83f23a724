//! Passes a node's sockets and its handover record from one process to the next, once and in memory.

mod channel;
mod predecessor;
mod reservation;
mod successor;

use std::os::fd::OwnedFd;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_proto::{Endpoint, HandoverError, HandoverRecord, StoredState, log_line};

#[cfg(feature = "fuzzing")]
pub(crate) use self::channel::decode_message;
pub(crate) use self::channel::encode_message;
pub(super) use self::channel::{Channel, Message, bind_listener, remove_listener};
pub(super) use self::predecessor::Successors;
pub(crate) use self::successor::Successor;
use crate::driver::Executor;

/// What a successor has received.
pub(crate) struct Handover {
    is_durable: bool,
    record: Option<Result<HandoverRecord, HandoverError>>,
    /// The listener and the UDP sockets, or none if the node must bind its own.
    pub descriptors: Vec<OwnedFd>,
    /// Present while the predecessor waits for [`Message::Started`].
    channel: Option<Channel>,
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
    fn new(
        Inheritance { record, is_durable }: Inheritance,
        descriptors: Vec<OwnedFd>,
        channel: Option<Channel>,
    ) -> Self {
        Self { is_durable, record: Some(HandoverRecord::from_bytes(&record)), descriptors, channel }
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
        if let Some(mut channel) = self.channel {
            _ = channel.send(&Message::Started, &[]).await;
        }
    }
}
