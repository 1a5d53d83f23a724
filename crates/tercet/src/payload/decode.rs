//! Decodes an untrusted payload, and explains where and why that failed.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Buf;
use rmp::Marker::{self, *};
use serde::de::value::{MapAccessDeserializer, SeqDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, Error as _, IntoDeserializer, MapAccess, SeqAccess, Unexpected,
    Visitor,
};

use super::attachment::{MARKER_VALUE_COUNT, visit_attachment};
use super::format::{
    BYTE_SEQUENCE_TYPE, ContainerDepth, Error, I128_TYPE, REFERENCE_TYPE, RESERVED_MARKER_MESSAGE, SOME_NIL_TYPE,
    STREAM_TYPE, U128_TYPE, WrapperDepth,
};
use super::shortcut::{bypass_visitor, fills_serde_buffer};
use crate::Bytes;
use crate::value::ELEMENT_COUNT;

/// Some collections reserve memory for a size hint, which comes from a length prefix that can be false.
pub(crate) const MAX_SIZE_HINT: usize = 4096;
/// A shorter value is copied, which costs little and lets an error name its field.
const MIN_KEPT_BYTES: usize = 4096;
/// Three bytes can encode 255 `Some` around a nil. A payload may have this many in total, and two more for each byte.
const BASE_SOME_LIMIT: usize = 65_536;
/// One byte can encode a value that takes 32 bytes as a `Value`, or in the buffer of `tag`, `untagged` or `flatten`.
const MAX_UNTYPED_VALUES: usize = 1 << 22;
/// What that limit allows if all of the values are bytes.
const MAX_ARGUMENT_ELEMENTS: u64 = MAX_UNTYPED_VALUES as u64 * 128 / 63 + 2;

type Result<T, E = Error> = std::result::Result<T, E>;

#[inline]
pub(crate) fn decode_payload<'a, T: DeserializeOwned>(payload: impl Into<Cow<'a, [u8]>>) -> Result<T, String> {
    decode_buffer(payload.into(), 0)
}

/// Like [`decode_payload`], for a payload that a peer has sent without being asked.
#[inline]
pub(crate) fn decode_arguments<T: DeserializeOwned>(payload: Vec<u8>, offset: usize) -> Result<T, String> {
    // The decoder does not see a `Value` that is built from serde's buffer. An error in its visitor would only make
    // `untagged` choose another variant.
    let initial_count = ELEMENT_COUNT.get();
    let mut decoder = Decoder { is_arguments: true, ..Decoder::new(payload.into(), offset) };
    let arguments = run_decoder(&mut decoder)?;
    // `ELEMENT_COUNT` includes the variants that `untagged` has discarded, so the payload itself must be too large too.
    if decoder.untyped_value_count + decoder.buffered_value_count > MAX_UNTYPED_VALUES
        && ELEMENT_COUNT.get() - initial_count > MAX_ARGUMENT_ELEMENTS
    {
        return Err(describe_untyped_limit().to_string());
    }
    Ok(arguments)
}

/// Decodes the payload from `offset` to the end of `buffer`. A large value of bytes can keep an owned `buffer`.
#[inline(always)]
pub(crate) fn decode_buffer<T: DeserializeOwned>(buffer: Cow<'_, [u8]>, offset: usize) -> Result<T, String> {
    run_decoder(&mut Decoder::new(buffer, offset))
}

#[inline(always)]
fn run_decoder<T: DeserializeOwned>(decoder: &mut Decoder<'_>) -> Result<T, String> {
    let offset = decoder.offset;
    match T::deserialize(&mut *decoder) {
        Ok(value) if decoder.offset == decoder.payload.len() => Ok(value),
        Ok(_) => Err(format!("the payload has {} bytes after its value", decoder.payload.len() - decoder.offset)),
        Err(error) if decoder.is_buffer_taken => Err(error.to_string()),
        Err(error) => Err(explain_error::<T>(decoder, offset, error)),
    }
}

/// Decodes the payload again to find the failing field. Tracking the path allocates, so valid payloads skip it.
#[cold]
fn explain_error<T: DeserializeOwned>(failed: &Decoder<'_>, offset: usize, error: Error) -> String {
    let mut decoder = Decoder { is_arguments: failed.is_arguments, ..Decoder::new(failed.payload[offset..].into(), 0) };
    match serde_path_to_error::deserialize::<_, T>(&mut decoder) {
        Err(located) if located.path().iter().len() > 0 => format!("`{}`: {error}", located.path()),
        _ => error.to_string(),
    }
}

#[cold]
fn describe_rounding(integer: impl std::fmt::Display, float_type: &str) -> Error {
    Error::custom(format_args!("{float_type} cannot represent the integer {integer} exactly"))
}

#[cold]
fn describe_untyped_limit() -> Error {
    Error::custom(format_args!(
        "the payload has more than {MAX_UNTYPED_VALUES} values without a static type; use `Bytes` or a stream"
    ))
}

/// A scalar, or the header of an array or map.
enum Token {
    Nil,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    F32(f32),
    F64(f64),
    Text(Range<usize>),
    Binary(Range<usize>),
    Array(usize),
    Map(usize),
    Extension(u8, Range<usize>),
}

#[derive(Default)]
struct Decoder<'a> {
    payload: Cow<'a, [u8]>,
    initial_length: usize,
    offset: usize,
    /// Whether `payload` is only what followed the value that took its buffer.
    is_buffer_taken: bool,
    containers: ContainerDepth,
    wrappers: WrapperDepth,
    /// How many `Some` of the `SOME_NIL_TYPE` value at `offset` were visited.
    visited_some_count: u8,
    total_some_count: usize,
    untyped_value_count: usize,
    /// What the bytes in serde's buffer add to `untyped_value_count` if they become a `Value`.
    buffered_value_count: usize,
    is_arguments: bool,
}

impl<'a> Decoder<'a> {
    #[inline(always)]
    fn new(payload: Cow<'a, [u8]>, offset: usize) -> Self {
        Self { initial_length: payload.len(), payload, offset, ..Self::default() }
    }

    #[inline(always)]
    fn read_range(&mut self, length: usize) -> Result<Range<usize>> {
        if length > self.payload.len() - self.offset {
            return Err(Error::custom("the payload ends inside a value"));
        }
        self.offset += length;
        Ok(self.offset - length..self.offset)
    }

    #[inline(always)]
    fn read_bytes(&mut self, length: usize) -> Result<&[u8]> {
        self.read_range(length).map(|range| &self.payload[range])
    }

    #[inline(always)]
    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        Ok(self.read_bytes(LENGTH)?.try_into().expect("the slice has `LENGTH` bytes"))
    }

    #[inline]
    fn read_length(&mut self, width: usize) -> Result<usize> {
        Ok(self.read_bytes(width)?.iter().fold(0, |length, &byte| length << 8 | usize::from(byte)))
    }

    #[inline]
    fn read_prefixed(&mut self, width: usize) -> Result<Range<usize>> {
        self.read_length(width).and_then(|length| self.read_range(length))
    }

    fn read_extension(&mut self, length: usize) -> Result<Token> {
        let [extension_type] = self.read_array()?;
        Ok(Token::Extension(extension_type, self.read_range(length)?))
    }

    /// Reads an extension of one byte. A `SOME_NIL_TYPE` is read once for each `Some`, and then as a nil.
    fn read_short_extension(&mut self, start: usize) -> Result<Token> {
        let token = self.read_extension(1)?;
        let [.., SOME_NIL_TYPE, some_count] = self.payload[..self.offset] else { return Ok(token) };
        if self.visited_some_count >= some_count {
            self.visited_some_count = 0;
            return Ok(Token::Nil);
        }
        self.visited_some_count += 1;
        self.total_some_count += 1;
        let limit = BASE_SOME_LIMIT + 2 * self.initial_length;
        if self.total_some_count > limit {
            return Err(Error::custom(format_args!("the payload has more than {limit} `Some` around nil values")));
        }
        self.offset = start;
        Ok(token)
    }

    /// Inlines the markers of structs, short text and unsigned integers, so that their tokens stay in registers.
    #[inline(always)]
    fn read_token(&mut self) -> Result<Token> {
        let [marker] = self.read_array()?;
        Ok(match marker {
            0x00..=0x7f => Token::Unsigned(marker.into()),
            0x80..=0x8f => Token::Map((marker & 0x0f).into()),
            0xa0..=0xbf => Token::Text(self.read_range((marker & 0x1f).into())?),
            0xcc => Token::Unsigned(u8::from_be_bytes(self.read_array()?).into()),
            0xcd => Token::Unsigned(u16::from_be_bytes(self.read_array()?).into()),
            0xce => Token::Unsigned(u32::from_be_bytes(self.read_array()?).into()),
            0xcf => Token::Unsigned(u64::from_be_bytes(self.read_array()?)),
            _ => self.read_other_token(marker)?,
        })
    }

    fn read_other_token(&mut self, marker: u8) -> Result<Token> {
        // The markers of one type are consecutive, and each doubles the width of the one before it.
        let compute_width = |first: Marker| 1 << (marker - first.to_u8());
        Ok(match Marker::from_u8(marker) {
            Null => Token::Nil,
            True => Token::Bool(true),
            False => Token::Bool(false),
            FixNeg(value) => Token::Signed(value.into()),
            I8 => Token::Signed(i8::from_be_bytes(self.read_array()?).into()),
            I16 => Token::Signed(i16::from_be_bytes(self.read_array()?).into()),
            I32 => Token::Signed(i32::from_be_bytes(self.read_array()?).into()),
            I64 => Token::Signed(i64::from_be_bytes(self.read_array()?)),
            F32 => Token::F32(f32::from_be_bytes(self.read_array()?)),
            F64 => Token::F64(f64::from_be_bytes(self.read_array()?)),
            Str8 | Str16 | Str32 => Token::Text(self.read_prefixed(compute_width(Str8))?),
            Bin8 | Bin16 | Bin32 => Token::Binary(self.read_prefixed(compute_width(Bin8))?),
            FixArray(count) => Token::Array(count.into()),
            Array16 => Token::Array(self.read_length(2)?),
            Array32 => Token::Array(self.read_length(4)?),
            Map16 => Token::Map(self.read_length(2)?),
            Map32 => Token::Map(self.read_length(4)?),
            FixExt1 => self.read_short_extension(self.offset - 1)?,
            FixExt2 | FixExt4 | FixExt8 | FixExt16 => self.read_extension(compute_width(FixExt1))?,
            Ext8 | Ext16 | Ext32 => self.read_length(compute_width(Ext8)).and_then(|size| self.read_extension(size))?,
            _ => return Err(Error::custom(RESERVED_MARKER_MESSAGE)),
        })
    }

    fn visit_token<'de, V: Visitor<'de>>(&mut self, token: Token, visitor: V) -> Result<V::Value> {
        match token {
            Token::Nil => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Unsigned(value) => visitor.visit_u64(value),
            Token::Signed(value) => visitor.visit_i64(value),
            Token::F32(value) => visitor.visit_f32(value),
            Token::F64(value) => visitor.visit_f64(value),
            Token::Text(range) => visitor.visit_str(self.parse_text(range)?),
            Token::Binary(range) => visitor.visit_bytes(&self.payload[range]),
            Token::Array(count) => self.visit_container(count, |elements| visitor.visit_seq(elements)),
            Token::Map(count) => self.visit_container(count, |entries| visitor.visit_map(entries)),
            Token::Extension(kind, range) => self.visit_extension(kind, range, visitor),
        }
    }

    /// Counts the values inside `token` against `MAX_UNTYPED_VALUES`.
    #[inline]
    fn count_untyped_values<'de, V: Visitor<'de>>(&mut self, token: &Token) -> Result<()> {
        // A false length has its own error.
        let remaining_bytes = self.payload.len() - self.offset;
        self.untyped_value_count += match token {
            Token::Array(count) => remaining_bytes.min(*count),
            Token::Map(count) => remaining_bytes.min(count.saturating_mul(2)),
            // Bytes count only where a peer can make many handlers keep them. A byte has no allocation of its own, which
            // doubles the memory of a short string. The limit leaves room for the values around 8 MiB.
            Token::Extension(BYTE_SEQUENCE_TYPE, range) if self.is_arguments => {
                let count = (range.len() - range.len() / 64).div_ceil(2);
                if fills_serde_buffer::<V>() {
                    self.buffered_value_count += count;
                    return Ok(());
                }
                count
            }
            Token::Extension(REFERENCE_TYPE | STREAM_TYPE, _) => MARKER_VALUE_COUNT,
            Token::Extension(SOME_NIL_TYPE, _) => 1,
            _ => return Ok(()),
        };
        if self.untyped_value_count > MAX_UNTYPED_VALUES {
            return Err(describe_untyped_limit());
        }
        Ok(())
    }

    fn visit_extension<'de, V: Visitor<'de>>(&mut self, kind: u8, range: Range<usize>, visitor: V) -> Result<V::Value> {
        let bytes = &self.payload[range.clone()];
        match (kind, bytes, bytes.try_into()) {
            (REFERENCE_TYPE, [_, _, _, _], _) => Err(Error::invalid_type(Unexpected::Other("a reference"), &visitor)),
            (STREAM_TYPE, [_, _, _, _], _) => Err(Error::invalid_type(Unexpected::Other("a stream"), &visitor)),
            (BYTE_SEQUENCE_TYPE, ..) => self.visit_byte_sequence(range, visitor),
            (SOME_NIL_TYPE, [_], _) => self.visit_wrapped(|decoder| visitor.visit_some(decoder)),
            (I128_TYPE, _, Ok(bytes)) => visitor.visit_i128(i128::from_be_bytes(bytes)),
            (U128_TYPE, _, Ok(bytes)) => visitor.visit_u128(u128::from_be_bytes(bytes)),
            _ => Err(Error::custom(format_args!("unknown extension of type {kind} and {} bytes", bytes.len()))),
        }
    }

    #[inline]
    fn visit_container<T>(
        &mut self,
        count: usize,
        visit: impl FnOnce(&mut Elements<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        self.containers.enter()?;
        let mut elements = Elements { decoder: self, remaining_count: count };
        let result = visit(&mut elements);
        let read_count = count - elements.remaining_count;
        self.containers.leave();
        if read_count < count && result.is_ok() {
            return Err(Error::invalid_length(count, &format!("{read_count} elements").as_str()));
        }
        result
    }

    #[inline]
    fn visit_wrapped<T>(&mut self, visit: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.wrappers.enter()?;
        let result = visit(self);
        self.wrappers.leave();
        result
    }

    fn visit_byte_sequence<'de, V: Visitor<'de>>(&mut self, range: Range<usize>, visitor: V) -> Result<V::Value> {
        let vector = bypass_visitor::<V, _>(|| Vec::from(self.extract_bytes(range.clone())));
        vector.map_or_else(|| SeqDeserializer::new(self.payload[range].iter().copied()).deserialize_any(visitor), Ok)
    }

    /// Returns the bytes that were just read. They keep the payload's buffer if they are most of a large one.
    fn extract_bytes(&mut self, range: Range<usize>) -> Bytes {
        match &mut self.payload {
            Cow::Owned(payload) if range.len() >= MIN_KEPT_BYTES && range.len() > payload.len() / 2 => {
                let rest = payload.split_off(range.end);
                (self.offset, self.is_buffer_taken) = (0, true);
                let mut bytes = Bytes::from(std::mem::replace(payload, rest));
                bytes.advance(range.start);
                bytes
            }
            payload => Bytes::copy_from_slice(&payload[range]),
        }
    }

    /// `from_utf8` is slow for text as short as a field name (`journal/decisions/applications/message-streams.md`).
    #[inline]
    #[expect(unsafe_code)]
    fn parse_text(&self, range: Range<usize>) -> Result<&str> {
        match &self.payload[range] {
            // SAFETY: ASCII is valid UTF-8.
            bytes if bytes.is_ascii() => Ok(unsafe { str::from_utf8_unchecked(bytes) }),
            bytes => str::from_utf8(bytes).map_err(Error::custom),
        }
    }
}

/// Defines methods that read one token. The visitor receives a token that matches none of their `arms` as it is.
macro_rules! deserialize_tokens {
    (|$self:ident, $visitor:ident| $($($method:ident $parameters:tt),+ => $arms:tt)+) => {
        $($(deserialize_tokens!($self, $visitor, $method $parameters $arms);)+)+
    };
    ($self:ident, $visitor:ident, $method:ident($($parameter:ty),*) { $($arms:tt)* }) => {
        #[inline(always)]
        fn $method<V: Visitor<'de>>($self, $(_: $parameter,)* $visitor: V) -> Result<V::Value> {
            match $self.read_token()? {
                $($arms)*
                token => $self.visit_token(token, $visitor),
            }
        }
    };
}

impl<'de> Deserializer<'de> for &mut Decoder<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let token = self.read_token()?;
        self.count_untyped_values::<V>(&token)?;
        match token {
            Token::Extension(kind @ (REFERENCE_TYPE | STREAM_TYPE), range) if range.len() == 4 => {
                visit_attachment(kind, (&self.payload[range]).get_u32(), visitor)
            }
            token => self.visit_token(token, visitor),
        }
    }

    deserialize_tokens! { |self, visitor|
        deserialize_bool(), deserialize_i128(), deserialize_u128(), deserialize_char(), deserialize_unit() => {}
        deserialize_f32() => {
            Token::F64(value) if value.is_finite() && (value as f32).is_infinite() => {
                Err(Error::custom(format_args!("the number {value:e} exceeds the range of f32")))
            }
            Token::Unsigned(value) if value as f32 as i128 != value.into() => Err(describe_rounding(value, "f32")),
            Token::Signed(value) if value as f32 as i128 != value.into() => Err(describe_rounding(value, "f32")),
        }
        deserialize_f64() => {
            Token::Unsigned(value) if value as f64 as i128 != value.into() => Err(describe_rounding(value, "f64")),
            Token::Signed(value) if value as f64 as i128 != value.into() => Err(describe_rounding(value, "f64")),
        }
        deserialize_i8(), deserialize_i16(), deserialize_i32(), deserialize_i64(),
        deserialize_u8(), deserialize_u16(), deserialize_u32(), deserialize_u64() => {
            Token::Unsigned(value) => visitor.visit_u64(value),
            Token::Extension(I128_TYPE | U128_TYPE, _) => Err(Error::custom("the integer does not fit in 64 bits")),
        }
        deserialize_str(), deserialize_string(), deserialize_identifier() => {
            Token::Text(range) => visitor.visit_str(self.parse_text(range)?),
        }
        deserialize_bytes(), deserialize_byte_buf() => {
            Token::Binary(range) | Token::Extension(BYTE_SEQUENCE_TYPE, range) => {
                let bytes = bypass_visitor::<V, _>(|| self.extract_bytes(range.clone()));
                bytes.map_or_else(|| visitor.visit_bytes(&self.payload[range]), Ok)
            }
        }
        deserialize_seq(), deserialize_tuple(usize), deserialize_tuple_struct(&str, usize) => {
            Token::Binary(range) => self.visit_byte_sequence(range, visitor),
        }
        deserialize_unit_struct(&str) => {
            Token::Array(0) | Token::Map(0) => visitor.visit_unit(),
        }
        deserialize_struct(&str, &[&str]), deserialize_map() => {
            // A derived visitor would take the fields by position, which is not part of an interface.
            Token::Array(1..) | Token::Extension(BYTE_SEQUENCE_TYPE, _) => Err(Error::invalid_type(Unexpected::Seq, &visitor)),
            Token::Map(count) => self.visit_container(count, |entries| visitor.visit_map(entries)),
        }
        deserialize_enum(&str, &[&str]) => {
            Token::Text(name) => visitor.visit_enum(self.parse_text(name)?.into_deserializer()),
            Token::Map(1) => self.visit_container(1, |entry| visitor.visit_enum(MapAccessDeserializer::new(entry))),
        }
        deserialize_ignored_any() => {
            // Also skips extensions that a later version adds.
            Token::Extension(kind, _) if kind != SOME_NIL_TYPE => visitor.visit_unit(),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let start = self.offset;
        match self.read_token()? {
            Token::Nil => return visitor.visit_none(),
            _ => self.offset = start,
        }
        self.visit_wrapped(|decoder| visitor.visit_some(decoder))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value> {
        self.visit_wrapped(|decoder| visitor.visit_newtype_struct(decoder))
    }
}

/// The elements of an array, or the entries of a map.
struct Elements<'a, 'p> {
    decoder: &'a mut Decoder<'p>,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_count.min(MAX_SIZE_HINT))
    }
}

impl<'de> MapAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    #[inline(always)]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }

    fn size_hint(&self) -> Option<usize> {
        SeqAccess::size_hint(self)
    }
}
