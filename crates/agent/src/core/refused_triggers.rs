//! Refused triggers whose trace is stored all the same, for an earlier trigger or another host's.
//!
//! A revision never changes, so it can count only the triggers that are offered to it. The agent therefore keeps its latest
//! refused triggers in memory, and offers one again once its trace is being collected or is stored. The ledger has its
//! outcome already, so a second refusal is not counted.

use std::collections::BTreeMap;

use backtrail_model::{Cause, Class, TraceId};

use super::Agent;
use super::pin::{Pending, Pin};
use super::watch::Ending;

/// About 1 MB. Further refusals are only in the ledger until older ones have expired.
const MOST_KEPT: usize = 4096;
/// A stored trace's trigger rests this long after each refusal, so that its late work goes first.
const RETRY_MS: u64 = 10_000;

#[derive(Debug)]
struct Kept {
    /// `None` while it is offered again.
    trigger: Option<Pending>,
    retry_ms: u64,
    /// A horizon after its first refusal.
    until_ms: u64,
}

/// By trace and sequence number.
#[derive(Debug, Default)]
pub struct RefusedTriggers(BTreeMap<(TraceId, u64), Kept>);

impl RefusedTriggers {
    pub fn causes(&mut self) -> impl Iterator<Item = (TraceId, &mut Cause)> {
        self.0.iter_mut().filter_map(|(&(trace, _), kept)| Some((trace, &mut kept.trigger.as_mut()?.cause)))
    }

    pub fn has(&self, trace: TraceId) -> bool {
        self.0.range((trace, 0)..=(trace, u64::MAX)).next().is_some()
    }
}

impl Agent {
    pub(super) fn keep_refused(&mut self, trace: TraceId, pending: &Pending) {
        let (kept, key) = (&mut self.refused_triggers.0, (trace, pending.sequence));
        // No revision counts a related trigger.
        if pending.cause.related_to.is_none() && (kept.len() < MOST_KEPT || kept.contains_key(&key)) {
            let until_ms = self.now.ms + self.settings.horizon_ms;
            let settled = pending.repeats.saturating_add(1);
            let trigger = Some(Pending { settled, offered: false, covered: 0, ..pending.clone() });
            let until_ms = kept.get(&key).map_or(until_ms, |earlier| earlier.until_ms);
            kept.insert(key, Kept { trigger, retry_ms: self.now.ms + RETRY_MS, until_ms });
        }
    }

    /// For a trigger that never had a pin. Only what decides its class is kept, since the rest of its cause has not been redacted.
    pub(super) fn keep_unpinned(&mut self, trace: TraceId, class: Class, unix_us: u64, cause: &Cause) {
        let cause = cause.class_only();
        let (sequence, since_ms) = (self.totals.next_trigger, self.now.ms);
        self.totals.next_trigger += 1;
        let pending =
            Pending { sequence, class, unix_us, since_ms, repeats: 0, settled: 0, cause, offered: false, covered: 0 };
        self.keep_refused(trace, &pending);
    }

    /// Offers the trace's refused triggers again. They take only spare room, so they cost no other trace its pin.
    fn revive_refused(&mut self, trace: TraceId) {
        let hash = self.settings.key.hash(trace);
        while self.pins.has_spare_room() {
            let mut kept = self.refused_triggers.0.range_mut((trace, 0)..=(trace, u64::MAX));
            let Some(trigger) = kept.find_map(|(_, kept)| kept.trigger.take()) else { return };
            if self.pin(trace, hash, trigger.cause.rank(trigger.class), Pin::trigger_charge(&trigger.cause)) {
                let pin = self.pins.get_mut(hash).expect("it was just pinned");
                pin.pending.push(Pending { since_ms: self.now.ms, ..trigger });
                pin.ending = false;
                self.pins.changed(hash);
            }
        }
    }

    /// Call it after an ask. A first revision then has the triggers at no further cost.
    pub(super) fn revive_for_first_revision(&mut self, trace: TraceId) {
        let hash = self.settings.key.hash(trace);
        if !self.refused_triggers.0.is_empty() && self.ending(hash).is_none() && !self.was_called(hash) {
            self.revive_refused(trace);
        }
    }

    /// Revives the triggers of stored traces, and forgets those that are a horizon old.
    pub(super) fn sweep_refused(&mut self) {
        let now_ms = self.now.ms;
        self.refused_triggers.0.retain(|_, kept| now_ms < kept.until_ms);
        let waiting =
            self.refused_triggers.0.iter().filter(|(_, kept)| kept.trigger.is_some() && kept.retry_ms <= now_ms);
        let is_stored = |trace: &TraceId| self.ending(self.settings.key.hash(*trace)).is_some_and(Ending::is_stored);
        let traces = waiting.map(|(&(trace, _), _)| trace);
        for trace in Vec::from_iter(traces.filter(is_stored)) {
            self.revive_refused(trace);
        }
    }
}
