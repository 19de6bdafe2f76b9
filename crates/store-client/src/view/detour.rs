//! Taking packs round a path that is slow only between this client and one store node.
//!
//! The store nodes cannot see such a path, so that node keeps its groups. The client gives up the packs that have not
//! arrived, and sends them through a node that it reaches quickly. It sends no second copy, and does nothing if all its
//! paths are slow, since more bytes would then only lengthen a queue.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::{Peer, View};
use crate::Group;
use crate::beat::BEAT;

/// A path is slow once a pack has been on it for this long, and quick while packs and polls take under an eighth of that.
const SLOW: Duration = Duration::from_secs(2);
/// A slow path is tried again after this long.
const AVOIDED_FOR: Duration = Duration::from_secs(10);
/// A larger pack may take long on any path.
pub const MOST_BYTES: usize = 8 << 20;

/// Whether several of the paths in use, and at least half, take over a quarter as long.
fn are_most_slow(times: impl Iterator<Item = Duration>, took: Duration) -> bool {
    let (slow, quick): (Vec<_>, Vec<_>) = times.filter(|time| !time.is_zero()).partition(|time| *time > took / 4);
    slow.len() >= quick.len().max(2)
}

impl Peer {
    pub fn has_slow_path(&self) -> bool {
        if self.bulk.backlog() > SLOW {
            self.note_slow_path();
        }
        self.slow_path_since.lock().is_some_and(|since| since.elapsed() < AVOIDED_FOR)
    }

    pub(super) fn note_slow_path(&self) {
        *self.slow_path_since.lock() = Some(Instant::now());
    }

    /// Zero if it has been sent no pack lately.
    fn transit_time(&self) -> Duration {
        self.bulk.backlog().max(self.bulk.last_transit(SLOW))
    }

    pub(super) fn has_quick_path(&self) -> bool {
        let longest = self.transit_time().max(self.round_trip());
        longest < SLOW / 8 && !self.has_slow_path() && !self.is_avoided()
    }
}

impl View {
    /// Whether this process's own link is the likely reason that a pack to `peer` `took` so long.
    pub(super) fn are_most_paths_slow(&self, peer: &Peer, took: Duration) -> bool {
        let others = self.peers().into_iter().filter(|other| other.address != peer.address);
        let times = others.filter(|other| other.fresh().is_some()).map(|other| other.transit_time());
        are_most_slow(times, took)
    }

    /// The node through which the group's packs should go now, if not straight to its leader.
    pub(super) fn detour(&self, group: Group, leader: &Peer) -> Option<Arc<Peer>> {
        (leader.has_slow_path() && !self.are_most_paths_slow(leader, SLOW)).then_some(())?;
        let relays =
            self.live().into_iter().filter(|(_, status)| status.sees_leaders.get(group as usize) == Some(&true));
        relays.map(|(peer, _)| peer).filter(|peer| peer.has_quick_path()).choose(&mut rand::rng())
    }

    /// Returns once a call that begins now has long been unanswered, and there is a detour.
    pub(super) async fn until_detour(&self, group: Group, leader: &Peer) {
        sleep(SLOW).await;
        while self.detour(group, leader).is_none() {
            sleep(BEAT).await;
        }
    }
}

#[test]
fn the_senders_link_is_blamed_only_if_several_paths_and_half_of_those_in_use_are_slow() {
    let is_blamed =
        |ms: &[u64]| are_most_slow(ms.iter().copied().map(Duration::from_millis), Duration::from_millis(800));
    assert!(is_blamed(&[300, 700]) && is_blamed(&[300, 700, 20, 20, 0, 0, 0]));
    assert!(!is_blamed(&[]) && !is_blamed(&[700, 0]) && !is_blamed(&[300, 700, 20, 20, 20]));
}
