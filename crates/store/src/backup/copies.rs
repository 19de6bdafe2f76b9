//! One group's log, pieced together from every copy that a restore was given.

use std::path::PathBuf;

use anyhow::{Context, bail};
use backtrail_pack::Directory;
use openraft::LogIdOptionExt;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::log::{Base, ReadError, ReadOnlyLog};
use crate::raft::{Command, Entry, LogId, Note, log_id};

/// The sizes of the indexes are reckoned from so many entries.
const SAMPLED_ENTRIES: usize = 2048;
/// Ample for a seal's or a chunk's key in its shard's index.
const KEY_BYTES: u64 = 100;

pub struct Copies {
    /// By Raft's rule, the first, which ends latest, has every entry that any of them has committed. The others stand in for
    /// what it has lost.
    all: Vec<ReadOnlyLog>,
    /// The last entry that is known to have been committed.
    end: Option<LogId>,
}

pub enum Read {
    Intact(Vec<Entry>),
    /// What is left of an entry that no copy has whole.
    Damaged(Entry),
}

impl Copies {
    pub fn open(dirs: impl Iterator<Item = PathBuf>, end: Option<LogId>) -> anyhow::Result<Self> {
        let open =
            |dir: PathBuf| ReadOnlyLog::open(&dir, end).with_context(|| format!("cannot read {}", dir.display()));
        let dirs = dirs.filter(|dir| !matches!(dir.try_exists(), Ok(false)));
        let mut all = dirs.map(open).collect::<anyhow::Result<Vec<_>>>()?;
        let end = all.iter().map(|copy| copy.mark).fold(end, Ord::max);
        all.retain(|copy| copy.log.last().is_some());
        all.sort_by_key(|copy| std::cmp::Reverse(copy.log.last()));
        Ok(Self { all, end })
    }

    pub fn last(&self) -> Option<LogId> {
        self.all.first().map_or_else(|| self.base().last, |longest| longest.log.last())
    }

    pub fn newest_unix_us(&self) -> Option<u64> {
        self.all.first()?.log.newest_unix_us()
    }

    /// What the log lacks at its ends. Anything between them shows when it is read.
    pub fn flaw(&self) -> Option<&'static str> {
        if self.all.is_empty() {
            Some("has no log")
        } else if self.last() < self.end {
            Some("is cut short")
        } else {
            self.with_start().is_none().then_some("lacks its base or its first entries")
        }
    }

    /// A copy that has its start, and leads from there into the longest.
    fn with_start(&self) -> Option<&ReadOnlyLog> {
        let longest = self.all.first()?;
        let reaches = |copy: &&ReadOnlyLog| !longest.lacks_start || self.agrees(copy, longest.log.first() - 1);
        self.all.iter().filter(|copy| !copy.lacks_start).find(reaches)
    }

    /// That copy, or else the one whose entries begin first.
    fn earliest(&self) -> Option<&ReadOnlyLog> {
        self.with_start().or_else(|| {
            let longest = self.all.first()?;
            let others = self.all.iter().filter(|copy| self.agrees(copy, longest.log.first() - 1));
            [longest].into_iter().chain(others).min_by_key(|copy| copy.log.first())
        })
    }

    /// Whether the copy's entries up to this position are those that the longest log has or had.
    fn agrees(&self, copy: &ReadOnlyLog, position: u64) -> bool {
        let longest = &self.all[0];
        // Two logs that share an entry share all before it.
        let is_shared = |id: LogId| id.index >= position && longest.known_id(id.index) == Some(id);
        let is_committed =
            |mark: LogId| mark.index >= position && longest.known_id(mark.index).is_none_or(|id| id == mark);
        [copy.known_id(position), copy.log.last()].into_iter().flatten().any(is_shared)
            || copy.mark.is_some_and(is_committed)
    }

    /// A group without a log gets a base too, since position zero cannot hold the entry that notes a loss.
    pub fn base(&self) -> Base {
        let empty = || Base { last: Some(log_id(0, 0, 0)), ..Base::default() };
        self.earliest().map_or_else(empty, |copy| copy.log.base())
    }

    /// At least one entry from `position` on. A read that merely fails is an error, and gives up no entry.
    pub fn read(&self, position: u64) -> anyhow::Result<Read> {
        let mut is_unreadable = false;
        for (place, copy) in self.all.iter().enumerate().filter(|&(place, it)| place == 0 || self.agrees(it, position))
        {
            let end = if place == 0 { self.last().next_index() } else { position + 1 };
            match copy.log.read(position..end) {
                Ok(entries) => return Ok(Read::Intact(entries)),
                Err(error) => is_unreadable |= matches!(error, ReadError::Unreadable(_)),
            }
        }
        let holders = self.all.first().into_iter().chain(self.earliest());
        match holders.filter(|_| !is_unreadable).find_map(|copy| copy.log.stand_in(copy.log.log_id(position)?)) {
            Some(rest) => Ok(Read::Damaged(rest)),
            None => bail!("cannot read entry {position}: check the disk, and try again"),
        }
    }

    /// About the bytes of a replica, with the indexes that it builds without asking for room.
    pub fn replica_bytes(&self) -> u64 {
        let positions = self.base().last.next_index()..self.last().next_index();
        let step = (positions.end.saturating_sub(positions.start) as usize).div_ceil(SAMPLED_ENTRIES).max(1);
        // A log can have a rhythm, such as a pack and then a note, which even steps might follow.
        let sampled = positions.step_by(step).map(|first| first + xxh3_64(&first.to_le_bytes()) % step as u64);
        let indexes: u64 = sampled.filter_map(|position| self.index_bytes(position)).sum();
        indexes * step as u64 + self.all.iter().map(|copy| copy.log.disk_bytes()).max().unwrap_or(0)
    }

    fn index_bytes(&self, position: u64) -> Option<u64> {
        let read =
            |it: &ReadOnlyLog| it.log.read_head(position).or_else(|| it.log.read(position..position + 1).ok()?.pop());
        let entry = self.all.iter().find_map(read)?;
        let command = Command::of(&entry).filter(|command| !command.is_like(&Note::Body))?;
        let entries = Directory::parse(&command.pack).ok()?.entries;
        Some(entries.iter().map(|entry| KEY_BYTES + backtrail_api::SearchBytes::of(entry)).sum())
    }
}
