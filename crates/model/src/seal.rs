//! What a coordinator hands to the store.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::open_calls::OpenCalls;
use crate::ruling::Filing;
use crate::{Cause, Class, SpanBuffer, Text, TraceId};

/// Where spans come from: an OTLP resource and scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
// An `Arc` of it then has its count, which other cores keep changing, on a cache line of its own.
#[repr(align(64))]
pub struct Source {
    /// The name of the agent that recorded the spans.
    pub host: Text,
    /// The resource's service, by its [full name](crate::service::full_name).
    pub service: Text,
    /// An encoded `Resource`. The agent adds `host.name` where it is absent.
    #[serde(with = "serde_bytes")]
    pub resource: Vec<u8>,
    pub resource_schema_url: Text,
    /// An encoded `InstrumentationScope`.
    #[serde(with = "serde_bytes")]
    pub scope: Vec<u8>,
    pub scope_schema_url: Text,
}

/// Spans of one trace that share a source. Their content comes from clients and may be malformed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SpanGroup {
    pub source: Arc<Source>,
    pub count: u32,
    /// Repeats of protobuf field 2 (as in `ScopeSpans`), each an OTLP `Span` without its `trace_id`.
    pub bytes: Bytes,
}

/// One collection of one trace by one coordinator process, which never uses a ticket twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// A collection's name across the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// Drawn at random when the coordinator starts.
    pub sealer: u64,
    pub ticket: Ticket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapReason {
    Crashed,
    Evicted,
    Unreachable,
    Running,
    Unanswered,
    Unverified,
    /// The host is being heard, and had not delivered by the deadline. Versions before 12 lack this and the next.
    Late,
    /// The spans never reached the host's pool.
    Unrecorded,
}

impl GapReason {
    pub fn name(self) -> &'static str {
        ["crashed", "evicted", "unreachable", "running", "unanswered", "unverified", "late", "unrecorded"]
            [self as usize]
    }
}

/// Why a host that nothing names could not say that it holds no part of a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    Unreachable,
    Crashed,
    Evicted,
    /// The host runs a stock OpenTelemetry SDK, which does not say how many spans a visit has.
    NoCounts,
    /// The host's first known pool is younger than the request, and nothing shows whether it had one before.
    Joined,
    /// The host had not answered, and it is being heard or the coordinator may be the late one. Only a seal's own gaps have this
    /// cause, from version 12 on.
    Late,
}

impl Doubt {
    pub fn name(self) -> &'static str {
        ["unreachable", "crashed", "evicted", "no_counts", "joined", "late"][self as usize]
    }

    /// Whether records may be gone, and not only out of reach.
    pub fn is_loss(self) -> bool {
        matches!(self, Self::Crashed | Self::Evicted | Self::Joined)
    }
}

/// One thing that a revision lacks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    /// `None` only where nothing identifies the host.
    pub host: Option<Text>,
    pub reason: GapReason,
    /// Set only on an `unverified` gap. Packs of formats 2 and 3 did not record it.
    pub cause: Option<Doubt>,
    pub detail: Text,
    /// The span under which the missing work belongs, or zero.
    pub parent_span: u64,
}

impl Gap {
    /// Stored gaps are known by this text, so it must not change.
    pub const FIRST_EXPORT: &str =
        "a stock SDK that has never exported may have had a part, and the seal could not wait for it";

    pub fn awaits_export(&self) -> bool {
        self.detail == Self::FIRST_EXPORT
    }

    /// Stored gaps are known by this text too.
    pub const NO_ANSWER: &str = "did not answer in time";

    /// The reason among those that versions before 12 have. It says what can close the gap: an answer, records, or nothing.
    pub fn broad_reason(&self) -> GapReason {
        match self.reason {
            GapReason::Late if self.detail.starts_with(Self::NO_ANSWER) => GapReason::Unreachable,
            GapReason::Late => GapReason::Running,
            GapReason::Unrecorded => GapReason::Evicted,
            reason => reason,
        }
    }

    /// The same for its cause.
    pub fn broad_cause(&self) -> Option<Doubt> {
        self.cause.map(|cause| if cause == Doubt::Late { Doubt::Unreachable } else { cause })
    }

    /// Whether it is for a host that had not answered, so that the host's return can close it or give it a better reason.
    pub fn awaits_host(&self) -> bool {
        self.broad_reason() == GapReason::Unreachable || self.broad_cause() == Some(Doubt::Unreachable)
    }
}

/// A trigger as a stored trace shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerNote {
    /// `api` for a trigger that came through the query API.
    pub host: Text,
    pub class: Class,
    pub unix_us: u64,
    pub cause: Cause,
}

impl TriggerNote {
    /// A revision lists this many triggers, and beyond them only the first of each other [category](Self::category) or rule.
    pub const MOST_LISTED: usize = 32;
}

/// A revision in one line. It describes the whole revision, earlier ones included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headline {
    /// Of the entry visit, or else of the earliest visit or span that was collected.
    pub service: Text,
    pub operation: Text,
    pub start_unix_ns: u64,
    /// From the start to the end of the latest work, which for a queue task can be long after the response.
    pub duration_ns: u64,
    pub spans: u64,
    pub hosts: u32,
    /// How long the entry took to answer. `None` where the entry is missing or still running.
    pub response_ns: Option<u64>,
    pub longest_wait: Option<Box<Wait>>,
    /// `None` where neither spans nor gaps show one. The trigger's cause then stands in.
    pub cause: Option<Box<RootCause>>,
    /// How far the clock that gave `start_unix_ns` is ahead of the store's. Zero if it is right, or was not measured.
    pub clock_ahead_ns: i64,
    /// The longest wait may be shorter than it says by this much.
    pub wait_excess_ns: u64,
    /// The cause is a call, and the failure may have begun in its callee, which was one of too many to remember.
    pub is_cause_approximate: bool,
    pub open_calls: OpenCalls,
}

/// A span, by the names that on-call knows it by.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub service: Text,
    pub operation: Text,
    /// Empty where it is unknown.
    pub host: Text,
    /// The span's ID, or zero.
    pub span: u64,
}

/// The span with the most time that none of its children accounts for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub site: Site,
    pub duration_ns: u64,
}

impl RootCause {
    /// Whether its service is missing because the caller stopped waiting.
    pub fn is_timeout(&self) -> bool {
        self.basis == Basis::Missing && Self::names_timeout(&self.error)
    }

    /// Whether an error says that time ran out.
    pub fn names_timeout(error: &str) -> bool {
        let error = error.to_ascii_lowercase();
        let says_so = ["timeout", "timed out", "timedout", "deadline"].iter().any(|words| error.contains(words));
        says_so || ["http 408", "http 504", "grpc 4"].contains(&&*error)
    }
}

/// What a [`RootCause`] rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// A span that failed.
    Failure,
    /// A service that was called, and died or never answered.
    Missing,
    /// The longest wait.
    Wait,
    /// Only what the trigger said.
    Trigger,
}

/// What went wrong in a trace. Traces of one class whose causes share service, operation and error are of one kind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootCause {
    pub basis: Basis,
    pub site: Site,
    /// A short label for the sort of failure, with no IDs or numbers in it. It is empty for a wait.
    pub error: Text,
}

/// Spans sent ahead of their seal. They stay invisible until a seal of the same attempt commits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub trace: TraceId,
    pub attempt: Attempt,
    pub class: Class,
    /// From zero.
    pub index: u32,
    pub spans: SpanBuffer,
}

/// A request to write revision `base + 1`. It commits only if the trace's latest revision is `base`. These numbers count
/// only seals, so no [ruling](crate::ruling) makes one lose.
///
/// The revision's spans are those of revision `base`, of the attempt's chunks and of `spans`, where identical spans
/// of one source count once. Its gaps, triggers, headline and skeleton replace those of revision `base`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    pub trace: TraceId,
    /// With `base`, this identifies the seal, so sending it again is harmless.
    pub attempt: Attempt,
    pub base: u32,
    /// The highest class among `triggers`.
    pub class: Class,
    /// The attempt's chunks `0..chunks`, all acknowledged already, belong to this revision.
    pub chunks: u32,
    pub spans: SpanBuffer,
    /// Empty exactly when the revision is complete.
    pub gaps: Vec<Gap>,
    /// The first is the trigger that stored the trace.
    pub triggers: Vec<TriggerNote>,
    pub trigger_count: crate::TriggerCount,
    /// Given in the first revision with any trigger but a baseline's. The ledger counts its commit.
    pub stored_by: Option<crate::StoredBy>,
    pub headline: Headline,
    /// The time as of which the verdict holds, or zero if it is unknown.
    pub as_of_unix_us: u64,
    /// Work that begins up to this time still comes in a later revision. Zero if it is unknown.
    pub watched_until_unix_us: u64,
    /// The sealer's latest round of roll calls that told the fleet to watch the trace, if any did. It may have [`Watch::BY_NOTES`].
    pub round: Option<u64>,
    pub filing: Filing,
    /// It adds no span, and a gap that its base lacks. Even a full store takes it, or the base would pass for the truth.
    pub is_correction: bool,
    /// The evidence behind the verdict, which only coordinators read, to make the next revision.
    pub skeleton: Vec<u8>,
}

/// What another coordinator needs to keep up a seal's watch for late work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    pub round: u64,
    pub until_unix_s: u64,
    pub awaits: Awaits,
}

impl Watch {
    /// This bit of a seal's round says that its sealer was of 0.8.0 and took notes, and so kept the watch in most hosts' place.
    pub const BY_NOTES: u64 = 1 << 48;

    pub fn round_number(self) -> u64 {
        self.round & !Self::BY_NOTES
    }

    pub fn is_by_notes(self) -> bool {
        self.round & Self::BY_NOTES != 0
    }
}

/// Why a revision is to be judged again, though no new record may come. The first two are stored as `false` and `true` were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaits {
    Nothing,
    /// It has a gap for a silent host, or for a running visit.
    Host,
    /// It was sealed before a new stock SDK's first export was due.
    Export,
}

impl Seal {
    pub fn watch(&self) -> Option<Watch> {
        let awaits = if self.gaps.iter().any(|gap| gap.awaits_host() || gap.broad_reason() == GapReason::Running) {
            Awaits::Host
        } else if self.gaps.iter().any(Gap::awaits_export) {
            Awaits::Export
        } else {
            Awaits::Nothing
        };
        Some(Watch { round: self.round?, until_unix_s: self.watched_until_unix_us.div_ceil(1_000_000), awaits })
    }
}
