//! The share of slow traces that there is time for, while more come than can be collected.
//!
//! A trace that waits is held on every host, which costs much of what collecting it would. So in a lasting overload a queue
//! of slow traces takes the errors' time, and is itself stored late. The coordinator then asks for only as many as it can
//! begin at once. See journal/shedding-before-the-queue.md.

use super::walks::{RATE_OVER, Walks, follow, seconds};
use crate::time::{Instant, Micros, SILENCE, millis};

/// A flood begins once a backlog of so many traces, and of so much work, is still growing after a second.
const LEAST_BACKLOG: (f64, Micros) = (2_000.0, SILENCE.times(2));
/// Until the flood has ended, so much work is enough to begin shedding again.
const LEAST_RENEWED_BACKLOG: Micros = millis(500);
/// It ends once every slow trace has been wanted for this long, by when their seals have reached the store too.
const CALM_FOR: Micros = SILENCE.times(7);
const EXCUSED_FOR: Micros = SILENCE.times(15);
/// Walks that end at under this share of their recent rate have stalled.
const STALLED: f64 = 1.0 / 3.0;
/// How much the arrivals rise in a second, as a share of the rate: while hosts are slow to answer, and otherwise. Half of a
/// trace's cost comes an export delay after its walk, so a quick rise would overshoot.
const RISE: (f64, f64) = (0.08, 0.16);
/// How much they fall for each second's work that waits. Nothing else lowers them, so shedding ends soon after the queue.
const FALL: f64 = 4.0;
/// These traces show how many there are in all.
const LEAST_SHARE: f64 = 1.0 / 64.0;

/// What one period showed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    pub arrivals: Arrivals,
    pub backlog: u64,
    /// The backlog waits for the store, whose work no hold slows.
    pub awaits_store: bool,
}

/// Counts of all the traces that have joined the queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrivals {
    pub all: u64,
    /// New ones that an agent could have refused.
    pub slow: u64,
    /// Those that came long after their trigger, as in a failover.
    pub belated: u64,
}

impl std::iter::Sum for Arrivals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let add = |a: Self, b: Self| Self { all: a.all + b.all, slow: a.slow + b.slow, belated: a.belated + b.belated };
        parts.fold(Self::default(), add)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Flood {
    arrivals: Arrivals,
    noted_at: Instant,
    slow_per_s: f64,
    /// The traces that a failover, a stall or the store has lately held up. They are no sign of a flood.
    excused: f64,
    /// The share of slow traces that is not wanted: now, and over the time of those rates.
    shed: f64,
    mean_shed: f64,
    /// Since when traces have waited for want of time, and the most that have.
    backlog: Option<(Instant, u64)>,
    ends_at: Instant,
}

impl Flood {
    pub(crate) fn wanted_share(&self) -> f64 {
        1.0 - self.shed
    }

    pub(crate) fn is_shedding(&self) -> bool {
        self.shed > 0.0
    }

    /// Whether it could shed more.
    pub(crate) fn is_steering(&self) -> bool {
        self.is_shedding() && self.wanted_share() > LEAST_SHARE
    }

    pub(crate) fn end_period(&mut self, demand: Demand, walks: &Walks, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.noted_at, now)).max(Micros(1));
        self.measure(demand, walks, elapsed);
        if self.is_outrun(demand, walks, now) {
            self.shed = 1.0 - LEAST_SHARE;
        }
        if self.is_shedding() {
            self.ends_at = now + CALM_FOR;
            self.shed = 1.0 - self.steer(demand.backlog, walks, elapsed);
        }
    }

    fn measure(&mut self, Demand { arrivals, awaits_store, .. }: Demand, walks: &Walks, elapsed: Micros) {
        let before = std::mem::replace(&mut self.arrivals, arrivals);
        let per_s = |count: u64| count as f64 / seconds(elapsed);
        follow(&mut self.slow_per_s, per_s(arrivals.slow - before.slow), elapsed, RATE_OVER);
        follow(&mut self.excused, 0.0, elapsed, EXCUSED_FOR);
        let is_held_up = awaits_store || walks.flow() < STALLED;
        self.excused += if is_held_up { arrivals.all - before.all } else { arrivals.belated - before.belated } as f64;
        follow(&mut self.mean_shed, self.shed, elapsed, RATE_OVER);
    }

    /// A burst, a failover and a stall each leave a backlog too, but one that drains.
    fn is_outrun(&mut self, Demand { backlog, awaits_store, .. }: Demand, walks: &Walks, now: Instant) -> bool {
        let (since, most) = self.backlog.unwrap_or((now, 0));
        self.backlog = (backlog > 0 && !awaits_store).then_some((since, most.max(backlog)));
        let least_work = if now < self.ends_at { LEAST_RENEWED_BACKLOG } else { LEAST_BACKLOG.1 };
        let is_large = backlog as f64 - self.excused >= LEAST_BACKLOG.0.max(walks.best_per_s * seconds(least_work));
        self.backlog.is_some() && is_large && backlog > most && now - since >= SILENCE
    }

    /// The next share of slow traces.
    fn steer(&self, backlog: u64, walks: &Walks, elapsed: Micros) -> f64 {
        let per_s = walks.best_per_s.max(LEAST_BACKLOG.0);
        let change_per_s = if walks.are_hosts_slow() { RISE.0 } else { RISE.1 } * per_s - FALL * backlog as f64;
        let slow_in_all_per_s = self.slow_per_s.max(1.0) / (1.0 - self.mean_shed);
        (self.wanted_share() + change_per_s / slow_in_all_per_s * seconds(elapsed)).clamp(LEAST_SHARE, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::admission::PERIOD;

    /// A coordinator with time for 1,000 traces in a period. A trace costs half at its walk, and half 58 periods later.
    /// Agents hear of a share five periods late. Arrays have the errors first, and then the slow traces.
    #[derive(Default)]
    struct Rig {
        walks: Walks,
        flood: Flood,
        now: Instant,
        demand: Demand,
        waiting: [u64; 2],
        begun: u64,
        ended: u64,
        is_stalled: bool,
        /// The further periods for which each walk waits, at any load.
        idle_periods: usize,
        /// Newest first: the share, all that had begun, and the walks that ended.
        past: VecDeque<(f64, u64, u64)>,
    }

    #[derive(Debug, Default)]
    struct Seen {
        refused: u64,
        ended: u64,
        most_waiting: [u64; 2],
    }

    impl Rig {
        fn run(&mut self, periods: usize, [errors, slow]: [u64; 2]) -> Seen {
            let mut seen = Seen::default();
            for _ in 0..periods {
                let ago = |periods: usize| self.past.get(periods - 1).copied().unwrap_or((1.0, 0, 0));
                let offered = (slow as f64 * ago(5).0) as u64;
                let due = ago(5 + self.idle_periods).1.saturating_sub(self.ended);
                let ended = if self.is_stalled { 0 } else { due.min(2_000 - ago(58).2) };
                self.ended += ended;
                self.demand.arrivals.all += errors + offered;
                self.demand.arrivals.slow += offered;
                for (class, (count, bounds)) in [(errors, 2), (offered, 1)].into_iter().enumerate() {
                    let room = self.walks.most().saturating_mul(bounds).saturating_sub(self.begun - self.ended);
                    let begun = if self.demand.awaits_store { 0 } else { room.min(self.waiting[class] + count) };
                    (self.waiting[class], self.begun) = (self.waiting[class] + count - begun, self.begun + begun);
                    seen.most_waiting[class] = seen.most_waiting[class].max(self.waiting[class]);
                }
                (self.now, self.demand.backlog) = (self.now + PERIOD, self.waiting.iter().sum());
                let is_holding_back = self.demand.backlog > 0 || self.flood.is_steering();
                self.walks.end_period(self.begun, self.begun - self.ended, is_holding_back, ended < due, self.now);
                self.flood.end_period(self.demand, &self.walks, self.now);
                self.past.push_front((self.flood.wanted_share(), self.begun, ended));
                (seen.refused, seen.ended) = (seen.refused + slow - offered, seen.ended + ended);
            }
            seen
        }
    }

    /// Runs three times the capacity, and returns what is seen once the share has settled.
    fn steady_flood() -> (Rig, Seen) {
        let mut rig = Rig::default();
        rig.run(100, [80, 320]);
        rig.run(200, [600, 2_400]);
        let seen = rig.run(400, [600, 2_400]);
        (rig, seen)
    }

    #[test]
    fn three_times_the_capacity_is_served_near_the_capacity_with_under_a_second_of_queue_and_ends_with_its_load() {
        let (mut rig, seen) = steady_flood();
        assert!(seen.ended >= 360_000 && seen.most_waiting[0] < 5_000 && seen.most_waiting[1] < 10_000, "{seen:?}");
        rig.run(80, [80, 320]);
        assert_eq!(rig.run(600, [80, 320]).refused, 0);
    }

    #[test]
    #[should_panic(expected = "traces queue")]
    fn known_issue_a_steady_flood_queues_no_error_and_hardly_any_slow_trace() {
        let (_, seen) = steady_flood();
        assert!(seen.most_waiting[0] == 0 && seen.most_waiting[1] < 2_000, "traces queue: {seen:?}");
    }

    #[test]
    fn walks_that_only_wait_for_stalled_hosts_neither_queue_traces_nor_prolong_a_flood() {
        let mut rig = Rig::default();
        rig.run(200, [350, 350]);
        assert!(rig.run(100, [500, 2_500]).refused > 0);
        rig.idle_periods = 10;
        rig.run(150, [350, 350]);
        let seen = rig.run(600, [350, 350]);
        assert_eq!((seen.refused, seen.most_waiting), (0, [0, 0]));
    }

    #[test]
    fn a_storm_that_fits_is_neither_delayed_nor_refused_as_it_begins() {
        let seen = Rig::default().run(600, [450, 450]);
        assert_eq!((seen.refused, seen.most_waiting), (0, [0, 0]));
    }

    #[test]
    fn a_burst_a_failover_a_stall_and_an_outage_of_the_store_refuse_nothing() {
        const STORM: [u64; 2] = [350, 350];
        let troubles: [fn(&mut Rig) -> Seen; 4] = [
            |rig| rig.run(1, [0, 15_000]),
            |rig| {
                rig.demand.arrivals.belated += 40_000;
                rig.run(40, [850, 850])
            },
            |rig| {
                rig.is_stalled = true;
                rig.run(30, STORM)
            },
            |rig| {
                rig.demand.awaits_store = true;
                rig.run(50, STORM)
            },
        ];
        let refused = troubles.map(|trouble| {
            let mut rig = Rig::default();
            rig.run(200, STORM);
            let meanwhile = trouble(&mut rig).refused;
            (rig.is_stalled, rig.demand.awaits_store) = (false, false);
            meanwhile + rig.run(600, STORM).refused
        });
        assert_eq!(refused, [0; 4]);
    }
}
