//! Python's values as the SDK's. What cannot be written is left out, and counted as dropped.

use backtrail_plugin::{Attributes, STAMP_KEY, Value};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};

/// The agent refuses a whole span from OTLP for a value that is nested much deeper.
const MAX_DEPTH: u32 = 24;

/// The SDK's limits on one set of attributes.
#[derive(Clone, Copy, FromPyObject)]
pub struct Limits(pub usize, usize);

impl Limits {
    /// The value as the SDK would keep it, if the attribute is a usual one and breaks no limit on length.
    pub fn clean<'py>(self, key: &Bound<'py, PyAny>, value: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
        let Self(_, longest) = self;
        let is_plain = |value: &Bound<'_, PyAny>| match value.is_exact_instance_of::<PyString>() {
            true => value.len().is_ok_and(|len| len <= longest),
            false => value.is_instance_of::<PyInt>() || value.is_exact_instance_of::<PyFloat>(),
        };
        (key.is_exact_instance_of::<PyString>() && key.len().ok()? > 0).then_some(())?;
        if is_plain(value) {
            return Some(value.clone());
        }
        let items = value
            .cast_exact::<PyList>()
            .map(|list| list.to_tuple())
            .or_else(|_| value.cast_exact::<PyTuple>().cloned())
            .ok()?;
        items.iter().all(|item| is_plain(&item)).then(|| items.into_any())
    }

    /// Likewise for all of `attributes`, as a new dictionary.
    pub fn clean_all<'py>(self, attributes: &Bound<'py, PyAny>) -> Option<Bound<'py, PyDict>> {
        let copy = attributes.cast_exact::<PyDict>().ok().filter(|all| all.len() <= self.0)?.copy().ok()?;
        for (key, value) in &copy {
            let cleaned = self.clean(&key, &value)?;
            if !cleaned.is(&value) {
                copy.set_item(key, cleaned).ok()?;
            }
        }
        Some(copy)
    }
}

/// The SDK takes any object for a name. One that has no text counts as empty.
pub fn name<'py>(object: &Bound<'py, PyAny>) -> Bound<'py, PyString> {
    let printed = || object.is_truthy().ok()?.then(|| object.str().ok())?;
    object.cast().cloned().ok().or_else(printed).unwrap_or_else(|| PyString::new(object.py(), ""))
}

pub fn text<'a>(arena: &'a Bump, object: &Bound<'_, PyAny>) -> &'a str {
    arena.alloc_str(&name(object).to_string_lossy())
}

/// The SDK takes any object for a time. Zero is OTLP's word for a time that is not known.
pub fn nanoseconds(time: &Bound<'_, PyAny>) -> u64 {
    match time.cast::<PyFloat>().map(PyFloatMethods::value) {
        Ok(time) if time < u64::MAX as f64 => time as u64,
        _ => time.extract().unwrap_or(0),
    }
}

/// The attributes that can be written, and how many cannot.
pub fn attributes<'a>(arena: &'a Bump, all: &Bound<'_, PyDict>) -> (Attributes<'a>, u32) {
    let (mut pairs, mut dropped) = (ArenaVec::with_capacity_in(all.len(), arena), 0);
    for (key, item) in items(arena, all) {
        match (text(arena, &key), value(arena, &item, 0)) {
            (STAMP_KEY, _) => {}
            (key, Some(value)) => pairs.push((key, value)),
            (_, None) => dropped += 1,
        }
    }
    (pairs.into_bump_slice(), dropped)
}

/// They are taken at once, since another thread may change the dictionary whenever Python code runs.
fn items<'a, 'py>(arena: &'a Bump, all: &Bound<'py, PyDict>) -> ArenaVec<'a, (Bound<'py, PyAny>, Bound<'py, PyAny>)> {
    ArenaVec::from_iter_in(all.iter(), arena)
}

fn value<'a>(arena: &'a Bump, object: &Bound<'_, PyAny>, depth: u32) -> Option<Value<'a>> {
    Some(if let Ok(text) = object.cast::<PyString>() {
        Value::Text(arena.alloc_str(&text.to_string_lossy()))
    } else if let Ok(truth) = object.cast::<PyBool>() {
        Value::Bool(truth.is_true())
    } else if object.is_instance_of::<PyInt>() {
        object.extract().map(Value::Int).or_else(|_| object.extract().map(Value::Double)).ok()?
    } else if let Ok(number) = object.cast::<PyFloat>() {
        Value::Double(number.value())
    } else if let Ok(bytes) = object.cast::<PyBytes>() {
        Value::Bytes(arena.alloc_slice_copy(bytes.as_bytes()))
    } else if depth == MAX_DEPTH {
        return None;
    } else if let Ok(map) = object.cast::<PyDict>() {
        let mut pairs = ArenaVec::with_capacity_in(map.len(), arena);
        for (key, item) in items(arena, map) {
            pairs.push((text(arena, &key), value(arena, &item, depth + 1)?));
        }
        Value::Map(pairs.into_bump_slice())
    } else if object.is_instance_of::<PyTuple>() || object.is_instance_of::<PyList>() {
        let mut values = ArenaVec::new_in(arena);
        for item in object.try_iter().ok()? {
            values.push(value(arena, &item.ok()?, depth + 1)?);
        }
        Value::Array(values.into_bump_slice())
    } else {
        Value::Empty
    })
}
