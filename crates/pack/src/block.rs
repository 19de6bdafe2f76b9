//! Blocks: a few entries, compressed together.
//!
//! ```text
//! block  codec: u8, shape, codes, listing and letters, noise
//! ```
//!
//! All but the noise are [compressed](crate::compress). The [listing](crate::listing) says what the entries are. The codes
//! and letters make up the [text](crate::words). The shape, text and noise hold first the [spans that are
//! OTLP](crate::spans), and then the [rows](crate::rows). The lengths of those three first parts follow the listing.
//! Formats before 7 have no rows, and no such lengths.

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::cursor::{Cursor, SLACK};
use backtrail_model::{Gap, Headline, Source, SpanGroup, TriggerCount, TriggerNote};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::compress::{decompress, take_stream};
use crate::listing::Listing;
use crate::rows::{self, Table, TermsGiven};
use crate::section::{self, PackError};
use crate::{format_2, format_6, spans, term, words};

/// A block whose spans take more than this as OTLP is corrupt. An item is at most 256 MiB, and its digits may double.
pub(crate) const MOST_BYTES: usize = 1 << 30;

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

/// A block, checked and decompressed. An entry's spans become OTLP only when it is asked for.
#[derive(Debug)]
pub struct Block {
    sources: Vec<Arc<Source>>,
    slots: Vec<Slot>,
    table: Table,
}

#[derive(Debug)]
struct Slot {
    evidence: Option<Evidence>,
    groups: Vec<Group>,
}

#[derive(Debug)]
struct Group {
    source: usize,
    count: u32,
    rows: Range<usize>,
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
        let (Listing { sources, entries }, after) = Listing::take(version, &listed)?;
        let lens = entries.iter().flat_map(|(_, groups)| groups).map(|&(.., len)| len as usize);
        let table = match codes {
            None => Table::of_otlp(joined(lens.clone().sum(), |out| format_2::join(&shape, after, rest, out))?, lens),
            Some(codes) if version <= format_6::VERSION => {
                let text = words::decode(&codes, after)?;
                Table::of_otlp(joined(lens.clone().sum(), |out| spans::join(&shape, &text, rest, out))?, lens)
            }
            Some(codes) => {
                let (parts, letters) = postcard::take_from_bytes(after).ok()?;
                OtlpParts::read(parts, &shape, &words::decode(&codes, letters)?, rest)?
            }
        };
        let mut end = 0;
        let mut group = |(source, count, len): (u32, u32, u32)| {
            let start = end;
            end += if version <= format_6::VERSION { 1 } else { len as usize };
            Some(Group { source: source as usize, count, rows: start..end }).filter(|it| it.source < sources.len())
        };
        let slot = |(evidence, groups): (_, Vec<_>)| {
            Some(Slot { evidence, groups: groups.into_iter().map(&mut group).collect::<Option<_>>()? })
        };
        let slots = entries.into_iter().map(slot).collect::<Option<_>>()?;
        (end == table.len()).then_some(Self { sources, slots, table })
    }

    /// About the bytes of its spans as OTLP, which is more than it holds.
    pub fn size(&self) -> usize {
        self.table.size(0..self.table.len())
    }

    /// About the bytes of one entry's spans as OTLP.
    pub fn entry_size(&self, slot: u32) -> usize {
        self.slot(slot).map_or(0, |slot| slot.groups.iter().map(|group| self.table.size(group.rows.clone())).sum())
    }

    fn slot(&self, slot: u32) -> Result<&Slot, PackError> {
        self.slots.get(slot as usize).ok_or(PackError::Corrupt)
    }

    pub fn entry(&self, slot: u32) -> Result<Content, PackError> {
        let Slot { evidence, groups } = self.slot(slot)?;
        let group = |&Group { source, count, ref rows }: &Group| SpanGroup {
            source: Arc::clone(&self.sources[source]),
            count,
            bytes: self.table.to_otlp(rows.clone()),
        };
        Ok(Content { evidence: evidence.clone(), spans: groups.iter().map(group).collect() })
    }

    /// Passes on the hash of each term of these entries, at least once. It makes OTLP of few spans or none.
    pub fn terms(&self, slots: impl IntoIterator<Item = u32>, each: &mut impl FnMut(u64)) -> Result<(), PackError> {
        let (mut given, mut is_source_given) = (TermsGiven::default(), vec![false; self.sources.len()]);
        for slot in slots {
            let Slot { evidence, groups } = self.slot(slot)?;
            if let Some(Evidence { headline, triggers, gaps, .. }) = evidence {
                term::of_seal(headline, triggers, gaps, &mut |term| each(term.hash()));
            }
            for group in groups {
                let source = &self.sources[group.source];
                if !std::mem::replace(&mut is_source_given[group.source], true) {
                    term::of_source(source, &mut |term| each(term.hash()));
                }
                self.table.terms(group.rows.clone(), &source.service, &mut given, each);
            }
        }
        Ok(())
    }
}

/// How much of each stream holds the spans that are OTLP, and their length once joined.
#[derive(Serialize, Deserialize)]
pub(crate) struct OtlpParts {
    pub shape: usize,
    pub text: usize,
    pub noise: usize,
    pub joined: usize,
}

impl OtlpParts {
    fn read(self, mut shape: &[u8], mut text: &[u8], mut noise: &[u8]) -> Option<Table> {
        let first = (shape.split_off(..self.shape)?, text.split_off(..self.text)?, noise.split_off(..self.noise)?);
        rows::read(shape, text, noise, joined(self.joined, |out| spans::join(first.0, first.1, first.2, out))?)
    }
}

/// What `join` writes, which must be exactly `size` bytes.
fn joined(size: usize, join: impl FnOnce(&mut Cursor<'_>) -> Option<()>) -> Option<Bytes> {
    let mut spans = vec![0; Some(size).filter(|&size| size <= MOST_BYTES)? + SLACK];
    let out = &mut Cursor::new(&mut spans);
    join(out)?;
    (out.len() == size).then_some(())?;
    Some(Bytes::from(spans).slice(..size))
}
