//! Whether an `unverified` trace's doubt is near or remote, by the routes that earlier traces have shown.

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, LOOSE_VISIT, Record};
use backtrail_model::{Seal, TraceId};
use backtrail_pack::Outline;

use crate::rig::{Rig, Via};

/// The latest revision's doubt, and each callee that it may lack with that one's hosts in doubt.
fn doubt(rig: &Rig) -> String {
    let (_, Seal { headline, triggers, gaps, .. }) = rig.revisions.last().expect("a revision");
    let outline = Outline::of(headline, triggers, gaps);
    let suspects = headline.open_calls.iter().flat_map(|call| call.suspects(gaps).map(move |gap| (call, gap)));
    let suspects = suspects.map(|(call, gap)| format!(", {} on {}", call.callee, gap.host.as_deref().unwrap_or("?")));
    outline.doubt().map_or(outline.verdict.name(), |doubt| doubt.name()).to_owned() + &suspects.collect::<String>()
}

/// Collects a new request that enters at host 0, and whose further records `play` makes.
fn request(rig: &mut Rig, play: impl FnOnce(&mut Rig, u64)) -> String {
    rig.begin_trace(TraceId::from(u128::from(rig.now_ms)));
    let entry = rig.begin(0, 0, "");
    play(rig, entry);
    rig.end(&[entry], 0);
    rig.collect(0, 3500);
    doubt(rig)
}

/// A call to this address, whose reply has no trail, and which these hosts receive.
fn dial(rig: &mut Rig, address: &str, receivers: &[usize]) -> String {
    request(rig, |rig, entry| {
        rig.dial(entry, address);
        receivers.iter().for_each(|&host| _ = rig.visit(host, entry, ""));
    })
}

#[test]
fn a_call_with_no_receiver_is_near_only_to_the_services_that_its_route_has_led_to() {
    let mut rig = Rig::new(8);
    assert_eq!([dial(&mut rig, "balancer", &[1]), dial(&mut rig, "bank.example", &[])], ["complete"; 2]);
    [5, 6].into_iter().for_each(|host| rig.kill(host));
    assert_eq!(dial(&mut rig, "balancer", &[5]), "near, service-1 on host-5");
    assert_eq!([dial(&mut rig, "balancer", &[1]), dial(&mut rig, "bank.example", &[])], ["remote"; 2]);
    assert_eq!(dial(&mut rig, "new", &[6]), "near, new on host-5, new on host-6");
}

#[test]
fn a_proxy_that_picks_among_services_may_have_picked_any() {
    let mut rig = Rig::new(4);
    assert_eq!([1, 2].map(|host| dial(&mut rig, "mesh", &[host])), ["complete"; 2]);
    rig.kill(3);
    assert_eq!(dial(&mut rig, "mesh", &[3]), "near, mesh on host-3");
}

#[test]
fn a_route_that_has_had_a_second_receiver_is_near_to_that_ones_service() {
    let mut rig = Rig::new(8);
    assert_eq!(dial(&mut rig, "mirrored", &[1, 2]), "complete");
    [5, 6].into_iter().for_each(|host| rig.kill(host));
    assert_eq!(dial(&mut rig, "mirrored", &[1, 6]), "near, service-2 on host-6");
    assert_eq!([dial(&mut rig, "mirrored", &[1, 2]), dial(&mut rig, "plain", &[1])], ["remote"; 2]);
}

#[test]
fn a_direct_call_that_has_been_copied_is_near_too() {
    let mut rig = Rig::new(8);
    let call = |rig: &mut Rig, copy| {
        request(rig, |rig, entry| {
            let trail = rig.send_call(entry, 1, Via::Direct);
            [1, copy].into_iter().for_each(|host| _ = rig.visit(host, entry, &trail));
        })
    };
    assert_eq!(call(&mut rig, 2), "complete");
    rig.kill(6);
    assert_eq!(call(&mut rig, 6), "near, service-2 on host-6");
    rig.replace_coordinator();
    rig.run(10_000);
    assert_eq!(call(&mut rig, 6), "near, service-2 on host-6", "after a restart");
}

#[test]
fn two_receivers_of_one_call_do_not_stand_for_its_sibling() {
    let mut rig = Rig::new(8);
    let both = |rig: &mut Rig, hosts: [usize; 2]| {
        request(rig, |rig, entry| {
            ["one", "other"].into_iter().for_each(|address| rig.dial(entry, address));
            hosts.into_iter().for_each(|host| _ = rig.visit(host, entry, ""));
        })
    };
    assert_eq!(both(&mut rig, [1, 2]), "complete");
    rig.kill(6);
    assert_eq!([both(&mut rig, [1, 2]), both(&mut rig, [1, 5])], ["remote", "near, service-2 on host-6"]);
}

#[test]
fn a_ruling_makes_a_complete_trace_remote_or_near_by_its_host() {
    let mut rig = Rig::new(8);
    assert_eq!([dial(&mut rig, "mirrored", &[1, 2]), dial(&mut rig, "mirrored", &[1])], ["complete"; 2]);
    for (host, expected) in [(7, "remote"), (6, "near, service-2 on host-6")] {
        rig.lose_pool(host);
        rig.run(3000);
        assert_eq!(doubt(&rig), expected);
    }
}

#[test]
fn a_stock_sdks_client_span_is_a_call_in_later_revisions_too() {
    let mut rig = Rig::new(8);
    let through_stock = |rig: &mut Rig, callee| {
        request(rig, |rig, entry| {
            rig.dial(entry, "stock");
            for (id, parent, kind) in [(1000_u64, entry, 2), (1001, 1000, 3)] {
                let (mut span, mut record) = (Vec::new(), Vec::new());
                write_field(&mut span, 2, Value::Bytes(&id.to_be_bytes()));
                write_field(&mut span, 4, Value::Bytes(&parent.to_be_bytes()));
                write_field(&mut span, 5, Value::Bytes(b"charge"));
                write_field(&mut span, 6, Value::Varint(kind));
                let header = Header { trace: rig.trace, visit: LOOSE_VISIT, source: 0, flags: 0 };
                Record { header, body: Body::Span(&span) }.append_to(&mut record);
                rig.append(1, &record);
            }
            rig.visit(callee, 1001, "");
        })
    };
    assert_eq!([2; 3].map(|callee| through_stock(&mut rig, callee)), ["remote"; 3]);
    [6, 7].into_iter().for_each(|host| rig.kill(host));
    assert_eq!(through_stock(&mut rig, 6), "near, service-2 on host-6");
    rig.visit(3, 1000, "");
    assert!(rig.revise(3, 3500).starts_with("4 spans"));
    assert_eq!(doubt(&rig), "near, service-2 on host-6");
}

#[test]
fn a_span_with_the_id_of_a_stock_call_is_its_receiver() {
    for (spans, is_open) in [(&[(1, 3)][..], true), (&[(1, 3), (2, 2)], false), (&[(1, 3), (1, 2)], false)] {
        let mut rig = Rig::new(3);
        rig.describe(1, |info| info.uncounted = true);
        request(&mut rig, |rig, entry| {
            for &(host, kind) in spans {
                let (mut span, mut record) = (Vec::new(), Vec::new());
                write_field(&mut span, 2, Value::Bytes(&1000_u64.to_be_bytes()));
                write_field(&mut span, 4, Value::Bytes(&entry.to_be_bytes()));
                write_field(&mut span, 5, Value::Bytes(b"charge"));
                write_field(&mut span, 6, Value::Varint(kind));
                let header = Header { trace: rig.trace, visit: LOOSE_VISIT, source: 0, flags: 0 };
                Record { header, body: Body::Span(&span) }.append_to(&mut record);
                rig.append(host, &record);
            }
        });
        let open_calls = &rig.revisions.last().expect("a revision").1.headline.open_calls;
        assert_eq!(open_calls.iter().any(|call| call.span == 1000), is_open, "{spans:?}");
    }
}

/// The doubts of five calls with no receiver, which are the first that a new coordinator sees.
fn after_a_restart(fault: impl FnOnce(&mut Rig)) -> [String; 5] {
    let mut rig = Rig::new(6);
    fault(&mut rig);
    rig.replace_coordinator();
    rig.run(10_000);
    [(); 5].map(|()| dial(&mut rig, "balancer", &[]))
}

#[test]
fn a_new_coordinator_never_learns_from_a_dead_hosts_silence_that_a_route_leaves_the_fleet() {
    // Host 3 alone runs its service. Host 5 runs that of host 1, but a balancer may send all to one instance.
    for (dead, is_stock) in [(3, false), (5, false), (5, true)] {
        let doubts = after_a_restart(|rig| {
            rig.describe(dead, |info| info.uncounted = is_stock);
            dial(rig, "balancer", &[dead]);
            rig.kill(dead);
            rig.lessons.clear();
        });
        assert_eq!(doubts, [&*format!("near, balancer on host-{dead}"); 5]);
    }
}

#[test]
fn a_route_that_was_learned_beside_a_silent_host_is_cleared_of_it_once_that_has_answered() {
    let mut rig = Rig::new(6);
    rig.kill(5);
    assert_eq!([(); 4].map(|()| dial(&mut rig, "bank.example", &[]))[3], "near, bank.example on host-5");
    rig.start(5);
    rig.run(3000);
    assert_eq!(dial(&mut rig, "bank.example", &[]), "complete");
    rig.kill(5);
    assert_eq!(dial(&mut rig, "bank.example", &[]), "remote");
}

#[test]
fn a_call_to_an_outside_api_stays_remote_when_its_coordinator_restarts_beside_a_dead_host() {
    let doubts = after_a_restart(|rig| {
        assert_eq!(dial(rig, "balancer", &[]), "complete");
        rig.kill(5);
        assert_eq!(dial(rig, "balancer", &[]), "remote");
    });
    assert_eq!(doubts[4], "remote");
}

#[test]
fn a_call_to_a_stock_sdk_that_has_stopped_exporting_stays_near_when_its_coordinator_restarts() {
    let doubts = after_a_restart(|rig| {
        rig.describe(3, |info| info.uncounted = true);
        dial(rig, "balancer", &[3]);
        assert_eq!([(); 4].map(|()| dial(rig, "balancer", &[])), ["near, service-3 on host-3"; 4]);
    });
    assert!(doubts[4].starts_with("near"), "its route seems to leave the fleet");
}

#[test]
fn a_mirror_on_a_dead_host_stays_near_when_the_coordinator_restarts() {
    let mut rig = Rig::new(4);
    assert_eq!(dial(&mut rig, "mirrored", &[1, 2]), "complete");
    rig.kill(2);
    rig.replace_coordinator();
    rig.run(10_000);
    assert_eq!(dial(&mut rig, "mirrored", &[1]), "near, service-2 on host-2");
}

#[test]
fn a_saved_route_stays_near_to_the_dead_host_that_it_led_to() {
    for (dead, service, is_stock) in [(3, 3, false), (5, 1, false), (5, 1, true)] {
        let doubts = after_a_restart(|rig| {
            rig.describe(dead, |info| info.uncounted = is_stock);
            dial(rig, "balancer", &[dead]);
            rig.kill(dead);
        });
        assert_eq!(doubts, [&*format!("near, service-{service} on host-{dead}"); 5]);
    }
}

#[test]
fn a_rebooted_host_may_have_run_any_service_if_the_coordinator_never_knew_its_lost_pool() {
    for (has_restarted, host, expected) in [(true, 5, "near, service-1 on host-5"), (false, 6, "remote")] {
        let mut rig = Rig::new(8);
        assert_eq!(dial(&mut rig, "balancer", &[1]), "complete");
        let found = request(&mut rig, |rig, entry| {
            rig.dial(entry, "balancer");
            rig.run(500);
            rig.hosts[host].info.services = vec!["logs".into()];
            rig.lose_pool(host);
            rig.run(1000);
            if has_restarted {
                rig.replace_coordinator();
            }
        });
        assert_eq!(found, expected);
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the route")]
fn known_issue_a_route_to_a_stock_sdk_that_has_exported_none_of_its_calls_is_near() {
    let mut rig = Rig::new(4);
    assert_eq!(dial(&mut rig, "balancer", &[]), "complete");
    rig.describe(2, |info| info.uncounted = true);
    assert_ne!(dial(&mut rig, "balancer", &[]), "remote", "KNOWN ISSUE: the route looks like one to an outside API");
}

#[test]
fn a_stock_span_whose_parent_is_missing_is_near_to_the_services_that_call_its_own() {
    let mut rig = Rig::new(4);
    [0, 1, 2].into_iter().for_each(|host| rig.describe(host, |info| info.uncounted = true));
    let orphan = |rig: &mut Rig, host| {
        rig.begin_trace(TraceId::from(u128::from(rig.now_ms)));
        rig.loose_span(host, 70, 1);
        rig.collect(host, 7100);
        doubt(rig)
    };
    assert_eq!(orphan(&mut rig, 1), "remote");
    request(&mut rig, |rig, entry| {
        rig.dial(entry, "balancer");
        rig.loose_span(1, entry, 1);
    });
    assert_eq!([1, 2].map(|host| orphan(&mut rig, host)), ["near, service-0 on host-0", "remote"]);
}

#[test]
fn a_host_that_has_forgotten_the_time_of_its_own_stock_span_is_no_bystander() {
    for (forgetful, expected) in [(1, "near"), (2, "remote")] {
        let mut rig = Rig::new(4);
        rig.describe(1, |info| info.uncounted = true);
        rig.run(60_000);
        rig.hosts[forgetful].forgot_ms = Some(rig.now_ms - 20_000);
        rig.loose_span(1, 0, 50_000);
        rig.collect(1, 7100);
        assert_eq!(doubt(&rig), expected);
    }
}
