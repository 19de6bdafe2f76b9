//! Judges one stored revision by what its request really did.
//!
//! The lab cannot see when a revision was sealed. It knows only that this was after the first trigger, so it holds a
//! revision to everything that began before then, and to every call of a visit that the revision has in full.

use super::deadlines::DEADLINE_MS;
use super::harm::RECONNECT_MS;
use super::{Circumstances, Finding, Harm, Promise, Tally};
use crate::api::{Gap, Head};
use crate::load::{Cast, Hop, Process, Request, host_number};
use crate::truth::{NEVER, TriggerFact, VisitFact};

/// More silent hosts than this may share one gap.
const STRANGERS_LISTED: usize = 32;
const MAX_GAPS_SHOWN: usize = 16;

/// One request, and what it did.
pub struct Case<'a> {
    pub request: &'a Request,
    cast: &'a Cast,
    circumstances: &'a Circumstances,
    /// For each planned visit; `None` if it is not known to have begun.
    facts: Vec<Option<VisitFact>>,
    pub triggers: &'a [TriggerFact],
}

pub struct Revision<'a> {
    pub head: Head,
    pub tally: Tally<'a>,
}

fn finding(promise: Promise, kind: &'static str, detail: String) -> Finding {
    Finding { promise, kind, detail }
}

impl<'a> Case<'a> {
    pub fn new(
        request: &'a Request,
        cast: &'a Cast,
        circumstances: &'a Circumstances,
        visits: &[VisitFact],
        triggers: &'a [TriggerFact],
    ) -> Self {
        let mut facts = vec![None::<VisitFact>; request.visits.len()];
        for fact in visits {
            let known = &mut facts[fact.visit as usize];
            if known.is_none_or(|known| known.spans <= fact.spans && known.ended_ms == NEVER) {
                *known = Some(*fact);
            }
        }
        Self { request, cast, circumstances, facts, triggers }
    }

    fn places(&self) -> std::ops::Range<usize> {
        0..self.facts.len()
    }

    fn process(&self, place: usize) -> &Process {
        &self.cast.processes[self.request.visits[place].process as usize]
    }

    fn harm(&self, place: usize) -> Harm {
        self.circumstances.harm(self.process(place).host)
    }

    pub fn first_trigger_ms(&self) -> Option<u32> {
        self.triggers.iter().map(TriggerFact::at_ms).min()
    }

    pub fn began_ms(&self) -> u32 {
        self.facts.iter().flatten().map(|fact| fact.began_ms).min().unwrap_or_default()
    }

    /// [`NEVER`] if a visit did not end.
    pub fn ended_ms(&self) -> u32 {
        self.facts.iter().flatten().map(|fact| fact.ended_ms).max().unwrap_or(NEVER)
    }

    /// One of its hosts was struck before the request could be collected.
    pub fn is_harmed(&self) -> bool {
        let until_ms = self.ended_ms().max(self.first_trigger_ms().unwrap_or_default()).saturating_add(RECONNECT_MS);
        let overlaps = |harm: Harm| harm.from_ms <= until_ms && self.began_ms() <= harm.until_ms;
        !self.circumstances.harms.is_empty() && self.places().any(|place| overlaps(self.harm(place)))
    }

    /// The first trigger on a host that was unharmed from then until the trace was due; [`NEVER`] if there is none.
    pub fn live_trigger_ms(&self) -> u32 {
        let is_live = |fact: &&TriggerFact| {
            !self.circumstances.harm(fact.host).overlaps(fact.at_ms(), fact.at_ms() + DEADLINE_MS)
        };
        self.triggers.iter().filter(is_live).map(TriggerFact::at_ms).min().unwrap_or(NEVER)
    }

    /// The revision has every span of the request, and no gap but `unverified`.
    pub fn is_whole(&self, revision: &Revision<'_>) -> bool {
        self.places().all(|place| self.has_all_of(revision, place)) && revision.head.gaps.iter().all(Gap::is_doubt)
    }

    /// One of its triggers cannot have been lost with its host.
    pub fn is_owed(&self) -> bool {
        self.triggers.iter().any(|trigger| !self.circumstances.harm(trigger.host).loses_data())
    }

    /// An application on its path died, and may have fired without the lab learning of it.
    pub fn may_have_fired_unseen(&self) -> bool {
        self.places().any(|place| self.harm(place).application_died)
    }

    /// A visit was certainly in flight in an application that died beside a live agent: the visit's plan had it
    /// working for well past that moment.
    pub fn must_fire_by_crash(&self) -> bool {
        let in_flight = |place: usize| {
            let (harm, work_ms) = (self.harm(place), (self.request.visits[place].work_us / 1000) as u32);
            let died = harm.application_died && !harm.loses_data();
            died && self.facts[place].is_some_and(|fact| fact.began_ms + work_ms / 2 > harm.from_ms)
        };
        self.circumstances.fires_on_crash && self.places().any(in_flight)
    }

    /// No revision of this request was sealed earlier.
    fn unsealed_until_ms(&self) -> u32 {
        let deaths = self.places().map(|place| self.harm(place)).filter(|harm| harm.application_died);
        let earliest = deaths.map(|harm| harm.from_ms).chain(self.first_trigger_ms()).min();
        earliest.unwrap_or_default().saturating_sub(self.circumstances.skew_ms)
    }

    /// What no revision may ever show.
    pub fn judge(&self, revision: &Revision<'_>) -> Vec<Finding> {
        let mut findings = revision.tally.findings.clone();
        if revision.head.complete != revision.head.gaps.is_empty() {
            findings.push(finding(Promise::Declared, "verdict against its gaps", String::new()));
        }
        let cut_ms = self.unsealed_until_ms();
        findings.extend(self.places().find_map(|place| self.unrecorded(revision, place)));
        findings.extend(self.places().find_map(|place| self.undeclared(revision, place, cut_ms)));
        let untrue = revision.head.gaps.iter().find(|gap| !self.is_true(revision, gap, cut_ms));
        findings.extend(untrue.map(|gap| finding(Promise::Declared, "untrue gap", format!("{gap:?}"))));
        self.explained(revision, findings)
    }

    /// What the latest revision must show once the cluster has settled.
    pub fn judge_latest(&self, revision: &Revision<'_>) -> Vec<Finding> {
        let is_owed = |&place: &usize| {
            let (harm, name) = (self.harm(place), &self.process(place).host_name);
            let may_be_it = |gap: &Gap| match gap.reason.as_str() {
                "evicted" if gap.names(name) => true,
                // It has forgotten even that it evicted the piece.
                "unverified" => self.circumstances.evicts && gap.names(name),
                _ => false,
            };
            let evicted = revision.head.gaps.iter().any(may_be_it);
            let is_over = |fact: VisitFact| fact.ended_ms != NEVER || harm.application_died;
            let lacks = |fact: VisitFact| revision.tally.visits[place].spans < fact.spans;
            self.facts[place].is_some_and(|fact| is_over(fact) && lacks(fact)) && !harm.loses_data() && !evicted
        };
        let undisturbed = self.circumstances.leaves_no_doubt();
        let crashed = |gap: &Gap| gap.reason == "crashed";
        let problem = if let Some(place) = self.places().find(is_owed) {
            Some(("spans of a live host never stored", self.describe(revision, place)))
        } else if undisturbed
            && self.facts.iter().all(|fact| fact.is_some_and(|fact| fact.ended_ms != NEVER))
            && !revision.head.complete
        {
            Some(("never complete", String::new()))
        } else if self.must_fire_by_crash() && !revision.head.gaps.iter().any(crashed) {
            Some(("crash not declared", String::new()))
        } else {
            None
        };
        self.explained(
            revision,
            problem.map(|(kind, detail)| finding(Promise::Scenario, kind, detail)).into_iter().collect(),
        )
    }

    /// A later revision holds all that the first has.
    pub fn judge_growth(&self, first: &Revision<'_>, latest: &Revision<'_>) -> Vec<Finding> {
        let shrunk = self.places().find(|&place| latest.tally.visits[place].spans < first.tally.visits[place].spans);
        let shrunk =
            shrunk.map(|place| finding(Promise::Durable, "later revision lost spans", self.describe(latest, place)));
        self.explained(latest, shrunk.into_iter().collect())
    }

    fn explained(&self, revision: &Revision<'_>, mut findings: Vec<Finding>) -> Vec<Finding> {
        let Head { revision: number, latest_revision, gaps, .. } = &revision.head;
        for Finding { detail, .. } in &mut findings {
            let (trace, fired) = (self.request.trace, self.first_trigger_ms());
            let brief = |gap: &Gap| format!("{} {}", gap.host.as_deref().unwrap_or("(no host)"), gap.reason);
            let gaps = gaps.iter().take(MAX_GAPS_SHOWN).map(brief).collect::<Vec<_>>().join(", ");
            *detail = format!(
                "{trace} revision {number} of {latest_revision}: {detail}; fired at {fired:?} ms; gaps: {gaps}"
            );
        }
        findings
    }

    fn describe(&self, revision: &Revision<'_>, place: usize) -> String {
        let (plan, stored) = (self.request.visits[place], revision.tally.visits[place].spans);
        let ran = self.facts[place].map(|fact| (fact.began_ms, fact.ended_ms, fact.spans));
        format!(
            "visit {place} on {} ({:?} from visit {} on {}{}{}) has {stored} of {} spans; (began ms, ended ms, recorded) {ran:?}",
            self.process(place).host_name,
            plan.hop,
            plan.parent,
            self.process(plan.parent as usize).host_name,
            if plan.copy { ", a copy" } else { "" },
            if plan.stripped { ", stripped" } else { "" },
            plan.spans,
        )
    }

    fn has_all_of(&self, revision: &Revision<'_>, place: usize) -> bool {
        revision.tally.visits[place].spans == self.request.visits[place].spans
    }

    /// Spans that fit the plan, but are not the ones that the visit recorded.
    fn unrecorded(&self, revision: &Revision<'_>, place: usize) -> Option<Finding> {
        let (stored, parent) = (revision.tally.visits[place], self.request.visits[place].parent as usize);
        let (spans, ids) = self.facts[place].map_or((0, 0), |fact| (fact.spans, fact.ids));
        let caller_id = if place == 0 { Some(0) } else { revision.tally.visits[parent].own_id };
        let kind = if stored.spans > spans && !self.harm(place).application_died {
            "span that was never recorded"
        } else if stored.spans == spans && stored.ids != ids {
            "span with another ID"
        } else if stored.caller_id.zip(caller_id).is_some_and(|(stored, caller)| stored != caller) {
            "span with another parent"
        } else {
            return None;
        };
        Some(finding(Promise::Durable, kind, self.describe(revision, place)))
    }

    /// A visit that the revision lacks, in whole or in part, without saying so.
    fn undeclared(&self, revision: &Revision<'_>, place: usize, cut_ms: u32) -> Option<Finding> {
        if self.has_all_of(revision, place) {
            return None;
        }
        let (plan, gaps) = (self.request.visits[place], &revision.head.gaps);
        let is_absent = |place: usize| revision.tally.visits[place].spans == 0;
        let caller_is_whole = place == 0 || self.has_all_of(revision, plan.parent as usize);
        let may_be_later = is_absent(place) && self.facts[place].is_none_or(|fact| fact.began_ms >= cut_ms);
        // A call that is matched to one visit leaves no sign of a delivery that has not begun yet.
        if may_be_later && (!caller_is_whole || self.deliveries(place).any(|other| !is_absent(other as usize))) {
            return None;
        }
        let is_dialled = caller_is_whole && plan.hop == Hop::Direct && !plan.copy && place != 0;
        let left_no_sign = is_absent(place)
            && !is_dialled
            && (may_be_later || self.harm(place).loses_data() || self.harm(place).silent);
        let kind = match gaps.iter().any(|gap| gap.names(&self.process(place).host_name)) {
            _ if gaps.is_empty() => "false complete",
            false if !left_no_sign => "missing host not named",
            _ => return None,
        };
        Some(finding(Promise::Declared, kind, self.describe(revision, place)))
    }

    /// Every visit that the call to this one reaches.
    fn deliveries(&self, place: usize) -> impl Iterator<Item = u32> {
        let visits = &self.request.visits;
        let is_original =
            |&other: &usize| other == 0 || visits[other].parent == visits[place].parent && !visits[other].copy;
        self.request.deliveries((0..=place).rfind(is_original).unwrap_or_default() as u32)
    }

    fn is_true(&self, revision: &Revision<'_>, gap: &Gap, cut_ms: u32) -> bool {
        let host = gap.host.as_deref().and_then(host_number);
        let harm = host.map_or(Harm::NONE, |host| self.circumstances.harm(host));
        let mut on_host = self.places().filter(|&place| Some(self.process(place).host) == host);
        let is_starved = self.circumstances.may_starve && host.is_some();
        let is_away = |harm: &Harm| (harm.silent || harm.slow) && harm.overlaps(self.began_ms(), NEVER);
        let was_silent = is_starved || is_away(&harm);
        let lost_records = harm.ring_lost || self.circumstances.evicts;
        match gap.reason.as_str() {
            "crashed" => harm.application_died || harm.pool_lost,
            "evicted" => lost_records && on_host.next().is_some(),
            "unreachable" => was_silent,
            "running" => {
                on_host.any(|place| harm.loses_data() || self.facts[place].is_none_or(|fact| fact.ended_ms >= cut_ms))
            }
            "unanswered" => self.places().any(|place| !self.has_all_of(revision, place) || self.harm(place).ring_lost),
            "unverified"
                if gap.host.is_none()
                    && self.circumstances.harms.values().filter(|harm| is_away(harm)).count() > STRANGERS_LISTED =>
            {
                true
            }
            "unverified" => was_silent || lost_records || harm.pool_lost,
            _ => false,
        }
    }
}
