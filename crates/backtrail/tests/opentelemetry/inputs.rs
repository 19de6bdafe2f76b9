//! Inputs that break other tracing systems, from the agent's OTLP port to the query API.

use std::io::Write;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, SystemTime};

use backtrail_sdk::{Class, Inbound, Peer, Reason};
use serde_json::{Value, json};

use crate::cluster::{Cluster, client, gaps, list, spans};
use crate::services::recorder;

const JSON: &str = "application/json";
const MS: u64 = 1_000_000;

fn cluster() -> Arc<Cluster> {
    static SHARED: Mutex<Weak<Cluster>> = Mutex::new(Weak::new());
    Cluster::shared(&SHARED, &["--agent-flags", "--otlp-export-delay 0s"])
}

pub fn new_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}

pub fn now_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64
}

/// Span 1 is a root that failed, and the others are its children.
pub fn span(trace: &str, id: u64) -> Value {
    let now = now_ns();
    json!({
        "traceId": trace, "spanId": format!("{id:016x}"), "name": "work",
        "parentSpanId": (id != 1).then_some("0000000000000001"), "status": {"code": if id == 1 { 2 } else { 0 }},
        "startTimeUnixNano": now - 5 * MS, "endTimeUnixNano": now,
    })
}

pub fn with(mut span: Value, changes: Value) -> Value {
    span.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    span
}

/// An object's members as OTLP attributes.
pub fn tags(object: Value) -> Value {
    let typed = |value: &Value| match value {
        Value::Bool(_) => json!({"boolValue": value}),
        Value::Number(_) => json!({"intValue": value}),
        Value::Object(_) => json!({"kvlistValue": {"values": tags(value.clone())}}),
        _ => json!({"stringValue": value}),
    };
    object.as_object().unwrap().iter().map(|(key, value)| json!({"key": key, "value": typed(value)})).collect()
}

pub fn request(service: &str, spans: &[Value]) -> String {
    let resource = json!({"attributes": [{"key": "service.name", "value": {"stringValue": service}}]});
    json!({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}).to_string()
}

impl Cluster {
    fn export(&self, host: &str, content_type: &str) -> reqwest::RequestBuilder {
        client().post(self.field(host, "otlp_http") + "/v1/traces").header("content-type", content_type)
    }

    pub async fn send(&self, host: &str, body: impl Into<reqwest::Body>) -> Value {
        self.export(host, JSON).body(body).send().await.unwrap().error_for_status().unwrap().json().await.unwrap()
    }

    /// Any host with an exporter is in doubt, so a test of gaps must not depend on which have been used so far.
    async fn export_from_every_host(&self) {
        for host in ["host-0", "host-1", "host-2"] {
            self.send(host, request("idle", &[span(&new_id(), 2)])).await;
        }
        let id = new_id();
        self.send("host-0", request("idle", &[span(&id, 1)])).await;
        self.stored(&id).await;
    }
}

#[tokio::test]
async fn a_late_span_makes_a_revision_and_resent_spans_are_kept_once() {
    let (cluster, id) = (cluster(), new_id());
    let all = Vec::from_iter((1..=4).map(|number| span(&id, number)));
    // The root flags the trace, so it comes last.
    cluster.send("host-0", request("shop", &all[1..3])).await;
    cluster.send("host-0", request("shop", &all[..2])).await;
    let first = cluster.stored(&id).await;
    assert_eq!((spans(&first).len(), &first["span_count"]), (3, &3.into()));

    cluster.send("host-0", request("shop", &all[..3])).await;
    cluster.send("host-1", request("shop", &all[3..])).await;
    let latest = cluster.latest_with(&id, 4).await;
    assert_eq!((spans(&latest).len(), &latest["span_count"]), (4, &4.into()));
    assert_eq!(cluster.stored(&id).await["resourceSpans"], first["resourceSpans"]);
}

#[tokio::test]
async fn a_batch_that_is_sent_again_to_another_agent_is_read_and_counted_once() {
    let cluster = cluster();
    for own_name in [None, Some("pod-7"), Some("host-0")] {
        let id = new_id();
        let mut batch: Value = serde_json::from_str(&request("shop", &[span(&id, 2), span(&id, 1)])).unwrap();
        own_name.inspect(|name| batch["resourceSpans"][0]["resource"]["attributes"] = tags(json!({"host.name": name})));
        for host in ["host-0", "host-1"] {
            cluster.send(host, batch.to_string()).await;
        }
        cluster.send("host-1", request("shop", &[span(&id, 3)])).await;
        let latest = cluster.latest_with(&id, 3).await;
        assert_eq!((spans(&latest).len(), &latest["span_count"]), (3, &3.into()), "{own_name:?}");
    }
}

#[tokio::test]
async fn the_same_bytes_from_another_service_are_another_span_in_a_later_revision_too() {
    let (cluster, id) = (cluster(), new_id());
    let root = [span(&id, 1)];
    cluster.send("host-0", request("shop", &root)).await;
    cluster.stored(&id).await;
    cluster.send("host-0", request("other", &root)).await;
    assert_eq!(cluster.latest_with(&id, 2).await["span_count"], 2);
}

#[tokio::test]
async fn a_rejected_span_costs_no_other_leaves_a_gap_and_still_fires() {
    let cluster = cluster();
    let faults = [json!({"name": 4711}), json!({"events": [{"name": {}}]}), json!({"links": [{"traceId": "ab"}]})];
    for fault in faults {
        let (child, entry, good) = (new_id(), new_id(), new_id());
        let all = [with(span(&child, 2), fault.clone()), span(&child, 1), with(span(&entry, 1), fault), span(&good, 1)];
        let answer = cluster.send("host-1", request("shop", &all)).await;
        assert_eq!(answer["partialSuccess"]["rejectedSpans"], "2");
        for (id, count, has_gap) in [(child, 1, true), (entry, 0, true), (good, 1, false)] {
            let trace = cluster.stored(&id).await;
            assert_eq!((spans(&trace).len(), gaps(&trace).contains(&"unrecorded host-1".into())), (count, has_gap));
        }
    }
    let id = new_id();
    cluster.send("host-1", request(&"x".repeat(1 << 20), &[span(&id, 1)])).await;
    assert!(gaps(&cluster.stored(&id).await).contains(&"unrecorded host-1".into()));
}

#[tokio::test]
async fn every_mark_of_failure_fires_and_is_an_error_in_search_and_in_jaeger() {
    let cluster = cluster();
    let cases = [
        (json!({"http.response.status_code": 503}), "HTTP 503"),
        (json!({"http.status_code": "200", "grpc.status_code": "13"}), "gRPC 13"),
        (json!({"http.status_code": "0", "error": "true"}), ""),
        (json!({"error": true}), ""),
    ];
    for (marks, label) in cases {
        let id = new_id();
        let body = request(&id, &[with(span(&id, 1), json!({"status": null, "attributes": tags(marks)}))]);
        // The key that `scopeSpans` had in old exporters.
        cluster.send("host-0", body.replace("scopeSpans", "instrumentationLibrarySpans")).await;
        let cause = &cluster.stored(&id).await["cause"];
        assert_eq!((&cause["basis"], cause["error"].as_str().unwrap_or_default()), (&"failure".into(), label));
        let path = format!("/jaeger/api/traces?service={id}&tag=error:true");
        let found = cluster.wait_for(&path, |found| found["data"][0]["traceID"] == id).await;
        let errors = list(&found["data"][0]["spans"][0], "tags").filter(|tag| tag["key"] == "error");
        assert_eq!(Vec::from_iter(errors.map(|tag| &tag["value"])), [true]);
    }
}

#[tokio::test]
async fn different_spans_that_share_an_id_are_both_kept_in_one_order() {
    let (cluster, id) = (cluster(), new_id());
    let twins = ["b", "a"].map(|name| with(span(&id, 2), json!({"name": name})));
    cluster.send("host-0", request("shop", &[&twins[..], &[span(&id, 1)]].concat())).await;
    let first = cluster.stored(&id).await;
    assert_eq!(spans(&first).len(), 3);
    for store in ["store-1", "store-2"] {
        let trace: Value = cluster.get(store, &format!("/api/v1/traces/{id}")).await.json().await.unwrap();
        assert_eq!(trace["resourceSpans"], first["resourceSpans"]);
    }
}

#[tokio::test]
async fn bad_text_costs_no_span_and_a_bad_id_costs_only_its_own() {
    let (cluster, id) = (cluster(), new_id());
    let mut all = Vec::from_iter((1..=512).map(|number| span(&id, number)));
    (all[7]["name"], all[8]["name"]) = ("a@b".into(), "a#b".into());
    all.extend([span(&id, 0), span(&"0".repeat(32), 2), span("abcd", 2)]);
    let mut body = request("shop", &all).replace('#', r"\ud83d").into_bytes();
    *body.iter_mut().find(|byte| **byte == b'@').unwrap() = 0xff;
    assert_eq!(cluster.send("host-2", body).await["partialSuccess"]["rejectedSpans"], "3");
    let trace = cluster.stored(&id).await;
    assert_eq!(spans(&trace).len(), 512);
    assert_eq!(spans(&trace).iter().filter(|span| span["name"] == "a\u{fffd}b").count(), 2);
    let metrics = cluster.get("host-2", "/metrics").await.text().await.unwrap();
    assert!(metrics.lines().any(|line| line.contains("rejected") && line.ends_with(" 3")), "{metrics}");
}

#[tokio::test]
async fn awkward_json_reads_back_whole_and_is_the_same_span_as_its_protobuf() {
    let (cluster, id) = (cluster(), "ab".repeat(16));
    let chunks = include_bytes!("../../../otlp/tests/intake/everything.json").chunks(100).map(std::io::Result::Ok);
    cluster.send("host-0", reqwest::Body::wrap_stream(futures::stream::iter(chunks))).await;
    let trace = cluster.stored(&id).await;
    let [read] = spans(&trace)[..] else { panic!("{trace}") };
    let value = |key: &str| &list(read, "attributes").find(|pair| pair["key"] == key).unwrap()["value"];
    assert_eq!(
        [value("exact"), value("nan"), value("empty")],
        [&json!({"intValue": "9007199254740993"}), &json!({"doubleValue": "NaN"}), &json!({})]
    );

    // What the API gives, in either encoding, is again the same span. The new one shows that all have arrived.
    let protobuf = cluster.get("store-0", &format!("/api/v1/traces/{id}?format=protobuf")).await.bytes().await.unwrap();
    assert_eq!(cluster.export("host-0", "application/x-protobuf").body(protobuf).send().await.unwrap().status(), 200);
    cluster.send("host-0", json!({"resourceSpans": trace["resourceSpans"]}).to_string()).await;
    cluster.send("host-0", request("shop", &[span(&id, 2)])).await;
    assert_eq!(spans(&cluster.latest_with(&id, 2).await).len(), 2);
}

#[tokio::test]
async fn a_gzip_bomb_and_deep_nesting_are_refused_in_bounded_memory() {
    let cluster = cluster();
    let mut member = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    member.write_all(&vec![b' '; 16 << 20]).unwrap();
    let gibibyte = member.finish().unwrap().repeat(64);
    let response = cluster.export("host-1", JSON).header("content-encoding", "gzip").body(gibibyte).send().await;
    assert_eq!(response.unwrap().status(), 413);

    let deep = r#"{"arrayValue":{"values":["#.repeat(100_000) + &"]}}".repeat(100_000);
    let body = request("shop", &[with(span(&new_id(), 1), json!({"attributes": [{"key": "k", "value": "@"}]}))]);
    assert_eq!(cluster.export("host-1", JSON).body(body.replace("\"@\"", &deep)).send().await.unwrap().status(), 400);

    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.field("host-1", "pid"))).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    assert!(peak.trim_matches([' ', '\t', 'k', 'B']).parse::<u32>().unwrap() < 300 << 10, "{peak}");
    assert_eq!(cluster.send("host-1", "{}").await, json!({}));
}

#[tokio::test]
async fn a_span_too_large_for_the_pool_is_a_declared_gap() {
    let (cluster, id) = (cluster(), new_id());
    cluster.export_from_every_host().await;
    let large = with(span(&id, 2), json!({"name": "x".repeat(10 << 20)}));
    cluster.send("host-1", request("shop", &[large, span(&id, 1)])).await;
    assert_eq!(gaps(&cluster.stored(&id).await), ["evicted host-1", "unverified host-0", "unverified host-2"]);
}

#[tokio::test]
async fn an_id_is_found_however_it_is_typed_and_names_stay_text() {
    let (cluster, id) = (cluster(), format!("{:032x}", 0x00ab_0000_0000_0000 | rand::random::<u32>() as u64));
    let (service, name) = ("shop/<b>cart</b>", "\u{1b}[2J<script>");
    cluster.send("host-0", request(service, &[with(span(&id, 1), json!({"name": name}))])).await;
    for typed in [&id[18..], &id[16..], &id.to_uppercase(), &format!("00-{id}-00000000000000aa-01")] {
        assert_eq!(cluster.stored(typed).await["trace_id"], id);
        let printed = cluster.up.ask(&["trace", typed]).unwrap();
        assert!(printed.contains(&id) && printed.contains(service) && !printed.contains('\u{1b}'), "{printed}");
    }
    let encoded = "shop%2F%3Cb%3Ecart%3C%2Fb%3E";
    let has_id = |answer: &Value| answer.to_string().contains(&id[18..]);
    cluster.wait_for(&format!("/api/v1/traces?service={encoded}"), has_id).await;
    cluster.wait_for(&format!("/jaeger/api/traces?service={encoded}"), has_id).await;
    let operations = format!("/jaeger/api/services/{encoded}/operations");
    cluster.wait_for(&operations, |answer| answer["data"] == json!([name])).await;
}

#[tokio::test]
async fn bad_clocks_wrap_no_duration_and_change_no_verdict() {
    let cluster = cluster();
    cluster.export_from_every_host().await;
    let (now, minutes) = (now_ns(), 600_000 * MS);
    let times =
        [(now, now - MS), (now, 0), (0, now), (now + minutes, now + minutes + MS), (now - minutes, now - minutes)];
    futures::future::join_all(times.map(async |(start, end)| {
        let id = new_id();
        let root = with(span(&id, 1), json!({"startTimeUnixNano": start, "endTimeUnixNano": end}));
        cluster.send("host-0", request("clocks", &[root])).await;
        // Another host's SDK exports a little later, within its delay.
        cluster.send("host-1", request("clocks", &[span(&id, 2)])).await;
        let trace = cluster.latest_with(&id, 2).await;
        assert_eq!(gaps(&trace), ["unverified host-0", "unverified host-1", "unverified host-2"]);
        assert!(trace["duration_ns"].as_u64().unwrap() < 1000 * MS, "{start} to {end}: {}", trace["duration_ns"]);
    }))
    .await;
}

#[tokio::test]
async fn only_a_slow_root_is_slow_whatever_its_detached_child_or_bad_timestamps_do() {
    let (cluster, now) = (cluster(), now_ns());
    let root = |id: &str, start: u64, end: u64| {
        with(span(id, 1), json!({"status": null, "startTimeUnixNano": start, "endTimeUnixNano": end}))
    };
    let usual = (0..1000).map(|step| root(&new_id(), now, now + 10 * MS + step * 10_000));
    let broken =
        (0..100).flat_map(|_| [root(&new_id(), now, now - 1), root(&new_id(), now, 0), root(&new_id(), 0, now)]);
    cluster.send("host-0", request("timed", &Vec::from_iter(usual.chain(broken)))).await;
    let threshold = |answer: &Value| list(answer, "thresholds").find(|row| row["service"] == "timed").cloned();
    let answer = cluster.wait_for("/api/v1/thresholds", |answer| threshold(answer).is_some()).await;
    assert!((19 * MS..21 * MS).contains(&threshold(&answer).unwrap()["slow_ns"].as_u64().unwrap()), "{answer}");

    let (quick, slow) = (new_id(), new_id());
    let child = with(span(&quick, 2), json!({"startTimeUnixNano": now, "endTimeUnixNano": now + 500 * MS}));
    let batch = [root(&quick, now, now + 5 * MS), child, root(&slow, now, now + 500 * MS)];
    cluster.send("host-0", request("timed", &batch)).await;
    assert_eq!(cluster.stored(&slow).await["class"], "slow");
    let answer: Value = cluster.get("store-0", &format!("/api/v1/traces/{quick}")).await.json().await.unwrap();
    assert_eq!(answer["state"], "unknown");
}

#[tokio::test]
async fn a_request_that_runs_on_is_stored_in_time_holds_up_no_other_and_is_whole_later() {
    let cluster = Cluster::up(&[]);
    let [front, back] = ["host-0", "host-1"].map(|host| recorder(&cluster, host));
    let root = front.visit("report", Inbound::default());
    let (id, call) = (root.trace_id().to_string(), root.message(Peer::default()));
    let child = back.visit("page", Inbound::new(&call.traceparent(), &call.tracestate()));
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(child.trigger(Class::Error, Reason::default()));
    drop((call, child));

    let ordinary = front.visit("quote", Inbound::default()).fail("no rate").trace_id().to_string();
    assert_eq!(cluster.stored(&ordinary).await["complete"], true);
    assert_eq!(gaps(&cluster.stored(&id).await), ["running host-0"]);
    drop(root);
    assert_eq!(cluster.latest_with(&id, 2).await["complete"], true);
}

#[tokio::test]
async fn one_name_in_two_namespaces_is_two_services() {
    let cluster = cluster();
    let mut failed = Vec::new();
    for (namespace, ms) in [("rates", 10), ("reports", 900)] {
        let (id, now) = (new_id(), now_ns());
        let times = json!({"status": null, "startTimeUnixNano": now - ms * MS, "endTimeUnixNano": now});
        let usual = (0..250).map(|_| with(span(&new_id(), 1), times.clone()));
        let resource = json!({"attributes": tags(json!({"service.name": "twin", "service.namespace": namespace}))});
        let scopes = json!([{"spans": Value::from_iter(usual.chain([span(&id, 1)]))}]);
        cluster
            .send("host-0", json!({"resourceSpans": [{"resource": resource, "scopeSpans": scopes}]}).to_string())
            .await;
        failed.push(id);
    }
    let has = |answer: &Value, service: &str, ms: u64| {
        list(answer, "thresholds")
            .any(|row| row["service"] == service && row["slow_ns"].as_u64().unwrap() / MS / 10 == ms / 10)
    };
    cluster
        .wait_for("/api/v1/thresholds", |answer| has(answer, "rates/twin", 10) && has(answer, "reports/twin", 900))
        .await;
    cluster.wait_for("/api/v1/traces?service=twin&operation=work", |found| list(found, "traces").count() == 2).await;
    cluster.wait_for("/api/v1/kinds?service=twin", |found| list(found, "kinds").count() == 2).await;
    let found =
        cluster.wait_for("/api/v1/traces?service=reports/twin", |found| list(found, "traces").count() > 0).await;
    assert_eq!(Vec::from_iter(list(&found, "traces").map(|trace| trace["trace_id"].as_str().unwrap())), [&failed[1]]);
    let lists = |name: &'static str| move |answer: &Value| list(answer, "data").any(|item| item == name);
    cluster.wait_for("/jaeger/api/services", lists("rates/twin")).await;
    for service in ["twin", "rates/twin"] {
        cluster.wait_for(&format!("/jaeger/api/services/{service}/operations"), lists("work")).await;
    }
}
