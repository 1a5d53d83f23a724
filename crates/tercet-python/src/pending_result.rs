//! A handler's result, until its caller's session has room for it.
//!
//! The node bounds the memory of replies by not polling for further results. A Python handler runs on regardless, so its
//! large `bytes` and `str` objects, which cannot change, are copied only when the node takes the result.

use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use tercet::Value;

use crate::result_memory::Charge;

/// The node lets smaller results pass anyway.
pub const MIN_SHARED_BYTES: usize = 1024;

#[derive(IntoPyObject)]
pub enum SharedData {
    Bytes(PyBackedBytes),
    Text(PyBackedStr),
}

#[derive(Default)]
pub struct PendingResult {
    pub value: Value,
    /// Each replaces the `Value::Null` that has this many others before it, in depth-first order.
    pub shared_data: Vec<(usize, SharedData)>,
    /// The memory of `value`, without `shared_data`.
    pub charge: Option<Charge>,
}

impl PendingResult {
    /// Completes `value`. It does not need the GIL.
    pub fn copy_shared_data(&mut self) {
        replace_placeholders(&mut self.value, &mut 0, &mut &self.shared_data[..]);
    }
}

/// Returns the approximate memory of `value`.
pub fn measure_value(value: &Value) -> usize {
    size_of::<Value>()
        + match value {
            Value::String(text) => text.len(),
            Value::Bytes(data) => data.len(),
            Value::Array(elements) => elements.iter().map(measure_value).sum(),
            Value::Map(entries) => entries.iter().map(|(key, value)| measure_value(key) + measure_value(value)).sum(),
            _ => 0,
        }
}

fn replace_placeholders(value: &mut Value, null_count: &mut usize, remaining: &mut &[(usize, SharedData)]) {
    let Some(((index, data), rest)) = remaining.split_first() else { return };
    let mut visit = |value| replace_placeholders(value, null_count, remaining);
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(visit),
        Value::Map(entries) => entries.iter_mut().flat_map(|(key, value)| [key, value]).for_each(&mut visit),
        Value::Null => {
            if index == null_count {
                *remaining = rest;
                *value = match data {
                    SharedData::Bytes(data) => data[..].into(),
                    SharedData::Text(text) => text[..].into(),
                };
            }
            *null_count += 1;
        }
        _ => {}
    }
}
