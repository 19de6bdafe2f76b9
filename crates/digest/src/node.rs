//! The spans that a digest keeps, and the time that each one spent itself.

use backtrail_model::twins::Misfit;
use backtrail_model::{Site, Text};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::cover::{self, Cover};
use crate::name::Name;

/// The loser of a hedge ends no later than this fraction of its duration after the winner.
const HEDGE_SLACK_DIVISOR: u64 = 50;

/// Node's SDK rounds a span's start to this and adds the exact duration, so a child can seem to end after its parent.
const COARSE_START_NS: u64 = 1_000_000;

/// Lists about this many nodes need no allocation.
pub const USUAL_NODES: usize = 32;

/// The bits of [`Node::roles`].
pub mod role {
    /// The span covers its visit, or is a stock SDK's span that may.
    pub const TOP: u8 = 1;
    /// Its visit is the request's entry, or cannot be told from one.
    pub const ENTRY: u8 = 2;
    /// It handles a message, so its parent did not wait for it.
    pub const CONSUMER: u8 = 4;
    /// It is a consumer, or part of a consumer's visit.
    pub const QUEUED: u8 = 8;
    /// It is a client span.
    pub const CLIENT: u8 = 16;
    /// It made a call, so another piece may account for its time.
    pub const CALLS: u8 = 32;
    /// A reduction found its parent.
    pub const PLACED: u8 = 64;
    /// A reduction found the replies to its calls.
    pub const ANSWERED: u8 = 128;
}

/// One span, or one visit that has begun and whose own span has not been seen.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Node {
    /// Zero for a visit that has only begun.
    pub id: u64,
    pub parent: u64,
    /// Where it ran, which for a stock SDK's span may not be the host of its agent.
    pub host: Name,
    pub service: Name,
    pub name: Name,
    pub roles: u8,
    /// On its host's clock; zero where it is unknown.
    pub start_unix_ns: u64,
    pub duration_ns: u64,
    /// At least the time that none of its children accounts for. It falls as more children become known.
    pub own_ns: u64,
    pub failure: Option<Box<Failure>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Failure {
    pub label: Text,
    /// For a client span, the service or address that it names.
    pub callee: Text,
    /// For a client span, whether an answer came, if its attributes say.
    pub is_answered: Option<bool>,
}

impl Node {
    /// Equal keys mean the same span. Siblings are neighbours in this order.
    pub fn key(&self) -> (u64, u64, u64, u64, &Name, &Name, &Name) {
        (self.parent, self.id, self.start_unix_ns, self.duration_ns, &self.host, &self.service, &self.name)
    }

    /// Adds what another copy of the same span knows.
    pub fn absorb(&mut self, other: Self) {
        self.roles |= other.roles;
        self.own_ns = self.own_ns.min(other.own_ns);
        self.failure = self.failure.take().max(other.failure);
    }

    /// Whether this span was exported while it was open, and `other` is a later copy.
    pub fn is_early_copy_of(&self, other: &Self) -> bool {
        !self.is_running()
            && (self.id, self.parent, self.start_unix_ns) == (other.id, other.parent, other.start_unix_ns)
            && self.duration_ns < other.duration_ns
            && self.is(role::CLIENT) == other.is(role::CLIENT)
            && self.shares_process_with(other)
    }

    /// Whether it is another span with the same ID, and no copy.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.id == other.id
            && !self.is_running()
            && !(self.shares_process_with(other) && self.start_unix_ns == other.start_unix_ns)
    }

    pub fn misfit_under(&self, parent: &Self) -> Misfit {
        let is_foreign = !self.is(role::TOP) && !self.shares_process_with(parent);
        Misfit::new(is_foreign, parent.start_unix_ns..=parent.end_unix_ns(), self.start_unix_ns)
    }

    pub fn is(&self, roles: u8) -> bool {
        self.roles & roles != 0
    }

    pub fn is_running(&self) -> bool {
        self.id == 0
    }

    /// Whether its parent may have waited for it.
    pub fn is_awaited(&self) -> bool {
        !self.is(role::CONSUMER) && (self.is_running() || self.id != self.parent)
    }

    pub fn end_unix_ns(&self) -> u64 {
        self.start_unix_ns.saturating_add(self.duration_ns)
    }

    pub fn shares_process_with(&self, other: &Self) -> bool {
        self.host == other.host && self.service == other.service
    }

    /// Whether it ran in a visit's process and during that visit. The spans between the two may have been dropped.
    pub fn is_part_of(&self, visit: &Self) -> bool {
        self.shares_process_with(visit)
            && self.start_unix_ns >= visit.start_unix_ns
            && (visit.is_running()
                || self.start_unix_ns <= visit.end_unix_ns()
                    && self.end_unix_ns().saturating_sub(COARSE_START_NS) <= visit.end_unix_ns())
    }

    /// Whether this call may have won a hedge against the other: it is the same call from the same process, it did not
    /// fail, and the other was given up as it ended, or while its answer was still being read.
    pub fn may_have_outrun(&self, other: &Self) -> bool {
        self.is(role::CLIENT)
            && self.failure.is_none()
            && self.name == other.name
            && self.shares_process_with(other)
            && self.start_unix_ns <= other.end_unix_ns()
            && self.end_unix_ns() >= other.end_unix_ns() - other.duration_ns / HEDGE_SLACK_DIVISOR
    }

    pub fn site(&self) -> Site {
        Site {
            service: self.service.to_text(),
            operation: self.name.to_text(),
            host: self.host.to_text(),
            span: self.id,
        }
    }

    /// The least names the trace: a root, then an entry, then any visit, each before a queue's consumer. Among equals
    /// a span whose parent is not in the trace comes first, then an ended span, and then the earliest.
    pub fn title_rank(&self) -> impl Ord + use<> {
        let roles = (!self.is(role::TOP), self.is(role::CONSUMER), !self.is(role::ENTRY));
        (self.parent != 0, roles, self.is(role::PLACED), self.is_running(), self.start_unix_ns.wrapping_sub(1))
    }
}

/// Sorts by key. Nodes are large, so many are first put in order by their IDs alone, which moves each once.
pub fn sort(nodes: &mut [Node]) {
    if nodes.len() > 8 {
        nodes.sort_by_cached_key(|node| u128::from(node.parent) << 64 | u128::from(node.id));
    }
    nodes.sort_unstable_by(|a, b| (a.parent, a.id).cmp(&(b.parent, b.id)).then_with(|| a.key().cmp(&b.key())));
}

/// The order in which nodes are written, since a parent then usually comes just before its child.
#[inline]
pub fn by_start(nodes: &[Node]) -> SmallVec<[&Node; USUAL_NODES]> {
    let mut nodes: SmallVec<_> = nodes.iter().collect();
    nodes.sort_by_key(|node: &&Node| node.start_unix_ns);
    nodes
}

/// The place of one of the nodes, which are sorted by key.
pub fn place(nodes: &[Node], node: &Node) -> usize {
    nodes.partition_point(|other| other.key() < node.key())
}

/// The places of a span's children among nodes that are sorted by key.
pub fn children(nodes: &[Node], id: u64) -> std::ops::Range<usize> {
    let first = nodes.partition_point(|node| node.parent < id);
    first..if id == 0 || nodes.get(first).is_none_or(|node| node.parent != id) {
        first
    } else {
        first + nodes[first..].partition_point(|node| node.parent == id)
    }
}

/// The children of a span that fit none of its twins better.
#[cold]
fn own_children(nodes: &[Node], parent: &Node) -> Vec<Node> {
    let twins = Vec::from_iter(nodes.iter().filter(|other| other.is_twin_of(parent)));
    let is_own = |child: &&Node| twins.iter().all(|twin| child.misfit_under(parent) <= child.misfit_under(twin));
    nodes[children(nodes, parent.id)].iter().filter(is_own).cloned().collect()
}

/// Drops each running visit whose own span is there, marks the spans of queue tasks, and takes
/// each child's time off its parent's own.
pub fn settle(nodes: &mut Vec<Node>, covers: &[Cover]) {
    let mut place = 0;
    while let Some(node) = nodes.get(place) {
        let mut siblings = nodes[place..].iter().take_while(|next| next.parent == node.parent);
        if node.is_running()
            && siblings.any(|next| !next.is_running() && next.is(role::TOP) && next.shares_process_with(node))
        {
            nodes.remove(place);
        } else {
            place += 1;
        }
    }
    for place in 0..nodes.len() {
        if nodes[place].is(role::CONSUMER) {
            let task = nodes[place].clone();
            nodes.iter_mut().filter(|node| node.is_part_of(&task)).for_each(|node| node.roles |= role::QUEUED);
        }
    }
    // The searches overlap in the processor only if nothing comes between them.
    let (mut parents, mut firsts) = (SmallVec::<[_; 2 * USUAL_NODES]>::new(), SmallVec::<[_; 2 * USUAL_NODES]>::new());
    parents.extend(nodes.iter().map(|node| node.parent));
    firsts.extend(nodes.iter().map(|node| parents.partition_point(|&parent| parent < node.id)));
    // By the place of a first child: how many spans have the ID that it names.
    let mut claims = SmallVec::<[u8; 2 * USUAL_NODES]>::from_elem(0, nodes.len() + 1);
    for (node, &first) in nodes.iter().zip(&firsts).filter(|(node, first)| parents.get(**first) == Some(&node.id)) {
        claims[first] = claims[first].saturating_add(u8::from(!node.is_running()));
    }
    for (place, &first) in firsts.iter().enumerate() {
        let parent = &nodes[place];
        let count = parents[first..].iter().take_while(|&&id| id == parent.id && id != 0).count();
        let (children, covered) = (first..first + count, cover::under(covers, parent.id));
        if children.is_empty() && covered.is_empty() {
            continue;
        }
        let own_ns = match claims[first] {
            0 | 1 => cover::own_ns(parent, &nodes[children.clone()], &covers[covered]),
            _ => cover::own_ns(parent, &own_children(nodes, parent), &covers[covered]),
        };
        nodes[place].own_ns = parent.own_ns.min(own_ns);
        nodes[children].iter_mut().for_each(|child| child.roles |= role::PLACED);
    }
}
