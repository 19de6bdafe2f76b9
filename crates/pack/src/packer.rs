//! Building packs.

use backtrail_model::fetch::fetch;
use backtrail_model::version::Version;
use backtrail_model::{Chunk, Seal, SpanBuffer, TraceId};

use crate::block_writer::BlockWriter;
use crate::note::NoteWriter;
use crate::origin::Upcoming;
use crate::{Effort, Entry, Location, Part, directory};

/// A block is closed once its items [weigh](Item::weight) this much: 22 usual traces, or 15 that have no templates.
const BLOCK_BYTES: usize = 496 << 10;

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

    /// What the item adds to the time that its block takes to open. Bytes that are in no template cost more.
    fn weight(self) -> usize {
        self.size() + self.spans().held_len() / 2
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

    /// Asks for what it points to, apart from its spans.
    fn fetch_parts(self) {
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
            let (rest, before) = (&items[entries.len()..], (entries.len(), self.notes.len()));
            let items = &rest[..next_block(rest)];
            if self.add_block(items, Some(Upcoming::of(items)), effort, &mut entries).is_none() {
                entries.truncate(before.0);
                self.notes.truncate(before.1);
                self.add_block(items, None, effort, &mut entries).expect("any bytes can be stored as OTLP");
            }
        }
        let stored_by: Vec<_> = items.iter().map(|item| item.seal()?.stored_by).collect();
        let watches: Vec<_> = items.iter().map(|item| item.seal()?.watch()).collect();
        directory::join(&entries, &stored_by, &watches, &self.notes, &self.blocks)
    }

    /// `None` if an agent has sent values that do not fit their template. Some entries and notes may have been added.
    fn add_block(
        &mut self,
        items: &[Item<'_>],
        mut templates: Option<Upcoming<'_>>,
        effort: Effort,
        entries: &mut Vec<Entry>,
    ) -> Option<()> {
        let first = entries.len();
        self.block_writer.begin(items.len());
        for (&item, slot) in items.iter().zip(0..) {
            items.get(slot as usize + 1).inspect(|next| next.fetch_parts());
            let note = self.note_writer.write(item, self.block_writer.add(item, templates.as_mut())?, &mut self.notes);
            entries.push(item.entry(Location { note, slot, ..Location::default() }));
        }
        let block = self.block_writer.finish(effort, &mut self.blocks);
        entries[first..].iter_mut().for_each(|entry| entry.location.block = block);
        Some(())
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
        let size = item.weight();
        if filled >= BLOCK_BYTES || (place > 0 && size >= BLOCK_BYTES) {
            return place;
        }
        filled += size;
    }
    items.len()
}
