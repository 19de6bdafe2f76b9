//! The objects of OpenTelemetry's API that every span needs, as `backtrail_opentelemetry.api` names them.

use backtrail_plugin::Kind;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{ffi, intern};

use crate::place::Place;
use crate::span::Span;

#[derive(FromPyObject)]
pub struct Api {
    pub get_current: Py<PyAny>,
    pub attach: Py<PyAny>,
    /// Unlike `detach`, it raises if the token is not this task's.
    pub reset: Py<PyAny>,
    pub detach: Py<PyAny>,
    context_class: Py<PyAny>,
    span_key: Py<PyAny>,
    get_current_span: Py<PyAny>,
    pub span_context_class: Py<PyAny>,
    pub new_tuple: Py<PyAny>,
    /// By their numbers.
    pub trace_flags: Vec<Py<PyAny>>,
    pub no_trace_state: Py<PyAny>,
    pub kinds: [Py<PyAny>; 5],
    pub always_on: Py<PyAny>,
    pub get_global_textmap: Py<PyAny>,
    pub trail_key: Py<PyAny>,
    pub set_last_request: Py<PyAny>,
    pub get_boundary: Py<PyAny>,
    pub get_may_stream: Py<PyAny>,
}

/// The span of a context.
pub enum Current<'py> {
    None,
    Own(Bound<'py, Span>),
    /// The valid `SpanContext` of any other span. It has a place if the span is a wrapper of one of ours.
    Other(Bound<'py, PyTuple>, Option<Bound<'py, Place>>),
}

impl Api {
    pub fn get(py: Python<'_>) -> PyResult<&'static Self> {
        static API: PyOnceLock<Api> = PyOnceLock::new();
        API.get_or_try_init(py, || py.import("backtrail_opentelemetry.api")?.extract())
    }

    pub fn kind(&self, kind: &Bound<'_, PyAny>) -> Option<Kind> {
        let kinds = [Kind::Internal, Kind::Server, Kind::Client, Kind::Producer, Kind::Consumer];
        self.kinds.iter().position(|known| known.is(kind)).map(|place| kinds[place])
    }

    /// The given context, or else the current one.
    pub fn context<'py>(&self, py: Python<'py>, given: Option<&Bound<'py, PyAny>>) -> PyResult<Bound<'py, PyDict>> {
        let context = given.cloned().map_or_else(|| self.get_current.bind(py).call0(), Ok)?;
        match context.cast_into() {
            Ok(context) => Ok(context),
            Err(other) => Ok(self.context_class.bind(py).call1((other.into_inner(),))?.cast_into()?),
        }
    }

    pub fn span_in<'py>(&self, context: &Bound<'py, PyDict>) -> PyResult<Current<'py>> {
        let py = context.py();
        match context.get_item(&self.span_key)?.map(Bound::cast_into) {
            None => return Ok(Current::None),
            Some(Ok(own)) => return Ok(Current::Own(own)),
            Some(Err(_)) => {}
        }
        let other = self.get_current_span.bind(py).call1((context,))?.call_method0(intern!(py, "get_span_context"))?;
        if other.is_none() {
            return Ok(Current::None);
        }
        if !other.is_instance(self.span_context_class.bind(py))? {
            return Err(PyTypeError::new_err("a span's context must be a SpanContext or None"));
        }
        let place = other.getattr(intern!(py, "_backtrail_place"))?.cast_into().ok();
        let other = other.cast_into::<PyTuple>()?;
        let is_valid = other.get_item(5)?.is_truthy()?;
        Ok(if is_valid { Current::Other(other, place) } else { Current::None })
    }

    /// A copy of `context` in which `span` is current.
    pub fn with_span<'py>(
        &self,
        context: &Bound<'py, PyDict>,
        span: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyDict>> {
        let copy = self.context_class.bind(span.py()).call1((context,))?.cast_into::<PyDict>()?;
        copy.set_item(&self.span_key, span)?;
        Ok(copy)
    }
}

/// The exception that is being handled, as `sys.exc_info` gives it.
#[allow(unsafe_code)]
pub fn handled_exception(py: Python<'_>) -> Option<Bound<'_, PyAny>> {
    let [mut kind, mut value, mut traceback] = [std::ptr::null_mut(); 3];
    // SAFETY: the thread holds the GIL, and the call gives three new references, each of which may be null.
    let [_, value, _] = unsafe {
        ffi::PyErr_GetExcInfo(&raw mut kind, &raw mut value, &raw mut traceback);
        [kind, value, traceback].map(|object| Bound::from_owned_ptr_or_opt(py, object))
    };
    value.filter(|value| !value.is_none())
}
