//! The thread that writes one log: everything queued shares one sync.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use backtrail_node::throttled;

use super::log::{Limits, Shared};
use super::record::Records;
use super::segment::{self, Segment};
use super::small;
use crate::raft::{Command, Entry, LogId, Vote, entry_len, log_id};

/// The buffer is written out whenever it holds this much.
const WRITE_BYTES: usize = 1 << 20;
/// Appends share a sync up to this many bytes.
const SYNC_BYTES: usize = 8 << 20;
const TICK: Duration = Duration::from_millis(500);
/// For a log with no open segment, as most of a large cluster's are.
const IDLE_TICK: Duration = Duration::from_secs(5);

pub type Done = Box<dyn FnOnce() + Send>;

pub enum Job {
    Append(Vec<Entry>, Done),
    Vote(Vote, Done),
    Truncate(u64, Done),
    Close(Done),
}

/// The thread ends on [`Job::Close`], when the sender is dropped, or when a write fails. Jobs that are left are dropped.
pub(super) fn start(shared: Arc<Shared>, limits: Limits) -> io::Result<mpsc::Sender<Job>> {
    let (jobs, queue) = mpsc::channel();
    let (dir, failed) = (shared.dir.clone(), shared.failed.clone());
    let writer = Writer { shared, limits, records: Records::default(), open: None, mark: None, is_mark_linked: false };
    std::thread::Builder::new().name("log-writer".into()).spawn(move || match writer.run(&queue) {
        Ok(closed) => closed.into_iter().for_each(|done| done()),
        Err(error) => {
            throttled!(error, dir = %dir.display(), %error, "cannot write the log");
            failed.cancel();
        }
    })?;
    Ok(jobs)
}

/// An entry that was both committed and durable.
pub fn load_mark(dir: &Path) -> io::Result<Option<LogId>> {
    // A log opens without its mark, which is rewritten so often that its sector is the likeliest to fail.
    let words = match small::load_or_forget::<[[u8; 8]; 3]>(&dir.join("committed")) {
        Err(error) if super::is_device_error(&error) => None,
        words => words?,
    };
    Ok(words.map(|words| words.map(u64::from_le_bytes)).map(|[term, leader, index]| log_id(term, leader, index)))
}

struct Writer {
    shared: Arc<Shared>,
    limits: Limits,
    records: Records,
    /// The last segment, while it takes records.
    open: Option<Open>,
    mark: Option<LogId>,
    /// The mark's file is durably in the folder.
    is_mark_linked: bool,
}

struct Open {
    file: File,
    first: u64,
    next: u64,
    len: u64,
    since: Instant,
    /// The date of its first dated entry.
    first_unix_us: Option<u64>,
}

impl Open {
    /// Whether the entry is near enough in date to share the segment. A replica that catches up gets days of entries in
    /// minutes, and a segment is deleted only when its last entry has expired.
    fn suits(&mut self, entry: &Entry, age: Duration) -> bool {
        let date = Command::of(entry).map(|command| command.unix_us).filter(|&date| date > 0);
        date.is_none_or(|date| {
            Duration::from_micros(date.saturating_sub(*self.first_unix_us.get_or_insert(date))) <= age
        })
    }
}

impl Writer {
    /// Returns what to call once the log is closed. It stops at the first write that fails: what the files hold is then
    /// as uncertain as after a crash, so only opening the log again can find out.
    fn run(mut self, queue: &mpsc::Receiver<Job>) -> io::Result<Option<Done>> {
        let (mut ticked, mut held) = (Instant::now(), None);
        loop {
            let patience = if self.open.is_some() { TICK } else { IDLE_TICK };
            match held.take().map_or_else(|| queue.recv_timeout(patience), Ok) {
                Ok(Job::Append(mut entries, done)) => {
                    let mut waiting = vec![done];
                    while held.is_none() && entries.iter().map(entry_len).sum::<usize>() < SYNC_BYTES {
                        match queue.try_recv() {
                            Ok(Job::Append(more, done)) => {
                                entries.extend(more);
                                waiting.push(done);
                            }
                            Ok(other) => held = Some(other),
                            Err(_) => break,
                        }
                    }
                    let mut rest = &entries[..];
                    while !rest.is_empty() {
                        rest = &rest[self.append(rest)?..];
                    }
                    self.mark_sole_copy();
                    waiting.into_iter().for_each(|done| done());
                }
                Ok(Job::Vote(vote, done)) => {
                    small::save(&self.shared.dir.join("vote"), &vote)?;
                    done();
                }
                Ok(Job::Truncate(index, done)) => {
                    self.truncate(index)?;
                    done();
                }
                Ok(Job::Close(done)) => {
                    self.tick();
                    return Ok(Some(done));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(None),
            }
            if ticked.elapsed() >= TICK {
                ticked = Instant::now();
                self.tick();
            }
        }
    }

    /// Writes at least the first of the entries, and says how many.
    fn append(&mut self, entries: &[Entry]) -> io::Result<usize> {
        let first = entries[0].log_id.index;
        self.shared.appending_bytes.store(entries.iter().map(entry_len).sum(), Relaxed);
        let Limits { bytes, age } = self.limits;
        if self
            .open
            .as_mut()
            .is_some_and(|open| open.next != first || open.len >= bytes || !open.suits(&entries[0], age))
        {
            self.close_segment()?;
        }
        let open = match &mut self.open {
            Some(open) => open,
            vacant => {
                segment::remove(&self.shared.dir, first)?;
                let path = segment::path(&self.shared.dir, first);
                let file = segment::open(&path, true)?;
                super::sync_parent(&path)?;
                vacant.insert(Open { file, first, next: first, len: 0, since: Instant::now(), first_unix_us: None })
            }
        };
        let belongs = |(entry, index): &(&Entry, u64)| entry.log_id.index == *index && open.suits(entry, age);
        let count = entries.iter().zip(first..).take_while(belongs).count();
        let (mut lens, mut total, mut buffered) = (Vec::new(), 0, 0);
        for entry in &entries[..count] {
            let len = self.records.push(entry);
            lens.push(len);
            buffered += len;
            if self.records.copied() >= WRITE_BYTES || lens.len() == count {
                self.records.write(&open.file, open.len + total as u64)?;
                total += std::mem::take(&mut buffered);
            }
        }
        open.file.sync_data()?;
        self.shared.appending_bytes.store(0, Relaxed);

        let state = &mut *self.shared.state.lock();
        if open.len == 0 {
            state.segments.push_back(Segment::new(open.first));
        }
        let segment = state.segments.back_mut().expect("an open segment is never purged");
        for (entry, &len) in entries.iter().zip(&lens) {
            segment.push(entry, Command::of(entry).map_or(0, |command| command.unix_us), len);
            state.unwritten_bytes -= entry_len(entry);
        }
        (open.next, open.len) = (segment.next(), segment.len());
        state.disk_bytes += total as u64;
        state.trim_recent();
        Ok(lens.len())
    }

    fn close_segment(&mut self) -> io::Result<()> {
        let last = self.shared.state.lock().segments.back().filter(|segment| !segment.is_closed).cloned();
        if let Some(mut segment) = last {
            segment.committed = self.shared.state.lock().committed;
            segment.close(&self.shared.dir)?;
            *self.shared.state.lock().segments.back_mut().expect("an open segment is never purged") = segment;
        }
        self.open = None;
        Ok(())
    }

    fn truncate(&mut self, index: u64) -> io::Result<()> {
        let shared = self.shared.clone();
        let _files = shared.files.lock();
        let last = || shared.state.lock().segments.back().map(|segment| segment.first);
        while let Some(first) = last().filter(|&first| first >= index) {
            self.open = None;
            segment::remove(&shared.dir, first)?;
            super::sync_parent(&segment::path(&shared.dir, first))?;
            shared.state.lock().segments.pop_back();
        }
        let mut state = shared.state.lock();
        if let Some(segment) = state.segments.back_mut().filter(|segment| segment.next() > index) {
            segment.cut(index);
        }
        state.disk_bytes = state.segments.iter().map(Segment::len).sum();
        drop(state);
        self.close_segment()
    }

    fn tick(&mut self) {
        let mark = {
            let mut state = self.shared.state.lock();
            state.trim_recent();
            state.committed.filter(|id| id.index < state.durable_next())
        };
        let is_old = self.open.as_ref().is_some_and(|open| open.since.elapsed() >= self.limits.age);
        let closed = if is_old { self.close_segment() } else { Ok(()) };
        if let Err(error) = closed.and_then(|()| self.save_mark(mark)) {
            throttled!(error, dir = %self.shared.dir.display(), %error, "cannot write beside the log");
        }
    }

    /// A bad record after the mark passes for a torn write, and ends the log. A sole voter could get the rest from nobody,
    /// so its mark is durable before its entries are acknowledged. If that fails, the entries are still on the disk.
    fn mark_sole_copy(&mut self) {
        let mark = self.shared.state.lock().committed_alone();
        if let Err(error) = self.save_mark(mark).and_then(|file| file.map_or(Ok(()), |file| self.sync_mark(&file))) {
            throttled!(error, dir = %self.shared.dir.display(), %error, "cannot mark the end of the log");
        }
    }

    fn sync_mark(&mut self, file: &File) -> io::Result<()> {
        file.sync_data()?;
        if !self.is_mark_linked {
            super::sync_parent(&self.shared.dir.join("committed"))?;
            self.is_mark_linked = true;
        }
        Ok(())
    }

    /// Overwrites the mark in place, without a sync, if it has moved on. It then gives the file.
    fn save_mark(&mut self, mark: Option<LogId>) -> io::Result<Option<File>> {
        let Some(LogId { leader_id, index }) = mark.filter(|_| mark > self.mark) else { return Ok(None) };
        let bytes = small::encode(&[leader_id.term, leader_id.node_id, index].map(u64::to_le_bytes));
        let file =
            OpenOptions::new().write(true).create(true).truncate(false).open(self.shared.dir.join("committed"))?;
        file.write_all_at(&bytes, 0)?;
        self.mark = mark;
        Ok(Some(file))
    }
}
