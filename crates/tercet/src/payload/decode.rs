//! Decodes a payload, and explains where and why that failed.

use rmp::Marker;
use rmp_serde::decode::Error;
use serde::de::DeserializeOwned;

use super::attachment::{self, IncomingTables};
use super::structure::validate_structure;

pub(crate) fn decode_payload<T: DeserializeOwned>(
    payload: &[u8],
    tables: Option<Box<IncomingTables>>,
) -> Result<T, String> {
    validate_structure(payload).map_err(|error| error.to_string())?;
    attachment::provide(tables, || rmp_serde::from_slice(payload).map_err(|error| explain_error::<T>(payload, error)))
}

/// Decodes the payload again to find the failing field. Tracking the path allocates, so valid payloads skip it.
#[cold]
fn explain_error<T: DeserializeOwned>(payload: &[u8], error: Error) -> String {
    attachment::replace_taken_streams();
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(payload);
    match serde_path_to_error::deserialize::<_, T>(&mut deserializer) {
        Err(located) if located.path().iter().len() > 0 => format!("`{}`: {}", located.path(), describe_error(error)),
        _ => describe_error(error),
    }
}

fn describe_error(error: Error) -> String {
    let Error::TypeMismatch(marker) = error else { return error.to_string() };
    let found = match marker {
        Marker::Null => "null",
        Marker::True | Marker::False => "boolean",
        Marker::FixStr(_) | Marker::Str8 | Marker::Str16 | Marker::Str32 => "string",
        Marker::Bin8 | Marker::Bin16 | Marker::Bin32 => "bytes",
        Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => "array",
        Marker::FixMap(_) | Marker::Map16 | Marker::Map32 => "map",
        Marker::FixExt4 => "reference or stream",
        Marker::FixExt1 | Marker::FixExt2 | Marker::FixExt8 | Marker::FixExt16 => "extension",
        Marker::Ext8 | Marker::Ext16 | Marker::Ext32 => "extension",
        _ => "number",
    };
    format!("invalid type: {found}")
}
