//! Building packs.

use backtrail_model::fetch::fetch;
use backtrail_model::version::Version;
use backtrail_model::{Chunk, Seal, SpanBuffer, TraceId};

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
    pub fn spans(self) -> &'a SpanBuffer {
        match self {
            Self::Seal(seal) => &seal.spans,
            Self::Chunk(chunk) => &chunk.spans,
        }
    }

    /// About the bytes that the item takes as OTLP.
    pub fn size(self) -> usize {
        self.spans().size() + self.seal().map_or(0, |seal| 256 + seal.skeleton.len() + 64 * seal.gaps.len())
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

    /// Asks for what it points to.
    fn fetch_parts(self) {
        self.spans().groups().take(32).for_each(|(head, _)| fetch(&*head.origin));
        self.spans().fetch_bytes();
        if let Some(seal) = self.seal() {
            fetch(&seal.triggers[..]);
            fetch(&seal.skeleton[..]);
        }
    }

    pub fn entry(self, location: Location) -> Entry {
        let complete = self.seal().is_some_and(|seal| seal.gaps.is_empty());
        match self {
            Self::Seal(&Seal { trace, attempt, class, base, chunks, filing, .. }) => {
                Entry { trace, attempt, class, part: Part::Seal { base, chunks }, complete, location, filing }
            }
            Self::Chunk(&Chunk { trace, attempt, class, index, .. }) => {
                Entry { trace, attempt, class, part: Part::Chunk { index }, complete, location, filing: <_>::default() }
            }
        }
    }
}

/// Builds packs. Keep one for each thread: it reuses its buffers and its compressor.
#[derive(Default)]
pub struct Packer {
    /// The cluster version, which chooses the packs' format.
    pub version: Version,
    block_writer: BlockWriter,
    note_writer: NoteWriter,
    notes: Vec<u8>,
    blocks: Vec<u8>,
}

impl Packer {
    /// Packs the items in order. Each size must be at most 256 MiB, and their sum less than 2 GiB.
    pub fn pack(&mut self, items: &[Item<'_>], effort: Effort) -> Vec<u8> {
        self.version.scope(|| self.pack_in_scope(items, effort))
    }

    fn pack_in_scope(&mut self, items: &[Item<'_>], effort: Effort) -> Vec<u8> {
        self.notes.clear();
        self.blocks.clear();
        let mut entries = Vec::<Entry>::with_capacity(items.len());
        while entries.len() < items.len() {
            let first = entries.len();
            let count = next_block(&items[first..]);
            self.block_writer.begin(count);
            for (place, slot) in (first..first + count).zip(0..) {
                let (item, next) = (items[place], items.get(place + 1));
                next.into_iter().for_each(|next| next.fetch_parts());
                let terms = self.block_writer.add(item);
                let note = self.note_writer.write(item, terms, &mut self.notes);
                entries.push(item.entry(Location { note, slot, ..Location::default() }));
            }
            let block = self.block_writer.finish(effort, &mut self.blocks);
            entries[first..].iter_mut().for_each(|entry| entry.location.block = block);
        }
        let stored_by: Vec<_> = items.iter().map(|item| item.seal()?.stored_by).collect();
        let watches: Vec<_> = items.iter().map(|item| item.seal()?.watch()).collect();
        directory::join(&entries, &stored_by, &watches, &self.notes, &self.blocks)
    }
}

/// How many of the items go into the next block. A large item gets a block to itself, so that reading
/// a small trace never means decompressing a large one.
fn next_block(items: &[Item<'_>]) -> usize {
    let mut filled = 0;
    for (place, item) in items.iter().enumerate() {
        // Each of these needs the one before it to have come.
        items.get(place + 8).and_then(|item| item.seal()).inspect(|&seal| fetch(seal));
        items.get(place + 4).inspect(|item| item.spans().fetch_heads());
        let size = item.size();
        if filled >= BLOCK_BYTES || (place > 0 && size >= BLOCK_BYTES) {
            return place;
        }
        filled += size;
    }
    items.len()
}
