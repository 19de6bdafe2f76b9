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
/// The memory of an overload fades by half in this time. A node that stays slow afterwards is found in under 10 s.
const HALF_LIFE: Duration = Duration::from_secs(3);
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
    /// The age of the oldest entry that waits for the node's own disk, or how overdue a read of it is. The peer is the node itself.
    Disk,
}

impl Kind {
    const ALL: [Self; 3] = [Self::RoundTrip, Self::Replication, Self::Disk];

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

/// Whether the node that measured these delays gets prompt answers from the peer. A round trip is zero until several
/// polls have been answered, and longer than this limit once one is late.
pub fn hears(delays: &[Delay], peer: u64) -> bool {
    let is_prompt = |time: Duration| !time.is_zero() && time < Duration::from_millis(500);
    delays.iter().any(|delay| delay.kind == Kind::RoundTrip && delay.peer == peer && is_prompt(delay.time))
}

/// What [`Judge::find_slow`] has said of a node over time.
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
    time: Duration,
    is_long: bool,
}

/// Remembers how long delays have lately been between nodes that were not to blame.
///
/// When all nodes are overloaded their delays swing widely, and at any moment one looks far worse than another. Moving
/// its work would only add the resent packs to the load.
#[derive(Default)]
pub struct Judge {
    /// For each kind: the highest recent median, and when it was seen.
    peaks: BTreeMap<Kind, (Duration, Instant)>,
}

impl Judge {
    /// The slow nodes, given the delays of each node that answers, and for each whether it falls behind on writes.
    pub fn find_slow(&mut self, reports: &BTreeMap<u64, &[Delay]>, now: Instant) -> BTreeMap<u64, bool> {
        let edge =
            |node, delay: &Delay| Edge { kind: delay.kind, ends: [node, delay.peer], time: delay.time, is_long: false };
        let rows = reports.iter().map(|(&node, delays)| delays.iter().map(move |delay| edge(node, delay)));
        let edges: Vec<_> = rows.flatten().collect();
        if edges.iter().all(|edge| edge.time <= edge.kind.slack()) {
            return BTreeMap::new();
        }
        // The first pass has no memory, or a slow node's own delays would raise the limit that should expose it.
        let (_, blameless) = name_slow(edges.clone(), reports, |_| Duration::ZERO);
        for kind in Kind::ALL {
            let median = quantile(&blameless, kind, 0.5);
            if median > self.recent(kind, now) {
                self.peaks.insert(kind, (median, now));
            }
        }
        // When even the blameless wait for replication, links are full. One follower of each shard then falls ever
        // further behind, since the other is enough for a commit, so that no multiple of the usual delay proves anything.
        let is_full = |kind: Kind| kind == Kind::Replication && self.recent(kind, now) > kind.slack();
        name_slow(edges, reports, |kind| if is_full(kind) { Duration::MAX } else { self.recent(kind, now) }).0
    }

    fn recent(&self, kind: Kind, now: Instant) -> Duration {
        let faded =
            |&(peak, seen): &(Duration, Instant)| peak.mul_f64((-(now - seen).div_duration_f64(HALF_LIFE)).exp2());
        self.peaks.get(&kind).map_or(Duration::ZERO, faded)
    }
}

fn quantile(edges: &[Edge], kind: Kind, share: f64) -> Duration {
    let mut times: Vec<_> = edges.iter().filter(|edge| edge.kind == kind).map(|edge| edge.time).collect();
    times.sort_unstable();
    times.get((times.len() as f64 * share) as usize).copied().unwrap_or_default()
}

/// The slow nodes, and the edges that have none of them at either end.
///
/// The node with the most long delays is named first, and its delays are then not held against their other ends. At
/// most a third of the nodes that answer are named: if more are slow, the cluster is busy and moving work gains nothing.
fn name_slow(
    mut edges: Vec<Edge>,
    reports: &BTreeMap<u64, &[Delay]>,
    least_usual: impl Fn(Kind) -> Duration,
) -> (BTreeMap<u64, bool>, Vec<Edge>) {
    for kind in Kind::ALL {
        let usual = quantile(&edges, kind, 0.25).max(least_usual(kind));
        let limit = usual.saturating_mul(TIMES_USUAL).saturating_add(kind.slack());
        edges.iter_mut().filter(|edge| edge.kind == kind).for_each(|edge| edge.is_long = edge.time > limit);
    }
    let (mut slow, mut may_name) = (BTreeMap::new(), reports.len().div_ceil(3));
    while let Some(node) = worst(&edges, |node| may_name > 0 || !reports.contains_key(&node)) {
        may_name -= usize::from(reports.contains_key(&node));
        let explained: Vec<_> = edges.extract_if(.., |edge| edge.ends.contains(&node)).collect();
        slow.insert(node, explained.iter().any(|edge| edge.is_long && edge.kind != Kind::RoundTrip));
    }
    (slow, edges)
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
        judged(&mut Judge::default(), Instant::now(), [live, count], kind, ms)
    }

    fn judged(
        judge: &mut Judge,
        now: Instant,
        [live, count]: [u64; 2],
        kind: Kind,
        ms: impl Fn(u64, u64) -> Option<u64>,
    ) -> Vec<u64> {
        let delay = |node, peer| Some(Delay { kind, peer, time: Duration::from_millis(ms(node, peer)?) });
        let row = |node| (0..count).filter(|&peer| peer != node).filter_map(|peer| delay(node, peer)).collect();
        let rows: Vec<Vec<_>> = (0..live).map(row).collect();
        judge.find_slow(&(0..).zip(rows.iter().map(Vec::as_slice)).collect(), now).into_keys().collect()
    }

    #[test]
    fn a_node_that_looks_worst_for_a_moment_of_an_overload_is_blamed_only_if_that_lasts() {
        let (mut judge, start) = (Judge::default(), Instant::now());
        assert!(judged(&mut judge, start, [3, 3], Replication, |_, _| Some(1500)).is_empty());
        let one_is_worst = |node, peer| Some(if node == 1 || peer == 1 { 1500 } else { 10 });
        let at = |second| judged(&mut judge, start + Duration::from_secs(second), [3, 3], Replication, one_is_worst);
        let verdicts: Vec<_> = (1..=10).map(at).collect();
        assert_eq!((&verdicts[2][..], &verdicts[9][..]), (&[][..], &[1][..]));
    }

    #[test]
    fn a_follower_that_falls_behind_while_all_links_are_full_is_not_blamed() {
        assert!(slow(3, 3, Replication, |_, peer| Some(if peer == 1 { 9000 } else { 600 })).is_empty());
        assert_eq!(slow(3, 3, Replication, |_, peer| Some(if peer == 1 { 9000 } else { 200 })), [1]);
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
        assert_eq!(slow(6, 6, Replication, |_, peer| Some(if peer < 3 { 900 } else { 0 })).len(), 2);
        assert!(slow(6, 6, Replication, |_, peer| Some(if peer < 4 { 900 } else { 0 })).is_empty());
    }
}
