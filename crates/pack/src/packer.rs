//! Building packs.

use backtrail_model::{Chunk, Seal, SpanGroup, TraceId};

use crate::block::BlockWriter;
use crate::note::NoteWriter;
use crate::{Effort, Entry, Location, Part, directory};

/// A block is closed once it has this many span bytes.
const BLOCK_BYTES: usize = 320 << 10;

/// Something to pack.
#[derive(Clone, Copy, Debug)]
pub enum Item<'a> {
    Seal(&'a Seal),
    Chunk(&'a Chunk),
}

impl<'a> Item<'a> {
    pub fn spans(self) -> &'a [SpanGroup] {
        match self {
            Self::Seal(seal) => &seal.spans,
            Self::Chunk(chunk) => &chunk.spans,
        }
    }

    /// About the bytes that the item takes before compression.
    pub fn size(self) -> usize {
        let spans: usize = self.spans().iter().map(|group| group.bytes.len()).sum();
        spans + self.seal().map_or(0, |seal| 256 + seal.skeleton.len() + 64 * seal.gaps.len())
    }

    pub(crate) fn trace(self) -> TraceId {
        match self {
            Self::Seal(seal) => seal.trace,
            Self::Chunk(chunk) => chunk.trace,
        }
    }

    pub(crate) fn seal(self) -> Option<&'a Seal> {
        match self {
            Self::Seal(seal) => Some(seal),
            Self::Chunk(_) => None,
        }
    }

    fn entry(self, location: Location) -> Entry {
        let complete = self.seal().is_some_and(|seal| seal.gaps.is_empty());
        match self {
            Self::Seal(&Seal { trace, attempt, class, base, chunks, .. }) => {
                Entry { trace, attempt, class, part: Part::Seal { base, chunks }, complete, location }
            }
            Self::Chunk(&Chunk { trace, attempt, class, index, .. }) => {
                Entry { trace, attempt, class, part: Part::Chunk { index }, complete, location }
            }
        }
    }
}

/// Builds packs. Keep one for each thread: it reuses its buffers and its compressor.
#[derive(Default)]
pub struct Packer {
    block_writer: BlockWriter,
    note_writer: NoteWriter,
    notes: Vec<u8>,
    blocks: Vec<u8>,
}

impl Packer {
    /// Packs the items in order. Their sizes must add up to less than 2 GiB.
    pub fn pack(&mut self, items: &[Item<'_>], effort: Effort) -> Vec<u8> {
        self.notes.clear();
        self.blocks.clear();
        let mut entries = Vec::with_capacity(items.len());
        let mut rest = items;
        while let Some(batch) = rest.split_off(..block_len(rest)).filter(|batch| !batch.is_empty()) {
            let block = self.block_writer.write(batch, effort, &mut self.blocks);
            for (&item, slot) in batch.iter().zip(0..) {
                let note = self.note_writer.write(item, self.block_writer.terms(slot), &mut self.notes);
                entries.push(item.entry(Location { note, block, slot }));
            }
        }
        directory::join(&entries, &self.notes, &self.blocks)
    }
}

/// How many of the items go into the next block. A large item gets a block to itself, so that reading a small trace
/// never means decompressing a large one.
fn block_len(items: &[Item<'_>]) -> usize {
    let mut filled = 0;
    for (place, item) in items.iter().enumerate() {
        let size = item.size();
        if filled >= BLOCK_BYTES || (place > 0 && size >= BLOCK_BYTES) {
            return place;
        }
        filled += size;
    }
    items.len()
}
