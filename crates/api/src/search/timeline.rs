//! Counts over time, in buckets of a round length.

use std::ops::RangeInclusive;

const MAX_BUCKETS: u64 = 120;
const SECOND_NS: u64 = 1_000_000_000;
/// Each divides the next, so counts in shorter buckets can be added up exactly. Longer steps double the last.
const STEPS_S: [u64; 13] = [1, 5, 10, 30, 60, 300, 600, 1800, 3600, 10_800, 21_600, 43_200, 86_400];

/// The buckets that cover a range of time. They start at multiples of their length.
#[derive(Clone, Debug)]
pub(super) struct Timeline {
    range_unix_ns: RangeInclusive<u64>,
    pub step_ns: u64,
}

/// The start and count of each bucket that has any traces.
pub(super) type Buckets = Vec<(u64, u64)>;

impl Timeline {
    /// The shortest buckets of which at most [`MAX_BUCKETS`] cover the range.
    pub fn over(range_unix_ns: RangeInclusive<u64>) -> Self {
        let (first_unix_ns, last_unix_ns) = (*range_unix_ns.start(), *range_unix_ns.end().max(range_unix_ns.start()));
        let doubled = (1..).map(|doublings| STEPS_S[STEPS_S.len() - 1] << doublings);
        let mut steps_ns = STEPS_S.into_iter().chain(doubled).map(|step_s| step_s * SECOND_NS);
        let step_ns = steps_ns.find(|step_ns| last_unix_ns / step_ns - first_unix_ns / step_ns < MAX_BUCKETS);
        Self { range_unix_ns: first_unix_ns..=last_unix_ns, step_ns: step_ns.expect("the steps grow without end") }
    }

    pub fn start_unix_ns(&self) -> u64 {
        self.bucket_of(0)
    }

    /// The start of the bucket nearest to a time.
    #[inline]
    pub fn bucket_of(&self, unix_ns: u64) -> u64 {
        unix_ns.clamp(*self.range_unix_ns.start(), *self.range_unix_ns.end()) / self.step_ns * self.step_ns
    }

    /// A count for every bucket, from the buckets of timelines that lie within this one.
    pub fn counts<'a>(&self, buckets: impl IntoIterator<Item = &'a (u64, u64)>) -> Vec<u64> {
        let place = |unix_ns: u64| ((self.bucket_of(unix_ns) - self.start_unix_ns()) / self.step_ns) as usize;
        let mut counts = vec![0; place(u64::MAX) + 1];
        buckets.into_iter().for_each(|&(start, count)| counts[place(start)] += count);
        counts
    }
}

/// The shortest range that holds both.
pub(super) fn covering(a: RangeInclusive<u64>, b: RangeInclusive<u64>) -> RangeInclusive<u64> {
    *a.start().min(b.start())..=*a.end().max(b.end())
}
