//! Finding a segment's records when it has no table.

use std::fs::File;
use std::io;
use std::ops::Range;

use openraft::EntryPayload;

use super::record::{self, Header, PAGE};
use super::segment::{Segment, read_unless_bad};
use crate::raft::{Entry, LogId};

/// The records of a file that may hold these indexes.
///
/// A record after `trusted` may be torn, so it is checked whole, and ends the segment if it fails. A damaged record up
/// to `trusted`, or one on a bad sector, keeps its place as a *hole*, and the records after it are kept.
pub fn scan(file: &File, indexes: Range<u64>, trusted: Option<u64>) -> io::Result<Segment> {
    let (mut segment, file_len) = (Segment::new(indexes.start), file.metadata()?.len());
    while segment.len() + PAGE as u64 <= file_len && segment.next() < indexes.end {
        let (start, index) = (segment.len(), segment.next());
        let (page, is_trusted) = (read_unless_bad(file, start..start + PAGE as u64)?, Some(index) <= trusted);
        let Some(header) = page.as_deref().and_then(Header::parse).filter(|header| header.id.index == index) else {
            let may_be_torn = page.is_some() && !is_trusted;
            let next = if may_be_torn { None } else { next_header(file, start..file_len, index..indexes.end)? };
            let Some((end, next)) = next else { break };
            let before = segment.leaders().last().copied();
            let pages = (end - start) as usize / PAGE;
            // A membership takes one page, and a hole that may hide one cannot wait for its repair.
            let is_one_pack = next.index == index + 1 && pages > 1;
            let is_certain = is_trusted && is_one_pack && before.is_some_and(|id| id.leader_id == next.leader_id);
            segment.push_holes(before.unwrap_or(next), next.index, pages, is_certain);
            continue;
        };
        let end = start + header.record_len() as u64;
        if end > file_len {
            break;
        }
        let mut entry = Entry { log_id: header.id, payload: EntryPayload::Blank };
        if header.is_membership() || !is_trusted {
            match read_unless_bad(file, start..end)?.map(|record| record::decode(&record)) {
                Some(Some(whole)) => entry = whole,
                Some(None) if !is_trusted => break,
                _ => {
                    segment.push_holes(header.id, index + 1, header.record_len() / PAGE, false);
                    continue;
                }
            }
        }
        segment.push(&entry, header.unix_us, header.record_len());
    }
    Ok(segment)
}

/// The offset and ID of the first intact header after a lost one, which is at the start of both ranges.
fn next_header(file: &File, offsets: Range<u64>, indexes: Range<u64>) -> io::Result<Option<(u64, LogId)>> {
    for pages in 1..(offsets.end - offsets.start) / PAGE as u64 {
        let start = offsets.start + pages * PAGE as u64;
        let header = read_unless_bad(file, start..start + PAGE as u64)?.as_deref().and_then(Header::parse);
        let possible = indexes.start + 1..indexes.end.min(indexes.start + pages + 1);
        if let Some(header) = header.filter(|header| possible.contains(&header.id.index)) {
            return Ok(Some((start, header.id)));
        }
    }
    Ok(None)
}
