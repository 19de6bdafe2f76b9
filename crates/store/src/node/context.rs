//! What all of a store node's tasks share.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use backtrail_api::{Api, SearchBytes, Unavailable};
use backtrail_model::ClusterKey;
use backtrail_model::version::Build;
use backtrail_node::{Node, VmClock};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::WallClock;
use super::clock::TimeMemory;
use super::drafts::DraftLines;
use super::members::Members;
use super::metrics::Metrics;
use super::notes::Notes;
use super::reads::Reads;
use crate::delays::{Delay, Kind};
use crate::fleet::Dispatcher;
use crate::gathering::Gathering;
use crate::generation::Generation;
use crate::layout::{Layout, Standing};
use crate::protocol::Status;
use crate::raft::{Group, node_id};
use crate::receipts::Receipts;
use crate::replica::Replica;
use crate::rpc::Dialer;
use crate::space::Disk;
use crate::view::{View, Viewer};
use crate::{Config, unavailable};

const INDEX_CACHE_BYTES: u64 = 64 << 20;
/// Left free on the file system, for votes, index merges and writes that are under way.
const RESERVE_BYTES: u64 = 64 << 20;
/// A disk that had no room for some packs counts as full until it has, or for this long. They may have expired by then.
const UNFITTING_FOR: Duration = Duration::from_secs(30);
/// For this long it takes none even for a group that cannot commit without it.
const UNFITTING_GRACE: Duration = Duration::from_secs(5);

pub struct Context {
    pub name: String,
    pub address: String,
    zone: Option<String>,
    pub id: u64,
    pub key: ClusterKey,
    pub(super) security: backtrail_node::Security,
    pub data_dir: PathBuf,
    pub lock: Arc<File>,
    pub receipts: Arc<Receipts>,
    pub machine: Arc<VmClock>,
    /// This node's own setting and clock, which are only its opinion.
    pub(super) given_retention: Option<Duration>,
    pub wall_clock: WallClock,
    pub(super) time: Mutex<TimeMemory>,
    pub rebuild_after: Duration,
    /// This node forwards the shards that it leads.
    pub forwards: bool,
    pub bucket: Option<super::bucket::NodeBucket>,
    /// One of this node's replicas has traces in a bucket, whether or not the node was given it.
    pub has_moved: std::sync::atomic::AtomicBool,
    max_disk: u64,
    pub started: Instant,
    /// The node has been told to stop. It takes part until `stopping`.
    pub parting: CancellationToken,
    pub stopping: CancellationToken,
    pub view: Arc<View>,
    pub metrics: Metrics,
    pub passing: super::passing::Passing,
    pub index_cache: Arc<lsm_tree::Cache>,
    replicas: RwLock<BTreeMap<Group, Arc<Replica>>>,
    /// The bytes in the data folder beside the logs as last measured, and [`SearchBytes::written`] just before that.
    pub other_bytes: Mutex<(u64, u64)>,
    pub search_bytes: OnceLock<Arc<SearchBytes>>,
    /// The groups whose folders take no writes.
    unwritable: Mutex<BTreeSet<Group>>,
    /// The bytes of the last packs that did not fit, and when they came.
    unfitting: Mutex<Option<(u64, Instant)>>,
    pub(super) members: Members,
    /// A group that went on without entries that this node's replica has committed.
    pub(super) fork: tokio::sync::watch::Sender<Option<String>>,
    /// For each group that has to note a rollback as it next joins, the generation of a commit that it lacks.
    pub rollbacks: Mutex<BTreeMap<Group, Generation>>,
    /// Held while the layout is founded or changed.
    pub changing_layout: tokio::sync::Mutex<()>,
    /// Held while a sync with a new pool is screened and committed.
    pub registering: tokio::sync::Mutex<()>,
    pub dispatcher: Mutex<Dispatcher>,
    pub syncs: Gathering<(), ()>,
    pub notes: Notes,
    pub drafts: DraftLines,
    pub reads: Reads,
    pub(super) prior_bytes: Semaphore,
    /// The readers' threads, and the turn to save an index on them. A storm fills every index at the same moment, and
    /// their merges would take most of a small node's cores.
    pub tidying: tokio::sync::Mutex<Handle>,
    pub api: Mutex<Option<Api>>,
    /// The API's routes, for the requests that slow nodes pass on.
    pub router: Mutex<Option<axum::Router>>,
}

impl Context {
    pub fn new(
        config: &Config,
        node: &Node,
        address: String,
        lock: Arc<File>,
        readers: &Handle,
    ) -> anyhow::Result<Arc<Self>> {
        let bucket = super::bucket::NodeBucket::open(config, &node.metrics, readers)?;
        let dialer = Dialer::new(node.security.clone(), node.cluster_key);
        let view = View::start(dialer, Viewer::Node(address.clone(), readers.clone()), &config.peers);
        let machine = Arc::new(VmClock::open(&config.vmclock));
        let receipts =
            Receipts::open(&config.run_dir, &address, view.process, config.wall_clock.clone(), machine.clone());
        Ok(Arc::new(Self {
            name: node.name.clone(),
            id: node_id(&address),
            receipts: receipts.into(),
            machine,
            view,
            address,
            zone: node.zone.clone(),
            key: node.cluster_key,
            security: node.security.clone(),
            data_dir: config.data_dir.clone(),
            lock,
            given_retention: config.retention.as_ref().map(|retention| retention.longest),
            wall_clock: config.wall_clock.clone(),
            time: TimeMemory::load(&config.data_dir, &config.wall_clock).into(),
            rebuild_after: config.rebuild_after,
            forwards: config.api.forwarding.forward_to.is_some(),
            bucket,
            has_moved: <_>::default(),
            max_disk: config.max_disk.unwrap_or(u64::MAX),
            started: Instant::now(),
            parting: CancellationToken::new(),
            stopping: CancellationToken::new(),
            metrics: Metrics::new(&node.metrics),
            passing: <_>::default(),
            index_cache: lsm_tree::Cache::with_capacity_bytes(INDEX_CACHE_BYTES).into(),
            replicas: <_>::default(),
            other_bytes: <_>::default(),
            search_bytes: <_>::default(),
            unwritable: <_>::default(),
            unfitting: <_>::default(),
            members: <_>::default(),
            fork: <_>::default(),
            rollbacks: <_>::default(),
            changing_layout: <_>::default(),
            registering: <_>::default(),
            dispatcher: <_>::default(),
            syncs: <_>::default(),
            notes: <_>::default(),
            drafts: <_>::default(),
            reads: <_>::default(),
            prior_bytes: Semaphore::new(super::priors::BLOCK_BYTES),
            tidying: readers.clone().into(),
            api: <_>::default(),
            router: <_>::default(),
        }))
    }

    /// Whether the data folder shows that it is a copy.
    pub fn is_restored(&self) -> bool {
        self.members.member.lock().is_copy()
    }

    /// Whether the delays that the nodes measure point to this one.
    pub fn is_slow(&self) -> bool {
        self.view.peer(&self.address).is_slow()
    }

    /// This node's measurements, for [`crate::delays::Judge`].
    fn delays(&self) -> Vec<Delay> {
        let (layout, replicas) = (self.view.layout(), self.replicas());
        let members = layout.iter().flat_map(|layout| &layout.members);
        let is_away = |other, standing| standing == Standing::Lost && self.view.peer(other).fresh().is_none();
        let others =
            members.filter(|(other, standing)| **other != self.address && !is_away(other.as_str(), **standing));
        let round_trips =
            others.map(|(other, _)| (Kind::RoundTrip, node_id(other), self.view.peer(other).round_trip()));
        // A giant trace delays one shard. A slow follower is behind in all of them.
        // The fleet's small entries can pass where no pack does, so they count only for a follower in no shard.
        let mut least = BTreeMap::new();
        for replica in &replicas {
            let is_fleet = layout.as_ref().is_some_and(|layout| layout.fleet_group() == replica.group);
            for (follower, time) in replica.replication_delays().unwrap_or_default() {
                let least = least.entry(follower).or_insert((is_fleet, time));
                *least = (is_fleet, time).min(*least);
            }
        }
        let replication = least.into_iter().map(|(follower, (_, time))| (Kind::Replication, follower, time));
        let disk = replicas.iter().map(|replica| replica.log.unwritten_for()).chain([self.reads.overdue()]).max();
        let all = round_trips.chain(replication).chain(disk.map(|time| (Kind::Disk, self.id, time)));
        all.map(|(kind, peer, time)| Delay { kind, peer, time }).collect()
    }

    pub fn group_dir(&self, group: Group) -> PathBuf {
        super::group_dir(&self.data_dir, group)
    }

    pub fn layout(&self) -> Result<Arc<Layout>, Unavailable> {
        self.view.layout().ok_or_else(|| unavailable(format!("{} has not joined a cluster yet", self.name)))
    }

    /// The nodes that should hold the group, in the order in which they should lead it.
    pub fn places(&self, group: Group) -> Vec<String> {
        self.view.layout().map(|layout| layout.succession(group)).unwrap_or_default()
    }

    pub fn replica(&self, group: Group) -> Result<Arc<Replica>, Unavailable> {
        let replica = self.replicas.read().get(&group).cloned();
        replica.ok_or_else(|| unavailable(format!("{} on {} is not open", self.view.name(group), self.name)))
    }

    pub fn fleet_replica(&self) -> Result<Arc<Replica>, Unavailable> {
        self.replica(self.layout()?.fleet_group())
    }

    pub fn replicas(&self) -> Vec<Arc<Replica>> {
        self.replicas.read().values().cloned().collect()
    }

    pub fn set_replica(&self, group: Group, replica: Option<Arc<Replica>>) {
        match replica {
            Some(replica) => self.replicas.write().insert(group, replica),
            None => self.replicas.write().remove(&group),
        };
    }

    /// What is bound to be written counts as used: entries that wait for the disk, and search rows that are in memory.
    pub fn disk(&self) -> Disk {
        let (replicas, (measured, search_then)) = (self.replicas(), *self.other_bytes.lock());
        let (drafted, search_now) =
            self.search_bytes.get().map_or((0, 0), |bytes| (bytes.drafted.load(Relaxed), bytes.written.load(Relaxed)));
        let unwritten = replicas.iter().map(|replica| replica.log.unwritten_bytes() as u64).sum::<u64>();
        let logs = replicas.iter().map(|replica| replica.log.disk_bytes()).sum::<u64>();
        let written = logs + measured + search_now.saturating_sub(search_then);
        let used = written + unwritten + drafted;
        let free = rustix::fs::fstatvfs(&*self.lock).map_or(0, |stat| stat.f_bavail.saturating_mul(stat.f_frsize));
        let capacity = written.saturating_add(free).saturating_sub(RESERVE_BYTES).min(self.max_disk);
        let is_short = |(bytes, came): (u64, Instant)| used + bytes > capacity && came.elapsed() < UNFITTING_FOR;
        let capacity = if self.unfitting.lock().is_some_and(is_short) { capacity.min(used) } else { capacity };
        Disk { used, capacity: if self.unwritable.lock().is_empty() { capacity } else { 0 } }
    }

    /// Notes that packs of so many bytes are to be written. If they do not fit, the disk counts as full.
    pub fn expect_packs(&self, bytes: u64) -> Disk {
        let disk = self.disk();
        if disk.is_full() || disk.admits_packs(bytes).is_some() {
            return disk;
        }
        *self.unfitting.lock() = Some((bytes, Instant::now()));
        self.disk()
    }

    /// Whether packs have only just failed to fit. The other voters may then seem to be away merely by an old status.
    pub fn has_just_filled(&self) -> bool {
        self.unfitting.lock().is_some_and(|(_, came)| came.elapsed() < UNFITTING_GRACE)
    }

    /// While any group's folder takes no writes, the node reports a capacity of zero.
    pub fn set_writable(&self, group: Group, is_writable: bool) {
        let mut unwritable = self.unwritable.lock();
        _ = if is_writable { unwritable.remove(&group) } else { unwritable.insert(group) };
    }

    pub fn status(&self, known_version: u64) -> Status {
        let declared = self.members.member.lock().declared().clone().into_iter().collect();
        let given_up = self.members.given_up.lock().clone();
        let sightings = self.view.sightings.lock().clone();
        let (layout, joined) = (self.view.layout(), self.members.member.lock().joined());
        let groups = 0..layout.as_ref().map_or(0, |layout| layout.places.len() as Group);
        Status {
            name: self.name.clone(),
            address: self.address.clone(),
            zone: self.zone.clone(),
            build: Build::THIS,
            required_version: layout.as_ref().map(|layout| layout.required_version),
            process: self.view.process,
            cluster: layout.as_ref().map(|layout| layout.cluster),
            joined,
            saved_version: self.members.saved_version.load(Relaxed),
            uptime_ms: self.started.elapsed().as_millis() as u64,
            unix_us: self.wall_clock.unix_us(),
            retention: self.retention(),
            given_retention: self.given_retention,
            may_have_moved: self.bucket.is_some() || self.replicas().iter().any(|it| it.last_move().is_some()),
            class_retention: self.bucket.as_ref().map(|bucket| bucket.class_retention.clone()).unwrap_or_default(),
            is_parting: self.parting.is_cancelled(),
            past: self.past(),
            is_stopping: self.stopping.is_cancelled(),
            disk: self.disk(),
            delays: self.delays(),
            coordinators: self.notes.coordinator_count(),
            coordinators_heard: self.notes.coordinators_heard(),
            layout_version: layout.as_ref().map_or(0, |layout| layout.version),
            layout: layout.filter(|layout| layout.version > known_version).map(Arc::unwrap_or_clone),
            declared,
            given_up,
            rumoured: self.with_member(|member, layout| member.awaited_strangers(layout, self)).unwrap_or_default(),
            sightings,
            callers_lineage: Vec::new(),
            latest_restore: self.members.latest_restore.load(Relaxed),
            former_fellows: self.view.former_fellows(),
            intact: self.replicas().iter().filter(|it| it.is_waiting_intact()).map(|it| it.group).collect(),
            commits: self
                .replicas()
                .iter()
                .filter_map(|replica| Some((replica.group, replica.led_commit()?)))
                .collect(),
            sees_leaders: groups.clone().map(|group| self.view.leader(group).is_some()).collect(),
            replicas: groups.map(|group| Some(self.replica(group).ok()?.status())).collect(),
        }
    }
}
