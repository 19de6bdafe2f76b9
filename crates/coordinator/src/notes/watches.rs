//! The traces that a coordinator watches in its hosts' place. Every note is looked up here, and nearly all miss.

use backtrail_model::Fingerprint;
use backtrail_model::fetch::fetch;
use hashbrown::HashTable;

const PLACE_BITS: u32 = 24;
/// About 1 miss in 50 passes a full sieve.
const WATCHES_A_WORD: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Watch {
    /// The fingerprint, above its place in the batch.
    placed: u64,
    batch: u64,
}

impl Watch {
    fn new(fingerprint: Fingerprint, batch: u64, place: u32) -> Self {
        assert!(place >> PLACE_BITS == 0, "no batch has more traces than a coordinator");
        Self { placed: fingerprint.0 << PLACE_BITS | u64::from(place), batch }
    }

    fn fingerprint(&self) -> Fingerprint {
        Fingerprint(self.placed >> PLACE_BITS)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Match {
    pub fingerprint: Fingerprint,
    pub batch: u64,
    pub place: u32,
}

/// The table reads both ends of a hash.
fn hash(fingerprint: Fingerprint) -> u64 {
    fingerprint.0 << PLACE_BITS ^ fingerprint.0
}

#[derive(Debug, Default)]
pub(crate) struct Watches {
    table: HashTable<Watch>,
    /// A Bloom filter. Unlike the table it can be fetched ahead, for a whole batch of notes. It is built again when it is full.
    sieve: Vec<u64>,
    sieved: usize,
}

impl Watches {
    pub(crate) fn add(&mut self, fingerprint: Fingerprint, batch: u64, place: u32) {
        self.table.insert_unique(hash(fingerprint), Watch::new(fingerprint, batch, place), |it| hash(it.fingerprint()));
        if self.sieved < self.sieve.len() * WATCHES_A_WORD {
            self.sieved += 1;
            return set_bits(&mut self.sieve, fingerprint);
        }
        self.sieved = self.table.len();
        self.sieve = vec![0; (self.sieved * 3 / 2 / WATCHES_A_WORD).max(16).next_power_of_two()];
        self.table.iter().for_each(|watch| set_bits(&mut self.sieve, watch.fingerprint()));
    }

    pub(super) fn remove(&mut self, fingerprint: Fingerprint, batch: u64, place: u32) {
        if let Ok(entry) = self.table.find_entry(hash(fingerprint), |&it| it == Watch::new(fingerprint, batch, place)) {
            entry.remove();
        }
        if self.table.is_empty() {
            *self = Self::default();
        }
    }

    /// Each watch on any of these.
    pub(crate) fn matching(&self, notes: &[Fingerprint]) -> Vec<Match> {
        let (mut found, word) = (Vec::new(), |&note: &Fingerprint| &self.sieve[word_of(&self.sieve, note)]);
        for some in notes.chunks(64).filter(|_| !self.table.is_empty()) {
            some.iter().map(word).for_each(fetch);
            for &note in some.iter().filter(|note| note.sieve_bits() & !word(note) == 0) {
                let same = self.table.iter_hash(hash(note)).filter(|it| it.fingerprint() == note);
                let place = |it: &Watch| (it.placed % (1 << PLACE_BITS)) as u32;
                found.extend(same.map(|it| Match { fingerprint: note, batch: it.batch, place: place(it) }));
            }
        }
        found
    }

    pub(super) fn len(&self) -> usize {
        self.table.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.table.allocation_size() + size_of_val(&self.sieve[..])
    }
}

fn word_of(sieve: &[u64], fingerprint: Fingerprint) -> usize {
    fingerprint.0 as usize & (sieve.len() - 1)
}

fn set_bits(sieve: &mut [u64], fingerprint: Fingerprint) {
    sieve[word_of(sieve, fingerprint)] |= fingerprint.sieve_bits();
}

#[test]
fn exactly_the_watches_that_have_not_ended_are_matched_as_they_turn_over() {
    let fingerprint = |number: u64| backtrail_model::ClusterKey(7).fingerprint(u128::from(number / 2).into());
    let (mut watches, all) = (Watches::default(), Vec::from_iter((0..5_000).step_by(2).map(fingerprint)));
    for number in 0..5_000 {
        watches.add(fingerprint(number), number, 7);
        number.checked_sub(700).into_iter().for_each(|ended| watches.remove(fingerprint(ended), ended, 7));
        if number % 50 == 0 {
            let found =
                std::collections::BTreeSet::from_iter(watches.matching(&all).iter().map(|it| (it.batch, it.place)));
            assert!(found.into_iter().eq((number.saturating_sub(699)..=number).map(|batch| (batch, 7))));
        }
    }
}
