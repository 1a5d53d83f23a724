//! Conversion of Python objects to the values of calls.

use std::collections::HashSet;

use pyo3::exceptions::{PyOverflowError, PyTypeError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyByteArray, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use tercet::Value;

use crate::error::{Error, to_value_error};
use crate::exit::run_python_code;
use crate::messages::{MESSAGES_KEY, MessageReader};
use crate::reference::Reference;
use crate::stream::ByteStream;

/// The nesting that a peer accepts. It also stops the recursion on a container that contains itself.
const MAX_DEPTH: usize = 64;

/// Converts an argument or result. Streams are consumed only if the whole value converts.
pub fn to_value(object: &Bound<'_, PyAny>) -> PyResult<Value> {
    run_python_code(object.py(), || {
        let mut converter = Converter { takes_streams: false, has_streams: false };
        let value = converter.convert(object, 0)?;
        if !converter.has_streams {
            return Ok(value);
        }
        converter.takes_streams = true;
        converter.convert(object, 0)
    })
}

struct Converter {
    takes_streams: bool,
    has_streams: bool,
}

impl Converter {
    fn convert(&mut self, object: &Bound<'_, PyAny>, depth: usize) -> PyResult<Value> {
        if object.is_none() {
            Ok(Value::Null)
        } else if let Ok(text) = object.cast::<PyString>() {
            Ok(text.to_str()?.into())
        } else if let Ok(flag) = object.cast::<PyBool>() {
            Ok(flag.is_true().into())
        } else if object.is_instance_of::<PyInt>() {
            let integer =
                object.extract::<i64>().map(Value::from).or_else(|_| object.extract::<u64>().map(Value::from));
            integer.map_err(|_| PyOverflowError::new_err(format!("integer {object} does not fit in 64 bits")))
        } else if let Ok(number) = object.cast::<PyFloat>() {
            Ok(number.value().into())
        } else if let Ok(data) = object.cast::<PyBytes>() {
            Ok(data.as_bytes().into())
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

    fn convert_stream(&mut self, stream: &ByteStream) -> Result<Value, Error> {
        self.has_streams = true;
        stream.check_sendable()?;
        Ok(if self.takes_streams { stream.take_inner()?.into() } else { Value::Null })
    }

    fn convert_map(&mut self, map: &Bound<'_, PyDict>, depth: usize) -> PyResult<Value> {
        // A subclass such as `OrderedDict` has its own order. Another thread may change `map` during the conversion.
        let items: Vec<(Bound<'_, PyAny>, Bound<'_, PyAny>)> = match map.is_exact_instance_of::<PyDict>() {
            true => map.iter().collect(),
            false => map.call_method0("items")?.try_iter()?.map(|item| item?.extract()).collect::<PyResult<_>>()?,
        };
        let mut composite_keys = HashSet::new();
        let entries = items.iter().map(|(key_object, value)| {
            let key = self.convert(key_object, depth)?;
            // Instances of two dataclasses with the same fields are different keys, but equal values.
            if matches!(key, Value::Array(_) | Value::Map(_)) && !composite_keys.insert(format!("{key:?}")) {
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
        let py = object.py();
        if let Ok(map) = object.cast::<PyDict>() {
            self.convert_map(map, depth)
        } else if object.is_instance_of::<PyList>() || object.is_instance_of::<PyTuple>() {
            object.try_iter()?.map(|element| self.convert(&element?, depth)).collect::<PyResult<_>>().map(Value::Array)
        } else if object.get_type().hasattr(intern!(py, "__dataclass_fields__"))? {
            let fields = run_python_code(py, || py.import("dataclasses")?.call_method1("fields", (object,)))?;
            let entries = fields.try_iter()?.map(|field| {
                let name = field?.getattr("name")?.cast_into::<PyString>()?;
                Ok((name.to_str()?.into(), self.convert(&object.getattr(&name)?, depth)?))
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
