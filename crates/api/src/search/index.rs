//! A node's search index: for each of its replicas, segments that follow the shard's commits.
//!
//! The index is derived. It never holds up a commit, and any of it that is lost or damaged is made again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io};

use backtrail_node::throttled;
use backtrail_pack::{Directory, Entry, Part};
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use xxhash_rust::xxh3::xxh3_64;

use super::measure::Measurements;
use super::outdated::{self, Restated};
use super::run::{self, Run};
use super::segment::{Draft, EXTENSION, ROW_LEN, Row, Segment};
use crate::old_names::OldNames;
use crate::reader::{MATCH_ALL, NOTES_AT_ONCE, blocking};
use crate::{Commit, Docket, Losses, Replica, Revision, Store, Stored, Unavailable};

/// A segment takes the first of these sizes, and on average the second more. See [`is_last`].
const LEAST_SEGMENT_BYTES: usize = 3 << 20;
const MEAN_EXTRA_BYTES: usize = 1 << 20;
const MOST_SEGMENT_BYTES: usize = 8 << 20;
/// A segment's rows are from one such period of the day, so that a quiet shard's leave memory too.
const SEGMENT_PERIOD_US: u64 = 600_000_000;
/// See [`copies_earlier_filters`].
const MOST_COPIED_BYTES: u64 = 2 << 10;
pub(super) const COMMITS_AT_ONCE: usize = 64;
/// An empty file in a shard's folder, which says that [`drop_misstated`] has run.
const RESTATED_FILE: &str = "restated.mark";
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);

pub(super) fn failed(error: io::Error) -> Unavailable {
    Unavailable(format!("the search index failed: {error}"))
}

/// What the search index adds to the disk without asking for room, since its traces are stored already.
#[derive(Default)]
pub struct SearchBytes {
    /// The rows that are in memory until they fill a segment.
    pub drafted: AtomicU64,
    /// All that has been written as segments since the start.
    pub written: AtomicU64,
}

impl SearchBytes {
    /// About what a pack's entry adds to a segment. A later revision's row repeats its trace's earlier filters.
    pub fn of(entry: &Entry) -> u64 {
        let is_later = matches!(entry.part, Part::Seal { base: 1.., .. });
        ROW_LEN as u64 + u64::from(entry.location.note.len) * (1 + u64::from(is_later))
    }
}

pub(crate) struct Index {
    pub bytes: Arc<SearchBytes>,
    pub(super) store: Arc<dyn Store>,
    /// The segments that the term index lacks, as of the indexer's last round.
    pub unindexed: AtomicUsize,
    dir: PathBuf,
    shards: Mutex<BTreeMap<u32, Arc<tokio::sync::Mutex<ShardIndex>>>>,
}

/// One shard's index as it was at one moment.
pub(super) struct View {
    /// In order of position.
    pub segments: Vec<Arc<Segment>>,
    pub draft: Arc<Draft>,
    /// The term index, which covers some of the segments.
    pub runs: Vec<Arc<Run>>,
    pub measured: Measurements,
    /// See [`Replica::horizon`].
    pub horizon: u64,
    pub losses: Losses,
    /// `None` while the shard has no rulings.
    pub docket: Option<Docket>,
    /// Only a question's view has any.
    pub parts: super::parts::Parts,
}

struct ShardIndex {
    shard: u32,
    dir: PathBuf,
    /// By the position that they follow. `None` until the folder has been read.
    segments: Option<BTreeMap<u64, Arc<Segment>>>,
    /// What follows the last segment.
    draft: Arc<Draft>,
    runs: Vec<Arc<Run>>,
    measured: Measurements,
    bytes: Arc<SearchBytes>,
    /// This shard's part of [`SearchBytes::drafted`].
    counted: u64,
    old_names: OldNames,
}

impl Drop for ShardIndex {
    fn drop(&mut self) {
        self.bytes.drafted.fetch_sub(self.counted, Relaxed);
    }
}

impl Index {
    pub fn new(store: Arc<dyn Store>, dir: &Path) -> Self {
        let (bytes, unindexed, shards) = <_>::default();
        Self { bytes, store, unindexed, dir: dir.to_owned(), shards }
    }

    fn shards(&self) -> MutexGuard<'_, BTreeMap<u32, Arc<tokio::sync::Mutex<ShardIndex>>>> {
        self.shards.lock().expect("no holder panics")
    }

    pub(crate) fn leads(&self, shard: u32) -> bool {
        self.store.replicas().iter().any(|replica| replica.shard == shard && replica.leads)
    }

    pub(super) fn dir_of(&self, shard: u32) -> PathBuf {
        self.dir.join(shard.to_string())
    }

    fn shard(&self, shard: u32) -> Arc<tokio::sync::Mutex<ShardIndex>> {
        let (dir, bytes, (segments, draft, runs, measured, counted, old_names)) =
            (self.dir_of(shard), self.bytes.clone(), <_>::default());
        let new =
            || Arc::new(ShardIndex { shard, dir, segments, draft, runs, measured, bytes, counted, old_names }.into());
        self.shards().entry(shard).or_insert_with(new).clone()
    }

    /// Indexes everything that the replica had applied when this was called.
    pub(super) async fn view(&self, shard: u32) -> Result<View, Unavailable> {
        let replica = self.store.replicas().into_iter().find(|replica| replica.shard == shard);
        let replica = replica.ok_or_else(|| Unavailable(format!("this node has no replica of shard {shard}")))?;
        let mut index = self.shard(shard).lock_owned().await;
        let store = self.store.clone();
        // In a task of its own, so that a search that gives up waiting does not stop the work halfway.
        let update = tokio::spawn(async move { index.update(&*store, replica).await });
        update.await.unwrap_or_else(|error| Err(Unavailable(error.to_string())))
    }

    /// Forgets a segment that could not be read, and any others whose files are gone. The next update makes them again.
    pub(super) async fn discard(&self, shard: u32, segment: &Arc<Segment>) {
        tracing::warn!(path = %segment.path.display(), "a search segment is damaged, and will be rebuilt");
        if let Some(segments) = &mut self.shard(shard).lock().await.segments {
            let mut all = segments.clone();
            let segment = segment.clone();
            *segments = blocking(move || {
                all.retain(|_, kept| !Arc::ptr_eq(kept, &segment) && kept.path.exists());
                all
            })
            .await;
        }
    }

    pub(super) async fn set_runs(&self, shard: u32, runs: Vec<Arc<Run>>) {
        self.shard(shard).lock().await.runs = runs;
    }

    pub(super) async fn set_measured(&self, shard: u32, measured: Measurements) {
        self.shard(shard).lock().await.measured = measured;
    }

    pub async fn follow(&self) {
        loop {
            let held: Vec<u32> = self.store.replicas().iter().map(|replica| replica.shard).collect();
            for (shard, result) in held.iter().zip(join_all(held.iter().map(|&shard| self.view(shard))).await) {
                if let Err(error) = result {
                    throttled!(warn, shard, %error, "the search index is behind");
                }
            }
            let moved: Vec<_> = self.shards().extract_if(.., |shard, _| !held.contains(shard)).collect();
            for (_, index) in moved {
                if let Err(error) = tokio::fs::remove_dir_all(&index.lock().await.dir).await {
                    throttled!(warn, %error, "the search index of a shard that moved away was not removed");
                }
            }
            tokio::time::sleep(FOLLOW_INTERVAL).await;
        }
    }
}

impl ShardIndex {
    async fn update(&mut self, store: &dyn Store, replica: Replica) -> Result<View, Unavailable> {
        let (Replica { oldest_position, horizon, .. }, losses) = (replica, store.losses(self.shard)?);
        let docket = Some(store.docket(self.shard)?).filter(|docket| docket.last_position() > 0);
        let mut segments = match self.segments.take() {
            Some(segments) => segments,
            None => {
                drop_misstated(store, self.shard, &self.dir).await?;
                let dir = self.dir.clone();
                let (mut segments, runs) =
                    blocking(move || io::Result::Ok((load(&dir)?, load_runs(&dir)?))).await.map_err(failed)?;
                // Two logs that share an entry share all before it, so the newest segment that fits vouches for the rest.
                while let Some(newest) = segments.last_entry() {
                    if fits(store, self.shard, newest.get(), oldest_position).await? {
                        break;
                    }
                    tracing::warn!(path = %newest.get().path.display(), "a search segment does not fit the log");
                    tokio::fs::remove_file(&newest.remove().path).await.map_err(failed)?;
                }
                let end = segments.values().last().map_or(0, |last| last.table.through);
                runs.iter()
                    .filter(|run| run.segments().iter().any(|&(_, through)| through > end))
                    .for_each(|run| run.retire());
                self.runs = runs.into_iter().filter(|run| !run.is_retired()).collect();
                self.draft = Draft::after(end).into();
                segments
            }
        };
        let result = self.extend(store, &mut segments, replica).await;
        let drafted = self.draft.file_size() as u64;
        self.bytes.drafted.fetch_add(drafted, Relaxed);
        self.bytes.drafted.fetch_sub(std::mem::replace(&mut self.counted, drafted), Relaxed);
        let (draft, runs, measured) = (self.draft.clone(), self.runs.clone(), self.measured.clone());
        let (all, parts) = (segments.values().cloned().collect(), <_>::default());
        let view = View { segments: all, draft, runs, measured, horizon, losses, docket, parts };
        self.segments = Some(segments);
        result.map(|()| view)
    }

    async fn extend(
        &mut self,
        store: &dyn Store,
        segments: &mut BTreeMap<u64, Arc<Segment>>,
        Replica { oldest_position, leads, .. }: Replica,
    ) -> Result<(), Unavailable> {
        while let Some(oldest) = segments.first_entry().filter(|oldest| oldest.get().table.through < oldest_position) {
            match tokio::fs::remove_file(&oldest.remove().path).await {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(failed(error)),
                _ => {}
            }
        }
        // A draft counts against the disk, so one that has mostly expired is made again from the rest.
        let expired = oldest_position.saturating_sub(1);
        if expired > self.draft.after.midpoint(self.draft.through) {
            self.draft = Draft::after(expired).into();
        }
        while let Some((after, through)) = first_hole(segments, self.draft.after, oldest_position) {
            let mut draft = Arc::new(Draft::after(after));
            if !fill(store, &self.old_names, self.shard, &mut draft, through).await? {
                return Err(Unavailable("the replica is behind its search index".into()));
            }
            segments.insert(after, self.write(draft, leads).await.map_err(failed)?);
        }
        while fill(store, &self.old_names, self.shard, &mut self.draft, u64::MAX).await? {
            segments.insert(self.draft.after, self.write(self.draft.clone(), leads).await.map_err(failed)?);
            self.draft = Draft::after(self.draft.through).into();
        }
        Ok(())
    }

    async fn write(&self, draft: Arc<Draft>, is_searched: bool) -> io::Result<Arc<Segment>> {
        let (dir, size) = (self.dir.clone(), draft.file_size() as u64);
        let segment = blocking(move || draft.write(&dir, is_searched)).await?;
        self.bytes.written.fetch_add(size, Relaxed);
        Ok(segment.into())
    }
}

/// Removes, once, what release 0.6.0 has indexed of earlier releases' traces. Some of it has their old classes and names.
async fn drop_misstated(store: &dyn Store, shard: u32, dir: &Path) -> Result<(), Unavailable> {
    let (mark, dir) = (dir.join(RESTATED_FILE), dir.to_owned());
    if tokio::fs::try_exists(&mark).await.map_err(failed)? {
        return Ok(());
    }
    let (segments, runs) = blocking(move || io::Result::Ok((load(&dir)?, load_runs(&dir)?))).await.map_err(failed)?;
    let mut end = 0;
    for segment in segments.values() {
        if !outdated::follows(store, shard, segment.table.after).await? {
            break;
        }
        end = segment.table.through;
    }
    // The runs go first, since they would pass for those of the new segments.
    runs.into_iter().filter(|run| run.segments().iter().any(|&(after, _)| after < end)).for_each(|run| run.retire());
    for (_, segment) in segments.range(..end) {
        tokio::fs::remove_file(&segment.path).await.map_err(failed)?;
    }
    // Without the mark, as on a full disk, the next start does this again.
    tokio::fs::write(mark, []).await.ok();
    Ok(())
}

/// Whether the segment was made from this replica's log, and not from a longer one that a restore has replaced.
async fn fits(
    store: &dyn Store,
    shard: u32,
    segment: &Arc<Segment>,
    oldest_position: u64,
) -> Result<bool, Unavailable> {
    let scanned = segment.clone();
    let last_row = blocking(move || {
        let mut last = None;
        scanned.scan(&Vec::new(), &mut Default::default(), |row, _| _ = last.get_or_insert(row)).map(|()| last)
    });
    let row = match last_row.await {
        Ok(Some(row)) => row,
        Err(error) if error.raw_os_error().is_some() => return Err(failed(error)),
        _ => return Ok(false),
    };
    let commit_at = async |position: u64| {
        let next = store.commits(shard, position.saturating_sub(1), 1).await?.pop();
        Ok::<_, Unavailable>(next.filter(|commit| commit.position == position))
    };
    let seals = commit_at(row.position).await?.map(|commit| commit.seals()).transpose()?.unwrap_or_default();
    let has_row = seals.iter().any(|(entry, revision)| (entry.trace, *revision) == (row.trace, row.revision));
    let through = segment.table.through;
    Ok((has_row || row.position < oldest_position)
        && (through < oldest_position || commit_at(through).await?.is_some()))
}

/// The folder's files of one kind, in order of name.
fn files(dir: &Path, wanted: &str) -> io::Result<Vec<PathBuf>> {
    fs::create_dir_all(dir)?;
    let mut paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == wanted));
    paths.sort();
    Ok(paths)
}

/// The runs in a folder. Files that are damaged or in another format are removed.
fn load_runs(dir: &Path) -> io::Result<Vec<Arc<Run>>> {
    let mut runs = Vec::new();
    for path in files(dir, run::EXTENSION)? {
        match Run::open(path.clone()) {
            Ok(run) => runs.push(run.into()),
            Err(_) => fs::remove_file(path)?,
        }
    }
    Ok(runs)
}

/// The segments in a folder. Files that are damaged, or in another format, or overlap an earlier one are removed.
fn load(dir: &Path) -> io::Result<BTreeMap<u64, Arc<Segment>>> {
    let (mut segments, mut covered) = (BTreeMap::new(), 0);
    for path in files(dir, EXTENSION)? {
        match Segment::open(path.clone()) {
            Ok(segment) if segment.table.after >= covered => {
                covered = segment.table.through;
                segments.insert(segment.table.after, Arc::new(segment));
            }
            _ => fs::remove_file(path)?,
        }
    }
    Ok(segments)
}

/// The first range of unexpired positions before `end` that no segment covers, as (after, through).
fn first_hole(segments: &BTreeMap<u64, Arc<Segment>>, end: u64, oldest_position: u64) -> Option<(u64, u64)> {
    let afters = [0].into_iter().chain(segments.values().map(|segment| segment.table.through));
    afters
        .zip(segments.keys().copied().chain([end]))
        .find(|&(after, through)| after < through && through >= oldest_position)
}

/// Adds commits to the draft. True once it is full, or has reached the end of its period or `through`, and false at the end of the commits.
async fn fill(
    store: &dyn Store,
    old_names: &OldNames,
    shard: u32,
    draft: &mut Arc<Draft>,
    through: u64,
) -> Result<bool, Unavailable> {
    loop {
        let commits = store.commits(shard, draft.through, COMMITS_AT_ONCE).await?;
        for commit in &commits {
            let (before, period) = (draft.size(), commit.committed_unix_us / SEGMENT_PERIOD_US);
            if commit.position <= through {
                if before == 0 {
                    Arc::make_mut(draft).period = period;
                } else if period != draft.period {
                    return Ok(true);
                }
                add(store, old_names, shard, commit, draft).await?;
            }
            if commit.position >= through {
                Arc::make_mut(draft).through = through;
                return Ok(true);
            } else if is_last(commit.position, before, draft.size()) {
                return Ok(true);
            }
        }
        // A short batch was the end when it was read. Waiting for an empty one could take all storm.
        if commits.len() < COMMITS_AT_ONCE {
            return Ok(false);
        }
    }
}

/// Whether a segment ends with the commit that took it from `before` to `after` bytes.
///
/// The commit decides, by a hash of its position, as in content-defined chunking. A replica that began at another commit
/// so comes to end its segments where the others do, and can then [share](super::share) their terms.
fn is_last(position: u64, before: usize, after: usize) -> bool {
    let is_chosen = xxh3_64(&position.to_le_bytes()) as usize % MEAN_EXTRA_BYTES < after - before;
    after >= MOST_SEGMENT_BYTES || after >= LEAST_SEGMENT_BYTES && is_chosen
}

/// Adds all of a commit or none of it.
async fn add(
    store: &dyn Store,
    old_names: &OldNames,
    shard: u32,
    commit: &Commit,
    draft: &mut Arc<Draft>,
) -> Result<(), Unavailable> {
    let seals = commit.seals()?;
    let has_more = |entry: &Entry| entry.part != Part::Seal { base: 0, chunks: 0 };
    let compound: Vec<_> = seals.iter().filter(|(entry, _)| has_more(entry)).map(|(entry, _)| entry.trace).collect();
    let histories = if compound.is_empty() { Vec::new() } else { store.revisions(shard, &compound).await };
    let mut histories = histories.into_iter();

    let (mut rows, mut wanted) = (Vec::with_capacity(seals.len()), Vec::new());
    let restated = Restated::of(store, shard, commit, &seals).await?;
    for ((entry, revision), Restated { mut outline, filter, seal_filter }) in seals.into_iter().zip(restated) {
        let lineage = match has_more(&entry).then(|| histories.next()).flatten().transpose()? {
            Some(history) => {
                outdated::rename(&mut outline, (store, old_names), shard, history.get(..revision as usize)).await?;
                Lineage::of(commit, revision, &history)
            }
            None => Lineage::of_lone_seal(commit),
        };
        let row = Row {
            trace: entry.trace,
            position: commit.position,
            revision,
            oldest_position: lineage.oldest_position,
            // An earlier seal's filter has the terms of a cause and of gaps that may have changed since.
            has_exact_filters: revision == 1,
            outline: outline.as_stored(lineage.first_commit_unix_us, commit.committed_unix_us),
            sealer: entry.attempt.sealer,
            cohort: entry.filing.cohort,
        };
        wanted.extend(lineage.entries.iter().flatten().map(|&entry| (rows.len(), entry)));
        let others = seal_filter.into_iter().chain(lineage.entries.is_none().then_some(MATCH_ALL));
        rows.push((row, filter, Vec::from_iter(others)));
    }
    let read = async |(place, entry): (usize, Stored)| (place, entry.filter(store, shard).await);
    let found: Vec<_> = stream::iter(wanted).map(read).buffered(NOTES_AT_ONCE).collect().await;
    found.into_iter().for_each(|(place, filter)| rows[place].2.push(filter));

    let draft = Arc::make_mut(draft);
    for (mut row, filter, others) in rows {
        row.has_exact_filters &= !others.contains(&MATCH_ALL);
        draft.add(row, others.iter().map(|filter| &filter[..]).chain([filter]));
    }
    draft.through = commit.position;
    Ok(())
}

/// What a revision's row needs to know of the rest of its trace.
struct Lineage {
    first_commit_unix_us: u64,
    oldest_position: u64,
    /// The entries whose filters the row has beside its seal's. With `None` it passes every term, and a search then
    /// reads the filters from the trace's own entries.
    entries: Option<Vec<Stored>>,
}

impl Lineage {
    fn of_lone_seal(commit: &Commit) -> Self {
        let (first_commit_unix_us, oldest_position) = (commit.committed_unix_us, commit.position);
        Self { first_commit_unix_us, oldest_position, entries: Some(Vec::new()) }
    }

    fn of(commit: &Commit, revision: u32, history: &[Revision]) -> Self {
        // Otherwise the trace's start has moved to the bucket, or it has expired and may have been stored again.
        let Some(first) = history.first().filter(|first| first.seal.position <= commit.position) else {
            return Self { oldest_position: 0, entries: None, ..Self::of_lone_seal(commit) };
        };
        let revisions = history.get(..revision as usize);
        let entries = revisions.unwrap_or(history).iter().flat_map(Revision::entries);
        let copied = revisions.filter(|revisions| copies_earlier_filters(revisions));
        Self {
            first_commit_unix_us: first.committed_unix_us,
            oldest_position: entries.map(|entry| entry.position).fold(commit.position, u64::min),
            entries: copied.map(|revisions| Revision::entries_before_last(revisions).collect()),
        }
    }
}

/// Whether the last revision's row has the filters of the earlier ones. The second revision's always has. A later one's
/// has only if they are little more than its own, so that the index grows with the new spans and not with the old ones.
fn copies_earlier_filters(revisions: &[Revision]) -> bool {
    let bytes = |revision: &Revision| revision.entries().map(|entry| u64::from(entry.location.note.len)).sum::<u64>();
    match revisions {
        [earlier @ .., own] if earlier.len() > 1 => {
            earlier.iter().map(bytes).sum::<u64>() <= bytes(own) + MOST_COPIED_BYTES
        }
        _ => true,
    }
}

impl Commit {
    /// The seals that became revisions here, each with its revision's number.
    pub(crate) fn seals(&self) -> Result<Vec<(Entry, u32)>, Unavailable> {
        if self.decree.is_some() {
            return Ok(Vec::new());
        }
        let directory = Directory::parse(&self.head)?;
        let seal = |&place: &u32| match directory.entries.get(place as usize) {
            Some(&entry @ Entry { part: Part::Seal { base, .. }, .. }) => Ok((entry, base + 1)),
            _ => Err(Unavailable(format!("entry {place} of commit {} is not a seal", self.position))),
        };
        self.sealed.iter().map(seal).collect()
    }
}

#[test]
fn replicas_that_begin_at_different_commits_come_to_end_their_segments_alike() {
    let ends = |first: u64| {
        let mut size = 0;
        let is_end = |&position: &u64| {
            let (before, after) = (size, size + 2000 + position as usize * 7919 % 60_000);
            size = if is_last(position, before, after) { 0 } else { after };
            size == 0
        };
        (first..20_000).filter(is_end).skip_while(|&end| end < 10_000).collect::<Vec<_>>()
    };
    assert!((65..90).contains(&ends(1).len()), "segments take about 4 MiB");
    (2..200).for_each(|first| assert_eq!(ends(first), ends(1)));
}
