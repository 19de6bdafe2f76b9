//! The coordinator's one HTTP route of its own: why a trace is not stored yet.

use std::sync::Arc;

use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use backtrail_model::TraceId;
use serde_json::json;
use tokio::sync::oneshot;

use super::driver::{Event, Inbox};

pub(super) fn routes(inbox: Arc<Inbox>) -> Router {
    let explain = async move |Path(id): Path<String>| {
        let error = |status, error: String| (status, Json(json!({ "error": error })));
        let trace = match id.parse::<TraceId>() {
            Ok(trace) => trace,
            Err(bad) => return error(StatusCode::BAD_REQUEST, bad.to_string()),
        };
        let (asker, answer) = oneshot::channel();
        inbox.push(Event::Explain(trace, asker));
        match answer.await {
            Ok(Some(progress)) => (StatusCode::OK, Json(json!(progress))),
            Ok(None) => error(StatusCode::NOT_FOUND, format!("this coordinator is not collecting {trace}")),
            Err(_) => error(StatusCode::SERVICE_UNAVAILABLE, "this coordinator is stopping".into()),
        }
    };
    Router::new().route("/api/v1/collections/{id}", get(explain))
}
