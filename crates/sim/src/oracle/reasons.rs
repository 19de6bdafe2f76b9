//! Every gap must be true of its host and of this request. A system that called everything partial would otherwise
//! keep promise 1 and be useless.

use backtrail_model::{Doubt, Gap, GapReason};

use super::case::{Case, Finding, LONGEST_EXPORT_WAIT, ROSTER_LAG, awaits_first_export, describe};
use super::{Check, Revision};
use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::application::{ANNOUNCED_EXPORT_DELAY, EXPORT_DELAY};
use crate::host_place;
use crate::scenario::HORIZON;
use crate::truth::{Call, HostHistory, Visit};

/// A live link can stall for this long, so a first revision waits that out for a host that the evidence names.
const STALL: Time = 2 * SECOND;
/// A first revision that is sealed earlier than this after its trigger had time to wait.
const TIME_TO_WAIT: Time = 6 * SECOND;
/// Hosts share no clock, so on healthy links a loss this shortly before a request may seem to be during it.
const DATING_ERROR: Time = 500 * MS;
/// The hosts that began the fleet joined within this time of the first.
const FOUNDING: Time = SECOND;

impl Case<'_> {
    pub fn check_reasons(&self) -> Finding {
        let Some(gap) = self.revision().gaps.iter().find(|gap| !self.is_true(gap)) else { return Ok(()) };
        let lacks_nothing = self.trace.visits.iter().all(|visit| self.is_whole(visit));
        let check = if lacks_nothing { Check::NeedlessGap } else { Check::WrongReason };
        self.violation(check, format!("`{}` is not true", describe(gap)))
    }

    /// Where all calls are declared direct, a trace whose edges are all closed owes nothing to an unrelated host, or to
    /// another trace's loss.
    pub fn check_closed(&self) -> Finding {
        let Revision { as_of, sealed, sealer, ref gaps, .. } = *self.revision();
        let is_unharmed = |visit: &Visit| {
            visit.ended < as_of
                && self.truth.is_held(visit, sealed)
                && self.is_in_roster(visit.host)
                && !self.truth.hosts[visit.host].was_cut_from(sealer, self.trace.begun(), sealed)
                // A drop during the watch may have taken late work.
                && (self.revisions.len() == 1
                    || !self.truth.hosts[visit.host].unnamed_drops.touch(self.trace.begun(), sealed))
        };
        if !gaps.is_empty() && self.truth.needs_no_roll_call(self.trace) && self.trace.visits.iter().all(is_unharmed) {
            return self.violation(Check::NeedlessGap, "its edges are closed and its hosts unharmed");
        }
        Ok(())
    }

    fn is_true(&self, gap: &Gap) -> bool {
        if gap.cause.is_some() != (gap.reason == GapReason::Unverified) {
            return false;
        }
        let Some(name) = &gap.host else { return self.is_true_of_no_host(gap) };
        let Some(host) = host_place(name).filter(|&host| host < self.truth.hosts.len()) else { return false };
        let served = |is_wanted: &dyn Fn(&Visit) -> bool| self.trace.visits_on(host).any(is_wanted);
        let is_suspect = |doubt: Doubt| self.is_pointed_at(host) && self.is_in_doubt(host, doubt);
        match gap.reason {
            GapReason::Crashed => served(&|visit| self.has_crashed(visit)) || is_suspect(Doubt::Crashed),
            GapReason::Evicted => served(&|visit| self.has_lost_records(visit)) || is_suspect(Doubt::Evicted),
            GapReason::Unreachable => (served(&|_| true) || self.is_pointed_at(host)) && self.was_waited_for(host),
            GapReason::Running => served(&|visit| self.may_be_running(visit)),
            GapReason::Late if self.was_long_mute(host) => false,
            GapReason::Late => {
                served(&|visit| self.may_be_running(visit))
                    || (served(&|_| true) || self.is_pointed_at(host)) && self.was_held_up(host)
            }
            GapReason::Unrecorded => served(&|visit| visit.dropped <= self.revision().sealed),
            GapReason::Unanswered => {
                self.unmatched_calls().any(|call| call.dialled == Some(host))
                    || served(&|visit| visit.exported && visit.dropped <= self.revision().sealed)
            }
            GapReason::Unverified => gap.cause.is_some_and(|doubt| {
                self.is_in_doubt(host, doubt) || doubt == Doubt::Joined && self.may_have_had_an_unknown_pool(host)
            }),
        }
    }

    /// No simulated fleet is large enough for a crowd of hosts to share a gap. So each of these stands for an unknown host,
    /// but for the one that names every host which may have had a missing caller.
    fn is_true_of_no_host(&self, gap: &Gap) -> bool {
        let is_anonymous = |visit: &Visit| !visit.is_signed || !self.is_in_roster(visit.host);
        let has_anonymous_part = !self.trace.forged.is_empty() || self.trace.visits.iter().any(is_anonymous);
        match gap.reason {
            GapReason::Unverified if awaits_first_export(gap) => self.could_not_wait_for_export(),
            GapReason::Unverified if gap.cause == Some(Doubt::Crashed) => {
                let lacks_root = self.trace.is_from_outside || !self.is_sound(&self.trace.visits[0]);
                let is_any_unsound = self.trace.visits.iter().any(|visit| !self.is_sound(visit));
                lacks_root && (is_any_unsound || !self.trace.forged.is_empty())
            }
            GapReason::Unanswered => {
                self.unmatched_calls().next().is_some() || self.lacks_a_caller() || self.lacks_span(gap.parent_span)
            }
            GapReason::Unreachable => has_anonymous_part,
            GapReason::Unverified => {
                has_anonymous_part
                    || self.trace.has_twins(self.revision().as_of)
                    || self.trace.has_doubles(|call| call.replied >= self.revision().as_of)
                    || self.trace.visits.iter().any(|visit| !self.is_sound(visit))
            }
            GapReason::Crashed => self.trace.visits.iter().any(|visit| self.has_crashed(visit)),
            GapReason::Evicted => self.trace.visits.iter().any(|visit| self.has_lost_records(visit)),
            GapReason::Running | GapReason::Late | GapReason::Unrecorded => false,
        }
    }

    /// Whether the first export of a new stock SDK would have come after the seal, which had no time or no room to wait.
    pub fn could_not_wait_for_export(&self) -> bool {
        let (trace, sealed) = (self.trace, self.revision().sealed);
        let due = trace.first_export_due(ANNOUNCED_EXPORT_DELAY);
        // An agent dates a record by when it read it, a slow link blurs that date, and a later revision dates the stored
        // records by the last seal.
        let is_late = |visit: &Visit| self.truth.hosts[visit.host].was_troubled(visit.begun, sealed);
        let read = trace.visits.iter().any(is_late).then_some(sealed).into_iter();
        let stored = self.revisions.iter().rev().nth(1).filter(|base| !base.gaps.is_empty()).map(|base| base.sealed);
        let exported = read.chain(stored).map(|at| at.saturating_add(ANNOUNCED_EXPORT_DELAY)).fold(due, Time::max);
        let is_too_soon = |due: Time| due.saturating_add(DATING_ERROR) > self.revision().as_of;
        // The wait also counts from the trigger that brought the trace, which may be any of those before the seal.
        let fired = trace.triggers.iter().map(|trigger| trigger.at).filter(|&at| at <= sealed).max().unwrap_or(0);
        let lacked_time = is_too_soon(exported) && exported > trace.flagged + LONGEST_EXPORT_WAIT;
        let lacked_room = is_too_soon(exported.max(fired + ANNOUNCED_EXPORT_DELAY)) && self.lacked_room();
        self.truth.export_wait && (lacked_time || lacked_room)
    }

    /// Whether the coordinators, or a host that was asked for the trace, had no room for it to wait.
    fn lacked_room(&self) -> bool {
        let (trace, sealed) = (self.trace, self.revision().sealed);
        let is_short = |host: &HostHistory| host.short_of_pins.touch(trace.flagged.saturating_sub(SECOND), sealed);
        let served = trace.visits.iter().map(|visit| visit.host).chain(trace.forged.iter().copied());
        let asked = served.chain(trace.calls.iter().filter_map(|call| call.dialled));
        self.truth.is_overloaded || asked.filter_map(|host| self.truth.hosts.get(host)).any(is_short)
    }

    fn lacks_span(&self, id: u64) -> bool {
        let mut recorded = self.trace.visits.iter().flat_map(|visit| &visit.spans);
        recorded.any(|span| span.0 == id) && self.revision().spans.iter().all(|span| span.0 != id)
    }

    /// Whether the revision lacks a visit that called another.
    fn lacks_a_caller(&self) -> bool {
        let mut calls = self.trace.visits.iter().filter_map(|visit| self.trace.call_of(visit));
        calls.any(|call| !self.shows(&self.trace.visits[call.visit]))
    }

    fn has_crashed(&self, visit: &Visit) -> bool {
        let sealed = self.revision().sealed;
        visit.died <= sealed || self.truth.hosts[visit.host].lost_pool(visit.begun, sealed)
    }

    fn has_lost_records(&self, visit: &Visit) -> bool {
        (!visit.exported && visit.dropped <= self.revision().sealed)
            || self.truth.may_be_evicted(visit, self.revision().sealed)
    }

    /// The calls for which the revision may have no receiver, though they need one.
    fn unmatched_calls(&self) -> impl Iterator<Item = &Call> {
        let (trace, Revision { as_of, sealed, .. }) = (self.trace, self.revision());
        let is_matched = move |place: usize, call: &Call| {
            let is_reply_known = call.replied < *as_of && self.is_sound(&trace.visits[call.visit]);
            match call.replier.map(|replier| &trace.visits[replier]) {
                Some(replier) if !replier.loose => self.is_sound(replier),
                _ if is_reply_known => true,
                _ => trace.receivers(place).any(|visit| !visit.loose && self.is_sound(visit)),
            }
        };
        let calls = trace.calls.iter().enumerate();
        calls.filter(move |&(place, call)| call.sent <= *sealed && !is_matched(place, call)).map(|(_, call)| call)
    }

    /// Whether something may say that the host has a part of the request that the revision lacks.
    fn is_pointed_at(&self, host: usize) -> bool {
        self.trace.visits_on(host).any(|visit| !self.is_sound(visit))
            || self.unmatched_calls().any(|call| call.dialled == Some(host))
            || self.trace.forged.contains(&host)
            || self.may_have_stock_callee(host)
    }

    /// A call that failed to connect leaves the same record as one that a stock SDK answered.
    fn may_have_stock_callee(&self, host: usize) -> bool {
        self.truth.hosts[host].has_exporter(self.revision().sealed)
            && self.trace.calls.iter().any(|call| call.dialled == Some(host) && call.is_reply_plain)
    }

    /// Whether the host really could not say "no" for this request, for this cause.
    fn is_in_doubt(&self, host: usize, doubt: Doubt) -> bool {
        let (history, Revision { as_of, sealed, sealer, .. }) = (&self.truth.hosts[host], self.revision());
        let since = self.earliest_possible_start(host);
        // A host that leaves tells the coordinators which traces it held, and owes nothing to any other. A coordinator
        // that was not listening learns only when it left.
        let is_cleared = |left: Time| {
            let was_listening = !self.truth.coordinators[*sealer].touch(left, *sealed) && !history.has_exporter(left);
            // The roster dates a departure by a clock that stands still while no coordinator reports.
            let was_dated = self.truth.coordinators.iter().any(|coordinator| !coordinator.touch(left, *sealed));
            let was_heard =
                !history.was_troubled(left - 1, left - 1) && !self.truth.was_tier_troubled(left, left + ROSTER_LAG);
            was_heard && left + ROSTER_LAG < *as_of && (was_listening || was_dated && left + ROSTER_LAG < since)
        };
        let had_no_part = history.pool_losses.len() == 1 && self.trace.visits_on(host).next().is_none();
        if doubt != Doubt::Evicted && had_no_part && history.left.is_some_and(is_cleared) {
            return false;
        }
        match doubt {
            Doubt::Unreachable => history.was_cut_from(*sealer, *as_of, *sealed),
            Doubt::Late => {
                let is_held_up = history.was_cut_from(*sealer, *as_of, *sealed)
                    || self.truth.coordinators[*sealer].touch(*as_of, *sealed);
                is_held_up && !self.was_long_mute(host)
            }
            Doubt::Joined => false,
            Doubt::Crashed => {
                history.poolless.touch(since, *sealed) || self.trace.visits_on(host).any(|visit| visit.died <= *sealed)
            }
            Doubt::Evicted => {
                history.unnamed_drops.touch(since, *sealed)
                    || history.has_evicted(since, *sealed)
                    || self.trace.visits_on(host).any(|visit| !visit.exported && visit.dropped <= *sealed)
            }
            Doubt::NoCounts => history.has_exporter(*sealed),
        }
    }

    /// Nothing can show that a host's first known pool is its first. That matters if the host joined after the request began,
    /// if it is a newcomer and nothing dates the request, or if a trail names another pool of it.
    fn may_have_had_an_unknown_pool(&self, host: usize) -> bool {
        let (trace, joined) = (self.trace, self.truth.hosts[host].joined.unwrap_or(NEVER));
        let founded = self.truth.hosts.iter().filter_map(|host| host.joined).min().unwrap_or(0) + FOUNDING;
        let newcomers_since = trace.begun().saturating_sub(HORIZON + EXPORT_DELAY).max(founded);
        let is_undated = !self.is_dated();
        joined.saturating_add(self.dating_error(host)) >= trace.begun()
            || (is_undated && joined >= newcomers_since)
            || trace.forged.contains(&host)
    }

    /// Whether the revision surely has the request's first record, and a date for it.
    fn is_dated(&self) -> bool {
        let (truth, trace, sealed) = (self.truth, self.trace, self.revision().sealed);
        // A visit whose caller is missing looks like an entry whose parent is outside.
        let is_at_hand = |visit: &Visit| {
            !visit.exported
                && truth.is_held(visit, sealed)
                && self.is_in_roster(visit.host)
                && !truth.hosts[visit.host].was_cut_from(self.revision().sealer, trace.flagged, sealed)
        };
        !trace.is_from_outside && self.is_sound(&trace.visits[0]) && trace.visits.iter().all(is_at_hand)
    }

    /// How far back a loss on the host may count against the request. Without its entry, nothing dates a request.
    fn earliest_possible_start(&self, host: usize) -> Time {
        // If the entry itself may be missing, or came through an exporter, the request may be of any age.
        if !self.trace.visits.first().is_some_and(|entry| self.is_sound(entry) && !entry.loose)
            || self.may_have_inner_parent()
        {
            return 0;
        }
        let lookback = if self.is_dated() { 0 } else { HORIZON + EXPORT_DELAY - DATING_ERROR };
        self.trace.begun().saturating_sub(lookback + self.dating_error(host))
    }

    /// Whether nothing tells a parent from outside from a missing caller. A stock SDK marks no span and may drop one, and
    /// only the host that a forged trail names can deny it.
    fn may_have_inner_parent(&self) -> bool {
        let (hosts, Revision { as_of, sealed, sealer, .. }) = (&self.truth.hosts, self.revision());
        let mut named = self.trace.forged.iter().filter_map(|&host| hosts.get(host));
        self.trace.is_from_outside && hosts.iter().any(|host| host.has_exporter(*sealed))
            || named.any(|host| host.was_cut_from(*sealer, *as_of, *sealed))
    }

    /// An age is as uncertain as the message that carried it was slow.
    fn dating_error(&self, host: usize) -> Time {
        let (truth, trace, sealed) = (self.truth, self.trace, self.revision().sealed);
        let is_delayed = |host: usize| truth.hosts[host].was_troubled(trace.flagged, sealed);
        let was_delayed = is_delayed(host)
            || trace.visits.iter().any(|visit| is_delayed(visit.host))
            || truth.was_tier_troubled(trace.flagged, sealed);
        DATING_ERROR + if was_delayed { sealed - trace.flagged } else { 0 }
    }

    /// Whether the host had left, or was silent: for longer than a stall if the revision had time to find out.
    fn was_waited_for(&self, host: usize) -> bool {
        let (history, Revision { sealed, sealer, .. }) = (&self.truth.hosts[host], self.revision());
        let had_time = self.revisions.len() == 1 && *sealed < self.trace.flagged + TIME_TO_WAIT;
        let is_lasting = history.was_cut_from(*sealer, 0, sealed.saturating_sub(STALL))
            && history.was_cut_from(*sealer, *sealed, *sealed);
        let has_left = history.left.is_some_and(|left| left <= *sealed);
        has_left || if had_time { is_lasting } else { self.is_in_doubt(host, Doubt::Unreachable) }
    }

    /// Whether a fault of the host, of the sealer or of the link between them held up a seal that had no more time.
    fn was_held_up(&self, host: usize) -> bool {
        let (truth, flagged, Revision { sealed, sealer, .. }) = (self.truth, self.trace.flagged, self.revision());
        (truth.hosts[host].was_cut_from(*sealer, flagged, *sealed)
            || truth.coordinators[*sealer].touch(flagged, *sealed))
            && *sealed >= flagged + TIME_TO_WAIT
    }

    /// Whether the host had sent nothing for longer than a stall when the seal's search ended, and the sealer was well
    /// during that stall. Such a host is not late, whatever befell the sealer afterwards.
    fn was_long_mute(&self, host: usize) -> bool {
        let Revision { as_of, sealed, sealer, .. } = self.revision();
        let since = self.truth.hosts[host].mute.start_around(*sealed).filter(|since| since + STALL < *as_of);
        // A coordinator that hears no host at all cannot tell that the trouble is theirs.
        let hears_another = |since| self.truth.hosts.iter().any(|other| !other.was_cut_from(*sealer, since, *sealed));
        since.is_some_and(|since| !self.truth.coordinators[*sealer].touch(since, since + STALL) && hears_another(since))
    }

    /// Whether the last that the sealer could know of the visit is that it had not ended.
    fn may_be_running(&self, visit: &Visit) -> bool {
        let (history, Revision { as_of, sealed, sealer, .. }) = (&self.truth.hosts[visit.host], self.revision());
        if visit.exported {
            // Nothing reports an End that an exporter dropped, or the death of its process.
            return visit.handed_over() >= self.trace.flagged || !self.truth.was_kept(visit, *sealed);
        }
        let is_behind =
            history.was_cut_from(*sealer, *as_of, *sealed) || self.truth.coordinators[*sealer].touch(*as_of, *sealed);
        let over = visit.ended.min(visit.died);
        over + DATING_ERROR >= *as_of || is_behind && (over >= self.trace.flagged || !self.is_whole(visit))
    }
}
