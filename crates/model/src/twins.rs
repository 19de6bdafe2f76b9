//! Which of the spans that share an ID is a child's parent.

use std::ops::RangeInclusive;

/// How badly a span fits as a child's parent. The least wins, and the default is a perfect fit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Misfit {
    is_foreign: bool,
    apart_ns: u64,
}

impl Misfit {
    /// A parent `is_foreign` if it ran in another process, although the child begins no visit.
    pub fn new(is_foreign: bool, parent_unix_ns: RangeInclusive<u64>, child_start_unix_ns: u64) -> Self {
        let early_ns = parent_unix_ns.start().saturating_sub(child_start_unix_ns);
        Self { is_foreign, apart_ns: early_ns.max(child_start_unix_ns.saturating_sub(*parent_unix_ns.end())) }
    }
}
