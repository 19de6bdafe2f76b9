//! The compact form of a digest's nodes. Each one is written as its difference from the one before.

use backtrail_model::Text;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::node::{Failure, Node, USUAL_NODES};

/// `T` is text and `F` a failure: borrowed for writing, and owned for reading.
#[derive(Serialize, Deserialize)]
struct Written<T, F> {
    id: [u8; 8],
    /// `None` where it is the previous node's ID.
    parent: Option<[u8; 8]>,
    /// The host and service; `None` where they are the previous node's.
    process: Option<(T, T)>,
    name: T,
    roles: u8,
    start_step_ns: i64,
    duration_ns: u64,
    /// The duration less the own time, which is zero for a leaf.
    children_ns: u64,
    failure: Option<F>,
}

pub fn serialize<S: Serializer>(nodes: &[Node], serializer: S) -> Result<S::Ok, S::Error> {
    // Reading sorts the nodes again. In order of their start, a parent usually comes just before its child.
    let mut by_start: SmallVec<[&Node; USUAL_NODES]> = nodes.iter().collect();
    by_start.sort_by_key(|node| node.start_unix_ns);
    let mut previous = &Node::default();
    serializer.collect_seq(by_start.into_iter().map(|node| {
        let previous = std::mem::replace(&mut previous, node);
        Written {
            id: node.id.to_le_bytes(),
            parent: (node.parent != previous.id).then(|| node.parent.to_le_bytes()),
            process: (!node.shares_process_with(previous)).then_some((&node.host, &node.service)),
            name: &node.name,
            roles: node.roles,
            start_step_ns: node.start_unix_ns.wrapping_sub(previous.start_unix_ns) as i64,
            duration_ns: node.duration_ns,
            children_ns: node.duration_ns - node.own_ns,
            failure: node.failure.as_deref(),
        }
    }))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Node>, D::Error> {
    let all = Vec::<Written<Text, Box<Failure>>>::deserialize(deserializer)?;
    let (mut nodes, first) = (Vec::<Node>::with_capacity(all.len()), Node::default());
    for written in all {
        let previous = nodes.last().unwrap_or(&first);
        let (host, service) = written.process.unwrap_or_else(|| (previous.host.clone(), previous.service.clone()));
        let start_unix_ns = previous.start_unix_ns.wrapping_add_signed(written.start_step_ns);
        let duration_ns = written.duration_ns.min(u64::MAX - start_unix_ns);
        nodes.push(Node {
            id: u64::from_le_bytes(written.id),
            parent: written.parent.map_or(previous.id, u64::from_le_bytes),
            host,
            service,
            name: written.name,
            roles: written.roles,
            start_unix_ns,
            duration_ns,
            own_ns: duration_ns.saturating_sub(written.children_ns),
            failure: written.failure,
        });
    }
    nodes.sort_unstable_by(|a, b| a.key().cmp(&b.key()));
    Ok(nodes)
}
