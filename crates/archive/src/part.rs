//! Reading a part.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::TraceId;
use backtrail_pack::{Extent, is_intact};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::bucket::Page;
use crate::{Bucket, Card, Error, Listing, decode, terms};

pub(crate) const CARDS_A_PAGE: usize = 64;
/// A scan reads up to so many adjoining pages of cards in one request, and has so many requests under way.
const PAGES_A_REQUEST: usize = 128;
const REQUESTS_AT_ONCE: usize = 8;
const ID_SEED: u64 = 0x6275_636b_6574;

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

    pub async fn block(&self, block: Extent) -> Result<Bytes, Error> {
        self.bucket.range(self.listing.data, (block.offset, block.len.into()), |bytes| is_intact(bytes)).await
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
