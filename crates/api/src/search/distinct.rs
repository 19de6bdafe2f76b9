//! Collecting the distinct hashes of a segment's terms.
//!
//! A segment has about a million, so a hash set of them misses the processor's cache on most inserts. Here a small table
//! stops most repeats, the rest are appended to a list, and a sort removes those that got through.

/// The table takes 128 KiB.
const RECENT: usize = 1 << 14;
/// The list is not sorted early unless it has this many hashes.
const LEAST_TO_SORT: usize = 1 << 21;

pub(super) struct Distinct {
    /// For each value of a hash's low bits, the last hash that had it.
    recent: Vec<u64>,
    list: Vec<u64>,
    sort_at: usize,
}

impl Distinct {
    pub fn new() -> Self {
        // No hash belongs in the place where its complement does.
        let recent = (0..RECENT as u64).map(|place| !place).collect();
        Self { recent, list: Vec::new(), sort_at: LEAST_TO_SORT }
    }

    #[inline]
    pub fn insert(&mut self, hash: u64) {
        if std::mem::replace(&mut self.recent[hash as usize % RECENT], hash) != hash {
            self.list.push(hash);
            if self.list.len() == self.sort_at {
                self.sort();
            }
        }
    }

    fn sort(&mut self) {
        self.list.sort_unstable();
        self.list.dedup();
        self.sort_at = LEAST_TO_SORT.max(2 * self.list.len());
    }

    pub fn into_sorted(mut self) -> Vec<u64> {
        self.sort();
        self.list
    }
}

#[test]
fn each_hash_comes_out_once_and_repeats_take_bounded_memory() {
    let hashes: Vec<u64> = (0..4 * RECENT as u64).chain([u64::MAX - 1, u64::MAX]).collect();
    let mut distinct = Distinct::new();
    hashes.iter().rev().cycle().take(LEAST_TO_SORT * 5 / 4).for_each(|&hash| distinct.insert(hash));
    assert!(distinct.list.len() < LEAST_TO_SORT);
    assert_eq!(distinct.into_sorted(), hashes);
}
