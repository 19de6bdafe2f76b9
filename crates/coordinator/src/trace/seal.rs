//! Turning a verdict into a revision.

use std::sync::Arc;

use backtrail_model::ruling::Filing;
use backtrail_model::{Basis, Class, Crumb, Doubt, Gap, GapReason, Headline, HostId, RefusalReason, Seal};
use backtrail_proof::{Lead, Obligation, Search, Since, Verdict};
use backtrail_wire::store::{MAX_REVISIONS, Prior, StoreRequest};
use foldhash::HashSet;

use super::collection::{Collection, Phase};
use super::reasons::Finding;
use super::rolls::Roll;
use super::skeleton::Head;
use super::timer::{Alarm, Timer};
use super::verdict::Judged;
use super::{Common, Effect, Next, Shared};
use crate::fleet::{Fleet, Footing, Host, Revisit};
use crate::routes::Sighting;
use crate::rulings::Concerned;
use crate::time::{DEADLINE, HORIZON, Instant, LONG_AGO, SILENCE, WATCH_EXTRA};

/// A reader who asks for a trace that only silent hosts can have is told this many of their names.
const MOST_AWAITED_NAMED: usize = 8;

/// Stored gaps are known by this text, so it must not change.
pub(super) const UNREAD_PROOF: &str = "the proof of an earlier revision was too large to keep, or in an older format";

/// What is left to do once the store has a revision.
#[derive(Clone, Debug)]
pub(crate) struct Sealed {
    pub class: Class,
    pub sent_at: Instant,
    /// It has the gap for a first export, and is to be judged again then.
    pub awaits_export_until: Option<Instant>,
    /// The trace is worth judging again when all the hosts of one of these lists are back.
    pub absent: Vec<Box<[HostId]>>,
    /// And when one of these pools, which have a visit that is still running, is lost.
    pub running: Vec<Crumb>,
}

/// Whether the gap can close with no new record.
pub(super) fn may_close(gap: &Gap) -> bool {
    gap.awaits_host() || gap.broad_reason() == GapReason::Running
}

/// Whether a verdict on the same spans is worth a revision: a gap that was open is settled, or a loss has come to light.
fn is_news(gaps: &[Gap], stored: &[Gap]) -> bool {
    let open = |gaps: &[Gap]| {
        let count = |reason| gaps.iter().filter(|gap| gap.broad_reason() == reason && may_close(gap)).count();
        [GapReason::Unreachable, GapReason::Running, GapReason::Unverified].map(count)
    };
    let is_new_loss = |gap: &Gap| {
        matches!(gap.broad_reason(), GapReason::Evicted | GapReason::Crashed)
            && !stored.iter().any(|old| (old.broad_reason(), &old.host) == (gap.broad_reason(), &gap.host))
    };
    let awaited: HashSet<_> = gaps.iter().filter(|gap| gap.awaits_host()).map(|gap| &gap.host).collect();
    // One host may be back just as another has fallen silent.
    let is_back = |old: &Gap| old.awaits_host() && old.host.is_some() && !awaited.contains(&old.host);
    (gaps.is_empty() && !stored.is_empty())
        || open(gaps) < open(stored)
        || gaps.iter().any(is_new_loss)
        || stored.iter().any(is_back)
        || (stored.iter().any(Gap::awaits_export) && !gaps.iter().any(Gap::awaits_export))
}

/// Whether a host is in doubt for lost records, a lost pool or its silence, and no stored gap says so. A silent host may
/// be the one whose loss has had the trace judged again, and only a stored gap has it asked about that when it is back.
fn has_new_doubt(gaps: &[Gap], stored: &[Gap]) -> bool {
    let loss = |gap: &Gap| {
        let cause = match gap.broad_reason() {
            GapReason::Evicted => Doubt::Evicted,
            GapReason::Crashed => Doubt::Crashed,
            GapReason::Unreachable => Doubt::Unreachable,
            _ if gap.cause == Some(Doubt::Joined) => Doubt::Crashed,
            _ => gap.broad_cause().filter(|&cause| cause != Doubt::NoCounts)?,
        };
        Some((gap.host.as_deref().map(HostId::of), cause))
    };
    let known: HashSet<_> = stored.iter().filter_map(loss).collect();
    gaps.iter().filter_map(loss).any(|loss| !known.contains(&loss))
}

/// The same for a lost pool or silence alone. After a watch every busy host has forgotten that time, which is no news.
fn has_new_fault(gaps: &[Gap], stored: &[Gap]) -> bool {
    let faults = gaps.iter().filter(|gap| gap.cause != Some(Doubt::Evicted));
    has_new_doubt(&Vec::from_iter(faults.cloned()), stored)
}

/// Whether a host has claimed records and is lost or silent before they were read, and no stored gap says so. Only a
/// revision keeps that claim.
fn has_new_unread(open: &[Obligation], gaps: &[Gap], stored: &[Gap]) -> bool {
    let unread = open.iter().filter(|it| matches!(it, Obligation::Unread(_))).filter_map(Obligation::named_host);
    let unread: HashSet<HostId> = unread.collect();
    let is_unread = |gap: &&Gap| gap.host.as_deref().is_some_and(|name| unread.contains(&HostId::of(name)));
    let of_unread = |gaps: &[Gap]| Vec::from_iter(gaps.iter().filter(is_unread).cloned());
    !unread.is_empty() && has_new_doubt(&of_unread(gaps), &of_unread(stored))
}

/// Whether a stored gap calls a host `running` that is out of the roster, and this verdict does not.
fn has_stopped_running(gaps: &[Gap], stored: &[Gap], fleet: &Fleet) -> bool {
    let is_gone = |name: &str| fleet.get(HostId::of(name)).is_none_or(|host| host.departure.is_some());
    let is_stale = |gap: &&Gap| gap.broad_reason() == GapReason::Running && gap.host.as_deref().is_some_and(is_gone);
    stored.iter().filter(is_stale).count() > gaps.iter().filter(is_stale).count()
}

pub(super) fn absent_hosts(findings: &[Finding]) -> Vec<Box<[HostId]>> {
    let silent = |reason| {
        let found = findings.iter().filter(|found| found.gap.broad_reason() == reason && may_close(&found.gap));
        let mut hosts: Vec<HostId> = found.filter_map(|found| found.host).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    };
    let (named, mut unnamed) = (silent(GapReason::Unreachable), silent(GapReason::Unverified));
    unnamed.retain(|host| named.binary_search(host).is_err());
    // A host whose records the deadline cut off may have nothing more to offer, so it cannot be left to ask for a revision.
    let cut_short = findings.iter().filter(|found| found.is_cut_short).filter_map(|found| found.host);
    let lists = named.into_iter().chain(cut_short).map(|host| Box::from([host])).chain([unnamed.into_boxed_slice()]);
    lists.filter(|hosts| !hosts.is_empty()).collect()
}

fn running_pools(findings: &[Finding], common: &Common) -> Vec<Crumb> {
    let running = findings.iter().filter(|found| found.gap.broad_reason() == GapReason::Running);
    let hosts = running.filter_map(|found| common.fleet.get(found.running?.host));
    let mut pools: Vec<Crumb> = hosts.map(|host| Crumb::new(host.id, host.info.epoch)).collect();
    pools.dedup();
    pools
}

impl Collection {
    pub(super) fn seal(&mut self, judged: Judged<'_>, shared: &mut Shared) -> Next {
        let findings = self.findings(&judged, shared.common());
        self.seal_verdict(judged.verdict, &findings, true, shared)
    }

    /// Nothing has changed since the stored revision, unless it is the triggers.
    pub(super) fn seal_triggers(&mut self, shared: &mut Shared) -> Next {
        let judged = self.examine(Roll::default(), shared);
        let findings = self.findings(&judged, shared.common());
        self.seal_verdict(judged.verdict, &findings, false, shared)
    }

    /// Only a verdict that `is_fresh` can change the stored gaps.
    fn seal_verdict(&mut self, verdict: Verdict, findings: &[Finding], is_fresh: bool, shared: &mut Shared) -> Next {
        let common = shared.common();
        if !self.evidence.facts.has_work() && self.base.is_none() {
            if let Some(next) = self.nothing_found(findings, shared) {
                return next;
            }
        } else if !self.spool.is_flushed() {
            return Next::Work(Alarm::NONE);
        }
        self.evidence.is_over_limit |= self.base.as_ref().is_some_and(|base| base.revision + 1 >= MAX_REVISIONS);
        let (gaps, mut sealed) = (self.gaps(findings, common), self.sealed(findings, common));
        if !is_fresh {
            (sealed.absent, sealed.awaits_export_until) = (Vec::new(), None);
        }
        let is_news = self.has_news() || (is_fresh && self.has_news_in(&verdict, &gaps, &common.fleet));
        if !is_news {
            // The stored gaps stay, though this verdict may have found a running host silent.
            let running = self.stored_gaps().iter().filter(|gap| gap.broad_reason() == GapReason::Running);
            let hosts = running.filter_map(|gap| common.fleet.get(HostId::of(gap.host.as_deref()?)));
            sealed.running.extend(hosts.filter(|it| it.departure.is_none()).map(|it| Crumb::new(it.id, it.info.epoch)));
            sealed.running.sort_unstable_by_key(|pool| pool.host);
            sealed.running.dedup();
        }
        // No end of a visit will bring these hosts back, so their own late offers must.
        let is_unfinished = |found: &&Finding| match is_news {
            true => found.gap.broad_reason() == GapReason::Running && found.running.is_none(),
            false => is_fresh && found.is_cut_short,
        };
        let unfinished = findings.iter().filter(is_unfinished).filter_map(|found| common.fleet.find(found.host?));
        let next = match is_news {
            true => self.seal_news(verdict, gaps, sealed, shared),
            false => self.seal_stored_verdict(verdict, sealed, shared),
        };
        unfinished.for_each(|host| self.walk.get_mut(host).into_iter().for_each(|stream| stream.taken = 0));
        next
    }

    /// Whether a verdict on the stored spans is worth a revision.
    fn has_news_in(&self, verdict: &Verdict, gaps: &[Gap], fleet: &Fleet) -> bool {
        let Some(base) = self.base.as_deref() else { return true };
        // A host tells of an eviction after storing only until its release, so that must be kept now.
        let evicting = |search: Option<&Search>| search.map_or(0, |search| search.evicting.len());
        is_news(gaps, &base.gaps)
            || has_stopped_running(gaps, &base.gaps, fleet)
            || has_new_unread(&verdict.open, gaps, &base.gaps)
            || (self.history.revisit == Some(Revisit::Search) && has_new_doubt(gaps, &base.gaps))
            || (self.history.is_sought_after_watch && has_new_fault(gaps, &base.gaps))
            || evicting(verdict.search.as_ref()) > evicting(base.search.as_ref())
    }

    fn seal_news(&mut self, verdict: Verdict, gaps: Vec<Gap>, sealed: Sealed, shared: &mut Shared) -> Next {
        let searched = verdict.search.as_ref().map(|search| (search.since, search.until));
        let is_watched = if searched.is_some() { self.rolls.is_watched } else { !self.is_only_judged_again() };
        // A revision states no watch but one that is kept, so it holds as of its base, whose watch goes on.
        let stored_as_of = self.base.as_ref().filter(|_| !is_watched).map(|base| base.as_of);
        let as_of = stored_as_of.unwrap_or_else(|| self.as_of(&verdict, shared.common()));
        let asked_in = self.rolls;
        if is_watched && searched.is_none() {
            self.rolls.enter(None, shared.common());
            shared.defer(Effect::Watch(self.trace, Concerned::by(self.evidence.facts.hosts())));
        }
        self.make_seal(verdict, gaps, as_of, shared);
        // The seal names a round that only watches it. If it loses its race, that round's answers must not count.
        self.rolls = asked_in;
        self.commit(sealed, searched, shared);
        Next::Work(Alarm::NONE)
    }

    /// Makes a revision with the stored gaps, if there are triggers to list.
    fn seal_stored_verdict(&mut self, verdict: Verdict, sealed: Sealed, shared: &mut Shared) -> Next {
        let base = self.base.as_deref().expect("a first revision is always news");
        if self.triggers.class <= base.class && !self.triggers.has_unstored() {
            self.walk.take_received();
            return Next::Unchanged(sealed);
        }
        let mut gaps = base.gaps.clone();
        if !gaps.iter().any(|gap| gap.detail == UNREAD_PROOF) {
            gaps.extend(self.limits_reached().filter(|gap| gap.detail == UNREAD_PROOF));
        }
        self.make_seal(Verdict { search: base.search.clone(), ..verdict }, gaps, base.as_of, shared);
        self.commit(sealed, None, shared);
        Next::Work(Alarm::NONE)
    }

    pub(super) fn gaps(&self, findings: &[Finding], common: &Common) -> Vec<Gap> {
        let mut gaps = super::listing::gaps(findings, self.stored_gaps(), &common.fleet);
        self.keep_unread_gaps(&mut gaps);
        gaps.extend(self.limits_reached());
        gaps
    }

    pub(super) fn sealed(&self, findings: &[Finding], common: &Common) -> Sealed {
        let awaits_export = findings.iter().any(|found| found.gap.awaits_export());
        Sealed {
            class: self.triggers.class,
            sent_at: common.now,
            awaits_export_until: awaits_export.then(|| self.export_revisit_at(common)),
            absent: absent_hosts(findings),
            running: running_pools(findings, common),
        }
    }

    /// A closing round renews no watch, so a revision holds as of the round that named its trace. With no roll call at
    /// all, it speaks only of what was pulled.
    pub(super) fn as_of(&self, verdict: &Verdict, common: &Common) -> Instant {
        let searched_until = verdict.search.as_ref().map(|search| search.until).filter(|&until| until > LONG_AGO);
        let named = searched_until.and_then(|until| self.rolls.named_before(until, common));
        let searched_at = named.map(|round| round.asked_at).or(searched_until);
        searched_at.map_or(common.now, |at| at.min(self.hurried_as_of(common).unwrap_or(at)))
    }

    /// A first revision that has no time left to wait for a sync holds as of the last one, if that is recent.
    fn hurried_as_of(&self, Common { fleet, now, .. }: &Common) -> Option<Instant> {
        let is_due = self.phase.last_call().is_some() && *now >= self.dates.fired_at + DEADLINE - SILENCE / 2;
        fleet.currency.synced_since(*now - SILENCE).filter(|_| is_due && self.base.is_none())
    }

    /// Sends the seal that has been made to the store. One with a new verdict is given how far its search reached.
    pub(super) fn commit(&mut self, mut sealed: Sealed, searched: Option<(Since, Instant)>, shared: &mut Shared) {
        let mut seal = self.spool.lent_to.take().expect("the seal has been made");
        let cohort = searched.and_then(|searched| self.file(searched, &seal, &mut sealed, shared));
        if let Some((_, until)) = searched.filter(|&(_, until)| until > self.stored_search_ends()) {
            let footing = self.rolls.footing(until, shared.common());
            let as_of = footing.as_of.min(self.hurried_as_of(shared.common()).unwrap_or(footing.as_of));
            shared.await_confirmation(self.attempt.ticket, Footing { as_of, ..footing });
        }
        Arc::make_mut(&mut seal).filing = Filing { cohort, heeded: self.base.as_ref().map_or(0, |base| base.heeded) };
        self.history.written_as.get_or_insert(self.triggers.rank());
        self.walk.take_received();
        self.phase = Phase::Committing(Sealed { sent_at: shared.now, ..sealed });
        self.spool.lent_to = Some(Arc::clone(&seal));
        shared.output.to_store.push(StoreRequest::Seal(seal));
    }

    /// A trace with no spans is stored only to name a host that is known to have had some.
    fn nothing_found(&mut self, findings: &[Finding], shared: &mut Shared) -> Option<Next> {
        if self.history.read_at.is_none_or(|read_at| shared.now - read_at > SILENCE) {
            self.read_store(shared);
            return Some(Next::Work(Alarm::NONE));
        }
        if findings.iter().any(|found| found.gap.reason != GapReason::Unverified) {
            return None;
        }
        // A silent host may have it all, so the trigger stays pending for as long as that host would keep it.
        let silent =
            findings.iter().filter(|found| may_close(&found.gap)).filter_map(|found| shared.fleet.get(found.host?));
        let may_have_it = silent.clone().any(Host::may_return);
        let may_return = silent.filter(|host| host.departure.is_none() && shared.now < self.dates.fired_at + HORIZON);
        self.awaited_hosts = may_return.map(|host| host.info.name.clone()).take(MOST_AWAITED_NAMED).collect();
        // Another coordinator may hold the only copy of what a host has lost with its pool, and be about to store it.
        let has_lost_pool =
            findings.iter().any(|found| matches!(found.gap.cause, Some(Doubt::Crashed | Doubt::Joined)));
        let may_be_held = has_lost_pool && shared.now < self.dates.fired_at + DEADLINE;
        Some(match self.awaited_hosts.is_empty() && !may_be_held {
            true if may_have_it => Next::Refuse(RefusalReason::Unreachable),
            true => Next::Refuse(RefusalReason::NotFound),
            false => Next::Wait(Timer::Poll.at(shared.now + SILENCE)),
        })
    }

    fn limits_reached(&self) -> impl Iterator<Item = Gap> + use<> {
        let gap =
            |reason, cause, detail: &str| Gap { host: None, reason, cause, detail: detail.into(), parent_span: 0 };
        let over = "the trace has reached its limit of size or of revisions, and nothing more is collected";
        let lacks_facts = self.base.as_ref().is_some_and(|base| base.lacks_facts);
        let over = self.evidence.is_over_limit.then(|| gap(GapReason::Evicted, None, over));
        over.into_iter().chain(lacks_facts.then(|| gap(GapReason::Unverified, Some(Doubt::Evicted), UNREAD_PROOF)))
    }

    /// Without an earlier revision's proof, nothing can show that one of its gaps has closed.
    fn keep_unread_gaps(&self, gaps: &mut Vec<Gap>) {
        let Some(base) = self.base.as_deref().filter(|base| base.lacks_facts) else { return };
        let fresh: HashSet<_> = gaps.iter().map(|gap| (gap.broad_reason(), gap.host.clone())).collect();
        let is_kept =
            |old: &&Gap| old.detail != UNREAD_PROOF && !fresh.contains(&(old.broad_reason(), old.host.clone()));
        gaps.extend(base.gaps.iter().filter(is_kept).cloned());
    }

    /// The digest of an unreadable proof is lost with it, so the stored headline stands for those spans.
    fn with_unread_spans(&self, fresh: Headline) -> Headline {
        let Some(base) = self.base.as_deref().filter(|base| base.lacks_facts && base.headline.spans > 0) else {
            return fresh;
        };
        let stored = base.headline.clone();
        if !self.evidence.facts.has_work() {
            return stored;
        }
        let Some(later_by_ns @ 1..) = fresh.start_unix_ns.checked_sub(stored.start_unix_ns) else { return fresh };
        Headline { duration_ns: stored.duration_ns.max(later_by_ns.saturating_add(fresh.duration_ns)), ..stored }
    }

    /// Makes the seal, and lends it the spans. Returns the length of its skeleton's head.
    pub(super) fn make_seal(&mut self, verdict: Verdict, gaps: Vec<Gap>, as_of: Instant, shared: &mut Shared) -> usize {
        let (common, now) = (shared.common(), shared.now);
        let base = self.base.as_ref().map_or(0, |base| base.revision);
        let watches = self.walk.iter().filter_map(|stream| common.fleet[stream.host].horizon);
        let watch = watches.chain(self.rolls.last_round(common).map(|round| round.watch)).fold(HORIZON, Ord::min);
        // Each passage between clocks errs early, which must not take a revision back before its base.
        let as_of_unix_us =
            common.store_clock.remote_us(as_of, now).max(self.base.as_ref().map_or(0, |base| base.as_of_unix_us));
        let ((digest, stored), spans) = (self.evidence.digest.merged_and_stored(), self.spool.lend(shared));
        let sighting = Sighting {
            facts: &self.evidence.facts,
            digest,
            spans: Some(&spans).filter(|_| self.spool.chunks == 0),
            open: &verdict.open,
            gaps: &gaps,
            export_delay: common.settings.export_delay.into(),
            earlier: self.base.as_ref().map(|base| &base.headline.open_calls),
            lacks_facts: self.base.as_ref().is_some_and(|base| base.lacks_facts),
        };
        let open_calls = common.routes.open_calls(&sighting, &common.fleet, now);
        let clocks = super::clocks::measure(&digest.hosts(), self.dates.born_at.instant(), as_of_unix_us, common, now);
        let headline = digest.finish(&gaps, &self.triggers.notes, &clocks);
        let blames_callee =
            headline.cause.as_ref().is_some_and(|it| it.basis == Basis::Missing || digest.is_callee(&it.site));
        self.triggers.note_failure_if(|| digest.has_failed_entry());
        let facts = &self.evidence.facts;
        if self.base.as_ref().is_some_and(|base| {
            facts.loose().next().is_some() && facts.spans() + base.unread_spans == base.headline.spans
        }) {
            self.triggers.date_replays();
        }
        let head = Head {
            first: self.triggers.first.expect("hosts are asked only once the trace is known to be flagged"),
            bytes: self.bytes(),
            is_closed: self.evidence.is_over_limit,
            sealer: self.attempt.sealer,
            sealed_at: now,
            sealed_unix_ms: common.store_clock.remote_us(now, now) / 1000,
            as_of,
            as_of_unix_us,
            born_at: self.dates.born_at.instant(),
            changed_at: self.dates.changed_at,
            leads: self.open_leads(&verdict.open),
            search: verdict.search,
            digest: stored.0,
            links: self.triggers.links.iter().copied().collect(),
            pieces: stored.1,
        };
        let (skeleton, head_len) =
            head.encode(common.cluster_version, &self.evidence.facts.above(Prior::parent(base + 1)));
        let seal = Arc::new(Seal {
            trace: self.trace,
            attempt: self.attempt,
            base,
            class: self.triggers.class,
            is_correction: base > 0 && self.spool.total == 0 && super::correction::is_worse(&gaps, self.stored_gaps()),
            chunks: self.spool.chunks,
            spans,
            headline: Headline { open_calls, ..self.complete_headline(headline, blames_callee, common) },
            gaps,
            triggers: self.triggers.notes.clone(),
            trigger_count: self.triggers.count_after(base, self.evidence.is_over_limit),
            stored_by: self.triggers.stored_by(),
            as_of_unix_us,
            watched_until_unix_us: as_of_unix_us + (watch + WATCH_EXTRA).0 as u64,
            round: self.rolls.named,
            filing: Filing::default(),
            skeleton,
        });
        self.spool.lent_to = Some(seal);
        head_len
    }

    /// Adds what a digest does not know: the counts, a missing callee's name, and what the stored revision had found.
    fn complete_headline(&self, mut headline: Headline, blames_callee: bool, common: &Common) -> Headline {
        // The host's clock may have been set right since.
        if let Some(base) = self.base.as_ref().filter(|base| base.headline.start_unix_ns == headline.start_unix_ns) {
            headline.clock_ahead_ns = base.headline.clock_ahead_ns;
        }
        if let Some(cause) = headline.cause.as_mut().filter(|_| blames_callee) {
            let earlier = self.base.as_ref().and_then(|base| base.headline.cause.as_ref());
            let earlier = earlier.filter(|it| it.basis == cause.basis).map(|it| &it.site);
            common.fleet.name_callee(&mut cause.site, earlier);
        }
        let mut counts = (self.evidence.facts.spans(), self.evidence.facts.serving_hosts() as u32);
        if let Some(base) = &self.base {
            counts = ((counts.0 + base.unread_spans).max(base.headline.spans), counts.1.max(base.headline.hosts));
        }
        Headline { spans: counts.0, hosts: counts.1, ..self.with_unread_spans(headline) }
    }

    fn open_leads(&self, open: &[Obligation]) -> Vec<Lead> {
        let mut named: Vec<HostId> = open.iter().filter_map(Obligation::named_host).collect();
        named.sort_unstable();
        let strays = self.base.iter().flat_map(|base| base.stray_leads.iter().copied());
        let leads = self.walk.iter().map(|stream| stream.lead).chain(strays);
        leads.filter(|lead| named.binary_search(&lead.host()).is_ok()).collect()
    }
}
