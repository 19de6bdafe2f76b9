//! The latest requests that came through OTLP, so that one whose span is exported again counts once.
//!
//! An exporter repeats a batch whose answer it missed. Some also export a span while it is open, and again when it ends.

use backtrail_model::TraceId;
use backtrail_model::proto::SpanHead;
use backtrail_model::rates::RateReport;

use crate::core::Map;

/// A copy is noticed among at least this many of the last requests.
const REMEMBERED: usize = 28_000;

/// What a request's copies have added to the counts.
pub struct Counted {
    duration_ns: Option<u64>,
    /// The low bits of its report's number.
    report: u16,
    /// `None` if another span stands for its request.
    row: Option<u16>,
    has_failed: bool,
}

impl Counted {
    pub fn new(open: &RateReport, row: Option<usize>, duration_ns: Option<u64>, has_failed: bool) -> Self {
        Self { duration_ns, report: open.id.sequence as u16, row: row.and_then(|row| row.try_into().ok()), has_failed }
    }

    /// Its row is one that no report has.
    pub fn before_restart(duration_ns: Option<u64>, has_failed: bool) -> Self {
        Self { duration_ns, report: 0, row: Some(u16::MAX), has_failed }
    }

    /// Takes a further copy, whose operation has this `row`. A longer one has the true duration and outcome.
    #[cold]
    pub fn update(&mut self, open: &mut RateReport, row: usize, duration_ns: Option<u64>, has_failed: bool) {
        let Some(first_row) = self.row.map(usize::from).filter(|_| duration_ns >= self.duration_ns) else { return };
        let is_open = self.report == open.id.sequence as u16 && first_row < open.rows.len();
        let requests = &mut open.rows[if is_open { first_row } else { row }].requests;
        requests.failed += u64::from(has_failed && !self.has_failed);
        if is_open || self.duration_ns.is_none() {
            self.duration_ns.into_iter().for_each(|ns| requests.durations.uncount(ns));
            duration_ns.into_iter().for_each(|ns| requests.durations.count(ns));
        }
        (self.duration_ns, self.has_failed) = (duration_ns, self.has_failed || has_failed);
    }
}

/// By a hash of each span's trace, ID and start: the latest, and those before.
#[derive(Default)]
pub struct Copies([Map<u64, Counted>; 2]);

impl Copies {
    #[inline]
    pub fn hash(trace: TraceId, head: &SpanHead<'_>) -> u64 {
        trace.spread(head.id ^ head.start_unix_ns.rotate_left(32))
    }

    pub fn get(&mut self, hash: u64) -> Option<&mut Counted> {
        self.0.iter_mut().find_map(|generation| generation.get_mut(&hash))
    }

    pub fn note(&mut self, hash: u64, counted: Counted) {
        let [latest, earlier] = &mut self.0;
        if latest.len() == REMEMBERED {
            std::mem::swap(latest, earlier);
            latest.clear();
        }
        latest.insert(hash, counted);
    }
}
