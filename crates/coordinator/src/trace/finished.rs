//! A trace that *settles*: its first revision is made, and waits only for a stock SDK to export what it may hold.
//!
//! The trace is then no [`Collection`], and nothing looks at it until it is due. It keeps enough to become one again,
//! which it does when any news comes for it, and as its seal leaves.

use std::sync::Arc;

use backtrail_model::{Crumb, GapReason, HostId, Rank, Seal};
use backtrail_proof::{Obligation, Since, Visit};
use backtrail_wire::facts;

use super::collection::{Collection, History, Phase, Schedule, Walking};
use super::dates::Dates;
use super::exports::ExportWait;
use super::reasons::Finding;
use super::rolls::Rolls;
use super::seal::Sealed;
use super::spool::Spool;
use super::triggers::Triggers;
use super::verdict::Judged;
use super::walk::{Drained, Stream};
use super::{Common, Effect, Next, Shared};
use crate::fleet::Entrant;
use crate::ids::HostIndex;
use crate::time::{DEADLINE, Instant};

#[derive(Debug)]
pub(crate) struct Finished {
    pub terms: Terms,
    /// When the trace entered its closing round.
    pub(super) closing_since: Option<Instant>,
    pub(super) dates: Dates,
    pub rolls: Rolls,
    rank: Rank,
    body: Body,
}

/// When a settling trace's seal may leave.
#[derive(Debug)]
pub(crate) struct Terms {
    pub due_at: Instant,
    /// `None` if the trace lacks a part, or its wait will be too short. It is then judged again when it is due.
    pub(super) clearance: Option<Clearance>,
    /// The pieces' digests as they came, if the rest of the evidence can be read back from the seal.
    digests: Option<Box<[u8]>>,
    /// Where the facts begin in the seal's skeleton.
    facts_from: usize,
}

/// What a seal whose only doubts are bystanders needs in order to leave with no further verdict.
#[derive(Debug)]
pub(super) struct Clearance {
    pub sealed: Sealed,
    /// The losses that count against the trace.
    pub since: Since,
    /// How many hosts had yet to answer the roll call at the verdict.
    pub silent: usize,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every trace is packed")]
enum Body {
    Packed { history: History, triggers: Triggers, streams: Box<[Drained]>, spool: Spool },
    Whole(Box<Collection>),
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
        let is_clear = has_only_bystanders(&verdict.open, &findings)
            && self.first_export_owed(expiry, common).is_none()
            && self.rolls.last == self.rolls.named;
        let clearance = verdict.search.as_ref().zip(roll.tally).filter(|_| is_clear).map(|(search, tally)| Clearance {
            sealed: self.sealed(&findings, common),
            since: search.since,
            silent: tally.awaited().len(),
        });
        let digests = self.evidence.digest.unmerged().filter(|_| is_clear && self.is_all_in_seal(common));
        let digests = digests.map(Box::from);
        let (gaps, as_of) = (self.gaps(&findings, common), self.as_of(&verdict, common));
        let facts_from = self.make_seal(verdict, gaps, as_of, shared);
        let due_at = wait_ends.filter(|&at| !is_clear && at > common.now).unwrap_or(expiry);
        Next::Settle(Terms { due_at, clearance, digests, facts_from })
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
        let (dates, rolls, rank) = (collection.dates, collection.rolls, collection.triggers.rank());
        let body = if terms.digests.is_some() {
            let Collection { history, mut triggers, walk, spool, .. } = *collection;
            // The seal has the notes.
            (triggers.notes, triggers.unplaced) = Default::default();
            Body::Packed { history, triggers, streams: walk.drained(), spool }
        } else {
            Body::Whole(collection)
        };
        Self { terms, closing_since: None, dates, rolls, rank, body }
    }

    pub(crate) fn seal(&self) -> &Arc<Seal> {
        let spool = match &self.body {
            Body::Packed { spool, .. } => spool,
            Body::Whole(collection) => &collection.spool,
        };
        spool.lent_to.as_ref().expect("a finished trace has its seal")
    }

    pub(crate) fn hosts(&self) -> impl Iterator<Item = HostIndex> {
        let (drained, whole) = match &self.body {
            Body::Packed { streams, .. } => (&streams[..], &[][..]),
            Body::Whole(collection) => (&[][..], collection.walk.iter().as_slice()),
        };
        drained.iter().map(|stream| stream.host).chain(whole.iter().map(|stream| stream.host))
    }

    /// Puts a trace that is due in the next round. Returns false if it must be judged again instead.
    pub(crate) fn enter_closing_round(&mut self, shared: &mut Shared) -> bool {
        assert!(self.closing_since.is_none() && shared.now >= self.terms.due_at, "a trace is closed once it is due");
        let common = shared.common();
        let named = self.rolls.named.and_then(|number| common.rounds.get(number));
        if self.terms.clearance.is_none() || named.is_none_or(|round| common.now - round.asked_at >= DEADLINE) {
            return false;
        }
        let &Seal { trace, attempt, .. } = &**self.seal();
        shared.defer(Effect::Roll(Entrant {
            fingerprint: common.settings.cluster_key.fingerprint(trace),
            rank: self.rank,
            ticket: Some(attempt.ticket),
            watched: Some(trace),
            standing: self.rolls.named,
        }));
        self.rolls.enter(self.rolls.named, common);
        self.closing_since = Some(common.now);
        true
    }

    /// Makes the trace a collection again, and drops its seal.
    pub(crate) fn reopen(self) -> Box<Collection> {
        let (mut collection, _) = self.unpack();
        collection.spool.unlend();
        collection
    }

    /// The collection as it was when it settled. The seal still has its spans.
    pub(super) fn unpack(self) -> (Box<Collection>, Option<Clearance>) {
        let mut collection = match self.body {
            Body::Whole(collection) => collection,
            Body::Packed { history, mut triggers, streams, spool } => {
                let seal = spool.lent_to.as_deref().expect("a finished trace has its seal");
                let mut collection = Box::new(Collection::new(seal.trace, seal.attempt, self.dates));
                let (evidence, nobody) = (&mut collection.evidence, Crumb { host: HostId(0), epoch_tag: 0 });
                facts::read(&seal.skeleton[self.terms.facts_from..], nobody, 0, &mut evidence.facts)
                    .expect("this process wrote the skeleton");
                let generation = |host| streams[streams.partition_point(|stream| stream.id < host)].generation;
                evidence.facts.visits.iter_mut().for_each(|visit| visit.stream = generation(visit.id.host));
                evidence.weight = evidence.facts.weight();
                evidence.digest = self.terms.digests.expect("a packed trace has its digests").into_vec().into();
                triggers.notes = seal.triggers.clone();
                (collection.history, collection.triggers) = (history, triggers);
                collection.walk.restore(&streams);
                collection.spool = spool;
                collection
            }
        };
        collection.phase = Phase::Walking(Walking { rest: None, closing_since: self.closing_since });
        collection.rolls = self.rolls;
        (collection, self.terms.clearance)
    }
}
