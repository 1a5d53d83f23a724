//! Tags of the one-key JSON objects that stand for values which JSON lacks.

/// Binary data in base64.
pub const BYTES: &str = "$bytes";
/// `NaN`, `inf` or `-inf`.
pub const FLOAT: &str = "$float";
/// A map as `[key, value]` pairs, for keys that are not strings or that could be taken for tags.
pub const MAP: &str = "$map";
/// A stream from a file.
pub const FILE: &str = "$file";
/// A stream in a result.
pub const STREAM: &str = "$stream";
/// A message stream: JSON Lines from or to a file. It is also the key under which a value holds the stream.
pub const MESSAGES: &str = "$messages";
/// A reference from a URI or a certificate; in a result, its object ID.
pub const REFERENCE: &str = "$reference";

/// Returns whether a map with `entries` has the form of a tagged value.
pub fn is_tagged(entries: &[(tercet::Value, tercet::Value)]) -> bool {
    matches!(entries, [(tercet::Value::String(key), _)] if key.starts_with('$'))
}
