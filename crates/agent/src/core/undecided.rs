//! The bound on undecided triggers that have an error's priority.
//!
//! A healthy service can end many streams with no sign of who ended them. Those past the bound get a slow trace's priority,
//! so an overload refuses and counts them before any error. None is dropped here.

use backtrail_model::{Cause, Class, ClusterKey, Text};

use super::{Map, new_map};

/// Each operation, and each silent host, may fire this many at once, and then one in each [`INTERVAL_MS`].
const BURST: u64 = 1_024;
const INTERVAL_MS: u64 = 1_000;
/// Further operations share one allowance.
const MOST_OPERATIONS: usize = 4_096;

#[derive(Debug)]
pub(super) struct Undecided {
    /// For each service, operation and silent host, when its allowance will be whole again.
    whole_at_ms: Map<[Text; 3], u64>,
    next_sweep_ms: u64,
}

impl Undecided {
    pub fn new(key: ClusterKey) -> Self {
        Self { whole_at_ms: new_map(key), next_sweep_ms: 0 }
    }

    /// The priority of a trigger that was fired with `class`.
    pub fn priority(&mut self, class: Class, cause: &Cause, now_ms: u64) -> Class {
        if !cause.is_undecided || class != Class::Error {
            return class;
        }
        if now_ms >= self.next_sweep_ms {
            self.whole_at_ms.retain(|_, whole_at_ms| *whole_at_ms > now_ms);
            self.next_sweep_ms = now_ms + INTERVAL_MS;
        }
        let own = [&cause.service, &cause.operation, &cause.silent_host].map(Text::clone);
        let has_room = self.whole_at_ms.len() < MOST_OPERATIONS || self.whole_at_ms.contains_key(&own);
        let whole_at_ms = self.whole_at_ms.entry(if has_room { own } else { Default::default() }).or_default();
        let after_ms = now_ms.max(*whole_at_ms) + INTERVAL_MS;
        if after_ms > now_ms + BURST * INTERVAL_MS {
            return Class::Slow;
        }
        *whole_at_ms = after_ms;
        Class::Error
    }
}
