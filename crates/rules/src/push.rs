//! Requests by which a queue delivers a message. Their sender may be of any age, unlike a caller that waits.

use backtrail_model::proto::SpanHead;
use serde::Deserialize;

use crate::attribute::{self, field};
use crate::pattern::Pattern;

/// Attributes that only the span of a delivery has.
const DELIVERY_KEYS: [&str; 2] = ["messaging.system", "cloudevents.event_id"];
const USER_AGENT_KEYS: [&str; 2] = ["user_agent.original", "http.user_agent"];
/// How the user agents of hosted queues begin.
const QUEUES: [&str; 6] = [
    "Amazon Simple Notification Service Agent",
    "Amazon/EventBridge/",
    "aws-sqsd/",
    "APIs-Google",
    "CloudPubSub-Google",
    "Google-Cloud-Tasks",
];

/// Declares that a queue delivers to these operations.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Endpoint {
    #[serde(default)]
    service: Pattern,
    #[serde(default)]
    operation: Pattern,
}

/// Whether a request's own span shows, or one of `endpoints` declares, that it is a delivery.
pub(crate) fn is_delivery(endpoints: &[Endpoint], service: &str, span: &[u8]) -> bool {
    let value = |key: &str| attribute::find(span, field::SPAN_ATTRIBUTES, key);
    let is_queue = |agent: &[u8]| QUEUES.iter().any(|queue| agent.starts_with(queue.as_bytes()));
    let head = SpanHead::scan(span);
    // A request with no parent has no sender to miss.
    head.parent != 0
        && (endpoints.iter().any(|it| it.service.matches_service(service) && it.operation.matches(head.name))
            || DELIVERY_KEYS.into_iter().any(|key| value(key).is_some())
            || USER_AGENT_KEYS.into_iter().filter_map(value).any(|agent| is_queue(&attribute::text(agent))))
}
