//! What a client span, or a proxy's server span, says about the server that it called.

use backtrail_model::conceal::plainest;
use backtrail_model::proto::SpanHead;
use backtrail_model::{Text, proxy};

use crate::attribute::{self, field};
use crate::outcome::{KIND_SERVER, Outcome};
use crate::{Redactor, operations};

const DEADLINE_EXCEEDED: u16 = 4;
const UNAVAILABLE: u16 = 14;
/// The attributes that name a callee: the present key of each, and then the older ones.
pub(crate) const SERVICE_KEYS: [&str; 3] = ["server.service.name", "service.peer.name", "peer.service"];
pub(crate) const HOST_KEYS: [&str; 2] = ["server.address", "net.peer.name"];
pub(crate) const PORT_KEYS: [&str; 2] = ["server.port", "net.peer.port"];
pub(crate) const URL_KEYS: [&str; 2] = ["url.full", "http.url"];
const CLUSTER_KEYS: [&str; 2] = ["upstream_cluster", "upstream_cluster.name"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Callee {
    /// Its service or else its address, or empty. The name leaves the host, so a redacted attribute gives an alias.
    pub name: Text,
    /// False for an HTTP request with no response or one that a proxy made up, and for a gRPC call that timed out or found no server. `None` for
    /// any other protocol.
    pub has_answered: Option<bool>,
}

impl Callee {
    pub fn of(span: &[u8], redactor: &Redactor) -> Self {
        let find = |key: &str| attribute::find(span, field::SPAN_ATTRIBUTES, key).map(attribute::text);
        // The first value that these keys have, and whether it is redacted.
        let read = |keys: &[&str]| {
            let values = keys.iter().filter_map(|key| Some((find(key)?, redactor.hides(key.as_bytes()))));
            let (value, is_hidden) =
                values.filter(|(value, _)| !value.is_empty()).min_by_key(|(_, is_hidden)| *is_hidden)?;
            Some((Text::from_utf8_lossy(&value), is_hidden))
        };
        let address = read(&HOST_KEYS).map(|(host, is_hidden)| match read(&PORT_KEYS) {
            Some((port, is_port_hidden)) if is_hidden || !is_port_hidden => (host + ":" + &port, is_hidden),
            _ => (host, is_hidden),
        });
        let authority = read(&URL_KEYS).and_then(|(url, is_hidden)| {
            Some((url.split_once("://")?.1.split(['/', '?', '#']).next()?.rsplit('@').next()?.into(), is_hidden))
        });
        // A gateway's URL has its own name, so the cluster that it chose goes first.
        let cluster = read(&CLUSTER_KEYS)
            .and_then(|(cluster, is_hidden)| Some((proxy::service_of_cluster(&cluster)?.into(), is_hidden)));
        // A server span's addresses are its own.
        let is_server = u64::from(SpanHead::scan_timing(span).kind) == KIND_SERVER;
        let names = [read(&SERVICE_KEYS), cluster.clone(), address, authority];
        let names = if is_server { [cluster, None, None, None] } else { names }.into_iter().flatten();
        let name = plainest(
            names.map(|(name, is_hidden)| if is_hidden { redactor.cluster_key.conceal_address(&name) } else { name }),
        );
        Self { name: operations::name(name.unwrap_or_default().as_bytes()), has_answered: Self::has_answered(span) }
    }

    /// The field of this name alone, which costs less.
    pub fn has_answered(span: &[u8]) -> Option<bool> {
        let find = |key: &str| attribute::find(span, field::SPAN_ATTRIBUTES, key);
        let Outcome { http, grpc, proxy, .. } = Outcome::scan(span);
        match grpc {
            _ if proxy.is_some_and(|account| account.lacks_answer) => Some(false),
            Some(code) => Some(![DEADLINE_EXCEEDED, UNAVAILABLE].contains(&code)),
            None if http.is_some() => Some(true),
            None => find("http.request.method").or_else(|| find("http.method")).map(|_| false),
        }
    }
}
