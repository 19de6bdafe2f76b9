//! When the traces of a dead coordinator join their heir's queue. See journal/a-failover-at-full-size.md.
//!
//! They come seconds' worth at once, and a fresh trace that waited behind them would need a hold. They are pinned on every host
//! already, and none can be sealed until its wait for a first export is over. So each joins the queue only then, or sooner if the
//! heir has time to spare, since only its hosts have its spans.

use super::Turn;
use crate::time::{DELIVERY, LAST_CALL, Micros, NEVER, SILENCE};

/// An error joins sooner by the time over a second that it will take, up to this. More would make a burst of them on a full link.
const ERRORS_AHEAD: Micros = Micros(1_500_000);
/// Time to spare can be saved up for this long, which is more than lies between two turns.
const SAVED_FOR: Micros = Micros(50_000);

impl Turn<'_> {
    pub(super) fn queue_inherited_that_are_due(&mut self) {
        let due_before = self.shared.now - (Micros::from(self.shared.settings.export_delay) * 9 / 10).min(LAST_CALL);
        let ahead = (DELIVERY - 2 * SILENCE - self.quota.longest_in_time).clamp(Micros::ZERO, ERRORS_AHEAD);
        self.backlog.queue_inherited_before(due_before, due_before + ahead);
    }

    /// Call it before each admission, since only a queued trace can give its place to an error.
    pub(super) fn queue_inherited_if_nearly_full(&mut self) {
        if self.backlog.len() > self.most_held() / 4 * 3
            || self.table.len() + self.backlog.len() > self.most_traces() / 4 * 3
        {
            self.backlog.queue_inherited_before(NEVER, NEVER);
        }
    }

    /// Call it while no other trace waits. Returns whether one has joined.
    pub(super) fn queue_inherited_early(&mut self) -> bool {
        let (now, spare_from) = (self.shared.now, &mut self.budget.spare_from);
        let Some(interval) = self.quota.spare_interval.filter(|_| *spare_from <= now) else { return false };
        let has_joined = self.backlog.queue_next_inherited();
        if has_joined {
            *spare_from = (*spare_from).max(now - SAVED_FOR) + interval;
        }
        has_joined
    }
}
