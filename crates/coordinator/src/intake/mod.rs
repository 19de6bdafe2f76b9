//! Splits pieces into facts and span bytes. Each link does this on its own thread, so the threads that decide
//! never touch a span.

mod inbound;
mod reader;

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::fetch::{fetch, fetch_count};
use backtrail_model::proto::{self, Value};
use backtrail_model::record::{self, Body};
use backtrail_model::{HostId, Source, SpanGroup};
use backtrail_proof::VisitId;
use backtrail_rules::Redactor;
use backtrail_wire::link::{Piece, ToCoordinator};
use backtrail_wire::uplink::Received;
use bytes::Bytes;
use foldhash::HashMap;
use smallvec::SmallVec;

use self::inbound::Places;
pub(crate) use self::inbound::{Arrival, Contents, Inbound, Item, Read, Share};
use self::reader::PieceReader;
pub(crate) use self::reader::mark_hash;
use crate::ids::{LinkId, part_of_ticket, part_of_trace};

/// A link that defines more sources than this is closed, and starts afresh.
const MAX_SOURCES: usize = 1 << 16;
/// A fresh buffer is not in the cache, so this much of it is asked for before it is written.
const FETCHED_AHEAD: usize = 2048;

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
    digests: backtrail_digest::Builder,
}

/// The receiving side of one link.
#[derive(Debug, Default)]
pub struct Intake {
    host: Option<HostId>,
    sources: HashMap<u32, Arc<Source>>,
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
        let mut spans = Spans { bytes: Vec::with_capacity(room_for_spans(&received.records)), ..Spans::default() };
        let count = received.messages.len();
        let ahead = spans.bytes.capacity().min(FETCHED_AHEAD);
        fetch(&spans.bytes.spare_capacity_mut()[..ahead]);
        // A host that can send but not receive goes on offering, reporting and streaming, which is no sign that it will
        // answer. An answer may be queued behind bulk, though, which is a sign of life too.
        read.is_answering =
            received.messages.iter().all(|(message, _)| matches!(message, ToCoordinator::Source { .. }));
        for (message, place) in received.messages.drain(..) {
            let (part, item) = match message {
                ToCoordinator::Piece(piece) => {
                    (read.pieces, read.record_bytes) = (read.pieces + 1, read.record_bytes + place.len() as u32);
                    read.is_answering |= piece.left > 0;
                    let part = part_of_ticket(piece.ticket);
                    let facts = &mut inbound.shares[part].open(count).facts;
                    (part, Item::Piece(self.split(piece, &received.records[place], facts, &mut spans)?))
                }
                ToCoordinator::Offer(offer) => (part_of_trace(offer.trace), Item::Offer(offer)),
                ToCoordinator::GaveUp { trace } => (part_of_trace(trace), Item::GaveUp(trace)),
                ToCoordinator::Source { number, source } => {
                    if self.sources.contains_key(&number) {
                        self.hand_over(std::mem::take(&mut spans), inbound)?;
                    }
                    self.sources.insert(number, Arc::from(source));
                    if self.sources.len() > MAX_SOURCES {
                        return Err(IntakeError::TooManySources);
                    }
                    continue;
                }
                other => {
                    if let ToCoordinator::Hello(hello) = &other {
                        self.host = Some(HostId::of(&hello.info.name));
                    }
                    read.is_answering |= matches!(
                        other,
                        ToCoordinator::Pong { .. } | ToCoordinator::RollAnswer(_) | ToCoordinator::Hello(_)
                    );
                    inbound.messages.push(other);
                    continue;
                }
            };
            inbound.shares[part].open(count).items.push((inbound.reads.len() as u32, item));
        }
        self.hand_over(spans, inbound)
    }

    /// Counting a reference waits for every earlier write, most of which miss the cache. So a read's are counted together.
    fn hand_over(&self, spans: Spans, inbound: &mut Inbound) -> Result<(), IntakeError> {
        let all = Bytes::from(spans.bytes);
        for Run { place: (part, place), visit, source, count, bytes } in spans.runs {
            let group = SpanGroup { source: Arc::clone(self.source(source)?), count, bytes: all.slice(bytes) };
            inbound.shares[part].facts.spans[place] = Some((visit, group));
        }
        Ok(())
    }

    fn source(&self, number: u32) -> Result<&Arc<Source>, IntakeError> {
        self.sources.get(&number).ok_or(IntakeError::UnknownSource(number))
    }

    fn split(
        &self,
        piece: Piece,
        records: &[u8],
        facts: &mut Contents,
        spans: &mut Spans,
    ) -> Result<Arrival, IntakeError> {
        let host = self.host.ok_or(IntakeError::NoHello)?;
        let Piece { ticket, asks, left, crumbs, began_at_ms, evicted, is_stored, .. } = piece;
        let (Spans { bytes: span_bytes, runs, digests }, part) = (spans, part_of_ticket(ticket));
        let arrival = Arrival {
            ticket,
            asks,
            left,
            began_at_ms,
            evicted,
            is_stored,
            record_bytes: records.len() as u32,
            visits: Places::after(&facts.visits),
            calls: Places::after(&facts.calls),
            marks: Places::after(&facts.marks),
            crumbs: Places::after(&facts.crumbs),
            spans: Places::after(&facts.spans),
            ..Arrival::default()
        };
        facts.crumbs.extend(crumbs);
        let mut reader = PieceReader { arrival, facts, targets: SmallVec::new() };
        let (mut open_run, nowhere, unredacted) = (None, Source::default(), Redactor::default());
        for parsed in record::records(records) {
            let (record, bytes) = parsed.map_err(|_| IntakeError::Malformed)?;
            let visit = VisitId { host, id: record.header.visit };
            reader.note(visit, &record, bytes);
            let has_source = matches!(record.body, Body::Begin { .. } | Body::Span(_));
            // The agent has redacted the record already.
            digests.add(&record, if has_source { self.source(record.header.source)? } else { &nowhere }, &unredacted);
            let Body::Span(span) = record.body else { continue };
            if open_run.replace((visit, record.header.source)) != open_run {
                let (source, place) = (record.header.source, (part, reader.facts.spans.len()));
                fetch_count(self.source(source)?);
                reader.facts.spans.push(None);
                runs.push(Run { place, visit, source, count: 0, bytes: span_bytes.len()..span_bytes.len() });
            }
            proto::write_field(span_bytes, 2, Value::Bytes(span));
            span_bytes.spare_capacity_mut().get(FETCHED_AHEAD..FETCHED_AHEAD + span.len()).inspect(|&room| fetch(room));
            let run = runs.last_mut().expect("one is open");
            (run.count, run.bytes.end) = (run.count + 1, span_bytes.len());
        }
        Ok(Arrival { digest: digests.take(), ..reader.finish() })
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

#[test]
fn spans_keep_the_source_that_their_number_had_when_they_were_sent() {
    let (mut received, mut inbound) = (Received::default(), Inbound::default());
    for service in ["first", "second"] {
        let source = Box::new(Source { service: service.into(), ..Source::default() });
        received.push(ToCoordinator::Source { number: 7, source });
        let (mut records, header) = (Vec::new(), record::Header { trace: 1.into(), visit: 1, source: 7, flags: 0 });
        record::Record { header, body: Body::Span(service.as_bytes()) }.append_to(&mut records);
        received.push(ToCoordinator::Piece(Piece { records, ..Piece::default() }));
    }
    Intake { host: Some(HostId(1)), ..Intake::default() }.digest(LinkId(1), &mut received, &mut inbound).unwrap();
    let groups = inbound.shares[0].facts.spans.iter().flatten();
    let groups: Vec<_> = groups.map(|(_, group)| (group.source.service.as_str(), &group.bytes[2..])).collect();
    assert_eq!(groups, [("first", &b"first"[..]), ("second", b"second")]);
}
