//! The rounds that one trace has been put to the fleet in, and which of their tallies its verdict rests on.

use backtrail_model::{Gap, Rank};
use backtrail_proof::RollCall;

use super::collection::Collection;
use super::dates::Dates;
use super::timer::{Alarm, Timer};
use super::{Common, Effect, Shared};
use crate::admission::HOLD_AFTER;
use crate::fleet::{Entrant, Fleet, Footing, Host, Round, Rounds};
use crate::time::{
    DEADLINE, Instant, LAST_CALL, LONG_AGO, LONGEST_ROUND_INTERVAL, Micros, SILENCE, WALK_LIMIT, millis,
};

/// The most that a new link can hold a seal past its deadline: a prompt answer's 250 ms, and a tick to read it.
const OVERTIME: Micros = millis(270);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Rolls {
    /// The last round that the trace was asked about in.
    pub last: Option<u64>,
    /// An earlier round, to use until the last has settled.
    pub before: Option<u64>,
    /// The last round that sent the trace's fingerprint to every host that may have it. Any later round only closes this one.
    pub named: Option<u64>,
    /// A loss during the last round's watch casts doubt on the trace.
    pub is_watched: bool,
    /// A round has held the trace: pinned it on every host, and asked for no answer.
    is_held: bool,
    /// When the next hold is due.
    pub hold_at: Instant,
}

/// What the roll calls have shown so far.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Roll<'a> {
    /// The latest tally that has settled.
    pub tally: Option<&'a RollCall>,
    /// A later roll call is under way.
    pub is_pending: bool,
}

impl Roll<'_> {
    pub(super) fn covers(&self, time: Instant) -> bool {
        self.tally.is_some_and(|tally| tally.asked_at() >= time)
    }
}

impl Rolls {
    pub(super) fn new(is_held: bool, hold_at: Instant) -> Self {
        Self { last: None, before: None, named: None, is_watched: false, is_held, hold_at }
    }

    pub(super) fn assert_invariants(&self) {
        assert!(self.before <= self.last && self.named <= self.last, "no round follows the last");
        assert_eq!(self.named.is_some(), self.last.is_some(), "a trace's first round names it");
    }

    pub(super) fn last_round<'a>(&self, common: &'a Common) -> Option<&'a Round> {
        common.rounds.get(self.last?)
    }

    /// The round that named the trace, if the one that was called at that time only closed it.
    pub(super) fn named_before<'a>(&self, asked_at: Instant, common: &'a Common) -> Option<&'a Round> {
        common.rounds.get(self.named?).filter(|named| self.last > self.named && named.asked_at < asked_at)
    }

    /// The tally of the round that named the trace, if this one's round only closed it.
    pub(super) fn named_tally<'a>(&self, last: &RollCall, common: &'a Common) -> Option<&'a RollCall> {
        self.named_before(last.asked_at(), common)?.tally.as_deref()
    }

    /// What a search rests on that has reached the round which was called at that time.
    pub(super) fn footing(&self, tallied_at: Instant, common: &Common) -> Footing {
        Footing { as_of: self.named_before(tallied_at, common).map_or(tallied_at, |named| named.asked_at), tallied_at }
    }

    /// Enters the next round: as the closing round of `standing`, or else by name.
    pub(super) fn enter(&mut self, standing: Option<u64>, common: &Common) {
        let number = common.rounds.next_number();
        if self.last_round(common).is_some_and(|round| round.is_settled) || self.before.is_none() {
            self.before = self.last;
        }
        self.last = Some(number);
        if standing.is_none() {
            // A closing round counts for nothing once another has named the trace.
            self.before = self.before.min(self.named.replace(number));
        }
    }

    pub(crate) fn renumber(&mut self, assumed: u64, actual: u64) {
        let rounds = [&mut self.last, &mut self.named].into_iter().flatten();
        rounds.filter(|round| **round == assumed).for_each(|round| *round = actual);
    }

    /// The verdict goes back to the round that named the trace.
    pub(super) fn drop_closing_rounds(&mut self) {
        (self.last, self.before) = (self.named, None);
    }
}

impl Collection {
    /// Puts the trace in the next round, unless it is there already.
    pub(super) fn call_roll(&mut self, shared: &mut Shared) {
        if self.rolls.last == Some(shared.rounds.next_number()) {
            return;
        }
        let standing = self.round_to_stand_on(shared.common());
        self.rolls.enter(standing, shared.common());
        self.rolls.is_watched = self.begins_watch();
        shared.defer(Effect::Roll(Entrant {
            fingerprint: shared.settings.cluster_key.fingerprint(self.trace),
            // Late work never takes the place of a trace that has no revision yet.
            rank: if self.base.is_some() { Rank::Slow } else { self.triggers.rank() },
            ticket: Some(self.attempt.ticket),
            watched: self.rolls.is_watched.then_some(self.trace),
            standing,
        }));
        shared.stats.rolled += u64::from(standing.is_none());
    }

    /// The round that named the trace, if the next one need only close it: nothing has been recorded since, so its watch
    /// is the one that the revision will state.
    pub(super) fn round_to_stand_on(&self, common: &Common) -> Option<u64> {
        let round = common.rounds.get(self.rolls.named?).filter(|round| round.is_settled && round.tally.is_some())?;
        let recorded_at = self.dates.last_records.map_or(LONG_AGO, |(at, _)| at.instant());
        let changed_at = self.dates.changed_at.max(recorded_at).max(self.stored_search_ends());
        let is_fresh = common.now - round.asked_at < DEADLINE && changed_at <= round.asked_at;
        self.rolls.named.filter(|_| is_fresh && self.rolls.is_watched == self.begins_watch())
    }

    /// Whether its next roll call begins a watch. A trace that is only judged again has none, or each such revision could cause
    /// the next. But one that ends its wait for a first export does that once, and its watch lets rulings lift its gaps.
    fn begins_watch(&self) -> bool {
        !self.is_only_judged_again() || self.stored_gaps().iter().any(Gap::awaits_export)
    }

    pub(super) fn stored_search_ends(&self) -> Instant {
        self.base.as_ref().and_then(|base| Some(base.search.as_ref()?.until)).unwrap_or(LONG_AGO)
    }

    /// Calls the roll for a trace whose walk is slow, which pins it on every host.
    pub(super) fn pin_in_time(&mut self, shared: &mut Shared) -> Alarm {
        // A trace that was held has its pins already. So has one whose stored revision called the roll after its trigger.
        let is_pinned = self.rolls.is_held || self.dates.fired_at < self.stored_search_ends();
        let pin_at = if is_pinned { self.dates.started_at } else { self.dates.fired_at } + WALK_LIMIT;
        if self.rolls.last.is_none() && shared.now >= pin_at {
            self.call_roll(shared);
        }
        if self.rolls.last.is_none() { Timer::Pin.at(pin_at) } else { Alarm::NONE }
    }

    /// Holds a trace for which the store is slow to answer. Bytes may be delayed, but pins may not.
    pub(super) fn keep_pinned(&mut self, shared: &mut Shared) -> Alarm {
        if self.triggers.notes.is_empty() && self.triggers.unplaced.is_empty() {
            return Alarm::NONE;
        }
        // So old a trigger of a stored trace is probably offered again, and a prompt read will show that it needs no pins.
        let Dates { fired_at, started_at, .. } = self.dates;
        let is_repeated = self.history.is_known_stored && started_at - fired_at >= LAST_CALL;
        let due_at = self.rolls.hold_at.max(if is_repeated { started_at } else { fired_at } + HOLD_AFTER);
        if shared.now < due_at {
            return Timer::Hold.at(due_at);
        }
        self.rolls.is_held = true;
        self.rolls.hold_at = shared.hold(self.trace, self.triggers.rank(), self.dates.fired_at);
        Timer::Hold.at(self.rolls.hold_at)
    }

    /// At a first revision's deadline, a roll call that is still under way takes the place of one from before the last
    /// fact, once a sound host would have answered it. The hosts that held it up are then the ones in doubt.
    pub(super) fn roll<'a>(&self, deadline: Instant, common: &'a Common) -> Roll<'a> {
        let (Rolls { last, before, .. }, must_cover) = (self.rolls, self.must_cover());
        // Another coordinator's revision may have overtaken a roll call, whose answers then clear none of its doubts.
        let named_at = |round: &Round| self.rolls.named_before(round.asked_at, common).unwrap_or(round).asked_at;
        let is_sound = |round: &&Round| !common.fleet.currency.refutes(self.rolls.footing(round.asked_at, common));
        let settled = |number: Option<u64>| {
            let round = common.rounds.get(number?).filter(is_sound);
            round.filter(|round| round.is_settled && named_at(round) >= self.stored_search_ends())
        };
        let mut tally = settled(last).or(settled(before)).and_then(|round| round.tally.as_deref());
        // The last roll call has no time to wait out a stall. The one before serves, if nothing has been recorded since.
        if let Some((last, before)) = tally.zip(settled(before).and_then(|round| round.tally.as_deref()))
            && (self.phase.last_call().is_some() && self.base.is_none() && before.asked_at() >= must_cover)
            && is_held_up_only_by(last, before, &common.fleet, |it| it.has_just_stalled(last.asked_at(), common.now))
        {
            tally = Some(before);
        }
        let pending = self.rolls.last_round(common).filter(|round| !round.is_settled);
        // While most hosts send nothing, no round may ever settle.
        let is_stale = self.base.is_none()
            && tally.map_or(common.fleet.is_mostly_mute(common.now), |tally| tally.asked_at() < must_cover);
        let has_had_time =
            |round: &&Round| common.now >= deadline && common.now >= round_answered_by(round, deadline, common);
        let is_own_fault = |round: &Round| round.is_held_up_here(&common.fleet, common.now);
        match pending.filter(is_sound).filter(|round| is_stale && !is_own_fault(round) && has_had_time(round)) {
            Some(round) => Roll { tally: round.tally.as_deref(), is_pending: false },
            None => Roll { tally, is_pending: pending.is_some() || last == Some(common.rounds.next_number()) },
        }
    }
}

/// When a sound host will have answered a roll call that begins near the deadline. A seal that a giant has made late
/// already can afford as long again.
pub(super) fn answered_by(asked_at: Instant, deadline: Instant, common: &Common) -> Instant {
    let lateness = (asked_at - promised(deadline, &common.fleet)).max(Micros::ZERO);
    common.fleet.prompt_by(asked_at) + Rounds::interval(&common.fleet) + lateness
}

/// The deadline as the longest rounds would have it. A small fleet's short rounds bring its own forward.
fn promised(deadline: Instant, fleet: &Fleet) -> Instant {
    deadline - Rounds::interval(fleet) + LONGEST_ROUND_INTERVAL
}

/// As [`answered_by`], and a host that has just changed its link has had time to be asked on the new one, within the
/// [`OVERTIME`]. No host is waited for again that has let a last call's time pass.
pub(super) fn round_answered_by(round: &Round, deadline: Instant, common: &Common) -> Instant {
    let Common { fleet, now, .. } = common;
    let has_had_time =
        |id| fleet.get(id).and_then(Host::quiet_since).is_some_and(|since| fleet.last_call_ends(since) <= *now);
    if round.tally.as_ref().is_some_and(|tally| tally.awaited().all(has_had_time)) {
        return *now;
    }
    let usual = answered_by(round.asked_at, deadline, common);
    // Before then most of the fleet may be awaited.
    let late = round.tally.iter().filter(|_| *now >= usual).flat_map(|tally| tally.awaited());
    let at_most = promised(deadline, fleet) + OVERTIME;
    let relinked_by = |host: &Host| (host.link_changed_at() + SILENCE / 2).min(at_most);
    late.filter_map(|id| fleet.get(id)).map(relinked_by).fold(usual, Instant::max)
}

/// Whether the last roll call lacks answers that the one before has, and only from such hosts.
pub(super) fn is_held_up_only_by(
    last: &RollCall,
    before: &RollCall,
    fleet: &Fleet,
    is_such: impl Fn(&Host) -> bool,
) -> bool {
    last.awaited().any(|id| !before.awaits(id))
        && last.awaited().all(|id| before.awaits(id) || fleet.get(id).is_some_and(&is_such))
}
