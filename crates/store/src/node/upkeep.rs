//! A node's chores: readiness, gauges, and reading the disk through to find damage early.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use backtrail_model::Class;
use backtrail_node::{Node, throttled};
use openraft::LogIdOptionExt;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Context;
use super::members::RECOVERY;
use crate::beat::BEAT;
use crate::generation::Generation;
use crate::handshake::Testimony;
use crate::layout::{Layout, Standing};
use crate::protocol::Status;
use crate::raft::{Command, Group, Note, entry_len, generation_of};
use crate::space::{Space, Usage};
use crate::view::Peer;
use crate::{blocking, disk};

/// Between two measurements of the data folder a node rests this many times as long as one took, within bounds.
const MEASURE_REST: u32 = 500;
const SHORTEST_REST: Duration = Duration::from_secs(2);
const LONGEST_REST: Duration = Duration::from_secs(30);
/// Each node reads all of its logs once in this time, at no less than this pace, from shortly after its start.
const SCRUB_PERIOD: Duration = Duration::from_secs(6 * 3600);
const LEAST_SCRUB_BYTES_PER_S: f64 = 16e6;
const FIRST_SCRUB: Duration = Duration::from_secs(60);

/// How long to rest after a read of so many bytes, out of so many. The reads get at most half of the disk's time.
fn scrub_rest(bytes: usize, took: Duration, all_bytes: u64) -> Duration {
    let bytes_per_s = LEAST_SCRUB_BYTES_PER_S.max(all_bytes as f64 / SCRUB_PERIOD.as_secs_f64());
    Duration::from_secs_f64(bytes as f64 / bytes_per_s).saturating_sub(took).max(took)
}

pub async fn run(context: Arc<Context>, node: Node, shutdown: CancellationToken) {
    let chores = async {
        tokio::join!(
            context.tend_layout(),
            context.measure(),
            context.scrub(),
            context.remember_time(),
            context.keep_tally(),
            async {
                loop {
                    context.note_others_buckets();
                    crate::beat::next(BEAT).await;
                }
            },
            context.keep_trying_aside(),
            context.retire_provisional_names(),
            context.hear_of_coordinators(),
            async {
                context.catch_up().await;
                context.note_others_buckets();
                context.members.member.lock().note_ready();
                tracing::info!("the store node is ready");
                loop {
                    let layout = context.view.wait_for_layout().await;
                    node.set_ready(layout.members.get(&context.address) != Some(&Standing::Leaving));
                    sleep(BEAT).await;
                }
            }
        )
    };
    shutdown.run_until_cancelled(chores).await;
    node.set_ready(false);
}

impl Context {
    /// Returns once this node votes in each of its groups and has caught up, so that another may be stopped.
    async fn catch_up(&self) {
        let mut goals = Vec::new();
        loop {
            let layout = self.view.wait_for_layout().await;
            let reached = |(group, goal): (Group, &Option<u64>)| {
                let is_level = |replica: Arc<crate::replica::Replica>| {
                    let membership = replica.log.membership_at(replica.applied().index().unwrap_or(0));
                    let votes = membership.get_joint_config().iter().all(|voters| voters.contains(&self.id));
                    replica.status().is_running
                        && votes
                        && !replica.lacks_expired()
                        && replica.applied().index() >= *goal
                };
                let is_placed = layout.places[group as usize].contains(&self.address);
                goal.is_some() && (!is_placed || self.replica(group).is_ok_and(is_level))
            };
            let is_active = layout.members.get(&self.address) == Some(&Standing::Active);
            let is_named = layout.cluster.is_named() && self.members.saved_version.load(Relaxed) == layout.version;
            if !goals.is_empty()
                && is_active
                && is_named
                && self.is_generation_known(&layout)
                && (0..).zip(&goals).all(reached)
            {
                return;
            }
            let is_shut_out = layout.members.len() == 1 && !layout.members.contains_key(&self.address);
            if is_shut_out && self.started.elapsed() > RECOVERY {
                let advice = "restart that node with this one in its --peers";
                throttled!(warn, node = ?layout.members.keys(), "a cluster of one has not taken this node in: {advice}");
            }
            let goal = |group| self.view.leader(group)?.fresh()?.replica(group)?.applied;
            goals = (0..=layout.fleet_group()).map(goal).collect();
            if self.started.elapsed() < Duration::from_secs(3) {
                self.view.hurry();
            }
            sleep(BEAT / 4).await;
        }
    }

    /// Whether every live member has a layout of the fleet's present generation. Until then, a restored store would take
    /// the layout of a node from after the backup.
    fn is_generation_known(&self, layout: &Layout) -> bool {
        let fleet = layout.fleet_group();
        let last = self.view.leader(fleet).and_then(|leader| Testimony::of(leader.fresh()?.replica(fleet)?)?.last);
        let mut statuses = layout.active().filter_map(|member| self.view.peer(member).fresh());
        last.is_some() && statuses.all(|status| Generation::of(status.layout_version) >= generation_of(last))
    }

    /// The disks of the nodes that answer. One that has not counted its bytes is left out.
    pub fn space(&self, layout: &Layout) -> Space {
        let usage = |(peer, status): (Arc<Peer>, Arc<Status>)| {
            let log_bytes = status.replicas.iter().map(|one| one.as_ref().map_or(0, |one| one.log_bytes)).collect();
            let is_crowded = peer.seen().had_room.elapsed() > self.rebuild_after;
            let has_just_started = Duration::from_millis(status.uptime_ms) < self.rebuild_after;
            let usage = Usage { disk: status.disk, log_bytes, is_crowded, has_just_started };
            status.has_counted_bytes().then(|| (status.address.clone(), usage))
        };
        Space::new(self.view.live().into_iter().filter_map(usage), layout.places.len())
    }

    /// Each group should have three replicas, whether or not the layout has room for them. One without a leader counts
    /// the nodes that take part.
    pub(super) fn missing_replicas(&self, layout: &Layout) -> usize {
        let missing = layout.places.iter().zip(0..).map(|(nodes, group)| {
            let runs = |node: &&String| {
                self.view.peer(node).fresh().is_some_and(|one| one.replica(group).is_some_and(|one| one.is_running))
            };
            let current =
                self.view.lead(group).map_or_else(|| nodes.iter().filter(runs).count(), |lead| lead.current.len());
            layout.wanted_replicas().saturating_sub(current)
        });
        missing.sum()
    }

    pub(super) fn leaderless_groups(&self, layout: &Layout) -> usize {
        (0..=layout.fleet_group()).filter(|&group| self.view.leader(group).is_none()).count()
    }

    pub(super) fn set_gauges(&self, layout: &Layout) {
        let (metrics, disk) = (&self.metrics, self.disk());
        let down = layout.members.keys().filter(|address| self.view.peer(address).fresh().is_none());
        metrics.missing_replicas.set(self.missing_replicas(layout) as i64);
        metrics.leaderless_groups.with_label_values::<&str>(&[]).set(self.leaderless_groups(layout) as i64);
        metrics.led_groups.set(self.replicas().iter().filter(|replica| replica.leadership().is_ok()).count() as i64);
        metrics.cluster_version.with_label_values::<&str>(&[]).set(layout.cluster_version.0.into());
        metrics.nodes_down.set(down.count() as i64);
        metrics.nodes_slow.set(self.view.live().iter().filter(|(peer, _)| peer.is_slow()).count() as i64);
        metrics.disk_used.set(disk.used as i64);
        metrics.disk_capacity.set(disk.capacity as i64);
        for class in Class::ALL {
            let admits = disk.admits().is_some_and(|lowest| class >= lowest);
            metrics.admits.with_label_values(&[class.name()]).set(admits.into());
        }
        if disk.admits() != Some(Class::Slow) {
            let lowest_admitted = disk.admits().map_or("none", Class::name);
            throttled!(warn, disk.used, disk.capacity, lowest_admitted, "the disk is filling");
        }
    }

    /// Learns of coordinators from the other nodes, so that a dead one stays listed when this node restarts.
    async fn hear_of_coordinators(&self) {
        loop {
            let news = self.view.live().into_iter().flat_map(|(_, status)| status.coordinators_heard.clone());
            self.notes.merge_heard(news, self.now_us());
            sleep(BEAT).await;
        }
    }

    async fn measure(&self) {
        loop {
            let dir = self.data_dir.clone();
            let measure = move || {
                let began = Instant::now();
                (disk::bytes_beside_logs(&dir), began.elapsed())
            };
            let search = self.search_bytes.get().map_or(0, |bytes| bytes.written.load(Relaxed));
            let (bytes, took) = blocking(measure).await;
            *self.other_bytes.lock() = (bytes, search);
            sleep((took * MEASURE_REST).clamp(SHORTEST_REST, LONGEST_REST)).await;
        }
    }

    async fn scrub(&self) {
        sleep(FIRST_SCRUB).await;
        loop {
            let (began, all_bytes) = (Instant::now(), self.replicas().iter().map(|it| it.log.disk_bytes()).sum());
            for group in 0..=self.view.wait_for_layout().await.fleet_group() {
                let (mut next, end) = (0, self.replica(group).map_or(0, |replica| replica.applied().next_index()));
                while let Some(replica) = self.replica(group).ok().filter(|_| next < end) {
                    next = next.max(replica.log.purged().next_index());
                    let reading = Instant::now();
                    let entries = replica.entries(next..end.max(next + 1)).await.unwrap_or_default();
                    let took = reading.elapsed();
                    let bytes: usize = entries.iter().map(|entry| entry_len(entry).max(4096)).sum();
                    next += entries.len().max(1) as u64;
                    for entry in entries.iter().filter(|_| replica.leadership().is_ok()) {
                        let note = Command::of(entry).filter(|it| !it.pack.is_empty()).map(Command::read_note);
                        if let Some(Ok(Note::WrittenHead(_, body))) = note {
                            replica.void_if_lost(entry.log_id.index, body).await;
                        }
                    }
                    drop((replica, entries));
                    sleep(scrub_rest(bytes, took, all_bytes)).await;
                }
            }
            sleep(SCRUB_PERIOD.saturating_sub(began.elapsed())).await;
        }
    }
}

#[test]
fn logs_of_any_size_are_read_in_six_hours_if_half_of_the_disks_time_allows() {
    let hours = |all_bytes: u64, disk_bytes_per_s: f64| {
        let took = Duration::from_secs_f64(1e6 / disk_bytes_per_s);
        ((took + scrub_rest(1_000_000, took, all_bytes)).as_secs_f64() * all_bytes as f64 / 1e6 / 3600.0).round()
    };
    assert_eq!([hours(58e9 as u64, 1e9), hours(5.8e12 as u64, 1e9), hours(5.8e12 as u64, 250e6)], [1.0, 6.0, 13.0]);
}
