//! Reading blocks: a few entries, compressed together.
//!
//! ```text
//! block  codec: u8, the place of its dictionary if it has one, listing, definitions, spans
//! ```
//!
//! The last three are [streams](crate::compress). The [listing](crate::listing) says what the entries are, and the spans
//! are their groups end to end. Each definition is of a template that the dictionary lacks, and follows its number.

use std::sync::Arc;

use backtrail_model::{Gap, Headline, SpanGroup, TriggerNote};
use backtrail_span::{Template, group};
use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::compress::decompress;
use crate::listing::Listing;
use crate::section::{self, PackError};
use crate::{Dictionary, DictionaryPlace, format_3};

/// Of an entry's spans as OTLP.
pub(crate) const MOST_BYTES: usize = 256 << 20;

/// What a seal says apart from its spans.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub gaps: Vec<Gap>,
    pub triggers: Vec<TriggerNote>,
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
    /// One entry of a block that needs no dictionary.
    pub fn read(block: &[u8], slot: u32) -> Result<Self, PackError> {
        Block::open(block)?.entry(slot, None)
    }

    /// The bytes of its spans.
    pub fn size(&self) -> usize {
        self.spans.iter().map(SpanGroup::size).sum()
    }
}

/// A block, checked and decompressed. Only the entries that are asked for become OTLP.
pub struct Block {
    listing: Listing,
    spans: Bytes,
    dictionary: Option<DictionaryPlace>,
    definitions: Dictionary,
}

impl Block {
    pub fn open(block: &[u8]) -> Result<Self, PackError> {
        let (version, content) = section::open_versioned(block)?;
        let block = Self::decode(version, content).filter(|block| block.listing.span_bytes() == block.spans.len());
        block.ok_or(PackError::Corrupt)
    }

    fn decode(version: u8, content: &[u8]) -> Option<Self> {
        let (&codec, rest) = content.split_first()?;
        if version <= format_3::VERSION {
            let (listing, spans) = format_3::read_block(version, codec, rest)?;
            return Some(Self { listing, spans: spans.into(), dictionary: None, definitions: Dictionary::default() });
        }
        let (dictionary, mut rest) = postcard::take_from_bytes(rest).ok()?;
        let mut stream = || decompress(version, codec, &mut rest);
        let (listing, definitions) =
            (postcard::from_bytes(&stream()?).ok()?, Dictionary::index(stream()?.into_owned())?);
        Some(Self { listing, spans: stream()?.into_owned().into(), dictionary, definitions })
    }

    /// About the memory that it takes.
    pub fn size(&self) -> usize {
        self.spans.len() + self.definitions.size()
    }

    /// What [`Self::entry`] must be given.
    pub fn dictionary(&self) -> Option<DictionaryPlace> {
        self.dictionary
    }

    /// An entry's evidence, and the length of its spans as OTLP.
    pub fn summary(&self, slot: u32) -> Result<(Option<&Evidence>, usize), PackError> {
        let (evidence, groups) = self.listing.entries.get(slot as usize).ok_or(PackError::Corrupt)?;
        Ok((evidence.as_ref(), groups.iter().map(|group| group.size.unwrap_or(group.len) as usize).sum()))
    }

    pub fn entry(&self, slot: u32, dictionary: Option<&Dictionary>) -> Result<Content, PackError> {
        let (evidence, _) = self.summary(slot)?;
        if self.dictionary.map(|place| place.checksum) != dictionary.map(Dictionary::checksum) {
            return Err(PackError::WrongDictionary);
        }
        let (earlier, own) = self.listing.entries.split_at(slot as usize);
        let mut start: usize = earlier.iter().flat_map(|(_, groups)| groups).map(|group| group.len as usize).sum();
        let mut templates = HashMap::<u32, Option<Arc<Template>>>::default();
        let (mut spans, mut room) = (Vec::with_capacity(own[0].1.len()), MOST_BYTES);
        for listed in &own[0].1 {
            let mut bytes = self.spans.slice(start..start + listed.len as usize);
            start += bytes.len();
            if let Some(own_size) = listed.size {
                let mut decoded = Vec::with_capacity((own_size as usize).min(room));
                let template = |number| {
                    templates.entry(number).or_insert_with(|| self.definitions.template(number, dictionary)).clone()
                };
                group::decode(&bytes, template, room, &mut decoded);
                bytes = decoded.into();
            }
            room = room.checked_sub(bytes.len()).ok_or(PackError::Corrupt)?;
            let source = self.listing.sources.get(listed.source as usize).ok_or(PackError::Corrupt)?.clone();
            spans.push(SpanGroup { source, count: listed.count, bytes, compact: None });
        }
        // A span without its template would pass for one that its application wrote badly.
        if templates.values().any(Option::is_none) {
            return Err(PackError::Corrupt);
        }
        Ok(Content { evidence: evidence.cloned(), spans })
    }
}
