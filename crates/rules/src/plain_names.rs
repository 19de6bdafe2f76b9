//! The names of visits that have ended and repeated no hidden value.
//!
//! A visit that is running or has crashed has a name and no attributes. So its name leaves the host only if it is one of these.

use std::collections::HashSet;

use foldhash::fast::FixedState;

/// Each generation holds this many, so a name that is in use stays however many others pass.
const MOST_NAMES: usize = 2048;
const LONGEST_NAME: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct PlainNames {
    /// The newer generation is first.
    generations: [HashSet<Box<[u8]>, FixedState>; 2],
}

impl PlainNames {
    pub fn note(&mut self, name: &[u8], is_plain: bool) {
        let [newer, older] = &mut self.generations;
        if !is_plain {
            newer.remove(name);
            older.remove(name);
        } else if name.len() <= LONGEST_NAME && !newer.contains(name) {
            if newer.len() == MOST_NAMES {
                *older = std::mem::take(newer);
            }
            newer.insert(name.into());
        }
    }

    pub fn contains(&self, name: &[u8]) -> bool {
        self.generations.iter().any(|names| names.contains(name))
    }
}
