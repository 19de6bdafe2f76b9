//! Fires for the requests that were in flight at another host when that host was lost. See [`backtrail_wire::in_flight`].
//!
//! Only a visit whose own caller was lost fires. Any deeper visit has a live caller, and the walk leads to it from there.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::work::step;
use backtrail_model::{Cause, Class, ClusterKey, HostId, Rank, TraceId};
use backtrail_wire::in_flight::{LostEntries, LostEntry};
use bytes::Bytes;

use super::recent_calls::{Call, PoolKey};
use super::watch::Ending;
use super::{Agent, Map, new_map};

/// Coordinators report one loss up to a heartbeat apart, and the last has the newest checkpoint.
const GATHERING_MS: u64 = 800;
/// The wait before a loss that too few coordinators have reported is looked at again.
const RECOUNT_MS: u64 = 250;
/// A dead host makes no call later than this after it was last heard: a heartbeat, and time for the call to be accepted.
const LAST_CALL_MS: u64 = 2_000;
/// Longer than a coordinator repeats a loss to new links.
const REMEMBERED_MS: u64 = 60_000;
/// A trigger's deadline counts from this long before it fires. That is most of the time which it took to notice the loss,
/// so the trace is stored within 10 s of it, and the walk still has 3 s.
const BACKDATED_MS: u64 = 4_000;

#[derive(Debug)]
struct Loss {
    /// The last sign of life, and the time from which any request may have been open.
    heard_ms: u64,
    unlisted_since_ms: u64,
    open: Bytes,
    /// The coordinators that have reported it.
    reporters: BTreeSet<HostId>,
    /// `None` once it has been acted on.
    due_ms: Option<u64>,
    /// The host went on calling this one, so only its agent or its way to the coordinators was lost.
    is_serving: bool,
}

#[derive(Debug)]
pub struct Losses {
    by_pool: Map<PoolKey, Loss>,
    /// The earliest of their `due_ms`.
    pub due_ms: Option<u64>,
}

impl Losses {
    pub fn new(key: ClusterKey) -> Self {
        Self { by_pool: new_map(key), due_ms: None }
    }

    fn report(&mut self, entry: &LostEntry, at_ms: u64, reporter: HostId, now_ms: u64) {
        let report = Loss {
            heard_ms: at_ms.saturating_sub(entry.silent_ms.into()),
            unlisted_since_ms: at_ms.saturating_sub(entry.unlisted_ms.into()),
            open: entry.open.clone(),
            reporters: [reporter].into(),
            due_ms: Some(now_ms + GATHERING_MS),
            is_serving: false,
        };
        match self.by_pool.get_mut(&entry.crumb.into()) {
            Some(known) if report.heard_ms <= known.heard_ms + LAST_CALL_MS => {
                known.reporters.insert(reporter);
                known.heard_ms = known.heard_ms.max(report.heard_ms);
                if known.due_ms.is_some() && known.unlisted_since_ms < report.unlisted_since_ms {
                    (known.unlisted_since_ms, known.open) = (report.unlisted_since_ms, report.open);
                }
            }
            // One coordinator may have lost touch with the host long before the others did.
            Some(known) if known.due_ms.is_some() => {
                known.reporters.insert(reporter);
                *known = Loss { reporters: std::mem::take(&mut known.reporters), ..report };
            }
            _ => drop(self.by_pool.insert(entry.crumb.into(), report)),
        }
    }

    fn is_dead(&self, pool: PoolKey) -> bool {
        self.by_pool.get(&pool).is_some_and(|loss| !loss.is_serving)
    }
}

impl Agent {
    pub(super) fn note_lost_entries(&mut self, link: usize, LostEntries { at_ms, entries }: LostEntries) {
        let (own, reporter, now_ms) = (self.crumb(), self.links[link].id, self.now.ms);
        for entry in entries.iter().filter(|entry| entry.crumb != own) {
            self.losses.report(entry, at_ms.min(now_ms), reporter, now_ms);
        }
        self.losses.due_ms = self.losses.due_ms.or(Some(now_ms + GATHERING_MS));
    }

    /// Acts on the losses that are due, and that most coordinators have reported.
    pub(super) fn review_losses(&mut self) {
        let now_ms = self.now.ms;
        if self.losses.due_ms.is_none_or(|due_ms| now_ms < due_ms) {
            return;
        }
        self.losses.by_pool.retain(|_, loss| now_ms < loss.heard_ms + REMEMBERED_MS);
        let mut confirmed = new_map(self.settings.key);
        for (&pool, loss) in
            self.losses.by_pool.iter_mut().filter(|(_, loss)| loss.due_ms.is_some_and(|ms| ms <= now_ms))
        {
            // A coordinator that linked after the loss may never have heard the lost host.
            let is_silent_witness = |link: &&super::links::Link| {
                link.is_live() && link.up_since_ms < loss.heard_ms && !loss.reporters.contains(&link.id)
            };
            let is_confirmed = loss.reporters.len() > self.links.iter().filter(is_silent_witness).count();
            loss.due_ms = (!is_confirmed).then_some(now_ms + RECOUNT_MS);
            if is_confirmed {
                confirmed.insert(pool, (loss.unlisted_since_ms, std::mem::take(&mut loss.open)));
            }
        }
        // Losses that fall due close together share one look at the calls.
        let next_ms = self.losses.by_pool.values().filter_map(|loss| loss.due_ms).min();
        self.losses.due_ms = next_ms.map(|due_ms| due_ms.max(now_ms + RECOUNT_MS));
        for trace in self.requests_in_flight(&confirmed) {
            self.fire_for_lost_entry(trace);
        }
    }

    /// The traces that were in flight at these pools, and that a lost pool had sent here. Each pool comes with the time
    /// from which its requests are unlisted, and its list.
    fn requests_in_flight(&mut self, lost: &Map<PoolKey, (u64, Bytes)>) -> BTreeSet<TraceId> {
        let Some(since_ms) = lost.values().map(|&(since_ms, _)| since_ms).min() else { return BTreeSet::new() };
        let (older, mut calls) = (self.forgotten_calls(since_ms), Vec::new());
        for call in older.iter().chain(&self.recent_calls.calls) {
            let Some(loss) = self.losses.by_pool.get_mut(&call.caller) else { continue };
            loss.is_serving |= call.began_ms > loss.heard_ms + LAST_CALL_MS;
            if lost.get(&call.entry).is_some_and(|&(since_ms, _)| call.began_ms >= since_ms) {
                calls.push((call.entry, *call));
            }
        }
        for (&pool, (_, open)) in lost {
            calls.extend(self.listed_calls(open).into_iter().map(|call| (pool, call)));
        }
        calls.retain(|&(entry, call)| self.losses.is_dead(entry) && self.losses.is_dead(call.caller));
        calls.into_iter().map(|(_, call)| call.trace).collect()
    }

    /// The calls since `since_ms` that only the pool has, as after a restart.
    fn forgotten_calls(&mut self, since_ms: u64) -> Vec<Call> {
        let (pool, now, times) = (&mut self.pool, self.now, since_ms..=self.recent_calls.whole_since_ms);
        let mut calls = Vec::new();
        if !times.is_empty() {
            pool.log.scan(&pool.memory, times, |record, came_ms| calls.extend(Call::of(&record, came_ms, now)));
        }
        calls
    }

    /// The calls of the traces with these fingerprints.
    fn listed_calls(&mut self, fingerprints: &[u8]) -> Vec<Call> {
        let (pool, mut calls) = (&mut self.pool, Vec::new());
        for (_, listed) in pool.sift(fingerprints) {
            let structural = pool.log.matches(listed).filter(|(_, extent)| extent.is_structural());
            for (number, hash) in BTreeMap::from_iter(structural.map(|(number, extent)| (number, extent.hash))) {
                let came_ms = pool.log.extent_ms(number);
                let read = pool.log.read_all(&pool.memory, number).inspect(step);
                let all = read.filter_map(|(record, _)| Call::of(&record, came_ms, self.now));
                calls.extend(all.filter(|call| self.settings.key.hash(call.trace) == hash));
            }
        }
        calls
    }

    /// A trace that is already flagged as an error needs no further trigger.
    fn fire_for_lost_entry(&mut self, trace: TraceId) {
        let hash = self.settings.key.hash(trace);
        let is_pinned = self.pins.get(hash).is_some_and(|pin| pin.rank >= Rank::Error);
        if is_pinned || matches!(self.ending(hash), Some(Ending::Stored(class)) if class >= Class::Error) {
            return;
        }
        let cause = Cause { rule: "entry_lost".into(), error: "its entry's host was lost".into(), ..Cause::default() };
        self.fire(trace, Class::Error, self.now.unix_us, cause, b"");
        let pending = self.pins.get_mut(hash).and_then(|pin| pin.pending.last_mut());
        pending.into_iter().for_each(|it| it.since_ms = it.since_ms.min(self.now.ms.saturating_sub(BACKDATED_MS)));
    }
}
