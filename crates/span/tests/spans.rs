//! Spans come back as they were sent, settle on few templates, and never share a byte that they lack.

use backtrail_model::proto::{SpanHead, Value};
use backtrail_span::{Learner, Template};
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, KeyValue, any_value};
use opentelemetry_proto::tonic::trace::v1::span::{Event, Link};
use opentelemetry_proto::tonic::trace::v1::{Span, Status};
use prost::Message;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

const BUDGET: usize = 1 << 20;

fn pair(key: &str, value: any_value::Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }) }
}

fn text(key: &str, text: impl Into<String>) -> KeyValue {
    pair(key, any_value::Value::StringValue(text.into()))
}

fn letters(random: &mut SmallRng, len: usize) -> String {
    Alphanumeric.sample_string(random, len)
}

fn hex(random: &mut SmallRng, len: usize) -> String {
    (0..len).map(|_| char::from_digit(random.random_range(0..16), 16).unwrap()).collect()
}

fn uuid(random: &mut SmallRng) -> String {
    [8, 4, 4, 4, 12].map(|len| hex(random, len)).join("-")
}

fn span(random: &mut SmallRng, name: &str, attributes: Vec<KeyValue>) -> Span {
    let start = 1_800_000_000_000_000_000 + random.random_range(0..1 << 40);
    Span {
        span_id: random.random::<[u8; 8]>().into(),
        parent_span_id: random.random::<[u8; 8]>().into(),
        name: name.into(),
        kind: 2,
        start_time_unix_nano: start,
        end_time_unix_nano: start + random.random_range(0..1 << 20),
        attributes,
        flags: 0x101,
        ..Span::default()
    }
}

/// A value of the sort `sort`, which for most sorts is only nearly what the codec packs.
fn any_pair(random: &mut SmallRng, key: &str, sort: u32) -> KeyValue {
    use any_value::Value::*;
    let len = random.random_range(0..200);
    let mut content = match sort {
        0 => return pair(key, IntValue(random.random::<i64>() >> random.random_range(0..64))),
        1 => return pair(key, DoubleValue(random.random())),
        2 => return pair(key, BoolValue(random.random())),
        3 => return KeyValue { key: key.into(), value: random.random_bool(0.5).then(AnyValue::default) },
        4 => return pair(key, ArrayValue(self::ArrayValue { values: vec![AnyValue::default(); len % 9] })),
        5 => return pair(key, BytesValue(hex(random, len).into())),
        6 => hex(random, len),
        7 => uuid(random),
        8 => format!("https://example.test/orders/{}", uuid(random)),
        9 => "SELECT parcel FROM depot ".repeat(8)[..len].into(),
        10 => "x".repeat(len * 100),
        _ => ["the first of two values", "the second of them"][len % 2].into(),
    };
    if !content.is_empty() && random.random_bool(0.05) {
        let at = random.random_range(0..content.len());
        content.replace_range(at..=at, ["-", "g", "A", "/", ":", "`", "é"].choose(random).unwrap());
    }
    text(key, content)
}

/// Spans of one `layout` have the same fields.
fn any_span(random: &mut SmallRng, layout: u64) -> Vec<u8> {
    let fixed = &mut SmallRng::seed_from_u64(layout);
    let mut pairs = |random: &mut SmallRng| -> Vec<KeyValue> {
        let count = fixed.random_range(0..8);
        let key = |fixed: &mut SmallRng| (letters(fixed, 1 + layout as usize * 7 % 40), fixed.random_range(0..12));
        (0..count).map(|_| key(fixed)).map(|(key, sort)| any_pair(random, &key, sort)).collect()
    };
    let name = if layout.is_multiple_of(5) { letters(random, 20) } else { format!("operation {}", layout % 7) };
    let attributes = pairs(random);
    let mut span = span(random, &name, attributes);
    for _ in 0..layout % 3 {
        let time_unix_nano = random.random::<u64>() >> random.random_range(0..64);
        span.events.push(Event { time_unix_nano, name: "retry".into(), attributes: pairs(random), ..Event::default() });
    }
    if layout.is_multiple_of(4) {
        span.links.push(Link {
            trace_id: random.random::<[u8; 16]>().into(),
            attributes: pairs(random),
            ..Link::default()
        });
        span.status = Some(Status { message: hex(random, 32), code: random.random_range(0..3) });
        (span.parent_span_id, span.end_time_unix_nano) = (Vec::new(), random.random::<u64>() >> (layout % 64));
        (span.trace_state, span.dropped_events_count) = (letters(random, 5), random.random());
    }
    span.encode_to_vec()
}

/// Encodes and checks the span. Returns the bytes that it takes.
fn round_trip(learner: &mut Learner, span: &[u8]) -> usize {
    let (mut values, mut decoded) = (vec![7], vec![9]);
    let Some(number) = learner.encode(span, &mut values) else {
        assert_eq!(values, [7]);
        return span.len();
    };
    let template = Template::parse(learner.get(number).unwrap().as_bytes()).unwrap();
    template.decode(&values[1..], &mut decoded).unwrap();
    assert_eq!(decoded[1..], *span);
    assert_eq!(template.head(&values[1..]), Ok(SpanHead::scan(span)));
    values.len() - 1
}

fn template_bytes(learner: &Learner) -> usize {
    learner.numbers().map(|number| learner.get(number).unwrap().weight()).sum()
}

/// The mean size of the last thousand of 3,000 spans.
fn settled_size(learner: &mut Learner, mut make: impl FnMut(&mut SmallRng) -> Span) -> usize {
    let random = &mut SmallRng::seed_from_u64(1);
    let sizes: Vec<usize> = (0..3_000).map(|_| round_trip(learner, &make(random).encode_to_vec())).collect();
    sizes[2_000..].iter().sum::<usize>() / 1_000
}

#[test]
fn every_field_comes_back_as_it_was_sent() {
    let (random, mut learner, mut templated) = (&mut SmallRng::seed_from_u64(1), Learner::new(8 * BUDGET), 0);
    for _ in 0..20_000 {
        let layout = random.random_range(0..24);
        let span = any_span(random, layout);
        templated += usize::from(round_trip(&mut learner, &span) < span.len());
    }
    assert!(templated > 18_000, "{templated}");
}

#[test]
fn damaged_spans_templates_and_values_are_kept_or_refused() {
    let (random, mut learner) = (&mut SmallRng::seed_from_u64(2), Learner::new(BUDGET));
    let damage = |random: &mut SmallRng, mut bytes: Vec<u8>| {
        let Some(at) = (0..bytes.len().min(300)).choose(random) else { return bytes };
        if random.random() {
            bytes[at] = random.random()
        } else {
            bytes.truncate(at)
        }
        bytes
    };
    for round in 0..20_000 {
        let (mut span, mut values, mut decoded) = (any_span(random, round % 6), Vec::new(), Vec::new());
        if round % 7 == 0 {
            span = damage(random, span);
        }
        let Some(number) = learner.encode(&span, &mut values) else { continue };
        let template = learner.get(number).unwrap();
        template.decode(&values, &mut decoded).unwrap();
        // Damage can leave a length with spare bytes, which does not come back.
        assert!(decoded == span || decoded.len() < span.len() && Span::decode(&*decoded) == Span::decode(&*span));
        if let Ok(damaged) = Template::parse(&damage(random, template.as_bytes().into())) {
            assert_eq!(damaged.decode(&values, &mut decoded).is_ok(), damaged.head(&values).is_ok());
        }
        let (values, before) = (damage(random, values), decoded.len());
        assert!(template.decode(&values, &mut decoded).is_ok() || decoded.len() == before);
    }
}

#[test]
fn a_web_span_keeps_only_its_ids_and_numbers() {
    let mut learner = Learner::new(BUDGET);
    let size = settled_size(&mut learner, |random| {
        let statement = format!("SELECT weight, zone FROM parcels_{} WHERE id = ?", random.random_range(0..20));
        let attributes = vec![
            text("url.full", format!("https://rates.example.test/v1/orders/{}", uuid(random))),
            text("request.id", hex(random, 32)),
            text("db.query.text", statement),
            text("server.address", "rates.example.test"),
            pair("http.response.status_code", any_value::Value::IntValue(random.random_range(200..204))),
        ];
        span(random, "GET /v1/orders/{id}", attributes)
    });
    assert!(size <= 24 + 3 + 17 + 17 + 2, "{size}");
    assert!(learner.numbers().count() < 30);
}

#[test]
fn a_stack_trace_that_ends_in_an_id_is_mostly_in_its_template() {
    let frames = [1, 2, 3].map(|seed| letters(&mut SmallRng::seed_from_u64(seed), 2_100));
    let size = settled_size(&mut Learner::new(BUDGET), |random| {
        let trace = format!("{}KeyError: {}", frames.choose(random).unwrap(), uuid(random));
        let event =
            Event { time_unix_nano: 1, attributes: vec![text("exception.stacktrace", trace)], ..Event::default() };
        Span { events: vec![event], ..span(random, "GET /", Vec::new()) }
    });
    assert!(size < 200, "{size}");
}

#[test]
fn statements_with_their_arguments_written_in_keep_only_those() {
    let size = settled_size(&mut Learner::new(BUDGET), |random| {
        let columns = format!("parcels_{}.weight, ", random.random_range(0..4)).repeat(20);
        let condition = if random.random() { "?".into() } else { letters(random, 60) };
        span(random, "SELECT", vec![text("db.query.text", format!("SELECT {columns} WHERE id = {condition}"))])
    });
    assert!(size < 24 + 3 + 40, "{size}");
}

#[test]
fn spans_that_never_repeat_cost_bounded_memory_and_no_more_than_otlp() {
    let (random, mut learner) = (&mut SmallRng::seed_from_u64(3), Learner::new(64 << 10));
    for round in 0..30_000 {
        // Each comes several times, which is the most tempting kind of span that never returns.
        let (name, key, value) = (letters(random, 20), letters(random, 1 + round % 3), letters(random, 300));
        for _ in 0..round % 8 {
            let span = span(random, &name, vec![text(&key, &value)]).encode_to_vec();
            assert!(round_trip(&mut learner, &span) <= span.len());
        }
    }
    assert!(template_bytes(&learner) <= 64 << 10);
}

#[test]
fn a_template_holds_nothing_of_a_span_that_did_not_use_it() {
    let (random, mut learner) = (&mut SmallRng::seed_from_u64(4), Learner::new(BUDGET));
    let start = "SELECT weight, zone FROM parcels WHERE customer = ";
    for round in 0..3_000 {
        let is_secret = round % 50 != 49;
        let statement =
            if is_secret { format!("{start}'hunter2' {}", letters(random, round % 90)) } else { start.into() };
        let span = span(random, "query", vec![text("db.query.text", statement)]).encode_to_vec();
        if let Some(number) = learner.encode(&span, &mut Vec::new()).filter(|_| !is_secret) {
            assert!(!learner.get(number).unwrap().as_bytes().windows(4).any(|bytes| bytes == b"'hun"));
        }
    }
}

#[test]
fn hosts_agree_on_a_template_and_a_successor_takes_over_and_retires_it() {
    let settle = |learner: &mut Learner, seed: u64, name: &str| {
        let (random, mut values) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        let mut encode = |_| {
            let attributes = vec![text("request.id", hex(random, 32)), text("zone", "north")];
            learner.encode(&span(random, name, attributes).encode_to_vec(), &mut values)
        };
        (0..50).map(&mut encode).collect::<Vec<_>>()[49].unwrap()
    };
    let [mut one, mut other, mut successor] = [BUDGET; 3].map(Learner::new);
    let (number, others) = (settle(&mut one, 1, "quote"), settle(&mut other, 2, "quote"));
    assert_eq!(one.get(number).unwrap().id(), other.get(others).unwrap().id());

    for number in one.take_changed() {
        successor.restore(number, one.get(number).map(|template| template.as_bytes())).unwrap();
    }
    assert_eq!(settle(&mut successor, 3, "quote"), number);
    successor.set_time(10);
    let newer = settle(&mut successor, 4, "book");
    successor.retire(10);
    assert!(successor.get(number).is_none() && successor.get(newer).is_some());
    assert!(successor.take_changed().contains(&number));
}

#[test]
fn attributes_are_read_without_the_span() {
    let (random, mut learner, mut values) = (&mut SmallRng::seed_from_u64(5), Learner::new(BUDGET), Vec::new());
    for round in 0..20 {
        let id = uuid(random);
        let attributes = vec![text("id", &id), pair("round", any_value::Value::IntValue(round))];
        values.clear();
        let number = learner.encode(&span(random, "quote", attributes).encode_to_vec(), &mut values);
        if round >= 10 {
            let mut expected =
                [("id", (1, Value::Bytes(id.as_bytes()))), ("round", (3, Value::Varint(round as u64)))].into_iter();
            let each = |key: &[u8], value: (u32, Value<'_>)| {
                assert_eq!(expected.next(), Some((str::from_utf8(key).unwrap(), value)));
            };
            learner.get(number.unwrap()).unwrap().attributes(&values, each).unwrap();
            assert!(expected.next().is_none());
        }
    }
}

#[test]
fn statements_that_take_turns_all_get_templates() {
    // Among this many, some always share a set of the learner's sightings.
    let (mut learner, random) = (Learner::new(BUDGET), &mut SmallRng::seed_from_u64(9));
    let statements: Vec<String> = (0..400).map(|_| letters(random, 150)).collect();
    for round in 0..12 {
        for (place, statement) in statements.iter().enumerate() {
            let span = span(random, &format!("query {}", place % 10), vec![text("statement", statement)]);
            let mut values = Vec::new();
            let number = learner.encode(&span.encode_to_vec(), &mut values);
            assert!(round < 11 || number.is_some() && values.len() < 30, "statement {place} takes {} B", values.len());
        }
    }
}

#[test]
fn a_damaged_inline_span_is_refused_or_decodes() {
    use backtrail_span::inline::{self, Fields, Inline, Role, tag};
    let event = [Role::EventStart, Role::EventEnd].map(|role| [role as u8, tag::EVENT, 0]);
    let attribute = [Role::Attribute as u8, 1 << 3 | 2, 1, b'k'];
    let layout = &[inline::FIRST_FIELDS.as_flattened(), &attribute, &event[0], &attribute, &event[1]].concat();
    let span = Inline { head: [1, 2, 3, 4], fields: Fields { layout, values: b"\x02\x01\x01\0\0\x04op\x02a\x02b" } };
    let (whole, mut out) = ([&span.head_bytes(), span.fields.layout, span.fields.values].concat(), Vec::new());
    inline::decode(&[], inline::TEMPLATE, &whole, &mut out).unwrap();
    let read = Span::decode(&out[..]).unwrap();
    assert_eq!(
        (&*read.name, &read.attributes[0], &read.events[0].attributes[0]),
        ("op", &text("k", "a"), &text("k", "b"))
    );
    assert!((0..whole.len()).all(|len| inline::decode(&[], inline::TEMPLATE, &whole[..len], &mut out).is_err()));
    for (place, byte) in (0..whole.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let (mut damaged, mut out) = (whole.clone(), vec![7]);
        damaged[place] = byte;
        assert_eq!(inline::decode(&[], inline::TEMPLATE, &damaged, &mut out).is_err(), out == [7]);
    }
}
