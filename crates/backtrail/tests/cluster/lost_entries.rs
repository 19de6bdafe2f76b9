//! The requests in flight at an entry are stored when its whole host is lost.

use std::time::{Duration, Instant};

use backtrail_sdk::{Inbound, Peer, Recorder, Span, TraceId};
use rustix::process::Signal;
use serde_json::json;

use crate::support::*;

fn application(up: &Up, host: &str) -> Recorder {
    let recorder = Recorder::builder(host).data_dir(text(&up.named(host)["data_dir"])).build().unwrap();
    eventually(|| holds(recorder.is_attached(), "no agent"));
    recorder
}

/// A request that has had its one call answered, and is still open at its entry.
fn request(entry: &Recorder, callee: &Recorder, trace: u128) -> Span {
    let span = entry.visit("quote", Inbound::root(trace.into()));
    let call = span.call(Peer::default());
    drop(callee.visit("rate", Inbound::new(&call.traceparent(), call.tracestate().as_str())));
    span
}

#[test]
fn requests_in_flight_on_a_dead_or_rebooted_host_are_stored_and_a_stopped_agents_are_not() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "4", "--coordinators", "2", "--stores", "1"]);
    let [dead, rebooted, stopped, callee] = ["host-0", "host-1", "host-2", "host-3"].map(|host| application(&up, host));
    drop(request(&dead, &callee, 1));
    let long = [request(&dead, &callee, 2), request(&rebooted, &callee, 3), request(&stopped, &callee, 4)];
    end(up.named("host-2"), Signal::TERM);
    // The requests age, so that the first has ended well before the loss.
    std::thread::sleep(Duration::from_secs(3));
    let short = request(&dead, &callee, 5);
    ["host-0", "host-1"].into_iter().for_each(|host| end(up.named(host), Signal::KILL));
    let lost_at = Instant::now();
    // The applications end with their machines, and record nothing more.
    std::mem::forget((long, short));
    let mut node = up.named("host-1").clone();
    let words = node["command"].as_array_mut().unwrap();
    let place = words.iter().position(|word| word == &up.named("host-1")["data_dir"]).unwrap();
    words[place] = json!(dir.path().join("after the reboot"));
    let _rebooted = Process::restart(&node);

    for (trace, host, reason) in [(2, "host-0", "unreachable"), (3, "host-1", "crashed"), (5, "host-0", "unreachable")]
    {
        let found = json(&eventually(|| get(&up.api(&format!("traces/{}", TraceId::from(trace))), 200)));
        println!("trace {trace} was stored {:?} after the loss", lost_at.elapsed());
        let has_gap =
            found["gaps"].as_array().unwrap().iter().any(|gap| gap["host"] == host && gap["reason"] == reason);
        assert!(has_gap && found["triggers"][0]["rule"] == "entry_lost", "{found}");
        assert!(found["class"] == "undecided" && found["triggers"][0]["silent_host"] == host, "{found}");
    }
    let ledger = up.ledger_when(|ledger| ledger["error"]["stored"].as_u64() >= Some(3));
    assert_eq!(ledger["error"]["fired"], json!(3));
}

#[test]
fn a_paused_agents_healthy_request_is_undecided_and_then_cleared() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "2", "--coordinators", "1", "--stores", "1"]);
    let [entry, callee] = ["host-0", "host-1"].map(|host| application(&up, host));
    await_raised_pool(up.named("host-1"));
    let (open, pid) = (request(&entry, &callee, 1), up.named("host-0")["pid"].as_i64().unwrap() as i32);
    let signal = |signal| rustix::process::kill_process(rustix::process::Pid::from_raw(pid).unwrap(), signal).unwrap();
    let read = || get(&up.api(&format!("traces/{}?revision=latest", TraceId::from(1))), 200).map(|body| json(&body));
    signal(Signal::STOP);
    let first = eventually(read);
    drop(open);
    signal(Signal::CONT);
    assert_eq!(first["class"], "undecided", "{first}");
    eventually(|| read().and_then(|last| holds(last["class"] == "cleared", last.to_string())));
    let found = |class: &str| get(&up.api(&format!("traces?class={class}")), 200).map(|body| json(&body));
    let count = |found: serde_json::Value| found["traces"].as_array().unwrap().len();
    eventually(|| found("cleared").and_then(|found| holds(count(found) == 1, "it is not listed")));
    assert_eq!(["error", "undecided"].map(|class| count(found(class).unwrap())), [0, 0]);
}

/// The dead host's request shows when the new coordinator has reported the pools that it misses.
#[test]
fn an_agent_that_stops_as_every_coordinator_restarts_is_not_reported() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "3", "--coordinators", "1", "--stores", "1"]);
    let [dead, stopped, callee] = ["host-0", "host-1", "host-2"].map(|host| application(&up, host));
    await_raised_pool(up.named("host-1"));
    // A callee whose agent is as new as the coordinator would fire for neither.
    std::thread::sleep(Duration::from_secs(3));
    drop(request(&stopped, &callee, 1));
    std::mem::forget(request(&dead, &callee, 2));
    ["coordinator-0", "host-0"].into_iter().for_each(|node| end(up.named(node), Signal::KILL));
    let _coordinator = std::thread::scope(|scope| {
        scope.spawn(|| end(up.named("host-1"), Signal::TERM));
        std::thread::sleep(Duration::from_secs(1));
        Process::restart(up.named("coordinator-0"))
    });
    let ledger = up.ledger_when(|ledger| ledger["error"]["fired"].as_u64() > Some(0));
    assert_eq!(ledger["error"]["fired"], json!(1));
    eventually(|| get(&up.api(&format!("traces/{}", TraceId::from(2))), 200));
}

#[test]
fn a_second_signal_ends_a_stopping_agents_wait_for_the_store() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "1", "--coordinators", "1", "--stores", "1"]);
    let (agent, service) = (up.named("host-0"), application(&up, "host-0"));
    let asks = |path: &str, status| get(&format!("{}/{path}", text(&agent["http"])), status);
    await_raised_pool(agent);
    drop(request(&service, &service, 1));
    end(up.named("coordinator-0"), Signal::KILL);
    let (pid, stopped_at) = (rustix::process::Pid::from_raw(agent["pid"].as_i64().unwrap() as i32), Instant::now());
    rustix::process::kill_process(pid.unwrap(), Signal::TERM).unwrap();
    eventually(|| asks("ready", 503));
    std::thread::sleep(Duration::from_secs(1));
    end(agent, Signal::TERM);
    assert!(stopped_at.elapsed() < Duration::from_secs(50));
}

fn await_raised_pool(agent: &serde_json::Value) {
    let metrics = format!("{}/metrics", text(&agent["http"]));
    let raised = format!("pool_version {}", backtrail_model::version::Version::NEWEST.0);
    eventually(|| get(&metrics, 200).and_then(|shown| holds(shown.contains(&raised), &raised)));
}
