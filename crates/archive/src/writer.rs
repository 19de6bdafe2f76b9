//! Building a part. It does no I/O.

use std::ops::RangeInclusive;

use backtrail_model::version::Version;
use backtrail_model::{Category, Chunk, Class, Seal, SpanGroup, TraceId};
use backtrail_pack::{Block, Content, Directory, Effort, Evidence, Extent, Item, PackError, Packer};
use bytes::Bytes;

use crate::bucket::Page;
use crate::part::{CARDS_A_PAGE, Guide, fingerprint};
use crate::{Card, Entry, Error, Folder, Listing, Prefix, encode, terms};

/// Entries are packed whenever so many bytes of them wait, which bounds the memory for a giant trace.
const PACK_BYTES: usize = 8 << 20;

/// As OTLP: about 45 usual traces. A larger block saves little more, and a read opens all of it (journal/moving-to-a-bucket.md).
const BLOCK_BYTES: usize = 896 << 10;

/// An entry that has been given to a [`PartWriter`], and has yet to be given a place in a [`Card`].
#[derive(Clone, Copy, Debug)]
pub struct Loaded(u32);

impl Loaded {
    /// What stands for it in the card that is given to [`PartWriter::add_card`].
    pub fn at(self, position: u64) -> Entry {
        Entry { position, block: Extent::default(), slot: self.0 }
    }
}

enum Waiting {
    Seal(Box<Seal>),
    Chunk(Chunk),
}

impl Waiting {
    fn new(trace: TraceId, Content { evidence, spans }: Content) -> Self {
        match evidence {
            Some(evidence) => Self::Seal(seal_of(trace, evidence, spans).into()),
            None => {
                Self::Chunk(Chunk { trace, attempt: <_>::default(), class: Class::Slow, index: 0, spans: spans.into() })
            }
        }
    }

    fn item(&self) -> Item<'_> {
        match self {
            Self::Seal(seal) => Item::Seal(seal),
            Self::Chunk(chunk) => Item::Chunk(chunk),
        }
    }
}

/// A block with these entries in its slots. `None` stands for an empty one.
pub(crate) fn one_block(version: Version, contents: impl Iterator<Item = Option<Content>>) -> Option<Vec<u8>> {
    let empty = || Content { evidence: None, spans: Vec::new() };
    let all = Vec::from_iter(contents.map(|content| Waiting::new(TraceId::default(), content.unwrap_or_else(empty))));
    let mut packer = Packer::default();
    (packer.version, packer.block_bytes) = (version, Some(usize::MAX));
    let pack = packer.pack(&Vec::from_iter(all.iter().map(Waiting::item)), Effort::Smallest);
    let block = Directory::parse(&pack).ok()?.entries.first()?.location.block.of(&pack).ok()?;
    let opened = Block::open(block).ok()?;
    (0..all.len() as u32).all(|slot| opened.entry(slot).is_ok()).then(|| block.to_vec())
}

/// Takes each trace's entries and then its card.
pub struct PartWriter {
    packer: Packer,
    class: Option<Category>,
    data: Vec<u8>,
    waiting: Vec<Waiting>,
    waiting_bytes: usize,
    /// For each entry, the number of its card, and its block and slot once it is packed.
    owners: Vec<u32>,
    packed: Vec<(Extent, u32)>,
    cards: Vec<(Card, u64)>,
    /// With the cards' numbers in place of their places.
    postings: Vec<u64>,
}

/// A part that has yet to be uploaded.
pub struct Built {
    data: Bytes,
    guide: Bytes,
    class: Option<Category>,
    stored_unix_us: RangeInclusive<u64>,
    listed_unix_ns: RangeInclusive<u64>,
    active_unix_ns: RangeInclusive<u64>,
    last_position: u64,
}

fn covering(values: impl Iterator<Item = u64> + Clone) -> RangeInclusive<u64> {
    values.clone().min().unwrap_or(0)..=values.max().unwrap_or(0)
}

/// A block keeps only these of a seal's fields.
fn seal_of(trace: TraceId, evidence: Evidence, spans: Vec<SpanGroup>) -> Seal {
    let Evidence { gaps, triggers, trigger_count, headline, as_of_unix_us, watched_until_unix_us, skeleton, .. } =
        evidence;
    Seal {
        trace,
        attempt: <_>::default(),
        base: 0,
        class: Class::Slow,
        chunks: 0,
        spans: spans.into(),
        gaps,
        triggers,
        trigger_count,
        stored_by: None,
        headline,
        as_of_unix_us,
        watched_until_unix_us,
        round: None,
        filing: <_>::default(),
        is_correction: false,
        skeleton,
    }
}

impl PartWriter {
    /// See [`Listing::class`].
    pub fn new(version: Version, class: Option<Category>) -> Self {
        let mut packer = Packer::default();
        (packer.version, packer.block_bytes) = (version, Some(BLOCK_BYTES));
        let (data, waiting, owners, packed, cards, postings) = <_>::default();
        Self { packer, class, data, waiting, waiting_bytes: 0, owners, packed, cards, postings }
    }

    /// About the bytes that it holds.
    pub fn bytes(&self) -> usize {
        self.data.len() + size_of_val(&self.postings[..])
    }

    /// Adds an entry of the trace whose card comes next.
    pub fn add_entry(&mut self, trace: TraceId, content: Content) -> Result<Loaded, PackError> {
        self.waiting_bytes += 256 + content.size();
        self.waiting.push(Waiting::new(trace, content));
        self.owners.push(self.cards.len() as u32);
        if self.waiting_bytes >= PACK_BYTES {
            self.pack()?;
        }
        Ok(Loaded(self.owners.len() as u32 - 1))
    }

    /// `hashes` are those of its terms that its entries do not show.
    pub fn add_card(&mut self, card: Card, stored_unix_us: u64, hashes: impl IntoIterator<Item = u64>) {
        self.postings.extend(hashes.into_iter().map(|hash| terms::posting(hash, self.cards.len() as u32)));
        self.cards.push((card, stored_unix_us));
    }

    /// Each block is opened again for its terms, which also shows that it can be read.
    fn pack(&mut self) -> Result<(), PackError> {
        if self.waiting.is_empty() {
            return Ok(());
        }
        let items = Vec::from_iter(self.waiting.iter().map(Waiting::item));
        let (pack, mut own) = (self.packer.pack(&items, Effort::Smallest), Vec::new());
        for entries in Directory::parse(&pack)?.entries.chunk_by(|one, next| one.location.block == next.location.block)
        {
            let bytes = entries[0].location.block.of(&pack)?;
            let offset =
                u32::try_from(self.data.len() + bytes.len()).map_err(|_| PackError::Corrupt)? - bytes.len() as u32;
            let (block, extent) = (Block::open(bytes)?, Extent { offset, len: bytes.len() as u32 });
            self.data.extend_from_slice(bytes);
            for slot in entries.iter().map(|entry| entry.location.slot) {
                let owner = self.owners[self.packed.len()];
                block.terms([slot], &mut |hash| own.push(terms::posting(hash, owner)))?;
                own.sort_unstable();
                own.dedup();
                self.postings.append(&mut own);
                self.packed.push((extent, slot));
            }
        }
        self.waiting.clear();
        self.waiting_bytes = 0;
        Ok(())
    }

    pub fn finish(mut self) -> Result<Built, PackError> {
        self.pack()?;
        let stored_unix_us = covering(self.cards.iter().map(|(_, unix_us)| *unix_us));
        let mut numbered = Vec::from_iter(self.cards.into_iter().map(|(card, _)| card).enumerate());
        numbered.sort_by_cached_key(|(_, card)| fingerprint(card.trace));
        let mut places = vec![0; numbered.len()];
        numbered.iter().zip(0..).for_each(|((number, _), place)| places[*number] = place);
        self.postings.iter_mut().for_each(|it| *it = terms::posting(*it, places[*it as u32 as usize]));

        let mut cards = Vec::from_iter(numbered.into_iter().map(|(_, card)| card));
        for sealed in cards.iter_mut().flat_map(|card| &mut card.seals) {
            for entry in sealed.chunks.iter_mut().chain([&mut sealed.seal]) {
                (entry.block, entry.slot) = self.packed[entry.slot as usize];
            }
        }
        let (version, mut data) = (self.packer.version, self.data);
        let guide = Guide {
            fingerprints: cards.iter().map(|card| fingerprint(card.trace)).collect(),
            cards: cards.chunks(CARDS_A_PAGE).map(|page| Page::append(&mut data, &encode(version, &page))).collect(),
            terms: terms::write(self.postings, cards.len(), &mut data),
        };
        let guide = encode(version, &guide);
        Guide::append_copy(&guide, &mut data);
        u32::try_from(data.len()).map_err(|_| PackError::Corrupt)?;
        let seals = cards.iter().flat_map(|card| &card.seals);
        let outlines = seals.clone().map(|sealed| sealed.outline);
        Ok(Built {
            data: data.into(),
            guide: guide.into(),
            class: self.class,
            stored_unix_us,
            listed_unix_ns: covering(outlines.clone().map(|outline| outline.listed_unix_ns())),
            active_unix_ns: covering(outlines.flat_map(|outline| [outline.start_unix_ns, outline.last_unix_ns()])),
            last_position: seals.map(|sealed| sealed.seal.position).max().unwrap_or(0),
        })
    }
}

impl Built {
    /// Returns once the bucket is shown to have it.
    pub async fn upload(self, folder: &Folder, prefix: Prefix, number: u32) -> Result<Listing, Error> {
        let Self { data, guide, class, stored_unix_us, listed_unix_ns, active_unix_ns, last_position } = self;
        let prefix = Prefix { class, ..prefix };
        let (data, guide) = tokio::try_join!(folder.bucket.put(prefix, data), folder.put(prefix, guide))?;
        Ok(Listing {
            number,
            data,
            guide,
            class,
            stored_unix_us,
            listed_unix_ns,
            active_unix_ns,
            last_position,
            omitted: Vec::new(),
        })
    }
}
