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

/// The clock as it was set at one moment. A visit keeps one, so its durations are right even if the system time is
/// stepped.
#[derive(Clone, Copy, Default)]
pub struct Watch {
    scale: u64,
    origin: u64,
}

impl Watch {
    #[inline(always)]
    pub fn unix_ns(self) -> u64 {
        self.at(self.ticks())
    }

    #[inline(always)]
    fn at(self, ticks: u64) -> u64 {
        self.origin.wrapping_add(((u128::from(ticks) * u128::from(self.scale)) >> 32) as u64)
    }

    /// `quanta` counts whole nanoseconds unless it uses the processor's counter, which is then read directly.
    #[inline(always)]
    #[allow(unsafe_code)]
    fn ticks(self) -> u64 {
        #[cfg(target_arch = "x86_64")]
        if self.scale as u32 != 0 {
            // SAFETY: the instruction has no operands, and `quanta` has used it.
            return unsafe { std::arch::x86_64::_rdtsc() };
        } else {
            std::hint::cold_path();
        }
        CLOCK.counter.raw()
    }
}

impl Clock {
    #[inline(always)]
    pub fn watch(&self) -> Watch {
        Watch { scale: self.scale, origin: self.origin.load(Ordering::Relaxed) }
    }

    /// Takes the tightest of a few readings, since the thread may be preempted within one.
    pub fn follow_system_time(&self) {
        let since_zero = || Watch { scale: self.scale, origin: 0 }.at(self.counter.raw());
        let readings = [(); 3].map(|()| {
            let (before, system, after) = (since_zero(), unix_ns(SystemTime::now()), since_zero());
            (after.wrapping_sub(before), system.wrapping_sub(after))
        });
        self.origin.store(readings.into_iter().fold(readings[0], Ord::min).1, Ordering::Relaxed);
    }
}

pub fn unix_ns(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as u64)
}
