//! A trace stays in the log while its coordinator may still revise it.
//!
//! A moved trace's next revision needs the bucket.
//! So a trace moves only once it has been quiet for longer than a watch, in a time when its shard could take seals. A trace that
//! is never quiet holds up the later ones, until the disks are half full.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_api::{Revision, Unavailable};
use backtrail_model::TraceId;
use parking_lot::Mutex;

use crate::agreement::micros;
use crate::replica::Replica;
use crate::shard;

/// A shard that has had no leader for this long, or a node that was paused, has late work waiting for it.
const OUTAGE: Duration = Duration::from_secs(10);

/// When the shard's last outage ended, and when this replica last saw it with a leader.
#[derive(Default)]
pub struct Service(Mutex<Option<(Instant, Instant)>>);

impl Replica {
    pub(in crate::replica) fn note_service(&self, has_leader: bool) {
        if has_leader {
            let (seen, now) = (&mut *self.shelving.service.0.lock(), Instant::now());
            *seen = Some((seen.filter(|(_, last)| now - *last < OUTAGE).map_or(now, |(since, _)| since), now));
        }
    }

    /// Whether a move may wait for a storm or for a trace.
    pub(super) fn can_wait(&self) -> bool {
        self.has_room_for(|disk| 2 * disk.used < disk.capacity)
    }

    pub(super) fn has_served_for(&self, time: Duration) -> bool {
        let seen = *self.shelving.service.0.lock();
        time.is_zero() || seen.is_some_and(|(since, last)| last.elapsed() < OUTAGE && last - since >= time)
    }

    /// Of these traces, the first in the log that has not been quiet for this long, with its first position.
    pub(super) async fn first_restless(
        self: &Arc<Self>,
        traces: BTreeSet<TraceId>,
        quiet: Duration,
    ) -> Result<Option<(u64, TraceId)>, Unavailable> {
        if quiet.is_zero() || traces.is_empty() || !self.can_wait() {
            return Ok(None);
        }
        let (now_us, marks) = (self.agreement()?.unix_us, self.marks());
        // A date that is far ahead is wrong, and must not hold the shard up until then.
        let recent_us = now_us.saturating_sub(micros(quiet))..now_us.saturating_add(micros(quiet));
        self.with_index(move |index, horizon| {
            let mut restless = Vec::new();
            for trace in traces.into_iter().filter(|&trace| !marks.is_deleted(trace)) {
                let seals = shard::history(index, trace, horizon)?.revisions();
                if seals.last().is_some_and(|last| recent_us.contains(&last.committed_unix_us)) {
                    restless
                        .extend(seals.iter().flat_map(Revision::entries).map(|entry| (entry.position, trace)).min());
                }
            }
            Ok(restless.into_iter().min())
        })
        .await
    }
}
