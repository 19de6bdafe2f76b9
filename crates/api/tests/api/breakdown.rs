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
}
