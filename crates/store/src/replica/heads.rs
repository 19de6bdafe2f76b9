//! The heads of committed packs, which the search index and forwarding follow.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use backtrail_api::{Commit, Entered, Unavailable};
use backtrail_model::ruling::Decree;
use backtrail_pack::{Directory, Part, is_intact};
use bytes::Bytes;
use openraft::LogIdOptionExt;

use super::Replica;
use crate::blocking;
use crate::raft::{Command, Entry, Note};

/// A shard keeps its newest heads in memory, within these bounds.
const RECENT_BYTES: usize = 16 << 20;
const RECENT_US: u64 = 3_000_000;
const HEADS_A_READ: usize = 32;

/// Every commit from the first one's position on.
#[derive(Default)]
pub struct Heads {
    commits: VecDeque<Commit>,
    bytes: usize,
}

impl Heads {
    pub fn push(&mut self, commit: Commit) {
        self.bytes += commit.head.len();
        let oldest_us = commit.committed_unix_us.saturating_sub(RECENT_US);
        self.commits.push_back(commit);
        while self.bytes > RECENT_BYTES || self.commits.front().is_some_and(|first| first.committed_unix_us < oldest_us)
        {
            self.bytes -= self.commits.pop_front().map_or(0, |commit| commit.head.len());
        }
    }

    /// `None` if some of them may be on the disk alone.
    fn from(&self, position: u64, limit: usize) -> Option<Vec<Commit>> {
        self.commits.front().filter(|first| first.position <= position)?;
        let start = self.commits.partition_point(|commit| commit.position < position);
        Some(self.commits.range(start..).take(limit).cloned().collect())
    }
}

pub fn commit(command: &Command, position: u64, mut written: Vec<u32>, directory: &Directory) -> Commit {
    let is_seal =
        |place: &u32| directory.entries.get(*place as usize).is_some_and(|it| matches!(it.part, Part::Seal { .. }));
    written.retain(is_seal);
    // A copy, so that the rest of the pack can be freed.
    let head = Bytes::copy_from_slice(&command.pack[..directory.head_len().min(command.pack.len())]);
    Commit { position, committed_unix_us: command.unix_us, head, sealed: written, decree: None }
}

pub fn entered(decree: Decree, after: u64, command: &Command, position: u64) -> Arc<Entered> {
    Arc::new(Entered { position, committed_unix_us: command.unix_us, after, decree })
}

fn commit_of(entry: &Entry) -> Option<Commit> {
    let command = Command::of(entry)?;
    let mut written = match command.read_note().ok()? {
        Note::Written(written) | Note::WrittenHead(written, _) => written,
        Note::Decree(decree, after) => return Some(entered(*decree, after, command, entry.log_id.index).into()),
        _ => return None,
    };
    let directory = Directory::parse(&command.pack).ok()?;
    // Only what is left of a damaged entry has such blocks. Whoever follows the commits must not wait for their traces.
    let blocks = directory.entries.iter().filter(|entry| entry.location.slot == 0).map(|entry| entry.location.block);
    let lost: Vec<_> = blocks.filter(|block| block.of(&command.pack).is_ok_and(|bytes| !is_intact(bytes))).collect();
    written.retain(|&place| directory.entries.get(place as usize).is_some_and(|it| !lost.contains(&it.location.block)));
    Some(commit(command, entry.log_id.index, written, &directory))
}

impl Replica {
    /// The entries at the start of the range that are large enough for it to pay to read only their packs' heads.
    pub(super) async fn read_heads(self: &Arc<Self>, range: Range<u64>) -> Vec<Entry> {
        let replica = self.clone();
        blocking(move || range.take(HEADS_A_READ).map_while(|index| replica.log.read_head(index)).collect()).await
    }

    /// The unexpired positions whose packs count as never written.
    pub fn voids(&self) -> BTreeSet<u64> {
        self.index.as_ref().map(|index| index.void_after(self.horizon().position)).unwrap_or_default()
    }

    pub async fn commits(self: &Arc<Self>, after: u64, limit: usize) -> Result<Vec<Commit>, Unavailable> {
        let mut commits = self.commits_as_written(after, limit).await?;
        let is_void = |commit: &&mut Commit| self.index.as_ref().is_some_and(|index| index.is_void(commit.position));
        commits.iter_mut().filter(is_void).for_each(|commit| commit.sealed.clear());
        Ok(commits)
    }

    async fn commits_as_written(self: &Arc<Self>, after: u64, limit: usize) -> Result<Vec<Commit>, Unavailable> {
        let (mut next, end, mut commits) = (after.saturating_add(1), self.applied().next_index(), Vec::new());
        loop {
            next = next.max(self.log.purged().next_index());
            if next >= end && commits.is_empty() && end < self.log.committed_at_start().next_index() {
                return Err(self.problem("is still replaying its log"));
            }
            if next >= end || commits.len() >= limit {
                return Ok(commits);
            }
            let wanted = limit - commits.len();
            if let Some(recent) = self.heads.lock().from(next, wanted) {
                commits.extend(recent);
                return Ok(commits);
            }
            let on_disk_end =
                self.heads.lock().commits.front().map_or(end, |first| first.position.clamp(next + 1, end));
            let range = next..on_disk_end.min(next.saturating_add(wanted as u64));
            let mut entries = self.read_heads(range.clone()).await;
            if entries.is_empty() {
                entries =
                    self.entries(range).await.map_err(|_| self.problem(format!("cannot read position {next}")))?;
            }
            next += entries.len() as u64;
            commits.extend(entries.iter().filter_map(commit_of));
        }
    }
}
