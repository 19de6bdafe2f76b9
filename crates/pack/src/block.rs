//! Blocks: a few entries, compressed together.
//!
//! ```text
//! block  codec: u8, length before compression: u32 LE, compressed body
//! body   sources, then for each entry its evidence and its groups (source, count, bytes), all in postcard
//! ```

use std::sync::Arc;

use backtrail_model::{Gap, Headline, Source, SpanGroup, TriggerNote};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::section::{self, PackError};
use crate::{Extent, Item};

const LZ4: u8 = 1;
const ZSTD: u8 = 2;
const ZSTD_LEVEL: i32 = 1;
/// LZ4 cannot expand its input more than this.
const LZ4_MAX_RATIO: usize = 255;

/// Whether a pack saves CPU or bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    Fast,
    Small,
}

impl Effort {
    /// The choice for a coordinator that packs this many span bytes a second: small packs, until a storm makes
    /// cores scarcer than bandwidth.
    pub fn for_rate(span_bytes_per_s: u64) -> Self {
        if span_bytes_per_s < 200_000_000 { Self::Small } else { Self::Fast }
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
    sources: Vec<Arc<Source>>,
    entries: bytes::Bytes,
}

impl Block {
    pub fn open(block: &[u8]) -> Result<Self, PackError> {
        let body = bytes::Bytes::from(decompress(section::open(block)?)?);
        let (sources, entries) = postcard::take_from_bytes(&body)?;
        Ok(Self { sources, entries: body.slice_ref(entries) })
    }

    pub fn size(&self) -> usize {
        self.entries.len()
    }

    /// The entry's spans share the block's memory.
    pub fn entry(&self, slot: u32) -> Result<Content, PackError> {
        type Stored<'a> = (Option<Evidence>, Vec<(u32, u32, &'a [u8])>);
        let mut rest = &self.entries[..];
        for _ in 0..slot {
            rest = postcard::take_from_bytes::<Stored<'_>>(rest)?.1;
        }
        let (evidence, groups) = postcard::from_bytes::<Stored<'_>>(rest)?;
        let spans = groups.into_iter().map(|(source, count, bytes)| {
            let source = self.sources.get(source as usize).ok_or(PackError::Corrupt)?.clone();
            Ok(SpanGroup { source, count, bytes: self.entries.slice_ref(bytes) })
        });
        Ok(Content { evidence, spans: spans.collect::<Result<_, PackError>>()? })
    }
}

fn decompress(content: &[u8]) -> Result<Vec<u8>, PackError> {
    let (&[codec, a, b, c, d], compressed) = content.split_first_chunk().ok_or(PackError::Corrupt)?;
    let len = u32::from_le_bytes([a, b, c, d]) as usize;
    let body = match codec {
        LZ4 if len / LZ4_MAX_RATIO <= compressed.len() => lz4_flex::block::decompress(compressed, len).ok(),
        ZSTD => zstd::bulk::decompress(compressed, len).ok(),
        _ => None,
    };
    body.filter(|body| body.len() == len).ok_or(PackError::Corrupt)
}

/// Writes blocks, reusing its buffers.
pub(crate) struct BlockWriter {
    body: Vec<u8>,
    compressed: Vec<u8>,
    zstd: zstd::bulk::Compressor<'static>,
}

impl Default for BlockWriter {
    fn default() -> Self {
        let zstd = zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("the level is valid");
        Self { body: Vec::new(), compressed: Vec::new(), zstd }
    }
}

impl BlockWriter {
    pub fn write(&mut self, items: &[Item<'_>], effort: Effort, out: &mut Vec<u8>) -> Extent {
        self.encode(items);
        let (codec, len) = self.compress(effort);
        section::write(out, |out| {
            out.push(codec);
            out.extend_from_slice(&(self.body.len() as u32).to_le_bytes());
            out.extend_from_slice(&self.compressed[..len]);
        })
    }

    fn encode(&mut self, items: &[Item<'_>]) {
        let (mut sources, mut numbers) = (Vec::new(), HashMap::<&Source, u32>::default());
        let mut places = Vec::new();
        for group in items.iter().flat_map(|item| item.spans()) {
            places.push(*numbers.entry(&group.source).or_insert_with(|| {
                sources.push(&*group.source);
                sources.len() as u32 - 1
            }));
        }
        self.body.clear();
        section::append(&mut self.body, &sources);
        let mut places = places.into_iter();
        for item in items {
            let evidence =
                item.seal().map(|seal| (&seal.gaps, &seal.triggers, &seal.headline, Bytes::new(&seal.skeleton)));
            section::append(&mut self.body, &(evidence, item.spans().len()));
            for (group, source) in item.spans().iter().zip(&mut places) {
                section::append(&mut self.body, &(source, group.count, Bytes::new(&group.bytes)));
            }
        }
    }

    fn compress(&mut self, effort: Effort) -> (u8, usize) {
        let room = lz4_flex::block::get_maximum_output_size(self.body.len());
        let room = room.max(zstd::zstd_safe::compress_bound(self.body.len()));
        if self.compressed.len() < room {
            self.compressed.resize(room, 0);
        }
        let out = &mut self.compressed[..];
        let (codec, len) = match effort {
            Effort::Fast => (LZ4, lz4_flex::block::compress_into(&self.body, out).ok()),
            Effort::Small => (ZSTD, self.zstd.compress_to_buffer(&self.body, out).ok()),
        };
        (codec, len.expect("the buffer has room for the worst case"))
    }
}
