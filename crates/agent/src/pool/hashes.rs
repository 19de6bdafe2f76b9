//! A bounded set of recent hashes, in the pool. When it is full it forgets its oldest segment.
//!
//! ```text
//! control words:  head    tail    forgotten time    the latest time in each segment
//! ```

use std::collections::VecDeque;
use std::ops::Range;

use backtrail_model::Fingerprint;

use super::chains::{Chains, fingerprint};
use super::{Memory, Region, Unusable};

const SEGMENTS: u64 = 32;
const SMALL: usize = 2_048;
/// The buckets of this many hashes are fetched before any of them is added.
const ADDED_TOGETHER: usize = 128;
const HEAD: usize = 0;
const TAIL: usize = 8;
const FORGOTTEN: usize = 16;
const TIMES: usize = 24;
pub const CONTROL_LEN: usize = TIMES + 8 * SEGMENTS as usize;

/// It keeps the top `WIDTH` bytes of each hash.
#[derive(Debug)]
pub struct Hashes<const WIDTH: usize = 8> {
    control: usize,
    entries: Entries<WIDTH>,
    chains: Chains,
    /// The entries that tell nothing of their trace's age, in order. A restart forgets which they are.
    undated: VecDeque<Range<u64>>,
}

#[derive(Clone, Copy, Debug)]
struct Entries<const WIDTH: usize> {
    at: usize,
    capacity: u64,
}

impl<const WIDTH: usize> Entries<WIDTH> {
    #[inline]
    fn place(self, number: u64) -> usize {
        self.at + WIDTH * (number % self.capacity) as usize
    }

    #[inline]
    fn get(self, memory: &Memory, number: u64) -> u64 {
        let mut hash = [0; 8];
        hash[8 - WIDTH..].copy_from_slice(memory.read(self.place(number), WIDTH));
        u64::from_le_bytes(hash)
    }

    fn per_segment(self) -> u64 {
        self.capacity / SEGMENTS
    }
}

impl<const WIDTH: usize> Hashes<WIDTH> {
    pub fn new(control: usize, region: Region) -> Self {
        let entries = Entries { at: region.at, capacity: (region.len / WIDTH) as u64 / SEGMENTS * SEGMENTS };
        Self { control, entries, chains: Chains::starting_at(0, entries.capacity as usize), undated: VecDeque::new() }
    }

    pub fn recover(&mut self, memory: &Memory) -> Result<(), Unusable> {
        let (head, tail, entries) = (memory.load(self.control + HEAD), memory.load(self.control + TAIL), self.entries);
        if head < tail || head - tail > entries.capacity || head > u64::MAX / 2 {
            return Err(Unusable::Corrupt);
        }
        self.chains = Chains::starting_at(tail, entries.capacity as usize);
        let hash_of = |number| entries.get(memory, number);
        (tail..head).for_each(|number| self.chains.push(hash_of(number), hash_of));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.chains.first() == self.chains.end()
    }

    pub fn numbers(&self) -> Range<u64> {
        self.chains.first()..self.chains.end()
    }

    #[inline]
    pub fn get(&self, memory: &Memory, number: u64) -> u64 {
        self.entries.get(memory, number)
    }

    /// Fetches the buckets of these.
    pub fn warm(&self, fingerprints: impl Iterator<Item = Fingerprint>) {
        fingerprints.for_each(|fingerprint| self.chains.fetch(fingerprint));
    }

    /// Its index is likely to stay in the cache.
    pub fn is_small(&self) -> bool {
        self.numbers().count() < SMALL
    }

    /// Fetches what looking for these will touch.
    pub fn warm_matches(&self, wanted: &[Fingerprint]) {
        if !self.is_small() {
            self.chains.fetch_chains(wanted);
        }
    }

    /// Adds to `found` all of `wanted` that it has, and a few others.
    pub fn find_candidates(&self, wanted: &[Fingerprint], found: &mut Vec<Fingerprint>) {
        self.chains.find_candidates(wanted, found);
    }

    fn time_at(&self, number: u64) -> usize {
        self.control + TIMES + 8 * (number / self.entries.per_segment() % SEGMENTS) as usize
    }

    /// Makes the segment that is being filled at least as new as `time_ms`, and returns its number.
    pub fn renew_segment(&self, memory: &mut Memory, time_ms: u64) -> u64 {
        let head = self.chains.end();
        if !head.is_multiple_of(self.entries.per_segment()) {
            memory.store(self.time_at(head), memory.load(self.time_at(head)).max(time_ms));
        }
        head / self.entries.per_segment()
    }

    /// Whether it can take this many more hashes without forgetting any.
    fn has_room(&self, count: usize) -> bool {
        let end = (self.chains.end() + count as u64).next_multiple_of(self.entries.per_segment());
        end - self.chains.first() <= self.entries.capacity
    }

    /// Forgets as few of the segments from before `time_ms` as make room for this many more. Returns whether there is room.
    pub fn make_room(&mut self, memory: &mut Memory, count: usize, time_ms: u64) -> bool {
        while !self.has_room(count) && self.has_segment_before(memory, time_ms) {
            self.forget_segment(memory);
        }
        self.has_room(count)
    }

    fn has_segment_before(&self, memory: &Memory, time_ms: u64) -> bool {
        !self.is_empty() && memory.load(self.time_at(self.chains.first())) < time_ms
    }

    /// Notes that hashes of this time were left out, as if they had been forgotten.
    pub fn leave_out(&self, memory: &mut Memory, time_ms: u64) {
        memory.store(self.control + FORGOTTEN, time_ms);
    }

    /// Adds hashes that all have one time.
    pub fn extend(&mut self, memory: &mut Memory, hashes: impl IntoIterator<Item = u64>, time_ms: u64) {
        let (entries, mut hashes, mut group) = (self.entries, hashes.into_iter().peekable(), [0; ADDED_TOGETHER]);
        while hashes.peek().is_some() {
            let head = self.chains.end();
            let left_in_segment = entries.per_segment() - head % entries.per_segment();
            while head + left_in_segment - self.chains.first() > entries.capacity {
                self.forget_segment(memory);
            }
            // A time left from the segment's last use is older, so it never makes an entry seem newer for long.
            memory.store(self.time_at(head), memory.load(self.time_at(head)).max(time_ms));
            let (place, mut len) = (entries.place(head), 0);
            for hash in hashes.by_ref().take(ADDED_TOGETHER.min(left_in_segment as usize)) {
                self.chains.fetch(fingerprint(hash));
                memory.write(place + len * WIDTH, &hash.to_le_bytes()[8 - WIDTH..]);
                (group[len], len) = (hash, len + 1);
            }
            self.chains.extend(&group[..len], |number| entries.get(memory, number));
            memory.store(self.control + HEAD, self.chains.end());
        }
    }

    /// Adds a hash that [`Self::earliest_ms`] passes over. Its segment's bound could be long before its trace began.
    pub fn add_undated(&mut self, memory: &mut Memory, hash: u64, time_ms: u64) {
        let number = self.chains.end();
        self.extend(memory, [hash], time_ms);
        let first = self.undated.pop_back_if(|last| last.end == number).map_or(number, |last| last.start);
        self.undated.push_back(first..number + 1);
        while self.undated.pop_front_if(|oldest| oldest.end <= self.chains.first()).is_some() {}
    }

    fn is_undated(&self, number: u64) -> bool {
        let run = self.undated.get(self.undated.partition_point(|run| run.end <= number));
        run.is_some_and(|run| run.contains(&number))
    }

    fn forget_segment(&mut self, memory: &mut Memory) {
        let first = self.chains.first();
        let tail = (first + 1).next_multiple_of(self.entries.per_segment()).min(self.chains.end());
        let forgotten = memory.load(self.control + FORGOTTEN).max(memory.load(self.time_at(first)));
        memory.store(self.control + FORGOTTEN, forgotten);
        memory.store(self.control + TAIL, tail);
        self.chains.forget_before(tail);
    }

    /// Forgets the segments whose every entry is older than `time_ms`.
    pub fn expire(&mut self, memory: &mut Memory, time_ms: u64) {
        while self.has_segment_before(memory, time_ms) {
            self.forget_segment(memory);
        }
    }

    /// The latest time of anything that was forgotten.
    pub fn forgotten_ms(&self, memory: &Memory) -> Option<u64> {
        Some(memory.load(self.control + FORGOTTEN)).filter(|&time_ms| time_ms > 0 || self.chains.first() > 0)
    }

    /// The hashes with this fingerprint, newest first.
    #[inline]
    pub fn matches(&self, memory: &Memory, wanted: Fingerprint) -> impl Iterator<Item = u64> {
        let hashes = self.chains.candidates(wanted).map(|number| self.entries.get(memory, number));
        hashes.filter(move |&hash| fingerprint(hash) == wanted)
    }

    /// Those of [`Self::matches`] that may be from `time_ms` or later.
    pub fn matches_since(&self, memory: &Memory, wanted: Fingerprint, time_ms: u64) -> impl Iterator<Item = u64> {
        let recent = self.chains.candidates(wanted).filter(move |&number| memory.load(self.time_at(number)) >= time_ms);
        recent.map(|number| self.get(memory, number)).filter(move |&hash| fingerprint(hash) == wanted)
    }

    /// If the hash has dated entries, a time no later than that of the oldest. It is zero where nothing is older.
    pub fn earliest_ms(&self, memory: &Memory, hash: u64) -> Option<u64> {
        let is_match = |&number: &u64| self.entries.get(memory, number) == hash && !self.is_undated(number);
        let oldest = self.chains.candidates(fingerprint(hash)).filter(is_match).last()?;
        let before = oldest.checked_sub(self.entries.per_segment()).filter(|&before| before >= self.chains.first());
        Some(memory.load(before.map_or(self.control + FORGOTTEN, |before| self.time_at(before))))
    }

    pub fn contains(&self, memory: &Memory, hash: u64) -> bool {
        self.matches(memory, fingerprint(hash)).any(|held| held == hash)
    }
}
