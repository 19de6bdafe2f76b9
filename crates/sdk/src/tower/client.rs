//! A span and a call for each request that a client sends.

use std::fmt::Display;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll, ready};

use http::header::VIA;
use http::uri::Authority;
use http::{HeaderName, HeaderValue, Request, Response};
use http_body::Body;
use pin_project_lite::pin_project;
use tower_layer::Layer;
use tower_service::Service;

use super::exchange::{Exchange, Short, Side, TracedBody};
use super::{REPLY_TRAIL, TRACEPARENT, TRACESTATE, header_value};
use crate::local::Local;
use crate::{Call, Context, Kind, Peer, Route};

/// Envoy sets this on every response that it passes on, also as a sidecar that the caller cannot see.
static ENVOY_TIME: HeaderName = HeaderName::from_static("x-envoy-upstream-service-time");

/// Records each request as a client span and a call, under the current span or under a [`Context`] in the request's
/// extensions. Outside a visit it leaves requests alone.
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

    /// The `service.name` of every server that this client can reach. It narrows roll calls to that service's hosts.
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
    S: Service<Request<Out>, Response = Response<In>, Error: Display>,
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
        let begin = |name: &str| parent.map_or_else(|| crate::span(name), |parent| parent.span(name));
        let mut exchange = Exchange::new(Side::Client, &request, self.settings.service.as_deref(), begin);
        let authority = self.settings.dialled.as_ref().or(request.uri().authority());
        let (address, host, port) = authority.map(split).unwrap_or_default();
        let implied_port = match request.uri().scheme_str() {
            _ if authority.is_none() || port.is_some() => "",
            Some("https") => ":443",
            _ => ":80",
        };
        let dialled = Short::of(&[address, implied_port]);
        let service = self.settings.service.as_deref().unwrap_or_default();

        exchange.span.set_kind(Kind::Client);
        if !service.is_empty() {
            exchange.span.attribute("peer.service", service);
        }
        if authority.is_some() {
            exchange.span.attribute("server.address", host);
        }
        if let Some(port) = port {
            exchange.span.attribute("server.port", port);
        }
        let call = exchange.span.call(Peer { dialled: dialled.as_str(), service });
        if exchange.span.is_recording() {
            let (traceparent, tracestate) = (call.traceparent(), call.tracestate());
            for (name, text) in [(&TRACEPARENT, traceparent.as_bytes()), (&TRACESTATE, tracestate.as_bytes())] {
                if let Some(value) = header_value(text) {
                    let _ = request.headers_mut().try_insert(name, value);
                }
            }
        }
        ClientFuture { future: self.inner.call(request), call, exchange, dialled, route: self.settings.route }
    }
}

/// The address without any user name and password, then its host and port. `Authority`'s own methods would search
/// the text five times.
#[inline]
fn split(authority: &Authority) -> (&str, &str, Option<u16>) {
    let text = authority.as_str();
    let address = &text[text.bytes().rposition(|byte| byte == b'@').map_or(0, |at| at + 1)..];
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
        dialled: Short,
        route: Option<Route<'static>>,
    }
}

impl<F, In: Body, E: Display> Future for ClientFuture<F>
where
    F: Future<Output = Result<Response<In>, E>>,
{
    type Output = Result<Response<TracedBody<In>>, E>;

    fn poll(self: Pin<&mut Self>, task: &mut task::Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        this.exchange.span.prefetch();
        let result = ready!(this.future.poll(task));
        let call = std::mem::take(this.call);
        let mut response = result.inspect_err(|error| this.exchange.fail(error))?;
        let headers = response.headers_mut();
        let route =
            this.route.unwrap_or_else(|| match headers.contains_key(VIA) || headers.contains_key(&ENVOY_TIME) {
                true => Route::Unknown,
                false => Route::Dialled(this.dialled.as_str()),
            });
        let trail = headers.remove(&REPLY_TRAIL);
        call.replied(trail.as_ref().map_or(&[][..], HeaderValue::as_bytes), route);
        Poll::Ready(Ok(this.exchange.respond(response)))
    }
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
