//! The last few seconds' requests of a name with no threshold, or of its service's pool. They tell an incident among names
//! with IDs in them from one new operation that is slower than the rest.

use crate::bucket;

/// Weights fall to 1/e in this time, in which every busy host reports.
const FADE_MS: f64 = 10_000.0;
/// A pool is in trouble if its share of slow requests is this many times the usual.
const TROUBLE: f64 = 4.0;
/// A name is one of many in trouble while it has less than this share of the pool's slow requests.
const MINOR_SHARE: f64 = 0.25;

#[derive(Clone, Copy, Debug, Default)]
pub struct Recent {
    unix_ms: u64,
    requests: f64,
    slow: f64,
}

impl Recent {
    /// Returns the new counts.
    pub fn count(&mut self, buckets: &[(u16, u32)], slow_ns: u64, unix_ms: u64) -> Self {
        let (kept, limit) = ((-(unix_ms.abs_diff(self.unix_ms) as f64) / FADE_MS).exp(), bucket::of(slow_ns));
        *self = Self { unix_ms, requests: self.requests * kept, slow: self.slow * kept };
        for &(bucket, count) in buckets {
            self.requests += f64::from(count);
            self.slow += if bucket > limit { f64::from(count) } else { 0.0 };
        }
        *self
    }

    /// Whether far more than `tail` of the pool's requests are slow, and mostly under other names.
    pub fn is_in_trouble_with(self, pool: Self, tail: f64) -> bool {
        pool.slow > pool.requests * (TROUBLE * tail).min(0.75) && self.slow < pool.slow * MINOR_SHARE
    }
}
