//! A shard's part in the ledger: it keeps the refusals of the traces that it has not stored.

use std::sync::Arc;

use backtrail_api::Unavailable;
use backtrail_model::TraceId;
use bytes::Bytes;

use super::Replica;
use crate::fleet::{Refusals, Row, Sifted, sift};
use crate::raft::Note;
use crate::shard;

impl Replica {
    /// Commits the rows whose trace is not stored, and returns the others. It must run to its end: the claim has to
    /// outlast the proposal.
    pub async fn file_refusals(self: &Arc<Self>, rows: Vec<(u64, Row)>) -> Result<Refusals, Unavailable> {
        if rows.is_empty() {
            return Ok(Refusals::default());
        }
        self.has_room_for_refusals().then_some(()).ok_or_else(|| self.problem("has no room for refusals"))?;
        let _claim = self.claim(rows.iter().map(|(_, row)| row.trace).collect()).await?;
        let leader = self.leadership()?;
        let sifting = self.with_index(move |index, horizon| {
            let is_stored = |trace| shard::history(index, trace, horizon).map(|found| !found.revisions().is_empty());
            sift(&rows, |trace| Ok((is_stored(trace)?, index.refusals(trace, horizon)?)))
        });
        let Sifted { overturned, filed } = sifting.await?;
        if !filed.is_empty() {
            self.propose_as(leader, self.command(&Note::Refusals(filed), Bytes::new())?).await?;
        }
        Ok(overturned)
    }

    /// The refusals that these traces' first revisions overturn.
    pub async fn refusals_of(self: &Arc<Self>, traces: Vec<TraceId>) -> Result<Refusals, Unavailable> {
        self.with_index(move |index, horizon| {
            let mut all = Refusals::default();
            for trace in traces {
                all.merge(index.refusals(trace, horizon)?.unwrap_or_default().refusals);
            }
            Ok(all)
        })
        .await
    }
}
