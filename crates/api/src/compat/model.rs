//! A trace in the JSON of Jaeger's first API.

use std::sync::Arc;

use backtrail_model::proto::{Fields, SpanHead, Value};
use backtrail_model::{Source, Text};
use backtrail_pack::term::split_pair;
use base64::prelude::{BASE64_STANDARD, Engine};
use foldhash::HashMap;
use serde::Serialize;
use serde_json::{Value as Json, json};

use super::warned::WARNINGS;
use crate::json::{self, comma};
use crate::otlp::{RESOURCE, SCOPE, SPAN, bytes_of, tidy};
use crate::reader::Opened;
use crate::spans::Render;

/// JavaScript rounds larger integers, so Jaeger sends them as strings.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// Jaeger's name for an OTLP span kind.
pub(super) fn kind_name(kind: u8) -> &'static str {
    ["internal", "internal", "server", "client", "producer", "consumer"].get(usize::from(kind)).unwrap_or(&"internal")
}

/// Bridges from OpenTracing write a span's references as links, and mark those to a parent.
fn is_to_parent(link: &[u8]) -> bool {
    bytes_of(link, 4).map(split_pair).any(|(key, any)| key == b"opentracing.ref_type" && first(any, 1) == b"child_of")
}

pub(super) fn parent_of(head: &SpanHead<'_>, span: &[u8]) -> Option<u64> {
    let linked =
        || Some(u64::from_be_bytes(first(bytes_of(span, 13).find(|link| is_to_parent(link))?, 2).try_into().ok()?));
    Some(head.parent).filter(|&parent| parent != 0).or_else(linked)
}

#[derive(Clone, Serialize)]
struct Tag {
    key: String,
    r#type: &'static str,
    value: Json,
}

impl Tag {
    fn text(key: &str, value: impl AsRef<[u8]>) -> Self {
        Self { key: key.into(), r#type: "string", value: text(value.as_ref()).into() }
    }

    /// Arrays and maps become JSON in a string, as they do in Jaeger.
    fn of_pair(pair: &[u8]) -> Self {
        let (key, any) = split_pair(pair);
        let (r#type, value) = match plain(any) {
            Json::Null => ("string", "".into()),
            value @ (Json::Array(_) | Json::Object(_)) => ("string", value.to_string().into()),
            value @ Json::Bool(_) => ("bool", value),
            Json::Number(number) => match number.as_i64() {
                Some(integer) if integer.unsigned_abs() > MAX_SAFE_INTEGER => ("int64", integer.to_string().into()),
                Some(_) => ("int64", number.into()),
                None => ("float64", number.into()),
            },
            value if bytes_of(any, 7).next().is_some() => ("binary", value),
            value => ("string", value),
        };
        Self { key: text(key), r#type, value }
    }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn hex(bytes: &[u8], len: usize) -> String {
    let digits: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    format!("{digits:0>0$}", len * 2)
}

fn first(message: &[u8], number: u32) -> &[u8] {
    bytes_of(message, number).next().unwrap_or_default()
}

/// A tidy `AnyValue` as ordinary JSON.
fn plain(any: &[u8]) -> Json {
    match Fields::new(any).find(|&(number, _)| number <= 7) {
        Some((1, Value::Bytes(bytes))) => text(bytes).into(),
        Some((2, Value::Varint(flag))) => (flag != 0).into(),
        Some((3, Value::Varint(number))) => (number as i64).into(),
        Some((4, Value::Fixed64(bits))) => match f64::from_bits(bits) {
            number if number.is_finite() => number.into(),
            number => number.to_string().into(),
        },
        Some((5, Value::Bytes(array))) => bytes_of(array, 1).map(plain).collect(),
        Some((6, Value::Bytes(map))) => {
            bytes_of(map, 1).map(split_pair).map(|(key, any)| (text(key), plain(any))).collect()
        }
        Some((7, Value::Bytes(bytes))) => BASE64_STANDARD.encode(bytes).into(),
        _ => Json::Null,
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Span<'a> {
    #[serde(rename = "traceID")]
    trace_id: &'a str,
    #[serde(rename = "spanID")]
    span_id: String,
    operation_name: String,
    references: Vec<Json>,
    start_time: u64,
    duration: u64,
    tags: Vec<Tag>,
    logs: Vec<Json>,
    #[serde(rename = "processID")]
    process_id: &'a str,
    warnings: Vec<String>,
}

/// Writes one trace: its spans, and then the processes that they name.
pub(super) struct Trace {
    id: String,
    start_unix_ns: u64,
    warnings: Vec<String>,
    /// The ID of each (service, resource).
    processes: HashMap<(Text, Vec<u8>), String>,
    started: bool,
}

impl Trace {
    pub fn new(opened: &Opened) -> Self {
        Self {
            id: opened.trace.to_string(),
            start_unix_ns: opened.outline.start_unix_ns,
            warnings: opened.warnings().map(|(_, text)| text).collect(),
            processes: HashMap::default(),
            started: false,
        }
    }

    fn span<'a>(&'a self, span: &[u8], process_id: &'a str, scope_tags: &[Tag]) -> Span<'a> {
        let head = SpanHead::scan(span);
        let (mut tags, mut warnings) = (Vec::new(), Vec::new());
        for pair in bytes_of(span, 9) {
            match split_pair(pair) {
                (key, any) if key == WARNINGS.as_bytes() => {
                    warnings.extend(bytes_of(first(any, 5), 1).map(|line| text(first(line, 1))));
                }
                _ => tags.push(Tag::of_pair(pair)),
            }
        }
        tags.extend_from_slice(scope_tags);
        tags.extend((head.kind != 0).then(|| Tag::text("span.kind", kind_name(head.kind))));
        if head.failed {
            tags.push(Tag::text("otel.status_code", "ERROR"));
        } else if Fields::new(first(span, 15)).any(|field| field == (3, Value::Varint(1))) {
            tags.push(Tag::text("otel.status_code", "OK"));
        }
        if backtrail_rules::has_failed(span) {
            tags.retain(|tag| tag.key != "error" || tag.value != true && tag.value != "true");
            tags.push(Tag { key: "error".into(), r#type: "bool", value: true.into() });
        }
        tags.extend(nonempty_tags([
            ("otel.status_description", head.status_message),
            ("w3c.tracestate", first(span, 3)),
        ]));
        if head.duration_ns().is_none() {
            let (start, end) = (head.start_unix_ns, head.end_unix_ns);
            warnings.push(format!("no duration is known: the span starts at {start} ns and ends at {end} ns"));
        }

        let reference =
            |kind, trace: &str, span: &[u8]| json!({"refType": kind, "traceID": trace, "spanID": hex(span, 8)});
        let parent = (head.parent != 0).then(|| reference("CHILD_OF", &self.id, &head.parent.to_be_bytes()));
        let kind = |link| if is_to_parent(link) { "CHILD_OF" } else { "FOLLOWS_FROM" };
        let links = bytes_of(span, 13).map(|link| reference(kind(link), &hex(first(link, 1), 16), first(link, 2)));
        Span {
            trace_id: &self.id,
            span_id: format!("{:016x}", head.id),
            operation_name: text(head.name),
            references: parent.into_iter().chain(links).collect(),
            // Jaeger's page hides a span that has no start.
            start_time: if head.start_unix_ns == 0 { self.start_unix_ns } else { head.start_unix_ns } / 1000,
            duration: head.duration_ns().unwrap_or(0) / 1000,
            tags,
            logs: bytes_of(span, 11).map(log).collect(),
            process_id,
            warnings,
        }
    }
}

fn nonempty_tags<'a>(pairs: [(&'static str, &'a [u8]); 2]) -> impl Iterator<Item = Tag> + 'a {
    pairs.into_iter().filter(|(_, value)| !value.is_empty()).map(|(key, value)| Tag::text(key, value))
}

fn log(event: &[u8]) -> Json {
    let unix_ns =
        Fields::new(event).find_map(|field| if let (1, Value::Fixed64(ns)) = field { Some(ns) } else { None });
    let name = bytes_of(event, 2).map(|name| Tag::text("event", name));
    let fields: Vec<Tag> = name.chain(bytes_of(event, 3).map(Tag::of_pair)).collect();
    json!({"timestamp": unix_ns.unwrap_or(0) / 1000, "fields": fields})
}

impl Render for Trace {
    fn open(&mut self, out: &mut Vec<u8>) {
        out.append(&mut json::open_with(&json!({"traceID": self.id, "warnings": self.warnings}), "spans"));
    }

    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        let next = format!("p{}", self.processes.len() + 1);
        let process = self.processes.entry((source.service.clone(), source.resource.clone())).or_insert(next).clone();
        let scope = tidy(&SCOPE, &source.scope);
        let named = nonempty_tags([("otel.scope.name", first(&scope, 1)), ("otel.scope.version", first(&scope, 2))]);
        let scope_tags: Vec<Tag> = named.chain(bytes_of(&scope, 3).map(Tag::of_pair)).collect();
        for span in spans {
            comma(&mut self.started, out);
            json::write(out, &self.span(&tidy(&SPAN, span), &process, &scope_tags));
        }
    }

    fn close(&mut self, _more: bool, out: &mut Vec<u8>) {
        let process = |((service, resource), id): ((Text, Vec<u8>), String)| {
            let mut tags: Vec<Tag> = bytes_of(&tidy(&RESOURCE, &resource), 1).map(Tag::of_pair).collect();
            tags.retain(|tag| tag.key != "service.name");
            (id, json!({"serviceName": service, "tags": tags}))
        };
        out.extend_from_slice(b"],\"processes\":");
        json::write(out, &self.processes.drain().map(process).collect::<Json>());
        out.push(b'}');
    }
}
