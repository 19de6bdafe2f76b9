//! The agent's side: every ring in a folder.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use backtrail_model::Epoch;

use crate::layout::DROPPED_RECORDS;
use crate::mapping::{Mapping, lock_for_reading};
use crate::reader::{Batch, Harvest, Reader, RingId, Unreadable};
use crate::{RINGS_FOLDER, listing};

/// How often writers are checked for life, and idle chunks are parked.
const AUDIT_INTERVAL: Duration = Duration::from_millis(250);
/// A folder's time stamp moves in ticks, so a second change within a tick does not show. A folder is listed on
/// every drain until this long after a change was seen.
const STAMP_TICK: Duration = Duration::from_millis(20);
/// A writer replaces a ruined ring well within this time. Until then whatever it writes is lost.
const RUIN_GRACE: Duration = Duration::from_secs(2);

pub(crate) const RING_EXTENSION: &str = "ring";
pub(crate) const UNFINISHED_EXTENSION: &str = "new";

pub(crate) fn ring_path(folder: &Path, id: RingId) -> PathBuf {
    folder.join(format!("{:016x}.{RING_EXTENSION}", id.0))
}

pub(crate) fn make_folder(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

pub(crate) fn open_ring(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path)
}

pub(crate) fn writer_is_gone(file: &File) -> bool {
    file.try_lock_shared().is_ok()
}

/// Whether a half-made ring was left by a process that died making it. A writer locks its file before it sizes it.
fn is_abandoned(path: &Path) -> bool {
    open_ring(path).is_ok_and(|file| file.metadata().is_ok_and(|file| file.len() > 0) && writer_is_gone(&file))
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Drained {
    /// The bytes of records read.
    pub bytes: usize,
    /// The greatest share of any one ring that was read.
    pub fullest: f32,
    /// Writers moved while the cursors were being read, so an End or a trigger may have come ahead of a record
    /// that another thread wrote before it. The next drain has that record.
    pub again: bool,
    /// A slice has left some of what was committed before it began.
    pub partway: bool,
}

enum State {
    Sound(Mapping, Box<Reader>),
    /// Truncated or overwritten, since this time.
    Ruined(Instant),
    Unreadable(Unreadable),
}

struct Ring {
    file: Option<File>,
    state: State,
    uncommitted: bool,
    closed: bool,
    /// It was ruined while its writer lived, and closes one audit late.
    yields_to_replacement: bool,
    /// How many more audits must read its open visits. A new ring gets two, since a replacement is named before it has them.
    listings_wanted: u8,
    /// An audit has asked for them, and they are read after its last slice.
    is_listing_due: bool,
}

impl Ring {
    fn is_partway(&self) -> bool {
        matches!(&self.state, State::Sound(_, reader) if reader.is_partway())
    }
}

/// Reads the rings of one host, each record exactly once even if the agent is killed:
///
/// 1. [`Rings::drain`] hands over what is new, under a sequence number that the caller chooses.
/// 2. The caller stores it, and then that number, in its pool.
/// 3. [`Rings::commit`] frees the space. It must come before any further drain once step 2 is done.
///
/// After a restart, the number in the pool tells [`Rings::open`] which side of step 2 the agent died on.
pub struct Rings {
    folder: PathBuf,
    host: String,
    epoch: Epoch,
    committed_sequence: u64,
    rings: BTreeMap<RingId, Ring>,
    harvest: Harvest,
    stamp: Option<(u64, i64, i64)>,
    /// Until a listing has been made at or after this time, the folder may have changed unseen.
    unsettled_until: Option<Instant>,
    last_audit: Option<Instant>,
    listings: u64,
}

impl Rings {
    /// `committed_sequence` is the last drain that the pool of `epoch` holds, or zero.
    pub fn open(data_dir: &Path, host: &str, epoch: Epoch, committed_sequence: u64) -> io::Result<Self> {
        let folder = data_dir.join(RINGS_FOLDER);
        make_folder(&folder)?;
        let mut rings = Self {
            folder,
            host: host.to_owned(),
            epoch,
            committed_sequence,
            rings: BTreeMap::new(),
            harvest: Harvest::default(),
            stamp: None,
            unsettled_until: None,
            last_audit: None,
            listings: 0,
        };
        // Every staged drain is settled now, before its sequence number can be used again.
        rings.list(Instant::now())?;
        Ok(rings)
    }

    /// The number of rings being read.
    pub fn len(&self) -> usize {
        self.rings.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rings.is_empty()
    }

    pub fn ids(&self) -> impl Iterator<Item = RingId> {
        self.rings.keys().copied()
    }

    /// How often the folder has been listed. It grows whenever the folder may have changed.
    pub fn listings(&self) -> u64 {
        self.listings
    }

    /// Whether the ring still exists. One that vanished while no agent was running never has a closing batch.
    pub fn contains(&self, ring: RingId) -> bool {
        self.rings.contains_key(&ring)
    }

    /// About what a drain of the known rings would find. It reads only their cursors.
    pub fn backlog(&self) -> Drained {
        let mut all = Drained::default();
        for ring in self.rings.values() {
            let State::Sound(mapping, reader) = &ring.state else { continue };
            let bytes = reader.backlog(mapping);
            (all.bytes, all.fullest) = (all.bytes + bytes, all.fullest.max(bytes as f32 / mapping.ring_bytes() as f32));
        }
        all
    }

    /// The triggers that the remaining slices of a [partway](Drained::partway) drain will bring. It reads all their records.
    pub fn peek_triggers(&self) -> Vec<crate::Fired> {
        let mut harvest = Harvest::default();
        for ring in self.rings.values() {
            let State::Sound(mapping, reader) = &ring.state else { continue };
            reader.peek_triggers(mapping, &mut harvest);
        }
        harvest.triggers
    }

    /// Has the next drain check every writer for life.
    pub fn audit_next(&mut self) {
        self.last_audit = None;
    }

    /// Calls `take` for each ring that has news, with everything committed before this call began.
    /// `sequence` is above zero and above that of every drain that the pool has stored.
    pub fn drain(&mut self, now: Instant, sequence: u64, take: impl FnMut(Batch<'_>)) -> Drained {
        self.drain_slice(now, sequence, usize::MAX, take)
    }

    /// The same with about `most_bytes` of each ring, so that a full ring gets room back long before all of it is read.
    /// While [`Drained::partway`], the next slice goes on with the rest of those records, and no newer ones.
    pub fn drain_slice(
        &mut self,
        now: Instant,
        sequence: u64,
        most_bytes: usize,
        mut take: impl FnMut(Batch<'_>),
    ) -> Drained {
        let goes_on = self.rings.values().any(Ring::is_partway);
        let audit =
            !goes_on && self.last_audit.is_none_or(|last| now.saturating_duration_since(last) >= AUDIT_INTERVAL);
        if audit {
            self.last_audit = Some(now);
            self.retry_forbidden(now);
        }
        if !goes_on {
            self.discover(now);
        }
        let mut drained = Drained::default();
        let harvest = &mut self.harvest;
        for (&id, ring) in self.rings.iter_mut().filter(|(_, ring)| !ring.closed && ring.is_partway() == goes_on) {
            harvest.clear();
            // Before reading, so that a closing batch has the writer's last record.
            ring.closed = audit
                && match &ring.file {
                    Some(file) => writer_is_gone(file),
                    None => fs::symlink_metadata(ring_path(&self.folder, id)).is_err(),
                };
            // A death must be told first by the ring's replacement, which still lists the open visits.
            ring.closed = ring.closed && !std::mem::take(&mut ring.yields_to_replacement);
            if let State::Sound(mapping, reader) = &mut ring.state {
                reader.read(mapping, audit, if ring.closed { usize::MAX } else { most_bytes }, harvest);
                let has_lost = harvest.corrupt || harvest.dropped[DROPPED_RECORDS] > 0;
                ring.listings_wanted = ring.listings_wanted.max(has_lost.into());
                ring.is_listing_due |= audit && ring.listings_wanted > 0;
                if ring.closed || ring.is_listing_due && !reader.is_partway() {
                    (ring.is_listing_due, ring.listings_wanted) = (false, ring.listings_wanted.saturating_sub(1));
                    let has_dropped = mapping.header().dropped.0[DROPPED_RECORDS].load(Ordering::Relaxed) > 0;
                    let listing = listing::read(mapping, &mut harvest.open_visits);
                    harvest.listing = listing.filter(|_| ring.closed || has_dropped || !harvest.open_visits.is_empty());
                }
                if !mapping.is_intact() {
                    (ring.state, ring.yields_to_replacement) = (State::Ruined(now), true);
                    harvest.listing = None;
                } else if !harvest.is_empty() {
                    drained.fullest = drained.fullest.max(harvest.records.len() as f32 / mapping.ring_bytes() as f32);
                    reader.stage(mapping, self.epoch, sequence);
                    ring.uncommitted = true;
                }
            }
            let tables = match &ring.state {
                State::Sound(_, reader) => Some(&reader.tables),
                State::Ruined(since) => {
                    harvest.clear();
                    harvest.corrupt = now.saturating_duration_since(*since) < RUIN_GRACE;
                    None
                }
                State::Unreadable(reason) => {
                    (harvest.corrupt, harvest.unreadable) = (true, Some(*reason));
                    None
                }
            };
            drained.bytes += harvest.records.len();
            drained.again |= harvest.raced;
            drained.partway |= ring.is_partway();
            if ring.closed || !harvest.is_empty() || harvest.listing.is_some() {
                take(harvest.as_batch(id, tables, ring.closed));
            }
        }
        if audit && harvest.records.len() < harvest.records.capacity() / 4 {
            harvest.records.shrink_to(1 << 20);
        }
        drained
    }

    /// Frees what has been drained, and removes the rings that have closed.
    pub fn commit(&mut self) {
        self.rings.retain(|&id, ring| {
            if let (true, State::Sound(mapping, reader)) = (std::mem::take(&mut ring.uncommitted), &mut ring.state) {
                reader.commit(mapping);
            }
            if ring.closed {
                // If this fails, the ring is found again with nothing new in it.
                let _ = fs::remove_file(ring_path(&self.folder, id));
            }
            !ring.closed
        });
    }

    /// Forgets the rings that could not be opened and now can, so that the next listing attaches them.
    fn retry_forbidden(&mut self, now: Instant) {
        let before = self.rings.len();
        self.rings.retain(|&id, ring| ring.file.is_some() || open_ring(&ring_path(&self.folder, id)).is_err());
        if self.rings.len() < before {
            self.unsettled_until = Some(now + STAMP_TICK);
        }
    }

    fn discover(&mut self, now: Instant) {
        let stamp = fs::metadata(&self.folder).ok().map(|folder| (folder.ino(), folder.mtime(), folder.mtime_nsec()));
        if std::mem::replace(&mut self.stamp, stamp) != stamp {
            self.unsettled_until = Some(now + STAMP_TICK);
        }
        if let Some(until) = self.unsettled_until
            && self.list(now).is_ok()
            && now >= until
        {
            self.unsettled_until = None;
        }
    }

    /// Attaches the folder's new rings. A drain does that by itself.
    pub fn list(&mut self, now: Instant) -> io::Result<()> {
        self.listings += 1;
        for entry in fs::read_dir(&self.folder)? {
            let path = entry?.path();
            let id = path.file_stem().and_then(|stem| u64::from_str_radix(stem.to_str()?, 16).ok()).map(RingId);
            let Some(id) = id.filter(|id| !self.rings.contains_key(id)) else { continue };
            if path == ring_path(&self.folder, id) {
                if let Some(ring) = self.attach(&path, now)? {
                    self.rings.insert(id, ring);
                }
            } else if path.extension().is_some_and(|extension| extension == UNFINISHED_EXTENSION) && is_abandoned(&path)
            {
                let _ = fs::remove_file(&path);
            }
        }
        Ok(())
    }

    /// An error may pass, and leaves the folder unsettled so that the next drain tries again.
    fn attach(&self, path: &Path, now: Instant) -> io::Result<Option<Ring>> {
        let ring = |file: Option<File>, state| {
            let yields_to_replacement = matches!(state, State::Ruined(_)) && !file.iter().any(writer_is_gone);
            Ok(Some(Ring {
                file,
                state,
                uncommitted: false,
                closed: false,
                yields_to_replacement,
                listings_wanted: 2,
                is_listing_due: false,
            }))
        };
        let file = match open_ring(path) {
            Ok(file) => file,
            Err(error) => {
                return match error.raw_os_error() {
                    Some(libc::EACCES) => ring(None, State::Unreadable(Unreadable::Permission)),
                    Some(libc::ENOENT | libc::EISDIR | libc::ELOOP | libc::ENXIO) => Ok(None),
                    _ => Err(error),
                };
            }
        };
        if !lock_for_reading(&file) {
            return Err(io::Error::other(format!("another agent is reading {}", path.display())));
        }
        match Mapping::open(&file) {
            Ok(mapping) if mapping.is_intact() => {
                let reader = Reader::resume(&mapping, &self.host, self.epoch, self.committed_sequence);
                ring(Some(file), State::Sound(mapping, Box::new(reader)))
            }
            Ok(mapping) if mapping.is_other_version() => ring(Some(file), State::Unreadable(Unreadable::Version)),
            Err(error) if error.kind() != io::ErrorKind::InvalidData => Err(error),
            _ => ring(Some(file), State::Ruined(now)),
        }
    }
}
