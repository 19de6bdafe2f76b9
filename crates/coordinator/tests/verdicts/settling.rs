//! A finished trace waits for a first export in a queue, where it is not judged.

use backtrail_coordinator::Settings;
use backtrail_model::Class;
use backtrail_wire::link::{OfferReason, Outcome};
use backtrail_wire::store::StoreReply;

use crate::rig::{Rig, TRACE, Via};

/// How often traces have been judged and reopened, and how many are settling.
fn work(rig: &Rig) -> (u64, u64, u64) {
    let stats = rig.core.stats();
    (stats.verdicts, stats.reopened.iter().sum(), stats.settling)
}

/// A request of two visits that has been settling for 3 s, its entry, and the trail of the entry's call.
fn settling() -> (Rig, u64, String) {
    let mut rig = Rig::on_defaults(8);
    let (entry, trail) = rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 3000), [""; 0]);
    assert_eq!(work(&rig), (1, 0, 1));
    (rig, entry, trail)
}

#[test]
fn a_request_is_judged_once_though_it_runs_on_and_has_a_mirror() {
    let mut rig = Rig::on_defaults(8);
    let entry = rig.begin(0, 0, "");
    rig.collect(0, 50);
    for host in 1..4 {
        let trail = rig.send_call(entry, host, Via::Proxy);
        [host, host + 4].into_iter().for_each(|host| _ = rig.visit(host, entry, &trail));
        rig.run(50);
    }
    rig.end(&[entry], 0);
    rig.run(60_000);
    assert_eq!((rig.verdicts(), work(&rig)), (vec!["7 spans".into()], (1, 0, 0)));
}

#[test]
fn a_settling_trace_is_pending_and_has_a_draft_without_being_reopened() {
    let (mut rig, ..) = settling();
    rig.core.handle_store(rig.now(), StoreReply::IsPending { query: 1, trace: TRACE });
    rig.run(10);
    assert_eq!(rig.pending, Some(Vec::new()));
    assert_eq!(rig.core.progress(TRACE).unwrap().state, "settling");
    let draft = rig.core.draft(TRACE).unwrap().clone();
    assert!(rig.core.drafts().eq([&draft]));
    rig.run(3000);
    assert_eq!(work(&rig), (1, 0, 0));
    assert_eq!((&rig.revisions[0].1.spans, &rig.revisions[0].1.headline), (&draft.spans, &draft.headline));
    assert_eq!((rig.core.drafts().count(), rig.core.stats().held_bytes), (0, 0));
}

#[test]
fn a_dead_and_a_stock_bystander_cost_no_further_verdict() {
    let mut rig = Rig::on_defaults(8);
    rig.kill(5);
    rig.describe(6, |info| info.export_delay_ms = 5500);
    rig.run(2000);
    rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 6000), ["2 spans, host-5 unverified, host-6 unverified"]);
    assert_eq!(work(&rig), (1, 0, 0));
}

#[test]
fn what_befalls_a_bystander_during_the_wait_is_added_to_the_seal() {
    let faults: [fn(&mut Rig); 6] = [
        |rig| rig.lose_pool(5),
        |rig| rig.hosts[5].lost_ms = Some(rig.now_ms),
        |rig| rig.describe(5, |info| info.uncounted = true),
        |rig| rig.kill(5),
        |rig| {
            rig.hosts[5].is_paused = true;
            crate::exports::make_owe(rig, 0);
        },
        |rig| {
            rig.kill(5);
            rig.list_as_departed(5, true);
        },
    ];
    for (case, fault) in faults.into_iter().enumerate() {
        let (mut rig, ..) = settling();
        fault(&mut rig);
        rig.run(4010);
        assert_eq!((rig.verdicts(), work(&rig).1), (vec!["2 spans, host-5 unverified".into()], 0), "case {case}");
    }
}

#[test]
fn a_doubt_that_was_added_to_a_settling_trace_stays_in_its_next_revision() {
    let (mut rig, entry, trail) = settling();
    rig.describe(5, |info| info.uncounted = true);
    rig.run(4000);
    rig.describe(5, |info| info.uncounted = false);
    rig.visit(2, entry, &trail);
    assert_eq!(rig.revise(2, 7000), "3 spans, host-5 unverified");
}

#[test]
fn a_host_that_was_silent_at_the_verdict_and_has_answered_since_is_in_no_doubt() {
    let mut rig = Rig::on_defaults(8);
    rig.pair(Via::Proxy);
    rig.hosts[5].stalled_until_ms = rig.now_ms + 3000;
    assert_eq!(rig.collect(0, 6000), ["2 spans"]);
}

#[test]
fn a_visit_during_the_wait_reopens_the_trace_however_it_comes_to_light() {
    for (host, is_offered) in [(1, false), (2, true), (2, false)] {
        let (mut rig, entry, trail) = settling();
        rig.visit(host, entry, &trail);
        if is_offered {
            rig.offer(host, OfferReason::Late);
        }
        rig.run(7000);
        assert_eq!(rig.verdicts(), ["3 spans, ? unverified", "3 spans"], "host {host}");
        assert_eq!(rig.revisions[0].1.spans.to_otlp().iter().map(|group| group.count).sum::<u32>(), 3);
    }
}

#[test]
fn a_trace_that_was_reopened_gets_the_seal_that_it_would_have_had() {
    let (mut rig, ..) = settling();
    let draft = rig.core.draft(TRACE).unwrap().clone();
    rig.fire(1, Class::Manual);
    rig.run(3000);
    let seal = &rig.revisions[0].1;
    assert_eq!((work(&rig), seal.triggers.len()), ((2, 1, 0), 2));
    assert_eq!((&seal.spans, &seal.headline, &seal.gaps), (&draft.spans, &draft.headline, &draft.gaps));
    for host in &rig.hosts[..2] {
        assert!(matches!(host.released[..], [Outcome::Stored { taken, .. }] if taken == host.records.len() as u64));
    }
}

#[test]
fn an_offer_that_brings_only_a_trigger_is_answered_and_listed_with_no_further_verdict() {
    let (mut rig, ..) = settling();
    let (sequence, pieces) = (rig.now_ms, rig.core.stats().pieces);
    rig.fire(1, Class::Slow);
    rig.fire(1, Class::Slow);
    rig.offer(0, OfferReason::Late);
    rig.run(100);
    assert_eq!(rig.core.stats().pieces, pieces + 2, "each host is asked once more");
    rig.run(2900);
    let seal = &rig.revisions[0].1;
    assert_eq!((work(&rig), seal.triggers.len(), seal.trigger_count.total(&[])), ((1, 0, 0), 2, 2));
    assert_eq!(rig.hosts[1].covered, [(sequence, 1)]);
    for host in &rig.hosts[..2] {
        assert!(matches!(host.released[..], [Outcome::Stored { taken, .. }] if taken == host.records.len() as u64));
    }
}

#[test]
fn a_trigger_that_gives_a_settling_trace_another_headline_reopens_it() {
    let mut rig = Rig::on_defaults(8);
    rig.pair(Via::Proxy);
    rig.fire(0, Class::Manual);
    rig.run(3000);
    rig.fire(1, Class::Error);
    rig.run(3000);
    assert_eq!(work(&rig), (2, 1, 0));
}

#[test]
fn a_visit_that_its_host_sends_only_when_asked_is_found_behind_an_offer() {
    let (mut rig, entry, trail) = settling();
    rig.hosts[1].is_slow_to_send = true;
    rig.visit(1, entry, &trail);
    rig.fire(1, Class::Slow);
    rig.run(7000);
    assert_eq!(rig.verdicts(), ["3 spans, ? unverified", "3 spans"]);
}

#[test]
fn records_that_come_while_the_seal_is_on_its_way_are_not_released_as_stored() {
    let (mut rig, entry, trail) = settling();
    rig.held_seals = Some(Vec::new());
    rig.run(3000);
    let sealed = rig.hosts[1].records.len() as u64;
    rig.visit(1, entry, &trail);
    rig.run(100);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.run(300);
    assert!(matches!(rig.hosts[1].released[..], [Outcome::Stored { taken, .. }] if taken == sealed));
    assert_eq!((work(&rig), rig.core.stats().in_hand_bytes), ((1, 0, 0), 0));
}

#[test]
fn a_settling_trace_gives_up_its_wait_when_one_of_its_hosts_wants_its_pins_back() {
    let (mut rig, ..) = settling();
    rig.hosts[1].is_short_of_pins = true;
    // The host says so in its answer to another trace's roll call.
    crate::exports::make_owe(&mut rig, 1);
    rig.run(1000);
    assert_eq!(rig.verdicts(), ["2 spans, ? unverified"]);
}

#[test]
fn a_trace_is_among_the_drafts_without_a_break_until_its_commit() {
    let (mut rig, entry, trail) = settling();
    rig.held_seals = Some(Vec::new());
    rig.visit(5, entry, &trail);
    rig.offer(5, OfferReason::Late);
    let mut spans = Vec::new();
    for _ in 0..1000 {
        let (sink, mut drafts) = futures::channel::mpsc::unbounded();
        rig.core.send_drafts(None, &sink);
        rig.run(crate::rig::TICK_MS);
        let seals = std::iter::from_fn(|| futures::FutureExt::now_or_never(futures::StreamExt::next(&mut drafts))?);
        spans.push(seals.flatten().map(|seal| seal.headline.spans).sum::<u64>());
    }
    spans.dedup();
    assert_eq!((spans, rig.held_seals.unwrap().len()), (vec![2, 3], 1));
}

#[test]
fn the_draft_that_a_reopened_trace_keeps_counts_as_memory() {
    let (mut rig, entry, trail) = settling();
    let settled_bytes = rig.core.stats().held_bytes;
    rig.visit(5, entry, &trail);
    rig.offer(5, OfferReason::Late);
    rig.hosts[5].stalled_until_ms = rig.now_ms + 500;
    rig.run(100);
    assert_eq!((work(&rig).2, rig.core.drafts().count()), (0, 1));
    assert_eq!(rig.core.stats().held_bytes, 2 * settled_bytes);
    rig.run(20_000);
    assert_eq!((rig.core.drafts().count(), rig.core.stats().held_bytes), (0, 0));
}

#[test]
fn routes_do_not_clear_a_host_that_gets_a_further_stock_service_during_the_wait() {
    for (has_another, verdict) in [(false, "2 spans"), (true, "2 spans, host-2 unverified")] {
        let mut rig = Rig::on_defaults(4);
        rig.describe(2, |info| info.uncounted = true);
        rig.replace_coordinator_with(Settings { routes: vec!["service-2".parse().unwrap()], ..Settings::default() });
        rig.pair(Via::Proxy);
        rig.collect(0, 3000);
        rig.describe(2, |info| info.services.extend(has_another.then(|| "mirror".into())));
        rig.run(4000);
        assert_eq!(rig.verdicts(), [verdict]);
    }
}

#[test]
fn a_visit_during_the_wait_is_stored_or_its_host_named_whatever_follows() {
    let events: [fn(&mut Rig); 10] = [
        |rig| rig.fire(1, Class::Slow),
        |rig| rig.fire(3, Class::Manual),
        |rig| rig.evict(2),
        |rig| rig.lose_pool(2),
        |rig| rig.lose_pool(3),
        |rig| rig.hosts[2].is_paused = true,
        |rig| rig.describe(3, |info| info.uncounted = true),
        |rig| rig.hosts[2].stalled_until_ms = rig.now_ms + 1900,
        |rig| {
            rig.kill(2);
            rig.start(2);
        },
        |rig| {
            rig.evict(2);
            (rig.hosts[2].has_evicted, rig.hosts[2].forgot_ms) = (false, Some(rig.now_ms));
        },
    ];
    let pairs = (0..events.len()).flat_map(|first| (0..events.len()).map(move |second| [first, second]));
    let fleets = [(1000, false, false), (5200, true, false), (5200, false, true)];
    for (pair, (at_ms, is_full, has_routes)) in pairs.flat_map(|pair| fleets.map(|fleet| (pair, fleet))) {
        let mut rig = Rig::on_defaults(4);
        let routes = Vec::from_iter(has_routes.then(|| "service-3".parse().unwrap()));
        rig.replace_coordinator_with(Settings { routes, ..Settings::default() });
        rig.hosts[2].has_full_watch_table = is_full;
        let (entry, trail) = rig.pair(Via::Queue);
        rig.collect(0, at_ms);
        rig.visit(2, entry, &trail);
        for event in pair {
            events[event](&mut rig);
            rig.run(100);
        }
        rig.run(16_000);
        let (verdicts, is_honest) = (rig.verdicts(), |it: &String| it.starts_with("3 spans") || it.contains("host-2"));
        let case = format!("{pair:?} at {at_ms} ms, {is_full} {has_routes}: {verdicts:?}");
        assert!(verdicts.iter().all(|it| is_honest(it) || it.contains("? unverified")), "{case}");
        assert!(verdicts.last().is_some_and(is_honest), "{case}");
    }
}
