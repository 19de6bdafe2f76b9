//! Finding and reading a trace's records.

use std::ops::{Range, RangeInclusive};

use backtrail_model::record::{Record, RecordsOf, records};
use backtrail_model::{Fingerprint, TraceId};

use super::block::{Cold, HEADER_LEN, Head};
use super::{Block, Log, Place, segments};
use crate::pool::Memory;
use crate::pool::chains::fingerprint;
use crate::pool::index::Extent;

/// Neighbouring pieces share segments, so a turn keeps about this much of what it has unfolded. More would be
/// written to memory that is not in the processor's cache.
const CACHED_BYTES: usize = 32 << 10;

/// Unfolded runs of segments, end to end.
#[derive(Debug, Default)]
pub struct Cache {
    bytes: Vec<u8>,
    runs: Vec<Run>,
}

#[derive(Debug)]
struct Run {
    /// Its block's position in the cold ring, which is never used twice.
    position: u64,
    in_block: Range<usize>,
    at: usize,
}

impl Cold {
    /// As [`segments::unpack`], for the block at `position`.
    pub(super) fn unpack(
        self,
        memory: &Memory,
        position: u64,
        head: Head,
        wanted: Range<usize>,
        raw: &mut Vec<u8>,
    ) -> Option<Range<usize>> {
        let mut joined = Vec::new();
        let packed = self.read(memory, position + HEADER_LEN as u64, head.stored_len as usize, &mut joined);
        head.version.scope(|| segments::unpack(packed, head.raw_len as usize, wanted, raw))
    }
}

impl Cache {
    pub fn clear(&mut self) {
        self.runs.clear();
        self.bytes.clear();
        self.bytes.shrink_to(8 * CACHED_BYTES);
    }

    fn get(&mut self, position: u64, wanted: Range<usize>, unpack: impl FnOnce(&mut Vec<u8>) -> Range<usize>) -> &[u8] {
        let covers = |run: &Run| {
            run.position == position && run.in_block.start <= wanted.start && wanted.end <= run.in_block.end
        };
        let place = self.runs.iter().rposition(covers).unwrap_or_else(|| {
            if self.bytes.len() > CACHED_BYTES {
                self.clear();
            }
            let at = self.bytes.len();
            self.runs.push(Run { position, at, in_block: unpack(&mut self.bytes) });
            self.runs.len() - 1
        });
        let run = &self.runs[place];
        &self.bytes[run.at + wanted.start - run.in_block.start..][..wanted.len()]
    }
}

impl Log {
    fn block_of(&self, extent: Extent) -> &Block {
        &self.blocks[extent.blocks_after(self.first_block)]
    }

    /// The extents with this fingerprint and their numbers, newest first.
    #[inline]
    pub fn matches(&self, wanted: Fingerprint) -> impl Iterator<Item = (u64, Extent)> {
        self.index.matches(wanted).filter(|&(_, extent)| self.block_of(extent).place != Place::Gone)
    }

    /// The numbers of a trace's extents, newest first.
    pub fn extents(&self, hash: u64) -> impl Iterator<Item = u64> {
        self.matches(fingerprint(hash)).filter(move |(_, extent)| extent.hash == hash).map(|(number, _)| number)
    }

    pub fn is_structural(&self, extent: u64) -> bool {
        self.index.get(extent).is_structural()
    }

    /// The extent's length, with the other traces' records in it.
    pub fn extent_len(&self, extent: u64) -> usize {
        let extent = self.index.get(extent);
        extent.range(self.block_of(extent).head.valid_len as usize).len()
    }

    /// When the extent's records came, or up to a second before.
    pub fn extent_ms(&self, extent: u64) -> u64 {
        self.block_of(self.index.get(extent)).head.first_ms
    }

    /// When the last of the extent's records came, or up to a second after.
    pub fn extent_last_ms(&self, extent: u64) -> u64 {
        self.block_of(self.index.get(extent)).head.last_ms
    }

    /// Asks for an extent's bytes, unless they are folded.
    pub fn fetch(&self, memory: &Memory, extent: u64) {
        let extent = self.index.get(extent);
        if let &Block { head, place: Place::Hot(slot), .. } = self.block_of(extent) {
            let range = extent.range(head.valid_len as usize);
            backtrail_model::fetch::fetch(memory.read(slot + HEADER_LEN + range.start, range.len()));
        }
    }

    /// The records of `trace` in one of its extents, each with its bytes.
    #[inline]
    pub fn read<'a>(&'a mut self, memory: &'a Memory, extent: u64, trace: TraceId) -> RecordsOf<'a> {
        RecordsOf { trace, bytes: self.extent_bytes(memory, extent) }
    }

    /// The same, with the records of other traces that lie among them.
    pub fn read_all<'a>(&'a mut self, memory: &'a Memory, extent: u64) -> impl Iterator<Item = (Record<'a>, &'a [u8])> {
        records(self.extent_bytes(memory, extent)).flatten()
    }

    fn extent_bytes<'a>(&'a mut self, memory: &'a Memory, extent: u64) -> &'a [u8] {
        let extent = self.index.get(extent);
        let number = self.first_block.wrapping_add(extent.blocks_after(self.first_block) as u32);
        let bytes = self.raw(memory, number, extent.range(self.block(number).head.valid_len as usize));
        super::warm(bytes);
        bytes
    }

    /// Passes on every record of the blocks that were open at any of `times`, each with its block's first time.
    pub fn scan(&mut self, memory: &Memory, times: RangeInclusive<u64>, mut each: impl FnMut(Record<'_>, u64)) {
        for place in 0..self.blocks.len() {
            let Block { head, place: found, .. } = self.blocks[place];
            if found != Place::Gone && head.last_ms >= *times.start() && head.first_ms <= *times.end() {
                let bytes = self.raw(memory, self.first_block.wrapping_add(place as u32), 0..head.valid_len as usize);
                records(bytes).flatten().for_each(|(record, _)| each(record, head.first_ms));
            }
        }
    }

    /// A range of a block's valid bytes.
    pub(super) fn raw<'a>(&'a mut self, memory: &'a Memory, number: u32, wanted: Range<usize>) -> &'a [u8] {
        let &Block { head, place, .. } = self.block(number);
        match place {
            Place::Gone => unreachable!("an evicted extent is never handed out"),
            _ if wanted.is_empty() => &[],
            Place::Hot(slot) => memory.read(slot + HEADER_LEN + wanted.start, wanted.len()),
            Place::Cold(position) => {
                let cold = self.cold;
                // Blocks from before a restart were checked then, and later ones were written by this process.
                self.cache.get(position, wanted.clone(), |raw| {
                    cold.unpack(memory, position, head, wanted, raw).expect("the block is sound")
                })
            }
        }
    }
}
