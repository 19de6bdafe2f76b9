//! The evidence of format 4, which 0.4.0 wrote. Its headline lacks the clock's offset.
//!
//! Postcard names no fields, so these types must keep exactly the fields that 0.4.0 had, in their order.

use backtrail_model::{RootCause, Text, Wait};
use serde::Deserialize;

pub const VERSION: u8 = 4;

pub type Evidence = crate::format_5::Evidence<Headline>;

#[derive(Deserialize)]
pub struct Headline {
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

impl From<Headline> for backtrail_model::Headline {
    fn from(headline: Headline) -> Self {
        Self {
            service: headline.service,
            operation: headline.operation,
            start_unix_ns: headline.start_unix_ns,
            duration_ns: headline.duration_ns,
            spans: headline.spans,
            hosts: headline.hosts,
            response_ns: headline.response_ns,
            longest_wait: headline.longest_wait,
            cause: headline.cause,
            ..Self::default()
        }
    }
}
