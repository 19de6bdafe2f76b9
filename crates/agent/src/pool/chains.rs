//! A hash index over a queue whose entries leave in the order in which they came.
//!
//! Each bucket points at its newest entry, and each entry at the one before it in the same bucket. An entry is never
//! unlinked: a pointer past the queue's front is the end of its chain. So an insert touches one cold cache line, a
//! removal none, and there are no tombstones. The bucket comes from a hash's top 40 bits, its fingerprint, so that a
//! trace can be looked up by either.

use std::collections::VecDeque;

use backtrail_model::Fingerprint;

/// Up to this many buckets the table is kept a quarter full, so that most misses end at the bucket.
const SPARSE_UP_TO: usize = 1 << 17;

#[inline]
pub fn fingerprint(hash: u64) -> Fingerprint {
    Fingerprint(hash >> 24)
}

/// Appends, growing by an eighth where a queue would double: one that turns over touches all of its capacity.
#[inline]
pub fn push_thriftily<T>(queue: &mut VecDeque<T>, entry: T) {
    if queue.len() == queue.capacity() {
        queue.reserve_exact(if queue.len() < SPARSE_UP_TO { queue.len().max(64) } else { queue.len() / 8 });
    }
    queue.push_back(entry);
}

/// Entries are numbered from the first ever pushed. Their owner keeps their hashes.
#[derive(Debug, Default)]
pub struct Chains {
    /// The low bits of each bucket's newest number. One that has wrapped only lengthens a walk.
    heads: Vec<u32>,
    /// The distance from each entry back to the one before it in its bucket, or zero.
    steps: VecDeque<u32>,
    first: u64,
}

impl Chains {
    pub fn starting_at(first: u64) -> Self {
        Self { first, ..Self::default() }
    }

    pub fn first(&self) -> u64 {
        self.first
    }

    /// The number that the next entry will get.
    pub fn end(&self) -> u64 {
        self.first + self.steps.len() as u64
    }

    /// `hash_of` gives the hashes of earlier entries, for when the table grows.
    #[inline]
    pub fn push(&mut self, hash: u64, hash_of: impl Fn(u64) -> u64) {
        let load = if self.heads.len() < SPARSE_UP_TO { 4 } else { 1 };
        if self.steps.len() * load >= self.heads.len() {
            self.grow(hash_of);
        }
        self.link(hash);
    }

    #[inline]
    fn link(&mut self, hash: u64) {
        let (bucket, number, len) = (self.bucket(fingerprint(hash)), self.end() as u32, self.steps.len());
        let step = number.wrapping_sub(std::mem::replace(&mut self.heads[bucket], number));
        push_thriftily(&mut self.steps, if step as usize <= len { step } else { 0 });
    }

    #[cold]
    fn grow(&mut self, hash_of: impl Fn(u64) -> u64) {
        let numbers = self.first..self.end();
        self.heads = vec![(self.first as u32).wrapping_sub(1); (self.heads.len() * 2).max(256)];
        self.steps.clear();
        numbers.for_each(|number| self.link(hash_of(number)));
    }

    /// Forgets the entries before `first`.
    pub fn forget_before(&mut self, first: u64) {
        self.steps.drain(..(first - self.first) as usize);
        self.first = first;
    }

    #[inline]
    fn bucket(&self, fingerprint: Fingerprint) -> usize {
        fingerprint.0 as usize & self.heads.len().wrapping_sub(1)
    }

    /// Reads these buckets in a loop so short that their cache misses overlap.
    pub fn warm(&self, fingerprints: impl Iterator<Item = Fingerprint>) {
        let heads = fingerprints.filter_map(|fingerprint| self.heads.get(self.bucket(fingerprint)));
        std::hint::black_box(heads.fold(0, |all, head| all ^ head));
    }

    /// The newest entry in this fingerprint's bucket.
    #[inline]
    pub fn newest(&self, fingerprint: Fingerprint) -> Option<u64> {
        let place = self.heads.get(self.bucket(fingerprint))?.wrapping_sub(self.first as u32);
        ((place as usize) < self.steps.len()).then(|| self.first + u64::from(place))
    }

    #[inline]
    pub fn step(&self, number: u64) -> u32 {
        self.steps[(number - self.first) as usize]
    }

    /// The entries that may have this fingerprint, newest first.
    #[inline]
    pub fn candidates(&self, fingerprint: Fingerprint) -> impl Iterator<Item = u64> {
        let before = |&number: &u64| {
            number.checked_sub(self.step(number).into()).filter(|earlier| (self.first..number).contains(earlier))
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
