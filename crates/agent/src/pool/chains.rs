//! A hash index over a queue whose entries leave in the order in which they came.
//!
//! Each bucket points at its newest entry, and each entry at the one before it in the same bucket. An entry is never
//! unlinked: a pointer past the queue's front is the end of its chain. So an insert touches one cold cache line, a
//! removal none, and there are no tombstones. The bucket comes from a hash's top 40 bits, its fingerprint, so that a
//! trace can be looked up by either.

use std::ops::{Deref, DerefMut};

use backtrail_model::Fingerprint;
use branches::prefetch_read_data;
use memmap2::{Advice, MmapMut};

use super::queue::Queue;

/// Up to this many buckets the table is kept a quarter full, so that most misses end at the bucket.
const SPARSE_UP_TO: usize = 1 << 19;
const FETCHED_AHEAD: u64 = 16;

#[inline]
pub fn fingerprint(hash: u64) -> Fingerprint {
    Fingerprint(hash >> 24)
}

/// A table in memory of its own, which can have huge pages. In small ones, nearly every look-up would miss the TLB.
#[derive(Debug, Default)]
struct Heads(Option<MmapMut>);

impl Heads {
    fn filled(len: usize, head: u32) -> Self {
        let map = MmapMut::map_anon(len * size_of::<u32>()).expect("the host has memory for the index");
        // Without them it is only slower.
        let _ = map.advise(Advice::HugePage);
        let mut heads = Self(Some(map));
        heads.fill(head.to_ne_bytes());
        heads
    }
}

impl Deref for Heads {
    type Target = [[u8; 4]];

    #[inline]
    fn deref(&self) -> &Self::Target {
        self.0.as_deref().unwrap_or_default().as_chunks().0
    }
}

impl DerefMut for Heads {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0.as_deref_mut().unwrap_or_default().as_chunks_mut().0
    }
}

/// Entries are numbered from the first ever pushed. Their owner keeps their hashes.
#[derive(Debug, Default)]
pub struct Chains {
    /// The low bits of each bucket's newest number. One that has wrapped only lengthens a walk.
    heads: Heads,
    /// The distance from each entry back to the one before it in its bucket, or zero.
    steps: Queue<u32>,
}

impl Chains {
    pub fn starting_at(first: u64) -> Self {
        Self { heads: Heads::default(), steps: Queue::starting_at(first) }
    }

    #[inline]
    pub fn first(&self) -> u64 {
        self.steps.numbers().start
    }

    /// The number that the next entry will get.
    #[inline]
    pub fn end(&self) -> u64 {
        self.steps.numbers().end
    }

    #[inline]
    fn len(&self) -> usize {
        (self.end() - self.first()) as usize
    }

    /// `hash_of` gives the hashes of earlier entries, for when the table grows.
    #[inline]
    pub fn push(&mut self, hash: u64, hash_of: impl Fn(u64) -> u64) {
        let load = if self.heads.len() < SPARSE_UP_TO { 4 } else { 1 };
        if self.len() * load >= self.heads.len() {
            self.grow(hash_of);
        }
        self.link(hash);
    }

    #[inline]
    fn link(&mut self, hash: u64) {
        let (bucket, number) = (self.bucket(fingerprint(hash)), self.end() as u32);
        let step =
            number.wrapping_sub(u32::from_ne_bytes(std::mem::replace(&mut self.heads[bucket], number.to_ne_bytes())));
        self.steps.push(if step as usize <= self.len() { step } else { 0 });
    }

    #[cold]
    fn grow(&mut self, hash_of: impl Fn(u64) -> u64) {
        let numbers = self.steps.numbers();
        self.heads = Heads::filled((self.heads.len() * 2).max(1_024), (numbers.start as u32).wrapping_sub(1));
        self.steps = Queue::starting_at(numbers.start);
        for number in numbers.clone() {
            self.fetch(fingerprint(hash_of((number + FETCHED_AHEAD).min(numbers.end - 1))));
            self.link(hash_of(number));
        }
    }

    /// Forgets the entries before `first`.
    pub fn forget_before(&mut self, first: u64) {
        self.steps.forget_before(first);
    }

    #[inline]
    fn bucket(&self, fingerprint: Fingerprint) -> usize {
        fingerprint.0 as usize & self.heads.len().wrapping_sub(1)
    }

    /// Asks for the fingerprint's bucket ahead of its use, so that cache misses overlap.
    #[inline]
    pub fn fetch(&self, fingerprint: Fingerprint) {
        prefetch_read_data::<_, 0>(self.heads.as_ptr().wrapping_add(self.bucket(fingerprint)));
    }

    /// Asks for the next link of the fingerprint's chain, and returns its newest entry.
    #[inline]
    pub fn fetch_newest(&self, fingerprint: Fingerprint) -> Option<u64> {
        self.newest(fingerprint).inspect(|&number| prefetch_read_data::<u32, 0>(self.steps.get(number)))
    }

    #[inline]
    fn newest(&self, fingerprint: Fingerprint) -> Option<u64> {
        let place = u32::from_ne_bytes(*self.heads.get(self.bucket(fingerprint))?).wrapping_sub(self.first() as u32);
        ((place as usize) < self.len()).then(|| self.first() + u64::from(place))
    }

    /// The entries that may have this fingerprint, newest first.
    #[inline]
    pub fn candidates(&self, fingerprint: Fingerprint) -> impl Iterator<Item = u64> {
        let before = |&number: &u64| {
            let earlier = number.checked_sub((*self.steps.get(number)).into());
            earlier.filter(|earlier| (self.first()..number).contains(earlier))
        };
        std::iter::successors(self.newest(fingerprint), before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_found_until_they_leave_even_as_their_numbers_wrap() {
        let start = u64::from(u32::MAX) - 3_000;
        let hash_of = |number: u64| (number % 700).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut chains = Chains::starting_at(start);
        for number in start..start + 6_000 {
            chains.push(hash_of(number), hash_of);
            chains.forget_before(number.saturating_sub(1_999).max(start));
            let hash = hash_of(number - 123);
            let found = chains.candidates(fingerprint(hash)).filter(|&entry| hash_of(entry) == hash);
            assert!(found.eq((chains.first()..=number).rev().filter(|&entry| hash_of(entry) == hash)));
        }
    }
}
