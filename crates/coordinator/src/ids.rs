//! How a coordinator numbers its links, hosts and traces.

use backtrail_model::{Ticket, TraceId};

/// One connection from an agent. The caller numbers them, and never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// A host's place in the fleet's table.
pub(crate) type HostIndex = u32;

/// The traces are split into at most this many parts, which can take their turns side by side.
pub(crate) const MOST_PARTS: usize = 16;

pub(crate) fn part_of_ticket(ticket: Ticket) -> usize {
    ticket.0 as usize % MOST_PARTS
}

pub(crate) fn part_of_trace(trace: TraceId, parts: usize) -> usize {
    (trace.spread(0) >> 32) as usize % parts
}
