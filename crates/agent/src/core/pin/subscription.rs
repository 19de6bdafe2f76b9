//! One coordinator's stream of a pin's records.

use backtrail_model::Ticket;

use super::Place;

/// Enough for the pieces that follow a seal while it commits.
const MOST_PIECE_ENDS: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct Subscription {
    pub link: u16,
    pub ticket: Ticket,
    pub asks: u32,
    /// The next record to send: its part, and the piece's bytes before it in that part.
    pub part: u32,
    pub offset: u32,
    /// The pin's `version` when everything had last been sent.
    pub caught_up: u64,
    /// Record bytes sent, after redaction.
    pub sent: u64,
    /// The bytes that those records take in the pool, where spans are shorter.
    pub read: u64,
    /// No piece with records is begun once `sent` has reached this.
    pub allowed: u64,
    /// For a running trace: `sent` and the place in the stream after each of its latest pieces.
    pub piece_ends: Vec<(u64, Place)>,
    pub crumbs_sent: u16,
    /// A piece must go out, even an empty one.
    pub owed: bool,
    /// It is in its link's queue.
    pub queued: bool,
    pub told_more: bool,
    /// A piece has been called a repeat.
    pub told_repeat: bool,
    pub told_evicted: bool,
    /// Its coordinator has been told that its copy is a [spare](crate::core::spares).
    pub is_spare: bool,
}

impl Subscription {
    /// Stands for the ticket of a trace that waits its turn at the coordinator, and has none yet.
    pub const QUEUED: Ticket = Ticket(u64::MAX);

    /// About how many record bytes are still to be sent of a piece that takes `pool_bytes`.
    pub fn left(&self, pool_bytes: u64) -> u64 {
        let growth = self.sent.max(1) as f64 / self.read.max(1) as f64;
        (pool_bytes.saturating_sub(self.read) as f64 * growth) as u64
    }

    pub fn note_piece_end(&mut self) {
        if self.piece_ends.len() >= MOST_PIECE_ENDS {
            self.piece_ends.drain(..MOST_PIECE_ENDS / 2);
        }
        self.piece_ends.push((self.sent, (self.part, self.offset)));
    }

    /// A place up to which the stream's first `taken` bytes reach.
    pub fn place_after(&self, taken: u64) -> Place {
        let end = self.piece_ends.iter().rfind(|&&(sent, _)| sent <= taken).map(|&(_, place)| place);
        if taken >= self.sent { (self.part, self.offset) } else { end.unwrap_or_default() }
    }

    /// Takes a place in its link's queue, unless it has one or has used up its allowance.
    pub fn enqueue(&mut self) -> bool {
        self.sent < self.allowed && !std::mem::replace(&mut self.queued, true)
    }
}
