//! Refusing triggers on the host where they fire, when no coordinator has time for them.
//!
//! Such a refusal costs no pin and no offer, so a slowdown that flags every request leaves the coordinators their time.

use backtrail_model::{Cause, Class, Rank, TraceId};

use super::Agent;

/// Kinds that share a place share one turn.
const KINDS: usize = 256;
/// Each kind of trace is offered this often at least, so that the coordinator can favour a rare one.
const KIND_TURN_MS: u64 = 10_000;

/// When each kind's next turn comes.
#[derive(Debug)]
pub struct KindTurns(Box<[u64; KINDS]>);

impl Default for KindTurns {
    fn default() -> Self {
        Self(Box::new([0; KINDS]))
    }
}

impl KindTurns {
    fn take(&mut self, kind: u32, now_ms: u64) -> bool {
        let due_ms = &mut self.0[kind as usize % KINDS];
        let is_due = now_ms >= *due_ms;
        if is_due {
            *due_ms = now_ms + KIND_TURN_MS;
        }
        is_due
    }
}

impl Agent {
    /// Whether to refuse a new trigger here. A trace that some coordinator has already taken up is never shed.
    pub(super) fn sheds(&mut self, trace: TraceId, hash: u64, class: Class, cause: &Cause) -> bool {
        if self.links.iter().all(|link| link.shares.has_room()) {
            return false;
        }
        let (rank, owner) = (cause.rank(class), self.links.owner_at(cause.rank(class), trace, None, self.now.ms));
        let Some(shares) = owner.map(|link| self.links[link].shares) else { return cause.is_baseline() };
        let is_taken_up = || self.pins.get(hash).is_some() || self.ending(hash).is_some() || self.was_called(hash);
        // No slow trace has a turn while errors are refused.
        let has_turns = shares.highest_shed() <= Some(rank.max(Rank::Slow));
        let is_taken = shares.of(rank).has(trace) || is_taken_up();
        cause.is_baseline() || !(is_taken || has_turns && self.kind_turns.take(cause.kind(), self.now.ms))
    }
}
