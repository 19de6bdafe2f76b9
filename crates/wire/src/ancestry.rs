//! Finding out whether the request above a stock SDK's span was healthy, without collecting its trace.
//!
//! ```text
//! the span's agent        coordinator            other agents
//!     Suspects ───────────────►│
//!                              │  Witness, Keep ────►
//!                              │  Look ─────────────►     when the exports are due
//!                              │◄─────────── Outlines
//!       ◄─────────── Findings  │
//!     fires or dismisses
//! ```
//!
//! An agent sends these only on a link that has told it of [`VERSION`], and a coordinator only after [`FromHost::Ready`].

use backtrail_model::version::{Since, Version};
use backtrail_model::{Class, ClusterKey, RuleTag, TraceId};
use serde::{Deserialize, Serialize};

use crate::fingerprints::Fingerprints;

/// The cluster version from which triggers are dismissed.
pub const VERSION: Version = Version(12);
/// The cluster version from which presumed triggers are counted as refused, and looks wait for late exports.
pub const PRESUMING_VERSION: Version = Version(13);
/// A coordinator that is not behind has answered a [`Suspect`] this long after its span reached the agent, plus its
/// [`Standing::late_ms`].
pub const ANSWERED_MS: u64 = 7_600;
/// A request is in a [`FromHost::Census`] at most this long after its span reached the agent.
pub const CENSUS_MS: u64 = 1_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromHost {
    /// The agent answers looks on this link.
    Ready,
    Suspects(Vec<Suspect>),
    /// These suspects have fired, before their finding or for it. The coordinator no longer answers for them.
    Fired(Vec<u64>),
    /// Answers a [`ToHost::Look`], even if it is empty.
    Outlines {
        look: u64,
        outlines: Vec<Outline>,
    },
    /// The stock SDKs' requests of the last second, in this coordinator's share of the traces.
    Census(Vec<Tally>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHost {
    /// More of the newest list. The host pins these for as long as a finding and an offer take, if it has room to spare.
    Keep(Fingerprints),
    Look {
        number: u64,
        traces: Fingerprints,
    },
    Findings(Vec<Finding>),
    /// The newest list of traces with a held trigger. The host fires for them if the list is lost while it stands.
    Witness {
        standing: Standing,
        traces: Fingerprints,
    },
    /// A look has found a request above a span of each of these [operations](Suspect::operation).
    CalledFromInside(Vec<u32>),
    /// The host probes these, since no entry was reported for their traces.
    Strays(Vec<Stray>),
}

/// Some requests of one operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// A keyed hash of its service and name.
    #[serde(with = "postcard::fixint::le")]
    pub operation: u64,
    /// The host takes them for calls below some other stock SDK's request.
    pub are_calls: bool,
    pub traces: Fingerprints,
}

/// A request that its host takes for a call, and that may have come from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stray {
    /// As in its [`Tally`].
    #[serde(with = "postcard::fixint::le")]
    pub operation: u64,
    pub fingerprint: u64,
    /// Since the tally reached the coordinator.
    pub waited_ms: u32,
}

/// The numbers of a coordinator's lists that still stand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Differs after a restart.
    pub run: u64,
    pub oldest: u64,
    pub newest: u64,
    /// How much later than usual it looks, since the fleet has a long export delay.
    #[serde(default, with = "Since::<13>")]
    pub late_ms: u64,
}

/// A 5-byte hash of a span's ID, or zero for none. No ID of a request that has fired nothing leaves its host.
pub type SpanKey = u64;

pub fn span_key(key: ClusterKey, trace: TraceId, id: u64) -> SpanKey {
    let keyed = TraceId::from(u128::from(key.hash(trace)) << 64 | u128::from(id));
    if id == 0 { 0 } else { (keyed.spread(key.0) >> 24).max(1) }
}

/// A request's span that has a parent, and so may be a call from inside the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    /// One of the pool's sequence numbers for triggers.
    pub number: u64,
    /// Its trace's [`Fingerprint`](backtrail_model::Fingerprint).
    pub fingerprint: u64,
    /// Zero for a probe of a root, which only shows what that calls.
    pub parent: SpanKey,
    /// A keyed hash of its service and name.
    #[serde(with = "postcard::fixint::le")]
    pub operation: u32,
    /// Since the span reached the agent.
    pub waited_ms: u32,
    /// What it would fire. A *probe* fires nothing, and only finds out where its operation stands.
    pub trigger: Option<HeldTrigger>,
    /// Its operation has hardly ever been a request's entry.
    pub is_usually_inner: bool,
    /// It takes a message from a queue.
    pub is_message: bool,
    #[serde(default, with = "Since::<13>")]
    pub own: OwnSpan,
}

/// What a coordinator needs of a suspect's span besides its parent. Each field is zero if it is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnSpan {
    /// Only a server's. In Zipkin's model, the call to it has the same.
    pub id: SpanKey,
    /// As [`Step::ended`].
    pub ended: u64,
}

/// Enough for the coordinator to store the trace if the agent is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldTrigger {
    pub trace: TraceId,
    pub class: Class,
    #[serde(with = "postcard::fixint::le")]
    pub kind: u32,
    pub rule: RuleTag,
}

/// The spans that one host has of a trace, with no name, date or attribute.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub fingerprint: u64,
    pub steps: Vec<Step>,
    /// The [operation](Suspect::operation) of each step that is [`mark::CALLED_FROM_OUTSIDE`].
    pub entries: Vec<(SpanKey, u32)>,
    /// The host has evicted some of them, or left some out.
    pub is_cut: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub id: SpanKey,
    pub parent: SpanKey,
    pub marks: u8,
    /// When a request ended, or a call or a failed span whose request is on another host. It is in microseconds, on a
    /// clock of [`Self::CLOCK_BITS`] that starts elsewhere for each trace. Zero for any other span.
    pub ended: u64,
}

impl Step {
    /// Two ends can be compared if they are within 25 days.
    pub const CLOCK_BITS: u32 = 42;

    /// The request that made this call, if `find` has the spans between them. A walk takes at most `most` of those.
    pub fn request(&self, most: usize, find: impl Fn(SpanKey) -> Option<Self>) -> Option<Self> {
        let above = std::iter::successors(find(self.parent), |step| find(step.parent));
        above.take(most).find(|step| step.marks & mark::REQUEST != 0)
    }

    /// Marks a call that ended after its request, which therefore did not wait for it. The two share a clock.
    pub fn compare_with(&mut self, request: &Self) {
        let ended = std::mem::take(&mut self.ended);
        if request.is_outlasted(ended, 0) {
            self.marks = self.marks & !mark::SAW_FAILURE | mark::UNAWAITED;
        }
    }

    /// Whether `ended` is over `margin_us` after this span's end, and both are known.
    pub fn is_outlasted(&self, ended: u64, margin_us: i64) -> bool {
        let unused_bits = u64::BITS - Self::CLOCK_BITS;
        let later_us = (ended.wrapping_sub(self.ended) << unused_bits).cast_signed() >> unused_bits;
        ended != 0 && self.ended != 0 && later_us > margin_us
    }

    pub fn is_uncompared_call(&self) -> bool {
        self.ended != 0 && self.marks & mark::REQUEST == 0
    }
}

/// The bits of [`Step::marks`].
pub mod mark {
    /// A server's span, or one that takes a message.
    pub const REQUEST: u8 = 1;
    /// A consumer's span, or a pushed message's. No caller waits for it.
    pub const MESSAGE: u8 = 2;
    /// A producer's span, a browser's or phone's call, or a call that outlasted its request. No request above it
    /// waits for the one below it.
    pub const UNAWAITED: u8 = 4;
    /// A request that has ended with a whole answer.
    pub const ANSWERED: u8 = 8;
    /// A request that has failed or was broken off.
    pub const UNWELL: u8 = 16;
    /// Its operation's parents have always been outside the fleet.
    pub const CALLED_FROM_OUTSIDE: u8 = 32;
    /// A call or an inner span that failed while its request waited.
    pub const SAW_FAILURE: u8 = 64;
    /// A browser's or a phone's call, which comes from outside the fleet.
    pub const DEVICE: u8 = 128;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub number: u64,
    pub health: Health,
    /// `None` if a host that may have the parent has not said.
    pub position: Option<Position>,
    /// The request is [`Health::Healthy`] only by a belief that its own trace does not prove.
    #[serde(default, with = "Since::<13>")]
    pub is_presumed: bool,
}

/// What the spans above a suspect show of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// An unbroken chain leads to the topmost request in the fleet, which was answered. For an error, some caller on
    /// it has also seen a failure. Only this dismisses a trigger, unless it [is presumed](Finding::is_presumed).
    Healthy,
    Unwell,
    /// The chain is broken, or the suspect is the topmost request itself.
    Unproven,
}

/// Where a suspect stands in its trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Position {
    /// A request in the fleet lies above it.
    Inner,
    /// Its parent is in the fleet, and no request is known to wait for it.
    Called,
    /// No host has its parent, or that is a device's call.
    Outside,
}
