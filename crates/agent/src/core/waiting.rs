//! Requests that wait for their slow threshold, [for their parent](super::relays) or [for a finding](super::suspects).
//! They wait in memory, and the pool has them too. So the journal holds only the time of the oldest, and
//! after a restart or a change of rules they are read from the pool again.

use backtrail_model::proto::SpanHead;
use backtrail_model::record::{LOOSE_VISIT, Record};
use backtrail_rules::Judge;

use super::Agent;
use super::suspects::has_unknown_caller;
use super::templates::span_of;

impl Agent {
    /// Whether a request may be about to turn out slow, or to be a gateway's. Until then it has no pin to keep a leaving host.
    pub fn awaits_thresholds(&self) -> bool {
        self.links.iter().any(|link| link.up)
            && (self.judge.timings.awaits_thresholds() || self.relays.since_ms().or(self.suspects.since_ms()).is_some())
    }

    pub(super) fn waiting_since_ms(&self) -> Option<u64> {
        [self.lost_waiting_ms, self.judge.timings.waiting_since_ms(), self.relays.since_ms(), self.suspects.since_ms()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Call it before each commit.
    pub(super) fn save_waiting(&mut self) {
        let since_ms = self.waiting_since_ms();
        self.changes.any |= std::mem::replace(&mut self.totals.waiting_since_ms, since_ms) != since_ms;
    }

    /// Reads the requests that the judge has lost. It runs after the agent's rules are set, since those give the names.
    pub(super) fn recall_waiting(&mut self) {
        // A change of rules leaves the relays as they are.
        let has_lost_relays = !std::mem::replace(&mut self.relays.are_recalled, true);
        let Some(since_ms) = self.lost_waiting_ms.take() else { return };
        self.judge.timings.forget_waiting();
        let has_lost_suspects = has_lost_relays && self.holds_triggers();
        let (pool, mut requests, mut relays, mut suspects) = (&mut self.pool, Vec::new(), Vec::new(), Vec::new());
        pool.log.scan(&pool.memory, since_ms..=u64::MAX, |Record { header, body }, came_ms| {
            let is_request = Judge::is_request(header.flags);
            if (is_request || has_lost_relays && header.visit == LOOSE_VISIT)
                && let Some(held) = self.sources.named(header.source, came_ms)
                && let Some(span) = span_of(&self.templates, body)
            {
                let came_ms = came_ms.max(since_ms);
                if self.relays.wants(&header, &span, &held.source) {
                    relays.extend(has_lost_relays.then(|| (header, span.into_owned(), held, came_ms)));
                } else if has_lost_suspects && is_request && has_unknown_caller(&header, &SpanHead::scan_timing(&span))
                {
                    suspects.push((header, span.into_owned(), held.source.clone(), came_ms));
                } else if is_request && let Some(cause) = self.judge.judge_again(&header, &span, &held.source, came_ms)
                {
                    requests.push((header.trace, cause, came_ms));
                }
            }
        });
        // Requests of operations that had a threshold lie among the others, and have fired already.
        let mut timings = std::mem::take(&mut self.judge.timings);
        suspects.retain(|(header, ..)| !self.has_fired_as_error(header.trace));
        timings.forget_waiting_of(|trace| self.has_fired(trace));
        requests.retain(|&(trace, ..)| !self.has_fired(trace) && !self.suspects.holds(trace));
        relays.retain(|(header, ..)| !self.has_fired_as_error(header.trace));
        relays.sort_by_key(|&(.., came_ms)| came_ms);
        self.judge.timings = timings;
        if has_lost_relays {
            self.relays.clear();
        }
        relays.into_iter().for_each(|(header, span, held, came_ms)| self.relays.hold(header, &span, held, came_ms));
        requests.into_iter().for_each(|(trace, cause, came_ms)| self.raise_slow(trace, cause, came_ms));
        suspects
            .into_iter()
            .for_each(|(header, span, source, came_ms)| self.judge_as_of(&header, &span, &source, came_ms));
    }
}
