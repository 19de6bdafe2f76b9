//! Splits pieces into facts and span bytes. Each link does this on its own thread, so the one thread that decides
//! never touches a span.
//!
//! Memory that crosses between threads is what a coordinator mostly pays for, so all the pieces of one read share a
//! few flat arrays and one buffer of spans.

use std::ops::Range;
use std::sync::Arc;

use backtrail_model::proto::{self, SpanHead, Value};
use backtrail_model::record::{self, Body, LOOSE_VISIT, Record, flag};
use backtrail_model::trail::{Crumbs, Trail};
use backtrail_model::{Crumb, HostId, Source, SpanGroup, Text, Ticket};
use backtrail_wire::link::{Piece, ToCoordinator};
use backtrail_wire::uplink::Received;
use bytes::Bytes;
use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::evidence::{Begin, Call, CallId, End, Mark, Reply, Sent, ServiceId, Target, Visit, VisitId};
use crate::headline::Title;
use backtrail_model::fetch::fetch;

/// A link that defines more sources than this is closed, and starts afresh.
const MAX_SOURCES: usize = 1 << 16;
/// A record is joined to a fact only among the last few; the rest are joined when the evidence is tidied.
const LOOK_BACK: usize = 8;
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

/// Messages from an agent, ready for [`crate::Coordinator::handle_agent`].
#[derive(Debug)]
pub struct Inbound {
    pub(crate) messages: Vec<Message>,
    pub(crate) facts: Facts,
}

#[derive(Debug)]
pub(crate) enum Message {
    Piece(Digest),
    Other(ToCoordinator),
}

impl Inbound {
    /// Another core has written it.
    pub(crate) fn fetch(&self) {
        fetch(&self.messages[..]);
        fetch(&self.facts.visits[..]);
        fetch(&self.facts.calls[..]);
        fetch(&self.facts.crumbs[..]);
        fetch(&self.facts.spans[..]);
    }
}

impl Message {
    pub(crate) fn ticket(&self) -> Option<Ticket> {
        match self {
            Self::Piece(digest) => Some(digest.piece.ticket),
            Self::Other(_) => None,
        }
    }
}

/// What the pieces of one [`Inbound`] held, end to end.
#[derive(Debug, Default)]
pub(crate) struct Facts {
    pub visits: Vec<Visit>,
    pub calls: Vec<Call>,
    pub marks: Vec<Mark>,
    pub crumbs: Vec<Crumb>,
    /// Each is taken by the collection that keeps it.
    pub spans: Vec<Option<(VisitId, SpanGroup)>>,
}

/// One piece, with its places in the [`Facts`].
#[derive(Debug, Default)]
pub(crate) struct Digest {
    /// Its records and crumbs have been taken out.
    pub piece: Piece,
    pub record_bytes: u32,
    pub visits: Range<usize>,
    pub calls: Range<usize>,
    pub marks: Range<usize>,
    pub crumbs: Range<usize>,
    pub spans: Range<usize>,
    /// The piece's best claim to name the trace.
    pub title: Option<Box<Title>>,
    /// The latest end among its loose spans, on its host's clock.
    pub loose_end_unix_ns: u64,
    pub longest_loose_ms: u64,
}

/// Spans in a row that share a visit and a source.
struct Run {
    visit: VisitId,
    source: Arc<Source>,
    count: u32,
    bytes: Range<usize>,
}

#[derive(Default)]
struct Output {
    facts: Facts,
    span_bytes: Vec<u8>,
    runs: Vec<Run>,
}

/// The receiving side of one link.
#[derive(Debug, Default)]
pub struct Intake {
    host: Option<HostId>,
    sources: HashMap<u32, (Arc<Source>, ServiceId)>,
}

impl Intake {
    /// Takes the link's next messages. After an error, close the link.
    pub fn digest(&mut self, messages: Vec<ToCoordinator>) -> Result<Inbound, IntakeError> {
        let mut received = Received::default();
        messages.into_iter().for_each(|message| received.push(message));
        self.digest_received(&mut received)
    }

    pub(crate) fn digest_received(&mut self, received: &mut Received) -> Result<Inbound, IntakeError> {
        let mut output = Output::sized_for(received);
        let mut digested = Vec::with_capacity(received.messages.len());
        for (message, place) in received.messages.drain(..) {
            match message {
                ToCoordinator::Source { number, source } => {
                    let service = ServiceId::of(source.service.as_bytes());
                    self.sources.insert(number, (Arc::from(source), service));
                    if self.sources.len() > MAX_SOURCES {
                        return Err(IntakeError::TooManySources);
                    }
                }
                ToCoordinator::Piece(piece) => {
                    digested.push(Message::Piece(self.split(piece, &received.records[place], &mut output)?))
                }
                other => {
                    if let ToCoordinator::Hello { info, .. } = &other {
                        self.host = Some(HostId::of(&info.name));
                    }
                    digested.push(Message::Other(other));
                }
            }
        }
        let Output { mut facts, span_bytes, runs } = output;
        let span_bytes = Bytes::from(span_bytes);
        let group = |Run { visit, source, count, bytes }| {
            Some((visit, SpanGroup { source, count, bytes: span_bytes.slice(bytes) }))
        };
        facts.spans = runs.into_iter().map(group).collect();
        Ok(Inbound { messages: digested, facts })
    }

    fn source(&self, number: u32) -> Result<&(Arc<Source>, ServiceId), IntakeError> {
        self.sources.get(&number).ok_or(IntakeError::UnknownSource(number))
    }

    fn split(&self, mut piece: Piece, records: &[u8], output: &mut Output) -> Result<Digest, IntakeError> {
        let host = self.host.ok_or(IntakeError::NoHello)?;
        let crumbs = std::mem::take(&mut piece.crumbs);
        let Output { facts, span_bytes, runs } = output;
        let from = |start: usize| start..start;
        let digest = Digest {
            piece,
            record_bytes: records.len() as u32,
            visits: from(facts.visits.len()),
            calls: from(facts.calls.len()),
            marks: from(facts.marks.len()),
            crumbs: from(facts.crumbs.len()),
            spans: from(runs.len()),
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
                let source = Arc::clone(&self.source(record.header.source)?.0);
                runs.push(Run { visit, source, count: 0, bytes: from(span_bytes.len()) });
            }
            proto::write_field(span_bytes, 2, Value::Bytes(span));
            let run = runs.last_mut().expect("one is open");
            (run.count, run.bytes.end) = (run.count + 1, span_bytes.len());
        }
        reader.digest.spans.end = runs.len();
        Ok(reader.finish())
    }
}

impl Output {
    fn sized_for(received: &Received) -> Self {
        let pieces = received.messages.iter().filter(|(_, place)| !place.is_empty()).count();
        let bytes = received.records.len();
        let (visits, calls) = (Vec::with_capacity(pieces + pieces / 4), Vec::with_capacity(2 * pieces));
        let facts = Facts { visits, calls, crumbs: Vec::with_capacity(6 * pieces), ..Facts::default() };
        Self { facts, span_bytes: Vec::with_capacity(bytes), runs: Vec::with_capacity(pieces + pieces / 4) }
    }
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
            Body::Begin { start_unix_ns, parent_span, trail, operation } => {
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
            if !self.facts.crumbs[self.digest.crumbs.start..]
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
        let place =
            find_or_add(&mut self.facts.visits, self.digest.visits.start, |visit| visit.id == id, || Visit::new(id));
        &mut self.facts.visits[place]
    }

    fn call(&mut self, visit: VisitId, number: u32) -> usize {
        let is_it = |call: &Call| (call.visit, call.number) == (visit, number);
        find_or_add(&mut self.facts.calls, self.digest.calls.start, is_it, || Call {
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
        (digest.visits.end, digest.calls.end) = (facts.visits.len(), facts.calls.len());
        (digest.marks.end, digest.crumbs.end) = (facts.marks.len(), facts.crumbs.len());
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
