//! Building the term index: a [`Run`] for each segment, and merges that keep the runs few.
//!
//! A filter cannot give back its terms, so one replica's indexer reads each trace again, and [shares](super::share) what it
//! finds. An indexer is one task on the searches' threads, and so takes at most one core, at the node's lowest priority.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use backtrail_node::throttled;
use foldhash::{HashMap, HashSet};

use super::harvest::Harvest;
use super::index::{View, failed};
use super::measure::Measurer;
use super::run::Run;
use super::segment::Commits;
use super::share::{LONGEST_WAIT, OFFERED_FOR, Offer};
use crate::reader::blocking;
use crate::{Api, Unavailable};

/// A segment is indexed once its last commit is this old, so that a storm is stored first and indexed afterwards.
/// Until then it is scanned, and is likely to be in the page cache.
const DELAY_US: u64 = 120_000_000;
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A segment that could not be indexed waits this long, so that it does not hold up the later ones.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
const RUNS_PER_MERGE: usize = 8;
/// A merge's result is at least this many times its largest input, so that a posting is rewritten only a few times. The
/// shard is at least this many times the result, which bounds the expired postings that a run keeps on the disk.
const GROWTH: usize = 4;
/// The most segments in a run, which is then about 9 GB. A node indexes no new segment while it merges.
const MAX_RUN_SEGMENTS: usize = 4096;
/// The term index waits while it would fill more than this share of the disk. That is over the share at which slow
/// traces are refused, so that they do not crowd it out, and leaves most of the rest to errors.
const MOST_DISK_PERCENT: u64 = 85;
/// The time within which the store's measure of its disk takes in a new file.
const MEASURED_WITHIN: Duration = Duration::from_secs(30);

pub(crate) struct Indexer {
    api: Api,
    /// When each shard's segments last failed.
    failures: HashMap<(u32, Commits), Instant>,
    /// For each shard, the segment that it last had to wait for its leader to index, and since when.
    waits: HashMap<u32, (Commits, Instant)>,
    /// For each shard, the segments that are in no run.
    unindexed: HashMap<u32, usize>,
    /// The time and size of each run that the store may not have measured yet.
    unmeasured: Vec<(Instant, u64)>,
    measurer: Measurer,
}

/// What one step did.
#[derive(PartialEq)]
enum Work {
    None,
    Copied,
    Built,
}

impl Indexer {
    pub async fn run(api: Api) {
        let (failures, waits, unindexed, unmeasured) = Default::default();
        let mut indexer = Self { measurer: Measurer::new(&api), api, failures, waits, unindexed, unmeasured };
        loop {
            indexer.failures.retain(|_, failed| failed.elapsed() < RETRY_INTERVAL);
            let mut is_busy = indexer.measurer.round(&indexer.api).await;
            for shard in indexer.api.store.replicas().iter().map(|replica| replica.shard) {
                // Copies are quick and their offers run out, so they do not take turns with other shards.
                let mut work = Ok(Work::Copied);
                while work == Ok(Work::Copied) {
                    work = indexer.step(shard).await;
                }
                match work {
                    Ok(work) => is_busy |= work == Work::Built,
                    Err(error) => throttled!(warn, shard, %error, "the term index is behind"),
                }
            }
            indexer.api.index.unindexed.store(indexer.unindexed.drain().map(|(_, count)| count).sum(), Relaxed);
            if !is_busy {
                tokio::time::sleep(IDLE_INTERVAL).await;
            }
        }
    }

    /// Writes one run, if the shard needs any.
    async fn step(&mut self, shard: u32) -> Result<Work, Unavailable> {
        let index = self.api.index.clone();
        let View { segments, mut runs, .. } = index.view(shard).await?;
        let mut unindexed: HashSet<Commits> = segments.iter().map(|segment| segment.commits()).collect();
        retire_useless(&mut runs, &mut unindexed);
        index.set_runs(shard, runs.clone()).await;
        self.unindexed.insert(shard, unindexed.len());

        let room = self.room();
        if room == 0 {
            return Ok(Work::None);
        }
        let has_failed = |commits: Commits| self.failures.contains_key(&(shard, commits));
        let mergeable = runs.iter().take_while(|run| run.segments().len() > 1 || run.since.elapsed() > OFFERED_FOR);
        let sizes: Vec<usize> = mergeable.map(|run| run.segments().len()).collect();
        let merge = next_merge(&sizes, segments.len()).map(|places| runs[places].to_vec());
        let merge = merge.filter(|inputs| !has_failed(inputs[0].segments()[0]));
        // A merged posting takes at most a byte more than the three or so that it took.
        let merge = merge.filter(|inputs| inputs.iter().map(|run| run.bytes() * 3 / 2).sum::<u64>() <= room);
        let mut waiting = segments.iter().map(|segment| segment.commits());
        let next = waiting.find(|commits| unindexed.contains(commits) && !has_failed(*commits));
        let offer = match next {
            Some(commits) if self.is_due(shard, commits).await? => Some((commits, self.offer(shard, commits).await)),
            _ => None,
        };
        let dir = index.dir_of(shard);
        let (first, work, written) = match (offer, merge) {
            (Some((commits, Offer::Ready(file))), _) => {
                let copy = blocking(move || Run::import(&dir, commits, &file));
                (commits, Work::Copied, copy.await.map_err(failed))
            }
            (_, Some(inputs)) => {
                let first = inputs[0].segments()[0];
                (first, Work::Built, blocking(move || Run::merge(&dir, &inputs)).await.map_err(failed))
            }
            (Some((commits, Offer::Never)), None) => {
                let written = async {
                    let harvest = self.api.harvest(shard, commits, Harvest::for_term_index()).await?;
                    blocking(move || Run::of_segment(&dir, commits, harvest.into_hashes())).await.map_err(failed)
                };
                (commits, Work::Built, written.await)
            }
            _ => return Ok(Work::None),
        };
        // The next step retires a merge's inputs, as it would after a restart.
        let run = written.inspect_err(|_| _ = self.failures.insert((shard, first), Instant::now()))?;
        self.unmeasured.push((Instant::now(), run.bytes()));
        runs.push(run.into());
        index.set_runs(shard, runs).await;
        Ok(work)
    }

    /// The bytes that the term index may still add to the disk.
    fn room(&mut self) -> u64 {
        self.unmeasured.retain(|(written, _)| written.elapsed() < MEASURED_WITHIN);
        let (used, capacity) = self.api.store.disk_bytes();
        let unmeasured: u64 = self.unmeasured.iter().map(|(_, bytes)| bytes).sum();
        (capacity / 100 * MOST_DISK_PERCENT).saturating_sub(used + unmeasured)
    }

    /// What another replica offers of the segment's terms, as long as that is worth waiting for.
    async fn offer(&mut self, shard: u32, commits: Commits) -> Offer {
        if self.api.index.leads(shard) {
            return Offer::Never;
        }
        let wait = self.waits.entry(shard).or_insert((commits, Instant::now()));
        if wait.0 != commits {
            *wait = (commits, Instant::now());
        }
        match Offer::ask_for(&*self.api.store, shard, commits).await {
            Offer::Later if wait.1.elapsed() > LONGEST_WAIT => Offer::Never,
            offer => offer,
        }
    }

    async fn is_due(&self, shard: u32, (_, through): Commits) -> Result<bool, Unavailable> {
        let last = self.api.store.commits(shard, through - 1, 1).await?.pop();
        Ok(last.is_some_and(|last| last.committed_unix_us.saturating_add(DELAY_US) <= self.api.store.now_unix_us()))
    }
}

/// Drops the runs that are damaged, and those whose segments are all gone or in larger runs. Takes the others' segments
/// out of `unindexed`, and leaves those runs in order of position.
fn retire_useless(runs: &mut Vec<Arc<Run>>, unindexed: &mut HashSet<Commits>) {
    runs.sort_by_key(|run| Reverse(run.segments().len()));
    for run in runs.iter().filter(|run| !run.is_retired()) {
        if run.segments().iter().filter(|&segment| unindexed.remove(segment)).count() == 0 {
            run.retire();
        }
    }
    runs.retain(|run| !run.is_retired());
    runs.sort_by_key(|run| run.segments()[0]);
}

/// The places of the neighbouring runs to merge next, given the segments in each run and in the shard.
fn next_merge(sizes: &[usize], segments: usize) -> Option<Range<usize>> {
    let largest = MAX_RUN_SEGMENTS.min(segments / GROWTH);
    let worthwhile = sizes.windows(RUNS_PER_MERGE).enumerate().filter_map(|(first, sizes)| {
        let merged: usize = sizes.iter().sum();
        (sizes.iter().all(|size| size * GROWTH <= merged) && merged <= largest).then_some((merged, first))
    });
    worthwhile.min().map(|(_, first)| first..first + RUNS_PER_MERGE)
}

#[test]
fn a_shard_of_any_size_keeps_few_runs_and_rewrites_each_posting_a_few_times() {
    for retained in [100, 3000, 72_000] {
        let (mut sizes, mut indexed, mut rewritten, mut most_runs) = (Vec::new(), 0, 0, 0);
        for _ in 0..2 * retained {
            sizes.push(1);
            indexed += 1;
            while let Some(places) = next_merge(&sizes, indexed.min(retained)) {
                let merged: usize = sizes[places.clone()].iter().sum();
                sizes.splice(places, [merged]);
                rewritten += merged;
            }
            if indexed - sizes[0] >= retained {
                indexed -= sizes.remove(0);
            }
            most_runs = most_runs.max(sizes.len());
        }
        assert!(
            most_runs <= 64 && rewritten <= 6 * 2 * retained,
            "{retained}: {most_runs} runs, {rewritten} rewritten"
        );
    }
}
