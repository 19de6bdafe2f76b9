//! A stock span's ancestors are looked at without collecting its trace, and a stock trace rests until its exports are due.

use backtrail_model::{Class, ClusterKey, Fingerprint, RuleTag};
use backtrail_wire::ancestry::{Finding, FromHost, Health, HeldTrigger, Position, Step, Suspect, Tally, ToHost, mark};
use backtrail_wire::link::{OfferReason, ToCoordinator};
use backtrail_wire::store::StoreReply;

use crate::rig::{Rig, TRACE, Via};

const CALL: Step = Step { id: 1, parent: 2, marks: mark::SAW_FAILURE, ended: 0 };
const ROOT: Step = Step { id: 2, parent: 0, marks: mark::REQUEST | mark::ANSWERED, ended: 0 };
const ENTRY: Step = Step { parent: 99, marks: ROOT.marks | mark::CALLED_FROM_OUTSIDE, ..ROOT };

/// Host 0 has these spans above the suspects of host 1.
fn fleet(steps: &[Step]) -> Rig {
    let mut rig = Rig::on_defaults(4);
    (0..4).for_each(|host| rig.send(host, ToCoordinator::Ancestry(FromHost::Ready)));
    rig.hosts[0].steps = steps.into();
    rig
}

fn suspect(rig: &mut Rig, is_usually_inner: bool) {
    let trigger = Some(HeldTrigger { trace: TRACE, class: Class::Error, kind: 0, rule: RuleTag(1) });
    let (number, fingerprint, is_message) = (rig.now_ms, ClusterKey::default().fingerprint(TRACE).0, false);
    let suspect = Suspect {
        number,
        fingerprint,
        parent: 1,
        operation: 5,
        waited_ms: 0,
        trigger,
        is_usually_inner,
        is_message,
        own: <_>::default(),
    };
    rig.send(1, ToCoordinator::Ancestry(FromHost::Suspects(vec![suspect])));
}

fn findings(rig: &mut Rig) -> Vec<(Health, Option<Position>)> {
    let heard = rig.hosts[1].ancestry.drain(..);
    let findings = heard.flat_map(|message| if let ToHost::Findings(all) = message { all } else { Vec::new() });
    findings.map(|Finding { health, position, .. }| (health, position)).collect()
}

fn heard(rig: &mut Rig, is_meant: fn(&ToHost) -> bool) -> Vec<usize> {
    rig.hosts.iter_mut().map(|host| host.ancestry.extract_if(.., |message| is_meant(message)).count()).collect()
}

fn looks(rig: &mut Rig) -> Vec<usize> {
    heard(rig, |message| matches!(message, ToHost::Look { .. }))
}

fn tally(rig: &mut Rig, host: usize, operation: u64, are_calls: bool, traces: impl IntoIterator<Item = u64>) {
    let tally = Tally { operation, are_calls, traces: traces.into_iter().map(Fingerprint).collect() };
    rig.send(host, ToCoordinator::Ancestry(FromHost::Census(vec![tally])));
}

fn strays(rig: &mut Rig, host: usize) -> Vec<u64> {
    let heard = rig.hosts[host].ancestry.drain(..);
    let strays = heard.flat_map(|message| if let ToHost::Strays(all) = message { all } else { Vec::new() });
    strays.map(|stray| stray.fingerprint).collect()
}

fn is_pending(rig: &mut Rig) -> bool {
    rig.core.handle_store(rig.now(), StoreReply::IsPending { query: 1, trace: TRACE });
    rig.run(10);
    rig.pending.is_some()
}

#[test]
fn a_suspect_is_pending_until_the_exports_are_due_and_costs_no_collection() {
    let mut rig = fleet(&[CALL, ROOT]);
    suspect(&mut rig, false);
    rig.run(5_300);
    assert_eq!(heard(&mut rig, |message| matches!(message, ToHost::Keep(_))), [1; 4]);
    assert!(is_pending(&mut rig) && looks(&mut rig) == [0; 4]);
    rig.run(500);
    assert_eq!(findings(&mut rig), [(Health::Healthy, Some(Position::Inner))]);
    assert!(!is_pending(&mut rig));
    assert_eq!((rig.core.stats().begun, rig.core.stats().rolled), (0, 0));
}

/// The call may only have put the suspect in a queue, or be a proxy's that shows a 200 for a failed RPC.
#[test]
fn an_error_is_dismissed_only_if_a_caller_below_the_top_has_seen_a_failure() {
    let quiet = Step { marks: 0, ..CALL };
    let (inner, above) = (Step { id: 3, ..CALL }, Step { id: 4, parent: 0, ..CALL });
    for (steps, health) in [
        (&[quiet, ROOT][..], Health::Unproven),
        (&[quiet, inner, ROOT], Health::Unproven),
        (&[quiet, Step { parent: 4, ..ROOT }, above], Health::Unproven),
        (&[Step { parent: 3, ..quiet }, inner, ROOT], Health::Healthy),
    ] {
        let mut rig = fleet(steps);
        suspect(&mut rig, true);
        rig.run(6_200);
        assert_eq!(findings(&mut rig), [(health, Some(Position::Inner))], "{steps:?}");
    }
}

#[test]
fn only_the_usual_hosts_are_asked_until_the_caller_moves() {
    let mut rig = fleet(&[CALL, ROOT]);
    for (caller, asked) in [(0, [1; 4]), (0, [1, 0, 0, 0]), (2, [2, 1, 1, 1]), (2, [1, 0, 1, 0])] {
        let steps = Vec::from_iter(rig.hosts.iter_mut().flat_map(|host| host.steps.drain(..)));
        rig.hosts[caller].steps = steps;
        suspect(&mut rig, true);
        rig.run(6_200);
        assert_eq!(looks(&mut rig), asked);
        assert_eq!(findings(&mut rig), [(Health::Healthy, Some(Position::Inner))]);
    }
}

#[test]
fn a_request_that_runs_on_is_looked_at_once_more_in_time_to_be_stored() {
    for (ends, health) in [(true, Health::Healthy), (false, Health::Unproven)] {
        let mut rig = fleet(&[CALL]);
        suspect(&mut rig, true);
        rig.run(6_500);
        assert_eq!(findings(&mut rig), []);
        rig.hosts[0].steps.extend(ends.then_some(ROOT));
        rig.run(800);
        assert_eq!(findings(&mut rig)[0].0, health);
    }
}

#[test]
fn a_parent_is_not_outside_while_a_host_that_may_have_it_cannot_say() {
    let mut rig = fleet(&[CALL, ENTRY]);
    let mut finding = |change: &dyn Fn(&mut Rig)| {
        change(&mut rig);
        suspect(&mut rig, false);
        rig.run(9_000);
        findings(&mut rig)
    };
    assert_eq!(finding(&|_| {}), [(Health::Healthy, Some(Position::Inner))]);
    // An agent of an earlier release is never ready.
    assert_eq!(finding(&|rig| rig.describe(3, |_| {})), [(Health::Unproven, Some(Position::Inner))]);
    assert_eq!(finding(&|rig| rig.kill(3)), [(Health::Healthy, Some(Position::Inner))]);
    assert_eq!(finding(&|rig| rig.kill(0)), [(Health::Unproven, None)]);
}

#[test]
fn the_trigger_of_a_lost_host_stores_its_trace_unless_the_request_was_healthy() {
    for (steps, stored) in [(&[CALL][..], 1), (&[CALL, ROOT], 0)] {
        let mut rig = fleet(steps);
        rig.describe(0, |info| info.export_delay_ms = 5_000);
        rig.send(0, ToCoordinator::Ancestry(FromHost::Ready));
        rig.loose_span(0, 2, 10);
        suspect(&mut rig, true);
        rig.kill(1);
        rig.run(10_000);
        assert_eq!(rig.revisions.len(), stored);
        for (_, seal) in &rig.revisions {
            assert_eq!((seal.headline.spans, &*seal.triggers[0].cause.rule), (1, "failed"));
            assert!(seal.gaps.iter().any(|gap| gap.host.as_deref() == Some("host-1")));
        }
    }
}

/// Host 1 has died with a held trigger, and the coordinator has just taken its trace up.
pub fn with_adopted_trigger() -> Rig {
    let mut rig = fleet(&[]);
    rig.loose_span(0, 2, 10);
    suspect(&mut rig, false);
    rig.run(5);
    rig.kill(1);
    while rig.core.stats().traces == 0 {
        assert!(rig.now_ms < 60_000, "it never does");
        rig.run(5);
    }
    rig
}

#[test]
fn a_host_that_is_lost_before_it_acts_on_a_finding_loses_no_trace() {
    for has_fired in [false, true] {
        let mut rig = fleet(&[]);
        rig.loose_span(0, 2, 10);
        let number = rig.now_ms;
        suspect(&mut rig, false);
        while findings(&mut rig).is_empty() {
            rig.run(5);
        }
        if has_fired {
            rig.send(1, ToCoordinator::Ancestry(FromHost::Fired(vec![number])));
        }
        rig.kill(1);
        rig.run(4_000);
        assert_eq!(rig.core.stats().begun > 0, !has_fired);
        assert_eq!(rig.revisions.is_empty(), has_fired);
    }
}

#[test]
fn every_host_witnesses_a_trigger_until_it_is_dismissed_or_has_had_time_to_fire() {
    for (steps, open_ms) in [(&[CALL, ROOT][..], 5_400..6_000), (&[CALL], 8_800..9_800)] {
        let mut rig = fleet(steps);
        suspect(&mut rig, true);
        let (since_ms, mut is_settled, mut lists) = (rig.now_ms, false, 0);
        while !is_settled && rig.now_ms < since_ms + 20_000 {
            rig.run(100);
            for message in rig.hosts[3].ancestry.drain(..) {
                if let ToHost::Witness { standing, traces } = message {
                    (is_settled, lists) = (standing.oldest > standing.newest, lists + traces.len());
                }
            }
        }
        assert!(lists > 0 && open_ms.contains(&(rig.now_ms - since_ms)), "{lists}, {}", rig.now_ms - since_ms);
    }
}

#[test]
fn every_host_hears_of_an_entry_that_any_look_finds_below_a_request() {
    for (above, told) in [(&[CALL, ROOT][..], 1), (&[CALL], 0)] {
        let mut rig = fleet(above);
        (rig.hosts[2].steps, rig.hosts[2].entries) = (vec![Step { id: 8, parent: CALL.id, ..ENTRY }], vec![(8, 77)]);
        suspect(&mut rig, false);
        rig.run(6_200);
        assert_eq!(heard(&mut rig, |message| *message == ToHost::CalledFromInside(vec![77])), [told; 4]);
    }
}

#[test]
fn a_host_that_connects_later_witnesses_the_triggers_that_are_still_held() {
    for (later_ms, is_usually_inner, listed) in [(1_000, true, 1), (1_000, false, 1), (7_000, true, 0)] {
        let mut rig = fleet(&[CALL, ROOT]);
        suspect(&mut rig, is_usually_inner);
        rig.run(later_ms);
        rig.describe(3, |_| {});
        rig.hosts[3].ancestry.clear();
        rig.send(3, ToCoordinator::Ancestry(FromHost::Ready));
        rig.run(100);
        let lists = rig.hosts[3].ancestry.iter().map(|message| match message {
            ToHost::Witness { traces, .. } | ToHost::Keep(traces) => traces.len(),
            _ => 0,
        });
        assert_eq!(lists.sum::<usize>(), listed, "{later_ms}");
    }
}

/// Host 2's entry has 3,000 requests, and no suspect. A hundred have two entries for a harmless reason.
#[test]
fn a_busy_entry_notices_one_call_from_a_gateway_that_is_not_new() {
    let trace = ClusterKey::default().fingerprint(TRACE).0;
    for (gateways_trace, gateway_comes_first, told) in [(trace, true, 1), (trace, false, 1), (9_999, false, 0)] {
        let mut rig = fleet(&[CALL, ROOT]);
        (rig.hosts[2].steps, rig.hosts[2].entries) = (vec![Step { id: 8, parent: CALL.id, ..ENTRY }], vec![(8, 77)]);
        tally(&mut rig, 3, 79, false, 1..=100);
        for is_gateway in [gateway_comes_first, !gateway_comes_first] {
            match is_gateway {
                true => tally(&mut rig, 0, 78, false, (5_000..8_000).chain([gateways_trace])),
                false => tally(&mut rig, 2, 77, false, (1..3_000).chain([trace])),
            }
            rig.run(6_000);
        }
        rig.run(2_000);
        assert_eq!(heard(&mut rig, |message| *message == ToHost::CalledFromInside(vec![77])), [told; 4]);
        assert_eq!(rig.core.stats().wide_looks, 1 + told as u64);
    }
}

/// In a fleet that has just started, every operation passes for an entry.
#[test]
fn traces_with_the_same_entries_get_one_look_in_whatever_order_those_come() {
    let mut rig = fleet(&[]);
    for turn in 0..10 {
        (0..10).for_each(|trace| tally(&mut rig, 0, (trace + turn) % 10, false, [trace]));
        rig.run(500);
    }
    rig.run(10_000);
    assert_eq!(rig.core.stats().wide_looks, 1);
}

#[test]
fn a_call_is_a_stray_only_if_its_trace_has_no_entry() {
    for (last_entry, found) in [(1_000, &[][..]), (999, &[1_000])] {
        for start_ms in (0..40_000).step_by(4_000) {
            let mut rig = fleet(&[]);
            rig.run(start_ms);
            tally(&mut rig, 0, 78, false, 1..500);
            rig.run(6_000);
            tally(&mut rig, 1, 77, true, 1..=1_000);
            rig.run(11_000);
            tally(&mut rig, 0, 78, false, 500..=last_entry);
            rig.run(2_000);
            assert_eq!(strays(&mut rig, 1), found, "{start_ms}");
        }
    }
}

/// A browser calls the gateway, and then an inner operation, under one trace ID.
#[test]
#[should_panic(expected = "KNOWN ISSUE: it passes for an inner call")]
fn known_issue_the_fleets_rates_have_an_outside_request_whose_trace_has_another_entry() {
    let mut rig = fleet(&[]);
    tally(&mut rig, 0, 78, false, [1]);
    tally(&mut rig, 1, 77, true, [1]);
    rig.run(20_000);
    assert_eq!(strays(&mut rig, 1), [1], "KNOWN ISSUE: it passes for an inner call");
}

#[test]
fn a_stock_trace_gets_two_roll_calls_and_two_verdicts_however_many_exports_come() {
    for (delay_ms, answer_ms) in [(5_000, 0), (5_500, 0), (5_500, 200)] {
        let mut rig = Rig::on_defaults(12);
        (0..12).for_each(|host| rig.describe(host, |info| info.export_delay_ms = delay_ms));
        rig.hosts.iter_mut().for_each(|host| host.delay_ms = answer_ms);
        rig.run(1_000);
        rig.loose_span(0, 0, 10);
        rig.fire(0, Class::Error);
        for host in 1..12 {
            rig.run(450);
            rig.loose_span(host, 0, 10);
            rig.offer(host, OfferReason::Late);
        }
        rig.run(2_000);
        assert_eq!(Vec::from_iter(rig.revisions.iter().map(|(_, seal)| seal.headline.spans)), [12]);
        let stats = rig.core.stats();
        assert!(stats.rolled == 2 && stats.verdicts <= 2, "{delay_ms}, {answer_ms}: {stats:?}");
    }
}

#[test]
fn a_visit_below_a_span_that_has_yet_to_come_costs_no_further_roll_call() {
    // With no such span the trace may be whole, and its draft is worth a roll call.
    for (is_below_a_span, rolled) in [(true, 2), (false, 3)] {
        let mut rig = Rig::on_defaults(4);
        rig.describe(1, |info| info.export_delay_ms = 5_500);
        rig.run(1_000);
        let entry = rig.begin(0, 0, "");
        let trail = rig.send_call(entry, 1, Via::Proxy);
        let below = rig.begin(2, if is_below_a_span { 77 } else { entry }, &trail);
        rig.end(&[entry], 0);
        rig.fire(0, Class::Error);
        rig.run(1_000);
        rig.end(&[below], 0);
        rig.run(1_000);
        rig.loose_span(1, entry, 10);
        rig.offer(1, OfferReason::Late);
        rig.run(6_000);
        assert_eq!(Vec::from_iter(rig.revisions.iter().map(|(_, seal)| seal.headline.spans)), [3]);
        assert_eq!(rig.core.stats().rolled, rolled, "{is_below_a_span}");
    }
}

#[test]
fn a_look_waits_for_a_long_export_delay_and_hosts_are_told_so() {
    let mut rig = fleet(&[]);
    rig.cluster_version = backtrail_model::version::Version::NEWEST;
    rig.describe(0, |info| info.export_delay_ms = 15_000);
    rig.send(0, ToCoordinator::Ancestry(FromHost::Ready));
    rig.run(2_000);
    suspect(&mut rig, false);
    rig.run(14_000);
    let is_told = |it: &ToHost| matches!(it, ToHost::Witness { standing, .. } if standing.late_ms >= 9_000);
    assert!(rig.hosts[1].ancestry.iter().any(is_told) && findings(&mut rig).is_empty());
    rig.hosts[0].steps = vec![CALL, ROOT];
    rig.run(2_000);
    assert_eq!(findings(&mut rig), [(Health::Healthy, Some(Position::Inner))]);
}

#[test]
fn a_lost_hosts_presumed_error_is_stored_since_nobody_else_can_count_it() {
    let mut rig = fleet(&[CALL, ENTRY]);
    rig.loose_span(0, 2, 10);
    suspect(&mut rig, false);
    rig.kill(1);
    rig.run(12_000);
    assert_eq!(rig.revisions.len(), 1);
}

#[test]
fn a_presumed_error_is_pending_until_its_host_has_had_time_to_report_it() {
    let mut rig = fleet(&[CALL, ENTRY]);
    suspect(&mut rig, false);
    rig.run(6_200);
    assert!(!findings(&mut rig).is_empty() && is_pending(&mut rig));
    rig.run(3_000);
    assert!(!is_pending(&mut rig) && rig.revisions.is_empty());
}
