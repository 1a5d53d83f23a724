//! Errors of calls, references, streams and sessions.
//!
//! Each error's message includes its cause, which is also its `source()`. Text from a peer is escaped when displayed.

mod call;
mod limit;
mod peer;
mod reference;
mod session;
mod stream;
#[cfg(test)]
mod tests;

use std::fmt;

pub use self::call::{CallError, RejectReason, UnknownReason};
pub use self::limit::{Limit, LimitError, QueueTimeout};
pub use self::peer::PeerDescription;
pub use self::reference::ReferenceError;
pub use self::session::SessionError;
pub use self::stream::StreamError;
use crate::wire::MAX_TEXT_BYTES;

/// The most bytes in the fields of an encoded error. It fits eight of the longest addresses.
pub(crate) const MAX_ERROR_BYTES: usize = 2304;

/// Encodes an error as its tag, the length of its fields, and the fields. A later release can therefore add variants,
/// which decode as `Unrecognized`, and append fields.
macro_rules! wire_error {
    ($type:ty { $($tag:literal => $variant:ident { $($field:tt: $binding:ident as $field_type:ty,)* }),* }) => {
        #[allow(non_shorthand_field_patterns)]
        impl $crate::wire::Wire<'_> for $type {
            fn encode(&self, output: &mut Vec<u8>) {
                let fields = &mut Vec::new();
                output.push(match self {
                    $(Self::$variant { $($field: $binding),* } => {
                        $($binding.encode(fields);)*
                        $tag
                    })*
                    // Its fields are lost, so a node that knows the original tag could not decode it.
                    Self::Unrecognized(_) => u8::MAX,
                });
                fields.as_slice().encode(output);
            }

            fn decode(input: &mut &[u8]) -> Result<Self, $crate::wire::Malformed> {
                let (tag, fields) = (u8::decode(input)?, &mut <&[u8]>::decode(input)?);
                match tag {
                    _ if fields.len() > $crate::error::MAX_ERROR_BYTES => Err($crate::wire::Malformed),
                    $($tag => Ok(Self::$variant { $($field: <$field_type>::decode(fields)?),* }),)*
                    _ => Ok(Self::Unrecognized(tag)),
                }
            }
        }
    };
}

/// Defines an error that peers exchange, with the tag of each variant.
macro_rules! define_error {
    ($(#[$meta:meta])* pub enum $name:ident {$(
        $(#$attribute:tt)* $tag:literal => $variant:ident
        $(($(#$value_attribute:tt)? $value_type:ty))?
        $({ $($(#[$field_doc:meta])* $field:ident: $field_type:ty,)* })?,
    )*}) => {
        $(#[$meta])*
        #[non_exhaustive]
        pub enum $name {
            $(
                $(#$attribute)* $variant
                $(($(#$value_attribute)? $value_type))?
                $({ $($(#[$field_doc])* $field: $field_type,)* })?,
            )*
            /// The peer sent an error that only a later release defines.
            #[error("the peer sent error code {0}, which only a later release of Tercet defines")]
            Unrecognized(u8),
        }

        $crate::error::wire_error!($name {
            $($tag => $variant { $(0: value as $value_type,)? $($($field: $field as $field_type,)*)? }),*
        });
    };
}

use {define_error, wire_error};

/// Shortens application text to the size that an error frame may carry.
pub(crate) fn truncate_text(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
    text.shrink_to_fit();
    text
}

/// Displays text with its unprintable characters escaped.
struct Escaped<'a>(&'a str);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| match character {
            '"' | '\'' | '\\' => write!(formatter, "{character}"),
            _ => write!(formatter, "{}", character.escape_debug()),
        })
    }
}
