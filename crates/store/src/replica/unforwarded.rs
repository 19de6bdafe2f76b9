//! Keeps expired commits on disk until forwarding has passed them, so that whichever node leads can count them.
//!
//! A replica that can wait no longer counts them itself. Its peers may do so too, so that count is an upper bound.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_node::throttled;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use super::Replica;

/// With no word from a forwarder for this long, the shard's leader is taken to have none.
const PATIENCE: Duration = Duration::from_secs(300);
const COMMITS_AT_ONCE: usize = 256;

#[derive(Default)]
pub struct Unforwarded {
    /// Forwarding needs no commit at this position or a lower one.
    released: AtomicU64,
    /// Since when an expired commit has waited with no word from a forwarder.
    unheard_since: Mutex<Option<Instant>>,
}

impl Replica {
    pub(super) fn note_forwarded(&self, position: u64) {
        self.forwarded.fetch_max(position, Relaxed);
        self.unforwarded.unheard_since.lock().take();
    }

    /// The last position that forwarding lets go.
    pub(super) fn released(&self) -> u64 {
        if self.context.forwards { self.unforwarded.released.load(Relaxed) } else { u64::MAX }
    }

    /// The position before the first commit that has not been forwarded, or `position` if that is known to be passed.
    pub(super) async fn passed_by_forwarding(self: &Arc<Self>, position: u64) -> u64 {
        let forwarded = self.forwarded.load(Relaxed);
        if !self.context.forwards || forwarded >= position {
            return position;
        }
        let next = self.commits(forwarded, 1).await;
        next.map_or(forwarded, |next| next.first().map_or(position, |commit| commit.position - 1))
    }

    /// Releases what has expired, up to the first commit that has not been forwarded.
    pub(super) async fn release_forwarded(self: &Arc<Self>) {
        let horizon = self.horizon().position.min(self.applied().index().unwrap_or(0));
        let passed = self.passed_by_forwarding(horizon).await;
        let unheard_since = {
            let mut since = self.unforwarded.unheard_since.lock();
            *since = (passed < horizon).then(|| since.unwrap_or_else(Instant::now));
            *since
        };
        self.unforwarded.released.fetch_max(passed, Relaxed);
        // Room for new traces comes before an exact count.
        if unheard_since.is_some_and(|since| since.elapsed() > PATIENCE || self.context.disk().is_full()) {
            self.give_up_through(horizon).await;
        }
    }

    /// Releases the commits that forwarding has not passed, and counts their revisions. A failed read counts as one.
    async fn give_up_through(self: &Arc<Self>, horizon: u64) {
        let (mut after, mut revisions) = (self.unforwarded.released.load(Relaxed), 0);
        while after < horizon {
            let Ok(commits) = self.commits(after, COMMITS_AT_ONCE).await else {
                revisions += 1;
                break;
            };
            let expired = commits.iter().filter(|commit| commit.position <= horizon);
            revisions += expired.map(|commit| commit.sealed.len() as u64).sum::<u64>();
            after = commits.last().map_or(horizon, |commit| commit.position);
        }
        if revisions > 0 {
            throttled!(warn, shard = self.group, revisions, "deleting expired traces that no node has forwarded");
            self.context.metrics.unforwarded.inc_by(revisions);
        }
        self.unforwarded.released.fetch_max(horizon, Relaxed);
    }
}
