//! The disk that the search index takes, and the memory that reads take.

use std::sync::Arc;

use backtrail_model::{Source, SpanGroup};
use bytes::Buf;
use opentelemetry_proto::tonic::common::v1::InstrumentationScope;
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

use crate::search::{all_pages, files, ids, tagged};
use crate::support::*;

#[tokio::test]
async fn small_revisions_of_a_large_trace_add_little_to_the_index() {
    let node = Node::start().await;
    node.put(&[tagged(1, 40_000), tagged(2, 1)]);
    node.put(
        &(1..100).map(|base| seal(1, base, tagged(1000 + u64::from(base), 1).spans.to_otlp())).collect::<Vec<_>>(),
    );
    let page = node.ok("/api/v1/traces?attribute=id=1-39999&attribute=id=1050-0&attribute=id=1099-0").await;
    assert_eq!((ids(&page), page["traces"][0]["revision"].as_u64()), (vec![1], Some(100)));
    assert_eq!(all_pages(&node, "attribute=id=2-0").await, [2]);
    assert_eq!(node.ok("/api/v1/kinds?service=absent").await["total"], 0);
    assert!(files(&node, "segment").is_empty(), "a filter of 100 kB has filled a segment");
}

#[tokio::test]
async fn a_large_resource_that_many_groups_share_is_sent_in_bounded_pieces() {
    let node = Node::start().await;
    let resource = Resource { attributes: vec![text("command", &"x".repeat(200_000))], ..Resource::default() };
    let source = Arc::new(Source { resource: resource.encode_to_vec(), ..source("h", "s") });
    let groups = (1..=200).map(|id| SpanGroup { source: source.clone(), ..group("h", "s", [span(id, 0, "step")]) });
    node.put(&[seal(1, 0, groups.collect())]);

    // A bulk read has a frame for each piece.
    let request = node.client.post(format!("{}/api/v1/bulk/traces", node.url)).body(1_u128.to_be_bytes().to_vec());
    let (mut frames, mut lens) = (request.send().await.unwrap().bytes().await.unwrap(), Vec::new());
    while frames.has_remaining() {
        let (_kind, len) = (frames.get_u8(), frames.get_u32_le() as usize);
        frames.advance(len);
        lens.push(len);
    }
    assert!(lens.iter().sum::<usize>() > 40_000_000 && lens.iter().all(|&len| len < 5 << 20), "{lens:?}");
    let ids = decoded_spans(node.protobuf("1").await).into_iter().map(|span| span.span_id[7]);
    assert!(ids.eq(1..=200));
}

#[tokio::test]
async fn readers_of_large_spans_hold_memory_for_their_real_size() {
    let node = Node::start().await;
    let large =
        |id| group("h", "s", [Span { attributes: vec![text("body", &"x".repeat(15 << 20))], ..span(id, 0, "step") }]);
    node.put_chunked(seal(1, 0, Vec::new()), (1..=3).map(large));

    // The budget holds two such readers, so the third is served only once a stalled one has been cut off.
    let mut answers = Vec::new();
    for _ in 0..3 {
        answers.push(node.fetch("/api/v1/traces/1?format=protobuf").await);
    }
    let mut lens = Vec::new();
    for answer in answers.into_iter().rev() {
        lens.push(answer.bytes().await.ok().map(|bytes| bytes.len() >> 20));
    }
    assert!(lens[0] == Some(45) && lens.contains(&None), "{lens:?}");
}

#[tokio::test]
async fn a_group_is_cut_where_its_scope_on_each_span_would_pass_a_piece() {
    let node = Node::start().await;
    let scope = InstrumentationScope { attributes: vec![text("schema", &"x".repeat(200_000))], ..Default::default() };
    let spans = (1..=100).map(|id| span(id, 0, "step").encode_to_vec());
    node.put(&[seal(1, 0, vec![raw_group(Source { scope: scope.encode_to_vec(), ..source("h", "s") }, spans)])]);
    let data = node.protobuf("1").await;
    assert!(data.resource_spans.iter().all(|resource| resource.scope_spans[0].spans.len() <= 21));
    assert!(decoded_spans(data).into_iter().map(|span| span.span_id[7]).eq(1..=100));
    let window = node.ok("/api/v1/traces/1?offset=10&limit=42").await;
    assert_eq!((names(&window).len(), window["more_spans"].as_bool()), (42, Some(true)));
}

#[tokio::test]
async fn many_readers_of_a_small_trace_with_several_revisions_are_served_at_once() {
    let node = Node::start().await;
    let revise = |base: u32| node.put(&[seal(1, base, vec![group("h", "s", [span(u64::from(base) + 1, 0, "step")])])]);
    let positions: Vec<u64> = (0..5).map(revise).collect();
    node.store.state().stuck.insert(positions[0]);
    let reads = (0..150).map(|_| Box::pin(node.fetch("/api/v1/traces/1?revision=latest")));
    tokio::select! {
        (answer, ..) = futures::future::select_all(reads) => panic!("a reader got {}", answer.status()),
        () = until(async || node.store.state().stuck_reads >= 150) => {}
    }
}
