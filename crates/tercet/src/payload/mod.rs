//! Converts between Rust values and messages: a MessagePack payload with tables of references and streams.

pub(crate) mod attachment;
mod decode;
mod encode;
mod format;
mod lent_gifts;
pub(crate) mod must_understand;
mod shortcut;
#[cfg(test)]
mod tests;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_proto::{Endpoint, IncomingMessage, OutgoingMessage, StreamId};

use self::attachment::IncomingTables;
pub(crate) use self::decode::{MAX_SIZE_HINT, decode_buffer, decode_payload};
pub(crate) use self::encode::Encoder;
use self::lent_gifts::LentGifts;
use crate::context::CallLifetime;
use crate::shared::Shared;
use crate::stream::{Source, spawn_sender};
use crate::telemetry::{Trace, observe_handoff, observe_stream, track_stream};
use crate::{Node, NodeId, Reference, StreamTracker};

/// The start of every `Result::Err`: a map of one entry, and its key.
const ERR_PREFIX: &[u8] = b"\x81\xa3Err";

/// An encoded value.
pub struct Encoded {
    pub(crate) payload: Vec<u8>,
    /// Most messages have none, and then move and drop only their payload.
    pub(crate) attachments: Option<Box<Attachments>>,
}

impl Encoded {
    #[inline]
    pub(crate) fn new(value: &impl Serialize) -> Result<Self, String> {
        Self::encode_arguments(value, [])
    }

    /// A host that lacks a parameter of `must_understand` refuses the call.
    #[inline]
    pub(crate) fn encode_arguments<'a>(
        value: &impl Serialize,
        must_understand: impl IntoIterator<Item = &'a str>,
    ) -> Result<Self, String> {
        let mut encoder = Encoder::new(Vec::with_capacity(encode::INITIAL_CAPACITY));
        must_understand::encode_prefix(must_understand, &mut encoder.output);
        let (result, attachments) = attachment::collect(|| encoder.append_payload(value));
        result.map(|()| Self { payload: encoder.output, attachments }).map_err(|error| error.to_string())
    }

    pub(crate) fn is_err(&self) -> bool {
        self.payload.starts_with(ERR_PREFIX)
    }

    /// Makes `parent` the parent of the spans of the value's streams.
    pub(crate) fn set_trace(&mut self, parent: Option<&Trace>) {
        self.attachments.iter_mut().for_each(|attachments| attachments.trace = parent.cloned());
    }

    /// Fails unless `node` holds every reference and each has a valid grant. Lends them to the partition of `node`.
    #[inline]
    pub(crate) fn prepare_gifts_for(
        mut self,
        node: &Node,
        find_recipient: impl FnOnce() -> Option<NodeId>,
    ) -> Result<Self, String> {
        if let Some(attachments) = &mut self.attachments {
            attachments.check_references(node)?;
            attachments.lent_gifts = LentGifts::new(&attachments.references, node, find_recipient);
        }
        Ok(self)
    }

    /// Returns the message. [`Attachments::start_streams`] must follow, without the node's lock.
    #[inline]
    pub(crate) fn into_message(mut self, endpoint: &mut Endpoint) -> (OutgoingMessage, Option<Box<Attachments>>) {
        let mut message = OutgoingMessage { payload: self.payload, ..OutgoingMessage::default() };
        if let Some(attachments) = &mut self.attachments {
            attachments.stream_ids = attachments.sources.iter().map(|source| source.create_stream(endpoint)).collect();
            message.streams = attachments.stream_ids.clone();
            lent_gifts::add_gifts(&mut message, &attachments.references, attachments.lent_gifts.as_mut());
        }
        (message, self.attachments)
    }
}

/// The references and streams of an encoded value. They must be dropped without the node's lock.
#[derive(Default)]
pub(crate) struct Attachments {
    references: Vec<Reference>,
    lent_gifts: Option<LentGifts>,
    sources: Vec<Source>,
    stream_ids: Vec<StreamId>,
    /// By index in `sources`.
    trackers: Vec<(usize, StreamTracker)>,
    /// The parent of the streams' spans.
    trace: Option<Trace>,
    /// Whether the value is a result whose first reference receives pipelined calls. They must not reach, for example,
    /// a reference inside an `Err`.
    pub is_pipeline_target: bool,
}

impl Attachments {
    pub(crate) fn start_streams(self, shared: &Arc<Shared>) {
        self.trackers.into_iter().for_each(|(index, tracker)| track_stream(shared, self.stream_ids[index], tracker));
        for (id, source) in self.stream_ids.into_iter().zip(self.sources) {
            // A subscriber is user code.
            _ = catch_unwind(AssertUnwindSafe(|| observe_stream(shared, id, "outgoing", self.trace.as_ref())));
            // The destructor of a chunk is user code. Its panic aborts the stream.
            _ = catch_unwind(AssertUnwindSafe(|| spawn_sender(shared, id, source)));
        }
    }

    fn check_references(&self, node: &Node) -> Result<(), String> {
        self.references.iter().try_for_each(Reference::check_grant).map_err(|error| error.to_string())?;
        match self.references.iter().find(|reference| !reference.is_held_by(node)).map(|other| other.node().id()) {
            Some(id) => Err(format!("a reference belongs to another `Node` ({id}); only its holder can pass it on")),
            None => Ok(()),
        }
    }
}

/// A received message. Dropping it releases its references and streams, which must happen without the node's lock.
#[derive(Default)]
pub(crate) struct Received {
    payload: Vec<u8>,
    tables: Option<Box<IncomingTables>>,
}

impl Received {
    #[inline]
    pub(crate) fn new(node: &Node, IncomingMessage { payload, references, streams }: IncomingMessage) -> Self {
        let has_tables = !references.is_empty() || !streams.is_empty();
        Self { payload, tables: has_tables.then(|| IncomingTables::new(node, &references, &streams)) }
    }

    /// Gives the message's handoffs and streams spans below `parent`, and histograms.
    pub(crate) fn observe_attachments(&self, parent: Option<&Trace>) {
        let Some(tables) = &self.tables else { return };
        tables
            .references
            .iter()
            .for_each(|reference| observe_handoff(reference.node().shared(), reference.id(), parent));
        tables.streams.iter().for_each(|stream| stream.observe_incoming(parent));
    }

    /// Makes the streams of a nested call's result fail once `parent` is cancelled.
    #[inline]
    pub(crate) fn with_parent(self, parent: Option<&CallLifetime>) -> Self {
        if let (Some(tables), Some(parent)) = (&self.tables, parent) {
            tables.streams.iter().for_each(|stream| stream.set_parent(parent));
        }
        self
    }

    pub(crate) fn is_err(&self) -> bool {
        self.payload.starts_with(ERR_PREFIX)
    }

    /// Decodes the payload, and releases the references and streams that `T` has no field for.
    #[inline]
    pub(crate) fn decode<T: DeserializeOwned>(self) -> Result<T, String> {
        attachment::provide(self.tables, || decode_payload(self.payload))
    }

    #[inline]
    pub(crate) fn decode_arguments<T: DeserializeOwned>(
        self,
        has_parameter: impl Fn(&str) -> bool,
    ) -> Result<T, String> {
        let offset = must_understand::check_prefix(&self.payload, has_parameter)?;
        attachment::provide(self.tables, || decode::decode_arguments(self.payload, offset))
    }
}
