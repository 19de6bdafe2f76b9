//! The `tracing` span that stands for a request, so that `in_current_span()` leads back to it.

use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tracing::{Dispatch, Level, Metadata, Span};
use tracing_core::callsite::DefaultCallsite;
use tracing_core::metadata::Kind;

use crate::{Context, Recorder, TracingLayer, current};

static CALLSITE: DefaultCallsite = DefaultCallsite::new(&METADATA);
static METADATA: Metadata<'static> = tracing_core::metadata! {
    name: "request", target: "backtrail_sdk", level: Level::DEBUG, fields: &[], callsite: &CALLSITE, kind: Kind::SPAN,
};

thread_local! {
    /// Whether [`TracingLayer`] was told of the span that this thread made last.
    static WAS_SEEN: Cell<bool> = const { Cell::new(false) };
}

pub fn is_request(metadata: &Metadata<'_>) -> bool {
    std::ptr::eq(metadata, &METADATA)
}

/// A subscriber does not show a layer that is inside a reload layer, so its recorder keeps a note of it.
pub fn note_layer(recorder: &Recorder) {
    recorder.has_tracing_layer().inspect(|flag| flag.store(true, Relaxed));
}

pub fn note_seen() {
    WAS_SEEN.set(true);
}

/// Call it in the request's visit. Without a [`TracingLayer`] there is no span.
///
/// A filter on another layer hides the span from that layer. No filter can hide it from ours, since tasks would then
/// leave their traces unnoticed.
pub fn begin(has_layer: Option<&AtomicBool>) -> Span {
    let has_layer = has_layer.is_some_and(|flag| flag.load(Relaxed));
    let new = |dispatch: &Dispatch| Span::new_with(&METADATA, &METADATA.fields().value_set(&[]), dispatch);
    tracing::dispatcher::get_default(|dispatch| {
        if !has_layer && !dispatch.is::<TracingLayer>() {
            return Span::none();
        }
        WAS_SEEN.set(false);
        // Each layer's filter notes its answer for the next span.
        dispatch.enabled(&METADATA);
        Some(new(dispatch)).filter(|_| WAS_SEEN.get()).unwrap_or_else(|| new(dispatch))
    })
}

/// The span for code that `span` takes into its trace by hand. Code that is in that trace already needs none.
/// The application's span from outside any trace stays current, since the code may record fields in it.
pub fn for_scope_of(span: &mut crate::Span) -> Span {
    let has_layer = span.visit.as_ref().is_some_and(|visit| visit.shared.has_tracing_layer.load(Relaxed));
    let is_needed = || match current::with_innermost(|context, _| context.trace_id()) {
        around if around.is_zero() => Span::current().is_none(),
        around => around != Context::trace_id(span),
    };
    if !(has_layer && is_needed()) {
        return Span::none();
    }
    span.as_current(|| begin(Some(&true.into())))
}
