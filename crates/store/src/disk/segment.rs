//! A segment: a file of consecutive records named after its first index, and the table that finds them.
//!
//! A segment that takes no more records is *closed*, and has its table beside it in a `.table` file.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::direct;
use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::record::{self, Header, PAGE, Pages};
use super::small;
use crate::raft::{Entry, LogId, Membership, membership_of};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Segment {
    pub first: u64,
    /// The page at which each record ends.
    ends: Vec<u32>,
    /// The first entry from each leader.
    leaders: Vec<LogId>,
    pub memberships: Vec<Membership>,
    pub newest_unix_us: u64,
    pub is_closed: bool,
    /// What was known to be committed when it was closed.
    pub committed: Option<LogId>,
}

impl Segment {
    pub fn new(first: u64) -> Self {
        Self { first, ..Self::default() }
    }

    /// Reads the table, or else finds the records. Those after `trusted` may be torn, so they are checked whole, and
    /// the first that fails ends the segment. Damage to an earlier one is left to be repaired.
    pub fn load(dir: &Path, first: u64, trusted: Option<u64>) -> io::Result<Self> {
        if let Some(segment) = small::load_or_forget(&table_path(dir, first))? {
            return Ok(segment);
        }
        let (file, mut segment) = (open(&path(dir, first), false)?, Self::new(first));
        let file_len = file.metadata()?.len();
        while segment.len() + PAGE as u64 <= file_len {
            let start = segment.len();
            let Some(header) = Header::parse(&read(&file, start..start + PAGE as u64)?) else { break };
            let end = start + header.record_len() as u64;
            if header.id.index != segment.next() || end > file_len {
                break;
            }
            let mut entry = Entry { log_id: header.id, payload: EntryPayload::Blank };
            if header.is_membership() || Some(header.id.index) > trusted {
                let Some(whole) = record::decode(&read(&file, start..end)?) else { break };
                entry = whole;
            }
            segment.push(&entry, header.unix_us, header.record_len());
        }
        Ok(segment)
    }

    /// The index after the last record's.
    pub fn next(&self) -> u64 {
        self.first + self.ends.len() as u64
    }

    pub fn len(&self) -> u64 {
        self.offset(self.next())
    }

    /// Where a record starts, or would.
    pub fn offset(&self, index: u64) -> u64 {
        (index - self.first).checked_sub(1).map_or(0, |place| u64::from(self.ends[place as usize]) * PAGE as u64)
    }

    pub fn log_id(&self, index: u64) -> LogId {
        LogId { index, ..self.leaders[self.leaders.partition_point(|id| id.index <= index) - 1] }
    }

    pub fn leaders(&self) -> &[LogId] {
        &self.leaders
    }

    pub fn push(&mut self, entry: &Entry, unix_us: u64, record_len: usize) {
        self.ends.push(self.ends.last().unwrap_or(&0) + (record_len / PAGE) as u32);
        if self.leaders.last().is_none_or(|last| last.leader_id != entry.log_id.leader_id) {
            self.leaders.push(entry.log_id);
        }
        self.memberships.extend(membership_of(entry));
        self.newest_unix_us = self.newest_unix_us.max(unix_us);
    }

    /// Forgets the records from `index` on.
    pub fn cut(&mut self, index: u64) {
        self.ends.truncate((index - self.first) as usize);
        self.leaders.retain(|id| id.index < index);
        self.memberships.retain(|membership| membership.log_id().is_some_and(|id| id.index < index));
        self.is_closed = false;
    }

    /// Makes the file end where the table does, and closes the segment.
    pub fn close(&mut self, dir: &Path) -> io::Result<()> {
        super::remove(&table_path(dir, self.first))?;
        super::sync_parent(&path(dir, self.first))?;
        let file = open(&path(dir, self.first), true)?;
        file.set_len(self.len())?;
        file.sync_data()?;
        self.is_closed = true;
        // A segment without a table is scanned when it is loaded, so a log also opens on a full disk.
        small::save(&table_path(dir, self.first), self).ok();
        Ok(())
    }
}

pub fn path(dir: &Path, first: u64) -> PathBuf {
    dir.join(format!("{first:020}.log"))
}

fn table_path(dir: &Path, first: u64) -> PathBuf {
    path(dir, first).with_extension("table")
}

/// The first index of each segment, in order.
pub fn list(dir: &Path) -> io::Result<Vec<u64>> {
    let mut firsts = Vec::new();
    for file in std::fs::read_dir(dir)? {
        firsts.extend(file?.file_name().to_str().and_then(|name| name.strip_suffix(".log")?.parse::<u64>().ok()));
    }
    firsts.sort_unstable();
    Ok(firsts)
}

pub fn remove(dir: &Path, first: u64) -> io::Result<()> {
    super::remove(&table_path(dir, first))?;
    super::remove(&path(dir, first))
}

/// Opens a segment for whole records. They bypass the page cache where the file system can, since nearly all are
/// never read again.
pub fn open(path: &Path, to_write: bool) -> io::Result<File> {
    direct::open(OpenOptions::new().read(true).write(to_write).create(to_write).mode(0o600), path)
}

pub fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let (mut pages, len) = (Pages::default(), (range.end - range.start) as usize);
    file.read_exact_at(pages.first(len), range.start)?;
    Ok(pages.into_bytes(len))
}
