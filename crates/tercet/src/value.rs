//! Arguments and results of dynamic calls.

use std::cell::Cell;
use std::fmt;

use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::payload::MAX_SIZE_HINT;
use crate::payload::attachment::{MarkerSeed, resolve_attachment};
use crate::{ByteStream, Reference};

thread_local! {
    /// Counts the values in all arrays and maps that this thread has deserialized.
    pub(crate) static ELEMENT_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Any value that a call can carry: MessagePack data, references and streams.
///
/// Arguments and structs are maps by name. An enum variant is its name, or a map from its name to its content, so a
/// `Result` is `{"Ok": value}` or `{"Err": error}`.
///
/// ```
/// use tercet::Value;
///
/// let arguments = Value::from_fields([("job_id", Value::from(7)), ("name", Value::from("main.o"))]);
/// assert_eq!(arguments.get("job_id"), Some(&Value::Integer(7)));
/// ```
#[derive(Debug, Default, Serialize, derive_more::From)]
#[serde(untagged)]
pub enum Value {
    /// `None` or `()`.
    #[default]
    Null,
    /// `Some` around a `Null` or another `Some`, as in `Some(None)`. Any other `Some(value)` arrives as `value`.
    Some(#[serde(serialize_with = "serialize_some")] Box<Value>),
    /// A Boolean.
    #[from]
    Bool(bool),
    /// An integer.
    #[from(i32, i64, i128, u32, u64)]
    Integer(#[serde(serialize_with = "serialize_integer")] i128),
    /// A floating-point number.
    #[from]
    Float(f64),
    /// UTF-8 text.
    #[from(&str, String)]
    String(String),
    /// Binary data.
    #[from(&[u8], Vec<u8>)]
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A sequence or tuple.
    #[from]
    Array(Vec<Value>),
    /// Key-value pairs in their encoded order.
    Map(#[serde(serialize_with = "serialize_entries")] Vec<(Value, Value)>),
    /// A reference to an object.
    #[from]
    Reference(Reference),
    /// A byte stream.
    #[from]
    Stream(ByteStream),
}

impl Value {
    /// Creates a map with string keys, such as the arguments of a call.
    pub fn from_fields<K: Into<String>>(fields: impl IntoIterator<Item = (K, Value)>) -> Self {
        Self::Map(fields.into_iter().map(|(name, value)| (Self::String(name.into()), value)).collect())
    }

    /// Returns the value for the string key `name`, if this is a map that has it.
    pub fn get(&self, name: &str) -> Option<&Value> {
        let Self::Map(entries) = self else { return None };
        entries.iter().find(|(key, _)| matches!(key, Self::String(key) if key == name)).map(|(_, value)| value)
    }
}

/// Compares data. References and streams are never equal; compare [`object_id`](crate::Remote::object_id) instead.
impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Null, Self::Null) => true,
            (Self::Some(left), Self::Some(right)) => left == right,
            (Self::Bool(left), Self::Bool(right)) => left == right,
            (Self::Integer(left), Self::Integer(right)) => left == right,
            (Self::Float(left), Self::Float(right)) => left == right,
            (Self::String(left), Self::String(right)) => left == right,
            (Self::Bytes(left), Self::Bytes(right)) => left == right,
            (Self::Array(left), Self::Array(right)) => left == right,
            (Self::Map(left), Self::Map(right)) => left == right,
            _ => false,
        }
    }
}

/// Not every format supports `i128`.
fn serialize_integer<S: Serializer>(value: &i128, serializer: S) -> Result<S::Ok, S::Error> {
    match (u64::try_from(*value), i64::try_from(*value)) {
        (Ok(unsigned), _) => serializer.serialize_u64(unsigned),
        (_, Ok(signed)) => serializer.serialize_i64(signed),
        _ => serializer.serialize_i128(*value),
    }
}

fn serialize_some<S: Serializer>(value: &Value, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_some(value)
}

fn serialize_entries<S: Serializer>(entries: &[(Value, Value)], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(entries.iter().map(|(key, value)| (key, value)))
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ValueVisitor { is_marker: &mut false }.deserialize(deserializer)
    }
}

struct ValueVisitor<'a> {
    /// Set if the value was the key of a map that stands for a reference or stream.
    is_marker: &'a mut bool,
}

impl<'de> DeserializeSeed<'de> for ValueVisitor<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! visit_scalars {
    ($($method:ident($source:ty)),+) => {$(
        fn $method<E: de::Error>(self, value: $source) -> Result<Value, E> {
            Ok(value.into())
        }
    )+};
}

impl<'de> Visitor<'de> for ValueVisitor<'_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any value")
    }

    visit_scalars!(visit_bool(bool), visit_i64(i64), visit_i128(i128), visit_u64(u64), visit_f64(f64));
    visit_scalars!(visit_str(&str), visit_bytes(&[u8]));

    fn visit_u128<E: de::Error>(self, value: u128) -> Result<Value, E> {
        value.try_into().map(Value::Integer).map_err(|_| E::custom(format_args!("integer {value} exceeds i128::MAX")))
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        Value::deserialize(deserializer).map(|value| match value {
            Value::Null | Value::Some(_) => Value::Some(value.into()),
            value => value,
        })
    }

    fn visit_unit<E: de::Error>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        *self.is_marker = true;
        resolve_attachment(MarkerSeed::OUTERMOST.visit_newtype_struct(deserializer)?)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Value, A::Error> {
        let mut elements = allocate_elements(sequence.size_hint());
        while let Some(element) = sequence.next_element()? {
            elements.push(element);
        }
        ELEMENT_COUNT.set(ELEMENT_COUNT.get() + elements.len() as u64);
        Ok(Value::Array(elements))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        let (mut entries, mut is_marker) = (allocate_elements(map.size_hint()), false);
        while let Some(key) = map.next_key_seed(ValueVisitor { is_marker: &mut is_marker })? {
            let value = map.next_value()?;
            if is_marker {
                return Ok(key);
            }
            entries.push((key, value));
        }
        ELEMENT_COUNT.set(ELEMENT_COUNT.get() + 2 * entries.len() as u64);
        Ok(Value::Map(entries))
    }
}

/// An empty vector would grow to four elements at once. The hint of another format can be false.
fn allocate_elements<T>(size_hint: Option<usize>) -> Vec<T> {
    Vec::with_capacity(size_hint.unwrap_or(0).min(MAX_SIZE_HINT))
}
