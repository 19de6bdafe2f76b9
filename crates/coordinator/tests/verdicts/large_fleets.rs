//! What a coordinator's link is spared when each fingerprint goes to over a thousand hosts.

use backtrail_coordinator::Settings;
use backtrail_model::{Class, RefusalReason};
use backtrail_wire::link::Outcome;

use crate::flow::{crowd, flood_of};
use crate::rig::{Rig, TRACE, Via};

#[test]
fn a_busy_host_of_a_large_fleet_gets_one_frame_for_each_round() {
    let frames_in_2_s = |hosts| {
        let mut rig = Rig::new(hosts);
        rig.run(400);
        let before = rig.hosts[7].frames_heard;
        for trace in 1..=40 {
            flood_of(&mut rig, Class::Error, 0, trace..=trace);
            rig.run(45);
        }
        rig.hosts[7].frames_heard - before
    };
    let (smaller, large) = (frames_in_2_s(1_500), frames_in_2_s(1_600));
    assert!(smaller >= 18 && (9..=11).contains(&large), "{smaller} and {large}");
}

#[test]
fn frames_are_fewer_while_a_coordinator_has_a_storms_traces_and_nobody_reads_drafts() {
    let (mut rig, mut firsts) = (Rig::on_defaults(60), (1..).step_by(30));
    let mut frames_in_1_s = |rig: &mut Rig| {
        let before = rig.hosts[7].frames_heard;
        for first in firsts.by_ref().take(100) {
            flood_of(rig, Class::Error, 0, first..=first + 29);
            rig.run(5);
        }
        assert!(!rig.core.is_hurried());
        rig.hosts[7].frames_heard - before
    };
    let frames = [(); 5].map(|()| frames_in_1_s(&mut rig));
    rig.core.send_drafts(Some(&[TRACE]), &futures::channel::mpsc::unbounded().0);
    let with_a_reader = frames_in_1_s(&mut rig);
    assert!(frames[1].min(with_a_reader) >= 35 && frames[4] <= 20, "{frames:?} and {with_a_reader}");
}

/// The request fires and has to wait, while every host answers `delay_ms` late. Returns whether it is held, and not refused.
fn is_held(hosts: usize, class: Class, delay_ms: u64) -> bool {
    let mut rig = Rig::new(hosts);
    rig.pair(Via::Direct);
    rig.replace_coordinator_with(Settings { memory: 1 << 20, ..Settings::default() });
    crowd(&mut rig, Class::Error);
    rig.run(1_000);
    rig.hosts.iter_mut().for_each(|host| host.delay_ms = delay_ms);
    for step in 0..20 {
        flood_of(&mut rig, Class::Error, 0, 400 + step..=400 + step);
        rig.run(95);
    }
    rig.fire(0, class);
    rig.run(2_000);
    let is_queued = rig.core.progress(TRACE).is_some_and(|progress| progress.state == "queued");
    let is_refused = rig.hosts[0].released == [Outcome::Refused { class, reason: RefusalReason::Overload }];
    assert_ne!(is_queued, is_refused);
    is_queued
}

#[test]
fn a_jammed_link_to_a_large_fleet_carries_the_holds_of_errors_alone() {
    assert!(!is_held(1_000, Class::Slow, 600));
    assert!(is_held(1_000, Class::Error, 600));
    assert!(is_held(1_000, Class::Slow, 150));
    assert!(is_held(100, Class::Slow, 600));
}
