//! The outline of formats 4 to 6, which has the highest class in place of a category.
//!
//! Postcard names no fields, so this type must keep exactly these fields, in their order.

use backtrail_model::Category;
use serde::Deserialize;

use crate::Verdict;

pub const VERSION: u8 = 6;

#[derive(Deserialize)]
pub struct Outline {
    start_unix_ns: u64,
    duration_ns: u64,
    active_ns: u64,
    spans: u64,
    class: Category,
    verdict: Verdict,
    kind: u64,
}

impl From<Outline> for crate::Outline {
    fn from(Outline { start_unix_ns, duration_ns, active_ns, spans, class, verdict, kind }: Outline) -> Self {
        let is_manual = class == Category::Manual;
        Self { start_unix_ns, duration_ns, active_ns, spans, class, is_manual, verdict, kind }
    }
}
