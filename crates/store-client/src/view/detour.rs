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

impl Peer {
    fn has_slow_path(&self) -> bool {
        let mut since = self.slow_path_since.lock();
        if self.bulk.backlog() > SLOW {
            *since = Some(Instant::now());
        }
        since.is_some_and(|since| since.elapsed() < AVOIDED_FOR)
    }

    fn has_quick_path(&self) -> bool {
        let longest = self.bulk.backlog().max(self.bulk.last_transit(SLOW)).max(self.round_trip());
        longest < SLOW / 8 && !self.has_slow_path() && !self.is_avoided()
    }
}

impl View {
    /// The node through which the group's packs should go now, if not straight to its leader.
    pub(super) fn detour(&self, group: Group, leader: &Peer) -> Option<Arc<Peer>> {
        leader.has_slow_path().then_some(())?;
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
