//! The traces that wait their turn. Each is a small entry with what has been said of it, and has no ticket and no stream.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem::discriminant;

use backtrail_model::{Cause, Rank, TraceId, Trigger, TriggerId};
use backtrail_wire::link::Offer;
use backtrail_wire::store::Manual;
use foldhash::{HashMap, HashSet};
use slab::Slab;
use smallvec::SmallVec;

use super::Sender;
use crate::admission::{Admitted, Place, Queue, RENEW_HOLDS_EVERY, Seat};
use crate::fleet::Revisit;
use crate::ids::HostIndex;
use crate::time::{Instant, LONG_AGO};
use crate::trace::Triggers;

/// An entry with fewer claims than this is not searched for repeated offers.
const FEW_CLAIMS: usize = 8;

/// A reason to collect a trace.
#[derive(Debug)]
pub(super) enum Claim {
    Offer(Sender, Box<Offer>),
    Manual(Box<Manual>),
    /// A trigger that came during the last seal, with its count.
    Unlisted(Box<(Trigger, Cause, u32)>),
    Revisit(Revisit),
    /// The triggers of a collection that broke off. It is always its entry's first claim.
    Restart {
        triggers: Box<Triggers>,
        is_recheck: bool,
    },
}

impl Claim {
    pub(super) fn trigger(&self) -> Option<Trigger> {
        match self {
            Self::Offer(_, offer) => offer.reason.trigger(),
            Self::Manual(manual) => Some(manual.trigger),
            Self::Unlisted(unlisted) => Some(unlisted.0),
            Self::Revisit(_) => None,
            Self::Restart { triggers, .. } => triggers.for_asks(),
        }
    }

    /// Whether the trace must be judged even if nothing new is found.
    pub(super) fn is_recheck(&self) -> bool {
        match self {
            // The host may have evicted its late work before it could pin it.
            Self::Offer(..) => self.trigger().is_none(),
            Self::Manual(_) | Self::Revisit(_) => true,
            Self::Unlisted(_) => false,
            Self::Restart { is_recheck, .. } => *is_recheck,
        }
    }

    fn is_pinned(&self) -> bool {
        matches!(self, Self::Offer(_, offer) if offer.is_pinned)
    }

    fn sender(&self) -> Option<Sender> {
        if let Self::Offer(sender, _) = self { Some(*sender) } else { None }
    }

    fn manual_triggers(&self) -> &[TriggerId] {
        match self {
            Self::Manual(manual) => std::slice::from_ref(&manual.trigger.id),
            Self::Restart { triggers, .. } => &triggers.manual,
            _ => &[],
        }
    }
}

#[derive(Debug)]
pub(super) struct Waiting {
    pub admitted: Admitted,
    pub place: Place,
    /// The highest rank of its triggers. Late work has none.
    pub rank: Option<Rank>,
    pub claims: SmallVec<[Claim; 1]>,
    /// The origins that have yet to be told that it waits.
    untold: SmallVec<[Sender; 1]>,
    /// It has yet to join the queue.
    is_inherited: bool,
}

impl Waiting {
    /// The hosts that have offered the trace, each once.
    pub(super) fn origins(&self) -> SmallVec<[HostIndex; 4]> {
        let mut hosts: SmallVec<_> = self.claims.iter().filter_map(|claim| Some(claim.sender()?.host)).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    pub(super) fn is_recheck(&self) -> bool {
        self.admitted.revisit.is_some() || self.claims.iter().any(Claim::is_recheck)
    }

    pub(super) fn manual_triggers(&self) -> impl Iterator<Item = TriggerId> {
        self.claims.iter().flat_map(Claim::manual_triggers).copied()
    }

    fn add(&mut self, claim: Claim) {
        if self.claims.len() >= FEW_CLAIMS && self.claims.len() == self.claims.capacity() {
            self.drop_repeated_offers();
            self.claims.reserve(self.claims.len());
        }
        self.claims.push(claim);
    }

    /// Keeps the last of each pool's equal offers, which has the highest count and the most crumbs.
    fn drop_repeated_offers(&mut self) {
        let mut seen = HashSet::default();
        self.claims.reverse();
        self.claims.retain(|claim| {
            let Claim::Offer(sender, offer) = claim else { return true };
            let trigger = offer.reason.trigger().map(|trigger| trigger.id);
            seen.insert((sender.host, sender.epoch_tag, discriminant(&offer.reason), trigger))
        });
        self.claims.reverse();
    }
}

#[derive(Debug, Default)]
pub(super) struct Backlog {
    entries: Slab<Waiting>,
    seats: HashMap<TraceId, Seat>,
    pub queue: Queue,
    /// The traces that [have yet to join it](super::inheritance).
    inherited: Queue,
    /// The seats of flagged traces that have had a claim in this turn. Most are begun in the same turn, and need no timer and no answer.
    newly_flagged: Vec<Seat>,
    /// A timer counts only while its time is its seat's `hold_at`.
    hold_timers: BinaryHeap<Reverse<(Instant, Seat)>>,
}

impl std::ops::Index<Seat> for Backlog {
    type Output = Waiting;

    fn index(&self, seat: Seat) -> &Waiting {
        &self.entries[seat]
    }
}

impl Backlog {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn queued(&self) -> usize {
        self.queue.len_from(Rank::Related)
    }

    fn queue_of(&mut self, is_inherited: bool) -> &mut Queue {
        if is_inherited { &mut self.inherited } else { &mut self.queue }
    }

    fn join_queue(&mut self, seat: Seat) {
        let Waiting { place, is_inherited, .. } = &mut self.entries[seat];
        if std::mem::take(is_inherited) {
            self.inherited.remove(*place, seat);
            self.queue.push(*place, seat);
        }
    }

    /// The `slow` traces, and the `errors`, that were triggered before these times.
    pub(super) fn queue_inherited_before(&mut self, slow: Instant, errors: Instant) {
        let mut due = self.inherited.overdue(Rank::Manual, LONG_AGO..errors);
        due.retain(|&seat| self[seat].place.rank() >= Rank::Error || self[seat].place.since < slow);
        due.into_iter().for_each(|seat| self.join_queue(seat));
    }

    /// Returns whether there was one.
    pub(super) fn queue_next_inherited(&mut self) -> bool {
        self.inherited.next(Rank::Related, LONG_AGO, false).map(|seat| self.join_queue(seat)).is_some()
    }

    pub(super) fn seat_of(&self, trace: TraceId) -> Option<Seat> {
        self.seats.get(&trace).copied()
    }

    pub(super) fn find(&self, trace: TraceId) -> Option<&Waiting> {
        self.seat_of(trace).map(|seat| &self[seat])
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Waiting> {
        self.entries.iter().map(|(_, waiting)| waiting)
    }

    /// Give the new entry its `first` claim next.
    pub(super) fn open(&mut self, admitted: Admitted, place: Place, first: &Claim) -> Seat {
        let ((claims, untold), is_inherited) = (Default::default(), first.is_pinned());
        let seat = self.entries.insert(Waiting { admitted, place, rank: None, claims, untold, is_inherited });
        assert!(self.seats.insert(admitted.trace, seat).is_none(), "a trace has one seat");
        self.queue_of(is_inherited).push(place, seat);
        seat
    }

    /// The claim would have had `place` by itself, and its trigger fired at `fired_at`.
    pub(super) fn add(&mut self, seat: Seat, claim: Claim, place: Place, fired_at: Instant) {
        let Waiting { place: former, is_inherited, .. } = self.entries[seat];
        if former.rank() < place.rank() {
            self.queue_of(is_inherited).remove(former, seat);
            self.queue_of(is_inherited).push(place, seat);
            self.entries[seat].place = place;
        }
        // A manual trigger and late work have clocks of their own.
        if !matches!(&claim, Claim::Offer(_, offer) if offer.reason.trigger().is_some()) {
            self.join_queue(seat);
        }
        let waiting = &mut self.entries[seat];
        // After a failover, the oldest trigger need not be the first to arrive.
        let (admitted, rank) = (&mut waiting.admitted, claim.trigger().map(|trigger| trigger.rank()));
        admitted.fired_at = admitted.fired_at.min(fired_at);
        if claim.is_pinned() && rank >= waiting.rank {
            (admitted.is_held, admitted.hold_at) = (true, admitted.queued_at + RENEW_HOLDS_EVERY);
        } else if rank > waiting.rank || !admitted.is_held {
            // Hosts give up the pins of a lower rank first, so a trace that rises is held again.
            admitted.hold_at = admitted.hold_at.min(admitted.first_hold_at());
        }
        waiting.rank = waiting.rank.max(rank);
        if waiting.rank.is_some() {
            self.newly_flagged.push(seat);
            waiting.untold.extend(claim.sender());
        }
        match claim {
            Claim::Revisit(revisit) => admitted.revisit = admitted.revisit.max(Some(revisit)),
            claim => waiting.add(claim),
        }
    }

    pub(super) fn remove(&mut self, seat: Seat) -> Waiting {
        let waiting = self.entries.remove(seat);
        self.seats.remove(&waiting.admitted.trace);
        self.queue_of(waiting.is_inherited).remove(waiting.place, seat);
        waiting
    }

    /// Sets the timers of this turn's traces that must wait, and has their origins told.
    pub(super) fn end_turn(&mut self, mut tell: impl FnMut(Sender, TraceId)) {
        for seat in self.newly_flagged.drain(..) {
            let Some(Waiting { admitted, untold, rank: Some(_), .. }) = self.entries.get_mut(seat) else { continue };
            self.hold_timers.push(Reverse((admitted.hold_at, seat)));
            untold.drain(..).for_each(|origin| tell(origin, admitted.trace));
        }
    }

    pub(super) fn note_held(&mut self, seat: Seat, renew_at: Instant) {
        let admitted = &mut self.entries[seat].admitted;
        (admitted.is_held, admitted.hold_at) = (true, renew_at);
        self.hold_timers.push(Reverse((renew_at, seat)));
    }

    /// The next flagged trace whose pins are due to be made or renewed, and their rank.
    pub(super) fn next_to_hold(&mut self, now: Instant) -> Option<(Seat, Rank)> {
        while let Some(&Reverse((time, seat))) = self.hold_timers.peek().filter(|timer| timer.0.0 <= now) {
            self.hold_timers.pop();
            let due = self.entries.get(seat).filter(|waiting| waiting.admitted.hold_at == time);
            if let Some(rank) = due.and_then(|waiting| waiting.rank) {
                return Some((seat, rank));
            }
        }
        None
    }
}
