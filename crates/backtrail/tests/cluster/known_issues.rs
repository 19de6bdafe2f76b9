//! Open bugs in who belongs to the fleet, and in who may do what. Each test must fail at its last assertion, and README.md lists it.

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
#[should_panic(expected = "KNOWN ISSUE: every token that reads")]
fn known_issue_some_token_reads_traces_and_changes_nothing() {
    let (_turn, dir, host) = (turn(), tempfile::tempdir().unwrap(), unused_host());
    let command = |line: &str| {
        let mut command = backtrail(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(&dir).env("BACKTRAIL_LOG", "error").env("BACKTRAIL_WARM_MEMORY", "0");
        command
    };
    output(&mut command(&format!("init --dir . --stores {host}:15430 --coordinators {host}:15420"))).unwrap();
    let _store = Process::start(&mut command("store --config store-0/store.toml --data-dir data"));
    eventually(|| output(&mut command("stores bootstrap --config store-0/store.toml")));
    eventually(|| get(&format!("http://{host}:15431/ready"), 200));

    let files = dir.path().read_dir().unwrap().flat_map(|folder| folder.unwrap().path().read_dir().unwrap());
    let tokens = files.map(|file| file.unwrap().path()).filter(|path| path.extension() == Some("token".as_ref()));
    let is_let_in = |request: reqwest::blocking::RequestBuilder, token: &str| {
        !matches!(request.bearer_auth(token.trim()).send().unwrap().status().as_u16(), 401 | 403)
    };
    let url = |path| format!("http://{host}:15431/api/v1/{path}");
    let tokens = tokens.map(|path| std::fs::read_to_string(path).unwrap());
    let readers: Vec<_> = tokens.filter(|token| is_let_in(http().get(url("traces")), token)).collect();
    assert!(!readers.is_empty());
    let triggers = |token| is_let_in(http().post(url("triggers")).body(r#"{"trace_id": "1"}"#), token);
    assert!(!readers.iter().all(|token| triggers(token)), "KNOWN ISSUE: every token that reads can also trigger");
}
