//! The ledger agrees with the store when origins cannot know what became of their triggers.

use std::ops::Range;

use backtrail_sdk::{Class, Inbound, Peer, Reason, Recorder, Span, TraceId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::*;

/// Flags requests on host-0 whose callee on host-1 runs on until the result is dropped, so that their traces wait.
fn flag(caller: &Recorder, callee: &Recorder, traces: Range<u128>) -> Vec<Span> {
    let request = |trace| {
        let entry = caller.visit("quote", Inbound::root(TraceId::from(trace)));
        let call = entry.call(Peer::default());
        let running = callee.visit("rate", Inbound::new(call.traceparent().as_str(), call.tracestate().as_str()));
        assert!(entry.trigger(Class::Error, Reason::default()));
        running
    };
    traces.map(request).collect()
}

#[test]
fn traces_that_are_stored_after_their_origin_reboots_count_as_stored() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "2", "--coordinators", "1", "--stores", "1"]);
    let (caller, callee) = (up.recorder("host-0"), up.recorder("host-1"));
    let running = flag(&caller, &callee, 1..11);
    up.ledger_when(|ledger| ledger["error"]["fired"] == 10);

    let origin = up.named("host-0");
    end(origin, Signal::KILL);
    drop(caller);
    std::fs::remove_dir_all(text(&origin["data_dir"])).unwrap();
    let _rebooted = Process::restart(origin);
    let unknown = &up.ledger_when(|ledger| ledger["unknown"][0]["host"] == "host-0")["unknown"][0]["stretches"][0];
    assert!(text(&unknown["from"])[..19] <= text(&unknown["to"])[..19], "{unknown}");
    drop(running);

    (1..11).for_each(|trace| _ = eventually(|| get(&up.api(&format!("traces/{trace:032x}")), 200)));
    let expected = json!({"fired": 10, "merged": 0, "stored": 10, "refused": 0, "pending": 0, "dismissed": 0});
    up.ledger_when(|ledger| ledger["error"] == expected);
    let status = up.ask(&["status"]).unwrap();
    assert!(status.contains(&text(&unknown["to"])[11..19]) && status.contains("UNKNOWN"), "{status}");
}

#[test]
fn a_restored_trigger_that_was_never_reported_is_counted() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let flags = ["--hosts", "1", "--coordinators", "1", "--stores", "1", "--coordinator-flags=--export-delay 0s"];
    let up = Up::start(dir.path(), &flags);
    let (host, coordinator, application) = (up.named("host-0"), up.named("coordinator-0"), up.recorder("host-0"));
    let fail =
        |trace| assert!(application.visit("quote", Inbound::root(trace)).trigger(Class::Error, Reason::default()));
    fail(TraceId::from(1));
    up.ledger_when(|ledger| ledger["error"]["stored"] == 1);
    end(coordinator, Signal::KILL);
    [2, 2, 3].map(TraceId::from).into_iter().for_each(fail);
    eventually(|| get(&format!("{}/api/v1/pins/{:032x}", text(&host["http"]), 3), 200));
    end(host, Signal::KILL);
    // A pool that these files do not vouch for is taken for an older copy.
    for file in ["progress", "progress-twin"] {
        std::fs::remove_file(std::path::Path::new(text(&host["data_dir"])).join(file)).unwrap();
    }
    let _restarted = [coordinator, host].map(Process::restart);
    let expected = json!({"fired": 4, "merged": 1, "stored": 3, "refused": 0, "pending": 0, "dismissed": 0});
    up.ledger_when(|ledger| ledger["error"] == expected);
}

#[test]
fn triggers_refused_by_full_and_paused_coordinators_are_not_refused_once_their_traces_are_stored() {
    const TRACES: u128 = 100;
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "2", "--stores", "1", "--coordinator-flags=--max-traces 32"]);
    let (caller, callee) = (up.recorder("host-0"), up.recorder("host-1"));
    let paused = Pid::from_raw(up.named("coordinator-0")["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(paused, Signal::STOP).unwrap();
    let running = flag(&caller, &callee, 1..TRACES + 1);
    up.ledger_when(|ledger| ledger["error"]["refused"] != 0);
    kill_process(paused, Signal::CONT).unwrap();
    drop(running);

    // The woken coordinator stores some of the traces that the other refused, and manual triggers store the rest.
    eventually(|| {
        let absent =
            (1..=TRACES).filter_map(|trace| Some((trace, get(&up.api(&format!("traces/{trace:032x}")), 200).err()?)));
        let absent: Vec<_> = absent.collect();
        for (trace, _) in absent.iter().filter(|(_, answer)| answer.contains("refused")) {
            let body = json!({"trace_id": format!("{trace:032x}")}).to_string();
            assert_eq!(http().post(up.api("triggers")).body(body).send().unwrap().status(), 202);
        }
        holds(absent.is_empty(), format!("{absent:?}"))
    });
    let sum = |ledger: &Value, outcome| {
        ["error", "manual"].map(|class| ledger[class][outcome].as_u64().unwrap()).iter().sum::<u64>()
    };
    let ledger = up.ledger_when(|ledger| sum(ledger, "refused") + sum(ledger, "pending") == 0);
    assert_eq!((&ledger["error"]["fired"], sum(&ledger, "stored")), (&json!(TRACES), TRACES as u64), "{ledger}");
}

#[test]
fn a_host_comes_back_with_its_failures_once_a_second_agent_under_its_name_has_gone() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "2", "--coordinators", "1", "--stores", "1"]);
    let (first, application) = (up.named("host-0"), up.recorder("host-0"));
    end(up.named("host-1"), Signal::KILL);
    let mut twin = up.named("host-1").clone();
    let words = twin["command"].as_array_mut().unwrap();
    words.iter_mut().filter(|word| *word == "host-1").for_each(|word| *word = "host-0".into());
    // The first agent is paused, so that the second is sure to take the name.
    let pid = Pid::from_raw(first["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let mut twin = Process::restart(&twin);
    up.ledger_when(|ledger| ledger["unknown"][0]["host"] == "host-0");
    kill_process(pid, Signal::CONT).unwrap();
    eventually(|| get(&format!("{}/ready", text(&first["http"])), 503));
    assert!(application.visit("quote", Inbound::root(TraceId::from(1))).trigger(Class::Error, Reason::default()));

    twin.stop(Signal::KILL);
    eventually(|| get(&format!("{}/ready", text(&first["http"])), 200));
    let trace = json(&eventually(|| get(&up.api(&format!("traces/{:032x}", 1)), 200)));
    assert_eq!(trace["span_count"], 1);
    let expected = json!({"fired": 1, "merged": 0, "stored": 1, "refused": 0, "pending": 0, "dismissed": 0});
    up.ledger_when(|ledger| ledger["error"] == expected);
}
