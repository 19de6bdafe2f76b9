//! Which rounds a later one may [refer to](backtrail_wire::repeats), in place of sending their fingerprints again.

use std::collections::VecDeque;

use backtrail_wire::link::RollCall;
use backtrail_wire::repeats::{Abridgement, Dictionary};

use crate::admission::RENEW_HOLDS_EVERY;
use crate::time::{DEADLINE, Instant, STALL};

#[derive(Debug, Default)]
pub(super) struct RecentRounds {
    dictionary: Dictionary,
    /// The number of the round after the last of `rounds`.
    next: u64,
    /// Each with the time by which its traces will have been named again, if they are to be.
    rounds: VecDeque<(Instant, Abridgement)>,
}

impl RecentRounds {
    /// Takes each round in turn, as most hosts are sent it.
    pub(super) fn add(&mut self, call: RollCall, now: Instant) {
        while let Some((_, old)) = self.rounds.pop_front_if(|(until, _)| *until < now) {
            self.dictionary.forget_through(&old);
        }
        let has_holds = call.held.iter().any(|batch| !batch.is_empty());
        let until = now + STALL + if has_holds { RENEW_HOLDS_EVERY } else { DEADLINE };
        self.next = call.round + 1;
        self.rounds.push_back((until, self.dictionary.add(call)));
    }

    pub(super) fn get(&self, number: u64) -> Option<&Abridgement> {
        let back = self.next.checked_sub(number + 1)?;
        self.rounds.iter().nth_back(back as usize).map(|(_, round)| round)
    }
}
