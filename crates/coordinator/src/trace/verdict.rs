//! Putting a collection's evidence to [`backtrail_proof`].

use backtrail_model::trail::began_inside;
use backtrail_model::{Doubt, Gap, GapReason, HostId, Text};
use backtrail_proof::{Case, RollCall, Sent, Since, Verdict};

use super::collection::Collection;
use super::dates::Dates;
use super::reasons::{Finding, Reasons};
use super::rolls::Roll;
use super::{Common, Shared};
use crate::fleet::Host;
use crate::time::{DELIVERY, Earliest, HORIZON, Instant, LONG_AGO, Latest, NEVER};

/// A verdict, and what it rests on.
pub(super) struct Judged<'a> {
    pub verdict: Verdict,
    pub roll: Roll<'a>,
    /// When the wait for a first export ends, if the revision has one.
    pub wait_ends: Option<Instant>,
}

impl Collection {
    /// Tidies the facts, and notes each reason to judge a stored trace again though it has no new record.
    pub(super) fn take_stock(&mut self, common: &Common) {
        assert!(self.history.read_at.is_some() || !self.history.is_known_stored, "a stored trace has been read");
        // What a host has evicted as stored is lost if the store has lost that revision.
        let knows_stored_hosts = self.base.as_ref().is_none_or(|base| !base.lacks_facts);
        let may_lack_a_revision = self.base.as_ref().is_some_and(|base| base.may_have_lost_next);
        for stream in self.walk.iter_mut() {
            if !std::mem::take(&mut stream.has_evicted_as_stored) {
                continue;
            }
            // A seal that followed a lost revision, and did not hear the host, has this gap.
            let is_unheard = |gap: &Gap| {
                gap.broad_reason() == GapReason::Unreachable
                    && gap.host.as_deref().map(HostId::of) == Some(stream.lead.host())
            };
            let was_unheard = self.base.iter().flat_map(|base| &base.gaps).any(is_unheard);
            let is_lost = if stream.is_stored { may_lack_a_revision || was_unheard } else { knows_stored_hosts };
            if is_lost {
                stream.note_eviction();
                self.history.is_recheck = true;
            }
        }
        if !self.history.is_sought_after_watch && (may_lack_a_revision || self.is_flagged_after_watch(common)) {
            (self.history.is_sought_after_watch, self.history.is_recheck) = (true, true);
            if self.dates.search_until == LONG_AGO {
                self.dates.search_until = common.now;
            }
        }
        self.weigh();
    }

    /// Whether a new trigger has come when hosts may have stopped reporting the stored trace's late work.
    fn is_flagged_after_watch(&self, Common { fleet, now, .. }: &Common) -> bool {
        let Some(base) = self.base.as_ref().filter(|_| self.triggers.has_unstored()) else { return false };
        let age = *now - base.as_of;
        age > HORIZON || (age > DELIVERY && fleet.iter().any(|(_, host)| host.horizon.is_some_and(|it| age > it)))
    }

    pub(super) fn weigh(&mut self) {
        self.read_pieces();
        let Self { evidence, dates, walk, .. } = self;
        evidence.facts.tidy();
        let weight = evidence.facts.weight() + u64::from(evidence.has_uncounted_spans);
        if weight > std::mem::replace(&mut evidence.weight, weight) {
            dates.changed_at = dates.changed_at.max(dates.last_records.map_or(LONG_AGO, |(at, _)| at.instant()));
        }
        dates.changed_at = dates.changed_at.max(dates.search_until);
        // Reading the store excuses an eviction on a host whose piece is stored, but not one of these.
        for &index in &evidence.lost_late_work {
            walk.get_mut(index).into_iter().for_each(|stream| stream.lead.evict());
        }
    }

    /// Judges the trace, and gives up its wait for a first export if there is no room for that.
    pub(super) fn examine<'a>(&mut self, roll: Roll<'a>, shared: &mut Shared) -> Judged<'a> {
        let common = shared.common();
        shared.stats.verdicts += 1;
        if self.evidence.stock_entry_at.is_none() && self.evidence.facts.has_stock_entry() {
            // A seal is smaller with the digest's pieces unmerged.
            let (mut digest, born_at) = (self.evidence.digest.clone(), self.dates.born_at.instant());
            self.evidence.stock_entry_at = super::clocks::earliest_start(digest.merged(), born_at, common);
        }
        let verdict = self.judge(roll.tally, common);
        let mut wait_ends = self.export_wait_ends(common).filter(|_| self.may_lack_an_export(&verdict));
        if wait_ends > Some(common.now)
            && roll.tally.is_some()
            && let Some(reason) = self.lack_of_room(shared)
        {
            self.skip_export_wait(reason, shared);
            wait_ends = None;
        }
        Judged { verdict, roll, wait_ends }
    }

    pub(super) fn findings(&self, judged: &Judged<'_>, common: &Common) -> Vec<Finding> {
        Reasons::new(self, &judged.verdict, judged.roll.tally, common).findings()
    }

    pub(super) fn judge(&self, roll: Option<&RollCall>, common: &Common) -> Verdict {
        let born_at = self.dates.born_at.instant();
        let case = Case {
            facts: &self.evidence.facts,
            changed_at: self.must_cover(),
            born_at: self.evidence.stock_entry_at.map_or(born_at, |at| at.min(born_at)),
            is_stock_entry_dated: self.evidence.stock_entry_at.is_some(),
            began_by: self.began_by(common),
            newcomers_since: (born_at - HORIZON).max(common.fleet.founded_by),
            // A hop outside the fleet may hide a caller inside it, so losses from a while before the request count too. A busy
            // host forgets all the time, so for that the margin is the least history in which a trace can be delivered.
            before_birth: Since { lost: born_at - HORIZON, forgot: born_at - DELIVERY },
            began_inside: began_inside(self.trace),
            earlier: self.base.as_ref().and_then(|base| base.search.as_ref()),
            roll,
            named: roll.and_then(|roll| self.rolls.named_tally(roll, common)),
            all_calls_direct: common.settings.all_calls_direct && !self.may_have_lost_late_work(common),
            is_off_route: &|host, calls| is_off_route(host, calls, common),
        };
        let strays = self.base.iter().flat_map(|base| &base.stray_leads);
        let mut verdict = case.judge(self.walk.iter().map(|stream| &stream.lead).chain(strays));
        if let Some(search) = verdict.search.as_ref().filter(|_| self.may_lack_an_export(&verdict)) {
            verdict.open.extend(self.first_export_owed(search.until, common));
        }
        verdict
    }

    /// When the request is known to have begun by.
    fn began_by(&self, Common { fleet, store_clock, now, .. }: &Common) -> Instant {
        let Dates { fired_at, born_at: Earliest(born_at), began_by: Latest(began_by), .. } = self.dates;
        // An export puts the early bound of the request's start far too early, but a revision keeps no other.
        let is_born_at_close = self.evidence.facts.loose().next().is_none();
        match &self.base {
            // What a host has evicted may be older than every piece that gave a date.
            None if self.walk.iter().any(|stream| stream.has_evicted) => began_by.min(born_at.max(fleet.founded_by)),
            None if began_by < NEVER || !is_born_at_close => began_by.min(fired_at.max(fleet.founded_by)),
            None => born_at,
            // A stored date gets earlier each time that it is moved to another coordinator's clock. That must not put the
            // request before the fleet's first hosts.
            Some(base) => {
                let as_of = base.as_of.max(store_clock.latest(base.as_of_unix_us / 1000, *now).instant());
                began_by.min(born_at.max(fleet.founded_by.min(as_of)))
            }
        }
    }

    /// Whether one of a stored trace's own hosts may have lost late work. Closed calls say nothing of that work, or of
    /// the hosts that it called.
    fn may_have_lost_late_work(&self, Common { settings, fleet, now, .. }: &Common) -> bool {
        let Some(base) = self.base.as_deref() else { return false };
        let has_lost_since =
            |time| base.hosts.iter().any(|&id| fleet.get(id).is_some_and(|host| host.lost_at(*now) >= Some(time)));
        let tells_of_loss = |gap: &Gap| {
            (gap.broad_reason() == GapReason::Evicted || gap.cause.is_some_and(Doubt::is_loss))
                && gap.host.as_deref().is_none_or(|name| base.has_host(HostId::of(name)))
        };
        // While a long request runs, its busy host is in doubt merely for having forgotten that time.
        let has_told = base.revision > 1
            && base.gaps.iter().any(tells_of_loss)
            && (base.are_visits_whole() || has_lost_since(self.dates.born_at.instant()));
        let fingerprint = settings.cluster_key.fingerprint(self.trace);
        let has_left_with_it =
            |&id| fleet.get(id).and_then(Host::careless_goodbye).is_some_and(|it| it.lists(fingerprint));
        has_told
            || base.may_have_lost_next
            || base.hosts.iter().any(has_left_with_it)
            || !self.evidence.lost_late_work.is_empty()
            || has_lost_since(base.as_of)
    }
}

/// Whether the declared routes keep all these calls from the stock SDKs of the host.
fn is_off_route(id: HostId, calls: &[&Sent], Common { settings, fleet, .. }: &Common) -> bool {
    let services = fleet.get(id).map_or(&[][..], Host::all_stock_services);
    let is_avoided = |service: &Text| {
        let is_meant = |name: &Text| name == service || fleet.services.named(name) == Some(service);
        let mut routes = settings.routes.iter().filter(|route| is_meant(&route.service)).peekable();
        routes.peek().is_some() && !routes.any(|route| calls.iter().any(|call| route.may_carry(call)))
    };
    !services.is_empty() && services.iter().all(is_avoided)
}
