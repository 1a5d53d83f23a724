//! Carries references and streams through serde.
//!
//! The payload holds a MessagePack extension value with an index into a table of the message. Serde has no context
//! parameter, so the tables of the message that is being converted are thread-local. A guard restores the previous
//! ones, also when a user's serde implementation panics.

use std::cell::RefCell;
use std::fmt;
use std::mem::ManuallyDrop;

use scopeguard::guard;
use serde::de::MapAccess;
use serde::de::value::MapDeserializer;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use tercet_proto::{ReferenceId, StreamId};

use super::Attachments;
use super::format::{ATTACHMENT_NAME, Error, REFERENCE_TYPE, STREAM_TYPE};
use crate::{ByteStream, Node, Reference, Value};

// Both are empty outside a conversion. Without a destructor, they also work in that of another thread-local value.
thread_local! {
    /// Present while a message is being encoded. Its first reference or stream allocates the inner value.
    static OUTGOING: Slot<Option<Box<Attachments>>> = const { ManuallyDrop::new(RefCell::new(None)) };
    static INCOMING: Slot<Box<IncomingTables>> = const { ManuallyDrop::new(RefCell::new(None)) };
}

type Slot<T> = ManuallyDrop<RefCell<Option<T>>>;

pub(crate) struct IncomingTables {
    pub(super) references: Vec<Reference>,
    /// Kept open until decoding ends, since an `untagged` enum can decode a stream, drop it and decode it again.
    pub(super) streams: Vec<ByteStream>,
}

impl IncomingTables {
    pub(super) fn new(node: &Node, references: &[ReferenceId], streams: &[StreamId]) -> Box<Self> {
        Box::new(Self {
            references: references.iter().map(|&id| Reference::new(node, id)).collect(),
            streams: streams.iter().map(|&id| ByteStream::new_incoming(node, id)).collect(),
        })
    }
}

/// Runs `serialize`, and returns the references and streams that it visited.
#[inline]
pub(super) fn collect<T>(serialize: impl FnOnce() -> T) -> (T, Option<Box<Attachments>>) {
    let replace_tables = |tables| OUTGOING.with(|slot| slot.replace(tables));
    let _scope = guard(replace_tables(Some(None)), |previous| drop(replace_tables(previous)));
    (serialize(), replace_tables(None).flatten())
}

/// Runs `deserialize` with access to `tables`.
#[inline]
pub(super) fn provide<T>(tables: Option<Box<IncomingTables>>, deserialize: impl FnOnce() -> T) -> T {
    let replace_tables = |tables| INCOMING.with(|slot| slot.replace(tables));
    let _scope = tables.map(|tables| guard(replace_tables(Some(tables)), |previous| drop(replace_tables(previous))));
    deserialize()
}

struct AttachmentVisitor;

impl<'de> de::Visitor<'de> for AttachmentVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a reference or a stream")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        let entry = map.next_entry::<Marker, ()>().ok().flatten();
        resolve_attachment(entry.ok_or_else(|| de::Error::invalid_type(de::Unexpected::Map, &self))?.0)
    }
}

/// The extension type of an attachment, above the 32 bits of its index.
///
/// Serde buffers the content of `tag`, `untagged` and `flatten`, so an attachment needs a form in its data model that a
/// newtype passes on and that no other type accepts. That is a map from this marker, inside `MARKER_DEPTH` newtype
/// structs, to a unit. The decoder presents no other value as a newtype struct.
pub(crate) struct Marker(u64);

const MARKER_DEPTH: u8 = 8;
/// The values in that map.
pub(super) const MARKER_VALUE_COUNT: usize = MARKER_DEPTH as usize + 2;

/// Reads the content of a newtype struct that has this many others inside it.
pub(crate) struct MarkerSeed(u8);

impl MarkerSeed {
    pub(crate) const OUTERMOST: Self = Self(MARKER_DEPTH - 1);
}

impl<'de> de::Visitor<'de> for MarkerSeed {
    type Value = Marker;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a reference or a stream")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<Marker, D::Error> {
        match self.0.checked_sub(1) {
            Some(depth) => deserializer.deserialize_any(Self(depth)),
            None => u64::deserialize(deserializer).map(Marker),
        }
    }
}

impl<'de> Deserialize<'de> for Marker {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(MarkerSeed::OUTERMOST)
    }
}

/// Presents `marker` inside `depth` newtype structs.
struct MarkerDeserializer {
    marker: u64,
    depth: u8,
}

impl<'de> Deserializer<'de> for MarkerDeserializer {
    type Error = Error;

    fn deserialize_any<V: de::Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.depth.checked_sub(1) {
            Some(depth) => visitor.visit_newtype_struct(Self { depth, ..self }),
            None => visitor.visit_u64(self.marker),
        }
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

impl de::IntoDeserializer<'_> for MarkerDeserializer {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

pub(super) fn visit_attachment<'de, V: de::Visitor<'de>>(
    extension_type: u8,
    index: u32,
    visitor: V,
) -> Result<V::Value, Error> {
    let key = MarkerDeserializer { marker: u64::from(extension_type) << 32 | u64::from(index), depth: MARKER_DEPTH };
    MapDeserializer::new([(key, ())].into_iter()).deserialize_any(visitor)
}

/// Looks an attachment up in the message that is being decoded.
pub(crate) fn resolve_attachment<E: de::Error>(Marker(attachment): Marker) -> Result<Value, E> {
    let (extension_type, index) = ((attachment >> 32) as u8, attachment as u32 as usize);
    let value = INCOMING.with(|slot| match extension_type {
        REFERENCE_TYPE => slot.borrow().as_ref()?.references.get(index).cloned().map(Value::Reference),
        STREAM_TYPE => slot.borrow().as_ref()?.streams.get(index)?.share_incoming().map(Value::Stream),
        _ => None,
    });
    let explain = || format!("the message has no reference or stream of type {extension_type} at index {index}");
    value.ok_or_else(|| de::Error::custom(explain()))
}

fn serialize_attachment<S: Serializer>(
    serializer: S,
    extension_type: u8,
    insert: impl FnOnce(&mut Attachments) -> Result<usize, &'static str>,
) -> Result<S::Ok, S::Error> {
    const OUTSIDE_CALL: &str = "a reference or stream can be serialized only as an argument or result of a call, \
        so a message of a `MessageStream` cannot contain a reference or a stream; \
        use `issue_certificate` to store a reference";
    let index = OUTGOING.with(|slot| insert(slot.borrow_mut().as_mut().ok_or(OUTSIDE_CALL)?.get_or_insert_default()));
    let index = u32::try_from(index.map_err(ser::Error::custom)?).map_err(ser::Error::custom)?;
    let [a, b, c, d] = index.to_be_bytes();
    serializer.serialize_newtype_struct(ATTACHMENT_NAME, serde_bytes::Bytes::new(&[extension_type, a, b, c, d]))
}

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_attachment(serializer, REFERENCE_TYPE, |tables| {
            tables.references.push(self.clone());
            Ok(tables.references.len() - 1)
        })
    }
}

impl Serialize for ByteStream {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_attachment(serializer, STREAM_TYPE, |tables| {
            tables.sources.push(self.take_source()?);
            tables.trackers.extend(self.find_tracker().map(|tracker| (tables.sources.len() - 1, tracker)));
            Ok(tables.sources.len() - 1)
        })
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.deserialize_any(AttachmentVisitor)? {
            Value::Reference(reference) => Ok(reference),
            _ => Err(de::Error::custom("expected a reference, found a stream")),
        }
    }
}

impl<'de> Deserialize<'de> for ByteStream {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.deserialize_any(AttachmentVisitor)? {
            Value::Stream(stream) => Ok(stream),
            _ => Err(de::Error::custom("expected a stream, found a reference")),
        }
    }
}
