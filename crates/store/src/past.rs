//! How the agreed time has moved against time that really passed.
//!
//! Most of the clocks can be wrong together, as when they share a bad time server. So an entry expires only if its date
//! is earlier than every date that was agreed within the last retention, as measured by a steady clock. For example, if
//! the clocks jump four days ahead at noon, an entry from 11:00 still expires 71 hours later.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::agreement::micros;

/// A smaller difference from the steady clock is no jump.
const JUMP_US: u64 = 1_000_000;
const MOST_STRETCHES: usize = 32;

/// The stretches between jumps, oldest first. The first also stands for all time before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past(Vec<Stretch>);

/// From the steady time `began_us`, the agreed time was the steady time plus `offset_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    began_us: i64,
    offset_us: i64,
}

fn window_start(steady_us: i64, retention: Duration) -> i64 {
    steady_us.saturating_sub_unsigned(micros(retention))
}

impl Past {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The same past by a steady clock that is this far ahead.
    pub fn shifted(&self, by_us: i64) -> Self {
        let shift = |one: &Stretch| Stretch { began_us: one.began_us + by_us, offset_us: one.offset_us - by_us };
        Self(self.0.iter().map(shift).collect())
    }

    /// Notes the agreed time.
    pub fn observe(&mut self, steady_us: i64, unix_us: u64, retention: Duration) {
        let offset_us = unix_us as i64 - steady_us;
        if self.0.last().is_some_and(|last| last.offset_us.abs_diff(offset_us) <= JUMP_US) {
            return;
        }
        self.0.push(Stretch { began_us: steady_us, offset_us });
        if self.0.len() <= MOST_STRETCHES {
            return;
        }
        if self.0[1].began_us <= window_start(steady_us, retention) {
            self.0.remove(0);
            return;
        }
        // The two closed neighbours that differ least become one, with the earlier dates. That can only delay expiry.
        let difference = |&later: &usize| self.0[later].offset_us.abs_diff(self.0[later - 1].offset_us);
        let later = (1..MOST_STRETCHES).min_by_key(difference).expect("there are many stretches");
        let Stretch { offset_us, .. } = self.0.remove(later);
        self.0[later - 1].offset_us = self.0[later - 1].offset_us.min(offset_us);
    }

    /// The earliest date that was agreed within the `retention` before this steady time.
    pub fn earliest_within(&self, steady_us: i64, retention: Duration) -> Option<u64> {
        let start_us = window_start(steady_us, retention);
        let first = self.0.iter().rposition(|stretch| stretch.began_us <= start_us).unwrap_or(0);
        let later = self.0.iter().skip(first + 1).map(|stretch| stretch.began_us + stretch.offset_us);
        Some(later.fold(start_us.saturating_add(self.0.get(first)?.offset_us), i64::min).max(0) as u64)
    }

    /// Takes another node's past if more has expired by it. Each counts only time that has really passed, and one that
    /// counts less has missed some.
    pub fn take_if_further(&mut self, other: Self, steady_us: i64, retention: Duration) {
        let own_us = self.earliest_within(steady_us, retention).map(|own_us| own_us + JUMP_US);
        if other.earliest_within(steady_us, retention) > own_us {
            *self = other;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SECOND: i64 = 1_000_000;
    const RETENTION_S: usize = 100;
    const RETENTION: Duration = Duration::from_secs(RETENTION_S as u64);

    #[test]
    fn no_jumps_make_a_young_entry_expire_and_expiry_is_exact_a_retention_after_the_last() {
        for seed in 0..50 {
            let (mut random, mut past, mut dates) = (StdRng::seed_from_u64(seed), Past::default(), Vec::new());
            let mut error_s = 0;
            for second in 0..400 {
                if second < 250 && random.random_bool(seed as f64 / 60.0) {
                    error_s = random.random_range(-400_000..400_000);
                }
                dates.push(((1_800_000_000 + second + error_s) * SECOND) as u64);
                past.observe(second * SECOND, dates[second as usize], RETENTION);
                let expired_before_us = past.earliest_within(second * SECOND, RETENTION).unwrap();
                let earliest_young_us = *dates.iter().rev().take(RETENTION_S + 1).min().unwrap();
                assert!(expired_before_us <= earliest_young_us, "seed {seed} at {second}");
                assert!(second <= 350 || expired_before_us == earliest_young_us, "seed {seed} at {second}");
                assert!(past.0.len() <= MOST_STRETCHES);
            }
        }
    }

    #[test]
    fn a_node_that_was_off_takes_the_past_of_one_that_stayed_up() {
        let (mut stayed, mut returned) = (Past::default(), Past::default());
        stayed.observe(0, 1000 * SECOND as u64, RETENTION);
        returned.observe(0, 950 * SECOND as u64, RETENTION);
        returned.observe(1, 1000 * SECOND as u64, RETENTION);
        stayed.take_if_further(returned.clone(), SECOND, RETENTION);
        returned.take_if_further(stayed.clone(), SECOND, RETENTION);
        assert_eq!([stayed, returned].map(|it| it.earliest_within(SECOND, RETENTION)), [Some(901 * SECOND as u64); 2]);
    }
}
