//! Counts by a key, and distinctive values.

use backtrail_model::{Basis, Cause, Class, RootCause, Seal, Site};
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::{Value, json};

use crate::support::*;

/// A request through `gateway`, whose span has the country, to `rates`, whose span is the cause.
fn request(trace: u64, host: &str, country: &str, operation: &str) -> Seal {
    let entry =
        Span { attributes: vec![text("country", country), text("parcel", &trace.to_string())], ..span(1, 0, "quote") };
    let lookup = Span { attributes: vec![text("table", operation)], ..span(2, 1, operation) };
    let call = Span { kind: 3, attributes: vec![text("table", "remote")], ..span(3, 2, operation) };
    let mut seal = seal(trace, 0, vec![group("edge", "gateway", [entry]), group(host, "rates", [call, lookup])]);
    let site = Site { service: "rates".into(), operation: operation.into(), host: host.into(), span: 2 };
    seal.headline.cause = Some(RootCause { basis: Basis::Failure, site, error: "KeyError".into() }.into());
    seal
}

fn pairs(list: &Value, fields: [&str; 2]) -> Value {
    items(list).map(|item| json!(fields.map(|field| &item[field]))).collect()
}

#[tokio::test]
async fn traces_are_counted_exactly_by_a_value_of_their_cause() {
    let node = Node::start().await;
    node.put(&Vec::from_iter((1..=30).map(|trace| request(trace, if trace > 10 { "b" } else { "a" }, "NO", "lookup"))));
    for (query, values, without) in [
        ("by=host", json!([["b", 20], ["a", 10]]), 0),
        ("by=host.name", json!([["b", 20], ["a", 10]]), 0),
        ("by=country&host=a", json!([["NO", 10]]), 0),
        ("by=host&attribute=parcel<13", json!([["a", 10], ["b", 2]]), 0),
        ("by=colour", json!([]), 30),
        ("by=host&class=slow", json!([]), 0),
    ] {
        let found = node.ok(&format!("/api/v1/breakdown?{query}")).await;
        assert_eq!((pairs(&found["values"], ["value", "traces"]), &found["without_value"]), (values, &json!(without)));
        assert_eq!(found["examined"], found["total"], "{query}");
    }
    assert_eq!(node.get("/api/v1/breakdown?by=a&by=b").await.0, 400);
}

#[tokio::test]
async fn a_large_search_is_sampled_from_all_its_time_and_says_so() {
    let node = Node::start().await;
    node.put(&Vec::from_iter(
        (1..=3000).map(|trace| request(trace, if trace > 1000 { "new" } else { "old" }, "NO", "lookup")),
    ));
    let found = node.ok("/api/v1/breakdown?by=host").await;
    let (examined, old) = (found["examined"].as_f64().unwrap(), found["values"][1]["traces"].as_f64().unwrap_or(0.0));
    assert!(
        found["total"] == 3000 && examined <= 2000.0 && (old - examined / 3.0).abs() <= 2.0 * examined.sqrt(),
        "{found}"
    );
}

#[tokio::test]
async fn distinctive_values_are_those_that_healthy_requests_of_the_same_operation_lack() {
    let node = Node::start().await;
    node.put(&Vec::from_iter((1..=20).map(|trace| request(trace, "b", "NO", "lookup"))));
    let found = node.ok("/api/v1/breakdown?class=error").await;
    assert_eq!(json!([found["distinctive"], found["usual_from"], found["total"]]), json!([[], null, 20]));

    let healthy = |trace: u64| {
        let (host, country) = (["a", "b"][trace as usize % 2], ["NO", "GB", "GB", "FR"][trace as usize / 2 % 4]);
        let mut seal = request(trace, host, country, if trace < 140 { "lookup" } else { "reload" });
        seal.triggers[0].class = Class::Slow;
        seal.triggers[0].cause = Cause { rule: Cause::baseline_rule("search"), ..Cause::default() };
        seal
    };
    node.put(&Vec::from_iter((100..180).map(healthy)));
    let found = node.ok("/api/v1/breakdown?class=error").await;
    assert_eq!(pairs(&found["distinctive"], ["key", "value"]), json!([["country", "NO"], ["host.name", "b"]]));
    assert!((found["distinctive"][0]["usual_share"].as_f64().unwrap() - 0.25).abs() < 1e-9);
    assert_eq!(pairs(&found["distinctive"], ["share", "resource_of"]), json!([[1.0, null], [1.0, "rates"]]));
    assert_eq!(json!([found["usual_from"], found["usual_examined"]]), json!(["baseline", 40]));
    assert_eq!(node.ok("/api/v1/kinds?class=baseline").await["total"], 80);
    let trace = node.ok(&format!("/api/v1/traces/{:032x}", 100)).await;
    assert_eq!([&trace["class"], &trace["triggers"][0]["class"]], ["baseline"; 2]);

    // These were kept for their country.
    node.put(&Vec::from_iter((200..400).map(|trace| {
        let mut seal = Seal { triggers: healthy(trace).triggers, ..request(trace, "a", "NO", "lookup") };
        seal.triggers[0].cause.rule = Cause::baseline_rule("search:filtered");
        seal
    })));
    assert_eq!(node.ok("/api/v1/breakdown?class=error").await["distinctive"], found["distinctive"]);
}

async fn counts(node: &Node, query: &str) -> Value {
    pairs(&node.ok(&format!("/api/v1/breakdown?{query}")).await["values"], ["value", "traces"])
}

#[tokio::test]
async fn a_cause_inherits_from_its_ancestors_however_large_deep_or_wide_its_trace() {
    let node = Node::start().await;
    let filler = |first: u64| {
        let row = |id| Span { attributes: vec![text("query", &format!("{id:01000}"))], ..span(id, 1, "INSERT") };
        group("a", "rates", (first..first + 2500).map(row))
    };
    let keys = (0..300).map(|number| text(&format!("key {number}"), "")).chain([text("tenant", "acme")]);
    let entry = group("edge", "gateway", [Span { attributes: keys.collect(), ..span(1, 0, "import") }]);
    let nested = group("a", "rates", (2..100).map(|id| span(id, if id == 99 { 1 } else { id + 1 }, "lookup")));
    let mut groups = [filler(1000), nested, filler(4000), entry, filler(7000)];
    for trace in [1, 2] {
        let headline = request(trace, "a", "NO", "lookup").headline;
        node.put_chunked(Seal { headline, ..seal(trace, 0, Vec::new()) }, groups.clone());
        groups.reverse();
    }
    // A busy machine may read only some of the traces in a breakdown's time.
    let mut found = Value::Null;
    until(async || {
        found = node.ok("/api/v1/breakdown?by=tenant").await;
        found["examined"] == 2
    })
    .await;
    assert_eq!(pairs(&found["values"], ["value", "traces"]), json!([["acme", 2]]));
}

#[tokio::test]
async fn a_service_that_did_not_answer_does_not_get_its_callers_resource() {
    let node = Node::start().await;
    let timeout = |trace, host: &str| {
        let call = Span { kind: 3, attributes: vec![text("country", "NO")], ..span(1, 0, "GET") };
        let callee = (!host.is_empty()).then(|| group(host, "depots", [span(2, 1, "capacity")]));
        let mut seal = seal(trace, 0, [group("edge", "routing", [call])].into_iter().chain(callee).collect());
        let site = Site { service: "depots".into(), operation: "GET".into(), host: host.into(), span: 1 };
        seal.headline.cause = Some(RootCause { basis: Basis::Missing, site, error: "HTTP 504".into() }.into());
        seal
    };
    node.put(&[timeout(1, "far"), timeout(2, "")]);
    assert_eq!(counts(&node, "by=host.name").await, json!([["far", 1]]));
    assert_eq!(counts(&node, "by=country").await, json!([["NO", 2]]));
}

#[tokio::test]
async fn the_cause_filter_finds_exactly_the_traces_that_a_value_counts() {
    let node = Node::start().await;
    let long = "x".repeat(300);
    // Every request passes through `edge`, and has a span whose table is `remote`.
    node.put(&[request(1, "edge", &long, "remote"), request(2, "a", "=7", "lookup"), request(3, "a", "", "lookup")]);
    for key in ["host", "host.name", "service", "operation", "table", "country"] {
        for row in items(&counts(&node, &format!("by={key}")).await) {
            let filter = format!("cause={key}=={}", row[0].as_str().unwrap());
            let listed = items(&node.ok(&format!("/api/v1/traces?{filter}&draft=true")).await["traces"]).count();
            assert_eq!(row[1], listed, "{filter}");
            assert_eq!(row[1], node.ok(&format!("/api/v1/kinds?{filter}")).await["total"], "{filter}");
            assert_eq!(counts(&node, &format!("by={key}&{filter}")).await, json!([row]));
        }
    }
    assert_eq!(node.ok("/api/v1/kinds?service=rates&cause=service=gateway").await["total"], 0);
    for bad in ["host", "host!=a", &["host=a"; 9].join("&cause=")] {
        assert_eq!(node.get(&format!("/api/v1/traces?cause={bad}")).await.0, 400, "{bad}");
    }
}

#[tokio::test]
async fn traces_that_were_kept_for_other_trouble_or_by_hand_are_not_usual() {
    let node = Node::start().await;
    node.put(&Vec::from_iter((1..=20).map(|trace| request(trace, "b", "GB", "lookup"))));
    let other = |trace: u64| {
        let mut seal = request(trace, "a", "NO", "lookup");
        seal.headline.cause.as_mut().unwrap().site = Site { service: "gateway".into(), span: 1, ..Site::default() };
        seal.triggers[0].class = [Class::Error, Class::Slow, Class::Manual][trace as usize % 3];
        seal.triggers[0].cause.threshold_ns = trace.is_multiple_of(2).then_some(1);
        seal
    };
    node.put(&Vec::from_iter((100..160).map(other)));
    let found = node.ok("/api/v1/breakdown?host=b").await;
    assert_eq!(json!([found["distinctive"], found["usual_from"]]), json!([[], null]));
}

#[tokio::test]
async fn a_baselines_requests_that_are_as_slow_as_the_flagged_ones_are_not_usual() {
    let node = Node::start().await;
    let timed = |trace: u64| {
        let (host, duration_ns) = if trace <= 40 { ("b", 900_000_000) } else { ("a", 20_000_000) };
        let mut seal = request(trace, host, "GB", "lookup");
        (seal.triggers[0].class, seal.headline.duration_ns) = (Class::Slow, duration_ns);
        seal.triggers[0].cause.rule = "slow".into();
        seal.triggers[0].cause.threshold_ns = Some(50_000_000);
        if trace > 20 {
            seal.triggers[0].cause = Cause { rule: Cause::baseline_rule("search"), ..Cause::default() };
        }
        seal
    };
    node.put(&Vec::from_iter((1..=80).map(timed)));
    let found = node.ok("/api/v1/breakdown?class=slow").await;
    assert_eq!(pairs(&found["distinctive"], ["value", "usual_share"]), json!([["b", 0.0]]));
}

#[tokio::test]
async fn a_baseline_stays_whole_beside_traces_that_a_rule_flagged_for_an_inner_span() {
    let node = Node::start().await;
    let timed = |trace: u64| {
        let (country, duration_ns) = if trace.is_multiple_of(10) { ("NO", 20_000_000) } else { ("GB", 100_000_000) };
        let mut seal = request(trace, "a", country, "lookup");
        (seal.triggers[0].class, seal.headline.duration_ns) = (Class::Slow, duration_ns);
        seal.triggers[0].cause = match trace {
            ..=100 => Cause { rule: "lookup".into(), threshold_ns: Some(5_000_000), ..Cause::default() },
            _ => Cause { rule: Cause::baseline_rule("search"), ..Cause::default() },
        };
        seal
    };
    node.put(&Vec::from_iter((1..=400).map(timed)));
    assert_eq!(node.ok("/api/v1/breakdown?class=slow").await["distinctive"], json!([]));
}

#[tokio::test]
async fn counts_say_when_their_causes_are_approximate() {
    let node = Node::start().await;
    let mut doubtful = request(1, "a", "NO", "book");
    doubtful.headline.is_cause_approximate = true;
    node.put(&[doubtful, request(2, "a", "NO", "lookup"), request(3, "a", "NO", "lookup")]);
    assert_eq!(node.ok("/api/v1/breakdown?by=service").await["approximate"], 1);
    let kinds = node.ok("/api/v1/kinds").await;
    assert_eq!(pairs(&kinds["kinds"], ["operation", "approximate"]), json!([["lookup", false], ["book", true]]));
}

/// A healthy request that a search of the hosts picked by this service and operation.
fn picked_by(service: &str, operation: &str, mut seal: Seal) -> Seal {
    let (rule, service, operation) = (Cause::baseline_rule("search"), service.into(), operation.into());
    (seal.triggers[0].class, seal.triggers[0].cause) =
        (Class::Slow, Cause { rule, service, operation, ..Cause::default() });
    seal
}

#[tokio::test]
async fn a_baseline_that_was_picked_for_another_cause_is_not_usual() {
    let node = Node::start().await;
    node.put(&Vec::from_iter((1..=20).map(|trace| request(trace, "a", "GB", "lookup"))));
    // Only parcels that go abroad pass through customs, or make `rates` convert a currency.
    for (first, service, operation) in [(100, "customs", ""), (200, "rates", "convert")] {
        let abroad = |trace| picked_by(service, operation, request(trace, "a", "NO", "lookup"));
        node.put(&Vec::from_iter((first..first + 40).map(abroad)));
    }
    let found = node.ok("/api/v1/breakdown?class=error").await;
    assert_eq!(json!([found["distinctive"], found["usual_from"]]), json!([[], null]));

    for (first, service, operation) in [(300, "rates", "lookup"), (400, "rates", ""), (500, "gateway", "quote")] {
        let home = |trace| picked_by(service, operation, request(trace, "a", "GB", "lookup"));
        node.put(&Vec::from_iter((first..first + 10).map(home)));
    }
    let found = node.ok("/api/v1/breakdown?class=error").await;
    assert_eq!(json!([found["distinctive"], found["usual_examined"]]), json!([[], 30]));
}

#[tokio::test]
async fn a_breakdown_counts_healthy_requests_only_if_it_is_asked_for_them() {
    let node = Node::start().await;
    node.put(&[request(1, "a", "GB", "lookup"), picked_by("rates", "", request(2, "b", "GB", "lookup"))]);
    assert_eq!(counts(&node, "by=host&service=rates").await, json!([["a", 1]]));
    assert_eq!(node.ok("/api/v1/breakdown?service=rates").await["total"], 1);
    assert_eq!(counts(&node, "by=host&class=baseline").await, json!([["b", 1]]));
}

#[tokio::test]
async fn an_instance_that_did_not_answer_is_counted_under_the_address_that_was_dialled() {
    let node = Node::start().await;
    let refused = |trace, attributes| {
        let entry = Span { attributes: vec![text("server.address", "gateway.example")], ..span(1, 0, "quote") };
        let call = Span { kind: 3, attributes, ..span(2, 1, "GET") };
        let mut seal = seal(trace, 0, vec![group("edge", "gateway", [call, entry])]);
        let site = Site { service: "rates".into(), operation: "GET".into(), host: "".into(), span: 2 };
        seal.headline.cause = Some(RootCause { basis: Basis::Missing, site, error: "refused".into() }.into());
        seal
    };
    node.put(&[refused(1, vec![text("server.address", "10.0.0.7"), text("server.port", "80")]), refused(2, vec![])]);
    assert_eq!(counts(&node, "by=host").await, json!([["no answer from 10.0.0.7:80", 1], ["no answer from rates", 1]]));
    assert_eq!(node.ok("/api/v1/kinds?cause=host=no answer from 10.0.0.7:80").await["total"], 1);
}

#[tokio::test]
async fn a_cause_has_no_value_of_a_span_that_shares_its_id_or_its_parents() {
    let node = Node::start().await;
    let of = |tenant, span| Span { attributes: vec![text("tenant", tenant)], ..span };
    let row = |id| Span { attributes: vec![text("query", &format!("{id:01000}"))], ..span(id, 9, "INSERT") };
    let later = Span { start_time_unix_nano: START_NS + 1_000_000, ..span(1, 9, "audit") };
    let mut groups = [
        group("b", "labels", [of("other", span(2, 9, "print")), of("other", span(1, 9, "fold"))]),
        group("a", "rates", [span(2, 1, "lookup"), of("other", later)]),
        group("a", "rates", (1000..3500).map(row)),
        group("a", "rates", [of("acme", span(1, 0, "quote"))]),
    ];
    for trace in 1..=4 {
        let headline = request(trace, "a", "NO", "lookup").headline;
        node.put_chunked(Seal { headline, ..seal(trace, 0, Vec::new()) }, groups.clone());
        groups.rotate_left(1);
    }
    assert_eq!(counts(&node, "by=tenant").await, json!([["acme", 4]]));
}

/// A healthy request that was picked for passing through this operation of `rates`.
fn baseline(trace: u64, picked_by: &str) -> Seal {
    let mut seal = request(trace, "a", "NO", "lookup");
    let (rule, service) = (Cause::baseline_rule("search"), "rates".into());
    seal.triggers[0].class = Class::Slow;
    seal.triggers[0].cause = Cause { rule, service, operation: picked_by.into(), ..Cause::default() };
    seal
}

#[tokio::test]
async fn a_value_lists_the_traces_that_it_counts_and_no_baselines() {
    let node = Node::start().await;
    node.put(&[request(1, "a", "NO", "lookup"), baseline(2, "lookup"), baseline(3, "lookup")]);
    for (class, traces) in [("", 1), ("baseline", 2)] {
        assert_eq!(counts(&node, &format!("by=country&class={class}")).await, json!([["NO", traces]]));
        let listed = node.ok(&format!("/api/v1/traces?cause=country=NO&class={class}")).await;
        assert_eq!(items(&listed["traces"]).count(), traces);
    }
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: newer baselines of another cause have crowded it out")]
async fn known_issue_a_causes_baseline_is_used_after_other_causes_have_had_theirs() {
    let node = Node::start().await;
    node.put(&[request(1, "a", "GB", "lookup"), baseline(2, "lookup")]);
    node.put(&Vec::from_iter((100..700).map(|trace| baseline(trace, "reload"))));
    let found = node.ok("/api/v1/breakdown?class=error").await;
    assert_eq!(found["usual_examined"], 1, "KNOWN ISSUE: newer baselines of another cause have crowded it out");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: the failure is listed at the time of the search")]
async fn known_issue_a_failure_keeps_its_time_when_a_search_of_the_hosts_keeps_it_again() {
    let node = Node::start().await;
    let mut seal = request(1, "a", "NO", "lookup");
    let mut again = seal.triggers[0].clone();
    (again.class, again.unix_us) = (Class::Manual, again.unix_us + 70_000_000);
    seal.triggers.push(again);
    node.put(&[seal]);
    let listed = &node.ok("/api/v1/traces").await["traces"][0];
    assert_eq!(listed["time"], listed["start"], "KNOWN ISSUE: the failure is listed at the time of the search");
}
