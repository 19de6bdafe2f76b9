//! Terms: the facts about a trace that search can ask for.
//!
//! They fill an entry's filter. A match is confirmed by its [facts](crate::fact), each of whose attributes has a term.

use std::sync::LazyLock;

pub use backtrail_model::identity::split_pair;
use backtrail_model::proto::{Fields, Value, read_varint};
use backtrail_model::{Gap, GapReason, Headline, Source, SpanGroup, TraceId, TriggerNote};
use backtrail_rules::has_failed;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Outline, fact};

/// Values nested deeper in arrays and maps are neither shown nor searched. Maps this deep stay within the usual limits of
/// 100 levels in protobuf and 128 in JSON.
pub const MAX_VALUE_DEPTH: u32 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term<'a> {
    Host(&'a [u8]),
    Service(&'a [u8]),
    /// A service again, under another hash. A filter that passes a service and both its [`echoes`] is wrong about once
    /// in a billion times, so counting a service's traces needs no reading. Packs before format 4 have no echoes.
    Echo(u8, &'a [u8]),
    Operation(&'a [u8]),
    /// A service, and an operation of that service.
    Endpoint(&'a [u8], &'a [u8]),
    /// A key and a string, bytes, or a boolean as `true` or `false`.
    Attribute(&'a [u8], &'a [u8]),
    /// A key and an integer or a whole double. It hashes as its decimal text does, so one probe finds either.
    Integer(&'a [u8], i64),
    /// A key and the bits of a double that is not whole.
    Fraction(&'a [u8], u64),
    /// The rule of a trigger. Packs before format 7 have none.
    Rule(&'a [u8]),
    /// Another trace that a trigger names. Packs before format 7 have none.
    Related(&'a TraceId),
}

impl<'a> Term<'a> {
    #[inline]
    pub fn attribute(key: &'a [u8], value: fact::Value<'a>) -> Self {
        match value {
            fact::Value::Text(text) => Self::Attribute(key, text),
            fact::Value::Integer(number) => Self::Integer(key, number),
            fact::Value::Double(number) => Self::double(key, number),
            fact::Value::Boolean(flag) => Self::Attribute(key, if flag { b"true" } else { b"false" }),
        }
    }

    /// The term of an attribute whose value is this double.
    pub fn double(key: &'a [u8], number: f64) -> Self {
        if number as i64 as f64 == number {
            return Self::Integer(key, number as i64);
        }
        Self::Fraction(key, if number.is_nan() { f64::NAN } else { number }.to_bits())
    }

    /// Part of the pack format.
    #[inline]
    pub fn hash(self) -> u64 {
        match self {
            Self::Host(host) => xxh3_64_with_seed(host, 1),
            Self::Service(service) => xxh3_64_with_seed(service, 2),
            Self::Echo(number, service) => xxh3_64_with_seed(service, 7 + u64::from(number)),
            Self::Operation(operation) => xxh3_64_with_seed(operation, 3),
            Self::Rule(rule) => xxh3_64_with_seed(rule, 9),
            Self::Related(trace) => xxh3_64_with_seed(&trace.0, 10),
            Self::Endpoint(service, operation) => endpoint_hash(xxh3_64(service), xxh3_64(operation)),
            Self::Attribute(key, value) => Key::of(key).with_text(value),
            Self::Integer(key, number) => Key::of(key).with_integer(number),
            Self::Fraction(key, bits) => pair(6, xxh3_64(key), xxh3_64(&bits.to_le_bytes())),
        }
    }
}

#[inline(always)]
fn pair(tag: u64, first_hash: u64, second_hash: u64) -> u64 {
    let product = u128::from(first_hash ^ tag) * u128::from(second_hash.rotate_left(23) | 1);
    (product >> 64) as u64 ^ product as u64
}

/// The hash of a [`Term::Endpoint`], given the xxh3 of its two parts.
#[inline(always)]
pub(crate) fn endpoint_hash(service: u64, operation: u64) -> u64 {
    pair(4, service, operation)
}

/// The hash of an attribute's key, from which its term's follows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Key(pub u64);

impl Key {
    #[inline(always)]
    pub fn of(key: &[u8]) -> Self {
        Self(xxh3_64(key))
    }

    #[inline(always)]
    pub fn with_text(self, text: &[u8]) -> u64 {
        self.with_hashed_text(xxh3_64(text))
    }

    #[inline(always)]
    pub fn with_hashed_text(self, xxh3: u64) -> u64 {
        pair(5, self.0, xxh3)
    }

    #[inline(always)]
    pub fn with_integer(self, number: i64) -> u64 {
        /// Of the small numbers, which most are.
        static HASHES: LazyLock<[u64; 256]> =
            LazyLock::new(|| std::array::from_fn(|number| digits_hash(number as i64)));
        fn digits_hash(number: i64) -> u64 {
            xxh3_64(itoa::Buffer::new().format(number).as_bytes())
        }
        pair(5, self.0, u8::try_from(number).map_or_else(|_| digits_hash(number), |small| HASHES[usize::from(small)]))
    }
}

/// The terms that a seal adds to those of its spans: its triggers' own, and the hosts and services whose spans are missing.
pub fn of_seal(headline: &Headline, triggers: &[TriggerNote], gaps: &[Gap], each: &mut impl FnMut(Term<'_>)) {
    let cause = Outline::cause(headline, triggers, gaps).site;
    for (service, operation) in [(&headline.service, &headline.operation), (&cause.service, &cause.operation)] {
        of_service(service, each);
        of_operation(service.as_bytes(), operation.as_bytes(), each);
    }
    let hosts = hosts_with_missing_work(gaps).chain(Some(&*cause.host).filter(|host| !host.is_empty()));
    hosts.for_each(|host| each(Term::Host(host.as_bytes())));
    for TriggerNote { cause, .. } in triggers {
        each(Term::Rule(cause.rule.as_bytes()));
        cause.related.iter().for_each(|trace| each(Term::Related(trace)));
    }
}

/// The hosts of the gaps that are known to be real. An unverified host may have had no part in the request.
pub fn hosts_with_missing_work(gaps: &[Gap]) -> impl Iterator<Item = &str> {
    gaps.iter().filter(|gap| gap.reason != GapReason::Unverified).filter_map(|gap| gap.host.as_deref())
}

pub fn echoes(service: &[u8]) -> [Term<'_>; 2] {
    [Term::Echo(0, service), Term::Echo(1, service)]
}

fn of_service(service: &str, each: &mut impl FnMut(Term<'_>)) {
    for name in backtrail_model::service::names(service.as_bytes()) {
        each(Term::Service(name));
        echoes(name).into_iter().for_each(&mut *each);
    }
}

/// The terms of a group's source and spans, with repeats.
pub fn of_group(group: &SpanGroup, each: &mut impl FnMut(Term<'_>)) {
    of_source(&group.source, each);
    of_spans(group, each);
}

/// The terms of a group without those of its source.
pub fn of_spans(group: &SpanGroup, each: &mut impl FnMut(Term<'_>)) {
    of_span_bytes(&group.source.service, &group.bytes, each);
}

pub(crate) fn of_span_bytes(service: &str, spans: &[u8], each: &mut impl FnMut(Term<'_>)) {
    Fields::new(spans).for_each(|field| of_group_field(service.as_bytes(), field, each));
}

pub(crate) fn of_group_field(service: &[u8], field: (u32, Value<'_>), each: &mut impl FnMut(Term<'_>)) {
    if let (2, Value::Bytes(span)) = field {
        of_span(service, span, each);
    }
}

#[inline]
pub fn of_span(service: &[u8], span: &[u8], each: &mut impl FnMut(Term<'_>)) {
    Fields::new(span).for_each(|field| of_span_field(service, field, each));
    of_outcome(span, each);
}

/// Jaeger and its users know a failed span by this tag.
pub const FAILED: Term<'static> = Term::Attribute(b"error", b"true");

pub(crate) fn of_outcome(span: &[u8], each: &mut impl FnMut(Term<'_>)) {
    if has_failed(span) {
        each(FAILED);
    }
}

pub fn of_source(source: &Source, each: &mut impl FnMut(Term<'_>)) {
    source.other_machine().into_iter().chain([&*source.host]).for_each(|host| each(Term::Host(host.as_bytes())));
    of_service(&source.service, each);
    of_attributes(&source.resource, 1, each);
    of_attributes(&source.scope, 3, each);
}

#[inline]
pub(crate) fn of_operation(service: &[u8], operation: &[u8], each: &mut impl FnMut(Term<'_>)) {
    each(Term::Operation(operation));
    backtrail_model::service::names(service).for_each(|name| each(Term::Endpoint(name, operation)));
}

#[inline]
pub(crate) fn of_span_field(service: &[u8], field: (u32, Value<'_>), each: &mut impl FnMut(Term<'_>)) {
    match field {
        (9, Value::Bytes(pair)) => of_pair(pair, each),
        (5, Value::Bytes(name)) => of_operation(service, name, each),
        (11, Value::Bytes(event)) => of_attributes(event, 3, each),
        (13, Value::Bytes(link)) => of_attributes(link, 4, each),
        _ => {}
    }
}

fn of_attributes(message: &[u8], number: u32, each: &mut impl FnMut(Term<'_>)) {
    for field in Fields::new(message) {
        match field {
            (found, Value::Bytes(pair)) if found == number => of_pair(pair, each),
            _ => {}
        }
    }
}

#[inline]
pub fn of_pair(pair: &[u8], each: &mut impl FnMut(Term<'_>)) {
    match plain_pair(pair) {
        Some((key, Plain::Text(text))) => each(Term::Attribute(key, text)),
        Some((key, Plain::Integer(number))) => each(Term::Integer(key, number)),
        _ => {
            let (key, value) = split_pair(pair);
            of_value(key, value, 0, each);
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Plain<'a> {
    Text(&'a [u8]),
    Integer(i64),
}

/// The key and value of a `KeyValue` in the form that nearly all have: a short key, and then a string of under 16 KiB
/// or an integer that ends the message.
#[inline(always)]
pub(crate) fn plain_pair(pair: &[u8]) -> Option<(&[u8], Plain<'_>)> {
    let [0x0a, key_len @ ..0x80, rest @ ..] = pair else { return None };
    let (key, [0x12, rest @ ..]) = rest.split_at_checked(usize::from(*key_len))? else { return None };
    match short_bytes(rest)? {
        ([0x0a, text @ ..], []) => {
            let (text, rest) = short_bytes(text)?;
            rest.is_empty().then_some((key, Plain::Text(text)))
        }
        ([0x18, number @ ..], []) => {
            let mut rest = number;
            let number = read_varint(&mut rest)?;
            rest.is_empty().then_some((key, Plain::Integer(number as i64)))
        }
        _ => None,
    }
}

/// The bytes behind a length of one or two bytes, and what follows them.
#[inline(always)]
pub(crate) fn short_bytes(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    match bytes {
        [len @ ..0x80, rest @ ..] => rest.split_at_checked(usize::from(*len)),
        [low, high @ ..0x80, rest @ ..] => rest.split_at_checked(usize::from(low & 0x7f) | usize::from(*high) << 7),
        _ => None,
    }
}

/// The terms of an `AnyValue`.
pub(crate) fn of_value(key: &[u8], value: &[u8], depth: u32, each: &mut impl FnMut(Term<'_>)) {
    fact::of_value(key, value, depth, &mut |key, value| each(Term::attribute(key, value)));
}
