//! The span of one HTTP or gRPC exchange, on either side, from the request to the end of the response's body.
//! Names and statuses follow OpenTelemetry's semantic conventions.

use std::fmt::{Display, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use arrayvec::ArrayString;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response};
use http_body::{Body, Frame, SizeHint};
use pin_project_lite::pin_project;

use crate::Span;

static GRPC_STATUS: HeaderName = HeaderName::from_static("grpc-status");

/// Each gRPC status, and whether it is the server's fault.
const GRPC_CODES: [(&str, bool); 17] = [
    ("OK", false),
    ("CANCELLED", false),
    ("UNKNOWN", true),
    ("INVALID_ARGUMENT", false),
    ("DEADLINE_EXCEEDED", true),
    ("NOT_FOUND", false),
    ("ALREADY_EXISTS", false),
    ("PERMISSION_DENIED", false),
    ("RESOURCE_EXHAUSTED", false),
    ("FAILED_PRECONDITION", false),
    ("ABORTED", false),
    ("OUT_OF_RANGE", false),
    ("UNIMPLEMENTED", true),
    ("INTERNAL", true),
    ("UNAVAILABLE", true),
    ("DATA_LOSS", true),
    ("UNAUTHENTICATED", false),
];

/// Text on the stack, which takes as much as fits.
#[derive(Default)]
pub struct Short(ArrayString<256>);

impl Short {
    /// Returning the text would copy all its room.
    #[inline(always)]
    pub fn with<T, const N: usize>(parts: [&str; N], work: impl FnOnce(&str) -> T) -> T {
        let mut text = Self::default();
        for part in parts {
            text.push(part);
        }
        work(text.as_str())
    }

    #[inline]
    fn push(&mut self, text: &str) {
        self.0.push_str(&text[..text.floor_char_boundary(self.0.remaining_capacity())]);
    }

    #[inline]
    fn as_str(&self) -> &str {
        &self.0
    }
}

impl Write for Short {
    fn write_str(&mut self, text: &str) -> std::fmt::Result {
        self.push(text);
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Server,
    Client,
}

/// Dropped before a response has come, it marks its span as cancelled.
pub struct Exchange {
    pub span: Span,
    side: Side,
    grpc: bool,
}

impl Exchange {
    /// `begin` makes the span, given its name. That has the `target`, a server's route or a client's peer service,
    /// and never a raw HTTP path, of which there may be millions.
    #[inline]
    pub fn new<B>(
        side: Side,
        request: &Request<B>,
        content_type: Option<&HeaderValue>,
        target: Option<&str>,
        begin: impl FnOnce(&str) -> Span,
    ) -> Self {
        let (method, path) = (request.method().as_str(), request.uri().path());
        let grpc = content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"));
        let known =
            matches!(method, "GET" | "POST" | "PUT" | "DELETE" | "HEAD" | "OPTIONS" | "PATCH" | "CONNECT" | "TRACE");
        let label = if known { method } else { "HTTP" };
        let mut span = match target {
            _ if grpc => begin(path.trim_start_matches('/')),
            Some(target) => Short::with([label, " ", target], begin),
            None => begin(label),
        };
        if grpc {
            let (service, method) = path.trim_start_matches('/').split_once('/').unwrap_or_default();
            span.attribute("rpc.system", "grpc").attribute("rpc.service", service).attribute("rpc.method", method);
        } else {
            // The query is left out, since it often holds secrets.
            span.attribute("http.request.method", method).attribute("url.path", path);
            if let (Side::Server, Some(route)) = (side, target) {
                span.attribute("http.route", route);
            }
        }
        Self { span, side, grpc }
    }

    /// Ends the span with an error in place of a response.
    #[cold]
    pub fn fail(&mut self, error: &dyn Display) {
        fail(&mut self.span, error);
    }

    /// Hands the span over to the response's body.
    #[inline]
    pub fn respond<B: Body>(&mut self, response: Response<B>) -> Response<TracedBody<B>> {
        let (mut span, status) = (std::mem::take(&mut self.span), response.status());
        span.attribute("http.response.status_code", status.as_u16());
        if status.is_server_error() || (self.side == Side::Client && status.is_client_error()) {
            span.fail_unless_failed(status.canonical_reason().unwrap_or("HTTP error"));
        }
        if self.grpc {
            note_grpc_status(&mut span, self.side, response.headers());
        }
        if response.body().is_end_stream() {
            span = Span::default();
        }
        response.map(|body| TracedBody { body, span, side: self.side })
    }
}

impl Drop for Exchange {
    #[inline]
    fn drop(&mut self) {
        if self.span.is_recording() && !std::thread::panicking() {
            self.span.fail_unless_failed("cancelled");
        }
    }
}

fn fail(span: &mut Span, error: &dyn Display) {
    let mut message = Short::default();
    let _ = write!(message, "{error}");
    std::mem::take(span).fail_unless_failed(message.as_str());
}

fn note_grpc_status(span: &mut Span, side: Side, headers: &HeaderMap) {
    let Some(code) = headers.get(&GRPC_STATUS).and_then(|code| code.to_str().ok()?.parse::<usize>().ok()) else {
        return;
    };
    span.attribute("rpc.grpc.status_code", code);
    let (name, servers_fault) = GRPC_CODES.get(code).copied().unwrap_or(("UNKNOWN", true));
    if servers_fault || (side == Side::Client && code != 0) {
        span.fail_unless_failed(name);
    }
}

pin_project! {
    /// A response's body. The exchange's span ends when the body does, or when it is dropped.
    pub struct TracedBody<B> {
        #[pin]
        body: B,
        span: Span,
        side: Side,
    }
}

impl<B: Default> Default for TracedBody<B> {
    fn default() -> Self {
        Self { body: B::default(), span: Span::default(), side: Side::Server }
    }
}

impl<B: Body<Error: Display>> Body for TracedBody<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let mut this = self.project();
        let frame = ready!(this.span.in_scope(|| this.body.as_mut().poll_frame(task)));
        let ended = match &frame {
            Some(Ok(frame)) => {
                let trailers =
                    frame.trailers_ref().inspect(|trailers| note_grpc_status(this.span, *this.side, trailers));
                trailers.is_some() || this.body.is_end_stream()
            }
            Some(Err(error)) => {
                fail(this.span, error);
                true
            }
            None => true,
        };
        if ended {
            *this.span = Span::default();
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
