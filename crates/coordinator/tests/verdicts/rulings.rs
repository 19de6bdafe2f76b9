//! A host's loss or return changes stored verdicts by rulings, and has only its own traces judged again.

use backtrail_model::Doubt;
use backtrail_wire::link::OfferReason;

use crate::rig::{Rig, Via};

/// A trace of hosts 0 and 1, sealed with these hosts dead.
fn sealed_without(silent: &[usize]) -> (Rig, u64, String) {
    let mut rig = Rig::new(4);
    let (entry, trail) = rig.pair(Via::Direct);
    silent.iter().for_each(|&host| rig.kill(host));
    rig.collect(0, 2500);
    (rig, entry, trail)
}

/// Gives the coordinator an answer from the host, as a busy fleet would.
fn call_a_round(rig: &mut Rig) {
    let trace = std::mem::replace(&mut rig.trace, u128::from(rig.now_ms).into());
    rig.fire(0, backtrail_model::Class::Error);
    rig.trace = trace;
    rig.run(1500);
}

fn causes(rig: &Rig) -> Vec<Vec<Doubt>> {
    rig.revisions.iter().map(|(_, seal)| seal.gaps.iter().filter_map(|gap| gap.cause).collect()).collect()
}

fn release(rig: &mut Rig, held: Option<Vec<backtrail_wire::store::StoreRequest>>) {
    held.into_iter().flatten().for_each(|request| rig.store(request));
    rig.run(1500);
}

#[test]
fn a_bystanders_lost_pool_or_removal_is_ruled_within_a_second_and_reads_no_trace() {
    let lose_pool = |rig: &mut Rig| rig.lose_pool(3);
    let remove = |rig: &mut Rig| (rig.kill(3), rig.list_as_departed(3, true)).1;
    for (fault, cause) in [(&lose_pool as &dyn Fn(&mut Rig), Doubt::Crashed), (&remove, Doubt::Unreachable)] {
        let (mut rig, ..) = sealed_without(&[]);
        rig.run(30_000);
        fault(&mut rig);
        rig.run(1000);
        assert_eq!((causes(&rig), rig.prior_reads), (vec![vec![], vec![cause]], 0));
        assert!(rig.core.is_idle());
    }
}

#[test]
fn an_heir_rules_on_a_dead_coordinators_seals_before_their_watch_has_ended() {
    let (mut rig, ..) = sealed_without(&[]);
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(1000);
    rig.lose_pool(3);
    rig.run(1000);
    assert_eq!((rig.verdicts(), rig.prior_reads), (vec!["2 spans".into(), "2 spans, host-3 unverified".into()], 0));

    rig.succession = None;
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(90_000);
    assert_eq!((rig.revisions.len(), rig.shard.decrees.len()), (2, 2), "each heir rules once, and a repeat is no news");
}

#[test]
fn a_ruling_reaches_a_seal_that_it_overtook() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    rig.held_seals = Some(Vec::new());
    rig.collect(0, 1000);
    rig.lose_pool(3);
    rig.run(1500);
    assert_eq!(rig.shard.decrees.len(), 1);
    let held = rig.held_seals.take();
    release(&mut rig, held);
    assert_eq!((rig.verdicts().pop().unwrap().as_str(), rig.prior_reads), ("2 spans, host-3 unverified", 0));
}

#[test]
fn a_lift_reaches_a_seal_that_it_overtook() {
    let mut rig = Rig::new(4);
    rig.pair(Via::Direct);
    rig.kill(3);
    rig.held_seals = Some(Vec::new());
    rig.collect(0, 2500);
    rig.start(3);
    rig.run(1500);
    let held = rig.held_seals.take();
    release(&mut rig, held);
    assert_eq!((causes(&rig), rig.prior_reads), (vec![vec![Doubt::Unreachable], vec![]], 0));
}

#[test]
fn a_doubt_that_is_ruled_while_a_later_seal_is_on_its_way_stays_in_that_seal() {
    let (mut rig, entry, trail) = sealed_without(&[]);
    rig.visit(2, entry, &trail);
    rig.held_seals = Some(Vec::new());
    rig.revise(2, 1000);
    rig.lose_pool(3);
    rig.run(1500);
    let held = rig.held_seals.take();
    release(&mut rig, held);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified", "3 spans, host-3 unverified"]);
}

#[test]
fn each_silent_bystander_is_lifted_as_it_answers_and_a_later_seal_does_not_ask_it_again() {
    let (mut rig, ..) = sealed_without(&[2, 3]);
    for host in [3, 2] {
        rig.start(host);
        rig.run(1000);
    }
    let expected = ["2 spans, host-2 unverified, host-3 unverified", "2 spans, host-2 unverified", "2 spans"];
    assert_eq!((rig.verdicts(), rig.prior_reads), (expected.map(String::from).to_vec(), 0));
    rig.kill(3);
    assert_eq!(rig.collect(0, 3000)[3..], ["2 spans"]);
}

#[test]
fn a_host_that_returns_with_a_piece_is_in_doubt_until_that_piece_is_stored() {
    // The host's answer is a hit, or says that a revision has the piece, or leaves it out as sent to a collection.
    for (believes_stored, has_offered) in [(false, false), (true, false), (false, true)] {
        let (mut rig, entry, trail) = sealed_without(&[3]);
        rig.visit(3, entry, &trail);
        rig.hosts[3].believes_stored = believes_stored;
        rig.held_seals = Some(Vec::new());
        rig.hosts[3].holds_back_roll_calls = has_offered.then(Vec::new);
        rig.start(3);
        if has_offered {
            rig.offer(3, OfferReason::Late);
            rig.run(200);
            rig.answer_held_roll_calls(3);
        }
        rig.run(3000);
        assert_eq!(rig.verdicts(), ["2 spans, host-3 unverified"], "{believes_stored}, {has_offered}");
        let held = rig.held_seals.take();
        release(&mut rig, held);
        assert_eq!(rig.verdicts()[1..], ["3 spans"]);
    }
}

#[test]
fn a_host_that_returns_with_a_loss_is_never_cleared() {
    let reboot = |rig: &mut Rig| (rig.hosts[3].info.epoch.0, rig.hosts[3].pool_born_ms) = (2, rig.now_ms);
    let drop_since = |rig: &mut Rig| rig.hosts[3].lost_ms = Some(rig.now_ms);
    // The request began at 1,000 ms, before its roll call.
    let drop_at_its_start = |rig: &mut Rig| rig.hosts[3].lost_ms = Some(1000);
    let export = |rig: &mut Rig| rig.hosts[3].info.export_delay_ms = 100;
    let cases: [(fn(&mut Rig), _); 4] = [
        (reboot, Doubt::Crashed),
        (drop_since, Doubt::Evicted),
        (drop_at_its_start, Doubt::Evicted),
        (export, Doubt::NoCounts),
    ];
    for (meanwhile, cause) in cases {
        let (mut rig, ..) = sealed_without(&[3]);
        meanwhile(&mut rig);
        rig.start(3);
        rig.run(8000);
        assert_eq!(causes(&rig), [[Doubt::Unreachable], [cause]]);
    }
}

#[test]
fn a_drop_is_ruled_once_however_many_follow() {
    let (mut rig, ..) = sealed_without(&[]);
    for _ in 0..3 {
        rig.hosts[3].lost_ms = Some(rig.now_ms);
        call_a_round(&mut rig);
    }
    assert_eq!(causes(&rig), [vec![], vec![Doubt::Evicted]]);
}

#[test]
fn a_running_visit_whose_end_may_have_been_dropped_is_judged_again() {
    let mut rig = Rig::new(4);
    rig.begin(0, 0, "");
    assert_eq!(rig.collect(0, 8000), ["1 spans, host-0 running"]);
    rig.hosts[0].lost_ms = Some(rig.now_ms);
    call_a_round(&mut rig);
    rig.run(8000);
    assert_eq!(rig.verdicts().pop().unwrap(), "1 spans, host-0 evicted");
}

#[test]
fn a_removed_host_that_returns_ends_its_doubt_though_the_ruling_was_slow_or_its_author_has_died() {
    for has_died in [false, true] {
        let (mut rig, ..) = sealed_without(&[]);
        rig.shard.held_decrees = (!has_died).then(Vec::new);
        rig.kill(3);
        rig.list_as_departed(3, true);
        rig.run(1000);
        assert_eq!(rig.core.is_idle(), has_died, "a coordinator that drains waits for its rulings");
        if has_died {
            rig.replace_coordinator();
        }
        rig.start(3);
        rig.list_as_departed(3, false);
        rig.run(3000);
        if has_died {
            rig.inherit(&[]);
        }
        let held = rig.shard.held_decrees.take();
        release(&mut rig, held);
        rig.run(3000);
        assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified", "2 spans"], "{has_died}");
    }
}

#[test]
fn where_calls_are_declared_direct_a_bystanders_loss_reads_no_trace_and_is_ruled_only_on_an_open_one() {
    for (via, last) in [(Via::Direct, "2 spans"), (Via::Proxy, "2 spans, host-3 unverified")] {
        let mut rig = Rig::new(4).declaring_all_calls_direct();
        rig.pair(via);
        rig.collect(0, 2500);
        rig.lose_pool(3);
        rig.run(3000);
        assert_eq!((rig.verdicts().pop().unwrap().as_str(), rig.prior_reads), (last, 0));
    }
}

#[test]
fn an_heir_judges_a_seal_that_no_ruling_can_name_as_soon_as_it_learns_of_each_loss() {
    let (mut rig, ..) = sealed_without(&[]);
    // Version 0.5.0 filed no seal, and the upgrade from it empties the pools.
    rig.revisions[0].1.filing = Default::default();
    rig.replace_coordinator();
    rig.lose_pool(3);
    rig.inherit(&[]);
    rig.run(4000);
    assert_eq!(rig.verdicts(), ["2 spans", "2 spans, host-3 unverified"]);

    rig.lose_pool(2);
    rig.run(4000);
    assert_eq!(rig.verdicts().pop().unwrap(), "2 spans, host-2 unverified, host-3 unverified");
}
