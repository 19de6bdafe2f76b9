//! The types of format 6, which 0.5.0 wrote. Its outline, as those of formats 4 and 5, has the highest class in place of
//! a category. Its headline, as that of format 5, does not say how exact it is.
//!
//! Postcard names no fields, so these types must keep exactly these fields, in their order.

use backtrail_model::open_calls::HostMask;
use backtrail_model::{Category, Gap, TriggerCount, TriggerNote};
use serde::Deserialize;

use crate::{Verdict, format_4};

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
        let (is_manual, is_near, suspects) = (class == Category::Manual, verdict == Verdict::Unverified, HostMask::ALL);
        Self { start_unix_ns, duration_ns, active_ns, spans, class, is_manual, verdict, kind, is_near, suspects }
    }
}

#[derive(Deserialize)]
pub struct Headline {
    former: format_4::Headline,
    clock_ahead_ns: i64,
}

impl From<Headline> for backtrail_model::Headline {
    fn from(Headline { former, clock_ahead_ns }: Headline) -> Self {
        Self { clock_ahead_ns, ..former.into() }
    }
}

#[derive(Deserialize)]
pub struct Evidence {
    gaps: Vec<Gap>,
    triggers: Vec<TriggerNote>,
    trigger_count: TriggerCount,
    headline: Headline,
    as_of_unix_us: u64,
    watched_until_unix_us: u64,
    #[serde(with = "serde_bytes")]
    skeleton: Vec<u8>,
}

impl From<Evidence> for crate::Evidence {
    fn from(old: Evidence) -> Self {
        let Evidence { gaps, triggers, trigger_count, as_of_unix_us, watched_until_unix_us, skeleton, .. } = old;
        let headline = old.headline.into();
        Self {
            gaps,
            triggers,
            trigger_count,
            headline,
            as_of_unix_us,
            watched_until_unix_us,
            skeleton,
            unruled_gaps: None,
        }
    }
}
