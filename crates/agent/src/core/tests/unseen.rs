//! What the agent works out for a process that lacks the key for trails or the agent's folder, or whose response has stalled.

use backtrail_model::ending::ENDED_BY_KEY;
use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::flag;
use backtrail_model::trail::TrailKey;

use super::*;

const TRAIL_KEY: TrailKey = TrailKey([7; 16]);
const ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;
const FAILED: u8 = ENTRY | flag::TOP | flag::FAILED;
const SERVER: &[u8] = b"\x2a\x05GET /\x30\x02";
const CONSUMER: &[u8] = b"\x2a\x05queue\x30\x05";

/// The Begin of a process with no key, whose caller has the signature of the trace `signed_for`.
fn keyless_begin(trace: u64, signed_for: u64) -> Vec<u8> {
    let trail = [&b"100000000000000091.CALLERCALLER"[..], &TRAIL_KEY.sign(id(signed_for))].concat();
    let begin = Body::Begin { start_unix_ns: 0, parent_span: 9, start_boot_ms: 0, trail: &trail, operation: b"GET /" };
    record(trace, 5, ENTRY, begin)
}

fn rig_with_key() -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.agent.set_trail_key(TRAIL_KEY);
    rig
}

#[test]
fn a_keyless_services_failure_fires_only_if_no_caller_inside_the_fleet_waits_for_it() {
    let mut rig = rig_with_key();
    for (trace, signed_for, span) in [(1, 1, SERVER), (2, 99, SERVER), (3, 3, CONSUMER)] {
        rig.record(&[keyless_begin(trace, signed_for), record(trace, 5, FAILED, Body::Span(span)), end(trace, 5)]);
    }
    assert_eq!([1, 2, 3].map(|trace| rig.is_pinned(trace)), [false, true, true]);

    let (stream, _) = rig.pull(0, 1);
    let begun = records(&stream).flatten().find_map(|(Record { header, body }, _)| match body {
        Body::Begin { trail, .. } => Some((header.flags, trail.to_vec())),
        _ => None,
    });
    assert_eq!(begun, Some((flag::AUTOMATIC, b"100000000000000091.CALLERCALLER".to_vec())));
}

#[test]
fn the_sdks_own_trigger_for_a_keyless_inner_visit_is_taken_back_and_no_other() {
    let (mut value, mut pair, mut aborted) = (Vec::new(), Vec::new(), SERVER.to_vec());
    write_field(&mut value, 1, Value::Bytes(b"unknown"));
    write_field(&mut pair, 1, Value::Bytes(ENDED_BY_KEY.as_bytes()));
    write_field(&mut pair, 2, Value::Bytes(&value));
    write_field(&mut aborted, 9, Value::Bytes(&pair));
    for (rule, flags, span) in [("failed", FAILED | flag::FIRED, SERVER), ("aborted", ENTRY | flag::TOP, &aborted)] {
        let mut rig = rig_with_key();
        let trigger = Fired { cause: Cause { rule: rule.into(), ..Cause::default() }, ..fired(1, Class::Error) };
        rig.record(&[keyless_begin(1, 1), record(1, 5, flags, Body::Span(span)), end(1, 5)]);
        for expected in [0, 1] {
            rig.ingest(Batch { triggers: std::slice::from_ref(&trigger), ..Batch::new(PROCESS) });
            assert_eq!(rig.counts(Class::Error).fired, expected, "{rule}");
        }
    }
}

fn export(rig: &mut Rig, sender: u64, records: &[Vec<u8>]) {
    rig.agent.note_sender(rig.now, sender, &records.concat());
    rig.ingest(Batch { records: &records.concat(), ..Batch::new(Feed::Exporter { delay_ms: 700 }) });
}

#[test]
fn the_open_visits_of_an_exporting_plug_in_fire_once_its_notes_have_stopped() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    export(&mut rig, 1, &[begin(1, 5, ENTRY), begin(2, 5, ENTRY), end(2, 5)]);
    export(&mut rig, 2, &[begin(3, 5, ENTRY)]);
    for _ in 0..10 {
        rig.wait(1_000);
        export(&mut rig, 2, &[]);
    }
    assert_eq!([1, 2, 3].map(|trace| rig.is_pinned(trace)), [true, false, false]);
    assert_eq!(rig.counts(Class::Error).fired, 1);
}

#[test]
fn an_agents_own_pause_is_no_silence_of_an_exporting_plug_in() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    export(&mut rig, 1, &[begin(1, 5, ENTRY)]);
    rig.now.ms += 20_000;
    rig.advance();
    export(&mut rig, 1, &[]);
    rig.wait(3_000);
    assert!(!rig.is_pinned(1));
}

#[test]
fn a_stalled_response_fires_unless_its_operation_is_exempt() {
    for (rules, fires) in [("# none", true), ("[[ignore]]\noperation = 'GET /'\ntriggers = ['still_open']", false)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.agent.set_rules(Rules::parse(rules).unwrap());
        rig.record(&[begin(1, 5, ENTRY), record(1, 5, flag::AUTOMATIC | flag::STALLED, Body::Span(SERVER))]);
        let cause = Cause { rule: "still_open".into(), operation: "GET /".into(), ..Cause::default() };
        rig.ingest(Batch { triggers: &[Fired { cause, ..fired(2, Class::Slow) }], ..Batch::new(PROCESS) });
        assert_eq!([1, 2].map(|trace| rig.is_pinned(trace)), [fires; 2]);
    }
}
