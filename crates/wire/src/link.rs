//! The link between an agent and a coordinator: one ordered connection, which the agent dials.
//!
//! Subscriptions and source numbers belong to one connection, and end with it. Pins do not.
//!
//! ```text
//! origin agent            coordinator            other agents
//!     Offer ──────────────────►│
//!       ◄──────────────── Ask  │  Ask ──────────────►     pins; subscribes the ticket
//!     Piece ──────────────────►│◄────────────── Piece     again whenever records arrive
//!                              │  RollCall ─────────►     when the walk has ended, or must wait
//!                              │◄───────── RollAnswer
//!       ◄──────────── Release  │  Release ──────────►     after the store's acknowledgement
//! ```
//!
//! An agent drains its rings before it acts on a frame that holds an `Ask` or a `RollCall`, and answers that frame
//! at once. The coordinator's flush interval is therefore the only batching delay in a walk.
//!
//! A field that ends in `_at_ms` is a time on the host's boot clock. The coordinator learns from each
//! [`ToCoordinator::Pong`] how that clock stands to its own, so a message that is delayed misdates nothing.

use std::sync::Arc;

use backtrail_model::tier::Tier;
use backtrail_model::{
    Cause, Class, Crumb, Epoch, Fingerprint, HostId, HostInfo, HostStatus, OpenTriggers, Rank, RefusalReason, Sketch,
    Source, Text, Threshold, Ticket, TraceId, Trigger, TriggerId,
};
use backtrail_span::Template;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::fingerprints::Fingerprints;
use crate::notes::{Notes, Wanted};
pub use crate::shares::{Share, Shares};

/// A [`Piece`] carries at most this many record bytes, unless one record is larger.
pub const MAX_PIECE_BYTES: usize = 64 << 10;
/// An agent pings a link that has had no [`ToAgent::Pong`] for this long, even an idle one. Of the 2 s that a pin may take,
/// that leaves 400 ms for the answer, and the rest to dial another way and be asked again.
pub const HEARTBEAT_MS: u64 = 750;
/// The time in which a trace must be pinned. One that is older has its pins, and would lose too much by starting again.
pub const MOVABLE_FOR_MS: u64 = 2_000;
/// How long a host keeps a pin for [`RollCall::held`]. The coordinator renews it three times as often.
pub const HOLD_MS: u64 = 45_000;
/// The history that hosts keep by default. No revision states a watch for a longer horizon, and no host keeps one for a shorter.
pub const HORIZON_MS: u64 = 60_000;
/// A watch lasts this much longer than its host's horizon, so that a whole horizon follows the wait for a first export.
pub const WATCH_EXTRA_MS: u64 = 6_000;
/// An agent sends no offer of a slow trace while its coordinator has this many [unread](ToAgent::OffersRead), and none of any
/// trace at twice as many.
pub const OFFER_WINDOW: u64 = 1024;
/// Wall clocks that differ by less than this, beyond the error of measuring, count as the same.
pub const SAME_WALL_TIME_US: u64 = 100_000;
/// Among [`Hello::stock_services`], it stands for stock SDKs whose names are lost. No declared route can clear it.
pub const UNNAMED_EXPORTERS: &str = "(services whose names were lost)";

/// An agent's first frame on a connection. It waits for the answer before it sends another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opening {
    /// The coordinator answers with a frame that holds its [`backtrail_model::tier::Identity`]. The agent hangs up if it
    /// has a link to that coordinator already, and otherwise says `Hello`.
    Link,
    /// The coordinator connects to this member of the tier and copies bytes both ways, or else hangs up. It sends no
    /// answer of its own: the agent starts again inside, with TLS and an `Opening`.
    Relay(HostId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// The first message, and sent again when it changes: before any answer that depends on the change.
    Hello(Box<Hello>),
    Offer(Box<Offer>),
    /// Defines a source number, before the first piece on this link that uses it. A number may be defined again.
    Source {
        number: u32,
        source: Box<Source>,
        /// Its spans ran on the agent's machine, whatever its resource names. Only the agent's digests use this, so it is not sent.
        #[serde(skip)]
        is_local: bool,
    },
    Piece(Piece),
    RollAnswer(RollAnswer),
    /// The agent had no room to make or keep this pin at this rank. The coordinator refuses the whole trace, unless that
    /// has a higher rank by now.
    GaveUp {
        trace: TraceId,
        rank: Rank,
    },
    /// The agent has offered the trace to another coordinator. This one answers [`Outcome::Later`], unless it has sealed the
    /// trace, may hold the only copy of its spans, or has begun it and [`MOVABLE_FOR_MS`] have passed.
    Withdrawn {
        trace: TraceId,
    },
    /// To one live coordinator: each second while it changes, otherwise every ten. Refusals are repeated until
    /// [`ToAgent::Counted`].
    Status {
        status: Box<HostStatus>,
        open: Box<OpenTriggers>,
        /// Zero if the agent does not say.
        #[serde(default, with = "backtrail_model::version::Since::<11>")]
        made_at_ms: u64,
    },
    /// To every coordinator, every few seconds. Each answers with [`ToAgent::Thresholds`].
    Sketches(Vec<Sketch>),
    /// Sent after 300 ms of silence while an offer awaits its outcome, or after a second with only subscriptions. After
    /// 400 ms more, the coordinator counts as silent until it is heard again, and its traces are offered to the next one.
    /// It is also sent after [`HEARTBEAT_MS`] without a `Pong`.
    Ping,
    /// Answers a [`ToAgent::Welcome`] before anything else, and a [`ToAgent::Ping`] just ahead of the roll calls that came with it.
    Pong {
        sent_at_ms: u64,
        /// The same moment on the host's wall clock, which dates its spans.
        unix_us: u64,
        /// When the wall clock was last seen to be stepped, or zero.
        stepped_ms: u64,
    },
    /// The host is leaving the fleet for good, and the coordinator answers roll calls in its place. An agent that will
    /// restart does not send it.
    Goodbye(Box<Goodbye>),
    /// The pool has committed this transaction. It leaves with other messages, so about once in [`HEARTBEAT_MS`] or more often.
    Progress {
        transaction: u64,
    },
    /// `None` says that the agent is stopping on purpose, so its silence is no loss of its host.
    Checkpoint(Option<crate::in_flight::Checkpoint>),
    /// Sent with each status until [`ToAgent::CountedFormer`].
    FormerStatus(Box<FormerStatus>),
    Answer(Box<crate::inquiry::HostAnswer>),
    /// Retired: see [`crate::notes`].
    Notes(Notes),
    /// Follows a link's first `Hello`: the last [`ToAgent::Memo`] from any coordinator, or no bytes.
    #[serde(serialize_with = "backtrail_model::version::Since::<11>::variant")]
    Memo(Bytes),
    /// What it keeps by [`ToAgent::KeepStay`]: all after a link's first `Hello`, and then each that is news.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Stays(Vec<crate::stays::KeptStay>),
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Ancestry(crate::ancestry::FromHost),
    /// Another coordinator or the store has all of this host's records and triggers. Once every host of the trace has said so,
    /// this one drops it with [`Outcome::Later`].
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Spare(TraceId),
}

/// What a restored pool had counted under its old epoch when it took a new one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerStatus {
    pub epoch: Epoch,
    pub status: HostStatus,
    pub open: OpenTriggers,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub info: HostInfo,
    pub key_check: u64,
    pub pool_made_at_ms: u64,
    /// How long it watches a stored trace for later work.
    pub horizon_ms: u64,
    /// Where `info.uncounted` is set: the services that may be using a stock SDK.
    pub stock_services: Vec<Text>,
    /// If the pool is an older copy: when its newest record came. A visit from before then may have ended in the lost part.
    pub copy_ends_at_ms: Option<u64>,
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub lineage: Lineage,
    /// The serial of the fleet's rules that it has. An agent that gives `None` does not know [`ToAgent::Rules`].
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub rules_serial: Option<u64>,
    /// It knows [`ToAgent::KeepStay`].
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub keeps_stays: bool,
    /// The stock services that are plug-ins, each with what it says that it cannot see. An agent that gives `None` does not
    /// know [`ToAgent::ClearService`].
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub unfit: Option<Vec<(Text, Text)>>,
    /// It has never had [`ToAgent::Rules`], and sends no offer and no record until it does, even if those are empty.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub awaits_rules: bool,
    /// Retired, and always false.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub takes_noted_holds: bool,
    /// Each of its answers is [true by itself](RollAnswer). An agent that gives `false` raises no alert for a subscribed trace.
    #[serde(default, with = "backtrail_model::version::Since::<13>")]
    pub has_true_answers: bool,
}

/// What a host knows of its pools before the present one, which no coordinator need have heard of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lineage {
    #[default]
    Unknown,
    /// It had none, or the last said goodbye. Records wait in their rings for a pool, so only a reboot can have lost those.
    Unbroken,
    /// The last one, which ended with no goodbye.
    Lost(Epoch),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goodbye {
    /// The [`Fingerprint`]s of the traces that it holds or remembers evicting, in order. Those whose
    /// records are all stored are left out.
    pub fingerprints: Bytes,
    pub losses: Losses,
    /// As in a [`RollAnswer`]. If not, it may hold late work that it has not offered.
    pub has_kept_watches: bool,
    /// The host may have joined again by the time that a paused or cut-off coordinator reads this.
    pub sent_at_ms: u64,
    /// Of its last status.
    pub status_sequence: u64,
    /// Its machine is shutting down, and nobody has said that its stock SDKs have exited.
    pub is_powering_off: bool,
    /// Only an agent of 0.8.0 sets it: a coordinator has kept a watch in its place, so it may hold late work that nobody saw.
    pub was_followed: bool,
}

impl Goodbye {
    pub fn lists(&self, wanted: Fingerprint) -> bool {
        !wanted.places_in(&self.fingerprints).is_empty()
    }
}

/// Asks the coordinator to collect a trace. It answers with an `Ask`, with `Queued`, or with a `Release` that has no ticket.
///
/// The agent has pinned the trace, and offers it until a `Release` ends the pin: to the live coordinator with the
/// highest [`backtrail_model::tier::claim`], again if that one's link ends or goes silent, and again after two
/// seconds with no answer, doubling to 16. Offers may be repeated freely, within the [`OFFER_WINDOW`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub trace: TraceId,
    pub reason: OfferReason,
    /// How long the agent has had this offer to make. The seal's deadline counts from then.
    pub waited_ms: u32,
    /// A coordinator that has gone silent or away had pinned the trace on every host, so it needs no hold.
    pub is_pinned: bool,
    /// The hosts that the piece's trails name, each once.
    pub crumbs: SmallVec<[Crumb; 8]>,
    /// The moment up to which `waited_ms` counts. Zero if the agent does not say.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub made_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferReason {
    /// A trigger that fired here. Each pending trigger is offered, even while the trace has a subscriber. It also stands
    /// for `repeats` later ones that the host had no room to keep apart, and is offered after each release until it is [covered](ToAgent::Covered).
    Fired { trigger: Trigger, cause: Cause, repeats: u32 },
    /// Every subscriber vanished two seconds ago without a release. `trigger` is from the last `Ask`. `cause` has its rule, if
    /// that is one of the rules file's.
    Orphaned {
        trigger: Trigger,
        #[serde(default, with = "backtrail_model::version::Since::<12>")]
        cause: Option<Cause>,
    },
    /// Records that no acknowledged revision has, of a trace that was stored or is watched. They are offered at once,
    /// and then every quarter of the horizon (15 s at most) while a visit is running. The
    /// coordinator collects only if it finds that the trace really was flagged.
    Late,
    /// As [`Self::Late`], and some of those records were evicted while the host had no room to pin them.
    LateAndLost,
}

impl OfferReason {
    pub fn trigger(&self) -> Option<Trigger> {
        match *self {
            Self::Fired { trigger, .. } | Self::Orphaned { trigger, .. } => Some(trigger),
            Self::Late | Self::LateAndLost => None,
        }
    }
}

/// Part of a subscription's stream: the records that the host holds of the trace, in a fixed order, each once.
///
/// Every `Ask` is answered by a piece, even an empty one. After that the agent sends new records as they arrive, within
/// the subscription's allowance, taking turns between traces, higher classes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub ticket: Ticket,
    /// The number of `Ask`s for this ticket that the agent has had on this link.
    pub asks: u32,
    /// Whole records. They cross the network as a [`crate::uplink::Parcel`].
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
    /// The template of each templated record, in order. The numbers in those records mean nothing here.
    #[serde(skip)]
    pub templates: SmallVec<[Arc<Template>; 4]>,
    #[serde(skip)]
    pub originals: crate::uplink::Originals,
    /// The visits that are a queue's deliveries, though their records show them as requests.
    #[serde(skip)]
    pub deliveries: Vec<u64>,
    /// The traces that the stream's spans link to, if the host has not followed them because this trace is only related.
    #[serde(skip)]
    pub links: Vec<TraceId>,
    /// About how many record bytes are still to be sent. It is zero exactly when there are none.
    pub left: u64,
    /// Where some are left: the hosts that they name, so that the walk never waits for bytes. Each is sent once.
    pub crumbs: Vec<Crumb>,
    /// No later than the trace's earliest record here was written, evicted ones included.
    pub began_at_ms: Option<u64>,
    /// No earlier than the newest of these records reached the agent.
    pub newest_at_ms: Option<u64>,
    /// The host has evicted records of this trace that it does not know to be stored, or has left some out.
    pub evicted: bool,
    /// It has evicted records that it was told are stored. They are lost unless the store's revision has this host.
    pub evicted_as_stored: bool,
    /// The host knows that the store has a revision of the trace.
    pub is_stored: bool,
    /// All its records were in an earlier stream of the same pin, and an [`Outcome::Stored`] took them. If it has none, the host
    /// has evicted all of those.
    pub is_repeat: bool,
}

impl Piece {
    /// Its *record bytes*, in which allowances and limits are counted. A span counts with its template, which makes about
    /// its length as OTLP.
    pub fn size(&self) -> usize {
        self.records.len() + self.templates.iter().map(|template| template.as_bytes().len()).sum::<usize>()
    }
}

/// Batches of [`Fingerprint`]s, by class or by rank. The host pins each trace that it holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    pub round: u64,
    /// The host says which of these it has, and watches them all for one horizon. If no `Ask` follows a hit, or a
    /// watched trace arrives, it makes a `Late` offer. So an old round that is sent again needs nothing but its answer.
    pub asked: [Fingerprints; Class::ALL.len()],
    /// As `asked`, and at the places after those. Only a coordinator of 0.8.0 with [notes](crate::notes) fills it.
    pub noted: [Fingerprints; Class::ALL.len()],
    /// An earlier round has asked about these, and the host's [alerts](RollAnswer::alerts) cannot answer for the time since. It
    /// says which it has, at the places after `noted`, and does not watch them a second time.
    pub standing: [Fingerprints; Class::ALL.len()],
    /// These traces wait their turn at the coordinator. Their pins end after [`HOLD_MS`], unless they are renewed.
    pub held: [Fingerprints; Rank::ALL.len()],
    /// Where the host stands in the sender's log once it has answered.
    pub cursor: Option<Cursor>,
    /// The round's watch has ended, so the host only says what it has, and does not watch it again.
    pub is_last_look: bool,
    /// The pool has answered for what came before this time on its boot clock, and leaves that out. Zero for a first call.
    pub since_ms: u64,
    /// Retired: see [`crate::notes`].
    pub recall: Option<Box<Wanted>>,
    /// While this is set, the batches may lack fingerprints that the link has carried before. A [`Restorer`](crate::repeats::Restorer) puts them back.
    pub repeats: Option<crate::repeats::Repeats>,
    /// Retired, and always `None`.
    pub pace: Option<Pace>,
    /// Retired, and always `None`.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub noted_holds: Option<Box<[Fingerprints; Rank::ALL.len()]>>,
}

/// What a peer of version 11 may still send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    pub pinned_before: u64,
    pub wait_ms: u16,
}

impl RollCall {
    /// A round with this number or a higher one repeats traces that a dead coordinator sealed.
    pub const INHERITED: u64 = 1 << 63;
}

/// A host has had all that it needs of one coordinator process's rounds before `next`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub sealer: u64,
    pub next: u64,
    /// Retired: see [`crate::notes`].
    pub noted_until_ms: Option<u64>,
}

/// An answer is *true by itself*: each record that the host has of a trace which the round names or closes is in an earlier
/// piece on the link, or is claimed by a hit or an alert in this answer or an earlier one. So the answer may pass pieces, and a
/// piece meets only the claims that came before it. A coordinator of version 12 is still sent every piece that it is owed first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollAnswer {
    pub round: u64,
    /// The [`Fingerprint`]s that this coordinator had it watch, and for which a record has come since the link's last answer,
    /// even if a piece has carried that record. An answer to an [inherited](RollCall::INHERITED) round leaves them for the next.
    pub alerts: Fingerprints,
    /// Retired, and always empty.
    pub recalled: Fingerprints,
    /// Retired. It is not read.
    pub visits: u32,
    /// The places, among all of [`RollCall::asked`] in order, of the traces that the host holds or remembers evicting.
    /// It leaves out those that are wholly in a stored revision, or that this link subscribes to and has been sent.
    pub hits: Vec<u32>,
    /// Those of the hits that the host cannot offer by itself, since it remembers only their hash.
    pub evicted: Vec<u32>,
    /// The places of the traces that it holds or has evicted, and was told are wholly in a stored revision. The store may have lost that.
    pub stored: Vec<u32>,
    pub losses: Losses,
    /// The host's horizon: it watches these traces for at least that long and [`WATCH_EXTRA_MS`]. Zero if its table of watches has no
    /// room for them. The coordinator then repeats the round every few seconds.
    pub watch_ms: u64,
    /// For the last horizon it has run, and had room for every watch, so it needs no [last look](RollCall::is_last_look).
    pub has_kept_watches: bool,
    /// The same, apart from the rounds that it declined with a `watch_ms` of zero. Only those need a last look.
    pub has_kept_accepted_watches: bool,
    /// It has declined no round since. Given only for a round that is [inherited](RollCall::INHERITED), since an heir does not
    /// know which of the dead's rounds were declined.
    pub declined_at_ms: Option<u64>,
    /// Most of its room for pins is taken, or it is about to leave, so no trace should keep one only to wait.
    pub is_short_of_pins: bool,
    /// It would soon be short of pins if queues grew further.
    pub is_crowded: bool,
    /// When a consumer's span last came without some of its links, whose messages then got no receipt.
    pub dropped_links_at_ms: Option<u64>,
    /// Given only for a round that is [inherited](RollCall::INHERITED).
    pub cursors: Vec<Cursor>,
    /// When the oldest late work came that the host has yet to see stored. It would be lost with the pool, even after its watch.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub unstored_at_ms: Option<u64>,
    /// When it last may have overlooked late work of a watch that it had accepted, because a table overflowed.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub overlooked_at_ms: Option<u64>,
}

/// The last moments at which a record may have been written that the host neither holds nor remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// A full or corrupt ring lost it.
    pub dropped_at_ms: Option<u64>,
    /// It was evicted, and then the eviction was forgotten.
    pub forgot_at_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToAgent {
    /// Pins the trace, even if the host holds nothing of it yet, and subscribes this link to it. The same ticket
    /// continues its stream; another ticket replaces the link's subscription and starts from the first record.
    Ask {
        trace: TraceId,
        ticket: Ticket,
        trigger: Trigger,
        /// As in [`Self::Allow`]. With zero, the trace is pinned and its bytes wait.
        allowance: u64,
        /// The [`Piece::links`] that this host sent for a stored revision, now that they are to be followed.
        #[serde(default, with = "backtrail_model::version::Since::<11>")]
        links: Box<[TraceId]>,
    },
    RollCall(Box<RollCall>),
    /// Ends the subscription of `ticket`, or with no ticket answers an offer. A release whose ticket is not the
    /// link's present subscription is ignored.
    Release {
        trace: TraceId,
        ticket: Option<Ticket>,
        outcome: Outcome,
    },
    /// The subscription may begin pieces until it has sent `allowance` record bytes in all.
    Allow {
        trace: TraceId,
        ticket: Ticket,
        allowance: u64,
    },
    Thresholds(Vec<Threshold>),
    /// The store has committed a status with this [`OpenTriggers::refusals_made`].
    Counted {
        refusals: u64,
    },
    /// The agent is accepted. Only [`Self::HeardOf`] and [`Self::Reported`] come before it.
    Welcome,
    /// The host's last pool had a stock SDK, which may still be running, with this export delay. It follows each `Hello`
    /// until one lists [`UNNAMED_EXPORTERS`].
    HadExporters {
        delay_ms: u32,
    },
    /// The coordinator is shutting down: it finishes what it has, and new offers go to the next one.
    Draining,
    /// Retired. It keeps the later variants' numbers.
    Busy(bool),
    /// The coordinator's core has taken this many offers from the link in all. It says so four times in each [`OFFER_WINDOW`].
    OffersRead(u64),
    /// Retired.
    Shedding(Option<u16>),
    /// The coordinator will not work with this agent, for the reason given, and closes the link.
    Rejected(Text),
    /// Another pool has registered under the host's name since this one, and has gone. The coordinator closes the link,
    /// and takes the agent again once it has a new epoch.
    Superseded,
    Ping,
    /// The coordinator hears this agent. It answers a `Ping`, and also acknowledges other bytes.
    Pong,
    /// Follows the `Welcome`, and is sent again when it changes.
    Tier(Arc<Tier>),
    /// From now on the coordinator sends this link a frame at most this often. While frames keep coming, the agent
    /// sends only in answer to them.
    Beat {
        interval_ms: u16,
    },
    /// Comes before the `Welcome`: the last [`ToCoordinator::Progress`] that this pool sent on an earlier link. An agent that
    /// never sent so much is a restored snapshot. It answers nothing more, and takes a new epoch.
    HeardOf {
        transaction: u64,
    },
    /// The store has this pool, and has had this [`HostStatus::sequence`] from it, or none if it is zero. An agent that never sent
    /// it is a restored snapshot too.
    /// It comes before the `Welcome`, or else as soon as the roster has been read.
    Reported {
        sequence: u64,
    },
    /// Comes just before an [`Outcome::Stored`]. The trace's acknowledged revisions count these triggers of the host, each
    /// for so many, and list those that they have room for. Or else counting has stopped, and they say so.
    Covered {
        trace: TraceId,
        triggers: SmallVec<[(TriggerId, u32); 1]>,
    },
    LostEntries(crate::in_flight::LostEntries),
    /// The store has had this [`HostStatus::sequence`] of one of the host's earlier pools, or of one whose agent is stopping.
    CountedFormer {
        epoch: Epoch,
        sequence: u64,
    },
    /// The coordinator has the host's offers of these traces, which wait their turn. For each, an `Ask` or a `Release` with
    /// no ticket follows. The host sends nothing in return.
    Queued(SmallVec<[TraceId; 2]>),
    /// Retired.
    Full(bool),
    /// Sent once an operator has raised it. The agent may then keep its pool in this version.
    ClusterVersion(backtrail_model::version::Version),
    Question(Arc<crate::inquiry::HostQuestion>),
    /// The store knows the traces of the pool's pending triggers with sequence numbers below this, so statuses may
    /// [abridge](OpenTriggers::abridge) those. It falls if the store turns out to lack one.
    Named {
        below: u64,
    },
    /// Retired: see [`crate::notes`].
    Follow(Box<Wanted>),
    /// What the coordinator knows of the store, signed. The agent keeps it unread, for coordinators that start later.
    #[serde(serialize_with = "backtrail_model::version::Since::<11>::variant")]
    Memo(Bytes),
    /// Follows the `Welcome` if the host has earlier ones or [awaits them](Hello::awaits_rules), and is sent again when they change.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Rules(Arc<backtrail_model::fleet_rules::FleetRules>),
    /// The agent keeps it on disk, and tells every other link of it.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    KeepStay(Box<crate::stays::KeptStay>),
    /// The store has been told of this host's stay.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    ForgetStay(HostId),
    /// An operator says that this one of [`Hello::stock_services`] has moved to a plug-in, or has gone.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    ClearService(Text),
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Ancestry(Box<crate::ancestry::ToHost>),
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Shares(Shares),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// An acknowledged revision covers the first `taken` bytes of the subscription's records.
    ///
    /// Pending triggers of `class` or lower count as stored if they are `by`, and otherwise as merged. Each is still
    /// offered until it is [covered](ToAgent::Covered), unless it is related. A higher one, or one that has never been
    /// offered, stays pending. The pin ends unless it has such a trigger, further records (a `Late` offer), a running
    /// visit or another live subscriber. A `taken` of zero asks for such an offer, where the verdict still needs work. The
    /// agent then watches the trace for one horizon, and merges by itself a further related trigger if no record has
    /// arrived since.
    Stored { class: Class, by: Option<TriggerId>, taken: u64 },
    /// Pending triggers of `class` or lower end as refused, unless another live link subscribes to the trace. The
    /// pin ends when no trigger or subscriber is left, unless an earlier revision is owed late work.
    Refused { class: Class, reason: RefusalReason },
    /// Answers a `Late` offer: the trace is not stored or being collected here. The agent keeps the pin and offers
    /// again for half a minute, in case another coordinator was about to seal it.
    Unflagged,
    /// The coordinator has put the trace aside. The agent keeps the pin and offers it again in two seconds.
    Later,
    /// The trace is stored and has reached its limit of revisions or size. Pending triggers are merged, and the pin
    /// and the watch end.
    Closed,
}
