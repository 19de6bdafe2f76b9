//! Requests by which a queue delivers a message. Their sender may be of any age, unlike a caller that waits.

use backtrail_model::delivery;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::CANCELLED_KEY;
use serde::Deserialize;

use crate::attribute::{self, field};
use crate::pattern::Pattern;

/// Declares that a queue delivers to these operations.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Endpoint {
    #[serde(default)]
    pub service: Pattern,
    #[serde(default)]
    operation: Pattern,
}

/// Whether a request's own span shows, or one of `endpoints` declares, that it is a delivery.
pub(crate) fn is_delivery(endpoints: &[Endpoint], service: &str, span: &[u8]) -> bool {
    let text = |key| attribute::find(span, field::SPAN_ATTRIBUTES, key).map(attribute::text);
    let head = SpanHead::scan(span);
    // A request with no parent has no sender to miss.
    head.parent != 0 && (is_declared(endpoints, service, head.name) || delivery::is_shown_by(text))
}

pub(crate) fn is_declared(endpoints: &[Endpoint], service: &str, operation: &[u8]) -> bool {
    endpoints.iter().any(|it| it.service.matches_service(service) && it.operation.matches(operation))
}

/// An inner request shows this by an attribute, since its SDK may not know it for a delivery.
pub fn is_cancelled(span: &[u8]) -> bool {
    attribute::find(span, field::SPAN_ATTRIBUTES, CANCELLED_KEY).is_some()
}
