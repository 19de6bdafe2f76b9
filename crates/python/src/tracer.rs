//! Starting spans. The plug-in puts these two methods in the place of each SDK tracer's own.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use backtrail_plugin::{Ids, Origin, Scope, Start, TraceId, Trail, lock, new_trace_id, unix_ns};
use bumpalo::Bump;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple, PyWeakrefReference};

use crate::activation::{Activation, OnExit};
use crate::api::{Api, Current};
use crate::content::Content;
use crate::exit::ExitGuard;
use crate::hub::Hub;
use crate::place::{Inherited, Place};
use crate::span::{self, Seed, Span};
use crate::values::{self, Limits};

type Object<'py> = Bound<'py, PyAny>;
type Given = Option<Py<PyAny>>;

#[pyclass(frozen)]
pub struct Tracer {
    #[pyo3(get)]
    hub: Py<Hub>,
    #[pyo3(get)]
    stock: Py<PyAny>,
    /// The ID generator for which the plug-in's own IDs may stand in, or `None`.
    usual_generator: Py<PyAny>,
    pub span_limits: Limits,
    pub event_limits: Limits,
    pub most_events: usize,
    /// With the resource that it was made from. The SDK gives a forked child another.
    origin: Mutex<(Py<PyAny>, Arc<Origin>)>,
}

/// The arguments of `start_span`.
pub struct Options {
    name: Py<PyAny>,
    context: Given,
    kind: Given,
    attributes: Given,
    links: Given,
    start_time: Given,
    span_type: Given,
    pub records_exception: bool,
    pub sets_status: bool,
    /// The plug-in adds this span for the agent alone, so no sampler or processor sees it.
    is_hidden: bool,
}

/// Any object, taken for its truth.
pub struct Truth(pub bool);

impl FromPyObject<'_, '_> for Truth {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        object.is_truthy().map(Self)
    }
}

impl Options {
    fn new(name: Py<PyAny>, given: [Given; 6], records_exception: bool, sets_status: bool) -> Self {
        let [context, kind, attributes, links, start_time, span_type] = given;
        Self {
            name,
            context,
            kind,
            attributes,
            links,
            start_time,
            span_type,
            records_exception,
            sets_status,
            is_hidden: false,
        }
    }
}

/// What a new span takes from its parent.
struct Lineage<'py> {
    ids: Ids,
    inherited: Inherited,
    above: Option<Bound<'py, Place>>,
    /// The parent's `SpanContext`, or its place.
    parent: Given,
}

impl<'py> Lineage<'py> {
    fn under(parent: Current<'py>) -> PyResult<Self> {
        let (trace, span, is_parent_remote, mut inherited, above, parent) = match parent {
            Current::None => (new_trace_id(), 0, false, Inherited::ROOT, None, None),
            Current::Own(span) => {
                let above = span.get().place.bind(span.py()).clone();
                let (ids, inherited) = (above.get().inner.ids, above.get().inherited.clone());
                (ids.trace, ids.span, false, inherited, Some(above.clone()), Some(above.into_any()))
            }
            Current::Other(context, above) => {
                let (trace, span) = ids_of(&context)?;
                (
                    trace,
                    span,
                    context.get_item(2)?.is_truthy()?,
                    Inherited::of(&context)?,
                    above,
                    Some(context.into_any()),
                )
            }
        };
        inherited.flags = inherited.flags & Inherited::RANDOM | Inherited::SAMPLED;
        Ok(Self {
            ids: Ids { trace, span: 0, parent: span, is_parent_remote },
            inherited,
            above,
            parent: parent.map(Bound::unbind),
        })
    }

    /// The trail that the W3C propagator found, or else the parent's. A later propagator replaces the parent, and
    /// loses its `tracestate`.
    fn trail(&self, context: &Bound<'py, PyDict>, state: &Inherited) -> PyResult<(String, bool)> {
        let found = context.get_item(&Api::get(context.py())?.trail_key)?;
        let (found, trace) = found.map_or(Ok((String::new(), 0)), |found| found.extract::<(String, u128)>())?;
        if !self.ids.is_parent_remote || self.ids.trace == trace.into() {
            return Ok((found, self.ids.is_parent_remote));
        }
        let own = state.state.as_ref().and_then(|state| backtrail_plugin::find_trail(&state.1));
        Ok(own.map_or((found, false), |own| (own.into(), true)))
    }
}

/// The SDK takes any number for an ID, such as a float from JSON.
pub fn ids_of(context: &Bound<'_, PyTuple>) -> PyResult<(TraceId, u64)> {
    let whole = |place| {
        let id = context.get_item(place)?;
        id.extract::<u128>().or_else(|_| id.call_method0("__int__")?.extract())
    };
    Ok((whole(0)?.into(), whole(1)? as u64))
}

impl Tracer {
    pub fn hub(&self) -> &Hub {
        self.hub.get()
    }

    pub fn origin(&self) -> Arc<Origin> {
        lock(&self.origin).1.clone()
    }

    /// As [`Tracer::origin`], made again if the tracer has a new resource.
    pub fn fresh_origin(&self, py: Python<'_>) -> PyResult<Arc<Origin>> {
        let resource = self.stock.bind(py).getattr(intern!(py, "resource"))?;
        if !lock(&self.origin).0.is(&resource) {
            let fresh = origin_of(self.stock.bind(py))?;
            let _old = std::mem::replace(&mut *lock(&self.origin), fresh);
        }
        Ok(self.origin())
    }

    /// Whether the sampler and the ID generator need not be asked.
    fn is_usual(&self, py: Python<'_>, api: &Api) -> PyResult<bool> {
        let stock = self.stock.bind(py);
        Ok(stock.getattr(intern!(py, "sampler"))?.is(&api.always_on)
            && stock.getattr(intern!(py, "id_generator"))?.is(&self.usual_generator)
            && stock.getattr(intern!(py, "_tracer_config"))?.getattr(intern!(py, "is_enabled"))?.is_truthy()?)
    }

    pub fn start<'py>(tracer: &Bound<'py, Self>, options: &Options) -> PyResult<Object<'py>> {
        let _guard = ExitGuard::new();
        let (py, this) = (tracer.py(), tracer.get());
        let api = Api::get(py)?;
        let context = api.context(py, options.context.as_ref().map(|context| context.bind(py)))?;
        let kind = options.kind.as_ref().unwrap_or(&api.kinds[0]).bind(py);
        let mut lineage = Lineage::under(this.hub().span_in(&context)?)?;
        let (mut attributes, parents_state) =
            (options.attributes.as_ref().map(|all| all.bind(py).clone()), lineage.inherited.clone());
        let mut on_end = None;
        if !options.is_hidden && !this.is_usual(py, api)? {
            let asked = (&this.stock, &options.context, &options.name, kind, &attributes, &options.links);
            let decision = this.hub().span_class.bind(py).call_method1(intern!(py, "_decide"), asked)?;
            if !decision.is_instance_of::<PyTuple>() {
                return Ok(decision);
            }
            let own: Bound<'_, PyTuple>;
            (own, attributes, on_end) = decision.extract()?;
            ((lineage.ids.trace, lineage.ids.span), lineage.inherited) = (ids_of(&own)?, Inherited::of(&own)?);
        }
        let (values, details) = this.containers(py, options, attributes, on_end)?;
        let (name, origin, span_kind) = (values::name(options.name.bind(py)), this.fresh_origin(py)?, api.kind(kind));
        let unix_ns = options.start_time.as_ref().map_or_else(unix_ns, |time| values::nanoseconds(time.bind(py)));

        let above = lineage.above.as_ref().map(|above| &above.get().inner);
        let takes_request =
            above.and_then(|above| above.open_requests_parent()).is_none() && span::takes_request(span_kind, &values);
        let (text, is_parents) = if above.is_none() || takes_request {
            lineage.trail(&context, &parents_state)?
        } else {
            Default::default()
        };
        let is_delivery = takes_request
            && !text.is_empty()
            && backtrail_plugin::delivery::is_shown_by(|key| span::text_of(&values, key));
        let (name, trail) = (&name.to_string_lossy(), Trail { text: &text, is_parents, is_delivery });
        let start = Start { ids: lineage.ids, name, kind: span_kind, unix_ns, origin: &origin, takes_request, trail };
        let has_listeners = !options.is_hidden && this.hub().has_listeners(py)?;
        let place = this.hub().with_outlet(py, |outlet| backtrail_plugin::Place::start(&start, above, outlet))?;

        let content = Content {
            tracer: tracer.clone().unbind(),
            place: Py::new(py, Place::new(place, lineage.inherited))?,
            name: options.name.clone_ref(py),
            kind: span_kind,
            start_ns: unix_ns,
            end_ns: 0,
            values: values.unbind(),
            events: None,
            status: None,
            origin: None,
            details,
        };
        let start_time = options.start_time.as_ref().map(|time| time.clone_ref(py));
        let seed = Seed::new(py, content, kind.clone().unbind(), lineage.parent, start_time);
        let span = this.hub().span_class.bind(py).call1((seed,))?;
        this.announce(span.cast()?, options, &context, has_listeners).inspect_err(|_| {
            // The application never gets this span, so nothing else would end its visit.
            let _ = span.call_method0("end");
        })?;
        Ok(span)
    }

    /// The span's attributes, and its `Details` if it needs the SDK's own containers from the start.
    fn containers<'py>(
        &self,
        py: Python<'py>,
        options: &Options,
        attributes: Option<Object<'py>>,
        on_end: Option<Object<'py>>,
    ) -> PyResult<(Bound<'py, PyDict>, Given)> {
        let values = attributes.as_ref().map_or_else(|| Some(PyDict::new(py)), |all| self.span_limits.clean_all(all));
        let has_links = options.links.as_ref().map_or(Ok(false), |links| links.is_truthy(py))?;
        match values {
            Some(values) if !has_links && options.span_type.is_none() && on_end.is_none() => Ok((values, None)),
            _ => {
                let given = (&self.stock, values, attributes, &options.links, &options.span_type, on_end);
                self.hub().span_class.bind(py).call_method1(intern!(py, "_contain"), given)?.extract()
            }
        }
    }

    /// Tells those who must know of a new span.
    fn announce(
        &self,
        span: &Bound<'_, Span>,
        options: &Options,
        context: &Bound<'_, PyDict>,
        has_listeners: bool,
    ) -> PyResult<()> {
        let (py, hub, place) = (span.py(), self.hub(), &span.get().place);
        if !(options.records_exception && options.sets_status) {
            span.setattr(intern!(py, "_record_exception"), options.records_exception)?;
            span.setattr(intern!(py, "_set_status_on_exception"), options.sets_status)?;
        }
        let inner = &place.get().inner;
        if inner.is_request() {
            Api::get(py)?.set_last_request.call1(py, (span,))?;
            claim_boundary(span, hub)?;
            hub.requests.bind(py).set_item(place, PyWeakrefReference::new(span)?)?;
        } else if !inner.is_child {
            hub.note_stray(py, inner, false)?;
        }
        if has_listeners {
            let dispatcher = self.stock.bind(py).getattr(intern!(py, "span_processor"))?;
            dispatcher.call_method1(intern!(py, "on_start"), (span, &options.context))?;
        }
        if inner.ids.parent == 0 && !inner.is_in_request() && !context.is_empty() {
            hub.processor.call_method1(py, intern!(py, "link_with_starters"), (span, context))?;
        }
        Ok(())
    }
}

/// A resource and a scope that the application has given a span in place of its tracer's.
#[pyclass(frozen)]
pub struct OwnOrigin(pub Arc<Origin>);

#[pymethods]
impl OwnOrigin {
    #[new]
    fn new(span: &Object<'_>) -> PyResult<Self> {
        Ok(Self(origin_of(span)?.1))
    }
}

/// `stock` is the SDK's tracer or span.
fn origin_of(stock: &Object<'_>) -> PyResult<(Py<PyAny>, Arc<Origin>)> {
    let _guard = ExitGuard::new();
    let (arena, resource, scope) = (Bump::new(), stock.getattr("resource")?, stock.getattr("_instrumentation_scope")?);
    let text = |object: &Object<'_>, name: &str| object.getattr(name).map(|text| values::text(&arena, &text));
    let attributes = |object: &Object<'_>| {
        let all = PyDict::new(stock.py());
        if let Ok(given) = object.getattr("attributes")?.cast() {
            all.update(given)?;
        }
        PyResult::Ok(values::attributes(&arena, &all).0)
    };
    let scope = Scope {
        name: text(&scope, "name")?,
        version: text(&scope, "version")?,
        schema_url: text(&scope, "schema_url")?,
        attributes: attributes(&scope)?,
    };
    let origin = Origin::new(attributes(&resource)?, text(&resource, "schema_url")?, scope);
    Ok((resource.unbind(), origin.into()))
}

#[pymethods]
#[allow(clippy::too_many_arguments)]
impl Tracer {
    #[new]
    fn new(
        hub: Py<Hub>,
        stock: Object<'_>,
        usual_generator: Py<PyAny>,
        span_limits: Limits,
        event_limits: Limits,
        most_events: usize,
    ) -> PyResult<Self> {
        let origin = origin_of(&stock)?.into();
        Ok(Self { hub, stock: stock.unbind(), usual_generator, span_limits, event_limits, most_events, origin })
    }

    #[pyo3(signature = (
        name, context=None, kind=None, attributes=None, links=None, start_time=None, record_exception=Truth(true),
        set_status_on_exception=Truth(true), *, _type=None, **_others
    ))]
    fn start_span<'py>(
        tracer: &Bound<'py, Self>,
        name: Py<PyAny>,
        context: Given,
        kind: Given,
        attributes: Given,
        links: Given,
        start_time: Given,
        record_exception: Truth,
        set_status_on_exception: Truth,
        _type: Given,
        _others: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Object<'py>> {
        let given = [context, kind, attributes, links, start_time, _type];
        Self::start(tracer, &Options::new(name, given, record_exception.0, set_status_on_exception.0))
    }

    #[pyo3(signature = (
        name, context=None, kind=None, attributes=None, links=None, start_time=None, record_exception=Truth(true),
        set_status_on_exception=Truth(true), end_on_exit=Truth(true), *, _type=None, **_others
    ))]
    fn start_as_current_span(
        tracer: Py<Self>,
        name: Py<PyAny>,
        context: Given,
        kind: Given,
        attributes: Given,
        links: Given,
        start_time: Given,
        record_exception: Truth,
        set_status_on_exception: Truth,
        end_on_exit: Truth,
        _type: Given,
        _others: Option<&Bound<'_, PyDict>>,
    ) -> Activation {
        let given = [context, kind, attributes, links, start_time, _type];
        Activation::new(
            tracer,
            Options::new(name, given, record_exception.0, set_status_on_exception.0).into(),
            if end_on_exit.0 { OnExit::End } else { OnExit::LeaveOpen },
        )
    }

    /// Starts a span under `context`, and makes that context current with the span and these `values` in it. Returns
    /// the span, and the block that has been entered.
    fn enter<'py>(
        tracer: &Bound<'py, Self>,
        name: Py<PyAny>,
        context: Given,
        kind: Given,
        attributes: Given,
        start_time: Given,
        values: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<(Object<'py>, Activation)> {
        let base = context.as_ref().map(|context| context.bind(tracer.py()).clone());
        let options = Options::new(name, [context, kind, attributes, None, start_time, None], true, true);
        let activation = Activation::new(tracer.clone().unbind(), options.into(), OnExit::EndIfOpen);
        Ok((activation.enter(tracer.py(), base.as_ref(), values)?, activation))
    }

    /// Starts a span that only the agent gets. It ends by `Span._record`.
    fn start_hidden<'py>(
        tracer: &Bound<'py, Self>,
        name: Py<PyAny>,
        context: Given,
        start_time: Given,
    ) -> PyResult<Object<'py>> {
        let options = Options::new(name, [context, None, None, None, start_time, None], true, true);
        Self::start(tracer, &Options { is_hidden: true, ..options })
    }

    fn report_unfit(&self, py: Python<'_>, folder: PathBuf, reason: &str) -> PyResult<()> {
        Ok(backtrail_plugin::report_unfit(&folder, &*self.fresh_origin(py)?, reason)?)
    }

    /// An OTLP request of one span that only carries `stamp`.
    fn note(&self, py: Python<'_>, trace: u128, stamp: &str) -> PyResult<Vec<u8>> {
        Ok(backtrail_plugin::note(&*self.fresh_origin(py)?, trace.into(), stamp))
    }
}

/// Gives the span to the request that its server has taken, unless that has one. The boundary then adds none.
fn claim_boundary(span: &Bound<'_, Span>, hub: &Hub) -> PyResult<()> {
    let (py, inner) = (span.py(), intern!(span.py(), "inner"));
    let Some(request) = open_boundary(py)? else { return Ok(()) };
    if request.getattr(inner)?.is_none() {
        request.setattr(inner, span)?;
        if request.getattr(intern!(py, "called"))?.is_truthy()? {
            hub.processor.call_method1(py, intern!(py, "note_missing"), (span, request.getattr("called")?))?;
        }
    }
    Ok(())
}

/// The open request that the server of this thread or task has taken.
pub fn open_boundary(py: Python<'_>) -> PyResult<Option<Object<'_>>> {
    let request = Api::get(py)?.get_boundary.bind(py).call0()?;
    Ok((!request.is_none() && request.getattr(intern!(py, "is_open"))?.is_truthy()?).then_some(request))
}
