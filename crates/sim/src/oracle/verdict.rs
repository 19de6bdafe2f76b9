//! Promises 1 and 3: a revision holds only the trace's own spans, and is complete or says truly what it lacks.

use std::collections::BTreeSet;

use backtrail_model::{Gap, GapReason};

use super::{Check, Revision, Violation};
use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::scenario::HORIZON;
use crate::truth::{Trace, Truth, Visit};
use crate::workload::Hop;
use crate::{host_name, service_name};

/// A live link can stall for this long, and a seal waits for it until the last moment.
const STALL: Time = 2 * SECOND;
const LAST_CALL: Time = 6400 * MS;
const LAST_MOMENT: Time = 9200 * MS;

pub struct Case<'a> {
    pub truth: &'a Truth,
    pub trace: &'a Trace,
    /// Every revision so far. The last is on trial.
    pub revisions: &'a [Revision],
}

impl Case<'_> {
    fn revision(&self) -> &Revision {
        self.revisions.last().expect("there is a revision on trial")
    }

    fn violation(&self, check: Check, what: String) -> Result<(), Violation> {
        let (id, number, revision) = (self.trace.id, self.revisions.len(), self.revision());
        let detail =
            format!("revision {number}, sealed at {} us: {what}; its gaps: {:?}", revision.sealed, revision.gaps);
        Err(Violation { check, trace: Some(id), detail })
    }

    fn held(&self, visit: &Visit) -> usize {
        visit.spans.iter().filter(|span| self.revision().spans.contains(span)).count()
    }

    fn is_whole(&self, visit: &Visit) -> bool {
        visit.ended <= self.revision().sealed && self.held(visit) == visit.spans.len()
    }

    /// Whether anything came between the host and a coordinator that sealed the trace.
    fn was_troubled(&self, host: usize) -> bool {
        let (from, to) =
            (self.trace.visits.first().map_or(self.trace.flagged, |entry| entry.begun), self.revision().sealed);
        self.truth.hosts[host].troubled.touch(from, to)
            || self.revisions.iter().any(|revision| self.truth.coordinators[revision.sealer].touch(from, to))
    }

    /// Whether the host may be named for its silence. Another node's trouble is no reason, nor is a stall that a
    /// first revision had time to sit out.
    fn was_silent(&self, host: usize) -> bool {
        let (troubled, sealed) = (&self.truth.hosts[host].troubled, self.revision().sealed);
        let begun = self.trace.visits.first().map_or(self.trace.flagged, |entry| entry.begun);
        let had_time = self.revisions.len() == 1 && sealed < self.trace.flagged + LAST_MOMENT;
        let is_lasting = troubled.touch(0, sealed.saturating_sub(STALL)) && troubled.touch(sealed, sealed);
        troubled.touch(begun, sealed) && (is_lasting || !had_time)
    }

    /// Whether the visit began as a running request was being sealed, when only a trail can still lead to it.
    fn is_past_last_roll(&self, visit: &Visit) -> bool {
        let Revision { sealed, gaps, .. } = self.revision();
        visit.begun > self.trace.flagged + LAST_CALL
            && visit.begun + LAST_MOMENT - LAST_CALL > *sealed
            && gaps.iter().any(|gap| gap.reason == GapReason::Running)
    }

    /// Whether the fleet had never heard of the visit's SDK, so that nothing could know to wait for it.
    fn is_stranger(&self, visit: &Visit) -> bool {
        let history = &self.truth.hosts[visit.host];
        let first = history.first_export.filter(|&first| !history.lost_pool(first, self.revision().sealed));
        visit.exported
            && first.is_none_or(|first| {
                first + SECOND > self.trace.flagged || history.troubled.touch(first, first + SECOND)
            })
    }

    /// When the visit's host first told the coordinator that it runs the visit's service.
    fn announced(&self, visit: &Visit, coordinator: usize) -> Time {
        let key = (coordinator, service_name(visit.service).into());
        self.truth.hosts[visit.host].announced.get(&key).copied().unwrap_or(NEVER)
    }

    /// Whether the visit is a copy of a call that named its service, and the sealer could not know that its silent
    /// host runs that. A call with no receiver in the revision is put to the fleet, so it excuses nothing.
    fn is_unannounced(&self, visit: &Visit) -> bool {
        let (truth, Revision { sealer, sealed, .. }) = (self.truth, self.revision());
        let is_in_roster = (0..truth.coordinators.len()).any(|other| {
            let at = self.announced(visit, other);
            let on_the_way = [&truth.store, &truth.coordinators[other], &truth.coordinators[*sealer]];
            at + SECOND < *sealed && !on_the_way.iter().any(|troubled| troubled.touch(at, *sealed))
        });
        visit.call.is_some_and(|call| self.trace.calls[call].is_named)
            && self.trace.visits.iter().any(|twin| twin.call == visit.call && self.held(twin) > 0)
            && self.announced(visit, *sealer) > *sealed
            && !is_in_roster
            && truth.hosts[visit.host].troubled.touch(visit.begun, *sealed)
    }

    /// Whether the sealer, which alone knows that it passed the silent host over, stopped before it could revise.
    fn is_forgotten(&self, visit: &Visit) -> bool {
        let Revision { sealer, sealed, .. } = *self.revision();
        let back = self.announced(visit, sealer);
        let was_held_up = |stop| self.truth.store.touch(back, stop);
        let is_too_soon = |stop| stop >= sealed && (stop < back + LAST_MOMENT || was_held_up(stop));
        self.is_unannounced(visit)
            && self.truth.coordinator_stops.iter().any(|&(who, stop)| who == sealer && is_too_soon(stop))
    }

    /// Whether the visit is such a one or lies behind one, and nothing in the revision leads to it.
    fn is_behind_new_service(&self, place: usize) -> bool {
        let visit = &self.trace.visits[place];
        let is_behind = |call: usize| self.is_behind_new_service(self.trace.calls[call].visit);
        !self.is_in_evidence(place) && (self.is_unannounced(visit) || visit.call.is_some_and(is_behind))
    }

    /// Whether a record that the coordinator surely has shows that the visit took place, and where.
    fn is_in_evidence(&self, place: usize) -> bool {
        let (trace, missing) = (self.trace, &self.trace.visits[place]);
        let is_only = !trace.visits.iter().any(|other| other.host == missing.host && self.held(other) > 0);
        let call = |visit: &Visit| visit.call.map(|call| &trace.calls[call]);
        self.held(missing) > 0
            || trace.visits.iter().enumerate().any(|(other, visit)| {
                let dialled_it = call(missing).is_some_and(|call| call.visit == other && call.hop == Hop::Direct);
                let was_called = call(visit).is_some_and(|call| call.visit == place && call.is_signed);
                let is_sure = self.is_whole(visit)
                    && visit.handed_over() <= self.revision().sealed
                    && self.truth.is_intact(visit, self.revision().sealed)
                    && !self.was_troubled(visit.host);
                is_sure && visit.names.contains(&missing.host) && (is_only || dialled_it || was_called)
            })
    }

    /// Judges a revision as it commits.
    pub fn check(&self) -> Result<(), Violation> {
        let (trace, revision) = (self.trace, self.revision());
        let own: BTreeSet<_> = trace.visits.iter().flat_map(|visit| &visit.spans).collect();
        if let Some(span) = revision.spans.iter().find(|span| !own.contains(span)) {
            return self.violation(Check::ForeignSpan, format!("the trace never had span {}", span.0));
        }
        if trace.flagged > revision.sealed {
            return self.violation(Check::UnflaggedStored, "nothing flagged the trace".into());
        }
        // A manual trigger for a request that never was is stored only to name the silent hosts that may have it.
        if trace.visits.is_empty() {
            let is_silent = |gap: &Gap| {
                let is_it = |host: usize| gap.host.as_deref() == Some(&host_name(host)) && self.was_troubled(host);
                (0..self.truth.hosts.len()).any(is_it)
            };
            if !revision.gaps.iter().any(is_silent) {
                return self.violation(Check::WrongReason, "it is empty, and names no silent host".into());
            }
            return revision.gaps.iter().try_for_each(|gap| self.check_reason(gap));
        }
        // An entry that an exporter lost passes for a parent from outside, which is taken to be a second old at most.
        let (entry, shown) = (&trace.visits[0], trace.visits.iter().find(|visit| self.held(visit) > 0));
        let is_entry_lost = entry.exported && entry.dropped <= revision.sealed && !self.is_in_evidence(0);
        let oldest_knowable = shown.filter(|_| is_entry_lost).map_or(0, |visit| visit.begun - SECOND);
        for (place, visit) in trace.visits.iter().enumerate() {
            // A verdict covers the visits begun before the trigger, those that it shows, and their callers.
            let caused = |callee: &Visit| callee.call.is_some_and(|call| trace.calls[call].visit == place);
            let shows_it = |callee: &Visit| {
                let is_signed = callee.call.is_some_and(|call| trace.calls[call].is_signed);
                caused(callee) && self.held(callee) > 0 && (is_signed || !self.is_past_last_roll(visit))
            };
            let has_shown_callee = trace.visits.iter().any(shows_it);
            // A plug-in's visit that is lost whole can be missed only through its neighbours' records.
            let has_vanished =
                visit.exported && !visit.loose && visit.dropped <= revision.sealed && !self.is_in_evidence(place);
            let is_knowable = !self.is_stranger(visit) && !has_vanished && visit.begun >= oldest_knowable;
            let is_due = visit.begun < trace.flagged && !self.is_behind_new_service(place);
            let is_covered = self.held(visit) > 0 || is_knowable && (is_due || has_shown_callee);
            if is_covered && !self.is_whole(visit) {
                self.check_declared(place, visit)?;
            }
        }
        if revision.gaps.is_empty() {
            self.check_proof()?;
        }
        revision.gaps.iter().try_for_each(|gap| self.check_reason(gap))
    }

    fn check_declared(&self, place: usize, visit: &Visit) -> Result<(), Violation> {
        let (revision, name) = (self.revision(), host_name(visit.host));
        let named = |gap: &&Gap| gap.host.as_deref() == Some(&name);
        // A host knows nothing of records that an exporter still holds or has dropped.
        let is_unexported = visit.exported && (visit.ended >= self.trace.flagged || visit.dropped <= revision.sealed);
        let could_tell = !is_unexported && !self.was_troubled(visit.host);
        let lacks = format!("it lacks some of visit {place} on {name}");
        if revision.gaps.is_empty() {
            self.violation(Check::FalseComplete, lacks)
        } else if self.is_in_evidence(place) && !visit.loose {
            if revision.gaps.iter().filter(named).any(|gap| gap.reason != GapReason::Unverified) {
                return Ok(());
            }
            self.violation(Check::HostNotNamed, format!("{lacks}, which the evidence names"))
        } else if could_tell && !revision.gaps.iter().any(|gap| named(&gap)) {
            self.violation(Check::HostNotNamed, format!("{lacks}, which was there to be asked"))
        } else {
            Ok(())
        }
    }

    /// What `complete` needs beyond the spans.
    fn check_proof(&self) -> Result<(), Violation> {
        let (trace, shown) = (self.trace, |visit: &Visit| self.held(visit) > 0);
        if trace.visits.iter().any(|visit| visit.loose && shown(visit)) {
            return self.violation(Check::FalseComplete, "it has spans that nothing counts".into());
        }
        for (place, call) in trace.calls.iter().enumerate().filter(|(_, call)| shown(&trace.visits[call.visit])) {
            let mut callees = trace.visits.iter().filter(|visit| visit.call == Some(place)).peekable();
            if callees.peek().is_some() && !callees.any(shown) {
                return self
                    .violation(Check::FalseComplete, format!("it has no visit for the call sent at {}", call.sent));
            }
        }
        Ok(())
    }

    fn check_reason(&self, gap: &Gap) -> Result<(), Violation> {
        let (trace, sealed) = (self.trace, self.revision().sealed);
        let place = |name: &str| name.strip_prefix("host-")?.parse().ok().filter(|&host| host < self.truth.hosts.len());
        let Some(host): Option<usize> = gap.host.as_deref().and_then(place) else {
            // Only a forged trail or a proxy's address can name what is not a host.
            let is_vague = gap.host.is_none() || matches!(gap.reason, GapReason::Unanswered | GapReason::Unverified);
            return if is_vague {
                Ok(())
            } else {
                self.violation(Check::WrongReason, format!("{:?} is no host", gap.host))
            };
        };
        let history = &self.truth.hosts[host];
        let mut visits = trace.visits.iter().filter(|visit| visit.host == host);
        let by_then = |time: Option<Time>| time.is_some_and(|time| time <= sealed);
        let lost_records = by_then(history.first_drop) || by_then(history.first_eviction);
        let is_true = match gap.reason {
            GapReason::Crashed => history.lost_pool(0, sealed) || visits.any(|visit| visit.died <= sealed),
            GapReason::Evicted => lost_records,
            GapReason::Unreachable => self.was_silent(host),
            GapReason::Running => visits.any(|visit| {
                visit.handed_over() >= trace.flagged
                    || visit.dropped <= sealed && (visit.exported || history.lost_pool(0, sealed))
            }),
            GapReason::Unanswered => true,
            GapReason::Unverified => {
                lost_records || history.first_export.is_some() || self.was_silent(host) || history.lost_pool(0, sealed)
            }
        };
        if is_true {
            Ok(())
        } else {
            self.violation(Check::WrongReason, format!("{} was not {}", host_name(host), gap.reason.name()))
        }
    }

    /// A host that is up at the end and lost nothing has made good its `running` gap, whatever the faults.
    pub fn check_running(&self, now: Time, is_up: impl Fn(usize) -> bool) -> Result<(), Violation> {
        let is_done = |visit: &Visit| !visit.exported && visit.ended < now && self.truth.is_intact(visit, now);
        for host in (0..self.truth.hosts.len()).filter(|&host| is_up(host)) {
            let is_running =
                |gap: &Gap| gap.reason == GapReason::Running && gap.host.as_deref() == Some(&host_name(host));
            if self.revision().gaps.iter().any(is_running)
                && self.trace.visits.iter().filter(|visit| visit.host == host).all(is_done)
            {
                return self.violation(Check::LateWorkLost, format!("{} is running for ever", host_name(host)));
            }
        }
        Ok(())
    }

    /// Judges the latest revision once all is quiet. Work that began after a verdict must be in a later one.
    pub fn check_final(&self, now: Time, is_faultless: bool) -> Result<(), Violation> {
        let (trace, revision) = (self.trace, self.revision());
        let mut owed: Vec<bool> = Vec::new();
        for (place, visit) in trace.visits.iter().enumerate() {
            // A host's watch is lost with its pool, and work that only it could have led to is lost with that.
            let history = &self.truth.hosts[visit.host];
            let watches = history.watches.iter().filter(|(at, _)| (trace.flagged..=visit.begun).contains(at));
            // A host that holds a piece watches apart from the roll calls.
            let holds_piece = trace.visits.iter().any(|other| other.host == visit.host && self.held(other) > 0);
            let is_crowded_out =
                !holds_piece && watches.map(|&(_, count)| u64::from(count)).sum::<u64>() > self.truth.watch_room;
            let is_watched = !history.lost_pool(trace.flagged, now)
                && !is_crowded_out
                && !self.is_forgotten(visit)
                && visit.call.is_none_or(|call| {
                    owed[trace.calls[call].visit] || self.held(&trace.visits[trace.calls[call].visit]) > 0
                });
            let is_owed = is_watched
                && visit.begun < trace.flagged + HORIZON / 2
                && visit.ended < now
                && self.truth.is_intact(visit, now);
            owed.push(is_owed);
            let is_promised = is_faultless
                || revision.gaps.is_empty()
                || (visit.begun < trace.flagged && self.is_behind_new_service(place));
            if is_owed && self.held(visit) < visit.spans.len() && is_promised {
                let what = format!("no revision brought visit {place} on {}", host_name(visit.host));
                return self.violation(Check::LateWorkLost, what);
            }
        }
        Ok(())
    }
}
