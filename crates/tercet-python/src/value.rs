//! Conversion of Python objects to the values of calls.

use std::collections::HashSet;

use pyo3::exceptions::{PyOverflowError, PyTypeError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyByteArray, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use tercet::Value;

use crate::error::{Error, to_value_error};
use crate::exit::{call_python, collect_elements, run_python_code};
use crate::fork::LazyImport;
use crate::messages::{MESSAGES_KEY, MessageReader};
use crate::pending_result::{MIN_SHARED_BYTES, PendingResult, SharedData};
use crate::reference::Reference;
use crate::stream::ByteStream;

/// The nesting that a peer accepts. It also stops the recursion on a container that contains itself.
const MAX_DEPTH: usize = 64;

/// Converts an argument or result. Streams are consumed only if the whole value converts.
pub fn to_value(object: &Bound<'_, PyAny>) -> PyResult<Value> {
    Ok(convert_object(object, usize::MAX)?.value)
}

/// Like [`to_value`], but shares large `bytes` and `str` objects instead of copying them.
pub fn to_pending_result(object: &Bound<'_, PyAny>) -> PyResult<PendingResult> {
    convert_object(object, MIN_SHARED_BYTES)
}

fn convert_object(object: &Bound<'_, PyAny>, min_shared_bytes: usize) -> PyResult<PendingResult> {
    run_python_code(object.py(), || {
        let mut converter = Converter { min_shared_bytes, ..Converter::default() };
        let mut value = converter.convert(object, 0)?;
        if converter.has_streams {
            converter = Converter { min_shared_bytes, takes_streams: true, ..Converter::default() };
            value = converter.convert(object, 0)?;
        }
        Ok(PendingResult { value, shared_data: converter.shared_data, charge: None })
    })
}

#[derive(Default)]
struct Converter {
    takes_streams: bool,
    has_streams: bool,
    min_shared_bytes: usize,
    shared_data: Vec<(usize, SharedData)>,
    null_count: usize,
}

impl Converter {
    fn convert(&mut self, object: &Bound<'_, PyAny>, depth: usize) -> PyResult<Value> {
        if object.is_none() {
            Ok(self.create_null(None))
        } else if let Ok(text) = object.cast::<PyString>() {
            match text.to_str()? {
                data if data.len() < self.min_shared_bytes => Ok(data.into()),
                _ => Ok(self.create_null(Some(SharedData::Text(text.clone().try_into()?)))),
            }
        } else if let Ok(flag) = object.cast::<PyBool>() {
            Ok(flag.is_true().into())
        } else if object.is_instance_of::<PyInt>() {
            let integer =
                object.extract::<i64>().map(Value::from).or_else(|_| object.extract::<i128>().map(Value::from));
            integer
                .map_err(|_| PyOverflowError::new_err(format!("integer {object} does not fit in 128 bits with a sign")))
        } else if let Ok(number) = object.cast::<PyFloat>() {
            Ok(number.value().into())
        } else if let Ok(data) = object.cast::<PyBytes>() {
            match data.as_bytes() {
                data if data.len() < self.min_shared_bytes => Ok(data.into()),
                _ => Ok(self.create_null(Some(SharedData::Bytes(data.clone().into())))),
            }
        } else if let Ok(data) = object.cast::<PyByteArray>() {
            Ok(data.to_vec().into())
        } else if let Ok(reference) = object.cast::<Reference>() {
            Ok(reference.get().clone_inner()?.into())
        } else if let Ok(stream) = object.cast::<ByteStream>() {
            Ok(self.convert_stream(stream.get())?)
        } else if depth < MAX_DEPTH {
            self.convert_container(object, depth + 1)
        } else {
            Err(to_value_error(format!("the value contains itself, or is nested more than {MAX_DEPTH} levels deep")))
        }
    }

    /// Returns a null, which is the placeholder of `data` if there is any.
    fn create_null(&mut self, data: Option<SharedData>) -> Value {
        self.shared_data.extend(data.map(|data| (self.null_count, data)));
        self.null_count += 1;
        Value::Null
    }

    fn convert_stream(&mut self, stream: &ByteStream) -> Result<Value, Error> {
        self.has_streams = true;
        stream.check_sendable()?;
        Ok(if self.takes_streams { stream.take_inner()?.into() } else { Value::Null })
    }

    fn convert_map(&mut self, map: &Bound<'_, PyDict>, depth: usize) -> PyResult<Value> {
        // A subclass such as `OrderedDict` has its own order. Another thread may change `map` during the conversion.
        let items: Vec<(Bound<'_, PyAny>, Bound<'_, PyAny>)> = match map.is_exact_instance_of::<PyDict>() {
            true => map.iter().collect(),
            false => collect_elements(&call_python(&map.getattr("items")?, ())?)?.extract()?,
        };
        let mut composite_keys = HashSet::new();
        let entries = items.iter().map(|(key_object, value)| {
            let min_shared_bytes = std::mem::replace(&mut self.min_shared_bytes, usize::MAX);
            let key = self.convert(key_object, depth)?;
            self.min_shared_bytes = min_shared_bytes;
            // Instances of two dataclasses with the same fields are different keys, but equal values.
            if matches!(key, Value::Array(_) | Value::Map(_))
                && !has_attachment(&key)
                && !composite_keys.insert(format!("{key:?}"))
            {
                let key = key_object.repr()?;
                return Err(to_value_error(format!(
                    "the key {key} would arrive equal to another key of its dictionary"
                )));
            }
            Ok((key, self.convert(value, depth)?))
        });
        entries.collect::<PyResult<_>>().map(Value::Map)
    }

    fn convert_container(&mut self, object: &Bound<'_, PyAny>, depth: usize) -> PyResult<Value> {
        static GET_ATTRIBUTE: LazyImport = LazyImport::new();
        let py = object.py();
        if let Ok(map) = object.cast::<PyDict>() {
            self.convert_map(map, depth)
        } else if object.is_instance_of::<PyList>() || object.is_instance_of::<PyTuple>() {
            let elements = collect_elements(object)?;
            elements.iter().map(|element| self.convert(&element, depth)).collect::<PyResult<_>>().map(Value::Array)
        } else if object.get_type().hasattr("__dataclass_fields__")? {
            let fields = run_python_code(py, || py.import("dataclasses")?.call_method1("fields", (object,)))?;
            let entries = fields.try_iter()?.map(|field| {
                let name = field?.getattr("name")?.cast_into::<PyString>()?;
                let value = call_python(GET_ATTRIBUTE.import(py, "builtins", "getattr")?, (object, &name))?;
                Ok((name.to_str()?.into(), self.convert(&value, depth)?))
            });
            entries.collect::<PyResult<_>>().map(Value::Map)
        } else if let Ok(stream) = object.cast::<MessageReader>() {
            Ok(Value::from_fields([(MESSAGES_KEY, stream.get().with_frames(|frames| self.convert_stream(frames))?)]))
        } else {
            Err(PyTypeError::new_err(format!(
                "cannot send a value of type {}; expected None, bool, int, float, str, bytes, list, tuple, dict, \
                 a dataclass, ByteStream, MessageStream or Reference (see Node.host)",
                object.get_type().qualname()?
            )))
        }
    }
}

/// Each reference or stream arrives as a value that equals no other.
fn has_attachment(value: &Value) -> bool {
    match value {
        Value::Array(elements) => elements.iter().any(has_attachment),
        Value::Map(entries) => entries.iter().any(|(key, value)| has_attachment(key) || has_attachment(value)),
        value => matches!(value, Value::Reference(_) | Value::Stream(_)),
    }
}
