//! A node that answers, but slowly.

use std::sync::atomic::Ordering::Relaxed;

use crate::harness::{Cluster, until};

#[tokio::test]
async fn a_slow_node_loses_the_lead_and_gets_it_back_when_it_has_recovered() {
    let cluster = Cluster::start(3, |_| {}).await;
    let (mut writer, leads) = (cluster.writer(), async || cluster.describe(0).await["leads"] != 0);
    until("it leads", &leads).await;
    cluster.stores[0].is_far.store(true, Relaxed);
    until("it is slow, and leads nothing", async || {
        writer.store(3).await;
        cluster.describe(0).await["slow"] == true && !leads().await
    })
    .await;
    cluster.check(&[0], &writer.stored).await;
    assert_eq!(cluster.read(0, 1.into(), "1").await, Err((404, "unknown".into())));
    let found = cluster.get(0, "/api/v1/traces?limit=3").await.1;
    assert_eq!(found["traces"].as_array().map(Vec::len), Some(3), "{found}");
    assert!(cluster.metric(0, "proxied_requests_total").await > 0);

    cluster.stores[0].is_far.store(false, Relaxed);
    until("it leads again", &leads).await;
    writer.store(3).await;
    cluster.check(&cluster.up(), &writer.stored).await;
}
