//! What a coordinator asks of the store.
//!
//! The store's client batches these requests, finds the right replica, and retries until it has an answer, so every
//! request that has a reply gets exactly one, in any order.

use std::sync::Arc;

use backtrail_model::ruling::{Change, Decree};
use backtrail_model::tier::{Identity, Tier};
use backtrail_model::version::Version;
use backtrail_model::{
    Attempt, Chunk, Class, Epoch, HostId, HostInfo, HostStatus, OpenTriggers, Refusal, RefusalReason, RosterEntry,
    SavedThresholds, Seal, Text, ThresholdsToSave, Ticket, TraceId, Trigger, TriggerId, Watch,
};
use serde::{Deserialize, Serialize};

/// A seal past this many revisions of one trace is refused as too large.
pub const MAX_REVISIONS: u32 = 4096;
/// A host that is silent for this long has expired: roll calls are no longer kept for it, and its pending triggers count as
/// `origin_lost`. Silence does not show that it has stopped serving, so verdicts still list it.
pub const EXPIRE_MS: u64 = 5 * 60_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreRequest {
    Chunk(Chunk),
    /// The coordinator keeps a reference, since it needs the spans again if the seal loses.
    Seal(Arc<Seal>),
    /// Reads the latest revision's evidence, from a replica known to be current.
    Prior {
        trace: TraceId,
        ticket: Ticket,
    },
    /// Sent every 250 ms or so, one at a time.
    Sync(Box<Sync>),
    /// Reads the watched seals that all other processes than these committed in this time.
    Watched {
        live: Vec<u64>,
        during_unix_us: std::ops::Range<u64>,
    },
    /// Changes the doubts of seals that have been committed, in every shard.
    Rule(Arc<Decree>),
    /// Answers [`StoreReply::IsPending`]. It has no reply.
    Pending {
        query: u64,
        pending: Option<AwaitedHosts>,
        unheard: Arc<Unheard>,
    },
}

/// For a trace that no host which answers has: some of the silent hosts that may. Empty while it is being collected.
pub type AwaitedHosts = Vec<Text>;

/// The hosts that may hold a trigger which they could not offer to a coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unheard {
    /// The last few to fall silent, each with the time of day since when, if that is known.
    pub latest: Vec<(Text, Option<u64>)>,
    pub count: usize,
}

impl Unheard {
    pub const MOST_NAMED: usize = 8;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreReply {
    /// `Ok` once a majority has the chunk on disk.
    Chunk {
        attempt: Attempt,
        index: u32,
        result: Result<(), RefusalReason>,
    },
    Seal {
        attempt: Attempt,
        result: SealResult,
    },
    /// `None` if the trace has no revision.
    Prior {
        ticket: Ticket,
        prior: Option<Box<Prior>>,
    },
    /// In place of `Prior`: a revision is damaged on every replica, so none can be built on it.
    PriorLost(Ticket),
    /// In place of `Prior`: the trace waits for the bucket, and must hold no place meanwhile.
    PriorLater(Ticket),
    Sync(Box<Synced>),
    /// In any order, and some may come twice.
    Watched(Vec<Watched>),
    /// The `Watched` that follows lacks seals that have moved to the bucket, which does not answer.
    WatchedInPart,
    /// Every shard has committed the decree with this serial number.
    Ruled(u64),
    /// A store node was asked for a trace that it lacks, and wants to know whether it is being collected.
    IsPending {
        query: u64,
        trace: TraceId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealResult {
    /// A majority has the revision on disk. A repeat of a committed seal gets this answer too.
    Committed,
    /// The trace's latest revision is not the seal's base. The attempt's chunks stay, for a seal on the new base.
    Conflict,
    Refused(RefusalReason),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prior {
    /// It counts only seals, as [`Seal::base`] does. The numbers that readers see count rulings too.
    pub revision: u32,
    /// The time since that revision was committed.
    pub age_ms: u64,
    pub triggers: Vec<backtrail_model::TriggerNote>,
    pub trigger_count: backtrail_model::TriggerCount,
    /// With `ruled` applied.
    pub gaps: Vec<backtrail_model::Gap>,
    /// What rulings have changed, which the skeletons may not show.
    pub ruled: Vec<Change>,
    /// The position in its shard's log up to which `ruled` is known to reach.
    pub ruled_through: u64,
    pub headline: backtrail_model::Headline,
    /// Those of the revisions that [`Prior::chain`] gives, in that order.
    pub skeletons: Vec<serde_bytes::ByteBuf>,
    /// Hosts may have been told of a later revision, which the store has lost.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub may_have_lost_next: bool,
}

impl Prior {
    /// The revision that a revision's skeleton builds on: its own number without the lowest set bit. Revision 6 has the
    /// facts of 5 and 6, and builds on 4. So `n` revisions store each fact, and read a chain of, at most `log2(n)`.
    pub fn parent(revision: u32) -> u32 {
        revision & revision.wrapping_sub(1)
    }

    /// The revisions whose skeletons together hold all the facts of this one, newest first.
    pub fn chain(revision: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(revision), |&later| Some(Self::parent(later))).take_while(|&revision| revision > 0)
    }
}

/// What a coordinator has learned since its last sync. Applying it twice is harmless.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sync {
    pub coordinator: Text,
    /// The version of the roster that the coordinator has; zero for none.
    pub roster_version: u64,
    /// Registrations that differ from that roster. A new epoch makes the host's former one lost, and its pending
    /// triggers refused. An epoch that is already lost never comes back, so a new one is sent only once its pool has
    /// been heard from after the roster's, and is ignored if `roster_version` may be too old to show the present one.
    pub registered: Vec<HostInfo>,
    pub departed: Vec<HostId>,
    pub statuses: Vec<HostReport>,
    /// Kept within a budget, and not through consensus.
    pub refusals: Vec<Refusal>,
    /// The first outcome of each API trigger counts.
    pub manual_outcomes: Vec<(TriggerId, ManualOutcome)>,
    /// Always `None`. It keeps a place in the fleet's log.
    pub reserved: Option<()>,
    /// Those of `departed` whose machines were not merely shutting down.
    #[serde(default, with = "backtrail_model::version::Since::<10>")]
    pub left_for_good: Vec<HostId>,
    #[serde(default, with = "backtrail_model::version::Since::<10>")]
    pub lessons: Vec<crate::routes::Lesson>,
    /// A status in it does not undo its host's removal. Entries from before version 11 are applied as they always were.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub keeps_removals: bool,
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub settled_goodbyes: Vec<SettledGoodbye>,
    /// Pools that seem to be lost, and that the roster lacks. Each only gets a stretch in the ledger, and may still register.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub unregistered_pools: Vec<(HostId, Epoch)>,
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub stays: Vec<crate::stays::ToldStay>,
    /// By a late stay's number, more processes for its [`settled_for`](crate::stays::LateStay::settled_for).
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub settled_stays: Vec<(u64, Vec<u64>)>,
    /// Visits that have long been running, and those of them that no longer are, in order.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub running: Vec<(RunningVisit, bool)>,
    /// No later than each host of `departed` said its goodbye. A goodbye ends only a stay that began before then.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub departed_unix_ms: Vec<(HostId, u64)>,
    /// It travels beside the rest, and is left out of the fleet's log.
    #[serde(skip)]
    pub vitals: Vitals,
}

/// A stored trace whose last seal shows a visit as running, and that visit's pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunningVisit {
    pub trace: TraceId,
    pub pool: backtrail_model::Crumb,
}

impl RunningVisit {
    pub const MOST_IN_A_POOL: usize = 4096;
}

/// A pool's goodbye, and the coordinator processes whose watches it is known to have kept until then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettledGoodbye {
    pub host: HostId,
    pub epoch: Epoch,
    /// That of the pool's last status.
    pub status_sequence: u64,
    pub sealers: Vec<u64>,
}

/// What the fleet's leader weighs a coordinator by, and screens its sync with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    pub identity: Identity,
    /// Its process, as in [`Attempt::sealer`].
    pub sealer: u64,
    /// The hosts that have a link to it and answer.
    pub hosts: u32,
    /// How long it waits for a host's answer, which grows with its round trips.
    pub delay_ms: u32,
    /// Retired, and always zero. A reader of version 11 requires it.
    pub traces_per_s: u32,
    /// For each host in [`Sync::departed`], the pool that said goodbye and the sequence number of its last status.
    pub goodbyes: Vec<(HostId, Epoch, u64)>,
    /// The newest table that it has, from which a new leader carries on.
    pub tier: Arc<Tier>,
    pub thresholds: ThresholdsToSave,
    /// The version up to which it has read the lessons about routes.
    pub lessons_read: u64,
    /// The hosts that have yet to answer for one of its watches that has ended, each with the time at which that began.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub awaited_since_unix_ms: Vec<(HostId, u64)>,
    /// Its rounds whose watch has not ended.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub watched_rounds: std::ops::Range<u64>,
    /// The [`Succession::id`] with which it last got [`Synced::running`].
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub succeeded_id: Option<u64>,
    /// The serial of the fleet's rules that it has.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub rules_serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostReport {
    pub host: HostId,
    pub epoch: Epoch,
    pub status: HostStatus,
    pub open: OpenTriggers,
    /// It counts every trigger from before this time on the store's clock. Zero if no such time is known.
    pub unix_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ManualOutcome {
    Stored,
    Merged,
    Refused(RefusalReason),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Synced {
    /// The time that a majority of store nodes agree on, which dates every verdict.
    pub unix_ms: u64,
    /// The whole roster and its version (never zero), if the coordinator's differs.
    pub roster: Option<(u64, Vec<RosterEntry>)>,
    /// Pending API triggers, whose host is [`HostId::API`]. Each goes to one coordinator, in every answer until it
    /// has an outcome, and moves to another when that one has not synced for 700 ms.
    pub manual: Vec<Manual>,
    pub tier: Arc<Tier>,
    /// In every answer to the one coordinator that was chosen when another last died or was relieved.
    pub succession: Option<Succession>,
    /// The hosts whose goodbyes in this sync were ignored, since they have joined again.
    pub rejoined: Vec<HostId>,
    pub thresholds: SavedThresholds,
    pub cluster_version: Version,
    pub lessons: crate::routes::LessonPage,
    /// The shards are far behind in filing refusals, so hosts must keep theirs until they have caught up.
    pub is_behind_with_refusals: bool,
    /// For each status that had pending triggers, what its pool is told by [`ToAgent::Named`](crate::link::ToAgent::Named).
    pub named: Vec<(HostId, Epoch, u64)>,
    /// The last [`Vitals::watched_rounds`] of each process that syncs. Any coordinator may become its heir, under any leader.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub watched_rounds: Vec<(u64, std::ops::Range<u64>)>,
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub clock_step: ClockStep,
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub late_stays: Vec<crate::stays::LateStay>,
    /// Once with each succession: the visits that [`Sync::running`] has listed.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub running: Vec<RunningVisit>,
    /// The fleet's rules, if the coordinator has earlier ones.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub rules: Option<Arc<backtrail_model::fleet_rules::FleetRules>>,
}

/// The median of the wall clocks of a coordinator's hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostsClock {
    pub unix_us: u64,
    /// How many hosts' clocks are near it.
    pub hosts: u32,
    /// The same for the hosts that are not near it.
    pub dissent: Option<(u64, u32)>,
}

impl HostsClock {
    /// A clock that differs by no more than this is near it.
    pub const NEAR_US: u64 = 4_000_000;

    pub fn of(mut readings_us: Vec<u64>) -> Option<Self> {
        let mut take_middle = || {
            let middle = readings_us.len().checked_sub(1)? / 2;
            let unix_us = *readings_us.select_nth_unstable(middle).1;
            let near = readings_us.extract_if(.., |reading| reading.abs_diff(unix_us) <= Self::NEAR_US);
            Some((unix_us, near.count() as u32))
        };
        let (unix_us, hosts) = take_middle()?;
        Some(Self { unix_us, hosts, dissent: take_middle() })
    }

    pub fn later_by(self, time: std::time::Duration) -> Self {
        let later = |unix_us: u64| unix_us.saturating_add(time.as_micros() as u64);
        let dissent = self.dissent.map(|(unix_us, hosts)| (later(unix_us), hosts));
        Self { unix_us: later(self.unix_us), dissent, ..self }
    }
}

/// The recent jumps of the store's clock, as its nodes have measured them against their steady clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStep {
    /// The most that the clock read just after a recent one, and the sums of those in each direction.
    pub to_unix_ms: u64,
    pub ahead_ms: u64,
    pub back_ms: u64,
}

/// Tells a coordinator to take over the watch of every process that is not `live`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// Differs from the last one's.
    pub id: u64,
    pub live: Vec<u64>,
    /// Earlier seals need no heir.
    pub since_unix_ms: u64,
    /// The hosts that are away or lately were, each with the time since when.
    pub away_since_unix_ms: Vec<(HostId, u64)>,
    /// Some of the other processes, each with the last sync at which this leader found it in touch.
    pub last_syncs_unix_ms: Vec<(u64, u64)>,
    /// The goodbyes since `since_unix_ms`, each with its time.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub goodbyes_unix_ms: Vec<(SettledGoodbye, u64)>,
}

/// A seal whose trace the fleet was told to watch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watched {
    pub trace: TraceId,
    pub class: Class,
    pub sealer: u64,
    pub watch: Watch,
    /// The batch by which rulings name it, if they can.
    pub batch: Option<u64>,
    /// The hosts that rulings have since put in doubt for leaving the roster.
    pub gone: Box<[HostId]>,
    /// When it was committed, if it is a first revision. Otherwise zero.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub stored_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manual {
    pub trace: TraceId,
    pub trigger: Trigger,
    pub cause: Box<backtrail_model::Cause>,
    /// Since a coordinator first had it. The seal's deadline counts from then.
    pub waited_ms: u32,
}

/// What a coordinator knows of the store, for its agents to keep.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Memo {
    pub bytes: bytes::Bytes,
    /// It rises with each memo of one process, from 1.
    pub serial: u64,
    /// That of the first memo with this layout. Every agent must have that one or a later one.
    pub layout_serial: u64,
}
