//! The ways a request fails.

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use backtrail_model::{BadTraceId, TraceId};
use serde_json::{Value, json};

use crate::Unavailable;
use crate::params::Params;
use crate::traces::JSON;

const LONGEST_REJECTION: usize = 4096;

/// Middleware that turns axum's own refusals of an API request, which are empty or plain text, into JSON.
pub(crate) async fn in_json(request: Request, next: Next) -> Response {
    let is_api = request.uri().path().starts_with("/api/");
    let response = next.run(request).await;
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == JSON);
    if !is_api || is_json || !response.status().is_client_error() {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let text = to_bytes(body, LONGEST_REJECTION).await.unwrap_or_default();
    let error = if text.is_empty() { head.status.to_string() } else { String::from_utf8_lossy(&text).into() };
    head.headers.remove(header::CONTENT_LENGTH);
    head.headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(JSON));
    Response::from_parts(head, Body::from(json!({"error": error}).to_string()))
}

/// Middleware for the routes that take no parameter, since a filter that is ignored seems to match everything.
pub(crate) async fn without_parameters(params: Params, request: Request, next: Next) -> Result<Response, Failure> {
    params.finish()?;
    Ok(next.run(request).await)
}

#[derive(Debug)]
pub(crate) enum Failure {
    BadRequest(String),
    /// The trace is not stored. `message` says why in words, and `body` in fields.
    Absent {
        message: String,
        body: Value,
    },
    Unavailable(Unavailable),
}

impl Failure {
    pub fn bad(message: impl ToString) -> Self {
        Self::BadRequest(message.to_string())
    }

    pub fn absent(trace: TraceId, state: &str, why: &str, mut body: Value) -> Self {
        body["trace_id"] = json!(trace.to_string());
        body["state"] = json!(state);
        Self::Absent { message: format!("trace not found: {why}"), body }
    }

    pub fn status(&self) -> StatusCode {
        match self {
            Self::BadRequest(_) => StatusCode::BAD_REQUEST,
            Self::Absent { .. } => StatusCode::NOT_FOUND,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    pub fn message(&self) -> &str {
        match self {
            Self::BadRequest(message) | Self::Absent { message, .. } | Self::Unavailable(Unavailable(message)) => {
                message
            }
        }
    }

    pub fn into_body(self) -> Value {
        match self {
            Self::BadRequest(error) => json!({"error": error}),
            Self::Absent { body, .. } => body,
            Self::Unavailable(Unavailable(error)) => json!({"state": "unavailable", "reason": error, "error": error}),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.status(), Json(self.into_body())).into_response()
    }
}

impl From<Unavailable> for Failure {
    fn from(error: Unavailable) -> Self {
        Self::Unavailable(error)
    }
}

impl From<BadTraceId> for Failure {
    fn from(error: BadTraceId) -> Self {
        Self::bad(error)
    }
}
