//! Layers for servers and clients that speak `http` types: axum, hyper and tonic.
//!
//! ```
//! use axum::{Router, routing::get};
//! use backtrail_sdk::{Recorder, tower::ServerLayer};
//!
//! # let recorder = Recorder::default();
//! let app: Router = Router::new().route("/quote", get(async || "12.50")).layer(ServerLayer::new(recorder));
//! ```

mod client;
mod exchange;
mod server;

pub use client::{Client, ClientFuture, ClientLayer};
pub use exchange::TracedBody;
pub use server::{Server, ServerFuture, ServerLayer};

use http::HeaderName;

static TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
static TRACESTATE: HeaderName = HeaderName::from_static("tracestate");
static REPLY_TRAIL: HeaderName = HeaderName::from_static(crate::REPLY_HEADER);
