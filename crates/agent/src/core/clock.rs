//! Dating records. Every age on a host is measured by its boot clock, so a step of the wall clock changes none.
//!
//! A record that waited in a ring or an exporter is older than its arrival shows. The difference matters: a request
//! that seemed too young would be cleared of another host's loss.

use backtrail_model::record::{Body, LOOSE_VISIT, Record};

use super::Now;
use crate::pool::log::LONGEST_OPEN_MS;

impl Now {
    /// The age that a record gives its trace. It reached the pool at `came_ms`, or up to [`LONGEST_OPEN_MS`] later.
    #[inline]
    pub(super) fn age_of(self, record: &Record<'_>, came_ms: u64) -> u64 {
        let held_ms = self.ms.saturating_sub(came_ms);
        let surely_held_ms = held_ms.saturating_sub(LONGEST_OPEN_MS);
        // The stamp wraps every 49 days, so it is compared with the arrival, which is always close to it.
        let waited_ms = |start_ms: u32| i64::from((came_ms as u32).wrapping_sub(start_ms) as i32);
        // A stamp from after the arrival is of another boot clock, as in a time namespace.
        let is_this_clocks = |start_ms| waited_ms(start_ms) >= -2 * LONGEST_OPEN_MS as i64;
        match record.body {
            Body::Begin { start_boot_ms: start_ms @ 1.., .. } if is_this_clocks(start_ms) => {
                held_ms.saturating_add_signed(waited_ms(start_ms)).max(surely_held_ms)
            }
            // A sender that does not share the boot clock leaves only the wall clock, which may only add to the age.
            Body::Begin { start_unix_ns: start_ns @ 1.., .. } => {
                held_ms.max((self.unix_us / 1_000).saturating_sub(start_ns / 1_000_000))
            }
            Body::Begin { .. } => held_ms,
            _ if record.header.visit == LOOSE_VISIT => held_ms,
            // The visit's Begin is older and dates it exactly, so the doubt about this arrival must add nothing.
            _ => surely_held_ms,
        }
    }
}
