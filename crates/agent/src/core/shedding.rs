//! Refusing slow triggers on the host where they fire, when their coordinator says that it would refuse them.
//!
//! Such a refusal costs no pin and no offer, so a slowdown that flags every request leaves the coordinators their time.

use backtrail_model::{Cause, Class, Rank, TraceId};

use super::Agent;
use super::links::Links;

/// Kinds that share a place share one turn.
const KINDS: usize = 256;
/// Each kind of slow trace is offered this often at least, so that the coordinator can favour a rare one.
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

impl Links {
    /// Whether half of the tier has room, by weight. The weights will then move a flooded coordinator's traces there.
    fn has_room(&self) -> bool {
        let (mut roomy, mut all) = (0, 0);
        for link in self.iter().filter(|link| link.is_live() && !link.draining) {
            all += u32::from(link.weight);
            roomy += if link.is_full || link.shed_from.is_some() { 0 } else { u32::from(link.weight) };
        }
        roomy > 0 && 2 * roomy >= all
    }
}

impl Agent {
    /// Whether to refuse a new trigger here. A trace that some coordinator has already taken up is never shed.
    pub(super) fn sheds(&mut self, trace: TraceId, hash: u64, class: Class, cause: &Cause) -> bool {
        if cause.is_baseline() && self.links.iter().any(|link| link.is_full || link.shed_from.is_some()) {
            return true;
        }
        if cause.rank(class) > Rank::Slow || self.links.iter().all(|link| link.shed_from.is_none()) {
            return false;
        }
        let owner = self.links.owner(trace, None, false, self.now.ms);
        let is_unwanted =
            owner.and_then(|link| self.links[link].shed_from).is_some_and(|from| trace.shed_rank() >= from);
        let is_taken_up = || self.pins.get(hash).is_some() || self.ending(hash).is_some() || self.was_called(hash);
        is_unwanted && !self.links.has_room() && !is_taken_up() && !self.kind_turns.take(cause.kind(), self.now.ms)
    }
}
