//! Opening a log in a backup, which must stay as it is.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, mpsc};

use openraft::LogIdOptionExt;

use super::{Base, Log, Shared, State};
use crate::disk::segment::Segment;
use crate::disk::{chain, small, writer};
use crate::raft::LogId;

/// A log that takes no writes, with every segment that follows its base.
pub struct ReadOnlyLog {
    pub log: Log,
    /// The folder lacks its base or the first segments after it. The log's base then ends just before its entries.
    pub lacks_start: bool,
    /// The positions between segments that no file holds. The log guesses their IDs.
    pub holes: Vec<Range<u64>>,
    /// An entry that the log held, and knew to be committed.
    pub mark: Option<LogId>,
}

impl ReadOnlyLog {
    /// `end` is the log's last entry, if a manifest names it.
    pub fn open(dir: &Path, end: Option<LogId>) -> io::Result<Self> {
        let base: Base = small::load_or_forget(&dir.join("base"))?.unwrap_or_default();
        let mark = writer::load_mark(dir)?.max(end);
        let mut state = State { purged: base.last, base, ..State::default() };
        let (mut lacks_start, mut holes) = (false, Vec::new());
        for segment in chain::find(dir, mark.index())? {
            let (last, next) = (state.last(), state.last().next_index());
            if segment.next() <= next.max(segment.first) {
                continue;
            }
            // A snapshot from another replica can end among entries that never committed.
            let holds_base = || state.segments.is_empty() && last == Some(segment.log_id(next - 1));
            if segment.first < next && !holds_base() {
                continue;
            }
            if segment.first > next {
                let before = LogId { index: segment.first - 1, ..segment.log_id(segment.first) };
                if state.segments.is_empty() {
                    lacks_start = true;
                    (state.base.last, state.purged) = (Some(before), Some(before));
                } else {
                    let hole = next..segment.first;
                    holes.push(hole.clone());
                    state.segments.push_back(Segment::missing(hole, last.unwrap_or(before), segment.newest_unix_us));
                }
            }
            state.segments.push_back(segment);
        }
        state.disk_bytes = state.segments.iter().map(Segment::len).sum();
        let (_lock, (files, failed, appending_bytes)) = (Arc::new(File::open(dir)?), <_>::default());
        let shared = Shared { dir: dir.into(), state: state.into(), files, failed, appending_bytes, _lock };
        Ok(Self { log: Log { shared: shared.into(), jobs: mpsc::channel().0 }, lacks_start, holes, mark })
    }

    /// The entry's ID, unless the log has only guessed it.
    pub fn known_id(&self, position: u64) -> Option<LogId> {
        let is_guessed =
            self.holes.iter().any(|hole| hole.contains(&position)) || (self.lacks_start && position < self.log.first());
        self.log.log_id(position).filter(|_| !is_guessed)
    }
}
