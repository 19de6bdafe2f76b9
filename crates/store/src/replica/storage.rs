//! A replica as the Raft library's log and state machine.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::{LogIdOptionExt, LogState, RaftLogReader, RaftSnapshotBuilder, Snapshot, SnapshotMeta};

use super::Replica;
use crate::blocking;
use crate::disk::log::{Base, ReadError};
use crate::raft::{Entry, LogId, Membership, Types, Vote};

#[derive(Clone)]
pub struct Storage(pub Arc<Replica>);

impl RaftLogReader<Types> for Storage {
    async fn try_get_log_entries<R: RangeBounds<u64> + Debug>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        let mut next = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&before) => before + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&last) => last + 1,
            Bound::Excluded(&end) => end,
            Bound::Unbounded => u64::MAX,
        };
        let mut entries = Vec::new();
        next = next.max(self.0.log.first());
        while next < end.min(self.0.log.last().next_index()) {
            let more = self.limited_get_log_entries(next, end).await?;
            next += more.len() as u64;
            entries.extend(more);
        }
        // The read must be atomic, and the log may have been truncated while a part of it was awaited.
        let log = &self.0.log;
        let is_kept = |id: LogId| log.log_id(id.index) == Some(id) || Some(id) <= log.purged();
        match entries.iter().all(|entry| is_kept(entry.log_id)) {
            true => Ok(entries),
            false => Err(io::Error::other("the log was truncated during a read")),
        }
    }

    /// The library forbids an empty answer, and asks only for entries that it has not purged or truncated. So an absent
    /// entry is an error, which has the replica opened again. One that is damaged or cannot be read is waited for.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        if start >= end {
            return Ok(Vec::new());
        }
        loop {
            match self.0.entries(start..end).await {
                Ok(entries) => return Ok(entries),
                Err(ReadError::Absent) => return Err(io::Error::other(format!("the log lacks entry {start}"))),
                Err(error) if self.0.closing.is_cancelled() => return Err(io::Error::other(format!("{error:?}"))),
                Err(_) => tokio::time::sleep(Duration::from_millis(250)).await,
            }
        }
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.0.log.vote())
    }

    /// The last entry from each leader, as the library's own version gives. The trait's comment says the first.
    async fn get_key_log_ids(&mut self, range: std::ops::RangeInclusive<LogId>) -> io::Result<Vec<LogId>> {
        let mut firsts = self.0.log.leaders();
        firsts.dedup_by_key(|id| id.leader_id);
        let lasts = firsts.iter().filter_map(|first| self.0.log.log_id(first.index.checked_sub(1)?));
        Ok(lasts.filter(|id| (range.start()..range.end()).contains(&id)).chain([*range.end()]).collect())
    }
}

impl RaftLogStorage<Types> for Storage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState { last_purged_log_id: self.0.log.purged(), last_log_id: self.0.log.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.0.context.receipts.update(self.0.group, |receipt| receipt.next_vote = Some(vote.leader_id));
        self.0.log.save_vote(*vote).await?;
        self.0.context.receipts.update(self.0.group, |receipt| receipt.vote = Some(vote.leader_id));
        Ok(())
    }

    async fn append<I: IntoIterator<Item = Entry>>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()> {
        let entries: Vec<_> = entries.into_iter().collect();
        let (receipts, group, last) =
            (self.0.context.receipts.clone(), self.0.group, entries.last().map(|it| it.log_id));
        self.0.log.append(entries, move || {
            receipts.update(group, |receipt| receipt.last = receipt.last.max(last));
            flushed.io_completed(Ok(()));
        });
        self.0.appended.notify_waiters();
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        // A replica that is killed meanwhile may have either log. An append that is under way can raise the receipt again.
        self.0.context.receipts.update(self.0.group, |receipt| receipt.last = receipt.last.min(last));
        self.0.log.truncate(last.next_index()).await?;
        self.0.context.receipts.update(self.0.group, |receipt| receipt.last = last);
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.0.log.purge(last);
        Ok(())
    }
}

impl RaftStateMachine<Types> for Storage {
    type SnapshotData = Bytes;
    type SnapshotBuilder = NextBase;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.0.applied(), self.0.applied_membership.lock().clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.0.apply(&entry)?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.0.release_entries();
        Ok(())
    }

    /// A shard's snapshot stands for its expired entries only, so a new replica gets every other one from the log.
    async fn get_snapshot_builder(&mut self) -> NextBase {
        let replica = self.0.clone();
        let base = if replica.index.is_some() { replica.expired_base() } else { replica.fleet_base() };
        NextBase { replica, base }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, state: Bytes) -> io::Result<()> {
        let (replica, base) = (self.0.clone(), base(meta, state.clone()));
        blocking(move || replica.log.save_base(base)).await?;
        self.0.context.receipts.update(self.0.group, |receipt| receipt.last = receipt.last.max(meta.last_log_id));
        if self.0.index.is_some() {
            self.0.skipped_to.fetch_max(meta.last_log_id.index().unwrap_or(0), std::sync::atomic::Ordering::Relaxed);
        }
        self.0.restore(meta.last_log_id, &state)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Bytes>>> {
        Ok(Some(self.0.log.base()).filter(|base| base.last.is_some()).map(snapshot))
    }
}

impl Replica {
    pub(super) fn fleet_base(&self) -> Base {
        let _applying = self.applying.lock();
        let (last, membership) = (self.applied(), self.applied_membership.lock().clone());
        let reigns = self.reigns.lock().clone();
        Base { last, membership, state: self.fleet.lock().encode(&reigns).into() }
    }

    /// A base for another replica, which has dropped the entries up to this position.
    pub fn base_through(&self, position: u64) -> Result<Base, Unavailable> {
        let own = self.log.base();
        if own.last.index() >= Some(position) {
            return Ok(own);
        }
        let last = self.log.log_id(position).filter(|_| self.applied().index() >= Some(position));
        let last = last.ok_or_else(|| self.problem("is behind"))?;
        Ok(if self.index.is_some() { self.shard_base(Some(last)) } else { self.fleet_base() })
    }
}

pub struct NextBase {
    replica: Arc<Replica>,
    base: Base,
}

impl RaftSnapshotBuilder<Types> for NextBase {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Bytes>> {
        let (replica, base) = (self.replica.clone(), self.base.clone());
        blocking(move || replica.log.save_base(base)).await?;
        Ok(snapshot(self.replica.log.base()))
    }
}

pub fn base(meta: &SnapshotMetaOf<Types>, state: Bytes) -> Base {
    Base { last: meta.last_log_id, membership: meta.last_membership.clone(), state }
}

pub fn snapshot(base: Base) -> SnapshotOf<Types, Bytes> {
    Snapshot { meta: SnapshotMeta { last_log_id: base.last, last_membership: base.membership }, snapshot: base.state }
}
