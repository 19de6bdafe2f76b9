//! The requests that the rates have just counted, so that one with several spans counts once and fails once.

use backtrail_model::outcome::{KIND_CONSUMER, KIND_SERVER};
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, LOOSE_VISIT};

/// A request's spans end together, so few others come between them.
const PLACES: usize = 4096;

/// Hashes of spans whose request has been counted. The lowest bit says that it has failed. A newer one takes an older one's place.
pub struct RecentRequests(Box<[u64; PLACES]>);

/// What a span adds to the counts.
pub struct News {
    pub is_request: bool,
    pub is_failure: bool,
}

impl Default for RecentRequests {
    fn default() -> Self {
        Self(Box::new([0; PLACES]))
    }
}

impl RecentRequests {
    /// Under a plug-in, a second span with the request's role is a child that has outlasted the first. A stock SDK's
    /// [nested](backtrail_rules::is_nested) span comes before its parent, which is the same request only if it is of the same kind.
    #[inline]
    pub fn note(&mut self, header: &Header, head: &SpanHead<'_>, is_nested: bool, has_failed: bool) -> News {
        let [own, parent] =
            [head.id, head.parent].map(|id| header.trace.spread(id ^ header.visit.rotate_left(32)) >> 1);
        let (sought, noted) = match (header.visit, u64::from(head.kind)) {
            (LOOSE_VISIT, kind @ (KIND_SERVER | KIND_CONSUMER)) => (own ^ kind, is_nested.then_some(parent ^ kind)),
            (LOOSE_VISIT, _) | (_, KIND_CONSUMER) => return News { is_request: true, is_failure: has_failed },
            _ => (parent, Some(own)),
        };
        let place = &mut self.0[sought as usize % PLACES];
        let is_known = *place >> 1 == sought;
        let had_failed = is_known && *place & 1 != 0;
        *place |= u64::from(is_known && has_failed);
        if let Some(noted) = noted {
            let place = &mut self.0[noted as usize % PLACES];
            let has_failed_sibling = *place == noted << 1 | 1;
            *place = noted << 1 | u64::from(has_failed || had_failed || has_failed_sibling);
        }
        News { is_request: !is_known, is_failure: has_failed && !had_failed }
    }
}
