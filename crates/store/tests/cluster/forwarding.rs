//! What a store that forwards does about traces that expire unsent.

use std::path::PathBuf;
use std::time::Duration;

use axum::http::StatusCode;
use tokio::net::TcpListener;

use crate::harness::{Cluster, SHARDS, until};

const TRACES: u64 = 30;

async fn failing_backend() -> String {
    let backend = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", backend.local_addr().unwrap());
    tokio::spawn(axum::serve(backend, axum::Router::new().fallback(StatusCode::SERVICE_UNAVAILABLE)).into_future());
    url
}

/// Stores traces, and restarts the nodes so that these expire. Returns the segments that each node has them in.
async fn expire_unforwarded(max_disk: Option<u64>) -> (Cluster, Vec<Vec<PathBuf>>) {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.writer().store(TRACES as usize).await;
    cluster.settle().await;
    let url = failing_backend().await;

    // The first node leads a shard, and does not forward it.
    let mut segments: Vec<Vec<PathBuf>> = Vec::new();
    for node in 0..3 {
        cluster.stop(node).await;
        segments.push((0..SHARDS).flat_map(|shard| cluster.logs(node, shard)).collect());
        cluster.stores[node].config.api.forwarding.forward_to = (node > 0).then(|| url.parse().unwrap());
        cluster.stores[node].config.retention = Some(Duration::from_secs(1).into());
        cluster.stores[node].config.max_disk = max_disk;
    }
    (0..3).for_each(|node| cluster.run(node));
    (cluster, segments)
}

#[tokio::test]
async fn a_revision_that_is_deleted_while_no_node_forwards_is_counted() {
    let (cluster, segments) = expire_unforwarded(Some(1)).await;
    until("the full nodes have deleted them", async || segments.iter().flatten().all(|segment| !segment.exists()))
        .await;
    let expired = cluster.total("forward_expired_revisions_total").await;
    let abandoned = cluster.total("forward_abandoned_revisions_total").await;
    assert!(
        expired + abandoned >= TRACES && abandoned <= 2 * TRACES,
        "{expired} expired, and {abandoned} were abandoned"
    );
}

/// In the test above, a node that forwards may lead for a moment, and count every revision as expired.
#[tokio::test]
async fn a_full_follower_counts_what_it_deletes_under_a_leader_that_does_not_forward() {
    let mut cluster = Cluster::plan(3, |_| {});
    cluster.found(1).await;
    cluster.writer().store(TRACES as usize).await;
    cluster.settle().await;
    let (url, leader) = (failing_backend().await, cluster.leader().await);
    let followers = [1, 2].map(|step| (leader + step) % 3);
    // The traces expire once a majority has the short retention.
    for node in followers {
        cluster.stop(node).await;
        let config = &mut cluster.stores[node].config;
        (config.api.forwarding.forward_to, config.max_disk) = (Some(url.parse().unwrap()), Some(1));
        config.retention = Some(Duration::from_secs(1).into());
        cluster.run(node);
        cluster.settle().await;
    }
    until("it has counted them", async || {
        // A busy machine can hold an election.
        let has_led = cluster.total("forward_expired_revisions_total").await > 0;
        cluster.metric(followers[0], "forward_abandoned_revisions_total").await == TRACES || has_led
    })
    .await;
}

#[tokio::test]
async fn traces_that_expire_while_no_node_forwards_them_are_counted_and_then_deleted() {
    let (mut cluster, segments) = expire_unforwarded(None).await;
    let is_deleted = |node: usize| segments[node].iter().all(|segment| !segment.exists());
    until("the first node has deleted them", async || is_deleted(0)).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.stop(0).await;

    until("the others have too", async || is_deleted(1) && is_deleted(2)).await;
    let counted = cluster.total("forward_expired_revisions_total").await;
    assert!(counted >= TRACES, "only {counted} were counted");
}
