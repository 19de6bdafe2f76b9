//! A trace's way through the backlog: it is admitted or refused, kept pinned while it waits, and begun in its turn.

use backtrail_model::{Attempt, Class, HostId, Rank, Refusal, RefusalReason, TraceId};
use backtrail_wire::link::{MOVABLE_FOR_MS, Outcome, Shares, ToAgent};
use backtrail_wire::store::ManualOutcome;
use smallvec::smallvec;

use super::advance::DECISIONS_PER_TURN;
use super::backlog::{Claim, Waiting};
use super::{LASTING_REASONS, Turn, refusal_key};
use crate::admission::{Admission, Admitted, Place, Precedence, Seat, most_held};
use crate::time::{DELIVERY, Instant, Micros, SILENCE, millis};
use crate::trace::{Charge, Collection, Effect};

/// Work on stored traces queues as one more kind of slow trace.
const LATE_WORK: (Class, u32) = (Class::Slow, 0);
/// A turn begins at most so many traces, and so many span bytes. A part that lacks CPU then takes longer over each turn and
/// so begins fewer, while its turns stay near 30 ms. Offers are therefore read, and pins made, in time at any load.
const BEGUN_IN_A_TURN: (u64, u64) = (320, 8 << 20);
/// This share of the traces that begin are those that have waited longest, once they are late. So none waits for ever.
const OUT_OF_TURN: f64 = 0.05;

/// A part's share of what the coordinator may take on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Quota {
    /// For the large pieces that are being pulled.
    pub bulk_bytes: u64,
    /// The last wide request that may have grants. One that has only just reserved waits for the next turn.
    pub last_wide: Option<Precedence>,
    pub most_walking: u64,
    /// The seals that it has sent, and that the store has yet to answer.
    pub committing: u64,
    /// Seals wait for the store, and no flood limits the arrivals yet. To pull slow traces would take the time of those seals.
    pub yields_to_seals: bool,
    /// Arrivals are counted within these.
    pub shares: Shares,
    /// Traces of this rank or lower are refused if their trigger fired between these times.
    pub flooded_rank: Option<Rank>,
    pub overdue: (Instant, Instant),
    /// A trace that begins within this time of its trigger can still be stored in time.
    pub longest_in_time: Micros,
    /// More traces wait than could all be in time.
    pub are_too_many: bool,
    /// The link is far behind, and holds are much of its load. Those of slow traces would delay the errors' pins and every seal.
    pub would_holds_jam: bool,
    /// While it has time to spare: how often an inherited trace may begin early.
    pub spare_interval: Option<Micros>,
}

impl Turn<'_> {
    /// Gives the claim to its trace's collection or entry, or makes an entry. The error answers a claim that gets none.
    pub(super) fn claim(&mut self, trace: TraceId, claim: Claim, fired_at: Instant) -> Result<(), Outcome> {
        if let Some(ticket) = self.table.ticket_of(trace) {
            return self.join(ticket, claim, fired_at);
        }
        let trigger = claim.trigger();
        let (class, kind) = trigger.map_or(LATE_WORK, |trigger| (trigger.class, trigger.kind));
        let place = Place { class, kind, since: fired_at };
        let seat = match self.backlog.seat_of(trace) {
            Some(seat) => seat,
            None => {
                let is_stored = self.recently.stored.contains(trace.spread(0));
                if !matches!(claim, Claim::Restart { .. }) {
                    self.make_room(trace, place, trigger.is_some() && !is_stored)?;
                }
                let is_flood = self.quota.shares.highest_shed().is_some();
                if is_flood || self.shared.now - fired_at < millis(MOVABLE_FOR_MS) {
                    let rank = trigger.filter(|_| !is_stored).map(|trigger| trigger.rank());
                    self.shared.stats.arrivals.count(trace, rank, self.shared.now - fired_at, self.quota.shares);
                }
                self.backlog.open(Admitted::new(trace, is_stored, self.shared.now), place, &claim)
            }
        };
        self.backlog.add(seat, claim, place, fired_at);
        Ok(())
    }

    /// Only a trace that `is_new` is refused. Work on a stored one is put off.
    fn make_room(&mut self, trace: TraceId, place: Place, is_new: bool) -> Result<(), Outcome> {
        let was_refused = |&reason: &RefusalReason| {
            let mut ranks = Rank::ALL[place.rank() as usize..].iter();
            is_new && ranks.any(|&rank| self.recently.refused.contains(refusal_key(trace, rank, reason)))
        };
        if let Some(reason) = LASTING_REASONS.into_iter().find(was_refused) {
            return Err(Outcome::Refused { class: place.class, reason });
        }
        self.queue_inherited_if_nearly_full();
        match self.admit(trace, place) {
            Admission::Admit => {}
            Admission::Displace(victim) => self.refuse_waiting(victim, RefusalReason::Overload),
            Admission::Refuse if is_new => {
                self.note_refusal(trace, place.rank(), RefusalReason::Overload);
                return Err(Outcome::Refused { class: place.class, reason: RefusalReason::Overload });
            }
            Admission::Refuse => return Err(Outcome::Later),
        }
        Ok(())
    }

    pub(super) fn most_held(&self) -> usize {
        most_held(self.shared.fleet.len()).div_ceil(self.shared.settings.parts)
    }

    pub(super) fn most_traces(&self) -> usize {
        self.shared.settings.max_traces.div_ceil(self.shared.settings.parts)
    }

    /// No error is refused for want of room that a lower trace holds. It takes the place of one that waits. Those that have
    /// begun cannot give theirs up, so they do not count against it.
    fn admit(&mut self, trace: TraceId, place: Place) -> Admission {
        let is_any_lower_waiting = self.backlog.queue.len_from(Rank::Error) < self.backlog.queued();
        let begun =
            if place.rank() < Rank::Error || is_any_lower_waiting { self.table.len() } else { self.table.urgent() };
        let of = |room: usize, used: usize| (room.saturating_sub(used), room);
        let in_memory = of(self.most_traces(), begun + self.backlog.len());
        let (free, room) = in_memory.min(of(self.most_held(), self.backlog.len()));
        self.backlog.queue.admit(trace, place, free, room)
    }

    /// Refuses the new traces that a flood has kept waiting.
    pub(super) fn refuse_overdue(&mut self) {
        let Some(highest) = self.quota.flooded_rank else { return };
        for seat in self.backlog.queue.overdue(highest, self.quota.overdue.0..self.quota.overdue.1) {
            if self.backlog[seat].rank.is_some() && !self.backlog[seat].admitted.is_known_stored {
                self.refuse_waiting(seat, RefusalReason::Overload);
            }
        }
    }

    /// Work on a stored trace is never refused: its hosts keep their pins and offer again.
    pub(super) fn refuse_waiting(&mut self, seat: Seat, reason: RefusalReason) {
        let waiting @ &Waiting { admitted: Admitted { trace, is_known_stored, .. }, rank, .. } = &self.backlog[seat];
        let Some(rank) = rank.filter(|_| !is_known_stored) else { return self.dismiss(seat, Outcome::Later) };
        let class = rank.class();
        if waiting.manual_triggers().next().is_some() {
            self.shared.defer(Effect::Refusal(Refusal { trace, class, reason, host: HostId::API }));
        }
        self.note_refusal(trace, rank, reason);
        self.dismiss(seat, Outcome::Refused { class, reason });
    }

    /// Ends a trace that has not begun, as refused or put aside.
    pub(super) fn dismiss(&mut self, seat: Seat, outcome: Outcome) {
        let waiting = self.backlog.remove(seat);
        let Admitted { trace, revisit, .. } = waiting.admitted;
        for host in waiting.origins() {
            self.shared.send(host, ToAgent::Release { trace, ticket: None, outcome });
        }
        let manual = waiting.manual_triggers().map(|id| match outcome {
            Outcome::Refused { reason, .. } => Effect::Manual(id, ManualOutcome::Refused(reason)),
            _ => Effect::PutBack(id),
        });
        self.shared.output.effects.extend(manual.chain(revisit.map(|revisit| Effect::Revisit(trace, revisit))));
    }

    /// Begins the traces whose turn it is. The others' origins are told that they wait, and their pins are kept up.
    pub(super) fn serve_backlog(&mut self) {
        self.queue_inherited_that_are_due();
        self.begin_out_of_turn();
        for _ in 0..BEGUN_IN_A_TURN.0.min(BEGUN_IN_A_TURN.1 / self.budget.usual_bytes.max(1)) {
            let Some(lowest) = self.lowest_rank_to_begin() else { break };
            if self.backlog.queued() == 0 && !(lowest <= Rank::Slow && self.queue_inherited_early()) {
                break;
            }
            // A short queue has time for all, so it passes over only the traces that are late already.
            let in_time_from =
                self.shared.now - if self.quota.are_too_many { self.quota.longest_in_time } else { DELIVERY };
            let Some(seat) = self.backlog.queue.next(lowest, in_time_from, self.quota.are_too_many) else { break };
            self.earn_turn();
            self.begin(seat);
            self.begin_out_of_turn();
        }
        self.budget.was_blocked |= self.backlog.queued() > 0;
        self.backlog.end_turn(|origin, trace| {
            if !origin.is_replaced(&self.shared.fleet) {
                self.shared.send(origin.host, ToAgent::Queued(smallvec![trace]));
            }
        });
        self.hold_due();
    }

    pub(super) fn earn_turn(&mut self) {
        self.budget.out_of_turn = (self.budget.out_of_turn + OUT_OF_TURN).min(1.0);
    }

    /// The oldest trace and the oldest late work take turns. They pass every rank and window, but not the bounds on memory.
    fn begin_out_of_turn(&mut self) {
        if self.budget.out_of_turn < 1.0 || self.backlog.queued() == 0 {
            return;
        }
        let (queue, now) = (&self.backlog.queue, self.shared.now);
        let oldest = queue.oldest().filter(|&(since, _)| now - since > DELIVERY);
        let late_work =
            queue.oldest_of(LATE_WORK.0.into(), LATE_WORK.1).filter(|&(since, _)| now - since > SILENCE.times(2));
        // A heavy trace takes the oldest's next turns too, and none of the late work's.
        self.budget.turns_owed = self.budget.turns_owed.saturating_sub(1);
        let oldest = oldest.filter(|_| self.budget.turns_owed == 0);
        self.budget.is_late_works_turn ^= true;
        let next = if self.budget.is_late_works_turn { late_work.or(oldest) } else { oldest.or(late_work) };
        self.budget.out_of_turn -= 1.0;
        let has_room = |rank| self.lowest_rank_with_room().is_some_and(|lowest| lowest <= rank);
        let Some((_, seat)) = next.filter(|&(_, seat)| has_room(self.backlog[seat].place.rank())) else { return };
        let weight = self.backlog[seat].rank.map_or(0, |rank| self.budget.sizes.weight(rank));
        self.budget.turns_owed = self.budget.turns_owed.max(weight);
        self.begin(seat);
    }

    /// The lowest rank for which there is room. Half the room for traces may be walking, and related traces may fill half of
    /// that. A trace that has begun never gives up its place, so errors may walk in a further quarter.
    fn lowest_rank_with_room(&self) -> Option<Rank> {
        let (most, table) = (self.most_traces(), &self.table);
        if self.shared.stats.held_bytes >= self.memory() || table.len() >= most {
            None
        } else if table.walking() >= most.div_ceil(2) {
            (table.urgent() < most / 4).then_some(Rank::Error)
        } else {
            Some(if table.walking() < most.div_ceil(4) { Rank::Related } else { Rank::Slow })
        }
    }

    /// Errors may go to twice each bound. Otherwise slow traces that had begun would keep them waiting
    /// whenever a bound shrank.
    fn lowest_rank_to_begin(&self) -> Option<Rank> {
        let stats = &self.shared.stats;
        let small_bytes = stats.in_hand_bytes - self.budget.bulk_bytes;
        // After a stall nothing is sealed until the roster has been read, so every trace that has begun is still in hand.
        let unsealed = if self.shared.fleet.stalled_at.is_some() { self.table.walking() as u64 } else { 0 };
        let bounds_filled = (small_bytes.max(unsealed * self.budget.usual_bytes)
            / self.budget.ramp.bytes(self.memory()))
        .max(stats.walking / self.quota.most_walking)
        .max((stats.walking + self.budget.sizes.extra() >= self.quota.most_walking).into())
        .max(self.quota.committing * self.budget.usual_bytes / self.memory())
        .max(self.quota.yields_to_seals.into())
        .max((self.table.dirty() / DECISIONS_PER_TURN) as u64);
        Some(self.lowest_rank_with_room()?.max(*[Rank::Related, Rank::Error].get(bounds_filled as usize)?))
    }

    fn begin(&mut self, seat: Seat) {
        self.shared.stats.begun += 1;
        let Waiting { admitted, claims, place, rank, .. } = self.backlog.remove(seat);
        let (sealer, shared) = (self.shared.settings.sealer, &mut self.shared);
        let ticket = self.table.open(admitted.trace, place.rank(), |ticket| {
            Collection::begin(admitted, Attempt { sealer, ticket }, shared)
        });
        let collection = self.table.touch(ticket).expect("it was just opened");
        claims.into_iter().for_each(|claim| claim.apply(collection, shared));
        collection.start(shared);
        rank.into_iter().for_each(|rank| self.budget.sizes.begin(ticket, rank));
        self.recharge(ticket, Charge { all: self.budget.usual_bytes, bulk: 0 });
    }

    /// Bytes may be delayed, but pins may not. So a new trace that cannot be held is refused.
    fn hold_due(&mut self) {
        let most_held = self.most_held();
        while let Some((seat, rank)) = self.backlog.next_to_hold(self.shared.now) {
            let Waiting { admitted, place, .. } = self.backlog[seat];
            let is_first = !admitted.is_held && !admitted.is_known_stored;
            let would_jam = self.quota.would_holds_jam && rank < Rank::Error;
            if is_first && (would_jam || !self.budget.holds.take(place, most_held, self.shared.now)) {
                self.refuse_waiting(seat, RefusalReason::Overload);
            } else {
                let renew_at = self.shared.hold(admitted.trace, rank, admitted.fired_at);
                self.backlog.note_held(seat, renew_at);
            }
        }
    }
}
