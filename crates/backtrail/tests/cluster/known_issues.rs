//! Open bugs in who belongs to the fleet. Each test must fail at its last assertion, and README.md lists it.

use backtrail_sdk::{Class, Inbound, Reason, TraceId};
use rustix::process::Signal;

use crate::support::*;

#[test]
#[should_panic(expected = "KNOWN ISSUE: the old name stays in the fleet")]
fn known_issue_a_renamed_host_leaves_its_old_name_behind() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "2", "--coordinators", "1", "--stores", "1"]);
    let mut renamed = up.named("host-1").clone();
    end(&renamed, Signal::KILL);
    let mut words = renamed["command"].as_array_mut().unwrap().iter_mut().skip_while(|word| *word != "--name");
    *words.nth(1).unwrap() = "host-1.example.com".into();
    let _agent = Process::restart(&renamed);
    eventually(|| holds(get(&up.api("fleet"), 200)?.contains("host-1.example.com"), "it has not joined"));

    let recorder = up.recorder("host-0");
    let entry = recorder.visit("quote", Inbound::root(TraceId::from(1)));
    assert!(entry.trigger(Class::Error, Reason::default()));
    drop(entry);
    let gaps = &json(&eventually(|| get(&up.api("traces/1"), 200)))["gaps"];
    assert!(!gaps.to_string().contains("\"host-1\""), "KNOWN ISSUE: the old name stays in the fleet: {gaps}");
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the shared certificate took the name")]
fn known_issue_the_shared_certificate_takes_the_name_of_a_host_that_has_its_own() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let host = unused_host();
    let command = |line: &str| {
        let mut command = backtrail(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(&dir).env("BACKTRAIL_LOG", "error");
        command
    };
    output(&mut command(&format!("init --dir . --stores {host}:15430 --coordinators {host}:15420 --agents till")))
        .unwrap();
    let _store = Process::start(&mut command("store --config store-0/store.toml --data-dir data"));
    let _coordinator = Process::start(&mut command("coordinator --config coordinator-0/coordinator.toml"));
    eventually(|| output(&mut command("stores bootstrap --config store-0/store.toml")));
    let joins = |folder: &str, port: u16, tries: usize| {
        let ports = format!("--http {host}:{port} --otlp-grpc 127.0.0.1:0 --otlp-http 127.0.0.1:0");
        let line =
            format!("agent --config {folder}/agent.toml --name till --data-dir pool-{port} --pool-size 16MiB {ports}");
        let mut agent = Process::start(&mut command(&line));
        let is_ready = |_| {
            std::thread::sleep(std::time::Duration::from_millis(100));
            get(&format!("http://{host}:{port}/ready"), 200).is_ok()
        };
        let has_joined = (0..tries).any(is_ready);
        agent.stop(Signal::KILL);
        has_joined
    };
    assert!(joins("agents/till", 15410, 600), "the host with its own certificate did not join");
    assert!(!joins("agent", 15411, 300), "KNOWN ISSUE: the shared certificate took the name");
}
