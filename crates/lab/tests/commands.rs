//! `replay` against a running cluster, and a run across machines rehearsed on loopback.

mod common;

use std::time::{Instant, SystemTime};

use common::{Cluster, Running, lab, read_json, turn, until};
use serde_json::{Value, json};

#[test]
fn a_replayed_request_is_stored_with_exactly_its_spans() {
    let (_turn, cluster) = (turn(), Cluster::start(8));
    let dir = &cluster.dir;
    let (file, log) = (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sample.jsonl"), dir.path().join("triggers.jsonl"));
    assert!(
        lab("replay").arg(file).arg("--cluster").arg(dir.path()).arg("--log").arg(&log).status().unwrap().success()
    );

    let fired: Value = read_json(&log).unwrap();
    let id = "5f0c1e7a9b3d4c2e8a6f0b1d2c3e4f50";
    assert_eq!([&fired["trace_id"], &fired["host"], &fired["class"]], [id, "host-0", "error"]);
    let get = |id: &str| Some(cluster.ask(&format!("traces/{id}?revision=latest"), None));
    let trace = until("a complete trace", || get(id).filter(|trace| trace["complete"] == true));
    let each = |value: &Value, key: &str| value[key].as_array().unwrap().clone();
    let spans =
        each(&trace, "resourceSpans").into_iter().flat_map(|r| each(&r, "scopeSpans")).flat_map(|s| each(&s, "spans"));
    let mark = |span: &Value, place: usize| span["attributes"][place]["value"]["intValue"].as_str().unwrap().to_owned();
    let mut marks: Vec<_> = spans.map(|span| format!("{}.{}", mark(&span, 0), mark(&span, 1))).collect();
    marks.sort();
    assert_eq!(marks, ["0.0", "0.1", "0.2", "0.3", "1.0", "1.1", "1.2", "2.0"]);
    assert_eq!(get("2").unwrap()["state"], "unknown");
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// Starts nine machines. Returns them, and when their load begins.
fn machines(dir: &std::path::Path, flags: &str) -> (Vec<Running>, u64) {
    assert!(lab("credentials").arg(dir).status().unwrap().success());
    // Loopback addresses that no other test uses, so that the ports are free.
    let network = format!("127.{}.{}", 1 + std::process::id() / 256 % 250, std::process::id() % 256);
    let addresses: Vec<_> = (1..=9).map(|machine| format!("{network}.{machine}:15400")).collect();
    let start = now() + 12;
    let machine = |index: usize| {
        let mut command =
            lab(&format!("machine --index {index} --addresses {} --start {start} {flags}", addresses.join(",")));
        command.args(["--untimed", "--seed", "1", "--credentials"]).arg(dir).arg("--dir").arg(dir);
        Running(command.arg("--report").arg(dir.join("report.json")).spawn().unwrap())
    };
    ((0..addresses.len()).map(machine).collect(), start)
}

#[test]
fn machines_play_a_scenario_and_count_every_request_of_a_sampled_flood() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let load = "--scenario store-outage --hosts 8 --rps 500 --followed 400 --seconds 4 --check-one-in 2";
    let (machines, _) = machines(dir.path(), &format!("{load} --stores 2 --stores-per-machine 2 --end-with-checker"));
    machines.into_iter().for_each(|mut machine| assert!(machine.0.wait().unwrap().success()));

    let report = read_json(&dir.path().join("report.json")).unwrap();
    assert_eq!([&report["stores"], &report["flagged"], &report["stored"]], [4, 1600, 1600]);
    assert!(report["checked"]["share_of_flagged"].as_f64() < Some(1.0));
    assert_eq!(report["ledger"]["error"]["fired"], report["triggers_fired"]["error"]);
    assert!(report["stored_max_ms"].as_u64() > Some(2000), "the store was not frozen");
}

#[test]
fn a_run_across_machines_survives_the_loss_of_two() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let size = "--hosts 9 --rps 1000 --unflagged 0.05 --phases 1,1,6 --giant-spans 5000 --pool-size 32MiB";
    let (mut machines, start) = machines(dir.path(), size);
    until("the storm", || (now() >= start + 5).then_some(()));
    drop((machines.remove(8), machines.remove(2)));
    assert!(machines[0].0.wait().unwrap().success());

    let report = read_json(&dir.path().join("report.json")).unwrap();
    assert_eq!(
        report["violations"],
        json!({"promise_1": 0, "promise_2": 0, "promise_3": 0, "promise_4": 0, "scenario": 0})
    );
    let faults = report["faults"].to_string();
    assert!(faults.contains("machine 8 (agent) died") && faults.contains("machine 2 (store) died"), "{faults}");
    assert!(report["gaps"]["unreachable"].as_u64() > Some(0) && report["checked"]["spans"].as_u64() > Some(10_000));
    assert!(report["misses"]["causes"]["host_harmed"].as_u64() > Some(0));
}

#[test]
fn machines_replace_hosts_and_restart_the_tier_by_themselves() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let size = "--hosts 12 --rps 1000 --unflagged 0.05 --phases 1,1,6 --giant-spans 0 --pool-size 32MiB";
    let (machines, _) = machines(dir.path(), &format!("{size} --fault churn --end-with-checker"));
    machines.into_iter().for_each(|mut machine| assert!(machine.0.wait().unwrap().success()));

    let report = read_json(&dir.path().join("report.json")).unwrap();
    let faults = report["faults"].to_string();
    for node in ["store-0", "store-2", "coordinator-1"] {
        assert!(faults.contains(&format!("{node} on machine")), "{faults}");
    }
    assert!(report["gaps"]["unverified"].as_u64() > Some(0) && report["stored"].as_u64() > Some(250), "{report}");
}

#[test]
fn a_slow_disk_holds_up_each_sync() {
    let dir = tempfile::tempdir().unwrap();
    let control = dir.path().join("control");
    std::fs::write(&control, "0 300").unwrap();
    let start = Instant::now();
    assert!(lab("slow-disk").arg(&control).args(["--", "sync"]).arg(&control).status().unwrap().success());
    assert!(start.elapsed().as_millis() >= 300);
}
