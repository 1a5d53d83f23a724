//! Conversion of the values of calls to Python objects.

use std::collections::HashMap;

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyTuple};
use serde::Serialize;
use tercet::Value;

use crate::dictionary_probes::ProbeBudget;
use crate::error::to_value_error;
use crate::exit::run_python_code;
use crate::messages::{MESSAGES_KEY, MessageReader};
use crate::reference::Reference;
use crate::stream::ByteStream;

/// A dictionary compares a new key with each earlier one that has its hash, which a peer can choose. One value may cost
/// this many comparisons of elements, plus `COMPARISONS_PER_ELEMENT` for each element of its keys.
const BASE_COMPARISON_COUNT: usize = 1 << 22;
const COMPARISONS_PER_ELEMENT: usize = 16;
/// Text or binary data of this length counts as one element.
const BYTES_PER_ELEMENT: usize = 64;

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
        // An allocation can start the garbage collector, which runs finalizers.
        let mut converter =
            Converter { py, comparison_budget: BASE_COMPARISON_COUNT, probe_budget: Default::default() };
        run_python_code(py, || converter.convert(self.0))
    }
}

struct Converter<'py> {
    py: Python<'py>,
    comparison_budget: usize,
    probe_budget: ProbeBudget,
}

impl<'py> Converter<'py> {
    fn convert(&mut self, value: Value) -> PyResult<Bound<'py, PyAny>> {
        let py = self.py;
        match value {
            Value::Null | Value::Some(_) => Ok(py.None().into_bound(py)),
            Value::Bool(flag) => flag.into_bound_py_any(py),
            Value::Integer(integer) => match i64::try_from(integer) {
                Ok(integer) => integer.into_bound_py_any(py),
                Err(_) => integer.into_bound_py_any(py),
            },
            Value::Float(number) => number.into_bound_py_any(py),
            Value::String(text) => text.into_bound_py_any(py),
            Value::Bytes(data) => data.into_bound_py_any(py),
            Value::Array(elements) => {
                let list = PyList::empty(py);
                elements.into_iter().try_for_each(|element| list.append(self.convert(element)?))?;
                Ok(list.into_any())
            }
            Value::Map(entries) => match <[_; 1]>::try_from(entries) {
                Ok([(Value::String(key), Value::Stream(frames))]) if key == MESSAGES_KEY => {
                    MessageReader::from_frames(py, frames)
                }
                Ok(entries) => self.convert_map(entries),
                Err(entries) => self.convert_map(entries),
            },
            Value::Reference(reference) => Reference::from(reference).into_bound_py_any(py),
            Value::Stream(stream) => ByteStream::from_received(stream).into_bound_py_any(py),
        }
    }

    fn convert_map(&mut self, entries: impl IntoIterator<Item = (Value, Value)>) -> PyResult<Bound<'py, PyAny>> {
        let (mut items, mut hash_counts) = (Vec::new(), HashMap::<isize, usize>::new());
        for (key, value) in entries {
            // Python hashes text with a secret key.
            let (is_text, mut element_count) = (matches!(key, Value::String(_)), 0);
            let key = self.convert_key(key, &mut element_count)?;
            if !is_text {
                let hash_count = hash_counts.entry(key.hash()?).or_default();
                self.charge_comparisons(element_count, *hash_count)?;
                *hash_count += 1;
            }
            items.push((key, self.convert(value)?));
        }
        if !hash_counts.is_empty() {
            let hashes = items.iter().map(|(key, _)| key.hash()).collect::<PyResult<Vec<_>>>()?;
            self.probe_budget.charge_dictionary(&hashes)?;
        }
        let map = PyDict::new(self.py);
        for (index, (key, value)) in items.into_iter().enumerate() {
            map.set_item(&key, value)?;
            if map.len() == index {
                let key = key.repr()?.to_string();
                return Err(to_value_error(format!("a map has two keys that are equal in Python: {key:.100}")));
            }
        }
        Ok(map.into_any())
    }

    /// Keys must be hashable, so a sequence becomes a tuple, and a map a tuple of pairs.
    fn convert_key(&mut self, key: Value, element_count: &mut usize) -> PyResult<Bound<'py, PyAny>> {
        *element_count += 1 + match &key {
            Value::String(text) => text.len() / BYTES_PER_ELEMENT,
            Value::Bytes(data) => data.len() / BYTES_PER_ELEMENT,
            _ => 0,
        };
        let elements = match key {
            Value::Array(elements) => elements,
            Value::Map(entries) => entries.into_iter().map(|(key, value)| Value::Array(vec![key, value])).collect(),
            key => return self.convert(key),
        };
        let elements = elements.into_iter().map(|element| self.convert_key(element, element_count));
        let elements = elements.collect::<PyResult<Vec<_>>>()?;
        PyTuple::new(self.py, elements).map(Bound::into_any)
    }

    fn charge_comparisons(&mut self, element_count: usize, collision_count: usize) -> PyResult<()> {
        let budget = self.comparison_budget + COMPARISONS_PER_ELEMENT * element_count;
        self.comparison_budget = budget.checked_sub(element_count * collision_count).ok_or_else(|| {
            to_value_error(format!("too many keys of a map have equal hashes in Python ({collision_count} share one)"))
        })?;
        Ok(())
    }
}
