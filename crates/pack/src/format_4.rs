//! The evidence of format 4, which 0.4.0 wrote. Its headline lacks the clock's offset.
//!
//! Postcard names no fields, so these types must keep exactly the fields that 0.4.0 had, in their order.

use backtrail_model::{Gap, RootCause, Text, TriggerNote, Wait};
use serde::Deserialize;

pub const VERSION: u8 = 4;

#[derive(Deserialize)]
pub struct Evidence {
    gaps: Vec<Gap>,
    triggers: Vec<TriggerNote>,
    headline: Headline,
    as_of_unix_us: u64,
    watched_until_unix_us: u64,
    #[serde(with = "serde_bytes")]
    skeleton: Vec<u8>,
}

#[derive(Deserialize)]
struct Headline {
    service: Text,
    operation: Text,
    start_unix_ns: u64,
    duration_ns: u64,
    spans: u64,
    hosts: u32,
    response_ns: Option<u64>,
    longest_wait: Option<Box<Wait>>,
    cause: Option<Box<RootCause>>,
}

impl From<Evidence> for crate::Evidence {
    fn from(Evidence { gaps, triggers, headline, as_of_unix_us, watched_until_unix_us, skeleton }: Evidence) -> Self {
        let headline = backtrail_model::Headline {
            service: headline.service,
            operation: headline.operation,
            start_unix_ns: headline.start_unix_ns,
            duration_ns: headline.duration_ns,
            spans: headline.spans,
            hosts: headline.hosts,
            response_ns: headline.response_ns,
            longest_wait: headline.longest_wait,
            cause: headline.cause,
            clock_ahead_ns: 0,
        };
        Self { gaps, triggers, headline, as_of_unix_us, watched_until_unix_us, skeleton }
    }
}
