//! Bounds the records under way on a narrow link, so that offers and answers do not wait long behind them.
//!
//! A pong acknowledges all that was sent before its ping. A link has no bound until one is late. It then carries about what it
//! has just delivered in [`TARGET_MS`], until that is so much that it needs none. See journal/narrow-links.md.

/// A little under the heartbeat, whose pings these replace.
const PROBE_EVERY_MS: u64 = 700;
const LATE_MS: u64 = 600;
const TARGET_MS: u64 = 400;
/// A stall looks like a narrow link, and the first round trip after it tells them apart.
const FIRST_LIMIT: u64 = 8 << 10;
const MOST_GROWTH: u64 = 4;
const GREATEST_LIMIT: u64 = 256 << 10;

/// Belongs to one connection, and ends with it.
#[derive(Debug, Default)]
pub struct Flight {
    /// The record bytes that no pong has acknowledged.
    bytes: u64,
    limit: Option<u64>,
    /// When the last ping left, and the bytes before it while it has no answer.
    pinged_ms: u64,
    pinged_bytes: Option<u64>,
}

impl Flight {
    /// Whether another piece with records may begin.
    pub fn has_room(&self) -> bool {
        self.limit.is_none_or(|limit| self.bytes < limit)
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
    }

    pub fn note_time(&mut self, now_ms: u64) {
        if self.limit.is_none() && self.pinged_bytes.is_some() && now_ms >= self.pinged_ms + LATE_MS {
            self.limit = Some(0);
        }
    }

    /// Whether a ping must follow what has been sent. It then counts as sent.
    pub fn take_ping(&mut self, now_ms: u64) -> bool {
        let is_due = self.limit.is_some() || now_ms >= self.pinged_ms + PROBE_EVERY_MS;
        let pings = is_due && self.bytes > 0 && self.pinged_bytes.is_none();
        if pings {
            (self.pinged_ms, self.pinged_bytes) = (now_ms, Some(self.bytes));
        }
        pings
    }

    pub fn note_pong(&mut self, now_ms: u64) {
        self.note_time(now_ms);
        let Some(delivered) = self.pinged_bytes.take() else { return };
        self.bytes -= delivered;
        let round_trip_ms = (now_ms - self.pinged_ms).max(TARGET_MS / MOST_GROWTH);
        let next = |limit: u64| if limit == 0 { FIRST_LIMIT } else { (limit * TARGET_MS / round_trip_ms).max(1024) };
        self.limit = self.limit.map(next).filter(|&limit| limit <= GREATEST_LIMIT);
    }
}
