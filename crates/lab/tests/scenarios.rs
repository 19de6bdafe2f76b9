//! A short version of every scenario, on real processes. They are untimed, so they judge answers and not speed. Those of
//! pressure are about speed alone, and have no short version.

mod common;
mod verdicts;

use std::process::Stdio;
use std::sync::Mutex;

use backtrail_lab::scenario::{self, Scenario};
use common::starvation::output_and_longest_wait;
use common::{Running, lab};

/// A run takes up to a core. Too many starve each other's agents, which then truly are unreachable.
fn at_once() -> usize {
    let cores = std::thread::available_parallelism().unwrap().get();
    (cores * 3 / 4).clamp(2, 8).max(cores * 3 / 8).min(12)
}

/// The flags that make a scenario small, but still let its fault strike.
fn short(scenario: &str) -> &'static str {
    match scenario {
        "steady" | "soak" | "storm-unthinned" => "--hosts 8 --rps 300 --seconds 4 --flagged 0.05",
        "burst" | "storm-twice" => "--hosts 6 --rps 300 --seconds 5 --flagged 0.1",
        // Each kind of slowness is played at least once.
        "coordinator-slow-at-peak" | "store-recovers" => "--hosts 6 --rps 40 --seconds 5 --slowness cpu",
        "coordinator-flapping" | "host-slow" => "--hosts 6 --rps 40 --seconds 5 --slowness loss",
        "store-slow-at-peak" | "store-flapping" => "--hosts 6 --rps 40 --seconds 5 --slowness disk",
        "redelivery-after-eviction" => "--hosts 6 --seconds 4",
        "ring-full" | "retry-on-new-host" | "coordinator-added" => "--hosts 6 --rps 40 --seconds 8",
        "fleet-churn" | "fleet-zone-lost" => "--hosts 9 --rps 30 --seconds 8",
        "fleet-overload" => "--hosts 6 --rps 20 --seconds 5",
        "links" => "--hosts 30 --rps 40 --seconds 5",
        "walk" => "--hosts 12 --rps 200 --seconds 2",
        "overload-all" => "--hosts 6 --rps 10 --seconds 4",
        "giant" => "--hosts 6 --rps 20 --seconds 5",
        "quiet" => "--hosts 6 --rps 300 --seconds 40",
        "eviction" => "--hosts 4 --rps 300 --seconds 8 --pool-size 2MiB",
        "outliving-horizon" => "--hosts 4 --rps 100 --seconds 4",
        // A silent host is named only if it stays away for longer than a seal waits.
        "host-paused" | "host-cut-off" => "--hosts 6 --rps 10 --seconds 18",
        "store-full" | "store-flipped-bit" | "store-retention" => "--hosts 6 --rps 100 --seconds 6",
        "queues" | "outliving-callees" => "--hosts 6 --rps 100 --seconds 6",
        _ => "--hosts 6 --rps 40 --seconds 5",
    }
}

/// These are played with the wait for a first export as well as without. Some need a longer load for their faults to
/// strike after the first traces' wait.
const BOTH_WAYS: [(&str, Option<&str>); 22] = [
    ("host-killed", None),
    ("host-killed-direct", None),
    ("host-chain", None),
    ("host-paused", None),
    ("host-back-empty", None),
    ("application-killed", None),
    ("ring-corrupted", None),
    ("agent-restart", None),
    ("coordinator-killed", Some(LONGER)),
    ("coordinator-cut-off", None),
    ("coordinator-paused", Some(LONGER)),
    ("coordinator-rolling", Some(LONGER)),
    ("coordinator-added", None),
    ("store-killed", Some(LONGER)),
    ("stores-killed", Some(LONGER)),
    ("fleet-losses", None),
    ("fleet-churn", None),
    ("fleet-death-and-deploy", Some(LONGER)),
    ("queues", None),
    ("outliving-callees", None),
    ("late-redelivery", None),
    ("message-hosts-lost", None),
];
const LONGER: &str = "--hosts 6 --rps 20 --seconds 13";

/// Most short loads are over before any trace's wait is. So faults strike seals, and late work follows them, only
/// without the wait.
fn plays(scenario: &Scenario) -> Vec<(&'static str, String)> {
    let name = scenario.name;
    let is_late = |expect: &_| matches!(expect, scenario::Expect::LaterRevisions);
    let waits = scenario.export_wait && !scenario.has_faults() && !scenario.expects.iter().any(is_late);
    let again = BOTH_WAYS.iter().find(|(own, _)| *own == name).map(|(_, size)| (size.unwrap_or(short(name)), true));
    let sizes = again.into_iter().chain([(short(name), waits)]);
    sizes.map(|(size, waits)| (name, format!("{size} --export-wait {waits}"))).collect()
}

fn run_short((name, flags): (&str, String)) -> Result<(), String> {
    let dir = tempfile::tempdir().unwrap();
    // An agent reserves its whole pool, and a short run fills little of the usual one.
    let is_large = scenario::all().any(|own| own.name == name && ["256MiB", "448MiB"].contains(&own.pool_size));
    let pool = if is_large { "--pool-size 64MiB" } else { "" };
    let arguments = format!("run {name} {flags} {pool} --untimed --seed 1");
    let report = dir.path().join("report.json");
    let (output, waited) =
        output_and_longest_wait(lab(&arguments).arg("--dir").arg(dir.path()).arg("--report").arg(&report));
    let said = format!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    if !output.status.success() {
        // An agent that waits a second for a CPU is truly unreachable, so this tells a busy machine from a bug.
        return Err(format!("backtrail-lab {arguments}\n{said}A thread waited for a CPU for {waited:?} at most.\n"));
    }
    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    let is_judged = ["quiet", "store-retention"].contains(&name) || report["checked"]["spans"].as_u64() > Some(0);
    if !is_judged || report["load"]["requests"] != report["load"]["requests_planned"] {
        return Err(format!("backtrail-lab {arguments}\n{said}Not all was played, or no span was judged.\n"));
    }
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1, "{name} left its folder behind");
    Ok(())
}

#[test]
fn every_scenario_keeps_the_promises() {
    assert!(BOTH_WAYS.iter().all(|(name, _)| scenario::all().any(|own| own.name == *name && own.export_wait)));
    let waiting = Mutex::new(scenario::all().filter(|scenario| !scenario.is_capped()).flat_map(plays));
    let next = || waiting.lock().unwrap().next();
    let failures: Vec<String> = std::thread::scope(|scope| {
        let work = || std::iter::from_fn(next).filter_map(|play| run_short(play).err()).collect::<Vec<_>>();
        let workers: Vec<_> = (0..at_once()).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_fleet_of_stock_sdks_stores_its_failures_and_not_the_errors_that_requests_survive() {
    let play = |name: &str| {
        let dir = tempfile::tempdir().unwrap();
        let size = "--hosts 12 --rps 40 --seconds 14 --coordinators 2 --stores 1 --pool-size 16MiB";
        let output =
            lab(&format!("run {name} {size} --untimed --seed 1")).arg("--dir").arg(dir.path()).output().unwrap();
        let said = [output.stdout, output.stderr].concat();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
    };
    std::thread::scope(|scope| backtrail_lab::stock::SCENARIOS.map(|name| _ = scope.spawn(move || play(name))));
}

#[test]
fn an_interrupted_run_leaves_no_process_and_no_file() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = lab("run host-killed --hosts 4 --rps 10 --seconds 600");
    let mut running = Running(command.arg("--dir").arg(dir.path()).stderr(Stdio::null()).spawn().unwrap());
    let manifest: serde_json::Value = loop {
        assert!(running.0.try_wait().unwrap().is_none());
        let site = std::fs::read_dir(dir.path()).unwrap().flatten().next().map(|entry| entry.path());
        match site.filter(|site| site.join("victims.json").exists()) {
            Some(site) => break serde_json::from_slice(&std::fs::read(site.join("cluster.json")).unwrap()).unwrap(),
            None => std::thread::sleep(std::time::Duration::from_millis(50)),
        }
    };
    drop(running);
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
    for node in manifest["nodes"].as_array().unwrap() {
        let left = [format!("/proc/{}", node["pid"]), node["data_dir"].as_str().unwrap_or_default().to_owned()];
        assert!(!left.iter().any(|path| std::path::Path::new(path).exists()), "{node}");
    }
}
