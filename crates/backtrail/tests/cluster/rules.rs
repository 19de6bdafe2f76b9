//! `backtrail rules`, from the command line to what leaves each host.

use backtrail_sdk::{Inbound, Recorder};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::*;

const FLEETS: &str = r#"redact = ["user.email"]

[[ignore]]
attributes = { "user.email" = "probe@*" }
triggers = ["failed"]

[[rule]]
name = "refunds"
service = "acounts"
"#;

/// Sends the host a request that has failed.
fn fail(up: &Up, host: &str, trace: u128, email: &str) {
    let start = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64 - 1_000_000_000;
    let pair = |key, value| json!({"key": key, "value": {"stringValue": value}});
    let span = json!({"traceId": format!("{trace:032x}"), "spanId": "00000000000000a1", "name": "pay", "kind": 2,
                      "startTimeUnixNano": start, "endTimeUnixNano": start + 1000, "status": {"code": 2},
                      "attributes": [pair("user.email", email), pair("card", "4111-own"), pair("till", "north")]});
    let spans =
        json!({"resource": {"attributes": [pair("service.name", "accounts")]}, "scopeSpans": [{"spans": [span]}]});
    let url = format!("{}/v1/traces", text(&up.named(host)["otlp_http"]));
    http().post(url).json(&json!({"resourceSpans": [spans]})).send().unwrap().error_for_status().unwrap();
}

/// Which of the request's values have left the host.
fn shown(up: &Up, trace: u128) -> [bool; 3] {
    let stored = eventually(|| get(&up.api(&format!("traces/{trace:032x}")), 200));
    ["ada@example.com", "4111-own", "north"].map(|value| stored.contains(value))
}

fn await_status(up: &Up, wanted: &str) {
    eventually(|| up.ask(&["status"]).and_then(|shown| holds(shown.contains(wanted), shown)));
}

fn start(dir: &std::path::Path, hosts: &str) -> Up {
    let own = dir.join("own.toml");
    std::fs::write(&own, "redact = ['card']").unwrap();
    let nodes = ["--hosts", hosts, "--coordinators", "1", "--stores", "1", "--coordinator-flags", "--export-delay 0s"];
    Up::start(dir, &[&nodes[..], &["--rules", own.to_str().unwrap()]].concat())
}

fn set(up: &Up, rules: &str, flags: &[&str]) -> Result<String, String> {
    let file = up.dir.join("fleet.toml");
    std::fs::write(&file, rules).unwrap();
    up.ask(&[&["rules", "--set", file.to_str().unwrap()], flags].concat())
}

#[test]
fn one_command_changes_every_hosts_rules_and_never_its_own_redaction() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = start(dir.path(), "2");
    fail(&up, "host-0", 1, "ada@example.com");
    assert_eq!(shown(&up, 1), [true, false, true]);

    assert!(set(&up, "redact = [", &[]).unwrap_err().contains("line 1: unclosed array"));
    assert!(set(&up, "redact_credentials = false", &["--confirm"]).unwrap_err().contains("only a host's own file"));
    end(up.named("host-1"), Signal::KILL);
    let said = set(&up, FLEETS, &[]).unwrap();
    assert!(said.contains("present rules: host-1\n") && said.contains(r#"service = "acounts""#), "{said}");
    await_status(&up, "present rules: host-1\n");
    assert_eq!(up.ask(&["rules"]).unwrap(), FLEETS);
    let _returned = Process::restart(up.named("host-1"));
    await_status(&up, "are on 2 of 2 hosts");

    for (host, trace) in [("host-0", 10), ("host-1", 20)] {
        fail(&up, host, trace, "probe@example.com");
        fail(&up, host, trace + 1, "ada@example.com");
        assert_eq!(shown(&up, trace + 1), [false, false, true]);
    }
    up.ledger_when(|ledger| ledger["error"]["stored"] == 3 && ledger["error"]["fired"] == 3);

    assert!(set(&up, "# None", &[]).unwrap_err().contains(r#"no longer hide the key "user.email""#));
    set(&up, "# None", &["--confirm"]).unwrap();
    await_status(&up, "are on 2 of 2 hosts");
    fail(&up, "host-1", 30, "ada@example.com");
    assert_eq!(shown(&up, 30), [true, false, true]);

    std::fs::write(dir.path().join("own.toml"), "redact = [").unwrap();
    await_status(&up, "own rules file has a mistake: host-0, host-1");
}

#[test]
fn a_host_that_restarts_has_the_fleets_rules_before_any_coordinator_answers() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = start(dir.path(), "1");
    set(&up, FLEETS, &[]).unwrap();
    await_status(&up, "are on 1 of 1 host");
    ["coordinator-0", "host-0"].into_iter().for_each(|name| end(up.named(name), Signal::KILL));
    let words = Vec::from_iter(up.named("host-0")["command"].as_array().unwrap().iter().map(text));
    let _host = Process::start(std::process::Command::new(words[0]).args(&words[1..]).env("BACKTRAIL_LOG", "error"));
    eventually(|| get(&format!("{}/metrics", text(&up.named("host-0")["http"])), 200));
    fail(&up, "host-0", 1, "probe@example.com");
    fail(&up, "host-0", 2, "ada@example.com");
    let _coordinator = Process::restart(up.named("coordinator-0"));
    assert_eq!(shown(&up, 2), [false, false, true]);
    assert_eq!(
        up.ledger_when(|ledger| ledger["error"]["stored"] != 0 && ledger["error"]["fired"] != 0)["error"]["fired"],
        1
    );
}

#[test]
fn the_rust_sdks_own_trigger_is_ignored_by_its_requests_attributes() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = start(dir.path(), "1");
    set(&up, FLEETS, &[]).unwrap();
    await_status(&up, "are on 1 of 1 host");
    let recorder = Recorder::builder("till").data_dir(text(&up.named("host-0")["data_dir"])).build().unwrap();
    eventually(|| holds(recorder.is_attached(), "no agent"));
    let [_, kept] = ["probe@example.com", "ada@example.com"].map(|email| {
        let mut visit = recorder.visit("pay", Inbound::default());
        visit.attribute("user.email", email);
        visit.fail("Declined");
        visit.trace_id()
    });
    eventually(|| get(&up.api(&format!("traces/{kept}")), 200));
    let ledger: Value = up.ledger_when(|ledger| ledger["error"]["stored"] != 0 && ledger["error"]["fired"] != 0);
    assert_eq!(ledger["error"]["fired"], 1);
}

#[test]
fn a_new_host_keeps_its_spans_and_labels_until_a_coordinator_has_read_the_fleets_rules() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = start(dir.path(), "1");
    set(&up, "redact = ['till']", &[]).unwrap();
    await_status(&up, "are on 1 of 1 host");
    ["store-0", "coordinator-0", "host-0"].into_iter().for_each(|name| end(up.named(name), Signal::KILL));
    for folder in [&up.dir, std::path::Path::new(text(&up.named("host-0")["data_dir"]))] {
        remove_copies_of_rules(folder);
    }
    let run = |name| {
        let words = Vec::from_iter(up.named(name)["command"].as_array().unwrap().iter().map(text));
        Process::start(std::process::Command::new(words[0]).args(&words[1..]).env("BACKTRAIL_LOG", "error"))
    };
    let _nodes = ["coordinator-0", "host-0"].map(run);
    eventually(|| get(&format!("{}/ready", text(&up.named("host-0")["http"])), 200));
    fail(&up, "host-0", 1, "ada@example.com");
    // The coordinator would have pulled the span by then.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let _store = Process::restart(up.named("store-0"));
    assert_eq!(shown(&up, 1), [true, false, false]);
}

fn remove_copies_of_rules(folder: &std::path::Path) {
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            remove_copies_of_rules(&path);
        } else if path.to_string_lossy().contains("fleet-rules") {
            std::fs::remove_file(path).unwrap();
        }
    }
}
