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
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::record::PAGE;
use super::scan::scan;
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
    /// Some records could not be read. It then gets no table, so that the next start tries them again.
    #[serde(skip)]
    has_holes: bool,
    /// The first hole whose ID, length or membership is not known for certain.
    #[serde(skip)]
    pub guessed_from: Option<u64>,
}

impl Segment {
    pub fn new(first: u64) -> Self {
        Self { first, ..Self::default() }
    }

    /// Stands for entries that no file holds, as if `leader`'s leader had written them.
    pub fn missing(indexes: Range<u64>, leader: LogId, newest_unix_us: u64) -> Self {
        let mut segment = Self { newest_unix_us, is_closed: true, ..Self::new(indexes.start) };
        segment.push_holes(leader, indexes.end, 0, false);
        segment
    }

    /// Reads the table, or else [`scan`]s the file. The next segment begins where `indexes` ends.
    pub fn load(dir: &Path, indexes: Range<u64>, trusted: Option<u64>) -> io::Result<Self> {
        match small::load_or_forget(&table_path(dir, indexes.start)) {
            Ok(Some(segment)) => Ok(segment),
            Err(error) if !is_device_error(&error) => Err(error),
            _ => scan(&open(&path(dir, indexes.start), false)?, indexes, trusted),
        }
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

    /// Adds unreadable records up to the index `end`, which take so many pages together, under the leader of `leader`.
    pub fn push_holes(&mut self, leader: LogId, end: u64, pages: usize, is_certain: bool) {
        self.has_holes = true;
        self.guessed_from = self.guessed_from.or((!is_certain).then_some(self.next()));
        for index in self.next()..end {
            let entry = Entry { log_id: LogId { index, ..leader }, payload: EntryPayload::Blank };
            self.push(&entry, 0, if index + 1 == end { pages * PAGE } else { 0 });
        }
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
        if !self.has_holes {
            small::save(&table_path(dir, self.first), self).ok();
        }
        Ok(())
    }
}

pub fn path(dir: &Path, first: u64) -> PathBuf {
    dir.join(format!("{first:020}.log"))
}

pub fn table_path(dir: &Path, first: u64) -> PathBuf {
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

/// Frees a segment's room and keeps its table, which needs no room itself.
pub fn hollow(dir: &Path, first: u64) -> io::Result<()> {
    open(&path(dir, first), true)?.set_len(0)
}

/// Opens a segment for whole records. They bypass the page cache where the file system can, since nearly all are
/// never read again.
pub fn open(path: &Path, to_write: bool) -> io::Result<File> {
    direct::open(OpenOptions::new().read(true).write(to_write).create(to_write).mode(0o600), path)
}

pub fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let len = (range.end - range.start) as usize;
    let mut buffer = direct::buffer(len, 0);
    let start = buffer.len();
    buffer.resize(start + len, 0);
    file.read_exact_at(&mut buffer[start..], range.start)?;
    Ok(Bytes::from(buffer).slice(start..))
}

pub fn is_device_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// `None` if the range has a bad sector: it fails twice, and between the two the file's first or last page reads.
/// A disk that reads nothing gives an error, since it says nothing about the data.
pub fn read_unless_bad(file: &File, range: Range<u64>) -> io::Result<Option<Bytes>> {
    let error = match read(file, range.clone()) {
        Err(error) if is_device_error(&error) => error,
        result => return result.map(Some),
    };
    let last_page = (file.metadata()?.len() / PAGE as u64).saturating_sub(1) * PAGE as u64;
    if [0, last_page].into_iter().all(|start| read(file, start..start + PAGE as u64).is_err()) {
        return Err(error);
    }
    match read(file, range) {
        Err(error) if is_device_error(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// The range, with zeros for each page that is on a bad sector or past the file's end.
pub fn read_around_bad(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let (mut bytes, file_len) = (vec![0; (range.end - range.start) as usize], file.metadata()?.len());
    for (page, start) in bytes.chunks_mut(PAGE).zip(range.step_by(PAGE)) {
        if start + PAGE as u64 <= file_len
            && let Some(read) = read_unless_bad(file, start..start + PAGE as u64)?
        {
            page.copy_from_slice(&read);
        }
    }
    Ok(bytes.into())
}
