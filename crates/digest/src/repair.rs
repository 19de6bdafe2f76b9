//! Mends what stock SDKs get wrong about a call and its callee: a span ID that they share, and clocks that disagree.

use std::borrow::Cow;

use crate::Digest;
use crate::node::{self, Node, role};

/// A callee that began this far outside its answered call is on another clock.
const SURELY_APART_NS: u64 = 1_000_000_000;
/// The clocks of at most this many processes are set.
const MOST_CLOCKS: usize = 16;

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
