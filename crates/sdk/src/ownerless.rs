//! Calls that are made outside any visit. Nothing shows whose task makes one, so each open visit of the process may own it.

use std::sync::atomic::{AtomicU64, Ordering};

use backtrail_model::trail::call_number;

use crate::call::{Peer, append_call};
use crate::visit::Visit;

/// It has its cache line to itself, since every visit reads it twice.
#[repr(align(64))]
struct Count(AtomicU64);

static CALLS: Count = Count(AtomicU64::new(0));

#[inline(always)]
pub fn count() -> u64 {
    CALLS.0.load(Ordering::Relaxed)
}

#[cfg(feature = "tower")]
#[cold]
pub fn note_call() {
    if CALLS.0.fetch_add(1, Ordering::Relaxed) == 0 {
        tracing::warn!(
            "a request through one of Backtrail's layers has lost its context, so each open request gets a gap; \
             spawn its task with `.in_span(current())`"
        );
    }
}

/// Gives an ending visit a call that nothing answers, if it may own one. Returns the visit's new count of records.
#[inline(always)]
pub fn declare(visit: &Visit, records: u32) -> u32 {
    #[cold]
    #[inline(never)]
    fn append(visit: &Visit, records: u32) -> u32 {
        append_call(visit, visit.id, call_number(records, visit.shared.clock.boot_s()), Peer::default(), 0);
        records + 1
    }
    if visit.earlier_ownerless_calls == count() { records } else { append(visit, records) }
}
