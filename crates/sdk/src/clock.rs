//! Wall-clock time from the processor's counter, which costs a fraction of `clock_gettime`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

pub struct Clock {
    counter: quanta::Clock,
    /// Nanoseconds in 2^32 ticks.
    scale: u64,
    /// Unix nanoseconds at tick zero.
    origin: AtomicU64,
}

pub static CLOCK: LazyLock<Clock> = LazyLock::new(|| {
    let counter = quanta::Clock::new();
    let clock = Clock { scale: counter.delta_as_nanos(0, 1 << 32), counter, origin: AtomicU64::new(0) };
    clock.follow_system_time();
    clock
});

impl Clock {
    /// A visit keeps the origin that it began with, so its durations are right even if the system time is stepped.
    #[inline]
    pub fn origin(&self) -> u64 {
        self.origin.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn unix_ns(&self, origin: u64) -> u64 {
        origin.wrapping_add(((u128::from(self.counter.raw()) * u128::from(self.scale)) >> 32) as u64)
    }

    /// Takes the tightest of a few readings, since the thread may be preempted within one.
    pub fn follow_system_time(&self) {
        let readings = [(); 3].map(|()| {
            let (before, system, after) = (self.unix_ns(0), unix_ns(SystemTime::now()), self.unix_ns(0));
            (after.wrapping_sub(before), system.wrapping_sub(after))
        });
        self.origin.store(readings.into_iter().fold(readings[0], Ord::min).1, Ordering::Relaxed);
    }
}

pub fn unix_ns(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as u64)
}
