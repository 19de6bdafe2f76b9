//! Dating records by a wall clock that can be set back.
//!
//! A record that waited in its ring is older than its arrival shows, and only its wall-clock stamp says by how much. A
//! request that seemed too young would be cleared of another host's loss, so each step back is added to such ages.

use backtrail_model::record::{Body, Record};

use super::{Agent, Batch, Now};
use crate::pool::CLOCK_AT;

/// The wall clock's lead over the steady one when it was last seen, how far it was lately set back, and when.
const LEAD_AT: usize = CLOCK_AT;
const SET_BACK_AT: usize = CLOCK_AT + 8;
const NOTICED_AT: usize = CLOCK_AT + 16;
/// The two clocks are not read at one instant. Coordinators allow for an error of this much.
const JITTER_MS: u64 = 40;

/// The present, and what else is needed to date a record.
#[derive(Clone, Copy, Debug)]
pub struct Dating {
    pub now: Now,
    set_back_ms: u64,
    noticed_ms: u64,
}

impl Dating {
    /// The time since a record that came at `came_ms` was written, by whichever clock makes it longer.
    #[inline]
    pub fn age_of(&self, record: &Record<'_>, came_ms: u64) -> u64 {
        let age_ms = self.now.ms.saturating_sub(came_ms);
        let Body::Begin { start_unix_ns: start @ 1.., .. } = record.body else { return age_ms };
        let set_back_ms = if came_ms <= self.noticed_ms { self.set_back_ms } else { 0 };
        age_ms.max((self.now.unix_us / 1_000).saturating_add(set_back_ms).saturating_sub(start / 1_000_000))
    }
}

impl Now {
    /// How far the wall clock is ahead of the steady one.
    pub fn lead_ms(self) -> u64 {
        (self.unix_us / 1_000).saturating_sub(self.ms)
    }
}

impl Agent {
    #[inline]
    pub(super) fn dating(&self) -> Dating {
        let memory = &self.pool.memory;
        Dating { now: self.now, set_back_ms: memory.load(SET_BACK_AT), noticed_ms: memory.load(NOTICED_AT) }
    }

    /// Notices a step since the last call, even one that was made while no agent ran.
    pub(super) fn watch_clock(&mut self) {
        let (seen_ms, lead_ms) = (self.pool.memory.load(LEAD_AT), self.now.lead_ms());
        if seen_ms.abs_diff(lead_ms) <= JITTER_MS {
            return;
        }
        if seen_ms > lead_ms {
            self.note_set_back(self.recent_set_back_ms().saturating_add(seen_ms - lead_ms));
        }
        self.pool.memory.store(LEAD_AT, lead_ms);
    }

    /// A ring may be older than the pool, and then it alone knows how the clock used to stand.
    pub(super) fn watch_clock_of(&mut self, batch: &Batch<'_>) {
        self.watch_clock();
        let set_back_ms = batch.clock_lead_ms.saturating_sub(self.now.lead_ms());
        let is_pool_new = self.now.ms < self.pool.created_ms + self.settings.horizon_ms;
        let is_ring_new = |process| !self.processes().contains(&process);
        if set_back_ms > JITTER_MS && is_pool_new && batch.feed.process().is_some_and(is_ring_new) {
            self.note_set_back(self.recent_set_back_ms().max(set_back_ms));
        }
    }

    /// Steps add up for as long as the pool holds records from before them.
    fn recent_set_back_ms(&self) -> u64 {
        let Dating { set_back_ms, noticed_ms, .. } = self.dating();
        if self.pool.log.oldest_ms().is_some_and(|oldest_ms| oldest_ms > noticed_ms) { 0 } else { set_back_ms }
    }

    fn note_set_back(&mut self, set_back_ms: u64) {
        self.pool.memory.store(SET_BACK_AT, set_back_ms);
        self.pool.memory.store(NOTICED_AT, self.now.ms);
    }
}
