//! Judges one stored revision by what its request really did.
//!
//! The lab cannot see when a revision was sealed. It knows only that this was after the first trigger, so it holds a
//! revision to everything that began before then, and to every call of a visit that the revision has in full.

use super::deadlines::DEADLINE_MS;
use super::harm::{REATTACH_MS, RECONNECT_MS};
use super::{Circumstances, Finding, Harm, Promise, Tally};
use crate::api::{Gap, Head};
use crate::load::{Cast, Process, Request, host_number};
use crate::truth::{NEVER, TriggerFact, VisitFact};

const MAX_GAPS_SHOWN: usize = 16;

/// One request, and what it did.
pub struct Case<'a> {
    pub request: &'a Request,
    cast: &'a Cast,
    pub(super) circumstances: &'a Circumstances,
    /// For each planned visit; `None` if it is not known to have begun.
    pub(super) facts: Vec<Option<VisitFact>>,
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

    pub(super) fn places(&self) -> std::ops::Range<usize> {
        0..self.facts.len()
    }

    pub(super) fn process(&self, place: usize) -> &Process {
        &self.cast.processes[self.request.visits[place].process as usize]
    }

    pub(super) fn harm(&self, place: usize) -> Harm {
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
        let overlaps =
            |harm: Harm| harm.from_ms <= until_ms && self.began_ms() <= harm.until_ms.saturating_add(REATTACH_MS);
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
        self.triggers.iter().any(|trigger| !self.circumstances.harm(trigger.host).may_lose(trigger.at_ms()))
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
        let wrong = self.wrong_gaps(revision, cut_ms);
        findings.extend(wrong.into_iter().map(|(promise, kind, detail)| finding(promise, kind, detail)));
        self.explained(revision, findings)
    }

    /// What is wrong with a trace's first revision and its `later` one: for good, and unless a further read mends it.
    pub fn judge_stored(&self, first: &Revision<'_>, later: Option<&Revision<'_>>) -> (Vec<Finding>, Vec<Finding>) {
        let mut lasting = self.judge(first);
        let passing = match later {
            None => self.judge_latest(first),
            // A store that cannot answer has given no revision, so it has no spans or verdict to judge.
            Some(later) if later.head.state == "unavailable" => {
                let detail = format!("the latest revision of {} ({:?})", self.request.trace, later.head.reason);
                vec![finding(Promise::Durable, "unavailable", detail)]
            }
            Some(later) => {
                lasting.extend(self.judge(later).into_iter().chain(self.judge_growth(first, later)));
                self.judge_latest(later)
            }
        };
        (lasting, passing)
    }

    /// What the latest revision must show once the cluster has settled.
    pub fn judge_latest(&self, revision: &Revision<'_>) -> Vec<Finding> {
        let is_owed = |&place: &usize| {
            let (harm, name) = (self.harm(place), &self.process(place).host_name);
            let is_evicted = |gap: &Gap| gap.names(name) && gap.cause.as_ref().unwrap_or(&gap.reason) == "evicted";
            let evicted = revision.head.gaps.iter().any(is_evicted);
            let is_over = |fact: VisitFact| fact.ended_ms != NEVER || harm.application_died;
            let lacks = |fact: VisitFact| revision.tally.visits[place].spans < fact.spans;
            self.facts[place].is_some_and(|fact| is_over(fact) && lacks(fact) && !harm.may_lose(fact.began_ms))
                && !evicted
        };
        let has_ended = |place: usize| self.facts[place].is_some_and(|fact| fact.ended_ms != NEVER);
        let is_proved =
            self.circumstances.leaves_no_doubt() && self.places().all(has_ended) || self.owes_nothing(revision);
        let runs_for_ever = |gap: &Gap| {
            let mut on_host = self.places().filter(|&place| gap.names(&self.process(place).host_name));
            let is_over =
                |place| !self.harm(place).loses_data() && (has_ended(place) || self.harm(place).application_died);
            // An answer that a fault held up may stay missing, as with `unreachable`. Records that were late must come.
            let is_excused =
                gap.lacks_answer() && self.befell(gap.host.as_deref().and_then(host_number), "unreachable");
            (gap.reason == "running" || gap.reason == "late" && !is_excused) && on_host.all(is_over)
        };
        let crashed = |gap: &Gap| gap.reason == "crashed";
        let problem = if let Some(place) = self.places().find(is_owed) {
            Some(("spans of a live host never stored", self.describe(revision, place)))
        } else if is_proved && !revision.head.complete {
            Some(("never complete", String::new()))
        } else if revision.head.gaps.iter().any(runs_for_ever) {
            Some(("running for ever", String::new()))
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
    fn judge_growth(&self, first: &Revision<'_>, latest: &Revision<'_>) -> Vec<Finding> {
        let shrunk = self.places().find(|&place| latest.tally.visits[place].spans < first.tally.visits[place].spans);
        let shrunk =
            shrunk.map(|place| finding(Promise::Durable, "later revision lost spans", self.describe(latest, place)));
        self.explained(latest, shrunk.into_iter().collect())
    }

    fn explained(&self, revision: &Revision<'_>, mut findings: Vec<Finding>) -> Vec<Finding> {
        let (Head { revision: number, gaps, .. }, latest_revision) = (&revision.head, revision.head.revisions());
        for Finding { detail, .. } in &mut findings {
            let (trace, fired) = (self.request.trace, self.first_trigger_ms());
            let gaps = gaps.iter().take(MAX_GAPS_SHOWN).map(Gap::to_string).collect::<Vec<_>>().join(", ");
            *detail = format!(
                "{trace} revision {number} of {latest_revision}: {detail}; fired at {fired:?} ms; gaps: {gaps}"
            );
        }
        findings
    }

    pub(super) fn describe(&self, revision: &Revision<'_>, place: usize) -> String {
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

    pub(super) fn has_all_of(&self, revision: &Revision<'_>, place: usize) -> bool {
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
}
