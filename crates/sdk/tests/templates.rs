//! Spans that go as a template's values read back exactly as those that go inline.

mod common;

use std::time::{Duration, Instant, UNIX_EPOCH};

use backtrail_model::Epoch;
use backtrail_sdk::{Inbound, Link, Recorder, Value};
use common::{Host, show};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

const KINDS: usize = 8;

fn hex(random: &mut SmallRng, len: usize) -> String {
    (0..len).map(|_| char::from_digit(random.random_range(0..16), 16).unwrap()).collect()
}

/// Records one span of a kind, and returns its description. An `odd` one breaks the habits of its kind, in a field that
/// the seed picks.
fn record(recorder: &Recorder, kind: usize, odd: bool, random: &mut SmallRng) -> String {
    let statement = |number: usize, len: usize| format!("SELECT {number} FROM parcels; ").repeat(20)[..len].to_owned();
    let mut texts = [
        if kind == 0 { format!("job {}", hex(random, 9)) } else { format!("kind {kind}") },
        "a constant of some length".into(),
        match kind {
            1 => hex(random, 32),
            2 => format!("/orders/{}", [8, 4, 4, 4, 12].map(|len| hex(random, len)).join("-")),
            3 => statement(random.random_range(0..5), 200),
            4 => statement(1, random.random_range(100..300)) + &hex(random, 7),
            5 => statement(random.random_range(0..3), 60) + &Alphanumeric.sample_string(random, 70),
            _ => Alphanumeric.sample_string(random, 20),
        },
        "last".into(),
    ];
    if odd {
        let text = texts.choose_mut(random).unwrap();
        let place = random.random_range(0..text.len());
        text.replace_range(place..place + 1, ["", "~", "~~"].choose(random).unwrap());
    }
    let ([name, constant, varying, key], number) = (&texts, random.random::<i64>() >> random.random_range(0..64));
    let (start, event) = (random.random_range(1..1 << 40), random.random_range(0..1 << 40));
    let at = |nanos| UNIX_EPOCH + Duration::from_nanos(nanos);
    let is_root = kind.is_multiple_of(2) != (odd && random.random_bool(0.2));
    let traceparent = if is_root { "" } else { "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01" };
    let mut span = recorder.visit(name, Inbound::new(traceparent, ""));
    span.attribute("constant", constant).attribute("number", number).attribute("varying", varying).attribute(key, true);
    let mut more = String::new();
    if kind == 6 {
        span.event_at(at(event), "retry", &[("why", varying.into())]).fail(constant);
        more = format!("{event} retry why='{varying}'; {constant}; ");
    } else if kind == 7 {
        span.link(Link { span: event, attributes: &[("list", Value::Array(&[0.5.into()]))], ..Link::default() });
        more = format!("{:?} list=[0.5]; ", event.to_be_bytes());
    }
    span.set_start(at(start));
    span.end_at(at(start + event));
    let attributes = format!("constant='{constant}' number={number} varying='{varying}' {key}=true");
    format!("{name} {is_root} {start} {} {attributes}; {more}", start + event)
}

/// Checks the one span that is in the ring, and returns whether it came as a template's values.
fn check(host: &mut Host, expected: &str) -> bool {
    let planned = host.planned;
    let [span] = &host.drain().spans()[..] else { panic!("no span for {expected}") };
    let events = span.events.iter().map(|e| format!("{} {} {}; ", e.time_unix_nano, e.name, show(&e.attributes)));
    let links = span.links.iter().map(|link| format!("{:?} {}; ", link.span_id, show(&link.attributes)));
    let more: String = events.chain(links).chain(span.status.iter().map(|s| format!("{}; ", s.message))).collect();
    let (start, end, is_root) = (span.start_time_unix_nano, span.end_time_unix_nano, span.parent_span_id.is_empty());
    assert_eq!(format!("{} {is_root} {start} {end} {}; {more}", span.name, show(&span.attributes)), expected);
    assert_eq!(host.whole_visits(), 1);
    host.forget();
    host.planned > planned
}

fn round_trip(host: &mut Host, kind: usize, odd: bool, random: &mut SmallRng) -> bool {
    let expected = record(&host.recorder, kind, odd, random);
    check(host, &expected)
}

/// Records until a span of each kind has had a template.
fn teach(host: &mut Host, random: &mut SmallRng) {
    let (started, mut is_learnt) = (Instant::now(), [false; KINDS]);
    while is_learnt.contains(&false) {
        assert!(started.elapsed() < Duration::from_secs(120), "only {is_learnt:?} got templates");
        for (kind, is_learnt) in is_learnt.iter_mut().enumerate() {
            *is_learnt |= round_trip(host, kind, false, random);
        }
    }
}

#[test]
fn recurring_spans_get_templates_and_spans_that_nearly_fit_them_are_unchanged() {
    let (mut host, random) =
        (Host::with("host-0", Epoch(1), |b| b.ring_bytes(16 << 20)), &mut SmallRng::seed_from_u64(1));
    teach(&mut host, random);
    for round in 0..20_000 {
        round_trip(&mut host, round % KINDS, random.random(), random);
    }
}

#[test]
fn an_agent_with_a_new_pool_or_a_new_ring_finds_the_templates_that_an_earlier_one_read() {
    let mut host = Host::new("host-0");
    let record = |host: &Host| record(&host.recorder, 1, false, &mut SmallRng::seed_from_u64(2));
    let expected = record(&host);
    while !check(&mut host, &expected) {
        record(&host);
    }
    record(&host);
    let mut host = host.with_new_agent(Epoch(2));
    assert!(check(&mut host, &expected));

    std::fs::remove_dir_all(host.folder.path().join(backtrail_ring::RINGS_FOLDER)).unwrap();
    let (planned, mut host) = (host.planned, host.with_new_agent(Epoch(3)));
    record(&host);
    while host.drain().whole_visits() == 0 {
        std::thread::sleep(Duration::from_millis(5));
    }
    assert!(host.planned > planned);
    check(&mut host, &expected);
}

/// Records a span with one attribute, and returns whether it came as a template's values.
fn once(host: &mut Host, name: &str, statement: &str) -> bool {
    let planned = host.planned;
    host.recorder.visit(name, Inbound::default()).attribute(name, statement);
    assert_eq!(show(&host.drain().spans()[0].attributes), format!("{name}='{statement}'"));
    host.forget();
    host.planned > planned
}

/// A host whose room for templates is taken by the first three of these statements.
fn with_full_templates() -> (Host, [String; 4]) {
    let mut host = Host::with("host-0", Epoch(1), |builder| builder.ring_bytes(256 << 10));
    let random = &mut SmallRng::seed_from_u64(3);
    // The ring has 4 KiB for templates, and each of these takes over one.
    let statements = [(); 4].map(|()| Alphanumeric.sample_string(random, 1100));
    for (name, statement) in ["a", "b", "c"].iter().zip(&statements) {
        while !once(&mut host, name, statement) {}
    }
    (host, statements)
}

#[test]
fn templates_stay_within_their_room_and_spans_without_one_are_whole() {
    let (mut host, statements) = with_full_templates();
    let started = Instant::now();
    while started.elapsed() < Duration::from_secs(1) {
        assert!(!once(&mut host, "d", &statements[3]) && once(&mut host, "a", &statements[0]));
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the SDK retires no template")]
fn known_issue_a_template_that_is_no_longer_used_makes_room_for_a_new_one() {
    let (mut host, statements) = with_full_templates();
    let is_learnt = (0..1_000).any(|_| {
        std::thread::sleep(Duration::from_millis(1));
        once(&mut host, "d", &statements[3])
    });
    assert!(is_learnt, "KNOWN ISSUE: the SDK retires no template");
}
