//! Facts: a span or a source as typed values, each with its subject. Searches test these.
//!
//! The walks here read OTLP. [`crate::probe`] gives the same facts from a block's rows.

use backtrail_model::Source;
use backtrail_model::identity::split_pair;
use backtrail_model::proto::{Fields, SpanHead, Value as Wire, repeated};
use backtrail_rules::has_failed;
use backtrail_span::hex_digits;

use crate::term::{MAX_VALUE_DEPTH, Plain, plain_pair};

/// What has an attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Span,
    Resource,
    Event,
    Link,
    Instrumentation,
}

/// A subject that is no attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intrinsic {
    Name,
    /// This and the status are OTLP's numbers.
    Kind,
    Status,
    StatusMessage,
    Duration,
    /// IDs are text: hex digits in lower case.
    Id,
    Parent,
    /// Whether the span [`has_failed`].
    Failed,
    EventName,
    /// Counted from the span's start.
    EventTime,
    LinkSpan,
    LinkTrace,
    ScopeName,
    ScopeVersion,
    /// No walk gives this or those below it, since they need the whole trace.
    ChildCount,
    TraceId,
    TraceDuration,
    RootName,
    RootService,
    Class,
    Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject<'a> {
    Attribute(Scope, &'a [u8]),
    Intrinsic(Intrinsic),
}

impl From<Intrinsic> for Subject<'_> {
    fn from(intrinsic: Intrinsic) -> Self {
        Self::Intrinsic(intrinsic)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    /// A string or bytes.
    Text(&'a [u8]),
    Integer(i64),
    Double(f64),
    Boolean(bool),
}

impl Value<'_> {
    pub fn nanoseconds(duration_ns: u64) -> Self {
        Self::Integer(duration_ns.try_into().unwrap_or(i64::MAX))
    }
}

/// A span's place in its trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    pub id: u64,
    pub parent: u64,
    pub start_unix_ns: u64,
    pub end_unix_ns: u64,
}

impl Place {
    /// As [`SpanHead::duration_ns`].
    #[inline]
    pub fn duration_ns(&self) -> Option<u64> {
        SpanHead { start_unix_ns: self.start_unix_ns, end_unix_ns: self.end_unix_ns, ..SpanHead::default() }
            .duration_ns()
    }

    #[inline]
    pub(crate) fn facts(&self, costly: Costly, each: &mut impl FnMut(Subject<'_>, Value<'_>)) {
        if costly.duration
            && let Some(duration_ns) = self.duration_ns()
        {
            each(Intrinsic::Duration.into(), Value::nanoseconds(duration_ns));
        }
        for (subject, id) in [(Intrinsic::Id, self.id), (Intrinsic::Parent, self.parent)] {
            if costly.ids && id != 0 {
                each(subject.into(), Value::Text(&hex_digits(id.to_be_bytes())));
            }
        }
    }
}

/// Which of the facts that have to be worked out a walk gives.
#[derive(Clone, Copy, Debug)]
pub struct Costly {
    pub(crate) duration: bool,
    pub(crate) ids: bool,
    pub(crate) failed: bool,
    pub(crate) event_time: bool,
}

impl Costly {
    pub const ALL: Self = Self { duration: true, ids: true, failed: true, event_time: true };

    pub(crate) fn wanted(wants: impl Fn(Intrinsic) -> bool) -> Self {
        Self {
            duration: wants(Intrinsic::Duration),
            ids: wants(Intrinsic::Id) || wants(Intrinsic::Parent),
            failed: wants(Intrinsic::Failed),
            event_time: wants(Intrinsic::EventTime),
        }
    }
}

pub fn of_source(source: &Source, each: &mut impl FnMut(Subject<'_>, Value<'_>)) {
    repeated(&source.resource, 1).for_each(|pair| of_pair(Scope::Resource, pair, each));
    for field in Fields::new(&source.scope) {
        match field {
            (1, Wire::Bytes(name)) => each(Intrinsic::ScopeName.into(), Value::Text(name)),
            (2, Wire::Bytes(version)) => each(Intrinsic::ScopeVersion.into(), Value::Text(version)),
            (3, Wire::Bytes(pair)) => of_pair(Scope::Instrumentation, pair, each),
            _ => {}
        }
    }
}

/// A field that the span lacks gives no fact.
pub fn of_span(span: &[u8], costly: Costly, each: &mut impl FnMut(Subject<'_>, Value<'_>)) -> Place {
    let (mut place, id) = (Place::default(), |bytes: &[u8]| bytes.try_into().map_or(0, u64::from_be_bytes));
    for field in Fields::new(span) {
        match field {
            (2, Wire::Bytes(bytes)) => place.id = id(bytes),
            (4, Wire::Bytes(bytes)) => place.parent = id(bytes),
            (7, Wire::Fixed64(start)) => place.start_unix_ns = start,
            (8, Wire::Fixed64(end)) => place.end_unix_ns = end,
            _ => of_span_field(field, each),
        }
    }
    place.facts(costly, each);
    if costly.failed {
        each(Intrinsic::Failed.into(), Value::Boolean(has_failed(span)));
    }
    if costly.event_time {
        for field in repeated(span, 11).flat_map(Fields::new) {
            if let (1, Wire::Fixed64(time)) = field {
                each(Intrinsic::EventTime.into(), Value::Integer(time.wrapping_sub(place.start_unix_ns) as i64));
            }
        }
    }
    place
}

#[inline]
pub(crate) fn of_span_field(field: (u32, Wire<'_>), each: &mut impl FnMut(Subject<'_>, Value<'_>)) {
    match field {
        (9, Wire::Bytes(pair)) => of_pair(Scope::Span, pair, each),
        (5, Wire::Bytes(name)) => each(Intrinsic::Name.into(), Value::Text(name)),
        (6, Wire::Varint(kind)) => each(Intrinsic::Kind.into(), Value::Integer(kind as i64)),
        (11, Wire::Bytes(event)) => Fields::new(event).for_each(|field| of_event_field(field, each)),
        (13, Wire::Bytes(link)) => Fields::new(link).for_each(|field| match field {
            (1, Wire::Bytes(id)) => of_id(Intrinsic::LinkTrace, id, each),
            (2, Wire::Bytes(id)) => of_id(Intrinsic::LinkSpan, id, each),
            (4, Wire::Bytes(pair)) => of_pair(Scope::Link, pair, each),
            _ => {}
        }),
        (15, Wire::Bytes(status)) => Fields::new(status).for_each(|field| match field {
            (2, Wire::Bytes(message)) => each(Intrinsic::StatusMessage.into(), Value::Text(message)),
            (3, Wire::Varint(code)) => each(Intrinsic::Status.into(), Value::Integer(code as i64)),
            _ => {}
        }),
        _ => {}
    }
}

pub(crate) fn of_event_field(field: (u32, Wire<'_>), each: &mut impl FnMut(Subject<'_>, Value<'_>)) {
    match field {
        (2, Wire::Bytes(name)) => each(Intrinsic::EventName.into(), Value::Text(name)),
        (3, Wire::Bytes(pair)) => of_pair(Scope::Event, pair, each),
        _ => {}
    }
}

/// An ID of any other length than a span's or a trace's is none.
pub fn of_id(subject: Intrinsic, id: &[u8], each: &mut impl FnMut(Subject<'_>, Value<'_>)) {
    match id.as_chunks() {
        (&[only], []) => each(subject.into(), Value::Text(&hex_digits(only))),
        (&[high, low], []) => each(subject.into(), Value::Text([high, low].map(hex_digits).as_flattened())),
        _ => {}
    }
}

#[inline]
fn of_pair(scope: Scope, pair: &[u8], each: &mut impl FnMut(Subject<'_>, Value<'_>)) {
    match plain_pair(pair) {
        Some((key, Plain::Text(text))) => each(Subject::Attribute(scope, key), Value::Text(text)),
        Some((key, Plain::Integer(number))) => each(Subject::Attribute(scope, key), Value::Integer(number)),
        None => {
            let (key, value) = split_pair(pair);
            of_value(key, value, 0, &mut |key, value| each(Subject::Attribute(scope, key), value));
        }
    }
}

/// The keys and values in an `AnyValue`. An array has those of its elements, and a map those of its members under `key.member`.
pub(crate) fn of_value(key: &[u8], value: &[u8], depth: u32, each: &mut impl FnMut(&[u8], Value<'_>)) {
    if let Some(field) = Fields::new(value).filter(|&(number, _)| number <= 7).last() {
        of_value_field(key, field, depth, each);
    }
}

#[inline]
pub(crate) fn of_value_field(key: &[u8], field: (u32, Wire<'_>), depth: u32, each: &mut impl FnMut(&[u8], Value<'_>)) {
    match field {
        (1 | 7, Wire::Bytes(text)) => each(key, Value::Text(text)),
        (2, Wire::Varint(flag)) => each(key, Value::Boolean(flag != 0)),
        (3, Wire::Varint(number)) => each(key, Value::Integer(number as i64)),
        (4, Wire::Fixed64(bits)) => each(key, Value::Double(f64::from_bits(bits))),
        (5, Wire::Bytes(array)) if depth < MAX_VALUE_DEPTH => {
            repeated(array, 1).for_each(|element| of_value(key, element, depth + 1, each));
        }
        // The cap keeps a long key over many members from costing their product.
        (6, Wire::Bytes(map)) if depth < MAX_VALUE_DEPTH && key.len() <= 1024 => {
            for (member, value) in repeated(map, 1).map(split_pair) {
                of_value(&[key, b".", member].concat(), value, depth + 1, each);
            }
        }
        _ => {}
    }
}
