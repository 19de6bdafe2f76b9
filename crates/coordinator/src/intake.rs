//! Splits pieces into facts and span bytes. Each link does this on its own thread, so the threads that decide
//! never touch a span.

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::fetch::{fetch, fetch_count};
use backtrail_model::proto::{self, SpanHead, Value};
use backtrail_model::record::{self, Body, LOOSE_VISIT, Record, flag};
use backtrail_model::trail::{Crumbs, Trail};
use backtrail_model::{Crumb, HostId, Source, SpanGroup, Text};
use backtrail_wire::link::{Piece, ToCoordinator};
use backtrail_wire::uplink::Received;
use bytes::Bytes;
use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::evidence::{Begin, Call, CallId, End, Mark, Reply, Sent, ServiceId, Target, Visit, VisitId};
use crate::fleet::LinkId;
use crate::headline::Title;
use crate::inbound::{Digest, Facts, Inbound, Item, Places, Read};
use crate::table::{part_of_ticket, part_of_trace};

/// A link that defines more sources than this is closed, and starts afresh.
const MAX_SOURCES: usize = 1 << 16;
/// A record is joined to a fact only among the last few; the rest are joined when the evidence is tidied.
const LOOK_BACK: usize = 8;
/// A fresh buffer is not in the cache, so this much of it is asked for before it is written.
const FETCHED_AHEAD: usize = 2048;
const MAX_NAME_BYTES: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum IntakeError {
    #[error("the agent sent a piece before its hello")]
    NoHello,
    #[error("the agent sent a malformed record")]
    Malformed,
    #[error("the agent used source {0} without defining it")]
    UnknownSource(u32),
    #[error("the agent defined over {MAX_SOURCES} sources")]
    TooManySources,
}

/// Spans in a row that share a visit and a source.
struct Run {
    /// Its part, and its place among that share's spans.
    place: (usize, usize),
    visit: VisitId,
    source: u32,
    count: u32,
    bytes: Range<usize>,
}

/// The spans of one read, which share a buffer.
#[derive(Default)]
struct Spans {
    bytes: Vec<u8>,
    runs: SmallVec<[Run; 16]>,
}

/// The receiving side of one link.
#[derive(Debug, Default)]
pub struct Intake {
    host: Option<HostId>,
    sources: HashMap<u32, (Arc<Source>, ServiceId)>,
}

impl Intake {
    /// Adds the link's next messages to `inbound`. After an error, close the link.
    pub(crate) fn digest(
        &mut self,
        link: LinkId,
        received: &mut Received,
        inbound: &mut Inbound,
    ) -> Result<(), IntakeError> {
        let (mut read, before) = (Read::default(), inbound.messages.len());
        let result = self.sort(received, &mut read, inbound);
        inbound.reads.push(Read {
            link: result.is_ok().then_some(link),
            messages: inbound.messages.len() - before,
            ..read
        });
        result
    }

    fn sort(&mut self, received: &mut Received, read: &mut Read, inbound: &mut Inbound) -> Result<(), IntakeError> {
        let mut spans = Spans { bytes: Vec::with_capacity(room_for_spans(&received.records)), runs: SmallVec::new() };
        let count = received.messages.len();
        let ahead = spans.bytes.capacity().min(FETCHED_AHEAD);
        fetch(&spans.bytes.spare_capacity_mut()[..ahead]);
        // A host that can send but not receive goes on offering, reporting and streaming, which is no sign that it will
        // answer. An answer may be queued behind bulk, though, and credit bounds that.
        read.is_answering =
            received.messages.iter().all(|(message, _)| matches!(message, ToCoordinator::Source { .. }));
        let note_loss = |known: Option<u64>, told: Option<u64>| known.into_iter().chain(told).min();
        for (message, place) in received.messages.drain(..) {
            let (part, item) = match message {
                ToCoordinator::Piece(piece) => {
                    (read.pieces, read.record_bytes) = (read.pieces + 1, read.record_bytes + place.len() as u32);
                    read.has_more |= piece.more;
                    read.loss_ms_ago = note_loss(read.loss_ms_ago, piece.loss_ms_ago);
                    let part = part_of_ticket(piece.ticket);
                    let facts = &mut inbound.shares[part].open(count).facts;
                    (part, Item::Piece(self.split(piece, &received.records[place], facts, &mut spans)?))
                }
                ToCoordinator::Offer(offer) => (part_of_trace(offer.trace), Item::Offer(offer)),
                ToCoordinator::GaveUp { ticket } => (part_of_ticket(ticket), Item::GaveUp(ticket)),
                ToCoordinator::Source { number, source } => {
                    if self.sources.contains_key(&number) {
                        self.hand_over(std::mem::take(&mut spans), inbound)?;
                    }
                    let service = ServiceId::of(source.service.as_bytes());
                    self.sources.insert(number, (Arc::from(source), service));
                    if self.sources.len() > MAX_SOURCES {
                        return Err(IntakeError::TooManySources);
                    }
                    continue;
                }
                other => {
                    match &other {
                        ToCoordinator::Hello { info, .. } => self.host = Some(HostId::of(&info.name)),
                        ToCoordinator::RollAnswer(answer) => {
                            read.loss_ms_ago = note_loss(read.loss_ms_ago, answer.loss_ms_ago);
                        }
                        _ => {}
                    }
                    read.is_answering |= matches!(
                        other,
                        ToCoordinator::Pong | ToCoordinator::RollAnswer(_) | ToCoordinator::Hello { .. }
                    );
                    inbound.messages.push(other);
                    continue;
                }
            };
            inbound.shares[part].open(count).items.push((inbound.reads.len() as u32, item));
        }
        read.is_answering |= read.has_more;
        self.hand_over(spans, inbound)
    }

    /// Counting a reference waits for every earlier write, most of which miss the cache. So a read's are counted together.
    fn hand_over(&self, spans: Spans, inbound: &mut Inbound) -> Result<(), IntakeError> {
        let all = Bytes::from(spans.bytes);
        for Run { place: (part, place), visit, source, count, bytes } in spans.runs {
            let group = SpanGroup { source: Arc::clone(&self.source(source)?.0), count, bytes: all.slice(bytes) };
            inbound.shares[part].facts.spans[place] = Some((visit, group));
        }
        Ok(())
    }

    fn source(&self, number: u32) -> Result<&(Arc<Source>, ServiceId), IntakeError> {
        self.sources.get(&number).ok_or(IntakeError::UnknownSource(number))
    }

    fn split(&self, piece: Piece, records: &[u8], facts: &mut Facts, spans: &mut Spans) -> Result<Digest, IntakeError> {
        let host = self.host.ok_or(IntakeError::NoHello)?;
        let Piece { ticket, asks, more, crumbs, age_ms, evicted, .. } = piece;
        let (Spans { bytes: span_bytes, runs }, part) = (spans, part_of_ticket(ticket));
        let digest = Digest {
            ticket,
            asks,
            more,
            age_ms,
            evicted,
            record_bytes: records.len() as u32,
            visits: Places::after(&facts.visits),
            calls: Places::after(&facts.calls),
            marks: Places::after(&facts.marks),
            crumbs: Places::after(&facts.crumbs),
            spans: Places::after(&facts.spans),
            ..Digest::default()
        };
        facts.crumbs.extend(crumbs);
        let mut reader = PieceReader { intake: self, digest, facts, targets: SmallVec::new() };
        let mut open_run = None;
        for parsed in record::records(records) {
            let (record, bytes) = parsed.map_err(|_| IntakeError::Malformed)?;
            let visit = VisitId { host, id: record.header.visit };
            reader.note(visit, &record, bytes)?;
            let Body::Span(span) = record.body else { continue };
            if open_run.replace((visit, record.header.source)) != open_run {
                let (source, place) = (record.header.source, (part, reader.facts.spans.len()));
                fetch_count(&self.source(source)?.0);
                reader.facts.spans.push(None);
                runs.push(Run { place, visit, source, count: 0, bytes: span_bytes.len()..span_bytes.len() });
            }
            proto::write_field(span_bytes, 2, Value::Bytes(span));
            span_bytes.spare_capacity_mut().get(FETCHED_AHEAD..FETCHED_AHEAD + span.len()).inspect(|&room| fetch(room));
            let run = runs.last_mut().expect("one is open");
            (run.count, run.bytes.end) = (run.count + 1, span_bytes.len());
        }
        Ok(reader.finish())
    }
}

/// A span's field has a tag and a length of at most four bytes where its record has a header.
fn room_for_spans(records: &[u8]) -> usize {
    let spans = record::records(records).flatten().filter_map(|(record, _)| match record.body {
        Body::Span(span) => Some(5 + span.len()),
        _ => None,
    });
    spans.sum()
}

type Name<'a> = &'a [u8];

/// Gathers the facts of one piece.
struct PieceReader<'a> {
    intake: &'a Intake,
    digest: Digest,
    facts: &'a mut Facts,
    /// For each call sent: its place, what it dialled, and its service.
    targets: SmallVec<[(usize, Name<'a>, Name<'a>); 4]>,
}

impl<'a> PieceReader<'a> {
    fn note(&mut self, visit: VisitId, record: &Record<'a>, bytes: &[u8]) -> Result<(), IntakeError> {
        let flags = record.header.flags;
        let is_loose = visit.id == LOOSE_VISIT;
        let is_marked = is_loose || flags & flag::REPEATABLE != 0;
        let is_entry = flags & flag::ENTRY != 0;
        let mut head = SpanHead::default();
        match record.body {
            Body::Begin { start_unix_ns, parent_span, trail, operation, .. } => {
                let (source, service) = self.intake.source(record.header.source)?;
                let trail = Trail::parse(trail);
                let call = trail.map(|trail| CallId { span: trail.span, number: trail.number });
                let caller = trail.and_then(|trail| self.add_crumbs(trail.crumbs));
                self.visit(visit).begin = Some(Begin { parent_span, call, caller, service: *service });
                if is_entry || call.is_none() {
                    let head = SpanHead { parent: parent_span, name: operation, start_unix_ns, ..head };
                    Title::offer(&mut self.digest.title, &head, call.is_none(), source);
                }
                return Ok(());
            }
            Body::End { records } => {
                let end = if flags & flag::CRASHED == 0 { End::Counted(records) } else { End::Crashed };
                let visit = self.visit(visit);
                visit.end = visit.end.max(end);
                return Ok(());
            }
            Body::Span(span) if is_marked || flags & flag::TOP != 0 => {
                // A consumer is flagged as an entry too; only its Begin shows that a trail led to it.
                let is_trailed = !is_loose && self.visit(visit).begin.is_some_and(|begin| begin.call.is_some());
                let may_name_trace = is_loose || (flags & flag::TOP != 0 && (is_entry || !is_trailed));
                if is_marked || may_name_trace {
                    head = SpanHead::scan(span);
                }
                if may_name_trace {
                    let source = &self.intake.source(record.header.source)?.0;
                    Title::offer(&mut self.digest.title, &head, is_entry && !is_trailed, source);
                }
                if is_loose {
                    self.digest.loose_end_unix_ns = self.digest.loose_end_unix_ns.max(head.end_unix_ns);
                }
                if is_loose && head.start_unix_ns > 0 {
                    let lasted_ms = head.end_unix_ns.saturating_sub(head.start_unix_ns) / 1_000_000;
                    self.digest.longest_loose_ms = self.digest.longest_loose_ms.max(lasted_ms);
                }
            }
            Body::Span(_) => {}
            Body::Call { span, number, dialled, service } => {
                let place = self.call(visit, number);
                self.targets.push((place, dialled, service));
                let service = (!service.is_empty()).then(|| ServiceId::of(service));
                self.facts.calls[place].sent =
                    Some(Sent { span, message: flags & flag::MESSAGE != 0, service, target: None });
            }
            Body::Reply { number, trail } => {
                let (replier, place) = (self.add_crumbs(Crumbs::of_reply(trail)), self.call(visit, number));
                self.facts.calls[place].reply = Some(Reply { replier, direct: flags & flag::DIRECT != 0 });
            }
        }
        if is_marked {
            let hash = xxh3_64_with_seed(&bytes[record::HEADER_LEN..], u64::from(bytes[3]));
            self.facts.marks.push(Mark { visit, hash, span: head.id, parent_span: head.parent });
        }
        if !is_loose {
            let visit = self.visit(visit);
            visit.records += u32::from(!is_marked);
            visit.spans += u32::from(!is_marked && matches!(record.body, Body::Span(_)));
        }
        Ok(())
    }

    /// Returns the nearest.
    fn add_crumbs(&mut self, crumbs: Crumbs<'_>) -> Option<Crumb> {
        for crumb in crumbs.iter() {
            if !self.facts.crumbs[self.digest.crumbs.range().start..]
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
            self.digest.visits.range().start,
            |visit| visit.id == id,
            || Visit::new(id),
        );
        &mut self.facts.visits[place]
    }

    fn call(&mut self, visit: VisitId, number: u32) -> usize {
        let is_it = |call: &Call| (call.visit, call.number) == (visit, number);
        find_or_add(&mut self.facts.calls, self.digest.calls.range().start, is_it, || Call {
            visit,
            number,
            sent: None,
            reply: None,
        })
    }

    fn finish(mut self) -> Digest {
        for (place, dialled, service) in self.targets {
            // A direct reply's crumb names the callee, and so its other names are not worth keeping.
            let call = &mut self.facts.calls[place];
            let is_named = call.reply.is_some_and(|reply| reply.direct && reply.replier.is_some());
            if let Some(sent) = call.sent.as_mut().filter(|_| !is_named) {
                sent.target = Some(Box::new(Target { dialled: name(dialled), service: name(service) }));
            }
        }
        let (digest, facts) = (&mut self.digest, &self.facts);
        digest.visits.end_with(&facts.visits);
        digest.calls.end_with(&facts.calls);
        digest.marks.end_with(&facts.marks);
        digest.crumbs.end_with(&facts.crumbs);
        digest.spans.end_with(&facts.spans);
        self.digest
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
pub(crate) fn name(bytes: &[u8]) -> Text {
    Text::from(String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_NAME_BYTES)]))
}

#[test]
fn spans_keep_the_source_that_their_number_had_when_they_were_sent() {
    let (mut received, mut inbound) = (Received::default(), Inbound::default());
    for service in ["first", "second"] {
        let source = Box::new(Source { service: service.into(), ..Source::default() });
        received.push(ToCoordinator::Source { number: 7, source });
        let (mut records, header) = (Vec::new(), record::Header { trace: 1.into(), visit: 1, source: 7, flags: 0 });
        Record { header, body: Body::Span(service.as_bytes()) }.append_to(&mut records);
        received.push(ToCoordinator::Piece(Piece { records, ..Piece::default() }));
    }
    Intake { host: Some(HostId(1)), ..Intake::default() }.digest(LinkId(1), &mut received, &mut inbound).unwrap();
    let groups = inbound.shares[0].facts.spans.iter().flatten();
    let groups: Vec<_> = groups.map(|(_, group)| (group.source.service.as_str(), &group.bytes[2..])).collect();
    assert_eq!(groups, [("first", &b"first"[..]), ("second", b"second")]);
}
