//! Mends span IDs that two spans share, and the clocks of a call and its callee that disagree.

use std::borrow::Cow;

use smallvec::SmallVec;

use crate::Digest;
use crate::node::{self, Node, USUAL_NODES, role};

/// A callee that began this far outside its answered call is on another clock.
const SURELY_APART_NS: u64 = 1_000_000_000;
/// The clocks of at most this many processes are set.
const MOST_CLOCKS: usize = 16;
/// An odd number, so that its multiples differ.
const ALIAS_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

impl Digest {
    /// The server spans that have their caller's ID, as in Zipkin's model.
    pub(crate) fn sharing_callees(&self) -> impl Iterator<Item = &Node> {
        let has_caller = |callee: &Node| self.nodes.iter().any(|call| call.id == callee.id && call.is(role::CLIENT));
        self.nodes.iter().filter(move |it| it.is(role::ENTRY) && !it.is(role::CLIENT) && has_caller(it))
    }

    /// Makes each such span the child of its call, which gets the inverted ID. Returns the IDs that were shared.
    pub(crate) fn split_shared_ids(this: &mut Cow<'_, Self>) -> Vec<u64> {
        let shared = Vec::from_iter(this.sharing_callees().map(|callee| callee.id));
        if !shared.is_empty() {
            let digest = this.to_mut();
            for node in digest.nodes.iter_mut().filter(|node| shared.contains(&node.id)) {
                *if node.is(role::CLIENT) { &mut node.id } else { &mut node.parent } = !node.id;
            }
            let calls = digest.calls.iter_mut().filter(|call| shared.contains(&call.caller()));
            calls.for_each(|call| call.span = !call.span);
            digest.tidy();
        }
        shared
    }

    /// Gives each span that shares its ID by chance an alias, which the children that fit it best then name. A caller keeps the
    /// ID, since calls and gaps name it. Returns each alias with its ID.
    pub(crate) fn part_twins(this: &mut Cow<'_, Self>) -> Vec<(u64, u64)> {
        let ended = this.nodes.iter().enumerate().filter(|(_, node)| !node.is_running());
        let mut spans: SmallVec<[_; USUAL_NODES]> =
            ended.map(|(place, node)| (node.id, !node.is(role::CALLS), place)).collect();
        spans.sort_unstable();
        let mut aliases = Vec::new();
        for twins in spans.chunk_by(|a, b| a.0 == b.0).filter(|twins| twins.len() > 1) {
            let (nodes, (id, _, keeper)) = (&mut this.to_mut().nodes, twins[0]);
            let places = twins.iter().map(|&(.., place)| place);
            let parted = Vec::from_iter(places.clone().filter(|&place| nodes[place].is_twin_of(&nodes[keeper])));
            for place in parted {
                nodes[place].id = id ^ ALIAS_STEP.wrapping_mul(place as u64 + 1);
                aliases.push((nodes[place].id, id));
            }
            for child in 0..nodes.len() {
                if nodes[child].parent == id {
                    let others = places.clone().filter(|&place| place != child);
                    let parent = others.min_by_key(|&place| nodes[child].misfit_under(&nodes[place]));
                    nodes[child].parent = parent.map_or(id, |place| nodes[place].id);
                }
            }
        }
        if !aliases.is_empty() {
            node::sort(&mut this.to_mut().nodes);
        }
        aliases
    }

    /// Moves each callee that lies outside its answered call into it. The title keeps its time.
    pub(crate) fn align_callees(this: &mut Cow<'_, Self>) {
        for _ in 0..MOST_CLOCKS {
            let Some((call, callee)) = this.stray_callee().map(|(call, callee)| (call.clone(), callee.clone())) else {
                return;
            };
            let start_unix_ns = call.start_unix_ns + (call.duration_ns - callee.duration_ns) / 2;
            let step_ns = start_unix_ns.wrapping_sub(callee.start_unix_ns) as i64;
            // Whatever lies apart from the call in the same direction shares the callee's clock, such as a phone's whole backend.
            let is_on_its_clock = |node: &Node| {
                let apart_ns = |other: &Node| node.start_unix_ns.abs_diff(other.start_unix_ns);
                let is_beside = node.host == callee.host && apart_ns(&callee) < apart_ns(&call);
                node.shares_process_with(&callee) || is_beside && !node.shares_process_with(&call)
            };
            let digest = this.to_mut();
            for node in digest.nodes.iter_mut().filter(|node| node.start_unix_ns != 0 && is_on_its_clock(node)) {
                node.start_unix_ns = node.start_unix_ns.saturating_add_signed(step_ns);
            }
            digest.tidy();
        }
    }

    /// The call and the callee that are nearest to the request, of those whose clocks surely differ. A span that names no machine
    /// has its agent's host, so only a callee on its caller's host can have passed for being on the same clock.
    fn stray_callee(&self) -> Option<(&Node, &Node)> {
        let calls = self.nodes.iter().filter(|call| call.is(role::CLIENT) && call.start_unix_ns != 0);
        let pairs =
            calls.flat_map(|call| self.nodes[node::children(&self.nodes, call.id)].iter().map(move |it| (call, it)));
        let is_stray = |&(call, callee): &(&Node, &Node)| {
            let (early_ns, late_ns) = (
                call.start_unix_ns.saturating_sub(callee.start_unix_ns),
                callee.start_unix_ns.saturating_sub(call.end_unix_ns()),
            );
            (early_ns > SURELY_APART_NS || late_ns > SURELY_APART_NS && !self.gave_up_on(call, callee))
                && callee.is(role::ENTRY)
                && callee.is_awaited()
                && (1..=call.duration_ns).contains(&callee.duration_ns)
                && callee.host == call.host
                && callee.service != call.service
        };
        pairs.filter(is_stray).max_by_key(|(call, _)| call.duration_ns)
    }
}
