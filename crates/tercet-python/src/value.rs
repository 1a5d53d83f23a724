//! Conversion between Python objects and the values of calls.

use pyo3::exceptions::{PyOverflowError, PyTypeError};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyByteArray, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use pyo3::{IntoPyObjectExt, intern};
use serde::Serialize;
use tercet::Value;

use crate::error::to_value_error;
use crate::messages::MESSAGES_KEY;
use crate::reference::Reference;
use crate::stream::ByteStream;

/// The nesting that a peer accepts. It also stops the recursion on a container that contains itself.
const MAX_DEPTH: usize = 64;

/// Converts an argument or result. Streams are consumed only if the whole value converts.
pub fn to_value(object: &Bound<'_, PyAny>) -> PyResult<Value> {
    let mut converter = Converter { takes_streams: false, has_streams: false };
    let value = converter.convert(object, 0)?;
    if !converter.has_streams {
        return Ok(value);
    }
    converter.takes_streams = true;
    converter.convert(object, 0)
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
            self.has_streams = true;
            stream.get().check_sendable()?;
            Ok(if self.takes_streams { stream.get().take_inner()?.into() } else { Value::Null })
        } else if depth < MAX_DEPTH {
            self.convert_container(object, depth + 1)
        } else {
            Err(to_value_error(format!("the value contains itself, or is nested more than {MAX_DEPTH} levels deep")))
        }
    }

    fn convert_container(&mut self, object: &Bound<'_, PyAny>, depth: usize) -> PyResult<Value> {
        let py = object.py();
        if let Ok(map) = object.cast::<PyDict>() {
            let entries = map.iter().map(|(key, value)| Ok((self.convert(&key, depth)?, self.convert(&value, depth)?)));
            entries.collect::<PyResult<_>>().map(Value::Map)
        } else if object.is_instance_of::<PyList>() || object.is_instance_of::<PyTuple>() {
            object.try_iter()?.map(|element| self.convert(&element?, depth)).collect::<PyResult<_>>().map(Value::Array)
        } else if object.get_type().hasattr(intern!(py, "__dataclass_fields__"))? {
            let fields = py.import("dataclasses")?.call_method1("fields", (object,))?;
            let entries = fields.try_iter()?.map(|field| {
                let name = field?.getattr("name")?.cast_into::<PyString>()?;
                Ok((name.to_str()?.into(), self.convert(&object.getattr(&name)?, depth)?))
            });
            entries.collect::<PyResult<_>>().map(Value::Map)
        } else if object.is_instance(get_message_stream_class(py)?)? {
            Ok(Value::from_fields([(MESSAGES_KEY, self.convert(&object.getattr("_frames")?, depth)?)]))
        } else {
            Err(PyTypeError::new_err(format!(
                "cannot send a value of type {}; expected None, bool, int, float, str, bytes, list, tuple, dict, \
                 a dataclass, ByteStream, MessageStream or Reference (see Node.host)",
                object.get_type().qualname()?
            )))
        }
    }
}

/// A received value, which converts to a Python object.
pub struct ReceivedValue(pub Value);

impl ReceivedValue {
    /// Converts a struct of plain data, such as statistics, to a map.
    pub fn from_data(data: &impl Serialize) -> Self {
        Self(serde_json::to_value(data).and_then(serde_json::from_value).expect("`data` has a JSON form"))
    }
}

impl<'py> IntoPyObject<'py> for ReceivedValue {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        match self.0 {
            Value::Null => Ok(py.None().into_bound(py)),
            Value::Bool(flag) => flag.into_bound_py_any(py),
            Value::Integer(integer) => match i64::try_from(integer) {
                Ok(integer) => integer.into_bound_py_any(py),
                Err(_) => integer.into_bound_py_any(py),
            },
            Value::Float(number) => number.into_bound_py_any(py),
            Value::String(text) => text.into_bound_py_any(py),
            Value::Bytes(data) => data.into_bound_py_any(py),
            Value::Array(elements) => PyList::new(py, elements.into_iter().map(Self)).map(Bound::into_any),
            Value::Map(mut entries) if matches!(&entries[..], [(Value::String(key), Value::Stream(_))] if key == MESSAGES_KEY) => {
                get_message_stream_class(py)?.call_method1("_from_frames", (Self(entries.remove(0).1),))
            }
            Value::Map(entries) => {
                let map = PyDict::new(py);
                for (key, value) in entries {
                    map.set_item(convert_key(py, key)?, Self(value))?;
                }
                Ok(map.into_any())
            }
            Value::Reference(reference) => Reference::from(reference).into_bound_py_any(py),
            Value::Stream(stream) => ByteStream::from_received(stream).into_bound_py_any(py),
        }
    }
}

fn get_message_stream_class(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static CLASS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    CLASS.import(py, "tercet._messages", "MessageStream")
}

/// Keys must be hashable, so a sequence becomes a tuple, and a map a tuple of pairs.
fn convert_key(py: Python<'_>, key: Value) -> PyResult<Bound<'_, PyAny>> {
    let elements = match key {
        Value::Array(elements) => elements,
        Value::Map(entries) => entries.into_iter().map(|(key, value)| Value::Array(vec![key, value])).collect(),
        key => return ReceivedValue(key).into_pyobject(py),
    };
    let elements = elements.into_iter().map(|element| convert_key(py, element)).collect::<PyResult<Vec<_>>>()?;
    PyTuple::new(py, elements).map(Bound::into_any)
}
