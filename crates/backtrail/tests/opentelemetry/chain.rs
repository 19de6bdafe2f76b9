//! Requests through Flask, Node and Rust services on three hosts, which fail at the last hop.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::Value;

use crate::cluster::{Cluster, PATIENCE, client, gaps, list, span_ids_on, spans};
use crate::services::{self, Sdk, Service};

struct Chain {
    flask: Service,
    node: Service,
    rust: String,
    cluster: Cluster,
}

/// The headers that the last hop received, and revision 1 of the trace.
struct Outcome {
    echo: Value,
    trace: Value,
}

impl Chain {
    async fn start(sdk: Sdk, settings: &[(&str, &str)]) -> Self {
        let cluster = Cluster::up(&[]);
        let (flask, node) = (Service::flask(&cluster, sdk, settings), Service::node(&cluster, sdk, settings));
        Self { flask, node, rust: services::rust(&cluster).await, cluster }
    }

    /// `route` is a letter for each hop.
    async fn request(&self, route: &str, query: &str, headers: &[(&str, &str)]) -> Outcome {
        let hops = route.chars().map(|letter| match letter {
            'f' => self.flask.address.as_str(),
            'n' => &self.node.address,
            _ => &self.rust,
        });
        let mut request = client().get(format!("http://{}{query}", hops.collect::<Vec<_>>().join("/")));
        for &(name, value) in headers {
            request = request.header(name, value);
        }
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 500);
        let is_outsider = !headers.iter().any(|(_, value)| value.contains("bt=1"));
        assert!(!(is_outsider && response.headers().contains_key("backtrail-trail")), "a trail left the fleet");
        let echo: Value = response.json().await.unwrap();
        let trace = self.cluster.stored(&echo["traceparent"].as_str().unwrap()[3..35]).await;
        Outcome { echo, trace }
    }

    /// Checks that the trace has exactly the spans that the services made, each on its own host.
    async fn assert_all_spans(&self, route: &str, trace: &Value) {
        let ids_on = |host| span_ids_on(trace, host);
        // A server span for each visit, and a client span for each but the last hop.
        let least = |letter: char| 2 * route.matches(letter).count() - usize::from(route.ends_with(letter));
        assert_eq!(ids_on("host-2").len(), least('r'), "{route}");
        for (letter, service, host) in [('f', &self.flask, "host-0"), ('n', &self.node, "host-1")] {
            let (stored, deadline) = (ids_on(host), Instant::now() + PATIENCE);
            assert!(stored.len() >= least(letter), "{route}: {host} has {stored:?}");
            // The console exporter runs apart from the OTLP one, and may be behind it.
            let made = || Vec::from_iter(service.span_ids(trace["trace_id"].as_str().unwrap()));
            while made().len() < stored.len() && Instant::now() < deadline {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            assert_eq!(stored, made(), "{route} on {host}");
        }
        let text = trace["resourceSpans"].to_string();
        assert!(!text.contains("backtrail.visit") && !text.contains("backtrail_trail"), "{text}");
    }
}

/// Every language is the entry, a middle hop and the failing hop, and calls each of the others.
const ROUTES: [&str; 7] = ["fnr", "frn", "nfr", "nrf", "rfn", "rnf", "fnfnr"];

fn traceparent(flags: &str) -> String {
    format!("00-{:032x}-00000000000000aa-{flags}", rand::random::<u128>())
}

#[tokio::test]
async fn with_the_plugins_a_failed_request_is_complete() {
    let chain = Chain::start(Sdk::WithPlugin, &[]).await;
    join_all(ROUTES.map(async |route| {
        let Outcome { trace, .. } = chain.request(route, "", &[]).await;
        assert_eq!((&trace["complete"], gaps(&trace)), (&true.into(), vec![]), "{route}: {}", trace["gaps"]);
        chain.assert_all_spans(route, &trace).await;
        let entry = ["host-0", "host-1", "host-2"]["fnr".find(&route[..1]).unwrap()];
        assert_eq!(Vec::from_iter(list(&trace, "triggers").map(|trigger| &trigger["host"])), [entry], "{route}");
    }))
    .await;
}

#[tokio::test]
async fn without_the_plugins_a_failed_request_is_whole_but_unverified() {
    let chain = Chain::start(Sdk::Stock, &[]).await;
    join_all(ROUTES.map(async |route| {
        let Outcome { trace, .. } = chain.request(route, "", &[]).await;
        assert_eq!(gaps(&trace), ["unverified host-0", "unverified host-1"], "{route}: {}", trace["gaps"]);
        assert_eq!(trace["complete"], false);
        chain.assert_all_spans(route, &trace).await;
    }))
    .await;
}

#[tokio::test]
async fn an_outsiders_headers_never_cost_the_trace_and_other_vendors_follow_the_w3c_rules() {
    let chain = Chain::start(Sdk::WithPlugin, &[]).await;
    let members = |count: usize, value: &str| Vec::from_iter((0..count).map(|key| format!("v{key:02}={value}")));
    let (many, long) = (members(32, "1"), members(9, &"x".repeat(52)));
    assert_eq!(long.join(",").len(), 512);
    // The flags and `tracestate` sent, and the other vendors' members that must reach the last hop.
    let cases = [
        ("00", "a=1".to_owned(), Some(vec!["a=1".to_owned()])),
        ("01", String::new(), Some(vec![])),
        ("01", "bt=junk,=,NOT VALID".to_owned(), Some(vec![])),
        ("01", many.join(","), Some(many[..31].to_vec())),
        ("01", long.join(","), None),
    ];
    let requests = ["fnr", "nrf", "rfn"].into_iter().flat_map(|route| cases.iter().map(move |case| (route, case)));
    join_all(requests.map(async |(route, (flags, tracestate, kept))| {
        let headers = [("traceparent", &*traceparent(flags)), ("tracestate", tracestate)];
        let Outcome { echo, trace } = chain.request(route, "", &headers).await;
        assert_eq!(gaps(&trace), [""; 0], "{route} {tracestate}: {}", trace["gaps"]);
        chain.assert_all_spans(route, &trace).await;
        let received = echo["tracestate"].as_str().unwrap();
        let members: Vec<_> = received.split(',').collect();
        assert!(members[0].starts_with("bt=1") && received.len() <= 512, "{received}");
        let fitting = &long[..(512 - members[0].len()) / (1 + long[0].len())];
        assert!(fitting.len() >= 7, "the trail has grown: {received}");
        assert_eq!(members[1..], *kept.as_deref().unwrap_or(fitting), "{route}: {received}");
    }))
    .await;
}

#[tokio::test]
async fn a_full_export_queue_costs_a_plugin_nothing_and_keeps_a_stock_sdks_trace_from_being_complete() {
    let cluster = Cluster::up(&["--agent-flags", "--otlp-export-delay 200ms"]);
    let settings = [
        ("OTEL_BSP_MAX_QUEUE_SIZE", "8"),
        ("OTEL_BSP_MAX_EXPORT_BATCH_SIZE", "8"),
        ("OTEL_BSP_SCHEDULE_DELAY", "200"),
        ("OTEL_TRACES_EXPORTER", "otlp"),
    ];
    for (sdk, expected_gaps) in [(Sdk::WithPlugin, &[][..]), (Sdk::Stock, &["unverified host-0"])] {
        let flask = Service::flask(&cluster, sdk, &settings);
        let url = format!("http://{0}/{0}?spans=3000", flask.address);
        let echo: Value = client().get(url).send().await.unwrap().json().await.unwrap();
        let trace = cluster.stored(&echo["traceparent"].as_str().unwrap()[3..35]).await;
        assert_eq!(spans(&trace).len() == 3003, sdk == Sdk::WithPlugin, "{} spans", spans(&trace).len());
        assert_eq!(trace["complete"], sdk == Sdk::WithPlugin);
        assert_eq!(gaps(&trace), expected_gaps);
    }
}

#[tokio::test]
async fn stock_exporters_deliver_five_mebibytes_by_grpc_and_json_with_gzip() {
    let cluster = Cluster::up(&["--agent-flags", "--otlp-export-delay 2s", "--pool-size", "64MiB"]);
    let quick = [("OTEL_BSP_SCHEDULE_DELAY", "1000"), ("OTEL_TRACES_EXPORTER", "otlp")];
    let json = [("OTEL_EXPORTER_OTLP_PROTOCOL", "http/json"), ("OTEL_EXPORTER_OTLP_COMPRESSION", "gzip")];
    let flask = Service::flask(&cluster, Sdk::Stock, &quick);
    let node = Service::node(&cluster, Sdk::Stock, &[quick, json].concat());
    let url = format!("http://{}/{}?spans=40&bytes={}", flask.address, node.address, 128 << 10);
    let echo: Value = client().get(url).send().await.unwrap().json().await.unwrap();
    let trace = cluster.stored(&echo["traceparent"].as_str().unwrap()[3..35]).await;
    let spans = spans(&trace);
    let work = spans.iter().filter(|span| span["name"] == "work");
    let padding = work.map(|span| span["attributes"][0]["value"]["stringValue"].as_str().unwrap().len());
    assert_eq!(padding.sum::<usize>(), 5 << 20);
    assert_eq!(BTreeSet::from_iter(spans.iter().map(|span| span["spanId"].as_str())).len(), 43);
}
