//! The coordinator's side: the fleet's durations over a long window, and the thresholds that follow from them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use backtrail_model::{Sketch, Text, Threshold};

use crate::bucket;
use crate::operations::{self, Operations};

const MAX_OPERATIONS: usize = 16_384;
const MAX_OPERATIONS_PER_SERVICE: usize = 1024;
/// The window moves in this many steps.
const SLICES: u64 = 4;
/// A threshold is an estimate. Aiming at a tail this much larger keeps the true tail above it.
const MARGIN: f64 = 1.15;
/// An operation has no threshold until its tail is expected to hold this many requests.
const LEAST_TAIL: f64 = 2.0;
/// Durations outlive the window while the tail would hold fewer requests than this without them.
const AMPLE_TAIL: f64 = 10.0;
const RECOMPUTE_MS: u64 = 5000;
const SWEEP_MS: u64 = 30_000;
const FORGET_IDLE_MS: u64 = 86_400_000;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MergerConfig {
    /// A request is slow if it takes longer than this quantile of the fleet's requests for its operation.
    #[arg(long, env = "BACKTRAIL_SLOW_QUANTILE", default_value_t = Self::default().slow_quantile, value_parser = quantile)]
    pub slow_quantile: f64,
    /// How far back the quantile looks. An incident that fills much of this window comes to look normal.
    #[arg(long, env = "BACKTRAIL_SLOW_WINDOW", default_value = "1h", value_parser = humantime::parse_duration)]
    pub slow_window: Duration,
}

impl Default for MergerConfig {
    fn default() -> Self {
        Self { slow_quantile: 0.99, slow_window: Duration::from_secs(3600) }
    }
}

fn quantile(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|quantile| (0.5..1.0).contains(quantile))
        .ok_or("give at least 0.5 and less than 1, like 0.99")
}

/// Adds up the sketches of every host.
#[derive(Debug)]
pub struct Merger {
    tail: f64,
    window_ms: u64,
    operations: Operations<History>,
    swept_ms: u64,
}

#[derive(Debug, Default)]
struct History {
    /// Oldest first.
    slices: VecDeque<Slice>,
    seen_ms: u64,
    slow_ns: Option<u64>,
    computed_ms: u64,
    computed_samples: u64,
}

#[derive(Debug, Default)]
struct Slice {
    start_ms: u64,
    samples: u64,
    buckets: BTreeMap<u16, u64>,
}

impl Slice {
    fn add(&mut self, buckets: impl IntoIterator<Item = (u16, u64)>) {
        for (bucket, count) in buckets {
            *self.buckets.entry(bucket).or_default() += count;
            self.samples += count;
        }
    }
}

impl Merger {
    pub fn new(config: MergerConfig) -> Self {
        Self {
            tail: 1.0 - config.slow_quantile,
            window_ms: u64::try_from(config.slow_window.as_millis()).unwrap_or(u64::MAX).max(SLICES),
            operations: Operations::new(MAX_OPERATIONS, MAX_OPERATIONS_PER_SERVICE),
            swept_ms: 0,
        }
    }

    /// Counts one host's sketches, and returns the thresholds of those operations that have enough samples.
    pub fn merge(&mut self, sketches: &[Sketch], now_ms: u64) -> Vec<Threshold> {
        self.sweep(now_ms);
        let merge_one = |sketch: &Sketch| {
            let [service, name] = [&sketch.service, &sketch.operation].map(|name| operations::name(name.as_bytes()));
            let history = self.operations.entry(service, name)?;
            history.advance(now_ms, self.window_ms, (AMPLE_TAIL / self.tail) as u64);
            let valid = sketch.buckets.iter().filter(|&&(bucket, _)| bucket <= bucket::of(bucket::LONGEST_NS));
            history.slices.back_mut()?.add(valid.map(|&(bucket, count)| (bucket, u64::from(count))));
            history.recompute(now_ms, self.tail);
            history.threshold(&sketch.service, &sketch.operation)
        };
        sketches.iter().filter_map(merge_one).collect()
    }

    /// Every threshold, by service and operation.
    pub fn thresholds(&mut self, now_ms: u64) -> Vec<Threshold> {
        self.sweep(now_ms);
        self.operations.iter_mut().filter_map(|(service, name, history)| history.threshold(service, name)).collect()
    }

    fn sweep(&mut self, now_ms: u64) {
        if now_ms.saturating_sub(self.swept_ms) < SWEEP_MS {
            return;
        }
        self.swept_ms = now_ms;
        self.operations.retain(|history, is_full| {
            let limit = match (is_full, history.slow_ns) {
                (true, None) => SWEEP_MS,
                (true, Some(_)) => self.window_ms,
                (false, _) => FORGET_IDLE_MS.max(self.window_ms),
            };
            now_ms.saturating_sub(history.seen_ms) < limit
        });
    }
}

impl History {
    fn samples(&self) -> u64 {
        self.slices.iter().map(|slice| slice.samples).sum()
    }

    /// Opens the slice for `now_ms`, and drops those before the window that can be spared.
    fn advance(&mut self, now_ms: u64, window_ms: u64, ample_samples: u64) {
        self.seen_ms = now_ms;
        let age = |slice: &Slice| now_ms.saturating_sub(slice.start_ms);
        // A quiet operation's slices stretch, which bounds their number.
        let is_done = |slice: &Slice| age(slice) >= window_ms / SLICES && slice.samples >= ample_samples / SLICES;
        if self.slices.back().is_none_or(is_done) {
            self.slices.push_back(Slice { start_ms: now_ms, ..Slice::default() });
        }
        while self.slices.get(1).is_some_and(|next| age(next) >= window_ms)
            && self.samples() - self.slices[0].samples >= ample_samples
        {
            self.slices.pop_front();
        }
    }

    fn recompute(&mut self, now_ms: u64, tail: f64) {
        let samples = self.samples();
        let is_fresh = now_ms.saturating_sub(self.computed_ms) < RECOMPUTE_MS
            && samples.abs_diff(self.computed_samples) <= self.computed_samples / 8;
        if is_fresh || samples < (LEAST_TAIL / tail).round() as u64 {
            return;
        }
        let mut all = Slice::default();
        all.add(self.slices.iter().flat_map(|slice| slice.buckets.iter().map(|(&bucket, &count)| (bucket, count))));
        // The threshold is the top of the first bucket that does not fit in the tail. So however many requests
        // share one duration, no more than the tail's share is flagged.
        let (room, mut above) = ((samples as f64 * tail * MARGIN) as u64, 0);
        let last = all.buckets.iter().rev().find(|&(_, count)| {
            above += count;
            above > room
        });
        self.slow_ns = last.map(|(&bucket, _)| bucket::top_ns(bucket));
        (self.computed_ms, self.computed_samples) = (now_ms, samples);
    }

    fn threshold(&self, service: &Text, operation: &Text) -> Option<Threshold> {
        let (slow_ns, samples) = (self.slow_ns?, self.computed_samples);
        Some(Threshold { service: service.clone(), operation: operation.clone(), slow_ns, samples })
    }
}
