//! What the roster adds to a trace's cause.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, Record, flag};
use backtrail_model::{Category, Cause, Class, Epoch, HostId, Trigger, TriggerId};
use backtrail_wire::link::OfferReason;

use crate::rig::{Rig, TRACE};

/// Stores a request that failed on a call to this address, which nobody took.
fn failed_call(dialled: &str) -> Rig {
    let mut rig = unflagged_failed_call(dialled);
    rig.collect(0, 7000);
    rig
}

fn unflagged_failed_call(dialled: &str) -> Rig {
    let mut rig = Rig::new(4);
    rig.describe(1, |info| info.addresses = vec!["10.0.0.1".into()]);
    rig.describe(2, |info| {
        info.addresses = vec!["10.0.0.2".into()];
        info.services.push("service-9".into());
    });
    rig.run(1000);
    let (mut span, mut records) = (Vec::new(), Vec::new());
    write_field(&mut span, 2, Value::Bytes(&1_u64.to_be_bytes()));
    write_field(&mut span, 15, Value::Bytes(&[0x18, 2]));
    for (flags, body) in [
        (0, Body::Begin { start_unix_ns: 1, parent_span: 0, start_boot_ms: 0, trail: b"", operation: b"op" }),
        (0, Body::Call { span: 1, number: 0, dialled: dialled.as_bytes(), service: b"" }),
        (flag::TOP | flag::FAILED, Body::Span(&span)),
        (0, Body::End { records: 2 }),
    ] {
        Record { header: Header { trace: TRACE, visit: 1, source: 0, flags }, body }.append_to(&mut records);
    }
    rig.append(0, &records);
    rig
}

/// The service and host that get the blame in this revision.
fn blamed(rig: &Rig, revision: usize) -> (String, String) {
    let site = &rig.revisions[revision].1.headline.cause.as_ref().unwrap().site;
    (site.service.to_string(), site.host.to_string())
}

#[test]
fn a_call_that_names_only_an_address_is_put_down_to_the_service_there() {
    for (dialled, service, host) in [
        ("10.0.0.1:8000", "service-1", "host-1"),
        ("service-3:8000", "service-3", ""),
        ("service-3.prod.svc.cluster.local:80", "service-3", ""),
        // Either of two services may listen there, and another's domain may begin with any name.
        ("10.0.0.2:8000", "10.0.0.2:8000", "host-2"),
        ("service-3.example.com:443", "service-3.example.com:443", ""),
    ] {
        assert_eq!(blamed(&failed_call(dialled), 0), (service.into(), host.into()));
    }
}

#[test]
fn a_cause_keeps_its_service_when_the_host_has_a_new_pool_with_other_services_or_none() {
    for (dialled, host) in [("host-3", "host-3"), ("host-3:8000", "host-3"), ("service-3:8000", "")] {
        for services in [vec![], vec!["other".into()]] {
            let mut rig = failed_call(dialled);
            rig.hosts[3].info.services = services;
            rig.lose_pool(3);
            rig.loose_span(0, 1, 1);
            rig.revise(0, 7000);
            assert!(rig.revisions.len() > 1);
            (0..rig.revisions.len()).for_each(|it| assert_eq!(blamed(&rig, it), ("service-3".into(), host.into())));
        }
    }
}

#[test]
fn a_later_revision_names_the_service_that_an_earlier_one_could_not() {
    let mut rig = failed_call("10.0.0.2:8000");
    rig.describe(2, |info| info.services.truncate(1));
    rig.loose_span(0, 1, 1);
    rig.revise(0, 7000);
    assert_eq!(blamed(&rig, rig.revisions.len() - 1), ("service-2".into(), "host-2".into()));
}

#[test]
fn a_failed_request_for_which_only_a_baseline_fired_is_not_stored_as_a_baseline() {
    let mut healthy = Rig::new(4);
    healthy.pair(crate::rig::Via::Direct);
    for (mut rig, expected) in [(healthy, Category::Baseline), (unflagged_failed_call("host-3"), Category::Sampled)] {
        let id = TriggerId { host: HostId::of("host-0"), epoch: Epoch(1), sequence: 1 };
        let trigger = Trigger::new(id, Class::Slow, Trigger::BASELINE, 1);
        let cause = Cause { rule: Cause::baseline_rule("standing"), ..Cause::default() };
        rig.offer(0, OfferReason::Fired { repeats: 0, trigger, cause });
        rig.run(10_000);
        assert_eq!(Category::of(&rig.revisions[0].1.triggers, &[]), expected);
    }
}

/// The entry's own trigger may have been refused, dropped or ignored.
#[test]
fn a_failed_request_for_which_only_its_hosts_silence_fired_is_not_cleared() {
    let mut healthy = Rig::new(4);
    healthy.pair(crate::rig::Via::Direct);
    for (mut rig, expected) in [(healthy, Category::Cleared), (unflagged_failed_call("host-3"), Category::Undecided)] {
        rig.visit(1, 1, "");
        let id = TriggerId { host: HostId::of("host-1"), epoch: rig.hosts[1].info.epoch, sequence: 1 };
        let (rule, silent_host) = ("entry_lost".into(), "host-0".into());
        let cause = Cause { rule, is_undecided: true, silent_host, ..Cause::default() };
        let trigger = Trigger::of(id, Class::Error, &cause, 1);
        rig.offer(1, OfferReason::Fired { repeats: 0, trigger, cause });
        rig.run(10_000);
        let seal = &rig.revisions[0].1;
        assert_eq!(Category::of(&seal.triggers, &seal.gaps), expected, "{:?}", seal.gaps);
    }
}
