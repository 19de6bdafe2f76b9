//! A visit for each request that a server takes.

use std::borrow::Cow;
use std::fmt::Display;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use http::header::USER_AGENT;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response};
use http_body::Body;
use pin_project_lite::pin_project;
use tower_layer::Layer;
use tower_service::Service;

use super::exchange::{Exchange, Side, TracedBody};
use super::{REPLY_TRAIL, TRACEPARENT, TRACESTATE, header_value};
use crate::local::Local;
use crate::{Inbound, Recorder};

/// Records each request as a visit, and makes its span current for the handler and the response's body.
///
/// The span fails on a 5xx, a gRPC status that is the server's fault, an error, a panic, or a request that is
/// dropped before its response. At an entry, that flags the trace.
#[derive(Clone, Debug)]
pub struct ServerLayer(Arc<Settings>);

#[derive(Clone, Debug)]
struct Settings {
    recorder: Recorder,
    address: Address,
    edge: bool,
}

#[derive(Clone, Debug)]
enum Address {
    Known(String),
    /// Every interface, so the host's name stands for the address. The text is `:port`.
    Port(String),
}

impl ServerLayer {
    pub fn new(recorder: Recorder) -> Self {
        Self(Arc::new(Settings { recorder, address: Address::Known(String::new()), edge: false }))
    }

    /// The listener's local address. A caller that dialled this very address then needs no roll call.
    pub fn listening_on(mut self, address: SocketAddr) -> Self {
        Arc::make_mut(&mut self.0).address = match address.ip().is_unspecified() {
            true => Address::Port(format!(":{}", address.port())),
            false => Address::Known(address.to_string()),
        };
        self
    }

    /// Requests come from outside the fleet: each is an entry, and gets no trail back, whatever trail it claims.
    pub fn edge(mut self) -> Self {
        Arc::make_mut(&mut self.0).edge = true;
        self
    }
}

impl Settings {
    fn reply_trail(&self, visit: &crate::Context) -> Option<HeaderValue> {
        let trail = match &self.address {
            Address::Known(address) => visit.reply_trail(address),
            Address::Port(port) => {
                let mut address = arrayvec::ArrayVec::<u8, 264>::from_iter(self.recorder.writer()?.host_name());
                if !address.is_empty() {
                    address.try_extend_from_slice(port.as_bytes()).ok()?;
                }
                visit.reply_trail(str::from_utf8(&address).unwrap_or_default())
            }
        };
        header_value(trail.as_ref()?.as_bytes())
    }
}

impl<S> Layer<S> for ServerLayer {
    type Service = Server<S>;

    fn layer(&self, inner: S) -> Server<S> {
        Server { inner, settings: Arc::clone(&self.0) }
    }
}

/// See [`ServerLayer`].
#[derive(Clone, Debug)]
pub struct Server<S> {
    inner: S,
    settings: Arc<Settings>,
}

impl<S, In, Out> Service<Request<In>> for Server<S>
where
    S: Service<Request<In>, Response = Response<Out>, Error: Display>,
    Out: Body,
{
    type Response = Response<TracedBody<Out>>;
    type Error = S::Error;
    type Future = ServerFuture<S::Future>;

    fn poll_ready(&mut self, task: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.inner.poll_ready(task)
    }

    fn call(&mut self, request: Request<In>) -> Self::Future {
        Local::prefetch();
        let headers = request.headers();
        let (traceparent, tracestate) = (joined(headers, &TRACEPARENT), joined(headers, &TRACESTATE));
        let inbound = Inbound::new(&traceparent, &tracestate);
        let inbound = if self.settings.edge { inbound.from_outside() } else { inbound };
        #[cfg(feature = "axum")]
        let route = request.extensions().get().map(axum::extract::MatchedPath::as_str);
        #[cfg(not(feature = "axum"))]
        let route = None;
        let begin = |name: &str| self.settings.recorder.visit(name, inbound);
        let mut exchange = Exchange::new(Side::Server, &request, route, begin);
        if let Some(agent) = headers.get(USER_AGENT).and_then(|agent| agent.to_str().ok()) {
            exchange.span.attribute("user_agent.original", agent);
        }
        let future = exchange.span.in_scope(|| self.inner.call(request));
        ServerFuture { future, exchange, settings: Arc::clone(&self.settings) }
    }
}

/// A header's lines as one list. Two lines of `traceparent` come out malformed, as they should.
#[inline]
fn joined<'a>(headers: &'a HeaderMap, name: &HeaderName) -> Cow<'a, [u8]> {
    let mut lines = headers.get_all(name).into_iter().map(HeaderValue::as_bytes);
    let mut all = Cow::Borrowed(lines.next().unwrap_or_default());
    for line in lines {
        all.to_mut().push(b',');
        all.to_mut().extend_from_slice(line);
    }
    all
}

pin_project! {
    /// See [`ServerLayer`].
    pub struct ServerFuture<F> {
        #[pin]
        future: F,
        exchange: Exchange,
        settings: Arc<Settings>,
    }
}

impl<F, Out: Body, E: Display> Future for ServerFuture<F>
where
    F: Future<Output = Result<Response<Out>, E>>,
{
    type Output = Result<Response<TracedBody<Out>>, E>;

    fn poll(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        this.exchange.span.prefetch();
        Local::prefetch();
        let result = ready!(this.exchange.span.in_scope(|| this.future.poll(task)));
        let mut response = result.inspect_err(|error| this.exchange.fail(error))?;
        // A handler that passes on another service's response must not pass on its trail.
        let (trail, headers) = (this.settings.reply_trail(&this.exchange.span), response.headers_mut());
        if trail.is_none_or(|trail| headers.try_insert(&REPLY_TRAIL, trail).is_err()) {
            headers.remove(&REPLY_TRAIL);
        }
        Poll::Ready(Ok(this.exchange.respond(response)))
    }
}
