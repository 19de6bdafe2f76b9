//! Search against a plain model of it, and through faults.

use std::path::PathBuf;

use backtrail_api::Config;
use backtrail_model::proto::{self, write_field};
use backtrail_model::{Class, GapReason, Seal, SpanGroup, TraceId};
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::memory::SHARDS;
use crate::output::rich_span;
use crate::support::*;

pub fn ids(page: &Value) -> Vec<u64> {
    items(&page["traces"]).map(|trace| u64::from_str_radix(trace["trace_id"].as_str().unwrap(), 16).unwrap()).collect()
}

pub async fn all_pages(node: &Node, query: &str) -> Vec<u64> {
    let (mut found, mut token) = (Vec::new(), String::new());
    loop {
        let page = node.ok(&format!("/api/v1/traces?{query}&page={token}")).await;
        assert_eq!(page["unreachable_shards"], json!([]));
        found.extend(ids(&page));
        let Some(next) = page["next"].as_str() else { return found };
        token = next.into();
    }
}

/// A trace with `terms` attributes of its own. Many of them fill segments quickly.
pub fn tagged(trace: u64, terms: u64) -> Seal {
    let attributes = (0..terms).map(|term| text("id", &format!("{trace}-{term}"))).collect();
    let (host, service) = (format!("host-{}", trace % 7 + 1), format!("service-{}", trace % 5));
    seal(trace, 0, vec![group(&host, &service, [Span { attributes, ..span(1, 0, &format!("op-{}", trace % 3)) }])])
}

/// Spans of the host `h` and the service `bulk`, with the numbers below `terms` as values of the attribute `n`.
pub fn numbered(terms: u64) -> SpanGroup {
    let (mut array, mut number, mut span) = (Vec::new(), Vec::new(), span(2, 1, "count").encode_to_vec());
    for term in 0..terms {
        number.clear();
        write_field(&mut number, 3, proto::Value::Varint(term));
        write_field(&mut array, 1, proto::Value::Bytes(&number));
    }
    let (mut any, mut pair) = (Vec::new(), Vec::new());
    write_field(&mut any, 5, proto::Value::Bytes(&array));
    write_field(&mut pair, 1, proto::Value::Bytes(b"n"));
    write_field(&mut pair, 2, proto::Value::Bytes(&any));
    write_field(&mut span, 9, proto::Value::Bytes(&pair));
    raw_group(source("h", "bulk"), [span])
}

/// Stores two revisions, each of whose rows has a filter of all of `bulk`. Returns the second one's position.
pub fn put_twice(node: &Node, mut first: Seal, bulk: &SpanGroup) -> u64 {
    let second = Seal { base: 1, spans: Default::default(), ..first.clone() };
    first.spans = first.spans.to_otlp().into_iter().chain([bulk.clone()]).collect();
    node.put(&[first]);
    node.put(&[second])
}

#[tokio::test]
async fn every_filter_finds_exactly_its_traces_newest_first() {
    let (node, mut random) = (Node::start().await, StdRng::seed_from_u64(1));
    let mut seals: Vec<Seal> = (1..=4000).map(|trace| tagged(trace, trace % 40 + 1)).collect();
    for (trace, seal) in (1u64..).zip(&mut seals) {
        // Ten traces share each start, so that pages end among equals.
        seal.headline.start_unix_ns = START_NS + trace / 10 * 1_000_000_000;
        seal.headline.duration_ns = trace % 100 * 1_000_000;
        seal.class = Class::ALL[trace as usize % 11 % 3];
        seal.triggers[0].class = seal.class;
        seal.gaps = [GapReason::Unverified, GapReason::Crashed]
            .get(trace as usize % 13)
            .map(|&r| gap("gone", r, 0))
            .into_iter()
            .collect();
    }
    seals.sort_by_cached_key(|_| random.random::<u32>());
    seals.chunks(90).for_each(|seals| _ = node.put(seals));

    type Model = fn(u64) -> bool;
    let cases: [(&str, Model); 14] = [
        ("service=&limit=1000", |_| true),
        ("service=service-2&limit=97", |t| t % 5 == 2),
        ("service=gateway&operation=quote&limit=1000", |_| true),
        ("service=gateway&operation=op-1", |_| false),
        ("service=service-2&operation=op-1&host=host-4&limit=7", |t| t % 5 == 2 && t % 3 == 1 && t % 7 == 3),
        ("operation=op-0&class=manual", |t| t % 3 == 0 && t % 11 % 3 == 2),
        ("host=gone&verdict=partial", |t| t % 13 == 1),
        ("verdict=unverified", |t| t % 13 == 0),
        ("min_duration=0.097s&max_duration=98ms", |t| [97, 98].contains(&(t % 100))),
        ("start=2027-01-15T08:00:10Z&end=2027-01-15T09:00:12+01:00&limit=3", |t| (100..120).contains(&t)),
        ("attribute=id=1239-39", |t| t == 1239),
        ("attribute=id=1239-39&attribute=id=1239-0&attribute=host.name=host-1", |t| t == 1239),
        ("attribute=id=1239-39&attribute=id=1238-0", |_| false),
        ("attribute=id=absent", |_| false),
    ];
    for (query, model) in cases {
        assert_eq!(
            all_pages(&node, query).await,
            (1..=4000).rev().filter(|&t| model(t)).collect::<Vec<_>>(),
            "{query}"
        );
    }
    for bad in
        ["servce=x", "class=fatal", "min_duration=5", "attribute=x", "start=noon", "limit=0", "page=x", "host=a&host=b"]
    {
        assert_eq!(node.get(&format!("/api/v1/traces?{bad}")).await.0, 400, "{bad}");
    }
}

#[tokio::test]
async fn attributes_of_every_type_and_place_are_found() {
    let node = Node::start().await;
    let mut span = rich_span();
    span.attributes.extend([text("query", "a=b&c"), text("long", &"y".repeat(300))]);
    node.put(&[seal(1, 0, vec![group("h", "a/b <i>", [span])])]);
    let long = format!("long={}", "y".repeat(300));
    let found = ["flag=false", "least=-9223372036854775808", "tenth=0.10", "nan=NaN", "array=1", "array=1.0", "map.k="];
    for attribute in found.into_iter().chain(["a=b", "error=true", "query=a%3Db%26c", "service.name=a/b+<i>", &long]) {
        assert_eq!(all_pages(&node, &format!("attribute={attribute}")).await, [1], "{attribute}");
    }
    for attribute in ["flag=true", "least=-9223372036854775807", "tenth=0.11", "array=2", "k=", "query=a"] {
        assert!(all_pages(&node, &format!("attribute={attribute}")).await.is_empty(), "{attribute}");
    }
    assert_eq!(all_pages(&node, "service=a%2Fb%20%3Ci%3E").await, [1]);
}

#[tokio::test]
async fn a_trace_is_found_once_by_all_that_its_latest_revision_holds() {
    let node = Node::start().await;
    let part = |value: &str| group("h", "s", [Span { attributes: vec![text("part", value)], ..span(1, 0, value) }]);
    let first = Seal { gaps: vec![gap("slowpoke", GapReason::Running, 0)], ..seal(1, 0, vec![part("seal")]) };
    node.put_chunked(first, [part("chunk")]);
    assert_eq!(all_pages(&node, "verdict=partial&host=slowpoke&attribute=part=chunk").await, [1]);
    assert_eq!(node.ok("/api/v1/kinds").await["kinds"][0]["partial"], 1);

    node.put(&[seal(1, 1, vec![part("late")]), seal(1, 1, vec![part("loser")])]);
    let page = node.ok("/api/v1/traces?attribute=part=chunk&attribute=part=seal&attribute=part=late").await;
    assert_eq!((ids(&page), &page["traces"][0]["revision"]), (vec![1], &json!(2)));
    for stale in ["verdict=partial", "host=slowpoke", "attribute=part=loser"] {
        assert!(all_pages(&node, stale).await.is_empty(), "{stale}");
    }
    let kinds = node.ok("/api/v1/kinds").await;
    assert_eq!((&kinds["total"], &kinds["kinds"][0]["partial"]), (&json!(1), &json!(0)));
}

#[tokio::test]
async fn pages_are_not_disturbed_by_later_commits() {
    let node = Node::start().await;
    node.put(&(10..20).map(|trace| tagged(trace, 1)).collect::<Vec<_>>());
    let first = node.ok("/api/v1/traces?limit=5").await;
    let moved = |trace, start_ms: u64| {
        let mut seal = seal(trace, 1, Vec::new());
        seal.headline.start_unix_ns = START_NS + start_ms * 1_000_000;
        seal
    };
    node.put(&[tagged(30, 1), tagged(1, 1), moved(18, 2), moved(11, 40)]);
    let second = node.ok(&format!("/api/v1/traces?limit=5&page={}", first["next"].as_str().unwrap())).await;
    assert_eq!((ids(&first), ids(&second)), (vec![19, 18, 17, 16, 15], vec![14, 13, 12, 11, 10]));
    assert_eq!(all_pages(&node, "limit=1").await, [11, 30, 19, 17, 16, 15, 14, 13, 12, 10, 18, 1]);
}

#[tokio::test]
async fn every_page_counts_a_duration_ago_from_the_time_of_the_first() {
    let node = Node::start().await;
    node.put(&(1..=4).map(|trace| tagged(trace, 1)).collect::<Vec<_>>());
    let first = node.ok("/api/v1/traces?start=10s&limit=2").await;
    node.store.state().elapsed_us = 60_000_000;
    let second = node.ok(&format!("/api/v1/traces?start=10s&limit=2&page={}", first["next"].as_str().unwrap())).await;
    assert_eq!((ids(&first), ids(&second)), (vec![4, 3], vec![2, 1]));
    assert!(all_pages(&node, "start=10s").await.is_empty());
}

#[tokio::test]
async fn a_search_names_the_shards_that_it_could_not_reach() {
    let node = Node::start().await;
    node.put(&(1..=30).map(|trace| tagged(trace, 1)).collect::<Vec<_>>());
    node.store.state().down.insert(1);
    let page = node.ok("/api/v1/traces").await;
    let reachable: Vec<u64> = (1..=30).rev().filter(|&t| TraceId::from(u128::from(t)).shard(SHARDS) != 1).collect();
    let named = json!([{"shard": 1, "error": "shard 1 is down"}]);
    assert_eq!((ids(&page), &page["unreachable_shards"]), (reachable, &named));
    assert_eq!(node.ok("/api/v1/kinds").await["unreachable_shards"], named);
    let jaeger = node.ok("/jaeger/api/traces?service=gateway").await;
    assert_eq!(jaeger["data"][0]["spans"][0]["warnings"], json!(["the search could not reach 1 of 3 shards"]));
    assert_eq!(node.get("/jaeger/api/traces?service=absent").await.0, 503);

    node.store.state().down.extend([0, 2]);
    assert_eq!((node.get("/api/v1/traces").await.0, node.get("/api/v1/kinds").await.0), (503, 503));
}

#[tokio::test]
async fn kinds_count_traces_and_lead_to_them() {
    let node = Node::start().await;
    let failing = |trace| {
        let mut seal = tagged(trace, 1);
        seal.headline.duration_ns = 0;
        seal.triggers[0].cause.error = if trace % 10 == 0 { "rare" } else { "common" }.into();
        seal
    };
    node.put(&(1..=30).map(failing).collect::<Vec<_>>());
    let kinds = node.ok("/api/v1/kinds?start=2027-01-15T08:00:00.011Z").await;
    let shown: Value =
        items(&kinds["kinds"]).map(|kind| json!([kind["service"], kind["error"], kind["count"]])).collect();
    assert_eq!(shown, json!([["gateway", "common", 18], ["gateway", "rare", 2]]));
    assert_eq!(kinds["kinds"][1]["first"], "2027-01-15T08:00:00.020000Z");
    assert_eq!(all_pages(&node, &format!("kind={}", kinds["kinds"][1]["kind"].as_str().unwrap())).await, [30, 20, 10]);
}

/// The index's files that have this extension.
pub fn files(node: &Node, extension: &str) -> Vec<PathBuf> {
    let shards = std::fs::read_dir(node.dir.path()).unwrap();
    let mut paths: Vec<_> =
        shards.flat_map(|shard| shard.unwrap().path().read_dir().unwrap()).map(|f| f.unwrap().path()).collect();
    paths.retain(|path| path.extension().unwrap() == extension);
    paths.sort();
    paths
}

fn segments(node: &Node) -> Vec<PathBuf> {
    files(node, "segment")
}

#[tokio::test]
async fn the_index_survives_restarts_damage_and_retention() {
    let mut node = Node::start().await;
    let bulk = numbered(250_000);
    let positions: Vec<u64> =
        (1..=36).map(|trace| put_twice(&node, tagged(trace, 20_000 + trace * 500), &bulk)).collect();
    let check = async |node: &Node, first: u64| {
        assert_eq!(all_pages(node, "limit=10").await, (first..=36).rev().collect::<Vec<_>>());
        for trace in [1, 7, 20, 36] {
            let found = all_pages(node, &format!("attribute=id={trace}-19999")).await;
            assert_eq!(found, Vec::from_iter((trace >= first).then_some(trace)));
        }
    };
    check(&node, 1).await;
    let written = segments(&node);
    assert!(written.len() >= 6, "{written:?}");

    node = node.restart(Config::default()).await;
    node.store.state().commits_read = 0;
    check(&node, 1).await;
    assert!(node.store.state().commits_read < 36, "the segments were not used");

    let intact = std::fs::read(&written[0]).unwrap();
    let mut flipped = intact.clone();
    flipped[200] ^= 1;
    std::fs::write(&written[0], flipped).unwrap();
    std::fs::remove_file(&written[5]).unwrap();
    check(&node, 1).await;
    assert!(std::fs::read(&written[0]).unwrap() == intact);

    std::fs::write(&written[0], &intact[..10]).unwrap();
    std::fs::write(&written[1], b"").unwrap();
    node = node.restart(Config::default()).await;
    check(&node, 1).await;
    assert_eq!(segments(&node), written);

    std::fs::remove_dir_all(node.dir.path()).unwrap();
    until(async || node.get("/api/v1/traces").await.1["unreachable_shards"] == json!([])).await;
    check(&node, 1).await;
    assert_eq!(segments(&node), written);

    node.store.expire_through(positions[29]);
    check(&node, 31).await;
    assert!(segments(&node).len() <= 3);
}

#[tokio::test]
async fn segments_of_a_log_that_a_restore_replaced_are_dropped() {
    let bulk = numbered(200_000);
    let fill = |node: &Node, traces: std::ops::Range<u64>| {
        traces.for_each(|trace| _ = put_twice(node, tagged(trace, 1), &bulk));
    };
    let mut node = Node::start().await;
    fill(&node, 1..37);
    // The first log that takes its place has other traces at the same positions, and the second is shorter.
    for traces in [101..140, 201..204] {
        all_pages(&node, "").await;
        assert!(segments(&node).len() >= 3);
        let dir = node.dir.clone();
        drop(node);
        node = Node::over(Default::default(), dir, Config::default()).await;
        fill(&node, traces.clone());
        assert_eq!(all_pages(&node, "").await, traces.rev().collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn confirming_a_large_trace_reads_only_the_chunks_that_may_match() {
    let node = Node::start().await;
    let positions =
        node.put_chunked(seal(1, 0, Vec::new()), (1..=50).flat_map(|chunk| tagged(chunk, 10).spans.to_otlp()));
    assert_eq!(all_pages(&node, "").await, [1]);
    node.store.state().bytes_read = 0;
    node.ok("/api/v1/traces/1").await;
    let whole = std::mem::take(&mut node.store.state().bytes_read);
    assert_eq!(all_pages(&node, "attribute=id=50-9").await, [1]);
    assert!(node.store.state().bytes_read < whole / 2);

    node.store.state().lost.insert(positions[49]);
    let page = node.ok("/api/v1/traces?attribute=id=50-9").await;
    assert_eq!((ids(&page), &page["unreachable_shards"][0]["error"]), (vec![], &json!("the pack is lost")));
}
