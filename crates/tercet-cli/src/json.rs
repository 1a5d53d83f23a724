//! JSON as values: exact integers, and the tags of the one-key objects that stand for values which JSON lacks.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::value::RawValue;
use tercet::Value;

/// Binary data in base64.
pub const BYTES: &str = "$bytes";
/// `NaN`, `inf` or `-inf`.
pub const FLOAT: &str = "$float";
/// A map as `[key, value]` pairs, for keys that are not strings or that could be taken for tags.
pub const MAP: &str = "$map";
/// A stream from a file.
pub const FILE: &str = "$file";
/// A file that the command hosts as a blob; in a result, a blob that it has fetched.
pub const BLOB: &str = "$blob";
/// A stream in a result.
pub const STREAM: &str = "$stream";
/// A message stream: JSON Lines from or to a file. It is also the key under which a value holds the stream.
pub const MESSAGES: &str = "$messages";
/// A reference from a URI or a certificate; in a result, its object ID.
pub const REFERENCE: &str = "$reference";

/// Returns whether a map with `entries` has the form of a tagged value.
pub fn is_tagged(entries: &[(Value, Value)]) -> bool {
    matches!(entries, [(Value::String(key), _)] if key.starts_with('$'))
}

/// Parses `text`. An integer stays exact, or is an error.
pub fn parse_value(text: &str) -> Result<Value> {
    let mut value = serde_json::from_str(text)?;
    restore_integers(&mut value, text.trim())?;
    Ok(value)
}

/// `serde_json` parses an integer beyond 64 bits as a float. `text` is the source of `value`.
fn restore_integers(value: &mut Value, text: &str) -> Result<()> {
    match value {
        Value::Float(_) if !text.contains(['.', 'e', 'E']) => {
            let integer = text.parse::<i128>();
            *value =
                integer.with_context(|| format!("the integer {text} is out of range, which is that of i128"))?.into();
        }
        Value::Array(elements) => {
            for (element, source) in elements.iter_mut().zip(serde_json::from_str::<Vec<&RawValue>>(text)?) {
                restore_integers(element, source.get())?;
            }
        }
        Value::Map(entries) => {
            let sources: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
            ensure!(sources.len() == entries.len(), "an object has the same key twice");
            for (key, value) in entries {
                let Value::String(key) = key else { continue };
                restore_integers(value, sources[key].get())?;
            }
        }
        _ => {}
    }
    Ok(())
}
