//! Opening a log in a backup, which must stay as it is.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};

use openraft::LogIdOptionExt;

use super::{Base, Log, Shared, State};
use crate::disk::segment::Segment;
use crate::disk::{chain, small, writer};

impl Log {
    /// The base, and the segments that follow it without a gap. The log takes no writes.
    pub fn open_read_only(dir: &Path) -> io::Result<Self> {
        let base: Base = small::load(&dir.join("base"))?.unwrap_or_default();
        let mut state = State { purged: base.last, base, ..State::default() };
        for segment in chain::find(dir, writer::load_mark(dir)?.index())? {
            let (last, next) = (state.last(), state.last().next_index());
            if segment.next() <= next.max(segment.first) {
                continue;
            }
            let holds_base = || state.segments.is_empty() && last == Some(segment.log_id(next - 1));
            if segment.first > next || (segment.first < next && !holds_base()) {
                break;
            }
            state.segments.push_back(segment);
        }
        state.disk_bytes = state.segments.iter().map(Segment::len).sum();
        let (_lock, (files, failed, appending_bytes)) = (Arc::new(File::open(dir)?), <_>::default());
        let shared = Shared { dir: dir.into(), state: state.into(), files, failed, appending_bytes, _lock };
        Ok(Self { shared: shared.into(), jobs: mpsc::channel().0 })
    }
}
