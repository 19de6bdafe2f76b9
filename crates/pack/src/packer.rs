//! Building packs.

use backtrail_model::fetch::fetch;
use backtrail_model::version::Version;
use backtrail_model::{Chunk, Seal, SpanBuffer, TraceId};

use crate::block_writer::BlockWriter;
use crate::directory_rows::DirectoryWriter;
use crate::note::NoteWriter;
use crate::origin::Upcoming;
use crate::{Effort, Entry, Location, Part, directory};

/// A block is closed once its items [weigh](Item::weight) this much: 38 usual traces, or 15 that have no templates.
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

    /// What the item adds to the time that its block takes to open. Bytes that are in a template cost less.
    fn weight(self) -> usize {
        self.size() - self.spans().size() * 2 / 3 + self.spans().held_len() * 7 / 6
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
            seal.headline.cause.as_deref().inspect(|&cause| fetch(cause));
            seal.headline.longest_wait.as_deref().inspect(|&wait| fetch(wait));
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
    /// If it is given, a block is closed by its size as OTLP, at so many bytes.
    pub block_bytes: Option<usize>,
    block_writer: BlockWriter,
    note_writer: NoteWriter,
    directory: DirectoryWriter,
    notes: Vec<u8>,
    blocks: Vec<u8>,
}

impl Packer {
    /// Packs the items in order. Each size must be at most 256 MiB, and their sum less than 2 GiB.
    pub fn pack(&mut self, items: &[Item<'_>], effort: Effort) -> Vec<u8> {
        self.version.scope(|| self.pack_in_scope(items, effort))
    }

    fn pack_in_scope(&mut self, mut items: &[Item<'_>], effort: Effort) -> Vec<u8> {
        self.notes.clear();
        self.blocks.clear();
        while !items.is_empty() {
            let count = next_block(items, self.block_bytes);
            let (block, notes_len) = (items.split_off(..count).unwrap_or_default(), self.notes.len());
            if self.add_block(block, Some(Upcoming::of(block)), effort).is_none() {
                self.notes.truncate(notes_len);
                self.add_block(block, None, effort).expect("any bytes can be stored as OTLP");
            }
        }
        directory::join(&mut self.directory, &self.notes, &self.blocks)
    }

    /// `None` if an agent has sent values that do not fit their template. Some notes may have been added.
    fn add_block(&mut self, items: &[Item<'_>], mut templates: Option<Upcoming<'_>>, effort: Effort) -> Option<()> {
        let mut notes = Vec::with_capacity(items.len());
        self.block_writer.begin();
        for (place, &item) in items.iter().enumerate() {
            items.get(place + 1).inspect(|next| next.fetch_parts());
            notes.push(self.note_writer.write(item, self.block_writer.add(item, templates.as_mut())?, &mut self.notes));
        }
        let block = self.block_writer.finish(effort, &mut self.blocks);
        for ((&item, note), slot) in items.iter().zip(notes).zip(0..) {
            self.directory.add(item, Location { note, block, slot });
        }
        Some(())
    }
}

/// How many of the items go into the next block. A large item gets a block to itself, so that reading
/// a small trace never means decompressing a large one.
fn next_block(items: &[Item<'_>], otlp_bytes: Option<usize>) -> usize {
    let (block_bytes, mut filled) = (otlp_bytes.unwrap_or(BLOCK_BYTES), 0);
    for (place, item) in items.iter().enumerate() {
        // Each of these needs the one before it to have come.
        items.get(place + 8).and_then(|item| item.seal()).inspect(|&seal| fetch(seal));
        items.get(place + 4).inspect(|item| item.spans().fetch_heads());
        let size = if otlp_bytes.is_some() { item.size() } else { item.weight() };
        if filled >= block_bytes || (place > 0 && size >= block_bytes) {
            return place;
        }
        filled += size;
    }
    items.len()
}
