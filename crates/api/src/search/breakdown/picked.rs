//! Which requests a baseline is a fair sample of.

use backtrail_model::service::answers_to;
use backtrail_model::{Cause, Text};

use super::values::Place;
use crate::keep::FILTERED;

/// Whether a request that was picked for this cause is a usual one at the place. `entry` is the request's service and
/// operation, if the flagged requests enter there too.
///
/// It must have been picked by no more than that place or that entry. Requests that were picked for passing through
/// anything else share whatever leads there.
pub(super) fn stands_for(picked: &Cause, place: &Place, entry: Option<&(Text, Text)>) -> bool {
    is_usual_at(picked, &place.service, &place.name)
        || entry.is_some_and(|(service, operation)| is_usual_at(picked, service, operation))
}

/// Whether a request was picked by no more than that it has this operation.
pub(in crate::search) fn is_usual_at(picked: &Cause, service: &Text, operation: &Text) -> bool {
    !picked.rule.ends_with(FILTERED)
        && (picked.service.is_empty() || answers_to(&backtrail_rules::name(service.as_bytes()), &picked.service))
        && (picked.operation.is_empty() || picked.operation == *operation)
}
