//! Converts between Rust values and messages: a MessagePack payload with tables of references and streams.

pub(crate) mod attachment;
mod decode;
mod structure;

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_proto::{Endpoint, IncomingMessage, OutgoingMessage, StreamId};

use self::attachment::{IncomingTables, OutgoingTables};
pub(crate) use self::decode::decode_payload;
use crate::shared::Shared;
use crate::stream::{Source, spawn_sender};
use crate::{ByteStream, Node, Reference};

/// Avoids reallocation for typical small calls.
const INITIAL_PAYLOAD_CAPACITY: usize = 128;

/// An encoded value. Its references stay alive until it is dropped, which must happen without the node's lock.
#[derive(Default)]
pub struct Encoded {
    payload: Vec<u8>,
    references: Vec<Reference>,
    sources: Vec<Source>,
    stream_ids: Vec<StreamId>,
    /// Whether this is a result whose first reference receives pipelined calls. They must not reach, for example, a
    /// reference inside an `Err`.
    pub(crate) is_pipeline_target: bool,
}

impl Encoded {
    pub(crate) fn new(value: &impl Serialize) -> Result<Self, String> {
        let mut payload = Vec::with_capacity(INITIAL_PAYLOAD_CAPACITY);
        let (result, OutgoingTables { references, sources }) =
            attachment::collect(|| rmp_serde::encode::write_named(&mut payload, value));
        result.map_err(|error| error.to_string())?;
        Ok(Self { payload, references, sources, ..Self::default() })
    }

    /// Fails unless `node` holds every reference.
    pub(crate) fn check_holder(self, node: &Node) -> Result<Self, String> {
        if let Some(reference) = self.references.iter().find(|reference| !reference.is_held_by(node)) {
            let holder = reference.node().id();
            return Err(format!("a reference belongs to another `Node` ({holder}); only its holder can pass it on"));
        }
        Ok(self)
    }

    /// Moves the payload into a message. [`Self::start_streams`] must follow.
    pub(crate) fn take_message(&mut self, endpoint: &mut Endpoint) -> OutgoingMessage {
        self.stream_ids.extend(self.sources.iter().map(|_| endpoint.create_stream()));
        OutgoingMessage {
            payload: std::mem::take(&mut self.payload),
            references: self.references.iter().map(Reference::to_gift).collect(),
            streams: self.stream_ids.clone(),
        }
    }

    pub(crate) fn start_streams(self, shared: &Arc<Shared>) {
        for (id, source) in self.stream_ids.into_iter().zip(self.sources) {
            spawn_sender(shared, id, source);
        }
    }
}

/// A received message. Dropping it releases its references and streams, which must happen without the node's lock.
#[derive(Default)]
pub(crate) struct Received {
    payload: Vec<u8>,
    tables: IncomingTables,
}

impl Received {
    pub(crate) fn new(node: &Node, message: IncomingMessage) -> Self {
        let tables = IncomingTables {
            references: message.references.iter().map(|&id| Reference::new(node, id)).collect(),
            streams: message.streams.iter().map(|&id| Some(ByteStream::new_incoming(node, id))).collect(),
        };
        Self { payload: message.payload, tables }
    }

    /// Decodes the payload, and releases the references and streams that `T` has no field for.
    pub(crate) fn decode<T: DeserializeOwned>(self) -> Result<T, String> {
        decode_payload(&self.payload, self.tables)
    }
}
