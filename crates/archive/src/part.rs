//! Reading a part.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use backtrail_model::TraceId;
use backtrail_pack::{Extent, is_intact};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::Page;
use crate::erase::redirect;
use crate::{Bucket, Card, Error, Listing, decode, terms};

pub(crate) const CARDS_A_PAGE: usize = 64;
/// A scan reads up to so many adjoining pages of cards in one request, and has so many requests under way.
const PAGES_A_REQUEST: usize = 128;
const REQUESTS_AT_ONCE: usize = 8;
const ID_SEED: u64 = 0x6275_636b_6574;
/// A part's data ends with its guide, the guide's checksum and length, and these bytes. So it can be read though no manifest names it.
const END: &[u8; 8] = b"BT-PART1";
pub(crate) const TRAILER_LEN: usize = 8 + 4 + END.len();

pub(crate) fn fingerprint(trace: TraceId) -> [u8; 8] {
    trace.spread(ID_SEED).to_be_bytes()
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Guide {
    /// Sorted. Each has the place of its trace's card.
    pub fingerprints: Vec<[u8; 8]>,
    pub cards: Vec<Page>,
    pub terms: Vec<Page>,
}

/// Traces to look for in many parts, by their fingerprints.
#[derive(Clone, Default)]
pub struct Wanted(BTreeMap<[u8; 8], TraceId>);

impl FromIterator<TraceId> for Wanted {
    fn from_iter<I: IntoIterator<Item = TraceId>>(traces: I) -> Self {
        Self(traces.into_iter().map(|trace| (fingerprint(trace), trace)).collect())
    }
}

impl Wanted {
    pub fn has(&self, trace: TraceId) -> bool {
        self.0.get(&fingerprint(trace)) == Some(&trace)
    }
}

impl Guide {
    /// Those of the traces whose fingerprints it has. It goes through the shorter list.
    pub fn among<'a>(&'a self, Wanted(wanted): &'a Wanted) -> impl Iterator<Item = TraceId> + 'a {
        let (own, is_short) = (&self.fingerprints, self.fingerprints.len() <= wanted.len());
        let by_own = own.iter().take_while(move |_| is_short).filter_map(|it| wanted.get(it));
        let by_wanted = wanted.iter().take_while(move |_| !is_short).filter(|(it, _)| own.binary_search(it).is_ok());
        by_own.chain(by_wanted.map(|(_, trace)| trace)).copied()
    }

    pub fn append_copy(encoded: &[u8], data: &mut Vec<u8>) {
        data.extend([encoded, &xxh3_64(encoded).to_le_bytes(), &(encoded.len() as u32).to_le_bytes(), END].concat());
    }

    /// Where that copy lies in data of this length, which ends with these bytes.
    pub fn place(last_bytes: &[u8], data_len: u64) -> Option<Range<u64>> {
        let len = u32::from_le_bytes(*last_bytes.strip_suffix(END)?.last_chunk()?);
        let end = data_len.checked_sub(TRAILER_LEN as u64)?;
        Some(end.checked_sub(len.into())?..end)
    }

    /// Reads the data's bytes from the start of that place on.
    pub fn of_copy(tail: &[u8]) -> Option<Self> {
        let (copy, trailer) = tail.split_last_chunk::<TRAILER_LEN>()?;
        trailer.starts_with(&xxh3_64(copy).to_le_bytes()).then(|| crate::unstamp(copy))?
    }
}

#[derive(Clone)]
pub struct Part {
    pub listing: Listing,
    pub(crate) guide: Arc<Guide>,
    pub(crate) bucket: Bucket,
}

impl Part {
    fn unreadable(&self) -> Error {
        Error::Unreadable(self.listing.data)
    }

    /// It asks the bucket only if a trace with the same fingerprint is in the part.
    pub async fn card(&self, trace: TraceId) -> Result<Option<Card>, Error> {
        let (all, wanted) = (&self.guide.fingerprints, fingerprint(trace));
        let first = all.partition_point(|&it| it < wanted);
        let places = (first..all.len()).take_while(|&place| all[place] == wanted).map(|place| (place, 0));
        Ok(self.cards(places.collect()).await?.into_iter().map(|(card, _)| card).find(|card| card.trace == trace))
    }

    /// Whether it has the trace's fingerprint. It asks the bucket nothing.
    pub fn may_hold(&self, trace: TraceId) -> bool {
        self.guide.fingerprints.binary_search(&fingerprint(trace)).is_ok() && !self.listing.omitted.contains(&trace)
    }

    /// The same for many traces.
    pub fn among(&self, wanted: &Wanted) -> Vec<TraceId> {
        self.guide.among(wanted).filter(|trace| !self.listing.omitted.contains(trace)).collect()
    }

    pub fn traces(&self) -> usize {
        self.guide.fingerprints.len()
    }

    pub async fn block(&self, block: Extent) -> Result<Bytes, Error> {
        let (name, is_known) = (self.listing.data, |bytes: &Bytes| is_intact(bytes) || redirect(bytes).is_some());
        let read = async || {
            let bytes = self.bucket.range(name, (block.offset, block.len.into()), is_known).await?;
            let Some(copy) = redirect(&bytes) else { return Ok(bytes) };
            Ok(self.bucket.pages(name, &[copy]).await?.remove(0))
        };
        match read().await {
            // A later erasure has zeroed the copy to which the cached redirect leads.
            Err(Error::Damaged(_)) if self.bucket.uncache(name, block) => read().await,
            bytes => bytes,
        }
    }

    /// The cards that may meet each of the first `needed` conditions, each with a bit for every condition that it may meet.
    /// A condition is met by a term with any of its hashes.
    pub async fn scan(&self, conditions: &[Vec<u64>], needed: usize) -> Result<Vec<(Card, u32)>, Error> {
        let holders = async |(condition, hash): (usize, u64)| {
            let page = self.guide.terms.get(terms::page_of(hash, self.guide.terms.len()));
            let page = self.bucket.pages(self.listing.data, &[*page.ok_or(self.unreadable())?]).await?;
            Ok::<_, Error>((condition, terms::holders(&page[0], hash).ok_or(self.unreadable())?))
        };
        let hashes = conditions.iter().enumerate().flat_map(|(nth, hashes)| hashes.iter().map(move |&it| (nth, it)));
        let mut met = BTreeMap::<usize, u32>::new();
        if needed == 0 {
            met.extend((0..self.guide.fingerprints.len()).map(|place| (place, 0)));
        }
        for (condition, places) in try_join_all(Vec::from_iter(hashes.map(holders))).await? {
            places.into_iter().for_each(|place| *met.entry(place as usize).or_default() |= 1 << condition);
        }
        met.retain(|_, bits| bits.trailing_ones() as usize >= needed);
        self.cards(met).await
    }

    /// The cards at these places, unless they are omitted, each with the value that its place came with.
    async fn cards(&self, wanted: BTreeMap<usize, u32>) -> Result<Vec<(Card, u32)>, Error> {
        let mut pages = Vec::from_iter(wanted.keys().map(|place| place / CARDS_A_PAGE));
        pages.dedup();
        let runs = pages.chunk_by(|one, next| one + 1 == *next).flat_map(|run| run.chunks(PAGES_A_REQUEST));
        let read = async |first: usize, count: usize| {
            let (pages, mut found) = (self.guide.cards.get(first..first + count).ok_or(self.unreadable())?, Vec::new());
            for (page, number) in self.bucket.pages(self.listing.data, pages).await?.iter().zip(first..) {
                let cards = decode::<Vec<Card>>(self.listing.data, page)?.into_iter().zip(number * CARDS_A_PAGE..);
                found.extend(cards.filter_map(|(card, place)| Some((card, *wanted.get(&place)?))));
            }
            found.retain(|(card, _)| !self.listing.omitted.contains(&card.trace));
            Ok(found)
        };
        stream::iter(Vec::from_iter(runs.map(|run| read(run[0], run.len()))))
            .buffered(REQUESTS_AT_ONCE)
            .try_concat()
            .await
    }
}
