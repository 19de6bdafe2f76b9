//! Taking in a host's piece: its facts, its dates and its spans.

use backtrail_model::{Crumb, TraceId};
use backtrail_proof::{Call, Facts, Visit, VisitId};
use backtrail_wire::facts::{self, Crumbs};
use backtrail_wire::uplink::Label;
use smallvec::SmallVec;

use super::collection::Collection;
use super::skeleton::Base;
use super::spool::CHUNK_BYTES;
use super::walk::is_plain;
use super::{Common, Delivered, Shared};
use crate::fleet::{Fleet, Host};
use crate::ids::HostIndex;
use crate::intake::Arrival;
use crate::time::{LONG_AGO, Latest};

/// The limits of one trace, over all its revisions.
const MAX_TRACE_BYTES: u64 = 8 << 30;
const MAX_FACTS: usize = 8_000_000;

/// The hosts that a piece's facts lead to.
struct Leads {
    crumbs: Crumbs,
    /// Those that were dialled for a call, where no reply says who took it.
    dialled: SmallVec<[HostIndex; 4]>,
}

impl Leads {
    fn dialled(calls: &[Call], fleet: &Fleet) -> SmallVec<[HostIndex; 4]> {
        let unanswered = calls.iter().filter(|call| call.reply.is_none_or(|reply| reply.replier.is_none()));
        unanswered.filter_map(|call| fleet.dialled_by(call.sent.as_ref()?)).collect()
    }
}

impl Collection {
    /// Returns whether the trace should be looked at. Most pieces are not a trace's last.
    pub(crate) fn add_piece(
        &mut self,
        index: HostIndex,
        mut arrival: Arrival,
        delivered: &mut Delivered,
        shared: &mut Shared,
    ) -> bool {
        let common = shared.common();
        let host = &common.fleet[index];
        let Some(stream) = self.walk.get_mut(index).filter(|stream| stream.is_subscribed(&common.fleet)) else {
            return false;
        };
        if self.evidence.is_over_limit {
            return false;
        }
        // An ask that crossed the loss of the pin has begun the stream again, and its records would be counted twice.
        if stream.has_lost_pin || self.history.lacks_room {
            stream.lose_pin();
            stream.lead.claim(host.info.epoch.tag());
            stream.has_evicted |= arrival.label.evicted;
            return true;
        }
        // The host may have evicted what it claimed and forgotten that, which only its next roll call shows. Or the
        // claim was for another trace with the same fingerprint.
        if stream.is_claim_unmet(&arrival.label) {
            self.dates.changed_at = common.now;
        }
        let (is_stored, generation) = (stream.is_stored, stream.generation);
        let resumes = stream.ends_repeats(&arrival.label) && arrival.label.evicted;
        let (links, _) = delivered.bytes()[arrival.links.range()].as_chunks();
        self.triggers.keep_links(links.iter().map(|&trace| (host.id, TraceId(trace))));
        let from = (Crumb::new(host.id, host.info.epoch), generation);
        let leads = self.leave_unread(from, &arrival, delivered, shared);
        let is_unread = leads.is_some();
        let leads = leads.or_else(|| self.read_piece(from, &arrival, delivered.bytes(), resumes, &common.fleet));
        // Facts that cannot be read are as lost as evicted ones, and the verdict must say so.
        arrival.label.evicted |= leads.is_none();
        let piece = &arrival.label;
        self.walk.count_piece(index, piece, host.info.epoch.tag());
        self.history.is_known_stored |= piece.is_stored;
        self.dates.note_beginning(piece, host, is_stored, common.now);
        if piece.record_bytes > 0 {
            self.date_newest_record(index, piece, common);
        }
        if !is_unread {
            self.take_spans(host, &arrival, delivered, shared);
        }
        if let Some(Leads { crumbs, dialled }) = &leads {
            self.follow(crumbs, shared);
            dialled.iter().for_each(|&host| self.visit(host, shared));
        }
        self.evidence.is_over_limit = self.bytes() > MAX_TRACE_BYTES || self.evidence.facts.len() > MAX_FACTS;
        if self.spool.buffered >= CHUNK_BYTES {
            self.spill(shared);
        }
        let awaits_others = self.schedule.is_pulling && self.walk.has_open_asks();
        !awaits_others || piece.left > 0 || piece.is_stored || self.evidence.is_over_limit
    }

    /// Keeps a piece for the verdict, if all of the trace's visits so far are whole.
    fn leave_unread(
        &mut self,
        from: (Crumb, u32),
        piece: &Arrival,
        delivered: &mut Delivered,
        shared: &mut Shared,
    ) -> Option<Leads> {
        let (evidence, fleet) = (&self.evidence, &shared.common().fleet);
        let is_first_walk = self.base.is_none() && self.phase.is_collecting() && !evidence.has_stale_whole;
        let has_read_none = evidence.facts.is_empty() && self.spool.may_promise();
        if !(is_first_walk && has_read_none && is_plain(&piece.label) && evidence.unread.may_keep(delivered)) {
            return None;
        }
        let Facts { visits, calls, marks } = &mut shared.output.scratch;
        visits.clear();
        calls.clear();
        marks.clear();
        let facts = &mut shared.output.scratch;
        let crumbs = facts::read(&delivered.bytes()[piece.facts.range()], from.0, from.1, facts).ok()?;
        let has_work = facts.has_work() || !evidence.unread.is_empty();
        if !(has_work && facts.marks.is_empty() && facts.visits.iter().all(Visit::is_whole)) {
            return None;
        }
        if facts.calls.len() > 1 {
            self.walk.fetch_room();
        }
        let dialled = Leads::dialled(&facts.calls, fleet);
        self.keep_unread(from, piece, delivered, shared);
        self.phase.end_rest_if(|_| true);
        Some(Leads { crumbs, dialled })
    }

    /// Returns `None` if the facts cannot be read. A stream `resumes` where it has repeated what its host has not evicted of
    /// the stored records.
    fn read_piece(
        &mut self,
        (pool, stream): (Crumb, u32),
        piece: &Arrival,
        bytes: &[u8],
        resumes: bool,
        fleet: &Fleet,
    ) -> Option<Leads> {
        self.read_pieces();
        let evidence = &mut self.evidence;
        evidence.digest.add(&bytes[piece.digest.range()]);
        if std::mem::take(&mut evidence.has_stale_whole) {
            evidence.facts.tidy();
            evidence.whole = evidence.facts.whole_visits();
        }
        if resumes {
            evidence.facts.resume(pool, stream);
        }
        let (first_visit, first_call) = (evidence.facts.visits.len(), evidence.facts.calls.len());
        let crumbs = facts::read(&bytes[piece.facts.range()], pool, stream, &mut evidence.facts);
        let has_ended = |id| {
            let is_its_end = |visit: &Visit| visit.id == id && (visit.end.is_some() || visit.has_crashed);
            evidence.facts.visits[first_visit..].iter().any(is_its_end)
        };
        self.phase.end_rest_if(|rest| rest.visit.is_none_or(has_ended));
        Some(Leads { crumbs: crumbs.ok()?, dialled: Leads::dialled(&evidence.facts.calls[first_call..], fleet) })
    }

    fn date_newest_record(&mut self, index: HostIndex, piece: &Label, common: &Common) {
        let now = common.now;
        let written_by = piece.newest_at_ms.map_or(Latest(now), |at_ms| common.fleet[index].clock.latest(at_ms, now));
        self.renew_last_call(common);
        let dates = &mut self.dates;
        dates.ended_by =
            dates.ended_by.max(Some(if piece.longest_loose_ms > 0 { Latest(LONG_AGO) } else { written_by }));
        // Records from before a roll call need no other, since they tell of nothing that happened after it. A later
        // revision calls the roll all the same, unless its time is up, so that it is watched for a horizon of its own.
        let at = if self.base.is_none() || self.phase.last_call().is_some() { written_by } else { Latest(now) };
        dates.last_records = dates.last_records.filter(|&(last, _)| last > at).or(Some((at, index)));
    }

    fn take_spans(&mut self, host: &Host, arrival: &Arrival, delivered: &mut Delivered, shared: &mut Shared) {
        let (piece, epoch_tag) = (&arrival.label, host.info.epoch.tag());
        let newest_at = || piece.newest_at_ms.map(|at_ms| host.clock.earliest(at_ms, shared.now).instant());
        let is_uncounted = piece.evicted && self.base.as_ref().is_some_and(|base| newest_at() > Some(base.as_of));
        for (id, group, bytes) in delivered.take_groups(arrival) {
            let visit = VisitId { host: host.id, id };
            if self.base.as_mut().is_some_and(|base| base.reaches(visit, epoch_tag, group.count)) && piece.is_repeat {
                continue;
            }
            let group = (group, bytes);
            if let Some((group, bytes)) = Base::unstored(self.base.as_deref(), &self.evidence.whole, visit, group) {
                self.evidence.has_uncounted_spans |= is_uncounted;
                self.spool.push(visit, group, &bytes, shared);
            }
        }
    }
}
