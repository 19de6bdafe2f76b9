//! The `tracing` span that stands for a request of the server layer, so that `in_current_span()` leads back to it.

use std::cell::Cell;

use tracing::{Dispatch, Level, Metadata, Span};
use tracing_core::callsite::DefaultCallsite;
use tracing_core::metadata::Kind;

use crate::TracingLayer;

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

pub fn note_seen() {
    WAS_SEEN.set(true);
}

/// Call it in the request's visit. Without a [`TracingLayer`] there is no span.
///
/// A filter on another layer hides the span from that layer. No filter can hide it from ours, since tasks would then
/// leave their traces unnoticed.
#[cfg_attr(not(feature = "tower"), allow(dead_code))]
pub fn begin() -> Span {
    let new = |dispatch: &Dispatch| Span::new_with(&METADATA, &METADATA.fields().value_set(&[]), dispatch);
    tracing::dispatcher::get_default(|dispatch| {
        if !dispatch.is::<TracingLayer>() {
            return Span::none();
        }
        WAS_SEEN.set(false);
        // Each layer's filter notes its answer for the next span.
        dispatch.enabled(&METADATA);
        Some(new(dispatch)).filter(|_| WAS_SEEN.get()).unwrap_or_else(|| new(dispatch))
    })
}
