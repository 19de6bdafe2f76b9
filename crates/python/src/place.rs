//! A span's place, which its `SpanContext` carries for the wrappers that stand in for the span.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex};

use backtrail_plugin::{Fault, Ids, Role, Visit, lock};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyString, PyTuple};

use crate::_native::number;
use crate::api::Api;

/// Names this process, and those that are forked from it.
pub static FAMILY: LazyLock<u64> = LazyLock::new(backtrail_plugin::new_span_id);

/// A visit's ID, the crumbs that its calls pass on, and its operation.
type Handover = (u64, String, String);

#[pyclass(frozen)]
pub struct Place {
    pub inner: backtrail_plugin::Place,
    pub inherited: Inherited,
    /// Its span is to be held when it ends.
    pub may_stream: AtomicBool,
    /// The trail of its call's response, where no instrumentation captures that.
    pub reply: Mutex<String>,
}

/// The parts of a span's context that its children take over.
#[derive(Clone)]
pub struct Inherited {
    pub flags: u8,
    /// A `TraceState` that is not empty, and its header.
    pub state: Option<Arc<(Py<PyAny>, String)>>,
}

impl Inherited {
    pub const SAMPLED: u8 = 1;
    pub const RANDOM: u8 = 2;
    pub const ROOT: Self = Self { flags: Self::SAMPLED, state: None };

    pub fn of(context: &Bound<'_, PyTuple>) -> PyResult<Self> {
        let (py, state) = (context.py(), context.get_item(4)?);
        let header: String =
            match state.is(&Api::get(py)?.no_trace_state) || !state.hasattr(intern!(py, "to_header"))? {
                true => String::new(),
                false => state.call_method0(intern!(py, "to_header"))?.extract().unwrap_or_default(),
            };
        let state = (!header.is_empty()).then(|| Arc::new((state.unbind(), header)));
        Ok(Self { flags: context.get_item(3)?.extract().unwrap_or(0), state })
    }
}

impl Place {
    pub fn new(inner: backtrail_plugin::Place, inherited: Inherited) -> Self {
        Self { inner, inherited, may_stream: false.into(), reply: Mutex::default() }
    }

    pub fn tracestate(&self) -> &str {
        self.inherited.state.as_ref().map_or("", |state| &state.1)
    }

    /// A new `SpanContext` of the place's span.
    pub fn context<'py>(place: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        let (py, Self { inner, inherited, .. }) = (place.py(), place.get());
        let api = Api::get(py)?;
        let state = inherited.state.as_ref().map_or(&api.no_trace_state, |state| &state.0);
        let fields = (
            number(inner.ids.trace),
            inner.ids.span,
            false,
            &api.trace_flags[usize::from(inherited.flags)],
            state,
            true,
        );
        let context = api.new_tuple.bind(py).call1((&api.span_context_class, fields))?;
        Self::keep_on(place, &context)?;
        Ok(context)
    }

    /// The visit of the span whose context was pickled or copied to make this one.
    pub fn visit_of_copy(context: &Bound<'_, PyAny>, trace: backtrail_plugin::TraceId) -> Option<Arc<Visit>> {
        let left = context.getattr(intern!(context.py(), "_backtrail_place")).ok().filter(|left| !left.is_none())?;
        let (family, (id, passed, operation)): (u64, Handover) = left.getattr("visit").ok()?.extract().ok()?;
        (family == *FAMILY).then(|| Visit::elsewhere(trace, id, &passed, &operation))
    }

    pub fn keep_on(place: &Bound<'_, Self>, context: &Bound<'_, PyAny>) -> PyResult<()> {
        context.getattr(intern!(place.py(), "__dict__"))?.set_item(intern!(place.py(), "_backtrail_place"), place)
    }
}

#[pymethods]
impl Place {
    /// Stands for the place of another process's span. `visit` is from its [`Place::handover`].
    #[staticmethod]
    fn elsewhere(trace: u128, span: u64, flags: u8, visit: Option<Handover>) -> Self {
        let ids = Ids { trace: trace.into(), span, ..Ids::default() };
        let visit = visit.map(|(id, passed, operation)| Visit::elsewhere(ids.trace, id, &passed, &operation));
        Self::new(backtrail_plugin::Place::elsewhere(ids, visit), Inherited { flags, state: None })
    }

    fn handover(&self) -> Option<Handover> {
        self.inner.visit().map(|visit| (visit.id, visit.passed().into(), visit.operation.clone()))
    }

    /// A span context that is pickled or copied deeply has no place. It gets an object that is false and that any Python
    /// can load, with an attribute that leads this process and its forks back to the visit.
    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        let state = [("visit", (*FAMILY, self.handover()))].into_py_dict(py)?;
        (py.import("collections")?.getattr("OrderedDict")?, PyTuple::empty(py), state).into_pyobject(py)
    }

    #[getter]
    pub fn has_visit(&self) -> bool {
        self.inner.marks().visit.is_some()
    }

    #[getter]
    fn is_visit_open(&self) -> bool {
        self.inner.visit().is_some_and(|visit| visit.is_open())
    }

    #[getter]
    fn has_visit_ended(&self) -> bool {
        self.inner.visit().is_some_and(|visit| visit.has_ended())
    }

    /// Makes later work under this span part of `other`'s visit.
    fn join(&self, other: &Self) {
        let visit = other.inner.visit();
        self.inner.marks().visit = visit;
    }

    #[getter]
    fn is_request(&self) -> bool {
        self.inner.is_request()
    }

    #[getter]
    fn open_requests_parent(&self) -> Option<u64> {
        self.inner.open_requests_parent()
    }

    #[getter]
    fn reply_trail(&self) -> Option<String> {
        self.inner.visit()?.reply_trail()
    }

    #[getter]
    fn stray_reply(&self) -> Option<String> {
        self.inner.visit().filter(|visit| visit.is_stray)?.reply_trail()
    }

    fn note_reply(&self, trail: &Bound<'_, PyString>) {
        let trail = trail.to_string_lossy().into_owned();
        *lock(&self.reply) = trail;
    }

    /// Records the response to the span's call, for a hook that reads the headers itself.
    fn replied(&self, trail: &Bound<'_, PyString>, is_proxied: bool) {
        self.inner.replied(&trail.to_string_lossy(), is_proxied);
    }

    fn take_back(&self, tracestate: &Bound<'_, PyString>) {
        self.inner.visit().inspect(|visit| visit.take_back(&tracestate.to_string_lossy()));
    }

    fn hold(&self) {
        self.may_stream.store(true, Ordering::Relaxed);
    }

    fn fail(&self, error_type: &Bound<'_, PyString>, message: &Bound<'_, PyString>, overrides_status: bool) {
        let [error_type, message] = [error_type, message].map(|text| text.to_string_lossy().into_owned());
        self.inner.marks().fault = Some(Box::new(Fault { error_type, message, overrides_status }));
    }

    fn withhold(&self, is_withheld: bool) {
        self.inner.visit().inspect(|visit| visit.is_withheld.store(is_withheld, Ordering::Relaxed));
    }

    fn cancel(&self) {
        self.inner.cancel();
    }

    fn end_early(&self, side: &str, has_begun: bool) {
        self.inner.end_early(backtrail_plugin::EndedBy::named(side.as_bytes()), has_begun);
    }

    #[getter]
    fn has_ended_early(&self) -> bool {
        self.inner.marks().ended_by.is_some()
    }

    fn excuse(&self) {
        self.inner.marks().is_excused = true;
    }

    #[getter]
    fn has_fault(&self) -> bool {
        self.inner.marks().fault.is_some()
    }

    #[getter]
    fn has_failed(&self) -> bool {
        self.inner.marks().has_failed
    }

    #[setter]
    fn set_has_failed(&self, has_failed: bool) {
        self.inner.marks().has_failed = has_failed;
    }

    #[getter]
    fn role(&self) -> &'static str {
        self.inner.marks().role.name()
    }

    #[setter]
    fn set_role(&self, name: &str) {
        self.inner.marks().role = Role::ALL.into_iter().find(|role| role.name() == name).unwrap_or_default();
    }
}
