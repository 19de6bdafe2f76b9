//! How far a running trace is stored, in terms that outlast a restart of the agent.
//!
//! A [`Place`] counts a pin's parts, and a restart finds those in another order, without the ones that were shed. But a
//! part keeps its time and its records wherever it is carried.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Part, Pin, Place};
use crate::pool::Pool;

/// Names the last part with stored records. No later part has the same time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bookmark {
    came_ms: u64,
    /// The hash of the part's first record, which tells it from earlier parts of the same time.
    first_record: u64,
    offset: u32,
}

impl Pin {
    /// An acknowledged revision has the records up to this place.
    pub fn note_stored(&mut self, place: Place, is_running: bool, pool: &mut Pool) {
        if place > self.revisions.stored {
            (self.revisions.stored, self.revisions.bookmark) =
                (place, is_running.then(|| self.bookmark_at(place, pool)).flatten().map(Box::new));
        }
    }

    fn bookmark_at(&self, (part, offset): Place, pool: &mut Pool) -> Option<Bookmark> {
        let (earlier, later) = self.records.parts.split_at(part as usize + 1);
        let (last, extent) = earlier.iter().enumerate().rev().find_map(|(at, part)| Some((at, part.extent?)))?;
        let came_ms = pool.log.extent_ms(extent);
        let next_ms = later.iter().find_map(|part| part.extent).map(|next| pool.log.extent_ms(next));
        let offset = if last == part as usize { offset } else { u32::MAX };
        let first_record = self.first_record(extent, pool)?;
        next_ms.is_none_or(|next_ms| next_ms > came_ms).then_some(Bookmark { came_ms, first_record, offset })
    }

    fn first_record(&self, extent: u64, pool: &mut Pool) -> Option<u64> {
        pool.log.read(&pool.memory, extent, self.trace).next().map(|(_, bytes)| xxh3_64(bytes))
    }

    /// Puts the stored parts of a restored pin first, and finds where they end.
    pub fn open_at(&mut self, bookmark: Bookmark, pool: &mut Pool) {
        let mut parts = std::mem::take(&mut self.records.parts);
        let mut order = |extent| {
            let came_ms = pool.log.extent_ms(extent);
            (came_ms, came_ms == bookmark.came_ms && self.first_record(extent, pool) == Some(bookmark.first_record))
        };
        parts.sort_by_cached_key(|part| part.extent.map(&mut order));
        let marked = Some((bookmark.came_ms, true));
        let before = parts.partition_point(|part| part.extent.map(&mut order) < marked);
        if parts.get(before).is_some_and(|part| part.extent.map(&mut order) == marked) {
            self.revisions.stored = (before as u32, bookmark.offset);
        } else {
            // The marked part has been shed since.
            parts.insert(before, Part { extent: None, carried: 0 });
            self.revisions.stored = (before as u32, u32::MAX);
        }
        (self.records.parts, self.revisions.bookmark) = (parts, Some(Box::new(bookmark)));
    }
}
