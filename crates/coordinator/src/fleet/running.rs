//! The stored traces that show a visit as running. Only its pool offers that visit's end, so each is judged again if the pool is lost.
//!
//! An heir learns of the recent ones from their seals. The store keeps a list of the older ones for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use backtrail_model::{Crumb, TraceId};
use backtrail_wire::store::RunningVisit;

use crate::time::{HORIZON, Instant, Micros};

/// Most visits have ended by then, and an heir reads back five times as far.
const LISTED_AFTER: Micros = HORIZON;
const MOST_IN_A_SYNC: usize = 10_000;

#[derive(Debug, Default)]
pub(crate) struct Running {
    visits: BTreeMap<RunningVisit, Visit>,
    /// The same visits by pool, oldest first.
    pools: BTreeMap<Crumb, BTreeSet<(Instant, TraceId)>>,
    /// Oldest first. Some have ended.
    unlisted: VecDeque<(Instant, RunningVisit)>,
    /// The listed ones that have ended, for the store.
    ended: Vec<RunningVisit>,
}

#[derive(Clone, Copy, Debug)]
struct Visit {
    since: Instant,
    is_listed: bool,
}

impl Running {
    pub(crate) fn note(&mut self, visit: RunningVisit, now: Instant) {
        if self.add(visit, now) {
            self.unlisted.push_back((now, visit));
        }
    }

    /// Takes the store's list.
    pub(crate) fn inherit(&mut self, listed: Vec<RunningVisit>, now: Instant) {
        for visit in listed {
            self.add(visit, now);
            self.visits.entry(visit).and_modify(|known| known.is_listed = true);
        }
    }

    /// Returns whether it is news.
    fn add(&mut self, visit: RunningVisit, now: Instant) -> bool {
        if self.visits.contains_key(&visit) {
            return false;
        }
        self.visits.insert(visit, Visit { since: now, is_listed: false });
        let traces = self.pools.entry(visit.pool).or_default();
        traces.insert((now, visit.trace));
        if traces.len() > RunningVisit::MOST_IN_A_POOL
            && let Some((_, trace)) = traces.pop_first()
        {
            self.visits.remove(&RunningVisit { trace, ..visit });
        }
        true
    }

    /// The trace has a later seal, in which no visit runs.
    pub(crate) fn note_end(&mut self, trace: TraceId) {
        let from = RunningVisit { trace, pool: Crumb { host: Default::default(), epoch_tag: 0 } };
        for visit in Vec::from_iter(self.visits.range(from..).map(|(&it, _)| it).take_while(|it| it.trace == trace)) {
            let Some(Visit { since, is_listed }) = self.visits.remove(&visit) else { continue };
            self.pools.entry(visit.pool).and_modify(|traces| _ = traces.remove(&(since, trace)));
            self.ended.extend(is_listed.then_some(visit));
        }
    }

    /// Takes the traces of the chosen pools. The store goes on listing them, in case this coordinator dies before it has judged them.
    pub(super) fn take(&mut self, is_chosen: impl Fn(Crumb) -> bool) -> BTreeSet<TraceId> {
        let chosen = self.pools.extract_if(.., |&pool, traces| traces.is_empty() || is_chosen(pool));
        let visits =
            chosen.flat_map(|(pool, traces)| traces.into_iter().map(move |(_, trace)| RunningVisit { trace, pool }));
        visits.inspect(|visit| _ = self.visits.remove(visit)).map(|visit| visit.trace).collect()
    }

    /// As in [`Sync::running`](backtrail_wire::store::Sync::running).
    pub(crate) fn take_changes(&mut self, now: Instant) -> Vec<(RunningVisit, bool)> {
        let mut changes = Vec::from_iter(self.ended.drain(..).map(|visit| (visit, false)));
        while changes.len() < MOST_IN_A_SYNC
            && let Some((since, visit)) = self.unlisted.pop_front_if(|(since, _)| now - *since >= LISTED_AFTER)
        {
            if let Some(known) = self.visits.get_mut(&visit).filter(|known| known.since == since) {
                known.is_listed = true;
                changes.push((visit, true));
            }
        }
        changes
    }
}

#[test]
fn the_store_hears_of_a_visit_only_if_it_outlasts_a_minute() {
    let (mut running, start) = (Running::default(), Instant::START);
    let pool = Crumb { host: backtrail_model::HostId(1), epoch_tag: 1 };
    let [brief, long, hung] = [1, 2, 3].map(|id| RunningVisit { pool, trace: TraceId([id; 16]) });
    [brief, long, hung].into_iter().for_each(|visit| running.note(visit, start));
    running.note_end(brief.trace);
    assert_eq!(running.take_changes(start + LISTED_AFTER / 2), []);
    assert_eq!(running.take_changes(start + LISTED_AFTER), [(long, true), (hung, true)]);
    running.note_end(long.trace);
    assert_eq!(running.take_changes(start + LISTED_AFTER), [(long, false)]);
    assert_eq!(running.take(|lost| lost == pool), [hung.trace].into());
}
