//! What `start_as_current_span` returns: a context manager that is also a decorator.

use std::sync::{Arc, Mutex};

use backtrail_plugin::lock;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use pyo3::{PyTraverseError, PyVisit, intern};

use crate::api::Api;
use crate::exit::ExitGuard;
use crate::span::Span;
use crate::tracer::{Options, Tracer};

/// What leaving the block does to its span. The SDK warns of a span that is ended twice.
#[derive(Clone, Copy, PartialEq)]
pub enum OnExit {
    LeaveOpen,
    End,
    EndIfOpen,
}

#[pyclass(frozen, weakref)]
pub struct Activation {
    tracer: Py<Tracer>,
    options: Arc<Options>,
    on_exit: OnExit,
    /// The span, and the token that restores the context from before it.
    entered: Mutex<Option<(Py<PyAny>, Py<PyAny>)>>,
}

impl Activation {
    pub fn new(tracer: Py<Tracer>, options: Arc<Options>, on_exit: OnExit) -> Self {
        Self { tracer, options, on_exit, entered: Mutex::default() }
    }

    /// The new context is `base`, or else the current one, with the span and any `values`.
    pub fn enter<'py>(
        &self,
        py: Python<'py>,
        base: Option<&Bound<'py, PyAny>>,
        values: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let _guard = ExitGuard::new();
        let (api, span) = (Api::get(py)?, Tracer::start(self.tracer.bind(py), &self.options)?);
        let context = api.with_span(&api.context(py, base)?, &span)?;
        values.map_or(Ok(()), |values| context.update(values.as_mapping()))?;
        let token = api.attach.call1(py, (context,))?;
        let _earlier = lock(&self.entered).replace((span.clone().unbind(), token));
        Ok(span)
    }

    fn leave(&self, py: Python<'_>, error: Option<&Bound<'_, PyAny>>) -> PyResult<()> {
        let _guard = ExitGuard::new();
        let Some((span, token)) = lock(&self.entered).take() else { return Ok(()) };
        let api = Api::get(py)?;
        let mut result = api.reset.call1(py, (&token,)).or_else(|_| api.detach.call1(py, (&token,))).map(drop);
        let Ok(span) = span.cast_bound::<Span>(py) else { return result };
        if let Some(error) = error.filter(|error| error.is_instance_of::<PyException>()) {
            let noted = (error, self.options.records_exception, self.options.sets_status);
            result = result.and(span.call_method1(intern!(py, "_note_exception"), noted).map(drop));
        }
        let ends = self.on_exit == OnExit::End || self.on_exit == OnExit::EndIfOpen && span.get().is_open();
        if ends { result.and(Span::end_by(span, None, error.cloned())) } else { result }
    }
}

/// The SDK's context manager is a generator, which ends its span if it is entered and then dropped.
impl Drop for Activation {
    fn drop(&mut self) {
        if lock(&self.entered).is_some() {
            Python::try_attach(|py| {
                let raised = PyErr::take(py);
                self.leave(py, None).unwrap_or_else(|error| error.write_unraisable(py, None));
                raised.into_iter().for_each(|error| error.restore(py));
            });
        }
    }
}

#[pymethods]
impl Activation {
    fn __enter__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let entered = lock(&self.entered).as_ref().map(|(span, _)| span.bind(py).clone());
        entered.map_or_else(|| self.enter(py, None, None), Ok)
    }

    fn __exit__(
        &self,
        py: Python<'_>,
        _kind: &Bound<'_, PyAny>,
        error: Option<&Bound<'_, PyAny>>,
        _traceback: &Bound<'_, PyAny>,
    ) -> PyResult<bool> {
        self.leave(py, error).map(|()| false)
    }

    fn __call__<'py>(activation: &Bound<'py, Self>, function: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let _guard = ExitGuard::new();
        let span_class = activation.get().tracer.get().hub().span_class.bind(activation.py());
        span_class.call_method1("_decorate", (activation, function))
    }

    /// Another with the same arguments, for one call of a decorated function.
    fn again(&self, py: Python<'_>) -> Self {
        Self::new(self.tracer.clone_ref(py), self.options.clone(), self.on_exit)
    }

    /// The token's context may lead to the task that is suspended in this block.
    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        let Ok(entered) = self.entered.try_lock() else { return Ok(()) };
        entered.iter().try_for_each(|(span, token)| visit.call(span).and_then(|()| visit.call(token)))
    }
}
