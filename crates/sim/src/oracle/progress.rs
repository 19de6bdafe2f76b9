//! Promises 2 and 4, and liveness: what must have happened by the time all is quiet.

use backtrail_api::Fleet;
use backtrail_model::{Class, Counts, GapReason, RefusalReason, TraceId};

use super::verdict::Case;
use super::{Check, Oracle};
use crate::agenda::{NEVER, SECOND, Time};
use crate::host_name;
use crate::scenario::{FaultKind, HORIZON, Scenario};
use crate::truth::{Trace, Trigger, Truth, Visit};
use crate::workload::Hop;

const PIN_LIMIT: Time = 2 * SECOND;
const STORE_LIMIT: Time = 10 * SECOND;

/// The state of the cluster long after the last fault and the last request.
pub struct Aftermath<'a> {
    pub scenario: &'a Scenario,
    pub truth: &'a Truth,
    pub now: Time,
    pub fleet: Fleet,
    /// By host: the traces that it has pinned, or `None` if it never came back.
    pub pins: Vec<Option<Vec<TraceId>>>,
    pub open_collections: u64,
}

impl Aftermath<'_> {
    /// Whether the trigger had a way to a working coordinator for this long.
    fn could_travel(&self, trigger: &Trigger, period: Time) -> bool {
        let (truth, from, to) = (self.truth, trigger.at, trigger.at + period);
        let is_sound = |coordinator: &crate::truth::Periods| !coordinator.touch(from, to);
        let origin = match trigger.origin {
            Some((host, _)) => is_sound(&truth.hosts[host].troubled),
            None => is_sound(&truth.store),
        };
        // One coordinator may fail. Promise 2 leaves no time for two failovers in a row.
        let failed = truth.coordinators.iter().filter(|coordinator| !is_sound(coordinator)).count();
        origin && !trigger.dropped && failed <= 1 && failed < truth.coordinators.len()
    }

    fn is_roomy(&self) -> bool {
        !self.scenario.overloaded
            && self.truth.hosts.iter().all(|host| host.first_eviction.is_none())
            && self.scenario.pool_bytes > 1 << 20
    }
}

impl Oracle {
    pub fn finish(&mut self, end: &Aftermath<'_>) {
        let is_faultless = end.scenario.faults.is_empty() && end.is_roomy();
        for trace in &end.truth.traces {
            if !self.refused.contains(&trace.id) {
                self.check_deadlines(trace, end);
            }
            let Some(revisions) = self.revisions.get(&trace.id) else { continue };
            let case = Case { truth: end.truth, trace, revisions };
            if !self.refused.contains(&trace.id) {
                self.violations.extend(case.check_final(end.now, is_faultless).err());
            }
            // Only a full store or a small pool may refuse a stored trace's late work.
            if !self.store_was_full.contains(&trace.id) && end.scenario.pool_bytes > 1 << 20 {
                self.violations.extend(case.check_running(end.now, |host| end.pins[host].is_some()).err());
            }
            if is_faultless {
                self.check_needless_gaps(trace, end);
            }
        }
        self.check_ledger(end);
        self.check_rest(end);
    }

    fn check_deadlines(&mut self, trace: &Trace, end: &Aftermath<'_>) {
        let truth = end.truth;
        if let Some(trigger) = trace.triggers.iter().find(|trigger| end.could_travel(trigger, PIN_LIMIT)) {
            let limit = trigger.at + PIN_LIMIT;
            for visit in trace.visits.iter().filter(|visit| !visit.exported && visit.begun < trace.flagged) {
                let is_live = !truth.hosts[visit.host].troubled.touch(trace.flagged, limit);
                let pinned = self.pinned.get(&(trace.id, visit.host)).copied();
                if is_live && truth.is_intact(visit, limit) && pinned.is_none_or(|pinned| pinned > limit) {
                    let detail =
                        format!("fired at {} us, pinned on {} at {pinned:?}", trigger.at, host_name(visit.host));
                    return self.report(Check::PinnedLate, trace.id, detail);
                }
            }
        }
        // An API trigger for a trace that no live host holds is refused, through the store alone.
        let is_due = |trigger: &&Trigger| {
            trigger.origin.is_some()
                && end.could_travel(trigger, STORE_LIMIT)
                && !truth.store.touch(trigger.at, trigger.at + STORE_LIMIT)
        };
        if let Some(trigger) = trace.triggers.iter().find(is_due).filter(|_| !end.scenario.overloaded) {
            // A host that answers slowly is waited for, where one that does not answer is given up on.
            let is_slow = end.scenario.faults.iter().any(|fault| fault.kind == FaultKind::LoseSomePackets);
            let limit = if is_slow { 2 * STORE_LIMIT } else { STORE_LIMIT };
            let stored = self.revisions.get(&trace.id).map(|revisions| revisions[0].committed);
            if stored.is_none_or(|stored| stored > trigger.at + limit) {
                self.report(Check::StoredLate, trace.id, format!("fired at {} us, stored at {stored:?}", trigger.at));
            }
        }
    }

    /// A system that called everything partial would keep promise 1 and be useless.
    fn check_needless_gaps(&mut self, trace: &Trace, end: &Aftermath<'_>) {
        let workload = &end.scenario.workload;
        let is_provable = workload.loose_services + workload.plugged_services == 0
            && workload.outside == 0.0
            && !workload.hops.iter().any(|hop| matches!(hop, Hop::Untraced | Hop::Stripped))
            && trace.visits.iter().all(|visit| visit.ended < trace.flagged + HORIZON / 2);
        let gaps = self.revisions[&trace.id].last().map_or(&[][..], |revision| &revision.gaps);
        let has_ended = trace.visits.iter().all(|visit| visit.ended < NEVER && visit.dropped == NEVER);
        if is_provable && !gaps.is_empty() || has_ended && gaps.iter().any(|gap| gap.reason == GapReason::Running) {
            self.report(Check::NeedlessGap, trace.id, format!("the last revision has {gaps:?}"));
        }
    }

    fn check_ledger(&mut self, end: &Aftermath<'_>) {
        let mut stored: u64 = end.fleet.api.iter().map(|counts| counts.stored).sum();
        for class in Class::ALL {
            self.check_counts("the API", None, class, end.fleet.api[class as usize], end);
        }
        for (place, _) in end.pins.iter().enumerate().filter(|(_, pins)| pins.is_some()) {
            let name = host_name(place);
            let Some(host) = end.fleet.hosts.iter().find(|host| host.entry.info.name == name) else {
                return self.report(Check::Ledger, None, format!("{name} is not in the roster"));
            };
            for class in Class::ALL {
                let (counts, lost) = (host.status.ledger[class as usize], host.lost[class as usize]);
                self.check_counts(&name, Some((place, end.truth.hosts[place].epoch)), class, counts, end);
                stored += counts.stored + lost.stored;
            }
        }
        let traces = self.revisions.len() as u64;
        if stored > traces || stored < traces && end.scenario.faults.is_empty() && end.is_roomy() {
            self.report(Check::Ledger, None, format!("{stored} triggers count as stored, for {traces} stored traces"));
        }
    }

    fn check_counts(
        &mut self,
        name: &str,
        origin: Option<(usize, backtrail_model::Epoch)>,
        class: Class,
        counts: Counts,
        end: &Aftermath<'_>,
    ) {
        let (mut fired, mut unstored) = (0, 0);
        for trace in &end.truth.traces {
            let own = trace.triggers.iter().filter(|trigger| (trigger.origin, trigger.class) == (origin, class)).count()
                as u64;
            fired += own;
            unstored += if self.revisions.contains_key(&trace.id) { 0 } else { own };
        }
        let fires_itself = end.scenario.workload.automatic && class != Class::Manual;
        let ended = counts.merged + counts.stored + counts.refused_total();
        let was_full = end.scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::FillStore(_)));
        let is_needless = |reason: RefusalReason| match reason {
            RefusalReason::Overload | RefusalReason::PinSpace => end.is_roomy(),
            RefusalReason::StoreFull => !was_full,
            RefusalReason::NotFound => origin.is_some(),
            RefusalReason::TooLarge | RefusalReason::OriginLost => true,
            RefusalReason::LaneFull => false,
        };
        let check = if counts.fired < fired || counts.fired > fired && !fires_itself || ended > counts.fired {
            Check::Ledger
        } else if ended < counts.fired {
            Check::NeverEnds
        } else if counts.refused_total() < unstored {
            Check::Ledger
        } else if RefusalReason::ALL
            .into_iter()
            .any(|reason| counts.refused[reason as usize] > 0 && is_needless(reason))
        {
            Check::NeedlessRefusal
        } else {
            return;
        };
        let class = class.name();
        self.report(
            check,
            None,
            format!("{name} fired {fired} {class}, {unstored} of them never stored, and counts {counts:?}"),
        );
    }

    fn check_rest(&mut self, end: &Aftermath<'_>) {
        let is_open = |visit: &Visit| visit.ended.min(visit.died) == NEVER;
        for (host, pins) in end.pins.iter().enumerate() {
            for &id in pins.iter().flatten() {
                let visits = end.truth.trace(id).map_or(&[][..], |trace| &trace.visits);
                if !visits.iter().any(|visit| visit.host == host && is_open(visit)) {
                    self.report(Check::NeverEnds, id, format!("still pinned on {}", host_name(host)));
                }
            }
        }
        if end.open_collections > 0 {
            self.report(Check::NeverEnds, None, format!("{} collections are still open", end.open_collections));
        }
    }
}
