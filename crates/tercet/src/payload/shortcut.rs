//! Recognizes the visitor of a known type, so that the decoder can build that value in one step.
//!
//! Serde would fill a `Vec<u8>` one element at a time, and copy a `Bytes` that can share the payload's buffer.
//! `journal/decisions/applications/payload-codec.md` has the measurements.

use std::any::TypeId;
use std::mem::ManuallyDrop;

use serde::de::value::Error;
use serde::de::{DeserializeOwned, Deserializer, Error as _, Visitor};

use crate::Bytes;

/// A type without lifetimes, so that no other type has its `typeid`.
pub(super) trait LifetimeFree: DeserializeOwned + 'static {}

impl LifetimeFree for Bytes {}
impl LifetimeFree for Vec<u8> {}

/// Returns `create()` if `V` is the visitor of `T` itself. Another visitor may check or transform its input.
#[inline]
#[expect(unsafe_code)]
pub(super) fn bypass_visitor<'de, V: Visitor<'de>, T: LifetimeFree>(create: impl FnOnce() -> T) -> Option<V::Value> {
    if typeid::of::<V::Value>() != TypeId::of::<T>() || identify_visitor::<T>()?.visitor != typeid::of::<V>() {
        return None;
    }
    // SAFETY: `V::Value` equals `T` up to lifetimes, and `T` has none. The original is not dropped.
    Some(unsafe { std::mem::transmute_copy::<T, V::Value>(&ManuallyDrop::new(create())) })
}

/// Whether `V` builds the private buffer of `tag`, `untagged` and `flatten`, which is freed before decoding ends.
pub(super) fn fills_serde_buffer<'de, V: Visitor<'de>>() -> bool {
    #[derive(serde::Deserialize)]
    #[serde(untagged)]
    enum Buffered {
        Unit,
    }

    identify_visitor::<Buffered>().is_some_and(|types| types.value == typeid::of::<V::Value>())
}

struct VisitorTypes {
    visitor: TypeId,
    value: TypeId,
}

fn identify_visitor<T: DeserializeOwned>() -> Option<VisitorTypes> {
    let mut visitor_id = None;
    _ = T::deserialize(VisitorProbe(&mut visitor_id));
    visitor_id
}

struct VisitorProbe<'a>(&'a mut Option<VisitorTypes>);

impl<'de> Deserializer<'de> for VisitorProbe<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        *self.0 = Some(VisitorTypes { visitor: typeid::of::<V>(), value: typeid::of::<V::Value>() });
        Err(Error::custom(""))
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}
