//! What a client span says about the server that it called.

use backtrail_model::{Text, grpc};

use crate::attribute::{self, field};
use crate::failure::has_http_status;
use crate::{Redactor, operations};

const DEADLINE_EXCEEDED: u16 = 4;
const UNAVAILABLE: u16 = 14;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Callee {
    /// Its service or else its address, or empty. The name leaves the host, so a redacted attribute is never used.
    pub name: Text,
    /// False for an HTTP request with no response, and for a gRPC call that timed out or found no server. `None` for
    /// any other protocol.
    pub has_answered: Option<bool>,
}

impl Callee {
    pub fn of(span: &[u8], redactor: &Redactor) -> Self {
        let find = |key: &str| attribute::find(span, field::SPAN_ATTRIBUTES, key).map(attribute::text);
        let shown = |keys: &[&str]| {
            let mut values = keys.iter().filter(|key| !redactor.hides(key.as_bytes())).filter_map(|key| find(key));
            values.find(|value| !value.is_empty()).map(|value| String::from_utf8_lossy(&value).into_owned())
        };
        let address = || {
            let host = shown(&["server.address", "net.peer.name"])?;
            Some(shown(&["server.port", "net.peer.port"]).map_or(host.clone(), |port| format!("{host}:{port}")))
        };
        let authority = || {
            let url = shown(&["url.full", "http.url"])?;
            Some(url.split_once("://")?.1.split(['/', '?', '#']).next()?.rsplit('@').next()?.to_owned())
        };
        let name = shown(&["service.peer.name", "peer.service"]).or_else(address).or_else(authority);

        let numbered = find("rpc.grpc.status_code").and_then(|code| str::from_utf8(&code).ok()?.parse().ok());
        let has_answered = match numbered.or_else(|| grpc::code_named(&find("rpc.response.status_code")?)) {
            Some(code) => Some(![DEADLINE_EXCEEDED, UNAVAILABLE].contains(&code)),
            None if has_http_status(span) => Some(true),
            None => find("http.request.method").or_else(|| find("http.method")).map(|_| false),
        };
        Self { name: operations::name(name.unwrap_or_default().as_bytes()), has_answered }
    }
}
