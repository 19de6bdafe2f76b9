//! A shard's part in the ledger: it keeps the refusals of the traces that it has not stored.

use std::io;
use std::sync::Arc;

use backtrail_api::Unavailable;
use backtrail_archive::Shelf;
use backtrail_model::TraceId;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use openraft::LogIdOptionExt;

use super::Replica;
use crate::disk::index::Index;
use crate::fleet::{Refusals, Row, Sifted, sift};
use crate::raft::Note;
use crate::shard::{self, Catalog, Horizon, Key};

fn is_stored(index: &Index, shelf: &Shelf, trace: TraceId, horizon: Horizon) -> io::Result<bool> {
    Ok(!shard::history(index, trace, horizon)?.revisions().is_empty() || shelf.may_hold(trace))
}

impl Replica {
    /// Commits the rows whose trace is not stored, and returns the others. It must run to its end: the claim has to
    /// outlast the proposal.
    ///
    /// A pack with any claimed trace waits. So the traces are looked up on the disk first, and under the claim only among
    /// what has committed since.
    pub async fn file_refusals(self: &Arc<Self>, rows: Vec<(u64, Row)>) -> Result<Refusals, Unavailable> {
        if rows.is_empty() {
            return Ok(Refusals::default());
        }
        self.has_room_for_refusals().then_some(()).ok_or_else(|| self.problem("has no room for refusals"))?;
        let _filing = self.filing.try_lock().map_err(|_| self.problem("is still filing earlier refusals"))?;
        let (leader, since) = (self.leadership()?, self.applied().next_index());
        let traces: HashSet<TraceId> = rows.iter().map(|(_, row)| row.trace).collect();
        let shelf = self.last_shelf();
        let looking = self.with_index(move |index, horizon| {
            let look_up =
                |trace| Ok((is_stored(index, &shelf, trace, horizon)?, (trace, index.refusals(trace, horizon)?)));
            traces.into_iter().map(look_up).collect()
        });
        let (are_stored, mut filed): (Vec<_>, Vec<_>) = looking.await?;
        self.add_moved_filed(&mut filed).await?;
        let found = filed.into_iter().zip(are_stored).map(|((trace, filed), is_stored)| (trace, (is_stored, filed)));
        let found = HashMap::from_iter(found);
        let unstored = found.iter().filter(|(_, (was_stored, _))| !was_stored).map(|(trace, _)| *trace);
        let _claim = self.claim(unstored.collect()).await?;
        let shelf = self.last_shelf();
        let sifting = self.with_index(move |index, horizon| {
            sift(&rows, |trace| {
                let (was_stored, filed) = found[&trace].clone();
                let may_be_new = !was_stored && index.get_since(Key::Revision(trace, 1), since)?.is_some();
                Ok((was_stored || may_be_new && is_stored(index, &shelf, trace, horizon)?, filed))
            })
        });
        let Sifted { overturned, filed } = sifting.await?;
        // Another leader may have filed some of them meanwhile.
        (self.leadership()? == leader).then_some(()).ok_or_else(|| self.problem("has had another leader"))?;
        if !filed.is_empty() {
            self.propose_as(leader, self.command(&Note::Refusals(filed), Bytes::new())?).await?;
        }
        Ok(overturned)
    }

    /// The refusals that these traces' first revisions overturn.
    pub async fn refusals_of(self: &Arc<Self>, traces: Vec<TraceId>) -> Result<Refusals, Unavailable> {
        let looking = self.with_index(move |index, horizon| {
            traces.into_iter().map(|trace| Ok((trace, index.refusals(trace, horizon)?))).collect()
        });
        let (mut filed, mut all): (Vec<_>, _) = (looking.await?, Refusals::default());
        self.add_moved_filed(&mut filed).await?;
        filed.into_iter().filter_map(|(_, filed)| filed).for_each(|filed| all.merge(filed.refusals()));
        Ok(all)
    }
}
