//! How a shard's leader takes a pack.

use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_api::Unavailable;
use backtrail_model::TraceId;
use backtrail_pack::{Directory, Part};
use backtrail_wire::store::SealResult;
use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, sleep_until, timeout};

use super::Replica;
use crate::raft::{Command, Note};
use crate::shard::decide;

/// A leader whose own disk is this far behind takes no more packs for now.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
const FOLLOWER_PATIENCE: Duration = Duration::from_millis(250);
const CLAIM_PATIENCE: Duration = Duration::from_secs(2);
/// While packs come at most `BUSY_GAP` apart, one waits this long for those that other coordinators sent with it.
const GATHERING: Duration = Duration::from_millis(12);
const BUSY_GAP: Duration = Duration::from_millis(150);
/// A larger pack pays for its own round of Raft.
const GATHERED_BYTES: usize = 1 << 20;

/// When the last group of packs was or will be proposed. A round of Raft costs as much CPU as dozens of traces do.
#[derive(Default)]
pub struct Gathering(Mutex<Option<Instant>>);

impl Gathering {
    async fn join(&self) {
        let now = Instant::now();
        let end = {
            let mut last = self.0.lock();
            let end = match *last {
                Some(end) if end > now => end,
                Some(end) if now - end < BUSY_GAP => now + GATHERING,
                _ => now,
            };
            *last.insert(end)
        };
        if end > now {
            sleep_until(end.into()).await;
        }
    }
}

/// The traces with a seal that is decided and not yet applied.
#[derive(Default)]
pub struct Claims {
    traces: Mutex<HashSet<TraceId>>,
    released: Notify,
}

struct Claim<'a>(&'a Claims, Vec<TraceId>);

impl Claims {
    /// Takes all of the traces at once, when all are free.
    async fn take(&self, traces: Vec<TraceId>) -> Claim<'_> {
        loop {
            let released = self.released.notified();
            {
                let mut claimed = self.traces.lock();
                if !traces.iter().any(|trace| claimed.contains(trace)) {
                    claimed.extend(&traces);
                    return Claim(self, traces);
                }
            }
            released.await;
        }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut claimed = self.0.traces.lock();
        self.1.iter().for_each(|trace| _ = claimed.remove(trace));
        self.0.released.notify_waiters();
    }
}

impl Replica {
    /// Answers each of the pack's entries. It must run to its end: the claim has to outlast the proposal.
    pub async fn write(self: &Arc<Self>, pack: Bytes) -> Result<Vec<SealResult>, Unavailable> {
        let started = Instant::now();
        self.leadership()?;
        // Serving a follower from the disk takes the bandwidth that it needs to catch up, so it gets a moment first.
        while self.log.is_crowded() && started.elapsed() < FOLLOWER_PATIENCE {
            sleep(Duration::from_millis(10)).await;
            self.release_entries();
        }
        if self.log.unwritten_bytes() > MAX_UNWRITTEN_BYTES {
            return Err(self.problem("is waiting for its disk"));
        }
        let entries =
            Directory::verify(&pack).map_err(|error| self.problem(format!("refused a pack: {error}")))?.entries;
        let seals = entries.iter().filter(|entry| matches!(entry.part, Part::Seal { .. }));
        let claim = timeout(CLAIM_PATIENCE, self.claims.take(seals.map(|entry| entry.trace).collect())).await;
        let _claim = claim.map_err(|_| self.problem("is still committing an earlier seal"))?;

        // The decision holds only in this term, in which everything earlier is applied.
        let (leader, admits) = (self.leadership()?, self.admits());
        let (decision, entries) =
            self.with_index(move |index, horizon| Ok((decide(index, &entries, horizon, admits)?, entries))).await?;
        let metrics = &self.context.metrics;
        if decision.written.is_empty() {
            if self.barrier().await?.leader_id != leader {
                return Err(self.problem("has a new leader"));
            }
        } else {
            let is_first = |place: &&u32| matches!(entries[**place as usize].part, Part::Seal { base: 0, .. });
            let (traces, bytes) = (decision.written.iter().filter(is_first).count(), pack.len());
            if bytes < GATHERED_BYTES {
                self.gathering.join().await;
            }
            self.propose_as(leader, Command::new(&Note::Written(decision.written), pack)).await?;
            metrics.traces.inc_by(traces as u64);
            metrics.pack_bytes.inc_by(bytes as u64);
            metrics.commit_seconds.observe(started.elapsed().as_secs_f64());
        }
        for (entry, result) in entries.iter().zip(&decision.results) {
            match result {
                SealResult::Committed => {}
                SealResult::Conflict => metrics.conflicts.inc(),
                SealResult::Refused(why) => metrics.refusals.with_label_values(&[entry.class.name(), why.name()]).inc(),
            }
        }
        Ok(decision.results)
    }
}
