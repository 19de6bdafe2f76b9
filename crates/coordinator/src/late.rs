//! How much work on stored traces may be in hand. It shares every queue with new traces, which have deadlines, and a
//! host that comes back brings thousands of such traces at once.

use crate::admission::Load;
use crate::fleet::Fleet;
use crate::time::{Time, millis};

const FEWEST: u64 = 200;
const MOST: u64 = 2000;
/// Past this round trip to hosts, work is queueing. It is well below that at which new traces are refused.
const QUEUEING: Time = millis(200);

/// Whether any such work may begin.
pub(crate) fn may_begin(is_shedding: bool, load: Load, fleet: &Fleet) -> bool {
    !is_shedding && load.fullness < 0.5 && fleet.roster_version != 0
}

#[derive(Debug)]
pub(crate) struct LateWindow(u64);

impl Default for LateWindow {
    fn default() -> Self {
        Self(FEWEST)
    }
}

impl LateWindow {
    pub(crate) fn room(&self, in_hand: u64) -> u64 {
        self.0.saturating_sub(in_hand)
    }

    /// Call it ten times a second. The window widens only while it is used and nothing queues.
    pub(crate) fn adjust(&mut self, in_hand: u64, round_trip: Time) {
        let may_widen = round_trip < QUEUEING && in_hand >= self.0 / 4;
        self.0 = if may_widen { self.0 + self.0 / 20 } else { self.0 - self.0 / 10 }.clamp(FEWEST, MOST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_widens_only_while_it_is_used_and_nothing_queues() {
        let mut window = LateWindow::default();
        let mut settled = |in_hand, round_trip_ms| {
            (0..100).for_each(|_| window.adjust(in_hand, millis(round_trip_ms)));
            window.room(0)
        };
        assert_eq!([settled(0, 20), settled(MOST, 20), settled(MOST, 400)], [FEWEST, MOST, FEWEST]);
    }
}
