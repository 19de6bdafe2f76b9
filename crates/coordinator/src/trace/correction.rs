//! Corrections: revisions that only add a host's gap, which even a full store takes.
//!
//! When the store refuses late work, the collection drops those records and stores their hosts' claims instead. The hosts keep
//! their pins and offer again. Only the same pool's piece ends a claim, so the gap stays if that pool is lost first.

use backtrail_model::{Gap, HostId, RefusalReason, Text};
use backtrail_proof::{FRESH, Verdict};

use super::collection::{Collection, Evidence};
use super::rolls::{Roll, Rolls};
use super::spool::Spool;
use super::timer::Alarm;
use super::walk::Stream;
use super::{Next, Shared};

const NO_ROOM: &str = "has recorded more, for which the store had no room";

/// Whether some host has a gap, and had none before or only a doubt.
pub(super) fn is_worse(gaps: &[Gap], stored: &[Gap]) -> bool {
    let is_known =
        |gap: &Gap| stored.iter().any(|old| old.host == gap.host && (old.cause.is_none() || gap.cause.is_some()));
    !gaps.iter().all(is_known)
}

/// A host that is asked again sends its stored records too, so its claim shows nothing new until they have been read.
fn may_only_repeat(stream: &Stream, dropped_hosts: &[HostId]) -> bool {
    stream.is_stored && dropped_hosts.binary_search(&stream.lead.host()).is_err()
}

fn is_blamed(stream: &Stream, gaps: &[Gap]) -> bool {
    gaps.iter().any(|gap| gap.cause.is_none() && gap.host.as_deref().map(HostId::of) == Some(stream.lead.host()))
}

impl Collection {
    /// Begins a correction after the store has refused spans. Returns false if the stored revision needs none.
    pub(crate) fn correct(&mut self, shared: &mut Shared) -> bool {
        let Some(base) = self.base.as_deref().filter(|_| !self.history.lacks_room) else { return false };
        let (fleet, Evidence { facts, .. }) = (&shared.common().fleet, &self.evidence);
        let dropped_hosts = facts.hosts_with_news();
        for stream in self.walk.iter_mut().filter(|stream| dropped_hosts.binary_search(&stream.lead.host()).is_ok()) {
            let host = &fleet[stream.host];
            let visits = &facts.visits[facts.visits.partition_point(|visit| visit.id.host < host.id)..];
            let sent = visits.iter().take_while(|it| it.id.host == host.id).find(|it| it.layer == FRESH);
            stream.lead.claim(sent.map_or(host.info.epoch.tag(), |visit| visit.epoch_tag));
        }
        let needs_gap = |stream: &Stream| {
            let has_more = stream.lead.unread().is_some() && !may_only_repeat(stream, &dropped_hosts);
            (has_more || stream.lead.has_evicted()) && !is_blamed(stream, &base.gaps)
        };
        if !self.walk.iter().any(needs_gap) {
            return false;
        }
        for index in Vec::from_iter(self.walk.iter().filter(|it| it.generation != 0).map(|it| it.host)) {
            self.lose_pin(index);
        }
        self.spool.close(shared);
        let lost_late_work = std::mem::take(&mut self.evidence.lost_late_work);
        (self.spool, self.evidence) =
            (Spool::default(), Evidence { lost_late_work, dropped_hosts, ..Evidence::default() });
        (self.rolls, self.history.lacks_room) = (Rolls::new(true, self.rolls.hold_at), true);
        self.walk.has_lost_pin = true;
        self.read_store(shared);
        true
    }

    /// Whether a refusal can only be of a chunk that was dropped for the correction.
    pub(crate) fn has_dropped_chunks(&self) -> bool {
        self.history.lacks_room
    }

    /// Seals the stored revision again, with a gap for each host that holds or has evicted more.
    pub(super) fn seal_correction(&mut self, shared: &mut Shared) -> Next {
        let common = shared.common();
        let stored_gaps = self.base.as_ref().map_or(&[][..], |base| &base.gaps);
        for stream in self.walk.iter_mut().filter(|it| may_only_repeat(it, &self.evidence.dropped_hosts)) {
            if let Some(claim) = stream.lead.unread().filter(|_| !is_blamed(stream, stored_gaps)) {
                stream.lead.read(claim.epoch_tag);
            }
        }
        self.weigh();
        let judged = self.examine(Roll::default(), shared);
        let mut findings = self.findings(&judged, common);
        let owes = |id: HostId| {
            let stream = common.fleet.find(id).and_then(|index| self.walk.get(index));
            stream.is_some_and(|stream| stream.lead.unread().is_some() || stream.lead.has_evicted())
        };
        findings.retain(|found| found.host.is_some_and(owes));
        for found in findings.iter_mut().filter(|found| found.is_cut_short) {
            found.gap.detail = Text::const_new(NO_ROOM);
        }
        let base = self.base.as_deref().expect("only a stored trace is corrected");
        let mut gaps = self.gaps(&findings, common);
        gaps.retain(|gap| is_worse(std::slice::from_ref(gap), &base.gaps));
        if gaps.is_empty() {
            return Next::Refuse(RefusalReason::StoreFull);
        }
        gaps.extend_from_slice(&base.gaps);
        gaps.sort();
        let sealed = self.sealed(&findings, common);
        self.make_seal(Verdict { search: base.search.clone(), ..judged.verdict }, gaps, base.as_of, shared);
        self.commit(sealed, None, shared);
        Next::Work(Alarm::NONE)
    }
}
