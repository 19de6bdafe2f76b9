//! The exported spans that have fired, so that an exporter's or a Collector's repeat of one does not fire again.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use backtrail_model::TraceId;
use backtrail_model::proto::SpanHead;

/// The triggers in each of two generations. Full, they take about 2 MiB.
const GENERATION: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct Replays {
    newer: BTreeSet<u64>,
    older: BTreeSet<u64>,
}

impl Replays {
    /// Notes that the span fires the rule. Its attributes do not count, since a Collector may have changed them.
    pub fn is_new(&mut self, trace: TraceId, service: &str, head: &SpanHead<'_>, rule: &str) -> bool {
        let mut hasher = DefaultHasher::new();
        (trace, service, head.id, head.start_unix_ns, head.end_unix_ns, rule).hash(&mut hasher);
        if self.newer.len() == GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(hasher.finish()) && !self.older.contains(&hasher.finish())
    }
}
