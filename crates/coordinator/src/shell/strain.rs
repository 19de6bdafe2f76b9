//! How much of its time the busiest of the threads that a walk waits for is at work.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Two flushes of a large fleet.
const PERIOD: Duration = Duration::from_millis(200);

/// One thread's rests. Waiting for a core is not one.
#[derive(Clone)]
pub(super) struct Rests {
    origin: Instant,
    /// Microseconds: of the rests that have ended, and from `origin` to the start of the present one, or zero.
    times: Arc<(AtomicU64, AtomicU64)>,
}

impl Rests {
    fn now_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64 + 1
    }

    pub(super) fn begin(&self) {
        self.times.1.store(self.now_us(), Relaxed);
    }

    pub(super) fn end(&self) {
        self.times.0.fetch_add(self.present_us(self.times.1.swap(0, Relaxed)), Relaxed);
    }

    fn present_us(&self, began_us: u64) -> u64 {
        if began_us == 0 { 0 } else { self.now_us().saturating_sub(began_us) }
    }

    fn total_us(&self) -> u64 {
        self.times.0.load(Relaxed) + self.present_us(self.times.1.load(Relaxed))
    }
}

pub(super) struct Strain {
    /// Each with its total at `measured_at`.
    threads: Vec<(Rests, u64)>,
    measured_at: Instant,
}

impl Strain {
    pub(super) fn new() -> Self {
        Self { threads: Vec::new(), measured_at: Instant::now() }
    }

    pub(super) fn add_thread(&mut self) -> Rests {
        let rests = Rests { origin: Instant::now(), times: Arc::default() };
        self.threads.push((rests.clone(), 0));
        rests
    }

    /// From 0 to 1, once a period.
    pub(super) fn measure(&mut self, now: Instant) -> Option<f64> {
        let length = Some(now - self.measured_at).filter(|&length| length >= PERIOD)?;
        self.measured_at = now;
        let rested = self.threads.iter_mut().map(|(rests, before)| {
            let total = rests.total_us();
            total.saturating_sub(std::mem::replace(before, total))
        });
        Some(1.0 - rested.min()? as f64 / length.as_micros() as f64)
    }
}
