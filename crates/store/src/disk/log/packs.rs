//! Reading many whole packs for a search. Records that adjoin share one read, which bypasses the page cache.

use std::ops::Range;

use bytes::Bytes;

use super::Log;
use crate::disk::{record, segment};
use crate::raft::{Command, LogId};

/// One call reads no further record once it has this much, so that the packs are still in the CPU's cache when they are tested.
const BYTES_AT_ONCE: u64 = 1 << 20;

/// A record that is to be read.
struct Planned {
    /// Its place among the answers.
    answer: usize,
    id: LogId,
    segment: u64,
    bytes: Range<u64>,
}

impl Log {
    /// The packs at the first few of these indexes, unchecked. `None` for one that cannot be read, or is on the disk alone and
    /// takes more there than the bytes that come with its index.
    pub fn read_packs_once(&self, wanted: &[(u64, usize)]) -> Vec<Option<Bytes>> {
        let (mut packs, mut planned, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (answer, &(index, most_bytes)) in wanted.iter().enumerate() {
            let recent = self.recent_pack(index);
            let place =
                self.place(index).filter(|&(.., start, end)| recent.is_none() && end - start <= most_bytes as u64);
            bytes += place.map_or(recent.as_ref().map_or(0, Bytes::len) as u64, |(.., start, end)| end - start);
            planned.extend(place.map(|(segment, id, start, end)| Planned { answer, id, segment, bytes: start..end }));
            packs.push(recent);
            if bytes >= BYTES_AT_ONCE {
                break;
            }
        }
        for run in planned.chunk_by(|one, next| one.segment == next.segment && one.bytes.end == next.bytes.start) {
            let file = segment::open(&segment::path(&self.shared.dir, run[0].segment), false);
            let range = run[0].bytes.start..run[run.len() - 1].bytes.end;
            let Ok(mut records) = file.and_then(|file| segment::read(&file, range)) else { continue };
            for Planned { answer, id, bytes, .. } in run {
                packs[*answer] = record::unchecked_pack(&records.split_to((bytes.end - bytes.start) as usize), *id);
            }
        }
        packs
    }

    /// An entry's pack, if it is in memory.
    pub(super) fn recent_pack(&self, index: u64) -> Option<Bytes> {
        Some(Command::of(self.shared.state.lock().recent_from(index)?.next()?)?.pack.clone())
    }
}
