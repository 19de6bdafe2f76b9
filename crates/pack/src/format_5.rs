//! The evidence of format 5, which has no count of triggers.
//!
//! Postcard names no fields, so this type must keep exactly these fields, in their order.

use backtrail_model::{Gap, Headline, TriggerCount, TriggerNote};
use serde::Deserialize;

pub const VERSION: u8 = 5;

/// Format 4 differs only in its headline.
#[derive(Deserialize)]
pub struct Evidence<H = crate::format_6::Headline> {
    gaps: Vec<Gap>,
    triggers: Vec<TriggerNote>,
    headline: H,
    as_of_unix_us: u64,
    watched_until_unix_us: u64,
    #[serde(with = "serde_bytes")]
    skeleton: Vec<u8>,
}

impl<H: Into<Headline>> From<Evidence<H>> for crate::Evidence {
    fn from(
        Evidence { gaps, triggers, headline, as_of_unix_us, watched_until_unix_us, skeleton }: Evidence<H>,
    ) -> Self {
        let (trigger_count, headline) = (TriggerCount::UNCOUNTED, headline.into());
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
