//! The window on pulls counts traces, and a link carries bytes. So where slow traces are far larger than the mean, each counts
//! as the traces whose bytes it takes. Otherwise a window of them would keep every error waiting on the link.

use backtrail_model::{Rank, Ticket};
use foldhash::HashMap;

/// The means follow about this many of the latest slow traces, and of all traces.
const SLOW_AVERAGED: f64 = 16.0;
const ALL_AVERAGED: f64 = 512.0;

/// Belongs to one part.
#[derive(Debug, Default)]
pub(crate) struct Sizes {
    slow: Mean,
    all: Mean,
    /// The traces being pulled that count as several, each with the number beyond one.
    heavy: HashMap<Ticket, u64>,
    extra: u64,
}

#[derive(Debug, Default)]
struct Mean {
    bytes: f64,
    traces: f64,
}

impl Mean {
    fn note(&mut self, bytes: u64, averaged: f64) {
        self.traces = (self.traces + 1.0).min(averaged);
        self.bytes += (bytes as f64 - self.bytes) / self.traces;
    }
}

impl Sizes {
    /// How many traces one of this rank counts as.
    pub(crate) fn weight(&self, rank: Rank) -> u64 {
        if rank < Rank::Error { ((self.slow.bytes / self.all.bytes.max(1.0)) as u64).max(1) } else { 1 }
    }

    /// What the traces that are being pulled count for beyond their number.
    pub(crate) fn extra(&self) -> u64 {
        self.extra
    }

    pub(crate) fn begin(&mut self, ticket: Ticket, rank: Rank) {
        if let extra @ 1.. = self.weight(rank) - 1 {
            self.heavy.insert(ticket, extra);
            self.extra += extra;
        }
    }

    /// The trace's hosts owe it nothing more for now, and have sent so many span bytes.
    pub(crate) fn end(&mut self, ticket: Ticket, rank: Rank, bytes: u64) {
        if self.extra > 0 {
            self.extra -= self.heavy.remove(&ticket).unwrap_or(0);
        }
        if bytes > 0 {
            self.all.note(bytes, ALL_AVERAGED);
            if rank < Rank::Error {
                self.slow.note(bytes, SLOW_AVERAGED);
            }
        }
    }
}

#[test]
fn only_slow_traces_that_are_far_larger_than_the_mean_count_as_several() {
    let weights = |error_bytes: u64, slow_bytes: u64, one_in: u64| {
        let mut sizes = Sizes::default();
        for number in 0..2_000 {
            let (rank, bytes) =
                if number % one_in == 0 { (Rank::Slow, slow_bytes) } else { (Rank::Error, error_bytes) };
            sizes.begin(Ticket(number), rank);
            sizes.end(Ticket(number), rank, bytes);
        }
        assert_eq!(sizes.extra(), 0);
        [Rank::Slow, Rank::Error].map(|rank| sizes.weight(rank))
    };
    assert_eq!([weights(20_000, 30_000, 2), weights(0, 600_000, 1)], [[1, 1]; 2]);
    assert!(matches!(weights(2_000, 600_000, 20), [17..=20, 1]));
}
