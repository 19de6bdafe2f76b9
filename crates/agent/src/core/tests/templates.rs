//! A template's life on its host: it is learnt, survives kills, is retired, and takes no secret with it.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{HEADER_LEN, flag};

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

#[test]
fn a_long_pin_does_not_keep_new_kinds_of_span_from_getting_templates() {
    // The pool has room for the records of about three releases, and the table for about nine of their templates.
    let do_all_get_templates = |is_pinned| {
        let mut rig = Rig::new(1 << 20);
        let is_learnt = (1..=30).all(|release| {
            record_queries(&mut rig, release << 20..(release << 20) + 10_000, release);
            if is_pinned && release == 1 {
                rig.fire((1 << 20) + 9_999, Class::Error);
            }
            rig.wait(2_000);
            has_template(&rig, &query(1, release)[200..300])
        });
        let (pinned, is_evicted) = rig.pull(0, (1 << 20) + 9_999);
        assert_eq!(contains(&pinned, &query(1, 1)[200..300]) && !is_evicted, is_pinned);
        is_learnt
    };
    assert!(do_all_get_templates(false));
    assert!(do_all_get_templates(true));
}

fn has_template(rig: &Rig, text: &[u8]) -> bool {
    let templates = &rig.agent.templates;
    templates.numbers().any(|number| contains(templates.get(number).unwrap().as_bytes(), text))
}

fn contains(bytes: &[u8], text: &[u8]) -> bool {
    bytes.windows(text.len()).any(|window| window == text)
}

#[test]
fn a_template_that_has_left_the_host_is_judged_anew_by_new_rules() {
    let mut rig = Rig::new(1 << 20);
    record_queries(&mut rig, 1..100, 1);
    assert!(rig.pull(0, 99) == (query(99, 1), false));
    rig.agent.set_rules(Rules::parse("redact = [\"card\"]").unwrap());
    rig.sent.clear();
    rig.ask(0, 98, Class::Error);
    assert!(contains(&postcard::to_stdvec(&rig.sent).unwrap(), b"[redacted]"));
    assert!(rig.pieces().iter().all(|piece| piece.templates.is_empty()), "the template has left");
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
fn an_application_cannot_name_a_template_of_the_pool() {
    let mut rig = Rig::new(1 << 20);
    record_queries(&mut rig, 1..100, 1);
    for template in [0, 1] {
        rig.record(&[record(200, 1, 0, Body::Templated { template, values: &[0; 25] })]);
    }
    assert_eq!((rig.pull(0, 200), rig.agent.status().dropped_records), ((Vec::new(), true), 2));
}

/// An application that makes its own values, and numbers its templates by when it first met them.
struct Application {
    process: u64,
    learner: Learner,
    flags: u8,
}

impl Application {
    fn new(process: u64) -> Self {
        Self { process, learner: Learner::new(1 << 20), flags: 0 }
    }

    fn record(&mut self, rig: &mut Rig, traces: std::ops::Range<u64>, release: u64) {
        let mut all = Vec::new();
        for trace in traces {
            let (span, mut values) = (&query(trace, release)[HEADER_LEN..], Vec::new());
            let template = (0..9).find_map(|_| self.learner.encode(span, &mut values)).unwrap();
            all.extend(record(trace, 1, self.flags, Body::Templated { template, values: &values }));
        }
        let templates = self.learner.numbers().map(|number| Template::clone(self.learner.get(number).unwrap()));
        let (templates, sources) = (&Vec::from_iter(templates), &[source("rates")]);
        let batch = Batch { sources, templates, records: &all, ..Batch::new(Feed::Process(self.process)) };
        rig.agent.ingest(rig.now, &batch);
        rig.agent.commit();
    }
}

#[test]
fn applications_templates_survive_restarts_of_either_side_and_a_lost_pool() {
    let (mut rig, mut old, mut new) = (Rig::new(1 << 20), Application::new(1), Application::new(2));
    old.record(&mut rig, 1..10, 1);
    let mut rig = rig.restart();
    // Its template has the same number as the other application's.
    new.record(&mut rig, 10..20, 2);
    old.record(&mut rig, 20..30, 1);
    rig.agent.ingest(rig.now, &Batch { closed: true, ..Batch::new(Feed::Process(1)) });
    new.record(&mut rig, 30..40, 1);
    let mut rig = rig.restart();
    assert_eq!(rig.agent.templates.numbers().count(), 2);
    for (trace, release) in [(5, 1), (15, 2), (25, 1), (35, 1)] {
        // Each application has a source of its own, which the header names.
        assert!(rig.pull(0, trace).0[HEADER_LEN..] == query(trace, release)[HEADER_LEN..], "trace {trace}");
    }
    let mut empty = Rig::new(1 << 20);
    new.record(&mut empty, 40..50, 1);
    assert!(empty.pull(0, 45) == (query(45, 1), false));
}

#[test]
fn an_applications_span_is_whole_when_its_template_was_retired_or_finds_no_room() {
    let (mut rig, mut application) = (Rig::new(1 << 20), Application::new(1));
    // The pool's table has room for nine of these templates.
    for release in 1..=20 {
        application.record(&mut rig, release..release + 1, release);
        assert!(rig.pull(0, release) == (query(release, release), false), "release {release}");
    }
    assert!(rig.agent.templates.numbers().count() < 20);
    let mut rig = Rig::new(1 << 20);
    for release in 1..=8 {
        application.record(&mut rig, release << 20..(release << 20) + 10_000, release);
        rig.wait(2_000);
    }
    assert!(!has_template(&rig, &query(1, 1)[200..300]));
    application.record(&mut rig, 100..101, 1);
    assert!(rig.pull(0, 100) == (query(100, 1), false));
}

#[test]
fn a_secret_in_an_applications_template_is_hidden() {
    let mut rig = Rig::new(1 << 20);
    Application::new(1).record(&mut rig, 1..100, 1);
    assert!(has_template(&rig, b"4111111111111111"));
    rig.agent.set_rules(Rules::parse("redact = [\"card\"]").unwrap());
    rig.ask(0, 50, Class::Error);
    let sent = postcard::to_stdvec(&rig.sent).unwrap();
    assert!(contains(&sent, b"[redacted]") && !contains(&sent, b"41111111"));
    assert!(rig.pieces().iter().all(|piece| piece.templates.is_empty()), "the template has left");
}

#[test]
fn a_rule_that_comes_later_sees_what_is_in_an_applications_template() {
    let (mut rig, mut application) = (Rig::new(1 << 20), Application { flags: flag::AUTOMATIC, ..Application::new(1) });
    application.record(&mut rig, 1..5, 1);
    let rule = "[[rule]]\nname = \"test card\"\nspans = \"any\"\nattributes = { card = \"4111*\" }";
    rig.agent.set_rules(Rules::parse(rule).unwrap());
    application.record(&mut rig, 5..6, 1);
    assert_eq!([4, 5].map(|trace| rig.agent.is_pinned(id(trace))), [false, true]);
}
