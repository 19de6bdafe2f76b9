//! What store nodes are asked, by coordinators and by each other. Each request's comment names its answer.

use std::collections::BTreeSet;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_model::ruling::Decree;
use backtrail_model::version::{Build, Version};
use backtrail_model::{Class, HostId, Refusal, Text, TraceId};
use backtrail_pack::Extent;
use backtrail_wire::store::{AwaitedHosts, Sync, Vitals};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest,
};
use serde::{Deserialize, Serialize};

use crate::backup::Step;
use crate::cluster_id::ClusterId;
use crate::delays::Delay;
use crate::disk::log::Base;
use crate::fleet::Question;
use crate::generation::Generation;
use crate::handshake::Testimony;
use crate::layout::Layout;
use crate::membership::Hearsay;
use crate::node::proxy::Get;
use crate::past::Past;
use crate::placement::Body;
use crate::raft::{Group, LogId, Types, Vote};
use crate::shard::Horizon;
use crate::space::Disk;
use crate::view::Sightings;
use crate::zones::{Exposure, Zones};

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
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
    Sync(Box<Sync>, Vitals),
    /// Nothing. It goes to every node, which keeps it in memory.
    Notes { refusals: Vec<Refusal> },
    /// The (query, trace) pairs that this node wants the coordinator to answer, once there are some.
    AwaitQueries { client: u64, name: Text, zone: Option<Text>, weight: u8, build: Build },
    /// Nothing. Each is (query, whether the trace is being collected). An empty list probes a connection.
    Answers(Vec<(u64, Option<AwaitedHosts>)>),
    /// With another request and its pack: the answer of the group's leader, which the caller does not reach.
    Relay(Group),
    /// Only a store node's certificate may ask these.
    Inner(Inner),
    /// A page of `Watched` seals, and the position of the next if there is one.
    Watched { shard: Group, live: Vec<u64>, during_unix_us: std::ops::Range<u64>, from: Option<u64> },
    /// Nothing, once the shard has committed it.
    Rule(Group, Box<Decree>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Inner {
    Raft(Group, Box<RaftRequest>),
    /// A `History` for each trace. Unless `current`, from whatever the replica has applied.
    Histories {
        shard: Group,
        traces: Vec<TraceId>,
        current: bool,
    },
    /// For each trace, a `Glance` if this node holds its shard.
    Glance(Vec<TraceId>),
    /// For each of a shard's traces, the `Absence` that this node knows of: from its replica, which must be the leader if
    /// `current`, and from the refusals that it was told of.
    Absences {
        shard: Group,
        traces: Vec<TraceId>,
        current: bool,
    },
    /// The position that a replica must have applied to be current.
    Barrier(Group),
    /// A part of a committed pack.
    Extent {
        shard: Group,
        position: u64,
        extent: Extent,
    },
    /// A part of a pack that is kept for another shard.
    BodyExtent(Body, Extent),
    /// A `repair::Copy`, for a replica that cannot read its own.
    Entry(Group, LogId),
    /// With a question for the API: its answer.
    Ask(Group),
    /// A slow node's HTTP request: the answer's status and headers, with its body.
    Get(Get),
    Forwarded {
        shard: Group,
        position: u64,
    },
    Trigger {
        trace: TraceId,
        sequence: u64,
        related: Vec<TraceId>,
    },
    /// For each trace, an `Absence` by the triggers that are pending, or refused and not yet filed with its shard.
    /// Then the `BlindSpots`, and whether the roster has a host.
    Triggered(Vec<TraceId>),
    /// For each host, its name if the roster has it.
    HostNames(Vec<HostId>),
    /// `backtrail_api::Fleet`.
    Fleet,
    /// As `Store::thresholds`.
    Thresholds(Option<u64>),
    Bootstrap {
        founders: Vec<String>,
        zones: Zones,
        shards: u32,
        start: bool,
    },
    Remove(String),
    Abandon {
        address: String,
        /// The nodes that answer the operator's command.
        running: Vec<String>,
    },
    /// A `fleet::Answer`, from the shard's leader.
    Tally(Group, Question),
    RemoveHost(HostId),
    Declare(backtrail_api::Declaration),
    /// Whether the group has this entry, from a replica whose log has reached that generation.
    Holds(Group, LogId, Generation),
    /// Whether the body's shard went on without it.
    HasLostBody(Body),
    /// Whether this part of it is damaged on every replica.
    HasDamagedBody(Body, Extent),
    Void {
        shard: Group,
        position: u64,
    },
    /// An `expired::Page`.
    Expired {
        shard: Group,
        through: u64,
        from: Option<TraceId>,
    },
    /// A `Base` that reaches this position, for a replica whose own is damaged.
    Base(Group, u64),
    /// For a backup: an `Option<Page>`, which is `None` if the group went on without the entry `after`.
    Page {
        group: Group,
        after: Option<LogId>,
        through: u64,
    },
    /// For an empty node: a `Result<(), String>`, whose error is a refusal.
    Restore(ClusterId, Box<Step>),
    /// A `Result<(), String>`, whose error is a refusal.
    RequireVersion(Version),
}

/// Why a trace's prior was not read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unread {
    /// Asking again may help.
    Unavailable(Unavailable),
    /// It is damaged on every replica.
    Lost,
}

impl From<Inner> for Request {
    fn from(inner: Inner) -> Self {
        Self::Inner(inner)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RaftRequest {
    /// With each command's pack, which the entry itself then lacks: [`Appended`]. One more, empty part says that the
    /// entries before these are still on their way. A node that ignores it reports a conflict if they come later.
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Snapshot(Vote, Base),
    Transfer(TransferLeaderRequest<Types>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Appended {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(matched) => Self::Matched(matched),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict(log_id, hint.map(|hint| hint.log_ids)),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Matched(matched) => Ok(matched),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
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
    /// It has been told to stop, and still takes part.
    pub is_parting: bool,
    /// With its steady times counted from now.
    pub past: Past,
    pub is_stopping: bool,
    pub disk: Disk,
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
    pub replicas: Vec<Option<ReplicaStatus>>,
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
    pub testimony: Testimony,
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
