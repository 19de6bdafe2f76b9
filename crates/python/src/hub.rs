//! What the tracers of one provider share. It remembers the processor's answers, so that most spans run no Python.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use backtrail_plugin::{FindOutlet, Ids, Traceparent, forks, lock};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::_native::number;
use crate::api::{Api, Current};
use crate::content::Content;
use crate::exit::ExitGuard;
use crate::outlet::Outlet;
use crate::place::{Inherited, Place};
use crate::tracer::{ids_of, open_boundary};

#[pyclass(frozen)]
pub struct Hub {
    #[pyo3(get)]
    pub processor: Py<PyAny>,
    /// The provider's multiple span processor.
    dispatcher: Py<PyAny>,
    /// The subclass of [`Span`](crate::span::Span) that is also the SDK's.
    pub span_class: Py<PyAny>,
    /// By their places, weak references to the spans of requests that have not been recorded.
    #[pyo3(get)]
    pub requests: Py<PyDict>,
    /// A user who captures response headers may want the proxies' ones too.
    pub keeps_proxy_headers: bool,
    outlet: Answer<Arc<backtrail_plugin::Outlet>>,
    has_listeners: Answer<bool>,
    has_relay: AtomicBool,
    /// The spans that the application has dropped without ending them.
    pub unended: Mutex<Vec<Content>>,
}

/// An answer of the processor's. It holds in one process, for as long as some object stays the same.
struct Answer<T>(Mutex<Option<(Py<PyAny>, u32, T)>>);

impl<T: Clone> Answer<T> {
    fn get_or_ask(&self, object: Bound<'_, PyAny>, ask: impl FnOnce() -> PyResult<Option<T>>) -> PyResult<Option<T>> {
        if let Some((.., answer)) = lock(&self.0).as_ref().filter(|known| known.0.is(&object) && known.1 == forks()) {
            return Ok(Some(answer.clone()));
        }
        let answer = ask()?;
        self.set(answer.clone().map(|answer| (object.unbind(), forks(), answer)));
        Ok(answer)
    }

    fn set(&self, known: Option<(Py<PyAny>, u32, T)>) {
        let _old = std::mem::replace(&mut *lock(&self.0), known);
    }
}

impl Hub {
    /// Runs `work`, which may ask for the outlet. An error is what a signal's handler raised meanwhile.
    pub fn with_outlet<T>(&self, py: Python<'_>, work: impl FnOnce(FindOutlet<'_>) -> T) -> PyResult<T> {
        let ask = || {
            let outlet = self.processor.bind(py).call_method0(intern!(py, "outlet"))?;
            Ok(outlet.cast::<Outlet>().ok().map(|outlet| outlet.get().0.clone()))
        };
        let find = || self.outlet.get_or_ask(Api::get(py)?.get_global_textmap.bind(py).call0()?, ask);
        let mut raised = Ok(());
        let result = work(&mut || find().map_err(|error| raised = Err(error)).ok()?);
        raised.map(|()| result)
    }

    /// As [`Api::span_in`]. Another provider's span gets a place in the visit around it.
    pub fn span_in<'py>(&self, context: &Bound<'py, PyDict>) -> PyResult<Current<'py>> {
        let py = context.py();
        let other = match Api::get(py)?.span_in(context)? {
            Current::Other(other, None) if !other.get_item(2)?.is_truthy()? => other,
            known => return Ok(known),
        };
        let (trace, span) = ids_of(&other)?;
        let visit = self.with_outlet(py, |outlet| outlet()?.visit_around(trace, span))?;
        let is_copy = visit.is_none();
        let visit = visit.or_else(|| Place::visit_of_copy(&other, trace));
        if visit.is_none() {
            return Ok(Current::Other(other, None));
        }
        let place = backtrail_plugin::Place::elsewhere(Ids { trace, span, ..Ids::default() }, visit);
        place.marks().is_copy = is_copy;
        let place = Bound::new(py, Place::new(place, Inherited::of(&other)?))?;
        Place::keep_on(&place, &other)?;
        Ok(Current::Other(other, Some(place)))
    }

    /// Whether any span processor of the application's wants the spans that the plug-in delivers.
    pub fn has_listeners(&self, py: Python<'_>) -> PyResult<bool> {
        let Ok(all) = self.dispatcher.bind(py).getattr(intern!(py, "_span_processors")) else { return Ok(true) };
        let ask = || self.processor.bind(py).call_method0(intern!(py, "has_listeners"))?.extract();
        Ok(self.has_listeners.get_or_ask(all, ask)?.unwrap_or(true))
    }

    /// Tells the processor of a span or a call that lies in no request's span, while a server is taking a request.
    pub fn note_stray(&self, py: Python<'_>, place: &backtrail_plugin::Place, is_call: bool) -> PyResult<()> {
        if !place.is_in_request() && open_boundary(py)?.is_some() {
            self.processor.call_method1(py, intern!(py, "note_stray"), (number(place.ids.trace), is_call))?;
        }
        Ok(())
    }

    /// Call it once the span of `place` has been recorded.
    pub fn recorded(&self, py: Python<'_>, place: &Bound<'_, Place>) -> PyResult<()> {
        if place.get().inner.is_request() && self.requests.bind(py).contains(place)? {
            self.requests.bind(py).del_item(place)?;
        }
        if self.has_relay.load(Ordering::Relaxed) {
            self.processor.bind(py).call_method0(intern!(py, "relay"))?;
        }
        Ok(())
    }
}

#[pymethods]
impl Hub {
    #[new]
    fn new(
        py: Python<'_>,
        processor: Py<PyAny>,
        dispatcher: Py<PyAny>,
        span_class: Py<PyAny>,
        keeps_proxy_headers: bool,
    ) -> PyResult<Self> {
        Api::get(py)?;
        std::sync::LazyLock::force(&crate::place::FAMILY);
        Ok(Self {
            processor,
            dispatcher,
            span_class,
            keeps_proxy_headers,
            requests: PyDict::new(py).unbind(),
            outlet: Answer(Mutex::default()),
            has_listeners: Answer(Mutex::default()),
            has_relay: false.into(),
            unended: Mutex::default(),
        })
    }

    /// Makes the next span ask the processor again.
    fn forget(&self) {
        self.outlet.set(None);
        self.has_listeners.set(None);
    }

    /// Sets whether the processor's `relay` is called after each span.
    fn set_relaying(&self, relays: bool) {
        self.has_relay.store(relays, Ordering::Relaxed);
    }

    /// Records a call from the span of `context`. Returns its `traceparent` and `tracestate`, if it has a visit.
    fn call(&self, py: Python<'_>, context: Option<&Bound<'_, PyAny>>) -> PyResult<Option<(String, String)>> {
        let _guard = ExitGuard::new();
        let api = Api::get(py)?;
        let (place, span) = match self.span_in(&api.context(py, context)?) {
            Ok(Current::Own(span)) => (span.get().place.bind(py).clone(), Some(span)),
            Ok(Current::Other(_, Some(place))) => (place, None),
            Err(error) if !error.is_instance_of::<pyo3::exceptions::PyTypeError>(py) => return Err(error),
            _ => return Ok(None),
        };
        let place = place.get();
        self.note_stray(py, &place.inner, true)?;
        let call = |caller: Option<backtrail_plugin::Caller<'_>>| {
            self.with_outlet(py, |outlet| place.inner.call(caller, place.tracestate(), outlet))
        };
        let tracestate =
            span.map_or_else(|| call(None), |span| span.get().with_caller(py, |caller| call(Some(caller))))?;
        let parent =
            Traceparent { trace: place.inner.ids.trace, span: place.inner.ids.span, flags: place.inherited.flags };
        Ok(tracestate.map(|tracestate| (parent.to_text().as_str().into(), tracestate.as_str().into())))
    }

    /// Records each span that was dropped without an end, which would keep its visit open until the process exits.
    fn record_unended(&self, py: Python<'_>) -> PyResult<()> {
        let unended = std::mem::take(&mut *lock(&self.unended));
        let record = |mut content: Content| {
            let values = content.values.bind(py).copy()?;
            values.set_item("backtrail.unended", true)?;
            (content.values, content.end_ns) = (values.unbind(), content.start_ns);
            content.record(py)
        };
        unended.into_iter().try_for_each(record)
    }
}
