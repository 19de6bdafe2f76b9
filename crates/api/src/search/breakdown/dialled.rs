//! What stands for the host of a service that did not answer, where no host's records show the call.

use backtrail_model::proto::SpanHead;
use backtrail_model::{Site, Text};
use backtrail_query::NO_ANSWER;

use super::lineage::{Span, find};
use super::values::Values;
use crate::Unavailable;
use crate::reader::Opened;

/// OpenTelemetry's keys for an address and its port, the most exact first.
const KEYS: [[&str; 2]; 3] = [
    ["network.peer.address", "network.peer.port"],
    ["server.address", "server.port"],
    ["net.peer.name", "net.peer.port"],
];

/// Names the address on the caller's own span, or else the service.
pub(super) async fn unanswering(opened: &Opened, callee: &Site) -> Result<Text, Unavailable> {
    let of_call = |span: &Span, head: &SpanHead<'_>| (head.id == callee.span).then(|| Values::of(span, head, None));
    let call = find(opened, 1, of_call, |_, _| {}).await?.pop().unwrap_or_default();
    let value = |key: &str| call.by_key.get(key)?.texts.first();
    let address = KEYS.into_iter().find_map(|[address, port]| {
        Some(format!("{}{}", value(address)?, value(port).map(|port| format!(":{port}")).unwrap_or_default()))
    });
    Ok(format!("{NO_ANSWER}{}", address.as_deref().unwrap_or(&callee.service)).into())
}
