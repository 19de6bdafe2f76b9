//! Holding a stock span's trigger until its ancestors are known.

use std::collections::BTreeSet;

use backtrail_model::record::{LOOSE_VISIT, flag};
use backtrail_model::{Fingerprint, OperationKey, Threshold};
use backtrail_wire::ancestry::{
    CENSUS_MS, Finding, FromHost, Health, PRESUMING_VERSION, Position, Standing, Step, Stray, Suspect, Tally, ToHost,
    VERSION, mark, span_key,
};

use super::pool_search::request;
use super::rates::{counted, report_after, report_of};
use super::redaction::wrap;
use super::relays::{export_as, quote};
use super::*;

const EXPORTED: u8 = flag::TOP | flag::ENTRY | flag::AUTOMATIC | flag::REPEATABLE;
pub const SERVER: u8 = 2;
pub const CLIENT: u8 = 3;
pub const CONSUMER: u8 = 5;
pub const PARENT: u64 = 7;
pub const FAILED: &[(&str, &str)] = &[("http.status_code", "500")];

/// A span with the ID 2. Its IDs and kind come before its times, as in any span from the OTLP ports.
fn stock_span(kind: u8, parent: u64, duration_ms: u64, attributes: &[(&str, &str)]) -> Vec<u8> {
    let common = request("quote", duration_ms, attributes);
    let after_kind = common.windows(2).position(|field| field == [0x30, 2]).unwrap() + 2;
    let head = [wrap(&[2], &2u64.to_be_bytes()), wrap(&[4], &parent.to_be_bytes()), wrap(&[5], b"quote")].concat();
    [&head, &[0x30, kind][..], &common[after_kind..]].concat()
}

pub fn exported(trace: u64, kind: u8, parent: u64, duration_ms: u64, attributes: &[(&str, &str)]) -> Vec<u8> {
    record(trace, LOOSE_VISIT, EXPORTED, Body::Span(&stock_span(kind, parent, duration_ms, attributes)))
}

fn failed(trace: u64) -> Vec<u8> {
    exported(trace, SERVER, PARENT, 40, FAILED)
}

pub fn healthy(trace: u64) -> Vec<u8> {
    exported(trace, SERVER, PARENT, 40, &[])
}

fn slow(trace: u64) -> Vec<u8> {
    exported(trace, SERVER, PARENT, 900, &[])
}

/// A coordinator's first list.
fn list(run: u64, oldest: u64, traces: &[u64]) -> ToAgent {
    let traces = traces.iter().map(|&trace| KEY.fingerprint(id(trace))).collect();
    ToAgent::Ancestry(ToHost::Witness { standing: Standing { run, oldest, newest: 1, late_ms: 0 }, traces }.into())
}

fn upgraded(pool_bytes: usize) -> Rig {
    let mut rig = Rig::new(pool_bytes);
    rig.raise_version();
    rig
}

/// Its operation has been found 32 times in this position.
pub fn taught(position: Position) -> Rig {
    let mut rig = upgraded(8 << 20);
    rig.export_spans(Vec::from_iter((1_000..1_100).map(healthy)));
    assert_eq!(rig.find_all(Health::Healthy, position).len(), 32);
    let operation = KEY.operation("quote");
    let limit = |operation| Threshold { service: "rates".into(), operation, slow_ns: 100_000_000, is_own: true };
    rig.receive(0, ToAgent::Thresholds(vec![limit(operation), limit(OperationKey::OTHERS)]));
    rig
}

impl Rig {
    pub fn raise_version(&mut self) {
        (0..LINKS).for_each(|link| self.receive(link, ToAgent::ClusterVersion(PRESUMING_VERSION)));
    }

    pub fn export_spans(&mut self, records: impl AsRef<[Vec<u8>]>) {
        self.ingest(Batch { records: &records.as_ref().concat(), ..Batch::new(Feed::Exporter { delay_ms: 5_500 }) });
    }

    pub fn suspects(&mut self) -> Vec<(usize, Suspect)> {
        let batches = self.take(|link, message| match message {
            ToCoordinator::Ancestry(FromHost::Suspects(all)) => Some(Vec::from_iter(all.iter().map(|&it| (link, it)))),
            _ => None,
        });
        batches.concat()
    }

    /// The requests that have been listed, in order, each with its link, whether it passes for a call, and its operation.
    fn census(&mut self) -> Vec<(Fingerprint, usize, bool, u64)> {
        let messages = self.take(|link, message| match message {
            ToCoordinator::Ancestry(FromHost::Census(tallies)) => Some((link, tallies.clone())),
            _ => None,
        });
        let mut all = Vec::new();
        for (link, tallies) in messages {
            for Tally { operation, are_calls, traces } in tallies {
                all.extend(traces.to_vec().into_iter().map(|trace| (trace, link, are_calls, operation)));
            }
        }
        all.sort_unstable();
        all
    }

    /// Answers every suspect that has been sent, and returns them.
    pub fn find_all(&mut self, health: Health, position: Position) -> Vec<(usize, Suspect)> {
        self.answer_all(health, position, false)
    }

    fn presume_all(&mut self) {
        self.answer_all(Health::Healthy, Position::Inner, true);
    }

    fn answer_all(&mut self, health: Health, position: Position, is_presumed: bool) -> Vec<(usize, Suspect)> {
        let suspects = self.suspects();
        for &(link, Suspect { number, .. }) in &suspects {
            let findings = ToHost::Findings(vec![Finding { number, health, position: Some(position), is_presumed }]);
            self.receive(link, ToAgent::Ancestry(findings.into()));
        }
        suspects
    }

    /// What an outline says of the trace's span with the ID 2.
    fn marks(&mut self, trace: u64) -> u8 {
        let traces = [KEY.fingerprint(id(trace))].into_iter().collect();
        self.receive(0, ToAgent::Ancestry(ToHost::Look { number: 3, traces }.into()));
        let steps = self.take(|_, message| match message {
            ToCoordinator::Ancestry(FromHost::Outlines { outlines, .. }) => Some(outlines[0].steps.clone()),
            _ => None,
        });
        steps.concat().iter().find(|step| step.id == span_key(KEY, id(trace), 2)).unwrap().marks
    }

    fn fired_and_dismissed(&self, class: Class) -> (u64, u64) {
        (self.counts(class).fired, self.counts(class).dismissed)
    }
}

#[test]
fn only_a_healthy_request_dismisses_a_trigger_and_any_other_fires_as_of_its_span() {
    for (health, counts) in [(Health::Healthy, (0, 1)), (Health::Unwell, (1, 0)), (Health::Unproven, (1, 0))] {
        let mut rig = upgraded(4 << 20);
        rig.export_spans([failed(1)]);
        rig.wait(5_600);
        assert_eq!((rig.fired_and_dismissed(Class::Error), rig.is_pinned(1)), ((0, 0), true));
        assert!(!rig.agent.may_say_goodbye());
        rig.find_all(health, Position::Inner);
        assert_eq!(rig.fired_and_dismissed(Class::Error), counts);
        let told = rig.take(|_, it| matches!(it, ToCoordinator::Ancestry(FromHost::Fired(_))).then_some(()));
        assert_eq!(told.len() as u64, counts.0);
        assert_eq!(
            Vec::from_iter(rig.offers().iter().map(|(_, offer)| offer.waited_ms)),
            vec![5_600; counts.0 as usize]
        );
        rig.wait(5_000);
        assert_eq!(rig.is_pinned(1), health != Health::Healthy);
    }
}

#[test]
fn a_root_a_consumer_a_delivery_and_a_rule_of_the_file_fire_at_once() {
    let mut rig = upgraded(4 << 20);
    let pushed = [("http.status_code", "500"), ("messaging.system", "sns")];
    rig.export_spans([exported(1, SERVER, 0, 40, FAILED), exported(2, CONSUMER, PARENT, 40, FAILED)]);
    rig.export_spans([exported(3, SERVER, PARENT, 40, &pushed)]);
    assert_eq!(rig.counts(Class::Error).fired, 3);
    rig.agent.set_rules(Rules::parse("[[rule]]\nname = 'inner'\nspans = 'any'\nfailed = true").unwrap());
    rig.export_spans([failed(4)]);
    assert_eq!(rig.counts(Class::Error).fired, 4);
    rig.agent.set_rules(Rules::parse("[[rule]]\nname = 'long'\nmin_duration = '10ms'").unwrap());
    rig.export_spans([failed(5)]);
    rig.find_all(Health::Healthy, Position::Inner);
    assert_eq!([Class::Error, Class::Slow].map(|class| rig.fired_and_dismissed(class)), [(4, 1), (1, 0)]);
}

#[test]
fn nothing_is_held_before_the_cluster_version_is_raised() {
    let mut rig = Rig::new(4 << 20);
    rig.export_spans([failed(1), healthy(2)]);
    assert_eq!(rig.counts(Class::Error).fired, 1);
    assert!(rig.sent.iter().all(|(_, message)| !matches!(message, ToCoordinator::Ancestry(_))));
}

#[test]
fn a_trigger_goes_to_the_next_coordinator_and_fires_if_none_answers() {
    let mut rig = upgraded(4 << 20);
    rig.export_spans([failed(1)]);
    rig.suspects();
    rig.wait(2_000);
    rig.agent.link_down(rig.now, owners(1)[0]);
    rig.wait(300);
    let (link, again) = rig.suspects().into_iter().find(|(_, suspect)| suspect.trigger.is_some()).unwrap();
    assert!(link == owners(1)[1] && again.waited_ms >= 2_000);
    rig.wait(5_600);
    assert_eq!(rig.counts(Class::Error).fired, 1);
}

#[test]
fn a_held_trigger_outlives_a_kill() {
    let mut rig = upgraded(4 << 20);
    rig.export_spans([failed(1), exported(2, SERVER, 0, 40, FAILED)]);
    let mut rig = rig.restart();
    rig.raise_version();
    rig.wait(300);
    rig.find_all(Health::Unproven, Position::Outside);
    assert_eq!(rig.fired_and_dismissed(Class::Error), (2, 0));
    assert!(rig.offers().iter().any(|(_, offer)| offer.trace == id(1) && offer.reason.trigger().is_some()));
}

#[test]
fn a_held_trigger_joins_a_trace_that_is_collected_as_an_error() {
    let mut rig = taught(Position::Inner);
    rig.export_spans([failed(1), failed(2)]);
    rig.ask(0, 1, Class::Error);
    rig.ask(0, 2, Class::Slow);
    rig.ask(0, 3, Class::Error);
    rig.export_spans([failed(3)]);
    rig.find_all(Health::Healthy, Position::Inner);
    assert_eq!(rig.fired_and_dismissed(Class::Error), (2, 1));
}

#[test]
fn a_known_entry_fires_at_once_until_a_request_is_seen_above_it() {
    let mut rig = taught(Position::Outside);
    rig.export_spans([failed(1), slow(2)]);
    assert_eq!([Class::Error, Class::Slow].map(|class| rig.counts(class).fired), [1, 1]);
    rig.wait(10_000);
    rig.export_spans([healthy(3)]);
    rig.find_all(Health::Healthy, Position::Inner);
    rig.export_spans([failed(4)]);
    assert_eq!((rig.counts(Class::Error).fired, rig.is_pinned(4)), (1, true));
}

#[test]
fn an_inner_operation_takes_no_pin_and_its_unproven_flood_yields_to_errors() {
    let mut rig = taught(Position::Inner);
    rig.export_spans(Vec::from_iter((2_000..3_100).map(failed)));
    assert_eq!(rig.agent.status().pins, 0);
    rig.find_all(Health::Unproven, Position::Inner);
    assert_eq!([Class::Error, Class::Slow].map(|class| rig.counts(class).fired), [1_024, 76]);
}

/// Looks have found its last 32 slow requests in this health.
fn with_slow_looks(health: Health) -> Rig {
    let mut rig = taught(Position::Inner);
    rig.export_spans(Vec::from_iter((2_000..2_032).map(slow)));
    assert_eq!(rig.find_all(health, Position::Inner).len(), 32);
    rig
}

#[test]
fn an_inner_operations_slow_requests_are_spared_and_counted_until_a_look_finds_no_proof() {
    for position in [Position::Outside, Position::Inner] {
        let mut rig = with_slow_looks(Health::Healthy);
        rig.export_spans(Vec::from_iter((1..=50).map(slow)));
        assert_eq!((rig.agent.spared_triggers(), rig.refused(Class::Slow, RefusalReason::Unproven)), (49, 49));
        rig.wait(5_600);
        assert_eq!(rig.find_all(Health::Unproven, position).len(), 1);
        assert_eq!(rig.find_all(Health::Unproven, position).len(), 49);
        assert_eq!(rig.counts(Class::Slow).pending(), 50);
    }
}

/// Trace 2 has come from outside. Only the census finds that, two export delays later.
#[test]
#[should_panic(expected = "KNOWN ISSUE: it is spared")]
fn known_issue_an_inner_operations_first_slow_request_from_outside_is_stored_within_ten_seconds() {
    let mut rig = with_slow_looks(Health::Healthy);
    rig.export_spans([slow(1)]);
    rig.find_all(Health::Healthy, Position::Inner);
    rig.export_spans([slow(2)]);
    rig.find_all(Health::Unproven, Position::Outside);
    assert!(rig.is_pinned(2), "KNOWN ISSUE: it is spared");
}

#[test]
fn no_slow_request_is_spared_behind_a_proxy_or_while_the_census_would_not_find_an_outside_one() {
    let mut called_from_outside = taught(Position::Inner);
    called_from_outside.export_spans([slow(3_000)]);
    called_from_outside.find_all(Health::Unproven, Position::Outside);
    called_from_outside.export_spans(Vec::from_iter((2_000..2_040).map(slow)));
    called_from_outside.find_all(Health::Healthy, Position::Inner);
    for mut rig in [with_slow_looks(Health::Unproven), called_from_outside] {
        rig.export_spans(Vec::from_iter((1..=50).map(slow)));
        assert_eq!((rig.agent.spared_triggers(), rig.suspects().len()), (0, 50));
    }
}

#[test]
fn presumed_errors_are_stored_within_an_allowance_that_has_room_for_a_rare_kind_and_the_rest_are_refused() {
    let mut rig = taught(Position::Inner);
    rig.export_spans(Vec::from_iter((2_000..4_000).map(failed)));
    assert_eq!(rig.counts(Class::Error).held, 2_000);
    rig.presume_all();
    let (stored, errors) = (rig.counts(Class::Slow).pending(), rig.counts(Class::Error));
    assert!((128..140).contains(&stored), "{stored}");
    assert_eq!((rig.refused(Class::Error, RefusalReason::Unproven), errors.fired), (2_000 - stored, 2_000 - stored));
    assert_eq!((errors.dismissed, errors.held, rig.agent.reports.refusals.len()), (0, 0, 1_025));
    rig.export_spans([failed(1), exported(2, SERVER, PARENT, 40, &[("http.status_code", "502")])]);
    rig.presume_all();
    assert_eq!([1, 2].map(|trace| rig.is_pinned(trace)), [false, true]);
}

/// A coordinator that takes over a lost one's traces wants no more than its share, though it refuses none.
#[test]
fn a_presumed_error_is_stored_unless_a_coordinator_refuses_traces() {
    for (shares, is_stored) in [(wanting(0.9), true), (shedding(0.9), false)] {
        let mut rig = taught(Position::Inner);
        rig.receive(owners(1)[1], shares);
        rig.export_spans([failed(1)]);
        rig.presume_all();
        assert_eq!(rig.is_pinned(1), is_stored);
    }
}

#[test]
fn no_refusal_is_unproven_before_the_cluster_version_has_that_reason() {
    let mut rig = Rig::new(4 << 20);
    (0..LINKS).for_each(|link| rig.receive(link, ToAgent::ClusterVersion(VERSION)));
    rig.export_spans(Vec::from_iter((2_000..2_300).map(failed)));
    rig.presume_all();
    let errors = rig.counts(Class::Error);
    assert_eq!((errors.refused_total(), errors.dismissed + rig.counts(Class::Slow).fired), (0, 300));
}

#[test]
fn a_trigger_waits_for_a_coordinator_that_waits_for_late_exports() {
    let mut rig = upgraded(4 << 20);
    let standing = Standing { run: 1, late_ms: 10_000, ..Standing::default() };
    rig.receive(0, ToAgent::Ancestry(ToHost::Witness { standing, traces: <_>::default() }.into()));
    rig.export_spans([failed(1)]);
    rig.wait(17_000);
    assert_eq!(rig.counts(Class::Error).fired, 0);
    rig.wait(1_000);
    assert_eq!(rig.counts(Class::Error).fired, 1);
}

#[test]
fn a_slow_request_that_waited_for_its_threshold_outlives_a_restart_while_it_is_held() {
    let mut rig = upgraded(4 << 20);
    rig.export_spans([slow(1)]);
    for _ in 0..3 {
        rig.wait(2_000);
        let limit = Threshold { service: "rates".into(), operation: KEY.operation("quote"), slow_ns: 1, is_own: true };
        rig.receive(0, ToAgent::Thresholds(vec![limit]));
        assert_eq!(rig.counts(Class::Slow).held, 1);
        rig = rig.restart();
        rig.raise_version();
    }
}

#[test]
fn a_slow_request_that_waited_for_its_threshold_is_held_too() {
    let mut rig = upgraded(4 << 20);
    rig.export_spans([slow(1)]);
    let limit = Threshold { service: "rates".into(), operation: KEY.operation("quote"), slow_ns: 1, is_own: true };
    rig.receive(0, ToAgent::Thresholds(vec![limit]));
    rig.find_all(Health::Healthy, Position::Inner);
    assert_eq!(rig.fired_and_dismissed(Class::Slow), (0, 1));
}

#[test]
fn an_outline_tells_each_requests_outcome_and_whether_its_callers_are_outside() {
    let outline = |rig: &mut Rig, record: Vec<u8>| {
        rig.export_spans([record]);
        let traces = [1, 2].map(|trace| KEY.fingerprint(id(trace))).into_iter().collect();
        rig.receive(0, ToAgent::Ancestry(ToHost::Look { number: 3, traces }.into()));
        let answers = rig.take(|_, message| match message {
            ToCoordinator::Ancestry(FromHost::Outlines { look: 3, outlines }) => Some(outlines.clone()),
            _ => None,
        });
        let [outline] = answers.concat().try_into().unwrap();
        let [Step { id: own, parent, marks, .. }] = outline.steps.try_into().unwrap();
        assert_eq!([own, parent], [2, PARENT].map(|span| span_key(KEY, id(1), span)));
        marks
    };
    let well = mark::REQUEST | mark::ANSWERED;
    assert_eq!(outline(&mut upgraded(4 << 20), healthy(1)), well);
    assert_eq!(outline(&mut upgraded(4 << 20), failed(1)), mark::REQUEST | mark::UNWELL);
    assert_eq!(outline(&mut upgraded(4 << 20), exported(1, SERVER, PARENT, 0, &[])), mark::REQUEST);
    assert_eq!(outline(&mut upgraded(4 << 20), exported(1, CONSUMER, PARENT, 40, &[])), well | mark::MESSAGE);
    assert_eq!(outline(&mut taught(Position::Outside), healthy(1)), well | mark::CALLED_FROM_OUTSIDE);

    // Its callers may all have begun to die before they export.
    let mut rig = taught(Position::Inner);
    rig.export_spans(Vec::from_iter((2_000..2_100).map(failed)));
    rig.find_all(Health::Unproven, Position::Outside);
    assert_eq!(outline(&mut rig, healthy(1)), well);
}

#[test]
fn a_request_with_a_parent_enters_the_fleet_only_if_its_operation_is_called_from_outside() {
    let rows = |positions: [Position; 2]| {
        let report = report_of(|rig| {
            rig.raise_version();
            rig.export_spans([exported(9, SERVER, 0, 40, &[])]);
            for (trace, position) in (1..).zip(positions) {
                rig.export_spans([healthy(trace)]);
                rig.find_all(Health::Unproven, position);
            }
        });
        let doubtful = report.rows.iter().filter(|row| row.is_doubtful).map(|row| row.requests.count);
        (counted(&report).map(|(requests, _)| requests), doubtful.sum::<u64>())
    };
    assert_eq!(rows([Position::Inner; 2]), ([3, 1], 0));
    assert_eq!(rows([Position::Outside; 2]), ([3, 3], 0));
    assert_eq!(rows([Position::Inner, Position::Outside]), ([3, 3], 2));
}

/// The browser's spans lie under the request for its page, which was answered long before.
#[test]
fn no_request_waits_for_a_browsers_call() {
    for (language, marks) in [("nodejs", 0), ("webjs", mark::UNAWAITED | mark::DEVICE)] {
        let mut rig = upgraded(4 << 20);
        let call = record(1, LOOSE_VISIT, flag::AUTOMATIC, Body::Span(&quote(2, CLIENT, PARENT, &[])));
        export_as(&mut rig, "shop", ("telemetry.sdk.language", language), &[call]);
        assert_eq!(rig.marks(1), marks, "{language}");
    }
}

#[test]
fn no_request_waits_for_a_call_that_outlasts_it() {
    let mut rig = upgraded(4 << 20);
    let request = record(1, LOOSE_VISIT, EXPORTED, Body::Span(&quote(PARENT, SERVER, 0, &[])));
    let call = record(1, LOOSE_VISIT, flag::AUTOMATIC, Body::Span(&stock_span(CLIENT, PARENT, 2_000, FAILED)));
    rig.export_spans([request, call]);
    assert_eq!(rig.marks(1), mark::UNAWAITED, "its callee's failure is dismissed");
}

#[test]
fn a_failed_span_has_seen_a_failure_unless_it_outlasts_its_request() {
    const INTERNAL: u8 = 1;
    for (kind, duration_ms, attributes, marks) in [
        (CLIENT, 10, FAILED, mark::SAW_FAILURE),
        (CLIENT, 10, &[], 0),
        (CLIENT, 2_400_000, FAILED, mark::UNAWAITED),
        (INTERNAL, 2_000, FAILED, mark::UNAWAITED),
        (INTERNAL, 2_000, &[], 0),
    ] {
        let mut rig = upgraded(4 << 20);
        let request = record(1, LOOSE_VISIT, EXPORTED, Body::Span(&quote(PARENT, SERVER, 0, &[])));
        let span = stock_span(kind, PARENT, duration_ms, attributes);
        rig.export_spans([request, record(1, LOOSE_VISIT, flag::AUTOMATIC, Body::Span(&span))]);
        assert_eq!(rig.marks(1), marks, "{kind}, {duration_ms}");
    }
}

#[test]
fn an_entry_is_no_longer_only_called_from_outside_once_a_new_gateway_calls_it() {
    let mut rig = taught(Position::Outside);
    rig.export_spans(Vec::from_iter((2_000..2_100).map(healthy)));
    rig.wait(5_600);
    rig.find_all(Health::Healthy, Position::Inner);
    rig.export_spans([healthy(1)]);
    let is_trusted = rig.marks(1) & mark::CALLED_FROM_OUTSIDE != 0;
    assert!(!is_trusted, "a gateway that died passes for an outside caller");
}

#[test]
fn a_held_trigger_outlives_its_host_and_its_coordinator() {
    let (mut rig, owner) = (upgraded(4 << 20), owners(1)[0]);
    rig.export_spans([healthy(1)]);
    rig.receive(owner, ToAgent::Ancestry(ToHost::Keep([KEY.fingerprint(id(1))].into_iter().collect()).into()));
    assert!(rig.is_pinned(1));
    rig.agent.link_down(rig.now, owner);
    rig.wait(10_000);
    assert!(rig.offers().iter().any(|(_, offer)| offer.trace == id(1)), "nobody fires it");
}

#[test]
fn the_fleets_rates_have_the_first_outside_requests_of_an_inner_operation() {
    let report = report_after(taught(Position::Inner), |rig| {
        rig.export_spans(Vec::from_iter((1..=100).map(healthy)));
        assert!(!rig.find_all(Health::Unproven, Position::Outside).is_empty());
    });
    let [requests, entries] = counted(&report).map(|(requests, _)| requests);
    assert_eq!(requests, 100);
    assert_eq!(entries, 100, "they pass for inner calls");
}

#[test]
fn a_witness_fires_only_for_a_list_that_nobody_has_settled_or_renewed() {
    // After the loss of link 0, this link is told so.
    for (link, next, fired) in
        [(1, list(9, 1, &[2]), 1), (1, list(9, 2, &[1]), 0), (0, list(5, 2, &[]), 0), (0, list(6, 2, &[]), 1)]
    {
        let mut rig = upgraded(4 << 20);
        rig.receive(0, list(5, 1, &[1]));
        rig.export_spans([healthy(1)]);
        rig.wait(3_000);
        assert!(!rig.is_pinned(1));
        rig.agent.link_down(rig.now, 0);
        rig.wait(500);
        rig.agent.link_up(rig.now, 0);
        rig.receive(link, next.clone());
        rig.wait(2_500);
        assert_eq!(rig.counts(Class::Error).fired, fired, "{next:?}");
    }
}

#[test]
fn a_gateways_roots_are_probed_and_what_they_call_is_no_longer_only_called_from_outside() {
    let mut rig = taught(Position::Outside);
    rig.export_spans([exported(2, SERVER, 0, 40, &[])]);
    assert!(matches!(rig.suspects()[..], [(_, Suspect { parent: 0, trigger: None, .. })]));
    rig.export_spans([healthy(1)]);
    let operations = Vec::from_iter(rig.suspects().iter().map(|(_, suspect)| suspect.operation));
    assert_ne!(rig.marks(1) & mark::CALLED_FROM_OUTSIDE, 0);
    rig.receive(1, ToAgent::Ancestry(ToHost::CalledFromInside(operations).into()));
    assert_eq!(rig.marks(1) & mark::CALLED_FROM_OUTSIDE, 0);
}

/// A probe meets few of these requests. A coordinator that has them all finds a gateway above any.
#[test]
fn every_request_is_in_the_census_and_all_hosts_send_a_trace_to_one_coordinator() {
    let census = |mut rig: Rig, export: fn(u64) -> Vec<u8>| {
        rig.wait(CENSUS_MS);
        rig.census();
        rig.export_spans(Vec::from_iter((1_100..2_000).map(export)));
        rig.wait(CENSUS_MS);
        rig.census()
    };
    let entries = census(taught(Position::Outside), healthy);
    let mut wanted = Vec::from_iter((1_100..2_000).map(|trace| KEY.fingerprint(id(trace))));
    wanted.sort_unstable();
    assert_eq!(Vec::from_iter(entries.iter().map(|it| it.0)), wanted);
    assert_eq!(BTreeSet::from_iter(entries.iter().map(|it| it.1)).len(), LINKS);
    let cases = [
        (healthy as fn(_) -> _, true),
        (|trace| exported(trace, SERVER, 0, 40, &[]), false),
        (|trace| exported(trace, CONSUMER, PARENT, 40, &[]), false),
        (|trace| exported(trace, SERVER, backtrail_model::trail::mark_span_id(PARENT), 40, &[]), false),
    ];
    for (export, are_calls) in cases {
        let found = census(taught(Position::Inner), export);
        let wanted = entries.iter().map(|&(trace, link, ..)| (trace, link, are_calls));
        assert!(found.iter().map(|&(trace, link, are_calls, _)| (trace, link, are_calls)).eq(wanted), "{are_calls}");
    }
    assert!(entries.iter().all(|&(_, _, are_calls, _)| !are_calls));
}

/// The census has trace 100 as its only stray, when that interval's report has already left.
#[test]
fn the_fleets_rates_have_an_outside_request_that_no_probe_meets() {
    for (position, amended) in [(Position::Outside, 100), (Position::Called, 0), (Position::Inner, 0)] {
        let mut rig = taught(Position::Inner);
        rig.reports(None);
        rig.wait(12_000);
        rig.export_spans(Vec::from_iter((1..=100).map(healthy)));
        rig.find_all(Health::Unproven, Position::Inner);
        rig.wait(13_000);
        let first = rig.reports(None)[1].clone();
        assert_eq!(counted(&first).map(|(requests, _)| requests), [100, 0]);
        let (fingerprint, operation) = (KEY.fingerprint(id(100)).0, rig.census()[0].3);
        let strays = ToHost::Strays(vec![Stray { operation, fingerprint, waited_ms: 12_000 }; 100]);
        rig.receive(0, ToAgent::Ancestry(strays.into()));
        let probes = rig.find_all(Health::Unproven, position);
        assert!((1..10).contains(&probes.len()), "{}", probes.len());
        let [parent, waited_ms] = [probes[0].1.parent, probes[0].1.waited_ms.into()];
        assert_eq!([parent, waited_ms], [span_key(KEY, id(100), PARENT), 13_000]);
        let known = rig.agent.suspects.operation(operation);
        assert_eq!(known.is_always_inner(), amended == 0);
        rig.wait(10_000);
        let amendments = Vec::from_iter(rig.reports(Some(first.id)).iter().flat_map(|it| it.amendments.clone()));
        assert!(amendments.iter().all(|it| it.start_unix_ms == first.start_unix_ms));
        assert_eq!(amendments.iter().map(|it| it.requests.count).sum::<u64>(), amended);
    }
}

/// Trace 1 may have come from the ingress, or from a gateway that died before its first export.
#[test]
#[should_panic(expected = "KNOWN ISSUE: both leave the same spans")]
fn known_issue_a_gateway_that_has_exported_no_call_is_told_from_an_ingress() {
    let mut rig = taught(Position::Outside);
    rig.export_spans([healthy(1)]);
    assert_eq!(rig.marks(1) & mark::CALLED_FROM_OUTSIDE, 0, "KNOWN ISSUE: both leave the same spans");
}

#[test]
fn a_held_trigger_outlives_a_restart_of_every_witness() {
    let mut rig = upgraded(4 << 20);
    rig.export_spans([healthy(1)]);
    rig.receive(0, ToAgent::Ancestry(ToHost::Keep([KEY.fingerprint(id(1))].into_iter().collect()).into()));
    let mut rig = rig.restart();
    rig.raise_version();
    rig.wait(10_000);
    assert_eq!(rig.counts(Class::Error).fired, 1);
}

#[test]
fn a_restarted_witness_fires_once_and_only_for_a_list_that_is_neither_settled_nor_in_hand() {
    // What link 0 says before the restart and after it.
    for (before, after, fired) in [
        (None, None, 1),
        (None, Some(list(6, 2, &[])), 1),
        (None, Some(list(5, 1, &[1])), 0),
        (None, Some(list(5, 2, &[])), 0),
        (Some(list(5, 2, &[])), None, 0),
    ] {
        for later_commits in [0, 2_000] {
            let mut rig = upgraded(4 << 20);
            rig.receive(0, list(5, 1, &[1]));
            rig.export_spans([healthy(1)]);
            before.iter().for_each(|message| rig.receive(0, message.clone()));
            // These bring a snapshot.
            (0..later_commits).for_each(|trace| rig.export_spans([healthy(10 + trace)]));
            // The agent is away for longer than a list waits for an heir.
            rig.now.ms += 40_000;
            let mut rig = rig.restart();
            rig.wait(500);
            rig.raise_version();
            after.iter().for_each(|message| rig.receive(0, message.clone()));
            for _ in 0..2 {
                rig.wait(5_000);
                assert_eq!(rig.counts(Class::Error).fired, fired, "{before:?}, {after:?}, {later_commits}");
                rig = rig.restart();
                rig.raise_version();
                after.iter().for_each(|message| rig.receive(0, message.clone()));
            }
        }
    }
}
