//! Chooses the nodes that could still matter, whatever the other pieces hold.

use std::cmp::Reverse;

use smallvec::{SmallVec, smallvec};

use crate::node::{Node, USUAL_NODES, role};
use crate::{Digest, cause};

/// A failure or a wait is passed up a chain of spans, with about three for each service on its way.
const CHAIN_PER_WIDTH: usize = 8;

/// The nodes, and which of them stay.
struct Choice<'a> {
    nodes: &'a [Node],
    is_kept: SmallVec<[bool; USUAL_NODES]>,
}

impl Choice<'_> {
    /// Keeps the `count` nodes of least rank, and returns the last of them if there were that many. Of equals, the
    /// earlier is kept.
    #[inline]
    fn keep<R: Ord>(&mut self, count: usize, rank: impl Fn(usize, &Node) -> Option<R>) -> Option<usize> {
        let ranked = self.nodes.iter().enumerate().filter_map(|(place, node)| Some((rank(place, node)?, place)));
        if count == 1 {
            return ranked.min().map(|(_, place)| place).inspect(|&place| self.is_kept[place] = true);
        }
        let mut ranked: SmallVec<[_; USUAL_NODES]> = ranked.collect();
        let last = (ranked.len() >= count).then(|| ranked.select_nth_unstable(count - 1).1.1);
        ranked.iter().take(count).for_each(|&(_, place)| self.is_kept[place] = true);
        last
    }
}

impl Digest {
    /// Keeps about `width` nodes for each purpose.
    pub(crate) fn reduce(&mut self, width: usize) {
        self.match_calls();
        let mut choice = Choice { nodes: &self.nodes, is_kept: smallvec![false; self.nodes.len()] };

        // For the title and the duration. Of spans that begin or end together, the longest says most.
        let timed = |node: &Node| (node.start_unix_ns != 0).then_some((Reverse(node.duration_ns), !node.is(role::TOP)));
        choice.keep(1, |_, node| Some(node.title_rank()));
        choice.keep(1, |_, node| Some((node.start_unix_ns, timed(node)?)));
        choice.keep(1, |_, node| Some((Reverse(node.end_unix_ns()), timed(node)?)));
        choice.keep(1, |_, node| node.is(role::CONSUMER).then_some(Reverse(node.end_unix_ns())));

        // For the longest wait. A caller can have it only if it beats the waits that no callee will shorten.
        let least =
            choice.keep(width, |_, node| (!node.is(role::CALLS) && !node.is_running()).then_some(Reverse(node.own_ns)));
        let least_ns = least.map_or(0, |place| self.nodes[place].own_ns);
        choice.keep(width + 2, |_, node| {
            (node.is(role::CALLS) && node.own_ns > least_ns).then_some(Reverse(node.own_ns))
        });
        // A span whose parent is elsewhere accounts for that parent's time.
        choice.keep(width, |_, node| (!node.is(role::PLACED)).then_some(Reverse(node.duration_ns)));
        // So does every long span, since its parent may arrive a second time in another piece. The bar is low
        // because `least_ns` may itself still fall.
        let is_link = |node: &Node| !node.is(role::PLACED) || width > 1;
        choice.keep(width * CHAIN_PER_WIDTH, |_, node| {
            (is_link(node) && node.duration_ns > least_ns / 2).then_some(Reverse(node.duration_ns))
        });

        // For the cause. A running visit may turn out to have crashed.
        choice.keep(width, |_, node| node.is_running().then_some(node.start_unix_ns));
        // The winner of a hedge shows that the loser was given up on purpose. Either may come first, unless the visit is whole.
        let losers: Vec<&Node> = self.nodes.iter().filter(|node| !self.is_answered(node)).collect();
        choice.keep(width, |_, node| {
            let has_loser = losers.iter().any(|loser| loser.id != node.id && node.may_have_outrun(loser));
            let may_get_loser = width > 1 && node.is(role::CLIENT) && node.failure.is_none();
            (has_loser || may_get_loser).then_some((!has_loser, !self.is_answered(node), Reverse(node.end_unix_ns())))
        });
        if self.nodes.iter().any(|node| node.failure.is_some()) {
            let ranks = cause::failure_ranks(&self.nodes);
            choice.keep(width * CHAIN_PER_WIDTH, |place, _| ranks[place]);
            // The callee of a call that failed gives that call its name.
            let is_failed_call = |id: u64| {
                self.nodes.iter().any(|node| node.id == id && node.is(role::CLIENT) && node.failure.is_some())
            };
            choice.keep(width, |_, node| {
                (node.is(role::TOP) && is_failed_call(node.parent)).then_some(Reverse(node.duration_ns))
            });
        }

        let mut is_kept = choice.is_kept.into_iter();
        self.nodes.retain(|_| is_kept.next() == Some(true));
        self.limit_calls(width * CHAIN_PER_WIDTH);
    }

    /// Drops each call that has its reply, and marks its span. The reply stays for as long as the span is not here.
    fn match_calls(&mut self) {
        self.replies.sort_unstable();
        self.replies.dedup();
        self.calls.sort_unstable();
        self.calls.dedup();
        self.calls.retain(|call| {
            let Ok(reply) = self.replies.binary_search(&call.key) else { return true };
            if let Some(span) = self.nodes.iter_mut().find(|node| node.id == call.span) {
                span.roles |= role::ANSWERED;
                self.replies.remove(reply);
            }
            false
        });
    }

    fn limit_calls(&mut self, count: usize) {
        if self.calls.len() > count {
            self.calls.sort_by_cached_key(|call| {
                !self.nodes.iter().any(|node| node.id == call.span && node.failure.is_some())
            });
            self.calls.truncate(count);
        }
        self.replies.truncate(count);
    }
}
