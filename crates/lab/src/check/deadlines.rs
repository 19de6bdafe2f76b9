//! The promises that are about time: pins within 2 s, and traces within 10 s.

use super::audit::{Audit, Audited, Fate, Outcome};
use super::{Findings, Promise};
use crate::load::Load;
use crate::truth::NEVER;
use crate::watch::{PinProbe, Sighting};

pub const DEADLINE_MS: u32 = 10_000;
pub const PIN_DEADLINE_MS: u32 = 2_000;
const RAN_ON_MS: u32 = 5_000;

/// The request went on for long after its trigger, and not because a host died under it.
pub fn ran_on(outcome: &Outcome, sighting: Sighting) -> bool {
    outcome.ended_ms > sighting.fired_ms.saturating_add(RAN_ON_MS) && !(outcome.is_harmed && outcome.ended_ms == NEVER)
}

/// The first trigger, or the end of a request that ran on.
pub fn counted_from_ms(outcome: &Outcome, sighting: Sighting) -> u32 {
    if ran_on(outcome, sighting) { outcome.ended_ms } else { sighting.fired_ms }
}

/// [`NEVER`] if it was never seen complete.
pub fn complete_after_ms(outcome: &Outcome, sighting: Sighting) -> u32 {
    let from_ms = counted_from_ms(outcome, sighting);
    if sighting.complete_ms == NEVER { NEVER } else { sighting.complete_ms.saturating_sub(from_ms) }
}

/// As [`complete_after_ms`], or sooner if it was found whole. `None` for a stored trace that was neither complete in
/// time nor read back.
pub fn whole_after_ms(outcome: &Outcome, sighting: Sighting) -> Option<u32> {
    let complete_ms = complete_after_ms(outcome, sighting);
    let whole_ms = match outcome.whole_ms {
        NEVER => NEVER,
        ms => ms.saturating_sub(counted_from_ms(outcome, sighting)),
    };
    (outcome.is_read || !must_be_read(outcome, sighting)).then_some(complete_ms.min(whole_ms))
}

/// Whether the polls cannot tell if it was whole in time, since it was stored in time with gaps.
pub fn must_be_read(outcome: &Outcome, sighting: Sighting) -> bool {
    let is_on_time = sighting.readable_ms.saturating_sub(counted_from_ms(outcome, sighting)) <= DEADLINE_MS;
    is_on_time && complete_after_ms(outcome, sighting) > DEADLINE_MS
}

/// The time from a trigger to its pin on one host, less the stalls that no product could avoid.
pub struct PinTime<'a> {
    probe: &'a PinProbe,
    pub at_least_ms: u32,
    pub at_most_ms: u32,
}

/// The probes of pins that were owed: the trace was admitted, and a live host had begun a visit before the trigger.
pub fn pins<'a>(audit: &'a Audit, audited: &'a Audited) -> impl Iterator<Item = PinTime<'a>> + 'a {
    audit.watched.pins.iter().filter_map(|probe| {
        let outcome =
            audited.outcomes[audited.outcomes.binary_search_by_key(&probe.key, |outcome| outcome.key).ok()?];
        let (request, fired_ms) = (audit.subject.schedule.request(probe.key), outcome.live_trigger_ms);
        let began_ms =
            audit.watched.book.began_ms(probe.key, |visit| request.visits[visit as usize].process == probe.host)?;
        let is_owed = outcome.fate == Fate::Stored && outcome.has_live_trigger() && began_ms <= fired_ms;
        let stamped_ms = if outcome.stamped_ms == NEVER { 0 } else { outcome.stamped_ms };
        let missing_ms = probe.last_missing_ms(stamped_ms.saturating_sub(audit.circumstances.skew_ms));
        let is_telling = missing_ms.is_some() || !probe.is_overdue && probe.pinned_ms != NEVER;
        let mut triggers = audit.watched.book.page(probe.key).triggers.iter();
        let first = triggers.find(|fact| fact.key == probe.key && fact.at_ms() == fired_ms)?;
        let after = |ms| audit.circumstances.stalls.running_ms([first.host, probe.host], fired_ms..ms);
        let at_least_ms = after(missing_ms.unwrap_or_default());
        let at_most_ms = if probe.pinned_ms == NEVER { at_least_ms } else { after(probe.pinned_ms) };
        let harm = audit.circumstances.harm(probe.host);
        let is_live =
            !(harm.silent || harm.loses_data()) || !harm.overlaps(began_ms, fired_ms.saturating_add(at_most_ms));
        (is_owed && is_telling && is_live).then_some(PinTime { probe, at_least_ms, at_most_ms })
    })
}

/// Where the scenario `delays` traces on purpose, only pins have a deadline.
pub fn check(audit: &Audit, audited: &Audited, delays: bool, findings: &mut Findings) {
    let trace = |key| audit.subject.schedule.trace(key);
    for PinTime { probe, at_least_ms, .. } in pins(audit, audited).filter(|pin| pin.at_least_ms > PIN_DEADLINE_MS) {
        let fired_ms = audit.watched.sighting(probe.key).fired_ms;
        let request = audit.subject.schedule.request(probe.key);
        let visits = &request.visits;
        let own = visits.iter().position(|visit| visit.process == probe.host);
        let callers = std::iter::successors(own, |&place| (place > 0).then(|| visits[place].parent as usize)).skip(1);
        let callers: Vec<u32> = callers.map(|place| visits[place].process).collect();
        let triggers = audit.watched.book.page(probe.key).triggers.iter();
        let triggers: Vec<_> =
            triggers.filter(|fact| fact.key == probe.key).map(|fact| (fact.host, fact.at_ms())).collect();
        let detail = format!(
            "{} on host-{}, {at_least_ms} ms after {fired_ms} ms; called through hosts {callers:?}; (host, ms) fired {:?}",
            request.trace,
            probe.host,
            &triggers[..triggers.len().min(8)]
        );
        findings.add(Promise::Pinned, "not pinned in 2 s", detail);
    }
    for outcome in audited.outcomes.iter().filter(|o| !delays && o.fate == Fate::Stored && o.has_live_trigger()) {
        let sighting = audit.watched.sighting(outcome.key);
        let can_be_whole = !outcome.is_harmed && !audit.circumstances.evicts && outcome.ended_ms != NEVER;
        let kind = if sighting.readable_ms.saturating_sub(outcome.live_trigger_ms) > DEADLINE_MS {
            "not readable in 10 s"
        } else if can_be_whole && whole_after_ms(outcome, sighting).is_some_and(|ms| ms > DEADLINE_MS) {
            "not whole in 10 s"
        } else if can_be_whole
            && audit.circumstances.leaves_no_doubt()
            && complete_after_ms(outcome, sighting) > DEADLINE_MS
        {
            "not complete in 10 s"
        } else {
            continue;
        };
        findings.add(
            Promise::Scenario,
            kind,
            format!("{}: {sighting:?}, ended at {} ms", trace(outcome.key), outcome.ended_ms),
        );
    }
}
