//! Splits pieces into facts and span bytes. Each link does this on its own thread, so the one thread that decides
//! never touches a span.

use std::sync::Arc;

use backtrail_model::proto::{self, SpanHead, Value};
use backtrail_model::record::{self, Body, LOOSE_VISIT, Record, flag};
use backtrail_model::trail::{Crumbs, Trail};
use backtrail_model::{Crumb, HostId, Source, SpanGroup, Text};
use backtrail_wire::link::{Piece, ToCoordinator};
use bytes::Bytes;
use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::evidence::{Begin, Call, CallId, End, Mark, Reply, Sent, ServiceId, Visit, VisitId};
use crate::headline::Title;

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

/// A message from an agent, ready for [`crate::Coordinator::handle_agent`].
#[derive(Debug)]
pub struct Inbound(pub(crate) Message);

#[derive(Debug)]
pub(crate) enum Message {
    Piece(Box<Digest>),
    Other(ToCoordinator),
}

/// One piece, taken apart.
#[derive(Debug, Default)]
pub(crate) struct Digest {
    /// Its records and crumbs have been taken out.
    pub piece: Piece,
    pub record_bytes: u32,
    pub visits: SmallVec<[Visit; 1]>,
    pub calls: SmallVec<[Call; 1]>,
    pub marks: Vec<Mark>,
    pub crumbs: SmallVec<[Crumb; 8]>,
    pub spans: SmallVec<[(VisitId, SpanGroup); 1]>,
    /// The piece's best claim to name the trace.
    pub title: Option<Box<Title>>,
    /// The latest end among its loose spans, on its host's clock.
    pub loose_end_unix_ns: u64,
}

/// The receiving side of one link.
#[derive(Debug, Default)]
pub struct Intake {
    host: Option<HostId>,
    sources: HashMap<u32, (Arc<Source>, ServiceId)>,
}

impl Intake {
    /// `None` for a message that only concerns the link. After an error, close the link.
    pub fn digest(&mut self, message: ToCoordinator) -> Result<Option<Inbound>, IntakeError> {
        let message = match message {
            ToCoordinator::Source { number, source } => {
                let service = ServiceId::of(source.service.as_bytes());
                self.sources.insert(number, (Arc::from(source), service));
                return if self.sources.len() > MAX_SOURCES { Err(IntakeError::TooManySources) } else { Ok(None) };
            }
            ToCoordinator::Piece(piece) => Message::Piece(self.split(piece)?),
            ToCoordinator::Hello { ref info, .. } => {
                self.host = Some(HostId::of(&info.name));
                Message::Other(message)
            }
            other => Message::Other(other),
        };
        Ok(Some(Inbound(message)))
    }

    fn source(&self, number: u32) -> Result<&(Arc<Source>, ServiceId), IntakeError> {
        self.sources.get(&number).ok_or(IntakeError::UnknownSource(number))
    }

    fn split(&self, mut piece: Piece) -> Result<Box<Digest>, IntakeError> {
        let host = self.host.ok_or(IntakeError::NoHello)?;
        let (records, crumbs) = (std::mem::take(&mut piece.records), std::mem::take(&mut piece.crumbs));
        let mut digest = Box::new(Digest { piece, record_bytes: records.len() as u32, ..Digest::default() });
        digest.crumbs.extend(crumbs);
        let mut span_bytes = Vec::with_capacity(records.len());
        // Each run of spans that share a visit and a source, with its count and where it ends in `span_bytes`.
        let mut runs: SmallVec<[(VisitId, u32, u32, usize); 4]> = SmallVec::new();
        for parsed in record::records(&records) {
            let (record, bytes) = parsed.map_err(|_| IntakeError::Malformed)?;
            let visit = VisitId { host, id: record.header.visit };
            self.note(&mut digest, visit, &record, bytes)?;
            if let Body::Span(span) = record.body {
                proto::write_field(&mut span_bytes, 2, Value::Bytes(span));
                match runs.last_mut() {
                    Some(run) if (run.0, run.1) == (visit, record.header.source) => {
                        (run.2, run.3) = (run.2 + 1, span_bytes.len())
                    }
                    _ => runs.push((visit, record.header.source, 1, span_bytes.len())),
                }
            }
        }
        let (span_bytes, mut start) = (Bytes::from(span_bytes), 0);
        for (visit, source, count, end) in runs {
            let source = Arc::clone(&self.source(source)?.0);
            digest.spans.push((visit, SpanGroup { source, count, bytes: span_bytes.slice(start..end) }));
            start = end;
        }
        digest.crumbs.sort_unstable();
        digest.crumbs.dedup();
        Ok(digest)
    }

    /// Adds one record's facts to the digest.
    fn note(&self, digest: &mut Digest, visit: VisitId, record: &Record<'_>, bytes: &[u8]) -> Result<(), IntakeError> {
        let flags = record.header.flags;
        let loose = visit.id == LOOSE_VISIT;
        let marked = loose || flags & flag::REPEATABLE != 0;
        let mut head = SpanHead::default();
        digest.crumbs.extend(record.crumbs());
        match record.body {
            Body::Begin { start_unix_ns, parent_span, trail, operation } => {
                let (source, service) = self.source(record.header.source)?;
                let trail = Trail::parse(trail);
                let call = trail.map(|trail| CallId { span: trail.span, number: trail.number });
                let caller = trail.and_then(|trail| trail.crumbs.nearest());
                digest.visit(visit).begin = Some(Begin { parent_span, call, caller, service: *service });
                let head = SpanHead { parent: parent_span, name: operation, start_unix_ns, ..head };
                Title::offer(&mut digest.title, &head, call.is_none() && flags & flag::ENTRY != 0, source);
                return Ok(());
            }
            Body::End { records } => {
                let end = if flags & flag::CRASHED == 0 { End::Counted(records) } else { End::Crashed };
                let visit = digest.visit(visit);
                visit.end = visit.end.max(end);
                return Ok(());
            }
            Body::Span(span) if marked || flags & flag::TOP != 0 => {
                head = SpanHead::scan(span);
                if loose {
                    digest.loose_end_unix_ns = digest.loose_end_unix_ns.max(head.end_unix_ns);
                }
                if loose || flags & flag::TOP != 0 {
                    // A consumer is flagged as an entry too; only its Begin shows that a trail led to it.
                    let trailed = digest
                        .visits
                        .iter()
                        .rev()
                        .take(LOOK_BACK)
                        .any(|known| known.id == visit && known.begin.is_some_and(|begin| begin.call.is_some()));
                    let source = &self.source(record.header.source)?.0;
                    Title::offer(&mut digest.title, &head, flags & flag::ENTRY != 0 && !trailed, source);
                }
            }
            Body::Span(_) => {}
            Body::Call { span, number, dialled, service } => {
                let message = flags & flag::MESSAGE != 0;
                digest.call(visit, number).sent =
                    Some(Sent { span, message, dialled: name(dialled), service: name(service) });
            }
            Body::Reply { number, trail } => {
                let replier = Crumbs::of_reply(trail).nearest();
                digest.call(visit, number).reply = Some(Reply { replier, direct: flags & flag::DIRECT != 0 });
            }
        }
        if marked {
            let hash = xxh3_64_with_seed(&bytes[record::HEADER_LEN..], u64::from(bytes[3]));
            digest.marks.push(Mark { visit, hash, span: head.id, parent_span: head.parent });
        }
        if !loose {
            let visit = digest.visit(visit);
            visit.records += u32::from(!marked);
            visit.spans += u32::from(!marked && matches!(record.body, Body::Span(_)));
        }
        Ok(())
    }
}

impl Digest {
    fn visit(&mut self, id: VisitId) -> &mut Visit {
        let back = self.visits.iter().rev().take(LOOK_BACK).position(|visit| visit.id == id);
        if back.is_none() {
            self.visits.push(Visit::new(id));
        }
        let place = self.visits.len() - 1 - back.unwrap_or(0);
        &mut self.visits[place]
    }

    fn call(&mut self, visit: VisitId, number: u32) -> &mut Call {
        let back =
            self.calls.iter().rev().take(LOOK_BACK).position(|call| (call.visit, call.number) == (visit, number));
        if back.is_none() {
            self.calls.push(Call { visit, number, sent: None, reply: None });
        }
        let place = self.calls.len() - 1 - back.unwrap_or(0);
        &mut self.calls[place]
    }
}

/// A client's bytes as a name of bounded length.
pub(crate) fn name(bytes: &[u8]) -> Text {
    Text::from_utf8_lossy(&bytes[..bytes.len().min(MAX_NAME_BYTES)])
}
