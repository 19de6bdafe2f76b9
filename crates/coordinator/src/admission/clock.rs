//! Admission's clock stands still while the process is stalled, since a stall says nothing of the rate after it.
//!
//! A coordinator that is short of CPU has long gaps too, but one after another. So a gap is a *stall* only if all was prompt
//! before it, or if it is far longer than the gaps before it.

use super::mean::{follow, seconds};
use crate::time::{DELIVERY, Instant, Micros, SILENCE, millis};

/// A shorter gap between two calls is no stall, and a stall counts for the usual gap.
const SHORTEST_STALL: Micros = millis(250);
const USUAL_GAP: Micros = millis(50);
/// In a process that was behind already, a stall is this long, and so many times as long as any gap of the last period.
const STALL_WHILE_BEHIND: (Micros, i64) = (millis(700), 3);

#[derive(Debug, Default)]
pub(crate) struct RunningClock {
    stalled_for: Micros,
    /// The same, fading as the traces of that time are stored.
    lately_stalled_s: f64,
    reviewed_at: Instant,
    was_prompt: bool,
    /// In this period and in the last.
    longest_gaps: [Micros; 2],
}

impl RunningClock {
    /// Takes the time since the last call. Returns whether that was a stall.
    pub(crate) fn note_gap(&mut self, gap: Micros) -> bool {
        let [lately, before] = self.longest_gaps;
        let stands_out = gap >= STALL_WHILE_BEHIND.0.max(STALL_WHILE_BEHIND.1 * lately.max(before));
        let is_stall = gap >= SHORTEST_STALL && (std::mem::take(&mut self.was_prompt) || stands_out);
        self.longest_gaps[0] = lately.max(gap);
        let lost = if is_stall { gap - USUAL_GAP } else { Micros::ZERO };
        (self.stalled_for, self.lately_stalled_s) = (self.stalled_for + lost, self.lately_stalled_s + seconds(lost));
        is_stall
    }

    /// Whether stalls may account for a backlog. One hiccup does not.
    pub(crate) fn has_lately_stalled(&self) -> bool {
        self.lately_stalled_s >= seconds(SILENCE)
    }

    pub(crate) fn running(&self, now: Instant) -> Instant {
        now - self.stalled_for
    }

    /// The time on the process's clock of a running time since the last stall. An earlier one comes out too late.
    pub(crate) fn real(&self, running: Instant) -> Instant {
        running + self.stalled_for
    }

    /// Returns the running time since the last review.
    pub(crate) fn begin_review(&mut self, now: Instant) -> Micros {
        let now = self.running(now);
        let elapsed = (now - std::mem::replace(&mut self.reviewed_at, now)).max(Micros(1));
        follow(&mut self.lately_stalled_s, 0.0, elapsed, DELIVERY);
        elapsed
    }

    pub(crate) fn end_review(&mut self, are_hosts_late: bool) {
        self.longest_gaps = [Micros::ZERO, self.longest_gaps[0]];
        self.was_prompt = self.longest_gaps[1] < SHORTEST_STALL && !are_hosts_late;
    }
}

#[test]
fn a_coordinator_that_is_behind_still_tells_a_stall_from_its_own_long_turns() {
    let stalls = |are_hosts_late, gaps_ms: &[u64]| {
        let mut clock = RunningClock::default();
        let is_stall = |&ms: &u64| (clock.note_gap(millis(ms)), clock.end_review(are_hosts_late)).0;
        Vec::from_iter(gaps_ms.iter().copied().filter(is_stall))
    };
    assert_eq!(stalls(false, &[50, 300, 400, 50, 500]), [300, 500]);
    assert_eq!(stalls(true, &[100, 200, 1_800, 100, 200, 1_700]), [1_800, 1_700]);
    assert_eq!(stalls(true, &[200, 400, 100, 600, 900, 1_400, 3_000]), [0; 0]);
}

#[test]
fn stalls_count_from_a_second_in_all_and_are_forgotten() {
    let (mut clock, mut now) = (RunningClock::default(), Instant::START);
    let mut after = |gaps_ms: &[u64]| {
        for gap in gaps_ms.iter().copied().map(millis) {
            now += gap;
            clock.note_gap(gap);
            clock.begin_review(now);
            clock.end_review(false);
        }
        clock.has_lately_stalled()
    };
    assert_eq!([after(&[100, 600]), after(&[100, 900]), after(&[100; 50])], [false, true, false]);
}
