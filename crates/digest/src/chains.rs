//! Chooses the failures that could still be on the way to the cause.

use std::cmp::Reverse;
use std::collections::VecDeque;

use backtrail_model::work;

use crate::cause::{decisive, failed_child, outlasting_sibling, passes_up};
use crate::node::{self, Node, role};

/// So many links at each end of a chain are always kept. Those between may be passed over.
const CHAIN_END: usize = 6;

/// The failures to keep, as places among the nodes.
#[derive(Default)]
pub struct Chains {
    pub kept: Vec<usize>,
    /// Each link that takes the place of a dropped ancestor, and the ID of the span that becomes its parent.
    pub joins: Vec<(usize, u64)>,
}

/// Follows chains of failures down to their ends, the likeliest first, until `most` nodes are kept.
pub fn choose(nodes: &[Node], width: usize, most: usize) -> Chains {
    let mut starts = starts(nodes, width);
    let (mut chains, mut is_seen) = (Chains::default(), vec![false; nodes.len()]);
    while let Some(start) = starts.pop_front().filter(|_| chains.kept.len() < most) {
        let links = std::iter::successors(Some(start), |link| failed_child(nodes, link)).inspect(work::step);
        let chain: Vec<&Node> =
            links.take_while(|link| !std::mem::replace(&mut is_seen[node::place(nodes, link)], true)).collect();
        let mut depth = 0;
        while let Some(&link) = chain.get(depth) {
            chains.kept.push(node::place(nodes, link));
            chains.kept.extend(outlasting_sibling(nodes, link).map(|sibling| node::place(nodes, sibling)));
            let children = &nodes[node::children(nodes, link.id)];
            // The rivals of the next link go before every chain that has less to do with this one.
            contenders(children.iter()).for_each(|rival| starts.insert(starts.len().min(width), rival));
            let mut next = depth + 1;
            if next >= CHAIN_END && children.iter().filter(|child| child.failure.is_some()).count() == 1 {
                while next + CHAIN_END < chain.len() && passes_up(nodes, chain[next + 1], link) {
                    next += 1;
                }
            }
            if next > depth + 1 {
                chains.joins.push((node::place(nodes, chain[next]), link.id));
            }
            depth = next;
        }
    }
    chains.kept.truncate(2 * most);
    chains
}

/// The failures among siblings that decide now, or may once more siblings are known: the last and the first to end.
fn contenders<'a>(siblings: impl Iterator<Item = &'a Node> + Clone) -> impl Iterator<Item = &'a Node> {
    let failed = siblings.filter(|node| node.failure.is_some());
    let by_end = |node: &&Node| node.end_unix_ns();
    [decisive(failed.clone()), failed.clone().max_by_key(by_end), failed.min_by_key(by_end)].into_iter().flatten()
}

/// Where chains begin: at the title, and at failures with no failed parent here.
fn starts(nodes: &[Node], width: usize) -> VecDeque<&Node> {
    let mut is_head: Vec<bool> = nodes.iter().map(|node| node.failure.is_some()).collect();
    for parent in nodes.iter().filter(|node| node.failure.is_some()) {
        node::children(nodes, parent.id).for_each(|child| is_head[child] &= !nodes[child].is_awaited());
    }
    let heads: Vec<&Node> = nodes.iter().zip(is_head).filter_map(|(node, is_head)| is_head.then_some(node)).collect();
    let title = nodes.iter().min_by_key(|node| node.title_rank()).filter(|title| title.failure.is_some());
    let mut starts: VecDeque<&Node> = title.into_iter().collect();
    // Visits whose callers are elsewhere may be the callees of one fan-out.
    starts.extend(contenders(heads.iter().copied().filter(|head| !head.is(role::PLACED))));
    starts.extend(contenders(heads.iter().copied().filter(|head| head.is(role::CALLS))));

    // A trigger may name any failure, and the longest is then taken.
    let mut longest: Vec<&Node> = nodes.iter().filter(|node| node.failure.is_some()).collect();
    longest.sort_by_key(|node| Reverse(node.duration_ns));
    starts.extend(longest.into_iter().take(width + 2));

    // A failure whose parent has yet to come may be the cause. One under a span that succeeded seldom is.
    for (is_placed, most) in [(false, usize::MAX), (true, 4 * width)] {
        let groups = heads.chunk_by(|a, b| a.parent == b.parent).filter(|group| group[0].is(role::PLACED) == is_placed);
        let mut by_end: Vec<&Node> = groups.flat_map(|siblings| contenders(siblings.iter().copied())).collect();
        by_end.sort_by_key(|node| node.end_unix_ns());
        by_end.dedup();
        starts.extend(by_end.iter().zip(by_end.iter().rev()).flat_map(|(&early, &late)| [early, late]).take(most));
    }
    starts
}
