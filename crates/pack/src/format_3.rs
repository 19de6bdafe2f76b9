//! The evidence and outlines of formats 2 and 3, which versions before 0.4.0 wrote.
//!
//! Postcard names no fields, so these types must keep exactly the fields that those versions had, in their order.

use backtrail_model::open_calls::HostMask;
use backtrail_model::{Category, Class, GapReason, Text};
use serde::Deserialize;

use crate::Verdict;

/// The last format with these types.
pub const VERSION: u8 = 3;

#[derive(Deserialize)]
pub struct Evidence {
    gaps: Vec<Gap>,
    triggers: Vec<TriggerNote>,
    headline: Headline,
    #[serde(with = "serde_bytes")]
    skeleton: Vec<u8>,
}

#[derive(Deserialize)]
struct Gap {
    host: Option<Text>,
    reason: GapReason,
    detail: Text,
    parent_span: u64,
}

#[derive(Deserialize)]
struct TriggerNote {
    host: Text,
    class: Class,
    unix_us: u64,
    rule: Text,
    service: Text,
    operation: Text,
    error: Text,
}

#[derive(Deserialize)]
struct Headline {
    service: Text,
    operation: Text,
    start_unix_ns: u64,
    duration_ns: u64,
    spans: u64,
    hosts: u32,
}

#[derive(Deserialize)]
pub struct Outline {
    start_unix_ns: u64,
    duration_ns: u64,
    spans: u64,
    class: Category,
    verdict: Verdict,
    kind: u64,
}

impl From<Evidence> for crate::Evidence {
    fn from(Evidence { gaps, triggers, headline, skeleton }: Evidence) -> Self {
        let gap = |Gap { host, reason, detail, parent_span }: Gap| backtrail_model::Gap {
            host,
            reason,
            cause: None,
            detail,
            parent_span,
        };
        let trigger = |TriggerNote { host, class, unix_us, rule, service, operation, error }: TriggerNote| {
            let cause = backtrail_model::Cause { rule, service, operation, error, ..Default::default() };
            backtrail_model::TriggerNote { host, class, unix_us, cause }
        };
        let Headline { service, operation, start_unix_ns, duration_ns, spans, hosts } = headline;
        Self {
            unruled_gaps: None,
            gaps: gaps.into_iter().map(gap).collect(),
            triggers: triggers.into_iter().map(trigger).collect(),
            trigger_count: backtrail_model::TriggerCount::UNCOUNTED,
            headline: backtrail_model::Headline {
                service,
                operation,
                start_unix_ns,
                duration_ns,
                spans,
                hosts,
                ..Default::default()
            },
            as_of_unix_us: 0,
            watched_until_unix_us: 0,
            skeleton,
        }
    }
}

impl From<Outline> for crate::Outline {
    fn from(Outline { start_unix_ns, duration_ns, spans, class, verdict, kind }: Outline) -> Self {
        let (is_manual, is_near, suspects) = (class == Category::Manual, verdict == Verdict::Unverified, HostMask::ALL);
        Self {
            start_unix_ns,
            duration_ns,
            active_ns: duration_ns,
            spans,
            class,
            is_manual,
            verdict,
            kind,
            is_near,
            suspects,
        }
    }
}
