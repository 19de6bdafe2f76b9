//! Making a new cluster of empty nodes from a backup.
//!
//! The new cluster has an ID of its own, so no node of the old one can take part in it. Each group gets its old log, and then
//! the entries of a group that was founded anew. So it reads `maybe_lost` for a trace that it lacks, as after an abandon.
//! The roster lacks any host that joined after the backup, so it is in doubt until an operator confirms it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use backtrail_archive::Prefix;
use futures::future::{join_all, try_join_all};
use openraft::LogIdOptionExt;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::repair::{Repair, Repaired};
use super::source::Source;
use super::{CALLED_WITHIN, PATIENCE, Page, Step};
use crate::admin::addresses_and_zones;
use crate::beat::BEAT;
use crate::blocking;
use crate::generation::Generation;
use crate::layout::Layout;
use crate::node::founding_layout;
use crate::protocol::{Inner, Request};
use crate::raft::{Command, Entry, Group, Note, generation_of, log_id, node_id, note_entry, refounding_entries};
use crate::replica::bucket::{Moved, owner_of, read_published};
use crate::rpc::Message;
use crate::view::Live;

/// A node lists all of a shard's objects in this time.
const REPAIR_PATIENCE: Duration = Duration::from_mins(15);

struct Restore {
    source: Arc<Source>,
    nodes: Vec<Live>,
    layout: Layout,
    unix_us: u64,
}

/// `nodes` are the founders of the new cluster.
pub async fn restore(
    nodes: Vec<Live>,
    dirs: Vec<PathBuf>,
    is_trial: bool,
    despite_damage: bool,
) -> anyhow::Result<String> {
    let source = Arc::new(blocking(move || Source::open(&dirs, despite_damage)).await?);
    let restore = Restore::plan(source, join_all(nodes.into_iter().map(once_called)).await, is_trial)?;
    let Restore { source, nodes, layout, .. } = &restore;
    let measure = |source: Arc<Source>, group: usize| blocking(move || source.groups[group].replica_bytes());
    let sizes = join_all((0..source.groups.len()).map(|group| measure(source.clone(), group))).await;
    let begin = |node| {
        let bytes =
            sizes.iter().zip(&layout.places).filter(|(_, nodes)| nodes.contains(node)).map(|(bytes, _)| bytes).sum();
        Step::Begin { layout: layout.clone(), bytes }
    };
    try_join_all(layout.members.keys().map(|node| restore.ask(node, begin(node)))).await?;
    let sent = try_join_all((0..=source.shards()).map(|group| restore.send(group))).await?;
    let (damaged, missing) = sent.iter().fold((0, 0), |sums, sent| (sums.0 + sent.0, sums.1 + sent.1));
    let past = || source.manifest.past.clone();
    try_join_all(layout.members.keys().map(|node| restore.ask(node, Step::Prepare(past())))).await?;
    // One founder that starts is enough, since the others hear of the cluster from it.
    let started = join_all(layout.members.keys().map(|node| restore.ask(node, Step::Start))).await;
    started.into_iter().min_by_key(Result::is_err).transpose()?;

    let (old, new, count) = (source.manifest.cluster, layout.cluster, nodes.len());
    let damage = format!(" {damaged} log entries were damaged, and their traces may get 503.");
    let lack = format!(" The bucket did not give {missing} objects, and their traces read maybe_lost or get 503.");
    let damage = [if damaged > 0 { &damage } else { "" }, if missing > 0 { &lack } else { "" }].concat();
    let flaws = (0..).zip(&source.groups).filter_map(|(group, it)| Some(format!(" group-{group} {}.", it.flaw()?)));
    Ok(format!("Restored cluster {old} as cluster {new}, on {count} store nodes.{damage}{}", String::from_iter(flaws)))
}

fn moved_by(entry: &Entry) -> Option<Moved> {
    let note = Command::of(entry).filter(|command| command.unix_us == 0)?.read_note().ok()?;
    if let Note::Moved(moved) = note { Some(moved) } else { None }
}

/// The node with a status from when every running process has had the time to call it.
async fn once_called((peer, status): Live) -> Live {
    sleep(CALLED_WITHIN.saturating_sub(Duration::from_millis(status.uptime_ms))).await;
    let status = peer.next_status().await.filter(|next| next.address == status.address).unwrap_or(status);
    (peer, status)
}

impl Restore {
    fn plan(source: Arc<Source>, nodes: Vec<Live>, is_trial: bool) -> anyhow::Result<Self> {
        let mut clocks: Vec<_> = nodes.iter().map(|(_, status)| status.unix_us).collect();
        clocks.sort_unstable();
        let unix_us = clocks[clocks.len() / 2];
        let (founders, zones) = addresses_and_zones(&nodes);
        let (mut layout, old) = (founding_layout(&founders[0], &founders, &zones, source.shards())?, &source.manifest);
        let generations = source.groups.iter().map(|copies| generation_of(copies.last()));
        let latest = generations.fold(Generation::of(old.layout_version), Generation::max);
        layout.version = latest.next_era().next_start(unix_us / 1_000_000).first_term();
        let earlier = nodes.iter().map(|(_, status)| status.latest_restore).chain(old.cluster.restored_at());
        let date = earlier.map(|date| date.saturating_add(1)).fold((unix_us / 1_000_000) as u32, u32::max);
        layout.cluster = if is_trial { old.cluster.tried() } else { old.cluster.restored(date) };
        layout.retention = old.retention;
        (layout.cluster_version, layout.required_version) = (old.required_version, old.required_version);
        let let_go = nodes.iter().filter(|(_, status)| !status.former_fellows.is_empty());
        layout.tried_beside = let_go.map(|(_, it)| (it.address.clone(), it.former_fellows.clone())).collect();
        Ok(Self { source, nodes, layout, unix_us })
    }

    /// Gives the group's log to each of its nodes, and counts the entries that were damaged and the objects that are missing.
    async fn send(&self, group: Group) -> anyhow::Result<(usize, usize)> {
        let copies = &self.source.groups[group as usize];
        self.add(group, Page::Base(copies.base())).await?;
        let (mut last, mut damaged) = (copies.base().last, 0);
        let has_state = group < self.source.shards() && !copies.base().state.is_empty();
        let mut moved = if has_state { read_published(&copies.base())?.0.map(|(_, moved)| moved) } else { None };
        while last.index() < copies.last().index() {
            let source = self.source.clone();
            let (entries, count) = blocking(move || source.page(group, last)).await?;
            (last, damaged) = (entries.last().map(|entry| entry.log_id), damaged + count);
            moved = entries.iter().rev().find_map(moved_by).or(moved);
            self.add(group, Page::Entries(entries)).await?;
        }
        let Repaired { moved, missing } = match moved {
            Some(moved) => self.repair(group, moved, last.index().unwrap_or(0)).await?,
            None => Repaired::default(),
        };
        self.add(group, Page::Entries(self.founding_entries(group, last.next_index(), moved))).await?;
        Ok((damaged, missing))
    }

    /// Has one of the shard's new nodes check its last move against the bucket, which only the nodes are sure to reach.
    async fn repair(&self, shard: Group, moved: Moved, last_position: u64) -> anyhow::Result<Repaired> {
        let (former, despite_damage) = (self.source.manifest.cluster, self.source.despite_damage);
        let (prefix, version) =
            (Prefix::at(owner_of(self.layout.cluster, shard), self.unix_us), self.layout.cluster_version);
        let repair = Repair { former, shard, moved, last_position, prefix, version, despite_damage };
        let request = Message::new(&Request::from(Inner::Repair(repair.into())), []);
        let repaired = self.call(&self.layout.places[shard as usize][0], &request, REPAIR_PATIENCE).await;
        repaired.with_context(|| format!("cannot restore shard {shard}"))
    }

    /// The entries that hand the group to its new nodes, from this position on. Their term is the layout's version.
    fn founding_entries(&self, group: Group, position: u64, moved: Option<Moved>) -> Vec<Entry> {
        let nodes = &self.layout.places[group as usize];
        let id = |index| log_id(self.layout.version, node_id(&nodes[0]), index);
        let is_fleet = group == self.layout.fleet_group();
        let mut entries = refounding_entries(id(position), nodes, is_fleet, self.unix_us);
        if is_fleet {
            let next = id(position + entries.len() as u64);
            entries.push(note_entry(
                next,
                self.layout.cluster_version,
                &Note::Layout(self.layout.clone()),
                self.unix_us,
            ));
        }
        let next = id(position + entries.len() as u64);
        entries.extend(moved.map(|moved| note_entry(next, self.layout.cluster_version, &Note::Moved(moved), 0)));
        entries
    }

    async fn add(&self, group: Group, page: Page) -> anyhow::Result<()> {
        let request = self.request(Step::Add(group, page));
        let nodes = self.layout.places[group as usize].iter();
        try_join_all(nodes.map(|node| self.call::<()>(node, &request, PATIENCE))).await.map(drop)
    }

    async fn ask(&self, node: &String, step: Step) -> anyhow::Result<()> {
        self.call(node, &self.request(step), PATIENCE).await
    }

    fn request(&self, step: Step) -> Message {
        Message::new(&Request::from(Inner::Restore(self.layout.cluster, Box::new(step))), [])
    }

    /// Calls again after a broken connection, which must not cost a restore that has run for hours.
    async fn call<T: DeserializeOwned>(
        &self,
        node: &String,
        request: &Message,
        patience: Duration,
    ) -> anyhow::Result<T> {
        let (peer, _) = self.nodes.iter().find(|(_, status)| status.address == *node).expect("it is a founder");
        let began = Instant::now();
        loop {
            match peer.extents.call::<Result<T, String>>(request.clone(), patience).await {
                Ok((done, _)) => return done.map_err(|refusal| anyhow!("{node}: {refusal}")),
                Err(error) if began.elapsed() > PATIENCE => bail!(error),
                Err(_) => sleep(BEAT).await,
            }
        }
    }
}
