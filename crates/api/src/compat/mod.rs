//! Other products' query APIs. They always give a trace's latest revision.

mod census;
mod jaeger;
mod jaeger_v3;
mod model;
mod survey;
mod tempo;
mod tempo_search;
mod tempo_tags;
mod viewable;
mod warned;

use axum::Router;
use axum::routing::get;

use crate::Api;

/// The routes that read by ID.
pub(crate) fn reads() -> Router<Api> {
    Router::new()
        .route("/jaeger/api/traces/{id}", get(jaeger::trace))
        .route("/jaeger/api/v3/traces/{id}", get(jaeger_v3::trace))
        .nest("/tempo", tempo::router())
}

/// The routes that search.
pub(crate) fn searches() -> Router<Api> {
    Router::new()
        .nest("/jaeger/api", jaeger::searches())
        .nest("/jaeger/api/v3", jaeger_v3::searches())
        .nest("/tempo", tempo::searches())
}

/// The attribute that tells a viewer why a trace was kept, where its spans do not show that.
fn class_mark(outline: &backtrail_pack::Outline) -> (&'static str, Option<&'static str>) {
    use backtrail_model::Category::{Cleared, Undecided};
    ("backtrail.class", matches!(outline.class, Undecided | Cleared).then(|| outline.class.name()))
}
