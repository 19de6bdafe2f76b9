//! Keeps expired commits on disk until forwarding has passed them, so that whichever node leads can count them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use super::Replica;

/// With no word from a forwarder for this long, the shard's leader is taken to have none.
const PATIENCE: Duration = Duration::from_secs(300);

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

    /// The last position that forwarding lets go. Room for new traces comes before the count.
    pub(super) fn released(&self) -> u64 {
        let is_held = self.context.forwards && !self.context.disk().is_full();
        if is_held { self.unforwarded.released.load(Relaxed) } else { u64::MAX }
    }

    /// Releases what has expired, up to the first commit that has not been forwarded.
    pub(super) async fn release_forwarded(self: &Arc<Self>) {
        let horizon = self.horizon().position.min(self.applied().index().unwrap_or(0));
        let forwarded = self.forwarded.load(Relaxed);
        let passed = if !self.context.forwards || forwarded >= horizon {
            horizon
        } else {
            let next = self.commits(forwarded, 1).await;
            next.map_or(forwarded, |next| next.first().map_or(horizon, |commit| commit.position - 1))
        };
        let mut unheard_since = self.unforwarded.unheard_since.lock();
        *unheard_since = (passed < horizon).then(|| unheard_since.unwrap_or_else(Instant::now));
        let is_given_up = unheard_since.is_some_and(|since| since.elapsed() > PATIENCE);
        self.unforwarded.released.fetch_max(if is_given_up { horizon } else { passed }, Relaxed);
    }
}
