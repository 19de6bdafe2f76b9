//! Blocks: a few entries, compressed together.
//!
//! ```text
//! block  codec: u8, shape, text, noise
//! shape  length: u32 LE, length before compression: u32 LE, compressed bytes; and text likewise
//! ```
//!
//! The [streams](crate::streams) make up the entries' spans, end to end. The text begins with the block's sources and
//! each entry's evidence and groups (source, count, length), in postcard.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use backtrail_model::{Gap, Headline, Source, SpanGroup, TriggerNote};
use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::section::{self, PackError};
use crate::splitter::{Slots, Splitter};
use crate::streams::{self, Streams};
use crate::{Extent, Item};

const LZ4: u8 = 1;
const ZSTD: u8 = 2;
const ZSTD_LEVEL: i32 = 1;
/// Neither can expand its input more than this.
const LZ4_MAX_RATIO: usize = 255;
const ZSTD_MAX_RATIO: usize = 32 << 10;

/// Whether a pack saves CPU or bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    Fast,
    Small,
}

impl Effort {
    /// The choice for a cluster that packs this many span bytes a second: small packs, until a storm makes
    /// cores scarcer than bandwidth.
    pub fn for_rate(span_bytes_per_s: u64) -> Self {
        if span_bytes_per_s < 500_000_000 { Self::Small } else { Self::Fast }
    }
}

/// What a seal says apart from its spans.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub gaps: Vec<Gap>,
    pub triggers: Vec<TriggerNote>,
    pub headline: Headline,
    #[serde(with = "serde_bytes")]
    pub skeleton: Vec<u8>,
}

/// One entry, read back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content {
    /// `None` for a chunk.
    pub evidence: Option<Evidence>,
    pub spans: Vec<SpanGroup>,
}

impl Content {
    /// One entry of a block.
    pub fn read(block: &[u8], slot: u32) -> Result<Self, PackError> {
        Block::open(block)?.entry(slot)
    }

    /// The bytes of its spans.
    pub fn size(&self) -> usize {
        self.spans.iter().map(|group| group.bytes.len()).sum()
    }
}

/// A block, checked and decompressed.
#[derive(Clone, Debug)]
pub struct Block {
    entries: Vec<Content>,
    size: usize,
}

impl Block {
    pub fn open(block: &[u8]) -> Result<Self, PackError> {
        type Listed = (Vec<Arc<Source>>, Vec<(Option<Evidence>, Vec<(u32, u32, u32)>)>);
        let (&codec, mut rest) = section::open(block)?.split_first().ok_or(PackError::Corrupt)?;
        let shape = decompress(codec, &mut rest).ok_or(PackError::Corrupt)?;
        let text = decompress(codec, &mut rest).ok_or(PackError::Corrupt)?;
        let ((sources, listed), text) = postcard::take_from_bytes::<Listed>(&text)?;
        let size = listed.iter().flat_map(|(_, groups)| groups).map(|&(_, _, len)| len as usize).sum();
        let mut spans = bytes::Bytes::from(streams::join(&shape, text, rest, size).ok_or(PackError::Corrupt)?);
        let mut group = |(source, count, len): (u32, u32, u32)| {
            Some(SpanGroup {
                source: sources.get(source as usize)?.clone(),
                count,
                bytes: spans.split_to(len as usize),
            })
        };
        let entry = |(evidence, groups): (_, Vec<_>)| {
            Some(Content { evidence, spans: groups.into_iter().map(&mut group).collect::<Option<_>>()? })
        };
        Ok(Self { entries: listed.into_iter().map(entry).collect::<Option<_>>().ok_or(PackError::Corrupt)?, size })
    }

    /// The bytes of its spans.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The entry's spans share the block's memory.
    pub fn entry(&self, slot: u32) -> Result<Content, PackError> {
        self.entries.get(slot as usize).cloned().ok_or(PackError::Corrupt)
    }
}

/// Takes one compressed stream off the front of `rest`.
fn decompress(codec: u8, rest: &mut &[u8]) -> Option<Vec<u8>> {
    let mut length = || Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?) as usize);
    let (compressed_len, len) = (length()?, length()?);
    let compressed = rest.split_off(..compressed_len)?;
    let stream = match codec {
        LZ4 if len / LZ4_MAX_RATIO <= compressed.len() => lz4_flex::block::decompress(compressed, len).ok()?,
        ZSTD if len / ZSTD_MAX_RATIO <= compressed.len() => {
            DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(compressed, len)).ok()?
        }
        _ => return None,
    };
    (stream.len() == len).then_some(stream)
}

thread_local! {
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// Writes blocks, reusing its buffers.
#[derive(Default)]
pub(crate) struct BlockWriter {
    streams: Streams,
    slots: Slots,
    terms: Vec<u64>,
    /// Where each entry's hashes are in `terms`.
    entry_terms: Vec<Range<usize>>,
    compressor: Compressor,
}

impl BlockWriter {
    pub fn write(&mut self, items: &[Item<'_>], effort: Effort, out: &mut Vec<u8>) -> Extent {
        let Streams { shape, text, noise } = &mut self.streams;
        [shape, &mut *text, noise].into_iter().for_each(Vec::clear);
        list(items, text);
        self.terms.clear();
        self.entry_terms.clear();
        let size = items.iter().map(|item| item.size()).sum();
        let mut splitter = Splitter::new(&mut self.streams, &mut self.slots, &mut self.terms, size);
        for (place, item) in items.iter().enumerate() {
            self.entry_terms.push(splitter.add(item.spans(), items.get(place + 1).map_or(&[], |next| next.spans())));
        }
        section::write(out, |out| {
            out.push(if effort == Effort::Fast { LZ4 } else { ZSTD });
            self.compressor.append(&self.streams.shape, effort, out);
            self.compressor.append(&self.streams.text, effort, out);
            out.extend_from_slice(&self.streams.noise);
        })
    }

    /// The hashes of the terms in the spans of an entry of the last block.
    pub fn terms(&self, slot: u32) -> &[u64] {
        &self.terms[self.entry_terms[slot as usize].clone()]
    }
}

/// Appends all of the items but their spans' bytes.
fn list(items: &[Item<'_>], out: &mut Vec<u8>) {
    let groups = items.iter().map(|item| item.spans().len()).sum::<usize>().min(1024);
    let (mut sources, mut numbers) = (Vec::new(), HashMap::<&Source, u32>::with_capacity(groups));
    let mut entries = Vec::with_capacity(items.len());
    for item in items {
        let mut groups = Vec::with_capacity(item.spans().len());
        for group in item.spans() {
            let source = *numbers.entry(&group.source).or_insert_with(|| {
                sources.push(&*group.source);
                sources.len() as u32 - 1
            });
            groups.push((source, group.count, group.bytes.len() as u32));
        }
        let evidence = item.seal().map(|seal| (&seal.gaps, &seal.triggers, &seal.headline, Bytes::new(&seal.skeleton)));
        entries.push((evidence, groups));
    }
    section::append(out, &(sources, entries));
}

struct Compressor {
    zstd: zstd::bulk::Compressor<'static>,
    buffer: Vec<u8>,
}

impl Default for Compressor {
    fn default() -> Self {
        Self { zstd: zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("the level is valid"), buffer: Vec::new() }
    }
}

impl Compressor {
    fn append(&mut self, stream: &[u8], effort: Effort, out: &mut Vec<u8>) {
        let room = lz4_flex::block::get_maximum_output_size(stream.len());
        let room = room.max(zstd::zstd_safe::compress_bound(stream.len()));
        if self.buffer.len() < room {
            self.buffer.resize(room, 0);
        }
        let len = match effort {
            Effort::Fast => lz4_flex::block::compress_into(stream, &mut self.buffer).ok(),
            Effort::Small => self.zstd.compress_to_buffer(stream, &mut self.buffer[..]).ok(),
        };
        let len = len.expect("the buffer has room for the worst case");
        out.extend([len, stream.len()].into_iter().flat_map(|len| (len as u32).to_le_bytes()));
        out.extend_from_slice(&self.buffer[..len]);
    }
}
