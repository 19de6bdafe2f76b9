//! The settling traces that one round named and another closes. They leave together, on one look at the two tallies.

use std::sync::Arc;

use backtrail_model::{Doubt, Gap, HostId, Ticket};
use backtrail_proof::Closing;

use super::amendment::may_rest_on_routes;
use super::collection::{Collection, LastCall};
use super::finished::{Finished, Stage, has_only_bystanders};
use super::last_call::{LATE_BEAT, has_clear_silences, may_be_stalled};
use super::rolls::Roll;
use super::skeleton::Head;
use super::{Common, Shared};
use crate::fleet::Round;
use crate::time::{DEADLINE, Instant, NEVER, STALL, next_beat};

/// A batch's two rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchId {
    closing: u64,
    named: u64,
}

#[derive(Debug)]
pub(crate) struct Batch {
    /// Some of these traces may have been reopened since.
    pub tickets: Vec<Ticket>,
    /// The earliest trigger among the traces, and their earliest last call.
    fired_at: Instant,
    last_call: Instant,
}

/// What becomes of a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fate<'a> {
    /// The closing round has told of nothing new, so the seals leave as they are, unless their requests began by the
    /// moment that is given. A host that has just joined cannot vouch for those.
    Quiet(Closing<'a>, Option<Instant>),
    /// It has told of a loss, a new stock SDK, a silence or a departure. The seals leave with those doubts.
    Doubted(Closing<'a>),
    /// It has not been answered in time, or proves nothing. Each trace goes on by itself.
    Reopened,
}

impl Default for Batch {
    fn default() -> Self {
        Self { tickets: Vec::new(), fired_at: NEVER, last_call: NEVER }
    }
}

impl Batch {
    pub(crate) fn add(&mut self, ticket: Ticket, trace: &Finished) {
        let Stage::Closing(since) = trace.stage else { panic!("a trace joins a batch with its closing round") };
        self.tickets.push(ticket);
        self.fired_at = self.fired_at.min(trace.dates.fired_at);
        self.last_call = self.last_call.min(trace.dates.last_call().max(since) - trace.dates.overrun);
    }

    /// While the closing round is worth waiting for, this gives the time of the next look at it instead.
    ///
    /// A host that has not answered by the deadline gets a gap, which a ruling lifts when it does. Where nothing shows
    /// whether it is late or out of reach, its traces are reopened to be sealed without its name.
    /// Only answers that this coordinator's own overload holds up are waited for past the deadline.
    pub(crate) fn fate<'a>(&self, id: BatchId, common: &'a Common) -> Result<Fate<'a>, Instant> {
        let Common { fleet, rounds, now, .. } = common;
        assert!(fleet.trusts_tallies(), "a tally is of the whole fleet only while the roster is fresh");
        let is_fresh = rounds.get(id.closing).is_none_or(|round| !round.may_be_sealed_on(*now));
        let next_look = if is_fresh { *now } else { next_beat(*now, LATE_BEAT) };
        if id.closing == rounds.next_number() || rounds.get(id.closing).is_some_and(|round| !round.is_settled) {
            let closing = rounds.get(id.closing);
            let deadline = LastCall::since(self.last_call).deadline(true, fleet);
            if *now < deadline {
                return Err(next_look.min(deadline));
            } else if closing.map_or(fleet.is_overloaded(), |round| round.is_held_up_here(fleet, *now)) {
                return Err(next_look);
            } else if !closing.is_some_and(Round::awaits_few) {
                return Ok(Fate::Reopened);
            }
        }
        let tally = |number| rounds.get(number)?.tally.as_deref();
        let Some((named, last)) = tally(id.named).zip(tally(id.closing)) else { return Ok(Fate::Reopened) };
        let closing = Closing { named, last };
        let mut newly_silent = last.awaited().filter(|&id| !named.awaits(id)).filter_map(|id| fleet.get(id));
        if newly_silent.any(|host| may_be_stalled(host, common)) {
            let deadline = (self.fired_at + DEADLINE).min(last.asked_at() + STALL);
            if *now < deadline {
                return Err(next_look.min(deadline));
            }
            if fleet.is_mostly_mute(*now) || !has_clear_silences(closing, common) {
                return Ok(Fate::Reopened);
            }
        }
        Ok(if closing.is_quiet() && !may_rest_on_routes(closing, common) {
            Fate::Quiet(closing, closing.newcomers_vouch_after())
        } else {
            Fate::Doubted(closing)
        })
    }
}

impl Finished {
    pub(crate) fn batch(&self) -> Option<BatchId> {
        let id = BatchId { closing: self.rolls.last?, named: self.rolls.named? };
        matches!(self.stage, Stage::Closing(_)).then_some(id)
    }

    /// Brings the seal's doubts up to date, if that needs no verdict. Returns the time that its search has then reached.
    pub(crate) fn clear(&mut self, fate: Fate<'_>, common: &Common) -> Option<Instant> {
        let (Fate::Quiet(closing, _) | Fate::Doubted(closing)) = fate else { return None };
        assert!(closing.last.asked_at() >= self.terms.due_at, "only a round after the wait rules out an export");
        (self.is_unchanged(fate, common) || self.amend(closing, common)).then(|| closing.last.asked_at())
    }

    fn is_unchanged(&self, fate: Fate<'_>, Common { fleet, now, .. }: &Common) -> bool {
        let Fate::Quiet(closing, after) = fate else { return false };
        let clearance = self.terms.clearance.as_ref().expect("only a trace that is clear enters a batch");
        // A host that was only late at the verdict may have sent nothing since.
        let is_outdated = |gap: &Gap| {
            let host = gap.host.as_deref().filter(|_| gap.cause == Some(Doubt::Late));
            host.and_then(|name| fleet.get(HostId::of(name))).is_some_and(|host| !fleet.may_only_be_late(host, *now))
        };
        // A host that was silent at the verdict may have answered both rounds since.
        (after < Some(self.dates.born_at.instant()) && clearance.silent == closing.named.awaited().len())
            && (clearance.silent == 0 || !self.seal().gaps.iter().any(is_outdated))
    }

    /// The trace as a collection. That is committing, unless it needs another decision. `until` is what [`Self::clear`] gave.
    pub(crate) fn leave(self, fate: Fate<'_>, until: Option<Instant>, shared: &mut Shared) -> Box<Collection> {
        let (Fate::Quiet(closing, _) | Fate::Doubted(closing)) = fate else { return self.reopen() };
        let (mut collection, clearance) = self.unpack();
        match until.zip(clearance) {
            Some((until, clearance)) => collection.commit(clearance.sealed, Some((clearance.since, until)), shared),
            None => collection.commit_with_doubts(closing, shared),
        }
        collection
    }
}

impl Collection {
    /// As an [amendment](super::amendment), where the doubts depend on the facts.
    fn commit_with_doubts(&mut self, closing: Closing<'_>, shared: &mut Shared) {
        let common = shared.common();
        let judged = self.examine(Roll { tally: Some(closing.last), is_pending: false }, shared);
        let findings = self.findings(&judged, common);
        let is_clear =
            has_only_bystanders(&judged.verdict.open, &findings) && judged.roll.covers(self.expiry(&findings, &judged));
        let Some(search) = judged.verdict.search.filter(|_| is_clear) else { return self.spool.unlend() };
        let (gaps, searched) = (self.gaps(&findings, common), (search.since, search.until));
        let seal = Arc::make_mut(self.spool.lent_to.as_mut().expect("a finished trace has its seal"));
        let (version, head, rest) = Head::split_from(&seal.skeleton).expect("this process wrote the skeleton");
        (seal.gaps, (seal.skeleton, _)) = (gaps, Head { search: Some(search), ..head }.join(version, rest));
        self.commit(self.sealed(&findings, common), Some(searched), shared);
    }
}
