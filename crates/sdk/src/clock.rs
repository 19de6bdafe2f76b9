//! Wall-clock and boot time from the processor's counter, which costs a fraction of `clock_gettime`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

pub struct Clock {
    counter: quanta::Clock,
    /// Nanoseconds in 2^32 ticks.
    scale: u64,
    /// Unix nanoseconds at tick zero.
    origin: AtomicU64,
    /// Nanoseconds since boot at tick zero.
    boot_origin: AtomicU64,
}

pub static CLOCK: LazyLock<Clock> = LazyLock::new(|| {
    let counter = quanta::Clock::new();
    let clock = Clock {
        scale: counter.delta_as_nanos(0, 1 << 32),
        counter,
        origin: AtomicU64::new(0),
        boot_origin: AtomicU64::new(0),
    };
    clock.follow_system_time();
    clock
});

impl Clock {
    #[inline(always)]
    pub fn watch(&self) -> Watch {
        let tick = if self.scale < 1 << 32 { self.scale << 32 } else { 0 };
        Watch { tick, origin: self.origin.load(Ordering::Relaxed) }
    }

    fn since_zero_ns(&self) -> u64 {
        ((u128::from(self.counter.raw()) * u128::from(self.scale)) >> 32) as u64
    }

    /// The boot clock's reading at a time that `watch` gave, for a Begin record.
    #[inline(always)]
    pub fn boot_ms(&self, watch: Watch, unix_ns: u64) -> u32 {
        (unix_ns.wrapping_sub(watch.origin).wrapping_add(self.boot_origin.load(Ordering::Relaxed)) / 1_000_000) as u32
    }

    /// The boot clock's reading, for a call's number.
    #[inline(always)]
    pub fn boot_s(&self) -> u64 {
        self.since_zero_ns().wrapping_add(self.boot_origin.load(Ordering::Relaxed)) / 1_000_000_000
    }

    pub fn follow_system_time(&self) {
        self.origin.store(self.origin_of(|| unix_ns(SystemTime::now())), Ordering::Relaxed);
        self.boot_origin.store(self.origin_of(|| backtrail_ring::boot_clock().as_nanos() as u64), Ordering::Relaxed);
    }

    /// What another clock read at tick zero. It takes the tightest of a few readings, since the thread may be
    /// preempted within one.
    fn origin_of(&self, read_ns: impl Fn() -> u64) -> u64 {
        let readings = [(); 3].map(|()| {
            let (before, other, after) = (self.since_zero_ns(), read_ns(), self.since_zero_ns());
            (after.wrapping_sub(before), other.wrapping_sub(after))
        });
        readings.into_iter().fold(readings[0], Ord::min).1
    }
}

/// The clock as it was set at one moment. A visit keeps one, so its durations are right even if the system time is
/// stepped.
#[derive(Clone, Copy, Default)]
pub struct Watch {
    /// A tick in nanoseconds, times 2^64, or zero if it is not below one. Only the processor's counter is that quick.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    tick: u64,
    origin: u64,
}

impl Watch {
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn unix_ns(self) -> u64 {
        #[cfg(target_arch = "x86_64")]
        if self.tick != 0 {
            // SAFETY: the instruction has no operands, and `quanta` has used it.
            let ticks = unsafe { std::arch::x86_64::_rdtsc() };
            return self.origin.wrapping_add(((u128::from(ticks) * u128::from(self.tick)) >> 64) as u64);
        } else {
            std::hint::cold_path();
        }
        self.origin.wrapping_add(CLOCK.since_zero_ns())
    }
}

pub fn unix_ns(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as u64)
}
