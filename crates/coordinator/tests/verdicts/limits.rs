//! What grows with a trace or with the fleet's history stays bounded, and a limit leaves a gap.

use backtrail_model::{HostInfo, RosterEntry};

use crate::rig::{Rig, Via};

#[test]
fn a_redelivery_is_collected_after_a_revision_with_many_calls_and_an_eviction() {
    let mut rig = Rig::new(4);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 1, Via::Queue);
    rig.visit(1, entry, &trail);
    for _ in 0..101_000 {
        let callee = rig.call(entry, 2, Via::Direct);
        rig.end(&[callee], 0);
    }
    rig.end(&[entry], 0);
    assert_eq!(rig.collect(0, 300), ["101002 spans"]);
    rig.evict(2);
    rig.visit(3, entry, &trail);
    assert_eq!(rig.revise(3, 300), "101003 spans, host-2 unverified");
}

#[test]
fn requests_that_share_a_trace_id_are_each_stored_once() {
    let mut rig = Rig::new(2);
    for _ in 0..300 {
        rig.loose_span(0, 70, 1);
        rig.collect(0, 100);
    }
    assert_eq!(rig.verdicts().pop().unwrap(), "300 spans, host-0 unverified");
    let seals = || rig.revisions.iter().map(|(_, seal)| seal);
    assert_eq!(seals().flat_map(|seal| seal.spans.to_otlp()).map(|group| group.count).sum::<u32>(), 300);
    let skeleton_bytes: usize = seals().map(|seal| seal.skeleton.len()).sum();
    assert!(skeleton_bytes < 300 * 1000, "{skeleton_bytes}; all the facts in each would take 4,800 a revision");
}

#[test]
fn hosts_that_the_roster_forgets_give_up_their_places() {
    let mut rig = Rig::new(2);
    for generation in 0..3 {
        let info = |number| HostInfo { name: format!("pod-{generation}-{number}").into(), ..HostInfo::default() };
        let entry = |number| RosterEntry { info: info(number), departed: true, ..RosterEntry::default() };
        rig.roster.splice(2.., (0..1000).map(entry));
        rig.roster_version += 1;
        rig.run(11_000);
        assert_eq!(rig.core.stats().hosts, 1002);
    }
}

#[test]
fn a_trace_stored_in_an_older_format_keeps_its_headline_and_its_gaps_in_every_later_revision() {
    let mut rig = crate::chain(crate::rig::Via::Direct);
    rig.lose_pool(2);
    rig.fire(0, backtrail_model::Class::Slow);
    rig.run(500);
    let first = &mut rig.revisions[0].1;
    first.skeleton[0] = 1;
    (first.headline.service, first.headline.duration_ns) = ("gateway".into(), 10_000_000);
    let headline = first.headline.clone();
    (0..4).for_each(|host| drop(rig.remove(host + 1, |_| true)));
    for class in [backtrail_model::Class::Error, backtrail_model::Class::Manual] {
        rig.fire(7, class);
        rig.run(8000);
        let last = &rig.revisions.last().unwrap().1;
        assert_eq!(
            (last.class, &last.headline.service, last.headline.duration_ns),
            (class, &headline.service, 10_000_000)
        );
        assert!(rig.verdicts().pop().unwrap().contains("host-2 crashed"), "{:?}", rig.verdicts());
    }
    rig.visit(6, 0, "");
    let last = rig.revise(6, 8000);
    assert!(last.starts_with("4 spans") && last.contains("host-2 crashed"), "{last}");
}

#[test]
fn a_later_revision_of_a_running_visit_keeps_only_the_spans_that_the_store_lacks() {
    use backtrail_model::record::{Body, Header, Record};
    // In the second case the host was told of a revision with one more span, which the store no longer has.
    for (repeated, kept) in [(2, 2), (3, 5)] {
        let mut rig = Rig::new(1);
        let visit = rig.begin(0, 0, "");
        let mut ends = vec![0];
        for number in 1..=4 {
            let (header, mut record) = (Header { trace: crate::rig::TRACE, visit, source: 0, flags: 0 }, Vec::new());
            Record { header, body: Body::Span(&[0x2a, 1, number]) }.append_to(&mut record);
            rig.append(0, &record);
            ends.push(rig.hosts[0].records.len());
            if number == 2 {
                assert_eq!(rig.collect(0, 10_000), ["3 spans, host-0 running"]);
            }
        }
        rig.hosts[0].repeated_bytes = ends[repeated];
        assert_eq!(rig.revise(0, 10_000), "5 spans, host-0 running");
        assert_eq!(rig.revisions[1].1.spans.to_otlp().iter().map(|group| group.count).sum::<u32>(), kept);
    }
}

#[test]
fn a_running_visit_that_has_shed_stored_spans_still_gets_revisions_with_its_new_ones() {
    for knows_what_is_stored in [true, false] {
        let mut rig = Rig::new(2);
        let job = rig.begin(0, 0, "");
        (100..110).for_each(|id| rig.write_span(job, id, 0));
        assert_eq!(rig.collect(0, 10_000), ["11 spans, host-0 running"]);
        rig.evict(0);
        (105..110).for_each(|id| rig.write_span(job, id, 0));
        rig.hosts[0].repeated_bytes = if knows_what_is_stored { rig.hosts[0].records.len() } else { 0 };
        (110..113).for_each(|id| rig.write_span(job, id, 0));
        rig.revise(0, 7100);
        let (_, seal) = rig.revisions.get(1).expect("the new spans make a revision");
        let stored: u32 = seal.spans.to_otlp().iter().map(|group| group.count).sum();
        assert_eq!(stored, if knows_what_is_stored { 3 } else { 8 });
        assert!(seal.headline.spans == 14 || !knows_what_is_stored, "{}", seal.headline.spans);
    }
}

/// The API calls the count of such a revision approximate.
#[test]
fn a_visit_that_has_shed_spans_after_a_missed_release_leaves_a_gap_in_each_miscounted_revision() {
    for (loses_pool, last) in [(false, "host-0 evicted"), (true, "host-0 crashed")] {
        let mut rig = Rig::new(2);
        let job = rig.begin(0, 0, "");
        rig.collect(0, 10_000);
        rig.evict(0);
        rig.describe(0, |_| {});
        rig.write_span(job, 100, 0);
        assert!(rig.revise(0, 7100).ends_with("host-0 evicted"));
        if loses_pool {
            rig.lose_pool(0)
        } else {
            rig.end(&[job], 0)
        }
        assert!(rig.revise(0, 20_000).ends_with(last), "{:?}", rig.verdicts());
        let has_gap = |verdict: &String| verdict.ends_with("host-0 evicted") || verdict.ends_with(last);
        assert!(rig.verdicts()[1..].iter().all(has_gap), "{:?}", rig.verdicts());
        // A revision that a ruling made is a copy of its seal.
        let seals = std::collections::BTreeMap::from_iter(rig.revisions.iter().map(|(_, seal)| (seal.base, seal)));
        let stored: u32 = seals.values().flat_map(|seal| seal.spans.to_otlp()).map(|group| group.count).sum();
        assert_eq!(stored, if loses_pool { 2 } else { 3 }, "only the count may be short");
    }
}

#[test]
fn a_running_visit_that_has_shed_all_its_stored_spans_is_counted_right() {
    let mut rig = Rig::new(2);
    let job = rig.begin(0, 0, "");
    rig.collect(0, 10_000);
    rig.evict(0);
    rig.hosts[0].has_shed_repeats = true;
    rig.write_span(job, 100, 0);
    rig.revise(0, 7100);
    assert_eq!(rig.revisions[1].1.headline.spans, 2);
}
