//! Reading a [listing](super). It trusts nothing, and decodes a source or an entry only when that is asked for.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use backtrail_model::Source;
use backtrail_model::proto::read_varint;
use backtrail_span::take_sized;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::echoes::{self, Spans};
use super::heads::{Context, Head};
use super::sources;
use crate::{Evidence, section};

#[derive(Debug)]
pub struct Listing {
    format: u8,
    text: Vec<u8>,
    codes: Vec<u8>,
    noise: Vec<u8>,
    first_start: u64,
    /// These two are places in the text. Each pattern has its hash.
    patterns: Vec<(Range<usize>, OnceLock<u64>)>,
    names: Vec<Range<usize>>,
    /// Each with its pattern's number.
    sources: Vec<(usize, OnceLock<Option<Arc<Source>>>)>,
    entries: Vec<Places>,
    text_len: usize,
}

/// Where an entry is in each stream.
#[derive(Debug)]
struct Places {
    text: Range<usize>,
    codes: Range<usize>,
    noise: Range<usize>,
}

#[derive(Clone, Copy, Debug)]
pub struct Group {
    pub source: u32,
    pub spans: u32,
    pub rows: u32,
}

#[inline(always)]
fn number(bytes: &mut &[u8]) -> Option<u32> {
    read_varint(bytes)?.try_into().ok()
}

/// Takes bytes that follow their length off `rest`, which is the end of `all`, and returns their place.
#[inline(always)]
fn sized_place(all: &[u8], rest: &mut &[u8]) -> Option<Range<usize>> {
    let (len, end) = (take_sized(rest)?.len(), all.len() - rest.len());
    Some(end - len..end)
}

impl Listing {
    /// Takes its part off the front of `noise`. Other things may [follow](Self::text_after) it in `text`.
    pub fn new(format: u8, text: Vec<u8>, codes: Vec<u8>, noise: &mut &[u8]) -> Option<Self> {
        let (rest, (mut names, mut sources, mut entries)) = (&mut &text[..], <(Vec<_>, Vec<_>, Vec<_>)>::default());
        let first_start = read_varint(rest)?;
        let patterns =
            (0..number(rest)?).map(|_| Some((sized_place(&text, rest)?, OnceLock::new()))).collect::<Option<_>>()?;
        for _ in 0..number(rest)? {
            sources.push((number(rest)? as usize, OnceLock::new()));
            let start = text.len() - rest.len();
            names.push(start..take_sized(rest).and_then(|_| sized_place(&text, rest))?.end);
        }
        let (mut text_len, mut noise_len, rest) = (text.len() - rest.len(), 0, &mut &codes[..]);
        while !rest.is_empty() {
            let ends = (text_len + number(rest)? as usize, noise_len + number(rest)? as usize);
            entries.push(Places {
                text: text_len..ends.0,
                noise: noise_len..ends.1,
                codes: sized_place(&codes, rest)?,
            });
            (text_len, noise_len) = ends;
        }
        let noise = noise.split_off(..noise_len).filter(|_| text_len <= text.len())?.to_vec();
        Some(Self { format, text, codes, noise, first_start, patterns, names, sources, entries, text_len })
    }

    pub fn text_after(&self) -> &[u8] {
        &self.text[self.text_len..]
    }

    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    pub fn source(&self, number: u32) -> Option<&Arc<Source>> {
        let (pattern, source) = self.sources.get(number as usize)?;
        let read = || {
            let pattern = &self.text[self.patterns.get(*pattern)?.0.clone()];
            let bytes = sources::fill(pattern, &self.text[self.names[number as usize].clone()])?;
            Some(Arc::new(section::take(self.format, &bytes).ok()?.0))
        };
        source.get_or_init(read).as_ref()
    }

    pub fn source_hash(&self, number: u32) -> Option<u64> {
        let (place, hash) = self.patterns.get(self.sources.get(number as usize)?.0)?;
        let pattern = *hash.get_or_init(|| xxh3_64(&self.text[place.clone()]));
        Some(xxh3_64_with_seed(&self.text[self.names[number as usize].clone()], pattern))
    }

    /// Passes on an entry's groups, appends its heads if they are wanted, and returns its echoes.
    pub fn groups(&self, slot: usize, mut heads: Option<&mut Vec<Head>>, mut each: impl FnMut(Group)) -> Option<&[u8]> {
        let (places, mut context) = (self.entries.get(slot)?, Context::starting_at(self.first_start));
        let (mut codes, mut noise) = (&self.codes[places.codes.clone()], &self.noise[places.noise.clone()]);
        for _ in 0..number(&mut codes)? {
            let source = number(&mut codes).filter(|&source| (source as usize) < self.sources.len())?;
            let code = read_varint(&mut codes)?;
            let spans = u32::try_from(code / 2).ok()?;
            let (rows, links) = if code % 2 == 0 { (spans, spans) } else { (number(&mut codes)?, number(&mut codes)?) };
            let links = codes.split_off(..links as usize)?;
            if let Some(heads) = &mut heads {
                for &links in links {
                    heads.push(context.read(links, source, &mut noise)?);
                }
            }
            each(Group { source, spans, rows });
        }
        Some(codes)
    }

    /// An entry's evidence, whose skeleton lacks its echoes. The inner `None` is for a chunk.
    pub fn bare_evidence(&self, slot: usize) -> Option<Option<Evidence>> {
        Some(section::take(self.format, &self.text[self.entries.get(slot)?.text.clone()]).ok()?.0)
    }

    pub fn evidence(&self, slot: usize) -> Option<Option<Evidence>> {
        let Some(bare) = self.bare_evidence(slot)? else { return Some(None) };
        let mut heads = Vec::with_capacity(self.entries[slot].noise.len() / 8);
        let codes = self.groups(slot, Some(&mut heads), drop)?;
        let spans = Spans { heads: &heads, names: &self.names, text: &self.text };
        Some(Some(Evidence { skeleton: echoes::join(codes, &bare.skeleton, spans)?, ..bare }))
    }
}
