//! The application's side. Appending takes no lock that could be waited for, and makes no system call.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, iter};

use backtrail_model::trail::{CRUMB_LEN, UNKNOWN_CRUMB};
use backtrail_model::{Class, Source, TraceId, record};
use backtrail_span::Full;
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::descriptor::Descriptor;
use crate::fired::{self, Firing};
use crate::lane::Lane;
use crate::layout::{
    CHUNKS, COUNTERS, DROPPED_RECORDS, Geometry, LANES, MAGIC, RESERVE_CHUNK, SMALL_CHUNKS, Table, VISITS_CHUNK,
};
use crate::life::LifeLock;
use crate::mapping::{Mapping, lock_for_reading};
use crate::open_visits::{self, Owners, VisitSlot, Words};
use crate::reader::{Harvest, Reader, RingId};
use crate::refused::Refused;
use crate::rings::{UNFINISHED_EXTENSION, make_folder, open_ring, ring_path};
use crate::tap::Tap;
use crate::{RINGS_FOLDER, dead, drops};

/// How long a replaced ring is kept, for threads that were about to append to it.
const RETIRED_FOR: Duration = Duration::from_secs(10);

/// Sizes a new file and maps it.
type Map = fn(&File, Geometry) -> io::Result<Mapping>;

/// One process's ring. Dropping it is what the agent sees as the death of the process.
pub struct Writer {
    /// Points to the last of `Upkeep::mappings`.
    current: AtomicPtr<Mapping>,
    max_append: usize,
    /// The host's half of the last crumb that a whole ring had.
    known_host: AtomicU64,
    /// The rest of the crumb from [`Writer::set_crumb`].
    known_epoch: AtomicU32,
    refused: Refused,
    slot_owners: Owners,
    lists_visits: AtomicBool,
    /// Some visit has had no slot. A replacement ring cannot tell how many of those are open.
    has_had_unlisted: AtomicBool,
    upkeep: Mutex<Upkeep>,
}

struct Upkeep {
    folder: PathBuf,
    geometry: Geometry,
    map: Map,
    /// The resource of source zero.
    resource: Vec<u8>,
    sources: Vec<u8>,
    source_count: u32,
    templates: Vec<u8>,
    /// The current ring's file; `None` once the writer is closed or withdrawn.
    file: Option<RingFile>,
    retired: Vec<Retired>,
    /// Every ring that there has been. A replaced one gives back its memory but keeps its addresses, since a thread
    /// may be paused for any time between loading `current` and using it.
    mappings: Vec<Arc<Mapping>>,
}

struct RingFile {
    file: Descriptor,
    path: PathBuf,
    life: LifeLock,
}

impl RingFile {
    /// The ring gets its name only once it is locked and whole, so the agent never sees it half made.
    fn create(path: PathBuf, fill: impl FnOnce(&File) -> io::Result<Mapping>) -> io::Result<(Self, Mapping)> {
        let folder = path.parent().expect("a ring is in a folder");
        let unfinished = path.with_extension(UNFINISHED_EXTENSION);
        let make = || {
            make_folder(folder)?;
            let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&unfinished)?;
            // A set-group-ID folder is how an operator lets in an agent that runs as another user.
            let folder = fs::metadata(folder)?;
            if folder.mode() & libc::S_ISGID != 0 {
                file.set_permissions(fs::Permissions::from_mode(0o660))?;
            } else if folder.uid() != 0 && file.metadata()?.uid() == 0 {
                // The agent owns the folder, and could not read root's ring.
                std::os::unix::fs::fchown(&file, Some(folder.uid()), None)?;
            }
            let life = LifeLock::take(&unfinished)?;
            let mapping = fill(&file)?;
            let file = Descriptor::new(file)?;
            fs::rename(&unfinished, &path)?;
            Ok((file, life, mapping))
        };
        let (file, life, mapping) = make().map_err(|error: io::Error| {
            let _ = fs::remove_file(&unfinished);
            io::Error::new(error.kind(), format!("cannot make a ring in {}: {error}", folder.display()))
        })?;
        Ok((Self { file, path, life }, mapping))
    }
}

struct Retired {
    ring: RingFile,
    mapping: Arc<Mapping>,
    /// Those that were open when it was replaced. The agent takes the ring's end for their death, so it must outlast them.
    visits: HashSet<(TraceId, u64)>,
    /// When it was replaced, or one of those was last open.
    since: Instant,
    /// The locks of the empty rings that have had its name. An agent may be watching any of them.
    stand_ins: Vec<LifeLock>,
}

impl Retired {
    /// Puts an empty ring in a removed one's place, since the next agent would take its absence for a death.
    fn keep_name(&mut self, sources: &[u8]) {
        let fill = |file: &File| {
            let mapping = Mapping::create(file, Geometry::new(64 << 10).expect("it is the least size"))?;
            mapping.write_table(Table::Sources, sources, 0);
            mapping.header().magic.store(MAGIC, Ordering::Release);
            Ok(mapping)
        };
        // After an error, the next call tries again.
        if !self.ring.path.exists()
            && let Ok((stand_in, _)) = RingFile::create(self.ring.path.clone(), fill)
        {
            self.stand_ins.push(stand_in.life);
        }
    }
}

impl Writer {
    /// Makes a ring of `ring_bytes`, a power of two, under the agent's data directory. `source` gets number zero.
    pub fn create(data_dir: &Path, ring_bytes: usize, source: &Source) -> io::Result<Self> {
        Self::create_with(data_dir, ring_bytes, source, Mapping::create)
    }

    /// As [`Writer::create`], for a ring that takes memory as it fills. Its threads share their chunks.
    pub fn create_sparse(data_dir: &Path, ring_bytes: usize, source: &Source) -> io::Result<Self> {
        Self::create_with(data_dir, ring_bytes, source, Mapping::create_sparse)
    }

    fn create_with(data_dir: &Path, ring_bytes: usize, source: &Source, map: Map) -> io::Result<Self> {
        let folder = std::path::absolute(data_dir)?.join(RINGS_FOLDER);
        let mut upkeep = Upkeep { folder, map, ..Upkeep::new(ring_bytes, source)? };
        let writer = Self::new(upkeep.make_ring()?, ring_bytes, upkeep);
        writer.count_drops(dead::remove_surplus(&data_dir.join(RINGS_FOLDER)));
        Ok(writer)
    }

    /// Makes a ring that has no file, and its only reader.
    pub fn create_private(ring_bytes: usize, source: &Source) -> io::Result<(Self, Tap)> {
        let mut upkeep = Upkeep::new(ring_bytes, source)?;
        let mapping = Arc::new(Mapping::create_private(upkeep.geometry)?);
        upkeep.fill(&mapping)?;
        upkeep.mappings.push(mapping.clone());
        Ok((Self::new(Arc::as_ptr(&mapping).cast_mut(), ring_bytes, upkeep), Tap::new(mapping)))
    }

    fn new(ring: *mut Mapping, ring_bytes: usize, upkeep: Upkeep) -> Self {
        let writer = Self {
            current: AtomicPtr::new(ring),
            max_append: upkeep.geometry.place(CHUNKS - 1).1.min(record::MAX_LEN),
            known_host: AtomicU64::new(0),
            known_epoch: AtomicU32::new(0),
            refused: Refused::new(ring_bytes),
            slot_owners: Owners::new(upkeep.geometry.place(VISITS_CHUNK).1 / size_of::<Words>()),
            lists_visits: false.into(),
            has_had_unlisted: false.into(),
            upkeep: Mutex::new(upkeep),
        };
        writer.set_crumb(UNKNOWN_CRUMB);
        writer
    }

    #[inline]
    #[allow(unsafe_code)]
    fn ring(&self) -> &Mapping {
        // SAFETY: `current` points into `Upkeep::mappings`, from which nothing is removed while `self` lives.
        unsafe { &*self.current.load(Ordering::Acquire) }
    }

    fn upkeep(&self) -> MutexGuard<'_, Upkeep> {
        self.upkeep.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The most bytes that one append can take: a quarter of the ring, and under 16 MiB.
    #[inline]
    pub fn max_append(&self) -> usize {
        self.max_append
    }

    /// Appends `count` whole records, or drops and counts them if no chunk has room.
    pub fn append(&self, lane: &Lane, records: &[u8], count: u64) -> bool {
        self.append_parts::<4, _, _>(lane, || [], [records], count)
    }

    /// As [`Writer::append`], for records that are put together in the ring itself, and take about `LINES` cache
    /// lines. Their start comes from a function, so that it can go there from registers.
    #[inline(always)]
    pub fn append_parts<const LINES: usize, const HEAD: usize, const PARTS: usize>(
        &self,
        lane: &Lane,
        head: impl Copy + FnOnce() -> [u8; HEAD],
        parts: [&[u8]; PARTS],
        count: u64,
    ) -> bool {
        const { assert!(PARTS <= 2) };
        lane.append::<LINES, _, _>(self.ring(), head, parts) || {
            std::hint::cold_path();
            let [first, second] = [0, 1].map(|place| parts.get(place).copied().unwrap_or_default());
            self.append_slowly(lane, [&head(), first, second], count)
        }
    }

    #[cold]
    #[inline(never)]
    fn append_slowly(&self, lane: &Lane, parts: [&[u8]; 3], count: u64) -> bool {
        lane.append_in_new_ring(self.ring(), parts) || append_anywhere(self.ring(), lane, &parts, count)
    }

    /// A slot in the table of open visits, which has one for each 4 KiB of the ring.
    pub fn take_visit_slot(&self) -> Option<VisitSlot> {
        self.slot_owners.take()
    }

    /// Promises that each visit with automatic triggers is in a slot, or is counted as unlisted, before its Begin is appended.
    pub fn list_every_visit(&self) {
        self.lists_visits.store(true, Ordering::SeqCst);
        self.publish_listing();
    }

    fn publish_listing(&self) {
        let listing = &self.ring().header().listing.0;
        self.slot_owners.unanswered().for_each(|number| listing.set_unanswered(number, true));
        if self.has_had_unlisted.load(Ordering::SeqCst) {
            listing.add_unlisted_for_good();
        }
        listing.set_kept(self.lists_visits.load(Ordering::SeqCst));
    }

    /// Changes the count of open visits that have no slot.
    #[cold]
    pub fn add_unlisted(&self, count: i64) {
        self.has_had_unlisted.store(true, Ordering::SeqCst);
        self.ring().header().listing.0.add_unlisted(count);
    }

    /// Says whether the slot's visit is an entry whose response has not begun. Call it before [`Writer::open_visit`] too.
    #[inline(always)]
    pub fn set_unanswered(&self, slot: &VisitSlot, is_unanswered: bool) {
        // A slot's visits are mostly alike, so the shared word is seldom touched.
        if slot.is_unanswered().load(Ordering::Relaxed) != is_unanswered {
            slot.is_unanswered().store(is_unanswered, Ordering::SeqCst);
            self.ring().header().listing.0.set_unanswered(slot.number as usize, is_unanswered);
        }
    }

    /// Lists a visit as open, so that it fires if the process dies. The slot must be this writer's.
    #[inline(always)]
    pub fn open_visit(&self, slot: &VisitSlot, trace: TraceId, visit: u64) {
        open_visits::open(slot.backup(), trace, visit);
        open_visits::open(&self.ring().visit_slots()[slot.place as usize], trace, visit);
    }

    /// Call it before the visit's End is appended.
    #[inline(always)]
    pub fn end_visit(&self, slot: &VisitSlot) {
        open_visits::end(slot.backup());
        open_visits::end(&self.ring().visit_slots()[slot.place as usize]);
    }

    /// Appends a trigger to its class's lane, or failing that to any chunk of records or to a lower class's lane.
    /// Otherwise it drops and counts it. While a class is being refused, so is every lower one.
    pub fn fire(&self, firing: &Firing<'_>) -> bool {
        let (ring, class) = (self.ring(), firing.class as usize);
        let mut buffer = [0; fired::MAX_LEN];
        let record = firing.encode(&mut buffer);
        let chunks = iter::once(class).chain(LANES..CHUNKS).chain(0..class);
        let is_taken = !(class + 1..LANES).any(|higher| self.has_unread_refusals(higher))
            && ring.append(chunks, &[record]).is_some();
        if !is_taken {
            ring.header().dropped.0[class].fetch_add(1, Ordering::Relaxed);
            self.refused.push(firing.class, firing.trace);
        }
        is_taken
    }

    /// Whether the ring has refused triggers of the class since an agent last read it.
    fn has_unread_refusals(&self, class: usize) -> bool {
        let header = self.ring().header();
        header.dropped.0[class].load(Ordering::Relaxed) != header.counted.0[class].load(Ordering::Relaxed)
    }

    /// Names the refused triggers that an agent has counted.
    fn name_refusals(&self) {
        for class in Class::ALL.into_iter().filter(|&class| !self.has_unread_refusals(class as usize)) {
            self.refused.drain(class, |trace| {
                let (rule, mut buffer) = (fired::REFUSAL_RULE.as_bytes(), [0; fired::MAX_LEN]);
                let refusal = Firing { trace, class, unix_us: 0, rule, operation: b"", error: b"", related: &[] };
                self.ring().append(LANES..CHUNKS, &[refusal.encode(&mut buffer)]).is_some()
            });
        }
    }

    /// The agent's crumb, or [`UNKNOWN_CRUMB`] until an agent has found a ring. A replacement ring that none has
    /// found yet still names the host, with an epoch of zero.
    #[inline]
    pub fn crumb(&self) -> [u8; CRUMB_LEN] {
        let header = self.ring().header();
        let host = header.crumb_host.load(Ordering::Acquire);
        let mut crumb = UNKNOWN_CRUMB;
        if host != 0 {
            crumb[..8].copy_from_slice(&host.to_ne_bytes());
            crumb[8..].copy_from_slice(&header.crumb_epoch.load(Ordering::Relaxed).to_ne_bytes());
        } else {
            crumb[..8].copy_from_slice(&self.known_host.load(Ordering::Relaxed).to_ne_bytes());
            crumb[8..].copy_from_slice(&self.known_epoch.load(Ordering::Relaxed).to_ne_bytes());
        }
        crumb
    }

    /// Sets the crumb that stands in while no agent has found the ring.
    pub fn set_crumb(&self, [host @ .., a, b, c, d]: [u8; CRUMB_LEN]) {
        self.known_host.store(u64::from_ne_bytes(host), Ordering::Relaxed);
        self.known_epoch.store(u32::from_ne_bytes([a, b, c, d]), Ordering::Relaxed);
    }

    /// Counts a record that never came as far as the ring.
    pub fn count_lost_record(&self) {
        drops::count_unnamed(self.ring(), 1);
    }

    /// Whether an agent has found the present ring.
    pub fn is_greeted(&self) -> bool {
        self.ring().header().crumb_host.load(Ordering::Acquire) != 0
    }

    /// The bytes of the agent's name; none until an agent has found the ring.
    pub fn host_name(&self) -> impl Iterator<Item = u8> {
        let (header, greeted) = (self.ring().header(), self.is_greeted());
        header.host_name.iter().map(|byte| byte.load(Ordering::Relaxed)).take_while(move |&byte| greeted && byte != 0)
    }

    /// The records that the present ring has dropped.
    pub fn dropped_records(&self) -> u64 {
        self.ring().header().dropped.0[DROPPED_RECORDS].load(Ordering::Relaxed)
    }

    /// Its file, unless it is private.
    pub fn path(&self) -> Option<PathBuf> {
        self.upkeep().file.as_ref().map(|file| file.path.clone())
    }

    /// Returns the source's number, or an error if the table's 48 KiB are used up. It may block.
    pub fn add_source(&self, source: &Source) -> io::Result<u32> {
        let mut upkeep = self.upkeep();
        let from = upkeep.sources.len();
        let number = upkeep.add_source(source)?;
        self.ring().write_table(Table::Sources, &upkeep.sources, from);
        Ok(number)
    }

    /// Adds the definition of the next template, if a 64th of the ring has room for all of them. It may block.
    pub fn add_template(&self, definition: &[u8]) -> Result<(), Full> {
        let mut upkeep = self.upkeep();
        let (from, len) = (upkeep.templates.len(), u16::try_from(definition.len()).map_err(|_| Full)?);
        let ((start, capacity), added) = (upkeep.geometry.table(Table::Templates), 2 + definition.len());
        if from + added > capacity || self.ring().allocate((start + from, added)).is_err() {
            return Err(Full);
        }
        upkeep.templates.extend(len.to_le_bytes().iter().chain(definition));
        self.ring().write_table(Table::Templates, &upkeep.templates, from);
        Ok(())
    }

    /// Replaces a ring that was removed or ruined, and moves over what no agent has read. Call it a few times a
    /// second, off the request thread. After an error the old ring stays in use.
    pub fn maintain(&self, now: Instant) -> io::Result<()> {
        let mut upkeep = self.upkeep();
        let file_len = upkeep.geometry.file_len() as u64;
        let Some(RingFile { file, path, .. }) = &mut upkeep.file else { return Ok(()) };
        if file.get().is_none()
            && let Ok(reopened) = open_ring(path).and_then(Descriptor::new)
        {
            *file = reopened;
        }
        // A process that has closed its descriptors and changed its user can only go by the mapping.
        let is_cut = file.get().is_some_and(|file| file.metadata().is_ok_and(|file| file.len() != file_len));
        let ruined = !self.ring().is_intact() || is_cut;
        if let Some(host) = self.crumb().first_chunk().filter(|_| !ruined) {
            self.known_host.store(u64::from_ne_bytes(*host), Ordering::Relaxed);
        }
        if ruined || !path.try_exists()? {
            let old = upkeep.mappings.last().cloned().expect("an open writer has a ring");
            let ring = upkeep.replace_ring(&self.current)?;
            old.header().listing.0.set_kept(false);
            open_visits::move_all(old.visit_slots(), self.ring().visit_slots());
            if ruined {
                self.slot_owners.restore(self.ring().visit_slots());
            }
            self.publish_listing();
            // Without a descriptor, nothing shows whether an agent reads the rest of the old ring.
            let is_lost = ruined || ring.file.get().is_none();
            if is_lost {
                old.blank();
                self.count_lost_record();
            }
            let visits = HashSet::from_iter(self.slot_owners.open_visits());
            if !is_lost || !visits.is_empty() {
                upkeep.retired.push(Retired { ring, mapping: old, visits, since: now, stand_ins: Vec::new() });
            }
        }
        let Upkeep { retired, sources, .. } = &mut *upkeep;
        retired.retain_mut(|retired| {
            let has_visits = self.slot_owners.open_visits().any(|visit| retired.visits.contains(&visit));
            if has_visits {
                retired.since = now;
            }
            // While an agent still has the old ring open, it reads the rest itself.
            if retired.mapping.is_intact() && retired.ring.file.get().is_some_and(lock_for_reading) {
                self.take_over(&retired.mapping);
                if has_visits {
                    retired.keep_name(sources);
                }
            }
            let keep = now.saturating_duration_since(retired.since) < RETIRED_FOR;
            if !keep {
                retired.mapping.blank();
            }
            keep
        });
        self.name_refusals();
        Ok(())
    }

    /// In a forked child, makes a ring of its own. The old ones are left to the parent.
    pub fn leave_to_parent(&self) -> io::Result<()> {
        let mut upkeep = self.upkeep();
        if upkeep.file.is_some() {
            let (crumb, inherited) = (self.crumb(), upkeep.mappings.clone());
            upkeep.replace_ring(&self.current)?;
            self.known_host.store(u64::from_ne_bytes(*crumb.first_chunk().expect("it is longer")), Ordering::Relaxed);
            self.slot_owners.forget_all();
            self.publish_listing();
            inherited.iter().for_each(|mapping| mapping.blank());
            upkeep.retired.clear();
        }
        Ok(())
    }

    fn take_over(&self, old: &Mapping) {
        let (mut reader, mut harvest, lane) = (Reader::new(old), Harvest::default(), Lane::at(LANES));
        reader.read(old, false, usize::MAX, &mut harvest);
        reader.commit(old);
        for (_, bytes) in record::records(&harvest.records).flatten() {
            self.append(&lane, bytes, 1);
        }
        for fired in &harvest.triggers {
            if fired.is_refusal() {
                self.refused.push(fired.class, fired.trace);
                continue;
            }
            let [rule, operation, error] =
                [&fired.cause.rule, &fired.cause.operation, &fired.cause.error].map(|text| text.as_bytes());
            self.fire(&Firing {
                trace: fired.trace,
                class: fired.class,
                unix_us: fired.unix_us,
                rule,
                operation,
                error,
                related: &fired.cause.related,
            });
        }
        harvest.dropped[DROPPED_RECORDS] += u64::from(harvest.corrupt);
        self.count_drops(harvest.dropped);
    }

    fn count_drops(&self, dropped: [u64; COUNTERS]) {
        for (counter, dropped) in self.ring().header().dropped.0.iter().zip(dropped).take(LANES) {
            counter.fetch_add(dropped, Ordering::Relaxed);
        }
        drops::count_unnamed(self.ring(), dropped[DROPPED_RECORDS]);
    }

    /// Removes the file for good, and returns a reader of what it holds and of later appends. No agent may be reading it.
    pub fn withdraw(&self) -> io::Result<Tap> {
        let mut upkeep = self.upkeep();
        let path = &upkeep.file.as_ref().ok_or(io::ErrorKind::NotFound)?.path;
        let tap = Tap::open(path)?;
        fs::remove_file(path)?;
        upkeep.file = None;
        Ok(tap)
    }

    /// Ends the ring as the death of the process would. What was committed stays for the agent; later appends
    /// go nowhere.
    pub fn close(&self) {
        let mut upkeep = self.upkeep();
        upkeep.mappings.iter().for_each(|mapping| mapping.blank());
        upkeep.retired.clear();
        upkeep.file = None;
    }
}

impl Upkeep {
    fn new(ring_bytes: usize, source: &Source) -> io::Result<Self> {
        let geometry = Geometry::new(ring_bytes).ok_or_else(|| {
            let message = format!("a ring's size must be a power of two from 64 KiB to 1 GiB, not {ring_bytes} bytes");
            io::Error::new(io::ErrorKind::InvalidInput, message)
        })?;
        let mut upkeep = Self {
            folder: PathBuf::new(),
            geometry,
            map: Mapping::create,
            resource: source.resource.clone(),
            sources: Vec::new(),
            source_count: 0,
            templates: Vec::new(),
            file: None,
            retired: Vec::new(),
            mappings: Vec::new(),
        };
        upkeep.add_source(source)?;
        Ok(upkeep)
    }

    /// Gives a new ring its tables, and then its magic number.
    fn fill(&self, mapping: &Mapping) -> io::Result<()> {
        mapping.allocate((self.geometry.table(Table::Templates).0, self.templates.len()))?;
        mapping.write_table(Table::Sources, &self.sources, 0);
        mapping.write_table(Table::Templates, &self.templates, 0);
        mapping.header().magic.store(MAGIC, Ordering::Release);
        Ok(())
    }

    fn add_source(&mut self, source: &Source) -> io::Result<u32> {
        let (mut source, capacity) = (source.clone(), self.geometry.table(Table::Sources).1);
        if self.source_count > 0 && source.resource == self.resource {
            source.resource.clear();
        }
        let encoded = postcard::to_stdvec(&source).map_err(io::Error::other)?;
        if self.sources.len() + encoded.len() > capacity {
            return Err(io::Error::other("a ring's resource and scopes must fit in 48 KiB"));
        }
        self.sources.extend(encoded);
        self.source_count += 1;
        Ok(self.source_count - 1)
    }

    /// Returns the old file.
    fn replace_ring(&mut self, current: &AtomicPtr<Mapping>) -> io::Result<RingFile> {
        let old = self.file.take().expect("an open writer has a file");
        match self.make_ring() {
            Ok(ring) => current.store(ring, Ordering::Release),
            Err(error) => {
                self.file = Some(old);
                return Err(error);
            }
        }
        Ok(old)
    }

    fn make_ring(&mut self) -> io::Result<*mut Mapping> {
        // The thread's generator would give each forked child the same name.
        let path = ring_path(&self.folder, RingId(OsRng.try_next_u64().map_err(io::Error::other)?));
        let (file, mapping) = RingFile::create(path, |file| {
            let mapping = (self.map)(file, self.geometry)?;
            self.fill(&mapping).map(|()| mapping)
        })?;
        let mapping = Arc::new(mapping);
        let ring = Arc::as_ptr(&mapping).cast_mut();
        self.file = Some(file);
        self.mappings.push(mapping);
        Ok(ring)
    }
}

/// Tries the lane's chunk, the other small ones and then the large ones, and moves the lane to the first that has room.
#[cold]
fn append_anywhere(ring: &Mapping, lane: &Lane, parts: &[&[u8]], count: u64) -> bool {
    let from = if ring.is_sparse { LANES } else { lane.first_choice(parts.iter().map(|part| part.len() as u64).sum()) };
    let large = LANES + SMALL_CHUNKS;
    let reserve = ring.is_sparse.then_some(RESERVE_CHUNK);
    let unreserved = (large..CHUNKS).filter(|&chunk| Some(chunk) != reserve);
    let large_chunks = unreserved.chain(reserve.filter(|_| lane.may_use_reserve.get()));
    // Its own chunk comes twice, since the reader may have freed it meanwhile.
    match ring.append((from..large).chain(LANES..from + 1).chain(large_chunks), parts) {
        // Staying in a large chunk would take the room of large spans.
        Some((chunk, _)) if chunk >= large => {}
        Some((chunk, position)) => lane.move_to(ring, chunk, position),
        None => {
            drops::count_records(ring, parts, count);
            return false;
        }
    }
    true
}
