//! A giant's verdict can take seconds, so its collection leaves the part for that, and the other traces go on.
//!
//! The part sets aside all input for the giant meanwhile, and gives it that before any newer. So the giant too has read a
//! host's earlier pieces and hits before it sees that host's answer counted.

use std::sync::Arc;

use backtrail_model::{Ticket, TraceId};
use backtrail_wire::link::Offer;
use backtrail_wire::store::StoreReply;

use super::{Errand, Input, Sender, Turn};
use crate::fleet::Hit;
use crate::intake::{Item, Share};
use crate::stats::Stats;
use crate::time::Instant;
use crate::trace::{Alarm, Collection, Common, Next, Output, Shared};

/// A collection that has left its part, and what its verdict has come to.
#[derive(Debug)]
pub(crate) struct Giant {
    collection: Box<Collection>,
    /// The part's levels as the giant left. The verdict's counts begin from these.
    levels: Stats,
    stats: Stats,
    pub output: Output,
    next: Next,
}

impl Giant {
    /// Give it the snapshot of the turn in which it left.
    pub(crate) fn judge(&mut self, snapshot: &Common) {
        self.next = self.collection.conclude(&mut Shared::new(snapshot, &mut self.stats, &mut self.output));
    }
}

/// What a part keeps of a giant that has left.
#[derive(Debug)]
pub(super) struct Away {
    ticket: Ticket,
    pub trace: TraceId,
    input: Input,
    /// Those that were waiting to be read as it left.
    pub offers: Vec<((Sender, Instant), Box<Offer>)>,
}

impl Away {
    fn set_aside(&mut self, Input { shares, replies, errands, .. }: &mut Input) {
        let (own_ticket, own_trace) = (self.ticket, self.trace);
        for (share, senders) in shares {
            let is_own = |(_, item): &mut (u32, Item)| match item {
                Item::Piece(piece) => piece.label.ticket == own_ticket,
                Item::Offer(offer) => offer.trace == own_trace,
                Item::GaveUp(trace, _) | Item::Withdrawn(trace) | Item::Spare(trace) => *trace == own_trace,
            };
            let items = Vec::from_iter(share.items.extract_if(.., is_own));
            let hits = Vec::from_iter(share.hits.extract_if(.., |(_, hit)| hit.ticket == own_ticket));
            if !(items.is_empty() && hits.is_empty()) {
                self.input.shares.push((Share { items, contents: share.contents.clone(), hits }, Arc::clone(senders)));
            }
        }
        self.input.replies.extend(replies.extract_if(.., |reply| match *reply {
            StoreReply::Chunk { attempt, .. } | StoreReply::Seal { attempt, .. } => attempt.ticket == own_ticket,
            StoreReply::IsPending { trace, .. } => trace == own_trace,
            _ => false,
        }));
        self.input.errands.extend(errands.extract_if(.., |errand| match *errand {
            Errand::Hit(Hit { ticket, .. }) | Errand::Wake(ticket) | Errand::Renumber { ticket, .. } => {
                ticket == own_ticket
            }
            Errand::Revisit(trace, _) => trace == own_trace,
            Errand::Manual(ref manual) => manual.trace == own_trace,
            Errand::Adopt(ref orphan) => orphan.trace == own_trace,
            Errand::Drafts(..) | Errand::Chores { .. } => false,
        }));
        if errands.iter().any(|errand| matches!(errand, Errand::Chores { has_new_links: true })) {
            self.input.errands.push(Errand::Chores { has_new_links: true });
        }
    }
}

impl Turn<'_> {
    pub(super) fn send_away(&mut self, ticket: Ticket) {
        let mut collection = self.table.take_away(ticket);
        // Its timer and its place in the line lapse while it is away.
        (collection.schedule.alarm, collection.schedule.is_in_line) = (Alarm::NONE, false);
        self.table.away.push(Away { ticket, trace: collection.trace, input: Input::default(), offers: Vec::new() });
        let Stats { held_bytes, traces, .. } = *self.shared.stats;
        let levels = Stats { held_bytes, traces, ..Stats::default() };
        self.leaving.push(Giant { collection, levels, stats: levels, output: Output::default(), next: Next::Judge });
    }

    /// Takes back the giants that have been judged, and sets aside the input of the others.
    pub(super) fn sort_out_giants(&mut self, input: &mut Input) {
        for Giant { collection, levels, stats, next, .. } in std::mem::take(&mut input.giants) {
            let (ticket, own) = (collection.attempt.ticket, &mut *self.shared.stats);
            own.sum_up([*own, stats].iter());
            (own.held_bytes, own.traces) = (own.held_bytes - levels.held_bytes, own.traces - levels.traces);
            self.table.put_back(collection);
            self.carry_out(ticket, next);
            let back = Vec::from_iter(self.table.away.extract_if(.., |away| away.ticket == ticket));
            for Away { input: earlier, offers, .. } in back {
                offers.into_iter().for_each(|(origin, offer)| self.queue_offer(origin, offer));
                input.shares.splice(..0, earlier.shares);
                input.replies.splice(..0, earlier.replies);
                input.errands.splice(..0, earlier.errands);
            }
        }
        self.table.away.iter_mut().for_each(|away| away.set_aside(input));
    }
}
