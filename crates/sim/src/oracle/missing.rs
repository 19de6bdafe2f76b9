//! Promises 1 and 3: a revision holds only the trace's own spans, and names the host of every visit that it lacks.

use std::collections::BTreeSet;

use backtrail_model::{Doubt, Gap, GapReason};

use super::case::{Case, Finding};
use super::{Check, Revision};
use crate::agenda::{MS, SECOND, Time};
use crate::host_name;
use crate::scenario::HORIZON;
use crate::truth::Visit;

/// A coordinator reads the time from the store, so its clock is behind by as long as the store's answer took.
const CLOCK_ERROR: Time = 100 * MS;
const TROUBLED_CLOCK_ERROR: Time = 4 * SECOND;

impl Case<'_> {
    pub fn check_contents(&self) -> Finding {
        let (trace, revision) = (self.trace, self.revision());
        let own: BTreeSet<_> = trace.visits.iter().flat_map(|visit| &visit.spans).collect();
        if let Some(span) = revision.spans.iter().find(|span| !own.contains(span)) {
            return self.violation(Check::ForeignSpan, format!("the trace never had span {}", span.0));
        }
        if trace.flagged > revision.sealed {
            return self.violation(Check::UnflaggedStored, "nothing flagged the trace");
        }
        if trace.visits.is_empty() {
            return self.violation(Check::UnflaggedStored, "no host ever served this request");
        }
        Ok(())
    }

    /// A revision could pass over any visit by stating an early time, or a short watch.
    pub fn check_times(&self, stated_as_of: Time) -> Finding {
        let (flagged, Revision { watched_until, sealed, .. }) = (self.trace.flagged, self.revision());
        let error = if self.truth.store.touch(0, *sealed) { TROUBLED_CLOCK_ERROR } else { CLOCK_ERROR };
        if stated_as_of + error < flagged || stated_as_of > *sealed {
            return self.violation(Check::WrongTime, format!("it states {stated_as_of} us"));
        }
        if *watched_until + error < flagged + HORIZON + 6 * SECOND {
            return self.violation(Check::WrongTime, format!("its watch ends at {watched_until} us"));
        }
        Ok(())
    }

    pub fn check_missing(&self) -> Finding {
        let trace = self.trace;
        for (place, visit) in trace.visits.iter().enumerate() {
            let is_covered = self.is_in_scope(visit)
                || self.shows(visit)
                || self.is_in_roster(visit.host) && self.has_signed_a_shown_callee(place);
            if is_covered && !self.is_whole(visit) {
                self.check_declared(place, visit)?;
            }
        }
        if self.revision().gaps.is_empty() { self.check_proof() } else { Ok(()) }
    }

    fn has_signed_a_shown_callee(&self, place: usize) -> bool {
        let is_its_callee =
            |callee: &&Visit| self.trace.call_of(callee).is_some_and(|call| call.visit == place && call.is_signed);
        self.trace.visits.iter().filter(is_its_callee).any(|callee| !callee.loose && self.is_sound(callee))
    }

    /// Whether a record that the revision surely has shows that the visit took place, and where.
    fn is_in_evidence(&self, place: usize) -> bool {
        let (trace, missing) = (self.trace, &self.trace.visits[place]);
        // A crumb names a host and not a visit, so one that the host's other visit explains is no evidence.
        let is_only = trace.visits_on(missing.host).count() == 1;
        let names_it = |(other, witness): (usize, &Visit)| {
            let dialled_it = trace.call_of(missing).is_some_and(|call| call.visit == other && call.dialled.is_some());
            let was_called = trace.call_of(witness).is_some_and(|call| call.visit == place && call.is_signed);
            (dialled_it || witness.names.contains(&missing.host) && (is_only || was_called)) && self.is_sound(witness)
        };
        // A loss that one revision has established stays established.
        let had_its_loss = |earlier: &Revision| {
            let is_loss = |gap: &Gap| matches!(gap.reason, GapReason::Crashed | GapReason::Evicted);
            is_only && missing.begun < earlier.as_of && earlier.gaps_on(missing.host).any(is_loss)
        };
        self.shows(missing) || self.revisions.iter().any(had_its_loss) || trace.visits.iter().enumerate().any(names_it)
    }

    fn check_declared(&self, place: usize, visit: &Visit) -> Finding {
        let lacks = format!("it lacks some of visit {place} on {}", host_name(visit.host));
        let has_gap = |is_wanted: &dyn Fn(&Gap) -> bool| self.gaps_on(visit.host).any(is_wanted);
        let shares_a_gap = |gap: &Gap| {
            let names = gap.detail.rsplit_once(": ").filter(|_| gap.cause == Some(Doubt::Crashed));
            names.is_some_and(|(_, names)| names.split(", ").any(|name| name == host_name(visit.host)))
        };
        if self.revision().gaps.is_empty() {
            self.violation(Check::FalseComplete, lacks)
        } else if self.truth.was_lost_before_joining(visit) && self.revision().gaps.iter().any(shares_a_gap) {
            Ok(())
        } else if !has_gap(&|_| true) && self.is_in_roster(visit.host) {
            self.violation(Check::HostNotNamed, lacks)
        } else if visit.exported || !self.is_in_scope(visit) {
            // The host does not know what became of records that an exporter holds, so any true gap will do.
            Ok(())
        } else if !has_gap(&|gap| gap.reason != GapReason::Unanswered) {
            self.violation(Check::WrongReason, format!("{lacks}, which took the call"))
        } else if self.is_in_evidence(place)
            // The crumb of a pool that no coordinator knew cannot be told from a forged one, so a doubt is all that is known.
            && !(self.truth.was_lost_before_joining(visit) && has_gap(&|gap| matches!(gap.cause, Some(Doubt::Crashed | Doubt::Joined))))
            && !has_gap(&|gap| !matches!(gap.reason, GapReason::Unanswered | GapReason::Unverified))
        {
            self.violation(Check::WrongReason, format!("{lacks}, which the evidence names"))
        } else {
            Ok(())
        }
    }

    /// What `complete` needs beyond the spans.
    fn check_proof(&self) -> Finding {
        let trace = self.trace;
        if trace.visits.iter().any(|visit| visit.loose && self.shows(visit)) {
            return self.violation(Check::FalseComplete, "it has spans that nothing counts");
        }
        for (place, call) in trace.calls.iter().enumerate() {
            let caller = &trace.visits[call.visit];
            // A receiver whose trail was stripped can pass for that of another call from the same span. Any visit that this
            // hides is still covered, if it is in scope.
            let has_double = trace.calls.iter().any(|other| other.span == call.span && other.hop.is_stripped());
            let needs_visit = self.shows(caller) && !call.is_reply_plain && !has_double;
            if needs_visit && !trace.receivers(place).any(|visit| self.shows(visit)) {
                return self
                    .violation(Check::FalseComplete, format!("no visit matches the call sent at {}", call.sent));
            }
        }
        Ok(())
    }
}
