//! A host that answers late costs a trace no second verdict and no read, and is cleared only of what it has vouched for.

use backtrail_coordinator::Settings;
use backtrail_model::{Class, Doubt};
use backtrail_wire::link::{RollAnswer, ToCoordinator};

use crate::rig::{Rig, Via};

/// A request on hosts 0 and 1 that has been settling for 5.3 s, its entry, and the trail of the entry's call.
fn settling() -> (Rig, u64, String) {
    let mut rig = Rig::on_defaults(8);
    let (entry, trail) = rig.pair(Via::Proxy);
    assert_eq!(rig.collect(0, 5300), [""; 0]);
    (rig, entry, trail)
}

/// How often the trace has been judged, and read back.
fn work(rig: &Rig) -> (u64, usize) {
    (rig.core.stats().verdicts, rig.prior_reads)
}

/// The host answers something, as one of a busy fleet does all the time.
fn hear(rig: &mut Rig, host: usize) {
    rig.send(host, ToCoordinator::RollAnswer(RollAnswer { round: u64::MAX, ..RollAnswer::default() }));
}

/// A busy host reads nothing more until this long after the first trigger.
fn stall_until(rig: &mut Rig, host: usize, ms: u64) {
    hear(rig, host);
    rig.hosts[host].stalled_until_ms = 1000 + ms;
}

fn causes(rig: &Rig) -> Vec<Vec<Doubt>> {
    rig.revisions.iter().map(|(_, seal)| seal.gaps.iter().filter_map(|gap| gap.cause).collect()).collect()
}

#[test]
fn a_host_that_misses_only_the_first_round_costs_no_second_verdict() {
    let mut rig = Rig::on_defaults(8);
    rig.pair(Via::Proxy);
    stall_until(&mut rig, 5, 3000);
    assert_eq!((rig.collect(0, 6000), work(&rig)), (vec!["2 spans".into()], (1, 0)));
}

#[test]
fn hosts_that_miss_the_closing_round_are_named_at_the_deadline_and_lifted_with_no_read() {
    for late in [&[5][..], &[1], &[0, 1, 5]] {
        let (mut rig, ..) = settling();
        late.iter().for_each(|&host| stall_until(&mut rig, host, 8000));
        rig.run(1710);
        let gaps: String = late.iter().map(|host| format!(", host-{host} unverified")).collect();
        assert_eq!(rig.verdicts(), [format!("2 spans{gaps}")]);
        assert_eq!(causes(&rig), [vec![Doubt::Late; late.len()]]);
        rig.run(2000);
        assert_eq!((rig.verdicts().pop().unwrap(), work(&rig)), ("2 spans".into(), (1, 0)), "{late:?}");
    }
}

#[test]
fn a_late_host_whose_answers_leave_out_its_pieces_is_cleared_only_by_a_verdict() {
    let mut rig = Rig::on_defaults(8);
    rig.hosts[1].is_old = true;
    rig.describe(1, |_| ());
    rig.pair(Via::Proxy);
    rig.collect(0, 5300);
    stall_until(&mut rig, 1, 8000);
    rig.run(8000);
    assert_eq!((rig.verdicts(), rig.prior_reads), (vec!["2 spans, host-1 unverified".into(), "2 spans".into()], 1));
}

/// The second visit's piece comes while the seal is on its way, and the host's answers follow it.
#[test]
fn a_late_host_that_sends_a_second_visit_after_the_seal_is_not_cleared() {
    for (is_old, owes_first_round, is_full) in (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits & 4 > 0)) {
        let mut rig = Rig::on_defaults(8);
        (rig.hosts[1].is_old, rig.hosts[1].has_full_watch_table) = (is_old, is_full);
        rig.describe(1, |_| ());
        let (entry, trail) = rig.pair(Via::Proxy);
        rig.hosts[1].holds_back_roll_calls = owes_first_round.then(Vec::new);
        rig.collect(0, 3000);
        rig.hosts[1].holds_back_roll_calls.get_or_insert_default();
        rig.held_seals = Some(Vec::new());
        rig.run(4100);
        rig.visit(1, entry, &trail);
        rig.run(100);
        rig.answer_held_roll_calls(1);
        rig.run(100);
        rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
        rig.held_seals = Some(Vec::new());
        rig.run(3000);
        assert_eq!(rig.verdicts(), ["2 spans, host-1 unverified"], "{is_old} {owes_first_round} {is_full}");
    }
}

#[test]
fn a_late_host_whose_link_changes_between_the_rounds_is_not_cleared_of_a_second_visit() {
    let (mut rig, entry, trail) = settling();
    hear(&mut rig, 1);
    rig.hosts[1].is_paused = true;
    rig.visit(1, entry, &trail);
    rig.hosts[1].is_slow_to_send = true;
    rig.run(1800);
    rig.hosts[1].is_paused = false;
    rig.describe(1, |_| ());
    rig.run(15_000);
    let verdicts = rig.verdicts();
    assert!(!verdicts.contains(&"2 spans".into()) && verdicts.last().unwrap() == "3 spans", "{verdicts:?}");
}

/// The closing round waits for room on the link until the first has been answered, and so is sent with no fingerprint.
#[test]
fn a_hit_in_the_first_round_that_comes_after_the_seal_keeps_its_hosts_gap() {
    let mut rig = Rig::on_defaults(8);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(5, entry, &trail);
    rig.hosts[5].holds_back_roll_calls = Some(Vec::new());
    rig.collect(0, 100);
    for other in 1..=300 {
        let trace = std::mem::replace(&mut rig.trace, other.into());
        rig.fire(0, Class::Manual);
        rig.trace = trace;
        rig.run(15);
    }
    rig.run(3000);
    assert_eq!(rig.verdicts(), ["2 spans, host-5 unverified"]);
    rig.held_seals = Some(Vec::new());
    rig.answer_held_roll_calls(5);
    rig.run(2000);
    assert_eq!(rig.verdicts(), ["2 spans, host-5 unverified"]);
}

#[test]
fn what_a_late_host_tells_of_the_time_before_the_first_round_is_in_the_seal() {
    let dropped = |rig: &mut Rig| rig.hosts[5].lost_ms = Some(rig.now_ms);
    let forgot = |rig: &mut Rig| rig.hosts[5].forgot_ms = Some(rig.now_ms);
    for (case, lose) in [dropped as fn(&mut Rig), forgot].into_iter().enumerate() {
        for (back_ms, expected) in
            [(3000, &[&[Doubt::Evicted][..]][..]), (8000, &[&[Doubt::Unreachable], &[Doubt::Evicted]])]
        {
            let mut rig = Rig::on_defaults(8);
            rig.pair(Via::Proxy);
            lose(&mut rig);
            rig.run(50);
            stall_until(&mut rig, 5, back_ms);
            rig.collect(0, 10_000);
            assert_eq!((causes(&rig) == expected, work(&rig)), (true, (1, 0)), "{case}, {back_ms}: {:?}", causes(&rig));
        }
    }
}

#[test]
fn a_late_host_whose_first_pool_is_younger_than_the_request_stays_in_doubt() {
    let mut rig = Rig::on_defaults(8);
    rig.run(70_000);
    rig.pair(Via::Proxy);
    rig.run(300);
    rig.hosts.push(Default::default());
    rig.hosts[8].info = backtrail_model::HostInfo { name: "host-8".into(), ..rig.hosts[5].info.clone() };
    (rig.hosts[8].pool_born_ms, rig.hosts[8].stalled_until_ms) = (rig.now_ms, rig.now_ms + 3000);
    rig.start(8);
    rig.collect(0, 10_000);
    assert_eq!((causes(&rig), work(&rig)), (vec![vec![Doubt::Joined]], (1, 0)));
}

#[test]
fn a_late_host_that_was_dialled_in_vain_is_no_mere_doubt() {
    let mut rig = Rig::on_defaults(8);
    let entry = rig.begin(0, 0, "");
    let trail = rig.send_call(entry, 5, Via::Dialled);
    rig.visit(1, entry, &trail);
    rig.end(&[entry], 0);
    rig.collect(0, 3000);
    rig.kill(5);
    rig.run(10_000);
    assert_eq!(rig.verdicts(), ["2 spans, host-5 unreachable"]);
}

#[test]
fn an_heir_keeps_an_amended_doubt_until_its_host_answers() {
    let (mut rig, entry, trail) = settling();
    rig.hosts[5].lost_ms = Some(rig.now_ms);
    rig.kill(5);
    rig.run(1800);
    rig.replace_coordinator();
    rig.inherit(&[]);
    rig.run(2000);
    rig.start(5);
    rig.visit(2, entry, &trail);
    rig.revise(2, 10_000);
    assert_eq!(
        (rig.verdicts().pop().unwrap(), causes(&rig).pop()),
        ("3 spans, host-5 unverified".into(), Some(vec![Doubt::Evicted]))
    );
    assert!(causes(&rig).iter().all(|causes| !causes.is_empty()), "{:?}", causes(&rig));
}

#[test]
fn a_request_that_runs_on_is_read_back_once_though_a_host_is_late_for_that() {
    let mut rig = Rig::on_defaults(8);
    let entry = rig.begin(0, 0, "");
    rig.collect(0, 3000);
    rig.end(&[entry], 0);
    rig.run(4000);
    stall_until(&mut rig, 5, 13_000);
    rig.run(10_000);
    let expected = ["1 spans, ? unverified", "1 spans, host-5 unverified", "1 spans"];
    assert_eq!((rig.verdicts(), rig.prior_reads), (expected.map(String::from).to_vec(), 1));
}

#[test]
fn a_host_whose_first_pool_is_younger_than_the_request_is_not_cleared_by_an_answer_after_the_seal() {
    let mut rig = Rig::on_defaults(8);
    rig.run(70_000);
    rig.pair(Via::Proxy);
    rig.run(300);
    rig.hosts.push(Default::default());
    rig.hosts[8].info = backtrail_model::HostInfo { name: "host-8".into(), ..rig.hosts[5].info.clone() };
    (rig.hosts[8].pool_born_ms, rig.hosts[8].stalled_until_ms) = (rig.now_ms, rig.now_ms + 9000);
    rig.start(8);
    rig.collect(0, 15_000);
    assert_eq!(causes(&rig).pop(), Some(vec![Doubt::Joined]));
    assert!(causes(&rig).iter().all(|causes| !causes.is_empty()), "{:?}", causes(&rig));
}

/// The closing round waits for room on the link, so it is sent with no fingerprint. No alert tells of the second visit.
#[test]
fn a_piece_that_comes_between_the_seal_and_its_hosts_first_answer_keeps_the_gap() {
    let mut rig = Rig::on_defaults(8);
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.hosts[1].holds_back_roll_calls = Some(Vec::new());
    rig.collect(0, 100);
    for other in 1..=300 {
        let trace = std::mem::replace(&mut rig.trace, other.into());
        rig.fire(0, Class::Manual);
        rig.trace = trace;
        rig.run(15);
    }
    rig.held_seals = Some(Vec::new());
    rig.run(3000);
    rig.visit(1, entry, &trail);
    rig.run(100);
    rig.answer_held_roll_calls(1);
    rig.run(100);
    rig.held_seals.take().unwrap().into_iter().for_each(|seal| rig.store(seal));
    rig.held_seals = Some(Vec::new());
    rig.run(2000);
    assert_eq!(rig.verdicts(), ["2 spans, host-1 unverified"]);
}

#[test]
fn a_late_hit_that_comes_while_its_giant_is_being_judged_is_kept_for_it() {
    let mut rig = Rig::on_defaults(8);
    rig.replace_coordinator_with(Settings { giant_facts: 1, ..Settings::default() });
    let (entry, trail) = rig.pair(Via::Proxy);
    rig.visit(5, entry, &trail);
    (rig.hosts[5].stalled_until_ms, rig.held_jobs) = (u64::MAX, Some(Vec::new()));
    rig.collect(0, 2000);
    rig.hosts[5].stalled_until_ms = 0;
    rig.run(200);
    assert_eq!(rig.run_held_jobs(), 1);
    rig.held_jobs = None;
    rig.run(8000);
    assert_eq!(rig.verdicts(), ["3 spans"]);
}
