//! Follows each coordinator second by second: how much of its cap it uses and, for a file, all its metrics.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use futures::future::try_join_all;

use crate::cluster::Node;
use crate::watch::Subject;

/// Returns each coordinator's rise of `used_s` in each second. A line of the file has one second of one coordinator. It
/// lacks the metrics if the coordinator gave none within that second.
pub async fn record(
    subject: &Subject,
    coordinators: &[Node],
    used_s: impl Fn(&Node) -> f64,
    until_s: u32,
    path: Option<&Path>,
) -> Result<Vec<Vec<f64>>> {
    let create = |path: &Path| File::create(path).with_context(|| format!("cannot write {}", path.display()));
    let (file, clock) = (path.map(create).transpose()?, subject.clock);
    let follow = async |node: &Node| {
        clock.reach(0.0).await;
        let (mut before_s, mut shares) = (used_s(node), Vec::new());
        for second in 1..=until_s {
            clock.reach(second.into()).await;
            let now_s = used_s(node);
            let used = (1e3 * (now_s - std::mem::replace(&mut before_s, now_s)).max(0.0)).round() / 1e3;
            shares.push(used);
            let Some(mut file) = file.as_ref() else { continue };
            let left = clock.until(u64::from(second) * 1_000_000 + 950_000);
            let metrics = tokio::time::timeout(left, subject.coordinator_api.metrics(&node.http)).await;
            let metrics = metrics.ok().and_then(Result::ok);
            let metrics = metrics.as_ref().map(|metrics| metrics.series("backtrail_coordinator_"));
            let line = serde_json::json!({"second": second, "node": node.name, "cap_used": used, "metrics": metrics});
            file.write_all(format!("{line}\n").as_bytes())?;
        }
        Ok(shares)
    };
    try_join_all(coordinators.iter().map(follow)).await
}
