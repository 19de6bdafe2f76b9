//! How a shard takes a coordinator's rulings.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_api::{Docket, Unavailable};
use backtrail_model::Watch;
use backtrail_model::ruling::{Decree, Ruling};
use backtrail_pack::Entry;
use backtrail_wire::store::Watched;
use bytes::Bytes;
use openraft::LogIdOptionExt;

use super::{Replica, heads};
use crate::raft::{Command, Note};
use crate::{blocking, shard};

impl Replica {
    pub fn docket(&self) -> Result<&Docket, Unavailable> {
        Ok(&self.index.as_ref().ok_or_else(|| self.problem("holds no traces"))?.docket)
    }

    /// As the leader, commits a decree unless the shard has it. A late repeat could bring back a doubt that has ended.
    pub async fn rule(self: &Arc<Self>, decree: Box<Decree>) -> Result<(), Unavailable> {
        if !decree.rulings.iter().all(Ruling::is_well_formed) {
            return Err(self.problem("refused a malformed ruling"));
        }
        let leader = self.leadership()?;
        // This fails while the shard has one copy. A full disk is no reason to leave a verdict wrong.
        self.admits_seals(0)?;
        let name = Decree { rulings: Vec::new(), ..*decree };
        if self.with_index(move |index, _| index.docket.has(&name)).await? {
            return Ok(());
        }
        let (replica, since_unix_us) = (self.clone(), decree.since_unix_us);
        let after = blocking(move || replica.last_position_before(since_unix_us)).await;
        self.propose_as(leader, self.command(&Note::Decree(decree, after), Bytes::new())?).await.map(drop)
    }

    /// What an heir needs of these seals, each with the position and the time of its commit.
    pub async fn watched(
        self: &Arc<Self>,
        seals: Vec<(Entry, Watch, (u64, u64))>,
    ) -> Result<Vec<Watched>, Unavailable> {
        self.with_index(move |index, _| {
            seals.iter().map(|&(entry, watch, commit)| shard::watched(&index.docket, &entry, watch, commit)).collect()
        })
        .await
    }

    /// The position of the last entry that was committed before then. It may wait for the disk.
    pub fn last_position_before(&self, unix_us: u64) -> u64 {
        let (purged, now_us) = (self.log.purged().index().unwrap_or(0), self.context.now_us());
        self.log.last_older(purged, unix_us.min(now_us), now_us).unwrap_or(purged)
    }

    pub(super) fn apply_decree(&self, decree: Decree, after: u64, command: &Command, position: u64) -> io::Result<()> {
        let index = self.index.as_ref().ok_or_else(|| io::Error::other("a decree is in the fleet's log"))?;
        let entered = heads::entered(decree, after, command, position);
        index.insert_decree(entered.clone());
        self.unsaved_bytes.fetch_add(command.note.len() as u64, Relaxed);
        self.heads.lock().push(entered.into());
        Ok(())
    }
}
