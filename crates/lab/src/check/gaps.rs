//! Holds what a revision declares against what befell the hosts: each gap must be true, and each loss must have the
//! gap that the evidence allows.

use super::deadlines::DEADLINE_MS;
use super::judge::{Case, Revision};
use super::{Harm, Promise};
use crate::api::Gap;
use crate::load::{Hop, host_number};
use crate::truth::{NEVER, TriggerFact};

/// The reasons that say what befell a host. An `unverified` gap gives one of them as its cause.
const MISHAPS: [&str; 3] = ["unreachable", "crashed", "evicted"];
/// More doubtful hosts than this, with one cause, may share a gap.
const MOST_HOSTS_LISTED: usize = 64;
/// The player gives up on a call to another lab process no sooner than this, which would leave an open edge.
const LEAST_PATIENCE_MS: u32 = 1000;
/// A coordinator hears a host until it has been silent this long.
const SILENCE_MS: u32 = 2_000;
/// A request that ends this soon after its trigger needs no longer wait for a first export than the trigger does.
const EXPORT_SLACK_MS: u32 = 400;
/// The last of so many spans may be read long after their request has ended.
const GIANT_SPANS: u64 = 10_000;

impl Case<'_> {
    /// The first example of each way in which the revision's gaps are wrong. Nothing was sealed before `cut_ms`.
    pub(super) fn wrong_gaps(&self, revision: &Revision<'_>, cut_ms: u32) -> Vec<(Promise, &'static str, String)> {
        let gaps = &revision.head.gaps;
        let loss = |place| Some((self.misdeclared(revision, place, cut_ms)?, self.describe(revision, place)));
        // Across machines the lab does not see an agent wait for a core. Such gaps fail under a name of their own, and hide no other.
        let is_unseen =
            |gap: &&Gap| self.circumstances.skew_ms > 0 && gap.cause.as_ref().unwrap_or(&gap.reason) == "late";
        let unexplained = || gaps.iter().filter(|gap| !self.is_true(revision, gap, cut_ms));
        let (unseen, untrue) = (unexplained().find(is_unseen), unexplained().find(|gap| !is_unseen(gap)));
        let needless =
            gaps.iter().find(|gap| gap.is_doubt() && untrue.or(unseen).is_none() && self.owes_nothing(revision));
        let wrong = [("untrue gap", untrue), ("late host that no fault explains", unseen), ("needless gap", needless)];
        let wrong = wrong.into_iter().filter_map(|(kind, gap)| Some((kind, format!("{:?}", gap?))));
        let all = self.places().find_map(loss).into_iter().chain(wrong);
        all.map(|(kind, detail)| (Promise::Declared, kind, detail)).collect()
    }

    /// The revision has every span, from unharmed hosts, and a reply closed every call. No other host matters then, if
    /// all calls were declared direct.
    pub(super) fn owes_nothing(&self, revision: &Revision<'_>) -> bool {
        let is_closed = |place: usize| {
            let plan = &self.request.visits[place];
            plan.hop == Hop::Direct && plan.timeout_us.is_none() && !plan.stripped && !plan.calls_outside
        };
        let is_brief = self.ended_ms().saturating_sub(self.began_ms()) < LEAST_PATIENCE_MS;
        // A loss on one of its own hosts during the watch may have taken late work, which a later revision says.
        let may_lack_late_work =
            revision.head.revision > 1 && self.places().any(|place| self.harm(place).may_lose(self.began_ms()));
        self.circumstances.all_calls_direct
            && !may_lack_late_work
            && is_brief
            && !self.is_harmed()
            && self.places().all(|place| is_closed(place) && self.has_all_of(revision, place))
    }

    /// What is wrong with the gaps, if the revision lacks some of this visit.
    fn misdeclared(&self, revision: &Revision<'_>, place: usize, cut_ms: u32) -> Option<&'static str> {
        if self.has_all_of(revision, place) || self.was_outside_roster(place) {
            return None;
        }
        let (plan, gaps, harm) = (self.request.visits[place], &revision.head.gaps, self.harm(place));
        let is_absent = |place: usize| revision.tally.visits[place].spans == 0;
        let caller_is_whole = place == 0 || self.has_all_of(revision, plan.parent as usize);
        let may_be_later = is_absent(place) && self.facts[place].is_none_or(|fact| fact.began_ms >= cut_ms);
        // A call that is matched to one visit leaves no sign of a delivery that has not begun yet.
        if may_be_later && (!caller_is_whole || self.deliveries(place).any(|other| !is_absent(other as usize))) {
            return None;
        }
        let is_dialled = caller_is_whole && plan.hop == Hop::Direct && !plan.copy && place != 0;
        let own = gaps.iter().filter(|gap| gap.names(&self.process(place).host_name));
        let reasons: Vec<&str> = own.map(|gap| gap.reason.as_str()).collect();
        let died_before = harm.is_gone() && harm.from_ms.saturating_add(LEAST_PATIENCE_MS) < self.began_ms();
        let fits = |reason: &&str| match *reason {
            "running" => self.facts[place].is_none_or(|fact| fact.ended_ms >= cut_ms),
            "late" => self.may_be_late(place, cut_ms),
            "unanswered" => may_be_later && !died_before,
            reason => MISHAPS.contains(&reason),
        };
        if gaps.is_empty() {
            Some("false complete")
        } else if revision.head.is_remote()
            && caller_is_whole
            && self.deliveries(place).all(|it| is_absent(it as usize))
        {
            Some("remote without a callee")
        } else if may_be_later && !is_dialled {
            None
        } else if reasons.is_empty() {
            Some("missing host not named")
        } else {
            // Evidence names a host that was dialled, or that has sent a part of the visit.
            ((is_dialled || !is_absent(place)) && !reasons.iter().any(fits)).then_some("wrong reason")
        }
    }

    /// Whether the visit's records or its host's answer can have missed a seal: it ran on, or a fault held them up.
    /// A host that was long dead by then is not late, whatever its visit did.
    fn may_be_late(&self, place: usize, cut_ms: u32) -> bool {
        if self.was_long_dead(self.process(place).host, cut_ms) {
            return false;
        }
        let pressed_ms = &self.circumstances.pressed_ms;
        let was_pressed = self.began_ms() < pressed_ms.end && pressed_ms.start < cut_ms.saturating_add(DEADLINE_MS);
        self.facts[place].is_none_or(|fact| fact.ended_ms >= cut_ms)
            || was_pressed
            || self.befell(Some(self.process(place).host), "unreachable")
    }

    fn was_long_dead(&self, host: u32, cut_ms: u32) -> bool {
        let harm = self.circumstances.harm(host);
        harm.is_gone() && harm.silent_from_ms.saturating_add(SILENCE_MS) < cut_ms
    }

    /// No revision need know of a host that has not joined. Its spans are still owed once it has.
    fn was_outside_roster(&self, place: usize) -> bool {
        self.harm(place).outside && self.harm(place).overlaps(self.began_ms(), NEVER)
    }

    /// Every visit that the call to this one reaches.
    fn deliveries(&self, place: usize) -> impl Iterator<Item = u32> {
        let visits = &self.request.visits;
        let is_original =
            |&other: &usize| other == 0 || visits[other].parent == visits[place].parent && !visits[other].copy;
        self.request.deliveries((0..=place).rfind(is_original).unwrap_or_default() as u32)
    }

    pub(super) fn befell(&self, host: Option<u32>, mishap: &str) -> bool {
        let harm = host.map_or(Harm::NONE, |host| self.circumstances.harm(host));
        let was_stalled = || host.is_some_and(|host| self.circumstances.stalls.may_silence(host, self.began_ms()));
        let has_filled = || host.is_none_or(|host| !self.circumstances.unfilled_pools.contains(&host));
        let is_recent = harm.overlaps(self.began_ms(), NEVER);
        match mishap {
            "unreachable" => is_recent && (harm.silent || harm.slow) || was_stalled(),
            "crashed" => is_recent && (harm.application_died || harm.pool_lost),
            "evicted" => is_recent && harm.ring_lost || self.circumstances.evicts && has_filled(),
            "joined" => is_recent && harm.outside,
            "no_counts" => harm.stock,
            _ => false,
        }
    }

    /// Any host may have an unknown stock SDK that had a part, or have lost the entry before it joined.
    fn is_doubt_of_the_fleet(&self, revision: &Revision<'_>, gap: &Gap, cause: &str) -> bool {
        let has_plain_reply = self.request.visits.iter().any(|plan| plan.calls_outside || plan.stripped);
        match cause {
            "no_counts" if gap.awaits_export() => self.could_not_wait_for_export() && gap.hosts().next().is_none(),
            "no_counts" => has_plain_reply && gap.hosts().next().is_none(),
            "crashed" => self.lacks_entry(revision),
            "evicted" => self.lacks_entry(revision) && self.circumstances.lossy_hosts() > MOST_HOSTS_LISTED,
            _ => false,
        }
    }

    /// Nothing then dates the request, so a loss of any age counts. The entry's spans can outlast the record of its beginning.
    fn lacks_entry(&self, revision: &Revision<'_>) -> bool {
        let gaps = revision.head.gaps.iter().filter(|gap| gap.names(&self.process(0).host_name));
        let has_gap = |reason: &str| gaps.clone().any(|gap| gap.reason == reason);
        // An entry that runs on, on an unharmed host, has sent its beginning.
        let ran_on = self.facts[0].is_some_and(|fact| self.triggers.iter().any(|it| it.at_ms() < fact.ended_ms));
        let is_dated = self.has_all_of(revision, 0) || has_gap("running") && ran_on && self.harm(0) == Harm::NONE;
        !is_dated || MISHAPS.into_iter().any(has_gap)
    }

    fn could_not_wait_for_export(&self) -> bool {
        let ran_on = |trigger: &TriggerFact| self.ended_ms() > trigger.at_ms() + EXPORT_SLACK_MS;
        let is_giant = self.request.visits.iter().map(|visit| u64::from(visit.spans)).sum::<u64>() >= GIANT_SPANS;
        self.circumstances.export_wait
            && (self.circumstances.is_strained || is_giant || self.triggers.iter().any(ran_on))
    }

    fn is_true(&self, revision: &Revision<'_>, gap: &Gap, cut_ms: u32) -> bool {
        let host = gap.host.as_deref().and_then(host_number);
        let mut on_host = self.places().filter(|&place| Some(self.process(place).host) == host);
        match (gap.reason.as_str(), gap.cause.as_deref()) {
            ("unverified", Some(cause)) if host.is_none() && gap.hosts().count() <= MOST_HOSTS_LISTED => {
                self.is_doubt_of_the_fleet(revision, gap, cause)
            }
            ("unverified", Some("late"))
                if gap.hosts().filter_map(host_number).any(|host| self.was_long_dead(host, cut_ms)) =>
            {
                false
            }
            ("unverified", Some(cause)) => {
                let cause = if cause == "late" { "unreachable" } else { cause };
                let counts_old_pools = cause == "crashed" && self.lacks_entry(revision);
                let is_in_doubt = |host| {
                    self.befell(Some(host), cause)
                        || counts_old_pools && self.circumstances.harm(host).pool_lost
                        || cause == "unreachable" && self.circumstances.stalls.may_hold_up(host, self.began_ms())
                };
                gap.hosts().all(|name| host_number(name).is_some_and(is_in_doubt))
            }
            ("running", None) => on_host.any(|place| self.facts[place].is_none_or(|fact| fact.ended_ms >= cut_ms)),
            ("late", None) => on_host.any(|place| self.may_be_late(place, cut_ms)),
            ("unanswered", None) => {
                let may_be_meant = |&place: &usize| host.is_none_or(|host| self.process(place).host == host);
                // A visit's spans can outlast the record that matches it to its call.
                let is_unmatched = |place| !self.has_all_of(revision, place) || self.harm(place).loses_data();
                self.places().filter(may_be_meant).any(is_unmatched)
            }
            (reason, None) => on_host.next().is_some() && self.befell(host, reason),
            _ => false,
        }
    }
}
