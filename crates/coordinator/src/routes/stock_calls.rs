//! The calls of stock SDKs. They leave no record but a client's or a producer's span.

use backtrail_model::open_calls::OpenCall;
use backtrail_model::proto::{SpanHead, repeated};
use backtrail_model::record::LOOSE_VISIT;
use backtrail_model::{HostId, Text};
use backtrail_proof::{Facts, Target, VisitId};
use backtrail_rules::{Callee, Redactor};

use super::Sighting;

/// OTLP's span kinds `CLIENT` and `PRODUCER`.
const CALLING_KINDS: [u8; 2] = [3, 4];

/// The agent has redacted these spans already.
static NO_REDACTION: std::sync::LazyLock<Redactor> = std::sync::LazyLock::new(Redactor::default);

pub(super) struct StockCall {
    pub span: u64,
    /// The span's host and parent.
    pub caller: (HostId, u64),
    pub target: Target,
}

/// The ID, the hash and the host of each stock span, sorted. In Zipkin's model a callee's span has the ID of its call's.
pub(super) struct SharedIds(Vec<(u64, u64, HostId)>);

impl SharedIds {
    pub fn of(facts: &Facts) -> Self {
        let mut spans = Vec::from_iter(facts.loose().map(|mark| (mark.span, mark.hash, mark.visit.host)));
        spans.sort_unstable();
        Self(spans)
    }

    /// The host of another span with the ID of this call.
    pub fn callee(&self, call: u64, caller: HostId) -> Option<HostId> {
        let from_first = &self.0[self.0.partition_point(|it| it.0 < call)..];
        let spans = &from_first[..from_first.partition_point(|it| it.0 == call)];
        let hosts = spans.iter().map(|it| it.2);
        hosts.max_by_key(|&host| host != caller).filter(|_| spans[0].1 != spans[spans.len() - 1].1)
    }
}

/// Those among the seal's own spans, sorted by span. `None` if the trace has stock spans that nothing has checked.
pub(super) fn of(trace: &Sighting<'_>) -> Option<Vec<StockCall>> {
    let (marks, mut calls) = (&trace.facts.marks, Vec::new());
    if trace.facts.loose().next().is_none() {
        return Some(calls);
    }
    for (group, bytes) in trace.spans.filter(|_| trace.earlier.is_none_or(|earlier| earlier.0.is_some()))?.groups() {
        let visit = VisitId { host: HostId::of(&group.origin.source().host), id: LOOSE_VISIT };
        if marks.binary_search_by_key(&visit, |mark| mark.visit).is_err() {
            continue;
        }
        for span in repeated(&group.to_otlp(bytes).bytes, 2) {
            let head = SpanHead::scan_timing(span);
            let is_loose = || marks.binary_search_by_key(&(visit, head.id), |mark| (mark.visit, mark.span)).is_ok();
            if CALLING_KINDS.contains(&head.kind) && is_loose() {
                // A span that names no peer, such as a query of an embedded database, is known by its own name.
                let name = Some(Callee::of(span, &NO_REDACTION).name).filter(|name| !name.is_empty());
                let dialled = name.unwrap_or_else(|| backtrail_rules::name(head.name));
                let target = Target { dialled, service: Text::default() };
                calls.push(StockCall { span: head.id, caller: (visit.host, head.parent), target });
            }
        }
    }
    calls.sort_by_key(|call| call.span);
    calls.dedup_by_key(|call| call.span);
    Some(calls)
}

/// The stock calls that an earlier revision left open, and that are still so. Their spans are in the store.
pub(super) fn still_open(trace: &Sighting<'_>, fresh: &[StockCall]) -> Vec<OpenCall> {
    let facts = trace.facts;
    let shared = std::cell::LazyCell::new(|| SharedIds::of(facts));
    let has_child = |span| {
        shared.callee(span, HostId(0)).is_some()
            || facts.loose().any(|mark| mark.parent_span == span)
            || facts.visits.iter().any(|visit| visit.begin.is_some_and(|begin| begin.parent_span == span))
    };
    let is_still_open = |call: &&OpenCall| match call.span {
        0 => facts.loose().next().is_some(),
        span => {
            facts.loose().any(|mark| mark.span == span)
                && fresh.binary_search_by_key(&span, |call| call.span).is_err()
                && (call.is_received || !has_child(span))
        }
    };
    trace.earlier.iter().flat_map(|earlier| earlier.iter()).filter(is_still_open).cloned().collect()
}
