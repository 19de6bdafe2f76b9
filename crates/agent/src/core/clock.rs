//! Dating records. Every age on a host is measured by its boot clock, so a step of the wall clock changes none.
//!
//! A record that waited in a ring or an exporter is older than its arrival shows. The difference matters: a request
//! that seemed too young would be cleared of another host's loss.

use backtrail_model::record::{Body, Record};

use super::Now;

impl Now {
    /// The time since a record was written, given that it reached the pool at `came_ms`.
    #[inline]
    pub(super) fn age_of(self, record: &Record<'_>, came_ms: u64) -> u64 {
        let held_ms = self.ms.saturating_sub(came_ms);
        match record.body {
            // The stamp wraps every 49 days, so it is compared with the arrival, which is always close to it.
            Body::Begin { start_boot_ms: start_ms @ 1.., .. } => {
                held_ms + u64::try_from((came_ms as u32).wrapping_sub(start_ms) as i32).unwrap_or(0)
            }
            // A sender that does not share the boot clock leaves only the wall clock, which may only add to the age.
            Body::Begin { start_unix_ns: start_ns @ 1.., .. } => {
                held_ms.max((self.unix_us / 1_000).saturating_sub(start_ns / 1_000_000))
            }
            _ => held_ms,
        }
    }
}
