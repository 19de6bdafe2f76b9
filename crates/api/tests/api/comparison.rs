//! Naming a slow trace's dependency, and putting the trace beside a usual one.

use backtrail_model::{Basis, Cause, Class, RootCause, Seal, Site};
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::{Value, json};

use crate::support::*;

fn timed(span: Span, kind: i32, from_ms: u64, ms: u64) -> Span {
    let start = START_NS + from_ms * 1_000_000;
    Span { kind, start_time_unix_nano: start, end_time_unix_nano: start + ms * 1_000_000, ..span }
}

/// A slow request that waits so long for a database, and then makes these further calls of 1 ms.
fn request(trace: u64, ms: u64, database: &str, further: &[&str]) -> Seal {
    let pairs = [("db.system.name", "postgresql"), ("db.namespace", "tariffs"), ("server.address", database)];
    let select = Span { attributes: pairs.map(|(key, value)| text(key, value)).into(), ..span(3, 2, "SELECT") };
    let calls = (10..).zip(further).map(|(id, name)| timed(span(id, 1, name), 3, ms + id, 1));
    let own = [timed(span(1, 0, "quote"), 2, 0, ms + 20)].into_iter().chain(calls);
    // The clock of `rates` is a minute ahead.
    let callee = [
        timed(span(2, 1, "lookup"), 2, 60_001, ms + 2),
        timed(select, if database == "db-2" { 1 } else { 3 }, 60_002, ms),
    ];
    let mut seal = seal(trace, 0, vec![group("host-0", "gateway", own), group("host-1", "rates", callee)]);
    let site = Site { service: "rates".into(), operation: "SELECT".into(), host: "host-1".into(), span: 3 };
    seal.headline.cause = Some(RootCause { basis: Basis::Wait, site, error: "".into() }.into());
    seal.headline.duration_ns = (ms + 20) * 1_000_000;
    (seal.class, seal.triggers[0].class, seal.triggers[0].cause.rule) = (Class::Slow, Class::Slow, "slow".into());
    seal
}

fn baseline(trace: u64, ms: u64, rule: &str) -> Seal {
    let mut seal = request(trace, ms, "db-1", &["cache", "audit"]);
    seal.triggers[0].cause = Cause { rule: Cause::baseline_rule(rule), ..Cause::default() };
    seal
}

#[tokio::test]
async fn a_wait_for_a_dependency_names_it_in_reads_searches_and_counts() {
    let node = Node::start().await;
    let mut own_work = request(1, 900, "db-1", &[]);
    own_work.headline.cause.as_mut().unwrap().site =
        Site { service: "rates".into(), operation: "lookup".into(), host: "host-1".into(), span: 2 };
    node.put(&[own_work, request(2, 900, "db-1", &[]), request(3, 900, "db-1", &[]), request(4, 900, "db-2", &[])]);
    let [first, second] = ["postgresql tariffs at db-1", "postgresql tariffs at db-2"];
    assert_eq!(node.ok("/api/v1/traces/2").await["cause"]["dependency"], first);
    let listed = node.ok("/api/v1/traces").await;
    let named = Vec::from_iter(items(&listed["traces"]).map(|trace| trace["cause"]["dependency"].as_str()));
    assert_eq!(named, [Some(second), Some(first), Some(first), None]);
    assert_eq!(node.ok("/api/v1/kinds").await["kinds"][0]["example_dependency"], second);
    let counted = node.ok("/api/v1/breakdown?by=dependency").await;
    assert_eq!(counted["values"][0], json!({"value": first, "traces": 2, "resource_of": null}));
    assert_eq!(node.ok(&format!("/api/v1/kinds?cause=dependency={first}")).await["total"], 2);
}

fn lines(comparison: &Value) -> Vec<String> {
    let line = |step: &Value| {
        let [own, usual] = ["trace", "usual"].map(|side| step[side]["duration_ns"].as_u64().unwrap() / 1_000_000);
        format!("{} {} {own} {usual} {}", step["depth"], step["name"], step["differences"]).replace('"', "")
    };
    items(&comparison["steps"]).map(line).collect()
}

#[tokio::test]
async fn a_slow_trace_is_put_beside_the_median_baseline_from_before_it() {
    let node = Node::start().await;
    node.put(&[request(5000, 900, "db-1", &["cache", "cache", "retry"])]);
    let path = format!("/api/v1/traces/{:x}/comparison", 5000);
    let without = node.ok(&path).await;
    assert_eq!((&without["usual"], &without["chosen_among"]), (&Value::Null, &json!(0)));
    node.put(&[baseline(9000, 700, "search")]);
    assert_eq!(node.ok(&path).await["usual"]["duration_ns"], 720_000_000, "a later baseline is better than none");

    let mut elsewhere = baseline(5, 1, "standing");
    elsewhere.headline.operation = "track".into();
    node.put(&[1, 2, 3].map(|trace| baseline(trace, [30, 10, 500][trace as usize - 1], "standing")));
    let mut of_another_cause = baseline(6, 1, "search");
    of_another_cause.triggers[0].cause.service = "rates".into();
    node.put(&[baseline(4, 1, "search:filtered"), elsewhere, of_another_cause]);
    let comparison = node.ok(&path).await;
    assert_eq!((&comparison["usual"]["duration_ns"], &comparison["chosen_among"]), (&json!(50_000_000), &json!(3)));
    let expected = [
        "0 quote 920 50 []",
        "1 cache 2 1 [more]",
        "1 retry 1 0 [added]",
        "1 lookup 902 32 []",
        "2 SELECT 900 30 [slower]",
        "1 audit 0 1 [absent]",
    ];
    assert_eq!(lines(&comparison), expected);
    assert_eq!(comparison["steps"][4]["trace"]["dependency"], "postgresql tariffs at db-1");
    let reversed = node.ok(&format!("/api/v1/traces/1/comparison?with={:x}", 5000)).await;
    assert!(lines(&reversed).contains(&"2 SELECT 30 900 [faster]".into()), "{:?}", lines(&reversed));
    assert_eq!(node.get("/api/v1/traces/1/comparison?with=abc").await.0, 404);
}

#[tokio::test]
async fn a_loop_of_parents_is_compared_and_a_large_trace_is_shortened_or_refused() {
    let node = Node::start().await;
    let ring = |count: u64| group("host-0", "gateway", (1..=count).map(move |id| span(id, id % count + 1, "again")));
    node.put(&[seal(1, 0, vec![ring(3)]), seal(2, 0, vec![ring(20_000)]), seal(3, 0, vec![ring(50_001)])]);
    assert_eq!(lines(&node.ok("/api/v1/traces/1/comparison?with=1").await).len(), 3);
    let long = node.ok("/api/v1/traces/2/comparison?with=1").await;
    assert_eq!((lines(&long).len(), &long["omitted_steps"]), (1000, &json!(19_000)));
    assert_eq!(node.get("/api/v1/traces/1/comparison?with=3").await.0, 400);
}
