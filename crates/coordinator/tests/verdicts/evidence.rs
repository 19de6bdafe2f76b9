//! A gap says no more than the evidence shows.

use backtrail_model::record::{Body, Header, REFUSED_VISIT, Record, flag};
use backtrail_model::trail::mark_trace_id;
use backtrail_model::version::Version;
use backtrail_pack::Outline;

use crate::rig::{Rig, Via};

fn in_version(version: Version, mut rig: Rig) -> Rig {
    rig.cluster_version = version;
    rig.run(1000);
    rig
}

#[test]
fn a_finished_visit_whose_records_miss_the_seal_is_late() {
    for (version, reason) in [(Version::NEWEST, "late"), (Version(11), "running")] {
        let mut rig = in_version(version, Rig::new(4));
        let entry = rig.begin(0, 0, "");
        let trail = rig.send_call(entry, 2, Via::Queue);
        rig.end(&[entry], 0);
        rig.collect(0, 5750);
        // The consumer's host says at the last call that it has the visit, and its piece then misses the deadline.
        rig.visit(2, entry, &trail);
        rig.hosts[2].delay_ms = 700;
        rig.run(15_000);
        let verdicts = rig.verdicts();
        assert!(verdicts[0].ends_with(&format!("host-2 {reason}")), "{verdicts:?}");
        assert_eq!(verdicts.last().unwrap(), "2 spans");
    }
}

#[test]
fn a_host_that_changes_its_link_as_the_closing_round_ends_is_late() {
    let mut rig = in_version(Version::NEWEST, Rig::on_defaults(8));
    rig.pair(Via::Direct);
    rig.collect(0, 5300);
    rig.hosts[1].is_paused = true;
    rig.run(700);
    rig.kill(1);
    (rig.hosts[1].is_paused, rig.hosts[1].delay_ms) = (false, 600);
    rig.start(1);
    rig.run(5000);
    assert_eq!(rig.verdicts(), ["2 spans, host-1 late", "2 spans"]);
}

#[test]
fn a_host_that_has_been_silent_since_the_trigger_is_unreachable() {
    let mut rig = in_version(Version::NEWEST, Rig::new(4));
    rig.pair(Via::Direct);
    rig.hosts[1].is_paused = true;
    assert_eq!(rig.collect(0, 7100), ["1 spans, host-1 unreachable"]);
}

#[test]
fn records_that_a_host_counted_and_has_not_lost_are_unrecorded() {
    for (version, reason) in [(Version::NEWEST, "unrecorded"), (Version(11), "evicted")] {
        let mut rig = in_version(version, Rig::new(4));
        let entry = rig.begin(0, 0, "");
        rig.end(&[entry], 1);
        assert_eq!(rig.collect(0, 7100), [format!("1 spans, host-0 {reason}")]);
    }
}

#[test]
fn a_span_that_an_agent_refused_is_unrecorded_though_that_host_evicts_all_the_time() {
    let mut rig = in_version(Version::NEWEST, Rig::new(4));
    rig.hosts[2].forgot_ms = Some(rig.now_ms);
    rig.run(100_000);
    rig.pair(Via::Direct);
    let mut refusal = Vec::new();
    let header = Header { trace: rig.trace, visit: REFUSED_VISIT, source: 0, flags: flag::REPEATABLE };
    Record { header, body: Body::End { records: 1 } }.append_to(&mut refusal);
    rig.append(2, &refusal);
    assert_eq!(rig.collect(0, 7100), ["2 spans, host-2 unrecorded"]);
}

#[test]
fn a_parents_mark_alone_is_a_near_doubt_and_with_the_traces_mark_a_missing_caller() {
    for (is_trace_marked, verdict) in [(false, "? unverified"), (true, "? unanswered")] {
        let mut rig = Rig::on_defaults(4);
        rig.run(70_000);
        if is_trace_marked {
            rig.begin_trace(mark_trace_id(rig.trace));
        }
        rig.visit(0, 0xb7ac_1234_5678_9abc, "");
        let verdicts = rig.collect(0, 7100);
        assert!(verdicts[0].starts_with(&format!("1 spans, {verdict}")), "{verdicts:?}");
        let seal = &rig.revisions[0].1;
        assert_eq!(Outline::of(&seal.headline, &seal.triggers, &seal.gaps).is_near, !is_trace_marked);
    }
}
