//! Late work: what the last revision must have, long after the last fault.

use backtrail_model::GapReason;

use super::Check;
use super::case::{Case, Finding, ROSTER_LAG};
use crate::agenda::{SECOND, Time};
use crate::host_name;
use crate::truth::{Trigger, Visit};

/// A host that reaches a healthy tier for this long has pinned the late work that it holds.
const PIN_TIME: Time = 2 * SECOND;

impl Case<'_> {
    /// Work that began within the watch is in some revision, unless its host lost it before anyone could ask.
    pub fn check_late_work(&self, now: Time, is_up: impl Fn(usize) -> bool) -> Finding {
        for (place, visit) in self.trace.visits.iter().enumerate() {
            let turned_up = visit.turned_up();
            let watch = self.revisions.iter().find(|revision| turned_up + SECOND < revision.watched_until);
            let Some(watch) = watch else { continue };
            let pinned_by = self.truth.calm_stretch_end(visit.host, turned_up.max(watch.committed), PIN_TIME);
            let is_owed =
                is_up(visit.host) && self.truth.was_kept(visit, now) && !self.truth.may_be_evicted(visit, pinned_by);
            if is_owed && !self.is_accounted_for(visit, now) {
                let what = format!("no revision brought visit {place} on {}", host_name(visit.host));
                return self.violation(Check::LateWorkLost, what);
            }
        }
        Ok(())
    }

    /// If some revision's watch covers a visit that a ring then dropped or a pool was lost with, the last revision has it or a gap for its host.
    pub fn check_late_losses(&self, now: Time, is_up: impl Fn(usize) -> bool) -> Finding {
        let (first, watched_until) = (&self.revisions[0], self.revision().watched_until);
        let is_untold = |visit: &Visit| {
            let history = &self.truth.hosts[visit.host];
            (first.as_of..watched_until.saturating_sub(SECOND)).contains(&visit.begun)
                && history.joined.is_some_and(|joined| joined + ROSTER_LAG < visit.begun)
                && (is_up(visit.host) || history.left.is_some() && !visit.exported)
                && (history.lost_pool(visit.begun, now)
                    || !visit.exported && visit.dropped < watched_until.saturating_sub(SECOND))
                && !self.has_every_span(visit)
                && self.gaps_on(visit.host).next().is_none()
        };
        let Some(place) = self.trace.visits.iter().position(is_untold) else { return Ok(()) };
        self.violation(Check::LateWorkLost, format!("no gap tells of visit {place}, which was lost"))
    }

    fn is_accounted_for(&self, visit: &Visit, now: Time) -> bool {
        let mut gaps = self.gaps_on(visit.host);
        if self.has_every_span(visit) {
            self.is_whole(visit) || gaps.next().is_some()
        } else {
            // Pins are bounded too, and a trace that outgrows its pin says so.
            self.truth.may_be_evicted(visit, now) && gaps.any(|gap| gap.reason == GapReason::Evicted)
        }
    }

    /// A trigger whose pool is still there has ended in a revision of at least its class.
    pub fn check_class(&self, is_up: impl Fn(usize) -> bool) -> Finding {
        let is_alive = |(host, epoch): (usize, _)| self.truth.hosts[host].epoch == epoch && is_up(host);
        let is_missed = |trigger: &&Trigger| {
            trigger.class > self.revision().class && !trigger.dropped && trigger.origin.is_none_or(is_alive)
        };
        let Some(Trigger { class, at, .. }) = self.trace.triggers.iter().find(is_missed) else { return Ok(()) };
        self.violation(Check::ClassLost, format!("it is {:?}, and {class:?} fired at {at} us", self.revision().class))
    }

    /// A host that is up at the end has answered for the trace, whichever other hosts are still away.
    pub fn check_returns(&self, is_up: impl Fn(usize) -> bool) -> Finding {
        let is_awaited = |&host: &usize| is_up(host) && self.gaps_on(host).any(|gap| gap.awaits_host());
        let Some(host) = (0..self.truth.hosts.len()).find(is_awaited) else { return Ok(()) };
        self.violation(Check::StaleGap, format!("{} is back", host_name(host)))
    }

    /// A host that is up at the end and kept its records has made good its `running` gap, whatever the faults.
    pub fn check_running(&self, now: Time, is_up: impl Fn(usize) -> bool) -> Finding {
        let is_over =
            |visit: &Visit| !visit.exported && visit.ended.min(visit.died) < now && self.truth.was_kept(visit, now);
        for host in (0..self.truth.hosts.len()).filter(|&host| is_up(host)) {
            if self.gaps_on(host).any(|gap| gap.reason == GapReason::Running) && self.trace.visits_on(host).all(is_over)
            {
                return self.violation(Check::LateWorkLost, format!("{} is running for ever", host_name(host)));
            }
        }
        Ok(())
    }
}
