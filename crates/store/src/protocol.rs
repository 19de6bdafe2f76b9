//! What store nodes ask each other. Each request's comment names its answer.

use backtrail_model::version::Version;
use backtrail_model::{HostId, TraceId};
use backtrail_pack::Extent;
use backtrail_store_client::protocol::RequestOf;
pub use backtrail_store_client::protocol::{Lead, ReplicaStatus, Status, Unread};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest,
};
use serde::{Deserialize, Serialize};

use crate::backup::Step;
use crate::backup::repair::Repair;
use crate::cluster_id::ClusterId;
use crate::disk::log::Base;
use crate::fleet::Question;
use crate::generation::Generation;
use crate::node::proxy::Get;
use crate::placement::Body;
use crate::raft::{Group, LogId, Types, Vote};
use crate::zones::Zones;

pub type Request = RequestOf<Inner>;

#[derive(Debug, Serialize, Deserialize)]
pub enum Inner {
    Raft(Group, Box<RaftRequest>),
    /// A `History` for each trace. Unless `current`, from whatever the replica has applied.
    Histories {
        shard: Group,
        traces: Vec<TraceId>,
        current: bool,
    },
    /// `Glances`.
    Glance(#[serde(with = "backtrail_wire::positional")] Vec<TraceId>),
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
    Keep(Box<backtrail_wire::inquiry::Keep>),
    /// The API's answer, as a part.
    Rates(backtrail_wire::inquiry::SliceQuestion),
    /// `Votes`.
    Votes,
    /// A `Result<(), String>`, whose error is a refusal.
    Certify(Box<backtrail_node::Issued>),
    /// Each node's newest `Issued`.
    Certificates,
    /// A `Whole` for each trace, from a replica that has applied this position.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Wholes((Group, Vec<TraceId>, u64)),
    /// A `Result<(), Unavailable>`, with a block of the part with this number.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    MovedBlock((Group, u32, Extent)),
    /// The date of the shard's oldest entry that has not moved, from its leader.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    UnmovedSince(Group),
    /// Whether the node's bucket has an object at this path, or `None` if it has no bucket.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    HasObject(String),
    /// A `Result<(), String>`, whose error is a refusal.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Mark((Group, Vec<TraceId>, backtrail_archive::Mark)),
    /// As `Write`, from the follower at this address, which keeps the pack under this token.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Passed((Group, String, u64)),
    /// The time from which seals can still need an heir, in Unix milliseconds, from the leader of this group, the fleet's.
    #[serde(serialize_with = "backtrail_model::version::Since::<13>::variant")]
    InheritedSince(Group),
    /// For an empty node: a `Result<Repaired, String>`, whose error is a refusal.
    #[serde(serialize_with = "backtrail_model::version::Since::<13>::variant")]
    Repair(Box<Repair>),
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
    /// As `Append`, with the place and token of each pack that is left out because the follower has passed it on.
    /// The answer is an `Option`, which is `None` if the follower no longer has them all, and has done nothing.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    AppendKept((AppendEntriesRequest<Types>, Vec<(usize, u64)>)),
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
