//! The `tracing` span that stands for a request of the server layer, so that `in_current_span()` leads back to it.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;

use tracing::{Dispatch, Level, Metadata, Span};
use tracing_core::callsite::DefaultCallsite;
use tracing_core::metadata::Kind;

use crate::{Recorder, TracingLayer};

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
#[cfg_attr(not(feature = "tower"), allow(dead_code))]
pub fn begin(recorder: &Recorder) -> Span {
    let has_layer = recorder.has_tracing_layer().is_some_and(|flag| flag.load(Relaxed));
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
