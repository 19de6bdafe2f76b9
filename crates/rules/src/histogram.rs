//! Weighted counts of durations.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::bucket;

/// [`Histogram::compact`] joins buckets until they hold this share of the weight above them: near the threshold, and elsewhere.
const FINE_STEP: f64 = 0.03;
const COARSE_STEP: f64 = 0.2;

/// The weight of each [bucket](crate::bucket). A request weighs 1 until it fades.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    buckets: BTreeMap<u16, f32>,
    total: f64,
}

impl Histogram {
    pub fn total(&self) -> f64 {
        self.total
    }

    /// Adds a sketch's buckets, apart from those that no valid duration has.
    pub fn count(&mut self, buckets: &[(u16, u32)]) {
        let valid = buckets.iter().filter(|&&(bucket, _)| bucket <= bucket::of(bucket::LONGEST_NS));
        valid.for_each(|&(bucket, count)| self.add_to(bucket, count as f32));
    }

    pub fn add(&mut self, other: &Self) {
        other.buckets.iter().for_each(|(&bucket, &weight)| self.add_to(bucket, weight));
    }

    fn add_to(&mut self, bucket: u16, weight: f32) {
        *self.buckets.entry(bucket).or_default() += weight;
        self.total += f64::from(weight);
    }

    pub fn scale(&mut self, factor: f64) {
        self.buckets.values_mut().for_each(|weight| *weight *= factor as f32);
        self.total *= factor;
    }

    /// The weight of the durations over `limit_ns`.
    pub fn above(&self, limit_ns: u64) -> f64 {
        let first = bucket::of(limit_ns.min(bucket::LONGEST_NS)) + 1;
        self.buckets.range(first..).map(|(_, &weight)| f64::from(weight)).sum()
    }

    /// The lowest limit with at most `share` of the weight above it. It is the top of a bucket, so however many
    /// requests have one duration, no more than that share exceeds it.
    pub fn limit_ns(&self, share: f64) -> u64 {
        let mut room = self.total * share;
        let last = self.buckets.iter().rev().find(|&(_, &weight)| {
            room -= f64::from(weight);
            room < 0.0
        });
        last.map_or(0, |(&bucket, _)| bucket::top_ns(bucket))
    }

    /// Joins neighbours into at most 200 buckets. The share above `limit_ns(share)` changes by under 3% of itself.
    pub fn compact(&mut self, share: f64) {
        let tail = self.total * share;
        let mut rest = std::mem::take(self).buckets.into_iter().rev().peekable();
        while let Some(first) = rest.next() {
            let is_near = (tail / 2.0..tail * 1.5).contains(&self.total);
            let room = self.total.max(tail / 16.0) * if is_near { FINE_STEP } else { COARSE_STEP };
            let (mut group, mut weight) = (vec![first], first.1);
            while let Some(next) = rest.next_if(|next| f64::from(weight + next.1) <= room) {
                weight += next.1;
                group.push(next);
            }
            let mut to_middle = weight / 2.0;
            let middle = group.iter().find(|(_, weight)| {
                to_middle -= weight;
                to_middle <= 0.0
            });
            self.add_to(middle.unwrap_or(&first).0, weight);
        }
    }
}

#[test]
fn compacting_keeps_the_limit_and_bounds_the_size() {
    let mut histogram = Histogram::default();
    histogram.count(&Vec::from_iter((2000..8000).map(|bucket| (bucket, u32::from(8000 - bucket)))));
    let exact = histogram.clone();
    histogram.compact(0.01);
    assert!(histogram.buckets.len() <= 200, "{}", histogram.buckets.len());
    let share = exact.above(histogram.limit_ns(0.01)) / exact.total();
    assert!((0.0097..0.0103).contains(&share), "{share}");
}
