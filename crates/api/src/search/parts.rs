//! Scanning the parts that a shard has in the bucket, as its segments are scanned.
//!
//! A trace that is revised after its move has rows in both, and the segments' stand for it.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use backtrail_archive::{Card, Error, Marks, Part, Shelf};
use backtrail_query::{Bounds, Hashes};
use futures::future::join_all;
use tokio::runtime::Handle;
use tokio::time::timeout_at;

use super::segment::Row;
use super::shard::Candidate;
use crate::{Revision, Unavailable};

/// A scan begins with one part, which often fills a page, and takes four times as many at each step, up to this.
const MOST_AT_ONCE: usize = 64;
/// Each condition has a bit. Any further ones are left to the read that confirms a candidate.
const MOST_CONDITIONS: usize = 31;

/// One question's use of a shard's shelf. The default has no part.
#[derive(Default)]
pub(super) struct Parts {
    shelf: Arc<Shelf>,
    marks: Arc<Marks>,
    /// Why the question has no answer at all.
    pub failure: OnceLock<Unavailable>,
}

/// The part at which a scan had to stop.
pub(super) struct Stopped {
    /// Traces that are listed at this time or earlier may be missing.
    pub newest_unix_ns: u64,
    pub error: Error,
}

/// What a scan is for.
pub(super) trait Visitor {
    /// Whether a part whose traces are listed up to this time can still matter, and if so until when to wait for it.
    fn patience(&self, newest_unix_ns: u64) -> Option<Instant>;

    /// The rows of one trace, from its first seal, with a bit for each condition that they may meet.
    fn visit(&mut self, rows: &[Row], met: u32);
}

impl Parts {
    pub fn of(shelf: Arc<Shelf>, marks: Arc<Marks>) -> Self {
        Self { shelf, marks, failure: OnceLock::new() }
    }

    /// Whether a segment's row is of a trace that a part now stands for, or any row is of one that was deleted.
    #[inline]
    pub fn replaces(&self, row: &Row) -> bool {
        row.oldest_position <= self.shelf.manifest.through && self.shelf.name.is_some() && !self.is_continued_by(row)
            || self.marks.is_deleted(row.trace)
    }

    /// Whether a segment's row is of a seal that builds on moved ones, or may.
    #[inline]
    pub fn is_continued_by(&self, row: &Row) -> bool {
        let shelf = &self.shelf;
        row.oldest_position == 0
            && row.position > shelf.manifest.through
            && (shelf.unread.is_some() || shelf.holds_before(row.trace, row.position))
    }

    fn overlapping(&self, bounds: &Bounds) -> impl Iterator<Item = &Part> {
        let (first, last) = bounds.active_unix_ns.clone().into_inner();
        let overlaps = move |active: &RangeInclusive<u64>| *active.start() <= last && *active.end() >= first;
        self.shelf.parts.iter().filter(move |it| it.listing.class.is_some() && overlaps(&it.listing.active_unix_ns))
    }

    pub fn times(&self, bounds: &Bounds) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.overlapping(bounds).map(|part| part.listing.listed_unix_ns.clone())
    }

    /// Visits the traces that may meet the first `needed` conditions, newest part first. It leaves out the parts whose traces
    /// are all listed after `ceiling_unix_ns`. It blocks.
    pub fn scan(
        &self,
        (bounds, ceiling_unix_ns): (&Bounds, u64),
        (conditions, needed): (&Hashes, usize),
        visitor: &mut impl Visitor,
    ) -> Result<(), Stopped> {
        let unread = self.shelf.unread.as_ref().filter(|it| it.0.active_unix_ns >= *bounds.active_unix_ns.start());
        let unread = unread.map(|(reach, why)| Stopped { newest_unix_ns: reach.listed_unix_ns, error: why.clone() });
        let (conditions, needed) = (&conditions[..conditions.len().min(MOST_CONDITIONS)], needed.min(MOST_CONDITIONS));
        let newest = |part: &Part| *part.listing.listed_unix_ns.end();
        let mut parts: Vec<_> = self.overlapping(bounds).collect();
        parts.retain(|part| *part.listing.listed_unix_ns.start() <= ceiling_unix_ns);
        parts.retain(|part| unread.as_ref().is_none_or(|unread| newest(part) > unread.newest_unix_ns));
        parts.sort_by_key(|part| Reverse(newest(part)));
        let (mut rest, mut count) = (&parts[..], 1);
        while let Some(until) = rest.first().and_then(|first| visitor.patience(newest(first))) {
            let batch;
            (batch, rest) = rest.split_at(count.min(rest.len()));
            count = MOST_AT_ONCE.min(4 * count);
            let scan = async |part: &&Part| timeout_at(until.into(), part.scan(conditions, needed)).await;
            for (part, found) in batch.iter().zip(Handle::current().block_on(join_all(batch.iter().map(scan)))) {
                let found = found.unwrap_or(Err(Error::Silent));
                let cards = found.map_err(|error| Stopped { newest_unix_ns: newest(part), error })?;
                cards.iter().for_each(|(card, met)| visitor.visit(&rows(card), *met));
            }
        }
        unread.filter(|unread| visitor.patience(unread.newest_unix_ns).is_some()).map_or(Ok(()), Err)
    }
}

fn rows(card: &Card) -> Vec<Row> {
    let rows = card.seals.iter().zip(1..).map(|(sealed, revision)| Row {
        trace: card.trace,
        position: sealed.seal.position,
        revision,
        // It expires with its part.
        oldest_position: u64::MAX,
        has_exact_filters: card.seals.len() == 1,
        outline: sealed.outline,
        sealer: sealed.sealer,
        cohort: sealed.filing.cohort,
    });
    rows.collect()
}

/// Counts each trace by its last seal.
pub(super) struct Counting<F>(pub Instant, pub F);

impl<F: FnMut(Row, u32)> Visitor for Counting<F> {
    fn patience(&self, _: u64) -> Option<Instant> {
        Some(self.0)
    }

    fn visit(&mut self, rows: &[Row], met: u32) {
        rows.last().into_iter().for_each(|&row| self.1(row, met));
    }
}

impl Candidate {
    /// The places among its trace's revisions of its own seal and of the later ones in its stay. A row numbers a seal within its stay.
    ///
    /// A trace that expired and was stored again has the old row's number, but not its position.
    pub(super) fn and_later(&self, revisions: &[Revision]) -> Option<Range<usize>> {
        let mut places = Revision::stays(revisions).map(|stay| stay.start + self.revision as usize - 1..stay.end);
        places.find(|places| !places.is_empty() && revisions[places.start].seal.position == self.position)
    }
}
