//! A span and a call for each request that a client sends.

use std::fmt::{Debug, Display};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll, ready};

use http::header::CONTENT_TYPE;
use http::uri::Authority;
use http::{HeaderMap, HeaderValue, Request, Response};
use http_body::Body;
use pin_project_lite::pin_project;
use tower_layer::Layer;
use tower_service::Service;

use super::exchange::{Exchange, OTHER, Short, Side, TracedBody};
use super::{REPLY_TRAIL, TRACEPARENT, TRACESTATE, header_value};
use crate::local::Local;
use crate::text::only;
use crate::{Call, Context, Kind, Peer, Route};

/// Records each request as a client span and a call, under the current span or under a [`Context`] in the request's
/// extensions. Outside a visit it leaves a request alone, and gives a gap to each visit that is open in the process,
/// since any may own the call. `Context::default()` in the extensions says that none does.
///
/// Put it inside any layer that retries or hedges, so that each attempt is a call, and outside any that moves
/// requests to another task.
#[derive(Clone, Debug, Default)]
pub struct ClientLayer {
    service: Option<Arc<str>>,
    dialled: Option<Authority>,
    /// `None` leaves it to the reply.
    route: Option<Route<'static>>,
}

impl ClientLayer {
    pub fn new() -> Self {
        Self::default()
    }

    /// The `service.name` of every server that this client can reach. It names the span, and the receiver in a gap.
    pub fn service(self, service: &str) -> Self {
        Self { service: Some(service.into()), ..self }
    }

    /// The `host:port` that the client connects to, where requests do not say, as with a tonic channel.
    pub fn dialled(self, dialled: Authority) -> Self {
        Self { dialled: Some(dialled), ..self }
    }

    /// Declares that nothing between this client and its servers retries or mirrors; see [`Route::Direct`].
    pub fn direct(self) -> Self {
        Self { route: Some(Route::Direct), ..self }
    }

    /// Never takes a reply as direct. Use it behind a transparent proxy that does not mark its responses.
    pub fn proxied(self) -> Self {
        Self { route: Some(Route::Unknown), ..self }
    }
}

impl<S> Layer<S> for ClientLayer {
    type Service = Client<S>;

    fn layer(&self, inner: S) -> Client<S> {
        Client { inner, settings: self.clone() }
    }
}

/// See [`ClientLayer`].
#[derive(Clone, Debug)]
pub struct Client<S> {
    inner: S,
    settings: ClientLayer,
}

impl<S, Out, In> Service<Request<Out>> for Client<S>
where
    S: Service<Request<Out>, Response = Response<In>, Error: Debug + Display>,
    In: Body,
{
    type Response = Response<TracedBody<In>>;
    type Error = S::Error;
    type Future = ClientFuture<S::Future>;

    fn poll_ready(&mut self, task: &mut task::Context<'_>) -> Poll<Result<(), S::Error>> {
        self.inner.poll_ready(task)
    }

    fn call(&mut self, mut request: Request<Out>) -> Self::Future {
        Local::prefetch();
        let parent = request.extensions_mut().remove::<Context>();
        let is_given = parent.is_some();
        let begin = |name: &str| parent.map_or_else(|| crate::span(name), |parent| parent.span(name));
        let (content_type, service) = (request.headers().get(CONTENT_TYPE), self.settings.service.as_deref());
        let mut exchange = Exchange::new(Side::Client, &request, content_type, service, begin);
        let authority = self.settings.dialled.as_ref().or(request.uri().authority());
        let (address, host, port) = authority.map(split).unwrap_or_default();
        let implied_port = match request.uri().scheme_str() {
            _ if authority.is_none() || port.is_some() => "",
            Some("https") => ":443",
            _ => ":80",
        };
        let service = service.unwrap_or_default();

        exchange.span.set_kind(Kind::Client);
        if !service.is_empty() {
            exchange.span.attribute("peer.service", service);
        }
        if authority.is_some() {
            exchange.span.attribute("server.address", host);
        }
        if let Some(port) = port.or_else(|| implied_port.get(1..)?.parse().ok()) {
            exchange.span.attribute("server.port", port);
        }
        if !exchange.grpc && authority.is_some() {
            let uri = request.uri();
            let address = uri.authority().map_or(address, |named| split(named).0);
            let parts = [uri.scheme_str().unwrap_or("http"), "://", address, uri.path()];
            Short::with(parts, |url| _ = exchange.span.attribute("url.full", url));
        }
        let call = with_port(address, implied_port, |dialled| exchange.span.call(Peer { dialled, service }));
        let dialled = authority.map(|authority| Dialled {
            authority: authority.clone(),
            start: authority.as_str().len() - address.len(),
            implied_port,
        });
        if exchange.span.is_recording() {
            let (traceparent, tracestate) = (call.traceparent(), call.tracestate());
            for (name, text) in [(&TRACEPARENT, traceparent.as_bytes()), (&TRACESTATE, tracestate.as_bytes())] {
                if let Some(value) = header_value(text) {
                    let _ = request.headers_mut().try_insert(name, value);
                }
            }
        } else if !is_given {
            crate::ownerless::note_call();
        }
        ClientFuture { future: self.inner.call(request), call, exchange, dialled, route: self.settings.route }
    }
}

/// What a future keeps of its address. The text itself would make it several times larger.
struct Dialled {
    authority: Authority,
    /// The place of the host, after any user name and password.
    start: usize,
    implied_port: &'static str,
}

#[inline(always)]
fn with_port<T>(address: &str, implied_port: &str, work: impl FnOnce(&str) -> T) -> T {
    if implied_port.is_empty() { work(address) } else { Short::with([address, implied_port], work) }
}

/// Envoy sets its header on every response that it passes on, also as a sidecar that the caller cannot see.
fn shows_proxy(headers: &HeaderMap) -> bool {
    headers.keys().any(|name| matches!(name.as_str(), "via" | "x-envoy-upstream-service-time"))
}

/// The address without any user name and password, then its host and port. `Authority`'s own methods would search
/// the text five times.
#[inline]
fn split(authority: &Authority) -> (&str, &str, Option<u16>) {
    let text = authority.as_str();
    let address = match only(text.as_bytes(), [(b'!', b'?'), (b'A', b'~')]) {
        true => text,
        false => text.rsplit('@').next().unwrap_or_default(),
    };
    match address.bytes().rposition(|byte| matches!(byte, b':' | b']')).map(|at| address.split_at(at)) {
        Some((host, port)) if port.starts_with(':') => (address, host, port[1..].parse().ok()),
        _ => (address, address, None),
    }
}

pin_project! {
    /// See [`ClientLayer`].
    pub struct ClientFuture<F> {
        #[pin]
        future: F,
        call: Call,
        exchange: Exchange,
        dialled: Option<Dialled>,
        route: Option<Route<'static>>,
    }
}

impl<F, In: Body, E: Debug + Display> Future for ClientFuture<F>
where
    F: Future<Output = Result<Response<In>, E>>,
{
    type Output = Result<Response<TracedBody<In>>, E>;

    fn poll(self: Pin<&mut Self>, task: &mut task::Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        this.exchange.span.prefetch();
        let result = ready!(this.future.poll(task));
        let call = std::mem::take(this.call);
        let mut response = match result {
            Ok(response) => response,
            Err(error) => {
                fail(this.exchange, call, &format!("{error:?}"), &error);
                return Poll::Ready(Err(error));
            }
        };
        let headers = response.headers_mut();
        let trail = headers.remove(&REPLY_TRAIL);
        let trail = trail.as_ref().map_or(&[][..], HeaderValue::as_bytes);
        match (*this.route, this.dialled) {
            (None, Some(Dialled { authority, start, implied_port })) if !shows_proxy(headers) => {
                with_port(&authority.as_str()[*start..], implied_port, |dialled| {
                    call.replied(trail, Route::Dialled(dialled))
                });
            }
            (route, _) => call.replied(trail, route.unwrap_or_default()),
        }
        Poll::Ready(Ok(this.exchange.respond(response)))
    }
}

/// A generic error shows its causes only in its debug text. hyper, tonic and reqwest share one connector, whose error
/// is named there, and so is the kind of an I/O error. An error that is not recognised leaves the call unanswered,
/// which can only add doubt.
#[cold]
fn fail(exchange: &mut Exchange, call: Call, debug: &str, error: &dyn Display) {
    let never_connected = debug.contains("ConnectError(");
    if never_connected {
        call.never_connected();
    }
    let kind = debug.rsplit_once("kind: ").and_then(|(_, rest)| rest.split([',', ' ', '(']).next());
    let kind =
        kind.filter(|kind| kind.starts_with("Connection") || kind.ends_with("Unreachable") || *kind == "TimedOut");
    exchange.fail(kind.unwrap_or(if never_connected { "ConnectError" } else { OTHER }), error);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_authority_is_split_as_the_http_crate_splits_it() {
        for address in ["rates", "rates:8080", "rates:", "10.0.0.7:65536", "[::1]", "[::1]:443"] {
            for user in ["", "user@", "user:1234@"] {
                let authority: Authority = format!("{user}{address}").parse().unwrap();
                assert_eq!(split(&authority), (address, authority.host(), authority.port_u16()));
            }
        }
    }
}
