//! Gathers the facts of one piece from its records.

use backtrail_model::proto::SpanHead;
use backtrail_model::record::{self, Body, LOOSE_VISIT, Record, flag};
use backtrail_model::trail::{self, Crumbs, Trail};
use backtrail_model::{Crumb, Text};
use backtrail_proof::{Begin, Call, CallId, FRESH, Mark, Reply, Sent, Target, Visit, VisitId};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::inbound::{Arrival, Contents};

/// A record is joined to a fact only among the last few; the rest are joined when the facts are tidied.
const LOOK_BACK: usize = 8;
const MAX_NAME_BYTES: usize = 256;

/// What tells a record from another of its visit, given its kind and its bytes after the header.
pub(crate) fn mark_hash(kind: u8, body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, kind.into())
}

type Name<'a> = &'a [u8];

pub(super) struct PieceReader<'a> {
    pub arrival: Arrival,
    pub facts: &'a mut Contents,
    /// For each call sent: its place, what it dialled, and its service.
    pub targets: SmallVec<[(usize, Name<'a>, Name<'a>); 4]>,
}

impl<'a> PieceReader<'a> {
    pub(super) fn note(&mut self, visit: VisitId, record: &Record<'a>, bytes: &[u8]) {
        let flags = record.header.flags;
        let is_loose = visit.id == LOOSE_VISIT;
        let is_marked = is_loose || flags & flag::REPEATABLE != 0;
        let mut head = SpanHead::default();
        match record.body {
            Body::Begin { parent_span, trail, .. } => {
                let trail = Trail::parse(trail);
                let call = trail.map(|trail| CallId { span: trail.span, number: trail.number });
                let caller = trail.and_then(|trail| self.add_crumbs(trail.crumbs));
                return self.visit(visit).begin = Some(Begin { parent_span, call, caller });
            }
            Body::End { .. } if flags & flag::CRASHED != 0 => return self.visit(visit).has_crashed = true,
            Body::End { records } => return self.visit(visit).end = Some(records),
            Body::Span(span) if is_marked => {
                head = SpanHead::scan(span);
                if is_loose && head.start_unix_ns > 0 {
                    let lasted_ms = 1 + head.duration_ns().unwrap_or(0) / 1_000_000;
                    self.arrival.longest_loose_ms = self.arrival.longest_loose_ms.max(lasted_ms);
                }
            }
            Body::Span(_) | Body::Templated { .. } => {}
            Body::Call { span, number, dialled, service } => {
                let place = self.call(visit, number);
                self.targets.push((place, dialled, service));
                self.facts.calls[place].sent =
                    Some(Sent { span, is_message: flags & flag::MESSAGE != 0, target: None });
            }
            Body::Reply { number, trail } => {
                let (replier, place) = (self.add_crumbs(Crumbs::of_reply(trail)), self.call(visit, number));
                let has_trail = trail.len() > trail::CRUMB_LEN && trail[0] == trail::VERSION;
                self.facts.calls[place].reply =
                    Some(Reply { has_trail, replier, is_direct: flags & flag::DIRECT != 0 });
            }
        }
        if is_marked {
            let hash = mark_hash(bytes[3], &bytes[record::HEADER_LEN..]);
            self.facts.marks.push(Mark { visit, hash, span: head.id, parent_span: head.parent, layer: FRESH });
        }
        if !is_loose {
            let visit = self.visit(visit);
            visit.records += u32::from(!is_marked);
            visit.spans += u32::from(!is_marked && matches!(record.body, Body::Span(_)));
        }
    }

    /// Returns the nearest.
    fn add_crumbs(&mut self, crumbs: Crumbs<'_>) -> Option<Crumb> {
        for crumb in crumbs.iter() {
            if !self.facts.crumbs[self.arrival.crumbs.range().start..]
                .iter()
                .rev()
                .take(4 * LOOK_BACK)
                .any(|&known| known == crumb)
            {
                self.facts.crumbs.push(crumb);
            }
        }
        crumbs.nearest()
    }

    fn visit(&mut self, id: VisitId) -> &mut Visit {
        let place = find_or_add(
            &mut self.facts.visits,
            self.arrival.visits.range().start,
            |visit| visit.id == id,
            || Visit::new(id),
        );
        &mut self.facts.visits[place]
    }

    fn call(&mut self, visit: VisitId, number: u32) -> usize {
        let is_it = |call: &Call| (call.visit, call.number) == (visit, number);
        find_or_add(&mut self.facts.calls, self.arrival.calls.range().start, is_it, || Call {
            visit,
            number,
            layer: FRESH,
            sent: None,
            reply: None,
        })
    }

    pub(super) fn finish(mut self) -> Arrival {
        for (place, dialled, service) in self.targets {
            // A direct reply's crumb names the callee, and so its other names are not worth keeping.
            let call = &mut self.facts.calls[place];
            let is_named = call.reply.is_some_and(|reply| reply.is_direct && reply.replier.is_some());
            if let Some(sent) = call.sent.as_mut().filter(|_| !is_named) {
                sent.target = Some(Box::new(Target { dialled: name(dialled), service: name(service) }));
            }
        }
        let (arrival, facts) = (&mut self.arrival, &self.facts);
        arrival.visits.end_with(&facts.visits);
        arrival.calls.end_with(&facts.calls);
        arrival.marks.end_with(&facts.marks);
        arrival.crumbs.end_with(&facts.crumbs);
        arrival.spans.end_with(&facts.spans);
        self.arrival
    }
}

fn find_or_add<T>(facts: &mut Vec<T>, first: usize, is_it: impl Fn(&T) -> bool, new: impl FnOnce() -> T) -> usize {
    let back = facts[first..].iter().rev().take(LOOK_BACK).position(is_it);
    if back.is_none() {
        facts.push(new());
    }
    facts.len() - 1 - back.unwrap_or(0)
}

/// A client's bytes as a name of bounded length.
fn name(bytes: &[u8]) -> Text {
    Text::from(String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_NAME_BYTES)]))
}
