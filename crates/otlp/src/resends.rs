//! Drops the counted spans that an exporter sends again, so that the agent sees each visit begin and end once.
//!
//! It remembers only recent spans, and nothing across a restart. Verdicts do not depend on it: records from OTLP are
//! marked repeatable, and coordinators count each of those once.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

/// The spans in each of two generations. Full, they take about 2 MiB.
const GENERATION: usize = 100_000;

#[derive(Default)]
pub struct Resends {
    newer: foldhash::HashSet<u64>,
    older: foldhash::HashSet<u64>,
}

impl Resends {
    /// Notes each of the ascending `spans`, and removes from `records` those that were noted before.
    pub fn remove_from(&mut self, records: &mut Vec<u8>, spans: &[Range<usize>]) {
        let resent: Vec<_> = spans.iter().filter(|&span| !self.is_new(xxh3_64(&records[span.clone()]))).collect();
        for span in resent.into_iter().rev() {
            records.drain(span.clone());
        }
    }

    fn is_new(&mut self, hash: u64) -> bool {
        if self.newer.len() == GENERATION {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(hash) && !self.older.contains(&hash)
    }
}
