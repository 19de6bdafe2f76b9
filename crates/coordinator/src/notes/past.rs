//! Which traces have a note that the index lacks: one that has aged, one from a host's *history*, or one for a visit that still runs.
//!
//! Hardly any flagged trace has such a note. So this keeps no hosts, and a trace that it has goes to every host.

use backtrail_model::Fingerprint;

use super::filter::Filter;
use crate::time::{Instant, Micros, millis};

/// The histories of this much time share a filter, since most of a host's traces are also others'.
const HISTORY_OPEN_FOR: Micros = millis(20_000);

#[derive(Debug, Default)]
pub(super) struct Past {
    closed: Vec<Filter>,
    history: Option<Filter>,
    /// The traces that the histories to come are expected to have, until a filter has been made for them.
    pub expected: usize,
    /// It has every note that came after this.
    whole_after: Option<Instant>,
}

impl Past {
    pub(super) fn add_aged(&mut self, filter: Filter) {
        self.closed.push(filter);
    }

    pub(super) fn add_history(&mut self, notes: &[Fingerprint]) {
        let expected = std::mem::take(&mut self.expected);
        let full = self.history.take_if(|open| open.room() < expected.max(notes.len()));
        let traces = (4 * full.as_ref().map_or(0, |full| full.traces).max(notes.len())).max(expected);
        self.closed.extend(full);
        self.history.get_or_insert_with(|| Filter::with_room_for(traces)).extend(notes);
    }

    fn filters(&self) -> impl Iterator<Item = &Filter> {
        self.closed.iter().chain(&self.history)
    }

    /// For each of these, whether it may have been noted.
    pub(super) fn may_have(&self, sought: &[Fingerprint]) -> Vec<bool> {
        let mut found = vec![false; sought.len()];
        for filter in self.filters() {
            found.iter_mut().zip(sought).for_each(|(is_found, &one)| *is_found |= filter.may_have(one));
        }
        found
    }

    pub(super) fn has_all_since(&self, time: Instant) -> bool {
        self.whole_after < Some(time)
    }

    pub(super) fn bytes(&self) -> usize {
        self.filters().map(Filter::bytes).sum()
    }

    /// Drops the notes from before that time, and further old ones while it has over `most_bytes`.
    pub(super) fn review(&mut self, before: Instant, most_bytes: usize, now: Instant) {
        self.closed.iter_mut().chain(&mut self.history).for_each(|filter| filter.review(now));
        self.closed.extend(self.history.take_if(|open| now - open.began_at > HISTORY_OPEN_FOR));
        self.closed.sort_by_key(|filter| std::cmp::Reverse(filter.last_at()));
        while let Some(last_at) = self.closed.last().map(Filter::last_at)
            && (last_at < before || last_at <= now && self.bytes() > most_bytes)
        {
            self.closed.pop();
            self.whole_after = self.whole_after.max(Some(last_at));
        }
    }
}

#[test]
fn every_history_is_found_with_few_strangers_until_the_past_says_that_it_has_dropped_some() {
    let fingerprints = |traces: std::ops::Range<u128>| {
        Vec::from_iter(traces.map(|trace| backtrail_model::ClusterKey(7).fingerprint(trace.into())))
    };
    for expected in [0, 100_000] {
        let (mut past, at) =
            (Past { expected, ..Past::default() }, |seconds: u64| Instant::START + millis(1000 * seconds));
        for second in 0..100 {
            past.add_history(&fingerprints(1000 * u128::from(second)..1000 * u128::from(second + 2)));
            past.review(at(0), usize::MAX, at(second));
        }
        let found = |past: &Past, traces| past.may_have(&fingerprints(traces)).into_iter().filter(|&it| it).count();
        assert!(
            found(&past, 0..101_000) == 101_000 && found(&past, 200_000..300_000) < 100 && past.has_all_since(at(0))
        );
        past.review(at(0), 0, at(200));
        assert!(found(&past, 0..101_000) == 0 && !past.has_all_since(at(100)));
    }
}
