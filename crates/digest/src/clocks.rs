//! Puts a trace's spans on one clock.

use backtrail_model::{Gap, GapReason, Text};

use crate::Digest;
use crate::name::Name;
use crate::node::{Node, USUAL_NODES};

/// What is known of the time, beyond what the spans say.
#[derive(Debug, Default)]
pub struct Clocks {
    /// The moment that the verdict speaks of, on the common clock.
    pub as_of_unix_ns: u64,
    /// How far each host's clock is ahead of the common one, sorted by host. A host that was not measured is left out.
    pub ahead_ns: Vec<(Text, i64)>,
    /// How far the common clock is ahead of the store's. Zero unless it is surely wrong.
    pub common_ahead_ns: i64,
}

impl Clocks {
    pub(crate) fn ahead_ns(&self, host: &Name) -> Option<i64> {
        self.ahead_ns
            .binary_search_by_key(&host.as_bytes(), |(host, _)| host.as_bytes())
            .ok()
            .map(|place| self.ahead_ns[place].1)
    }

    /// A host's time on the common clock. Zero, which is an unknown time, stays zero.
    pub(crate) fn common(&self, host: &Name, unix_ns: u64) -> u64 {
        if unix_ns == 0 { 0 } else { unix_ns.saturating_sub_signed(self.ahead_ns(host).unwrap_or(0)) }
    }
}

impl Digest {
    /// The hosts whose clocks [`Self::finish`] asks about, sorted.
    pub fn hosts(&self) -> Vec<Text> {
        let mut hosts = Vec::with_capacity(self.nodes.len());
        for host in self.nodes.iter().map(|node| &node.host) {
            // Looking through a few is quicker than sorting the repeats.
            if !hosts[..hosts.len().min(USUAL_NODES)].contains(&host) {
                hosts.push(host);
            }
        }
        hosts.sort_unstable();
        hosts.dedup();
        hosts.into_iter().map(Name::to_text).collect()
    }

    /// Whether [`Self::set_clocks`] and [`Self::fail_crashes`] would change nothing.
    pub(crate) fn is_as_it_seems(&self, clocks: &Clocks) -> bool {
        clocks.ahead_ns.iter().all(|&(_, ahead_ns)| ahead_ns == 0) && !self.nodes.iter().any(Node::is_running)
    }

    /// Moves every node to the common clock, and lets each visit that is known to run last until the verdict's moment.
    pub(crate) fn set_clocks(&mut self, clocks: &Clocks, gaps: &[Gap]) {
        for node in &mut self.nodes {
            node.start_unix_ns = clocks.common(&node.host, node.start_unix_ns);
            let runs = |gap: &Gap| gap.reason == GapReason::Running && node.host.is(&gap.host);
            let is_timed = || node.start_unix_ns != 0 && clocks.ahead_ns(&node.host).is_some();
            if node.is_running() && is_timed() && gaps.iter().any(runs) {
                node.duration_ns = clocks.as_of_unix_ns.saturating_sub(node.start_unix_ns);
            }
        }
    }
}
