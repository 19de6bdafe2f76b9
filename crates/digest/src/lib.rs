//! Works out a trace's [`Headline`](backtrail_model::Headline): its title, duration, longest wait and cause. Nothing
//! here does I/O or reads a clock.
//!
//! A coordinator never reads span bytes. Each agent instead feeds a piece's records to a [`Builder`], and sends the
//! resulting [`Digest`]: the few spans of that piece that could matter. The coordinator [merges](Digest::merge) the
//! digests, in any order and with any repeats, and [finishes](Digest::finish) the result when it seals the trace.

mod builder;
mod cause;
mod headline;
mod merger;
mod node;
mod reduce;
mod wire;

use backtrail_model::Text;
pub use builder::{Builder, Outline};
pub use merger::Merger;
use serde::{Deserialize, Serialize};

use crate::node::{Node, role};

/// A digest with more nodes than this is reduced to [`WIDE`]. Up to this size, merging loses nothing.
const MAX_NODES: usize = 256;
/// How many nodes a reduction keeps for each purpose, in a trace that outgrew [`MAX_NODES`].
const WIDE: usize = 16;
/// The same for a piece with part of a visit, and for a digest that is stored.
const NARROW: usize = 3;

/// A sketch of a trace's span tree, or of one piece of it. Its size is bounded whatever the number of spans.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Sorted by [`Node::key`], with no key twice, and [settled](node::settle).
    #[serde(with = "wire")]
    nodes: Vec<Node>,
    /// The requests whose piece had no reply to them.
    calls: Vec<Call>,
    /// The keys of the replies whose piece did not have their request.
    replies: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Call {
    /// A hash of the call's visit and number, which its reply shares.
    key: u32,
    span: u64,
    /// The service that was called, or else the address that was dialled.
    callee: Text,
}

impl Digest {
    /// Adds what another digest of the same trace knows.
    pub fn merge(&mut self, other: Self) {
        self.nodes.extend(other.nodes);
        self.tidy();
        self.calls.extend(other.calls);
        self.replies.extend(other.replies);
        if self.is_full() {
            self.reduce(WIDE);
        }
    }

    /// A smaller digest to store with a revision, into which later pieces can still be merged.
    pub fn compacted(&self) -> Self {
        let mut compacted = self.clone();
        compacted.reduce(NARROW);
        compacted
    }

    /// Sorts the nodes, joins those of one span, and settles them.
    fn tidy(&mut self) {
        node::sort(&mut self.nodes);
        self.nodes.dedup_by(|repeat, kept| {
            let is_same = repeat.id == kept.id && repeat.key() == kept.key();
            if is_same {
                kept.absorb(std::mem::take(repeat));
            }
            is_same
        });
        node::settle(&mut self.nodes);
    }

    fn is_full(&self) -> bool {
        self.nodes.len().max(self.calls.len()).max(self.replies.len()) > MAX_NODES
    }

    /// A call record that is sent again can outlive its reply, so a reply that was once seen decides.
    fn is_answered(&self, call: &Node) -> bool {
        call.is(role::ANSWERED) || self.unanswered(call.id).next().is_none()
    }

    /// The requests from this span that have no reply.
    fn unanswered(&self, span: u64) -> impl Iterator<Item = &Call> {
        self.calls.iter().filter(move |call| call.span == span && !self.replies.contains(&call.key))
    }
}
