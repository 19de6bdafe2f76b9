//! One share of the traces. Parts have no state in common that they change, so they can take their turns side by side.

mod advance;
mod arrivals;
mod outcomes;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use backtrail_model::{Ticket, TraceId};
use backtrail_wire::store::{Manual, StoreReply};

use crate::admission::Admission;
use crate::collection::Collection;
use crate::fleet::HostIndex;
use crate::inbound::Share;
use crate::late::LateWindow;
use crate::recent::Recent;
use crate::shared::{Common, Output, Shared};
use crate::stats::Stats;
use crate::table::{FETCHED_AT_ONCE, Table};
use crate::time::millis;

/// For each read of a batch, its host and the generation of its link.
pub(crate) type Senders = Arc<[Option<(HostIndex, u32)>]>;

#[derive(Debug)]
pub(crate) enum Errand {
    /// A host said at a roll call that it holds the trace. `is_late` if the round had settled without it.
    Hit {
        host: HostIndex,
        ticket: Ticket,
        trace: TraceId,
        is_late: bool,
    },
    /// A host that the trace was sealed without is back.
    Return {
        host: HostIndex,
        trace: TraceId,
    },
    Manual(Manual),
    /// The trace's roll call has news.
    Wake(Ticket),
    Chores {
        has_new_links: bool,
    },
}

/// What waits for a part's next turn.
#[derive(Debug, Default)]
pub(crate) struct Input {
    shares: Vec<(Share, Senders)>,
    /// In all the shares.
    items: usize,
    pub replies: Vec<StoreReply>,
    pub errands: Vec<Errand>,
}

impl Input {
    pub(crate) fn add(&mut self, share: Share, senders: &Senders) {
        self.items += share.items.len();
        self.shares.push((share, Arc::clone(senders)));
    }
}

#[derive(Debug, Default)]
struct Memory {
    /// So that a late trigger reads the store before it pulls anything. A wrong answer either way costs only time.
    stored: Recent<{ millis(30_000) }>,
    /// By trace, origin and class. A refusal ends the origin's other triggers for the trace too, so those that were
    /// already on their way must not store it.
    refused: Recent<{ millis(1000) }>,
    /// By trigger. Its origin repeats the offer until the refusal arrives, which takes seconds on a congested link.
    refused_triggers: Recent<{ millis(15_000) }>,
}

/// Aligned so that no two parts write to one cache line.
#[derive(Debug)]
#[repr(align(128))]
pub(crate) struct Part {
    table: Table,
    recently: Memory,
    pub input: Input,
    pub output: Output,
    pub stats: Stats,
}

/// What every part asks before it opens a collection.
pub(crate) struct Gate<'a> {
    pub admission: Mutex<&'a mut Admission>,
    pub late_window: &'a LateWindow,
}

impl<'a> Gate<'a> {
    fn admission(&self) -> MutexGuard<'_, &'a mut Admission> {
        self.admission.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A part at work.
struct Turn<'a, 'g> {
    table: &'a mut Table,
    recently: &'a mut Memory,
    shared: Shared<'a>,
    gate: &'a Gate<'g>,
}

impl Part {
    pub(crate) fn new(number: usize) -> Self {
        let (recently, input, output, stats) = Default::default();
        Self { table: Table::new(number), recently, input, output, stats }
    }

    /// About how many things its next turn will do.
    pub(crate) fn waiting(&self) -> usize {
        let Input { items, replies, errands, .. } = &self.input;
        items + replies.len() + errands.len() + self.table.dirty()
    }

    /// Takes its input, and then if `decides` advances the collections that are due.
    pub(crate) fn take_turn(&mut self, common: &Common, gate: &Gate<'_>, decides: bool) {
        let Self { table, recently, input, output, stats } = self;
        let mut turn = Turn { table, recently, shared: Shared::new(common, stats, output), gate };
        input.items = 0;
        let mut shares = input.shares.drain(..);
        while let Some((share, senders)) = shares.next() {
            shares.as_slice().first().inspect(|(next, _)| next.fetch());
            turn.handle_share(share, &senders);
        }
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
            turn.advance_due();
        }
    }
}

impl Turn<'_, '_> {
    /// Handles the items in order, having fetched the collections of a few at a time.
    fn each_fetched<T>(
        &mut self,
        mut items: std::vec::Drain<'_, T>,
        ticket: impl Fn(&T) -> Option<Ticket>,
        fetch: impl Fn(&Collection, &T),
        mut handle: impl FnMut(&mut Self, T),
    ) {
        while items.len() > 0 {
            self.table.fetch(&items.as_slice()[..items.len().min(FETCHED_AT_ONCE)], &ticket, &fetch);
            items.by_ref().take(FETCHED_AT_ONCE).for_each(|item| handle(self, item));
        }
    }

    fn run_errand(&mut self, errand: Errand) {
        match errand {
            Errand::Hit { host, ticket, trace, is_late } => self.handle_hit(host, ticket, trace, is_late),
            Errand::Return { host, trace } => self.handle_return(host, trace),
            Errand::Manual(manual) => self.handle_manual(manual),
            Errand::Wake(ticket) => drop(self.table.touch(ticket)),
            Errand::Chores { has_new_links } => self.do_chores(has_new_links),
        }
    }
}
