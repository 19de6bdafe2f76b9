//! Gathers the facts of one piece from its records, on its agent.

use backtrail_model::identity::Identifier;
use backtrail_model::proto::{Fields, SpanHead, Value};
use backtrail_model::record::{self, Body, Header, LOOSE_VISIT, Record, flag};
use backtrail_model::trail::{self, Trail};
use backtrail_model::{HostId, Text};
use backtrail_proof::{Begin, Call, CallId, FRESH, Facts, Mark, Reply, Sent, Target, Visit, VisitId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::facts::{self, Crumbs};

const MAX_NAME_BYTES: usize = 256;
const KIND_SERVER: u8 = 2;
const KIND_CONSUMER: u8 = 5;

/// What tells a record from another of its visit, given its kind and its bytes after the header.
pub fn mark_hash(kind: u8, body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, kind.into())
}

/// Keep one for each thread: it reuses its buffers.
#[derive(Debug, Default)]
pub(super) struct Gatherer {
    facts: Facts,
    pub crumbs: Crumbs,
    longest_loose_ms: u64,
    /// Each call's visit and number, and where its two names begin, meet and end in `names`. Most are never sent.
    targets: Vec<((u64, u32), [usize; 3])>,
    names: Vec<u8>,
}

impl Gatherer {
    /// Whether the record is known by its bytes, and not counted. Such a span must be added as OTLP.
    pub(super) fn is_marked(header: &Header) -> bool {
        header.visit == LOOSE_VISIT || header.flags & flag::REPEATABLE != 0
    }

    /// `body` is the record's bytes after its header, and `identifier` is its source's.
    pub(super) fn add(&mut self, record: &Record<'_>, (kind, body): (u8, &[u8]), identifier: Identifier) {
        let (flags, visit) = (record.header.flags, VisitId { host: HostId(0), id: record.header.visit });
        let (is_loose, is_marked) = (visit.id == LOOSE_VISIT, Self::is_marked(&record.header));
        let (mut head, call) = (SpanHead::default(), Call { visit, number: 0, layer: FRESH, sent: None, reply: None });
        match record.body {
            Body::Begin { parent_span, trail, .. } => {
                let trail = Trail::parse(trail);
                let call = trail.map(|trail| CallId { span: trail.span, number: trail.number });
                let caller = trail.and_then(|trail| trail.crumbs.nearest());
                self.crumbs.extend(trail.into_iter().flat_map(|trail| trail.crumbs.iter()));
                let is_receipt = flags & flag::RECEIPT != 0;
                self.visit(visit).is_consumer |= flags & flag::CONSUMER != 0;
                return self.visit(visit).begin = Some(Begin { parent_span, call, caller, is_receipt });
            }
            Body::End { .. } if flags & flag::CRASHED != 0 => return self.visit(visit).has_crashed = true,
            Body::End { records } => return self.visit(visit).end = Some(records),
            Body::Span(span) if is_marked => {
                head = SpanHead::scan(span);
                if is_loose && head.start_unix_ns > 0 {
                    let lasted_ms = 1 + head.duration_ns().unwrap_or(0) / 1_000_000;
                    self.longest_loose_ms = self.longest_loose_ms.max(lasted_ms);
                }
            }
            Body::Span(_) | Body::Templated { .. } => {}
            Body::Call { span, number, dialled, service } => {
                let start = self.names.len();
                self.names.extend_from_slice(dialled);
                self.names.extend_from_slice(service);
                self.targets.push(((visit.id, number), [start, start + dialled.len(), self.names.len()]));
                let sent = Some(Sent { span, is_message: flags & flag::MESSAGE != 0, target: None });
                self.facts.calls.push(Call { number, sent, ..call });
            }
            Body::Reply { number, trail } => {
                let crumbs = trail::Crumbs::of_reply(trail);
                let has_trail = trail.len() > trail::CRUMB_LEN && trail[0] == trail::VERSION;
                let reply = Some(Reply { has_trail, replier: crumbs.nearest(), is_direct: flags & flag::DIRECT != 0 });
                self.crumbs.extend(crumbs.iter());
                self.facts.calls.push(Call { number, reply, ..call });
            }
        }
        if is_marked {
            let (hash, identity) = (mark_hash(kind, body), (head.id != 0).then(|| identifier.identify(body)));
            self.facts.marks.push(Mark {
                visit,
                hash,
                span: head.id,
                parent_span: head.parent,
                identity,
                has_local_parent: is_loose && has_local_parent(&head, body),
                layer: FRESH,
            });
        }
        if !is_loose {
            let visit = self.visit(visit);
            visit.is_consumer |= flags & flag::TOP != 0 && head.kind == KIND_CONSUMER;
            visit.records += u32::from(!is_marked);
            visit.spans += u32::from(!is_marked && kind == record::kind::SPAN);
        }
    }

    pub(super) fn note_consumer(&mut self, id: u64) {
        self.visit(VisitId { host: HostId(0), id }).is_consumer = true;
    }

    /// A visit whose records are not in a row is joined when the facts are tidied.
    fn visit(&mut self, id: VisitId) -> &mut Visit {
        if self.facts.visits.last().is_none_or(|last| last.id != id) {
            self.facts.visits.push(Visit::new(id));
        }
        self.facts.visits.last_mut().expect("it has one")
    }

    /// Appends the piece's facts, and returns how long its longest loose span took, or zero.
    pub(super) fn finish(&mut self, out: &mut Vec<u8>) -> u64 {
        self.facts.tidy();
        self.targets.sort_unstable();
        for Call { visit, number, sent, reply, .. } in &mut self.facts.calls {
            // A direct reply's crumb names the callee, and so its other names are not worth keeping.
            let is_named = reply.is_some_and(|reply| reply.is_direct && reply.replier.is_some());
            if let Some(sent) = sent.as_mut().filter(|_| !is_named) {
                let place = self.targets.partition_point(|&(call, _)| call < (visit.id, *number));
                let (_, [start, middle, end]) = self.targets[place];
                let (dialled, service) = (name(&self.names[start..middle]), name(&self.names[middle..end]));
                sent.target = Some(Box::new(Target { dialled, service }));
            }
        }
        self.targets.clear();
        self.names.clear();
        facts::write(&self.facts, std::mem::take(&mut self.crumbs), out);
        self.facts.visits.clear();
        self.facts.calls.clear();
        self.facts.marks.clear();
        std::mem::take(&mut self.longest_loose_ms)
    }
}

/// By the span's flags. A server's or a consumer's parent may have been made by hand from a request's headers.
fn has_local_parent(head: &SpanHead<'_>, span: &[u8]) -> bool {
    // Bit 8 says that it is known whether the parent is remote, and bit 9 that it is.
    let is_local = |field| matches!(field, (16, Value::Fixed32(flags)) if flags & 0x300 == 0x100);
    ![KIND_SERVER, KIND_CONSUMER].contains(&head.kind) && Fields::new(span).any(is_local)
}

/// A client's bytes as a name of bounded length.
fn name(bytes: &[u8]) -> Text {
    Text::from(String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_NAME_BYTES)]))
}
