//! Decodes an untrusted payload, and explains where and why that failed.

use rmp::Marker;
use serde::de::value::{MapAccessDeserializer, SeqDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, Error as _, IntoDeserializer, MapAccess, SeqAccess, Visitor,
};

use super::attachment::{self, IncomingTables};
use super::format::{
    BYTE_SEQUENCE_TYPE, ContainerDepth, Error, I128_TYPE, REFERENCE_TYPE, SOME_NIL_TYPE, STREAM_TYPE, U128_TYPE,
    WrapperDepth,
};

/// Some collections reserve memory for a size hint, which comes from a length prefix that can be false.
const MAX_SIZE_HINT: usize = 4096;

type Result<T, E = Error> = std::result::Result<T, E>;

pub(crate) fn decode_payload<T: DeserializeOwned>(
    payload: &[u8],
    tables: Option<Box<IncomingTables>>,
) -> Result<T, String> {
    attachment::provide(tables, || {
        let mut decoder = Decoder { input: payload, ..Decoder::default() };
        let value = T::deserialize(&mut decoder).map_err(|error| explain_error::<T>(payload, error))?;
        match decoder.input.len() {
            0 => Ok(value),
            length => Err(format!("the payload has {length} bytes after its value")),
        }
    })
}

/// Decodes the payload again to find the failing field. Tracking the path allocates, so valid payloads skip it.
#[cold]
fn explain_error<T: DeserializeOwned>(payload: &[u8], error: Error) -> String {
    match serde_path_to_error::deserialize::<_, T>(&mut Decoder { input: payload, ..Decoder::default() }) {
        Err(located) if located.path().iter().len() > 0 => format!("`{}`: {error}", located.path()),
        _ => error.to_string(),
    }
}

/// A scalar, or the header of an array or map.
enum Token<'de> {
    Nil,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    F32(f32),
    F64(f64),
    Text(&'de [u8]),
    Binary(&'de [u8]),
    Array(usize),
    Map(usize),
    Extension(u8, &'de [u8]),
}

#[derive(Default)]
struct Decoder<'de> {
    input: &'de [u8],
    containers: ContainerDepth,
    wrappers: WrapperDepth,
    /// How many `Some` of the `SOME_NIL_TYPE` value at the start of `input` were visited.
    visited_some_count: u8,
}

impl<'de> Decoder<'de> {
    #[inline]
    fn read_bytes(&mut self, length: usize) -> Result<&'de [u8]> {
        self.input.split_off(..length).ok_or_else(|| Error::new("the payload ends inside a value"))
    }

    #[inline]
    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        Ok(self.read_bytes(LENGTH)?.try_into().expect("the slice has `LENGTH` bytes"))
    }

    #[inline]
    fn read_integer(&mut self, width: usize) -> Result<u64> {
        Ok(self.read_bytes(width)?.iter().fold(0, |integer, &byte| integer << 8 | u64::from(byte)))
    }

    #[inline]
    fn read_prefixed(&mut self, width: usize) -> Result<&'de [u8]> {
        self.read_integer(width).and_then(|length| self.read_bytes(length as usize))
    }

    fn read_extension(&mut self, length: u64) -> Result<Token<'de>> {
        let [extension_type] = self.read_array()?;
        Ok(Token::Extension(extension_type, self.read_bytes(length as usize)?))
    }

    /// Reads an extension of one byte. A `SOME_NIL_TYPE` is read once for each `Some`, and then as a nil.
    fn read_short_extension(&mut self, start: &'de [u8]) -> Result<Token<'de>> {
        let token = self.read_extension(1)?;
        let Token::Extension(SOME_NIL_TYPE, &[some_count]) = token else { return Ok(token) };
        if self.visited_some_count >= some_count {
            self.visited_some_count = 0;
            return Ok(Token::Nil);
        }
        self.visited_some_count += 1;
        self.input = start;
        Ok(token)
    }

    fn read_token(&mut self) -> Result<Token<'de>> {
        let start = self.input;
        let [marker] = self.read_array()?;
        Ok(match Marker::from_u8(marker) {
            Marker::Null => Token::Nil,
            Marker::True => Token::Bool(true),
            Marker::False => Token::Bool(false),
            Marker::FixPos(value) => Token::Unsigned(value.into()),
            Marker::U8 => Token::Unsigned(self.read_integer(1)?),
            Marker::U16 => Token::Unsigned(self.read_integer(2)?),
            Marker::U32 => Token::Unsigned(self.read_integer(4)?),
            Marker::U64 => Token::Unsigned(self.read_integer(8)?),
            Marker::FixNeg(value) => Token::Signed(value.into()),
            Marker::I8 => Token::Signed(i8::from_be_bytes(self.read_array()?).into()),
            Marker::I16 => Token::Signed(i16::from_be_bytes(self.read_array()?).into()),
            Marker::I32 => Token::Signed(i32::from_be_bytes(self.read_array()?).into()),
            Marker::I64 => Token::Signed(i64::from_be_bytes(self.read_array()?)),
            Marker::F32 => Token::F32(f32::from_be_bytes(self.read_array()?)),
            Marker::F64 => Token::F64(f64::from_be_bytes(self.read_array()?)),
            Marker::FixStr(length) => Token::Text(self.read_bytes(length.into())?),
            Marker::Str8 => Token::Text(self.read_prefixed(1)?),
            Marker::Str16 => Token::Text(self.read_prefixed(2)?),
            Marker::Str32 => Token::Text(self.read_prefixed(4)?),
            Marker::Bin8 => Token::Binary(self.read_prefixed(1)?),
            Marker::Bin16 => Token::Binary(self.read_prefixed(2)?),
            Marker::Bin32 => Token::Binary(self.read_prefixed(4)?),
            Marker::FixArray(count) => Token::Array(count.into()),
            Marker::Array16 => Token::Array(self.read_integer(2)? as usize),
            Marker::Array32 => Token::Array(self.read_integer(4)? as usize),
            Marker::FixMap(count) => Token::Map(count.into()),
            Marker::Map16 => Token::Map(self.read_integer(2)? as usize),
            Marker::Map32 => Token::Map(self.read_integer(4)? as usize),
            Marker::FixExt1 => self.read_short_extension(start)?,
            Marker::FixExt2 => self.read_extension(2)?,
            Marker::FixExt4 => self.read_extension(4)?,
            Marker::FixExt8 => self.read_extension(8)?,
            Marker::FixExt16 => self.read_extension(16)?,
            Marker::Ext8 => self.read_integer(1).and_then(|length| self.read_extension(length))?,
            Marker::Ext16 => self.read_integer(2).and_then(|length| self.read_extension(length))?,
            Marker::Ext32 => self.read_integer(4).and_then(|length| self.read_extension(length))?,
            Marker::Reserved => return Err(Error::new("the payload contains the reserved MessagePack marker 0xc1")),
        })
    }

    #[inline]
    fn visit_token<V: Visitor<'de>>(&mut self, token: Token<'de>, visitor: V) -> Result<V::Value> {
        match token {
            Token::Nil => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Unsigned(value) => visitor.visit_u64(value),
            Token::Signed(value) => visitor.visit_i64(value),
            Token::F32(value) => visitor.visit_f32(value),
            Token::F64(value) => visitor.visit_f64(value),
            Token::Text(bytes) => visitor.visit_borrowed_str(parse_text(bytes)?),
            Token::Binary(bytes) => visitor.visit_borrowed_bytes(bytes),
            Token::Array(count) => self.visit_container(count, |elements| visitor.visit_seq(elements)),
            Token::Map(count) => self.visit_container(count, |entries| visitor.visit_map(entries)),
            Token::Extension(kind @ (REFERENCE_TYPE | STREAM_TYPE), &[a, b, c, d]) => {
                visitor.visit_newtype_struct(u64::from_be_bytes([0, 0, 0, kind, a, b, c, d]).into_deserializer())
            }
            Token::Extension(BYTE_SEQUENCE_TYPE, bytes) => visit_byte_sequence(bytes, visitor),
            Token::Extension(SOME_NIL_TYPE, [_]) => self.visit_wrapped(|decoder| visitor.visit_some(decoder)),
            Token::Extension(kind, bytes) => match (kind, bytes.try_into()) {
                (I128_TYPE, Ok(bytes)) => visitor.visit_i128(i128::from_be_bytes(bytes)),
                (U128_TYPE, Ok(bytes)) => visitor.visit_u128(u128::from_be_bytes(bytes)),
                _ => Err(Error::new(format_args!("unknown extension of type {kind} and {} bytes", bytes.len()))),
            },
        }
    }

    #[inline]
    fn visit_container<T>(
        &mut self,
        count: usize,
        visit: impl FnOnce(&mut Elements<'_, 'de>) -> Result<T>,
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
}

#[inline]
fn parse_text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(Error::new)
}

fn visit_byte_sequence<'de, V: Visitor<'de>>(bytes: &[u8], visitor: V) -> Result<V::Value> {
    SeqDeserializer::new(bytes.iter().copied()).deserialize_any(visitor)
}

macro_rules! deserialize_integers {
    ($($method:ident)+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            match self.read_token()? {
                Token::Extension(I128_TYPE | U128_TYPE, _) => Err(Error::new("the integer does not fit in 64 bits")),
                token => self.visit_token(token, visitor),
            }
        }
    )+};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = Error;

    serde::forward_to_deserialize_any! { bool i128 u128 f32 f64 char str string unit map struct }
    deserialize_integers! { deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 }
    deserialize_integers! { deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let token = self.read_token()?;
        self.visit_token(token, visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let start = self.input;
        match self.read_token()? {
            Token::Nil => return visitor.visit_none(),
            _ => self.input = start,
        }
        self.visit_wrapped(|decoder| visitor.visit_some(decoder))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value> {
        match self.read_token()? {
            Token::Array(0) | Token::Map(0) => visitor.visit_unit(),
            token => self.visit_token(token, visitor),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value> {
        self.visit_wrapped(|decoder| visitor.visit_newtype_struct(decoder))
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_token()? {
            Token::Extension(BYTE_SEQUENCE_TYPE, bytes) => visitor.visit_borrowed_bytes(bytes),
            token => self.visit_token(token, visitor),
        }
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_token()? {
            Token::Binary(bytes) => visit_byte_sequence(bytes, visitor),
            token => self.visit_token(token, visitor),
        }
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &'static str, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        match self.read_token()? {
            Token::Text(name) => visitor.visit_enum(parse_text(name)?.into_deserializer()),
            Token::Map(1) => self.visit_container(1, |entry| visitor.visit_enum(MapAccessDeserializer::new(entry))),
            token => self.visit_token(token, visitor),
        }
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }

    /// Also skips extensions that a later version adds.
    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_token()? {
            Token::Extension(kind, _) if kind != SOME_NIL_TYPE => visitor.visit_unit(),
            token => self.visit_token(token, visitor),
        }
    }
}

/// The elements of an array, or the entries of a map.
struct Elements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_, 'de> {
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

impl<'de> MapAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }

    fn size_hint(&self) -> Option<usize> {
        SeqAccess::size_hint(self)
    }
}
