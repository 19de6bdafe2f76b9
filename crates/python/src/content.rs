//! What a span holds, and how that becomes its record.

use std::cell::Cell;
use std::sync::Arc;

use backtrail_plugin::{Event, Finished, Kind, Link, Origin, Status, remote_flags};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList};

use crate::exit::ExitGuard;
use crate::place::Place;
use crate::tracer::Tracer;
use crate::values::{attributes, nanoseconds, text};

/// None of it leads back to the span, so it is whole even when the collector frees a span that was never ended.
pub struct Content {
    pub tracer: Py<Tracer>,
    pub place: Py<Place>,
    pub name: Py<PyAny>,
    pub kind: Option<Kind>,
    pub start_ns: u64,
    pub end_ns: u64,
    pub values: Py<PyDict>,
    /// Each as in [`EventFields`].
    pub events: Option<Py<PyList>>,
    /// Whether the span's first status is an error, and its message. Any details have the later word.
    pub status: Option<(bool, Option<Arc<str>>)>,
    /// Without one, the span has its tracer's.
    pub origin: Option<Arc<Origin>>,
    /// The `spans.Details` of a span that has needed the SDK's own containers.
    pub details: Option<Py<PyAny>>,
}

type Object<'py> = Bound<'py, PyAny>;
/// The name, the time, the attributes and how many of those were dropped.
type EventFields<'py> = (Object<'py>, Object<'py>, Bound<'py, PyDict>, u32);
/// The two IDs, whether the span is remote, its `tracestate`, and then as for an event.
type LinkFields<'py> = (u128, u64, bool, Object<'py>, Bound<'py, PyDict>, u32);
/// What `Details.fields` gives: the status's code and message, the type, the events, the links and the dropped counts.
type DetailFields<'py> =
    (Option<(u8, Object<'py>)>, Object<'py>, Option<Bound<'py, PyList>>, Bound<'py, PyList>, [u32; 3]);

impl Content {
    pub fn clone_ref(&self, py: Python<'_>) -> Self {
        Self {
            tracer: self.tracer.clone_ref(py),
            place: self.place.clone_ref(py),
            name: self.name.clone_ref(py),
            values: self.values.clone_ref(py),
            events: self.events.as_ref().map(|events| events.clone_ref(py)),
            details: self.details.as_ref().map(|details| details.clone_ref(py)),
            status: self.status.clone(),
            origin: self.origin.clone(),
            ..*self
        }
    }

    /// Records the span and leaves its visit, even if a signal's handler raises meanwhile.
    pub fn record(&self, py: Python<'_>) -> PyResult<()> {
        let _guard = ExitGuard::new();
        let (tracer, place) = (self.tracer.get(), &self.place.get().inner);
        let origin = self.origin.clone().unwrap_or_else(|| tracer.origin());
        let write = || self.with_finished(py, |span| place.record(span, &origin));
        let written = write().or_else(|error| {
            if write().is_ok() {
                return Err(error);
            }
            place.leave_short();
            Ok(())
        });
        written.and(tracer.hub().recorded(py, self.place.bind(py)))
    }

    pub fn with_finished<T>(&self, py: Python<'_>, take: impl FnOnce(&Finished<'_>) -> T) -> PyResult<T> {
        let _guard = ExitGuard::new();
        /// A larger arena is freed after use.
        const MOST_KEPT_BYTES: usize = 64 << 10;
        thread_local!(static ARENA: Cell<Bump> = Cell::default());
        let mut arena = ARENA.try_with(Cell::take).unwrap_or_default();
        let result = self.finished(py, &arena).map(|span| take(&span));
        if arena.allocated_bytes() <= MOST_KEPT_BYTES {
            arena.reset();
            let _ = ARENA.try_with(|kept| kept.set(arena));
        }
        result
    }

    fn finished<'a>(&'a self, py: Python<'_>, arena: &'a Bump) -> PyResult<Finished<'a>> {
        let (place, (own, unwritten)) = (self.place.get(), attributes(arena, self.values.bind(py)));
        let mut span = Finished {
            id: place.inner.ids.span,
            parent: place.inner.ids.parent,
            is_parent_remote: place.inner.ids.is_parent_remote,
            trace_state: place.tracestate(),
            name: text(arena, self.name.bind(py)),
            kind: self.kind,
            start_unix_ns: self.start_ns,
            end_unix_ns: self.end_ns,
            attributes: own,
            status: match &self.status {
                Some((true, message)) => Status::Error(message.as_deref().unwrap_or_default()),
                Some((false, _)) => Status::Ok,
                None => Status::Unset,
            },
            ..Finished::default()
        };
        let mut events = self.events.as_ref().map(|events| events.bind(py).clone());
        if let Some(details) = &self.details {
            let (status, span_type, bounded_events, links, dropped): DetailFields<'_> =
                details.bind(py).call_method0(intern!(py, "fields"))?.extract()?;
            if let Some((code, message)) = status {
                span.status =
                    [Status::Unset, Status::Ok, Status::Error(text(arena, &message))][usize::from(code.min(2))];
            }
            (span.span_type, span.dropped, events) = (text(arena, &span_type), dropped, bounded_events.or(events));
            span.links = each(arena, &links, &mut span.dropped[2], |fields| link(arena, fields));
        }
        if let Some(events) = events {
            span.events = each(arena, &events, &mut span.dropped[1], |fields| event(arena, fields));
        }
        span.dropped[0] += unwritten;
        Ok(span)
    }
}

/// The items that can be written. The others are added to `dropped`.
fn each<'a, T>(
    arena: &'a Bump,
    all: &Bound<'_, PyList>,
    dropped: &mut u32,
    write: impl Fn(&Object<'_>) -> PyResult<T>,
) -> &'a [T] {
    let written = all.iter().filter_map(|item| write(&item).inspect_err(|_| *dropped += 1).ok());
    ArenaVec::from_iter_in(written, arena).into_bump_slice()
}

fn event<'a>(arena: &'a Bump, fields: &Object<'_>) -> PyResult<Event<'a>> {
    let (name, time, own, dropped): EventFields<'_> = fields.extract()?;
    let (attributes, unwritten) = attributes(arena, &own);
    Ok(Event {
        name: text(arena, &name),
        unix_ns: nanoseconds(&time),
        attributes,
        dropped_attributes: dropped + unwritten,
    })
}

fn link<'a>(arena: &'a Bump, fields: &Object<'_>) -> PyResult<(Link<'a>, u32)> {
    let (trace, span, is_remote, state, own, dropped): LinkFields<'_> = fields.extract()?;
    let ((attributes, unwritten), flags) = (attributes(arena, &own), remote_flags(is_remote));
    Ok((Link { trace: trace.into(), span, trace_state: text(arena, &state), flags, attributes }, dropped + unwritten))
}
