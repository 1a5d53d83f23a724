//! Encodes serde's data model as MessagePack, with extensions for the values that MessagePack would lose.

use std::any::TypeId;

use rmp::{Marker, encode};
use serde::ser::{self, Error as _, Serialize, Serializer};

use super::format::{
    ATTACHMENT_NAME, BYTE_SEQUENCE_TYPE, ContainerDepth, Error, I128_TYPE, SOME_NIL_TYPE, U128_TYPE, WrapperDepth,
};

/// Avoids reallocation for typical small calls.
pub(super) const INITIAL_CAPACITY: usize = 128;
/// The marker and the length of a byte string.
const MAX_HEADER_BYTES: usize = 5;
const NIL: u8 = Marker::Null.to_u8();
const FIX_EXT_1: u8 = Marker::FixExt1.to_u8();

type Result<T = ()> = std::result::Result<T, Error>;

/// Writing to `output` cannot fail, so the results of `rmp` are discarded.
#[derive(Default)]
pub(crate) struct Encoder {
    pub output: Vec<u8>,
    containers: ContainerDepth,
    wrappers: WrapperDepth,
    /// If present, it receives a `u8` instead of `output`.
    captured_byte: Option<u8>,
}

impl Encoder {
    #[inline]
    pub fn new(output: Vec<u8>) -> Self {
        Self { output, ..Self::default() }
    }

    /// After an error, `output` ends with a part of `value`, and the encoder must not be used again.
    #[inline]
    pub fn append_payload(&mut self, value: &impl Serialize) -> Result {
        value.serialize(&mut *self)?;
        // Each element takes a byte, so no length prefix was truncated if the total fits in one.
        match u32::try_from(self.output.len()) {
            Ok(_) => Ok(()),
            Err(_) => Err(Error::custom("the payload exceeds 4 GiB; use a `ByteStream`")),
        }
    }

    fn write_wide_integer(&mut self, extension_type: u8, bytes: [u8; 16]) -> Result {
        self.output.extend([Marker::FixExt16.to_u8(), extension_type].into_iter().chain(bytes));
        Ok(())
    }

    #[inline]
    fn write_wrapped(&mut self, value: &(impl Serialize + ?Sized)) -> Result {
        self.wrappers.enter()?;
        value.serialize(&mut *self)?;
        self.wrappers.leave();
        Ok(())
    }

    #[inline]
    fn start_container(&mut self, write_header: WriteHeader, declared_count: usize) -> Result<Container<'_>> {
        self.containers.enter()?;
        let start = self.output.len();
        write_header(&mut self.output, declared_count as u32);
        let header = start..self.output.len();
        Ok(Container { encoder: self, write_header, header, declared_count, count: 0, is_variant: false })
    }

    /// Starts the content of a map from the `variant`'s name to that content.
    #[inline]
    fn start_variant(&mut self, variant: &str, write_header: WriteHeader, count: usize) -> Result<Container<'_>> {
        self.start_container(MAP, 1)?.write_element(variant)?;
        Ok(Container { is_variant: true, ..self.start_container(write_header, count)? })
    }
}

macro_rules! serialize_scalars {
    ($($write:ident: $($method:ident($source:ty)),+;)+) => {$($(
        #[inline]
        fn $method(self, value: $source) -> Result {
            _ = encode::$write(&mut self.output, value.into());
            Ok(())
        }
    )+)+};
}

macro_rules! forward_methods {
    ($output:ty: $($method:ident($($parameters:tt)*) => $target:ident $arguments:tt;)+) => {$(
        #[inline]
        fn $method(self, $($parameters)*) -> $output {
            self.$target $arguments
        }
    )+};
}

impl<'a> Serializer for &'a mut Encoder {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Container<'a>;
    type SerializeTuple = Container<'a>;
    type SerializeTupleStruct = Container<'a>;
    type SerializeTupleVariant = Container<'a>;
    type SerializeMap = Container<'a>;
    type SerializeStruct = Container<'a>;
    type SerializeStructVariant = Container<'a>;

    serialize_scalars! {
        write_bool: serialize_bool(bool);
        write_sint: serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64);
        write_uint: serialize_u16(u16), serialize_u32(u32), serialize_u64(u64);
        write_f32: serialize_f32(f32);
        write_f64: serialize_f64(f64);
    }

    forward_methods! { Result:
        serialize_none() => serialize_unit();
        serialize_unit_struct(_: &str) => serialize_unit();
        serialize_char(value: char) => serialize_str(value.encode_utf8(&mut [0; 4]));
        serialize_unit_variant(_: &str, _: u32, name: &str) => serialize_str(name);
    }

    forward_methods! { Result<Container<'a>>:
        serialize_seq(count: Option<usize>) => start_container(ARRAY, count.unwrap_or(0));
        serialize_tuple(count: usize) => start_container(ARRAY, count);
        serialize_tuple_struct(_: &str, count: usize) => start_container(ARRAY, count);
        serialize_tuple_variant(_: &str, _: u32, name: &str, count: usize) => start_variant(name, ARRAY, count);
        serialize_map(count: Option<usize>) => start_container(MAP, count.unwrap_or(0));
        serialize_struct(_: &str, count: usize) => start_container(MAP, count);
        serialize_struct_variant(_: &str, _: u32, name: &str, count: usize) => start_variant(name, MAP, count);
    }

    #[inline]
    fn serialize_u8(self, value: u8) -> Result {
        let Some(byte) = &mut self.captured_byte else { return self.serialize_u64(value.into()) };
        *byte = value;
        Ok(())
    }

    /// A field's name compiles to a few constant stores.
    #[inline(always)]
    fn serialize_str(self, value: &str) -> Result {
        match value.len() {
            length @ ..32 => self.output.push(Marker::FixStr(length as u8).to_u8()),
            length => _ = encode::write_str_len(&mut self.output, length as u32),
        }
        self.output.extend_from_slice(value.as_bytes());
        Ok(())
    }

    fn serialize_bytes(self, value: &[u8]) -> Result {
        // Without spare capacity, a later field would double a large buffer.
        if self.output.capacity() - self.output.len() < value.len() + MAX_HEADER_BYTES {
            self.output.reserve(value.len() + value.len().min(INITIAL_CAPACITY));
        }
        _ = encode::write_bin(&mut self.output, value);
        Ok(())
    }

    fn serialize_i128(self, value: i128) -> Result {
        match (u128::try_from(value), i64::try_from(value)) {
            (Ok(unsigned), _) => self.serialize_u128(unsigned),
            (_, Ok(narrow)) => self.serialize_i64(narrow),
            _ => self.write_wide_integer(I128_TYPE, value.to_be_bytes()),
        }
    }

    fn serialize_u128(self, value: u128) -> Result {
        match u64::try_from(value) {
            Ok(narrow) => self.serialize_u64(narrow),
            Err(_) => self.write_wide_integer(U128_TYPE, value.to_be_bytes()),
        }
    }

    #[inline]
    fn serialize_unit(self) -> Result {
        self.output.push(NIL);
        Ok(())
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        let start = self.output.len();
        self.write_wrapped(value)?;
        match &mut self.output[start..] {
            [NIL] => _ = self.output.splice(start.., [FIX_EXT_1, SOME_NIL_TYPE, 1]),
            // `WrapperDepth` keeps the count within a byte.
            [FIX_EXT_1, SOME_NIL_TYPE, count] => *count += 1,
            _ => {}
        }
        Ok(())
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, value: &T) -> Result {
        let start = self.output.len();
        self.write_wrapped(value)?;
        if name == ATTACHMENT_NAME {
            // Replaces the header of `bin`.
            self.output.splice(start..start + 2, [Marker::FixExt4.to_u8()]);
        }
        Ok(())
    }

    fn serialize_newtype_variant<T>(self, _: &'static str, _: u32, variant: &'static str, value: &T) -> Result
    where
        T: Serialize + ?Sized,
    {
        self.collect_map([(variant, value)])
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result {
        let mut elements = elements.into_iter();
        if typeid::of::<I::Item>() != TypeId::of::<&u8>() {
            let mut array = self.start_container(ARRAY, elements.size_hint().0)?;
            elements.try_for_each(|element| array.write_element(&element))?;
            return array.finish();
        }
        let mut sequence = self.start_container(BYTE_SEQUENCE, elements.size_hint().0)?;
        let output = &mut sequence.encoder.output;
        // For a slice, this compiles to a copy.
        output.extend(elements.map(extract_byte));
        sequence.count = output.len() - sequence.header.end;
        sequence.finish()
    }

    /// Inside `flatten`, `tag` and `untagged`, serde always decodes the human-readable form.
    fn is_human_readable(&self) -> bool {
        true
    }
}

/// Writes the header of a container with the given number of elements.
type WriteHeader = fn(&mut Vec<u8>, u32);

const ARRAY: WriteHeader = |output, count| _ = encode::write_array_len(output, count);
const MAP: WriteHeader = |output, count| _ = encode::write_map_len(output, count);
const BYTE_SEQUENCE: WriteHeader = |output, count| _ = encode::write_ext_meta(output, count, BYTE_SEQUENCE_TYPE as i8);

/// An array or map that is being written. Its header is corrected at the end if the count was not known.
pub(crate) struct Container<'a> {
    encoder: &'a mut Encoder,
    write_header: WriteHeader,
    header: std::ops::Range<usize>,
    declared_count: usize,
    count: usize,
    is_variant: bool,
}

impl Container<'_> {
    #[inline]
    fn write_element(&mut self, element: &(impl Serialize + ?Sized)) -> Result {
        self.count += 1;
        element.serialize(&mut *self.encoder)
    }

    #[inline]
    fn finish(mut self) -> Result {
        if self.count != self.declared_count {
            self.replace_header();
        }
        self.encoder.containers.leave();
        if self.is_variant {
            self.encoder.containers.leave();
        }
        Ok(())
    }

    fn replace_header(&mut self) {
        let mut header = Vec::new();
        (self.write_header)(&mut header, self.count as u32);
        self.encoder.output.splice(self.header.clone(), header);
    }
}

macro_rules! implement_container {
    ($($name:ident),+ => $methods:tt) => {$(implement_container!(@one $name $methods);)+};
    (@one $name:ident { $($methods:item)+ }) => {
        impl ser::$name for Container<'_> {
            type Ok = ();
            type Error = Error;

            $(#[inline(always)] $methods)+

            #[inline]
            fn end(self) -> Result {
                self.finish()
            }
        }
    };
}

implement_container!(SerializeSeq, SerializeTuple => {
    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.write_element(value)
    }
});

implement_container!(SerializeTupleStruct, SerializeTupleVariant => {
    fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.write_element(value)
    }
});

implement_container!(SerializeStruct, SerializeStructVariant => {
    fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Result {
        self.encoder.serialize_str(name)?;
        self.write_element(value)
    }
});

implement_container!(SerializeMap => {
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        self.write_element(key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        value.serialize(&mut *self.encoder)
    }
});

/// Returns the value of a `&u8`, of which generic code knows only that it is `Serialize`.
#[inline]
fn extract_byte(element: impl Serialize) -> u8 {
    let mut probe = Encoder { captured_byte: Some(0), ..Encoder::default() };
    element.serialize(&mut probe).ok().and(probe.captured_byte).expect("`element` is a `&u8`")
}
