//! Drops the counted records that arrive a second time, so that the agent sees each visit begin and end once.
//!
//! It remembers only recent records, and nothing across a restart. Verdicts do not depend on it: records from OTLP are
//! marked repeatable, and coordinators count each of those once.

use backtrail_model::record::{LOOSE_VISIT, Record};
use xxhash_rust::xxh3::xxh3_64;

/// The records in each of two generations. Full, they take about 2 MiB.
const GENERATION: usize = 100_000;

#[derive(Default)]
pub struct Resends {
    newer: foldhash::HashSet<u64>,
    older: foldhash::HashSet<u64>,
}

impl Resends {
    /// Notes each counted record, and removes those that were noted before.
    pub fn remove_from(&mut self, records: &mut Vec<u8>) {
        let (mut read, mut kept) = (0, 0);
        while let Ok((record, len)) = Record::parse(&records[read..]) {
            if record.header.visit == LOOSE_VISIT || self.is_new(&records[read..read + len]) {
                if kept != read {
                    records.copy_within(read..read + len, kept);
                }
                kept += len;
            }
            read += len;
        }
        records.truncate(kept);
    }

    pub fn is_new(&mut self, bytes: &[u8]) -> bool {
        let hash = xxh3_64(bytes);
        if self.newer.len() == GENERATION {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(hash) && !self.older.contains(&hash)
    }
}
