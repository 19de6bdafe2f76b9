//! A ring's records as stamped OTLP spans, for a process that cannot reach the agent's folder.
//! plugins/README.md specifies the stamps.

use std::io;
use std::path::Path;

use backtrail_model::attribute::field;
use backtrail_model::proto::{self, Value, write_field};
use backtrail_model::record::{self, Body, Header, Record, flag};
use backtrail_model::{Source, TraceId, outcome};
use backtrail_ring::Tap;
use backtrail_sdk::manual::encode_resource;
use backtrail_span::inline;

use crate::{Origin, Role, STAMP_KEY};

pub struct Relay(pub(crate) Tap);

/// An `ExportTraceServiceRequest` of one stamped span. Several of them, one after another, are such a request too.
pub struct Line {
    pub request: Vec<u8>,
    pub visit: u64,
    /// The span fires the `failed` trigger.
    pub is_failure: bool,
}

/// A span or a note, and the records that go in its stamp.
struct Carrier {
    header: Header,
    /// OTLP without the trace's ID. A note has none.
    span: Option<Vec<u8>>,
    records: String,
}

impl Relay {
    /// Reads the ring at `path`, in the place of an agent.
    pub fn open(path: &Path) -> io::Result<Self> {
        Tap::open(path).map(Self)
    }

    /// Takes what has been recorded. `delay_ms` is the longest that the process will hold it.
    pub fn read(&mut self, delay_ms: u32) -> Vec<Line> {
        let batch = self.0.read();
        let (mut carriers, mut follows_reply) = (Vec::<Carrier>::new(), false);
        for (Record { header, body }, _) in record::records(batch.records).flatten() {
            // A reply goes with the span after it, and an end with the span before it, so that they leave together.
            let joins = follows_reply || matches!(body, Body::End { .. });
            let earlier = carriers.pop_if(|last| joins && last.header.visit == header.visit);
            let mut carrier = earlier.unwrap_or(Carrier { header, span: None, records: String::new() });
            if let Body::Templated { template, values } = body {
                let mut span = Vec::new();
                carrier.span = inline::decode(batch.templates, template, values, &mut span).ok().map(|()| span);
                carrier.header = header;
            }
            carrier.records += &stamp_line(header.flags, body);
            carriers.push(carrier);
            follows_reply = matches!(body, Body::Reply { .. });
        }
        carriers.iter().map(|carrier| carrier.line(&batch.sources[carrier.header.source as usize], delay_ms)).collect()
    }
}

impl Carrier {
    fn line(&self, source: &Source, delay_ms: u32) -> Line {
        let Header { trace, visit, flags, .. } = self.header;
        // The span's own attribute says that it has stalled.
        let flags = if flags & flag::TOP == 0 { flags & !flag::STALLED } else { flags };
        let role =
            Role::ALL.into_iter().find(|role| self.span.is_some() && role.flags() == flags & Role::Cancelled.flags());
        let stamp = format!("1 {visit:x} {} {delay_ms}\n{}.", role.map_or("note", Role::name), self.records);
        let is_failure = role == Some(Role::Entry) && self.span.as_deref().is_some_and(outcome::has_failed);
        Line { request: request(source, trace, self.span.as_deref(), &stamp), visit, is_failure }
    }
}

fn stamp_line(flags: u8, body: Body<'_>) -> String {
    let (text, word) = (String::from_utf8_lossy, |flag: u8, set, unset| if flags & flag != 0 { set } else { unset });
    match body {
        Body::Begin { start_unix_ns, parent_span, start_boot_ms, trail, operation } => {
            let (role, operation) = (word(flag::ENTRY, "entry", "inner"), text(operation).replace('\n', " "));
            format!("begin {role} {start_unix_ns}/{start_boot_ms} {parent_span:x} {} {operation}\n", text(trail))
        }
        Body::Call { span, number, dialled, service } => {
            let mode = word(flag::MESSAGE, "message", "request");
            format!("call {mode} {span:x} {number} {} {}\n", text(dialled), text(service))
        }
        Body::Reply { number, trail } => {
            format!("reply {} {number} {}\n", word(flag::DIRECT, "direct", "indirect"), text(trail))
        }
        Body::End { records } => format!("end {records}\n"),
        Body::Span(_) | Body::Templated { .. } => String::new(),
    }
}

/// As [`Line::request`], for a span that only carries its stamp.
pub fn note(origin: &Origin, trace: TraceId, stamp: &str) -> Vec<u8> {
    request(&origin.source, trace, None, stamp)
}

fn request(source: &Source, trace: TraceId, span: Option<&[u8]>, stamp: &str) -> Vec<u8> {
    let span = stamped(trace, span.unwrap_or(&message(&[(2, &[0xff; 8])])), stamp);
    message(&[(1, &resource_spans(source, Some(&span)))])
}

/// `span` is OTLP without the trace's ID.
pub(crate) fn stamped(trace: TraceId, span: &[u8], stamp: &str) -> Vec<u8> {
    let mut stamped = message(&[(1, &trace.0)]);
    stamped.extend(span);
    for pair in proto::repeated(&encode_resource(&[(STAMP_KEY, stamp.into())]), field::RESOURCE_ATTRIBUTES) {
        write_field(&mut stamped, field::SPAN_ATTRIBUTES, Value::Bytes(pair));
    }
    stamped
}

pub(crate) fn resource_spans(source: &Source, span: Option<&[u8]>) -> Vec<u8> {
    let mut scope_spans = message(&[(1, &source.scope)]);
    span.inspect(|span| write_field(&mut scope_spans, 2, Value::Bytes(span)));
    write_field(&mut scope_spans, 3, Value::Bytes(source.scope_schema_url.as_bytes()));
    message(&[(1, &source.resource), (2, &scope_spans), (3, source.resource_schema_url.as_bytes())])
}

pub(crate) fn message(fields: &[(u32, &[u8])]) -> Vec<u8> {
    let mut message = Vec::new();
    fields.iter().for_each(|&(number, bytes)| write_field(&mut message, number, Value::Bytes(bytes)));
    message
}
