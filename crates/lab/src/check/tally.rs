//! Counts the spans of one revision against its plan, as they stream in.

use backtrail_model::proto::{Fields, SpanHead, Value as Field};
use serde_json::Value as Json;

use super::{Finding, Promise};
use crate::content::{Content, SPAN_KEY, VISIT_KEY, Value};
use crate::load::{Cast, Request};
use crate::random::mix;
use crate::truth::id_digest;

const MAX_FINDINGS: usize = 4;

/// A stored span, from either encoding.
struct Seen<'a> {
    trace: &'a [u8],
    host: &'a str,
    service: &'a str,
    head: SpanHead<'a>,
    attributes: &'a [(&'a str, Value<'a>)],
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct VisitTally {
    /// Where the visit's spans begin in `Tally::seen`.
    first: usize,
    pub spans: u32,
    pub ids: u64,
    /// The ID of the visit's own span, as that span or its children give it.
    pub own_id: Option<u64>,
    pub caller_id: Option<u64>,
}

pub struct Tally<'a> {
    request: &'a Request,
    cast: &'a Cast,
    content: Content,
    seen: Vec<bool>,
    pub(super) visits: Vec<VisitTally>,
    pub(super) findings: Vec<Finding>,
    /// Equal for two revisions exactly when they hold the same spans, in any order.
    pub digest: u64,
}

fn bytes_of(message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    Fields::new(message).filter_map(move |field| match field {
        (found, Field::Bytes(bytes)) if found == number => Some(bytes),
        _ => None,
    })
}

fn attribute_of_protobuf(pair: &[u8]) -> (&str, Value<'_>) {
    let text = |bytes| str::from_utf8(bytes).unwrap_or("(not UTF-8)");
    let (mut key, mut value) = ("", Value::Text("(of another type)"));
    for field in Fields::new(pair) {
        match field {
            (1, Field::Bytes(bytes)) => key = text(bytes),
            (2, Field::Bytes(any)) => match Fields::new(any).next() {
                Some((1, Field::Bytes(bytes))) => value = Value::Text(text(bytes)),
                Some((3, Field::Varint(number))) => value = Value::Int(number as i64),
                _ => {}
            },
            _ => {}
        }
    }
    (key, value)
}

fn list(json: &Json) -> &[Json] {
    json.as_array().map_or(&[], Vec::as_slice)
}

fn text(json: &Json) -> &str {
    json.as_str().unwrap_or_default()
}

fn attribute_of_json(pair: &Json) -> (&str, Value<'_>) {
    let number = text(&pair["value"]["intValue"]).parse();
    (text(&pair["key"]), number.map_or(Value::Text(text(&pair["value"]["stringValue"])), Value::Int))
}

fn host_and_service<'a>(attributes: impl Iterator<Item = (&'a str, Value<'a>)>) -> (&'a str, &'a str) {
    attributes.fold(("", ""), |(host, service), attribute| match attribute {
        ("host.name", Value::Text(host)) => (host, service),
        ("service.name", Value::Text(service)) => (host, service),
        _ => (host, service),
    })
}

impl<'a> Tally<'a> {
    pub fn new(request: &'a Request, cast: &'a Cast) -> Self {
        let mut total = 0;
        let mut visits = Vec::with_capacity(request.visits.len());
        for visit in &request.visits {
            visits.push(VisitTally { first: total, ..VisitTally::default() });
            total += visit.spans as usize;
        }
        Self {
            request,
            cast,
            content: Content::default(),
            seen: vec![false; total],
            visits,
            findings: vec![],
            digest: 0,
        }
    }

    /// Adds the spans of an OTLP `TracesData` message.
    pub fn add_protobuf(&mut self, traces: &[u8]) {
        let mut attributes = Vec::new();
        for resource_spans in bytes_of(traces, 1) {
            let resource = bytes_of(resource_spans, 1).flat_map(|resource| bytes_of(resource, 1));
            let (host, service) = host_and_service(resource.map(attribute_of_protobuf));
            for span in bytes_of(resource_spans, 2).flat_map(|scope| bytes_of(scope, 2)) {
                attributes.clear();
                attributes.extend(bytes_of(span, 9).map(attribute_of_protobuf));
                let trace = bytes_of(span, 1).next().unwrap_or_default();
                self.add(Seen { trace, host, service, head: SpanHead::scan(span), attributes: &attributes });
            }
        }
    }

    /// Adds the spans of an OTLP/JSON object.
    pub fn add_json(&mut self, traces: &Json) {
        let hex = |json| u128::from_str_radix(text(json), 16).unwrap_or_default();
        for resource_spans in list(&traces["resourceSpans"]) {
            let resource = list(&resource_spans["resource"]["attributes"]);
            let (host, service) = host_and_service(resource.iter().map(attribute_of_json));
            for span in list(&resource_spans["scopeSpans"]).iter().flat_map(|scope| list(&scope["spans"])) {
                let head = SpanHead {
                    id: hex(&span["spanId"]) as u64,
                    parent: hex(&span["parentSpanId"]) as u64,
                    name: text(&span["name"]).as_bytes(),
                    start_unix_ns: text(&span["startTimeUnixNano"]).parse().unwrap_or_default(),
                    end_unix_ns: text(&span["endTimeUnixNano"]).parse().unwrap_or_default(),
                    failed: span["status"]["code"] == 2,
                    ..SpanHead::default()
                };
                let attributes: Vec<_> = list(&span["attributes"]).iter().map(attribute_of_json).collect();
                let trace = hex(&span["traceId"]).to_be_bytes();
                self.add(Seen { trace: &trace, host, service, head, attributes: &attributes });
            }
        }
    }

    fn add(&mut self, span: Seen<'_>) {
        if let Err((kind, why)) = self.try_add(&span)
            && self.findings.len() < MAX_FINDINGS
        {
            let (id, host, marks) = (span.head.id, span.host, &span.attributes[..span.attributes.len().min(2)]);
            let detail = format!("span {id:016x} of {host} with {marks:?} {why}");
            self.findings.push(Finding { promise: Promise::Durable, kind, detail });
        }
    }

    fn try_add(&mut self, span: &Seen<'_>) -> Result<(), (&'static str, &'static str)> {
        let require = |holds: bool, kind, why| if holds { Ok(()) } else { Err((kind, why)) };
        let number = |key: &str| match span.attributes.iter().find(|(found, _)| *found == key) {
            Some(&(_, Value::Int(number))) => u32::try_from(number).ok(),
            _ => None,
        };
        let (place, index) = number(VISIT_KEY).zip(number(SPAN_KEY)).ok_or(("foreign span", "is not the lab's"))?;
        let plan = self.request.visits.get(place as usize).filter(|plan| index < plan.spans);
        let plan = plan.ok_or(("foreign span", "is not in the request"))?;
        let process = &self.cast.processes[plan.process as usize];
        require(span.trace == self.request.trace.0, "foreign span", "has another trace ID")?;
        require(span.host == process.host_name, "foreign span", "was recorded on another host")?;
        require(span.service == process.service, "foreign span", "was recorded by another service")?;
        let recorded = self.content.attributes(self.request.span_spec(place, index));
        let recorded = &recorded[..Content::attribute_count(plan.span_bytes)];
        require(span.attributes == recorded, "foreign span", "has other attributes than were recorded")?;

        let (visit, head) = (&mut self.visits[place as usize], span.head);
        require(
            !std::mem::replace(&mut self.seen[visit.first + index as usize], true),
            "duplicate span",
            "is repeated",
        )?;
        visit.spans += 1;
        visit.ids = visit.ids.wrapping_add(id_digest(index, head.id));
        let parts = [head.parent, head.start_unix_ns, head.end_unix_ns, place.into(), index.into()];
        self.digest = self.digest.wrapping_add(parts.into_iter().fold(head.id, mix));
        if index == 0 {
            visit.caller_id = Some(head.parent);
        }
        let own_id = if index == 0 { head.id } else { head.parent };
        require(*visit.own_id.get_or_insert(own_id) == own_id, "changed span", "has the wrong parent")?;
        require(head.name == self.cast.operations[plan.operation as usize].as_bytes(), "changed span", "is renamed")?;
        require(head.failed == (plan.error && index == 0), "changed span", "has the wrong status")?;
        require(head.duration_ns().is_some(), "changed span", "has no duration")
    }
}
