//! A Bloom filter in front of the index and the evicted set, so that a roll call's "no" costs one cache miss.
//!
//! Only roll calls bring it up to date, and only once probing without it has cost as much as that would. So a host that
//! gets few pays little. It cannot forget, and is built again once it is full: after at least half as many new traces
//! as it was built from.

use std::ops::Range;

use backtrail_model::Fingerprint;

use super::chains::fingerprint;
use super::table::Table;

/// With four bits set for each, about 1 miss in 50 passes a full sieve.
const TRACES_A_WORD: usize = 6;
/// Words are fetched this many at a time before any is looked at, so that their cache misses overlap.
const GROUP: usize = 64;
/// A probe of the indexes themselves costs about as much as adding this many traces.
const PROBE_COST: usize = 4;

#[derive(Debug, Default)]
pub struct Sieve {
    words: Table<8>,
    /// The traces that set a new bit.
    traces: usize,
    /// For each of the two queues that it covers, the number of the first entry that it lacks.
    ends: [u64; 2],
    /// The fingerprints asked about since it was last up to date.
    probes: usize,
}

impl Sieve {
    /// Whether to bring it up to date with these queues for a batch of this many fingerprints.
    pub fn is_worth_updating(&mut self, queues: &[Range<u64>; 2], probes: usize) -> bool {
        let lacks = queues.iter().zip(self.ends).map(|(queue, end)| (queue.start.max(end)..queue.end).count());
        self.probes += probes;
        self.probes * PROBE_COST >= lacks.sum()
    }

    /// Takes the numbers of each queue's entries, and returns those that the caller must now add.
    pub fn begin_update(&mut self, mut queues: [Range<u64>; 2]) -> [Range<u64>; 2] {
        let count = |queues: &[Range<u64>; 2]| queues.iter().map(|queue| queue.clone().count()).sum::<usize>();
        self.probes = 0;
        let ends = std::mem::replace(&mut self.ends, [queues[0].end, queues[1].end]);
        let new = [0, 1].map(|place| queues[place].start.max(ends[place])..queues[place].end);
        if self.traces + count(&new) < self.words.len() * TRACES_A_WORD {
            queues = new;
        } else {
            self.words = Table::zeroed((count(&queues) * 3 / 2 / TRACES_A_WORD).max(256).next_power_of_two());
            self.traces = 0;
        }
        queues
    }

    pub fn extend(&mut self, hashes: impl Iterator<Item = u64>) {
        let (words, mut all, mut group) = (&mut *self.words, hashes.map(fingerprint).peekable(), Vec::new());
        while all.peek().is_some() {
            group.extend(all.by_ref().take(GROUP).inspect(|&fingerprint| fetch(words, fingerprint)));
            for fingerprint in group.drain(..) {
                let (word, bits) = (&mut words[place(words, fingerprint)], fingerprint.sieve_bits());
                self.traces += usize::from(bits & !u64::from_ne_bytes(*word) != 0);
                *word = (u64::from_ne_bytes(*word) | bits).to_ne_bytes();
            }
        }
    }

    /// Every fingerprint that was added, and a few that were not, with their places.
    pub fn sift(&self, batch: &[Fingerprint]) -> Vec<(u32, Fingerprint)> {
        let (words, mut passed) = (&*self.words, Vec::new());
        let is_set =
            |&(_, one): &(u32, Fingerprint)| one.sieve_bits() & !u64::from_ne_bytes(words[place(words, one)]) == 0;
        for (first, group) in (0..).step_by(GROUP).zip(batch.chunks(GROUP)) {
            group.iter().for_each(|&fingerprint| fetch(words, fingerprint));
            passed.extend((first..).zip(group.iter().copied()).filter(is_set));
        }
        passed
    }
}

#[inline]
fn place(words: &[[u8; 8]], fingerprint: Fingerprint) -> usize {
    fingerprint.0 as usize & (words.len() - 1)
}

#[inline]
fn fetch(words: &[[u8; 8]], fingerprint: Fingerprint) {
    branches::prefetch_read_data::<_, 0>(words.as_ptr().wrapping_add(place(words, fingerprint)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_passes_all_that_the_queues_hold_and_few_others_as_they_turn_over() {
        let hash_of = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        let (mut sieve, mut added) = (Sieve::default(), 0);
        for end in (0..100_000_u64).step_by(777) {
            let [oldest, evicted] = [12_000, 4_000].map(|age| end.saturating_sub(age));
            for numbers in sieve.begin_update([evicted..end, oldest..evicted]) {
                sieve.extend(numbers.inspect(|_| added += 1).map(hash_of));
            }
            let held: Vec<_> = (oldest..end).map(|number| fingerprint(hash_of(number))).collect();
            assert!(sieve.sift(&held).into_iter().eq((0..).zip(held)));
            assert!(
                sieve.sift(&Vec::from_iter((1_000_000..1_002_000).map(|other| fingerprint(hash_of(other))))).len() < 70
            );
        }
        assert!(added < 500_000, "{added}");
    }
}
