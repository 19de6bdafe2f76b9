//! The state that all of a coordinator's collections share, and how a collection sees it during its part's turn.

use std::sync::Arc;

use backtrail_model::version::Version;
use backtrail_model::{Crumb, HostId, Rank, Refusal, TraceId, TriggerId};
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::{ManualOutcome, StoreRequest};

use crate::admission::RENEW_HOLDS_EVERY;
use crate::fleet::{Entrant, Fleet, Footing, RemoteClock, Revisit, Rounds};
use crate::ids::HostIndex;
use crate::routes::Routes;
use crate::rulings::{Concerned, Silent};
use crate::settings::Settings;
use crate::stats::Stats;
use crate::time::{Instant, LONGEST_ROUND_INTERVAL, next_beat};

/// A clone is a [snapshot](crate::snapshot), of which there are hundreds a second.
#[derive(Clone, Debug, Default)]
pub(crate) struct Common {
    pub settings: Settings,
    pub now: Instant,
    pub fleet: Fleet,
    pub rounds: Rounds,
    pub unheard: std::sync::Arc<backtrail_wire::store::Unheard>,
    pub routes: Arc<Routes>,
    /// The time of day that the store's nodes agree on. A coordinator's own wall clock dates nothing.
    pub store_clock: RemoteClock,
    pub store_step: crate::fleet::StoreStep,
    /// The version of the formats in which everything is stored.
    pub cluster_version: Version,
}

/// A change to what the parts share, which is made once the part has had its turn. The fleet may have changed by then.
#[derive(Debug)]
pub(crate) enum Effect {
    /// For the link of this generation.
    Send(HostIndex, u32, ToAgent),
    Roll(Entrant),
    /// The trace needs no roll call, but is to be judged again if one of its hosts loses work during its watch.
    Watch(TraceId, Concerned),
    /// A seal of this batch is in no cohort, and is to be judged again after a loss on any host.
    Unfiled(u64, TraceId),
    /// The trace was sealed without these hosts, and is to be judged again when they are all back.
    Absent(Box<[HostId]>, TraceId),
    /// The same, where a ruling may settle it.
    Silent(Silent),
    /// The seal with this ticket may leave only once a sync has shown that its tally lacked no host.
    Unconfirmed(backtrail_model::Ticket, Footing),
    /// A seal of this batch has been committed.
    Committed(u64, TraceId),
    /// A later revision has been stored, and shows no visit as running.
    NothingRuns(TraceId),
    /// The trace was sealed with a visit that was running in this pool, and is to be judged again if that is lost.
    Running(Crumb, TraceId),
    /// The trace was sealed before a first export was due, and is to be judged again at this time.
    AwaitExport(TraceId, Instant),
    /// The trace could not be judged again now.
    Revisit(TraceId, Revisit),
    /// A reader's question whether the trace is pending, which hosts that have yet to dial may still make true.
    Unanswered(u64, TraceId),
    /// The trace has been offered to a peer too.
    Withdrawn(TraceId),
    /// Its seal need not leave, if it still waits.
    Spare(backtrail_model::Ticket),
    Refusal(Refusal),
    Manual(TriggerId, ManualOutcome),
    PutBack(TriggerId),
}

#[derive(Debug, Default)]
pub(crate) struct Output {
    pub effects: Vec<Effect>,
    pub to_store: Vec<StoreRequest>,
    pub stages: Vec<super::Stages>,
    /// No output: each piece's facts are checked here, in memory that stays in the cache.
    pub(super) scratch: backtrail_proof::Facts,
}

pub(crate) struct Shared<'a> {
    common: &'a Common,
    /// This part's.
    pub stats: &'a mut Stats,
    pub output: &'a mut Output,
}

impl std::ops::Deref for Shared<'_> {
    type Target = Common;

    fn deref(&self) -> &Common {
        self.common
    }
}

impl<'a> Shared<'a> {
    pub(crate) fn new(common: &'a Common, stats: &'a mut Stats, output: &'a mut Output) -> Self {
        Self { common, stats, output }
    }

    /// The same as dereferencing, for use beside a change to the output.
    pub(crate) fn common(&self) -> &'a Common {
        self.common
    }

    pub(crate) fn defer(&mut self, effect: Effect) {
        self.output.effects.push(effect);
    }

    /// Keeps a seal from the store until a sync shows that its tally lacked no host.
    pub(crate) fn await_confirmation(&mut self, ticket: backtrail_model::Ticket, footing: Footing) {
        if !self.fleet.currency.has_reached(footing) || self.fleet.currency.refutes(footing) {
            self.defer(Effect::Unconfirmed(ticket, footing));
        }
    }

    /// Pins a trace by its fingerprint, on every host that may have it. Returns when to do that again: soon at first, for the visits of a
    /// request that is still running.
    pub(crate) fn hold(&mut self, trace: TraceId, rank: Rank, fired_at: Instant) -> Instant {
        let fingerprint = self.settings.cluster_key.fingerprint(trace);
        self.defer(Effect::Roll(Entrant { fingerprint, rank, ticket: None, watched: None, standing: None }));
        self.stats.held += 1;
        next_beat(self.now + (8 * (self.now - fired_at)).min(RENEW_HOLDS_EVERY), LONGEST_ROUND_INTERVAL)
    }

    pub(crate) fn send(&mut self, host: HostIndex, message: ToAgent) {
        self.defer(Effect::Send(host, self.fleet.link_of(host).unwrap_or(0), message));
    }
}
