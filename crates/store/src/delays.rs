//! Which store nodes are slow, judged by the delays that the nodes measure to each other.
//!
//! A node with a bad link or little CPU sees itself as idle and all of its peers as slow. So no node judges by its own
//! measurements: each publishes them, and everyone looks for the node that the long delays have in common.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// A delay is long if it is this many times the lower quartile of its kind, plus the kind's [`Kind::slack`]. With one
/// slow node of three, four of the six round trips are long, so the median would not do.
const TIMES_USUAL: u32 = 4;
/// A node that was slow or away is relied on again after this long. A takeover can delay a shard by a second, so a node
/// that flaps delays its shards for at most a tenth of the time.
const PROBATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// How long the peer takes to answer a poll. It shows distance, loss, a queue on a link and a lack of CPU.
    RoundTrip,
    /// The age of the oldest entry that the peer, a voter, has yet to acknowledge to its leader. It shows a narrow link
    /// or a slow disk, and a node that is still catching up.
    Replication,
    /// The age of the oldest entry that waits for the node's own disk. The peer is the node itself.
    Disk,
}

impl Kind {
    /// A delay that does no harm: a tenth of the 0.2 s that a read may take, or an eighth of the 2 s for a write.
    pub fn slack(self) -> Duration {
        Duration::from_millis(if self == Self::RoundTrip { 20 } else { 250 })
    }
}

/// What one node has measured.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delay {
    pub kind: Kind,
    pub peer: u64,
    pub time: Duration,
}

/// What [`find_slow`] has said of a node over time.
#[derive(Clone, Copy, Default)]
pub enum Trouble {
    #[default]
    Never,
    Present,
    Ended(Instant),
}

impl Trouble {
    /// Says whether the trouble has just begun.
    pub fn update(&mut self, is_found: bool) -> bool {
        let was_present = self.is_present();
        match (was_present, is_found) {
            (_, true) => *self = Self::Present,
            (true, false) => *self = Self::Ended(Instant::now()),
            (false, false) => {}
        }
        is_found && !was_present
    }

    pub fn is_present(self) -> bool {
        matches!(self, Self::Present)
    }

    /// Zero while it lasts, and rising evenly to one over the [`PROBATION`] that follows.
    pub fn recovery(self) -> f64 {
        match self {
            Self::Never => 1.0,
            Self::Present => 0.0,
            Self::Ended(since) => since.elapsed().div_duration_f64(PROBATION).min(1.0),
        }
    }
}

#[derive(Clone, Copy)]
struct Edge {
    kind: Kind,
    /// The node that measured it, and the peer.
    ends: [u64; 2],
    is_long: bool,
}

/// The slow nodes, given the delays of each node that answers, and for each whether it falls behind on writes.
///
/// The node with the most long delays is named first, and its delays are then not held against their other ends. At
/// most a third of the nodes that answer are named: if more are slow, the cluster is busy and moving work gains nothing.
pub fn find_slow(reports: &BTreeMap<u64, &[Delay]>) -> BTreeMap<u64, bool> {
    let all = || reports.iter().flat_map(|(&node, delays)| delays.iter().map(move |delay| (node, delay)));
    let mut slow = BTreeMap::new();
    if all().all(|(_, delay)| delay.time <= delay.kind.slack()) {
        return slow;
    }
    let mut edges = Vec::new();
    for kind in [Kind::RoundTrip, Kind::Replication, Kind::Disk] {
        let of_kind = || all().filter(|(_, delay)| delay.kind == kind);
        let mut times: Vec<_> = of_kind().map(|(_, delay)| delay.time).collect();
        times.sort_unstable();
        let usual = times.get(times.len().saturating_sub(1) / 4).copied().unwrap_or_default();
        let limit = usual.saturating_mul(TIMES_USUAL).saturating_add(kind.slack());
        edges.extend(of_kind().map(|(node, delay)| Edge {
            kind,
            ends: [node, delay.peer],
            is_long: delay.time > limit,
        }));
    }
    let mut may_name = reports.len().div_ceil(3);
    while let Some(node) = worst(&edges, |node| may_name > 0 || !reports.contains_key(&node)) {
        may_name -= usize::from(reports.contains_key(&node));
        let explained: Vec<_> = edges.extract_if(.., |edge| edge.ends.contains(&node)).collect();
        slow.insert(node, explained.iter().any(|edge| edge.is_long && edge.kind != Kind::RoundTrip));
    }
    slow
}

/// A node is suspect if, of one kind and in one direction, two of its delays are long, or the only one. A single long
/// delay among short ones is the fault of a path. Between equals, the blame goes to the node that was measured.
fn worst(edges: &[Edge], may_name: impl Fn(u64) -> bool) -> Option<u64> {
    let mut counts = BTreeMap::<(u64, usize, Kind), [usize; 2]>::new();
    for edge in edges {
        for (end, node) in edge.ends.into_iter().enumerate() {
            counts.entry((node, end, edge.kind)).or_default()[usize::from(edge.is_long)] += 1;
        }
    }
    let mut blame = BTreeMap::<u64, [usize; 2]>::new();
    for ((node, end, _), [short, long]) in counts {
        if may_name(node) && (long >= 2 || (long == 1 && short == 0)) {
            blame.entry(node).or_default()[end] += long;
        }
    }
    blame.into_iter().max_by_key(|(_, [outward, inward])| (outward + inward, *inward)).map(|(node, _)| node)
}

#[cfg(test)]
mod tests {
    use super::Kind::*;
    use super::*;

    /// Nodes `0..live` answer, and measure each of `0..count` for which `ms` gives a time.
    fn slow(live: u64, count: u64, kind: Kind, ms: impl Fn(u64, u64) -> Option<u64>) -> Vec<u64> {
        let delay = |node, peer| Some(Delay { kind, peer, time: Duration::from_millis(ms(node, peer)?) });
        let row = |node| (0..count).filter(|&peer| peer != node).filter_map(|peer| delay(node, peer)).collect();
        let rows: Vec<Vec<_>> = (0..live).map(row).collect();
        find_slow(&(0..).zip(rows.iter().map(Vec::as_slice)).collect()).into_keys().collect()
    }

    #[test]
    fn a_node_that_finds_all_its_peers_slow_is_the_slow_one() {
        for count in [3, 6, 12] {
            let round_trips = |node, peer| Some(if node == 1 || peer == 1 { 50 } else { 1 });
            assert_eq!(slow(count, count, RoundTrip, round_trips), [1]);
            // Only its outward link is narrow, and it leads one shard.
            let replication = |node, peer| (peer < 3).then_some(if node == 1 { 900 } else { 10 });
            assert_eq!(slow(count, count, Replication, replication), [1]);
        }
    }

    #[test]
    fn a_lagging_follower_is_blamed_and_not_its_only_leader() {
        let replication =
            |node, peer| [(0, 1, 900), (2, 3, 0), (2, 4, 5)].into_iter().find(|it| (it.0, it.1) == (node, peer));
        assert_eq!(slow(5, 5, Replication, |node, peer| Some(replication(node, peer)?.2)), [1]);
    }

    #[test]
    fn nobody_is_blamed_for_one_bad_path_a_harmless_delay_or_a_cluster_that_is_slow_all_over() {
        assert!(slow(3, 3, RoundTrip, |node, peer| Some(if node + peer == 1 { 900 } else { 1 })).is_empty());
        assert!(slow(6, 6, RoundTrip, |_, peer| Some(if peer == 1 { 15 } else { 0 })).is_empty());
        assert!(slow(6, 6, Replication, |node, peer| Some(500 + 100 * (node + peer))).is_empty());
    }

    #[test]
    fn dead_nodes_hide_no_slow_one_and_at_most_a_third_of_the_live_ones_are_named() {
        let round_trips = |node, peer| {
            Some(if peer >= 4 {
                5000
            } else if node == 1 || peer == 1 {
                50
            } else {
                1
            })
        };
        assert_eq!(slow(4, 6, RoundTrip, round_trips), [1, 4, 5]);
        assert_eq!(slow(6, 6, Replication, |_, peer| Some(if peer < 4 { 900 } else { 0 })).len(), 2);
    }
}
