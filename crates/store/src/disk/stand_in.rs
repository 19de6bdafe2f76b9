//! What takes the place of a damaged entry or base that no replica has.

use std::io;
use std::path::Path;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};

use super::log::{Base, Log};
use super::record::{self, Header};
use super::segment::{self, Segment};
use super::{chain, small, writer};
use crate::raft::{Command, Entry, LogId, Note, founding_entry, membership_of};

impl Log {
    /// Replaces a base that has lost both its copies, for a node that is its cluster's only one. The new base ends just
    /// before the oldest segment, and has no state. Its voters are the `members`, abandoned ones too, so that a group that
    /// may not have gone on without those yet is founded anew. False if the base is not damaged.
    pub fn replace_damaged_base(dir: &Path, members: &[String]) -> io::Result<bool> {
        if !Self::has_damaged_base(dir) {
            return Ok(false);
        }
        let (mark, oldest) = (writer::load_mark(dir)?, segment::list(dir)?.first().copied());
        let oldest = oldest.map(|first| Segment::load(dir, first..u64::MAX, mark.index())).transpose()?;
        let last = match oldest.and_then(|oldest| oldest.leaders().first().copied()) {
            Some(first) => first.index.checked_sub(1).map(|index| LogId { index, ..first }),
            None => mark,
        };
        let membership = last.and_then(|last| membership_of(&founding_entry(last, members)));
        Self::put_base(dir, &Base { last, membership: membership.unwrap_or_default(), state: Bytes::new() })?;
        Ok(true)
    }

    pub fn has_damaged_base(dir: &Path) -> bool {
        small::load::<Base>(&dir.join("base")).is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
    }

    /// Replaces the base of a log that is not open.
    pub fn put_base(dir: &Path, base: &Base) -> io::Result<()> {
        small::save(&dir.join("base"), base)
    }

    /// The position that a base must reach for the folder's segments to follow it.
    pub fn before_segments(dir: &Path) -> io::Result<Option<u64>> {
        match segment::list(dir)?.first() {
            Some(first) => Ok(first.checked_sub(1)),
            None => Ok(writer::load_mark(dir)?.index()),
        }
    }

    /// An entry that a log which does not open had committed.
    pub fn mark(dir: &Path) -> io::Result<Option<LogId>> {
        writer::load_mark(dir)
    }

    /// The last entry that a log which does not open may have committed. Its mark lags, so its segments count too.
    pub fn end(dir: &Path) -> io::Result<Option<LogId>> {
        let segments = chain::find(dir, Some(u64::MAX))?;
        let filled = segments.iter().filter(|segment| segment.next() > segment.first);
        Ok(filled.map(|segment| segment.log_id(segment.next() - 1)).max().max(writer::load_mark(dir)?))
    }

    /// All that is left of the entry. The record stays as it is, because the index may know of intact traces in it.
    /// `None` if the log no longer has the entry, or the disk cannot be read now.
    pub fn stand_in(&self, id: LogId) -> Option<Entry> {
        let (first, _, start, end) = self.place(id.index).filter(|place| place.1 == id)?;
        let membership = self.membership_at(id.index);
        if *membership.log_id() == Some(id) {
            return Some(Entry { log_id: id, payload: EntryPayload::Membership(membership.membership().clone()) });
        }
        let record = match segment::open(&segment::path(&self.shared.dir, first), false) {
            Ok(file) => segment::read_around_bad(&file, start..end).ok()?,
            Err(error) => (error.kind() == io::ErrorKind::NotFound).then(Bytes::new)?,
        };
        let header = Header::parse(&record).filter(|header| header.id == id);
        let payload = match header.and_then(|_| record::decode_despite_blocks(&record)) {
            Some(entry) => entry.payload,
            None if header.is_some_and(|header| !header.may_hold_revisions()) => EntryPayload::Blank,
            None => {
                let unix_us = header.map(|header| header.unix_us).or(self.newest_unix_us()).unwrap_or(0);
                EntryPayload::Normal(Command::new(&Note::Lost, Bytes::new(), unix_us))
            }
        };
        Some(Entry { log_id: id, payload })
    }
}
