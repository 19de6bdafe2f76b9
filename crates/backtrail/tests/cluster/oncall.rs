//! `trace`, `search`, `trigger` and `status`.

use rustix::process::Signal;
use serde_json::json;

use crate::support::*;

#[track_caller]
fn assert_shows(shown: &str, parts: &[&str]) {
    parts.iter().for_each(|part| assert!(shown.contains(part), "{part:?} is not in:\n{shown}"));
}

#[test]
fn on_call_finds_the_failure_and_then_the_host_that_died() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--demo"]);
    let id = up.failing_request();
    // No draft is shown for a numbered revision, so all of this text is of the stored trace.
    let waterfall = up.ask(&["trace", &id.to_uppercase(), "--revision", "1", "--wait", "60s"]).unwrap();
    assert_shows(
        &waterfall,
        &["revision 1: complete", "customs load tariff table on host-5: no tariff table for atlantis"],
    );
    let failures = |shown: &str| {
        let mut lines: Vec<_> = shown.split_once("Failed spans:").expect(shown).1.lines().map(str::to_owned).collect();
        lines[2..].sort();
        lines
    };
    assert_eq!(failures(&up.ask(&["trace", &id, "--limit", "1"]).unwrap()), failures(&waterfall));
    let search =
        ["search", "--service", "customs", "--attribute", "parcel.to=atlantis", "--since", "5m", "--limit", "500"];
    assert_shows(&up.ask(&search).unwrap(), &[&id]);
    assert_shows(&up.ask(&["search", "--kinds"]).unwrap(), &["customs load tariff table"]);
    assert_shows(&up.ask(&["search", "--min-duration", "fast"]).unwrap_err(), &["min_duration"]);

    end(up.named("host-4"), Signal::KILL);
    let waterfall = up.ask(&["trace", &up.failing_request(), "--revision", "1", "--wait", "60s"]).unwrap();
    assert_shows(&waterfall, &["PARTIAL", "[gap] host-4: unreachable", "customs load tariff table"]);

    // The commands move on to the next store node by themselves.
    end(up.named("store-0"), Signal::KILL);
    assert_shows(&eventually(|| up.ask(&["status"])), &["store-1", "host-5", "TRIGGERS"]);
    assert!(json(&up.ask(&["status", "--json"]).unwrap())["ledger"]["error"]["fired"].as_u64().unwrap() >= 1);
}

#[test]
fn a_command_asks_a_store_node_that_has_failed_it_only_once() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "1", "--coordinators", "1", "--stores", "1"]);
    let (broken, (asked, times)) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), std::sync::mpsc::channel());
    let urls = format!("http://{},{}", broken.local_addr().unwrap(), text(&up.named("store-0")["http"]));
    std::thread::spawn(move || broken.incoming().try_for_each(|_| asked.send(())));
    let id = "1".repeat(32);
    // Nothing has this trace, so the command polls until the trigger is refused.
    output(&mut backtrail(&["trigger", &id, "--wait", "--url", &urls])).unwrap_err();
    assert_eq!(times.try_iter().count(), 1);
}

#[test]
fn a_trace_that_nothing_flagged_can_be_triggered_and_its_escapes_stay_text() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "1", "--stores", "1", "--agent-flags", "--otlp-export-delay 100ms"]);
    let (id, hostile) = ("000000000000000000000000000000ab", "\u{1b}[2J\u{9b}\r");
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    let span = json!({"traceId": id, "spanId": "0000000000000001", "name": hostile, "kind": 2,
                      "startTimeUnixNano": now, "endTimeUnixNano": now + 1000});
    let resource = json!({"attributes": [{"key": "service.name", "value": {"stringValue": hostile}}]});
    let export = json!({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": [span]}]}]});
    let intake = format!("{}/v1/traces", text(&up.named("host-0")["otlp_http"]));
    http().post(intake).json(&export).send().unwrap().error_for_status().unwrap();

    assert_shows(&up.ask(&["trace", "AB"]).unwrap_err(), &["is not stored", &format!("backtrail trigger {id}")]);
    assert_shows(&up.ask(&["trigger", "ab", "--wait"]).unwrap(), &["Stored 1 span"]);
    for command in [&["trace", id][..], &["search"], &["status"]] {
        for flags in [&[][..], &["--json"]] {
            let shown = eventually(|| {
                let shown = up.ask(&[command, flags].concat())?;
                holds(shown.contains("[2J"), &shown).map(|()| shown)
            });
            assert!(shown.chars().all(|character| character == '\n' || !character.is_control()), "{shown:?}");
        }
    }
    assert_shows(&up.ask(&["trigger", "cd", "--wait"]).unwrap_err(), &["no host holds any of it"]);
}

#[test]
fn the_store_and_the_coordinator_both_say_which_silent_host_a_trace_waits_for() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "2", "--coordinators", "1", "--stores", "1"]);
    eventually(|| up.ask(&["status"]).and_then(|status| holds(status.contains("2 hosts"), status)));
    end(up.named("host-1"), Signal::KILL);
    up.ask(&["trigger", "ab"]).unwrap();
    let ask = |node: &str, path: &str, status| get(&format!("{}/api/v1/{path}", text(&up.named(node)["http"])), status);
    eventually(|| {
        let absence = json(&ask("store-0", "traces/ab", 404)?);
        holds(absence["state"] == "pending" && absence["awaited_hosts"] == json!(["host-1"]), &absence)?;
        let progress = json(&ask("coordinator-0", "collections/ab", 200)?);
        let gap = &progress["open"][0];
        holds(progress["state"] == "waiting" && gap["host"] == "host-1" && gap["cause"] == "unreachable", &progress)
    });
}
