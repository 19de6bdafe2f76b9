//! What `start_as_current_span` returns: a context manager that is also a decorator.

use std::sync::{Arc, Mutex};

use backtrail_plugin::lock;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::{PyTraverseError, PyVisit, intern};

use crate::api::Api;
use crate::exit::ExitGuard;
use crate::span::Span;
use crate::tracer::{Options, Tracer};

#[pyclass(frozen, weakref)]
pub struct Activation {
    tracer: Py<Tracer>,
    options: Arc<Options>,
    ends_on_exit: bool,
    /// The span, and the token that restores the context from before it.
    entered: Mutex<Option<(Py<PyAny>, Py<PyAny>)>>,
}

impl Activation {
    pub fn new(tracer: Py<Tracer>, options: Arc<Options>, ends_on_exit: bool) -> Self {
        Self { tracer, options, ends_on_exit, entered: Mutex::default() }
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
        if self.ends_on_exit { result.and(Span::end_by(span, None, error.cloned())) } else { result }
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
        let _guard = ExitGuard::new();
        let (api, span) = (Api::get(py)?, Tracer::start(self.tracer.bind(py), &self.options)?);
        let token = api.attach.call1(py, (api.with_span(&api.context(py, None)?, &span)?,))?;
        let _earlier = lock(&self.entered).replace((span.clone().unbind(), token));
        Ok(span)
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
        Self::new(self.tracer.clone_ref(py), self.options.clone(), self.ends_on_exit)
    }

    /// The token's context may lead to the task that is suspended in this block.
    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        let Ok(entered) = self.entered.try_lock() else { return Ok(()) };
        entered.iter().try_for_each(|(span, token)| visit.call(span).and_then(|()| visit.call(token)))
    }
}
