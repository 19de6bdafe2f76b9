//! Finding and reading a trace's records.

use std::collections::VecDeque;

use backtrail_model::record::{Record, records};
use backtrail_model::{Fingerprint, TraceId};
use backtrail_wire::squeeze;

use super::block::{Cold, HEADER_LEN, Head};
use super::packer::Dictionaries;
use super::{Block, Log, Place};
use crate::pool::Memory;
use crate::pool::chains::fingerprint;
use crate::pool::index::Extent;

/// Traces that are flagged together ran together, so a few decompressed blocks serve many of them.
const CACHED_BLOCKS: usize = 32;
const CACHED_BYTES: usize = 4 << 20;
const POOL_BYTES_A_BLOCK: usize = 2 << 20;

/// Decompressed blocks by their position in the cold ring, which is never used twice.
#[derive(Debug, Default)]
pub struct Cache {
    blocks: VecDeque<(u64, Vec<u8>)>,
}

impl Cold {
    /// Replaces `raw` with the block at `position`. `None` if it is corrupt.
    pub(super) fn unpack(
        self,
        memory: &Memory,
        dictionaries: Dictionaries,
        position: u64,
        head: Head,
        raw: &mut Vec<u8>,
    ) -> Option<()> {
        let mut joined = Vec::new();
        let packed = self.read(memory, position + HEADER_LEN as u64, head.stored_len as usize, &mut joined);
        squeeze::decode(packed, dictionaries.get(memory, head.dictionary)?, head.raw_len as usize, raw)?;
        (head.valid_len <= head.raw_len).then(|| raw.truncate(head.valid_len as usize))
    }
}

impl Cache {
    /// Keeps `most` blocks at most.
    fn get(&mut self, position: u64, most: usize, unpack: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        let place = self.blocks.iter().rposition(|&(cached, _)| cached == position).unwrap_or_else(|| {
            let mut raw = Vec::new();
            while self.blocks.len() >= most
                || self.blocks.iter().map(|(_, raw)| raw.capacity()).sum::<usize>() > CACHED_BYTES
            {
                raw = self.blocks.pop_front().expect("an empty cache is within its bounds").1;
            }
            raw.clear();
            raw.shrink_to(64 << 10);
            unpack(&mut raw);
            self.blocks.push_back((position, raw));
            self.blocks.len() - 1
        });
        &self.blocks[place].1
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

    /// The records of `trace` in one of its extents, each with its bytes.
    pub fn read<'a>(
        &'a mut self,
        memory: &'a Memory,
        extent: u64,
        trace: TraceId,
    ) -> impl Iterator<Item = (Record<'a>, &'a [u8])> {
        let extent = self.index.get(extent);
        let raw = self.raw(memory, self.first_block.wrapping_add(extent.blocks_after(self.first_block) as u32));
        let bytes = raw.get(extent.range(raw.len())).unwrap_or_default();
        records(bytes).flatten().filter(move |(record, _)| record.header.trace == trace)
    }

    pub(super) fn raw<'a>(&'a mut self, memory: &'a Memory, number: u32) -> &'a [u8] {
        let &Block { head, place, .. } = self.block(number);
        match place {
            Place::Hot(slot) => memory.read(slot + HEADER_LEN, head.valid_len as usize),
            Place::Cold(position) => {
                let (cold, dictionaries) = (self.cold, self.packer.dictionaries());
                // Blocks from before a restart were checked then, and later ones were written by this process.
                let unpack =
                    |raw: &mut _| cold.unpack(memory, dictionaries, position, head, raw).expect("the block is sound");
                self.cache.get(position, (1 + cold.0.len / POOL_BYTES_A_BLOCK).min(CACHED_BLOCKS), unpack)
            }
            Place::Gone => unreachable!("an evicted extent is never handed out"),
        }
    }
}
