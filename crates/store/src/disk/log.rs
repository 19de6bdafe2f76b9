//! A replica's log: its segments, the entries that are still in memory, its vote and its base.

mod packs;
mod read_only;

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use backtrail_node::throttled;
use bytes::Bytes;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

pub use self::read_only::ReadOnlyLog;
pub use super::chain::Holder;
use super::record::{self, FIRST_READ, PACK_OFFSET, PAGE, Records};
use super::segment::{self, Segment};
use super::writer::{self, Job};
use super::{chain, small};
use crate::handshake::Testimony;
use crate::raft::{Entry, LogId, Membership, Vote, entry_len, membership_of};

/// A written entry stays in memory until it is applied and every follower has it, within these bounds.
const RECENT_BYTES: usize = 64 << 20;
const RECENT_TIME: Duration = Duration::from_secs(2);
/// One read returns about this much, or one entry. It is also what one append carries to a follower.
const READ_BYTES: u64 = 2 << 20;
/// After one replica has saved its vote, an election takes three more saves in a row: a voter's, the winner's
/// and the first entry's. Each replica draws its own number, so that two whose disks are alike do not stand together.
const SAVES_IN_AN_ELECTION: Range<f64> = 3.0..5.0;
/// One save that met a frozen disk must not keep a replica out of elections for long.
pub const LONGEST_ELECTION: Duration = Duration::from_secs(10);

/// What stands for the entries that the log no longer has: a Raft snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Base {
    pub last: Option<LogId>,
    pub membership: Membership,
    /// The fleet's state, or a shard's horizon.
    pub state: Bytes,
}

/// When a segment is closed.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub bytes: u64,
    pub age: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ReadError {
    /// The log does not reach the entry, or no longer has it.
    Absent,
    /// Its bytes are missing, or fail their checksum.
    Damaged(LogId),
    /// The disk cannot read it, and reads other parts of the file.
    BadSector(LogId),
    /// The read failed for a reason that says nothing about the entry, such as too many open files.
    Unreadable(LogId),
}

pub struct Log {
    pub(super) shared: Arc<Shared>,
    jobs: mpsc::Sender<Job>,
}

pub(super) struct Shared {
    pub dir: PathBuf,
    pub state: Mutex<State>,
    /// Held while segments are rewritten or removed.
    pub files: Mutex<()>,
    /// Cancelled once a write has failed.
    pub failed: CancellationToken,
    /// The length of the append that is under way or has failed, and otherwise zero.
    pub appending_bytes: AtomicUsize,
    /// The lock on the data folder, held for as long as anything may write.
    _lock: Arc<File>,
}

#[derive(Default)]
pub(super) struct State {
    /// The node whose replica this is.
    node: Option<u64>,
    /// Durable entries only.
    pub segments: VecDeque<Segment>,
    /// The newest entries, with every one that is not durable yet.
    recent: VecDeque<(Entry, Instant)>,
    recent_bytes: usize,
    pub unwritten_bytes: usize,
    pub disk_bytes: u64,
    base: Base,
    /// Entries up to here can no longer be read. It trails the base until Raft has done with them.
    purged: Option<LogId>,
    vote: Option<Vote>,
    /// By when the election that last changed the vote should be over, at this disk's pace.
    election_ends_at: Option<Instant>,
    /// A membership that this replica learned from others: as it rejoined, or when it was dropped from the group.
    parting: Membership,
    pub committed: Option<LogId>,
    committed_at_start: Option<LogId>,
    /// No entry before this index is wanted in memory.
    wanted_from: u64,
}

impl State {
    pub fn durable_next(&self) -> u64 {
        self.segments.back().map_or(0, Segment::next)
    }

    fn last_durable(&self) -> Option<LogId> {
        self.segments.back().map(|segment| segment.log_id(segment.next() - 1))
    }

    fn last(&self) -> Option<LogId> {
        self.recent.back().map(|(entry, _)| entry.log_id).or_else(|| self.last_durable()).max(self.purged)
    }

    fn recent_from(&self, index: u64) -> Option<impl Iterator<Item = &Entry>> {
        let place = index.checked_sub(self.recent.front()?.0.log_id.index)? as usize;
        (place < self.recent.len()).then(|| self.recent.range(place..).map(|(entry, _)| entry))
    }

    pub fn segment(&self, index: u64) -> Option<&Segment> {
        let segment = self.segments.get(self.segments.partition_point(|segment| segment.next() <= index));
        segment.filter(|segment| segment.first <= index)
    }

    fn log_id(&self, index: u64) -> Option<LogId> {
        let recent = self.recent_from(index).and_then(|mut entries| entries.next()).map(|entry| entry.log_id);
        recent.or_else(|| Some(self.segment(index)?.log_id(index))).or(self.purged.filter(|id| id.index == index))
    }

    /// The last entry that this log is certain to share with any log that has `id`.
    fn shared_with(&self, id: LogId) -> Option<LogId> {
        self.log_id(id.index.min(self.last()?.index)).filter(|own| own.leader_id == id.leader_id)
    }

    fn membership_at(&self, index: u64) -> Membership {
        let unwritten = self.recent.iter().rev().take_while(|(entry, _)| entry.log_id.index >= self.durable_next());
        let written = self.segments.iter().rev().flat_map(|segment| segment.memberships.iter().rev().cloned());
        let mut all = unwritten.filter_map(|(entry, _)| membership_of(entry)).chain(written);
        let found = all.find(|membership| membership.log_id().index() <= Some(index));
        found.filter(|found| found.log_id().index() > self.base.last.index()).unwrap_or(self.base.membership.clone())
    }

    /// The last durable entry, if this replica wrote it as the leader and only voter. Being durable has then committed it.
    pub fn committed_alone(&self) -> Option<LogId> {
        let (node, last) = (self.node?, self.last_durable()?);
        let leads = self.vote == Some(Vote::new_committed(last.leader_id.term, node)) && last.leader_id.node_id == node;
        (leads && self.membership_at(last.index).voter_ids().eq([node])).then_some(last)
    }

    fn purged_segments(&self) -> usize {
        let covered = self.purged.min(self.base.last).next_index();
        self.segments.iter().take_while(|segment| segment.is_closed && segment.next() <= covered).count()
    }

    fn drop_recent_while(&mut self, is_spare: impl Fn(&Self, &(Entry, Instant)) -> bool) {
        while self.recent.front().is_some_and(|front| is_spare(self, front)) {
            self.recent_bytes -= self.recent.pop_front().map_or(0, |(entry, _)| entry_len(&entry));
        }
    }

    pub fn trim_recent(&mut self) {
        self.drop_recent_while(|state, (entry, since)| {
            let is_old = entry.log_id.index < state.wanted_from
                || state.recent_bytes > RECENT_BYTES
                || since.elapsed() > RECENT_TIME;
            is_old && entry.log_id.index < state.durable_next().max(state.purged.next_index())
        });
    }
}

impl Log {
    pub fn open(dir: &Path, limits: Limits, lock: Arc<File>) -> io::Result<Self> {
        Self::open_for(None, dir, limits, lock)
    }

    /// Opens the log of this node's replica. If the node is its group's only one, damage cuts off no intact entry.
    pub fn open_for(holder: Option<Holder>, dir: &Path, limits: Limits, lock: Arc<File>) -> io::Result<Self> {
        super::create_dir(dir)?;
        let base: Base = small::load(&dir.join("base"))?.unwrap_or_default();
        let mark = writer::load_mark(dir)?;
        let mut state = State {
            node: holder.map(|holder| holder.node),
            vote: small::load_or_forget(&dir.join("vote"))?,
            parting: small::load_or_forget(&dir.join("parting"))?.unwrap_or_default(),
            purged: base.last,
            base,
            ..State::default()
        };
        state.segments = chain::load(dir, &state.base, mark, holder)?;
        let tables = state.segments.iter().map(|segment| segment::table_path(dir, segment.first));
        tables
            .chain(["base", "committed", "vote", "parting"].map(|name| dir.join(name)))
            .for_each(|it| small::mend(&it));
        state.disk_bytes = state.segments.iter().map(Segment::len).sum();
        let known = state.segments.iter().map(|segment| segment.committed).chain([mark]).flatten();
        state.committed = known.filter_map(|id| state.shared_with(id)).max().max(state.purged);
        state.committed_at_start = state.committed;
        // A vote that is lost, or older than the log, would let a sole voter lead in a term that its log has passed.
        if let Some(leader) = state.last().map(|last| last.leader_id).filter(|leader| leader.term > 0)
            && state.vote.is_none_or(|vote| vote.leader_id < leader)
        {
            state.vote = Some(Vote::new(leader.term, leader.node_id));
        }
        let (files, failed, appending_bytes) = <_>::default();
        let shared =
            Arc::new(Shared { dir: dir.into(), state: state.into(), files, failed, appending_bytes, _lock: lock });
        Ok(Self { jobs: writer::start(shared.clone(), limits)?, shared })
    }

    /// Empties a closed log's folder, but for its vote and the membership that no longer has this replica in it.
    pub fn erase(dir: &Path, parting: &Membership) -> io::Result<()> {
        small::save(&dir.join("parting"), parting)?;
        super::remove(&dir.join("committed"))?;
        segment::list(dir)?.into_iter().rev().try_for_each(|first| segment::remove(dir, first))?;
        super::remove(&dir.join("base"))
    }

    pub fn testimony(&self) -> Testimony {
        let state = self.shared.state.lock();
        // A log that has passed the remembered membership either holds it, or shows that it was never committed.
        let is_behind = *state.parting.log_id() > state.last();
        let membership = if is_behind { state.parting.clone() } else { state.membership_at(u64::MAX) };
        Testimony { vote: state.vote, last: state.last(), membership }
    }

    /// Keeps a membership for this replica's testimony, until its log has caught up with it.
    pub fn remember(&self, membership: Membership) -> io::Result<()> {
        let Testimony { last, membership: known, .. } = self.testimony();
        if *membership.log_id() > last.max(*known.log_id()) {
            small::save(&self.shared.dir.join("parting"), &membership)?;
            self.shared.state.lock().parting = membership;
        }
        Ok(())
    }

    pub fn vote(&self) -> Option<Vote> {
        self.shared.state.lock().vote
    }

    /// The index of the first entry that is not purged, if there is any.
    pub fn first(&self) -> u64 {
        let state = self.shared.state.lock();
        let unwritten = state.recent.front().map(|(entry, _)| entry.log_id.index);
        state.segments.front().map(|segment| segment.first).or(unwritten).unwrap_or(0).max(state.purged.next_index())
    }

    pub fn last(&self) -> Option<LogId> {
        self.shared.state.lock().last()
    }

    pub fn log_id(&self, index: u64) -> Option<LogId> {
        self.shared.state.lock().log_id(index)
    }

    /// The first entry from each leader, and more, among the durable ones.
    pub fn leaders(&self) -> Vec<LogId> {
        self.shared.state.lock().segments.iter().flat_map(Segment::leaders).copied().collect()
    }

    pub fn purged(&self) -> Option<LogId> {
        self.shared.state.lock().purged
    }

    pub fn base(&self) -> Base {
        self.shared.state.lock().base.clone()
    }

    pub fn base_last(&self) -> Option<LogId> {
        self.shared.state.lock().base.last
    }

    pub fn membership_at(&self, index: u64) -> Membership {
        self.shared.state.lock().membership_at(index)
    }

    /// The last entry known to be committed. It is saved within a second, and synced only by a sole voter.
    pub fn committed(&self) -> Option<LogId> {
        self.shared.state.lock().committed
    }

    /// A replica has replayed its log once it has applied this.
    pub fn committed_at_start(&self) -> Option<LogId> {
        self.shared.state.lock().committed_at_start
    }

    pub fn set_committed(&self, id: Option<LogId>) {
        let mut state = self.shared.state.lock();
        state.committed = state.committed.max(id);
    }

    /// Lets go of durable entries that are applied, and that no follower is about to need. `followers` gives the next
    /// index of each; one that needs entries from the disk anyway is not waited for.
    pub fn release(&self, followers: &[u64]) {
        let mut state = self.shared.state.lock();
        let first = state.recent.front().map_or(0, |(entry, _)| entry.log_id.index);
        state.wanted_from =
            followers.iter().copied().filter(|&next| next >= first).fold(state.committed.next_index(), u64::min);
        state.trim_recent();
    }

    pub fn disk_bytes(&self) -> u64 {
        self.shared.state.lock().disk_bytes
    }

    /// The index after the last entry that is on the disk, or that the base stands for.
    pub fn durable_next(&self) -> u64 {
        let state = self.shared.state.lock();
        state.durable_next().max(state.base.last.next_index())
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.shared.state.lock().unwritten_bytes
    }

    /// How long ago the entry was appended: zero if it has not been yet, and `RECENT_TIME` if it has left memory.
    pub fn age(&self, index: u64) -> Duration {
        let state = self.shared.state.lock();
        let place = state.recent.front().and_then(|(first, _)| index.checked_sub(first.log_id.index));
        match place.and_then(|place| state.recent.get(place as usize)) {
            Some((_, since)) => since.elapsed(),
            None if index < state.last().next_index() => RECENT_TIME,
            None => Duration::ZERO,
        }
    }

    /// For how long an entry has been waiting for the disk.
    pub fn unwritten_for(&self) -> Duration {
        let state = self.shared.state.lock();
        let waiting = state.recent.iter().find(|(entry, _)| entry.log_id.index >= state.durable_next());
        waiting.map_or(Duration::ZERO, |(_, since)| since.elapsed())
    }

    /// The last entry of the closed, committed segments that hold nothing after `position`.
    pub fn last_closed(&self, position: u64) -> Option<LogId> {
        let state = self.shared.state.lock();
        let is_over = |segment: &&Segment| {
            segment.is_closed && segment.next() - 1 <= position && segment.next() <= state.committed.next_index()
        };
        state.segments.iter().take_while(is_over).last().map(|segment| segment.log_id(segment.next() - 1))
    }

    /// The entries can be read at once, and `done` is called when they are durable.
    pub fn append(&self, entries: Vec<Entry>, done: impl FnOnce() + Send + 'static) {
        let (mut state, now) = (self.shared.state.lock(), Instant::now());
        for entry in &entries {
            if state.recent.back().is_some_and(|(last, _)| last.log_id.index + 1 != entry.log_id.index) {
                state.drop_recent_while(|_, _| true);
            }
            state.recent_bytes += entry_len(entry);
            state.unwritten_bytes += entry_len(entry);
            state.recent.push_back((entry.clone(), now));
        }
        self.jobs.send(Job::Append(entries, Box::new(done))).ok();
    }

    /// Runs a job after every earlier one.
    async fn run(&self, job: impl FnOnce(writer::Done) -> Job) -> io::Result<()> {
        let (done, finished) = oneshot::channel();
        self.jobs.send(job(Box::new(move || done.send(()).unwrap_or(())))).ok();
        finished.await.map_err(|_| io::Error::other("the log is closed"))
    }

    pub async fn flush(&self) -> io::Result<()> {
        self.run(|done| Job::Append(Vec::new(), done)).await
    }

    /// Returns once a write has failed. The log then takes nothing more, and has to be opened again.
    pub async fn failure(&self) {
        self.shared.failed.cancelled().await;
    }

    /// The length of the append that failed, or zero.
    pub fn failed_bytes(&self) -> usize {
        self.shared.appending_bytes.load(Relaxed)
    }

    /// Writes what is queued, and then nothing more.
    pub async fn close(&self) {
        self.run(Job::Close).await.ok();
    }

    pub async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        let began = Instant::now();
        {
            let state = &mut *self.shared.state.lock();
            (state.vote, state.election_ends_at) = (Some(vote), Some(began + LONGEST_ELECTION));
        }
        self.run(|done| Job::Vote(vote, done)).await?;
        let rest = began.elapsed().mul_f64(rand::random_range(SAVES_IN_AN_ELECTION)).min(LONGEST_ELECTION);
        self.shared.state.lock().election_ends_at = Some(Instant::now() + rest);
        Ok(())
    }

    /// Whether the last election may still be waiting for disks. Where those are slower than Raft's timeout, each new
    /// election would otherwise cancel the one before.
    pub fn is_electing(&self) -> bool {
        self.shared.state.lock().election_ends_at.is_some_and(|end| Instant::now() < end)
    }

    /// Removes the entries from `index` on.
    pub async fn truncate(&self, index: u64) -> io::Result<()> {
        self.run(|done| Job::Truncate(index, done)).await?;
        let state = &mut *self.shared.state.lock();
        state.recent.retain(|(entry, _)| entry.log_id.index < index);
        state.recent_bytes = state.recent.iter().map(|(entry, _)| entry_len(entry)).sum();
        Ok(())
    }

    /// Does nothing if the present base is newer.
    pub fn save_base(&self, base: Base) -> io::Result<()> {
        let _files = self.shared.files.lock();
        if base.last > self.base().last {
            small::save(&self.shared.dir.join("base"), &base)?;
            self.shared.state.lock().base = base;
        }
        Ok(())
    }

    /// Gives up the entries up to `last`. Their segments go later, once the saved base stands for them.
    pub fn purge(&self, last: LogId) {
        let mut state = self.shared.state.lock();
        state.purged = state.purged.max(Some(last));
    }

    /// Deletes the segments that the base stands for, even from a disk that has no room to save the base. Raft must not
    /// be running.
    pub fn shed(&self, base: Base) -> io::Result<()> {
        let spent = |segment: &&Segment| segment.next() <= base.last.next_index();
        let firsts: Vec<_> = self.shared.state.lock().segments.iter().take_while(spent).map(|it| it.first).collect();
        let mut firsts = firsts.into_iter();
        while let Err(error) = self.save_base(base.clone()) {
            segment::hollow(&self.shared.dir, firsts.next().filter(|_| super::is_full(&error)).ok_or(error)?)?;
        }
        base.last.into_iter().for_each(|last| self.purge(last));
        self.remove_purged_segments()
    }

    pub fn has_purged_segments(&self) -> bool {
        self.shared.state.lock().purged_segments() > 0
    }

    pub fn remove_purged_segments(&self) -> io::Result<()> {
        let _files = self.shared.files.lock();
        let mut state = self.shared.state.lock();
        let count = state.purged_segments();
        let gone: Vec<_> = state.segments.drain(..count).collect();
        state.disk_bytes -= gone.iter().map(Segment::len).sum::<u64>();
        drop(state);
        gone.iter().try_for_each(|segment| segment::remove(&self.shared.dir, segment.first))
    }

    /// At least one entry from the start of the range, if that one is in memory.
    pub fn read_recent(&self, range: Range<u64>) -> Option<Vec<Entry>> {
        let (state, mut bytes) = (self.shared.state.lock(), 0);
        let entries = state.recent_from(range.start)?.take_while(|entry| {
            let fits = bytes < READ_BYTES && entry.log_id.index < range.end;
            bytes += entry_len(entry) as u64;
            fits
        });
        Some(entries.cloned().collect())
    }

    /// At least one entry from the start of the range, read from the disk and checked.
    pub fn read(&self, range: Range<u64>) -> Result<Vec<Entry>, ReadError> {
        let (first, places) = {
            let state = self.shared.state.lock();
            let segment = state.segment(range.start).ok_or(ReadError::Absent)?;
            let start = segment.offset(range.start);
            let indexes = (range.start..range.end.min(segment.next()))
                .take_while(|&index| index == range.start || segment.offset(index + 1) - start <= READ_BYTES);
            let place = |index| (segment.log_id(index), segment.offset(index)..segment.offset(index + 1));
            (segment.first, indexes.map(place).collect::<Vec<_>>())
        };
        let (id, Range { start, end }) = places.first().ok_or(ReadError::Absent)?.clone();
        let read = || {
            let file = segment::open(&segment::path(&self.shared.dir, first), false)?;
            let all = segment::read(&file, start..places[places.len() - 1].1.end);
            all.map(Some).or_else(|_| segment::read_unless_bad(&file, start..end))
        };
        let bytes = read().map_err(|error| match error.kind() {
            _ if self.place(id.index).is_none() => ReadError::Absent,
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => ReadError::Damaged(id),
            _ => {
                throttled!(warn, dir = %self.shared.dir.display(), %error, "cannot read the log");
                ReadError::Unreadable(id)
            }
        })?;
        let bytes = bytes.ok_or(ReadError::BadSector(id))?;
        let entries = places.into_iter().map_while(|(id, place)| {
            let record = bytes.get((place.start - start) as usize..(place.end - start) as usize)?;
            record::decode(&bytes.slice_ref(record)).filter(|entry| entry.log_id == id)
        });
        Some(entries.collect::<Vec<_>>()).filter(|entries| !entries.is_empty()).ok_or(ReadError::Damaged(id))
    }

    /// A large entry with only the head of its pack, read from the disk and checked.
    pub fn read_head(&self, index: u64) -> Option<Entry> {
        let (first, id, start, end) = self.place(index).filter(|(_, _, start, end)| end - start > FIRST_READ as u64)?;
        let file = segment::open(&segment::path(&self.shared.dir, first), false).ok()?;
        record::decode_head(|range| read_in_record(&file, start..end, range)).filter(|entry| entry.log_id == id)
    }

    /// A durable entry's segment, its ID, and where it starts and ends.
    pub(super) fn place(&self, index: u64) -> Option<(u64, LogId, u64, u64)> {
        let state = self.shared.state.lock();
        let segment = state.segment(index)?;
        Some((segment.first, segment.log_id(index), segment.offset(index), segment.offset(index + 1)))
    }

    /// Some bytes of an entry's pack, if it is in memory.
    pub fn read_recent_part(&self, index: u64, range: Range<usize>) -> Option<Bytes> {
        let pack = self.recent_pack(index)?;
        pack.get(range).map(|part| pack.slice_ref(part))
    }

    /// Some bytes of an entry's pack, unchecked, through the page cache.
    pub fn read_part(&self, index: u64, range: Range<usize>) -> Option<Bytes> {
        let (first, _, start, end) = self.place(index)?;
        let start = start + PACK_OFFSET as u64;
        let mut bytes = (start + range.end as u64 <= end).then(|| vec![0; range.len()])?;
        let file = File::open(segment::path(&self.shared.dir, first)).ok()?;
        file.read_exact_at(&mut bytes, start + range.start as u64).ok()?;
        Some(bytes.into())
    }

    /// The same from memory or past the page cache, whose fresh pages cost more than the read.
    pub fn read_part_once(&self, index: u64, range: Range<usize>) -> Option<Bytes> {
        self.read_recent_part(index, range.clone()).or_else(|| {
            let (first, _, start, end) = self.place(index)?;
            let file = segment::open(&segment::path(&self.shared.dir, first), false).ok()?;
            read_in_record(&file, start..end, PACK_OFFSET + range.start..PACK_OFFSET + range.end)
        })
    }

    /// Writes a good copy of an entry over the log's own. False if the log has no record of that ID and length.
    pub fn repair(&self, entry: &Entry) -> io::Result<bool> {
        let (_files, mut record) = (self.shared.files.lock(), Records::default());
        let (len, index) = (record.push(entry) as u64, entry.log_id.index);
        let place = self.place(index).filter(|&(_, id, start, end)| id == entry.log_id && end - start == len);
        let Some((first, _, start, _)) = place else { return Ok(false) };
        let file = segment::open(&segment::path(&self.shared.dir, first), true)?;
        record.write(&file, start)?;
        file.sync_data().map(|()| true)
    }
}

/// Some bytes of the record at this place in a segment.
fn read_in_record(file: &File, record: Range<u64>, range: Range<usize>) -> Option<Bytes> {
    let pages = range.start / PAGE * PAGE..range.end.next_multiple_of(PAGE);
    let place =
        Some(record.start + pages.start as u64..record.start + pages.end as u64).filter(|it| it.end <= record.end)?;
    Some(segment::read(file, place).ok()?.slice(range.start - pages.start..range.end - pages.start))
}
