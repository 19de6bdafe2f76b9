//! Bounds the memory of the facts of wide requests, which stay in the coordinator until their seal while their spans leave.
//!
//! Every trace that has grants and many facts reserves what its whole facts will take. Grants go only to the first such traces
//! whose reservations fit into `--memory`, and always to the very first. The others stay pinned on their hosts.

use std::cmp::Reverse;

use backtrail_model::{Rank, Ticket};

use crate::time::Instant;

/// What one fact takes at its trace's peak, with its share of the digest, the proof and the skeleton.
const FACT_BYTES: u64 = 400;
/// A trace whose facts will take less needs no reservation.
const LEAST_BYTES: u64 = 1 << 20;

/// The least goes first. A trace that has been pulled whole can no longer be held back, so it comes before all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Precedence {
    pub has_more: bool,
    pub rank: Reverse<Rank>,
    /// When the coordinator first saw the reservation, or `NEVER` until then. So no part can put its own ahead of one that has grants.
    pub since: Instant,
    pub ticket: Ticket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reservation {
    pub precedence: Precedence,
    bytes: u64,
}

impl Reservation {
    pub(crate) fn for_facts(facts: u64, precedence: Precedence) -> Option<Self> {
        Some(Self { precedence, bytes: facts.saturating_mul(FACT_BYTES) }).filter(|it| it.bytes >= LEAST_BYTES)
    }
}

/// The last of all the parts' reservations that may have grants.
pub(crate) fn last_that_fits(mut all: Vec<Reservation>, memory: u64) -> Option<Precedence> {
    all.sort_unstable();
    let mut total: u64 = 0;
    let fitting = all.iter().take_while(|it| {
        total = total.saturating_add(it.bytes);
        total <= memory
    });
    fitting.last().or(all.first()).map(|it| it.precedence)
}
