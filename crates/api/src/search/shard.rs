//! The questions that one shard answers from its index.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_model::TraceId;
use backtrail_model::version::Since;
use backtrail_pack::CLOCK_SLACK_NS;
use backtrail_query::Key;
use backtrail_query::Terms;
use backtrail_query::traceql::Query;
use backtrail_query::{Bounds, Hashes, all_of};
use backtrail_wire::tagged;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Order;
use super::index::{Index, View, failed};
use super::parts::{Parts, Stopped, Visitor};
use super::ruled::Admitted;
use super::scheduler::{Allowance, Scheduler};
use super::segment::{Commits, Row, Segment};
use super::sift::Sifter;
use super::skip::Skipper;
use crate::reader::{Reader, blocking};
use crate::{Store, Unavailable};

/// How long a question waits for an index that is being rebuilt.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(2);
/// The candidates that a shard takes from its index to sift: at first, and at most.
const SIFTED_AT_ONCE: [usize; 2] = [256, 65_536];

/// A revision whose outline matches and whose filters may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Candidate {
    pub key: Key,
    pub revision: u32,
    pub position: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Seek {
    pub bounds: Bounds,
    pub hashes: Hashes,
    pub below: Option<Key>,
    /// Later commits are ignored.
    pub through: Option<u64>,
    /// First revisions are not ignored, since their traces may have been drafts when the search began.
    pub takes_later_traces: bool,
    pub limit: usize,
    /// A node that skips this field only sends more candidates.
    #[serde(default, with = "Since::<12>")]
    pub sifting: Option<Sifting>,
}

/// Asks a shard to [sift](super::sift) its candidates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sifting {
    pub terms: Terms,
    /// It takes the place of [`Seek::limit`].
    pub wanted: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Question {
    /// Answered by [`Candidates`].
    Seek(Seek),
    /// Answered by [`super::tally::Tallies`].
    Tally(Bounds, Terms),
    /// Answered by [`super::share::Offer`], and only by the leader.
    Terms(Commits),
    /// Answered by so many traces for a [breakdown](super::breakdown).
    Sample(Bounds, Terms, usize),
    /// A tally with [`Terms::cause`]. A node that would skip that field fails on this variant, and so never counts too many.
    #[serde(serialize_with = "Since::<11>::variant")]
    TallyByCause((Bounds, Terms)),
    /// Likewise for [`Terms::query`].
    #[serde(serialize_with = "Since::<12>::variant")]
    TallyByQuery((Bounds, Terms)),
    /// As `Seek`, with durations in the keys.
    #[serde(serialize_with = "Since::<12>::variant")]
    SeekLongest(Seek),
}

impl Question {
    pub fn tally(bounds: &Bounds, terms: &Terms) -> Self {
        let search = (bounds.clone(), terms.clone());
        match (&terms.query, terms.cause.is_empty()) {
            (Some(_), _) => Self::TallyByQuery(search),
            (None, false) => Self::TallyByCause(search),
            (None, true) => Self::Tally(search.0, search.1),
        }
    }

    pub fn seek(seek: Seek, order: Order) -> Self {
        if order == Order::Longest { Self::SeekLongest(seek) } else { Self::Seek(seek) }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Candidates {
    /// Every candidate whose key is `floor` or greater.
    pub found: Vec<Candidate>,
    /// `None` if there are no others.
    pub floor: Option<Key>,
    pub through: u64,
    /// See [`View::may_have_lost`].
    pub maybe_lost: bool,
    /// Set for the longest traces, if time ran out: those from before this time were not compared.
    #[serde(default, with = "Since::<12>")]
    pub scanned_back_to_unix_ns: Option<u64>,
}

fn encode(message: &impl Serialize) -> Bytes {
    tagged::encode(message).into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unavailable> {
    tagged::decode(bytes).map_err(|error| Unavailable(error.to_string()))
}

/// The error of a shard that had not answered by the deadline.
pub(super) fn silent() -> Unavailable {
    Unavailable("it did not answer in time".into())
}

pub(super) async fn ask<T: DeserializeOwned>(
    store: &dyn Store,
    shard: u32,
    question: Question,
    deadline: Instant,
) -> Result<T, Unavailable> {
    let time_left = deadline.saturating_duration_since(Instant::now());
    let answer = tokio::time::timeout(time_left, store.ask(shard, encode(&(time_left, question)))).await;
    decode(&answer.map_err(|_| silent())??)
}

/// A segment that could not be scanned.
pub(super) struct Unreadable(pub Arc<Segment>, pub io::Error);

impl Index {
    pub async fn answer(
        &self,
        shard: u32,
        question: &[u8],
        reader: Reader,
        scheduler: &Arc<Scheduler>,
    ) -> Result<Bytes, Unavailable> {
        let (time_left, question) = decode(question)?;
        let allowance = Allowance::new(scheduler, time_left);
        match question {
            Question::Seek(seek) => Ok(encode(&self.seek(shard, seek, Order::Newest, &reader, &allowance).await?)),
            Question::SeekLongest(seek) => {
                Ok(encode(&self.seek(shard, seek, Order::Longest, &reader, &allowance).await?))
            }
            Question::Tally(bounds, terms)
            | Question::TallyByCause((bounds, terms))
            | Question::TallyByQuery((bounds, terms)) => {
                terms.query.iter().try_for_each(Query::check).map_err(|error| Unavailable(error.to_string()))?;
                let census = self
                    .scan(shard, {
                        let (terms, allowance) = (terms.clone(), allowance.clone());
                        move |view| view.census(&bounds, &terms, &allowance)
                    })
                    .await?;
                let sifter = Sifter::new(&self.store, &reader, shard, &terms, &allowance);
                Ok(encode(&census.confirm(sifter, &reader, &terms).await?))
            }
            Question::Sample(bounds, terms, size) => {
                Ok(encode(&self.scan(shard, move |view| view.draw((&bounds, &terms), size, &allowance)).await?))
            }
            Question::Terms(segment) if self.leads(shard) => {
                Ok(encode(&self.scan(shard, move |view| Ok(view.offer(segment))).await?))
            }
            Question::Terms(_) => Err(Unavailable(format!("this node does not lead shard {shard}"))),
        }
    }

    /// If it is to sift, it goes on down the index until enough candidates have passed or time is up.
    async fn seek(
        &self,
        shard: u32,
        mut seek: Seek,
        order: Order,
        reader: &Reader,
        allowance: &Allowance,
    ) -> Result<Candidates, Unavailable> {
        // A query that needs a later release is left to the node that asked.
        seek.sifting.take_if(|sifting| sifting.terms.query.as_ref().is_some_and(|query| query.check().is_err()));
        let from_index = |seek: Seek| {
            let allowance = allowance.clone();
            self.scan(shard, move |view| view.seek(&seek, order, &allowance))
        };
        let Some(Sifting { terms, wanted }) = seek.sifting.clone() else { return from_index(seek).await };
        let mut sifter = Sifter::new(&self.store, reader, shard, &terms, allowance);
        seek.limit = wanted.clamp(SIFTED_AT_ONCE[0], SIFTED_AT_ONCE[1]);
        let mut all = from_index(seek.clone()).await?;
        sifter.sift(&mut all, wanted).await;
        while all.floor.is_some() && all.floor != seek.below && all.found.len() < wanted && sifter.has_time() {
            (seek.below, seek.through) = (all.floor, Some(all.through));
            seek.limit = SIFTED_AT_ONCE[1].min(16 * seek.limit);
            // A scan that fails or is cut short is left to the next question.
            let Ok(mut more @ Candidates { scanned_back_to_unix_ns: None, .. }) = from_index(seek.clone()).await else {
                break;
            };
            sifter.sift(&mut more, wanted - all.found.len()).await;
            all.found.extend(more.found);
            (all.floor, all.maybe_lost) = (more.floor, all.maybe_lost || more.maybe_lost);
        }
        Ok(all)
    }

    /// Runs `scan` on the shard's index, and again after rebuilding a segment that it could not read.
    async fn scan<T: Send + 'static>(
        &self,
        shard: u32,
        scan: impl Fn(&View) -> Result<T, Unreadable> + Clone + Send + 'static,
    ) -> Result<T, Unavailable> {
        let mut rebuilds = 0;
        loop {
            let view = tokio::time::timeout(CATCH_UP_LIMIT, self.view(shard)).await;
            let mut view = view.map_err(|_| Unavailable("the search index is still catching up".into()))??;
            if let Some(moved) = self.store.moved() {
                view.parts = Parts::of(moved.shelf(shard).await?, moved.marks(shard)?);
                // The shelf has brought its decrees.
                view.docket = Some(self.store.docket(shard)?).filter(|docket| docket.last_position() > 0);
            }
            let scan = scan.clone();
            let Unreadable(segment, error) = match blocking(move || (scan(&view), view.parts.failure.take())).await {
                (Ok(answer), failure) => return failure.map_or(Ok(answer), Err),
                (Err(unreadable), _) => unreadable,
            };
            self.discard(shard, &segment).await;
            rebuilds += 1;
            if rebuilds > 2 {
                return Err(failed(error));
            }
        }
    }
}

impl Row {
    #[inline]
    pub fn candidate(&self) -> Candidate {
        Candidate { key: Key::of(self.trace, &self.outline), revision: self.revision, position: self.position }
    }
}

/// The greatest candidates so far.
struct Best<'a> {
    view: &'a View,
    seek: &'a Seek,
    order: Order,
    allowance: &'a Allowance,
    heap: BinaryHeap<Reverse<Candidate>>,
    /// The greatest key that was pushed out.
    dropped: Option<Key>,
}

impl Best<'_> {
    #[inline]
    fn offer(&mut self, row: Row, met: u32) {
        let mut candidate = row.candidate();
        if self.order == Order::Longest {
            candidate.key.unix_ns = row.outline.duration_ns;
        }
        if met == all_of(self.seek.hashes.len())
            && self.dropped <= Some(candidate.key)
            && self.view.admits(&self.seek.bounds, &row) != Admitted::No
            && self.seek.below.is_none_or(|below| candidate.key < below)
            && (self.seek.through.is_none_or(|through| row.position <= through)
                || self.seek.takes_later_traces && row.revision == 1)
            && !self.view.is_void(&row)
            && !self.view.parts.replaces(&row)
        {
            self.heap.push(Reverse(candidate));
            if self.heap.len() > self.seek.limit {
                self.dropped = self.heap.pop().map(|Reverse(least)| least.key).max(self.dropped);
            }
        }
    }
}

impl Visitor for Best<'_> {
    fn patience(&self, newest_unix_ns: u64) -> Option<Instant> {
        let by_time = |key: Option<Key>| key.filter(|_| self.order == Order::Newest).map(|key| key.unix_ns);
        let is_outranked = by_time(self.dropped).is_some_and(|dropped| newest_unix_ns < dropped);
        // Until the scan has passed the ceiling it has nothing to show, and so it may use all the time.
        let has_passed = by_time(self.seek.below).is_none_or(|ceiling| newest_unix_ns.saturating_add(1) < ceiling);
        (!is_outranked).then_some(if has_passed { self.allowance.scan_until } else { self.allowance.deadline })
    }

    fn visit(&mut self, rows: &[Row], _: u32) {
        rows.iter().for_each(|&row| self.offer(row, all_of(self.seek.hashes.len())));
    }
}

impl Seek {
    /// For the first page, with no sifting.
    pub fn new(bounds: &Bounds, terms: &Terms, limit: usize) -> Self {
        let (bounds, hashes) = (bounds.clone(), terms.hashes());
        Self { bounds, hashes, below: None, through: None, takes_later_traces: false, limit, sifting: None }
    }

    /// The floor of a scan that has left out the traces that are listed up to this time.
    fn floor_above(&self, unix_ns: u64) -> Key {
        let reached = Key { unix_ns: unix_ns.saturating_add(1), trace: TraceId::default() };
        self.below.map_or(reached, |below| below.min(reached))
    }
}

impl View {
    pub(super) fn overlapping(&self, bounds: &Bounds) -> impl DoubleEndedIterator<Item = &Arc<Segment>> {
        let (first, last) = bounds.active_unix_ns.clone().into_inner();
        let overlaps =
            move |segment: &Segment| *segment.table.active.start() <= last && *segment.table.active.end() >= first;
        self.segments.iter().filter(move |segment| overlaps(segment))
    }

    /// Whether the shard may have lost a revision within the bounds' time.
    pub(super) fn may_have_lost(&self, bounds: &Bounds) -> bool {
        let latest_unix_ns = |unix_us: u64| unix_us.saturating_mul(1000).saturating_add(CLOCK_SLACK_NS);
        self.losses.until_unix_us.is_some_and(|until| *bounds.active_unix_ns.start() <= latest_unix_ns(until))
    }

    /// Whether the spans of the row's revision, or of its trace's first, were lost after the row was written.
    #[inline]
    pub(super) fn is_void(&self, row: &Row) -> bool {
        let void = &self.losses.void;
        !void.is_empty() && (void.contains(&row.position) || void.contains(&row.oldest_position))
    }

    fn seek(&self, seek: &Seek, order: Order, allowance: &Allowance) -> Result<Candidates, Unreadable> {
        let mut best = Best { view: self, seek, order, allowance, heap: BinaryHeap::new(), dropped: None };
        let conditions = [seek.hashes.clone(), self.unruled(&seek.bounds).hashes()].concat();
        let reaches = seek.sifting.as_ref().map(|sifting| sifting.terms.reaches()).unwrap_or_default();
        let mut skipper = Skipper::new(self, &conditions, &reaches, allowance);
        skipper.scan_draft(&seek.hashes, |row, met| best.offer(row, met));

        let ceiling = seek.below.filter(|_| order == Order::Newest).map_or(u64::MAX, |below| below.unix_ns);
        let segments = self.overlapping(&seek.bounds);
        let mut segments: Vec<_> =
            segments.filter_map(|segment| Some((segment.newest_up_to(ceiling)?, segment))).collect();
        segments.sort_unstable_by_key(|&(newest, _)| Reverse(newest));
        let mut unscanned = None;
        for (newest, segment) in segments {
            let Some(stop) = best.patience(newest) else { break };
            if Instant::now() > stop {
                unscanned = Some(newest);
                break;
            }
            skipper.scan(segment, &seek.hashes, |row, met| best.offer(row, met))?;
        }
        let scanned = self.parts.scan((&seek.bounds, ceiling), (&conditions, conditions.len()), &mut best);
        if let Err(Stopped { newest_unix_ns, error }) = scanned {
            unscanned = unscanned.max(Some(newest_unix_ns));
            // The newer traces come first. The question that can get no further then says why.
            if order == Order::Newest && Some(seek.floor_above(newest_unix_ns)) == seek.below {
                self.parts.failure.set(error.into()).ok();
            }
        }
        let (unscanned, scanned_back_to_unix_ns) = match order {
            Order::Newest => (unscanned.map(|newest| seek.floor_above(newest)), None),
            Order::Longest => (None, unscanned.map(|newest| newest.saturating_add(1))),
        };
        // Revisions of one trace share a key, and a key's latest revisions are the ones kept. Only one that was
        // pushed out entirely lies below the floor.
        let mut found: Vec<Candidate> = best.heap.into_iter().map(|Reverse(candidate)| candidate).collect();
        let least = found.iter().map(|candidate| candidate.key).min();
        let floor = best.dropped.and(least).max(unscanned);
        found.retain(|candidate| Some(candidate.key) >= floor);
        let through = seek.through.unwrap_or(self.draft.through);
        Ok(Candidates { found, floor, through, maybe_lost: self.may_have_lost(&seek.bounds), scanned_back_to_unix_ns })
    }
}

#[test]
fn golden_search() {
    backtrail_golden::call::<(Duration, Question)>("search-question");
    backtrail_golden::call::<(Candidates, super::share::Offer)>("search-answers");
    backtrail_golden::fixed::<super::tally::Tally>("search-tally");
}
