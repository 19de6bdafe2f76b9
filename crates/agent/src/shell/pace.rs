//! How often the agent wakes in a storm.
//!
//! A wake-up finds every cache cold, and costs more than the few pieces that it serves. So once frames come faster
//! than [`TURN_MS`] apart for a while, the agent rests between turns and takes all its coordinators' frames together.
//! It rests longer while its host is short of CPU, which it sees from being woken late.

use std::time::Duration;

/// A multiple of every shorter beat. After a rest that ends between two beats, the agent wakes twice more for the next.
pub const TURN_MS: u64 = 50;
/// Two of the longest waits between drains. Four such rounds of a walk still end before it becomes a roll call.
const STARVED_TURN_MS: u64 = 100;
/// On average. A host with a core to spare wakes a thread within a tenth of this.
const STARVED_LATENESS: Duration = Duration::from_millis(1);
/// Turns that need no rest after a quiet spell, which is more than one trace's walk takes.
const BURST: u64 = 16;
/// An exporter waits for each of its requests, so the thread does not sleep for this long after one.
const AFTER_EXPORT_MS: u64 = 1_000;

/// A trigger and a hold each wait for up to two turns. With a core of its own, an agent's longest take about half of this.
const LONG_TURN_MS: u64 = 50;
const MOST_HALVINGS: u32 = 4;

/// [`Agent::slice_halvings`](crate::Agent::slice_halvings) after a turn that took so long, apart from its drain.
pub fn next_halvings(halvings: u32, took_ms: u64) -> u32 {
    match took_ms {
        LONG_TURN_MS.. => MOST_HALVINGS.min(halvings + 1),
        _ => halvings.saturating_sub((took_ms < LONG_TURN_MS / 2).into()),
    }
}

#[derive(Debug, Default)]
pub struct Pace {
    /// When the turns so far would have ended, had each taken [`TURN_MS`].
    paid_until_ms: u64,
    no_sleep_until_ms: u64,
    lateness: Duration,
}

impl Pace {
    pub fn exported(&mut self, now_ms: u64) {
        self.no_sleep_until_ms = now_ms + AFTER_EXPORT_MS;
    }

    /// Whether a rest may stop the whole thread, and not only its turns.
    pub fn may_sleep(&self, now_ms: u64) -> bool {
        now_ms >= self.no_sleep_until_ms
    }

    pub fn woke(&mut self, late_by: Duration) {
        // One long stall is not a shortage.
        self.lateness = (self.lateness * 15 + late_by.min(8 * STARVED_LATENESS)) / 16;
    }

    /// How long to rest after a turn.
    pub fn rest_ms(&mut self, now_ms: u64) -> u64 {
        self.paid_until_ms = (self.paid_until_ms.max(now_ms) + TURN_MS).min(now_ms + (BURST + 1) * TURN_MS);
        let rest_ms = self.paid_until_ms.saturating_sub(now_ms + BURST * TURN_MS);
        if rest_ms == 0 || self.lateness < STARVED_LATENESS {
            return rest_ms;
        }
        self.paid_until_ms += STARVED_TURN_MS - rest_ms;
        STARVED_TURN_MS
    }
}

/// From now on this thread's wake-ups do not interrupt a request, and wait for the end of its time slice instead.
/// The thread keeps its full share of a busy host, so a storm cannot starve it. See journal/latency-overhead.md.
#[allow(unsafe_code)]
pub fn stop_preempting() -> std::io::Result<()> {
    // SAFETY: all zeros is a valid `sched_param`, and the call only reads it.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_stream_of_small_turns_is_slowed() {
        let (mut pace, mut now_ms) = (Pace::default(), 5_000);
        let mut turn = |pace: &mut Pace, after_ms: u64| {
            let rest_ms = pace.rest_ms(now_ms + after_ms);
            now_ms += after_ms + rest_ms;
            rest_ms
        };
        assert!((0..BURST).all(|_| turn(&mut pace, 0) == 0));
        assert!((0..100).all(|_| turn(&mut pace, 0) == TURN_MS));
        pace.woke(Duration::from_secs(1));
        assert_eq!(turn(&mut pace, 0), TURN_MS);
        (0..16).for_each(|_| pace.woke(3 * STARVED_LATENESS));
        assert!((0..100).all(|_| turn(&mut pace, 0) == STARVED_TURN_MS));
        (0..32).for_each(|_| pace.woke(Duration::ZERO));
        assert_eq!(turn(&mut pace, 0), TURN_MS);
        turn(&mut pace, BURST * TURN_MS);
        assert!((0..100).all(|_| turn(&mut pace, TURN_MS) == 0));
    }
}
