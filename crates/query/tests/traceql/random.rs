//! Random traces and queries, from so few keys and values that they often meet.

use backtrail_model::{Class, TraceId};
use backtrail_query::Terms;
use opentelemetry_proto::tonic::common::v1::any_value::Value as Any;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, InstrumentationScope, KeyValue, KeyValueList};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::Status;
use opentelemetry_proto::tonic::trace::v1::span::{Event, Link};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::naive::{Condition, KINDS, Otlp, PATTERNS, STATUSES, Span, Spans, Trace, Value};

const SERVICES: [&str; 3] = ["front", "middle", "back"];
const NAMES: [&str; 4] = ["get", "get all", "put", ""];
const TEXTS: [&str; 7] = ["get", "put", "7", "", "true", "0123456789abcdef0001", "0123456789abcdef0002"];
const NUMBERS: [f64; 6] = [-1.0, 0.0, 2.5, 7.0, 500.0, 70_000.0];
const KEYS: [&str; 4] = ["a", "b", "a.b", "http.status_code"];
const ORDERS: [&str; 7] = ["=", "=", "!=", "<", "<=", ">", ">="];

pub struct Random(StdRng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn below(&mut self, end: u64) -> u64 {
        self.0.random_range(0..end)
    }

    pub fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.0.random_range(0..all.len())]
    }

    fn few<T>(&mut self, most: u64, one: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..self.below(most + 1)).map(|_| one(self)).collect()
    }

    fn any(&mut self, depth: u32) -> AnyValue {
        let value = match self.below(if depth > 1 { 9 } else { 12 }) {
            0..3 => Some(Any::StringValue(self.pick(&TEXTS).into())),
            3..6 => Some(Any::IntValue(self.pick(&NUMBERS) as i64)),
            6 => Some(Any::DoubleValue(if self.below(8) == 0 { f64::NAN } else { self.pick(&NUMBERS) })),
            7 | 8 => Some(Any::BoolValue(self.0.random())),
            9 => Some(Any::ArrayValue(ArrayValue { values: self.few(3, |it| it.any(depth + 1)) })),
            10 => Some(Any::KvlistValue(KeyValueList { values: self.pairs(2, depth + 1) })),
            _ => None,
        };
        AnyValue { value }
    }

    fn pairs(&mut self, most: u64, depth: u32) -> Vec<KeyValue> {
        self.few(most, |it| KeyValue { key: it.pick(&KEYS).into(), value: Some(it.any(depth)) })
    }

    fn span(&mut self, id: u64) -> Span {
        let (service, start) = (self.pick(&SERVICES), 1_000_000 + self.below(1000));
        let name = AnyValue { value: Some(Any::StringValue(service.into())) };
        let attributes = [vec![KeyValue { key: "service.name".into(), value: Some(name) }], self.pairs(1, 0)].concat();
        let event = |it: &mut Self| Event {
            name: it.pick(&NAMES[..3]).into(),
            time_unix_nano: start + it.below(10) - 1,
            attributes: it.pairs(2, 0),
            ..Event::default()
        };
        let link = |it: &mut Self| Link {
            trace_id: u128::from(it.below(3) + 1).to_be_bytes().into(),
            span_id: (it.below(3) + 1).to_be_bytes().into(),
            attributes: it.pairs(1, 0),
            ..Link::default()
        };
        // A parent may be missing from the trace.
        let parent = if self.below(8) == 0 { 99 } else { self.below(id) };
        let is_rich = self.below(3) == 0;
        let otlp = Otlp {
            span_id: id.to_be_bytes().into(),
            parent_span_id: if parent == 0 { Vec::new() } else { parent.to_be_bytes().into() },
            name: self.pick(&NAMES).into(),
            kind: self.below(4) as i32,
            start_time_unix_nano: start,
            end_time_unix_nano: start + self.pick(&[0, 7, 500, 501, 70_000]),
            attributes: self.pairs(if is_rich { 4 } else { 1 }, 0),
            events: self.few(2 * u64::from(is_rich), event),
            links: self.few(is_rich.into(), link),
            status: is_rich.then(|| Status { code: self.below(3) as i32, message: self.pick(&NAMES).into() }),
            ..Otlp::default()
        };
        let (name, version) = (self.pick(&NAMES).into(), self.pick(&["", "7"]).into());
        let scope = InstrumentationScope { name, version, attributes: self.pairs(1, 0), ..Default::default() };
        Span { service, resource: Resource { attributes, ..Resource::default() }, scope, otlp }
    }

    pub fn trace(&mut self, number: u128) -> Trace {
        let spans = (1..=1 + self.below(12)).map(|id| self.span(id)).collect();
        Trace { id: TraceId::from(number), class: self.pick(&[Class::Error, Class::Manual]), spans }
    }

    fn comparison(&mut self) -> Condition {
        let (order, equality) = (self.pick(&ORDERS), self.pick(&["=", "!="]));
        let attribute = format!(
            "{}.{}",
            self.pick(&["", "span", "span", "resource", "event", "link", "instrumentation"]),
            self.pick(&KEYS)
        );
        let texts = [
            "name",
            "name",
            "statusMessage",
            "event:name",
            "instrumentation:name",
            "instrumentation:version",
            "rootName",
        ];
        let (text, number) = (self.pick(&texts), Value::Number(self.pick(&NUMBERS)));
        let (field, sign, value) = match self.below(17) {
            0 | 1 => (&*attribute, order, Value::Text(self.pick(&TEXTS).into())),
            2 | 3 => (&*attribute, order, number),
            4 => (&*attribute, equality, Value::Boolean(self.0.random())),
            5 => (self.pick(&[&*attribute, "span:parentID", "event:name"]), equality, Value::Nil),
            6 | 7 => {
                (self.pick(&[&*attribute, text]), self.pick(&["=~", "!~"]), Value::Text(self.pick(&PATTERNS).0.into()))
            }
            8 => (text, order, Value::Text(self.pick(&NAMES).into())),
            9 => ("kind", equality, Value::Keyword(self.pick(&KINDS))),
            10 => ("status", equality, Value::Keyword(self.pick(&STATUSES))),
            11 | 12 => {
                (self.pick(&["duration", "traceDuration", "event:timeSinceStart", "span:childCount"]), order, number)
            }
            13 => {
                let (field, digits) = self.pick(&[
                    ("span:id", 16),
                    ("span:parentID", 16),
                    ("link:spanID", 16),
                    ("link:traceID", 32),
                    ("trace:id", 32),
                ]);
                (field, equality, Value::Text(format!("{:0digits$x}", 1 + self.below(3))))
            }
            14 => (".backtrail.class", equality, Value::Text(self.pick(&["error", "manual"]).into())),
            _ => (
                self.pick(&["resource.service.name", "rootServiceName"]),
                equality,
                Value::Text(self.pick(&SERVICES).into()),
            ),
        };
        Condition::Compare(field.into(), sign, value)
    }

    fn condition(&mut self, depth: u32) -> Condition {
        match self.below(if depth == 0 { 1 } else { 8 }) {
            ..4 => self.comparison(),
            4 => Condition::Not(self.condition(depth - 1).into()),
            _ => Condition::Join(
                self.condition(depth - 1).into(),
                self.pick(&["&&", "||"]),
                self.condition(depth - 1).into(),
            ),
        }
    }

    pub fn spans(&mut self, depth: u32) -> Spans {
        match self.below(if depth == 0 { 1 } else { 2 }) {
            0 => Spans::Selector(self.condition(2)),
            _ => Spans::Join(
                self.spans(depth - 1).into(),
                self.pick(&["&&", "||", ">", ">>"]),
                self.spans(depth - 1).into(),
            ),
        }
    }

    /// The filters that are not TraceQL.
    pub fn terms(&mut self) -> Terms {
        let filter = |it: &mut Self| match it.below(8) {
            0 => it.pick(&["error=true", "error!=true", "error=false", "service.name=back"]).to_owned(),
            1..4 => format!("{}{}{}", it.pick(&KEYS), it.pick(&["=", "!=", "^="]), it.pick(&TEXTS)),
            _ => format!("{}{}{}", it.pick(&KEYS), it.pick(&ORDERS), it.pick(&NUMBERS)),
        };
        Terms {
            service: self.few(1, |it| it.pick(&SERVICES).into()).pop(),
            operation: self.few(1, |it| it.pick(&NAMES[..3]).into()).pop(),
            attributes: self.few(2, |it| filter(it).parse().unwrap()),
            ..Terms::default()
        }
    }
}
