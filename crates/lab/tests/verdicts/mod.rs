//! Verdicts that need a manual trigger or a reused trace ID, which no scenario plays.
//!
//! They share a program with the scenarios so as to run beside them: one of them only waits, for a minute.

use backtrail_model::{Class, TraceId};
use backtrail_sdk::{Inbound, Reason, Recorder};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::common::{Cluster, Running, product, until};

fn recorder(cluster: &Cluster) -> Recorder {
    let data_dir = cluster.node("host-0")["data_dir"].as_str().unwrap();
    let recorder = Recorder::builder("rates").data_dir(data_dir).automatic_triggers(false).build().unwrap();
    until("the agent", || recorder.is_attached().then_some(()));
    recorder
}

fn latest(cluster: &Cluster, trace: TraceId) -> Value {
    cluster.ask(&format!("traces/{trace}?revision=latest&limit=0"), None)
}

fn trigger(cluster: &Cluster, trace: TraceId) {
    until("a trigger", || {
        cluster.ask("triggers", Some(json!({"trace_id": trace.to_string()})))["trace_id"].as_str().map(drop)
    });
}

#[test]
fn requests_that_share_a_trace_id_are_stored_or_declared() {
    let cluster = Cluster::start_with(&["--hosts", "1", "--coordinator-flags=--export-delay 0s"]);
    let (recorder, trace) = (recorder(&cluster), TraceId::from(7));
    let refused = || cluster.ask("ledger", None)["error"]["refused"].as_u64().unwrap_or_default();
    // Each waits for the one before, so that each needs a revision of its own.
    for requests in 1..=276 {
        recorder.visit("quote", Inbound::root(trace)).fail("timeout");
        recorder.trigger(trace, Class::Error, Reason { operation: "quote", error: "timeout" });
        until(&format!("request {requests} to be stored, declared missing or refused"), || {
            let head = latest(&cluster, trace);
            (head["span_count"] == requests || head["verdict"] == "partial" || refused() > 0).then_some(())
        });
    }
}

#[test]
fn a_wrong_id_beside_a_silent_host_is_not_said_to_lack_nothing() {
    let (cluster, trace) = (Cluster::start(2), TraceId::from(7));
    let agent = Pid::from_raw(cluster.node("host-1")["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(agent, Signal::KILL).unwrap();
    trigger(&cluster, trace);
    let is_settled = |head: &Value| head["state"] == "refused" || head["revision"].is_u64();
    let head = until("an outcome", || Some(latest(&cluster, trace)).filter(is_settled));
    assert!(head["state"] == "refused" || head["verdict"] == "partial", "{head}");
}

#[test]
fn manual_triggers_find_their_spans_after_a_coordinator_is_added() {
    let cluster = Cluster::start(2);
    let recorder = recorder(&cluster);
    let command: Vec<String> = serde_json::from_value(cluster.node("coordinator-0")["command"].clone()).unwrap();
    let flag = |name: &'static str| [name, command.iter().skip_while(|word| *word != name).nth(1).unwrap().as_str()];
    let free = || backtrail_lab::free_address().unwrap();
    let mut added = std::process::Command::new(product());
    added.args(["coordinator", "--name", "added", "--listen", &free(), "--http", &free()]);
    let _added =
        Running(added.args(["--stores", "--cluster-key", "--warm-memory"].map(flag).concat()).spawn().unwrap());
    until("the new coordinator", || cluster.ask("cluster", None).to_string().contains("\"added\"").then_some(()));

    let traces = (1..=60u128).map(TraceId::from);
    traces.clone().for_each(|trace| recorder.visit("quote", Inbound::root(trace)).end());
    traces.clone().for_each(|trace| trigger(&cluster, trace));
    for trace in traces {
        let read = || Some(cluster.ask(&format!("traces/{trace}"), None)).filter(|head| head["revision"] == 1);
        let head = until("the trace", read);
        assert_eq!((&head["span_count"], &head["complete"]), (&json!(1), &json!(true)), "{head}");
    }
}
