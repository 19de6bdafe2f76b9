//! The form in which a piece's digest crosses a link, waits on a coordinator, and is stored with a small trace.
//!
//! ```text
//! piece  count of nodes, nodes, 2 × count of covers + has a rest, covers, [rest]
//! node   flags, roles, ID, [parent], [host, service], start - the last start, duration, [name], [children's time], [failure]
//! cover  flags, [parent], [host], start - the last start, length, [idle time, unsure time]
//! ```
//!
//! A part in brackets is there if a flag says so. Otherwise a node has the last node's process and name, and is its child.
//! A cover is then under the first node, and on its host. Numbers are varints, and a failure and the rest are postcard.
//!
//! A pack leaves out each node's bytes from its ID to its duration, since its span has them. A change to those parts must
//! also be made in the pack's `echoes`, or they will take room on the disk again.

use backtrail_model::plain::append;
use backtrail_model::proto::{read_varint, write_varint};
use backtrail_model::record::take;
use serde::de::DeserializeOwned;

use crate::cover::{Cover, Stretch};
use crate::name::Name;
use crate::node::{self, Node, role};
use crate::{Call, Digest, Dropped};

mod flag {
    pub const PARENT: u8 = 1;
    pub const PROCESS: u8 = 2;
    /// A node has children, or a cover is not all busy.
    pub const TIMES: u8 = 4;
    pub const NAME: u8 = 8;
    pub const FAILURE: u8 = 16;
    /// [`crate::cover::Cover::has_callee`].
    pub const CALLEE: u8 = 32;
}

#[inline(always)]
fn flags<const N: usize>(bits: [(u8, bool); N]) -> u8 {
    bits.into_iter().map(|(bit, is_set)| if is_set { bit } else { 0 }).sum()
}

#[inline(always)]
fn write_start(start: u64, last: &mut u64, out: &mut Vec<u8>) {
    let step = start.wrapping_sub(std::mem::replace(last, start));
    write_varint(out, step << 1 ^ (step as i64 >> 63) as u64);
}

/// Returns a start and a duration, whose sum is sure to fit.
#[inline(always)]
fn take_times(last: &mut u64, bytes: &mut &[u8]) -> Option<(u64, u64)> {
    let step = read_varint(bytes)?;
    *last = last.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
    Some((*last, read_varint(bytes)?.min(u64::MAX - *last)))
}

fn take_postcard<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

impl Digest {
    pub(crate) fn append_piece(&self, out: &mut Vec<u8>) {
        let (nodes, nothing, mut start) = (node::by_start(&self.nodes), Node::default(), 0);
        write_varint(out, nodes.len() as u64);
        let mut last = &nothing;
        for &node in &nodes {
            node.append(std::mem::replace(&mut last, node), &mut start, out);
        }
        let has_rest = self.dropped != Dropped::default() || !self.calls.is_empty() || !self.replies.is_empty();
        write_varint(out, 2 * self.covers.len() as u64 + u64::from(has_rest));
        self.covers.iter().for_each(|cover| cover.append(nodes.first().unwrap_or(&last), &mut start, out));
        if has_rest {
            append(&(self.dropped, &self.calls, &self.replies), out);
        }
    }

    /// Takes one piece's digest off the front of `bytes` and adds it, which leaves this digest untidy.
    pub(crate) fn take_piece(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let (known, nothing, mut start) = (self.nodes.len(), Node::default(), 0);
        for _ in 0..read_varint(bytes)? {
            self.nodes.push(Node::take(self.nodes[known..].last().unwrap_or(&nothing), &mut start, bytes)?);
        }
        let code = read_varint(bytes)?;
        for _ in 0..code / 2 {
            self.covers.push(Cover::take(self.nodes.get(known).unwrap_or(&nothing), &mut start, bytes)?);
        }
        if code % 2 == 1 {
            let (dropped, calls, replies): (_, Vec<Call>, Vec<u32>) = take_postcard(bytes)?;
            self.dropped.merge(dropped);
            self.calls.extend(calls);
            self.replies.extend(replies);
        }
        Some(())
    }
}

impl Node {
    #[inline(always)]
    fn append(&self, last: &Self, start: &mut u64, out: &mut Vec<u8>) {
        let flags = flags([
            (flag::PARENT, self.parent != last.id),
            (flag::PROCESS, !self.shares_process_with(last)),
            (flag::NAME, self.name != last.name),
            (flag::TIMES, self.own_ns != self.duration_ns),
            (flag::FAILURE, self.failure.is_some()),
        ]);
        let has = |flag: u8| flags & flag != 0;
        out.extend_from_slice(&[flags, self.roles]);
        out.extend_from_slice(&self.id.to_le_bytes());
        has(flag::PARENT).then(|| out.extend_from_slice(&self.parent.to_le_bytes()));
        has(flag::PROCESS).then(|| [&self.host, &self.service].map(|name| name.append_to(out)));
        write_start(self.start_unix_ns, start, out);
        write_varint(out, self.duration_ns);
        has(flag::NAME).then(|| self.name.append_to(out));
        has(flag::TIMES).then(|| write_varint(out, self.duration_ns - self.own_ns));
        self.failure.iter().for_each(|failure| append(failure, out));
    }

    #[inline(always)]
    fn take(last: &Self, start: &mut u64, bytes: &mut &[u8]) -> Option<Self> {
        let ([flags, roles], id) = (take(bytes)?, u64::from_le_bytes(take(bytes)?));
        let has = |flag: u8| flags & flag != 0;
        let name =
            |flag, last: &Name, bytes: &mut &[u8]| if has(flag) { Name::take(bytes) } else { Some(last.clone()) };
        let parent = if has(flag::PARENT) { u64::from_le_bytes(take(bytes)?) } else { last.id };
        let (host, service) = (name(flag::PROCESS, &last.host, bytes)?, name(flag::PROCESS, &last.service, bytes)?);
        let (start_unix_ns, duration_ns) = take_times(start, bytes)?;
        let name = name(flag::NAME, &last.name, bytes)?;
        let own_ns = duration_ns.saturating_sub(if has(flag::TIMES) { read_varint(bytes)? } else { 0 });
        let failure = if has(flag::FAILURE) { Some(take_postcard(bytes)?) } else { None };
        // Only a visit that has begun has no ID.
        (id != 0 || roles & role::TOP != 0).then_some(())?;
        Some(Self { id, parent, host, service, name, roles, start_unix_ns, duration_ns, own_ns, failure })
    }
}

impl Cover {
    #[inline(always)]
    fn append(&self, first: &Node, start: &mut u64, out: &mut Vec<u8>) {
        let Stretch { from_ns, to_ns, busy_ns, unsure_ns } = self.stretch;
        let flags = flags([
            (flag::PARENT, self.parent != first.id),
            (flag::PROCESS, self.host != first.host),
            (flag::TIMES, busy_ns != to_ns - from_ns),
            (flag::CALLEE, self.has_callee),
        ]);
        let has = |flag: u8| flags & flag != 0;
        out.push(flags);
        has(flag::PARENT).then(|| out.extend_from_slice(&self.parent.to_le_bytes()));
        has(flag::PROCESS).then(|| self.host.append_to(out));
        write_start(from_ns, start, out);
        write_varint(out, to_ns - from_ns);
        has(flag::TIMES).then(|| append(&(to_ns - from_ns - busy_ns, unsure_ns), out));
    }

    #[inline(always)]
    fn take(first: &Node, start: &mut u64, bytes: &mut &[u8]) -> Option<Self> {
        let flags = *bytes.split_off_first()?;
        let has = |flag: u8| flags & flag != 0;
        let parent = if has(flag::PARENT) { u64::from_le_bytes(take(bytes)?) } else { first.id };
        let host = if has(flag::PROCESS) { Name::take(bytes)? } else { first.host.clone() };
        let (from_ns, length_ns) = take_times(start, bytes)?;
        let mut stretch = Stretch { from_ns, to_ns: from_ns + length_ns, busy_ns: length_ns, unsure_ns: 0 };
        if has(flag::TIMES) {
            stretch.busy_ns = length_ns.saturating_sub(read_varint(bytes)?);
            stretch.set_most(stretch.busy_ns.saturating_add(read_varint(bytes)?));
        }
        (parent != 0).then_some(Self { parent, host, stretch, has_callee: has(flag::CALLEE) })
    }
}
