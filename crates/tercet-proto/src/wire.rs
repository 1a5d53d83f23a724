//! The binary encoding of headers, frames and certificates.
//!
//! Integers are LEB128, sequences have a length prefix, and enums have a one-byte tag. The macros
//! derive both directions from one field list.

use std::time::Duration;

use compact_str::CompactString;

use crate::Time;
use crate::time::Nanos;

/// The input is truncated or holds an invalid value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Malformed;

/// Describes a frame that no correct peer sends. It ends the session. A frame that names something which no longer exists
/// is not one, since it may have crossed a release.
pub(crate) type Violation = &'static str;

pub(crate) trait Wire<'a>: Sized {
    fn encode(&self, output: &mut Vec<u8>);

    /// Decodes one value and advances `input` past it.
    fn decode(input: &mut &'a [u8]) -> Result<Self, Malformed>;

    fn encode_to_vec(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(128);
        self.encode(&mut output);
        output
    }

    /// Decodes a value that fills all of `input`.
    fn decode_exact(mut input: &'a [u8]) -> Result<Self, Malformed> {
        let value = Self::decode(&mut input)?;
        if input.is_empty() { Ok(value) } else { Err(Malformed) }
    }
}

/// In an enum with a variant for unknown tags, the fields of each tag from this one on have a length prefix.
pub(crate) const FIRST_EXTENSION_TAG: u8 = 16;

/// Decodes one field. A field with a default is absent if the input has ended.
macro_rules! decode_field {
    ($input:ident) => {
        $crate::wire::Wire::decode($input)?
    };
    ($input:ident <= $max_length:expr) => {
        $crate::wire::decode_list($input, $max_length)?
    };
    ($input:ident = $default:expr) => {
        if $input.is_empty() { $default } else { $crate::wire::Wire::decode($input)? }
    };
}

/// `field <= LENGTH` limits the elements of a list. A value is malformed unless it passes the optional `is_valid`.
///
/// `field = DEFAULT` appends a field that earlier releases neither send nor read. That is only possible at the end of
/// a value that has a length: an RPC frame, a handshake parameter or a variant with an extension tag.
macro_rules! wire_struct {
    ($type:ty { $($field:tt $(<= $max_length:path)? $(= $default:expr)?),* $(,)? } $(, $is_valid:path)?) => {
        impl<'a> $crate::wire::Wire<'a> for $type {
            #[inline]
            fn encode(&self, output: &mut Vec<u8>) {
                $($crate::wire::Wire::encode(&self.$field, output);)*
            }

            #[inline]
            fn decode(input: &mut &'a [u8]) -> Result<Self, $crate::wire::Malformed> {
                Ok(Self { $($field: $crate::wire::decode_field!(input $(<= $max_length)? $(= $default)?)),* })
                    $(.and_then(|value| if $is_valid(&value) { Ok(value) } else { Err($crate::wire::Malformed) }))?
            }
        }
    };
}

/// Defines an enum together with its encoding. Each variant starts with its tag.
///
/// `field: TYPE = DEFAULT` appends a field, as in [`wire_struct`]. A last variant `_ => NAME` stands for the unknown tags
/// from [`FIRST_EXTENSION_TAG`] on.
macro_rules! define_wire_enum {
    (@is_extensible) => { false };
    (@is_extensible $unknown:ident) => { true };
    ($(#$attribute:tt)* $visibility:vis enum $name:ident $(<$lifetime:lifetime>)? {
        $(
            $(#$variant_attribute:tt)*
            $tag:literal => $variant:ident $(($(#$value_attribute:tt)? $value:ident: $value_type:ty))?
            $({ $($(#[$field_doc:meta])* $field:ident: $field_type:ty $(= $default:expr)?),* $(,)? })?,
        )*
        $(_ => $unknown:ident,)?
    }) => {
        $(#$attribute)*
        $visibility enum $name $(<$lifetime>)? {
            $(
                $(#$variant_attribute)*
                $variant $(($(#$value_attribute)? $value_type))? $({ $($(#[$field_doc])* $field: $field_type),* })?,
            )*
            $(
                /// A later release defines it.
                $unknown,
            )?
        }

        impl<'a> $name $(<$lifetime>)? {
            /// Whether this release defines a variant with `tag`.
            #[allow(dead_code, clippy::manual_range_patterns)]
            #[inline]
            pub(crate) fn has_tag(tag: u8) -> bool {
                matches!(tag, $($tag)|*)
            }
        }

        impl<'a> $crate::wire::Wire<'a> for $name $(<$lifetime>)? {
            #[inline]
            fn encode(&self, output: &mut Vec<u8>) {
                const IS_EXTENSIBLE: bool = $crate::wire::define_wire_enum!(@is_extensible $($unknown)?);
                match self {
                    $(Self::$variant $(($value))? $({ $($field),* })? => {
                        output.push($tag);
                        let start = output.len();
                        $($crate::wire::Wire::encode($value, output);)?
                        $($($crate::wire::Wire::encode($field, output);)*)?
                        if IS_EXTENSIBLE && $tag >= $crate::wire::FIRST_EXTENSION_TAG {
                            $crate::wire::insert_length(output, start);
                        }
                    })*
                    $(Self::$unknown => output.extend([u8::MAX, 0]),)?
                }
            }

            #[inline]
            fn decode(input: &mut &'a [u8]) -> Result<Self, $crate::wire::Malformed> {
                const IS_EXTENSIBLE: bool = $crate::wire::define_wire_enum!(@is_extensible $($unknown)?);
                let tag = <u8 as $crate::wire::Wire>::decode(input)?;
                let mut fields: &'a [u8];
                #[allow(unused_variables)]
                let input = if IS_EXTENSIBLE && tag >= $crate::wire::FIRST_EXTENSION_TAG {
                    fields = $crate::wire::Wire::decode(input)?;
                    &mut fields
                } else {
                    input
                };
                match tag {
                    $($tag => {
                        $(let $value = $crate::wire::decode_field!(input);)?
                        $($(let $field = $crate::wire::decode_field!(input $(= $default)?);)*)?
                        Ok(Self::$variant $(($value))? $({ $($field),* })?)
                    })*
                    $(_ if tag >= $crate::wire::FIRST_EXTENSION_TAG => Ok(Self::$unknown),)?
                    _ => Err($crate::wire::Malformed),
                }
            }
        }
    };
}

pub(crate) use {decode_field, define_wire_enum, wire_struct};

/// Prefixes the bytes of `output` from `start` on with their length.
pub(crate) fn insert_length(output: &mut Vec<u8>, start: usize) {
    let end = output.len();
    (end - start).encode(output);
    let prefix_length = output.len() - end;
    output[start..].rotate_right(prefix_length);
}

impl Wire<'_> for u8 {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(*self);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        input.split_off_first().copied().ok_or(Malformed)
    }
}

impl Wire<'_> for u64 {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        encode_integer(*self, output);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let first = u8::decode(input)?;
        if first < 0x80 {
            return Ok(first.into());
        }
        let mut value = u64::from(first & 0x7f);
        for shift in (1..10).map(|index| 7 * index) {
            let byte = u8::decode(input)?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                let is_canonical = byte != 0 && value >> shift == u64::from(byte);
                return if is_canonical { Ok(value) } else { Err(Malformed) };
            }
        }
        Err(Malformed)
    }
}

/// Most integers have one byte. Without a loop or a growth of `output`, that case saves no register.
#[inline(never)]
fn encode_integer(value: u64, output: &mut Vec<u8>) {
    if value < 0x80 && output.len() < output.capacity() {
        output.push(value as u8);
    } else {
        encode_long_integer(value, output);
    }
}

#[inline(never)]
fn encode_long_integer(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Encodes `$type` as `$base`.
macro_rules! wire_via {
    ($type:ty, $base:ty, $to_base:expr, $from_base:expr) => {
        impl Wire<'_> for $type {
            #[inline]
            fn encode(&self, output: &mut Vec<u8>) {
                <$base>::encode(&$to_base(self), output);
            }

            #[inline]
            fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
                <$base>::decode(input).ok().and_then($from_base).ok_or(Malformed)
            }
        }
    };
}

pub(crate) use wire_via;

wire_via!(bool, u8, |value: &bool| u8::from(*value), |value| value.try_into().ok());
wire_via!(u16, u64, |value: &u16| u64::from(*value), |value| value.try_into().ok());
wire_via!(usize, u64, |value: &usize| *value as u64, |value| value.try_into().ok());
wire_via!(Time, u64, |time: &Time| time.as_micros(), |micros| Some(Time::ZERO.add_nanos(Nanos::from_micros(micros))));
wire_via!(Duration, u64, |duration: &Duration| duration.as_micros().try_into().unwrap_or(u64::MAX), |micros| Some(
    Duration::from_micros(micros)
));
wire_via!(String, &str, select_text_prefix, convert_text);
wire_via!(CompactString, &str, select_text_prefix, convert_text);

/// The most bytes of any text that a node copies from a peer's packet. Longer text is cut when it is encoded.
pub(crate) const MAX_TEXT_BYTES: usize = 1024;

fn select_text_prefix(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

fn convert_text<'a, T: From<&'a str>>(text: &'a str) -> Option<T> {
    (text.len() <= MAX_TEXT_BYTES).then(|| text.into())
}

impl<const N: usize> Wire<'_> for [u8; N] {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        input.split_off(..N).and_then(|bytes| bytes.try_into().ok()).ok_or(Malformed)
    }
}

impl<'a> Wire<'a> for &'a [u8] {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.len().encode(output);
        output.extend_from_slice(self);
    }

    #[inline]
    fn decode(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        let length = usize::decode(input)?;
        input.split_off(..length).ok_or(Malformed)
    }
}

impl<'a> Wire<'a> for &'a str {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.as_bytes().encode(output);
    }

    #[inline]
    fn decode(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        str::from_utf8(Wire::decode(input)?).map_err(|_| Malformed)
    }
}

impl<'a, T: Wire<'a>> Wire<'a> for Option<T> {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.is_some().encode(output);
        if let Some(value) = self {
            value.encode(output);
        }
    }

    #[inline]
    fn decode(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        bool::decode(input)?.then(|| T::decode(input)).transpose()
    }
}

impl<'a, T: Wire<'a>> Wire<'a> for Box<T> {
    fn encode(&self, output: &mut Vec<u8>) {
        T::encode(self, output);
    }

    fn decode(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        T::decode(input).map(Self::new)
    }
}

/// The most elements in any encoded list.
pub(crate) const MAX_LIST_LENGTH: usize = 16_384;

impl<'a, T: Wire<'a>> Wire<'a> for Vec<T> {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.len().encode(output);
        self.iter().for_each(|element| element.encode(output));
    }

    #[inline]
    fn decode(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        decode_list(input, MAX_LIST_LENGTH)
    }
}

/// Decodes a list, and refuses one of more than `max_length` elements before it allocates any.
#[inline]
pub(crate) fn decode_list<'a, T: Wire<'a>>(input: &mut &'a [u8], max_length: usize) -> Result<Vec<T>, Malformed> {
    match usize::decode(input)? {
        0 => Ok(Vec::new()),
        length if length <= max_length => {
            // Each element takes at least one byte.
            let mut list = Vec::with_capacity(length.min(input.len()));
            (0..length).try_for_each(|_| T::decode(input).map(|element| list.push(element))).map(|()| list)
        }
        _ => Err(Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_integers_at_every_width() {
        for value in (0..64).flat_map(|shift| [(1u64 << shift) - 1, 1 << shift]).chain([u64::MAX]) {
            assert_eq!(u64::decode_exact(&value.encode_to_vec()), Ok(value));
        }
    }

    #[test]
    fn reject_overlong_and_overflowing_integers() {
        assert_eq!(u64::decode_exact(&[0x80, 0]), Err(Malformed));
        assert_eq!(u64::decode_exact(&[[0xff; 9].as_slice(), &[2]].concat()), Err(Malformed));
        assert_eq!(u64::decode_exact(&[0xff; 11]), Err(Malformed));
    }

    define_wire_enum! {
        #[derive(Debug, PartialEq)]
        enum Earlier {
            16 => Grown { first: u64 },
            _ => Unknown,
        }
    }

    define_wire_enum! {
        #[derive(Debug, PartialEq)]
        enum Later {
            16 => Grown { first: u64, appended: u64 = 7 },
            17 => Added(bytes: [u8; 200]),
            _ => Unknown,
        }
    }

    #[test]
    fn exchange_added_variants_and_appended_fields_with_an_earlier_release() {
        let later = vec![Later::Added([1; 200]), Later::Grown { first: 2, appended: 3 }];
        let earlier = vec![Earlier::Unknown, Earlier::Grown { first: 2 }];
        assert_eq!(Vec::decode_exact(&later.encode_to_vec()).as_ref(), Ok(&later));
        assert_eq!(Vec::decode_exact(&later.encode_to_vec()).as_ref(), Ok(&earlier));
        let expected = vec![Later::Unknown, Later::Grown { first: 2, appended: 7 }];
        assert_eq!(Vec::decode_exact(&earlier.encode_to_vec()), Ok(expected));
        assert_eq!(Earlier::decode_exact(&[FIRST_EXTENSION_TAG - 1, 0]), Err(Malformed));
    }

    #[test]
    fn reject_false_length_prefixes() {
        let input = u64::MAX.encode_to_vec();
        assert_eq!(<&[u8]>::decode_exact(&input), Err(Malformed));
        assert_eq!(Vec::<u64>::decode_exact(&input), Err(Malformed));
    }
}
