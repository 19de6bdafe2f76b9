//! How often the agent wakes in a storm.
//!
//! A wake-up finds every cache cold, and costs more than the few pieces that it serves. So once frames come faster
//! than [`TURN_MS`] apart for a while, the agent rests between turns and takes all its coordinators' frames together.

const TURN_MS: u64 = 40;
/// Turns that need no rest after a quiet spell, which is more than one trace's walk takes.
const BURST: u64 = 16;
/// A turn that sends this much pays for its wake-up, and its stream may be waiting for credit.
const LARGE_TURN_BYTES: u64 = 96 << 10;
/// An exporter waits for each of its requests, so there is no rest for this long after one.
const AFTER_EXPORT_MS: u64 = 1_000;

#[derive(Debug, Default)]
pub struct Pace {
    /// When the turns so far would have ended, had each taken [`TURN_MS`].
    paid_until_ms: u64,
    no_rest_until_ms: u64,
}

impl Pace {
    pub fn exported(&mut self, now_ms: u64) {
        self.no_rest_until_ms = now_ms + AFTER_EXPORT_MS;
    }

    /// How long to rest after a turn that sent this many record bytes.
    pub fn rest_ms(&mut self, now_ms: u64, sent_bytes: u64) -> u64 {
        if sent_bytes >= LARGE_TURN_BYTES || now_ms < self.no_rest_until_ms {
            self.paid_until_ms = self.paid_until_ms.min(now_ms + (BURST - 2) * TURN_MS);
            return 0;
        }
        self.paid_until_ms = (self.paid_until_ms.max(now_ms) + TURN_MS).min(now_ms + (BURST + 1) * TURN_MS);
        self.paid_until_ms.saturating_sub(now_ms + BURST * TURN_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_stream_of_small_turns_is_slowed() {
        let (mut pace, mut now_ms) = (Pace::default(), 5_000);
        let mut turn = |pace: &mut Pace, after_ms: u64, sent_bytes: u64| {
            let rest_ms = pace.rest_ms(now_ms + after_ms, sent_bytes);
            now_ms += after_ms + rest_ms;
            rest_ms
        };
        assert!((0..BURST).all(|_| turn(&mut pace, 0, 100) == 0));
        assert!((0..100).all(|_| turn(&mut pace, 0, 100) == TURN_MS));
        assert!((0..100).all(|_| turn(&mut pace, 0, 1 << 20) + turn(&mut pace, 0, 0) == 0));
        assert!((0..100).all(|_| turn(&mut pace, TURN_MS, 100) == 0));
    }
}
