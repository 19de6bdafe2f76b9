//! Roll calls that name a trace only to the hosts that have noted it.

use backtrail_coordinator::{Following, Settings};
use backtrail_model::tier::{Identity, Tier};
use backtrail_model::trail::mark_trace_id;
use backtrail_model::{ClusterKey, Fingerprint};
use backtrail_wire::link::ToCoordinator;
use backtrail_wire::notes::Notes;

use crate::rig::{Rig, TRACE, Via};

const MEMORY: u64 = 4 << 20;

pub fn followed() -> Rig {
    followed_with(4, MEMORY)
}

pub fn followed_with(hosts: usize, memory: u64) -> Rig {
    let mut rig = Rig::on_defaults(hosts);
    rig.tier = Tier { version: 1, members: vec![(Identity::default(), 100)] }.into();
    rig.replace_coordinator_with(Settings { notes: Following::Always, memory, ..Settings::default() });
    rig.run(3000);
    rig.trace = mark_trace_id(TRACE);
    rig
}

pub fn note(rig: &mut Rig, host: usize) {
    let fingerprints = [ClusterKey::default().fingerprint(rig.trace)].into_iter().collect();
    rig.send(host, ToCoordinator::Notes(Notes { fingerprints, ..Notes::default() }));
}

/// Hosts 0 and 1 serve a request. Returns its entry, and the trail of its message.
pub fn request(rig: &mut Rig) -> (u64, String) {
    let request = rig.pair(Via::Queue);
    (0..2).for_each(|host| note(rig, host));
    request
}

pub fn asked(rig: &Rig) -> Vec<usize> {
    (0..4).filter(|&host| rig.hosts[host].rolls_heard > 0).collect()
}

/// The trace is stored, and 10 s later host 2, which has never heard of it, gets its message again.
fn redelivered() -> Rig {
    let mut rig = followed();
    let (entry, trail) = request(&mut rig);
    assert_eq!((rig.collect(0, 16_000), asked(&rig)), (vec!["2 spans".into()], vec![0, 1]));
    rig.visit(2, entry, &trail);
    rig
}

fn after_death(rig: &mut Rig) {
    rig.start_coordinator(Settings::default());
    rig.inherit(&[]);
    rig.run(5000);
}

#[test]
fn a_mirror_is_found_however_late_its_note_comes_before_the_closing_round() {
    for noted_ms in [0, 5, 10, 20, 50, 100, 200, 300, 3000, 5500] {
        let mut rig = followed();
        let (entry, trail) = request(&mut rig);
        rig.hosts[2].delay_ms = 200;
        rig.collect(0, noted_ms);
        rig.visit(2, entry, &trail);
        note(&mut rig, 2);
        rig.run(7100 - noted_ms);
        assert!(rig.verdicts()[0].starts_with("3 spans"), "{noted_ms} ms: {:?}", rig.verdicts());
        assert_eq!(asked(&rig), [0, 1, 2], "{noted_ms} ms");
    }
}

#[test]
fn a_visit_that_is_forgotten_between_its_note_and_its_pin_leaves_the_first_revision_in_doubt() {
    for noted_ms in (0..400).chain(5300..5600).step_by(50) {
        let mut rig = followed();
        let (entry, trail) = request(&mut rig);
        rig.hosts[2].delay_ms = 300;
        rig.collect(0, noted_ms);
        rig.visit(2, entry, &trail);
        note(&mut rig, 2);
        let forgot_at_ms = Some(rig.now_ms);
        rig.run(295);
        (rig.hosts[2].records, rig.hosts[2].forgot_ms) = (Vec::new(), forgot_at_ms);
        rig.send(2, ToCoordinator::Notes(Notes { forgot_at_ms, ..Notes::default() }));
        rig.run(8000);
        assert!(rig.verdicts()[0].contains("host-2"), "{noted_ms} ms: {:?}", rig.verdicts());
    }
}

#[test]
fn every_host_is_asked_unless_the_index_must_have_all_of_the_traces_notes() {
    fn give_slots_to(rig: &mut Rig, name: &str) {
        let members = vec![(Identity { name: name.into(), ..Identity::default() }, 100)];
        rig.tier = Tier { version: rig.tier.version + 1, members }.into();
        rig.run(3000);
    }
    type Step = fn(&mut Rig);
    let cases: [(&str, Step, Step); 6] = [
        ("an ID from outside, before any history", |rig| rig.trace = TRACE, |_| {}),
        ("a stepped clock", |rig| rig.step_clock(0, 5_000_000), |_| {}),
        ("a late trigger", |_| {}, |rig| rig.run(12_000)),
        ("another's slot", |rig| give_slots_to(rig, "other"), |_| {}),
        ("a new slot", |rig| give_slots_to(rig, "other"), |rig| give_slots_to(rig, "")),
        (
            "a full index",
            |_| {},
            |rig| {
                // Notes may take half of the memory, and each takes at least eight bytes.
                let fingerprints = (0..=MEMORY / 2 / 8).map(Fingerprint).collect();
                rig.send(3, ToCoordinator::Notes(Notes { fingerprints, ..Notes::default() }));
                rig.run(200);
            },
        ),
    ];
    for (name, before, after) in cases {
        let mut rig = followed();
        before(&mut rig);
        request(&mut rig);
        after(&mut rig);
        assert_eq!((rig.collect(0, 7100), asked(&rig)), (vec!["2 spans".into()], vec![0, 1, 2, 3]), "{name}");
    }
}

#[test]
fn a_slot_that_has_moved_is_followed_until_its_last_watch_has_ended() {
    let mut rig = redelivered();
    rig.tier = Tier { version: 2, members: Vec::new() }.into();
    rig.run(3000);
    rig.hosts[2].followed_since_ms = None;
    rig.run(46_000);
    note(&mut rig, 2);
    rig.run(100);
    assert_eq!((asked(&rig), rig.hosts[2].followed_since_ms), (vec![0, 1, 2], None));
    rig.run(10_000);
    assert!(rig.hosts[2].followed_since_ms.is_some());
}

#[test]
fn a_new_link_notes_again_all_that_came_since_the_last_answer() {
    let mut rig = redelivered();
    let recorded_ms = rig.now_ms;
    rig.kill(2);
    rig.run(30_000);
    rig.hosts[2].followed_since_ms = None;
    rig.start(2);
    rig.run(200);
    assert!(rig.hosts[2].followed_since_ms.is_some_and(|since_ms| since_ms < recorded_ms));
}

#[test]
fn late_work_that_is_evicted_before_its_pin_has_a_gap() {
    for tell in [|rig: &mut Rig| note(rig, 2), after_death] {
        let mut rig = redelivered();
        rig.evict(2);
        tell(&mut rig);
        rig.run(20_000);
        assert_eq!(rig.verdicts().pop().unwrap(), "2 spans, host-2 evicted");
    }
}

#[test]
fn late_work_that_is_forgotten_before_its_note_leaves_a_doubt() {
    let say_so = |rig: &mut Rig| {
        rig.send(
            2,
            ToCoordinator::Notes(Notes { forgot_at_ms: Some(rig.now_ms), may_lack_some: true, ..Notes::default() }),
        );
    };
    for tell in [say_so, after_death] {
        let mut rig = redelivered();
        rig.hosts[2].records.clear();
        rig.hosts[2].forgot_ms = Some(rig.now_ms);
        tell(&mut rig);
        rig.run(2000);
        assert_eq!(rig.verdicts().pop().unwrap(), "2 spans, host-2 unverified");
    }
}

#[test]
fn a_host_that_leaves_with_late_work_that_nobody_has_asked_for_has_a_gap() {
    let relink = |rig: &mut Rig| rig.describe(2, |_| {});
    let inherit = |rig: &mut Rig| {
        rig.start_coordinator(Settings::default());
        rig.inherit(&[]);
    };
    for before in [|rig: &mut Rig| note(rig, 2), relink, inherit] {
        let (mut rig, mut held) = (redelivered(), Vec::new());
        before(&mut rig);
        ClusterKey::default().fingerprint(rig.trace).append_to(&mut held);
        rig.say_goodbye(2, held, Default::default());
        rig.kill(2);
        rig.list_as_departed(2, true);
        rig.run(20_000);
        assert!(rig.verdicts().pop().unwrap().contains("host-2"), "{:?}", rig.verdicts());
    }
}

#[test]
fn a_host_whose_goodbye_only_others_heard_leaves_a_doubt() {
    let mut rig = redelivered();
    rig.kill(2);
    rig.list_as_departed(2, true);
    rig.roster.iter_mut().for_each(|entry| entry.has_said_goodbye = entry.departed);
    rig.run(5000);
    assert_eq!(rig.verdicts().pop().unwrap(), "2 spans, host-2 unverified");
}

#[test]
fn an_heir_names_the_trace_only_to_the_host_with_late_work() {
    let mut rig = redelivered();
    after_death(&mut rig);
    assert_eq!(asked(&rig), [0, 1, 2]);
    rig.run(30_000);
    rig.visit(3, 1, "");
    rig.run(1500);
    assert_eq!(asked(&rig), [0, 1, 2, 3]);
}

#[test]
fn a_stock_sdks_host_is_sent_the_trace_only_when_it_exports_a_span_of_it_even_long_after_the_watch() {
    for (has_heir, exported_ms) in [(false, 10_000), (false, 600_000), (true, 10_000), (true, 270_000)] {
        for is_new in [false, true] {
            let mut rig = followed();
            rig.describe(3, |info| info.export_delay_ms = if is_new { 0 } else { 5000 });
            rig.run(100);
            let (entry, _) = request(&mut rig);
            rig.collect(0, 16_000);
            if has_heir {
                after_death(&mut rig);
            }
            rig.describe(3, |info| info.export_delay_ms = 5000);
            rig.run(10_000);
            assert_eq!(asked(&rig), [0, 1], "{has_heir} {exported_ms} {is_new}");
            // With no later round in which to vouch for the watch, every host gets a last look.
            rig.run(exported_ms - 10_000);
            rig.hosts.iter_mut().for_each(|host| (host.rolls_heard, host.last_looks_heard) = (0, 0));
            rig.loose_span(3, entry, exported_ms);
            note(&mut rig, 3);
            rig.run(2000);
            assert_eq!(asked(&rig), [3], "{has_heir} {exported_ms} {is_new}");
            assert_eq!(rig.hosts[3].last_looks_heard, 0, "the host is to watch the trace, and not only to look for it");
            assert_eq!(rig.revise(3, 8000), "3 spans, host-3 unverified");
        }
    }
}

/// The first revision of a request that an application began under the ID of an earlier one, on host 2.
fn with_a_reused_id(after_ms: u64) -> String {
    let mut rig = followed();
    rig.visit(2, 0, "");
    note(&mut rig, 2);
    rig.run(after_ms);
    request(&mut rig);
    rig.collect(0, 7100).remove(0)
}

#[test]
fn an_earlier_request_with_the_same_id_is_found_while_the_index_has_its_note() {
    assert_eq!([100, 3000, 9000].map(with_a_reused_id), ["3 spans"; 3]);
}

#[test]
fn an_earlier_request_with_the_same_id_is_found_after_its_note_has_gone() {
    assert_eq!(with_a_reused_id(20_000), "3 spans");
}

/// Host 2 says goodbye to some other coordinator.
fn leave_unheard(rig: &mut Rig) {
    rig.kill(2);
    rig.list_as_departed(2, true);
    rig.roster.iter_mut().for_each(|entry| entry.has_said_goodbye = entry.departed);
}

/// The same, and it is back with a new pool before this coordinator reads the roster.
fn reboot_unheard(rig: &mut Rig) {
    let former = rig.hosts[2].info.epoch;
    rig.kill(2);
    let host = &mut rig.hosts[2];
    (host.records, host.oldest_ms, host.pool_born_ms) = (Vec::new(), None, rig.now_ms);
    host.info.epoch.0 += 1;
    let entry = rig.roster.iter_mut().find(|entry| entry.info.name == "host-2").unwrap();
    (entry.info.epoch, entry.lost_epochs, entry.follows_goodbye) = (host.info.epoch, vec![former], true);
    rig.roster_version += 1;
}

#[test]
fn late_work_that_leaves_unheard_by_an_heir_has_a_gap() {
    let mut rig = redelivered();
    leave_unheard(&mut rig);
    after_death(&mut rig);
    assert_eq!(rig.verdicts().pop().unwrap(), "2 spans, host-2 unverified");
}

#[test]
fn late_work_that_leaves_unheard_has_a_gap_though_its_host_is_back() {
    let inherit = |rig: &mut Rig| {
        rig.start_coordinator(Settings::default());
        rig.inherit(&[]);
    };
    for meanwhile in [inherit, |_: &mut Rig| {}] {
        let mut rig = redelivered();
        reboot_unheard(&mut rig);
        meanwhile(&mut rig);
        rig.run(500);
        rig.start(2);
        rig.run(10_000);
        assert_eq!(rig.verdicts().pop().unwrap(), "2 spans, host-2 unverified");
    }
}

#[test]
fn an_heir_trusts_a_goodbye_that_it_heard_and_any_from_a_host_that_kept_its_own_watch() {
    let mut rig = Rig::on_defaults(4);
    rig.pair(Via::Queue);
    rig.collect(0, 16_000);
    leave_unheard(&mut rig);
    after_death(&mut rig);
    assert_eq!(rig.verdicts(), ["2 spans"]);

    let mut rig = followed();
    request(&mut rig);
    rig.collect(0, 16_000);
    after_death(&mut rig);
    rig.say_goodbye(2, Vec::new(), Default::default());
    rig.run(1000);
    rig.lose_pool(2);
    rig.run(5000);
    assert_eq!(rig.verdicts(), ["2 spans"]);
}
