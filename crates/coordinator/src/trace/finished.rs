//! A trace that *settles*: its first revision is made, and waits only for a stock SDK to export what it may hold.
//!
//! The trace is then no [`Collection`], and nothing looks at it until it is due. It keeps enough to become one again,
//! which it does when news comes that may change its seal.

use std::sync::Arc;

use backtrail_model::fetch::fetch;
use backtrail_model::{GapReason, Rank, Seal, Ticket, TraceId};
use backtrail_proof::{Obligation, Since, Visit};

use super::amendment::Amendable;
use super::collection::{Collection, Phase, Schedule, Walking};
use super::dates::Dates;
use super::exports::ExportWait;
use super::packed::Packed;
use super::reasons::Finding;
use super::rolls::Rolls;
use super::seal::Sealed;
use super::spool::Spool;
use super::verdict::Judged;
use super::walk::Stream;
use super::{Common, Effect, Next, Shared};
use crate::fleet::Entrant;
use crate::ids::HostIndex;
use crate::stats::Reopening;
use crate::time::Instant;

#[derive(Debug)]
pub(crate) struct Finished {
    pub trace: TraceId,
    pub terms: Terms,
    pub(super) stage: Stage,
    pub(super) dates: Dates,
    pub rolls: Rolls,
    pub(super) rank: Rank,
    pub(super) body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Waiting,
    /// It entered its closing round at this time.
    Closing(Instant),
    /// Its seal is on its way to the store.
    Committing,
}

/// When a settling trace's seal may leave.
#[derive(Debug)]
pub(crate) struct Terms {
    pub due_at: Instant,
    /// Or else why the trace is to be judged again when it is due.
    pub(super) clearance: Result<Clearance, Reopening>,
    /// All the evidence can be read back from the seal.
    is_all_in_seal: bool,
    /// Of the seal's skeleton.
    head_len: usize,
}

/// What a seal whose only doubts are bystanders needs in order to leave with no further verdict.
#[derive(Debug)]
pub(super) struct Clearance {
    pub sealed: Sealed,
    /// The losses that count against the trace.
    pub since: Since,
    /// How many hosts had yet to answer the roll call at the verdict.
    pub silent: usize,
    pub amendable: Option<Amendable>,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every trace is packed")]
pub(super) enum Body {
    Packed(Packed),
    Whole(Box<Collection>),
}

impl Body {
    pub(super) fn spool_mut(&mut self) -> &mut Spool {
        match self {
            Self::Packed(packed) => &mut packed.spool,
            Self::Whole(collection) => &mut collection.spool,
        }
    }
}

/// Whether all that is open is a doubt of hosts that the evidence does not name, or of a stock SDK.
pub(super) fn has_only_bystanders(open: &[Obligation], findings: &[Finding]) -> bool {
    use Obligation::{Counts, NoMore, NoMoreFromStockSdks, NoMoreFromThePast};
    open.iter().all(|open| matches!(open, Counts(_) | NoMore(..) | NoMoreFromStockSdks | NoMoreFromThePast))
        && findings.iter().all(|found| found.gap.reason == GapReason::Unverified)
}

impl Collection {
    /// A first revision settles if one seal holds all of it, and nothing but an export decides when it is sealed.
    pub(super) fn may_settle(&self, judged: &Judged<'_>, findings: &[Finding], common: &Common) -> bool {
        let is_expired = |found: &Finding| found.gap.reason == GapReason::Unverified || found.expiry <= common.now;
        let awaits_export = judged.wait_ends > Some(common.now) || findings.iter().all(is_expired);
        let fits_one_seal = self.base.is_none() && self.spool.chunks == 0 && self.evidence.facts.has_work();
        awaits_export && fits_one_seal && self.round_to_stand_on(common).is_some()
    }

    /// Makes the seal that the trace will have if nothing more is heard of it by `expiry`.
    pub(super) fn settle(
        &mut self,
        Judged { mut verdict, roll, wait_ends }: Judged<'_>,
        mut findings: Vec<Finding>,
        expiry: Instant,
        shared: &mut Shared,
    ) -> Next {
        let common = shared.common();
        verdict.open.retain(|open| *open != Obligation::FirstExport);
        findings.retain(|found| !found.gap.awaits_export());
        let is_whole = has_only_bystanders(&verdict.open, &findings);
        let is_clear =
            is_whole && self.first_export_owed(expiry, common).is_none() && self.rolls.last == self.rolls.named;
        let clearance = verdict.search.as_ref().zip(roll.tally).filter(|_| is_clear).map(|(search, tally)| Clearance {
            sealed: self.sealed(&findings, common),
            since: search.since,
            silent: tally.awaited().len(),
            amendable: self.amendable(&verdict, &common.fleet),
        });
        let clearance = clearance.ok_or(if is_whole { Reopening::RanOn } else { Reopening::Partial });
        let is_all_in_seal =
            clearance.is_ok() && self.evidence.digest.unmerged().is_some() && self.is_all_in_seal(common);
        let (gaps, as_of) = (self.gaps(&findings, common), self.as_of(&verdict, common));
        let head_len = self.make_seal(verdict, gaps, as_of, shared);
        let due_at = wait_ends.filter(|&at| !is_clear && at > common.now).unwrap_or(expiry);
        Next::Settle(Terms { due_at, clearance, is_all_in_seal, head_len })
    }

    /// Whether the seal's skeleton and a [`Drained`] for each stream say all that a later verdict needs. They do if each
    /// visit is whole and came on its host's latest stream, and each host that a crumb names has sent a visit.
    fn is_all_in_seal(&self, common: &Common) -> bool {
        let (evidence, facts) = (&self.evidence, &self.evidence.facts);
        let is_on_latest_stream = |visit: &Visit| {
            let stream = common.fleet.find(visit.id.host).and_then(|index| self.walk.get(index));
            stream.is_some_and(|stream| stream.generation == visit.stream)
        };
        let has_one_stream_each = evidence.whole.is_empty() && !evidence.has_stale_whole;
        let is_usual = self.export_wait == ExportWait::Due && self.walk.unplaced_crumbs.is_empty();
        let is_drained = |stream: &Stream| stream.is_drained(facts.has_host(stream.lead.host()));
        (is_usual && has_one_stream_each)
            && facts.visits.iter().all(|visit| visit.is_whole() && is_on_latest_stream(visit))
            && facts.visits.array_windows().all(|[a, b]| a.id != b.id)
            && self.walk.iter().all(is_drained)
    }
}

impl Finished {
    pub(crate) fn new(mut collection: Box<Collection>, terms: Terms) -> Self {
        assert!(
            collection.base.is_none() && collection.spool.lent_to.is_some(),
            "only a first revision's seal settles"
        );
        assert_eq!(collection.schedule.charge.all, 0, "a settling trace is no work in hand");
        collection.schedule = Schedule::default();
        let Collection { trace, dates, rolls, .. } = *collection;
        let rank = collection.triggers.rank();
        let body = match terms.is_all_in_seal {
            true => Body::Packed(Packed::new(*collection, terms.head_len)),
            false => Body::Whole(collection),
        };
        Self { trace, terms, stage: Stage::Waiting, dates, rolls, rank, body }
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.stage == Stage::Waiting
    }

    pub(crate) fn is_committing(&self) -> bool {
        self.stage == Stage::Committing
    }

    /// Prefetches what its next stage reads.
    pub(crate) fn fetch_parts(&self) {
        if let Body::Packed(packed) = &self.body
            && !self.is_waiting()
        {
            fetch(&**self.seal());
            fetch(&packed.streams[..if self.is_committing() { packed.streams.len() } else { 0 }]);
        }
    }

    pub(crate) fn seal(&self) -> &Arc<Seal> {
        let spool = match &self.body {
            Body::Packed(packed) => &packed.spool,
            Body::Whole(collection) => &collection.spool,
        };
        spool.lent_to.as_ref().expect("a finished trace has its seal")
    }

    pub(crate) fn hosts(&self) -> impl Iterator<Item = HostIndex> {
        let (drained, whole) = match &self.body {
            Body::Packed(packed) => (&packed.streams[..], &[][..]),
            Body::Whole(collection) => (&[][..], collection.walk.iter().as_slice()),
        };
        drained.iter().map(|stream| stream.host).chain(whole.iter().map(|stream| stream.host))
    }

    /// Puts a trace that is due in the next round, or says why it must be judged again instead.
    pub(crate) fn enter_closing_round(&mut self, ticket: Ticket, shared: &mut Shared) -> Result<(), Reopening> {
        assert!(self.is_waiting() && shared.now >= self.terms.due_at, "a trace is closed once it is due");
        let common = shared.common();
        self.terms.clearance.as_ref().map_err(|&reason| reason)?;
        let named = self.rolls.named.and_then(|number| common.rounds.get(number));
        if named.is_none_or(|round| round.tally.is_none()) {
            return Err(Reopening::Round);
        }
        shared.defer(Effect::Roll(Entrant {
            fingerprint: common.settings.cluster_key.fingerprint(self.trace),
            rank: self.rank,
            ticket: Some(ticket),
            watched: Some(self.trace),
            standing: self.rolls.named,
        }));
        self.rolls.enter(self.rolls.named, common);
        self.stage = Stage::Closing(common.now);
        Ok(())
    }

    /// Makes the trace a collection again. Its seal is dropped, unless that is on its way to the store.
    pub(crate) fn reopen(self) -> Box<Collection> {
        let (stage, (mut collection, clearance)) = (self.stage, self.unpack());
        match (stage, clearance) {
            (Stage::Committing, Some(Clearance { sealed, .. })) => {
                collection.phase = Phase::Committing(sealed);
                collection.walk.take_received();
            }
            _ => collection.spool.unlend(),
        }
        collection
    }

    /// The collection as it was when it settled. The seal still has its spans.
    pub(super) fn unpack(self) -> (Box<Collection>, Option<Clearance>) {
        let mut collection = match self.body {
            Body::Whole(collection) => collection,
            Body::Packed(packed) => packed.unpack(self.dates),
        };
        let closing_since = if let Stage::Closing(since) = self.stage { Some(since) } else { None };
        collection.phase = Phase::Walking(Walking { rest: None, closing_since });
        collection.rolls = self.rolls;
        (collection, self.terms.clearance.ok())
    }
}
