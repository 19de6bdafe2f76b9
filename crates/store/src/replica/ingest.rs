//! How a shard's leader takes a pack.

use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_api::Unavailable;
use backtrail_model::{Class, RefusalReason, TraceId};
use backtrail_pack::{Directory, Entry, Part};
use backtrail_wire::store::SealResult;
use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Replica;
use super::bucket::WithMoved;
use crate::agreement::{Agreement, micros};
use crate::placement::{Body, max_body_age};
use crate::raft::Note;
use crate::shard::{Decision, decide, may_be_corrections};

/// A leader whose own disk is this far behind takes no more packs for now.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
const CLAIM_PATIENCE: Duration = Duration::from_secs(2);
/// A larger pack pays for its own round of Raft.
const GATHERED_BYTES: usize = 1 << 20;

/// Packs' entries, which are decided together.
pub type Gathering = crate::gathering::Gathering<Vec<Entry>, (Decision, Vec<Entry>)>;

/// The traces with a seal or a refusal that is decided and not yet applied.
#[derive(Default)]
pub struct Claims {
    traces: Mutex<HashSet<TraceId>>,
    released: Notify,
}

pub(super) struct Claim<'a>(&'a Claims, Vec<TraceId>);

impl Claims {
    pub(super) fn all(&self) -> Vec<TraceId> {
        self.traces.lock().iter().copied().collect()
    }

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
    /// Checks a pack, or only a head, that this replica is to commit as the leader.
    fn accept(&self, pack: &[u8], is_head: bool) -> Result<Directory, Unavailable> {
        self.leadership()?;
        if self.log.unwritten_bytes() > MAX_UNWRITTEN_BYTES {
            return Err(self.problem("is waiting for its disk"));
        }
        self.admits_seals(0)?;
        let verify = if is_head { Directory::verify_head } else { Directory::verify };
        verify(pack).map_err(|error| self.problem(format!("refused a pack: {error}")))
    }

    /// The lowest class of seals that this shard takes. In a cluster of several nodes, none is acknowledged with one copy.
    ///
    /// A refusal is final, so a shard with one copy refuses only if every other node is known to lack room for a second.
    /// Its places do not show that: they also leave out a node that is silent, or is opening a log.
    pub(super) fn admits_seals(&self, bytes: u64) -> Result<Option<Class>, Unavailable> {
        let (context, layout) = (&self.context, self.context.layout()?);
        if !self.is_sole_voter() || layout.active().nth(1).is_none() {
            return Ok(self.admits(bytes));
        }
        let (space, group) = (context.space(&layout), self.group as usize);
        let cannot_help = |node| !layout.places[group].contains(node) && space.lacks_room(&layout.places, node, group);
        let is_full = layout.active().filter(|node| **node != context.address).all(cannot_help);
        is_full.then_some(None).ok_or_else(|| self.problem("has only one replica, and waits for a second to catch up"))
    }

    /// Commits another shard's pack, for a head to name.
    pub async fn write_body(&self, pack: Bytes) -> Result<Body, Unavailable> {
        self.accept(&pack, false)?;
        if self.index.is_none() || self.admits_seals(pack.len() as u64)? != Some(Class::Slow) {
            return Err(self.problem("has no room for another shard's pack"));
        }
        let (bytes, command) = (pack.len(), self.command(&Note::Body, pack)?);
        let unix_us = command.unix_us;
        let id = self.propose_as(self.leadership()?, command).await?;
        self.context.metrics.body_bytes.inc_by(bytes as u64);
        Ok(Body {
            shard: self.group,
            term: id.leader_id.term,
            leader: id.leader_id.node_id,
            position: id.index,
            unix_us,
        })
    }

    /// The note for a pack whose `written` entries have won.
    fn note(&self, written: Vec<u32>, body: Option<Body>) -> Result<Note, Unavailable> {
        let Some(body) = body else { return Ok(Note::Written(written)) };
        let Agreement { unix_us, retention, .. } = self.agreement()?;
        if unix_us.saturating_sub(body.unix_us) > micros(max_body_age(retention)) {
            return Err(self.problem("refused a head whose body would expire too long before it"));
        }
        Ok(Note::WrittenHead(written, body))
    }

    /// Answers each of the pack's entries. With a `body`, the pack is only a head. It must run to its end: the claim has to
    /// outlast the proposal.
    pub async fn write(self: &Arc<Self>, pack: Bytes, body: Option<Body>) -> Result<Vec<SealResult>, Unavailable> {
        let started = Instant::now();
        let entries = self.accept(&pack, body.is_some())?.entries;
        let shards = self.context.layout()?.shards();
        if entries.iter().any(|entry| entry.trace.shard(shards) != self.group) {
            return Err(self.problem("refused a pack with another shard's traces"));
        }
        let seals = entries.iter().filter(|entry| matches!(entry.part, Part::Seal { .. }));
        let _claim = self.claim(seals.map(|entry| entry.trace).collect()).await?;

        // The decision holds only in this term, in which everything earlier is applied.
        let leader = self.leadership()?;
        let expected = if pack.len() < GATHERED_BYTES { self.context.notes.coordinator_count() } else { 1 };
        let decided = self.gathering.join(entries, expected, async |packs| self.decide(packs).await).await;
        let (mut decision, entries) =
            decided.ok_or_else(|| self.problem("cannot read its index, or waits for a second replica"))?;
        let is_overdraft = may_be_corrections(&entries) && self.admits(pack.len() as u64).is_none();
        if is_overdraft && !self.has_room_for(|disk| disk.takes_corrections(entries.len() as u64, pack.len() as u64)) {
            for place in std::mem::take(&mut decision.written) {
                decision.results[place as usize] = SealResult::Refused(RefusalReason::StoreFull);
            }
        }
        let metrics = &self.context.metrics;
        if decision.written.is_empty() {
            if self.barrier().await?.leader_id != leader {
                return Err(self.problem("has a new leader"));
            }
        } else {
            let is_first = |place: &&u32| matches!(entries[**place as usize].part, Part::Seal { base: 0, .. });
            let (traces, bytes) = (decision.written.iter().filter(is_first).count(), pack.len());
            let command = self.command(&self.note(decision.written, body)?, pack)?;
            match is_overdraft {
                true => self.propose_however_full(leader, command).await?,
                false => self.propose_as(leader, command).await?,
            };
            metrics.traces.inc_by(traces as u64);
            if let Some(body) = body {
                metrics.placed_traces.with_label_values(&[body.shard.to_string()]).inc_by(traces as u64);
            }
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

    pub(super) async fn claim(&self, traces: Vec<TraceId>) -> Result<Claim<'_>, Unavailable> {
        let claim = timeout(CLAIM_PATIENCE, self.claims.take(traces)).await;
        claim.map_err(|_| self.problem("is still committing an earlier seal"))
    }

    /// Nothing if the index fails, or the packs have to wait. Their claims keep any two from sealing the same trace.
    async fn decide(self: &Arc<Self>, packs: Vec<Vec<Entry>>) -> Vec<(Decision, Vec<Entry>)> {
        let mut bytes = 0;
        let with_room = packs.into_iter().map(|entries| {
            let len = entries.last().map_or(0, |last| last.location.block.range().end as u64);
            let admits = self.admits_seals(bytes + len)?;
            bytes += if admits.is_some() { len } else { 0 };
            Ok((entries, admits))
        });
        let Ok(packs) = with_room.collect::<Result<Vec<_>, Unavailable>>() else { return Vec::new() };
        let Ok(moved) = self.moved_seals(packs.iter().flat_map(|(entries, _)| entries)).await else {
            return Vec::new();
        };
        let decided = self.with_index(move |index, horizon| {
            let catalog = WithMoved(index, &moved);
            packs
                .into_iter()
                .map(|(entries, admits)| Ok((decide(&catalog, &entries, horizon, admits)?, entries)))
                .collect()
        });
        decided.await.unwrap_or_default()
    }
}
