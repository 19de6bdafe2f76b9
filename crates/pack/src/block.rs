//! Blocks: a few entries, compressed together.
//!
//! ```text
//! block  codec: u8, shape, codes, listing and letters, noise
//! ```
//!
//! All but the noise are [compressed](crate::compress). The [listing](crate::listing) says what the entries are, and
//! the other [streams](crate::spans) make up their spans, end to end.

use backtrail_model::cursor::{Cursor, SLACK};
use backtrail_model::fetch::fetch;
use backtrail_model::{Gap, Headline, SpanGroup, TriggerCount, TriggerNote};
use serde::{Deserialize, Serialize};

use crate::compress::{Compressor, decompress, take_stream};
use crate::listing::{Lister, Listing};
use crate::section::{self, PackError};
use crate::spans::{self, Splitter};
use crate::templates::Templates;
use crate::{Effort, Extent, Item, format_2, words};

/// Of spans in a block.
pub(crate) const MOST_BYTES: usize = 256 << 20;

/// Of an entry's groups or templates.
const MOST_FETCHED: usize = 64;

/// What a seal says apart from its spans.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub gaps: Vec<Gap>,
    pub triggers: Vec<TriggerNote>,
    pub trigger_count: TriggerCount,
    pub headline: Headline,
    pub as_of_unix_us: u64,
    pub watched_until_unix_us: u64,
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
        let (version, content) = section::open_versioned(block)?;
        Self::decode(version, content).ok_or(PackError::Corrupt)
    }

    /// The evidence in each slot of a block, without the cost of decoding its spans.
    pub fn evidence(block: &[u8]) -> Result<Vec<Option<Evidence>>, PackError> {
        let (version, content) = section::open_versioned(block)?;
        let decode = || {
            let (&codec, mut rest) = content.split_first()?;
            let span_streams = if version >= 3 { 2 } else { 1 };
            (0..span_streams).try_for_each(|_| take_stream(&mut rest).map(drop))?;
            Some(Listing::take(version, &decompress(version, codec, &mut rest)?)?.0.into_evidence())
        };
        decode().ok_or(PackError::Corrupt)
    }

    fn decode(version: u8, content: &[u8]) -> Option<Self> {
        let (&codec, mut rest) = content.split_first()?;
        let shape = decompress(version, codec, &mut rest)?;
        let codes = if version >= 3 { Some(decompress(version, codec, &mut rest)?) } else { None };
        let listed = decompress(version, codec, &mut rest)?;
        let (listing, letters) = Listing::take(version, &listed)?;
        let size = listing.span_bytes();
        let mut spans = vec![0; Some(size).filter(|&size| size <= MOST_BYTES)? + SLACK];
        let out = &mut Cursor::new(&mut spans);
        match codes {
            Some(codes) => spans::join(&shape, &words::decode(&codes, letters)?, rest, out)?,
            None => format_2::join(&shape, letters, rest, out)?,
        }
        (out.len() == size).then_some(())?;
        Some(Self { entries: listing.fill(spans.into())?, size })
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

/// Writes blocks, reusing its buffers.
#[derive(Default)]
pub(crate) struct BlockWriter {
    lister: Lister,
    splitter: Splitter,
    /// The length of each of one entry's groups as OTLP.
    lens: Vec<usize>,
    codes: Vec<u8>,
    listed: Vec<u8>,
    compressor: Compressor,
    /// For each compressed stream; see [`Compressor::append`].
    rests: [u8; 3],
}

impl BlockWriter {
    /// Begins a block of so many entries.
    pub fn begin(&mut self, entries: usize) {
        self.lister.begin_block(entries);
        self.splitter.begin_block();
    }

    /// Adds an entry, and returns the hashes of its spans' terms.
    pub fn add(&mut self, item: Item<'_>) -> &mut Vec<u64> {
        self.lister.begin_entry(item);
        item.spans().groups().take(MOST_FETCHED).for_each(|(head, _)| fetch(head.origin.source()));
        Templates::fetch_for(item.spans(), MOST_FETCHED);
        self.splitter.begin_entry(|otlp| {
            for (head, bytes) in item.spans().groups() {
                let before = otlp.len();
                fetch(&head.origin.source().resource[..]);
                head.origin.append_otlp(bytes, otlp);
                self.lens.push(otlp.len() - before);
            }
        });
        for ((head, _), len) in item.spans().groups().zip(self.lens.drain(..)) {
            self.lister.add(head, len, self.splitter.terms());
            self.splitter.add(&head.origin.source().service, len);
        }
        self.splitter.terms()
    }

    pub fn finish(&mut self, effort: Effort, out: &mut Vec<u8>) -> Extent {
        self.codes.clear();
        self.listed.clear();
        self.lister.finish(&mut self.listed);
        let (shape, noise) = self.splitter.finish(&mut self.codes, &mut self.listed);
        section::write(out, |out| {
            out.push(effort.codec());
            for (stream, rest) in [shape, &self.codes, &self.listed].into_iter().zip(&mut self.rests) {
                self.compressor.append(stream, effort, rest, out);
            }
            out.extend_from_slice(noise);
        })
    }
}
