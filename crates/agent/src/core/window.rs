//! Flow control for offers: how many one link may carry that its coordinator has not read.
//!
//! A link that looks silent and then live again has every waiting trace offered anew. Without a window, a coordinator
//! that fell behind was sent more the further behind it was, and never caught up. See journal/an-overload-that-ends.md.

use std::collections::BTreeSet;

use backtrail_model::Rank;
use backtrail_wire::link::OFFER_WINDOW;

/// One offer in so many goes to the pin of its rank that has waited longest. Late work counts as the oldest.
const OLDEST_TURN: u64 = 20;

/// Belongs to one connection, and ends with it.
#[derive(Debug, Default)]
pub struct Window {
    sent: u64,
    read: u64,
    /// The pins that found no room: each with its rank, when its trigger fired, and its hash. The greatest goes first.
    waiting: BTreeSet<(Rank, u64, u64)>,
}

impl Window {
    /// Errors and manual triggers have a second window, so that slow traces never keep them out.
    pub fn has_room(&self, rank: Rank) -> bool {
        self.sent - self.read < if rank >= Rank::Error { 2 * OFFER_WINDOW } else { OFFER_WINDOW }
    }

    pub fn note_sent(&mut self) {
        self.sent += 1;
    }

    pub fn note_read(&mut self, offers: u64) {
        self.read = offers.clamp(self.read, self.sent);
    }

    pub fn wait(&mut self, rank: Rank, since_ms: u64, hash: u64) {
        self.waiting.insert((rank, since_ms, hash));
    }

    /// Takes the hash of the next waiting pin, if there is room for its offer.
    pub fn next(&mut self) -> Option<u64> {
        let &newest = self.waiting.last().filter(|(rank, ..)| self.has_room(*rank))?;
        let is_oldests_turn = self.sent % OLDEST_TURN == OLDEST_TURN - 1;
        let next = if is_oldests_turn { *self.waiting.range((newest.0, 0, 0)..).next()? } else { newest };
        self.waiting.take(&next).map(|(.., hash)| hash)
    }

    /// Takes the hash of a waiting slow pin whose trigger fired before then.
    pub fn take_slow_before(&mut self, time_ms: u64) -> Option<u64> {
        let oldest = *self.waiting.range((Rank::Slow, 1, 0)..(Rank::Slow, time_ms.max(1), 0)).next()?;
        self.waiting.take(&oldest).map(|(.., hash)| hash)
    }

    /// Forgets the pins that have ended, once they outnumber the `pins` that there are.
    pub fn trim(&mut self, pins: usize, is_pinned: impl Fn(u64) -> bool) {
        if self.waiting.len() > 2 * Rank::ALL.len() * pins {
            self.waiting.retain(|&(.., hash)| is_pinned(hash));
        }
    }
}
