//! A template's life on its host: it is learnt, survives kills, is retired, and takes no secret with it.

use backtrail_model::proto::{Value, write_field};

use super::kills::copy_of;
use super::*;

/// A span of about 480 bytes, of which only its ID and times differ within a release of its service.
fn query(trace: u64, release: u64) -> Vec<u8> {
    let mut span = Vec::new();
    write_field(&mut span, 2, Value::Bytes(&trace.to_be_bytes()));
    write_field(&mut span, 5, Value::Bytes(format!("query of release {release}").as_bytes()));
    [7, 8].into_iter().for_each(|field| write_field(&mut span, field, Value::Fixed64(trace * u64::from(field))));
    let mut statement = vec![0; 400];
    SmallRng::seed_from_u64(release).fill_bytes(&mut statement);
    for (key, text) in [("card", b"4111111111111111".as_slice()), ("statement", &statement)] {
        let (mut pair, mut value) = (Vec::new(), Vec::new());
        write_field(&mut value, 1, Value::Bytes(text));
        write_field(&mut pair, 1, Value::Bytes(key.as_bytes()));
        write_field(&mut pair, 2, Value::Bytes(&value));
        write_field(&mut span, 9, Value::Bytes(&pair));
    }
    record(trace, 1, 0, Body::Span(&span))
}

fn record_queries(rig: &mut Rig, traces: std::ops::Range<u64>, release: u64) {
    rig.record(&traces.map(|trace| query(trace, release)).collect::<Vec<_>>());
}

#[test]
fn recurring_spans_take_a_fraction_of_their_size_and_come_back_after_a_restart() {
    let mut rig = Rig::new(1 << 20);
    // Five times the pool, as OTLP.
    record_queries(&mut rig, 1..10_000, 1);
    let mut rig = rig.restart();
    record_queries(&mut rig, 10_000..10_010, 1);
    assert_eq!(rig.agent.templates.numbers().count(), 1);
    for trace in [1, 50, 9_999, 10_009] {
        assert!(rig.pull(0, trace) == (query(trace, 1), false), "trace {trace}");
    }
}

#[test]
fn a_kill_never_parts_a_record_from_its_template() {
    for write in 1.. {
        let mut victim = Rig::new(MIN_POOL_BYTES);
        let fuse = &mut victim.agent.pool.memory.fuse;
        fuse.blows_at = fuse.writes + write;
        record_queries(&mut victim, 1..200, 1);
        let Some(remains) = victim.agent.pool.memory.fuse.remains.take() else { return assert!(write > 400) };
        let mut heir = Rig::open(copy_of(&remains), victim.now);
        let expected = if heir.agent.processes().is_empty() { Vec::new() } else { query(199, 1) };
        // Another template would take the number of one that was lost.
        record_queries(&mut heir, 200..220, 2);
        assert!(heir.pull(0, 199) == (expected, false), "write {write}");
    }
}

#[test]
fn templates_go_with_their_last_records_and_a_pinned_record_keeps_its_own() {
    let mut rig = Rig::new(1 << 20);
    let release = |rig: &mut Rig, release: u64| {
        record_queries(rig, release << 20..(release << 20) + 10_000, release);
        rig.wait(2_000);
    };
    // The table has room for nine such templates, and the pool for the records of about three.
    (1..=15).for_each(|number| release(&mut rig, number));
    let (pinned, statement) = ((15 << 20) + 9_999, &query(1, 15)[200..300]);
    assert!(has_template(&rig, statement));
    rig.fire(pinned, Class::Error);
    (16..=20).for_each(|number| release(&mut rig, number));
    let mut rig = rig.restart();
    (21..=25).for_each(|number| release(&mut rig, number));
    assert!(rig.pull(0, pinned - 5_000).0.is_empty());
    assert!(rig.store(pinned, Class::Error, None) == query(pinned, 15));
    (26..=32).for_each(|number| release(&mut rig, number));
    assert!(!has_template(&rig, statement));
}

fn has_template(rig: &Rig, text: &[u8]) -> bool {
    let templates = &rig.agent.templates;
    templates.numbers().any(|number| contains(templates.get(number).unwrap().as_bytes(), text))
}

fn contains(bytes: &[u8], text: &[u8]) -> bool {
    bytes.windows(text.len()).any(|window| window == text)
}

#[test]
fn a_secret_in_a_template_is_hidden_by_rules_that_come_later() {
    let mut rig = Rig::new(1 << 20);
    record_queries(&mut rig, 1..100, 1);
    assert!(has_template(&rig, b"4111111111111111"));
    rig.agent.set_rules(Rules::parse("redact = [\"card\"]").unwrap());
    for trace in 50..99 {
        rig.ask(0, trace, Class::Error);
    }
    let sent = postcard::to_stdvec(&rig.sent).unwrap();
    assert!(contains(&sent, b"[redacted]") && !contains(&sent, b"41111111"));
    assert!(rig.pieces().iter().all(|piece| piece.templates.is_empty()), "the template has left");
    rig.agent.set_rules(Rules::default());
    assert!(rig.pull(0, 99) == (query(99, 1), false));
    rig.agent.set_rules(Rules::parse("redact = [\"password\"]").unwrap());
    rig.ask(0, 49, Class::Error);
    assert_eq!(rig.pieces()[0].templates.len(), 1);
}

#[test]
fn an_application_cannot_name_a_template() {
    let mut rig = Rig::new(1 << 20);
    record_queries(&mut rig, 1..100, 1);
    rig.record(&[record(200, 1, 0, Body::Templated { template: 1, values: &[0; 25] })]);
    assert_eq!((rig.pull(0, 200).0, rig.agent.status().dropped_records), (Vec::new(), 1));
}
