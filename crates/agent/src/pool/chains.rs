//! A hash index over a queue whose entries leave in the order in which they came.
//!
//! Each bucket points at its newest entry, and each entry at the one before it in the same bucket. An entry is never
//! unlinked: a pointer past the queue's front is the end of its chain. So an insert touches one cold cache line, a
//! removal none, and there are no tombstones. The bucket comes from a hash's top 40 bits, its fingerprint, so that a
//! trace can be looked up by either.

use std::iter::repeat;
use std::ops::Range;

use backtrail_model::Fingerprint;
use branches::prefetch_read_data;

use super::queue::Queue;
use super::table::Table;

/// Up to this many buckets the table is kept a quarter full, so that most misses end at the bucket.
const SPARSE_UP_TO: usize = 1 << 19;
/// Past this many buckets, a queue of known length gets its whole table at once and no entry is linked again. All hosts'
/// watches grow together, and linking four million again would stop the fleet for 140 ms.
const RELINKED_UP_TO: usize = 1 << 17;
const WALKED_TOGETHER: usize = 64;
const FETCHED_AHEAD: u64 = 16;

#[inline]
pub fn fingerprint(hash: u64) -> Fingerprint {
    Fingerprint(hash >> 24)
}

/// A pointer's lowest bit says that its entry has one before it. The low bits of the entry's number come next, and what
/// is left holds bits of its fingerprint. So most walks read neither a link nor an entry.
#[derive(Clone, Copy, Debug)]
struct Pointers {
    number_mask: u32,
}

impl Default for Pointers {
    fn default() -> Self {
        Self { number_mask: u32::MAX >> 1 }
    }
}

impl Pointers {
    #[inline]
    fn tag(self, bits: u32) -> u32 {
        bits & !(self.number_mask << 1 | 1)
    }

    #[inline]
    fn to(self, number: u64, fingerprint: Fingerprint, has_link: bool) -> u32 {
        self.tag((fingerprint.0 >> 8) as u32) | (number as u32 & self.number_mask) << 1 | u32::from(has_link)
    }

    /// Its entry, if that is one of these. A pointer whose number has wrapped only lengthens a walk.
    #[inline]
    fn entry(self, pointer: u32, numbers: &Range<u64>) -> Option<u64> {
        let place = (pointer >> 1).wrapping_sub(numbers.start as u32) & self.number_mask;
        Some(numbers.start + u64::from(place)).filter(|&number| number < numbers.end)
    }
}

/// Entries are numbered from the first ever pushed. Their owner keeps their hashes.
#[derive(Debug, Default)]
pub struct Chains {
    /// The pointer to each bucket's newest entry.
    heads: Table<4>,
    /// The table of the entries before this number, until they have left.
    outgrown: Option<(Table<4>, u64)>,
    /// `None` if the queue's length has no bound.
    most_buckets: Option<usize>,
    /// The pointer from each entry to the one before it in its bucket.
    links: Queue<u32>,
    pointers: Pointers,
}

impl Chains {
    /// For a queue that never has more than `most` entries.
    pub fn starting_at(first: u64, most: usize) -> Self {
        let most_buckets = Some((most * 5 / 8).next_power_of_two().max(RELINKED_UP_TO));
        let pointers = Pointers { number_mask: ((2 * most).next_power_of_two().min(1 << 31) - 1) as u32 };
        Self { links: Queue::starting_at(first), most_buckets, pointers, ..Self::default() }
    }

    #[inline]
    pub fn first(&self) -> u64 {
        self.links.numbers().start
    }

    /// The number that the next entry will get.
    #[inline]
    pub fn end(&self) -> u64 {
        self.links.numbers().end
    }

    /// `hash_of` gives the hashes of earlier entries, for when the table grows.
    #[inline]
    pub fn push(&mut self, hash: u64, hash_of: impl Fn(u64) -> u64) {
        self.extend(&[hash], hash_of);
    }

    /// The same for a few, whose buckets should have been [fetched](Self::fetch).
    #[inline]
    pub fn extend(&mut self, hashes: &[u64], hash_of: impl Fn(u64) -> u64) {
        let load = if self.heads.len() < SPARSE_UP_TO { 4 } else { 1 };
        let is_full = (self.end() - self.first()) as usize * load >= self.heads.len();
        if is_full && Some(self.heads.len()) != self.most_buckets {
            self.grow(hash_of);
        }
        self.link(hashes);
    }

    #[inline]
    fn link(&mut self, hashes: &[u64]) {
        let (mut numbers, pointers, heads) = (self.links.numbers(), self.pointers, &mut *self.heads);
        self.links.extend(hashes.iter().map(|&hash| {
            let head = &mut heads[bucket(heads, fingerprint(hash))];
            let before = u32::from_ne_bytes(*head);
            *head =
                pointers.to(numbers.end, fingerprint(hash), pointers.entry(before, &numbers).is_some()).to_ne_bytes();
            numbers.end += 1;
            before
        }));
    }

    #[cold]
    fn grow(&mut self, hash_of: impl Fn(u64) -> u64) {
        let numbers = self.links.numbers();
        if let Some(most) = self.most_buckets.filter(|_| self.heads.len() >= RELINKED_UP_TO) {
            self.outgrown = Some((std::mem::replace(&mut self.heads, Table::zeroed(most)), numbers.end));
            return;
        }
        self.heads = Table::zeroed((self.heads.len() * 2).max(1_024));
        self.heads.fill(self.pointers.to(numbers.start.wrapping_sub(1), Fingerprint(0), false).to_ne_bytes());
        self.links = Queue::starting_at(numbers.start);
        for number in numbers.clone() {
            self.fetch(fingerprint(hash_of((number + FETCHED_AHEAD).min(numbers.end - 1))));
            self.link(&[hash_of(number)]);
        }
    }

    /// Forgets the entries before `first`.
    pub fn forget_before(&mut self, first: u64) {
        self.links.forget_before(first);
        self.outgrown.take_if(|&mut (_, end)| end <= first);
    }

    /// Asks for the fingerprint's bucket ahead of its use, so that cache misses overlap.
    #[inline]
    pub fn fetch(&self, fingerprint: Fingerprint) {
        fetch_bucket(&self.heads, fingerprint);
    }

    /// Asks for the buckets of these, and then for their chains, one step of all at a time.
    pub fn fetch_chains(&self, wanted: &[Fingerprint]) {
        for (heads, numbers) in self.tables() {
            wanted.iter().for_each(|&fingerprint| fetch_bucket(heads, fingerprint));
            let heads = wanted.iter().map(|&fingerprint| u32::from_ne_bytes(heads[bucket(heads, fingerprint)]));
            let follow =
                |pointer: u32, end| self.pointers.entry(pointer, &(numbers.start..end)).filter(|_| pointer & 1 == 1);
            let mut linked = Vec::from_iter(heads.filter_map(|pointer| follow(pointer, numbers.end)));
            while !linked.is_empty() {
                linked.iter().for_each(|&number| prefetch_read_data::<u32, 0>(self.links.get(number)));
                linked.retain_mut(|number| {
                    follow(*self.links.get(*number), *number).map(|next| *number = next).is_some()
                });
            }
        }
    }

    /// Adds those of `wanted` that have [candidates](Self::candidates) to `found`, some more than once. It takes one step along all
    /// their chains at a time, with no branch on what it reads, so that the cache misses overlap.
    pub fn find_candidates(&self, wanted: &[Fingerprint], found: &mut Vec<Fingerprint>) {
        let (pointers, mut steps) = (self.pointers, [(Fingerprint(0), 0, 0); WALKED_TOGETHER]);
        for (wanted, (heads, numbers)) in wanted.chunks(WALKED_TOGETHER).flat_map(|it| repeat(it).zip(self.tables())) {
            for (step, &fingerprint) in steps.iter_mut().zip(wanted) {
                *step = (fingerprint, u32::from_ne_bytes(heads[bucket(heads, fingerprint)]), numbers.end);
            }
            let mut walking = wanted.len();
            while walking > 0 {
                for place in 0..std::mem::take(&mut walking) {
                    let (fingerprint, pointer, end) = steps[place];
                    let entry = pointers.entry(pointer, &(numbers.start..end));
                    if entry.is_some() & (pointers.tag(pointer) == pointers.to(0, fingerprint, false)) {
                        found.push(fingerprint);
                    }
                    steps[walking] = (fingerprint, pointer, entry.unwrap_or(numbers.start));
                    walking += usize::from(entry.is_some() & (pointer & 1 == 1));
                }
                steps[..walking].iter_mut().for_each(|(_, pointer, number)| *pointer = *self.links.get(*number));
            }
        }
    }

    /// Each table that has entries, with their numbers, newest first.
    #[inline]
    fn tables(&self) -> impl Iterator<Item = (&[[u8; 4]], Range<u64>)> {
        let (older, middle) = self.outgrown.as_ref().map_or((&[][..], self.first()), |(heads, end)| (&**heads, *end));
        let both = [(&*self.heads, middle..self.end()), (older, self.first()..middle)];
        both.into_iter().filter(|(_, numbers)| !numbers.is_empty())
    }

    /// The entries that may have this fingerprint, newest first.
    #[inline]
    pub fn candidates(&self, fingerprint: Fingerprint) -> impl Iterator<Item = u64> {
        let (mut tables, mut rest, pointers) = (self.tables(), None, self.pointers);
        let start =
            move |(heads, numbers): (&[[u8; 4]], _)| (u32::from_ne_bytes(heads[bucket(heads, fingerprint)]), numbers);
        std::iter::from_fn(move || {
            loop {
                let (pointer, numbers) = rest.take().or_else(|| tables.next().map(start))?;
                let Some(number) = pointers.entry(pointer, &numbers) else { continue };
                rest = (pointer & 1 == 1).then(|| (*self.links.get(number), numbers.start..number));
                if pointers.tag(pointer) == pointers.to(0, fingerprint, false) {
                    return Some(number);
                }
            }
        })
    }
}

#[inline]
fn fetch_bucket(heads: &[[u8; 4]], fingerprint: Fingerprint) {
    prefetch_read_data::<_, 0>(heads.as_ptr().wrapping_add(bucket(heads, fingerprint)));
}

#[inline]
fn bucket(heads: &[[u8; 4]], fingerprint: Fingerprint) -> usize {
    fingerprint.0 as usize & heads.len().wrapping_sub(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_queue_grows_without_linking_its_entries_again() {
        let hash_of = |number: u64| (number % 20_000).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (mut chains, relinked) = (Chains::starting_at(0, 400_000), std::cell::Cell::new(0));
        for number in 0..400_000 {
            chains.push(hash_of(number), |earlier| {
                relinked.set(earlier);
                hash_of(earlier)
            });
            chains.forget_before(number.saturating_sub(299_999));
            let found = chains.candidates(fingerprint(hash_of(number))).filter(|&it| hash_of(it) == hash_of(number));
            assert!(number % 100 != 0 || found.eq((chains.first()..=number).rev().step_by(20_000)));
        }
        assert!(relinked.get() < 20_000, "{relinked:?}");
    }

    #[test]
    fn a_walk_of_many_chains_finds_the_fingerprints_that_have_candidates() {
        let hash_of = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        let mut chains = Chains::starting_at(0, 400_000);
        for number in 0..600_000 {
            chains.push(hash_of(number), hash_of);
            chains.forget_before(number.saturating_sub(399_999));
            if number % 25_000 == 0 {
                let wanted = Vec::from_iter((0..700_000).step_by(701).map(|it| fingerprint(hash_of(it))));
                let mut found = Vec::new();
                chains.find_candidates(&wanted, &mut found);
                assert!(wanted.iter().all(|it| found.contains(it) == chains.candidates(*it).next().is_some()));
            }
        }
    }

    #[test]
    fn entries_are_found_until_they_leave_even_as_their_numbers_wrap() {
        let start = u64::from(u32::MAX) - 3_000;
        let hash_of = |number: u64| (number % 700).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut chains = Chains::starting_at(start, 2_000);
        for number in start..start + 6_000 {
            chains.push(hash_of(number), hash_of);
            chains.forget_before(number.saturating_sub(1_999).max(start));
            let hash = hash_of(number - 123);
            let found = chains.candidates(fingerprint(hash)).filter(|&entry| hash_of(entry) == hash);
            assert!(found.eq((chains.first()..=number).rev().filter(|&entry| hash_of(entry) == hash)));
        }
    }
}
