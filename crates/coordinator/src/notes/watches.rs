//! The traces that a coordinator watches in its hosts' place. Every note is looked up here, and nearly all miss.

use backtrail_model::Fingerprint;
use hashbrown::HashTable;

const PLACE_BITS: u32 = 24;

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

/// The table reads both ends of a hash.
fn hash(fingerprint: Fingerprint) -> u64 {
    fingerprint.0 << PLACE_BITS ^ fingerprint.0
}

#[derive(Debug, Default)]
pub(crate) struct Watches(HashTable<Watch>);

impl Watches {
    pub(crate) fn add(&mut self, fingerprint: Fingerprint, batch: u64, place: u32) {
        self.0.insert_unique(hash(fingerprint), Watch::new(fingerprint, batch, place), |it| hash(it.fingerprint()));
    }

    pub(super) fn remove(&mut self, fingerprint: Fingerprint, batch: u64, place: u32) {
        if let Ok(entry) = self.0.find_entry(hash(fingerprint), |&it| it == Watch::new(fingerprint, batch, place)) {
            entry.remove();
        }
        if self.0.is_empty() {
            *self = Self::default();
        }
    }

    /// The batch and the place of each watch on the fingerprint.
    #[inline]
    pub(crate) fn of(&self, note: Fingerprint) -> impl Iterator<Item = (u64, u32)> {
        let same = self.0.iter_hash(hash(note)).filter(move |it| it.fingerprint() == note);
        same.map(|it| (it.batch, (it.placed % (1 << PLACE_BITS)) as u32))
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.allocation_size()
    }
}
