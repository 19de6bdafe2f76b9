//! A shard's index: from a revision or a chunk to its place in the log, and from a trace to its refusals. It
//! also keeps the shard's [decrees].
//!
//! It is an LSM tree with no journal of its own. The log is its journal, and an index that is damaged is deleted and
//! built again from the log.

use std::collections::BTreeSet;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use backtrail_api::{Docket, Entered};
use backtrail_archive::Marks;
use backtrail_model::TraceId;
use foldhash::HashMap;
use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Leveled, Verdict};
use lsm_tree::config::PinningPolicy;
use lsm_tree::{AbstractTree, AnyTree, Cache, Guard, SeqNo, SequenceNumberCounter, Slice};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::decrees::{self, Decrees};
use super::recent::{Recent, Unsaved};
use crate::fleet::Filed;
use crate::raft::LogId;
use crate::replica::bucket::Moves;
use crate::shard::{Catalog, Horizon, Key, Placed, is_forgotten};

/// Longer than every trace's key, and after them all. Only the keys of decrees follow, which begin with it.
pub(super) const PROGRESS_KEY: &[u8] = &[0xff; 37];

/// What the tree holds for certain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Every entry below this position is indexed.
    pub next: u64,
    pub forwarded: u64,
    pub horizon: Horizon,
    /// The entry before `next`, which ties the index to its log. Versions before 0.5.0 wrote none.
    pub last: Option<LogId>,
    /// The position of the newest pack that was lost before it was indexed, or zero.
    pub lost: u64,
    /// It may lack the expired traces up to this position, unless it is zero.
    pub skipped_to: u64,
}

type FirstRevisions = Vec<(TraceId, Placed)>;

/// The keys that one save writes.
pub struct Saving {
    placed: Arc<HashMap<Key, Placed>>,
    refusals: Arc<HashMap<TraceId, (u64, Filed)>>,
    decrees: Arc<HashMap<u64, Arc<Entered>>>,
    void: BTreeSet<u64>,
    moves: Moves,
    marks: Arc<Marks>,
}

pub struct Index {
    dir: PathBuf,
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    forget: Forget,
    placed: Recent,
    /// Each with the position of its entry. The key in the tree is the trace's ID alone.
    refusals: Unsaved<TraceId, (u64, Filed)>,
    /// No refusal has this position or a later one.
    refusals_end: AtomicU64,
    decrees: Unsaved<u64, Arc<Entered>>,
    pub docket: Docket,
    /// The docket reads from it for as long as the index is open.
    _archive: Arc<Decrees>,
    /// The positions of the packs that count as never written. They are saved after the [`Progress`].
    void: RwLock<BTreeSet<u64>>,
    /// These two are saved last.
    pub moves: RwLock<Moves>,
    pub marks: RwLock<Arc<Marks>>,
}

impl Index {
    pub fn open(dir: &Path, cache: Arc<Cache>) -> io::Result<(Self, Progress)> {
        check_manifest(dir)?;
        check_tables(dir)?;
        let (sequence, forget) = (SequenceNumberCounter::default(), Forget::default());
        let config = lsm_tree::Config::new(dir, sequence.clone(), SequenceNumberCounter::default());
        let config = config.use_cache(cache).with_compaction_filter_factory(Some(Arc::new(forget.clone())));
        // Deep levels outgrow the cache, so a lookup there reads one page of a filter and not all of it.
        let paged = || PinningPolicy::new([false, false, true]);
        let config = config.filter_block_partitioning_policy(paged()).index_block_partitioning_policy(paged());
        let tree = config.open().map_err(damage)?;
        sequence.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        let archive = Arc::new(Decrees(tree.clone()));
        let docket = Docket::on(Arc::<Decrees>::downgrade(&archive), archive.last_position()?);
        let (progress, void, refusals_end, moves, marks): (Progress, BTreeSet<u64>, Option<u64>, Moves, Marks) =
            decode(tree.get(PROGRESS_KEY, SeqNo::MAX).map(|found| found.map(padded)))?.unwrap_or_default();
        Ok((
            Self {
                dir: dir.into(),
                tree,
                sequence,
                forget,
                placed: Recent::from(progress.next),
                refusals_end: refusals_end.unwrap_or(progress.next).into(),
                refusals: Unsaved::new(),
                decrees: Unsaved::new(),
                docket,
                _archive: archive,
                void: void.into(),
                moves: moves.into(),
                marks: Arc::new(marks).into(),
            },
            progress,
        ))
    }

    pub fn insert(&self, placed: impl IntoIterator<Item = (Key, Placed)>) {
        self.placed.unsaved.insert(placed);
    }

    pub fn insert_refusals(&self, position: u64, filed: impl IntoIterator<Item = (TraceId, Filed)>) {
        self.refusals_end.fetch_max(position + 1, Relaxed);
        self.refusals.insert(filed.into_iter().map(|(trace, filed)| (trace, (position, filed))));
    }

    pub fn insert_decree(&self, entered: Arc<Entered>) {
        self.docket.enter(&entered);
        self.decrees.insert([(entered.position, entered)]);
    }

    pub fn make_void(&self, position: u64) {
        self.void.write().insert(position);
    }

    pub fn is_void(&self, position: u64) -> bool {
        self.void.read().contains(&position)
    }

    /// The void positions after this one.
    pub fn void_after(&self, position: u64) -> BTreeSet<u64> {
        self.void.read().range(position.saturating_add(1)..).copied().collect()
    }

    /// Whether the key was written after this position, and is void.
    pub fn has_voided(&self, key: Key, after: u64) -> io::Result<bool> {
        if self.void.read().is_empty() {
            return Ok(false);
        }
        Ok(self.get_even_if_void(key, after)?.is_some_and(|it| it.stored.position > after) && self.get(key)?.is_none())
    }

    fn get_even_if_void(&self, key: Key, since: u64) -> io::Result<Option<Placed>> {
        let saved = || decode(self.tree.get(encode_key(key), SeqNo::MAX).map(|found| found.map(padded)));
        self.placed.get(key, since, saved)
    }

    /// Those that have not expired.
    pub fn refusals(&self, trace: TraceId, horizon: Horizon) -> io::Result<Option<Filed>> {
        if self.refusals_end.load(Relaxed) <= horizon.position {
            return Ok(None);
        }
        let saved = || decode(self.tree.get(trace.0, SeqNo::MAX));
        let found = self.refusals.get(&trace).map_or_else(saved, |unsaved| Ok(Some(unsaved)))?;
        Ok(found.filter(|(position, _)| *position > horizon.position).map(|(_, filed)| filed))
    }

    /// The first revisions among so many saved keys from this trace on, and the trace at which to go on. The page from the
    /// start has every unsaved one too.
    pub fn first_revisions(&self, from: Option<TraceId>, keys: usize) -> io::Result<(FirstRevisions, Option<TraceId>)> {
        let mut found = Vec::new();
        if from.is_none() {
            self.placed.unsaved.for_each(|key, placed| {
                found.extend(if let Key::Revision(trace, 1) = key { Some((*trace, *placed)) } else { None });
            });
        }
        for (item, count) in self.tree.range(&from.unwrap_or_default().0[..]..PROGRESS_KEY, SeqNo::MAX, None).zip(0..) {
            let (key, value) = item.into_inner().map_err(damage)?;
            let Some(trace) = key.first_chunk().copied().map(TraceId) else { continue };
            if count >= keys && Some(trace) != from {
                return Ok((found, Some(trace)));
            }
            if key == encode_key(Key::Revision(trace, 1)) {
                found.extend(decode(Ok(Some(padded(value))))?.map(|placed| (trace, placed)));
            }
        }
        Ok((found, None))
    }

    pub fn unsaved_keys(&self) -> usize {
        self.placed.unsaved.len() + self.refusals.len() + self.decrees.len()
    }

    /// Sets aside the keys that are in memory now. Later ones wait for the next save.
    pub fn begin_save(&self) -> Saving {
        Saving {
            placed: self.placed.unsaved.begin_save(),
            refusals: self.refusals.begin_save(),
            decrees: self.decrees.begin_save(),
            void: self.void.read().clone(),
            moves: self.moves.read().clone(),
            marks: self.marks.read().clone(),
        }
    }

    /// Writes the keys, which are those of the entries up to `progress`, and merges tables. Merging drops the keys that
    /// the horizon lets go.
    pub fn save(&self, saving: Saving, progress: Progress) -> io::Result<()> {
        self.write(saving, progress).inspect_err(|_| _ = self.remove_unfinished_tables())
    }

    /// The engine leaves the files of a failed write until it is opened again. Tables are numbered in order.
    fn remove_unfinished_tables(&self) -> io::Result<()> {
        let newest = self.tree.current_version().iter_tables().map(lsm_tree::Table::id).max();
        for file in std::fs::read_dir(self.dir.join("tables"))? {
            let file = file?;
            if file.file_name().to_str().and_then(|name| name.parse().ok()) > newest {
                super::remove(&file.path())?;
            }
        }
        Ok(())
    }

    fn write(&self, saving: Saving, progress: Progress) -> io::Result<()> {
        let Saving { placed, refusals, decrees, void, moves, marks } = saving;
        self.forget.advance(progress.horizon);
        let mut value = [0; 144];
        let keys = placed.iter().map(|(key, placed)| {
            (encode_key(*key), Slice::from(&*postcard::to_slice(placed, &mut value).expect("the longest value fits")))
        });
        let refusals = refusals.iter().map(|(trace, filed)| (trace.0[..].into(), crate::encode(filed).into()));
        let (last_decree, decrees) = (decrees.keys().max(), decrees::items(decrees.values().map(Arc::as_ref)));
        let last = (
            PROGRESS_KEY.into(),
            crate::encode(&(progress, void, Some(self.refusals_end.load(Relaxed)), moves, marks)).into(),
        );
        let mut sorted: Vec<(Slice, Slice)> = keys.chain(refusals).chain([last]).chain(decrees).collect();
        sorted.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        let mut table = self.tree.ingestion().map_err(damage)?;
        for (key, value) in sorted {
            table.write(key, value).map_err(damage)?;
        }
        table.finish().map_err(damage)?;
        self.placed.end_save(placed, progress.next);
        self.refusals.end_save();
        self.decrees.end_save();
        last_decree.into_iter().for_each(|&position| self.docket.note_archived(position));

        let strategy = Arc::new(Leveled::default().with_l0_threshold(8).with_table_target_size(8 << 20));
        loop {
            let version = self.tree.current_version().id();
            self.tree.compact(strategy.clone(), self.sequence.get()).map_err(damage)?;
            if self.tree.current_version().id() == version {
                return Ok(());
            }
        }
    }
}

impl Catalog for Index {
    type Error = io::Error;

    fn get(&self, key: Key) -> io::Result<Option<Placed>> {
        self.get_since(key, 0)
    }

    /// A seal is void with any of its chunks.
    fn get_since(&self, key: Key, position: u64) -> io::Result<Option<Placed>> {
        let found = self.get_even_if_void(key, position)?;
        let Some(placed) = found.filter(|_| !self.void.read().is_empty()) else { return Ok(found) };
        let (Key::Revision(trace, _) | Key::Chunk(trace, ..)) = key;
        for number in 0..placed.chunks {
            let chunk = self.get_even_if_void(Key::Chunk(trace, placed.attempt, number), 0)?;
            if chunk.is_some_and(|chunk| self.is_void(chunk.stored.position)) {
                return Ok(None);
            }
        }
        Ok(found.filter(|_| !self.is_void(placed.stored.position)))
    }
}

/// Whatever is not the disk's own complaint, such as being full, is [`io::ErrorKind::InvalidData`].
fn damage(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) if error.raw_os_error().is_some() => error,
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

/// Whether the error says that the index's files are damaged, and not that the process lacks something to read them with.
pub fn is_damage(error: &io::Error) -> bool {
    error.raw_os_error().is_none() || error.kind() == io::ErrorKind::NotFound || super::is_device_error(error)
}

/// Older versions wrote fewer fields. Zeros after their value are the defaults, and are otherwise unread.
fn padded(value: Slice) -> Slice {
    [&value[..], &[0; 12]].concat().into()
}

pub(super) fn decode<T: serde::de::DeserializeOwned>(found: lsm_tree::Result<Option<Slice>>) -> io::Result<Option<T>> {
    found.map_err(damage)?.map(|value| postcard::from_bytes(&value)).transpose().map_err(io::Error::other)
}

/// A key is the trace's ID and a number, and for a chunk its attempt too.
fn encode_key(key: Key) -> Slice {
    let (Key::Revision(trace, number) | Key::Chunk(trace, _, number)) = key;
    let mut bytes = [0; 36];
    bytes[..16].copy_from_slice(&trace.0);
    bytes[16..20].copy_from_slice(&number.to_be_bytes());
    let Key::Chunk(_, attempt, _) = key else { return bytes[..20].into() };
    bytes[20..].copy_from_slice([attempt.sealer, attempt.ticket.0].map(u64::to_be_bytes).as_flattened());
    bytes[..].into()
}

/// The engine checks every block that it reads, but not its list of tables, where a flipped bit could hide one.
fn check_manifest(dir: &Path) -> io::Result<()> {
    if !dir.exists() {
        return Ok(());
    }
    let current = std::fs::read(dir.join("current"))?;
    let damaged = || io::Error::other("the list of tables is damaged");
    let (version, rest) = current.split_first_chunk().ok_or_else(damaged)?;
    let manifest = std::fs::read(dir.join(format!("v{}", u64::from_le_bytes(*version))))?;
    if rest.starts_with(&xxh3_128(&manifest).to_le_bytes()) { Ok(()) } else { Err(damaged()) }
}

/// The library reserves memory for a table's list of sections before it checks the list. A damaged count could so abort the
/// process at every start. A file with no trailer is left to the library, which deletes one that a crash has cut short.
fn check_tables(dir: &Path) -> io::Result<()> {
    /// A magic number and two format bytes, and then the list's checksum, its place and its length.
    const TRAILER: usize = 6 + 16 + 8 + 8;
    const MOST_LIST_BYTES: u64 = 4096;
    for table in std::fs::read_dir(dir.join("tables")).into_iter().flatten() {
        let mut file = std::fs::File::open(table?.path())?;
        let (start, mut tail) = (file.metadata()?.len().saturating_sub(MOST_LIST_BYTES), Vec::new());
        file.seek(SeekFrom::Start(start))?;
        file.read_to_end(&mut tail)?;
        let Some((before, trailer)) = tail.split_last_chunk::<TRAILER>().filter(|(_, it)| it.starts_with(b"SFA!"))
        else {
            continue;
        };
        let place = u64::from_le_bytes(trailer[22..30].try_into().expect("it has eight bytes"));
        let list = place.checked_sub(start).and_then(|offset| before.get(offset as usize..));
        if list.is_none_or(|list| xxh3_128(list).to_le_bytes() != trailer[6..22]) {
            return Err(io::Error::other("a table's list of sections is damaged"));
        }
    }
    Ok(())
}

/// Drops the keys that a horizon forgets.
#[derive(Clone, Default)]
struct Forget(Arc<std::sync::Mutex<Horizons>>);

#[derive(Clone, Copy, Default)]
struct Horizons {
    latest: Horizon,
    /// That of the save before. Decrees go by it, since a read that is under way may not have seen the latest.
    former: Horizon,
}

impl Forget {
    fn advance(&self, latest: Horizon) {
        let mut horizons = self.0.lock().expect("no holder panics");
        *horizons = Horizons { latest, former: horizons.latest };
    }
}

impl Factory for Forget {
    fn name(&self) -> &str {
        "forget"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(*self.0.lock().expect("no holder panics"))
    }
}

impl CompactionFilter for Horizons {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let (Horizons { latest, former }, value) = (*self, item.value()?);
        let is_decree = item.key().len() > PROGRESS_KEY.len();
        let horizon = if is_decree { former } else { latest };
        // The value of a refusal or a decree begins with its position.
        let is_old = if item.key().len() == size_of::<TraceId>() || is_decree {
            postcard::take_from_bytes::<u64>(&value).is_ok_and(|(position, _)| position <= horizon.position)
        } else {
            // That of a `Placed` begins with its date and its position.
            item.key() != &PROGRESS_KEY
                && postcard::from_bytes(&value)
                    .is_ok_and(|(unix_us, position)| is_forgotten(unix_us, position, horizon))
        };
        Ok(if is_old { Verdict::Destroy } else { Verdict::Keep })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use backtrail_model::Doubt;
    use backtrail_model::ruling::{Change, Cohort, Decree, Ruling};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::shard::MemoryCatalog;

    fn open(dir: &Path) -> io::Result<(Index, Progress)> {
        Index::open(dir, Cache::with_capacity_bytes(1 << 20).into())
    }

    pub fn placed(unix_us: u64) -> Placed {
        let stored = backtrail_api::Stored { position: unix_us, location: Default::default() };
        Placed { unix_us, stored, attempt: Default::default(), chunks: 0, complete: true, filing: <_>::default() }
    }

    /// Saves and reopens the index `rounds` times, overwriting some keys in each.
    fn fill(dir: &Path, rounds: u64, horizon: Horizon) -> MemoryCatalog {
        let (mut model, mut random) = (MemoryCatalog::new(), StdRng::seed_from_u64(1));
        for round in 0..rounds {
            let (index, progress) = open(dir).unwrap();
            assert_eq!(progress.next, round);
            let new: Vec<_> =
                (0..50).map(|_| (Key::Revision(random.random_range(0..400).into(), 1), placed(round))).collect();
            model.extend(new.clone());
            index.insert(new);
            index.save(index.begin_save(), Progress { next: round + 1, horizon, ..Progress::default() }).unwrap();
        }
        model
    }

    #[test]
    fn the_newest_value_survives_merges_and_restarts_and_old_keys_are_forgotten() {
        // A key goes only if it is both old and expired.
        for (position, forget_before_us) in [(20, 5), (4, 20)] {
            let dir = tempfile::tempdir().unwrap();
            let model = fill(&dir.path().join("index"), 30, Horizon { position, forget_before_us });
            let (index, _) = open(&dir.path().join("index")).unwrap();
            for (key, placed) in model {
                assert_eq!(index.get(key).unwrap(), Some(placed).filter(|placed| placed.unix_us >= 5));
            }
        }
    }

    #[test]
    fn pages_give_every_first_revision_whether_saved_or_not() {
        let dir = tempfile::tempdir().unwrap();
        let mut model = fill(&dir.path().join("index"), 3, Horizon::default());
        let (index, _) = open(&dir.path().join("index")).unwrap();
        index.insert([1, 2].map(|number| (Key::Revision(1000.into(), number), placed(7))));
        model.insert(Key::Revision(1000.into(), 1), placed(7));
        let (mut from, mut found) = (None, MemoryCatalog::new());
        loop {
            let page;
            (page, from) = index.first_revisions(from, 10).unwrap();
            found.extend(page.into_iter().map(|(trace, placed)| (Key::Revision(trace, 1), placed)));
            if from.is_none() {
                break assert_eq!(found, model);
            }
        }
    }

    #[test]
    fn refusals_survive_merges_and_restarts_until_they_expire() {
        let (dir, horizon) = (tempfile::tempdir().unwrap(), Horizon { position: 4, forget_before_us: 0 });
        let dir = dir.path().join("index");
        for position in 1..30 {
            let (index, _) = open(&dir).unwrap();
            index.insert([(Key::Revision(5.into(), 1), placed(position))]);
            index.insert_refusals(position, [(u128::from(position).into(), Filed::default())]);
            index.save(index.begin_save(), Progress { horizon, ..Progress::default() }).unwrap();
        }
        let (index, _) = open(&dir).unwrap();
        let has =
            |trace: u128, position| index.refusals(trace.into(), Horizon { position, ..horizon }).unwrap().is_some();
        assert_eq!([has(4, 0), has(5, 4), has(5, 5)], [false, true, false]);
    }

    /// It doubts a host of its own in two runs, the second of which is the next decree's first.
    fn decree(position: u64) -> Entered {
        let change = Change::Add { host: position.to_string().into(), cause: Doubt::Unreachable, detail: "".into() };
        let batches = position * 256..=position * 256 + 256;
        let rulings = vec![Ruling { sealer: 1, batches, silent: None, except: Vec::new(), change }];
        let decree = Decree { serial: position, rulings, ..Decree::default() };
        Entered { position, committed_unix_us: 0, after: 0, decree }
    }

    #[test]
    fn saved_decrees_leave_memory_and_are_read_back_until_they_expire() {
        let (dir, horizon) = (tempfile::tempdir().unwrap(), Horizon { position: 4, forget_before_us: 0 });
        let dir = dir.path().join("index");
        let doubts = |index: &Index, run: u64| {
            index.docket.case(TraceId::default(), 1, Cohort::of(run * 256, &[]), 0).unwrap().gone().len()
        };
        let (index, _) = open(&dir).unwrap();
        for position in 1..30 {
            index.insert_decree(decree(position).into());
            assert_eq!(index.docket.rulings_held(), 2);
            index.save(index.begin_save(), Progress { horizon, ..Progress::default() }).unwrap();
        }
        assert_eq!(doubts(&index, 30), 1);
        index.insert_decree(decree(30).into());
        assert_eq!(doubts(&index, 30), 2, "one is saved, and one is not");
        index.save(index.begin_save(), Progress { horizon, ..Progress::default() }).unwrap();
        assert_eq!(doubts(&index, 30), 2);
        drop(index);

        let (index, _) = open(&dir).unwrap();
        assert_eq!((index.docket.rulings_held(), index.docket.last_position()), (0, 30));
        assert_eq!([4, 5, 6, 30, 31, 32].map(|run| doubts(&index, run)), [0, 1, 2, 2, 1, 0]);
        assert_eq!([5, 31].map(|position| index.docket.has(&decree(position).decree).unwrap()), [true, false]);
    }

    #[test]
    fn a_save_that_fails_leaves_no_file_and_loses_no_key() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, key) = (dir.path().join("index"), Key::Revision(1000.into(), 1));
        fill(&dir, 2, Horizon::default());
        let (index, progress) = open(&dir).unwrap();
        let tables = || std::fs::read_dir(dir.join("tables")).unwrap().count();
        let (before, next_manifest) = (tables(), dir.join(format!("v{}", index.tree.current_version().id() + 1)));
        std::fs::create_dir(&next_manifest).unwrap();
        index.insert([(key, placed(7))]);
        (0..3).for_each(|_| _ = index.save(index.begin_save(), progress).unwrap_err());
        assert_eq!(tables(), before);
        std::fs::remove_dir(&next_manifest).unwrap();
        index.save(index.begin_save(), progress).unwrap();
        drop(index);
        assert_eq!(open(&dir).unwrap().0.get(key).unwrap(), Some(placed(7)));
    }

    #[test]
    fn a_flipped_bit_in_any_file_gives_an_error_or_the_right_answer() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, mut random) = (dir.path().join("index"), StdRng::seed_from_u64(2));
        let model = fill(&dir, 2, Horizon::default());
        drop(open(&dir).unwrap());
        let files = [&dir, &dir.join("tables")].map(|dir| std::fs::read_dir(dir).unwrap());
        let files = files.into_iter().flatten().map(|file| file.unwrap().path()).filter(|path| path.is_file());
        for (whole, file) in files.map(|file| (std::fs::read(&file).unwrap(), file)).collect::<Vec<_>>() {
            for place in (0..whole.len()).step_by(5) {
                let mut bytes = whole.clone();
                bytes[place] ^= 1 << random.random_range(0..8);
                std::fs::write(&file, bytes).unwrap();
                let Ok((index, progress)) = open(&dir) else { continue };
                assert_eq!(progress.next, 2, "{file:?} at {place}");
                for (key, placed) in &model {
                    assert!(index.get(*key).map_or(true, |found| found == Some(*placed)), "{file:?} at {place}");
                }
            }
            std::fs::write(&file, whole).unwrap();
        }
    }
}
