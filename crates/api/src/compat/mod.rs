//! Other products' query APIs. They always give a trace's latest revision.

mod jaeger;
mod jaeger_v3;
mod model;
mod survey;
mod tempo;
mod viewable;
mod warned;

use axum::Router;

use crate::Api;

pub(crate) fn router() -> Router<Api> {
    Router::new()
        .nest("/jaeger/api", jaeger::router())
        .nest("/jaeger/api/v3", jaeger_v3::router())
        .nest("/tempo", tempo::router())
}
