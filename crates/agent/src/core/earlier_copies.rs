//! The exported spans that came before the agent restarted.
//!
//! The judge and the rates remember spans only in memory, and an exporter repeats a batch just when its agent has gone. The pool
//! outlives the agent, so it is asked for as long as it has records from before the restart.

use backtrail_model::TraceId;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, flag};
use backtrail_model::work::step;
use backtrail_rules::record_has_failed;

use super::templates::span_of;
use super::{Agent, Map};

/// Finding the pool's oldest record looks at every block, so it is done this seldom.
const CHECK_MS: u64 = 1_000;
/// A trace whose reading takes more extents and spans than this is read only once. An SDK exports spans as they end, so
/// traces alternate.
const MOST_READ_AGAIN: usize = 16;

/// A span's [`key`], and its end with whether it failed in the lowest bit. A trace's are in order.
type EarlierCopy = (u64, u64);

#[derive(Default)]
pub struct EarlierCopies {
    /// The time of the pool's last record at the restart, until that is evicted.
    pub until_ms: Option<u64>,
    next_check_ms: u64,
    /// The small trace that was read last.
    last: (TraceId, Box<[EarlierCopy]>),
    /// The other traces that have been read. They take at most 16 bytes for each span that the pool had at the restart.
    large: Map<TraceId, Box<[EarlierCopy]>>,
}

impl EarlierCopies {
    fn of(&self, trace: TraceId) -> Option<&[EarlierCopy]> {
        if self.last.0 == trace { Some(&self.last.1) } else { self.large.get(&trace).map(|copies| &**copies) }
    }
}

/// A hash of the span's ID, its start and whether it is a visit's own.
fn key(header: &Header, head: &SpanHead<'_>) -> u64 {
    TraceId::from(u128::from(head.id) << 64 | u128::from(head.start_unix_ns)).spread((header.flags & flag::TOP).into())
}

/// The greater of two copies' outcomes is the one that counts.
fn outcome(header: &Header, head: &SpanHead<'_>, span: &[u8]) -> u64 {
    head.end_unix_ns << 1 | u64::from(record_has_failed(header.flags, span))
}

impl Agent {
    /// Whether the span was counted and judged before the restart. If only a copy of it while open was, the rates are told of that.
    #[inline]
    pub(super) fn came_before_restart(&mut self, header: &Header, span: &[u8]) -> bool {
        self.earlier_copies.until_ms.is_some() && header.flags & flag::REPEATABLE != 0 && self.find_copy(header, span)
    }

    #[cold]
    fn find_copy(&mut self, header: &Header, span: &[u8]) -> bool {
        if self.now.ms >= self.earlier_copies.next_check_ms {
            self.earlier_copies.next_check_ms = self.now.ms + CHECK_MS;
            if self.pool.log.oldest_ms().is_none_or(|oldest_ms| Some(oldest_ms) > self.earlier_copies.until_ms) {
                self.earlier_copies = EarlierCopies::default();
                return false;
            }
        }
        if self.earlier_copies.of(header.trace).is_none() {
            self.read_earlier_copies(header.trace);
        }
        let Some(copies @ [_, ..]) = self.earlier_copies.of(header.trace) else { return false };
        let head = SpanHead::scan_timing(span);
        let key = key(header, &head);
        let up_to_own = &copies[..copies.partition_point(|&(other, _)| other <= key)];
        let Some(&(_, earlier)) = up_to_own.last().filter(|&&(other, _)| other == key) else { return false };
        let is_news = outcome(header, &head, span) > earlier;
        if is_news && header.flags & flag::TOP != 0 {
            self.rates.recall_copy(header.trace, &SpanHead { end_unix_ns: earlier >> 1, ..head }, earlier & 1 != 0);
        }
        !is_news
    }

    fn read_earlier_copies(&mut self, trace: TraceId) {
        let (pool, EarlierCopies { until_ms, last, large, .. }) = (&mut self.pool, &mut self.earlier_copies);
        let (extents, mut copies) = (Vec::from_iter(pool.log.extents(self.settings.key.hash(trace))), Vec::new());
        for &extent in extents.iter().inspect(step) {
            if Some(pool.log.extent_ms(extent)) > *until_ms {
                continue;
            }
            for (record, _) in pool.log.read(&pool.memory, extent, trace).inspect(step) {
                if record.header.flags & flag::REPEATABLE != 0
                    && let Some(span) = span_of(&self.templates, record.body)
                {
                    let head = SpanHead::scan_timing(&span);
                    copies.push((key(&record.header, &head), outcome(&record.header, &head, &span)));
                }
            }
        }
        copies.sort_unstable();
        match extents.len() + copies.len() > MOST_READ_AGAIN {
            true => drop(large.insert(trace, copies.into())),
            false => *last = (trace, copies.into()),
        }
    }
}
