//! Finding out whether the request above a stock SDK's span was healthy, without collecting its trace.
//!
//! ```text
//! the span's agent        coordinator            other agents
//!     Suspects ───────────────►│
//!                              │  Look ─────────────►     when the exports are due
//!                              │◄─────────── Outlines
//!       ◄─────────── Findings  │
//!     fires or dismisses
//! ```
//!
//! An agent sends these only on a link that has told it of [`VERSION`], and a coordinator only after [`FromHost::Ready`].

use backtrail_model::version::Version;
use backtrail_model::{Class, ClusterKey, RuleTag, TraceId};
use serde::{Deserialize, Serialize};

use crate::fingerprints::Fingerprints;

/// The cluster version from which triggers are dismissed.
pub const VERSION: Version = Version(12);
/// A coordinator that is not behind has answered a [`Suspect`] this long after its span reached the agent.
pub const ANSWERED_MS: u64 = 7_600;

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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHost {
    /// The host pins these traces for as long as a finding and an offer take, if it has room to spare.
    Keep(Fingerprints),
    Look {
        number: u64,
        traces: Fingerprints,
    },
    Findings(Vec<Finding>),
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

/// The spans that one host has of a trace, with no name, time or attribute.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub fingerprint: u64,
    pub steps: Vec<Step>,
    /// The host has evicted some of them, or left some out.
    pub is_cut: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub id: SpanKey,
    pub parent: SpanKey,
    pub marks: u8,
}

/// The bits of [`Step::marks`].
pub mod mark {
    /// A server's span, or one that takes a message.
    pub const REQUEST: u8 = 1;
    /// A consumer's span, or a pushed message's. No caller waits for it.
    pub const MESSAGE: u8 = 2;
    /// A producer's span, or a browser's or phone's call. No request above it waits for the one below it.
    pub const UNAWAITED: u8 = 4;
    /// A request that has ended with a whole answer.
    pub const ANSWERED: u8 = 8;
    /// A request that has failed or was broken off.
    pub const UNWELL: u8 = 16;
    /// Its operation's parents have always been outside the fleet.
    pub const CALLED_FROM_OUTSIDE: u8 = 32;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub number: u64,
    pub health: Health,
    /// `None` if a host that may have the parent has not said.
    pub position: Option<Position>,
}

/// What the spans above a suspect show of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// An unbroken chain leads to the topmost request in the fleet, which was answered. Only this dismisses a trigger.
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
    /// No host has its parent.
    Outside,
}
