//! A visit for each request that a server takes.

use std::borrow::Cow;
use std::fmt::Display;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use backtrail_model::delivery;
use http::{HeaderMap, HeaderValue, Request, Response};
use http_body::Body;
use pin_project_lite::pin_project;
use tower_layer::Layer;
use tower_service::Service;

use super::exchange::{Exchange, OTHER, Side, TracedBody, within};
use super::{REPLY_TRAIL, header_value};
use crate::local::Local;
use crate::w3c::Traceparent;
use crate::{Inbound, Peer, Recorder, Span, current};

/// Records each request as a visit, and makes its span current for the handler and the response's body.
///
/// The span fails on a 5xx, a gRPC status that is the server's fault, an error or a panic. At an entry, that flags the
/// trace. A request that is dropped there before its response is flagged as slow.
///
/// A request that passes several of these layers has the outermost one's span. A request that a handler gives to a
/// service in its own process, with no `traceparent`, is a child span.
#[derive(Clone, Debug)]
pub struct ServerLayer(Arc<Settings>);

#[derive(Clone, Debug)]
struct Settings {
    recorder: Recorder,
    address: Address,
    edge: bool,
    scheme: &'static str,
    has_tracing_span: bool,
}

#[derive(Clone, Debug)]
enum Address {
    Known(String),
    /// Every interface, so the host's name stands for the address. The text is `:port`.
    Port(String),
}

impl ServerLayer {
    pub fn new(recorder: Recorder) -> Self {
        let address = Address::Known(String::new());
        Self(Arc::new(Settings { recorder, address, edge: false, scheme: "http", has_tracing_span: true }))
    }

    /// The listener's local address. A caller that dialled this very address then needs no roll call.
    pub fn listening_on(mut self, address: SocketAddr) -> Self {
        Arc::make_mut(&mut self.0).address = match address.ip().is_unspecified() {
            true => Address::Port(format!(":{}", address.port())),
            false => Address::Known(address.to_string()),
        };
        self
    }

    /// The listener speaks TLS. An HTTP/1 request does not say so, and `url.scheme` would be `http`.
    pub fn https(mut self) -> Self {
        Arc::make_mut(&mut self.0).scheme = "https";
        self
    }

    /// Requests come from outside the fleet: each is an entry, and gets no trail back, whatever trail it claims.
    pub fn edge(mut self) -> Self {
        Arc::make_mut(&mut self.0).edge = true;
        self
    }

    /// Leaves `tracing`'s current span as it is, so that a handler can record a field of a span from outside this
    /// layer. It is off by default, because a task that is spawned with `in_current_span()` directly under this layer
    /// then leaves its trace. Use it only if the handler runs in a `tracing` span that begins inside this layer, or
    /// spawns no such task. See journal/bugs/rust-task-in-tracings-current-span.md.
    pub fn without_tracing_span(mut self) -> Self {
        Arc::make_mut(&mut self.0).has_tracing_span = false;
        self
    }
}

/// In a request's extensions, it shows that a server layer has taken the request.
#[derive(Clone)]
struct Taken;

/// What is current as a layer takes a request.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Around {
    #[default]
    Nothing,
    Request,
    /// A message, a job, or a span in which the whole server runs.
    OtherVisit,
}

impl Around {
    #[inline]
    fn now() -> Self {
        current::with_innermost(|context, _| match &context.visit {
            None => Self::Nothing,
            Some(visit) if visit.is_layered => Self::Request,
            Some(_) => Self::OtherVisit,
        })
    }
}

impl Settings {
    /// Begins the span of a request that comes while a visit is current.
    #[cold]
    fn begin_inside(&self, around: Around, name: &str, inbound: Inbound<'_>, has_parent: bool) -> Span {
        if has_parent {
            return self.recorder.visit(name, inbound);
        }
        if around == Around::Request {
            let mut child = current::child(name);
            child.set_kind(crate::Kind::Server);
            return child;
        }
        // The request may be an outsider's, or the visit's own work. So it has its own trace, and the visit has a gap.
        drop(crate::current().call(Peer::default()));
        self.recorder.visit(name, inbound)
    }

    fn tracing_span(&self) -> tracing::Span {
        match self.has_tracing_span {
            #[cfg(feature = "tracing")]
            true => crate::request_span::begin(self.recorder.has_tracing_layer()),
            _ => tracing::Span::none(),
        }
    }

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

/// An outer layer that wraps a whole router cannot see the route. The result records nothing.
#[cold]
fn give_route_to_outer_layer(name: &str, route: Option<&str>) -> Span {
    crate::with_current(|span| {
        if let Some(route) =
            route.filter(|_| span.is_top() && span.has_attribute("url.path") && !span.has_attribute("http.route"))
        {
            span.set_name(name).attribute("http.route", route);
        }
    });
    Span::default()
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

    fn call(&mut self, mut request: Request<In>) -> Self::Future {
        Local::prefetch();
        let around = Around::now();
        let was_taken = request.extensions_mut().insert(Taken).is_some();
        let is_repeat = was_taken && around == Around::Request;
        let mut known = Known::default();
        known.find(request.headers());
        let [traceparent, tracestate] = [&known.traceparent, &known.tracestate].map(Option::as_deref);
        let has_parent = || traceparent.and_then(Traceparent::parse).is_some();
        if was_taken && around == Around::Nothing && !has_parent() {
            // A layer in between has moved the request to another task, and its work will begin a second trace.
            crate::ownerless::note_call();
        }
        let inbound = Inbound::new(traceparent.unwrap_or_default(), tracestate.unwrap_or_default());
        let mut inbound = if self.settings.edge { inbound.from_outside() } else { inbound };
        inbound.is_layered = true;
        inbound.is_delivery = known.user_agent.is_some_and(|agent| delivery::is_queue(agent.as_bytes()));
        #[cfg(feature = "axum")]
        let route = request.extensions().get().map(axum::extract::MatchedPath::as_str);
        #[cfg(not(feature = "axum"))]
        let route = None;
        let begin = |name: &str| match around {
            Around::Nothing => self.settings.recorder.visit(name, inbound),
            _ if is_repeat => give_route_to_outer_layer(name, route),
            _ => self.settings.begin_inside(around, name, inbound, has_parent()),
        };
        let mut exchange = Exchange::new(Side::Server, &request, known.content_type, route, begin);
        if !exchange.grpc {
            // The conventions ask for the scheme that the first client used.
            let scheme = known.forwarded_scheme.or(request.uri().scheme_str()).unwrap_or(self.settings.scheme);
            exchange.span.attribute("url.scheme", scheme);
        }
        if let Some(agent) = known.user_agent.and_then(|agent| str::from_utf8(agent.as_bytes()).ok()) {
            exchange.span.attribute("user_agent.original", agent);
        }
        let future = within(&mut exchange.span, || {
            if !is_repeat {
                exchange.scope = self.settings.tracing_span();
            }
            exchange.scope.in_scope(|| self.inner.call(request))
        });
        ServerFuture { future, exchange, settings: Arc::clone(&self.settings) }
    }
}

/// The headers that the layer reads.
#[derive(Default)]
struct Known<'a> {
    traceparent: Option<Cow<'a, [u8]>>,
    tracestate: Option<Cow<'a, [u8]>>,
    content_type: Option<&'a HeaderValue>,
    user_agent: Option<&'a HeaderValue>,
    forwarded_scheme: Option<&'a str>,
}

impl<'a> Known<'a> {
    /// One pass costs less than five look-ups, each of which hashes its name a byte at a time.
    fn find(&mut self, headers: &'a HeaderMap) {
        for (name, value) in headers {
            match name.as_str() {
                "traceparent" => join(&mut self.traceparent, value),
                "tracestate" => join(&mut self.tracestate, value),
                "content-type" => _ = self.content_type.get_or_insert(value),
                "user-agent" => _ = self.user_agent.get_or_insert(value),
                "x-forwarded-proto" => {
                    self.forwarded_scheme = ["http", "https"].into_iter().find(|scheme| value == scheme)
                }
                _ => {}
            }
        }
    }
}

/// Makes a header's lines one list. Two lines of `traceparent` then count only beside a signed trail.
#[inline]
fn join<'a>(lines: &mut Option<Cow<'a, [u8]>>, line: &'a HeaderValue) {
    match lines {
        None => *lines = Some(Cow::Borrowed(line.as_bytes())),
        Some(lines) => lines.to_mut().extend(b",".iter().chain(line.as_bytes())),
    }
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
        this.exchange.is_in_handler = true;
        let Exchange { span, scope, .. } = &mut *this.exchange;
        let polled = within(span, || scope.in_scope(|| this.future.poll(task)));
        this.exchange.is_in_handler = false;
        let result = ready!(polled);
        let mut response = result.inspect_err(|error| this.exchange.fail(OTHER, error))?;
        // A handler that passes on another service's response must not pass on its trail.
        let (trail, headers) = (this.settings.reply_trail(&this.exchange.span), response.headers_mut());
        if trail.is_none_or(|trail| headers.try_insert(&REPLY_TRAIL, trail).is_err()) {
            headers.remove(&REPLY_TRAIL);
        }
        Poll::Ready(Ok(this.exchange.respond(response)))
    }
}
