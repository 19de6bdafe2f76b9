//! The order in which a link's pins send their pieces. See journal/an-agent-that-falls-behind.md.
//!
//! The highest rank goes first, and within it the oldest. An agent that is seconds behind would then send every piece just too
//! late for its seal, and be asked for each again. So it sends the newest first, and leaves the rest to later revisions.

use std::collections::VecDeque;

use backtrail_model::Rank;

/// A piece that has waited this long is about to miss its trace's last call.
const LAGGING_MS: u64 = 4_000;
/// One turn in so many goes to what has waited longest, so that nothing waits for ever.
const OUT_OF_TURN: u32 = 16;

#[derive(Debug, Default)]
pub struct PieceQueue {
    /// Each pin's hash, and when it joined.
    by_rank: [VecDeque<(u64, u64)>; Rank::ALL.len()],
    /// The pins that have no deadline to keep.
    unhurried: VecDeque<(u64, u64)>,
    taken: u32,
}

fn is_lagging(queue: &VecDeque<(u64, u64)>, now_ms: u64) -> bool {
    queue.front().is_some_and(|&(_, since_ms)| now_ms >= since_ms + LAGGING_MS)
}

impl PieceQueue {
    pub fn len(&self) -> usize {
        self.by_rank.iter().map(VecDeque::len).sum::<usize>() + self.unhurried.len()
    }

    /// A pin with no rank has a revision already.
    pub fn push(&mut self, rank: Option<Rank>, hash: u64, now_ms: u64) {
        rank.map_or(&mut self.unhurried, |rank| &mut self.by_rank[rank as usize]).push_back((hash, now_ms));
    }

    /// As [`Self::push`], for a pin that has just had a turn. As the newest, it would have every turn while its rank lags.
    pub fn put_back(&mut self, rank: Option<Rank>, hash: u64, now_ms: u64) {
        self.push(rank.filter(|&rank| !is_lagging(&self.by_rank[rank as usize], now_ms)), hash, now_ms);
    }

    pub fn take(&mut self, now_ms: u64) -> Option<u64> {
        self.taken = (self.taken + 1) % OUT_OF_TURN;
        let ranked = self.by_rank.iter_mut().rfind(|queue| !queue.is_empty());
        let next = match ranked {
            None => self.unhurried.pop_front(),
            Some(_) if self.taken == 0 && !self.unhurried.is_empty() => self.unhurried.pop_front(),
            Some(queue) if self.taken != 1 && is_lagging(queue, now_ms) => queue.pop_back(),
            Some(queue) => queue.pop_front(),
        };
        next.map(|(hash, _)| hash)
    }

    /// Keeps the first place of each pin that `is_wanted`, in each rank that has grown past `most`.
    pub fn trim(&mut self, most: usize, is_wanted: impl Fn(u64) -> bool) {
        for queue in self.by_rank.iter_mut().chain([&mut self.unhurried]).filter(|queue| queue.len() > most) {
            let mut seen = foldhash::HashSet::default();
            queue.retain(|&(hash, _)| is_wanted(hash) && seen.insert(hash));
        }
    }
}
