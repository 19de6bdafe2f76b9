//! How much longer hosts get while their answers queue. It follows from the round trip alone, and from no measure of load.

use std::collections::VecDeque;

use super::{OUTLIER, PROMPT};
use crate::time::{DEADLINE, Instant, LONG_AGO, Micros, SILENCE, millis};

/// A delay *stands* once every round trip has had it for this long. Hosts that wake from a stall are late for less.
/// The second figure is for outside a storm, when round trips are few.
const STANDS_AFTER: (Micros, Micros) = (millis(350), millis(50));
/// The busiest links stay behind for a while after the round trips of the rest have recovered.
const CONGESTED_FOR: Micros = SILENCE.times(3);
/// A congested coordinator waits between so many times as long. The first keeps one wait for a dead host within the 2.5 s
/// in which other hosts' traces should be stored. The second outlasts four losses of one TCP segment, and ends before the
/// last call.
pub(super) const CONGESTED_WAITS: (i64, i64) = (2, 5);

#[derive(Clone, Debug)]
pub(crate) struct Patience {
    delays: VecDeque<(Instant, Micros)>,
    /// When a delay of half a prompt answer last stood, and one of a whole.
    stood_at: [Instant; 2],
    /// The longest that has stood since it was last not congested.
    longest: Micros,
    /// When that was.
    clear_at: Instant,
    now: Instant,
}

impl Default for Patience {
    fn default() -> Self {
        Self {
            delays: VecDeque::new(),
            stood_at: [LONG_AGO; 2],
            longest: Micros::ZERO,
            clear_at: Instant::START,
            now: Instant::START,
        }
    }
}

impl Patience {
    /// Takes how much later than usual the busy hosts answer.
    pub(crate) fn note_delay(&mut self, delay: Micros, is_storm: bool, now: Instant) {
        let stands_after = if is_storm { STANDS_AFTER.0 } else { STANDS_AFTER.1 };
        self.delays.push_back((now, delay));
        while self.delays.get(1).is_some_and(|&(at, _)| now - at >= stands_after) {
            self.delays.pop_front();
        }
        let standing = self.delays.iter().map(|&(_, delay)| delay).fold(delay, Micros::min);
        self.now = now;
        (self.longest, self.clear_at) =
            if self.is_congested() { (self.longest.max(standing), self.clear_at) } else { (standing, now) };
        for (at, least) in self.stood_at.iter_mut().zip([PROMPT / 2, PROMPT]) {
            *at = if standing > least { now } else { *at };
        }
    }

    pub(super) fn is_congested(&self) -> bool {
        self.now - self.stood_at[0] < CONGESTED_FOR
    }

    pub(super) fn is_congested_since(&self, time: Instant) -> bool {
        self.is_congested() && self.clear_at <= time
    }

    /// That lasts until the traces that began meanwhile have had their time.
    pub(super) fn is_far_behind(&self) -> bool {
        self.now - self.stood_at[1] < DEADLINE
    }

    /// How many of the usual waits a host gets.
    pub(super) fn waits(&self, usual_wait: Micros) -> i64 {
        let (least, most) = CONGESTED_WAITS;
        if self.is_congested() { (1 + OUTLIER * self.longest / usual_wait).clamp(least, most) } else { 1 }
    }
}

#[test]
fn only_a_delay_that_stands_buys_hosts_time_and_a_longer_one_more() {
    let after = |delays_ms: &[u64]| {
        let mut patience = Patience::default();
        for (period, &ms) in (0..).zip([0].iter().chain(delays_ms)) {
            patience.note_delay(millis(ms), true, Instant::START + millis(100 * period));
        }
        (patience.waits(SILENCE), patience.is_far_behind())
    };
    assert_eq!(after(&[1_500, 1_500, 1_500, 20, 900, 900, 20]), (1, false));
    assert_eq!([after(&[200; 5]), after(&[400; 5]), after(&[3_000; 5])], [(2, false), (2, true), (5, true)]);
    assert_eq!(after(&[&[3_000; 5][..], &[0; 70]].concat()), (1, false));
}
