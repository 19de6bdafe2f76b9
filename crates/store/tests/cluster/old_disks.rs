//! A replica never acts on a membership from the time when it was its group's only voter.

use std::time::Duration;

use crate::harness::{Cluster, copy};

#[tokio::test]
async fn a_copy_from_when_a_node_was_alone_does_not_found_a_second_cluster() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let (mut writer, old) = (cluster.writer(), cluster.dir.path().join("old"));
    writer.store(5).await;
    cluster.stop(0).await;
    copy(&cluster.data(0), &old);
    cluster.run(0);
    for _ in 0..2 {
        let node = cluster.add();
        cluster.run(node);
    }
    cluster.settle().await;
    writer.store(20).await;

    // The node's settings and its disk name no other node. It learns of them only when they call.
    cluster.crash(0).await;
    copy(&old, &cluster.data(0));
    cluster.run(0);
    let (&trace, name) = writer.stored.last_key_value().unwrap();
    loop {
        match cluster.read(0, trace, "1").await {
            Err((0 | 503, _)) => tokio::time::sleep(Duration::from_millis(5)).await,
            answer => break assert_eq!(answer, Ok(vec![name.clone()])),
        }
    }
    cluster.settle().await;
    writer.store(5).await;
    cluster.check(&cluster.up(), &writer.stored).await;
}
