//! How much longer to wait for an answer while every coordinator is overloaded and answers late.
//!
//! A coordinator that is taken for silent has its traces offered to the others, and is then hung up on, so that all are offered
//! and pulled again. In a starved tier that work caused the next silence, for ever. See journal/bugs/a-starved-tier-never-caught-up.md.

use super::links::{Link, Links, SILENT_AFTER_MS};

/// One late answer is only a pause.
const LATE_ANSWERS: u8 = 2;
/// A coordinator whose answers are this late may have had no time to say that it is full.
const VERY_LATE_MS: u64 = 15_000;
/// Late answers are forgotten once there has been none for this long, and for so many times the longest of them.
const REMEMBERED: (u64, u64) = (10_000, 8);
const LONGEST_MS: u64 = 300_000;

/// One coordinator's recent late answers. It outlasts a connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness {
    owed_since_ms: Option<u64>,
    answers: u8,
    very_late_answers: u8,
    longest_ms: u64,
    until_ms: u64,
    /// It has been full meanwhile, so the cause is not this host's network.
    was_full: bool,
}

impl Lateness {
    pub fn note_ping(&mut self, now_ms: u64) {
        self.owed_since_ms.get_or_insert(now_ms);
    }

    pub fn note_answer(&mut self, is_full: bool, now_ms: u64) {
        let since_ms = self.owed_since_ms.take().unwrap_or(now_ms);
        if since_ms >= self.until_ms {
            *self = Self::default();
        }
        self.was_full |= is_full;
        if now_ms - since_ms >= SILENT_AFTER_MS {
            self.answers = self.answers.saturating_add(1);
            self.very_late_answers = self.very_late_answers.saturating_add(u8::from(now_ms - since_ms >= VERY_LATE_MS));
            self.longest_ms = self.longest_ms.max(now_ms - since_ms).min(LONGEST_MS);
            self.until_ms = now_ms + REMEMBERED.0 + REMEMBERED.1 * self.longest_ms;
        }
    }

    fn patience_ms(&self) -> u64 {
        let answers = if self.was_full { self.answers } else { self.very_late_answers };
        if answers >= LATE_ANSWERS { 2 * self.longest_ms } else { 0 }
    }
}

impl Links {
    /// Zero while any coordinator answers promptly or is at ease, since that one can take the others' traces.
    pub(super) fn patience_ms(&self) -> u64 {
        let of = |link: &Link| if link.shares.is_at_ease { 0 } else { link.lateness.patience_ms() };
        self.iter().filter(|link| link.up).map(of).min().unwrap_or(0)
    }
}
