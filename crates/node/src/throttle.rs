//! Log lines for busy paths.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Lets one event through in each interval, and counts the rest.
#[derive(Debug)]
pub struct Throttle {
    interval: Duration,
    /// When an event last passed, and how many have been held back since.
    state: Mutex<(Option<Instant>, u64)>,
}

impl Throttle {
    pub const fn new(interval: Duration) -> Self {
        Self { interval, state: Mutex::new((None, 0)) }
    }

    /// If this event passes: the number held back since the last that did.
    pub fn pass(&self, now: Instant) -> Option<u64> {
        let (last, held) = &mut *self.state.lock().ok()?;
        if last.is_some_and(|last| now.duration_since(last) < self.interval) {
            *held += 1;
            return None;
        }
        *last = Some(now);
        Some(std::mem::take(held))
    }
}

/// Logs as `tracing` does, but at most once in five seconds for each place in the code, with a count of the lines
/// that were left out: `throttled!(warn, %peer, "the link broke")`.
#[macro_export]
macro_rules! throttled {
    ($level:ident, $($line:tt)+) => {{
        static THROTTLE: $crate::Throttle = $crate::Throttle::new(::std::time::Duration::from_secs(5));
        if let Some(held) = THROTTLE.pass(::std::time::Instant::now()) {
            $crate::tracing::$level!(suppressed = (held > 0).then_some(held), $($line)+);
        }
    }};
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_event_passes_in_each_interval_with_a_count_of_the_rest() {
        let (throttle, start) = (Throttle::new(Duration::from_secs(5)), Instant::now());
        let passed = [0, 1, 4, 5, 11].map(|second| throttle.pass(start + Duration::from_secs(second)));
        assert_eq!(passed, [Some(0), None, None, Some(2), Some(0)]);
    }
}
