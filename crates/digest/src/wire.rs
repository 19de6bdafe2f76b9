//! The compact form of a digest's nodes. Each one is written as its difference from the one before.

use std::fmt::{self, Formatter};

use serde::de::{DeserializeSeed, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::node::{self, Failure, Node, USUAL_NODES};

/// `T` is text and `F` a failure.
#[derive(Serialize, Deserialize)]
struct Written<T, F> {
    #[serde(with = "postcard::fixint::le")]
    id: u64,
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
            id: node.id,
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
    let mut nodes = Vec::new();
    Appended(&mut nodes).deserialize(deserializer)?;
    node::sort(&mut nodes);
    Ok(nodes)
}

/// Reads nodes to the end of a list, unsorted.
pub struct Appended<'a>(pub &'a mut Vec<Node>);

impl<'de> DeserializeSeed<'de> for Appended<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for Appended<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str("a digest's nodes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut all: A) -> Result<(), A::Error> {
        let (mut previous_id, mut start_unix_ns, mut process) = (0, 0u64, ("", ""));
        while let Some(written) = all.next_element::<Written<&str, Box<Failure>>>()? {
            process = written.process.unwrap_or(process);
            start_unix_ns = start_unix_ns.wrapping_add_signed(written.start_step_ns);
            let duration_ns = written.duration_ns.min(u64::MAX - start_unix_ns);
            self.0.push(Node {
                id: written.id,
                parent: written.parent.map_or(previous_id, u64::from_le_bytes),
                host: process.0.into(),
                service: process.1.into(),
                name: written.name.into(),
                roles: written.roles,
                start_unix_ns,
                duration_ns,
                own_ns: duration_ns.saturating_sub(written.children_ns),
                failure: written.failure,
            });
            previous_id = written.id;
        }
        Ok(())
    }
}
