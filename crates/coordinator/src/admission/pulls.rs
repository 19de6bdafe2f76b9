//! The window on the traces that are being pulled.
//!
//! A narrow link, a starved coordinator and starved hosts all make hosts answer late. Only then does the window close, to the
//! traces whose walks end in a second or two. Beside prompt hosts, a long walk only waits for one that has stalled.

use super::mean::{Rate, seconds};
use crate::time::{Instant, Micros, NEVER, SILENCE, millis};

/// Hosts are *late* while their round trips are this much longer than usual.
const LATE_BY: Micros = millis(125);
/// With a queue this long, a hold that leaves now barely pins its trace in the promised time.
const JAMMED_AT: Micros = millis(400);
/// A review that is this late shows that the coordinator lacks CPU, before any round trip can.
const LATE_REVIEW: Micros = millis(100);
/// One late period alone is a hiccup, which a loaded coordinator has every few seconds.
const LATE_PERIODS: u32 = 2;
/// A walk may take at least this many of the usual round trips.
const ROUND_TRIPS: i64 = 6;
/// How long a walk may take, and the least window, while even the quickest hosts are late. No machine that is worth running takes
/// long over so many traces.
const IF_ALL_ARE_LATE: (Micros, f64) = (SILENCE, 10.0);
/// The same while only some are, which may be no quicker with less work. So many walks are no burden to any fleet.
const IF_SOME_ARE_LATE: (Micros, f64) = (SILENCE.times(2), 2_000.0);
/// Round trips that stay as long, once only this share of the traces is being pulled, are not this coordinator's to shorten.
const PROBED_AT: f64 = 0.6;
const AS_LONG: f64 = 0.9;
/// The window at most doubles or halves in the time of a walk.
const DOUBLES_IN: Micros = millis(400);
const LATELY: Micros = millis(3_000);
const MOST: f64 = 1e7;

#[derive(Debug)]
pub(crate) struct Pulls {
    window: f64,
    pulled: Rate,
    round_trip: Micros,
    /// The part of a round trip that is not queueing.
    usual_round_trip: Option<Micros>,
    /// The rest of it, or how late the last review was if that is more.
    delay: Micros,
    late_periods: u32,
    /// How long ago the busy hosts' answers last queued, and the quickest hosts' too.
    unqueued_for: [Micros; 2],
    /// While the window is full: how many traces were walking, and the round trip then.
    probe: Option<(f64, Micros)>,
}

impl Default for Pulls {
    fn default() -> Self {
        let (pulled, round_trip, usual_round_trip, late_periods, probe) = Default::default();
        Self {
            window: MOST,
            pulled,
            round_trip,
            usual_round_trip,
            delay: Micros::ZERO,
            late_periods,
            unqueued_for: [NEVER - Instant::START; 2],
            probe,
        }
    }
}

impl Pulls {
    pub(crate) fn window(&self) -> u64 {
        self.window as u64
    }

    pub(crate) fn round_trip(&self) -> Micros {
        self.round_trip
    }

    pub(crate) fn delay(&self) -> Micros {
        self.delay
    }

    /// For a request that touches a dozen hosts, with its roll call.
    pub(crate) fn walk_time(&self) -> Micros {
        ROUND_TRIPS * self.round_trip
    }

    pub(crate) fn per_s(&self) -> f64 {
        self.pulled.per_s
    }

    pub(crate) fn are_hosts_late(&self) -> bool {
        self.late_periods >= LATE_PERIODS
    }

    /// Whether the busy hosts are far behind, and the quickest late too, so that the queue is here.
    pub(crate) fn is_jammed(&self) -> bool {
        self.are_hosts_late() && self.delay > JAMMED_AT && self.unqueued_for[1] == Micros::ZERO
    }

    /// Whether this coordinator's own link or CPU may lately have had a queue.
    pub(crate) fn is_queue_here(&self) -> bool {
        self.unqueued_for[0] < LATELY
    }

    /// The same within the time of a walk.
    pub(crate) fn is_queue_here_now(&self) -> bool {
        self.unqueued_for[0] < DOUBLES_IN
    }

    /// Whether they are so late that a seal which kept to its deadline would give up on them.
    pub(crate) fn are_hosts_very_late(&self) -> bool {
        self.are_hosts_late() && self.round_trip > self.usual_round_trip.unwrap_or_default() + 2 * LATE_BY
    }

    /// Takes all the traces that have `begun`, and those of them that are still `walking`. The round trips are those of the
    /// busy hosts, and of the `quickest` quarter.
    pub(crate) fn end_period(
        &mut self,
        (round_trip, quickest): (Option<Micros>, Micros),
        [begun, walking]: [u64; 2],
        elapsed: Micros,
    ) {
        self.pulled.note(begun.saturating_sub(walking), elapsed);
        let queueing = round_trip.map_or(Micros::ZERO, |sample| self.note_round_trip(sample, walking as f64));
        self.delay = queueing.max(elapsed - super::PERIOD);
        let is_late = queueing > LATE_BY || elapsed > super::PERIOD + LATE_REVIEW;
        self.late_periods = if is_late { self.late_periods.saturating_add(1) } else { 0 };
        let usual = self.usual_round_trip.unwrap_or_default();
        let are_all_late = quickest > usual + LATE_BY / 2 || elapsed > super::PERIOD + LATE_REVIEW;
        for (since, is_queued) in
            self.unqueued_for.iter_mut().zip([queueing > LATE_BY / 2, quickest > usual + LATE_BY / 4])
        {
            *since = if is_queued { Micros::ZERO } else { *since + elapsed };
        }
        let (walk, least_window) = if are_all_late { IF_ALL_ARE_LATE } else { IF_SOME_ARE_LATE };
        // A window that long round trips have needed may stay, and not grow.
        let needed = (self.pulled.per_s * seconds(ROUND_TRIPS * usual)).min(self.window).max(least_window);
        let step = (seconds(elapsed.min(super::PERIOD)) / seconds(DOUBLES_IN)).exp2();
        let least = self.window.min(walking as f64) / step;
        let most =
            if self.are_hosts_late() { (self.pulled.per_s * seconds(walk)).max(least).max(needed) } else { MOST };
        self.window = (self.window * step).min(most);
    }

    /// Returns its queueing.
    fn note_round_trip(&mut self, sample: Micros, walking: f64) -> Micros {
        // Errors may fill the window twice.
        let is_full = self.are_hosts_late()
            && self.unqueued_for[1] >= LATELY
            && (self.window / 2.0..=3.0 * self.window).contains(&walking);
        let ended =
            self.probe.take_if(|&mut (before, _)| !is_full || walking <= PROBED_AT * before || walking > before);
        let is_unchanged = ended.is_some_and(|(before, took)| {
            is_full && walking <= PROBED_AT * before && seconds(sample) >= AS_LONG * seconds(took)
        });
        self.probe = self.probe.or(is_full.then_some((walking, sample)));
        let is_unloaded = self.window.max(walking / 2.0) <= IF_ALL_ARE_LATE.1;
        let usual = self.usual_round_trip.filter(|_| !is_unchanged && !is_unloaded).map_or(sample, |it| it.min(sample));
        (self.round_trip, self.usual_round_trip) = (sample, Some(usual));
        sample - usual
    }
}
