//! The ways a request fails.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use backtrail_model::{BadTraceId, TraceId};
use backtrail_pack::PackError;
use serde_json::{Value, json};

use crate::Unavailable;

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

impl From<PackError> for Unavailable {
    fn from(error: PackError) -> Self {
        Self(error.to_string())
    }
}
