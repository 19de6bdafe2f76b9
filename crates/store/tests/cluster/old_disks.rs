//! A replica never acts on a membership from the time when it was its group's only voter.

use crate::harness::{Cluster, copy, until};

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
    cluster.introduce_all_to(0).await;
    cluster.settle().await;
    writer.store(20).await;

    // The disk names no other node, and none of them answers or calls.
    for node in 0..3 {
        cluster.crash(node).await;
    }
    copy(&old, &cluster.data(0));
    cluster.run(0);
    until("it serves its API", async || cluster.get(0, "/api/v1/cluster").await.0 == 200).await;
    let (sent, (&trace, name)) = (writer.send(5), writer.stored.last_key_value().unwrap());
    assert_eq!(cluster.try_read(0, trace).await.map_err(|(status, _)| status), Err(503));
    assert_eq!(cluster.metric(0, "led_groups").await, 0);

    (1..3).for_each(|node| cluster.run(node));
    assert_eq!(cluster.read(0, trace, "1").await, Ok(vec![name.clone()]));
    writer.collect(sent).await;
    cluster.settle().await;
    cluster.check(&cluster.up(), &writer.stored).await;
}

#[tokio::test]
async fn a_cluster_of_one_takes_in_no_node_that_a_copy_of_its_disk_would_not_wait_for() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    let stores = async |cluster: &Cluster| cluster.get(1, "/api/v1/cluster").await.1["stores"].as_array().map(Vec::len);
    let node = cluster.add();
    cluster.run(node);
    until("the new node has reached the first", async || stores(&cluster).await.is_some()).await;
    // The first node plans the layout eight times in this time.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(stores(&cluster).await, Some(1));

    cluster.introduce_all_to(0).await;
    cluster.settle().await;
    assert_eq!(stores(&cluster).await, Some(2));
}
