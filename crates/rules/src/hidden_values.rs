//! The hidden values of a trace's spans on one host, which another of its spans may repeat.

use std::collections::{BTreeSet, HashSet};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::redact::{MOST_COMPARED, SHORTEST_REPEATED};
use crate::spelling::{Reading, Spelt, spellings};

/// A longer value is looked for only in its own span.
const LONGEST: usize = 256;
/// It makes about a megabyte.
const MOST_HASHES: usize = 1 << 16;

/// Only hashes are kept: of each value, and of its first bytes, which rule out most places in a text at once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct HiddenValues {
    hashes: HashSet<u64, FixedState>,
    /// The values' lengths, so that a word which only begins like a value costs few hashes.
    lengths: BTreeSet<usize>,
}

fn hash(bytes: &[u8], is_whole: bool) -> u64 {
    FixedState::default().hash_one((bytes, is_whole))
}

impl HiddenValues {
    pub fn insert(&mut self, value: &[u8]) {
        for plain in spellings(value) {
            if plain.len() <= LONGEST && self.hashes.len() < MOST_HASHES {
                self.hashes.extend([hash(&plain[..SHORTEST_REPEATED], false), hash(&plain, true)]);
                self.lengths.insert(plain.len());
            }
        }
    }

    /// False only if a text with this plain reading repeats no value.
    pub fn may_be_in(&self, plain: &[u8]) -> bool {
        plain.windows(SHORTEST_REPEATED).any(|head| self.hashes.contains(&hash(head, false)))
    }

    /// The parts of `text` that spell a value, as whole words or numbers. It is all of a text that takes too long to search.
    pub fn repeated_in<'a>(&self, text: &'a [u8]) -> Vec<&'a [u8]> {
        let (spelt, mut compared) = (Spelt::new(text), 0);
        let each = spelt.readings.iter().map(|reading| self.repeated_in_reading(text, reading, &mut compared));
        let found: Option<Vec<_>> = each.collect();
        found.filter(|_| !spelt.is_too_deep).map_or(vec![text], |found| found.concat())
    }

    fn repeated_in_reading<'a>(
        &self,
        text: &'a [u8],
        reading: &Reading,
        compared: &mut usize,
    ) -> Option<Vec<&'a [u8]>> {
        let mut found = Vec::new();
        for (start, head) in reading.plain.windows(SHORTEST_REPEATED).enumerate() {
            if !reading.is_boundary(text, start) || !self.hashes.contains(&hash(head, false)) {
                continue;
            }
            for end in self.lengths.range(..=reading.plain.len() - start).map(|len| start + len) {
                if reading.is_boundary(text, end) {
                    *compared += end - start;
                    let is_value = self.hashes.contains(&hash(&reading.plain[start..end], true));
                    found.extend(is_value.then(|| &text[reading.place_of(start..end)]));
                }
            }
            if *compared > MOST_COMPARED {
                return None;
            }
        }
        Some(found)
    }
}

#[test]
fn a_value_that_follows_an_escape_is_a_word_of_its_own() {
    let mut values = HiddenValues::default();
    ["4111222233334444", "adalovelace"].iter().for_each(|value| values.insert(value.as_bytes()));
    for text in ["q=card%204111222233334444", "next=%2Fusers%2Fadalovelace", r"user\nadalovelace"] {
        assert!(!values.repeated_in(text.as_bytes()).is_empty(), "{text}");
    }
    assert!(values.repeated_in(b"204111222233334444 Fadalovelace").is_empty());
}
