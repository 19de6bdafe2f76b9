//! Where a docket keeps its rulings: the newest in memory, and the rest in an [`Archive`] behind a cache.
//!
//! So its memory does not grow with the number of rulings that have yet to expire.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard, Weak};
use std::{fmt, io};

use backtrail_model::ruling::{Decree, HostSum, Ruling};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::Entered;

const BATCHES_A_RUN: u64 = 256;
const CACHE_BYTES: u64 = 16 << 20;
/// The cache has room for so many runs of any size, or a search would read a large one again for each trace.
const LEAST_RUNS_CACHED: u64 = 16;
/// What a filed ruling takes in memory with its texts, apart from its exceptions.
const RULING_BYTES: usize = 320;

/// Consecutive batches of one sealer. A ruling is filed under each run that it touches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Run {
    pub sealer: u64,
    pub number: u64,
}

impl Run {
    pub(super) fn of(sealer: u64, batch: u64) -> Self {
        Self { sealer, number: batch / BATCHES_A_RUN }
    }

    pub fn touched_by(&Ruling { sealer, ref batches, .. }: &Ruling) -> impl Iterator<Item = Self> + use<> {
        (batches.start() / BATCHES_A_RUN..=batches.end() / BATCHES_A_RUN).map(move |number| Self { sealer, number })
    }
}

/// A ruling, with its decree's position and date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filed {
    pub position: u64,
    pub committed_unix_us: u64,
    pub ruling: Arc<Ruling>,
}

/// The decrees that are on disk.
pub trait Archive: Send + Sync {
    /// The run's rulings up to this position, in order.
    fn rulings(&self, run: Run, through: u64) -> io::Result<Vec<Filed>>;

    fn has(&self, decree: &Decree) -> io::Result<bool>;
}

/// Some of a run's rulings, in order of position. An overload makes thousands, and few of them name any one seal.
#[derive(Clone, Default)]
struct Rulings {
    all: Vec<Filed>,
    /// Each one's place, after the silent hosts that it asks of a seal.
    by_silent: BTreeSet<(Option<u64>, usize)>,
}

impl Rulings {
    fn push(&mut self, filed: Filed) {
        self.by_silent.insert((filed.ruling.silent.map(|silent| silent.0), self.all.len()));
        self.all.push(filed);
    }

    fn after(&self, position: u64, silent: HostSum) -> impl Iterator<Item = &Filed> {
        let first = self.all.partition_point(|filed| filed.position < position);
        let asking = |silent| self.by_silent.range((silent, first)..(silent, usize::MAX)).map(|&(_, place)| place);
        let mut places: Vec<_> = asking(None).chain(asking(Some(silent.0))).collect();
        places.sort_unstable();
        places.into_iter().map(|place| &self.all[place])
    }
}

impl FromIterator<Filed> for Rulings {
    fn from_iter<I: IntoIterator<Item = Filed>>(all: I) -> Self {
        let mut rulings = Self::default();
        all.into_iter().for_each(|filed| rulings.push(filed));
        rulings
    }
}

/// The rulings of one run.
pub(super) struct File {
    /// They stand for all the rulings up to this position.
    moved: Option<(Option<Arc<Rulings>>, u64)>,
    archived: Option<Arc<Rulings>>,
    newest: Option<Arc<Rulings>>,
}

impl File {
    /// In order, those that may name a seal at this position with these silent hosts.
    pub(super) fn after(&self, position: u64, silent: HostSum) -> impl Iterator<Item = &Filed> {
        let moved = self.moved.iter().flat_map(|(moved, _)| moved).flat_map(move |it| it.after(position, silent));
        let position = self.moved.as_ref().map_or(position, |(_, through)| position.max(through + 1));
        moved.chain(self.archived.iter().chain(&self.newest).flat_map(move |part| part.after(position, silent)))
    }
}

/// The decrees of one shard. Clones share them. The default has no archive, and keeps all in memory.
#[derive(Clone, Default)]
pub struct Docket(Arc<Shared>);

#[derive(Default)]
struct Shared {
    newest: RwLock<Newest>,
    archived: Option<Archived>,
    /// See [`Docket::set_moved`].
    moved: RwLock<Option<(Docket, u64)>>,
}

/// The decrees that are not archived.
#[derive(Default)]
struct Newest {
    by_run: BTreeMap<Run, Arc<Rulings>>,
    /// Each one's position, by its author and serial number.
    names: BTreeMap<(u64, u64), u64>,
    last_position: u64,
    archived_through: u64,
}

struct Archived {
    /// A search must not keep open the files of an index that is being rebuilt.
    archive: Weak<dyn Archive>,
    /// By a run, and the position up to which it was read.
    cache: Cache<(Run, u64), Arc<Rulings>, Bytes>,
}

#[derive(Clone)]
struct Bytes;

impl Weighter<(Run, u64), Arc<Rulings>> for Bytes {
    fn weight(&self, _: &(Run, u64), rulings: &Arc<Rulings>) -> u64 {
        let each = rulings.all.iter().map(|filed| RULING_BYTES + size_of_val(&filed.ruling.except[..]));
        ((RULING_BYTES + each.sum::<usize>()) as u64).min(CACHE_BYTES / LEAST_RUNS_CACHED)
    }
}

impl Archived {
    fn open(&self) -> io::Result<Arc<dyn Archive>> {
        self.archive.upgrade().ok_or_else(|| io::Error::other("the index has been closed"))
    }
}

impl fmt::Debug for Docket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the decrees up to {}", self.last_position())
    }
}

impl Docket {
    /// `last_position` is that of the archive's newest decree.
    pub fn on(archive: Weak<dyn Archive>, last_position: u64) -> Self {
        // With so few items expected, the cache is not split into smaller ones.
        let cache = Cache::with_weighter(32, CACHE_BYTES, Bytes);
        let newest = Newest { last_position, archived_through: last_position, ..Newest::default() };
        Self(
            Shared { newest: newest.into(), archived: Some(Archived { archive, cache }), moved: <_>::default() }.into(),
        )
    }

    fn read(&self) -> RwLockReadGuard<'_, Newest> {
        self.0.newest.read().expect("no holder panics")
    }

    fn write(&self) -> RwLockWriteGuard<'_, Newest> {
        self.0.newest.write().expect("no holder panics")
    }

    /// Decrees come in order of position, and a replay may bring some again.
    pub fn enter(&self, &Entered { position, committed_unix_us, ref decree, .. }: &Entered) {
        let newest = &mut *self.write();
        if position <= newest.last_position {
            return;
        }
        newest.last_position = position;
        newest.names.insert((decree.author, decree.serial), position);
        for ruling in &decree.rulings {
            let filed = Filed { position, committed_unix_us, ruling: ruling.clone().into() };
            for run in Run::touched_by(ruling) {
                Arc::make_mut(newest.by_run.entry(run).or_default()).push(filed.clone());
            }
        }
    }

    /// The archive now has the decrees up to this position.
    pub fn note_archived(&self, through: u64) {
        let newest = &mut *self.write();
        newest.archived_through = through.max(newest.archived_through);
        newest.names.retain(|_, position| *position > through);
        newest.by_run.retain(|_, rulings| {
            *rulings = Arc::new(rulings.all.iter().filter(|filed| filed.position > through).cloned().collect());
            !rulings.all.is_empty()
        });
    }

    /// `moved` has the decrees up to this position that are in the bucket, which this docket may have dropped or never had.
    pub fn set_moved(&self, moved: Self, through: u64) {
        *self.0.moved.write().expect("no holder panics") = Some((moved, through));
    }

    fn moved(&self) -> Option<(Self, u64)> {
        self.0.moved.read().expect("no holder panics").clone()
    }

    fn moved_file(&self, run: Run) -> Option<(Option<Arc<Rulings>>, u64)> {
        self.moved().map(|(moved, through)| (moved.newest(run).0, through))
    }

    /// The position of the newest decree, or zero if there is none.
    pub fn last_position(&self) -> u64 {
        self.moved().map_or(0, |(moved, _)| moved.last_position()).max(self.read().last_position)
    }

    /// It may wait for the disk.
    pub fn has(&self, decree: &Decree) -> io::Result<bool> {
        let lists = |docket: &Self| docket.read().names.contains_key(&(decree.author, decree.serial));
        if lists(self) || self.moved().is_some_and(|(moved, _)| lists(&moved)) {
            return Ok(true);
        }
        self.0.archived.as_ref().map_or(Ok(false), |archived| archived.open()?.has(decree))
    }

    /// The run's rulings that are not archived, and the position up to which the archive has the others.
    fn newest(&self, run: Run) -> (Option<Arc<Rulings>>, u64) {
        let newest = self.read();
        (newest.by_run.get(&run).cloned(), newest.archived_through)
    }

    pub(super) fn file(&self, run: Run) -> io::Result<File> {
        let (newest, through) = self.newest(run);
        let load = |it: &Archived| {
            it.cache.get_or_insert_with(&(run, through), || {
                it.open()?.rulings(run, through).map(|all| Rulings::from_iter(all).into())
            })
        };
        let archived = self.0.archived.as_ref().filter(|_| through > 0).map(load).transpose()?;
        Ok(File { moved: self.moved_file(run), archived, newest })
    }

    pub(super) fn file_in_memory(&self, run: Run) -> File {
        let (newest, through) = self.newest(run);
        let archived = self.0.archived.as_ref().and_then(|it| it.cache.get(&(run, through)));
        File { moved: self.moved_file(run), archived, newest }
    }

    /// About how many rulings it holds in memory, counting each once for each run.
    pub fn rulings_held(&self) -> usize {
        let cached = self.0.archived.as_ref().map_or(0, |it| it.cache.weight() as usize / RULING_BYTES);
        cached + self.read().by_run.values().map(|rulings| rulings.all.len()).sum::<usize>()
    }
}
