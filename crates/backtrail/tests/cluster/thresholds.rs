//! Slow thresholds, from an exporter's spans to the store and back.

use std::ops::Range;

use serde_json::{Value, json};

use crate::support::*;

const NAME: &str = "GET /users/ada@example.com";
const NODES: [&str; 6] = ["--hosts", "1", "--coordinators", "2", "--stores", "1"];

fn send(up: &Up, traces: Range<u128>, duration_ms: u64) {
    send_from(up, None, traces, duration_ms);
}

fn send_from(up: &Up, environment: Option<&str>, traces: Range<u128>, duration_ms: u64) {
    let start = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64 - 1_000_000_000;
    let span = |trace| {
        json!({"traceId": format!("{trace:032x}"), "spanId": "00000000000000a1", "name": NAME, "kind": 2,
               "startTimeUnixNano": start, "endTimeUnixNano": start + duration_ms * 1_000_000})
    };
    let pair = |(key, value): (&str, Option<&str>)| Some(json!({"key": key, "value": {"stringValue": value?}}));
    let pairs = [("service.name", Some("accounts")), ("deployment.environment.name", environment)];
    let resource = json!({"attributes": Value::from_iter(pairs.into_iter().filter_map(pair))});
    let spans = json!({"resource": resource, "scopeSpans": [{"spans": Value::from_iter(traces.map(span))}]});
    let url = format!("{}/v1/traces", text(&up.named("host-0")["otlp_http"]));
    http().post(url).json(&json!({"resourceSpans": [spans]})).send().unwrap().error_for_status().unwrap();
}

#[test]
fn a_threshold_survives_a_restart_of_everything_and_is_unnamed_until_a_trace_is_stored() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let listed = |up: &Up, wanted: &str| {
        eventually(|| up.ask(&["thresholds"]).and_then(|rows| holds(rows.contains(wanted), &rows).map(|()| rows)))
    };
    let up = Up::start(dir.path(), &NODES);
    send(&up, 1..301, 20);
    assert!(!listed(&up, "unnamed~").contains("users"));
    assert!(!get(&up.api("thresholds"), 200).unwrap().contains("users"));
    drop(up);

    let up = Up::start(dir.path(), &NODES);
    send(&up, 500..501, 800);
    let trace = json(&eventually(|| get(&up.api(&format!("traces/{:032x}", 500)), 200)));
    assert_eq!(trace["triggers"][0]["threshold_ns"].as_u64().unwrap() / 1_000_000, 20);
    assert!(!listed(&up, NAME).contains("unnamed~"));
}

#[test]
fn staging_and_production_have_thresholds_of_their_own() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &NODES);
    let await_rows = |wanted: Value| {
        eventually(|| {
            let answer = json(&get(&up.api("thresholds"), 200)?);
            let row = |it: &Value| json!([it["service"], it["named"], it["slow_ns"].as_u64().unwrap() / 100_000_000]);
            let own =
                answer["thresholds"].as_array().unwrap().iter().filter(|it| it["operation"] != "(other operations)");
            holds(Value::from_iter(own.map(row)) == wanted, &answer)
        })
    };
    send_from(&up, Some("production"), 1..301, 20);
    send_from(&up, Some("staging"), 301..601, 900);
    await_rows(json!([["accounts", false, 0], ["accounts [staging]", false, 9]]));
    send_from(&up, Some("production"), 700..701, 400);
    let trace = json(&eventually(|| get(&up.api(&format!("traces/{:032x}", 700)), 200)));
    assert_eq!(trace["triggers"][0]["threshold_ns"].as_u64().unwrap() / 1_000_000, 20);
    await_rows(json!([["accounts", true, 0], ["accounts [staging]", true, 9]]));
}
