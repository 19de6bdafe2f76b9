//! Lists every stock SDK's request to a coordinator, which tests this host's beliefs against the trace's other requests.
//!
//! Probes are a sample, so they can miss a rare caller. The census has every request, for five bytes each.

use std::collections::BTreeMap;

use backtrail_model::proto::SpanHead;
use backtrail_model::trail::is_marked;
use backtrail_model::{Fingerprint, OperationKey, TraceId};
use backtrail_wire::ancestry::{CENSUS_MS, FromHost, Stray, Tally};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::ToCoordinator;

use super::{has_unknown_caller, is_call, operations};
use crate::core::Agent;

/// Traces fall into `1 << SHARE_BITS` shares, and all hosts send a share to the same coordinator.
const SHARE_BITS: usize = 6;

#[derive(Debug, Default)]
pub(super) struct Census {
    /// Each with its operation, and whether a stock SDK may have called it.
    requests: Vec<(u64, bool, Fingerprint)>,
    pub due_ms: Option<u64>,
}

impl Agent {
    #[inline]
    pub(in crate::core) fn enrol(&mut self, trace: TraceId, head: &SpanHead<'_>, operation: u64) {
        // A plug-in reports no census, so its callee stands for the entry above it.
        let may_be_call = head.parent != 0 && is_call(head) && !is_marked(head.parent);
        let census = &mut self.suspects.census;
        census.requests.push((operation, may_be_call, self.settings.key.fingerprint(trace)));
        census.due_ms.get_or_insert(self.now.ms + CENSUS_MS);
    }

    pub(super) fn send_census(&mut self) {
        let now_ms = self.now.ms;
        if self.suspects.census.due_ms.is_none_or(|due_ms| now_ms < due_ms) {
            return;
        }
        let mut requests = std::mem::take(&mut self.suspects.census).requests;
        requests.sort_unstable();
        let (mut owners, mut by_link) = ([None; 1 << SHARE_BITS], BTreeMap::<usize, Vec<Tally>>::new());
        for alike in requests.chunk_by(|one, other| (one.0, one.1) == (other.0, other.1)) {
            let ((operation, may_be_call, _), mut traces) = (alike[0], BTreeMap::<usize, Vec<Fingerprint>>::new());
            for share in alike.chunk_by(|one, other| share_of(one.2) == share_of(other.2)) {
                let number = share_of(share[0].2);
                let owner = owners[number].get_or_insert_with(|| self.taker_of(TraceId::from(number as u128)));
                owner.iter().for_each(|&link| traces.entry(link).or_default().extend(share.iter().map(|it| it.2)));
            }
            let are_calls = may_be_call && self.suspects.operations.get(operation).enters_fleet(now_ms) == Some(false);
            for (link, traces) in traces {
                by_link.entry(link).or_default().push(Tally {
                    operation,
                    are_calls,
                    traces: Fingerprints::packed(&traces),
                });
            }
        }
        for (link, tallies) in by_link {
            self.links[link].out.push(ToCoordinator::Ancestry(FromHost::Census(tallies)));
        }
    }

    pub(super) fn probe_stray(&mut self, Stray { operation, fingerprint, waited_ms }: Stray) {
        if !self.suspects.operations.begin_stray_probe(operation, self.now.ms) {
            return;
        }
        match self.parent_of(Fingerprint(fingerprint), operation) {
            Some((trace, parent)) => {
                let came_ms = self.now.ms.saturating_sub(u64::from(waited_ms) + CENSUS_MS);
                let suspect = self.new_suspect(trace, parent, operation);
                self.open_suspect(trace, suspect, operation, came_ms, None).is_stray = true;
            }
            None => self.suspects.operations.end_probe(operation),
        }
    }

    /// Of the operation's topmost request in that trace, which is the one that ended last.
    fn parent_of(&mut self, fingerprint: Fingerprint, operation: u64) -> Option<(TraceId, u64)> {
        let key = self.settings.key;
        self.find_all(&[fingerprint].into_iter().collect()).into_iter().find_map(|(trace, hash)| {
            let (spans, _) = self.spans_of(trace, hash);
            let requests = spans.iter().filter_map(|(header, span)| {
                let head = Some(SpanHead::scan(span)).filter(|head| has_unknown_caller(header, head))?;
                let names = self.judge.cause("", span, &self.sources.get(header.source)?.source);
                let rows = [key.operation(&names.operation), OperationKey::OTHERS];
                rows.iter().any(|&row| operations::key(&names.service, row) == operation).then_some(head)
            });
            requests.max_by_key(|head| head.end_unix_ns).map(|head| (trace, head.parent))
        })
    }
}

fn share_of(Fingerprint(bits): Fingerprint) -> usize {
    (bits >> (8 * Fingerprint::BYTES - SHARE_BITS)) as usize
}
