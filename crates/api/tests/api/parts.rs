//! Traces whose spans their agents uploaded, and whose seals are manifests.

use std::sync::Arc;

use backtrail_model::{Compact, SpanGroup};
use backtrail_pack::parts::{Batcher, Start, Upload};
use backtrail_span::group;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

use crate::search::all_pages;
use crate::support::*;

/// Uploads one span to the shard, as the first part of a service. Returns its stub, and its batch's position.
fn upload(node: &Node, batcher: &mut Batcher, shard: u32, service: &str, span: Span) -> (SpanGroup, u64) {
    let (source, span, mut bytes) = (source("host-1", service), span.encode_to_vec(), Vec::new());
    group::Writer::default().plain(&span, &mut bytes);
    batcher.add_terms(service, &span);
    batcher.add_part(&source, 1, &mut bytes, false);
    let batch = batcher.cut();
    let position = node.store.commit_batch(shard, batch.bytes.clone());
    let upload = Upload::from(Some(batcher.committed(batch, Start { shard, position, offset: 0 })));
    let compact = Some(Compact { templates: Arc::new(upload), size: span.len() as u32 });
    (SpanGroup { source: source.into(), count: 1, bytes: bytes.into(), compact }, position)
}

#[tokio::test]
async fn a_manifest_is_read_whole_or_not_at_all_and_is_found_by_any_part() {
    let (node, mut batcher) = (Node::start().await, Batcher::default());
    // The second service's definition is short, so its page only lists the first one's.
    let long = "a".repeat(1000);
    let (_, page) = upload(&node, &mut batcher, 0, &long, span(9, 0, "of another trace"));
    let (first, part) = upload(&node, &mut batcher, 1, &long, span(1, 0, "quote"));
    let tagged = Span { attributes: vec![text("order.id", "81724")], ..span(2, 1, "lookup") };
    let (second, other_part) = upload(&node, &mut batcher, 2, "rates", tagged);
    node.put(&[seal(1, 0, vec![first, second]), seal(2, 0, vec![group("host-2", "depot", [span(1, 0, "scan")])])]);

    for lost in [page, part, other_part] {
        node.store.state().lost = [lost].into();
        assert_eq!(node.get("/api/v1/traces/1").await.0, 503, "position {lost}");
    }
    node.store.state().lost.clear();
    assert_eq!(names(&node.ok("/api/v1/traces/1").await), ["quote", "lookup"]);
    for query in ["attribute=order.id=81724", "service=rates&operation=lookup", "host=host-1"] {
        assert_eq!(all_pages(&node, query).await, [1], "{query}");
    }
    assert!(all_pages(&node, "attribute=order.id=81725").await.is_empty());
}
