//! Blocks: a few entries, compressed together.
//!
//! ```text
//! block  codec: u8, shape, words' codes, listing's text and letters, listing's codes, noise
//! ```
//!
//! All but the noise are [compressed](crate::compress). The [listing](crate::listing) says what the entries are, and has the
//! start of the noise. The words' codes and letters make up the [text](crate::words). The shape, text and noise then hold
//! the [spans that are OTLP](crate::spans), and last the [rows](crate::rows). The lengths of the OTLP's three parts follow the
//! listing's text. Formats before 7 have no rows, no such lengths, and a listing that is all text.

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::cursor::{Cursor, SLACK};
use backtrail_model::{Gap, Headline, Source, SpanGroup, TriggerCount, TriggerNote};
use bytes::Bytes;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::compress::{decompress, take_stream};
use crate::listing::{self, Former, Head, Listing};
use crate::rows::{self, Layout, Select, Selection, Streams, Table, TermsGiven};
use crate::section::{self, PackError};
use crate::{fact, format_2, format_6, spans, term, words};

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
    /// The gaps that decide its class, where [rulings](Self::take_ruling) have added others.
    #[serde(skip)]
    pub unruled_gaps: Option<Vec<Gap>>,
}

/// A block's entries without their spans.
#[derive(Debug)]
pub struct Entries(AnyListing);

#[derive(Debug)]
enum AnyListing {
    Former(Former),
    Current(Box<Listing>),
}

impl Entries {
    pub fn open(block: &[u8]) -> Result<Self, PackError> {
        let (version, content) = section::open_versioned(block)?;
        let decode = || {
            let (&codec, mut rest) = content.split_first()?;
            let span_streams = if version >= 3 { 2 } else { 1 };
            (0..span_streams).try_for_each(|_| take_stream(&mut rest).map(drop))?;
            Some(Self(match version {
                ..=format_6::VERSION => {
                    AnyListing::Former(Former::take(version, &decompress(version, codec, &mut rest)?)?.0)
                }
                _ => AnyListing::Current(take_listing(version, codec, &mut rest)?.into()),
            }))
        };
        decode().ok_or(PackError::Corrupt)
    }

    /// `None` for a chunk.
    pub fn evidence(&self, slot: u32) -> Result<Option<Evidence>, PackError> {
        self.evidence_by(slot, Listing::evidence)
    }

    /// Whether an earlier release gave some service another name, so that the entries' notes lack today's terms.
    pub fn has_renamed_services(&self) -> bool {
        matches!(&self.0, AnyListing::Former(former) if !former.bare_names.is_empty())
    }

    /// The entry's services, if the block [has renamed ones](Self::has_renamed_services).
    pub fn renamings(&self, slot: u32) -> impl Iterator<Item = crate::Renaming> + use<> {
        let former = if let AnyListing::Former(former) = &self.0 { Some(former) } else { None };
        former.map(|former| former.renamings(slot as usize)).into_iter().flatten()
    }

    fn evidence_by(
        &self,
        slot: u32,
        read: impl FnOnce(&Listing, usize) -> Option<Option<Evidence>>,
    ) -> Result<Option<Evidence>, PackError> {
        let evidence = match &self.0 {
            AnyListing::Former(former) => former.entries.get(slot as usize).map(|(evidence, _)| evidence.clone()),
            AnyListing::Current(listing) => read(listing, slot as usize),
        };
        evidence.ok_or(PackError::Corrupt)
    }

    pub(crate) fn source_hash(&self, number: u32) -> Option<u64> {
        if let AnyListing::Current(listing) = &self.0 { listing.source_hash(number) } else { None }
    }

    pub(crate) fn source(&self, number: u32) -> Result<&Arc<Source>, PackError> {
        let source = match &self.0 {
            AnyListing::Former(former) => former.sources.get(number as usize),
            AnyListing::Current(listing) => listing.source(number),
        };
        source.ok_or(PackError::Corrupt)
    }
}

fn take_listing(version: u8, codec: u8, rest: &mut &[u8]) -> Option<Listing> {
    let (text, codes) = (decompress(version, codec, rest)?, decompress(version, codec, rest)?);
    Listing::new(version, text.into_owned(), codes.into_owned(), rest)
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
    pub(crate) entries: Entries,
    /// Each entry's groups.
    slots: Vec<Vec<Group>>,
    pub(crate) table: Table,
}

#[derive(Debug)]
pub(crate) struct Group {
    pub source: u32,
    count: u32,
    pub rows: Range<usize>,
}

impl Group {
    /// `end` counts the rows of the block's groups so far.
    fn after(end: &mut usize, listing::Group { source, spans, rows }: listing::Group) -> Self {
        *end += rows as usize;
        Self { source, count: spans, rows: *end - rows as usize..*end }
    }
}

impl Block {
    pub fn open(block: &[u8]) -> Result<Self, PackError> {
        Self::open_in_part(block, true, &mut |template, varies| {
            Some(Selection::whole(Layout::parse(template, varies)?).into())
        })
    }

    /// Its rows have only the selected fields, and IDs and times only `with_heads`. So they may not become OTLP.
    pub(crate) fn open_in_part(block: &[u8], with_heads: bool, select: Select<'_>) -> Result<Self, PackError> {
        let (version, content) = section::open_versioned(block)?;
        let decode = |(&codec, rest)| match version {
            ..=format_6::VERSION => Self::decode_former(version, codec, rest),
            _ => Self::decode(version, codec, rest, with_heads, select),
        };
        content.split_first().and_then(decode).ok_or(PackError::Corrupt)
    }

    fn decode(version: u8, codec: u8, mut rest: &[u8], with_heads: bool, select: Select<'_>) -> Option<Self> {
        let (shape, codes) = (decompress(version, codec, &mut rest)?, decompress(version, codec, &mut rest)?);
        let listing = take_listing(version, codec, &mut rest)?;
        let (mut heads, mut end) = (with_heads.then(|| Vec::with_capacity(rest.len() / 48)), 0);
        let slot = |slot| {
            let mut groups = Vec::with_capacity(16);
            listing.groups(slot, heads.as_mut(), |group| groups.push(Group::after(&mut end, group))).map(|_| groups)
        };
        let slots = (0..listing.entries()).map(slot).collect::<Option<_>>()?;
        let (parts, letters) = postcard::take_from_bytes(listing.text_after()).ok()?;
        let streams = OtlpParts::join(parts, &shape, words::decode(&codes, letters)?, rest, heads.as_deref())?;
        let table = rows::read(streams, select)?;
        (end == table.len()).then(|| Self { entries: Entries(AnyListing::Current(listing.into())), slots, table })
    }

    fn decode_former(version: u8, codec: u8, mut rest: &[u8]) -> Option<Self> {
        let shape = decompress(version, codec, &mut rest)?;
        let codes = if version >= 3 { Some(decompress(version, codec, &mut rest)?) } else { None };
        let listed = decompress(version, codec, &mut rest)?;
        let (former, after) = Former::take(version, &listed)?;
        let lens = former.entries.iter().flat_map(|(_, groups)| groups).map(|&(.., len)| len as usize);
        let otlp = joined(lens.clone().sum(), |out| match codes {
            None => format_2::join(&shape, after, rest, out),
            Some(codes) => spans::join(&shape, &words::decode(&codes, after)?, rest, out),
        })?;
        let (table, mut end) = (Table::of_otlp(otlp, lens), 0);
        let mut group = |&(source, spans, _): &_| Group::after(&mut end, listing::Group { source, spans, rows: 1 });
        let slots = former.entries.iter().map(|(_, groups)| groups.iter().map(&mut group).collect()).collect();
        Some(Self { entries: Entries(AnyListing::Former(former)), slots, table })
    }

    /// About the bytes of its spans as OTLP, which is more than it holds.
    pub fn size(&self) -> usize {
        self.table.size(0..self.table.len())
    }

    /// About the bytes of one entry's spans as OTLP.
    pub fn entry_size(&self, slot: u32) -> usize {
        self.slot(slot).map_or(0, |groups| groups.iter().map(|group| self.table.size(group.rows.clone())).sum())
    }

    /// See [`Entries::has_renamed_services`].
    pub fn has_renamed_services(&self) -> bool {
        self.entries.has_renamed_services()
    }

    /// An entry's evidence, but for its skeleton. `None` for a chunk.
    pub fn bare_evidence(&self, slot: u32) -> Result<Option<Evidence>, PackError> {
        self.entries.evidence_by(slot, Listing::bare_evidence)
    }

    pub(crate) fn slot(&self, slot: u32) -> Result<&Vec<Group>, PackError> {
        self.slots.get(slot as usize).ok_or(PackError::Corrupt)
    }

    pub fn entry(&self, slot: u32) -> Result<Content, PackError> {
        let group = |&Group { source, count, ref rows }: &Group| {
            Ok(SpanGroup {
                source: Arc::clone(self.entries.source(source)?),
                count,
                bytes: self.table.to_otlp(rows.clone()),
            })
        };
        let spans = self.slot(slot)?.iter().map(group).collect::<Result<_, PackError>>()?;
        Ok(Content { evidence: self.entries.evidence(slot)?, spans })
    }

    /// Passes on the [key](crate::key_of) of each of these entries' facts at least once, and each key's least and greatest number.
    /// It leaves out the sources whose hashes are in `given`, and adds the others'.
    pub fn numbers(
        &self,
        slots: &[u32],
        given: &mut HashSet<u64>,
        each: &mut impl FnMut(u64, Option<f64>),
    ) -> Result<(), PackError> {
        let groups = slots.iter().map(|&slot| self.slot(slot)).collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        for &Group { source, .. } in groups.clone() {
            if self.entries.source_hash(source).is_none_or(|hash| given.insert(hash)) {
                fact::of_source(self.entries.source(source)?, &mut |subject, value| {
                    rows::numbers::of_fact(subject, value, each)
                });
            }
        }
        self.table.numbers(groups.map(|group| group.rows.clone()), each);
        Ok(())
    }

    /// Passes on the hash of each term of these entries, at least once. It makes OTLP of few spans or none.
    pub fn terms(&self, slots: impl IntoIterator<Item = u32>, each: &mut impl FnMut(u64)) -> Result<(), PackError> {
        let (mut given, mut given_sources) = (TermsGiven::default(), HashSet::default());
        for slot in slots {
            let (groups, evidence) = (self.slot(slot)?, &self.bare_evidence(slot)?);
            if let Some(Evidence { headline, triggers, gaps, .. }) = evidence {
                term::of_seal(headline, triggers, gaps, &mut |term| each(term.hash()));
            }
            for group in groups {
                let source = self.entries.source(group.source)?;
                if given_sources.insert(group.source) {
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
    /// Joins the OTLP, and leaves the rest of each stream for the rows.
    fn join<'a>(
        self,
        mut shape: &'a [u8],
        text: Vec<u8>,
        mut noise: &'a [u8],
        heads: Option<&'a [Head]>,
    ) -> Option<Streams<'a>> {
        let first = (shape.split_off(..self.shape)?, text.get(..self.text)?, noise.split_off(..self.noise)?);
        let otlp = joined(self.joined, |out| spans::join(first.0, first.1, first.2, out))?;
        Some(Streams { shape, text, text_start: self.text, noise, heads, otlp })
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
