//! Reading entries from a disk that may be damaged, failing or hung.
//!
//! An entry that cannot be read is fetched from another replica. It is given up only when the bytes are known to be bad
//! and every other member has said that it has no copy. A read that merely failed is tried again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_api::Unavailable;
use backtrail_node::throttled;
use foldhash::HashMap;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use super::Replica;
use crate::blocking;
use crate::disk::log::{Base, ReadError};
use crate::protocol::{Inner, Request};
use crate::raft::{Command, Entry, LogId, node_id};
use crate::rpc::Message;

const COPY_PATIENCE: Duration = Duration::from_secs(3);
/// A sector counts as lost once it has been bad for this long.
const BAD_SECTOR_PATIENCE: Duration = Duration::from_secs(10);
/// A reader waits this long for this node's disk before it turns to another replica.
const DISK_PATIENCE: Duration = Duration::from_secs(3);
/// With no other replica it waits this long, and then fails.
const LONE_DISK_PATIENCE: Duration = Duration::from_secs(20);
/// While so many reads have outlasted that, no more are begun, since each holds a thread.
const MOST_HUNG_READS: usize = 4;

/// A replica's answer to another that cannot read an entry.
#[derive(Serialize, Deserialize)]
pub enum Copy {
    Intact(Entry),
    /// It has dropped the entry, and this stands for it.
    Superseded(Base),
    /// It never had the entry, or its own is damaged.
    Lacking,
}

#[derive(Default)]
pub struct Damage {
    /// By position, since when an entry has been on a bad sector.
    bad_since: Mutex<HashMap<u64, Instant>>,
    superseding: SetOnce<Base>,
    /// Each hung read holds a clone.
    hung_reads: Arc<()>,
}

impl Damage {
    /// Returns once another replica has given a base in place of an entry.
    pub async fn superseding_base(&self) -> Base {
        self.superseding.wait().await.clone()
    }

    fn is_certain(&self, error: &ReadError) -> bool {
        match error {
            ReadError::Damaged(_) => true,
            ReadError::BadSector(id) => {
                self.bad_since.lock().entry(id.index).or_insert_with(Instant::now).elapsed() > BAD_SECTOR_PATIENCE
            }
            ReadError::Absent | ReadError::Unreadable(_) => false,
        }
    }
}

impl Replica {
    /// Runs a read for which another replica would do as well, and gives up on a disk that hangs.
    pub(super) async fn read_disk<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Unavailable> {
        let hangs = || self.problem("is waiting for its disk");
        if Arc::strong_count(&self.damage.hung_reads) > MOST_HUNG_READS {
            return Err(hangs());
        }
        let replica = self.clone();
        let mut reading = Box::pin(blocking(move || read(&replica)));
        if let Ok(read) = timeout(DISK_PATIENCE, &mut reading).await {
            return Ok(read);
        }
        if self.log.membership_at(u64::MAX).nodes().count() == 1
            && let Ok(read) = timeout(LONE_DISK_PATIENCE - DISK_PATIENCE, &mut reading).await
        {
            return Ok(read);
        }
        let hung = self.damage.hung_reads.clone();
        tokio::spawn(async move { drop((reading.await, hung)) });
        Err(hangs())
    }

    /// At least one entry from the start of the range.
    pub async fn entries(self: &Arc<Self>, range: Range<u64>) -> Result<Vec<Entry>, ReadError> {
        match self.own_entries(range).await {
            Err(error @ (ReadError::Damaged(id) | ReadError::BadSector(id) | ReadError::Unreadable(id))) => {
                Ok(vec![self.replace(id, self.damage.is_certain(&error)).await.ok_or(error)?])
            }
            result => result,
        }
    }

    async fn own_entries(self: &Arc<Self>, range: Range<u64>) -> Result<Vec<Entry>, ReadError> {
        if let Some(entries) = self.log.read_recent(range.clone()) {
            return Ok(entries);
        }
        let replica = self.clone();
        self.context.reads.run(move || replica.log.read(range)).await
    }

    pub async fn copy_of(self: &Arc<Self>, id: LogId) -> Result<Copy, Unavailable> {
        match self.own_entries(id.index..id.index.saturating_add(1)).await {
            Ok(entries) => Ok(entries.into_iter().find(|entry| entry.log_id == id).map_or(Copy::Lacking, Copy::Intact)),
            Err(_) if self.log.base_last().index() >= Some(id.index) => Ok(Copy::Superseded(self.log.base())),
            Err(error) if error == ReadError::Absent || self.damage.is_certain(&error) => Ok(Copy::Lacking),
            Err(_) => Err(self.problem("cannot read its copy")),
        }
    }

    /// Another replica's copy of an entry. If the entry `is_damaged` here and no other has it, what is left of it.
    async fn replace(self: &Arc<Self>, id: LogId, is_damaged: bool) -> Option<Entry> {
        let (context, group, position) = (&self.context, self.group, id.index);
        let request = Message::new(&Request::from(Inner::Entry(group, id)), []);
        let (mut lacking, mut base) = (BTreeSet::from([context.id]), None);
        for (peer, status) in context.view.live().into_iter().filter(|(_, status)| status.address != context.address) {
            match peer.call_bulk(request.clone(), COPY_PATIENCE).await {
                Ok(Copy::Intact(entry)) => return Some(self.rewrite(entry, &peer.address).await),
                Ok(Copy::Superseded(theirs)) => base = Some(theirs),
                Ok(Copy::Lacking) => _ = lacking.insert(node_id(&status.address)),
                Err(_) => {}
            }
        }
        if !is_damaged || self.log.base_last().index() >= Some(position) {
            return None;
        }
        if let Some(base) = base {
            self.damage.superseding.set(base).ok();
            return None;
        }
        context.metrics.failed_repairs.inc();
        lacking.extend(context.abandoned());
        if !self.log.membership_at(u64::MAX).nodes().all(|(node, _)| lacking.contains(node)) {
            throttled!(error, group, position, "a log entry is damaged, and no replica that answers has it");
            return None;
        }
        let loss = if self.index.is_some() {
            "traces in it may be lost"
        } else {
            "the roster and the ledger may lack a change"
        };
        throttled!(error, group, position, "a log entry is damaged on every replica: {loss}");
        let replica = self.clone();
        blocking(move || replica.log.stand_in(id)).await
    }

    async fn rewrite(self: &Arc<Self>, entry: Entry, from: &str) -> Entry {
        // A stand-in has no pack, and the damaged record may still have intact blocks.
        if Command::of(&entry).is_some_and(Command::is_lost) {
            return entry;
        }
        let (replica, copy, group, position) = (self.clone(), entry.clone(), self.group, entry.log_id.index);
        match blocking(move || replica.log.repair(&copy)).await {
            Ok(true) => {
                self.context.metrics.repairs.inc();
                throttled!(warn, group, position, from, "repaired a log entry");
            }
            Ok(false) => {}
            Err(error) => throttled!(error, group, position, %error, "cannot rewrite a log entry"),
        }
        entry
    }
}
