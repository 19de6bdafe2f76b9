//! Promise 4, and liveness: every trigger is counted and ends, and nothing outlasts the faults.

use backtrail_model::{Class, Counts, Ledger, RefusalReason};

use super::{Aftermath, Check, Oracle};
use crate::agenda::NEVER;
use crate::host_name;
use crate::scenario::FaultKind;
use crate::truth::{Trigger, Visit};

impl Aftermath<'_> {
    /// Whether the pools are tiny, or one that evicted was given more of flagged traces than its pins can carry. They can
    /// carry over a third of it, and a span's noise does not compress.
    fn may_run_out_of_pins(&self) -> bool {
        let is_overfilled = |host: usize| {
            let flagged = self.truth.traces.iter().filter(|trace| trace.flagged < NEVER);
            let spans: usize = flagged.flat_map(|trace| trace.visits_on(host)).map(|visit| visit.spans.len()).sum();
            !self.truth.hosts[host].evictions.is_empty()
                && spans * self.scenario.workload.span_noise > self.scenario.pool_bytes / 3
        };
        self.scenario.has_small_pools() || (0..self.truth.hosts.len()).any(is_overfilled)
    }
}

impl Oracle {
    pub(super) fn check_ledger(&mut self, end: &Aftermath<'_>) {
        for class in Class::ALL {
            self.check_counts("the API", None, class, end.fleet.api[class as usize], end);
            self.check_refused("the API", None, class, &[end.fleet.api], end);
        }
        for (place, _) in end.pins.iter().enumerate().filter(|(_, pins)| pins.is_some()) {
            let name = host_name(place);
            let Some(host) = end.fleet.hosts.iter().find(|host| host.entry.info.name == name) else {
                return self.report(Check::Ledger, None, format!("{name} is not in the roster"));
            };
            for class in Class::ALL {
                let counts = host.status.ledger[class as usize];
                self.check_counts(&name, Some((place, end.truth.hosts[place].epoch)), class, counts, end);
                self.check_refused(&name, Some(place), class, &[host.status.ledger, host.lost], end);
            }
        }
        let of_hosts = end.fleet.hosts.iter().flat_map(|host| [&host.status.ledger, &host.lost]);
        let ledgers = of_hosts.chain([&end.fleet.api, &end.fleet.forgotten]);
        let (stored, traces): (u64, u64) =
            (ledgers.flatten().map(|counts| counts.stored).sum(), self.revisions.len() as u64);
        if stored != traces {
            let check = if stored > traces { Check::Ledger } else { Check::StoredUncounted };
            self.report(check, None, format!("{stored} triggers count as stored, for {traces} stored traces"));
        }
    }

    /// No trigger of a stored trace counts as refused, in any of a host's pools. One that found its lane full names no trace.
    fn check_refused(&mut self, name: &str, host: Option<usize>, class: Class, pools: &[Ledger], end: &Aftermath<'_>) {
        if end.scenario.workload.automatic && class != Class::Manual {
            return;
        }
        let named = |counts: Counts| counts.refused_total() - counts.refused[RefusalReason::LaneFull as usize];
        let refused: u64 = pools.iter().map(|ledger| named(ledger[class as usize])).sum();
        let unstored = end.truth.traces.iter().filter(|trace| !self.revisions.contains_key(&trace.id));
        let is_own = |trigger: &&Trigger| (trigger.origin.map(|(place, _)| place), trigger.class) == (host, class);
        let most = unstored.flat_map(|trace| &trace.triggers).filter(is_own).filter(|one| !one.dropped).count() as u64;
        if refused > most {
            let detail = format!("{name} counts {refused} {} as refused, and {most} have no trace", class.name());
            self.report(Check::StoredUncounted, None, detail);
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
            RefusalReason::Overload => !end.scenario.overloaded,
            RefusalReason::PinSpace => !end.may_run_out_of_pins(),
            RefusalReason::StoreFull => !was_full,
            RefusalReason::TooLarge | RefusalReason::OriginLost | RefusalReason::Unproven => true,
            // `Oracle::refuse` judges each trace that is called not found or unreachable.
            RefusalReason::LaneFull | RefusalReason::NotFound | RefusalReason::Unreachable => false,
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

    pub(super) fn check_rest(&mut self, end: &Aftermath<'_>) {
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
