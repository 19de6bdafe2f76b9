//! One share of the traces. Parts have no state in common that they change, so they can take their turns side by side.
//! Each has an equal share of the memory, of the room for traces and of the limit on work in hand.

mod admit;
mod advance;
mod arrivals;
mod backlog;
mod giants;
mod inheritance;
mod news;
mod outcomes;
mod recent;
mod settling;
mod spares;
mod table;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use backtrail_model::fetch::fetch;
use backtrail_model::{Class, HostId, Rank, RefusalReason, Seal, Ticket, TraceId};
use backtrail_wire::link::{Offer, OfferReason};
use backtrail_wire::store::{Manual, StoreReply};

pub(crate) use self::admit::Quota;
use self::backlog::Backlog;
pub(crate) use self::giants::Giant;
use self::recent::Recent;
pub(crate) use self::table::MAX_SLOTS;
use self::table::{FETCHED_AHEAD, Table};
use crate::admission::{Holds, Offers, Ramp, Reservation, Sizes};
use crate::fleet::{Fleet, Hit, Revisit};
use crate::ids::HostIndex;
use crate::intake::Share;
use crate::stats::Stats;
use crate::time::Instant;
use crate::trace::{Collection, Common, Output, Progress, Shared, Timer};

/// The host, link and pool that one read came from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sender {
    pub host: HostIndex,
    pub generation: u32,
    pub epoch_tag: u32,
}

impl Sender {
    fn is_replaced(self, fleet: &Fleet) -> bool {
        fleet.link_of(self.host) != Some(self.generation)
    }

    /// An offer whose link has ended is left to be repeated, unless it has a trigger and its pool may be dead.
    fn is_stale(self, offer: &Offer, fleet: &Fleet) -> bool {
        let is_back = || fleet.link_of(self.host).is_some() && fleet[self.host].info.epoch.tag() == self.epoch_tag;
        self.is_replaced(fleet) && (!matches!(offer.reason, OfferReason::Fired { .. }) || is_back())
    }
}

/// For each read of a batch.
pub(crate) type Senders = Arc<[Option<Sender>]>;

/// A few milliseconds' work. An offer that is left unread has no pins.
const OFFERS_PER_TURN: usize = 6000;
/// Prefetching so many hosts' contacts takes about as long as one item's cache misses on them.
const HOSTS_FETCHED_FOR_AN_ITEM: usize = 16;
/// What a trace is taken to hold until some have been measured: the design's 40 spans of 500 bytes.
pub(crate) const USUAL_BYTES: u64 = 20_000;

pub(crate) type DraftSink = futures::channel::mpsc::UnboundedSender<Vec<Arc<Seal>>>;

#[derive(Debug)]
pub(crate) enum Errand {
    /// A reader wants the drafts of these traces, or all.
    Drafts(Option<Vec<TraceId>>, DraftSink),
    /// One that no message brought. An answer's hits come among the pieces.
    Hit(Hit),
    Revisit(TraceId, Revisit),
    Manual(Manual),
    Adopt(crate::ancestry::Orphan),
    /// The trace's roll call has settled.
    Wake(Ticket),
    /// The round that the trace meant to join had begun, so it is in a later one.
    Renumber {
        ticket: Ticket,
        assumed: u64,
        actual: u64,
    },
    Chores {
        has_new_links: bool,
    },
}

/// What waits for a part's next turn.
#[derive(Debug, Default)]
pub(crate) struct Input {
    shares: Vec<(Share, Senders)>,
    pub replies: Vec<StoreReply>,
    pub errands: Vec<Errand>,
    /// Those that have been judged.
    pub giants: Vec<Giant>,
}

impl Input {
    pub(crate) fn add(&mut self, share: Share, senders: &Senders) {
        self.shares.push((share, Arc::clone(senders)));
    }

    pub(crate) fn has_messages(&self) -> bool {
        !self.shares.is_empty()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.shares.is_empty() && self.replies.is_empty() && self.errands.is_empty() && self.giants.is_empty()
    }
}

#[derive(Debug, Default)]
struct Memory {
    /// So that a late trigger reads the store before it pulls anything. A wrong answer either way costs only time.
    stored: Recent,
    /// By [`refusal_key`]. Whole traces are refused, so another trigger or a repeated offer must not store it.
    refused: Recent,
    spares: spares::Spares,
    /// The class and the dead host of each adopted trigger whose trace has no outcome yet.
    adopted: foldhash::HashMap<TraceId, Vec<(Class, HostId)>>,
}

/// The reasons for a refusal that hold for a whole trace, and not only for the moment.
const LASTING_REASONS: [RefusalReason; 2] = [RefusalReason::Overload, RefusalReason::PinSpace];

fn refusal_key(trace: TraceId, rank: Rank, reason: RefusalReason) -> u64 {
    trace.spread((rank as u64) << 8 | reason as u64)
}

/// The part's share of admission.
#[derive(Debug, Default)]
pub(crate) struct Budget {
    /// Each with the time at which it came.
    offers: Offers<(Sender, Instant)>,
    holds: Holds,
    /// When the next inherited trace may begin early.
    spare_from: Instant,
    ramp: Ramp,
    sizes: Sizes,
    /// How many traces may begin out of turn, and how many such turns the last heavy trace still takes.
    out_of_turn: f64,
    turns_owed: u64,
    is_late_works_turn: bool,
    begun_by_last_period: u64,
    /// The large traces that wait for a grant.
    line: VecDeque<Ticket>,
    /// Each lasts until its trace ends.
    pub reservations: BTreeMap<Ticket, Reservation>,
    /// The part of `Stats::in_hand_bytes` that is bulk.
    bulk_bytes: u64,
    /// A moving mean of the traces' span bytes.
    usual_bytes: u64,
    /// Some trace has waited for the limit since this was last cleared.
    pub was_blocked: bool,
}

/// Aligned so that no two parts write to one cache line.
#[derive(Debug)]
#[repr(align(128))]
pub(crate) struct Part {
    backlog: Backlog,
    table: Table,
    recently: Memory,
    pub budget: Budget,
    pub input: Input,
    pub output: Output,
    /// The giants that its last turn has left to be judged.
    pub leaving: Vec<Giant>,
    pub stats: Stats,
}

/// A part at work.
struct Turn<'a> {
    backlog: &'a mut Backlog,
    table: &'a mut Table,
    recently: &'a mut Memory,
    budget: &'a mut Budget,
    leaving: &'a mut Vec<Giant>,
    quota: Quota,
    /// How many more offers it may read.
    offers_left: usize,
    shared: Shared<'a>,
}

impl Part {
    pub(crate) fn new(number: usize) -> Self {
        let (backlog, recently, input, output, stats) = Default::default();
        let budget = Budget { usual_bytes: USUAL_BYTES, ..Budget::default() };
        Self { backlog, table: Table::new(number), recently, budget, input, output, leaving: Vec::new(), stats }
    }

    /// Whether its last turn left work for the next.
    pub(crate) fn has_work_left(&self) -> bool {
        self.table.dirty() + self.budget.offers.len() > 0
    }

    /// The giants that are being judged elsewhere.
    pub(crate) fn away(&self) -> impl Iterator<Item = TraceId> {
        self.table.away.iter().map(|away| away.trace)
    }

    pub(crate) fn progress(&mut self, trace: TraceId, common: &Common) -> Option<Progress> {
        if let Some(waiting) = self.backlog.find(trace) {
            let (class, since_trigger_ms) =
                (waiting.place.class, (common.now - waiting.admitted.fired_at).0 as u64 / 1000);
            return Some(Progress {
                state: "queued",
                next_timer: Timer::Hold,
                class,
                since_trigger_ms,
                pulling_from: Vec::new(),
                open: Vec::new(),
            });
        }
        let ticket = self.table.ticket_of(trace)?;
        let settling = self.table.finished(ticket).map(|trace| trace.progress(common));
        settling.or_else(|| Some(self.table.live(ticket)?.progress(common)))
    }

    /// The seal of the trace's first revision, from when it is made until the store has it.
    pub(crate) fn draft(&self, trace: TraceId) -> Option<&Arc<Seal>> {
        self.table.draft(trace)
    }

    /// The same for every trace.
    pub(crate) fn drafts(&self) -> impl Iterator<Item = &Arc<Seal>> {
        self.table.drafts()
    }

    pub(crate) fn hosts_in_use(&mut self) -> impl Iterator<Item = HostIndex> {
        let offering = self.budget.offers.origins().map(|(sender, _)| sender.host);
        self.table.hosts_in_use().chain(self.backlog.iter().flat_map(|waiting| waiting.origins())).chain(offering)
    }

    /// Takes its input, and then if `decides` advances the collections that are due.
    pub(crate) fn take_turn(&mut self, common: &Common, quota: Quota, decides: bool) {
        let Self { backlog, table, recently, budget, input, output, leaving, stats } = self;
        let shared = Shared::new(common, stats, output);
        let mut turn = Turn { backlog, table, recently, budget, leaving, quota, offers_left: OFFERS_PER_TURN, shared };
        turn.sort_out_giants(input);
        input.errands.retain(|errand| !turn.renumber(errand));
        if HOSTS_FETCHED_FOR_AN_ITEM * input.shares.iter().map(|(share, _)| share.items.len()).sum::<usize>()
            > common.fleet.len()
        {
            common.fleet.fetch_contacts();
        }
        let mut shares = input.shares.drain(..);
        while let Some((share, senders)) = shares.next() {
            shares.as_slice().first().inspect(|(next, _)| next.fetch());
            turn.fetch_for_offers(&share);
            turn.handle_share(share, &senders);
        }
        turn.read_waiting_offers();
        let sealed = |reply: &StoreReply| match reply {
            StoreReply::Seal { attempt, .. } => Some(attempt.ticket),
            _ => None,
        };
        turn.each_fetched(
            input.replies.drain(..),
            sealed,
            |collection, _| collection.fetch_for_end(),
            Turn::handle_store,
        );
        input.errands.drain(..).for_each(|errand| turn.run_errand(errand));
        if decides {
            turn.serve_backlog();
            turn.advance_settling();
            turn.advance_due();
            turn.grant_in_line();
        }
        budget.reservations.retain(|&ticket, _| table.has(ticket));
        (stats.traces, stats.backlog) = ((table.len() + backlog.len()) as u64, backlog.queued() as u64);
        stats.inherited = (backlog.len() - backlog.queued()) as u64;
        (stats.settling, stats.reopened) = (table.settling() as u64, table.reopened);
        let is_at_rest = stats.held_bytes == 0 && stats.in_hand_bytes == 0 && budget.bulk_bytes == 0;
        assert!(stats.traces > 0 || is_at_rest, "every byte that is counted belongs to a trace");
    }
}

impl Turn<'_> {
    /// Handles the items in order, while the traces of the next few are being fetched.
    fn each_fetched<T>(
        &mut self,
        mut items: std::vec::Drain<'_, T>,
        ticket: impl Fn(&T) -> Option<Ticket>,
        fetch: impl Fn(&Collection, &T),
        mut handle: impl FnMut(&mut Self, T),
    ) {
        let fetch_step = |table: &Table, step, item: &T| {
            ticket(item).inspect(|&ticket| table.fetch(step, ticket, |collection| fetch(collection, item)));
        };
        for (step, ahead) in FETCHED_AHEAD.into_iter().enumerate() {
            items.as_slice().iter().take(ahead).for_each(|item| fetch_step(self.table, step, item));
        }
        while let Some(item) = items.next() {
            for (step, ahead) in FETCHED_AHEAD.into_iter().enumerate() {
                items.as_slice().get(ahead - 1).inspect(|later| fetch_step(self.table, step, later));
            }
            handle(self, item);
        }
    }

    /// Each offer is looked up in tables that no cache holds. Looking them all up in a row lets those misses overlap.
    fn fetch_for_offers(&self, share: &Share) {
        share.offers().for_each(fetch);
        for offer in share.offers() {
            self.table.ticket_of(offer.trace).inspect(|&ticket| self.table.fetch(0, ticket, |_| ()));
            std::hint::black_box(self.recently.stored.contains(offer.trace.spread(0)));
        }
        let tickets = share.offers().filter_map(|offer| self.table.ticket_of(offer.trace));
        tickets.for_each(|ticket| self.table.fetch(1, ticket, |_| ()));
    }

    /// Nothing may read a trace's round before this.
    fn renumber(&mut self, errand: &Errand) -> bool {
        let &Errand::Renumber { ticket, assumed, actual } = errand else { return false };
        self.table.renumber_round(ticket, assumed, actual);
        true
    }

    fn run_errand(&mut self, errand: Errand) {
        match errand {
            Errand::Hit(hit) => self.handle_hit(hit),
            Errand::Revisit(trace, revisit) => self.handle_revisit(trace, revisit),
            Errand::Drafts(traces, sink) => drop(sink.unbounded_send(match traces {
                Some(traces) => traces.into_iter().filter_map(|trace| self.table.draft(trace)).cloned().collect(),
                None => self.table.drafts().cloned().collect(),
            })),
            Errand::Adopt(orphan) => self.adopt(orphan),
            Errand::Manual(manual) => self.handle_manual(manual),
            Errand::Wake(ticket) => self.table.touch_live(ticket).into_iter().for_each(Collection::note_settled_round),
            Errand::Renumber { .. } => unreachable!("it is run before the turn's pieces"),
            Errand::Chores { has_new_links } => self.do_chores(has_new_links),
        }
    }
}
