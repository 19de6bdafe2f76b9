//! The folder of a replica that could not be read, and was rebuilt from its only partner.
//!
//! The partner had all that the replica had marked as committed. Its disk may have been rolled back, though, and then only this
//! folder has the commits after the mark. So the node keeps trying it, and deletes it once the group has everything in it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use backtrail_node::throttled;
use openraft::LogIdOptionExt;
use tokio::time::sleep;

use super::{GivenUp, Handover, Winner};
use crate::disk::log::ReadOnlyLog;
use crate::node::Context;
use crate::raft::Group;
use crate::{blocking, disk};

const PREFIX: &str = "unreadable-";
const BETWEEN_TRIES: Duration = Duration::from_secs(60);

pub fn aside_dir(context: &Context, group: Group) -> PathBuf {
    context.data_dir.join(format!("{PREFIX}{group}-{}", context.now_us()))
}

fn group_of(dir: &Path) -> Option<Group> {
    dir.file_name()?.to_str()?.strip_prefix(PREFIX)?.split_once('-')?.0.parse().ok()
}

impl Context {
    pub(in crate::node) async fn keep_trying_aside(&self) {
        loop {
            let data_dir = self.data_dir.clone();
            let list = move || Vec::from_iter(data_dir.read_dir().into_iter().flatten().flatten().map(|it| it.path()));
            for dir in blocking(list).await {
                let Some(group) = group_of(&dir) else { continue };
                if let Err(error) = self.hand_over_aside(group, dir.clone()).await {
                    throttled!(warn, dir = %dir.display(), %error, "keeping a log that the cluster may lack some of");
                }
            }
            sleep(BETWEEN_TRIES).await;
        }
    }

    async fn hand_over_aside(&self, group: Group, dir: PathBuf) -> anyhow::Result<()> {
        let read = dir.clone();
        let ReadOnlyLog { log, mark, .. } = blocking(move || ReadOnlyLog::open(&read, None)).await?;
        let (first, winner) = (mark.next_index(), Winner { context: self, group, is_other_node: false });
        let left = Handover::new(winner, GivenUp::Aside(log.into()), 0).run(first).await?;
        ensure!(left == 0, "the cluster has not taken {left} of its traces");
        tracing::info!(dir = %dir.display(), "the cluster has all of a log that was set aside; deleting it");
        Ok(blocking(move || disk::remove(&dir)).await?)
    }
}
