//! Traces written as trees, and the ways in which their records reach a coordinator.

use backtrail_digest::{Builder, Digest};
use backtrail_model::Source;
use backtrail_model::record::{Body, Header, LOOSE_VISIT, Record, flag, records};
use backtrail_rules::Redactor;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::{Span, Status};
use prost::Message;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

pub const START_NS: u64 = 1_800_000_000_000_000_000;
pub const MS: u64 = 1_000_000;

#[derive(Clone, Default)]
pub struct Tree {
    span: Span,
    /// Set on a visit's own span. Its host is `<service>-1`.
    service: &'static str,
    children: Vec<Tree>,
    has_no_end: bool,
    is_lost: bool,
    /// The service that it calls, and whether a reply came.
    call: Option<(&'static str, bool)>,
    skew_ms: i64,
}

/// The span's ID is a hash of its name and start.
pub fn id(name: &str, from_ms: u64) -> u64 {
    name.bytes().fold(from_ms + 1, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

pub fn inner(name: &str, from_ms: u64, to_ms: u64) -> Tree {
    let span = Span {
        span_id: id(name, from_ms).to_be_bytes().into(),
        name: name.into(),
        kind: SpanKind::Internal.into(),
        start_time_unix_nano: START_NS + from_ms * MS,
        end_time_unix_nano: START_NS + to_ms * MS,
        ..Span::default()
    };
    Tree { span, ..Tree::default() }
}

pub fn client(name: &str, from_ms: u64, to_ms: u64) -> Tree {
    inner(name, from_ms, to_ms).kind(SpanKind::Client)
}

pub fn server(service: &'static str, name: &str, from_ms: u64, to_ms: u64) -> Tree {
    Tree { service, ..inner(name, from_ms, to_ms).kind(SpanKind::Server) }
}

/// A client span, a millisecond longer at each end than the visit that it calls.
pub fn call(callee: Tree) -> Tree {
    let [from_ms, to_ms] =
        [callee.span.start_time_unix_nano, callee.span.end_time_unix_nano].map(|ns| (ns - START_NS) / MS);
    Tree { call: Some((callee.service, true)), ..client(&format!("call {}", callee.service), from_ms - 1, to_ms + 1) }
        .over([callee])
}

impl Tree {
    pub fn kind(mut self, kind: SpanKind) -> Self {
        self.span.kind = kind.into();
        self
    }

    pub fn over(mut self, children: impl IntoIterator<Item = Self>) -> Self {
        self.children.extend(children);
        self
    }

    pub fn with(mut self, key: &str, value: &str) -> Self {
        let value = Some(AnyValue { value: Some(any_value::Value::StringValue(value.into())) });
        self.span.attributes.push(KeyValue { key: key.into(), value });
        self
    }

    pub fn failed(mut self, message: &str) -> Self {
        self.span.status = Some(Status { code: 2, message: message.into() });
        self
    }

    pub fn http_500(self) -> Self {
        self.with("http.response.status_code", "500").failed("")
    }

    pub fn answered_by(self, service: &'static str) -> Self {
        Self { call: Some((service, true)), ..self }
    }

    pub fn unanswered_by(self, service: &'static str) -> Self {
        Self { call: Some((service, false)), ..self }
    }

    /// Its visit has begun, and its own span is never recorded.
    pub fn never_ends(self) -> Self {
        Self { has_no_end: true, ..self }
    }

    /// Its parent is a caller outside the fleet.
    pub fn called_from_outside(mut self) -> Self {
        self.span.parent_span_id = id("outside", 0).to_be_bytes().into();
        self
    }

    pub fn with_id(mut self, id: u64) -> Self {
        self.span.span_id = id.to_be_bytes().into();
        self
    }

    /// Its host's records do not arrive.
    pub fn lost(self) -> Self {
        Self { is_lost: true, ..self }
    }

    /// Its host's clock is ahead by this much.
    pub fn skewed(self, skew_ms: i64) -> Self {
        Self { skew_ms, ..self }
    }

    /// Each visit's records, as the Rust SDK writes them or, if `is_stock`, as a stock SDK's spans become records.
    pub fn visits(&self, is_stock: bool) -> Vec<Visit> {
        let mut visits = Vec::new();
        let parent = self.span.parent_span_id[..].try_into().map_or(0, u64::from_be_bytes);
        self.record_visit(parent, is_stock, &mut visits);
        visits
    }

    fn record_visit(&self, parent: u64, is_stock: bool, visits: &mut Vec<Visit>) {
        let source =
            Source { host: format!("{}-1", self.service).into(), service: self.service.into(), ..Source::default() };
        let number = if is_stock { LOOSE_VISIT } else { self.id() };
        let mut visit = Visit { source, records: Vec::new(), number, skew_ms: self.skew_ms };
        let is_entry = is_stock || parent == 0 || self.span.kind == i32::from(SpanKind::Consumer);
        let flags = if is_entry { flag::ENTRY } else { 0 };
        let (start_unix_ns, trail) =
            (visit.clock(self.span.start_time_unix_nano), if parent == 0 { &b""[..] } else { b"trail" });
        visit.add(
            flags,
            Body::Begin {
                start_unix_ns,
                start_boot_ms: 0,
                parent_span: parent,
                trail,
                operation: self.span.name.as_bytes(),
            },
        );
        self.record_span(parent, flags | flag::TOP, &mut visit, visits);
        if !self.has_no_end {
            visit.add(0, Body::End { records: 0 });
        }
        visits.extend((!self.is_lost).then_some(visit));
    }

    fn record_span(&self, parent: u64, flags: u8, visit: &mut Visit, visits: &mut Vec<Visit>) {
        let number = self.id() as u32;
        if let Some((service, _)) = self.call {
            visit.add(0, Body::Call { span: self.id(), number, dialled: b"10.0.0.9:80", service: service.as_bytes() });
        }
        for child in &self.children {
            match child.service {
                "" => child.record_span(self.id(), 0, visit, visits),
                _ => child.record_visit(self.id(), visit.number == LOOSE_VISIT, visits),
            }
        }
        if let Some((_, true)) = self.call {
            let trail = if self.children.iter().all(|callee| callee.is_lost) { &b""[..] } else { b"trail" };
            visit.add(0, Body::Reply { number, trail });
        }
        let span = Span {
            parent_span_id: if parent == 0 { Vec::new() } else { parent.to_be_bytes().into() },
            start_time_unix_nano: visit.clock(self.span.start_time_unix_nano),
            end_time_unix_nano: visit.clock(self.span.end_time_unix_nano),
            ..self.span.clone()
        };
        if !self.has_no_end {
            visit.add(flags | if span.status.is_some() { flag::FAILED } else { 0 }, Body::Span(&span.encode_to_vec()));
        }
    }

    fn id(&self) -> u64 {
        u64::from_be_bytes(self.span.span_id[..].try_into().unwrap())
    }
}

pub struct Visit {
    pub source: Source,
    pub records: Vec<Vec<u8>>,
    number: u64,
    skew_ms: i64,
}

impl Visit {
    fn add(&mut self, flags: u8, body: Body<'_>) {
        if self.number != LOOSE_VISIT || matches!(body, Body::Span(_)) {
            let (header, mut bytes) = (Header { trace: 1.into(), visit: self.number, source: 0, flags }, Vec::new());
            Record { header, body }.append_to(&mut bytes);
            self.records.push(bytes);
        }
    }

    fn clock(&self, unix_ns: u64) -> u64 {
        unix_ns.wrapping_add_signed(self.skew_ms * MS as i64)
    }
}

/// The encoded digest of one piece.
pub fn piece(builder: &mut Builder, source: &Source, piece: &[Vec<u8>]) -> Vec<u8> {
    let redactor = Redactor::default();
    piece.iter().flat_map(|bytes| records(bytes)).for_each(|record| builder.add(&record.unwrap().0, source, &redactor));
    let mut digest = Vec::new();
    builder.finish(&mut digest);
    digest
}

/// The merged digest. Seed zero gives one piece a visit. Other seeds cut the visits at random, send some records
/// twice, shuffle the pieces, and store the digest once on the way.
pub fn merged(visits: &[Visit], seed: u64) -> Digest {
    merged_from_pieces(visits, seed, seed != 0)
}

pub fn merged_from_pieces(visits: &[Visit], seed: u64, is_stored: bool) -> Digest {
    let (random, builder, mut pieces) = (&mut StdRng::seed_from_u64(seed), &mut Builder::default(), Vec::new());
    for Visit { source, records, .. } in visits {
        let mut from = 0;
        while from < records.len() {
            let to = if seed == 0 { records.len() } else { random.random_range(from + 1..=records.len()) };
            let repeats = if seed == 0 { 0 } else { random.random_range(0..3) };
            pieces.push(piece(builder, source, &records[from.saturating_sub(repeats)..to]));
            from = to;
        }
    }
    pieces.shuffle(random);
    let (mut merger, stored_after) = (backtrail_digest::Merger::default(), random.random_range(0..pieces.len()));
    for (place, piece) in pieces.iter().enumerate() {
        merger.add(piece);
        if is_stored && place == stored_after {
            let stored = postcard::to_stdvec(&std::mem::take(&mut merger).merged().compacted()).unwrap();
            merger.merged().merge(postcard::from_bytes(&stored).unwrap());
        }
    }
    merger.merged().clone()
}

/// The digest of one piece, as a coordinator reads it.
pub fn read_piece(source: &Source, records: &[Vec<u8>]) -> Digest {
    backtrail_digest::Merger::from(piece(&mut Builder::default(), source, records)).merged().clone()
}
