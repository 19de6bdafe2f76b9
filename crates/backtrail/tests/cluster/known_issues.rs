//! Open bugs in who belongs to the fleet. Each test must fail at its last assertion, and is in docs/known-issues.md.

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
