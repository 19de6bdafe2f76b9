//! This release beside others. `.ci/upgrade` runs two real builds.

use backtrail_model::version::Version;
use backtrail_store::admin::Action;

use crate::harness::{Cluster, files};

#[tokio::test]
async fn a_folder_that_requires_a_later_version_is_refused_and_left_as_it_was() {
    let mut cluster = Cluster::start(1, |_| {}).await;
    cluster.writer().store(3).await;
    cluster.admin(Action::RaiseVersion).await.unwrap();
    let described = cluster.answer(0, "/api/v1/cluster").await.1;
    assert_eq!(described["cluster_version"], Version::NEWEST.0);
    assert_eq!(described["stores"][0]["build"]["release"], env!("CARGO_PKG_VERSION"));
    cluster.stop(0).await;

    // Each half of the file has a checksum, the file's format, and then the required version.
    let path = cluster.data(0).join("cluster");
    let file = std::fs::read(&path).unwrap();
    let mut content = file[8..file.len() / 2].to_vec();
    content[1] += 1;
    std::fs::write(path, [&xxhash_rust::xxh3::xxh3_64(&content).to_le_bytes()[..], &content].concat().repeat(2))
        .unwrap();

    let folder = cluster.data(0);
    let contents = || files(&folder).into_iter().map(|path| (std::fs::read(&path).unwrap(), path)).collect::<Vec<_>>();
    let before = contents();
    cluster.run(0);
    let refusal = cluster.refusal(0).await;
    assert!(refusal.contains(&format!("the cluster version has been raised to {}", content[1])), "{refusal}");
    assert!(contents() == before);
}
