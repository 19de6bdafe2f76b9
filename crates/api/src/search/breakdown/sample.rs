//! A uniform sample of a search's traces: those whose IDs have the lowest hashes. Any first part of it is uniform too, so reading
//! may stop when time runs out.

use std::collections::{BTreeSet, BinaryHeap};
use std::time::Instant;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};

use crate::reader::{Opened, ahead};
use crate::search::index::View;
use crate::search::scheduler::Allowance;
use crate::search::segment::Row;
use crate::search::shard::{self, Candidate, Question, Seek, Unreadable};
use crate::search::{Bounds, Examined, Page, READS_AT_ONCE, Terms, Unreachable, examine};
use crate::{Api, Unavailable};

const SEED: u64 = 0x5a3b;
const LOOKUPS_AT_ONCE: usize = 256;

/// One shard's part of a sample.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::search) struct Drawn {
    lowest: Vec<Candidate>,
    /// How many traces the index takes for matches.
    candidates: u64,
    searched_back_to_unix_ns: Option<u64>,
    maybe_lost: bool,
}

impl View {
    pub(in crate::search) fn draw(
        &self,
        (bounds, terms): (&Bounds, &Terms),
        size: usize,
        allowance: &Allowance,
    ) -> Result<Drawn, Unreadable> {
        let (mut lowest, mut candidates) = (BinaryHeap::<(u64, Candidate)>::new(), 0);
        let take = |row: &Row| {
            if !bounds.judgement().counts_by_cause(&row.outline) {
                return true;
            }
            let hash = row.trace.spread(SEED);
            candidates += 1;
            if lowest.len() < size {
                lowest.push((hash, row.candidate()));
            } else if let Some(mut highest) = lowest.peek_mut().filter(|highest| hash < highest.0) {
                *highest = (hash, row.candidate());
            }
            true
        };
        let tallies = self.census_unless(bounds, terms, allowance, take)?.tallies;
        let (searched_back_to_unix_ns, maybe_lost) = (tallies.searched_back_to_unix_ns, tallies.maybe_lost);
        let lowest = lowest.into_iter().map(|(_, candidate)| candidate).collect();
        Ok(Drawn { lowest, candidates, searched_back_to_unix_ns, maybe_lost })
    }
}

#[derive(Default)]
pub(in crate::search) struct Sample {
    /// In the order of their hashes.
    drawn: Vec<Candidate>,
    candidates: u64,
    pub searched_back_to_unix_ns: Option<u64>,
    pub unreachable: Unreachable,
    pub maybe_lost: BTreeSet<u32>,
    /// How many have been read, and how many of those have matched.
    read: u64,
    matched: u64,
}

impl Sample {
    /// The number of matching traces. It is an estimate, and more than were matched, unless every candidate has been read.
    pub fn total(&self) -> u64 {
        let unread = self.candidates - self.read;
        let share = if self.read == 0 { 1.0 } else { self.matched as f64 / self.read as f64 };
        self.matched + ((unread as f64 * share).round() as u64).max(unread.min(1))
    }
}

impl Api {
    /// Draws about `size` traces, or all if there are no more.
    pub(in crate::search) async fn draw(
        &self,
        bounds: &Bounds,
        terms: &Terms,
        size: usize,
        deadline: Instant,
    ) -> Result<Sample, Unavailable> {
        let shards = self.store.shards();
        let question = || Question::Sample(bounds.clone(), terms.clone(), 16 + size * 5 / 4 / shards as usize);
        let answers = join_all((0..shards).map(|shard| shard::ask::<Drawn>(&*self.store, shard, question(), deadline)));
        let mut sample = Sample::default();
        for (shard, answer) in (0..).zip(answers.await) {
            let Ok(drawn) = answer.map_err(|error| sample.unreachable.0.insert(shard, error)) else { continue };
            sample.drawn.extend(drawn.lowest);
            sample.candidates += drawn.candidates;
            sample.searched_back_to_unix_ns = sample.searched_back_to_unix_ns.max(drawn.searched_back_to_unix_ns);
            sample.maybe_lost.extend(drawn.maybe_lost.then_some(shard));
        }
        sample.drawn.sort_by_cached_key(|candidate| candidate.key.trace.spread(SEED));
        sample.drawn.truncate(size);
        Ok(Sample { unreachable: sample.unreachable.unless_all(shards)?, ..sample })
    }

    /// Takes the newest traces, which needs no scan of the others.
    pub(super) async fn draw_newest(
        &self,
        bounds: &Bounds,
        terms: &Terms,
        size: usize,
        deadline: Instant,
    ) -> Result<Sample, Unavailable> {
        let (seek, mut sample) = (Seek::new(bounds, terms, size), Sample::default());
        let Sample { unreachable, maybe_lost, .. } = &mut sample;
        let (mut drawn, _, silent) =
            self.candidates(&seek, &mut Page::default(), unreachable, maybe_lost, deadline).await;
        unreachable.0.extend(silent.into_iter().map(|shard| (shard, shard::silent())));
        drawn.truncate(size);
        Ok(Sample { drawn, unreachable: sample.unreachable.unless_all(self.store.shards())?, ..sample })
    }

    /// Reads the sample's traces until the deadline, and gives what `describe` makes of those that match.
    pub(in crate::search) async fn read_sample<T: Send + 'static, F: Future<Output = Result<T, Unavailable>> + Send>(
        &self,
        sample: &mut Sample,
        (bounds, terms): (&Bounds, &Terms),
        deadline: Instant,
        describe: impl FnOnce(Opened) -> F + Clone + Send + Sync + 'static,
    ) -> Vec<T> {
        let (reader, wanted) = (&self.reader(), bounds.judgement());
        let look_up = |batch: Vec<Candidate>| async move {
            let revisions = reader.revisions(&Vec::from_iter(batch.iter().map(|it| it.key.trace))).await;
            stream::iter(batch.into_iter().zip(revisions))
        };
        let read = |(candidate, revisions): (Candidate, Result<_, Unavailable>)| {
            let (reader, terms, describe) = (reader.clone(), terms.clone(), describe.clone());
            let work =
                async move { examine(&reader, &terms, wanted, candidate, revisions?).await?.then(describe).await };
            let scheduler = self.scheduler.clone();
            ahead(async move { (candidate.key.trace, scheduler.read(work).await) })
        };
        let batches = Vec::from_iter(sample.drawn.chunks(LOOKUPS_AT_ONCE).map(<[_]>::to_vec));
        let lookups = stream::iter(batches).map(look_up).buffered(2).flatten().boxed();
        let (mut outcomes, mut found) = (lookups.map(read).buffer_unordered(READS_AT_ONCE).boxed(), Vec::new());
        while Instant::now() < deadline
            && let Ok(Some((trace, outcome))) = tokio::time::timeout_at(deadline.into(), outcomes.next()).await
        {
            let shard = trace.shard(self.store.shards());
            sample.read += u64::from(outcome.is_ok());
            match outcome {
                Ok(Examined::Matches(described)) => found.push(described),
                Ok(Examined::Differs) => {}
                Ok(Examined::Lost) => drop(sample.maybe_lost.insert(shard)),
                Err(error) => drop(sample.unreachable.0.insert(shard, error)),
            }
        }
        sample.matched = found.len() as u64;
        found
    }
}
