//! Chooses the nodes that could still matter, whatever the other pieces hold.

use std::cmp::Reverse;

use backtrail_model::work;
use smallvec::{SmallVec, smallvec};

use crate::cover::{self, Cover};
use crate::node::{self, Node, USUAL_NODES, role};
use crate::{Digest, MAX_NODES, chains};

/// How much a reduction keeps.
#[derive(Clone, Copy)]
pub struct Budget {
    /// The piece is a whole visit, so other pieces can change its spans' own times only through its calls.
    is_whole: bool,
    /// Nodes for each purpose that has no number of its own.
    width: usize,
    /// Calls that may have the longest wait, which only their callees' pieces can tell.
    callers: usize,
    /// Failures. The last chain may take as many again.
    failures: usize,
    /// Calls with no reply, and replies with no call.
    open_calls: usize,
    covers: usize,
    covers_a_parent: usize,
}

impl Budget {
    /// For a digest that has outgrown [`MAX_NODES`].
    pub const WIDE: Self = Self {
        is_whole: false,
        width: 16,
        callers: 128,
        failures: 128,
        open_calls: 128,
        covers: 256,
        covers_a_parent: 16,
    };
    /// For a piece with part of a visit, or with a stock SDK's spans.
    pub const PART: Self = Self { width: 3, open_calls: 24, ..Self::WIDE };
    pub const WHOLE_VISIT: Self = Self { is_whole: true, width: 1, open_calls: 8, covers_a_parent: 4, ..Self::WIDE };
    /// For a digest that is stored with a revision.
    pub const STORED: Self = Self { callers: 5, covers: 24, covers_a_parent: 4, ..Self::PART };
}

// A reduction frees over a third of a full digest, so its cost is spread over that many spans.
const _: () = {
    let Budget { width, callers, failures, covers, .. } = Budget::WIDE;
    assert!(
        5 + FRAMEWORK_SPANS + GIVEN_UP_CALLS + ROLLBACKS + 7 * width + callers + 2 * failures < MAX_NODES * 2 / 3
            && covers < MAX_NODES * 2 / 3
    );
};

/// So many of the longest spans that succeeded over a failure are kept.
const FRAMEWORK_SPANS: usize = 3;

/// So many of the longest calls with no reply are kept.
const GIVEN_UP_CALLS: usize = 3;

/// So many of the longest rollbacks are kept.
const ROLLBACKS: usize = 3;

/// A digest of no more nodes than this keeps them all, unless it is of a whole visit. A lone node is always kept.
const FEW_NODES: usize = 16;

/// The nodes, and which of them stay.
struct Choice<'a> {
    nodes: &'a [Node],
    is_kept: SmallVec<[bool; USUAL_NODES]>,
}

impl Choice<'_> {
    /// Keeps the `count` nodes of least rank, and returns the last of them if there were that many. Of equals, the
    /// earlier is kept.
    #[inline]
    fn keep<R: Ord>(&mut self, count: usize, rank: impl Fn(&Node) -> Option<R>) -> Option<usize> {
        let candidates = self.nodes.iter().enumerate().filter_map(|(place, node)| Some((rank(node)?, place)));
        if count == 1 {
            return candidates.min().map(|(_, place)| place).inspect(|&place| self.is_kept[place] = true);
        }
        // Collecting them would copy the whole array, however few they are.
        let mut ranked = SmallVec::<[_; USUAL_NODES]>::new();
        candidates.for_each(|candidate| ranked.push(candidate));
        let last = (ranked.len() >= count).then(|| ranked.select_nth_unstable(count - 1).1.1);
        ranked.iter().take(count).for_each(|&(_, place)| self.is_kept[place] = true);
        last
    }
}

impl Digest {
    pub(crate) fn reduce(&mut self, budget: Budget) {
        self.nodes.iter().for_each(work::step);
        self.match_calls();
        if self.nodes.len() > if budget.is_whole { 1 } else { FEW_NODES } {
            self.drop_nodes(budget);
        }
        self.limit_covers(budget);
        self.limit_calls(budget.open_calls);
    }

    fn drop_nodes(&mut self, budget: Budget) {
        let width = budget.width;
        let mut choice = Choice { nodes: &self.nodes, is_kept: smallvec![false; self.nodes.len()] };

        // For the title and the duration. Of spans that begin or end together, the longest says most.
        let timed = |node: &Node| (node.start_unix_ns != 0).then_some((Reverse(node.duration_ns), !node.is(role::TOP)));
        choice.keep(width, |node| Some(node.title_rank()));
        choice.keep(1, |node| Some((node.start_unix_ns, timed(node)?)));
        choice.keep(1, |node| Some((Reverse(node.end_unix_ns()), timed(node)?)));
        choice.keep(1, |node| node.is(role::CONSUMER).then_some(Reverse(node.end_unix_ns())));
        // A callee whose clock is behind seems to begin before the entry, and only its caller shows that it did not.
        choice.keep(width, |node| node.is(role::CALLS).then_some(node.start_unix_ns));

        // For the longest wait. A caller can have it only if it beats the waits that no callee will shorten.
        let least =
            choice.keep(width, |node| (!node.is(role::CALLS) && !node.is_running()).then_some(Reverse(node.own_ns)));
        let least_ns = least.map_or(0, |place| self.nodes[place].own_ns);
        choice.keep(budget.callers, |node| {
            (node.is(role::CALLS) && node.own_ns > least_ns).then_some(Reverse(node.own_ns))
        });
        // A span whose parent is elsewhere may be the callee of a call that fails, or show what its parent waited for.
        choice.keep(width, |node| (!node.is(role::PLACED)).then_some(Reverse(node.duration_ns)));

        let joins = self.keep_for_cause(&mut choice, budget);
        let is_kept = choice.is_kept;
        let dropped = self.nodes.iter().zip(&is_kept).filter(|(_, is_kept)| !**is_kept);
        let wait_ns = dropped.map(|(node, _)| node.own_ns).max().unwrap_or(0);
        if !budget.is_whole || wait_ns > least_ns {
            self.dropped.wait_ns = self.dropped.wait_ns.max(wait_ns);
        }
        if self
            .nodes
            .iter()
            .zip(&is_kept)
            .any(|(node, is_kept)| !is_kept && node.is_failed_callee() && node.is(role::TOP))
        {
            self.dropped.has_spared_callee |= self.callees.is_some();
            self.dropped.has_lost_callee |= self.callees.is_none();
        }
        self.cover_dropped(&is_kept, budget);
        joins.iter().for_each(|&(place, parent)| self.nodes[place].parent = parent);
        let mut is_kept = is_kept.into_iter();
        self.nodes.retain(|_| is_kept.next() == Some(true));
        if !joins.is_empty() {
            node::sort(&mut self.nodes);
        }
    }

    /// Returns the [joins](chains::Chains::joins) of the chains that it keeps.
    fn keep_for_cause(
        &self,
        choice: &mut Choice<'_>,
        Budget { width, failures, is_whole, .. }: Budget,
    ) -> Vec<(usize, u64)> {
        let is_eventful = |node: &Node| node.is_running() || node.failure.is_some();
        if is_whole && self.calls.is_empty() && !self.nodes.iter().any(is_eventful) {
            return Vec::new();
        }
        // A running visit may turn out to have crashed.
        choice.keep(width, |node| node.is_running().then_some(node.start_unix_ns));
        // The winner of a hedge shows that the loser was given up on purpose. Either may come first, unless the visit is whole.
        let losers: Vec<&Node> = self.nodes.iter().filter(|node| !self.is_answered(node)).collect();
        choice.keep(width, |node| {
            let has_loser = losers.iter().any(|loser| loser.id != node.id && node.may_have_outrun(loser));
            let may_get_loser = !is_whole && node.is(role::CLIENT) && node.failure.is_none();
            (has_loser || may_get_loser).then(|| (!has_loser, !self.is_answered(node), Reverse(node.end_unix_ns())))
        });
        // A call that was given up has not failed, and still shows what a timeout waited for.
        choice.keep(GIVEN_UP_CALLS, |node| (!self.is_answered(node)).then_some(Reverse(node.duration_ns)));
        // The first and the last of many tries show for how long.
        if losers.len() > GIVEN_UP_CALLS {
            choice.keep(1, |node| (!self.is_answered(node)).then_some(node.start_unix_ns));
            choice.keep(1, |node| (!self.is_answered(node)).then_some(Reverse(node.end_unix_ns())));
        }
        let has_failure = self.nodes.iter().any(|node| node.failure.is_some());
        // A rollback shows that its parent was still passing a failure on. That failure may be in another piece.
        if has_failure || !is_whole {
            choice.keep(ROLLBACKS, |node| node.is_rollback().then_some(Reverse(node.duration_ns)));
        }
        if !has_failure {
            return Vec::new();
        }
        let chains = chains::choose(&self.nodes, width, failures);
        // The callee of a call that failed gives that call its name.
        let calls = chains.kept.iter().map(|&place| &self.nodes[place]).filter(|node| node.is(role::CLIENT));
        let callees = calls.flat_map(|call| node::children(&self.nodes, call.id));
        let callees = callees.filter(|&place| self.nodes[place].is(role::TOP)).take(width);
        chains.kept.iter().copied().chain(callees).for_each(|place| choice.is_kept[place] = true);
        // The length of a span that succeeded shows whether it handled the failure under it, or is a framework's.
        let mut parents: Vec<u64> = chains.kept.iter().map(|&place| self.nodes[place].parent).collect();
        parents.sort_unstable();
        choice.keep(FRAMEWORK_SPANS, |node| {
            (node.failure.is_none() && parents.binary_search(&node.id).is_ok()).then_some(Reverse(node.duration_ns))
        });
        chains.joins
    }

    /// Gives covers to each parent that loses a child. They take in the kept children too, so that no child lies in a
    /// cover's window without counting.
    fn cover_dropped(&mut self, is_kept: &[bool], budget: Budget) {
        let is_final = |child: &Node| {
            let has_callees = |parent: &Node| parent.id == child.parent && parent.is(role::CALLS);
            budget.is_whole && child.is(role::PLACED) && !self.nodes.iter().any(has_callees)
        };
        let mut first = 0;
        for siblings in self.nodes.chunk_by(|a, b| a.parent == b.parent) {
            let loses_one = is_kept[first..][..siblings.len()].contains(&false);
            first += siblings.len();
            if loses_one && siblings[0].parent != 0 && !is_final(&siblings[0]) {
                let awaited = siblings.iter().filter(|child| child.is_awaited() && child.duration_ns > 0);
                self.covers.extend(awaited.map(Cover::of));
            }
        }
        cover::tidy(&mut self.covers);
    }

    fn limit_covers(&mut self, budget: Budget) {
        cover::coarsen(&mut self.covers, budget.covers_a_parent);
        let dropped = &mut self.dropped;
        // A parent that has had this time taken off may be sent again, without its children.
        cover::limit(&mut self.covers, budget.covers, |has_callee, busy_ns| {
            let bound_ns = if has_callee { &mut dropped.callee_ns } else { &mut dropped.children_ns };
            *bound_ns = busy_ns.max(*bound_ns);
        });
    }

    /// Drops each call that has its reply, and marks a span that has no call left. A reply stays for as long as its
    /// span is not marked.
    fn match_calls(&mut self) {
        self.replies.sort_unstable();
        self.replies.dedup();
        self.calls.sort_unstable();
        self.calls.dedup();
        let answered: SmallVec<[_; USUAL_NODES]> =
            self.calls.extract_if(.., |call| self.replies.binary_search(&call.key).is_ok()).collect();
        for call in answered.iter().filter(|call| self.calls.iter().all(|open| open.span != call.span)) {
            if let Some(span) = self.nodes.iter_mut().find(|node| node.id == call.span) {
                span.roles |= role::ANSWERED;
                self.replies.retain(|&key| key != call.key);
            }
        }
    }

    fn limit_calls(&mut self, count: usize) {
        if self.calls.len() > count {
            self.calls.sort_by_cached_key(|call| {
                let spans = self.nodes.iter().filter(|node| node.id == call.caller());
                Reverse(spans.map(|span| span.failure.is_some()).max())
            });
            self.calls.truncate(count);
        }
        self.replies.truncate(count);
    }
}
