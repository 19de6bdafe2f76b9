//! Works out a trace's [`Headline`](backtrail_model::Headline): its title, duration, longest wait and cause. Nothing
//! here does I/O or reads a clock.
//!
//! A coordinator never reads span bytes. Each agent instead feeds a piece's records to a [`Builder`], and sends the
//! resulting [`Digest`]: the few spans of that piece that could matter. The coordinator [merges](Digest::merge) the
//! digests, in any order and with any repeats, and [finishes](Digest::finish) the result when it seals the trace.

mod builder;
mod callees;
mod cause;
mod chains;
mod clocks;
mod cover;
mod headline;
mod merger;
mod name;
mod node;
mod piece;
mod reduce;
mod repair;
mod wire;

use std::sync::Arc;

use backtrail_model::{Site, Text};
pub use builder::{Builder, Outline};
pub use clocks::Clocks;
pub use merger::Merger;
use serde::{Deserialize, Serialize};

use crate::callees::Callees;
use crate::cover::Cover;
use crate::node::{Node, role};
use crate::reduce::Budget;

/// A digest with more nodes than this is reduced to [`Budget::WIDE`]. Up to this size, merging loses nothing.
const MAX_NODES: usize = 768;

/// A sketch of a trace's span tree, or of one piece of it. Its size is bounded whatever the number of spans:
/// tens of kilobytes, and a few megabytes more for a trace with thousands of failed callees.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    /// Sorted by [`Node::key`], with no key twice, and [settled](node::settle).
    nodes: Vec<Node>,
    /// [Tidy](cover::tidy).
    covers: Vec<Cover>,
    dropped: Dropped,
    /// The requests whose piece had no reply to them.
    calls: Vec<Call>,
    /// The keys of the replies whose piece did not have their request.
    replies: Vec<u32>,
    /// `None` until the trace has shown itself to be large. From then on it has every failed callee that `nodes` gets.
    callees: Option<Arc<Callees>>,
}

/// Bounds on what reductions have forgotten, from which a headline knows when it cannot name the longest wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Dropped {
    /// The most own time of a dropped span.
    wait_ns: u64,
    /// The most time that forgotten callees account for in any one call.
    callee_ns: u64,
    /// The most time that forgotten children account for in any one other span.
    children_ns: u64,
    /// A failed callee was dropped, and is in [`Digest::callees`] unless those have overflowed.
    has_spared_callee: bool,
    /// A failed callee was dropped for good.
    has_lost_callee: bool,
}

impl Dropped {
    fn merge(&mut self, other: Self) {
        self.wait_ns = self.wait_ns.max(other.wait_ns);
        self.callee_ns = self.callee_ns.max(other.callee_ns);
        self.children_ns = self.children_ns.max(other.children_ns);
        self.has_spared_callee |= other.has_spared_callee;
        self.has_lost_callee |= other.has_lost_callee;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Call {
    /// A hash of the call's visit and number, which its reply shares.
    key: u32,
    span: u64,
    /// The service that was called, or else the address that was dialled.
    callee: Text,
}

impl Call {
    /// The key of a stock SDK's HTTP request that ended with neither a status nor an error. It was most likely cancelled, but a
    /// span that was made by hand looks the same.
    const WITHOUT_STATUS: u32 = u32::MAX;

    /// Digests have no version, and 0.6.0 takes any call of a span for unanswered. It finds no span with the inverted ID.
    fn without_status(span: u64, callee: Text) -> Self {
        Self { key: Self::WITHOUT_STATUS, span: !span, callee }
    }

    fn caller(&self) -> u64 {
        if self.key == Self::WITHOUT_STATUS { !self.span } else { self.span }
    }
}

#[test]
fn a_reader_that_lacks_calls_without_status_does_not_find_their_span() {
    let call = Call::without_status(7, Text::default());
    assert!(call.span != 7 && call.caller() == 7);
}

impl Digest {
    /// Adds what another digest of the same trace knows.
    pub fn merge(&mut self, mut other: Self) {
        if self.callees.is_some() || other.callees.is_some() {
            self.spare_callees().merge(other.spare_callees());
        }
        self.nodes.extend(other.nodes);
        self.covers.extend(other.covers);
        self.dropped.merge(other.dropped);
        self.tidy();
        self.calls.extend(other.calls);
        self.replies.extend(other.replies);
        if self.is_full() {
            self.reduce(Budget::WIDE);
        }
    }

    /// A smaller digest to store with a revision, into which later pieces can still be merged.
    pub fn compacted(&self) -> Self {
        let mut compacted = self.clone();
        compacted.reduce(Budget::STORED);
        compacted
    }

    /// The service of a host's span with this parent, or else of any of the host's spans.
    pub fn service_under(&self, parent: u64, host: &str) -> Option<&str> {
        let children = self.nodes[node::children(&self.nodes, parent)].iter();
        let is_there = |node: &&Node| node.host.as_bytes() == host.as_bytes();
        // A stock SDK's span may have run on another machine than its agent's.
        let stock = || children.clone().find(|child| child.is(role::ENTRY) && !child.is(role::CONSUMER));
        (self.sharing_callees().find(|callee| callee.id == parent))
            .or_else(|| children.clone().chain(&self.nodes).find(is_there))
            .or_else(stock)
            .and_then(|node| str::from_utf8(node.service.as_bytes()).ok())
    }

    /// The host of each span that has no parent, and its start by that host's clock.
    pub fn root_starts_unix_ns(&self) -> impl Iterator<Item = (&str, u64)> {
        let roots = self.nodes.iter().filter(|node| node.parent == 0);
        roots.map(|node| (str::from_utf8(node.host.as_bytes()).unwrap_or_default(), node.start_unix_ns))
    }

    /// Whether the site is a callee's, with its caller's span.
    pub fn is_callee(&self, site: &Site) -> bool {
        let mut spans = self.nodes.iter().filter(|node| node.id == site.span).peekable();
        spans.peek().is_some() && spans.all(|node| node.service != site.service)
    }

    /// The pieces that are kept beside the nodes. The first is all that the digest had until then.
    fn spare_callees(&mut self) -> &mut Callees {
        let mut first = Callees::default();
        if self.callees.is_none() && self.nodes.iter().any(Node::is_failed_callee) {
            let mut piece = Vec::new();
            self.append_piece(&mut piece);
            first.keep(&piece, &self.nodes);
        }
        Arc::make_mut(self.callees.get_or_insert_with(|| first.into()))
    }

    /// Whether a failed call may have a failed callee that this digest knows nothing of.
    fn may_lack_callee(&self) -> bool {
        let has_overflowed = self.callees.as_ref().is_some_and(|callees| callees.has_overflowed);
        self.dropped.has_lost_callee || self.dropped.has_spared_callee && has_overflowed
    }

    /// Sorts the nodes, joins those of one span, and settles them.
    fn tidy(&mut self) {
        node::sort(&mut self.nodes);
        self.nodes.dedup_by(|repeat, kept| {
            let is_same = repeat.id == kept.id && repeat.key() == kept.key();
            if is_same {
                kept.absorb(std::mem::take(repeat));
            } else if repeat.id == kept.id && kept.is_early_copy_of(repeat) {
                std::mem::swap(kept, repeat);
                return true;
            }
            is_same
        });
        cover::tidy(&mut self.covers);
        node::settle(&mut self.nodes, &self.covers);
    }

    /// Whether the request failed where it entered the fleet, or in a consumer.
    pub fn has_failed_entry(&self) -> bool {
        self.nodes.iter().any(|node| node.failure.is_some() && (node.parent == 0 || node.is(node::role::ENTRY)))
    }

    fn is_full(&self) -> bool {
        self.nodes.len().max(self.covers.len()).max(self.calls.len()).max(self.replies.len()) > MAX_NODES
    }

    fn is_answered(&self, call: &Node) -> bool {
        self.unanswered(call).next().is_none()
    }

    /// The requests from this span that have no reply. A call record that was stored, or is sent again, can outlive its
    /// reply, so a reply that was once seen decides.
    fn unanswered(&self, caller: &Node) -> impl Iterator<Item = &Call> {
        let calls = if caller.is(role::ANSWERED) { &[] } else { &self.calls[..] };
        calls.iter().filter(move |call| call.caller() == caller.id && !self.replies.contains(&call.key))
    }
}
