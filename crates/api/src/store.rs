//! What the API needs of a store node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
pub use backtrail_model::Unavailable;
use backtrail_model::ruling::{Change, Filing};
use backtrail_model::{Category, HostId, HostStatus, Ledger, Refusal, RosterEntry, Text, ThresholdSummary, TraceId};
use backtrail_pack::{Extent, Location};
use backtrail_wire::inquiry::{Keep, SliceQuestion};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::{Docket, Entered};

/// Where a seal or chunk is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// The [`Commit::position`] of its pack.
    pub position: u64,
    pub location: Location,
}

/// One committed seal, and the rulings between it and the next. Readers count the seal and each of those as a revision.
/// Its spans are those of its own entries and of every earlier seal's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    pub committed_unix_us: u64,
    /// The seal has no gap, and nothing is `carried`.
    pub complete: bool,
    /// In order of their index.
    pub chunks: Vec<Stored>,
    pub seal: Stored,
    /// There may be later revisions: no quorum has confirmed its replica, or a later log entry was lost.
    pub is_unconfirmed: bool,
    /// It is the last that is left, and the next may have been lost with abandoned nodes or in a restore.
    pub may_have_lost_next: bool,
    /// Given in the last seal, if the shard lost entries before it. None of those was committed after this time.
    pub earlier_loss_unix_us: Option<u64>,
    pub sealer: u64,
    pub filing: Filing,
    /// The doubts that rulings added before the seal, and that it keeps.
    pub carried: Vec<Change>,
    pub rulings: Vec<Ruled>,
    /// The revisions before it had moved to the bucket when it was sealed.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub begins_sequel: bool,
    /// Given in the first revision.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub lifetime: Lifetime,
}

/// What decides when a trace expires, beside the time of its first commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifetime {
    pub is_kept: bool,
    /// The class that it had when it moved to the bucket. Until then that of its latest revision counts.
    pub moved_as: Option<Category>,
}

/// How long each class is kept, in the order of [`Category::ALL`].
pub type Retentions = [Duration; Category::ALL.len()];

/// A revision that a decree made. It has the spans of the one before, and other gaps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruled {
    pub position: u64,
    pub committed_unix_us: u64,
    pub complete: bool,
    pub changes: Vec<Change>,
    /// A lost log entry before it may have been a revision of its trace, so its number is not known.
    pub follows_loss: bool,
}

impl Revision {
    /// The number that readers know the last of these by, with all its rulings.
    pub fn count(revisions: &[Self]) -> usize {
        revisions.iter().map(|revision| 1 + revision.rulings.len()).sum()
    }

    /// How many of them can be read by number.
    pub(crate) fn count_numbered(revisions: &[Self]) -> usize {
        let rulings = revisions.iter().flat_map(|revision| &revision.rulings);
        Self::count(revisions) - rulings.filter(|ruled| ruled.follows_loss).count()
    }

    /// Keeps what readers know as the revisions up to this number.
    pub(crate) fn truncate(revisions: &mut Vec<Self>, mut number: usize) {
        revisions.retain_mut(|revision| {
            let Some(left) = number.checked_sub(1) else { return false };
            revision.rulings.truncate(left);
            number = left - revision.rulings.len();
            true
        });
    }

    /// For the seal and then each ruling, when it was committed and whether it left the trace complete.
    pub fn verdicts(&self) -> impl DoubleEndedIterator<Item = (u64, bool)> {
        let ruled = self.rulings.iter().map(|ruled| (ruled.committed_unix_us, ruled.complete));
        [(self.committed_unix_us, self.complete)].into_iter().chain(ruled)
    }

    /// What turns the seal's own gaps into those after its last ruling.
    pub fn changes(&self) -> impl Iterator<Item = &Change> {
        self.carried.iter().chain(self.rulings.iter().flat_map(|ruled| &ruled.changes))
    }

    /// Its own entries, in the order in which their spans are read.
    pub fn entries(&self) -> impl Iterator<Item = Stored> + '_ {
        self.chunks.iter().copied().chain([self.seal])
    }

    /// The entries of a run of revisions, all but the last one's seal.
    pub(crate) fn entries_before_last(revisions: &[Self]) -> impl Iterator<Item = Stored> + '_ {
        let count: usize = revisions.iter().map(|revision| revision.chunks.len() + 1).sum();
        revisions.iter().flat_map(Self::entries).take(count.saturating_sub(1))
    }
}

/// The state of a trace, for those who poll it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Glance {
    pub revisions: usize,
    /// The latest revision is complete.
    pub complete: bool,
}

impl Glance {
    pub fn of(revisions: &[Revision]) -> Self {
        let latest = revisions.last().and_then(|last| last.verdicts().next_back());
        Self { revisions: Revision::count(revisions), complete: latest.is_some_and(|(_, complete)| complete) }
    }
}

/// Why a trace has no revision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Absence {
    Unknown,
    Pending,
    Refused(Refusal),
    Expired,
    /// It is pending. No host that answers has it, and these silent ones may.
    Awaiting(Vec<Text>),
    /// No trigger for it is known, but its shard went on without some of its log, or has lost its spans.
    MaybeLost,
    /// No trigger for it is known, but the store lacks the IDs of some.
    UnknownDespite(BlindSpots),
    /// At this time.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Deleted(u64),
}

/// The times in which a trigger may have fired, or been refused, without its trace's ID reaching the store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindSpots {
    /// The latest few in which a host was silent or lost its pool, each with the host's name.
    pub stretches: Vec<(Text, Stretch)>,
    pub stretch_count: usize,
    pub unnamed_refusals_until_unix_ms: Option<u64>,
}

/// One committed pack, or decree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    /// Its place in the shard's order of commits: above zero, rising, and the same on every replica for ever.
    pub position: u64,
    pub committed_unix_us: u64,
    /// At least the first [`backtrail_pack::Directory::head_len`] bytes of the pack.
    pub head: Bytes,
    /// The places in its directory of the seals that became revisions here: not repeats, and not losers.
    pub sealed: Vec<u32>,
    /// A decree has no head and no seals.
    pub decree: Option<Arc<Entered>>,
}

impl From<Arc<Entered>> for Commit {
    fn from(entered: Arc<Entered>) -> Self {
        let Entered { position, committed_unix_us, .. } = *entered;
        Self { position, committed_unix_us, head: Bytes::new(), sealed: Vec::new(), decree: Some(entered) }
    }
}

/// This node's replica of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replica {
    pub shard: u32,
    /// Exactly one replica of a shard should lead it at a time. That one forwards its traces.
    pub leads: bool,
    /// Commits below this position have expired and been deleted.
    pub oldest_position: u64,
    /// A trace that has an entry at this position or a lower one has expired, though its commits may still be there.
    pub horizon: u64,
    /// The last position given to [`Store::set_forwarded`] for this shard on any node, or an earlier one.
    pub forwarded: u64,
}

/// What a shard may have acknowledged, and no longer has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// No such revision was committed after this time. `None` if any would have expired by now.
    pub until_unix_us: Option<u64>,
    /// The positions of the commits whose spans are lost, and which count as never made.
    pub void: BTreeSet<u64>,
}

/// A time in which a host's triggers were counted only if they stored a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The pool's last report; `None` if it never made one.
    pub from_unix_ms: Option<u64>,
    pub to_unix_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetHost {
    pub entry: RosterEntry,
    /// The present epoch's last report, with its counts corrected by the store's commits.
    pub status: HostStatus,
    /// The counts of the host's lost epochs, whose pending triggers have become refused.
    pub lost: Ledger,
    /// The pools that it lost without first reporting their final counts.
    pub abrupt_losses: u32,
    /// The times before its latest such losses, and before its expiry, from which no report came. Oldest first.
    pub unknown: Vec<Stretch>,
    /// The time since that report; `None` if there was none.
    pub report_age_ms: Option<u64>,
    /// The part of that time in which no report could have been stored, since the store heard no coordinator.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub deaf_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    pub hosts: Vec<FleetHost>,
    /// The counts of hosts that the roster no longer lists.
    pub forgotten: Ledger,
    /// The counts of triggers that came through the API.
    pub api: Ledger,
    /// The hosts that are declared to exist.
    pub inventory: Option<std::collections::BTreeSet<Text>>,
    /// The roster may lack hosts, until an operator confirms it.
    pub is_unconfirmed: bool,
    /// The pools that were lost before they could register, each with its host.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub unregistered_pools: Vec<(Text, Stretch)>,
    /// By class: how many of the triggers that hosts count as stored have a commit that no shard has any more.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub lost_traces: [u64; backtrail_model::Class::ALL.len()],
    /// These may have lost further commits after they were counted.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub maybe_lost_shards: Vec<u32>,
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub rules: std::sync::Arc<backtrail_model::fleet_rules::FleetRules>,
}

/// A store node. Only `replicas`, `losses`, `docket`, `commits` and `disk_bytes` are about this node alone; the
/// other methods answer for the cluster, asking other nodes where they must, and give up within a few seconds.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// The number of shards, which never changes.
    fn shards(&self) -> u32;

    /// The time that the store nodes agree on, by which commits are dated. This node's own clock may be wrong.
    fn now_unix_us(&self) -> u64;

    /// For each of these traces of one shard, its revisions from the first. Any replica may give revisions that it
    /// has, but only one known to be current may say that there are none.
    async fn revisions(&self, shard: u32, traces: &[TraceId]) -> Vec<Result<Vec<Revision>, Unavailable>>;

    /// The same from a replica known to be current, so that no later ones exist.
    async fn current_revisions(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<Vec<Revision>>, Unavailable>;

    /// For traces of any shards, what one replica has applied. It is the leader if that answers. `None` where no
    /// replica has the trace, and none is known to be current.
    async fn glance(&self, traces: &[TraceId]) -> Vec<Option<Glance>>;

    /// For each of these traces of one shard, why it has no revision.
    async fn absences(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<Absence>, Unavailable>;

    /// For each of these traces of one shard, which have no revision, whether the shard may have lost one.
    async fn may_have_lost(&self, shard: u32, traces: &[TraceId]) -> Result<Vec<bool>, Unavailable>;

    /// For each host, its name if the roster has it.
    async fn host_names(&self, hosts: Vec<HostId>) -> Result<Vec<Option<Text>>, Unavailable>;

    /// A note or block that passes [`backtrail_pack::is_intact`], from another replica if this one's does not.
    async fn read(&self, shard: u32, position: u64, extent: Extent) -> Result<Bytes, Unavailable>;

    /// Whether a part that could not be [read](Self::read) is known to be damaged on every replica.
    async fn is_lost(&self, _shard: u32, _position: u64, _extent: Extent) -> bool {
        false
    }

    /// As [`Self::read`], for many parts that are not worth caching. They are quickest in order.
    async fn read_once(&self, shard: u32, parts: &[(u64, Extent)]) -> Vec<Result<Bytes, Unavailable>> {
        join_all(parts.iter().map(|&(position, extent)| self.read(shard, position, extent))).await
    }

    /// The packs at the first few of these rising positions, at least one, from the local replica and unchecked. Each position comes
    /// with the most bytes that are worth reading for it. A pack may lack its blocks, and one that is too large or unreadable is `None`.
    async fn packs(&self, shard: u32, wanted: &[(u64, usize)]) -> Vec<Option<Bytes>>;

    /// `None` without a bucket.
    fn moved(&self) -> Option<&dyn crate::MovedTraces> {
        None
    }

    /// The bytes that this node has on its disk, and the most that it may have.
    fn disk_bytes(&self) -> (u64, u64);

    /// The replicas that this node holds.
    fn replicas(&self) -> Vec<Replica>;

    /// By the local replica.
    fn losses(&self, shard: u32) -> Result<Losses, Unavailable>;

    /// The local replica's rulings.
    fn docket(&self, shard: u32) -> Result<Docket, Unavailable>;

    /// Up to `limit` of the local replica's commits after position `after`, in order, leaving none out but expired
    /// ones. Fewer than `limit` only at the end of what the replica has applied.
    async fn commits(&self, shard: u32, after: u64, limit: usize) -> Result<Vec<Commit>, Unavailable>;

    /// Passes the question to [`crate::Api::answer`] on a node whose replica of the shard is current: the leader, whose
    /// index is in its page cache, and the next if one fails.
    async fn ask(&self, shard: u32, question: Bytes) -> Result<Bytes, Unavailable>;

    /// Puts an encoded [`backtrail_query::drafts::DraftQuestion`] to each coordinator that is in touch, and gives the answers as they come.
    /// `None` stands for one that has not answered within `patience`, or is known to be too slow to wait for.
    fn ask_coordinators(&self, question: Bytes, patience: Duration) -> BoxStream<'static, Option<Bytes>>;

    /// Passes the question to [`crate::Api::answer_about_rates`] on each other node that is in touch.
    async fn ask_about_rates(&self, question: SliceQuestion, patience: Duration) -> Vec<Option<Bytes>>;

    /// What is older than this time has surely passed the retention. Zero unless most nodes agree on the time.
    fn expired_before_unix_us(&self) -> u64;

    /// As the store nodes agree on them.
    fn retentions(&self) -> Retentions;

    /// Commits a trigger for each of the traces.
    async fn keep(&self, keep: Keep) -> Result<(), Unavailable>;

    /// The revisions that this node's replicas have deleted since its start, though forwarding had not passed them.
    fn abandoned_revisions(&self) -> u64;

    /// Records, for every replica, that the shard's commits up to `position` have been forwarded or counted as expired.
    async fn set_forwarded(&self, shard: u32, position: u64) -> Result<(), Unavailable>;

    /// Commits a manual trigger, and one for each related trace.
    async fn trigger(&self, trace: TraceId, related: Vec<TraceId>) -> Result<(), Unavailable>;

    /// Commits that a host has left the fleet. It joins again if its agent is heard.
    async fn remove_host(&self, host: HostId) -> Result<(), Unavailable>;

    /// Commits an operator's word on which hosts exist.
    async fn declare(&self, declaration: crate::Declaration) -> Result<(), Unavailable>;

    /// At most a few seconds stale.
    async fn fleet(&self) -> Result<Fleet, Unavailable>;

    /// The slow thresholds as coordinators last saved them: all, or [those with news](ThresholdSummary::has_news_since).
    async fn thresholds(&self, news_since_unix_ms: Option<u64>) -> Result<Vec<ThresholdSummary>, Unavailable>;

    /// The store nodes, shards and coordinators as this node sees them: the body of `GET /api/v1/cluster`.
    async fn cluster(&self) -> serde_json::Value;
}
