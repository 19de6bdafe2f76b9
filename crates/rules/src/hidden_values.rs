//! The hidden values of a trace's spans on one host, which another of its spans may repeat.

use std::collections::HashSet;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::names::is_boundary;
use crate::redact::SHORTEST_REPEATED;

/// A longer value is looked for only in its own span.
const LONGEST: usize = 256;
/// It makes about a megabyte.
const MOST_HASHES: usize = 1 << 16;

/// Only hashes are kept: of each value, and of its first bytes, which rule out most places in a text at once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct HiddenValues(HashSet<u64, FixedState>);

fn hash(bytes: &[u8], is_whole: bool) -> u64 {
    FixedState::default().hash_one((bytes, is_whole))
}

impl HiddenValues {
    pub fn insert(&mut self, value: &[u8]) {
        if (SHORTEST_REPEATED..=LONGEST).contains(&value.len()) && self.0.len() < MOST_HASHES {
            self.0.extend([hash(&value[..SHORTEST_REPEATED], false), hash(value, true)]);
        }
    }

    /// The values that are in `text` as whole words or numbers.
    pub fn repeated_in<'a>(&self, text: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let starts = text.windows(SHORTEST_REPEATED).enumerate();
        let starts = starts.filter(|&(start, head)| is_boundary(text, start) && self.0.contains(&hash(head, false)));
        starts.flat_map(move |(start, _)| {
            let ends =
                (start + SHORTEST_REPEATED..=text.len().min(start + LONGEST)).filter(|&end| is_boundary(text, end));
            ends.map(move |end| &text[start..end]).filter(|part| self.0.contains(&hash(part, true)))
        })
    }
}
