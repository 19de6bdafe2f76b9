//! The link between an agent and a coordinator: one ordered connection, which the agent dials.
//!
//! Subscriptions, credit and source numbers belong to one connection, and end with it. Pins do not.
//!
//! ```text
//! origin agent            coordinator            other agents
//!     Offer ──────────────────►│
//!       ◄──────────────── Ask  │  Ask ──────────────►     pins; subscribes the ticket
//!     Piece ──────────────────►│◄────────────── Piece     again whenever records arrive
//!                              │  RollCall ─────────►     only where the proof has an open edge
//!                              │◄───────── RollAnswer
//!       ◄──────────── Release  │  Release ──────────►     after the store's acknowledgement
//! ```
//!
//! An agent drains its rings before it acts on a frame that holds an `Ask` or a `RollCall`, and answers that frame
//! at once. The coordinator's flush interval is therefore the only batching delay in a walk.

use backtrail_model::plain::Writer;
use backtrail_model::{
    Cause, Class, Crumb, HostInfo, HostStatus, Refusal, RefusalReason, Shedding, Sketch, Source, Text, Threshold,
    Ticket, TraceId, Trigger, TriggerId,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The record bytes that an agent may send on a new link before it gets any [`ToAgent::Credit`].
pub const INITIAL_CREDIT: u32 = 128 << 10;
/// The record bytes that a subscription may send before it gets a [`ToAgent::Allow`].
pub const INITIAL_ALLOWANCE: u64 = 128 << 10;
/// A [`Piece`] carries at most this many record bytes, unless one record is larger.
pub const MAX_PIECE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// The first message, and sent again when `info` changes: before any answer that depends on the change.
    Hello {
        info: Box<HostInfo>,
        key_check: u64,
        pool_age_ms: u64,
    },
    Offer(Box<Offer>),
    /// Defines a source number, before the first piece on this link that uses it. A number may be defined again.
    Source {
        number: u32,
        source: Box<Source>,
    },
    Piece(Piece),
    RollAnswer(RollAnswer),
    /// The agent had no room to keep this pin. The coordinator refuses the whole trace.
    GaveUp {
        ticket: Ticket,
    },
    /// To one live coordinator: each second while it changes, otherwise every ten. `refusals` are those since the
    /// last report, within a budget.
    Status {
        status: Box<HostStatus>,
        refusals: Vec<Refusal>,
    },
    /// To every coordinator, every few seconds. Each answers with [`ToAgent::Thresholds`].
    Sketches(Vec<Sketch>),
    /// Sent after 300 ms of silence while an offer awaits its outcome, or after a second with only subscriptions. After
    /// 400 ms more, the coordinator counts as silent until it is heard again, and its traces are offered to the next one.
    Ping,
    Pong,
    /// The host is leaving the fleet for good. An agent that will restart does not send it.
    Goodbye,
}

/// Asks the coordinator to collect a trace. It answers with an `Ask`, or with a `Release` that has no ticket.
///
/// The agent has pinned the trace, and offers it until a `Release` ends the pin: to the live coordinator with the
/// highest [`backtrail_model::rendezvous`] score, again if that one's link ends or goes silent, and again after two
/// seconds with no answer, doubling to 16. Offers may be repeated freely.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub trace: TraceId,
    pub reason: OfferReason,
    /// How long the agent has had this offer to make. The seal's deadline counts from then.
    pub waited_ms: u32,
    /// The hosts that the piece's trails name, each once.
    pub crumbs: SmallVec<[Crumb; 8]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferReason {
    /// A trigger that fired here. Each pending trigger is offered, even while the trace has a subscriber.
    Fired { trigger: Trigger, cause: Cause },
    /// Every subscriber vanished two seconds ago without a release. `trigger` is from the last `Ask`.
    Orphaned { trigger: Trigger },
    /// Records that no acknowledged revision has, of a trace that was stored or is watched. While a visit is
    /// running they are offered every quarter of the horizon (15 s at most), and otherwise at once. The
    /// coordinator collects only if it finds that the trace really was flagged.
    Late,
}

/// Part of a subscription's stream: the records that the host holds of the trace, in a fixed order, each once.
///
/// Every `Ask` is answered by a piece, even an empty one and even without credit. After that the agent sends new
/// records as they arrive, taking turns between traces, higher classes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(serialize = "Records: serde_bytes::Serialize", deserialize = "Records: serde_bytes::Deserialize<'de>"))]
pub struct Piece<Records = Vec<u8>> {
    pub ticket: Ticket,
    /// The number of `Ask`s for this ticket that the agent has had on this link.
    pub asks: u32,
    /// Whole records. They use credit, which may go negative by one piece.
    #[serde(with = "serde_bytes")]
    pub records: Records,
    /// The agent holds further records, which will follow.
    pub more: bool,
    /// Where `more` is set: the hosts named by the records not sent yet, so that the walk never waits for credit.
    /// Each is sent once.
    pub crumbs: Vec<Crumb>,
    /// The time since the trace's earliest record here was written, or zero. Where the host's clocks disagree, the
    /// greater figure. Where records were evicted, an upper bound.
    pub age_ms: u64,
    /// The host has evicted some records of this trace, or left out some past its limit for one pin.
    pub evicted: bool,
    /// As in [`RollAnswer`].
    pub loss_ms_ago: Option<u64>,
}

impl<Records> Piece<Records> {
    pub(crate) fn with_records<Other>(self, records: Other) -> Piece<Other> {
        let Self { ticket, asks, records: _, more, crumbs, age_ms, evicted, loss_ms_ago } = self;
        Piece { ticket, asks, records, more, crumbs, age_ms, evicted, loss_ms_ago }
    }
}

/// Follows every piece that the drain before it made ready, so that an answer covers the subscribed traces too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollAnswer {
    pub round: u64,
    /// The places in the batch of the traces that the host holds or remembers evicting, apart from those that this
    /// link subscribes to and has been sent in full.
    pub hits: Vec<u32>,
    /// The time since the last moment at which a record may have been written that the host neither holds nor
    /// remembers: a drop, a corrupt ring or a forgotten eviction. "No" holds only for younger traces.
    pub loss_ms_ago: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToAgent {
    /// Pins the trace, even if the host holds nothing of it yet, and subscribes this link to it. The same ticket
    /// continues its stream; another ticket replaces the link's subscription and starts from the first record.
    Ask {
        trace: TraceId,
        ticket: Ticket,
        trigger: Trigger,
    },
    /// `fingerprints` is a batch of [`backtrail_model::Fingerprint`]s. The agent watches the first `watched` of them
    /// for one horizon, and makes a `Late` offer if such a trace arrives. A hit pins nothing: an `Ask` follows.
    RollCall {
        round: u64,
        watched: u32,
        fingerprints: Bytes,
    },
    /// Ends the subscription of `ticket`, or with no ticket answers an offer. A release whose ticket is not the
    /// link's present subscription is ignored.
    Release {
        trace: TraceId,
        ticket: Option<Ticket>,
        outcome: Outcome,
    },
    /// Adds to the link's credit.
    Credit(u32),
    /// The subscription may send pieces until it has sent `bytes` in all. A giant trace is held back by this, and not
    /// by the credit that it shares with every other trace on the link.
    Allow {
        trace: TraceId,
        ticket: Ticket,
        bytes: u64,
    },
    /// Until it is replaced or the link ends, the agent itself refuses new triggers that this coordinator would own
    /// and not admit, unless the trace is already pinned. It also sets the share that is [passed on](Shedding::passing_on).
    Shed(Box<Shedding>),
    Thresholds(Vec<Threshold>),
    /// The coordinator is shutting down: it finishes what it has, and new offers go to the next one.
    Draining,
    /// The coordinator will not work with this agent, for the reason given, and closes the link.
    Rejected(Text),
    Ping,
    Pong,
}

impl ToAgent {
    /// Appends what serde would. The two messages that every host gets for every trace take a quicker way.
    pub fn append_to(&self, out: &mut Vec<u8>) {
        let out = &mut Writer(out);
        match *self {
            Self::Ask { trace, ticket, trigger: Trigger { id, class, kind, unix_us } } => {
                out.bytes([0]).bytes(trace.0).number(ticket.0);
                out.number(id.host.0).number(id.epoch.0).number(id.sequence);
                out.bytes([class as u8]).number(kind).number(unix_us)
            }
            Self::Release { trace, ticket, outcome: Outcome::Stored { class, by, taken } } => {
                out.bytes([2]).bytes(trace.0).option(ticket, |out, ticket| out.number(ticket.0));
                out.bytes([0, class as u8]).option(by.as_ref(), Writer::any).number(taken)
            }
            _ => out.any(self),
        };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// An acknowledged revision covers the first `taken` bytes of the subscription's records.
    ///
    /// Pending triggers of `class` or lower end: as stored if they are `by`, otherwise as merged. A higher one is
    /// offered again. The pin ends unless it has further records (a `Late` offer), a running visit or another live
    /// subscriber. The agent then watches the trace for one horizon, and merges by itself a further trigger of
    /// `class` or lower, other than a manual one, if no record has arrived since.
    Stored { class: Class, by: Option<TriggerId>, taken: u64 },
    /// Pending triggers of `class` or lower end as refused, unless another live link subscribes to the trace. The
    /// pin ends when no trigger or subscriber is left, unless an earlier revision is owed late work.
    Refused { class: Class, reason: RefusalReason },
    /// Answers a `Late` offer: the trace is not stored or being collected here. The agent keeps the pin and offers
    /// again for half a minute, in case another coordinator was about to seal it.
    Unflagged,
    /// Answers a `Late` offer: the coordinator is too busy. The agent keeps the pin and offers again in two seconds.
    Later,
    /// The trace is stored and has reached its limit of revisions or size. Pending triggers are merged, and the pin
    /// and the watch end.
    Closed,
}

#[test]
fn messages_to_agents_are_written_as_serde_writes_them() {
    use backtrail_model::{Epoch, HostId};

    for (shift, class) in (0..64).zip(Class::ALL.into_iter().cycle()) {
        let number = |seed: u64| seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift;
        let (trace, ticket) = (TraceId::from(u128::from(number(1)) << 40), Ticket(number(2)));
        let id = TriggerId { host: HostId(number(3)), epoch: Epoch(number(4)), sequence: number(5) };
        let stored = |by| Outcome::Stored { class, by, taken: number(6) };
        for message in [
            ToAgent::Ask { trace, ticket, trigger: Trigger { id, class, kind: number(7) as u32, unix_us: number(8) } },
            ToAgent::Release { trace, ticket: Some(ticket), outcome: stored(None) },
            ToAgent::Release { trace, ticket: None, outcome: stored(Some(id)) },
            ToAgent::Release { trace, ticket: None, outcome: Outcome::Later },
        ] {
            let mut written = Vec::new();
            message.append_to(&mut written);
            assert_eq!(written, postcard::to_stdvec(&message).unwrap(), "{message:?}");
        }
    }
}
