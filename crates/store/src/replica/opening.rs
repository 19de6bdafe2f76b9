//! Opening a replica's files, and making sure that its index belongs to its log.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_node::throttled;
use openraft::LogIdOptionExt;

use super::Replica;
use crate::beat::{self, BEAT};
use crate::disk::index::{self, Index, Progress};
use crate::disk::log::{Base, Holder, Limits, Log};
use crate::handshake::Testimony;
use crate::node::Context;
use crate::node::salvage::aside_dir;
use crate::protocol::{Inner, Request, Status};
use crate::raft::{Command, Group, LogId, node_id};
use crate::rpc::Message;
use crate::{blocking, disk};

const SHARD_SEGMENT_BYTES: u64 = 128 << 20;
const FLEET_SEGMENT_BYTES: u64 = 2 << 20;
/// Files that have been damaged or unreadable for this long are given up, if other replicas have all that is committed.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// Tries until the replica opens. Meanwhile the node answers from the other replicas, and reports no capacity if it can be spared.
/// It fails only on files that waiting cannot help, such as those of another format.
pub async fn open(context: &Arc<Context>, group: Group) -> io::Result<Arc<Replica>> {
    let began = Instant::now();
    loop {
        let opener = context.clone();
        let error = match blocking(move || Replica::open(opener, group)).await {
            Err(error) => error,
            replica => return replica,
        };
        let members: Vec<String> = context.view.layout().iter().flat_map(|it| it.members.keys().cloned()).collect();
        let abandoned = context.abandoned();
        let has_others = members.iter().any(|node| *node != context.address && !abandoned.contains(&node_id(node)));
        if disk::is_device_error(&error) && began.elapsed() > GIVE_UP_AFTER {
            let files = ["vote", "parting", "base"].map(|name| context.group_dir(group).join(name));
            blocking(move || files.iter().try_for_each(|file| disk::small::give_up_if_unreadable(file))).await.ok();
        }
        let dir = context.group_dir(group);
        if !has_others && blocking(move || Log::replace_damaged_base(&dir, &members)).await.unwrap_or(false) {
            tracing::error!(group, "a base was damaged; if it was the fleet's, the roster and the ledger begin again");
            context.metrics.failed_repairs.inc();
            continue;
        }
        let is_damage = has_others && (error.kind() == io::ErrorKind::InvalidData || disk::is_device_error(&error));
        if error.raw_os_error().is_none() && !is_damage {
            return Err(error);
        }
        // A group that needs a node with no capacity refuses traces for good, so only a disk that takes no writes may cause that.
        let dir = context.data_dir.clone();
        let stays = !can_be_spared(context) && blocking(move || disk::check_writable(&dir, 0)).await.is_ok();
        context.set_writable(group, stays);
        throttled!(error, group, %error, "cannot open a replica, so the other store nodes go on without it");
        if is_damage && began.elapsed() > GIVE_UP_AFTER && mend(context, group).await.is_some() {
            context.metrics.repairs.inc();
        }
        beat::next(BEAT * 4).await;
    }
}

/// Whether each of this node's groups has two other nodes that answer.
fn can_be_spared(context: &Context) -> bool {
    let is_other = |node: &&String| **node != context.address && context.view.peer(node).fresh().is_some();
    let spares = |nodes: &Vec<String>| !nodes.contains(&context.address) || nodes.iter().filter(is_other).count() >= 2;
    context.view.layout().is_none_or(|layout| layout.places.iter().all(spares))
}

/// Empties the folder if other replicas have all that it may have committed. Otherwise its log may be the only one with
/// some entries, so replacing a damaged base goes first.
async fn mend(context: &Context, group: Group) -> Option<()> {
    let dir = context.group_dir(group);
    if !is_held_elsewhere(context, group).await {
        if replace_base(context, group).await.is_some() {
            return Some(());
        }
        let read = dir.clone();
        // A replica has no mark in its first second. What was seen of its leader lags no more than a mark does.
        let seen = context.seen_commit(group).map(|(commit, _)| commit);
        let mark = blocking(move || Log::mark(&read)).await.ok().flatten().max(seen)?;
        if !is_awaited_by_two(context, group, mark) {
            return set_aside(context, group, mark).await;
        }
    }
    blocking(move || disk::check_writable(&dir, 0).and_then(|()| disk::remove(&dir))).await.ok()?;
    tracing::warn!(group, "a replica's files are damaged; rebuilding it from the others");
    Some(())
}

/// Lets a pair go on from the partner, if that has the mark and nothing shows where this log ends. The partner's disk may be old
/// and lack what followed the mark, so the folder is kept until it can be [handed over](crate::node::salvage).
async fn set_aside(context: &Context, group: Group, mark: LogId) -> Option<()> {
    (end_of_log(context, group).await.is_none() && has_partner(context, group, |_| Some(mark))).then_some(())?;
    let (dir, aside) = (context.group_dir(group), aside_dir(context, group));
    let to = aside.clone();
    blocking(move || disk::check_writable(&dir, 0).and_then(|()| std::fs::rename(&dir, to))).await.ok()?;
    tracing::warn!(group, kept = %aside.display(), "a replica's log cannot be read; rebuilding it from its partner");
    Some(())
}

/// Whether all of at least two other voters have logs, and one has reached the mark. They can elect no leader until they
/// have heard this replica, and they survive the loss of its disk.
fn is_awaited_by_two(context: &Context, group: Group, mark: LogId) -> bool {
    let live = context.view.live();
    let testimony = |status: &Status| Some((node_id(&status.address), Testimony::of(status.replica(group)?)?));
    let heard: BTreeMap<_, _> = live.iter().filter_map(|(_, status)| testimony(status)).collect();
    let Some(newest) = heard.values().map(|one| &one.membership).max_by_key(|it| *it.log_id()) else { return false };
    let lasts = newest.voter_ids().filter(|&id| id != context.id).map(|id| heard.get(&id)?.last);
    lasts.collect::<Option<Vec<_>>>().is_some_and(|lasts| lasts.len() >= 2 && lasts.into_iter().max() >= Some(mark))
}

async fn replace_base(context: &Context, group: Group) -> Option<()> {
    let dir = context.group_dir(group);
    let read = dir.clone();
    let needed = blocking(move || Log::has_damaged_base(&read).then(|| Log::before_segments(&read))).await?.ok()?;
    let base = match needed {
        Some(position) => fetch_base(context, group, position).await?,
        None => Base::default(),
    };
    blocking(move || Log::put_base(&dir, &base)).await.ok()?;
    tracing::warn!(group, "a base was damaged; the replica keeps its log, and goes on with a new one");
    Some(())
}

/// A base that reaches the position, from a replica that counts this node as a member.
async fn fetch_base(context: &Context, group: Group, position: u64) -> Option<Base> {
    let request = Message::new(&Request::from(Inner::Base(group, position)), []);
    for (peer, status) in context.view.live_in_latest_generation(group) {
        let is_fellow = status.replica(group).is_some_and(|it| it.members.contains(&context.id));
        if is_fellow && let Ok(base) = peer.call_bulk(request.clone(), GIVE_UP_AFTER).await {
            return Some(base);
        }
    }
    None
}

/// Whether two other replicas are current, or the only other voter has all that may have been committed here.
async fn is_held_elsewhere(context: &Context, group: Group) -> bool {
    if context.view.lead(group).is_some_and(|lead| lead.current.len() >= 2) {
        return true;
    }
    let (end, dir) = (end_of_log(context, group).await, context.group_dir(group));
    let mark = blocking(move || Log::mark(&dir).ok().flatten()).await;
    has_partner(context, group, |partner| {
        let replica = partner.replica(group)?;
        // Whatever an intact partner lacks was never committed.
        if partner.intact.contains(&group) {
            return mark.or(Testimony::of(replica)?.last);
        }
        // Of a log that cannot be read and has no receipt, only the mark is known. It will do beside a partner that has not just started.
        end.or(mark.filter(|_| replica.is_running))
    })
}

/// By the log itself, or else by its receipt.
async fn end_of_log(context: &Context, group: Group) -> Option<LogId> {
    let dir = context.group_dir(group);
    let (end, mark) = blocking(move || (Log::end(&dir).ok().flatten(), Log::mark(&dir).ok().flatten())).await;
    let receipt = context.receipts.last_written(group, context.started.elapsed()).and_then(|receipt| receipt.last);
    end.or(receipt.and(receipt.max(mark)))
}

/// Whether the group has only one other voter, which has the entry that is `needed` of it.
fn has_partner(context: &Context, group: Group, needed: impl Fn(&Status) -> Option<LogId>) -> bool {
    context.view.live().iter().any(|(_, status)| {
        let pair = BTreeSet::from([context.id, node_id(&status.address)]);
        status.replica(group).and_then(Testimony::of).is_some_and(|it| stands_for_pair(&it, pair, needed(status)))
    })
}

/// A pair commits nothing without both. But the partner has heard nobody either, so its disk may be old.
fn stands_for_pair(partner: &Testimony, pair: BTreeSet<u64>, committed: Option<LogId>) -> bool {
    let Testimony { last, membership, .. } = partner;
    let is_pair = pair.len() == 2 && last >= membership.log_id() && *membership.get_joint_config() == [pair];
    is_pair && committed.is_some() && *last >= committed
}

impl Replica {
    pub(super) fn open(context: Arc<Context>, group: Group) -> io::Result<Arc<Self>> {
        let is_shard = context.view.layout().is_some_and(|layout| group < layout.shards());
        let limits = segment_limits(&context, is_shard, context.retention());
        let is_sole_member = context.view.layout().is_some_and(|layout| layout.is_sole_member(&context.address));
        let holder = Holder { node: context.id, is_sole_member };
        let log = Log::open_for(Some(holder), &context.group_dir(group), limits, context.lock.clone())?;
        let (index, progress) = is_shard.then(|| open_index(&context, group, &log)).transpose()?.unzip();
        let (progress, base): (Progress, _) = (progress.unwrap_or_default(), log.base());
        let indexed = progress.next.min(log.committed().next_index()).checked_sub(1).and_then(|last| log.log_id(last));
        let skipped_to = base.last.index().filter(|&last| is_shard && last >= progress.next).unwrap_or(0);
        let replica = Self {
            group,
            log,
            restores: context.machine.present(),
            context,
            index,
            fleet: <_>::default(),
            forwarded: progress.forwarded.into(),
            unforwarded: <_>::default(),
            expiring: <_>::default(),
            shelving: <_>::default(),
            unsaved_bytes: <_>::default(),
            saved_next: progress.next.into(),
            indexed_from: progress.next,
            lost: progress.lost.into(),
            loss_dates: <_>::default(),
            skipped_to: skipped_to.max(progress.skipped_to).into(),
            applying: <_>::default(),
            applied: <_>::default(),
            reigns: <_>::default(),
            applied_membership: <_>::default(),
            appended: <_>::default(),
            raft: <_>::default(),
            floor: <_>::default(),
            joined: <_>::default(),
            leading: <_>::default(),
            passes: <_>::default(),
            filing: <_>::default(),
            claims: <_>::default(),
            gathering: <_>::default(),
            heads: <_>::default(),
            damage: <_>::default(),
            index_damaged: <_>::default(),
            closing: <_>::default(),
        };
        replica.follow_horizon(progress.horizon);
        replica.restore(base.last.max(indexed), &base.state)?;
        Ok(replica.into())
    }
}

pub fn segment_limits(context: &Context, is_shard: bool, retention: Duration) -> Limits {
    // A segment is closed within a sixth of the time after which its traces move.
    let retention = context.bucket.as_ref().map_or(retention, |bucket| retention.min(bucket.period() * 16));
    Limits {
        bytes: if is_shard { SHARD_SEGMENT_BYTES } else { FLEET_SEGMENT_BYTES },
        age: (retention / 16).clamp(Duration::from_secs(1), Duration::from_secs(3600)),
    }
}

pub fn index_dir(context: &Context, group: Group) -> PathBuf {
    context.group_dir(group).join("index")
}

/// Opens the index, or an empty one in place of one that is damaged or does not fit the log.
fn open_index(context: &Context, group: Group, log: &Log) -> io::Result<(Index, Progress)> {
    let dir = index_dir(context, group);
    let open = || Index::open(&dir, context.index_cache.clone());
    let problem = match open() {
        Ok((index, progress)) if fits(progress, log) => return Ok((index, progress)),
        Ok(_) => "it was made from another state of the log".to_string(),
        Err(error) if index::is_damage(&error) => error.to_string(),
        Err(error) => return Err(error),
    };
    // The failure may be that of a disk that takes no writes.
    disk::check_writable(&context.group_dir(group), 0)?;
    disk::remove(&dir)?;
    tracing::warn!(group, problem, "rebuilding an index from the log");
    context.metrics.index_rebuilds.inc();
    open()
}

/// Whether the log has the last entry that the index has, and has not got back a pack or a decree that the index lacks. An index that
/// is ahead, as after a restore, would point at positions that the log is going to use for other traces.
fn fits(progress: Progress, log: &Log) -> bool {
    let is_in_log = |last: u64| {
        Some(last) <= log.purged().index()
            || log.log_id(last).is_some_and(|id| progress.last.is_none_or(|indexed| indexed == id))
    };
    let lost = log.read(progress.lost..progress.lost + 1).unwrap_or_default();
    let has_revisions = |command: &Command| !command.pack.is_empty() || command.is_decree();
    let has_returned = progress.lost > 0 && lost.iter().filter_map(Command::of).any(has_revisions);
    progress.next.checked_sub(1).is_none_or(is_in_log) && !has_returned
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{founding_entry, log_id, membership_of};

    /// Of a partner whose log ends at 5.
    fn stands(mark: Option<u64>) -> bool {
        let membership = membership_of(&founding_entry(log_id(1, 1, 0), &["a".into(), "b".into()])).unwrap();
        let partner = Testimony { vote: None, last: Some(log_id(1, 1, 5)), membership };
        stands_for_pair(&partner, ["a", "b"].map(node_id).into(), mark.map(|index| log_id(1, 1, index)))
    }

    #[test]
    fn a_partner_stands_for_its_pair_only_if_it_is_known_to_have_what_was_committed() {
        assert_eq!([Some(4), Some(5), Some(6), None].map(stands), [true, true, false, false]);
    }

    #[tokio::test]
    async fn a_partner_must_also_have_what_follows_the_mark() {
        let dir = tempfile::tempdir().unwrap();
        let limits = Limits { bytes: u64::MAX, age: Duration::MAX };
        let log = Log::open(dir.path(), limits, std::fs::File::open(dir.path()).unwrap().into()).unwrap();
        let entry = |index| founding_entry(log_id(1, 1, index), &["a".into(), "b".into()]);
        log.append((0..=6).map(entry).collect(), || {});
        log.set_committed(Some(log_id(1, 1, 4)));
        log.close().await;
        assert!(!stands(Log::end(dir.path()).unwrap().index()));
    }
}
