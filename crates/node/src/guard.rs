//! Who may make an HTTP request.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use subtle::ConstantTimeEq;

const SHORTEST_TOKEN: usize = 16;

/// A secret that HTTP clients show, as a bearer token or as the password of basic authentication.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    pub fn generate() -> Self {
        Self(format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()))
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let token = text.trim_start_matches('\u{feff}').trim();
        ensure!(
            token.len() >= SHORTEST_TOKEN && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "{} must hold one token of at least {SHORTEST_TOKEN} ASCII characters, with no spaces",
            path.display()
        );
        Ok(Self(token.into()))
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    fn is(&self, shown: &str) -> bool {
        self.0.as_bytes().ct_eq(shown.as_bytes()).into()
    }
}

impl std::fmt::Debug for Token {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Token(..)")
    }
}

#[derive(Debug, Default)]
pub(crate) struct Tokens {
    pub(crate) everything: Option<Token>,
    pub(crate) metrics: Option<Token>,
}

/// Who made a request's connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub(crate) is_own_user: bool,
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

/// Checks the token. A listener without one is on loopback, and checks the caller's user in its place. It also checks
/// the `Host` header: otherwise a page could point its own name at 127.0.0.1 and count as the same origin.
pub(crate) async fn admit(State(tokens): State<Arc<Tokens>>, request: Request, next: Next) -> Response {
    let is_scrape = request.uri().path() == "/metrics";
    let Some(everything) = &tokens.everything else {
        if !text(request.headers(), "host").is_none_or(names_loopback) {
            return refuse(StatusCode::FORBIDDEN, "without a token, this node answers only to localhost or 127.0.0.1");
        }
        // Metrics hold no trace, and Prometheus has a user of its own.
        if !is_scrape && !request.extensions().get::<Caller>().is_some_and(|caller| caller.is_own_user) {
            let reason = "without a token, this node answers only to the user who runs it: give it --token-file";
            return refuse(StatusCode::FORBIDDEN, reason);
        }
        return next.run(request).await;
    };
    let metrics = tokens.metrics.as_ref().filter(|_| is_scrape);
    let shown = shown_token(request.headers()).unwrap_or_default();
    if everything.is(&shown) || metrics.is_some_and(|metrics| metrics.is(&shown)) {
        return next.run(request).await;
    }
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Backtrail: any user name, the token as password\"")];
    (challenge, refuse(StatusCode::UNAUTHORIZED, "give the token, as a bearer token or a password")).into_response()
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn shown_token(headers: &HeaderMap) -> Option<String> {
    let (scheme, value) = text(headers, "authorization")?.split_once(' ')?;
    match &*scheme.to_ascii_lowercase() {
        "bearer" => Some(value.trim().into()),
        "basic" => Some(String::from_utf8(BASE64_STANDARD.decode(value.trim()).ok()?).ok()?.split_once(':')?.1.into()),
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
