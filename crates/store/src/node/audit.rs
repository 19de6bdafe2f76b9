//! The log of what operators ask with `backtrail stores`. The HTTP listener logs the rest.

use backtrail_node::Peer;

use crate::backup::Step;
use crate::protocol::{Inner, Request};

/// A node that passes a request on is logged as its caller too, by the node that gets it.
pub(super) fn log(request: &Request, peer: &Peer) {
    let action = match request {
        Request::Inner(Inner::Bootstrap { start: true, .. }) => "stores bootstrap".into(),
        Request::Inner(Inner::Remove(address)) => format!("stores remove {address}"),
        Request::Inner(Inner::Abandon { address, .. }) => format!("stores abandon {address}"),
        Request::Inner(Inner::RequireVersion(version)) => format!("stores raise-version {}", version.0),
        Request::Inner(Inner::Page { group: 0, after: None, .. }) => "stores backup".into(),
        Request::Inner(Inner::Restore(_, step)) if matches!(**step, Step::Begin { .. }) => "stores restore".into(),
        _ => return,
    };
    tracing::info!(target: "backtrail::audit", certificate = peer.name, address = %peer.address, action, "a change was asked for");
}
