//! Other products' query APIs. They always give a trace's latest revision.

mod tempo;

use axum::Router;

use crate::Api;

pub(crate) fn router() -> Router<Api> {
    Router::new().nest("/tempo", tempo::router())
}
