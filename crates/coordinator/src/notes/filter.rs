//! A Bloom filter of the traces that were noted in some stretch of time, whichever hosts noted them.

use backtrail_model::Fingerprint;

use crate::time::{Instant, NEVER};

/// A full filter passes one stranger in 10,000. A look-up tries about seventy, so it sends under 1% of traces to every host.
const BITS_A_TRACE: usize = 26;
const FEWEST_TRACES: usize = 64;

#[derive(Debug)]
pub(super) struct Filter {
    bits: sbbf_rs_safe::Filter,
    capacity: usize,
    /// About how many different traces it has.
    pub traces: usize,
    /// The time of the first review that saw it.
    pub began_at: Instant,
    last_at: Instant,
    /// The links' threads have no clock, and a review may have read its own long before it runs. So only the second review
    /// after a note dates that note.
    reviews_owed: u8,
}

/// The high half picks a block, so a sorted batch sweeps the filter once.
fn hash(fingerprint: Fingerprint) -> u64 {
    fingerprint.0 >> 8 << 32 | fingerprint.0 & u64::from(u32::MAX)
}

impl Filter {
    pub(super) fn with_room_for(traces: usize) -> Self {
        let capacity = traces.max(FEWEST_TRACES);
        let bits = sbbf_rs_safe::Filter::new(BITS_A_TRACE, capacity);
        Self { bits, capacity, traces: 0, began_at: NEVER, last_at: NEVER, reviews_owed: 2 }
    }

    pub(super) fn room(&self) -> usize {
        self.capacity.saturating_sub(self.traces)
    }

    pub(super) fn extend(&mut self, notes: &[Fingerprint]) {
        self.traces += notes.iter().map(|&note| usize::from(!self.bits.insert_hash(hash(note)))).sum::<usize>();
        self.reviews_owed = 2;
    }

    pub(super) fn may_have(&self, fingerprint: Fingerprint) -> bool {
        self.bits.contains_hash(hash(fingerprint))
    }

    pub(super) fn review(&mut self, now: Instant) {
        self.began_at = self.began_at.min(now);
        if self.reviews_owed > 0 {
            (self.last_at, self.reviews_owed) = (now, self.reviews_owed - 1);
        }
    }

    /// No note came after this time, which is [`NEVER`] until that is known.
    pub(super) fn last_at(&self) -> Instant {
        if self.reviews_owed == 0 { self.last_at } else { NEVER }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bits.as_bytes().len()
    }
}
