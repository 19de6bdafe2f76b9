//! One trace that is being collected, and its phases.
//!
//! ```text
//!              ┌──────────── news ───────────┐
//!              ▼                             │
//! Reading ⇄ Walking ── only waits ──▶ (settling: no collection) ──┐
//!    ▲         │                                                  ▼
//!    │         ├── 5.8 s after the trigger ──▶ LastCall ──▶ Committing ──▶ released
//!    │         └── nothing more to wait for ────────────────────▲ │
//!    └────────────────── another coordinator sealed first ────────┘
//! ```

use backtrail_digest::Merger;
use backtrail_model::fetch::fetch;
use backtrail_model::{Attempt, HostId, Rank, TraceId};
use backtrail_proof::{Facts, VisitId};
use backtrail_wire::store::{AwaitedHosts, StoreRequest};

use super::Shared;
use super::dates::Dates;
use super::exports::ExportWait;
use super::pace::Pace;
use super::rolls::Rolls;
use super::seal::Sealed;
use super::skeleton::Base;
use super::spool::Spool;
use super::timer::Alarm;
use super::triggers::Triggers;
use super::unread::Unread;
use super::walk::{Stream, Walk};
use crate::admission::Admitted;
use crate::fleet::{Fleet, Revisit};
use crate::ids::HostIndex;
use crate::time::Instant;

#[derive(Debug)]
pub(crate) struct Collection {
    pub trace: TraceId,
    pub attempt: Attempt,
    pub phase: Phase,
    pub dates: Dates,
    pub triggers: Triggers,
    pub walk: Walk,
    pub evidence: Evidence,
    pub spool: Spool,
    /// The stored revision that this one builds on.
    pub base: Option<Box<Base>>,
    pub history: History,
    pub rolls: Rolls,
    pub(super) export_wait: ExportWait,
    /// Where no host that answered has any of the trace: the first of the silent hosts for which it stays open.
    pub awaited_hosts: AwaitedHosts,
    pub(super) pace: Pace,
    pub schedule: Schedule,
}

#[derive(Debug)]
pub(crate) enum Phase {
    /// The store is being asked what it has of the trace. No further bytes are pulled meanwhile.
    Reading { interrupted: Option<LastCall> },
    /// Hosts are asked for their pieces, the roll is called, and work that has yet to happen is waited for.
    Walking(Walking),
    /// Only the last roll call and the records that hosts already hold are waited for.
    LastCall(LastCall),
    /// The seal is on its way to the store. Pieces are still taken, in case it loses a race.
    Committing(Sealed),
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Walking {
    pub(super) rest: Option<Rest>,
    /// Where the trace has just been taken out of the settling queue: when it entered its closing round.
    pub(super) closing_since: Option<Instant>,
}

/// A time in which no verdict could change what is done.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rest {
    pub until: Alarm,
    /// The end of this visit cuts the rest short. Without one, any piece does.
    pub visit: Option<VisitId>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct LastCall {
    pub(super) since: Instant,
    /// A request may go on for ever, so only one roll call begins after the deadline.
    pub(super) has_called_past_deadline: bool,
}

/// What the pieces have shown, apart from the spans' bytes.
#[derive(Debug, Default)]
pub(crate) struct Evidence {
    /// While it has any piece, `facts` is empty, and `digest` and the spool lack that piece.
    pub(super) unread: Unread,
    pub(super) facts: Facts,
    /// The facts' weight when they were last tidied.
    pub(super) weight: u64,
    /// A host that has evicted stored records has sent newer ones, so its counts need not have grown.
    pub(super) has_uncounted_spans: bool,
    pub(super) digest: Merger,
    /// An early bound on the start of an entry that is a stock SDK's span, if anything dates that.
    pub(super) stock_entry_at: Option<crate::time::Instant>,
    /// Sorted visits whose spans need not be kept again.
    pub(super) whole: Vec<VisitId>,
    /// A host has begun a second stream since those were listed. Many may do so at once, so the next piece lists them.
    pub(super) has_stale_whole: bool,
    /// The hosts that have evicted work which no revision has.
    pub(super) lost_late_work: Vec<HostIndex>,
    /// The hosts whose new records were dropped for a [correction](super::correction). Sorted.
    pub(super) dropped_hosts: Vec<HostId>,
    /// The trace takes no further piece.
    pub is_over_limit: bool,
}

/// The collection's dealings with the store, and its reasons to judge a stored trace again.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct History {
    /// Something shows that the store has a revision.
    pub is_known_stored: bool,
    /// When the store was last asked what it has.
    pub(super) read_at: Option<Instant>,
    /// The trace's rank when it first gave the store a chunk or a seal.
    pub written_as: Option<Rank>,
    /// The trace is judged again even if nothing new has arrived.
    pub is_recheck: bool,
    /// What must be done again if this collection ends with no verdict stored.
    pub revisit: Option<Revisit>,
    /// A revisit that came after the collection had begun, perhaps too late for its verdict. It is made afterwards.
    pub next_revisit: Option<Revisit>,
    /// The search is being extended for a trigger that came after the watch.
    pub(super) is_sought_after_watch: bool,
    /// The store has refused late work, so the collection takes no records and only makes a [correction](super::correction).
    pub(super) lacks_room: bool,
}

/// What the collection's part keeps of it.
#[derive(Debug, Default)]
pub(crate) struct Schedule {
    pub charge: Charge,
    /// It is in its part's line for grants.
    pub is_in_line: bool,
    pub alarm: Alarm,
    /// It is to be looked at in its part's next turn.
    pub is_dirty: bool,
    /// The last decision was to wait for pieces.
    pub(super) is_pulling: bool,
    /// The last verdict left it waiting only for late answers, and no news has come since.
    pub stall: Option<Box<Stall>>,
}

/// A wait for hosts that owe a round their answers. While one of them does, a verdict would only bring the same wait.
#[derive(Debug)]
pub(crate) struct Stall {
    pub(super) until: Alarm,
    pub(super) hosts: Vec<HostId>,
}

/// What a collection counts for in the limit on work in hand, in span bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Charge {
    pub all: u64,
    /// The part of it that was granted beyond the first allowances.
    pub bulk: u64,
}

impl Phase {
    pub(super) fn walking() -> Self {
        Self::Walking(Walking::default())
    }

    pub(crate) fn is_reading(&self) -> bool {
        matches!(self, Self::Reading { .. })
    }

    pub(crate) fn is_collecting(&self) -> bool {
        matches!(self, Self::Walking(_) | Self::LastCall(_))
    }

    pub(crate) fn is_committing(&self) -> bool {
        matches!(self, Self::Committing(_))
    }

    pub(super) fn last_call(&self) -> Option<LastCall> {
        match *self {
            Self::LastCall(call) => Some(call),
            Self::Reading { interrupted } => interrupted,
            Self::Walking(_) | Self::Committing(_) => None,
        }
    }

    /// The revision gets another last call, when that is due.
    pub(super) fn cancel_last_call(&mut self) {
        match self {
            Self::LastCall(_) => *self = Self::walking(),
            Self::Reading { interrupted } => *interrupted = None,
            Self::Walking(_) | Self::Committing(_) => {}
        }
    }

    pub(super) fn end_rest_if(&mut self, is_over: impl FnOnce(&mut Rest) -> bool) {
        if let Self::Walking(walking) = self {
            walking.rest.take_if(is_over);
        }
    }
}

impl Collection {
    pub(super) fn new(trace: TraceId, attempt: Attempt, dates: Dates) -> Self {
        Self {
            trace,
            attempt,
            phase: Phase::Reading { interrupted: None },
            dates,
            triggers: Triggers::new(),
            walk: Walk::default(),
            evidence: Evidence::default(),
            spool: Spool::default(),
            base: None,
            history: History::default(),
            rolls: Rolls::new(false, dates.fired_at),
            export_wait: ExportWait::Due,
            awaited_hosts: Vec::new(),
            pace: Pace::default(),
            schedule: Schedule::default(),
        }
    }

    /// The trace's turn has come. It asks no host before [`Self::start`].
    pub(crate) fn begin(admitted: Admitted, attempt: Attempt, shared: &Shared) -> Self {
        let Admitted { trace, fired_at, queued_at, is_known_stored, is_held, hold_at, revisit } = admitted;
        let mut new = Self::new(trace, attempt, Dates::new(fired_at, queued_at, shared.now));
        new.rolls = Rolls::new(is_held, hold_at);
        new.history = History { is_known_stored, is_recheck: revisit.is_some(), revisit, ..History::default() };
        if revisit == Some(Revisit::Search) {
            new.dates.search_until = shared.now;
        }
        new.walk.reserve_usual();
        new
    }

    /// Call it once the trace has all that came while it waited. An origin that was told to wait counts on an ask.
    pub(crate) fn start(&mut self, shared: &mut Shared) {
        assert!(self.phase.is_reading() && self.history.read_at.is_none(), "a collection starts once");
        self.phase = Phase::walking();
        if self.history.is_known_stored || self.triggers.first.is_none() {
            self.read_store(shared);
        }
        self.ask_wanted(shared);
    }

    pub(crate) fn read_store(&mut self, shared: &mut Shared) {
        assert!(self.spool.lent_to.is_none(), "a seal that has lost gives its spans back first");
        self.read_pieces();
        self.phase = Phase::Reading { interrupted: self.phase.last_call() };
        self.history.read_at = Some(shared.now);
        shared.stats.prior_reads += 1;
        shared.output.to_store.push(StoreRequest::Prior { trace: self.trace, ticket: self.attempt.ticket });
    }

    pub(crate) fn end_reading(&mut self, is_stored: bool) {
        let Phase::Reading { interrupted } = self.phase else { panic!("the store answers only a read") };
        self.phase = interrupted.map_or(Phase::walking(), Phase::LastCall);
        self.history.is_known_stored = is_stored;
    }

    /// What holds between any two steps of a collection.
    pub(super) fn assert_invariants(&self) {
        assert_eq!(self.phase.is_committing(), self.spool.lent_to.is_some(), "only a seal in flight has the spans");
        assert!(self.base.is_none() || self.history.read_at.is_some(), "a base comes from the store");
        assert!(self.phase.is_reading() || self.triggers.first.is_some(), "only a flagged trace is collected");
        self.rolls.assert_invariants();
    }

    pub(crate) fn has_stored_piece_of(&self, host: HostId) -> bool {
        self.base.as_ref().is_some_and(|base| base.has_host(host) && !base.may_have_lost_next)
    }

    /// Whether records have arrived that no stored revision has. A trace with no revision always counts.
    pub(super) fn has_news(&self) -> bool {
        self.base.as_ref().is_none_or(|base| self.evidence.weight > base.weight)
    }

    pub(super) fn is_only_judged_again(&self) -> bool {
        self.history.revisit.is_some() && !self.has_news()
    }

    /// Whether the stored revision lacks nothing that hosts would stop offering once they were told that it is stored.
    pub(crate) fn owes_only_spans(&self) -> bool {
        self.base.as_ref().is_some_and(|base| base.class >= self.triggers.class)
            && self.evidence.lost_late_work.is_empty()
            && (self.triggers.manual.is_empty() || !self.triggers.has_unstored())
    }

    /// A first revision is refused whole. Late work that has arrived may be lost from its host next, so that is kept.
    pub(crate) fn outlives_a_pin(&self) -> bool {
        self.phase.is_committing() || (self.phase.is_collecting() && self.base.is_some())
    }

    /// Whether another coordinator may not get all that this one has: a host that was asked has lost its link since, or
    /// the walk is over, and would have been sealed but for a wait in which any host can be lost.
    pub(crate) fn may_hold_only_copy(&self, fleet: &Fleet) -> bool {
        let has_lost_link = |stream: &Stream| {
            let link = fleet[stream.host].link.as_ref();
            stream.generation != 0 && link.is_none_or(|link| link.opened_at > self.dates.started_at)
        };
        let has_work = !self.evidence.unread.is_empty() || self.evidence.facts.has_work();
        has_work && (!self.schedule.is_pulling || self.walk.iter().any(has_lost_link))
    }

    /// Whether it has no revision, and outranks what a host or the store has found no room for.
    pub(crate) fn has_risen_above(&self, rank: Rank) -> bool {
        self.base.is_none() && rank < self.triggers.rank()
    }

    /// Span bytes in this collection and in the revisions before it.
    pub(super) fn bytes(&self) -> u64 {
        self.spool.total + self.base.as_ref().map_or(0, |base| base.bytes)
    }

    pub(crate) fn spill(&mut self, shared: &mut Shared) {
        if self.phase.is_collecting() && self.spool.buffered > 0 {
            self.history.written_as.get_or_insert(self.triggers.rank());
            self.read_pieces();
            self.spool.spill(self.trace, self.attempt, self.triggers.class, shared);
        }
    }

    pub(crate) fn fetch_for_piece(&self, host: HostIndex, facts: &[u8]) {
        fetch(facts);
        self.walk.get(host).inspect(|&stream| fetch(stream));
        self.walk.fetch_end();
        self.evidence.unread.fetch_end();
        self.spool.fetch_ends();
    }

    pub(crate) fn fetch_for_decision(&self, fleet: &Fleet) {
        fetch(self.walk.iter().as_slice());
        fetch(&self.evidence.facts.visits[..]);
        fetch(&self.evidence.facts.calls[..]);
        if self.rolls.last.is_some() {
            self.evidence.unread.fetch();
            fetch(&self.triggers.notes[..]);
            for host in self.walk.iter().take(super::USUAL).map(|stream| &fleet[stream.host]) {
                fetch(&host.clock);
                fetch(&host.info);
            }
        }
    }

    pub(crate) fn fetch_for_end(&self) {
        fetch(self.walk.iter().as_slice());
        fetch(&self.evidence.facts.calls[..]);
        self.spool.lent_to.as_deref().inspect(|&seal| fetch(seal));
    }
}
