//! What the dates of a log's entries say.

use super::log::Log;
use super::record::{Header, PAGE};
use super::segment;

impl Log {
    /// The latest date of a durable entry.
    pub fn newest_unix_us(&self) -> Option<u64> {
        self.shared.state.lock().segments.iter().map(|segment| segment.newest_unix_us).max().filter(|&date| date > 0)
    }

    /// A time that is no earlier than the date of this entry or of any before it in its segment.
    pub fn date_bound(&self, index: u64) -> u64 {
        let newest = self.shared.state.lock().segment(index).map(|segment| segment.newest_unix_us);
        newest.filter(|&date| date > 0).unwrap_or(u64::MAX)
    }

    /// The date of the first of these committed entries that has one. It reads the disk.
    pub fn first_date(&self, mut positions: std::ops::Range<u64>) -> Option<u64> {
        positions.find_map(|index| self.next_date(index, 0)?.1.filter(|&date| date > 0))
    }

    /// The end of the run of committed entries after position `after` that were written before `before_us`. `None` if
    /// the run has no dated entry. It may read the disk.
    ///
    /// A date after `now_us` is wrong, and so is one that cannot be read. Such an entry is at least as old as the next
    /// one, so it joins the run when a later entry does, and never holds the run up.
    pub fn last_older(&self, after: u64, before_us: u64, now_us: u64) -> Option<u64> {
        let (mut next, mut last) = (after + 1, None);
        while let Some((end, date)) = self.next_date(next, before_us) {
            match date {
                Some(0) => last = last.map(|last| if last + 1 == next { end - 1 } else { last }),
                Some(date) if date < before_us => last = Some(end - 1),
                Some(date) if date <= now_us => break,
                _ => {}
            }
            next = end;
        }
        last
    }

    /// The end of some committed entries from `index` on, and their latest date. They are the rest of the segment if all
    /// of that is from before `before_us`, and otherwise the one entry.
    fn next_date(&self, index: u64, before_us: u64) -> Option<(u64, Option<u64>)> {
        let state = self.shared.state.lock();
        let committed = state.committed.filter(|committed| index <= committed.index)?;
        let segment = state.segment(index)?;
        if segment.newest_unix_us < before_us {
            return Some((segment.next().min(committed.index + 1), Some(segment.newest_unix_us)));
        }
        let (path, start) = (segment::path(&self.shared.dir, segment.first), segment.offset(index));
        drop(state);
        let page = segment::open(&path, false).and_then(|file| segment::read(&file, start..start + PAGE as u64));
        let header = page.ok().and_then(|page| Header::parse(&page)).filter(|header| header.id.index == index);
        Some((index + 1, header.map(|header| header.unix_us)))
    }
}
