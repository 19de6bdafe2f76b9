//! A replica's life: open, replay, hear the others, run, close, and open again if it must.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use backtrail_node::throttled;
use futures::future::select;
use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, RaftLogReader, SnapshotPolicy};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::network::Network;
use super::opening::{index_dir, open};
use super::storage::Storage;
use super::{Raft, Replica};
use crate::beat::{self, BEAT};
use crate::disk::index::{Index, Progress};
use crate::disk::log::{Base, Log};
use crate::handshake::{Finding, Testimony};
use crate::node::Context;
use crate::raft::{Group, Membership};
use crate::{blocking, disk};

/// The index is saved when it holds this many keys in memory, when a restart would read this much of the log, or when it
/// has had changes for this long. Every eighth save rewrites a whole level of the tree, so larger saves cost less.
pub(super) const SAVE_KEYS: usize = 52_000;
const SAVE_LOG_BYTES: u64 = 64 << 20;
const SAVE_TIME: Duration = Duration::from_secs(30);
/// After a save has failed, the next waits this long.
const SAVE_PAUSE: Duration = Duration::from_secs(5);
/// A replica is erased once the group has done without it for this long.
const ERASE_AFTER: Duration = Duration::from_secs(3);
/// A slow node calls an election only when the others have had time for two of theirs: it may have the only log that can win.
const SLOW_STANDS_AFTER: Duration = Duration::from_secs(2);

/// Why a replica closes.
enum End {
    Stop,
    Reopen,
    Reindex,
    /// It cannot read an entry that the others have dropped, and goes on from their base.
    Skip(Base),
    Erase(Membership),
}

/// Keeps this node's replica of the group going until `stop`. Every node has one of every group, empty where the node
/// is not a member.
pub async fn keep(context: Arc<Context>, group: Group, stop: CancellationToken) -> anyhow::Result<()> {
    // The length of an append that failed. The disk counts as mended once it takes as many bytes.
    let mut failed_bytes = 0;
    loop {
        let Some(replica) = stop.run_until_cancelled(open(&context, group)).await else { return Ok(()) };
        let replica = replica.with_context(|| format!("cannot open {}", context.group_dir(group).display()))?;
        context.set_replica(group, Some(replica.clone()));
        let disk_work = TaskTracker::new();
        let end = tokio::select! {
            () = replica.log.failure() => End::Reopen,
            end = replica.live(&mut failed_bytes) => end.unwrap_or_else(|error| {
                throttled!(error, group, error = format!("{error:#}"), "a replica failed, and starts again");
                End::Reopen
            }),
            end = replica.keep_shelf() => end,
            () = replica.tidy(&disk_work) => End::Reindex,
            () = replica.index_damaged.cancelled() => End::Reindex,
            base = replica.damage.superseding_base() => End::Skip(base),
            () = stop.cancelled() => End::Stop,
        };
        context.set_replica(group, None);
        replica.closing.cancel();
        if let Some(raft) = replica.raft.get() {
            raft.shutdown().await.ok();
        }
        replica.log.close().await;
        if replica.log.failed_bytes() > 0 {
            failed_bytes = replica.log.failed_bytes();
            context.set_writable(group, false);
        }
        disk_work.close();
        disk_work.wait().await;
        if let Err(error) = blocking(move || replica.finish(&end)).await {
            throttled!(error, group, %error, "cannot tidy the files of a replica that has closed");
        }
        if stop.run_until_cancelled(sleep(BEAT)).await.is_none() {
            return Ok(());
        }
    }
}

impl Replica {
    fn finish(&self, end: &End) -> io::Result<()> {
        let index_dir = index_dir(&self.context, self.group);
        match end {
            End::Stop | End::Reopen => match self.save_index() {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => disk::remove(&index_dir),
                result => result,
            },
            End::Skip(base) => {
                tracing::warn!(group = self.group, "a damaged entry has expired elsewhere; going on from a snapshot");
                self.context.metrics.repairs.inc();
                self.log.save_base(base.clone())
            }
            End::Reindex => {
                tracing::warn!(group = self.group, "the index is damaged; rebuilding it from the log");
                self.context.metrics.index_rebuilds.inc();
                disk::remove(&index_dir)
            }
            End::Erase(membership) => {
                tracing::info!(group = self.group, "erasing a replica that has moved to another node");
                disk::remove(&index_dir)?;
                Log::erase(&self.context.group_dir(self.group), membership)
            }
        }
    }

    async fn live(self: &Arc<Self>, failed_bytes: &mut usize) -> anyhow::Result<End> {
        let opened = Instant::now();
        self.replay().await?;
        self.wait_until_writable(*failed_bytes).await;
        *failed_bytes = 0;
        self.hear(opened).await?;
        self.begin_receipt();
        self.context.with_member(|member, _| member.note_rejoined(self.group));
        let raft = self.start_raft().await?;
        let steering = async {
            loop {
                if self.steer().await.is_none() {
                    self.take_over().await;
                    select(pin!(beat::next(BEAT)), pin!(self.context.view.until_found_slow())).await;
                }
            }
        };
        tokio::select! {
            end = self.tend(raft, opened) => end,
            end = steering => end,
            end = self.expire() => end,
            end = self.keep_expired() => end,
            end = self.tend_bucket() => end,
        }
    }

    /// Applies what is known to be committed, so that it can be read even if no quorum ever forms.
    async fn replay(self: &Arc<Self>) -> io::Result<()> {
        let end = self.log.committed().next_index();
        loop {
            let next = self.applied().next_index();
            let mut entries = self.read_heads(next..end).await;
            if entries.is_empty() {
                entries = Storage(self.clone()).limited_get_log_entries(next, end).await?;
            }
            if entries.is_empty() {
                return Ok(());
            }
            entries.iter().try_for_each(|entry| self.apply(entry))?;
        }
    }

    async fn start_raft(self: &Arc<Self>) -> anyhow::Result<&Raft> {
        // A follower calls an election after the leader's lease, which is the longest timeout, and then a timeout.
        let config = openraft::Config {
            // Heartbeats leave on the node's beat.
            enable_tick: false,
            heartbeat_interval: BEAT.as_millis() as u64,
            heartbeat_min_interval: Some(140),
            election_timeout_min: 400,
            election_timeout_max: 700,
            enable_elect: self.log.last() >= *self.floor.lock(),
            enable_pre_vote: Some(true),
            enable_leader_restore: Some(false),
            // The library leaves the safety of this to its user. `handshake` provides it.
            allow_log_reversion: Some(true),
            backoff: Some("50ms 100ms 200ms 200ms 200ms".into()),
            install_snapshot_timeout: 30_000,
            max_payload_entries: 1024,
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: 0,
            purge_batch_size: 1,
            api_batch_linger_ms: Some(1),
            api_channel_size: Some(4096),
            notification_channel_size: Some(4096),
            ..Default::default()
        };
        let (context, storage) = (&self.context, Storage(self.clone()));
        let network = Network { group: self.group, context: context.clone() };
        let raft = Raft::new(context.id, config.validate()?.into(), network, storage.clone(), storage).await?;
        Ok(self.raft.get_or_init(|| raft))
    }

    async fn tend(&self, raft: &Raft, opened: Instant) -> anyhow::Result<End> {
        let (context, began) = (&self.context, Instant::now());
        let (mut needed, mut led) = (began, began);
        loop {
            raft.metrics().borrow_watched().running_state.clone()?;
            if self.must_rejoin() {
                return Ok(End::Reopen);
            }
            let is_leader = raft.as_leader().is_ok();
            if is_leader {
                raft.trigger().heartbeat().await?;
            }
            self.sample_progress(is_leader);
            self.release_entries();
            self.renew_receipt();
            if context.view.leader(self.group).is_some() {
                led = Instant::now();
            } else {
                match self.finding(opened) {
                    // Each full handshake is enough alone, and a later one may ask for less.
                    Finding::Join { floor, .. } => {
                        let mut held = self.floor.lock();
                        *held = floor.min(*held);
                    }
                    Finding::Refound { .. } => return Ok(End::Reopen),
                    Finding::Waiting(_) => {}
                }
            }
            let stands_back =
                context.stopping.is_cancelled() || (context.is_slow() && led.elapsed() < SLOW_STANDS_AFTER);
            let may_stand = self.log.last() >= self.least_backed() && !stands_back && !self.log.is_electing();
            if raft.runtime_config().is_elect_enabled() != may_stand {
                raft.runtime_config().elect(may_stand);
            }
            let is_first = context.places(self.group).first() == Some(&context.address);
            if began.elapsed() < BEAT * 3 / 2 && may_stand && is_first && raft.current_leader().await.is_none() {
                raft.trigger().elect(true).await?;
            }
            if self.spent() > self.log.base_last() {
                raft.trigger().snapshot().await?;
            }
            match self.membership_without_me() {
                Some(membership) if needed.elapsed() > ERASE_AFTER => return Ok(End::Erase(membership)),
                Some(_) => {}
                None => needed = Instant::now(),
            }
            beat::next(BEAT).await;
        }
    }

    /// The group's membership, if this replica has entries and the group is whole without it.
    fn membership_without_me(&self) -> Option<Membership> {
        let context = &self.context;
        self.log.last().filter(|_| !context.places(self.group).contains(&context.address))?;
        let status = context.view.leader(self.group)?.fresh()?;
        let leader = status.replica(self.group).filter(|one| one.lead.as_ref().is_some_and(|lead| lead.is_settled))?;
        Some(Testimony::of(leader)?.membership).filter(|membership| membership.get_node(&context.id).is_none())
    }

    /// Deletes purged segments and saves the index. It returns if the index fails.
    async fn tidy(self: &Arc<Self>, disk_work: &TaskTracker) {
        let (mut saved, mut failed) = (Instant::now(), None::<Instant>);
        loop {
            beat::next(BEAT).await;
            let unsaved = self.index.as_ref().map_or(0, Index::unsaved_keys);
            let is_much = unsaved > SAVE_KEYS || self.unsaved_bytes.load(Relaxed) > SAVE_LOG_BYTES;
            let may_save = failed.is_none_or(|failed| failed.elapsed() > SAVE_PAUSE);
            let is_due =
                may_save && (is_much || self.is_held_by_index() || (unsaved > 0 && saved.elapsed() > SAVE_TIME));
            if !is_due && !self.log.has_purged_segments() {
                continue;
            }
            let (replica, threads) = (self.clone(), self.context.tidying.lock().await);
            let work = move || {
                replica.log.remove_purged_segments().and_then(|()| if is_due { replica.save_index() } else { Ok(()) })
            };
            match disk_work.spawn_blocking_on(work, &threads).await {
                Err(error) if error.is_cancelled() => {}
                Ok(Ok(())) if is_due => saved = Instant::now(),
                Ok(Ok(())) => {}
                Ok(Err(error)) if error.kind() != io::ErrorKind::InvalidData => {
                    failed = Some(Instant::now());
                    throttled!(error, group = self.group, %error, "cannot tidy a replica's files");
                }
                _ => return,
            }
        }
    }

    /// The saved index has the keys of exactly the entries up to one that is on the disk.
    fn save_index(&self) -> io::Result<()> {
        let Some(index) = &self.index else { return Ok(()) };
        let applying = self.applying.lock();
        self.unsaved_bytes.store(0, Relaxed);
        let (last, skipped_to) = (self.applied(), self.skipped_to.load(Relaxed));
        let saving = index.begin_save();
        let (forwarded, lost) = (self.forwarded.load(Relaxed), self.lost.load(Relaxed));
        let progress = Progress { next: last.next_index(), forwarded, horizon: self.horizon(), last, lost, skipped_to };
        drop(applying);
        // An entry is applied once a quorum has it, which may be before this disk does.
        let is_durable = self.log.durable_next() >= progress.next;
        let flushed = if is_durable { Ok(()) } else { futures::executor::block_on(self.log.flush()) };
        let saved = flushed.and_then(|()| index.save(saving, progress));
        self.saved_next.store(if saved.is_ok() { progress.next } else { u64::MAX }, Relaxed);
        saved
    }
}
