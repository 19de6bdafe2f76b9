//! The span of one HTTP or gRPC exchange, on either side, from the request to the end of the response's body.
//! Names and statuses follow OpenTelemetry's semantic conventions.

use std::fmt::{Display, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use arrayvec::ArrayString;
use backtrail_model::ending::{ENDED_BY_KEY, EndedBy};
use backtrail_model::grpc;
use backtrail_model::record::CANCELLED_KEY;
use bytes::Buf;
use http::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode};
use http_body::{Body, Frame, SizeHint};
use pin_project_lite::pin_project;

use super::{connection, runtime};
use crate::stalls::Progress;
use crate::{Class, Span};

static GRPC_STATUS: HeaderName = HeaderName::from_static("grpc-status");

/// The conventions' value for a method or an error type that is not known.
pub const OTHER: &str = "_OTHER";
const GRPC_UNKNOWN: u16 = 2;
/// A response that is still being sent this long after its first part is a download.
const DOWNLOAD_AGE: Duration = Duration::from_secs(1);
/// So is one that goes on past this. A client that pauses can stop it from being polled only after more.
const DOWNLOAD_BYTES: u64 = 128 << 10;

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

/// Dropped before a response has come, it records who was seen to end it.
pub struct Exchange {
    pub span: Span,
    /// On a server, the span that stands for it in `tracing`.
    pub scope: tracing::Span,
    side: Side,
    pub grpc: bool,
    is_head: bool,
    is_connect: bool,
    /// It stays set after a panic that an outer layer has caught.
    pub is_in_handler: bool,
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
        let known = matches!(
            method,
            "GET" | "POST" | "PUT" | "DELETE" | "HEAD" | "OPTIONS" | "PATCH" | "CONNECT" | "TRACE" | "QUERY"
        );
        let label = if known { method } else { "HTTP" };
        let mut span = match target {
            _ if grpc => begin(path.trim_start_matches('/')),
            Some(target) => Short::with([label, " ", target], begin),
            None => begin(label),
        };
        if grpc {
            span.attribute("rpc.system.name", "grpc").attribute("rpc.method", path.trim_start_matches('/'));
        } else {
            span.attribute("http.request.method", if known { method } else { OTHER });
            if !known {
                span.attribute("http.request.method_original", method);
            }
            // The query is left out, since it often holds secrets.
            span.attribute("url.path", path);
            if let (Side::Server, Some(route)) = (side, target) {
                span.attribute("http.route", route);
            }
        }
        let (is_head, is_connect) = (request.method() == Method::HEAD, request.method() == Method::CONNECT);
        Self { span, scope: tracing::Span::none(), side, grpc, is_head, is_connect, is_in_handler: false }
    }

    /// Ends the span with an error in place of a response.
    #[cold]
    pub fn fail(&mut self, error_type: &str, error: &dyn Display) {
        fail(&mut self.span, error_type, error);
    }

    /// Hands the span over to the response's body.
    #[inline]
    pub fn respond<B: Body>(&mut self, response: Response<B>) -> Response<TracedBody<B>> {
        let (mut span, status) = (std::mem::take(&mut self.span), response.status());
        if !self.grpc || status != StatusCode::OK {
            span.attribute("http.response.status_code", status.as_u16());
        }
        if status.is_server_error() || (self.side == Side::Client && status.is_client_error()) {
            fail_as(&mut span, status.as_str(), status.canonical_reason().unwrap_or("HTTP error"));
        }
        if self.grpc {
            note_grpc_status(&mut span, self.side, response.headers());
        }
        let is_served = self.side == Side::Server && span.is_top();
        let is_empty = response.body().is_end_stream();
        if is_served && self.may_be_refused(status, response.headers(), is_empty) {
            span.abort();
        }
        if is_empty {
            span = Span::default();
        }
        let unannounced = is_served.then_some(status);
        // A client's transport reports a short body by itself.
        let has_body = is_served && !is_empty && self.takes_body(status);
        let promised_bytes = has_body.then(|| promised_bytes(&response)).flatten();
        let is_midway = has_body
            && has_doubtful_framing(response.headers(), promised_bytes)
            && response.body().size_hint().exact() != Some(0);
        response.map(|body| TracedBody {
            body,
            span,
            scope: std::mem::replace(&mut self.scope, tracing::Span::none()),
            side: self.side,
            unannounced,
            first_sent: None,
            sent_bytes: 0,
            promised_bytes: promised_bytes.unwrap_or(0),
            is_midway,
            progress: None,
        })
    }

    /// Whether a server may refuse a head that has no body. One that refuses any other drops its body unread.
    fn may_be_refused(&self, status: StatusCode, headers: &HeaderMap, is_empty: bool) -> bool {
        let is_interim = status.is_informational() && status != StatusCode::SWITCHING_PROTOCOLS;
        let has_both = is_empty && headers.contains_key(TRANSFER_ENCODING) && headers.contains_key(CONTENT_LENGTH);
        // Where no body may follow, hyper leaves out `Transfer-Encoding`, unless it has written a HEAD's length first.
        let has_length_first =
            || headers.keys().take_while(|&name| name != TRANSFER_ENCODING).any(|name| name == CONTENT_LENGTH);
        is_interim || has_both && (self.takes_body(status) || self.is_head && has_length_first())
    }

    fn takes_body(&self, status: StatusCode) -> bool {
        let is_tunnel = self.is_connect && status.is_success();
        !(self.is_head || is_tunnel || matches!(status.as_u16(), 100..200 | 204 | 304))
    }
}

impl Drop for Exchange {
    #[inline]
    fn drop(&mut self) {
        if self.span.is_recording() {
            self.cancel();
        }
    }
}

impl Exchange {
    /// Hedges and timeouts cancel calls on purpose. A user who gave up at the entry has still waited too long.
    #[cold]
    fn cancel(&mut self) {
        if self.is_in_handler || std::thread::panicking() {
            fail_as(&mut self.span, "panic", "panicked");
        } else if self.side == Side::Client || note_early_end(&mut self.span) == EndedBy::Client {
            self.span.attribute(CANCELLED_KEY, true).fire_at_entry(Class::Slow, "cancelled");
        }
    }
}

/// For a server's span whose request or body is being dropped before its end.
#[cold]
fn note_early_end(span: &mut Span) -> EndedBy {
    if connection::has_client_left() {
        span.attribute(ENDED_BY_KEY, EndedBy::Client.name());
        EndedBy::Client
    } else if runtime::is_stopping() {
        span.attribute(ENDED_BY_KEY, EndedBy::Server.name());
        fail_as(span, "shutdown", "the server stopped before the end of its response");
        EndedBy::Server
    } else {
        span.abort();
        EndedBy::Unknown
    }
}

/// Whether the head can explain why its body is dropped unread. Under a sound head, an outer layer has replaced it.
/// `Transfer-Encoding` counts alone, since an outer layer may yet add a length.
fn has_doubtful_framing(headers: &HeaderMap, promised_bytes: Option<u64>) -> bool {
    let sound_lengths = usize::from(promised_bytes.is_some());
    headers.contains_key(TRANSFER_ENCODING) || headers.get_all(CONTENT_LENGTH).iter().count() != sound_lengths
}

/// Runs `work` under the span. One that records nothing must not hide the span of an outer layer.
#[inline(always)]
pub fn within<T>(span: &mut Span, work: impl FnOnce() -> T) -> T {
    if span.is_recording() { span.as_current(work) } else { work() }
}

fn promised_bytes<B>(response: &Response<B>) -> Option<u64> {
    response.headers().get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

/// This span tells the agent that the request has not hung. The SDK itself then watches a response that owes bytes.
fn announce(span: &Span, status: StatusCode, promised_bytes: u64) -> Option<Arc<Progress>> {
    span.visit.iter().for_each(|visit| visit.set_unanswered(false));
    span.span("http send").attribute("http.response.status_code", status.as_u16());
    (promised_bytes > 0).then(|| span.watch_progress()).flatten()
}

/// Ends the span with an error.
fn fail(span: &mut Span, error_type: &str, error: &dyn Display) {
    let mut message = Short::default();
    let _ = write!(message, "{error}");
    fail_as(&mut std::mem::take(span), error_type, message.as_str());
}

/// Keeps a message and a type that the handler has set, since they say more.
#[cold]
fn fail_as(span: &mut Span, error_type: &str, message: &str) {
    if !span.has_attribute("error.type") {
        span.attribute("error.type", error_type);
    }
    span.fail_unless_failed(message);
}

fn note_grpc_status(span: &mut Span, side: Side, headers: &HeaderMap) {
    let Some(code) = headers.get(&GRPC_STATUS).and_then(|code| code.to_str().ok()?.parse().ok()) else { return };
    let (code, name) = grpc::code_name(code).map_or((GRPC_UNKNOWN, "UNKNOWN"), |name| (code, name));
    span.attribute("rpc.response.status_code", name);
    if grpc::blames_server(code) || (side == Side::Client && code != 0) {
        fail_as(span, name, name);
    }
}

pin_project! {
    /// A response's body. The exchange's span ends when the body does, or when it is dropped.
    pub struct TracedBody<B> {
        #[pin]
        body: B,
        span: Span,
        scope: tracing::Span,
        side: Side,
        // A server's status, until the body shows itself to be a stream or a download.
        unannounced: Option<StatusCode>,
        first_sent: Option<Instant>,
        sent_bytes: u64,
        // By a server's `Content-Length`.
        promised_bytes: u64,
        // It has more to give, and either has been polled or has a head that a server may refuse.
        is_midway: bool,
        progress: Option<Arc<Progress>>,
    }

    impl<B> PinnedDrop for TracedBody<B> {
        fn drop(this: Pin<&mut Self>) {
            // A server does not poll a body again once it has its length.
            let is_whole = (1..=this.sent_bytes).contains(&this.promised_bytes);
            let is_open = this.span.is_recording() && this.side == Side::Server && !is_whole;
            if is_open && (this.is_midway || this.sent_bytes == 0 && runtime::is_stopping()) {
                note_early_end(this.project().span);
            }
        }
    }
}

impl<B: Default> Default for TracedBody<B> {
    fn default() -> Self {
        Self {
            body: B::default(),
            span: Span::default(),
            scope: tracing::Span::none(),
            side: Side::Server,
            unannounced: None,
            first_sent: None,
            sent_bytes: 0,
            promised_bytes: 0,
            is_midway: false,
            progress: None,
        }
    }
}

impl<B: Body<Error: Display>> Body for TracedBody<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let mut this = self.project();
        let polled = within(this.span, || this.scope.in_scope(|| this.body.as_mut().poll_frame(task)));
        *this.is_midway = this.body.size_hint().exact() != Some(0);
        let Poll::Ready(frame) = polled else {
            // A body of no fixed length that waits is a stream.
            if let Some(status) = this.unannounced.take_if(|_| this.body.size_hint().exact().is_none()) {
                *this.progress = announce(this.span, status, *this.promised_bytes);
            }
            return Poll::Pending;
        };
        let ended = match &frame {
            Some(Ok(frame)) => {
                *this.sent_bytes += frame.data_ref().map_or(0, Buf::remaining) as u64;
                let trailers =
                    frame.trailers_ref().inspect(|trailers| note_grpc_status(this.span, *this.side, trailers));
                trailers.is_some() || this.body.is_end_stream()
            }
            Some(Err(error)) => {
                fail(this.span, OTHER, error);
                true
            }
            None => true,
        };
        if ended {
            if this.sent_bytes < this.promised_bytes {
                fail(this.span, OTHER, &"the body is shorter than its Content-Length");
            }
            (*this.span, *this.progress) = (Span::default(), None);
        } else if let Some(status) = this.unannounced.take_if(|_| {
            *this.sent_bytes >= DOWNLOAD_BYTES
                || this.first_sent.get_or_insert_with(Instant::now).elapsed() >= DOWNLOAD_AGE
        }) {
            *this.progress = announce(this.span, status, *this.promised_bytes);
        } else if let Some(progress) = this.progress {
            progress.note();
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
