//! Triggers that wait on their host while its rules are unknown, or change.

use std::collections::BTreeMap;

use super::redaction::*;
use super::*;

/// Two requests fail, and the first one's name and message repeat its `card`.
fn fail_with_and_without_a_card(rig: &mut Rig) {
    let (card, name) = (pair(&[9], "card", &wrap(&[1], MARKER)), wrap(&[5], b"charge xqzmarker"));
    let spans = [failed_span(&[name, card].concat(), MARKER), failed_span(&wrap(&[5], b"quote"), b"NoRate")];
    rig.record(&[record(1, 1, REQUEST, Body::Span(&spans[0])), record(2, 1, REQUEST, Body::Span(&spans[1]))]);
}

fn new_host_with_a_failure() -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.agent.await_fleets_rules();
    fail_with_and_without_a_card(&mut rig);
    rig.ask(0, 1, Class::Error);
    rig.wait(3_000);
    rig
}

#[test]
fn a_new_host_sends_no_label_and_no_span_until_it_has_the_fleets_rules() {
    for (rules, is_shown) in [("redact = ['card']", false), ("# None", true)] {
        let mut rig = new_host_with_a_failure();
        assert!(rig.agent.is_pinned(id(1)) && rig.uncovered.is_empty());
        assert!(!String::from_utf8_lossy(&traffic(&mut rig)).contains("xqzmarker"));
        rig.agent.take_fleets_rules(Rules::parse(rules).unwrap());
        rig.advance();
        let causes = BTreeMap::from_iter(rig.sent.iter().filter_map(|(_, message)| match message {
            ToCoordinator::Offer(offer) if let OfferReason::Fired { cause, .. } = &offer.reason => {
                Some((offer.trace, cause.clone()))
            }
            _ => None,
        }));
        assert!(causes[&id(1)].operation.starts_with("charge "));
        assert_eq!((&*causes[&id(2)].operation, &*causes[&id(2)].error), ("quote", "NoRate"));
        let sent = String::from_utf8_lossy(&traffic(&mut rig)).into_owned();
        assert!(sent.contains("card") && sent.contains("xqzmarker") == is_shown, "{rules}");
    }
}

#[test]
fn a_new_host_judges_its_earlier_spans_by_the_fleets_rules_once() {
    let inner = "[[rule]]\nname = 'inner'\nspans = 'any'\nfailed = true";
    for (rules, fired) in [(inner, 3), ("[[push]]\noperation = 'quote'", 3), ("# None", 2)] {
        let mut rig = new_host_with_a_failure();
        let call = super::relays::quote(2, 2, 7, &[("http.status_code", "500")]);
        rig.record(&[record(3, 1, REQUEST & !backtrail_model::record::flag::ENTRY, Body::Span(&call))]);
        assert_eq!(rig.counts(Class::Error).fired, 2);
        (0..2).for_each(|_| rig.agent.take_fleets_rules(Rules::parse(rules).unwrap()));
        assert_eq!(rig.counts(Class::Error).fired, fired, "{rules}");
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the service's name has left the host")]
fn known_issue_a_new_host_names_no_service_until_it_has_the_fleets_rules() {
    let mut rig = new_host_with_a_failure();
    let names_one =
        |(_, it): (_, ToCoordinator)| matches!(it, ToCoordinator::Hello(it) if !it.info.services.is_empty());
    assert!(!rig.sent.drain(..).any(names_one), "KNOWN ISSUE: the service's name has left the host");
}

fn offered_causes(rig: &mut Rig) -> BTreeMap<TraceId, (String, String)> {
    BTreeMap::from_iter(rig.take(|_, message| match message {
        ToCoordinator::Offer(offer) if let OfferReason::Fired { cause, .. } = &offer.reason => {
            Some((offer.trace, (cause.operation.to_string(), cause.error.to_string())))
        }
        _ => None,
    }))
}

fn cut_off_host_with_a_failure() -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    (0..LINKS).for_each(|link| rig.agent.link_down(rig.now, link));
    fail_with_and_without_a_card(&mut rig);
    rig
}

#[test]
fn a_trigger_that_waits_leaves_under_the_rules_that_are_in_force_by_then() {
    let causes = [0, 1, 2].map(|restarts| {
        let (mut rig, rules) = (cut_off_host_with_a_failure(), Rules::parse("redact = ['card']").unwrap());
        for _ in 0..restarts {
            rig.agent = Agent::open(settings(rig.now.ms), rig.agent.into_memory(), rig.now);
            rig.agent.set_rules(rules.clone());
        }
        rig.agent.set_rules(rules);
        (0..LINKS).for_each(|link| rig.agent.link_up(rig.now, link));
        rig.advance();
        offered_causes(&mut rig)
    });
    let (operation, error) = &causes[0][&id(1)];
    assert!(operation.starts_with("charge redacted~") && !error.contains("xqzmarker"), "{causes:?}");
    assert_eq!(causes[0][&id(2)], ("quote".into(), "NoRate".into()));
    assert!(causes.iter().all(|it| *it == causes[0]), "a restart changes no alias: {causes:?}");
}

#[test]
fn a_host_that_returns_offers_nothing_before_the_rules_that_come_with_its_welcome() {
    for is_welcomed in [true, false] {
        let mut rig = cut_off_host_with_a_failure();
        rig.agent.report_rules(Default::default());
        rig.agent.link_up(rig.now, 0);
        rig.wait(100);
        assert!(offered_causes(&mut rig).is_empty());
        if is_welcomed {
            rig.agent.receive(rig.now, 0, ToAgent::Welcome);
            rig.agent.take_fleets_rules(Rules::parse("redact = ['card']").unwrap());
        }
        rig.wait(if is_welcomed { 0 } else { 200 });
        rig.advance();
        assert_eq!(offered_causes(&mut rig)[&id(1)].0.contains("xqzmarker"), !is_welcomed);
    }
}
