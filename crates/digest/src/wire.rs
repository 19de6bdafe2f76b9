//! The stored form of a merged digest. Each node is written as its difference from the one before.
//!
//! A row with no ID and no [`role::TOP`] is neither a span nor a running visit. It is a [`Cover`] if it has a parent, and
//! otherwise the digest's [`Dropped`]. Digests that version 0.4.0 stored have no such rows. A digest that has spared a
//! callee ends with its [`Callees`].

use std::fmt::{self, Formatter};

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::callees::Callees;
use crate::cover::{self, Cover, Stretch};
use crate::name::Name;
use crate::node::{self, Failure, Node, role};
use crate::{Digest, Dropped};

/// The bit of a cover's row that holds [`Cover::has_callee`].
const HAS_CALLEE: u8 = role::ENTRY;
/// The bit of a row that follows a cover's, and whose duration is that cover's [`Stretch::unsure_ns`].
const IS_UNSURE: u8 = role::CONSUMER;
/// The bits of the row of [`Dropped`].
const HAS_SPARED_CALLEE: u8 = role::CLIENT;
const HAS_LOST_CALLEE: u8 = role::CALLS;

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

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.dropped.has_spared_callee {
            true => (Rows(self), &self.calls, &self.replies, self.callees.as_deref()).serialize(serializer),
            false => (Rows(self), &self.calls, &self.replies).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, Whole)
    }
}

struct Whole;

impl<'de> Visitor<'de> for Whole {
    type Value = Digest;

    fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str("a digest")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Digest, A::Error> {
        let missing = || A::Error::missing_field("part of a digest");
        let Read(mut digest) = parts.next_element()?.ok_or_else(missing)?;
        digest.calls = parts.next_element()?.ok_or_else(missing)?;
        digest.replies = parts.next_element()?.ok_or_else(missing)?;
        if digest.dropped.has_spared_callee {
            digest.callees = parts.next_element::<Option<Callees>>()?.ok_or_else(missing)?.map(Into::into);
        }
        Ok(digest)
    }
}

/// Writes all of a digest but its calls and replies.
struct Rows<'a>(&'a Digest);

impl Serialize for Rows<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Digest { nodes, covers, dropped, .. } = self.0;
        let dropped = (*dropped != Dropped::default()).then(|| dropped_row(*dropped));
        let others: Vec<Node> = covers.iter().flat_map(cover_rows).chain(dropped).collect();
        let mut rows = node::by_start(nodes);
        rows.extend(&others);
        write(&rows, serializer)
    }
}

fn cover_rows(Cover { parent, host, stretch, has_callee }: &Cover) -> impl Iterator<Item = Node> {
    let row = Node {
        parent: *parent,
        host: host.clone(),
        roles: if *has_callee { HAS_CALLEE } else { 0 },
        start_unix_ns: stretch.from_ns,
        duration_ns: stretch.to_ns - stretch.from_ns,
        own_ns: stretch.busy_ns,
        ..Node::default()
    };
    let unsure = || Node {
        parent: 0,
        roles: IS_UNSURE,
        duration_ns: stretch.unsure_ns,
        own_ns: stretch.unsure_ns,
        ..row.clone()
    };
    let unsure = (stretch.unsure_ns > 0).then(unsure);
    [row].into_iter().chain(unsure)
}

fn dropped_row(Dropped { wait_ns, callee_ns, children_ns, has_spared_callee, has_lost_callee }: Dropped) -> Node {
    let duration_ns = wait_ns.saturating_add(callee_ns);
    let roles = u8::from(has_spared_callee) * HAS_SPARED_CALLEE + u8::from(has_lost_callee) * HAS_LOST_CALLEE;
    Node { roles, start_unix_ns: children_ns, duration_ns, own_ns: wait_ns, ..Node::default() }
}

impl Digest {
    fn add_row(&mut self, row: Node) {
        if row.id != 0 || row.is(role::TOP) {
            self.nodes.push(row);
        } else if row.parent != 0 {
            let stretch =
                Stretch { from_ns: row.start_unix_ns, to_ns: row.end_unix_ns(), busy_ns: row.own_ns, unsure_ns: 0 };
            let has_callee = row.is(HAS_CALLEE);
            self.covers.push(Cover { parent: row.parent, host: row.host, stretch, has_callee });
        } else if row.is(IS_UNSURE) {
            let last = self.covers.last_mut().into_iter().map(|cover| &mut cover.stretch);
            last.for_each(|stretch| stretch.set_most(stretch.busy_ns.saturating_add(row.duration_ns)));
        } else {
            self.dropped.merge(Dropped {
                wait_ns: row.own_ns,
                callee_ns: row.duration_ns - row.own_ns,
                children_ns: row.start_unix_ns,
                has_spared_callee: row.is(HAS_SPARED_CALLEE),
                has_lost_callee: row.is(HAS_LOST_CALLEE),
            });
        }
    }
}

fn write<S: Serializer>(rows: &[&Node], serializer: S) -> Result<S::Ok, S::Error> {
    let mut previous = &Node::default();
    serializer.collect_seq(rows.iter().map(|&node| {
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

/// What [`Rows`] wrote.
struct Read(Digest);

impl<'de> Deserialize<'de> for Read {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut digest, mut previous) = (Digest::default(), Previous::default());
        Vec::deserialize(deserializer)?.into_iter().for_each(|written| digest.add_row(previous.follow_with(written)));
        node::sort(&mut digest.nodes);
        cover::tidy(&mut digest.covers);
        Ok(Self(digest))
    }
}

/// What a row leaves out, since the row before it has said so.
#[derive(Default)]
struct Previous {
    id: u64,
    start_unix_ns: u64,
    process: (Name, Name),
}

impl Previous {
    #[inline(always)]
    fn follow_with(&mut self, written: Written<Name, Box<Failure>>) -> Node {
        if let Some(process) = written.process {
            self.process = process;
        }
        self.start_unix_ns = self.start_unix_ns.wrapping_add_signed(written.start_step_ns);
        let duration_ns = written.duration_ns.min(u64::MAX - self.start_unix_ns);
        Node {
            id: written.id,
            parent: written.parent.map_or(std::mem::replace(&mut self.id, written.id), u64::from_le_bytes),
            host: self.process.0.clone(),
            service: self.process.1.clone(),
            name: written.name,
            roles: written.roles,
            start_unix_ns: self.start_unix_ns,
            duration_ns,
            own_ns: duration_ns.saturating_sub(written.children_ns),
            failure: written.failure,
        }
    }
}

/// Postcard writes text as it does bytes.
impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::new)
    }
}
