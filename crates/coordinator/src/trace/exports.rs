//! The wait for a stock SDK that has never exported, which its host therefore knows nothing of.
//!
//! Any visit may have called such an SDK and left no sign of it: a proxy may mirror or retry a call, and a topic may have a
//! second consumer. Only a roll call after its first export can rule it out, so every trace waits for that. A seal that
//! cannot wait says so, and a later revision settles it. See journal/bugs/new-stock-sdk-that-nothing-points-to.md.

use backtrail_model::GapReason;
use backtrail_proof::{Obligation, RollCall, Verdict};

use super::collection::Collection;
use super::decide::is_held_up_only_by;
use super::walk::Stream;
use super::{Common, Shared};
use crate::fleet::{Host, Round};
use crate::time::{DEADLINE, LONG_AGO, LONGEST_ROUND_INTERVAL, SILENCE, STALL, Time, millis};

/// A wait that would pass the last call ends this long before it, so that its roll call can stand in for a stalled one.
const MARGIN: Time = millis(400);
/// An agent that is only being asked notices late that its relay has stopped, so its silence can outlast a stall by this much.
const RELAY_CHANGE: Time = millis(1000);
/// Traces wait only while less than one in this many parts of the memory, and of the room for traces, is in use.
const WAITING_SHARE: usize = 4;

/// When a new stock SDK has exported its spans of a request.
#[derive(Clone, Copy)]
struct FirstExport {
    /// No earlier roll call rules the SDK out.
    due_at: Time,
    /// A seal that has the time waits until then.
    overdue_at: Time,
}

/// The trace as it was when its wait ended.
#[derive(Clone, Copy, Debug)]
pub(super) struct BeforeExport {
    /// A roll call that covered all of it but a first export.
    round: Option<u64>,
    weight: u64,
    changed_at: Time,
}

impl Collection {
    /// `None` where a stored revision has ruled such an SDK out, or the operator has.
    ///
    /// The default delay of 6 s is for SDKs that hold a span for 5. An export is due 5 s after the request's last record, and
    /// 5.4 s after the trigger: a span on a host that nothing points to can outlast every record.
    fn first_export(&self, verdict: &Verdict, common: &Common) -> Option<FirstExport> {
        let delay = common.settings.export_delay.as_micros() as Time;
        verdict.search.as_ref().filter(|_| delay > 0)?;
        let is_unsettled =
            self.stored_gaps().iter().any(|gap| gap.reason != GapReason::Unverified || gap.awaits_export());
        let stored_at = self.base.as_ref().filter(|_| is_unsettled).map(|base| base.changed_at);
        let has_news = self.base.as_ref().is_none_or(|base| self.weight > base.weight);
        let newest_at = self.ended_by.filter(|_| has_news);
        // A trace with no record is stored if the evidence names a host, and then waits from its trigger alone.
        let is_stored_empty = self.base.is_none() && verdict.open.iter().any(|open| open.named_host().is_some());
        let ended_by = newest_at.max(stored_at).or(is_stored_empty.then_some(LONG_AGO))?;
        let fired_at = if self.base.is_none() { self.fired_at } else { LONG_AGO };
        Some(FirstExport {
            due_at: (ended_by + delay * 5 / 6).max(fired_at + delay * 9 / 10),
            overdue_at: ended_by.max(fired_at) + delay,
        })
    }

    /// Until when the seal waits before the roll call that is to rule such an SDK out.
    pub(super) fn export_wait_ends(&self, verdict: &Verdict, last_call: Time, common: &Common) -> Time {
        let export = self.first_export(verdict, common).filter(|_| !self.skips_export_wait);
        export.map_or(LONG_AGO, |export| export.overdue_at.min(export.due_at.clamp(last_call - MARGIN, last_call)))
    }

    /// The wait has ended, so only a roll call from then on counts.
    pub(super) fn end_export_wait(&mut self, ended_at: Time, common: &Common) {
        let is_covering = self.last_round(common).is_some_and(|it| it.is_settled && it.asked_at >= self.changed_at);
        let (round, changed_at) = (self.round.filter(|_| is_covering), self.facts_changed_at());
        self.before_export = Some(BeforeExport { round, weight: self.weight, changed_at });
        self.search_until = ended_at;
    }

    /// The round that named the trace, if the next one need only close it: nothing has been recorded since, so its watch
    /// is the one that the revision will state.
    pub(super) fn round_to_stand_on(&self, common: &Common) -> Option<u64> {
        let round = common.rounds.get(self.named_round?).filter(|round| round.is_settled && round.tally.is_some())?;
        let searched_until = self.base.as_ref().and_then(|base| Some(base.search.as_ref()?.until));
        let changes = [Some(self.facts_changed_at()), self.last_records.map(|(at, _)| at), searched_until];
        let is_fresh = common.now - round.asked_at < DEADLINE && changes.into_iter().max()? <= Some(round.asked_at);
        self.named_round.filter(|_| is_fresh && self.is_round_watched != self.is_only_judged_again())
    }

    /// A round in which the trace only stood counts for nothing once another has named it.
    pub(super) fn name_in(&mut self, number: u64) {
        let former = self.named_round.replace(number);
        if former != Some(number) {
            self.round_before = self.round_before.min(former);
            self.before_export.iter_mut().for_each(|before| before.round = before.round.min(former));
        }
    }

    /// The round that named the trace, if it only stood in the one that was called at that time.
    pub(super) fn named_before<'a>(&self, asked_at: Time, common: &'a Common) -> Option<&'a Round> {
        let is_closing = self.round > self.named_round;
        common.rounds.get(self.named_round?).filter(|named| is_closing && named.asked_at < asked_at)
    }

    fn unchanged_since_wait(&self) -> Option<BeforeExport> {
        self.before_export.filter(|before| before.weight == self.weight && self.changed_at == self.search_until)
    }

    /// The trace as it was before the wait, if only hosts that may be stalled owe the roll call after it their answers.
    /// So may one that has just changed its link, or has lost it together with most others.
    pub(super) fn before_stalled_export(&self, last: &RollCall, common: &Common) -> Option<BeforeExport> {
        let before = self.unchanged_since_wait()?;
        let tally = |number: Option<u64>| common.rounds.get(number?)?.tally.as_deref();
        let Common { fleet, now, .. } = common;
        let may_be_stalled = |host: &Host| match &host.link {
            Some(link) => host.stalled_until() > Some(now - RELAY_CHANGE) || link.opened_at > now - SILENCE,
            None => host.link_changed_at() > now - STALL && fleet.is_mostly_mute(*now),
        };
        let is_better = |earlier: &RollCall| is_held_up_only_by(last, earlier, fleet, may_be_stalled);
        // Hosts that have answered a roll call since the wait did not stall at its end.
        let have_answered_since =
            tally(self.round_before).is_some_and(|it| it.asked_at() >= self.changed_at && is_better(it));
        (!have_answered_since && tally(before.round).is_some_and(is_better)).then_some(before)
    }

    /// The deadline has left too little time to outlast a stall, so the trace goes back to the roll call before the wait.
    /// Its gap then says that the seal could not wait, and blames no host.
    pub(super) fn give_up_export_wait(&mut self, before: BeforeExport) {
        (self.round, self.round_before, self.before_export) = (before.round, None, None);
        (self.changed_at, self.search_until, self.skips_export_wait) = (before.changed_at, before.changed_at, true);
    }

    /// A host that has just changed its link claims its records again at the roll call after the wait. Until when the seal
    /// waits for the piece that follows, though its time is up.
    pub(super) fn relinked_piece_due(&self, Common { fleet, now, .. }: &Common) -> Option<Time> {
        let until = self.fired_at + DEADLINE + LONGEST_ROUND_INTERVAL;
        let is_relinked = |stream: &Stream| {
            let is_new = fleet[stream.host].link.as_ref().is_some_and(|link| link.opened_at > now - SILENCE);
            is_new && stream.lead.unread().is_some() && stream.owes()
        };
        (self.before_export.is_some() && *now < until && self.walk.iter().any(is_relinked)).then_some(until)
    }

    /// Traces that only wait must leave room for new ones: in their hosts' pins, and in this coordinator's memory and table.
    pub(super) fn has_room_to_wait(&self, shared: &Shared) -> bool {
        let (settings, stats, shares) =
            (&shared.settings, &shared.stats, (shared.settings.parts * WAITING_SHARE) as u64);
        stats.held_bytes < settings.memory / shares
            && stats.traces < settings.max_traces as u64 / shares
            && !self
                .walk
                .iter()
                .map(|stream| &shared.fleet[stream.host])
                .any(|host| host.is_short_of_pins && host.link.is_some())
    }

    /// When the facts last changed. The end of the wait is no such change, or the next revision would wait from there again.
    pub(super) fn facts_changed_at(&self) -> Time {
        let Some(before) = self.before_export.filter(|_| self.changed_at == self.search_until) else {
            return self.changed_at;
        };
        // The roll call after the wait may have found records from before its end.
        let found_at = self.last_records.filter(|_| self.weight > before.weight).map_or(LONG_AGO, |(at, _)| at);
        before.changed_at.max(found_at)
    }

    /// When a trace that is sealed with the gap is to be judged again. One that lacked room or met a stall leaves time for that to pass.
    pub(super) fn export_revisit_at(&self, Common { settings, now, .. }: &Common) -> Time {
        let overdue_at = self.facts_changed_at() + settings.export_delay.as_micros() as Time;
        if self.skips_export_wait { now + DEADLINE } else { overdue_at.clamp(*now, now + DEADLINE) }
    }

    /// What the trace owes if its search ended too soon for that.
    pub(super) fn first_export_owed(&self, verdict: &Verdict, common: &Common) -> Option<Obligation> {
        let due_at = self.first_export(verdict, common)?.due_at;
        (verdict.search.as_ref()?.until < due_at).then_some(Obligation::FirstExport)
    }
}
