//! This host's word on the candidates for a baseline, whichever host has found them.

use backtrail_model::TraceId;
use backtrail_model::record::flag;
use backtrail_rules::{decides_outcome, record_has_failed};
use backtrail_wire::inquiry::{Match, PoolMatches};

use super::RECORD_WORK;
use crate::core::Agent;
use crate::core::pin_redactor::MOST_READ_BYTES;
use crate::core::templates::span_of;

/// Reading an extent may unfold its whole block.
const EXTENT_WORK: usize = 64 << 10;

pub fn is_healthy(flags: u8, span: &[u8]) -> bool {
    flags & flag::CANCELLED == 0 && !record_has_failed(flags, span)
}

impl Agent {
    pub(super) fn is_flagged_or_running(&self, trace: TraceId) -> bool {
        self.is_pinned(trace)
            || self.ending(self.settings.key.hash(trace)).is_some()
            || self.refused_triggers.has(trace)
            || self.visits.is_running(trace)
    }

    /// Adds a trace to the answer, or with none ends it. Returns the work that it took.
    pub(super) fn vet(&mut self, trace: Option<TraceId>, answer: &mut PoolMatches) -> usize {
        let Some(trace) = trace else {
            answer.reached_age_ms = None;
            return 0;
        };
        let mut order = self.is_flagged_or_running(trace).then_some(Match::UNWELL);
        let (mut work, mut read) = (RECORD_WORK, 0);
        for extent in Vec::from_iter(self.pool.log.extents(self.settings.key.hash(trace))) {
            if order == Some(Match::UNWELL) || read >= MOST_READ_BYTES {
                break;
            }
            work += EXTENT_WORK;
            for (record, bytes) in self.pool.log.read(&self.pool.memory, extent, trace) {
                read += bytes.len();
                if decides_outcome(record.header.flags)
                    && let Some(span) = span_of(&self.templates, record.body)
                {
                    let is_well = is_healthy(record.header.flags, &span);
                    order = if is_well { order.or(Some(Match::ENDED_WELL)) } else { Some(Match::UNWELL) };
                }
            }
        }
        answer.matches.least.extend(order.map(|order| Match { order, trace }));
        work + read
    }
}
