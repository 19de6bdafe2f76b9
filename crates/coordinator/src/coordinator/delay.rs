//! How long a trace that came now would take to be stored. The store weighs the coordinators by it.

use crate::admission::walk_time;
use crate::stats::Stats;
use crate::time::{DELIVERY, Instant, Micros, SILENCE, millis};

/// The rate is averaged over about this long: a few rounds, since traces are sealed a round at a time.
const AVERAGED_OVER: f64 = millis(500).0 as f64;
/// Waiting slow traces count for at most this. In an overload every queue is full of them, and their length says nothing of
/// which coordinator is slow: weights that followed it swung all the time.
const LONGEST_SLOW_WAIT: Micros = SILENCE.times(2);
/// A walk and a commit that take no longer than this are lost in the wait for a first export. So they count as equal when
/// coordinators are weighed, unless there is no such wait.
const HARMLESS: Micros = SILENCE;

#[derive(Debug, Default)]
pub(super) struct Delay {
    round_trip: Sample,
    commit: Micros,
    /// Seals made: in all, and lately in each microsecond. Commits would show the rate of an export delay ago.
    ended: u64,
    rate: f64,
    backlog: u64,
    urgent_backlog: u64,
    /// Agents refuse the slow traces that would otherwise wait.
    pub is_shedding: bool,
    noted_at: Instant,
}

/// A measurement and its time. An old one counts as zero, or a coordinator that owns nothing would stay slow for ever.
#[derive(Clone, Copy, Debug, Default)]
struct Sample(Micros, Instant);

impl Sample {
    fn note(&mut self, delay: Option<Micros>, now: Instant) {
        match delay {
            Some(delay) => *self = Self(delay, now),
            None if now - self.1 > SILENCE => self.0 = Micros::ZERO,
            None => {}
        }
    }
}

impl Delay {
    pub(super) fn note(
        &mut self,
        round_trip: Option<Micros>,
        commit: Micros,
        stats: &Stats,
        committing: u64,
        now: Instant,
    ) {
        self.round_trip.note(round_trip, now);
        self.commit = commit;
        let ended = self.ended.max(stats.revisions() + committing + stats.settling);
        let elapsed = (now - self.noted_at).0.max(1) as f64;
        let kept = (-elapsed / AVERAGED_OVER).exp();
        self.rate = self.rate * kept + (1.0 - kept) * ended.saturating_sub(self.ended) as f64 / elapsed;
        (self.ended, self.backlog, self.noted_at) = (ended, stats.backlog, now);
        self.urgent_backlog = stats.urgent_backlog;
    }

    pub(super) fn traces_per_s(&self) -> u32 {
        (self.rate * 1e6) as u32
    }

    pub(super) fn expected(&self) -> Micros {
        walk_time(self.round_trip.0) + self.commit + self.wait()
    }

    pub(super) fn for_weighing(&self, export_delay: Micros) -> Micros {
        self.expected().max(HARMLESS.min(export_delay) + self.wait())
    }

    fn wait(&self) -> Micros {
        let wait_behind =
            |traces: u64| Micros((traces as f64 / self.rate.max(f64::MIN_POSITIVE)).min(DELIVERY.0 as f64) as i64);
        let backlog = if self.is_shedding { u64::MAX } else { self.backlog };
        wait_behind(backlog).min(LONGEST_SLOW_WAIT + wait_behind(self.urgent_backlog))
    }
}

#[test]
fn the_delay_counts_the_backlog_and_passes_once_there_is_no_work() {
    let (mut delay, mut stats) = (Delay::default(), Stats { backlog: 2_000, ..Stats::default() });
    for period in 1..=50 {
        stats.complete += 100;
        delay.note(Some(millis(100)), millis(300), &stats, 0, Instant(period * 100_000));
    }
    assert!((2_500_000..2_800_000).contains(&delay.expected().0), "{:?}", delay.expected());
    delay.note(None, Micros::ZERO, &Stats { backlog: 0, ..stats }, 0, Instant(7_000_000));
    assert_eq!(delay.expected(), Micros::ZERO);
}

#[test]
fn a_short_delay_is_weighed_only_where_no_wait_for_a_first_export_hides_it() {
    let mut delay = Delay::default();
    delay.note(Some(millis(50)), millis(100), &Stats::default(), 0, Instant::START);
    assert_eq!([0, 6_000].map(|ms| delay.for_weighing(millis(ms))), [millis(300), HARMLESS]);
}
