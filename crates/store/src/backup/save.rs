//! Making a backup of a store that goes on taking writes.
//!
//! Each group is copied from its leader, up to a position that was committed while the command ran. The order of those
//! positions keeps the copies consistent with each other:
//!
//! 1. The fleet's group goes first, so the ledger counts no commit that a shard's copy lacks.
//! 2. Each shard is copied whole up to a first barrier.
//! 3. Up to a second barrier, only [bodies](crate::placement) are kept. A body commits before its head, so every head in
//!    the backup has its body.
//! 4. Once all are copied, each gets the last move that its shard has made. Entries that moved meanwhile may have left the logs
//!    before they were copied, and so may the bodies of copied heads.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use openraft::{EntryPayload, LogIdOptionExt};

use super::{MANIFEST_FILE, Manifest, PATIENCE, Page, append_move, close};
use crate::disk::log::{Base, Limits, Log};
use crate::disk::{self, small};
use crate::node::group_dir;
use crate::protocol::Inner;
use crate::raft::{Command, Entry, Group, Note, generation_of};
use crate::replica::bucket::read_published;
use crate::view::View;

pub(super) const LIMITS: Limits = Limits { bytes: 128 << 20, age: Duration::MAX };

pub async fn save(view: &View, dir: &Path) -> anyhow::Result<String> {
    let layout = view.layout().context("these nodes are in no cluster, or not in the same one")?;
    let is_empty = disk::create_dir(dir).and_then(|()| Ok(dir.read_dir()?.next().is_none()));
    let is_empty = is_empty.with_context(|| format!("cannot use {}", dir.display()))?;
    ensure!(is_empty, "{} is not empty: give each backup a new folder", dir.display());
    let (fleet, folder) = (layout.fleet_group(), Arc::new(File::open(dir)?));
    let open = |group| Log::open(&group_dir(dir, group), LIMITS, folder.clone()).map(Arc::new);
    let logs = (0..=fleet).map(open).collect::<Result<Vec<_>, _>>()?;

    let end = barrier(view, fleet).await?;
    copy(view, fleet, &logs[fleet as usize], end, end).await?;
    let barriers = || try_join_all((0..fleet).map(|shard| barrier(view, shard)));
    let (first, second) = (barriers().await?, barriers().await?);
    let shards = (0..).zip(&logs).zip(first.iter().copied().zip(second));
    try_join_all(shards.map(|((shard, log), (first, second))| copy(view, shard, log, first, second))).await?;
    let shards = (0..).zip(&logs).zip(first);
    try_join_all(shards.map(|((shard, log), whole_through)| add_last_move(view, shard, log, whole_through))).await?;
    join_all(logs.iter().map(|log| close(log))).await;

    let latest = view.layout().filter(|latest| latest.cluster.matches(layout.cluster));
    let latest = latest.context("the store was made anew during the backup")?;
    let statuses = view.live().into_iter().map(|(_, status)| status);
    let past = statuses.max_by_key(|status| status.uptime_ms).context("no store node answers")?.past.clone();
    let ends = logs.iter().map(|log| log.last()).collect();
    let manifest = Manifest::of(&latest, past, ends);
    small::save(&dir.join(MANIFEST_FILE), &manifest).context("cannot write the manifest")?;
    let megabytes = logs.iter().map(|log| log.disk_bytes()).sum::<u64>().div_ceil(1_000_000);
    Ok(format!("Backed up cluster {} to {}: {fleet} shards, {megabytes} MB.", latest.cluster, dir.display()))
}

/// A position that has everything which the group committed before this call.
async fn barrier(view: &View, group: Group) -> anyhow::Result<u64> {
    Ok(view.call_leader(group, &Inner::Barrier(group).into(), None, PATIENCE).await?)
}

/// Copies the group's log up to `through`. After `whole_through` it keeps only bodies.
async fn copy(view: &View, group: Group, log: &Arc<Log>, whole_through: u64, through: u64) -> anyhow::Result<()> {
    while log.last().index() < Some(through) {
        let request = Inner::Page { group, after: log.last(), through }.into();
        let page = view.call_leader::<Option<Page>>(group, &request, None, PATIENCE).await?;
        let mut page = page.ok_or_else(|| anyhow!("{} lost entries during the backup: try again", view.name(group)))?;
        if let Page::Entries(entries) = &mut page {
            entries.iter_mut().filter(|entry| entry.log_id.index > whole_through).for_each(blank_unless_body);
        }
        page.add_to(log).await.with_context(|| format!("cannot save {}", view.name(group)))?;
    }
    Ok(())
}

/// Adds the shard's last move to its copy, unless that is among the entries up to `whole_through`.
async fn add_last_move(view: &View, shard: Group, log: &Log, whole_through: u64) -> anyhow::Result<()> {
    let request = Inner::Base(shard, barrier(view, shard).await?).into();
    let base: Base = view.call_leader(shard, &request, None, PATIENCE).await?;
    let later = read_published(&base)?.0.filter(|(position, _)| *position > whole_through);
    let (Some(moved), Some(end), Some(copied)) = (later, base.last, log.last()) else { return Ok(()) };
    let request = Inner::Holds(shard, copied, generation_of(base.last)).into();
    let is_held: bool = view.call_leader(shard, &request, None, PATIENCE).await?;
    ensure!(is_held, "{} lost entries during the backup: try again", view.name(shard));
    append_move(log, end.leader_id, moved).await.with_context(|| format!("cannot save {}", view.name(shard)))
}

fn blank_unless_body(entry: &mut Entry) {
    if Command::of(entry).is_some_and(|command| !command.is_like(&Note::Body)) {
        entry.payload = EntryPayload::Blank;
    }
}
