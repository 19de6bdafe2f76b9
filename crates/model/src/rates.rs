//! Counts of all requests, flagged or not.

use serde::{Deserialize, Serialize};

use crate::{OperationKey, Text};

/// Hosts count in intervals of this length, which begin at its multiples on the store's clock.
pub const INTERVAL_MS: u64 = 10_000;
/// A host keeps the reports of this many intervals, for a coordinator that has missed them.
pub const KEPT_REPORTS: usize = 12;
/// Past this many operations of one service in an interval, requests count under [`OperationKey::OTHERS`].
pub const MOST_OPERATIONS: usize = 256;

/// Eight buckets to each doubling, so a bucket is at most 12.5% wide.
const FINE_BITS: u32 = 3;
const BUCKETS: usize = Histogram::bucket(u64::MAX) + 1;

/// Durations in logarithmic buckets, from the first bucket that has any to the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    first: u16,
    counts: Vec<u64>,
}

impl Histogram {
    const fn bucket(duration_ns: u64) -> usize {
        let shift = (duration_ns | 1).ilog2().saturating_sub(FINE_BITS);
        ((shift as usize) << FINE_BITS) + (duration_ns >> shift) as usize
    }

    #[inline]
    pub fn count(&mut self, duration_ns: u64) {
        *self.count_of(Self::bucket(duration_ns)) += 1;
    }

    pub fn uncount(&mut self, duration_ns: u64) {
        let count = self.count_of(Self::bucket(duration_ns));
        *count = count.saturating_sub(1);
    }

    #[inline]
    fn count_of(&mut self, bucket: usize) -> &mut u64 {
        if bucket.wrapping_sub(self.first.into()) >= self.counts.len() {
            self.widen_to(bucket);
        }
        &mut self.counts[bucket - usize::from(self.first)]
    }

    #[cold]
    fn widen_to(&mut self, bucket: usize) {
        let first = if self.counts.is_empty() { bucket } else { self.first.into() };
        self.counts.splice(..0, std::iter::repeat_n(0, first.saturating_sub(bucket)));
        self.first = first.min(bucket) as u16;
        self.counts.resize(self.counts.len().max(bucket + 1 - usize::from(self.first)), 0);
    }

    fn buckets(&self) -> impl Iterator<Item = (usize, u64)> {
        (usize::from(self.first)..BUCKETS).zip(self.counts.iter().copied())
    }

    fn add(&mut self, other: &Self) {
        for (bucket, count) in other.buckets() {
            let sum = self.count_of(bucket);
            *sum = sum.saturating_add(count);
        }
    }

    /// The duration that this share of the requests did not exceed, taking those of a bucket to be evenly spread.
    pub fn quantile_ns(&self, share: f64) -> Option<u64> {
        let mut rank = (self.buckets().map(|(_, count)| count as f64).sum::<f64>() * share).ceil().max(1.0);
        let (bucket, count) = self.buckets().find(|&(_, count)| {
            rank -= count as f64;
            rank <= 0.0
        })?;
        let shift = (bucket >> FINE_BITS).saturating_sub(1);
        let in_widths = (bucket - (shift << FINE_BITS)) as f64 + 1.0 + (rank - 0.5) / count as f64;
        Some((in_widths * (1u64 << shift) as f64) as u64)
    }
}

/// Some requests. The store keeps this type, so it must not change in place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    pub count: u64,
    pub failed: u64,
    /// Of failures too. A request with a bad timestamp has none.
    pub durations: Histogram,
    /// The highest slow threshold that any of them was judged by.
    pub slow_ns: Option<u64>,
}

impl Requests {
    pub fn add(&mut self, other: &Self) {
        self.count = self.count.saturating_add(other.count);
        self.failed = self.failed.saturating_add(other.failed);
        self.durations.add(&other.durations);
        self.slow_ns = self.slow_ns.max(other.slow_ns);
    }

    /// Takes out requests that were added before.
    pub fn remove(&mut self, other: &Self) {
        self.count = self.count.saturating_sub(other.count);
        self.failed = self.failed.saturating_sub(other.failed);
        for (bucket, count) in other.durations.buckets() {
            let left = self.durations.count_of(bucket);
            *left = left.saturating_sub(count);
        }
    }
}

/// The requests of one operation on one host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateRow {
    pub service: Text,
    pub operation: OperationKey,
    /// They entered the fleet here, or cannot be told from such.
    pub is_entry: bool,
    pub requests: Requests,
    /// These entries may be calls from inside the fleet.
    #[serde(default, with = "crate::version::Since::<11>")]
    pub is_doubtful: bool,
}

/// What one host has counted in one interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateReport {
    pub id: ReportId,
    pub start_unix_ms: u64,
    /// The agent ran throughout the interval, and lost no record.
    pub is_whole: bool,
    pub rows: Vec<RateRow>,
    /// From then until this report's start, the host served unknown to any coordinator, and those counts are gone.
    #[serde(default, with = "crate::version::Since::<11>")]
    pub unreported_since_unix_ms: Option<u64>,
    #[serde(default, with = "crate::version::Since::<12>")]
    pub amendments: Vec<Amendment>,
}

/// Requests that an earlier report took for calls from inside the fleet, or for entries. Some of them may have been the other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// Of that report.
    pub start_unix_ms: u64,
    pub requests: Requests,
    #[serde(default, with = "crate::version::Since::<13>")]
    pub were_entries: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReportId {
    /// Differs for each start of the agent.
    pub run: u64,
    pub sequence: u64,
}

#[test]
fn quantiles_of_added_histograms_are_near_the_true_ones() {
    let mut halves = [Histogram::default(), Histogram::default()];
    (1..=10_000u64).rev().for_each(|us| halves[usize::from(us < 3000)].count(us * 1000));
    let [mut all, other] = halves;
    all.add(&other);
    for (share, true_ns) in [(0.5, 5e6), (0.9, 9e6), (0.99, 9.9e6)] {
        assert!((all.quantile_ns(share).unwrap() as f64 / true_ns - 1.0).abs() < 0.05, "{share}");
    }
    assert_eq!(Histogram::default().quantile_ns(0.5), None);
    for lone_ns in [0, 7, 1_000_000, u64::MAX] {
        let mut lone = Histogram::default();
        lone.count(lone_ns);
        assert!(lone.quantile_ns(0.99).unwrap().abs_diff(lone_ns) <= lone_ns / 16);
    }
}
