//! What store nodes are asked, by coordinators and by each other. Each request's comment names its answer.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use backtrail_model::ruling::Decree;
use backtrail_model::version::{Build, Since, Version};
use backtrail_model::{Class, PendingTrigger, Refusal, RefusedTriggers, Text, TraceId, Unavailable};
use backtrail_wire::positional;
use backtrail_wire::store::{AwaitedHosts, HostsClock, Sync, Vitals};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Group;
use crate::cluster_id::ClusterId;
use crate::delays::Delay;
use crate::layout::Layout;
use crate::past::Past;
use crate::placement::Body;
use crate::space::Disk;
use crate::view::{Commit, Sightings};
use crate::zones::Exposure;

/// A coordinator's request.
pub type Request = RequestOf<()>;

/// `Inner` is what only store nodes ask, which their own crate defines.
#[derive(Debug, Serialize, Deserialize)]
pub enum RequestOf<Inner> {
    /// [`Status`]. A store node gives its own address, which is how a new one joins.
    Status { from: Option<String>, process: u64, hearsay: Hearsay },
    /// With a pack: a `SealResult` for each of its entries.
    Write(Group),
    /// With another shard's pack, to keep: its [`Body`].
    WriteBody(Group),
    /// As `Write`, with only the head of a pack that is kept elsewhere.
    WriteHead(Group, Body),
    /// For each of a shard's traces, a `Result<Option<Prior>, Unread>`.
    Priors(Group, Vec<TraceId>),
    /// `Synced`.
    Sync(SyncCall),
    /// Nothing. It goes to the nodes of the traces' shards, which keep it in memory.
    Notes {
        #[serde(with = "positional")]
        refusals: Vec<Refusal>,
    },
    /// The (query, trace) pairs that this node wants the coordinator to answer, once there are some.
    AwaitQueries { client: u64, name: Text, zone: Option<Text>, weight: u8, build: Build },
    /// Nothing. Each is (query, whether the trace is being collected). An empty list probes a connection.
    /// A pack, if there is one, has the hosts that the coordinator has left `Unheard`.
    Answers(Vec<(u64, Option<AwaitedHosts>)>),
    /// With another request and its pack: the answer of the group's leader, which the caller does not reach.
    Relay(Group),
    /// Only a store node's certificate may ask these.
    Inner(Inner),
    /// A page of `Watched` seals, and the position of the next if there is one. See [`PUT_OFF`].
    Watched { shard: Group, live: Vec<u64>, during_unix_us: std::ops::Range<u64>, from: Option<u64> },
    /// Nothing, once the shard has committed it.
    Rule(Group, Box<Decree>),
    /// The numbers of this node's next questions about the coordinator's drafts, with each question as a pack.
    AwaitDraftQuestions { client: u64 },
    /// With the answer as a pack, unless the coordinator was too busy: nothing.
    DraftAnswer { client: u64, number: u64 },
    /// How often hosts' names have changed hands, and the `Issued` that hold those names. `None` if the caller knows.
    NameHolders { known_changes: u64 },
    /// The certificates of a coordinator's peers, of which a restored store may not know: nothing.
    #[serde(serialize_with = "Since::<11>::variant")]
    Linked(Vec<Bytes>),
    /// Nothing, once the group has shown that it has each of these commits, or has noted that it may have lost entries.
    #[serde(serialize_with = "Since::<11>::variant")]
    AccountFor((ClusterId, Group, Vec<Commit>)),
    /// From the fleet's leader, an `Option<Bytes>`: the store's MAC on a memo's testimony, unless it has no secret yet.
    #[serde(serialize_with = "Since::<12>::variant")]
    Endorse(Bytes),
    /// As `Write`, but to a follower, which keeps the pack and passes it on to its leader.
    #[serde(serialize_with = "Since::<12>::variant")]
    PassOn(Group),
}

/// The cluster version from which [`RequestOf::Endorse`] is answered.
pub const ENDORSES_SINCE: Version = Version(12);
/// Likewise for [`RequestOf::PassOn`].
pub const PASSES_ON_SINCE: Version = Version(12);

/// A [`Sync`] as it is sent. In a storm the statuses list nearly a million triggers a second, so those go without names.
#[derive(Debug, Serialize, Deserialize)]
pub struct SyncCall {
    sync: Box<Sync>,
    vitals: Vitals,
    /// For each status.
    #[serde(with = "positional")]
    triggers: Vec<(Vec<PendingTrigger>, Vec<RefusedTriggers>, Vec<u64>)>,
}

impl From<Box<Sync>> for SyncCall {
    fn from(mut sync: Box<Sync>) -> Self {
        let lists = sync
            .statuses
            .iter_mut()
            .map(|it| (take(&mut it.open.pending), take(&mut it.open.refused), take(&mut it.open.still_pending)));
        Self { triggers: lists.collect(), vitals: take(&mut sync.vitals), sync }
    }
}

impl From<SyncCall> for Box<Sync> {
    fn from(SyncCall { mut sync, vitals, triggers }: SyncCall) -> Self {
        for (status, lists) in sync.statuses.iter_mut().zip(triggers) {
            (status.open.pending, status.open.refused, status.open.still_pending) = lists;
        }
        sync.vitals = vitals;
        sync
    }
}

/// What a caller says of the members with each poll.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hearsay {
    pub layout_version: u64,
    /// The active members of the caller's layout, if the node's layout may be older.
    pub members: Vec<String>,
    /// The silent nodes in a coordinator's settings, if the store may be of one node.
    pub named: Vec<String>,
    /// The addresses in those settings that have turned out to be other names of the called node.
    pub aliases: Vec<String>,
    /// The caller is no store node, and no command. A command has seen too little of the store to vouch for it.
    pub is_coordinator: bool,
    /// The caller has seen this cluster's fleet group with a leader.
    pub has_seen_leader: bool,
    /// The called node's last processes that have answered this coordinator, oldest first.
    pub lineage: Vec<u64>,
    /// What this coordinator has seen each group of its cluster commit.
    #[serde(default, with = "Since::<11>")]
    pub commits: Option<(ClusterId, Vec<(Group, Commit)>)>,
    #[serde(default, with = "Since::<12>")]
    pub hosts_clock: Option<HostsClock>,
}

/// What has expired: whatever was written at this position or a lower one.
///
/// It is a position and not a time, so that it can never apply to what is written after it was decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub position: u64,
    /// The index may drop expired keys from before this time. Their traces then read as `unknown`, not as `expired`.
    pub forget_before_us: u64,
}

/// Why a trace's prior was not read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unread {
    /// Asking again may help.
    Unavailable(Unavailable),
    /// It is damaged on every replica.
    Lost,
    /// The trace has moved, and the bucket has yet to give it. Asking again much later may help.
    #[serde(serialize_with = "Since::<13>::variant")]
    InBucket(Unavailable),
}

/// In place of the next page's position, it says that the other watched seals are in the bucket, which does not answer. The positions
/// above it stand for the bucket's parts.
pub const PUT_OFF: u64 = 1 << 62;

impl<Inner> From<Inner> for RequestOf<Inner> {
    fn from(inner: Inner) -> Self {
        Self::Inner(inner)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub address: String,
    pub zone: Option<String>,
    pub build: Build,
    /// As in its layout.
    pub required_version: Option<Version>,
    /// Drawn at random by each process.
    pub process: u64,
    pub cluster: Option<ClusterId>,
    /// The version of the first layout that its folder knew, and of the one that is on its disk now.
    pub joined: Option<u64>,
    pub saved_version: u64,
    pub uptime_ms: u64,
    /// The node's own clock and opinion.
    pub unix_us: u64,
    pub retention: Duration,
    /// Its `--retention`.
    pub given_retention: Option<Duration>,
    /// The classes that it would keep in the bucket for less time.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub class_retention: Vec<(backtrail_model::Category, Duration)>,
    /// It has been told to stop, and still takes part.
    pub is_parting: bool,
    /// With its steady times counted from now.
    pub past: Past,
    pub is_stopping: bool,
    pub disk: Disk,
    #[serde(with = "backtrail_wire::positional")]
    pub delays: Vec<Delay>,
    /// How many are in touch.
    pub coordinators: usize,
    /// When each coordinator last called any node, in Unix microseconds.
    pub coordinators_heard: Vec<(backtrail_model::Text, u64)>,
    /// Zero until the node is part of a cluster.
    pub layout_version: u64,
    /// Given if the caller's is older, or another cluster's.
    pub layout: Option<Layout>,
    /// For each group; `None` while its log is being opened.
    #[serde(with = "backtrail_wire::positional")]
    pub replicas: Vec<Option<ReplicaStatus>>,
    /// For each group that this node leads, the last entry that it has applied.
    #[serde(default, with = "Since::<11>")]
    pub commits: Vec<(Group, Commit)>,
    /// For each group, whether this node reaches its leader.
    pub sees_leaders: Vec<bool>,
    /// The nodes that an operator has declared gone and the layout does not show so yet, each with its version then.
    pub declared: Vec<(String, u64)>,
    /// The groups that have no log, and that an operator has given up.
    pub given_up: BTreeSet<Group>,
    /// Nodes outside its layout that it has to hear from.
    pub rumoured: Vec<String>,
    pub sightings: Sightings,
    /// The last processes that have called from the caller's address, oldest first.
    pub callers_lineage: Vec<u64>,
    /// The latest [`ClusterId::restored_at`] of the clusters that have called this process.
    #[serde(default, with = "Since::<11>")]
    pub latest_restore: u32,
    /// Of an empty node: the members of a running cluster that has let it go.
    #[serde(default, with = "Since::<11>")]
    pub former_fellows: Vec<String>,
    /// The groups that it has yet to rejoin, and whose logs have all that its receipts name.
    #[serde(default, with = "Since::<12>")]
    pub intact: Vec<Group>,
    /// The node has a bucket, or a replica that has moved traces to one.
    #[serde(default, with = "Since::<13>")]
    pub may_have_moved: bool,
}

impl Status {
    /// A node that is opening a log has not, as happens for a moment after it has erased a replica.
    pub fn has_counted_bytes(&self) -> bool {
        self.replicas.iter().all(Option::is_some) || self.disk.is_full()
    }

    pub fn replica(&self, group: Group) -> Option<&ReplicaStatus> {
        self.replicas.get(group as usize)?.as_ref()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The replica's Raft state, which only store nodes decode. The next four fields say what a client needs of it.
    pub testimony: Bytes,
    /// The term of its vote, and the node that it voted for.
    pub vote: Option<(u64, u64)>,
    /// Of its last entry.
    pub last_term: Option<u64>,
    /// The nodes in the newest membership that it knows of, and that entry's position.
    pub members: BTreeSet<u64>,
    pub members_position: Option<u64>,
    pub applied: Option<u64>,
    pub log_bytes: u64,
    /// The latest that the replica knows to be committed.
    pub horizon: Horizon,
    /// It has heard from the other voters, and takes part in Raft.
    pub is_running: bool,
    /// Given by the leader alone.
    pub lead: Option<Lead>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lead {
    /// The members that have what was committed a moment ago.
    pub current: BTreeSet<u64>,
    /// Of the voters, to the loss of a zone.
    pub exposure: Exposure,
    /// The lowest class for which a majority of the voters have room.
    pub admits: Option<Class>,
    /// The membership in the testimony is committed, and is the one that the layout asks for.
    pub is_settled: bool,
}

#[test]
fn a_pending_trigger_takes_little_more_than_its_trace_id() {
    use backtrail_model::OpenTriggers;
    use backtrail_wire::store::HostReport;
    use backtrail_wire::tagged;

    let pending = |sequence| PendingTrigger { trace: u128::MAX.into(), sequence, class: Class::Error, count: 1 };
    let open = OpenTriggers { pending: (0..1000).map(pending).collect(), ..OpenTriggers::default() };
    let (host, epoch, status, unix_ms) = Default::default();
    let sync =
        Sync { statuses: vec![HostReport { host, epoch, status, unix_ms, open: open.clone() }], ..Sync::default() };
    let bytes = tagged::encode(&SyncCall::from(Box::new(sync)));
    assert!(bytes.len() < 25_000, "{}", bytes.len());
    assert_eq!(Box::<Sync>::from(tagged::decode::<SyncCall>(&bytes).unwrap()).statuses[0].open, open);
}
