//! Recording the spans and events of the `tracing` crate.

use std::cell::Cell;
use std::fmt::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::thread;

use backtrail_model::{TraceId, delivery};
use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;

use crate::current::Late;
use crate::fields::Fields;
use crate::w3c::Traceparent;
use crate::{Inbound, Kind, Link, Recorder, Span, Value, current, request_span, with_current};

/// Records `tracing` spans inside a visit as its spans, and events as theirs.
///
/// A span outside any visit begins one if its `otel.kind` is `server` or `consumer`, continuing the trace in its
/// `traceparent` and `tracestate` fields if it has them. So does a consumer's span with a `traceparent` inside a visit.
/// `otel.name`, `otel.status_code` and
/// `otel.status_description` are understood too, and an event of level ERROR fails the `tracing` span around it.
///
/// ```
/// use tracing_subscriber::prelude::*;
///
/// # let recorder = backtrail_sdk::Recorder::default();
/// tracing_subscriber::registry().with(backtrail_sdk::TracingLayer::new(recorder)).init();
/// ```
#[derive(Clone, Debug)]
pub struct TracingLayer {
    recorder: Recorder,
    max_level: Level,
    all_roots: bool,
}

/// The work in which a new span lies.
#[derive(Clone, Copy, PartialEq)]
enum Around {
    Nothing,
    /// An open visit of this trace.
    Visit(TraceId),
    /// A task that began in a visit, and has no recorded span.
    Task,
}

impl TracingLayer {
    pub fn new(recorder: Recorder) -> Self {
        request_span::note_layer(&recorder);
        Self { recorder, max_level: Level::INFO, all_roots: false }
    }

    /// The most verbose level recorded; INFO by default. Below that, libraries have spans that last as long as a
    /// connection, and such a span would keep open the visit that happened to make the connection.
    pub fn max_level(self, max_level: Level) -> Self {
        Self { max_level, ..self }
    }

    /// Makes every span outside a visit begin one, whatever its `otel.kind`.
    pub fn all_roots(self) -> Self {
        Self { all_roots: true, ..self }
    }

    /// Begins a span under the work around it, unless its fields make it a new request.
    fn begin(&self, attributes: &Attributes<'_>, around: Around, under: impl FnOnce() -> Span) -> Span {
        if attributes.fields().field("otel.kind").is_none() && (around != Around::Nothing || !self.all_roots) {
            return under();
        }
        Scratch::with(|scratch| {
            let (mut kind, [traceparent, tracestate]) = (None, &mut scratch.kept);
            let mut is_delivery = false;
            let note = |name: &str, value: Value<'_>| match (name, value) {
                ("otel.kind", Value::Text(text)) => kind = kind_of(text),
                ("traceparent", Value::Text(text)) => traceparent.push_str(text),
                ("tracestate", Value::Text(text)) => tracestate.push_str(text),
                (_, Value::Text(text)) if delivery::USER_AGENT_KEYS.contains(&name) => {
                    is_delivery |= delivery::is_queue(text.as_bytes())
                }
                _ => is_delivery |= delivery::KEYS.contains(&name),
            };
            attributes.record(&mut Values(&mut scratch.text, note));
            let (name, mut inbound) = (attributes.metadata().name(), Inbound::new(traceparent, tracestate));
            inbound.is_delivery = is_delivery;
            let sent = Traceparent::parse(traceparent.as_bytes()).map(|parent| parent.trace);
            match kind {
                Some(Kind::Consumer) if around == Around::Nothing || sent.is_some() => {
                    self.recorder.visit(name, inbound.consumer())
                }
                Some(Kind::Consumer) => {
                    let mut span = under();
                    span.make_entry();
                    span
                }
                Some(Kind::Server) if !matches!(around, Around::Visit(trace) if sent.is_none_or(|sent| sent == trace)) => {
                    self.recorder.visit(name, inbound)
                }
                _ if around == Around::Nothing && self.all_roots => self.recorder.visit(name, inbound),
                _ => under(),
            }
        })
    }
}

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for TracingLayer {
    fn on_new_span(&self, attributes: &Attributes<'_>, id: &Id, registry: Context<'_, S>) {
        let name = attributes.metadata().name();
        let is_request = request_span::is_request(attributes.metadata());
        if is_request
            && let Some(hidden) = request_span::note_seen()
            && let Some(data) = registry.span(id)
        {
            data.extensions_mut().replace::<tracing::Span>(hidden);
        }
        if is_request || *attributes.metadata().level() > self.max_level {
            // The span may be taken to a task, where nothing else leads back to its visit.
            let late =
                current::with_innermost(|context, _| Inbound::after(context)).filter(|_| attributes.is_contextual());
            if let Some((late, data)) = late.zip(registry.span(id)) {
                data.extensions_mut().replace::<Inbound<'static>>(late);
            }
            return;
        }
        let under_open = || match attributes.parent() {
            Some(parent) => edit_nearest(&registry, parent, |parent| parent.span(name)),
            None => current::child(name),
        };
        let open = match attributes.parent() {
            Some(parent) => edit_nearest(&registry, parent, |parent| parent.trace_id()),
            None if attributes.is_contextual() => current::with_innermost(|context, _| context.trace_id()),
            None => TraceId::default(),
        };
        let mut span = match open.is_zero().then(|| late_work(&registry, id)) {
            None => self.begin(attributes, Around::Visit(open), under_open),
            Some(Some((_, late))) => self.begin(attributes, Around::Task, || self.recorder.visit(name, late)),
            Some(None) => self.begin(attributes, Around::Nothing, Span::default),
        };
        if let Some(data) = registry.span(id).filter(|_| span.is_recording()) {
            set_fields(&mut span, |visitor| attributes.record(visitor));
            data.extensions_mut().replace(span);
        }
    }

    fn on_record(&self, id: &Id, values: &Record<'_>, registry: Context<'_, S>) {
        // A value is formatted outside the span's lock, since its `Debug` may log an event in that span.
        if edit(&registry, id, |_| ()).is_some() {
            let set = |name: &str, value: Value<'_>| _ = edit(&registry, id, |span| set_field(span, name, value));
            Scratch::with(|scratch| values.record(&mut Values(&mut scratch.text, set)));
        } else if let Some(hidden) =
            registry.span(id).and_then(|data| data.extensions().get::<tracing::Span>().cloned())
        {
            hidden.with_subscriber(|(id, dispatch)| dispatch.record(id, values));
        }
    }

    fn on_follows_from(&self, id: &Id, follows: &Id, registry: Context<'_, S>) {
        if let Some((trace, span)) = edit(&registry, follows, |earlier| (earlier.trace_id(), earlier.span_id())) {
            edit(&registry, id, |later| _ = later.link(Link { trace, span, ..Link::default() }));
        }
    }

    fn on_event(&self, event: &Event<'_>, registry: Context<'_, S>) {
        let metadata = event.metadata();
        let (recording, entered) = current::with_innermost(|context, id| (context.is_recording(), id));
        if *metadata.level() > self.max_level {
            return;
        }
        let has_place = match event.parent() {
            Some(parent) => edit_nearest(&registry, parent, |_| true),
            None => recording && event.is_contextual(),
        };
        // In a task that has no recorded span, the event is late work under the name of the task's span.
        let late = (!has_place).then(|| late_work(&registry, &registry.event_span(event)?.id())).flatten();
        if !has_place && late.is_none() {
            return;
        }
        Scratch::with(|scratch| {
            let Scratch { text, kept: [message, error], attributes } = scratch;
            let note = |name: &str, value: Value<'_>| match (name, value) {
                ("message", Value::Text(text)) => message.push_str(text),
                _ => {
                    if let ("error", Value::Text(text)) = (name, value) {
                        error.push_str(text);
                    }
                    attributes.attribute(name, value);
                }
            };
            event.record(&mut Values(text, note));
            attributes.attribute("level", metadata.level().as_str().into());
            attributes.attribute("target", metadata.target().into());
            let name = [message, error].into_iter().find(|text| !text.is_empty()).map_or(metadata.name(), |text| text);
            let add = |span: &mut Span| {
                span.encoded_event(name, attributes);
                if *metadata.level() == Level::ERROR {
                    span.fail_unless_failed(name);
                }
            };
            if let Some((task, late)) = late {
                return add(&mut self.recorder.visit(task, late));
            }
            match event.parent().cloned().or(entered.map(Id::from_u64)) {
                Some(id) => edit_nearest(&registry, &id, add),
                // A logged error may have been handled: the response decides whether a server's own span failed.
                None => with_current(|span| match span.is_editable() {
                    true => span.encoded_event(name, attributes),
                    // A task that was given a context has no span of its own.
                    false => span.span("event").encoded_event(name, attributes),
                }),
            }
        });
    }

    fn on_enter(&self, id: &Id, registry: Context<'_, S>) {
        if let Some(context) = edit(&registry, id, |span| span.context()) {
            return current::enter(id.into_u64(), context, None);
        }
        // A span that is not recorded stands for its nearest ancestor that is, unless a nearer span is current already.
        let context = edit_nearest(&registry, id, |span| span.context());
        let trace = current::with_innermost(|current, _| current.trace_id());
        if context.is_recording() && trace != context.trace_id() {
            current::enter(id.into_u64(), context, None);
        } else if !context.is_recording()
            && let Some((task, inbound)) = late_work(&registry, id)
            && inbound.trace != trace
        {
            let late = Late { recorder: self.recorder.clone(), task, inbound };
            current::enter(id.into_u64(), context, Some(Box::new(late)));
        }
    }

    fn on_exit(&self, id: &Id, registry: Context<'_, S>) {
        // A span that closes as the panic unwinds fails then. One that is shared may be a consumer's that survives the panic.
        if thread::panicking() {
            let note = |span: &mut Span| match span.is_entry() {
                true => span.attribute("backtrail.panicked", true).abort(),
                false => span.fail_unless_failed("panicked"),
            };
            let fail = || edit(&registry, id, note);
            // The panic may have poisoned the span's lock, and a second one here would abort the process.
            let _ = panic::catch_unwind(AssertUnwindSafe(fail));
        }
        current::exit(id.into_u64());
    }

    // There is no `on_close`: the registry then drops the span's extensions, which ends it.
}

fn edit<S, T>(registry: &Context<'_, S>, id: &Id, edit: impl FnOnce(&mut Span) -> T) -> Option<T>
where
    S: Subscriber + for<'a> LookupSpan<'a>,
{
    registry.span(id)?.extensions_mut().get_mut().map(edit)
}

/// Edits the span, or if it is not recorded, its nearest ancestor that is. No span outside a request of the server layer
/// is an ancestor of one inside it.
fn edit_nearest<S, T: Default>(registry: &Context<'_, S>, id: &Id, mut edit: impl FnMut(&mut Span) -> T) -> T
where
    S: Subscriber + for<'a> LookupSpan<'a>,
{
    let scope = registry.span_scope(id).into_iter().flatten();
    let mut ancestors = scope.take_while(|data| !request_span::is_request(data.metadata()));
    ancestors.find_map(|data| data.extensions_mut().get_mut().map(&mut edit)).unwrap_or_default()
}

/// The name of the nearest span that was made in a visit but is not recorded, and how work under it joins the trace.
fn late_work<S>(registry: &Context<'_, S>, id: &Id) -> Option<(&'static str, Inbound<'static>)>
where
    S: Subscriber + for<'a> LookupSpan<'a>,
{
    registry.span_scope(id)?.find_map(|data| Some((data.name(), *data.extensions().get::<Inbound<'static>>()?)))
}

fn set_fields(span: &mut Span, record: impl FnOnce(&mut dyn Visit)) {
    // Inlined, it knows the value's type.
    Scratch::with(|scratch| {
        record(&mut Values(
            &mut scratch.text,
            #[inline(always)]
            |name: &str, value: Value<'_>| set_field(span, name, value),
        ));
    });
}

#[inline(always)]
fn set_field(span: &mut Span, name: &str, value: Value<'_>) {
    match (name, value) {
        ("otel.name", Value::Text(name)) => _ = span.set_name(name),
        ("otel.kind", Value::Text(kind)) => _ = span.set_kind(kind_of(kind).unwrap_or(Kind::Internal)),
        ("otel.status_description" | "otel.status_message", Value::Text(message)) => _ = span.fail(message),
        ("otel.status_code", Value::Text(code)) if code.eq_ignore_ascii_case("ok") => _ = span.succeed(),
        ("otel.status_code", Value::Text(code)) if code.eq_ignore_ascii_case("error") => span.fail_unless_failed(""),
        ("traceparent" | "tracestate", _) => {}
        _ => _ = span.attribute(name, value),
    }
}

fn kind_of(text: &str) -> Option<Kind> {
    let kinds = [
        ("server", Kind::Server),
        ("client", Kind::Client),
        ("producer", Kind::Producer),
        ("consumer", Kind::Consumer),
    ];
    kinds.into_iter().find(|(name, _)| name.eq_ignore_ascii_case(text)).map(|(_, kind)| kind)
}

/// A thread's room for formatting fields.
#[derive(Default)]
struct Scratch {
    text: String,
    kept: [String; 2],
    attributes: Fields,
}

impl Scratch {
    /// It is taken out while in use, since a field's `Debug` may itself log.
    fn with<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        thread_local! {
            static SCRATCH: Cell<Option<Box<Scratch>>> = const { Cell::new(None) };
        }
        let mut scratch = SCRATCH.try_with(Cell::take).ok().flatten().unwrap_or_default();
        let done = work(&mut scratch);
        scratch.kept.iter_mut().for_each(String::clear);
        scratch.attributes.clear();
        let _ = SCRATCH.try_with(|spare| spare.set(Some(scratch)));
        done
    }
}

/// Hands each field to a function as an attribute, formatting it in the string where it must.
struct Values<'a, F>(&'a mut String, F);

impl<F: FnMut(&str, Value<'_>)> Visit for Values<'_, F> {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.0.clear();
        let _ = write!(self.0, "{value:?}");
        self.1(field.name(), Value::Text(self.0));
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.1(field.name(), value.into());
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        self.1(field.name(), value.into());
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        match i64::try_from(value) {
            Ok(value) => self.record_i64(field, value),
            Err(_) => self.record_debug(field, &value),
        }
    }

    fn record_f64(&mut self, field: &Field, value: f64) {
        self.1(field.name(), value.into());
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        self.1(field.name(), value.into());
    }

    fn record_bytes(&mut self, field: &Field, value: &[u8]) {
        self.1(field.name(), value.into());
    }
}
