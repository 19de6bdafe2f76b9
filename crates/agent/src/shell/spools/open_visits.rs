//! A spool's open visits, in a file beside it. It does for a plug-in what a ring's table does for the Rust SDK: a death
//! fires for a visit whose Begin went to a pool that is lost. Here the agent keeps the list, from the lines that it reads.
//! The writer's own list in the spool survives more, but lacks the visits of its last 0.2 s, and a 0.5.0 writer has none.
//!
//! The file is a log of 25-byte changes: 1 for a visit that has begun or 0 for one that has ended, its trace, and its ID.
//! Changes are written before the pool commits their lines, and may be written again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use backtrail_model::TraceId;
use backtrail_model::record::{Body, records, take};
use backtrail_node::throttled;
use rustix::fs::{Mode, OFlags};

pub const EXTENSION: &str = "open";

const CHANGE_BYTES: usize = 25;
/// Further visits of one process are known only to the pool.
const MOST_OPEN: usize = 1 << 16;
/// The log is written afresh once it has this many changes more than twice its visits.
const SPARE_CHANGES: usize = 1024;

type Key = (TraceId, u64);

pub struct OpenVisits {
    path: PathBuf,
    /// `None` until there is something to write.
    file: Option<File>,
    changes: usize,
    open: BTreeSet<Key>,
}

fn open_file(path: &Path, create: OFlags) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::APPEND | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC | create;
    Ok(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?.into())
}

fn decode(mut change: &[u8]) -> Option<(Key, bool)> {
    let ([is_open], trace, visit) = (take(&mut change)?, take(&mut change)?, take(&mut change)?);
    Some(((TraceId(trace), u64::from_le_bytes(visit)), is_open == 1))
}

fn encode(changes: impl Iterator<Item = (Key, bool)>) -> Vec<u8> {
    changes.flat_map(|((trace, id), is_open)| [&[is_open.into()], &trace.0[..], &id.to_le_bytes()].concat()).collect()
}

impl OpenVisits {
    /// Takes over what an earlier agent has noted for the spool.
    pub fn of(spool: &Path) -> Self {
        let (path, mut log) = (spool.with_extension(EXTENSION), Vec::new());
        let most_bytes = (CHANGE_BYTES * (2 * MOST_OPEN + SPARE_CHANGES)) as u64;
        // A missing file is an empty list.
        let _ = open_file(&path, OFlags::empty()).and_then(|file| file.take(most_bytes).read_to_end(&mut log));
        let mut visits = Self { path, file: None, changes: 0, open: BTreeSet::new() };
        log.chunks(CHANGE_BYTES).filter_map(decode).for_each(|(key, is_open)| _ = visits.apply(key, is_open));
        visits
    }

    pub fn list(&self) -> Vec<Key> {
        Vec::from_iter(self.open.iter().copied())
    }

    /// Returns whether that changed the list.
    fn apply(&mut self, key: Key, is_open: bool) -> bool {
        if is_open { self.open.len() < MOST_OPEN && self.open.insert(key) } else { self.open.remove(&key) }
    }

    /// A visit that begins and ends within these records costs no write.
    pub fn note(&mut self, bytes: &[u8]) {
        let mut changes = BTreeMap::new();
        for (record, _) in records(bytes).flatten() {
            let key = (record.header.trace, record.header.visit);
            match record.body {
                Body::Begin { .. } => _ = changes.entry(key).or_insert(true),
                Body::End { .. } => _ = changes.insert(key, false),
                _ => {}
            }
        }
        changes.retain(|&key, is_open| self.apply(key, *is_open));
        if let Err(error) = self.write(changes) {
            throttled!(warn, path = %self.path.display(), %error, "cannot note a plug-in's open visits");
            self.forget();
        }
    }

    fn write(&mut self, changes: BTreeMap<Key, bool>) -> io::Result<()> {
        self.changes += changes.len();
        match &mut self.file {
            _ if changes.is_empty() => Ok(()),
            Some(file) if self.changes <= 2 * self.open.len() + SPARE_CHANGES => {
                file.write_all(&encode(changes.into_iter()))
            }
            _ => {
                self.changes = self.open.len();
                let file = self.file.insert(open_file(&self.path, OFlags::CREATE | OFlags::TRUNC)?);
                file.write_all(&encode(self.open.iter().map(|&key| (key, true))))
            }
        }
    }

    /// Empties the list and removes its file. Call it after any loss of lines, since an End may have been among them.
    pub fn forget(&mut self) {
        (self.open, self.file) = (BTreeSet::new(), None);
        let _ = std::fs::remove_file(&self.path);
    }
}
