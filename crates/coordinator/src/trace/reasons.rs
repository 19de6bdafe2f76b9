//! Why each open obligation is open, in words, and until when waiting can still discharge it.
//!
//! This table cannot change a verdict: every list of open obligations gives at least one gap, and an empty one none.
//!
//! For a host that the evidence names, the first row that holds gives the reason.
//!
//! | the host | reason | expiry |
//! | --- | --- | --- |
//! | lost the pool that had the records, or left with it | `crashed` | at once |
//! | has not answered | `late` if it [may only be late](Fleet::may_only_be_late), and otherwise `unreachable` | when it has been silent for as long as a seal can wait |
//! | evicted or dropped records in the request's time | `evicted` | at once |
//! | has sent all that it has of a visit that has ended | `unrecorded` | at once |
//! | none of these | `running` for a visit with no end, `unanswered` for a call, and otherwise `late` | the last call |
//!
//! A host that nothing names is `unverified`, and its silence is worded by the same rule. It is waited for only if it is live and has an exporter.

use std::cell::OnceCell;

use backtrail_model::record::{LOOSE_VISIT, REFUSED_VISIT};
use backtrail_model::trail::{began_inside, is_marked};
use backtrail_model::version::Version;
use backtrail_model::work::step;
use backtrail_model::{Crumb, Doubt, Epoch, Gap, GapReason, HostId, Text};
use backtrail_proof::{Answer, Begin, Facts, MOST_LISTED, Obligation, RollCall, Sent, Since, Verdict, Visit, VisitId};
use compact_str::format_compact;
use foldhash::{HashMap, HashSet};

use super::Common;
use super::collection::Collection;
use super::dates::Dates;
use super::doubts::{Doubts, has_dropped};
use super::exports::ExportWait;
use crate::fleet::{Fleet, Host};
use crate::time::{Earliest, HORIZON, Instant, LONG_AGO, Latest, Micros, NEVER, STALL, WALK_LIMIT};

const LOST_POOL: &str = "lost its pool, and its part of this request with it";
pub(super) const LOST_RECORDS: &str = "lost records that may have been of this request";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Finding {
    /// Its host is filled in by [`super::listing::gaps`].
    pub gap: Gap,
    pub host: Option<HostId>,
    pub expiry: Instant,
    /// The visit whose end it waits for.
    pub running: Option<VisitId>,
    /// Only the deadline left it open, so another turn of the collection would close it.
    pub is_cut_short: bool,
}

fn finding(host: Option<HostId>, reason: GapReason, detail: impl Into<Text>, expiry: Instant) -> Finding {
    let gap = Gap { host: None, reason, cause: None, detail: detail.into(), parent_span: 0 };
    Finding { gap, host, expiry, running: None, is_cut_short: false }
}

pub(super) fn doubt(host: Option<HostId>, cause: Doubt, detail: impl Into<Text>, expiry: Instant) -> Finding {
    let mut found = finding(host, GapReason::Unverified, detail, expiry);
    found.gap.cause = Some(cause);
    found
}

/// The calls that dialled a host and have no reply which says who took them: that host, and each call's span and number.
pub(super) fn dialled_without_replier(facts: &Facts, fleet: &Fleet) -> impl Iterator<Item = (HostId, u64, u32)> {
    let unanswered = facts.calls.iter().inspect(step).filter(|call| call.reply.is_none_or(|it| it.replier.is_none()));
    unanswered.filter_map(|call| {
        let (sent, is_plain) = (call.sent.as_ref()?, call.reply.is_some_and(|reply| !reply.has_trail));
        let host = &fleet[fleet.dialled_by(sent)?];
        // A stock SDK's reply has no trail. On any other host, such a reply is not from a traced service.
        (!is_plain || host.info.uncounted).then_some((host.id, sent.span, call.number))
    })
}

pub(super) struct Reasons<'a> {
    collection: &'a Collection,
    verdict: &'a Verdict,
    roll: Option<&'a RollCall>,
    common: &'a Common,
    /// Each of these takes one pass over the trace. A finding looks in them, and never scans the trace itself.
    owed: OnceCell<Owed>,
    dialled_in_vain: OnceCell<HashSet<HostId>>,
    has_dropped_links: OnceCell<bool>,
}

/// The open obligations that bear on the reasons for others.
#[derive(Default)]
struct Owed {
    roll_call: bool,
    unknown_callers: usize,
    named: HashSet<Crumb>,
    /// The hosts whose present pool holds records that have not been read.
    unread: HashSet<HostId>,
    /// Each host's first visit that lacks its beginning.
    headless: HashMap<HostId, Visit>,
}

impl<'a> Reasons<'a> {
    pub(super) fn new(
        collection: &'a Collection,
        verdict: &'a Verdict,
        roll: Option<&'a RollCall>,
        common: &'a Common,
    ) -> Self {
        Self {
            collection,
            verdict,
            roll,
            common,
            owed: OnceCell::new(),
            dialled_in_vain: OnceCell::new(),
            has_dropped_links: OnceCell::new(),
        }
    }

    fn owed(&self) -> &Owed {
        self.owed.get_or_init(|| {
            let mut owed = Owed::default();
            for obligation in self.verdict.open.iter().inspect(step) {
                match *obligation {
                    Obligation::RollCall => owed.roll_call = true,
                    Obligation::UnknownCaller(_) => owed.unknown_callers += 1,
                    Obligation::Named(crumb) => _ = owed.named.insert(crumb),
                    Obligation::Unread(crumb) if !self.is_replaced(crumb) => _ = owed.unread.insert(crumb.host),
                    Obligation::Visit(visit) if visit.begin.is_none() => {
                        owed.headless.entry(visit.id.host).or_insert(visit);
                    }
                    _ => {}
                }
            }
            owed
        })
    }

    pub(super) fn findings(&self) -> Vec<Finding> {
        // These say only that something is missing. A finding that says what, or where, makes them needless.
        let is_vague = |obligation: &&Obligation| {
            use Obligation::*;
            matches!(obligation, Entry | Span(..) | UnknownCaller(_) | RollCall | FirstExport)
        };
        let open = &self.verdict.open;
        let mut findings: Vec<Finding> = open
            .iter()
            .filter(|open| !is_vague(open) && !self.is_denied(open))
            .map(|open| self.explain(open))
            .collect();
        // A revision holds only as of its last roll call, so it needs no gap for that where it is partial anyway.
        let is_partial = findings.iter().any(|found| found.gap.reason != GapReason::Unverified);
        let lacks_caller = open.iter().any(|it| matches!(it, Obligation::UnknownCaller(_)));
        let is_explained = !findings.is_empty() || lacks_caller;
        let is_needed = |open: &&Obligation| match open {
            Obligation::RollCall | Obligation::UnknownCaller(_) => !is_partial,
            Obligation::FirstExport => !is_partial || self.collection.export_wait == ExportWait::Skipped,
            // A doubt does not explain a span that is known to be missing.
            Obligation::Span(..) => !is_partial && !lacks_caller,
            _ => !is_explained,
        };
        findings.extend(open.iter().filter(is_vague).filter(is_needed).map(|open| self.explain(open)));
        if self.common.cluster_version < Version(12) {
            findings
                .iter_mut()
                .for_each(|Finding { gap, .. }| (gap.reason, gap.cause) = (gap.broad_reason(), gap.broad_cause()));
        }
        assert_eq!(findings.is_empty(), open.is_empty(), "reasons cannot change a verdict");
        findings
    }

    /// Whether a host that a crumb names has sent all that it has, and its last answer disowns the crumb. That is then
    /// forged, and only a further roll call is lacking to prove it.
    fn is_denied(&self, obligation: &Obligation) -> bool {
        let (Obligation::Caller(crumb) | Obligation::Named(crumb)) = *obligation else { return false };
        let stream = self.common.fleet.find(crumb.host).and_then(|index| self.collection.walk.get(index));
        let has_left = self.common.fleet.get(crumb.host).is_some_and(|host| host.departure.is_some());
        stream.is_none_or(|stream| (stream.generation != 0 || has_left) && !stream.owes())
            && !self.has_evicted(crumb.host)
            && self
                .roll
                .is_some_and(|roll| roll.asked_at() < self.collection.must_cover() && roll.disowns(crumb, self.since()))
            && self.owed().roll_call
    }

    fn explain(&self, obligation: &Obligation) -> Finding {
        let fired_at = self.collection.dates.fired_at;
        match *obligation {
            Obligation::Visit(visit) => {
                let mut found = self.short_visit(&visit);
                found.gap.parent_span = visit.begin.map_or(0, |begin| begin.parent_span);
                found
            }
            Obligation::Receiver { caller, ref sent, is_answered, is_ambiguous, replier } => {
                self.at_call(self.missing_receiver(caller, sent, is_answered, replier), sent, is_ambiguous)
            }
            Obligation::Caller(crumb) => self.missing_visit(crumb, "made a call, but has no record of it"),
            Obligation::Named(crumb) => self.named_host(crumb),
            Obligation::Unread(crumb) => self.unread(crumb),
            Obligation::Evicted(host) => {
                finding(Some(host), GapReason::Evicted, "evicted records of this request", LONG_AGO)
            }
            Obligation::Counts(host) => self.doubts().uncounted(host, "its SDK keeps no counts"),
            Obligation::NoMore(host, Doubt::NoCounts) => self.doubts().of(host, Doubt::NoCounts),
            Obligation::NoMore(host, cause) => self.doubted_host(host, cause),
            Obligation::NoMoreFromStockSdks => self.doubts().of_many_stock_sdks(),
            Obligation::FirstExport => doubt(None, Doubt::NoCounts, Text::const_new(Gap::FIRST_EXPORT), LONG_AGO),
            Obligation::NoMoreFromThePast => {
                let detail = "nothing shows when the request began, so any host may have lost an earlier part of it";
                doubt(None, Doubt::Evicted, detail, LONG_AGO)
            }
            Obligation::NoEarlierPool(ref hosts) => self.earlier_pools(hosts),
            Obligation::UnknownCaller(span) if self.is_only_marked(span) => {
                let detail = "a visit's caller seems to be inside the fleet, and no host that answered has it";
                let mut found = doubt(None, Doubt::NoCounts, detail, LONG_AGO);
                found.gap.parent_span = span;
                found
            }
            Obligation::UnknownCaller(_) => {
                let detail = "a visit's caller is inside the fleet, and no host that answered has it";
                finding(None, GapReason::Unanswered, detail, LONG_AGO)
            }
            Obligation::Entry => doubt(None, Doubt::NoCounts, "the request's entry was not found", LONG_AGO),
            Obligation::Span(span, host) => {
                let expiry = fired_at + Micros::from(self.common.settings.export_delay);
                let detail = format_compact!("span {span:016x} was not found, though it is the parent of one that was");
                let mut found = finding(host, GapReason::Unanswered, detail, expiry);
                found.gap.parent_span = span;
                found
            }
            Obligation::RollCall => self.later_records(),
        }
    }

    /// Whether only its ID's mark puts a missing span inside the fleet. One outside parent in 65,536 has that by chance.
    fn is_only_marked(&self, span: u64) -> bool {
        let has_trail = |visit: &Visit| visit.begin.is_some_and(|it| it.parent_span == span && it.call.is_some());
        is_marked(span)
            && !began_inside(self.collection.trace)
            && self.owed().unknown_callers == 1
            && !self.collection.evidence.facts.visits.iter().inspect(step).any(has_trail)
    }

    fn named_host(&self, crumb: Crumb) -> Finding {
        // A trigger names its own pool and, with no epoch, any earlier one. A loss in either explains both.
        let earlier = Crumb::new(crumb.host, Epoch::default());
        let explain = |crumb| self.missing_visit(crumb, "served this request, but has no record of it");
        match explain(crumb) {
            found if found.gap.broad_reason() == GapReason::Evicted && self.may_be_bystander(crumb.host) => {
                let detail = "fired a trigger, and has lost records that may have been of this trace";
                doubt(Some(crumb.host), Doubt::Evicted, detail, LONG_AGO)
            }
            found if found.gap.broad_reason() != GapReason::Running => found,
            _ if self.owed().named.contains(&earlier) => explain(earlier),
            found => found,
        }
    }

    fn doubted_host(&self, host: HostId, cause: Doubt) -> Finding {
        // The search counts it as unheard until its claim is settled, but it has answered.
        if cause == Doubt::Unreachable && self.has_claimed_what_it_evicted(host) {
            return Finding { is_cut_short: true, ..doubt(Some(host), Doubt::Evicted, LOST_RECORDS, LONG_AGO) };
        }
        let named = self.is_dialled_in_vain(host).then(|| self.dialled(host)).flatten();
        let mut found = named.unwrap_or_else(|| self.doubts().of(host, cause));
        if found.gap.cause.is_some_and(Doubt::is_loss) {
            found.gap.parent_span = self.uncounted_span_before_loss(host).unwrap_or(0);
        }
        found
    }

    /// A span of the host's that may have had others beside it before the host's loss. Nothing counts those, so the host is
    /// no bystander.
    fn uncounted_span_before_loss(&self, host: HostId) -> Option<u64> {
        let Collection { evidence, dates, .. } = self.collection;
        let marks = &evidence.facts.marks;
        let visit = VisitId { host, id: LOOSE_VISIT };
        let mark = marks.get(marks.partition_point(|mark| mark.visit < visit)).filter(|mark| mark.visit == visit)?;
        let began_at = evidence.stock_entry_at.map_or(LONG_AGO, |at| at.min(dates.born_at.instant()));
        self.answer(host).is_none_or(|answer| answer.loss(Since::at(began_at)).is_some()).then_some(mark.span)
    }

    fn earlier_pools(&self, hosts: &[HostId]) -> Finding {
        let fleet = &self.common.fleet;
        let mut names: Vec<&str> = hosts.iter().filter_map(|&id| Some(&*fleet.get(id)?.info.name)).collect();
        names.sort_unstable();
        let who = if names.len() > MOST_LISTED { "any other host".into() } else { names.join(", ") };
        let detail = "the request's first part may have been lost with a pool from before its host joined";
        doubt(None, Doubt::Crashed, format_compact!("{detail}: {who}"), LONG_AGO)
    }

    fn later_records(&self) -> Finding {
        let fleet = &self.common.fleet;
        let host = self.collection.dates.last_records.map(|(_, host)| fleet[host].id);
        let detail = "recorded more after the last roll call";
        let late = host.and_then(|id| self.back_too_late(id)).map(|found| Finding { expiry: LONG_AGO, ..found });
        late.unwrap_or(Finding { is_cut_short: true, ..finding(host, GapReason::Late, detail, LONG_AGO) })
    }

    fn unread(&self, claim: Crumb) -> Finding {
        if self.is_replaced(claim) {
            return finding(Some(claim.host), GapReason::Crashed, LOST_POOL, LONG_AGO);
        }
        if self.has_left_after_sending(claim.host) {
            let detail = Text::const_new("left the fleet after it had sent its part, and may have had more");
            return doubt(Some(claim.host), Doubt::Crashed, detail, LONG_AGO);
        }
        let lost = self.lost_with_pin(claim).or_else(|| self.out_of_reach(claim));
        lost.or_else(|| self.back_too_late(claim.host)).unwrap_or_else(|| {
            let detail = "recorded more as the trace was being sealed";
            Finding { is_cut_short: true, ..finding(Some(claim.host), GapReason::Late, detail, NEVER) }
        })
    }

    /// Puts the finding under its call, as a mere doubt if the receiver may be in the trace after all.
    fn at_call(&self, mut found: Finding, sent: &Sent, is_ambiguous: bool) -> Finding {
        if is_ambiguous && found.gap.reason == GapReason::Unanswered {
            let detail = "a span made several calls, and nothing shows which of them a visit with no trail received";
            found = doubt(None, Doubt::NoCounts, detail, found.expiry);
        }
        if sent.is_message && found.gap.reason == GapReason::Unanswered && self.has_dropped_links() {
            let detail = "a message may have gone to a batch whose SDK dropped the link to it";
            found = doubt(None, Doubt::NoCounts, detail, found.expiry);
        }
        found.gap.parent_span = sent.span;
        found
    }

    /// Whether only the host's trigger says that anything is missing, and it has lost nothing in the request's time or a stored
    /// revision found no part of it lacking. An application may fire for another host's request.
    fn may_be_bystander(&self, id: HostId) -> bool {
        let is_unrelated = |open: &Obligation| match open {
            Obligation::Named(crumb) => crumb.host == id,
            Obligation::Receiver { .. } | Obligation::UnknownCaller(_) | Obligation::Entry => false,
            other => other.named_host().is_none(),
        };
        let is_blamed = |gap: &Gap| gap.cause.is_none() && gap.host.as_deref().map(HostId::of) == Some(id);
        let has_said_no = self.collection.base.as_ref().is_some_and(|base| !base.gaps.iter().any(is_blamed));
        self.verdict.open.iter().all(is_unrelated)
            && self.collection.triggers.notes.iter().any(|note| HostId::of(&note.host) == id)
            && (has_said_no || self.loss(id, self.since(), None, "").is_none())
    }

    /// Whether any consumer has dropped links since the request began.
    fn has_dropped_links(&self) -> bool {
        let has_dropped =
            |(_, host): (_, &Host)| host.dropped_links_at >= Some(self.collection.dates.born_at.instant());
        *self.has_dropped_links.get_or_init(|| self.common.fleet.iter().any(has_dropped))
    }

    fn answer(&self, host: HostId) -> Option<&Answer> {
        self.roll?.answer(host)
    }

    fn doubts(&self) -> Doubts<'a> {
        let (stored, fired_at) = (self.collection.stored_gaps(), self.collection.dates.fired_at);
        Doubts { roll: self.roll, since: self.since(), stored, fired_at, common: self.common }
    }

    fn since(&self) -> Since {
        self.verdict.since.unwrap_or(Since::at(self.collection.dates.born_at.instant()))
    }

    fn has_claimed_what_it_evicted(&self, host: HostId) -> bool {
        let stream = self.common.fleet.find(host).and_then(|index| self.collection.walk.get(index));
        stream.is_some_and(|stream| stream.lead.may_forget() && stream.lead.unread().is_none())
            && self.answer(host).is_some()
    }

    fn has_evicted(&self, host: HostId) -> bool {
        let stream = self.common.fleet.find(host).and_then(|index| self.collection.walk.get(index));
        stream.is_some_and(|stream| stream.has_evicted || stream.lead.has_evicted())
            || self.verdict.search.as_ref().is_some_and(|search| search.evicting.binary_search(&host).is_ok())
    }

    /// The first two rows of the table.
    fn out_of_reach(&self, Crumb { host: id, epoch_tag }: Crumb) -> Option<Finding> {
        let crashed = |detail| Some(finding(Some(id), GapReason::Crashed, Text::const_new(detail), LONG_AGO));
        match self.common.fleet.get(id) {
            Some(host) if host.has_lost(epoch_tag) => crashed(LOST_POOL),
            Some(Host { departure: Some(departure), .. }) if departure.farewell.is_some() => {
                crashed("left the fleet, and took its part of this request with it")
            }
            _ => self.unreachable(id),
        }
    }

    fn unreachable(&self, id: HostId) -> Option<Finding> {
        let Common { fleet, now, .. } = self.common;
        let Some(index) = fleet.find(id).filter(|&index| fleet[index].departure.is_none()) else {
            return Some(finding(Some(id), GapReason::Unreachable, Gap::NO_ANSWER, LONG_AGO));
        };
        let host = &fleet[index];
        let is_away = host.link.is_none() || fleet.is_silent(host, *now);
        let owes = self.collection.walk.get(index).is_none_or(|stream| stream.generation == 0 || stream.owes());
        let has_answered = self.roll.map(|roll| !roll.awaits(id));
        let reason = if fleet.may_only_be_late(host, *now) { GapReason::Late } else { GapReason::Unreachable };
        let expiry = fleet.waits_for_visit_until(host, *now);
        (has_answered == Some(false) || (is_away && (owes || has_answered.is_none())))
            .then(|| finding(Some(id), reason, Gap::NO_ANSWER, expiry))
    }

    /// A host that has only just come back is short of time, and what it has yet to account for may have ended long ago.
    fn back_too_late(&self, id: HostId) -> Option<Finding> {
        let linked_at = self.common.fleet.get(id)?.link.as_ref()?.opened_at;
        (linked_at > (self.collection.dates.started_at + WALK_LIMIT).max(self.common.now - STALL))
            .then(|| finding(Some(id), GapReason::Late, Gap::NO_ANSWER, NEVER))
    }

    /// The third row. Records from a pool that is still there were not lost with an earlier one.
    fn loss(&self, id: HostId, since: Since, pool: Option<u32>, detail: &'static str) -> Option<Finding> {
        let loss = self.answer(id).and_then(|answer| {
            let in_live_pool = Answer { pool_lost_at: None, ..answer.clone() }.loss(since);
            // A pool that was lost before the oldest record is blamed only where nothing else explains the loss.
            match (pool == Some(answer.epoch_tag), answer.pool_lost_at < Some(self.collection.dates.born_at.instant()))
            {
                (true, _) => in_live_pool,
                (false, true) => in_live_pool.or(answer.loss(since)),
                (false, false) => answer.loss(since),
            }
        });
        match loss {
            _ if self.has_evicted(id) => {
                Some(finding(Some(id), GapReason::Evicted, "evicted records of this request", LONG_AGO))
            }
            Some(Doubt::Crashed) => {
                Some(finding(Some(id), GapReason::Crashed, "lost its pool during this request", LONG_AGO))
            }
            // It was out of the roster at the roll call, and has come back since.
            Some(Doubt::Unreachable) => Some(finding(Some(id), GapReason::Unreachable, Gap::NO_ANSWER, LONG_AGO)),
            Some(_) => {
                let how = if self.answer(id).is_some_and(|answer| has_dropped(answer, since)) {
                    "dropped"
                } else {
                    "evicted"
                };
                Some(finding(Some(id), GapReason::Evicted, format_compact!("{detail}; it has {how} records"), LONG_AGO))
            }
            None => None,
        }
    }

    /// For a part that nothing else explains the lack of, on a host whose first known pool is younger than the request.
    fn lost_before_joining(&self, id: HostId) -> Option<Finding> {
        // An exporter drops records while its host has no agent yet, so there they need not have reached a pool.
        self.answer(id).filter(|_| !self.has_exporter(id))?.first_pool_at?;
        self.verdict.search.as_ref()?.doubts.binary_search(&(id, Doubt::Crashed)).ok()?;
        Some(finding(Some(id), GapReason::Crashed, "joined with a new pool since, which lacks its part", LONG_AGO))
    }

    /// Whether the host may yet get records from an exporter.
    fn has_exporter(&self, id: HostId) -> bool {
        self.common.fleet.get(id).is_some_and(|host| host.info.uncounted)
    }

    fn short_visit(&self, visit: &Visit) -> Finding {
        let id = visit.id.host;
        if visit.has_crashed {
            return finding(Some(id), GapReason::Crashed, "its process died during the visit", LONG_AGO);
        }
        if visit.id.id == REFUSED_VISIT {
            return finding(Some(id), GapReason::Unrecorded, "its agent refused spans of this request", LONG_AGO);
        }
        // A missing beginning may be of any age, and may have gone into an earlier pool.
        let since =
            if visit.begin.is_some() { Since::at(self.collection.dates.born_at.instant()) } else { self.since() };
        let pool = visit.begin.filter(|_| !self.has_exporter(id)).map(|_| visit.epoch_tag);
        let found = self.out_of_reach(Crumb { host: id, epoch_tag: visit.epoch_tag });
        let found = found.or_else(|| self.loss(id, since, pool, "lacks a part of the visit"));
        let is_out_of_time = |host: &Host| self.common.now >= self.collection.must_cover() + host.export_delay();
        match (found, visit.end) {
            // The rest of the visit may still come.
            (Some(found), None) if found.gap.broad_reason() == GapReason::Evicted => {
                Finding { expiry: NEVER, running: Some(visit.id), ..found }
            }
            (Some(found), _) => found,
            (None, None) if self.may_have_ended_in_lost_pool(id) => {
                let detail = "lost its pool during the visit, and no end has come since";
                Finding { running: Some(visit.id), ..finding(Some(id), GapReason::Crashed, detail, NEVER) }
            }
            (None, None) => Finding {
                running: Some(visit.id),
                ..finding(Some(id), GapReason::Running, "the visit had not ended", NEVER)
            },
            (None, Some(_)) if self.is_settled(id) && self.common.fleet.get(id).is_some_and(is_out_of_time) => {
                if self.has_exporter(id) {
                    let detail =
                        "its process never sent some of the visit's records: it died, or its exporter dropped them";
                    return finding(Some(id), GapReason::Unanswered, detail, LONG_AGO);
                }
                // The host has told of no loss in the request's time, so a beginning that it lacks went into an earlier pool.
                let had_another = |answer: &Answer| {
                    let has_only_lost_pools =
                        answer.pool_lost_at.is_some() && answer.dropped_at.or(answer.forgot_at).is_none();
                    answer.first_pool_at >= Some(since.lost) || has_only_lost_pools
                };
                let has_evicted = |answer: &Answer| answer.dropped_at.or(answer.forgot_at).is_some();
                let answer = self.answer(id).filter(|_| visit.begin.is_none());
                let gone = "no longer has all of the visit's records";
                let (reason, detail) = match answer {
                    Some(answer) if had_another(answer) => (GapReason::Crashed, gone),
                    Some(answer) if has_evicted(answer) => (GapReason::Evicted, gone),
                    _ => (GapReason::Unrecorded, "its process counted records of the visit that it never wrote"),
                };
                self.lost_before_joining(id).unwrap_or_else(|| finding(Some(id), reason, detail, LONG_AGO))
            }
            (None, Some(_)) => finding(Some(id), GapReason::Late, "had yet to send some of the visit's records", NEVER),
        }
    }

    /// An older copy of a pool has visits open whose ends were in the lost part. Its agent waits a horizon for those.
    fn may_have_ended_in_lost_pool(&self, id: HostId) -> bool {
        let Common { fleet, now, .. } = self.common;
        let lost_at = self.answer(id).and_then(|answer| answer.pool_lost_at);
        fleet.find(id).zip(lost_at).is_some_and(|(index, lost_at)| {
            let began_at_ms = self.collection.walk.get(index).and_then(|stream| stream.began_at_ms);
            began_at_ms.is_some_and(|at_ms| Some(at_ms) <= fleet[index].copy_ends_at_ms)
                && *now - lost_at > fleet[index].horizon.unwrap_or(HORIZON) / 2
        })
    }

    /// A pool that has given up its pin and is losing records is not about to send the rest.
    fn lost_with_pin(&self, claim: Crumb) -> Option<Finding> {
        let index = self.common.fleet.find(claim.host)?;
        self.collection.walk.get(index).filter(|stream| stream.has_lost_pin)?;
        self.loss(claim.host, self.since(), Some(claim.epoch_tag), "had no room to keep this request")
    }

    /// A goodbye lists every trace that the host holds, whether or not it has sent all of it.
    fn has_left_after_sending(&self, id: HostId) -> bool {
        let (fleet, collection) = (&self.common.fleet, self.collection);
        let stream = fleet.find(id).and_then(|index| collection.walk.get(index));
        fleet.get(id).and_then(|host| host.departure.as_ref()).is_some_and(|departure| departure.farewell.is_some())
            && collection.evidence.facts.has_host(id)
            && stream.is_none_or(|stream| stream.left == 0)
    }

    /// Whether a pool that made a claim has given way to another. It may never have been in the roster.
    fn is_replaced(&self, claim: Crumb) -> bool {
        let is_other = |tag| tag != claim.epoch_tag;
        self.answer(claim.host).is_some_and(|answer| is_other(answer.epoch_tag))
            && self.common.fleet.get(claim.host).is_some_and(|host| is_other(host.info.epoch.tag()))
    }

    /// Whether the host has been heard, and has sent all that it holds, since the latest fact.
    fn is_settled(&self, id: HostId) -> bool {
        self.roll.is_some_and(|roll| roll.asked_at() >= self.collection.must_cover())
            && !self.owed().unread.contains(&id)
    }

    /// The visit that issued a crumb may be of any age, so where nothing else explains it any loss does.
    fn missing_visit(&self, crumb: Crumb, detail: &'static str) -> Finding {
        let (id, pool) = (crumb.host, Some(crumb.epoch_tag));
        let is_final = self.is_settled(id) && !self.has_exporter(id);
        let found = self.out_of_reach(crumb).or_else(|| self.loss(id, self.since(), pool, detail));
        found
            .or_else(|| self.loss(id, Since::at(LONG_AGO), pool, detail).filter(|_| is_final))
            .or_else(|| self.lost_before_joining(id).filter(|_| is_final))
            .or_else(|| self.back_too_late(id).filter(|_| self.owed().unread.contains(&id)))
            .unwrap_or_else(|| finding(Some(id), GapReason::Late, "had yet to send its visit", NEVER))
    }

    /// Whether a call to the host, which no reply says who took, was matched only by its parent span, to what may be a sibling's receiver.
    fn is_dialled_in_vain(&self, id: HostId) -> bool {
        let (facts, fleet) = (&self.collection.evidence.facts, &self.common.fleet);
        let find_hosts = || {
            let mut dialled = dialled_without_replier(facts, fleet).peekable();
            if dialled.peek().is_none() {
                return HashSet::default();
            }
            let visits = facts.visits.iter().inspect(step);
            // A visit whose trail names one call of its parent span received no other.
            let receipt = |visit: &Visit| {
                let Begin { parent_span, call, .. } = visit.begin?;
                Some((visit.id.host, parent_span, call.filter(|call| call.span == parent_span).map(|call| call.number)))
            };
            let mut received: HashSet<(HostId, u64, Option<u32>)> = visits.filter_map(receipt).collect();
            received.extend(facts.loose().inspect(step).map(|mark| (mark.visit.host, mark.parent_span, None)));
            let is_received = |&(host, span, number): &(HostId, u64, u32)| {
                received.contains(&(host, span, Some(number))) || received.contains(&(host, span, None))
            };
            dialled.filter(|call| !is_received(call)).map(|(host, ..)| host).collect()
        };
        self.dialled_in_vain.get_or_init(find_hosts).contains(&id)
    }

    /// A dialled host may never have had the call, so only a loss during the request is evidence against it.
    fn dialled(&self, id: HostId) -> Option<Finding> {
        let Collection { base, dates: Dates { born_at: Earliest(born_at), began_by: Latest(began_by), .. }, .. } =
            self.collection;
        let was_only_doubted =
            |gap: &Gap| gap.cause.is_some_and(Doubt::is_loss) && gap.host.as_deref().map(HostId::of) == Some(id);
        // An exported span puts the early bound of the request's start seconds too early, and a revision keeps no other.
        let is_dated_early = self.has_exporter(id) && self.collection.evidence.facts.loose().next().is_some();
        let since = Since::at(match base {
            None if is_dated_early && *began_by < NEVER => *began_by,
            Some(base) if is_dated_early && base.gaps.iter().any(was_only_doubted) => base.as_of,
            _ => *born_at,
        });
        self.unreachable(id).or_else(|| self.loss(id, since, None, "was dialled, and has no record of it"))
    }

    fn missing_receiver(&self, caller: HostId, sent: &Sent, is_answered: bool, replier: Option<Crumb>) -> Finding {
        let fleet = &self.common.fleet;
        let dialled = fleet.dialled_by(sent).map(|index| fleet[index].id);
        let named = match replier.filter(|crumb| fleet.find(crumb.host).is_some()) {
            Some(crumb) => {
                // A cache can replay a reply, so a host that has lost nothing and has no such visit never had the call.
                let found = self.missing_visit(crumb, "answered a call, but has no record of it");
                let is_denied = self.is_settled(crumb.host) && !self.has_exporter(crumb.host);
                match found.gap.broad_reason() {
                    // Without its beginning a visit matches no call, so it may be this one's receiver.
                    GapReason::Running if let Some(visit) = self.owed().headless.get(&crumb.host) => {
                        Some(self.short_visit(visit))
                    }
                    GapReason::Running if is_denied => None,
                    _ => Some(found),
                }
            }
            None => dialled.and_then(|id| self.dialled(id)),
        };
        named.unwrap_or_else(|| {
            let sort = if sent.is_message { "a message" } else { "a call" };
            let target = match sent.target.as_deref().map_or(("", ""), |to| (to.service.as_str(), to.dialled.as_str()))
            {
                ("", "") => Text::default(),
                (name, "") | ("", name) => format_compact!(" to {name}"),
                (service, dialled) => format_compact!(" to {service} at {dialled}"),
            };
            let caller = fleet.get(caller).map_or("a departed host", |host| &host.info.name);
            // A server that finds a trail from another trace replies with one that names no host.
            let hint = if is_answered && replier.is_none() { "; a hop may have moved it to another trace" } else { "" };
            let detail = format_compact!("{caller} sent {sort}{target}, and no host that answered has it{hint}");
            finding(dialled, GapReason::Unanswered, detail, if is_answered { LONG_AGO } else { NEVER })
        })
    }
}
