//! `replay` against a running cluster, and a run across machines rehearsed on loopback.

mod common;

use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use common::{Running, lab, product, turn};
use serde_json::{Value, json};

fn until<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(start.elapsed() < Duration::from_secs(90), "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn read_json(path: &std::path::Path) -> Option<Value> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

#[test]
fn a_replayed_request_is_stored_with_exactly_its_spans() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let mut up = Command::new(product());
    let _up = Running(up.args(["up", "--hosts", "8", "--dir"]).arg(dir.path()).stdout(Stdio::null()).spawn().unwrap());
    let manifest = until("the cluster", || read_json(&dir.path().join("cluster.json")));
    let (file, log) = (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sample.jsonl"), dir.path().join("triggers.jsonl"));
    assert!(
        lab("replay").arg(file).arg("--cluster").arg(dir.path()).arg("--log").arg(&log).status().unwrap().success()
    );

    let fired: Value = read_json(&log).unwrap();
    let id = "5f0c1e7a9b3d4c2e8a6f0b1d2c3e4f50";
    assert_eq!([&fired["trace_id"], &fired["host"], &fired["class"]], [id, "host-0", "error"]);
    let store = manifest["nodes"].as_array().unwrap().iter().find(|node| node["role"] == "store").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let get = |id: &str| {
        let url = format!("{}/api/v1/traces/{id}?revision=latest", store["http"].as_str().unwrap());
        runtime.block_on(async { client.get(url).send().await.ok()?.json::<Value>().await.ok() })
    };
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

#[test]
fn a_run_across_machines_survives_the_loss_of_two() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    assert!(lab("credentials").arg(dir.path()).status().unwrap().success());
    // Loopback addresses that no other test uses, so that the ports are free.
    let network = format!("127.{}.{}", 1 + std::process::id() / 256 % 250, std::process::id() % 256);
    let addresses: Vec<_> = (1..=9).map(|machine| format!("{network}.{machine}:15400")).collect();
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (start, report) = (now() + 12, dir.path().join("report.json"));
    let machine = |index: usize| {
        let size = "--hosts 9 --rps 1000 --unflagged 0.05 --phases 1,1,6 --giant-spans 5000 --pool-size 32MiB";
        let mut command =
            lab(&format!("machine --index {index} --addresses {} --start {start} {size}", addresses.join(",")));
        command.args(["--untimed", "--seed", "1", "--credentials"]).arg(dir.path()).arg("--dir").arg(dir.path());
        Running(command.arg("--report").arg(&report).spawn().unwrap())
    };
    let mut machines: Vec<_> = (0..addresses.len()).map(machine).collect();
    until("the storm", || (now() >= start + 5).then_some(()));
    drop((machines.remove(8), machines.remove(2)));
    assert!(machines[0].0.wait().unwrap().success());

    let report = read_json(&report).unwrap();
    assert_eq!(
        report["violations"],
        json!({"promise_1": 0, "promise_2": 0, "promise_3": 0, "promise_4": 0, "scenario": 0})
    );
    let faults = report["faults"].to_string();
    assert!(faults.contains("machine 8 (agent) died") && faults.contains("machine 2 (store) died"), "{faults}");
    assert!(report["gaps"]["unreachable"].as_u64() > Some(0) && report["checked"]["spans"].as_u64() > Some(10_000));
}
