//! Where a pin's records are in the pool, and what has been learnt from them.

use std::collections::BTreeSet;

use backtrail_model::Crumb;
use backtrail_model::record::Record;
use backtrail_model::work::step;
use smallvec::SmallVec;

use super::Pin;
use crate::core::Now;
use crate::pool::Pool;

/// A pin lists at most this many other hosts. The coordinator finds any more in the records themselves.
const MOST_CRUMBS: usize = 4096;
/// This many crumbs are searched in a row, and the rest in a set.
const SCANNED_CRUMBS: usize = 16;

/// One extent of the piece.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// `None` once it was let go, past the limit for one pin.
    pub extent: Option<u64>,
    /// Its weight in the cold ring, if it is there only because it is pinned.
    pub carried: u32,
}

/// A part, and the bytes of the piece in that part. Neither redaction nor an eviction moves a record's place.
pub type Place = (u32, u32);

#[derive(Debug, Default)]
pub struct Records {
    /// In the order of the stream.
    pub parts: SmallVec<[Part; 2]>,
    /// Where to start looking for an extent: parts reach the end of the ring roughly in order.
    pub hint: u32,
    /// Grows with each record. Zero while there is none.
    pub version: u64,
    /// About the piece's length in the pool.
    pub bytes: u64,
    /// The sum of its parts' weights.
    pub carried: usize,
    pub evicted: bool,
    /// Records were evicted before it was made, and the host was told that a revision has them.
    pub evicted_as_stored: bool,
    /// Records may have been evicted before it was made, stored or not. So a Begin that it holds may have lost its End.
    pub may_lack_ends: bool,
}

impl Records {
    pub fn part_of(&mut self, extent: u64) -> Option<&mut Part> {
        let mut places = (self.hint as usize..self.parts.len()).chain(0..self.hint as usize);
        self.hint = places.find(|&place| self.parts[place].extent == Some(extent))? as u32;
        Some(&mut self.parts[self.hint as usize])
    }
}

#[derive(Debug, Default)]
pub struct Learnt {
    pub crumbs: Vec<Crumb>,
    rare: Option<Box<Rare>>,
    /// `crumbs` and the age may lack what the records from before the pin say. See [`Pin::read_up`].
    pub unread: bool,
    /// No later than its earliest record was written.
    pub began_at_ms: Option<u64>,
}

/// What few pins need to learn.
#[derive(Debug, Default)]
struct Rare {
    /// The crumbs after the first [`SCANNED_CRUMBS`].
    later_crumbs: BTreeSet<Crumb>,
    /// The sources that the records of the first `parts_read` parts name. See [`Pin::sources`].
    sources: BTreeSet<u32>,
    parts_read: u32,
}

impl Pin {
    /// Learns from the records that were there before the pin. Most pins never need it: their piece goes out whole,
    /// and the coordinator finds the crumbs in that.
    pub fn read_up(&mut self, pool: &mut Pool, now: Now) {
        if !std::mem::take(&mut self.learnt.unread) {
            return;
        }
        for place in 0..self.records.parts.len() {
            let Some(extent) = self.records.parts[place].extent else { continue };
            // Extents of spans alone name no host, so a giant trace is not decompressed for this.
            if place == 0 || pool.log.is_structural(extent) {
                let came_ms = pool.log.extent_ms(extent);
                let records = pool.log.read(&pool.memory, extent, self.trace);
                records.for_each(|(record, _)| self.learn(&record, came_ms, now));
            }
        }
    }

    /// Learns the hosts and the time that a record names. It came at `came_ms`.
    #[inline]
    pub fn learn(&mut self, record: &Record<'_>, came_ms: u64, now: Now) {
        self.raise_age(now.age_of(record, came_ms), now.ms);
        for crumb in record.crumbs() {
            let is_early = self.learnt.crumbs.iter().take(SCANNED_CRUMBS).inspect(step).any(|&known| known == crumb);
            let has_room = self.learnt.crumbs.len() < MOST_CRUMBS;
            if has_room
                && !is_early
                && (self.learnt.crumbs.len() < SCANNED_CRUMBS
                    || self.learnt.rare.get_or_insert_default().later_crumbs.insert(crumb))
            {
                self.learnt.crumbs.push(crumb);
            }
        }
    }

    /// The numbers of the sources that its records name. Only the last part can grow, so the others are read once.
    pub fn sources(&mut self, pool: &mut Pool) -> &BTreeSet<u32> {
        let rare = self.learnt.rare.get_or_insert_default();
        for extent in self.records.parts[rare.parts_read as usize..].iter().filter_map(|part| part.extent) {
            let records = pool.log.read(&pool.memory, extent, self.trace).inspect(step).map(|(record, _)| record);
            rare.sources.extend(records.filter(|record| record.body.has_source()).map(|record| record.header.source));
        }
        rare.parts_read = self.records.parts.len().saturating_sub(1) as u32;
        &rare.sources
    }

    pub fn raise_age(&mut self, age_ms: u64, now_ms: u64) {
        let began_at_ms = now_ms.saturating_sub(age_ms);
        self.learnt.began_at_ms = Some(self.learnt.began_at_ms.map_or(began_at_ms, |known| known.min(began_at_ms)));
    }
}
