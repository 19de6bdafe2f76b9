//! Counting one shard's traces by kind and over time.

use std::ops::RangeInclusive;
use std::time::Instant;

use backtrail_pack::Verdict;
use backtrail_query::{Judgement, all_of};
use foldhash::{HashMap, HashSet};
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::index::View;
use super::parts::Counting;
use super::ruled::Admitted;
use super::scheduler::Allowance;
use super::segment::Row;
use super::shard::{Candidate, Unreadable};
use super::sift::Sifter;
use super::skip::Skipper;
use super::timeline::{Buckets, Timeline, covering};
use super::{Bounds, Examined, Terms, examine};
use crate::reader::Reader;
use crate::{Revision, Unavailable};

/// With this many kinds, a shard forgets the smaller half of them. Their traces so far then count only in the total.
const MAX_KINDS: usize = 10_000;
/// Past this many reads, a question reads only the kinds for which the index has proved a poor guide.
const MAX_CONFIRMED: usize = 10_000;
/// About so many traces of each kind are read before the rest of any.
const SAMPLES_A_KIND: usize = 16;
/// The most rows that are kept in memory in case they are to be confirmed.
const MAX_HELD: usize = 100_000;
/// The rows that are confirmed between two looks at the clock.
const BATCH: usize = 256;
const SIFTED_AT_ONCE: usize = 512;
const READS_AT_ONCE: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Tally {
    pub count: u64,
    pub partial: u64,
    pub first_unix_ns: u64,
    pub max_duration_ns: u64,
    pub newest: Candidate,
    pub buckets: Buckets,
}

impl Tally {
    fn empty(row: &Row) -> Self {
        Self {
            count: 0,
            partial: 0,
            first_unix_ns: u64::MAX,
            max_duration_ns: 0,
            newest: row.candidate(),
            buckets: Vec::new(),
        }
    }

    #[inline]
    fn add(&mut self, row: &Row, timeline: &Timeline) {
        let candidate = row.candidate();
        self.count += 1;
        self.partial += u64::from(row.outline.verdict == Verdict::Partial);
        self.first_unix_ns = self.first_unix_ns.min(candidate.key.unix_ns);
        self.max_duration_ns = self.max_duration_ns.max(row.outline.duration_ns);
        self.newest = self.newest.max(candidate);
        // Rows come nearly in order of time, so the bucket is usually the last.
        let bucket = timeline.bucket_of(candidate.key.unix_ns);
        match self.buckets.iter_mut().rev().find(|(start, _)| *start == bucket) {
            Some((_, count)) => *count += 1,
            None => self.buckets.push((bucket, 1)),
        }
    }

    fn absorb(&mut self, other: &Self) {
        self.count += other.count;
        self.partial += other.partial;
        self.first_unix_ns = self.first_unix_ns.min(other.first_unix_ns);
        self.max_duration_ns = self.max_duration_ns.max(other.max_duration_ns);
        self.newest = self.newest.max(other.newest);
        self.buckets.extend(&other.buckets);
    }

    fn with_buckets_joined(mut self) -> Self {
        self.buckets.sort_unstable();
        let join = |same: &[(u64, u64)]| (same[0].0, same.iter().map(|(_, count)| count).sum());
        self.buckets = self.buckets.chunk_by(|a, b| a.0 == b.0).map(join).collect();
        self
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Tallies {
    /// The tally under `None` has the traces of the kinds that were forgotten.
    #[serde(with = "backtrail_wire::positional")]
    pub kinds: HashMap<Option<u64>, Tally>,
    /// The most traces of any one kind that are under `None`.
    pub short_by: u64,
    /// The first and last times that the buckets cover.
    pub range_unix_ns: Option<RangeInclusive<u64>>,
    /// Of the traces counted, those that passed the index's filters and were not read to make sure.
    pub unconfirmed: u64,
    /// The traces that may match, and were neither read nor counted.
    pub unread: u64,
    /// Set if time ran out: traces from before this time may be uncounted.
    pub searched_back_to_unix_ns: Option<u64>,
    /// See [`View::may_have_lost`]. It speaks of one shard, and is not absorbed.
    pub maybe_lost: bool,
}

impl Tallies {
    #[inline]
    fn add(&mut self, row: &Row, timeline: &Timeline) {
        let kind = Some(row.outline.kind);
        if self.kinds.len() >= MAX_KINDS && !self.kinds.contains_key(&kind) {
            self.forget_smaller_half();
        }
        self.kinds.entry(kind).or_insert_with(|| Tally::empty(row)).add(row, timeline);
    }

    #[cold]
    fn forget_smaller_half(&mut self) {
        let mut rest = self.kinds.remove(&None);
        let mut sizes: Vec<_> = self.kinds.iter().map(|(&kind, tally)| (tally.count, kind)).collect();
        let (smaller, &mut (median, _), _) = sizes.select_nth_unstable(MAX_KINDS / 2);
        self.short_by += median;
        for tally in smaller.iter().filter_map(|(_, kind)| self.kinds.remove(kind)) {
            match &mut rest {
                Some(rest) => rest.absorb(&tally),
                None => rest = Some(tally),
            }
        }
        self.kinds.extend(rest.map(|rest| (None, rest.with_buckets_joined())));
    }

    pub fn absorb(&mut self, other: Self) {
        self.range_unix_ns = self.range_unix_ns.take().into_iter().chain(other.range_unix_ns).reduce(covering);
        self.unconfirmed += other.unconfirmed;
        self.unread += other.unread;
        self.short_by += other.short_by;
        self.searched_back_to_unix_ns = self.searched_back_to_unix_ns.max(other.searched_back_to_unix_ns);
        for (kind, tally) in other.kinds {
            self.kinds.entry(kind).and_modify(|sum| sum.absorb(&tally)).or_insert(tally);
        }
    }
}

/// What a scan of the index found.
pub(super) struct Census {
    pub tallies: Tallies,
    timeline: Timeline,
    /// The rows whose filters may meet the terms, and which are not counted yet.
    held: Vec<Row>,
    /// Such rows that will not be read.
    unread: Tallies,
    wanted: Judgement,
    allowance: Allowance,
}

impl View {
    pub(super) fn census(&self, bounds: &Bounds, terms: &Terms, allowance: &Allowance) -> Result<Census, Unreadable> {
        self.census_unless(bounds, terms, allowance, |_| false)
    }

    /// Offers each row that may match to `takes`, and leaves out those that it takes.
    pub(super) fn census_unless(
        &self,
        bounds: &Bounds,
        terms: &Terms,
        allowance: &Allowance,
        mut takes: impl FnMut(&Row) -> bool,
    ) -> Result<Census, Unreadable> {
        let (needed, echoes) = (terms.hashes(), terms.echoes());
        let hashes = [&needed[..], &echoes].concat();
        let sure = (!echoes.is_empty()).then_some(all_of(hashes.len()));
        // A revision's segment is listed under the terms of the earlier ones too, so skipping never hides that a counted
        // revision was replaced. That is so of extremes too, but not of outlines, and the bounds therefore skip nothing.
        let reaches = terms.reaches();
        let mut skipper = Skipper::new(self, &needed, &reaches, allowance);
        let (conditions, needed, has_no_terms) = (needed.len(), all_of(needed.len()), terms.is_empty());
        let times = self.overlapping(bounds).map(|segment| segment.table.times.clone()).chain(self.draft.times());
        let times = times.chain(self.parts.times(bounds));
        let within_bounds =
            |unix_ns: u64| unix_ns.max(*bounds.active_unix_ns.start()).min(*bounds.active_unix_ns.end());
        let range_unix_ns =
            times.reduce(covering).map(|times| within_bounds(*times.start())..=within_bounds(*times.end()));
        let timeline = Timeline::over(range_unix_ns.clone().unwrap_or(0..=0));

        let mut tallies = Tallies { range_unix_ns, maybe_lost: self.may_have_lost(bounds), ..Tallies::default() };
        let (mut superseded, mut held, mut unread) = (HashSet::default(), Vec::new(), Tallies::default());
        let mut count_latest = |row: Row, met: u32| {
            let has_expired = row.oldest_position <= self.horizon && !self.parts.is_continued_by(&row);
            if met & needed != needed || has_expired || self.parts.replaces(&row) {
                return;
            }
            let admitted = self.admits(bounds, &row);
            if admitted == Admitted::No || takes(&row) {
                return;
            }
            if admitted == Admitted::Yes && (has_no_terms || (Some(met) == sure && row.has_exact_filters)) {
                tallies.add(&row, &timeline);
            } else if held.len() < MAX_HELD {
                held.push(row);
            } else {
                unread.add(&row, &timeline);
            }
        };
        let mut continued = HashSet::default();
        // Rows come latest commit first, so a revision is met before the one that it replaces.
        let mut count = |row: Row, met: u32| {
            if self.is_void(&row) {
                return;
            }
            continued.extend(self.parts.is_continued_by(&row).then_some(row.trace));
            let is_superseded =
                if row.revision > 1 { !superseded.insert(row.trace) } else { superseded.remove(&row.trace) };
            if !is_superseded {
                count_latest(row, met);
            }
        };
        skipper.scan_draft(&hashes, &mut count);
        let mut segments = self.overlapping(bounds).rev();
        while Instant::now() < allowance.scan_until
            && let Some(segment) = segments.next()
        {
            skipper.scan(segment, &hashes, &mut count)?;
        }
        let count_moved = |row: Row, met: u32| {
            if !continued.contains(&row.trace) {
                count_latest(row, met);
            }
        };
        let counting = &mut Counting(allowance.scan_until, count_moved);
        let stopped = self.parts.scan((bounds, u64::MAX), (&hashes, conditions), counting).err();
        let unscanned = segments.map(|segment| *segment.table.times.end()).chain(stopped.map(|it| it.newest_unix_ns));
        tallies.searched_back_to_unix_ns = unscanned.max().map(|unix_ns| unix_ns.saturating_add(1));
        Ok(Census { tallies, timeline, held, unread, wanted: bounds.judgement(), allowance: allowance.clone() })
    }
}

/// How many of the traces that were read have matched, and how many have not.
#[derive(Default)]
struct Samples {
    by_kind: HashMap<u64, [usize; 2]>,
    all: [usize; 2],
}

impl Samples {
    fn add(&mut self, kind: u64, has_matched: bool) {
        self.by_kind.entry(kind).or_default()[usize::from(has_matched)] += 1;
        self.all[usize::from(has_matched)] += 1;
    }

    /// Whether a kind's unread traces may be counted on the index's word: over nine in ten of those read have matched.
    fn vouch_for(&self, kind: Option<u64>, terms: &Terms) -> bool {
        let [differed, matched] = *kind.and_then(|kind| self.by_kind.get(&kind)).unwrap_or(&self.all);
        matched > 9 * differed && terms.is_indexed()
    }
}

/// Puts a sample of each kind first. Rare kinds then come before common ones, since one false positive changes them most.
fn in_reading_order(mut rows: Vec<Row>) -> Vec<Row> {
    let mut sizes = HashMap::<u64, usize>::default();
    rows.iter().for_each(|row| *sizes.entry(row.outline.kind).or_default() += 1);
    rows.sort_by_cached_key(|row| {
        let size = sizes[&row.outline.kind];
        let is_sample = xxh3_64(&row.trace.0) as usize % size < SAMPLES_A_KIND;
        // Neighbours in the log share blocks, which the reader keeps. Rows that fit in one batch need no sample.
        (size > BATCH && !is_sample, size.ilog2(), row.position)
    });
    rows
}

impl Census {
    /// Reads the held rows' traces for as long as it may, and counts those that meet the terms.
    pub async fn confirm(mut self, sifter: Sifter<'_>, reader: &Reader, terms: &Terms) -> Result<Tallies, Unavailable> {
        if !terms.is_indexed() {
            self.sift(sifter, terms).await;
        }
        let mut rows = in_reading_order(std::mem::take(&mut self.held)).into_iter();
        let (mut samples, mut read) = (Samples::default(), 0);
        while read == 0 || Instant::now() <= self.allowance.scan_until {
            let mut batch = Vec::new();
            while let Some(row) = (batch.len() < BATCH).then(|| rows.next()).flatten() {
                match read >= MAX_CONFIRMED && samples.vouch_for(Some(row.outline.kind), terms) {
                    true => self.unread.add(&row, &self.timeline),
                    false => batch.push(row),
                }
            }
            if batch.is_empty() {
                break;
            }
            let Some(checked) = self.examine_in_time(&batch, reader, terms).await.transpose()? else {
                batch.iter().for_each(|row| self.unread.add(row, &self.timeline));
                break;
            };
            for (row, examined) in checked {
                samples.add(row.outline.kind, matches!(examined, Examined::Matches(())));
                match examined {
                    Examined::Matches(()) => self.tallies.add(&row, &self.timeline),
                    Examined::Differs => {}
                    Examined::Lost => self.tallies.maybe_lost = true,
                }
            }
            read += batch.len();
        }
        rows.for_each(|row| self.unread.add(&row, &self.timeline));
        let mut rest = self.unread;
        let doubted = rest.kinds.extract_if(|&kind, _| !samples.vouch_for(kind, terms));
        rest.unread = doubted.map(|(_, tally)| tally.count).sum();
        rest.unconfirmed = rest.kinds.values().map(|tally| tally.count).sum();
        self.tallies.absorb(rest);
        Ok(self.tallies)
    }

    /// Decides the held rows that it can, latest commit first.
    async fn sift(&mut self, mut sifter: Sifter<'_>, terms: &Terms) {
        let (rows, is_enough) = (std::mem::take(&mut self.held), terms.cause.is_empty() && self.wanted.is_any());
        for batch in rows.chunks(SIFTED_AT_ONCE) {
            if !sifter.has_time() {
                self.held.extend(batch);
                continue;
            }
            let outcomes = sifter.test(&Vec::from_iter(batch.iter().map(Row::candidate))).await;
            for (row, is_met) in batch.iter().zip(outcomes) {
                match is_met {
                    Some(true) if is_enough => self.tallies.add(row, &self.timeline),
                    Some(false) => {}
                    _ => self.held.push(*row),
                }
            }
        }
    }

    async fn examine_in_time(
        &self,
        batch: &[Row],
        reader: &Reader,
        terms: &Terms,
    ) -> Option<Result<Vec<(Row, Examined<()>)>, Unavailable>> {
        let traces: Vec<_> = batch.iter().map(|row| row.trace).collect();
        let check = async |row: Row, revisions: Result<Vec<Revision>, Unavailable>| {
            Ok::<_, Unavailable>((
                row,
                examine(reader, terms, self.wanted, row.candidate(), revisions?).await?.map(drop),
            ))
        };
        let lookups = batch.iter().copied().zip(reader.revisions(&traces).await);
        let checks = stream::iter(lookups).map(|(row, revisions)| self.allowance.scheduler.read(check(row, revisions)));
        let checked = checks.buffer_unordered(READS_AT_ONCE).boxed().try_collect();
        tokio::time::timeout_at(self.allowance.reply_at().into(), checked).await.ok()
    }
}
