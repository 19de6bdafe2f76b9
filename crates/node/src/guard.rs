//! Who may make an HTTP request.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{Html, IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};

use crate::TokenFile;

/// The requests that only read, though they are POSTs.
const BULK_READS: [&str; 2] = ["/api/v1/bulk/status", "/api/v1/bulk/traces"];
/// This path needs a token even of a trusted user, so that a browser asks for one.
pub const SIGN_IN: &str = "/sign-in";

#[derive(Debug, Default)]
pub(crate) struct Tokens {
    pub(crate) everything: Option<TokenFile>,
    pub(crate) reading: Option<TokenFile>,
    pub(crate) metrics: Option<TokenFile>,
    /// A request that shows no token is judged as if the node had none.
    pub(crate) trusts_own_user: bool,
}

impl Tokens {
    pub(crate) fn is_reading_everything(&self) -> bool {
        self.reading.as_ref().zip(self.everything.as_ref()).is_some_and(|(reading, all)| all.is_same_as(reading))
    }
}

/// Who made a request's connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub(crate) is_own_user: bool,
    pub(crate) address: SocketAddr,
}

/// Axum middleware that refuses what a page from another origin makes a browser send. Following a link is allowed,
/// since the page that holds the link cannot read the answer.
pub async fn same_origin(request: Request, next: Next) -> Response {
    let (method, headers) = (request.method(), request.headers());
    let text = |name| text(headers, name);
    let is_own = match text("sec-fetch-site") {
        Some("same-origin" | "none") => true,
        Some(_) => method == Method::GET && text("sec-fetch-dest") == Some("document"),
        None => {
            text("origin").is_none_or(|origin| origin.split_once("://").is_some_and(|(_, at)| Some(at) == text("host")))
        }
    };
    if !is_own {
        return refuse(StatusCode::FORBIDDEN, "requests from a page of another origin are refused");
    }
    next.run(request).await
}

/// Axum middleware that checks the token.
pub(crate) async fn admit(State(tokens): State<Arc<Tokens>>, request: Request, next: Next) -> Response {
    let (head, body) = request.into_parts();
    let request = Request::from_parts(head, ());
    match refusal(&tokens, &request).await {
        Some(refusal) => refusal,
        None => next.run(request.map(|()| body)).await,
    }
}

async fn refusal(tokens: &Tokens, request: &Request<()>) -> Option<Response> {
    if tokens.everything.is_none() {
        return refusal_without_token(request);
    }
    let path = request.uri().path();
    let Some((_, shown)) = shown_token(request.headers()) else {
        let is_trusted = tokens.trusts_own_user && path != SIGN_IN && refusal_without_token(request).is_none();
        return (!is_trusted).then(|| challenge(request, "give the token, as a bearer token or a password"));
    };
    if holds(&tokens.everything, &shown).await || path == "/metrics" && holds(&tokens.metrics, &shown).await {
        None
    } else if holds(&tokens.reading, &shown).await {
        let reason = "this token only reads, and this action needs api.token from the folder oncall/";
        (!is_read(request)).then(|| refuse(StatusCode::FORBIDDEN, reason))
    } else {
        Some(challenge(request, "this token is wrong, or does not open this path"))
    }
}

async fn holds(file: &Option<TokenFile>, shown: &str) -> bool {
    match file {
        Some(file) => file.holds(shown).await,
        None => false,
    }
}

pub(crate) fn is_read<B>(request: &Request<B>) -> bool {
    let (method, path) = (request.method(), request.uri().path());
    matches!(*method, Method::GET | Method::HEAD) || method == Method::POST && BULK_READS.contains(&path)
}

/// A listener without a token is on loopback, and checks the caller's user in its place. It also checks the `Host`
/// header: otherwise a page could point its own name at 127.0.0.1 and count as the same origin.
fn refusal_without_token(request: &Request<()>) -> Option<Response> {
    // Metrics hold no trace, and Prometheus has a user of its own.
    let is_scrape = request.uri().path() == "/metrics";
    let reason = if !text(request.headers(), "host").is_none_or(names_loopback) {
        "without a token, this node answers only to localhost or 127.0.0.1"
    } else if !is_scrape && !request.extensions().get::<Caller>().is_some_and(|caller| caller.is_own_user) {
        "without a token, this node answers only to the user who runs it: give it --token-file"
    } else {
        return None;
    };
    Some(refuse(StatusCode::FORBIDDEN, reason))
}

/// Makes a browser ask for the token. It shows the page if its user cancels.
fn challenge(request: &Request<()>, reason: &'static str) -> Response {
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Backtrail: any user name, the token as password\"")];
    if text(request.headers(), "accept").is_some_and(|accepted| accepted.starts_with("text/html")) {
        return (StatusCode::UNAUTHORIZED, challenge, Html(include_str!("sign_in.html"))).into_response();
    }
    (challenge, refuse(StatusCode::UNAUTHORIZED, reason)).into_response()
}

pub(crate) fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

/// The user's name, which only basic authentication has, and the token.
pub(crate) fn shown_token(headers: &HeaderMap) -> Option<(Option<String>, String)> {
    let (scheme, value) = text(headers, "authorization")?.split_once(' ')?;
    match &*scheme.to_ascii_lowercase() {
        "bearer" => Some((None, value.trim().into())),
        "basic" => {
            let pair = String::from_utf8(BASE64_STANDARD.decode(value.trim()).ok()?).ok()?;
            pair.split_once(':').map(|(user, token)| (Some(user.into()), token.into()))
        }
        _ => None,
    }
}

/// Whether `host` or `host:port` is certain to be this machine.
pub fn names_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    })
}

fn refuse(status: StatusCode, reason: &'static str) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], format!("{{\"error\":\"{reason}\"}}\n")).into_response()
}
