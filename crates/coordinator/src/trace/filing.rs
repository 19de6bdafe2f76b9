//! How a seal lets [rulings](crate::rulings) reach it, and how the next one takes them in.

use backtrail_model::ruling::{Change, Cohort, HostSum};
use backtrail_model::{Doubt, Gap, GapReason, HostId, Seal, TraceId};
use backtrail_proof::{MOST_LISTED, Search, Since};

use super::collection::Collection;
use super::rolls::Rolls;
use super::seal::Sealed;
use super::{Common, Effect, Shared};
use crate::fleet::Round;
use crate::ids::HostIndex;
use crate::rulings::{Member, Silent};
use crate::time::{DELIVERY, Instant, LONG_AGO};

/// Gives a stored search the changes that rulings have made since.
pub(super) fn heed(search: &mut Search, ruled: &[Change]) {
    for change in ruled {
        match change {
            Change::Lift(host) => search.doubts.retain(|&doubt| doubt != (*host, Doubt::Unreachable)),
            Change::Add { .. } | Change::Doubt { .. } => search.doubts.extend(change.added()),
        }
    }
    search.doubts.sort_unstable();
    search.doubts.dedup();
}

/// What filing needs to know of a trace.
pub(super) struct Filer<'a> {
    pub trace: TraceId,
    pub rolls: Rolls,
    /// Its stored revision needed no roll call.
    pub was_closed: bool,
    pub is_revisit: bool,
    /// Whether a host is in its walk or its facts.
    pub has_host: &'a dyn Fn(HostId, HostIndex) -> bool,
}

impl Collection {
    /// See [`Filer::file`].
    pub(super) fn file(
        &self,
        searched: (Since, Instant),
        seal: &Seal,
        sealed: &mut Sealed,
        shared: &mut Shared,
    ) -> Option<Cohort> {
        let filer = Filer {
            trace: self.trace,
            rolls: self.rolls,
            was_closed: self.base.as_ref().is_some_and(|base| base.search.is_none()),
            is_revisit: self.history.revisit.is_some(),
            has_host: &|id, index| self.walk.get(index).is_some() || self.evidence.facts.has_host(id),
        };
        filer.file(searched, seal, sealed, shared)
    }
}

impl Filer<'_> {
    /// Files a seal that begins a watch under the round that ended its search. A loss after that round concerns it,
    /// though a later round may be under way. Its silent hosts are left to rulings where that is sound.
    pub(super) fn file(
        &self,
        (since, until): (Since, Instant),
        seal: &Seal,
        sealed: &mut Sealed,
        shared: &mut Shared,
    ) -> Option<Cohort> {
        let (common, gaps) = (shared.common(), &seal.gaps[..]);
        let ends_search = |number: &u64| common.rounds.get(*number).is_some_and(|round| round.asked_at == until);
        let unsearched = self.rolls.last.filter(|_| until <= LONG_AGO);
        let batch = [self.rolls.last, self.rolls.before].into_iter().flatten().find(ends_search).or(unsearched)?;
        // Where calls are declared direct, a partial trace may yet be closed, and a closed one may have to be searched for.
        let may_close = gaps.iter().any(|gap| gap.reason != GapReason::Unverified);
        if common.settings.all_calls_direct && if self.rolls.is_watched { may_close } else { self.was_closed } {
            shared.defer(Effect::Unfiled(batch, self.trace));
            return None;
        }
        // A seal that begins no watch is reached through the one that began its trace's.
        if !self.rolls.is_watched {
            return None;
        }
        // A host's return can clear the trace, and only a seal changes a class.
        let may_be_cleared = seal.triggers.iter().any(|trigger| !trigger.cause.silent_host.is_empty());
        let Some((hosts, asked)) = self.liftable(batch, since, gaps, common).filter(|_| !may_be_cleared) else {
            return Some(Cohort { batch, silent: HostSum::default(), lacks_nothing_else: gaps.is_empty() });
        };
        sealed.absent.retain(|absent| *absent != hosts);
        shared.defer(Effect::Silent(Silent { batch, hosts, member: Member { trace: self.trace, since, asked } }));
        Some(Cohort::of(batch, gaps))
    }

    /// The seal's silent hosts, if a "no" from each would end its gap and change no other. With them comes [`Member::asked`].
    fn liftable(&self, batch: u64, since: Since, gaps: &[Gap], common: &Common) -> Option<(Box<[HostId]>, u64)> {
        let mut hosts: Box<[HostId]> = gaps.iter().filter_map(Gap::silent_bystander).collect();
        // The tally of so young a round is kept until this seal has been noted, and so is every answer to it.
        let is_kept = |round: &&Round| round.may_be_sealed_on(common.now) && common.now - round.asked_at <= DELIVERY;
        let round = common.rounds.get(batch).filter(is_kept);
        let tally = round.filter(|_| (1..=MOST_LISTED).contains(&hosts.len()))?.tally.as_deref()?;
        let is_independent = |gap: &Gap| match gap.cause {
            Some(Doubt::NoCounts) => common.settings.routes.is_empty(),
            _ => gap.reason == GapReason::Unverified && gap.host.is_some(),
        };
        // A round that did not watch the trace does not say which trace a hit is for.
        let is_watched = !self.is_revisit || self.rolls.last == Some(batch);
        if since.lost <= LONG_AGO || !is_watched || !gaps.iter().all(is_independent) {
            return None;
        }
        hosts.sort_unstable();
        let named = self.rolls.named_tally(tally, common);
        let mut asked = 0;
        for (place, &id) in hosts.iter().enumerate() {
            let index = common.fleet.find(id).filter(|_| tally.awaits(id))?;
            if (self.has_host)(id, index) {
                // A host alerts only for what follows its answer to the round that named the trace. An earlier piece may
                // come after the seal, unless that answer has come already.
                named?.answer(id)?;
                asked |= 1 << place;
            }
        }
        Some((hosts, asked))
    }
}
