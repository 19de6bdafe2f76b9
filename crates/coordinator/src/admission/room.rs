//! How many traces may wait.
//!
//! A waiting trace costs its hosts and its coordinator a little in every second, and the limit on work in hand cannot
//! shorten the delay that this causes. An unbounded queue therefore lowers the rate at which it drains, until it no longer
//! does. So the queue holds only what can be stored soon. See journal/an-overload-that-ends.md.

use crate::time::{DELIVERY, Instant, LONG_AGO, SILENCE};

/// A queue of this many costs little on any tier.
const LEAST_TRACES: usize = 20_000;
/// The weight of the newest period in the mean rate, which so follows about the last three seconds. Traces that waited for
/// a first export together are stored together, at several times the rate that can be kept up.
const GAIN: f64 = 1.0 / 30.0;

/// The traces that may wait in the whole coordinator.
#[derive(Debug)]
pub(crate) struct Room {
    traces: usize,
    stored_per_s: f64,
    committed_at: Instant,
    /// When a host last said that it has little room for more pins.
    crowded_at: Instant,
}

/// What one period showed of the queue.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Drain {
    pub backlog: usize,
    pub stored_per_s: u32,
    pub has_committed: bool,
    pub are_hosts_delayed: bool,
}

impl Default for Room {
    fn default() -> Self {
        Self { traces: LEAST_TRACES, stored_per_s: 0.0, committed_at: LONG_AGO, crowded_at: LONG_AGO }
    }
}

impl Room {
    pub(crate) fn traces(&self) -> usize {
        self.traces
    }

    pub(crate) fn note_crowded_host(&mut self, now: Instant) {
        self.crowded_at = now;
    }

    /// The queue may hold what is stored in [`DELIVERY`]. It grows past that only while the store is out and the hosts
    /// show no strain. Afterwards the room shrinks as the queue does, so a queue that drains refuses nothing.
    pub(crate) fn end_period(&mut self, drain: Drain, now: Instant) {
        if drain.has_committed {
            self.committed_at = now;
        }
        let is_store_out = now - self.committed_at > SILENCE && !drain.are_hosts_delayed;
        let ample = drain.backlog + drain.backlog / 4;
        let for_backlog = if is_store_out { ample } else { ample.min(self.traces) };
        // An outage says nothing of the rate at which the queue will drain.
        if !is_store_out {
            self.stored_per_s += GAIN * (f64::from(drain.stored_per_s) - self.stored_per_s);
        }
        let stored_in_time = self.stored_per_s.round() as usize * (DELIVERY.0 / 1_000_000) as usize;
        // A host that is short of pins ends the wait of all its traces, which must then each be collected twice.
        let for_pins = if now - self.crowded_at < SILENCE / 2 && !is_store_out { drain.backlog } else { usize::MAX };
        self.traces = stored_in_time.max(for_backlog).min(for_pins).max(LEAST_TRACES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::PERIOD;

    /// A queue that is refused from nine tenths of its room.
    #[derive(Default)]
    struct Rig {
        room: Room,
        backlog: usize,
        now: Instant,
        /// A longer queue crowds some host's pins.
        crowds_from: Option<usize>,
    }

    impl Rig {
        /// Returns how many were refused.
        fn run(&mut self, seconds: usize, offered_per_s: usize, stored_per_s: usize, are_hosts_delayed: bool) -> usize {
            let mut refused = 0;
            for _ in 0..10 * seconds {
                let admitted = (offered_per_s / 10).min((self.room.traces() / 10 * 9).saturating_sub(self.backlog));
                refused += offered_per_s / 10 - admitted;
                self.backlog = (self.backlog + admitted).saturating_sub(stored_per_s / 10);
                self.now += PERIOD;
                let (backlog, has_committed) = (self.backlog, stored_per_s > 0);
                let drain = Drain { backlog, stored_per_s: stored_per_s as u32, has_committed, are_hosts_delayed };
                if self.crowds_from.is_some_and(|most| backlog > most) {
                    self.room.note_crowded_host(self.now);
                }
                self.room.end_period(drain, self.now);
            }
            refused
        }
    }

    #[test]
    fn the_queue_of_any_overload_can_be_stored_in_ten_seconds() {
        let mut rig = Rig::default();
        assert!(rig.run(600, 30_000, 10_000, true) > 0);
        assert!((80_000..=100_000).contains(&rig.backlog), "{}", rig.backlog);
    }

    #[test]
    fn the_queue_stops_growing_before_a_host_is_short_of_pins() {
        let mut rig = Rig { crowds_from: Some(40_000), ..Rig::default() };
        rig.run(60, 30_000, 10_000, false);
        assert!((35_000..=43_000).contains(&rig.backlog), "{}", rig.backlog);
    }

    #[test]
    fn an_outage_of_the_store_and_the_drain_after_it_refuse_nothing() {
        let mut rig = Rig::default();
        assert_eq!(rig.run(40, 5_000, 0, false), 0);
        assert_eq!(rig.run(250, 5_000, 6_000, true), 0);
        assert_eq!((rig.backlog, rig.room.traces()), (0, 60_000));
    }

    #[test]
    fn a_short_outage_refuses_nothing_though_the_store_comes_back_shard_by_shard() {
        let mut rig = Rig::default();
        assert_eq!(rig.run(20, 10_000, 10_000, false), 0);
        assert_eq!(rig.run(4, 10_000, 0, false), 0);
        assert_eq!(rig.run(2, 10_000, 5_000, false), 0);
        assert_eq!(rig.run(30, 10_000, 12_000, true), 0);
        assert_eq!(rig.backlog, 0);
    }

    #[test]
    fn a_queue_that_strains_the_hosts_stops_growing_though_nothing_is_stored() {
        let mut rig = Rig::default();
        rig.run(60, 5_000, 0, true);
        assert!(rig.backlog <= LEAST_TRACES);
    }
}
