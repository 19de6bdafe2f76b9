//! TraceQL as docs/traceql.md describes it, over decoded spans. It shares nothing with the matcher.

use std::cmp::Ordering;
use std::fmt;

use backtrail_model::proto::{Value as Wire, write_field};
use backtrail_model::{Class, Headline, Seal, Source, SpanGroup, TraceId, TriggerNote};
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value};
use opentelemetry_proto::tonic::resource::v1::Resource;
pub use opentelemetry_proto::tonic::trace::v1::Span as Otlp;
use prost::Message;

#[derive(Clone, Debug)]
pub struct Span {
    pub service: &'static str,
    pub resource: Resource,
    pub scope: InstrumentationScope,
    pub otlp: Otlp,
}

#[derive(Debug)]
pub struct Trace {
    pub id: TraceId,
    pub class: Class,
    pub spans: Vec<Span>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Text(String),
    Number(f64),
    Boolean(bool),
    Keyword(&'static str),
    Nil,
}

pub const KINDS: [&str; 6] = ["unspecified", "internal", "server", "client", "producer", "consumer"];
pub const STATUSES: [&str; 3] = ["unset", "ok", "error"];

fn flatten(key: &str, value: &AnyValue, wanted: &str) -> Vec<Value> {
    use any_value::Value::*;
    match &value.value {
        Some(ArrayValue(array)) => array.values.iter().flat_map(|value| flatten(key, value, wanted)).collect(),
        Some(KvlistValue(map)) => {
            let member = |it: &KeyValue| flatten(&format!("{key}.{}", it.key), it.value.as_ref().unwrap(), wanted);
            map.values.iter().flat_map(member).collect()
        }
        _ if key != wanted => vec![],
        Some(StringValue(text)) => vec![Value::Text(text.clone())],
        Some(IntValue(number)) => vec![Value::Number(*number as f64)],
        Some(DoubleValue(number)) => vec![Value::Number(*number)],
        Some(BoolValue(flag)) => vec![Value::Boolean(*flag)],
        _ => vec![],
    }
}

impl Trace {
    pub fn duration_ns(&self, span: usize) -> u64 {
        self.spans[span].otlp.end_time_unix_nano - self.spans[span].otlp.start_time_unix_nano
    }

    pub fn seal(&self) -> Seal {
        let group = |span: &Span| {
            let (resource, scope, mut bytes) = (span.resource.encode_to_vec(), span.scope.encode_to_vec(), Vec::new());
            write_field(&mut bytes, 2, Wire::Bytes(&span.otlp.encode_to_vec()));
            let source =
                Source { host: "host".into(), service: span.service.into(), resource, scope, ..Source::default() };
            SpanGroup { source: source.into(), count: 1, bytes: bytes.into() }
        };
        let (service, operation) = (self.spans[0].service.into(), self.spans[0].otlp.name.as_str().into());
        let cause = backtrail_model::Cause { rule: self.class.name().into(), ..Default::default() };
        Seal {
            trace: self.id,
            attempt: Default::default(),
            base: 0,
            class: self.class,
            chunks: 0,
            gaps: Vec::new(),
            triggers: vec![TriggerNote { host: "host".into(), class: self.class, unix_us: 1, cause }],
            as_of_unix_us: 0,
            watched_until_unix_us: 0,
            trigger_count: Default::default(),
            headline: Headline { service, operation, duration_ns: self.duration_ns(0), ..Headline::default() },
            spans: Vec::from_iter(self.spans.iter().map(group)).into(),
            stored_by: None,
            round: None,
            filing: Default::default(),
            is_correction: false,
            skeleton: Vec::new(),
        }
    }

    fn parent(&self, span: usize) -> Option<usize> {
        self.spans.iter().position(|other| other.otlp.span_id == self.spans[span].otlp.parent_span_id)
    }

    fn values(&self, number: usize, field: &str) -> Vec<Value> {
        let Span { resource, scope, otlp: span, .. } = &self.spans[number];
        let (status, text) = (span.status.clone().unwrap_or_default(), |text: &str| vec![Value::Text(text.into())]);
        let hex = |id: &[u8]| (!id.is_empty()).then(|| Value::Text(id.iter().map(|it| format!("{it:02x}")).collect()));
        let count = |number: u64| vec![Value::Number(number as f64)];
        let since_start = |time: u64| Value::Number(time.wrapping_sub(span.start_time_unix_nano) as i64 as f64);
        match field {
            "name" => text(&span.name),
            "kind" => vec![Value::Keyword(KINDS[span.kind as usize])],
            "status" => vec![Value::Keyword(STATUSES[status.code as usize])],
            "statusMessage" => text(&status.message),
            "duration" => count(self.duration_ns(number)),
            "span:id" => hex(&span.span_id).into_iter().collect(),
            "span:parentID" => hex(&span.parent_span_id).into_iter().collect(),
            "span:childCount" => {
                count((0..self.spans.len()).filter(|&it| self.parent(it) == Some(number)).count() as u64)
            }
            "event:name" => span.events.iter().flat_map(|event| text(&event.name)).collect(),
            "event:timeSinceStart" => span.events.iter().map(|event| since_start(event.time_unix_nano)).collect(),
            "link:spanID" => span.links.iter().filter_map(|link| hex(&link.span_id)).collect(),
            "link:traceID" => span.links.iter().filter_map(|link| hex(&link.trace_id)).collect(),
            "instrumentation:name" => text(&scope.name),
            "instrumentation:version" => text(&scope.version),
            "trace:id" => text(&self.id.to_string()),
            "traceDuration" => count(self.duration_ns(0)),
            "rootName" => text(&self.spans[0].otlp.name),
            "rootServiceName" => text(self.spans[0].service),
            ".backtrail.class" => text(self.class.name()),
            _ => {
                let (wanted, key) = field.split_once('.').unwrap();
                let scopes: [(&str, Vec<&KeyValue>); 5] = [
                    ("span", span.attributes.iter().collect()),
                    ("resource", resource.attributes.iter().collect()),
                    ("instrumentation", scope.attributes.iter().collect()),
                    ("event", span.events.iter().flat_map(|event| &event.attributes).collect()),
                    ("link", span.links.iter().flat_map(|link| &link.attributes).collect()),
                ];
                let pairs =
                    scopes.into_iter().filter(|(name, _)| ["", name].contains(&wanted)).flat_map(|(_, all)| all);
                pairs.flat_map(|pair| flatten(&pair.key, pair.value.as_ref().unwrap(), key)).collect()
            }
        }
    }
}

/// A pattern, and what it means.
type Pattern = (&'static str, fn(&str) -> bool);

pub const PATTERNS: [Pattern; 7] = [
    ("get", |text| text == "get"),
    ("get|get all|put", |text| ["get", "get all", "put"].contains(&text)),
    ("get( all)?|", |text| ["get", "get all", ""].contains(&text)),
    ("g.*", |text| text.starts_with('g')),
    ("(?i)PUT", |text| text == "put"),
    (r"\d+", |text| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())),
    (".*1", |text| text.ends_with('1')),
];

pub enum Condition {
    Compare(String, &'static str, Value),
    Not(Box<Condition>),
    Join(Box<Condition>, &'static str, Box<Condition>),
}

impl Condition {
    /// `None` if that is unknown, as a comparison with a missing value is.
    fn holds(&self, trace: &Trace, span: usize) -> Option<bool> {
        let (values, sign, constant) = match self {
            Self::Not(inner) => return inner.holds(trace, span).map(|holds| !holds),
            Self::Join(left, sign, right) => {
                let (sides, deciding) = ([left, right].map(|side| side.holds(trace, span)), Some(*sign == "||"));
                return if sides.contains(&deciding) { deciding } else { sides[0].and(sides[1]) };
            }
            Self::Compare(field, sign, Value::Nil) => {
                return Some(trace.values(span, field).is_empty() == (*sign == "="));
            }
            Self::Compare(field, sign, constant) => (trace.values(span, field), *sign, constant),
        };
        let judge = |value: &Value| {
            let order = match (value, constant) {
                (Value::Text(text), Value::Text(pattern)) if sign.ends_with('~') => {
                    return Some(PATTERNS.iter().find(|(known, _)| known == pattern).unwrap().1(text));
                }
                (Value::Text(one), Value::Text(other)) => Some(one.cmp(other)),
                (Value::Number(one), Value::Number(other)) => one.partial_cmp(other),
                (Value::Boolean(one), Value::Boolean(other)) => Some(one.cmp(other)),
                (Value::Keyword(one), Value::Keyword(other)) => Some(one.cmp(other)),
                _ => return None,
            };
            Some(order.is_some_and(|order| match order {
                Ordering::Less => sign.contains('<'),
                Ordering::Equal => sign.contains('='),
                Ordering::Greater => sign.contains('>'),
            }))
        };
        let judged = Vec::from_iter(values.iter().filter_map(judge));
        (!judged.is_empty()).then(|| judged.contains(&true) != sign.starts_with('!'))
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Not(inner) => write!(f, "!({inner})"),
            Self::Join(left, "&&", right) => write!(f, "{left} && {right}"),
            Self::Join(left, sign, right) => write!(f, "({left} {sign} ({right}))"),
            Self::Compare(field, sign, Value::Text(text)) => write!(f, "{field}{sign}{text:?}"),
            Self::Compare(field, sign, Value::Number(ns)) if field.ends_with("uration") => {
                write!(f, "{field} {sign} {}us", ns / 1000.0)
            }
            Self::Compare(field, sign, Value::Number(number)) => write!(f, "{field}{sign}{number}"),
            Self::Compare(field, sign, Value::Boolean(flag)) => write!(f, "{flag} {sign} {field}"),
            Self::Compare(field, sign, Value::Keyword(word)) => write!(f, "{field}{sign}{word}"),
            Self::Compare(field, sign, Value::Nil) => write!(f, "{field} {sign} nil"),
        }
    }
}

pub enum Spans {
    Selector(Condition),
    Join(Box<Spans>, &'static str, Box<Spans>),
}

impl Spans {
    /// The numbers of the matching spans, in order.
    pub fn find(&self, trace: &Trace) -> Vec<usize> {
        let all = 0..trace.spans.len();
        let (left, sign, right) = match self {
            Self::Selector(condition) => {
                return all.filter(|&span| condition.holds(trace, span) == Some(true)).collect();
            }
            Self::Join(left, sign, right) => (left.find(trace), *sign, right.find(trace)),
        };
        let ancestors = |span: usize| std::iter::successors(trace.parent(span), |&span| trace.parent(span));
        let is_in = |span: &usize| match sign {
            "&&" if left.is_empty() || right.is_empty() => false,
            "&&" | "||" => left.contains(span) || right.contains(span),
            ">" => right.contains(span) && ancestors(*span).take(1).any(|parent| left.contains(&parent)),
            _ => right.contains(span) && ancestors(*span).any(|ancestor| left.contains(&ancestor)),
        };
        all.filter(is_in).collect()
    }
}

impl fmt::Display for Spans {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Selector(condition) => write!(f, "{{{condition}}}"),
            Self::Join(left, sign, right) => write!(f, "({left} {sign} {right})"),
        }
    }
}
