//! Hashes that are remembered for a while.

use foldhash::HashSet;

use crate::time::{Instant, Micros};

const MOST_IN_A_PERIOD: usize = 400_000;

/// A hash stays for between one and two periods, unless too many follow it.
#[derive(Debug, Default)]
pub(crate) struct Recent {
    current: HashSet<u64>,
    previous: HashSet<u64>,
    turned_at: Instant,
}

impl Recent {
    pub(crate) fn age(&mut self, period: Micros, now: Instant) {
        if now - self.turned_at > period || self.current.len() >= MOST_IN_A_PERIOD {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.turned_at = now;
        }
    }

    pub(crate) fn insert(&mut self, hash: u64) {
        self.current.insert(hash);
    }

    pub(crate) fn contains(&self, hash: u64) -> bool {
        self.current.contains(&hash) || self.previous.contains(&hash)
    }
}
