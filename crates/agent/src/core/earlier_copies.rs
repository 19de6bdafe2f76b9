//! The exported spans that came before the agent restarted.
//!
//! The judge and the rates remember spans only in memory, and an exporter repeats a batch just when its agent has gone. The pool
//! outlives the agent, so it is asked for as long as it has records from before the restart.

use std::collections::BTreeMap;

use backtrail_model::TraceId;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, flag};
use backtrail_rules::record_has_failed;

use super::Agent;
use super::templates::span_of;

/// Finding the pool's oldest record looks at every block, so it is done this seldom.
const CHECK_MS: u64 = 1_000;

#[derive(Default)]
pub struct EarlierCopies {
    /// The time of the pool's last record at the restart, until that is evicted.
    pub until_ms: Option<u64>,
    next_check_ms: u64,
    /// The trace that was read last, since a trace's spans come together.
    trace: TraceId,
    /// Its spans by ID, start and whether they are a visit's own: the latest end, and whether that copy failed.
    spans: BTreeMap<(u64, u64, bool), (u64, bool)>,
}

fn key(header: &Header, head: &SpanHead<'_>) -> (u64, u64, bool) {
    (head.id, head.start_unix_ns, header.flags & flag::TOP != 0)
}

impl Agent {
    /// Whether the span was counted and judged before the restart. If only a copy of it while open was, the rates are told of that.
    #[inline]
    pub(super) fn came_before_restart(&mut self, header: &Header, span: &[u8]) -> bool {
        self.earlier_copies.until_ms.is_some() && header.flags & flag::REPEATABLE != 0 && self.find_copy(header, span)
    }

    #[cold]
    fn find_copy(&mut self, header: &Header, span: &[u8]) -> bool {
        if self.earlier_copies.trace != header.trace {
            self.read_earlier_copies(header.trace);
        }
        if self.earlier_copies.spans.is_empty() {
            return false;
        }
        let head = SpanHead::scan_timing(span);
        let Some(&(end_unix_ns, has_failed)) = self.earlier_copies.spans.get(&key(header, &head)) else { return false };
        let is_news = head.end_unix_ns > end_unix_ns
            || head.end_unix_ns == end_unix_ns && !has_failed && record_has_failed(header.flags, span);
        if is_news && header.flags & flag::TOP != 0 {
            self.rates.recall_copy(header.trace, &SpanHead { end_unix_ns, ..head }, has_failed);
        }
        !is_news
    }

    fn read_earlier_copies(&mut self, trace: TraceId) {
        let (pool, EarlierCopies { until_ms, next_check_ms, trace: last, spans }) =
            (&mut self.pool, &mut self.earlier_copies);
        if self.now.ms >= *next_check_ms {
            *next_check_ms = self.now.ms + CHECK_MS;
            until_ms.take_if(|until_ms| pool.log.oldest_ms().is_none_or(|oldest_ms| oldest_ms > *until_ms));
        }
        *last = trace;
        spans.clear();
        let extents = pool.log.extents(self.settings.key.hash(trace));
        for extent in Vec::from_iter(extents.filter(|&extent| Some(pool.log.extent_ms(extent)) <= *until_ms)) {
            for (record, _) in pool.log.read(&pool.memory, extent, trace) {
                if record.header.flags & flag::REPEATABLE != 0
                    && let Some(span) = span_of(&self.templates, record.body)
                {
                    let head = SpanHead::scan_timing(&span);
                    let latest = spans.entry(key(&record.header, &head)).or_default();
                    *latest = (head.end_unix_ns, record_has_failed(record.header.flags, &span)).max(*latest);
                }
            }
        }
    }
}
