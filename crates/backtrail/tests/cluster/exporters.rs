//! Where an exported span is taken to have run.

use serde_json::json;

use crate::support::*;

#[test]
fn a_pod_that_gives_only_its_host_name_has_its_nodes_name() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "1", "--stores", "1", "--agent-flags", "--otlp-export-delay 100ms"]);
    let cases = [
        ("00000000000000000000000000000001", "OTel-OTLP-Exporter-JavaScript/0.200.0", "host-0"),
        ("00000000000000000000000000000002", "OpenTelemetry Collector/0.120.0 (linux/amd64)", "shop-0"),
    ];
    for (id, user_agent, _) in cases {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
        let span = json!({"traceId": id, "spanId": "0000000000000001", "name": "buy", "kind": 2, "status": {"code": 2},
                          "startTimeUnixNano": now, "endTimeUnixNano": now + 1000});
        let resource = json!({"attributes": [{"key": "host.name", "value": {"stringValue": "shop-0"}}]});
        let export = json!({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": [span]}]}]});
        let request = http().post(format!("{}/v1/traces", text(&up.named("host-0")["otlp_http"])));
        request.header("user-agent", user_agent).json(&export).send().unwrap().error_for_status().unwrap();
    }
    for (id, _, host) in cases {
        let stored = json(&eventually(|| get(&up.api(&format!("traces/{id}")), 200)));
        assert_eq!(stored["cause"]["host"], host, "{stored}");
    }
}
