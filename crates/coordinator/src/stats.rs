//! What a coordinator counts.

use backtrail_wire::link::Shares;

use crate::admission::{Arrivals, Bottleneck};

/// Why a revision did not wait for a first export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Skip {
    Pins,
    Memory,
    MaxTraces,
    LostPin,
    Stall,
}

impl Skip {
    /// In the variants' order.
    pub(crate) const NAMES: [&str; 5] = ["pins", "memory", "max_traces", "lost_pin", "stall"];
}

/// Why a settling trace went back to its walk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reopening {
    /// A trigger raised its class or changed its headline, or an offer named a further host.
    Offer,
    /// One of its hosts sent further records.
    Piece,
    /// A host said at a roll call that it has further records.
    Hit,
    /// Its request ended too late for a whole wait.
    RanOn,
    /// It was known to lack a part.
    Partial,
    /// Its closing round was not answered in time.
    Round,
    /// One of its hosts wanted its pins back.
    Pins,
    Other,
}

impl Reopening {
    /// In the variants' order.
    pub(crate) const NAMES: [&str; 8] = ["offer", "piece", "hit", "ran_on", "partial", "round", "pins", "other"];
}

/// Cumulative counts, and present levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub offers: u64,
    pub pieces: u64,
    pub record_bytes: u64,
    /// Traces put on a roll call: for their proof, and to keep them pinned while they wait.
    pub rolled: u64,
    pub held: u64,
    /// Stock spans whose ancestors were to be looked at, and the times that every host was asked for those.
    pub suspects: u64,
    pub wide_looks: u64,
    /// Times that a trace was judged.
    pub verdicts: u64,
    /// Times that a trace was taken out of the settling queue before its seal left, by the reason.
    pub reopened: [u64; Reopening::NAMES.len()],
    /// Committed revisions.
    pub complete: u64,
    pub unverified: u64,
    pub partial: u64,
    pub later_revisions: u64,
    /// Those with the gap for a first export: they skipped the wait, or their request ran on.
    pub first_export_gaps: u64,
    /// By the reason.
    pub skipped_waits: [u64; Skip::NAMES.len()],
    /// Stored traces that it set out to judge again, and all its reads of stored traces.
    pub revisits: u64,
    pub prior_reads: u64,
    /// Stored traces that may lack late work, and that found no room among those to judge again.
    pub dropped_searches: u64,
    /// Sent to the store. One changes the gaps of many traces.
    pub rulings: u64,
    pub conflicts: u64,
    /// Traces that it has dropped, since another coordinator had them too.
    pub spares: u64,
    pub chunks: u64,
    /// Offers and traces refused here, by class. The ledger also counts what agents refuse.
    pub refused: [u64; 3],
    /// Those of the class `slow` that were only related to a flagged trace, or for a baseline.
    pub refused_related: u64,
    pub arrivals: Arrivals,
    /// Traces that have left the queue to be collected, and those of them that hosts or the store now owe something.
    pub begun: u64,
    pub walking: u64,
    pub traces: u64,
    /// Traces that wait their turn, pinned on their hosts.
    pub backlog: u64,
    /// A dead coordinator's traces that have yet to join those.
    pub inherited: u64,
    /// Seals that wait for room on their way to the store.
    pub waiting_seals: u64,
    /// Traces that are finished, and wait only for a first export.
    pub settling: u64,
    pub held_bytes: u64,
    /// The span bytes that are being pulled.
    pub in_hand_bytes: u64,
    /// The most traces that may be walking.
    pub pull_window: u64,
    /// Traces a second, or zero while nothing has lately had to wait.
    pub capacity: u64,
    pub bottleneck: Bottleneck,
    pub shares: Shares,
    pub links: u64,
    /// In the coordinator's table, linked or not.
    pub hosts: u64,
    pub is_shedding: bool,
    /// The median times that hosts have lately taken to answer, and the store to commit.
    pub round_trip_us: u64,
    pub commit_us: u64,
    pub weight: u64,
}

impl Stats {
    pub fn revisions(&self) -> u64 {
        self.complete + self.unverified + self.partial
    }

    /// Takes every figure that a part keeps from the sum of the parts'.
    pub(crate) fn sum_up<'a>(&mut self, parts: impl Iterator<Item = &'a Self> + Clone) {
        macro_rules! sum {
            ($($field:ident),*) => { $(self.$field = parts.clone().map(|part| part.$field).sum();)* };
        }
        sum!(offers, rolled, held, complete, unverified, partial, later_revisions, conflicts, chunks);
        sum!(verdicts, traces, backlog, inherited, settling, held_bytes, in_hand_bytes);
        sum!(refused_related, first_export_gaps, revisits, prior_reads, spares);
        sum!(arrivals, begun, walking);
        self.skipped_waits = std::array::from_fn(|skip| parts.clone().map(|part| part.skipped_waits[skip]).sum());
        self.reopened = std::array::from_fn(|reason| parts.clone().map(|part| part.reopened[reason]).sum());
        self.refused = std::array::from_fn(|class| parts.clone().map(|part| part.refused[class]).sum());
    }
}
