//! What takes the place of a damaged entry that no replica has.

use bytes::Bytes;
use openraft::EntryPayload;

use super::log::Log;
use super::record::{self, Header};
use super::segment;
use crate::raft::{Command, Entry, LogId, Note};

impl Log {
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
            Err(error) => (error.kind() == std::io::ErrorKind::NotFound).then(Bytes::new)?,
        };
        let header = Header::parse(&record).filter(|header| header.id == id);
        let payload = match header.and_then(|_| record::decode_despite_blocks(&record)) {
            Some(entry) => entry.payload,
            None if header.is_some_and(|header| !header.has_pack()) => EntryPayload::Blank,
            None => {
                let unix_us = header.map(|header| header.unix_us).or(self.newest_unix_us()).unwrap_or(0);
                EntryPayload::Normal(Command::new(&Note::Lost, Bytes::new(), unix_us))
            }
        };
        Some(Entry { log_id: id, payload })
    }
}
