//! What the store answers, and how a collection ends.

use backtrail_model::{HostId, Rank, Refusal, RefusalReason, Ticket, TraceId};
use backtrail_wire::link::{Outcome, ToAgent};
use backtrail_wire::store::{ManualOutcome, Prior, SealResult, StoreReply, StoreRequest};

use super::{LASTING_REASONS, Turn, refusal_key};
use crate::fleet::Revisit;
use crate::stats::Reopening;
use crate::trace::{CHUNK_BYTES, Charge, Effect, Phase, Sealed};

/// The mean size of a trace follows about this many of the latest.
const SIZES_AVERAGED: u64 = 64;

impl Turn<'_> {
    pub(super) fn handle_store(&mut self, reply: StoreReply) {
        let shared = &mut self.shared;
        match reply {
            StoreReply::Chunk { attempt, index, result: Ok(()) } => {
                if let Some(collection) = self.table.touch(attempt.ticket) {
                    collection.spool.acknowledge(index, shared);
                }
            }
            StoreReply::Chunk { attempt, result: Err(reason), .. } => {
                if self.table.get(attempt.ticket).is_some_and(|collection| !collection.has_dropped_chunks()) {
                    self.handle_unwritten(attempt.ticket, reason);
                }
            }
            StoreReply::Seal { attempt, result } => self.handle_sealed(attempt.ticket, result),
            StoreReply::Prior { ticket, prior } => self.handle_prior(ticket, prior),
            StoreReply::PriorLost(ticket) => self.finish(ticket, |_, _| Outcome::Closed),
            StoreReply::PriorLater(ticket) => {
                if self.table.get(ticket).is_some_and(|collection| collection.phase.is_reading()) {
                    self.finish(ticket, |_, _| Outcome::Later);
                }
            }
            StoreReply::Sync(_) | StoreReply::Watched(_) | StoreReply::WatchedInPart | StoreReply::Ruled(_) => {}
            StoreReply::IsPending { query, trace } => {
                let collection = self.table.find(trace).filter(|collection| collection.triggers.first.is_some());
                let pending = collection.map(|collection| collection.awaited_hosts.clone());
                let is_queued = self.backlog.find(trace).is_some_and(|waiting| waiting.rank.is_some());
                let pending = pending
                    .or((is_queued || self.table.draft(trace).is_some() || self.budget.offers.has_trigger_for(trace))
                        .then(Vec::new));
                let unheard = shared.unheard.clone();
                match pending.is_none() && !shared.fleet.is_listening(shared.now) {
                    true => shared.defer(Effect::Unanswered(query, trace)),
                    false => shared.output.to_store.push(StoreRequest::Pending { query, pending, unheard }),
                }
            }
        }
    }

    fn handle_prior(&mut self, ticket: Ticket, prior: Option<Box<Prior>>) {
        let Some(collection) = self.table.touch(ticket).filter(|collection| collection.phase.is_reading()) else {
            return;
        };
        // The hosts that a revision names can be carried on only once they are known.
        if prior.is_some() && self.shared.fleet.roster_version == 0 {
            return collection.read_store(&mut self.shared);
        }
        // The revision that it built on is lost or has expired, with spans that were not kept here. Its hosts offer it anew.
        if collection.base_revision() > prior.as_ref().map_or(0, |prior| prior.revision) {
            return self.finish(ticket, |_, _| Outcome::Later);
        }
        collection.end_reading(prior.is_some());
        let is_open = match prior {
            Some(prior) => collection.build_on(*prior, &mut self.shared),
            None if collection.triggers.first.is_none() => return self.finish(ticket, |_, _| Outcome::Unflagged),
            None => true,
        };
        if !is_open {
            self.finish(ticket, |_, _| Outcome::Closed);
        }
    }

    fn handle_sealed(&mut self, ticket: Ticket, result: SealResult) {
        let is_usual = self.table.finished(ticket).is_some_and(|trace| trace.may_release(self.shared.now));
        if is_usual && result == SealResult::Committed {
            let finished = self.table.close_finished(ticket);
            self.recently.stored.insert(finished.trace.spread(0));
            let bytes = finished.release(ticket, &mut self.shared);
            return self.note_size(bytes);
        }
        if result == SealResult::Conflict && self.is_spare(ticket) {
            return self.drop_spare(ticket);
        }
        let Some(collection) = self.table.get(ticket) else { return };
        let Phase::Committing(sealed) = &collection.phase else { return };
        let sealed = sealed.clone();
        match result {
            SealResult::Committed => self.handle_committed(ticket, sealed),
            SealResult::Conflict if collection.walk.has_lost_pin => self.finish(ticket, |_, _| Outcome::Later),
            SealResult::Conflict => {
                self.shared.stats.conflicts += 1;
                collection.spool.take_back(&mut self.shared);
                collection.history.is_recheck = true;
                collection.read_store(&mut self.shared);
            }
            SealResult::Refused(reason) => self.handle_unwritten(ticket, reason),
        }
    }

    /// Takes the span bytes of a first revision into their mean.
    fn note_size(&mut self, bytes: u64) {
        let usual = &mut self.budget.usual_bytes;
        *usual = (*usual * (SIZES_AVERAGED - 1) + bytes.min(CHUNK_BYTES)).div_ceil(SIZES_AVERAGED);
    }

    fn handle_committed(&mut self, ticket: Ticket, sealed: Sealed) {
        let collection = self.table.live(ticket).expect("it is committing");
        let seal = collection.spool.lent_to.as_deref().expect("it has a seal");
        let first_bytes = (seal.base == 0).then_some(collection.spool.total);
        sealed.count_commit(seal, &collection.dates, &mut self.shared);
        if sealed.was_slow_to_commit(self.shared.now) {
            collection.revisit(Revisit::Search);
        }
        let (trace, unlisted) = (collection.trace, collection.triggers.take_after_seal());
        first_bytes.into_iter().for_each(|bytes| self.note_size(bytes));
        self.finish_stored(ticket, sealed);
        unlisted.into_iter().for_each(|late| self.list_late_trigger(trace, late));
    }

    /// A store that had no room for a slow trace may have room for the error that it has since become.
    fn handle_unwritten(&mut self, ticket: Ticket, reason: RefusalReason) {
        match self.table.get(ticket) {
            Some(found) if found.history.written_as.is_some_and(|rank| found.has_risen_above(rank)) => {
                self.restart(ticket)
            }
            Some(found) => match found.correct(&mut self.shared) {
                true => _ = self.table.touch(ticket),
                false => self.refuse(ticket, reason),
            },
            None => {}
        }
    }

    pub(super) fn finish_stored(&mut self, ticket: Ticket, mut sealed: Sealed) {
        let Some(collection) = self.table.get(ticket) else { return };
        let (trace, class) = (collection.trace, sealed.class);
        let first = collection.triggers.first.map(|first| first.id);
        self.recently.stored.insert(trace.spread(0));
        // A host that gave up its pin may have evicted the rest of a visit, and then has nothing to offer.
        let unpinned = collection.walk.iter().filter(|stream| stream.has_lost_pin);
        sealed.absent.extend(unpinned.map(|stream| Box::from([stream.lead.host()])));
        if collection.triggers.was_related() {
            let with_links = collection.walk.iter().filter(|it| it.is_stored && it.is_wanted && it.is_unopened());
            sealed.absent.extend(with_links.map(|stream| Box::from([stream.lead.host()])));
        }
        sealed.plan_revisits(trace, &mut self.shared);
        if collection.evidence.is_over_limit && collection.base.is_some() {
            return self.finish(ticket, |_, _| Outcome::Closed);
        }
        self.finish(ticket, |host, taken| Outcome::Stored {
            class,
            by: first.filter(|first| first.host == host),
            taken,
        });
    }

    pub(super) fn note_refusal(&mut self, trace: TraceId, rank: Rank, reason: RefusalReason) {
        self.shared.stats.refused[rank.class() as usize] += 1;
        for adopted in self.recently.adopted.remove(&trace).into_iter().flatten() {
            self.report_refusal(trace, adopted, reason);
        }
        self.shared.stats.refused_related += u64::from(rank == Rank::Related);
        if rank != Rank::Manual && LASTING_REASONS.contains(&reason) {
            self.recently.refused.insert(refusal_key(trace, rank, reason));
        }
    }

    /// Work on a stored trace is never refused. Triggers that the stored revision covers are merged, and its hosts keep
    /// their pins and offer again.
    pub(super) fn refuse(&mut self, ticket: Ticket, reason: RefusalReason) {
        let Some(collection) = self.table.get(ticket) else { return };
        let (trace, class, first) = (collection.trace, collection.triggers.class, collection.triggers.first);
        if collection.base.is_some() && collection.owes_only_spans() {
            collection.history.next_revisit = collection.history.next_revisit.max(collection.history.revisit);
            collection.triggers.give_up_storing();
            let first = first.filter(|_| collection.triggers.is_in_ledger);
            let by = |host| first.map(|first| first.id).filter(|first| first.host == host);
            return self.finish(ticket, |host, _| Outcome::Stored { class, by: by(host), taken: 0 });
        }
        if collection.base.is_some() || collection.history.is_known_stored || first.is_none() {
            return self.finish(ticket, |_, _| Outcome::Later);
        }
        if !collection.triggers.manual.is_empty() {
            self.shared.defer(Effect::Refusal(Refusal { trace, class, reason, host: HostId::API }));
        }
        let rank = collection.triggers.rank();
        self.note_refusal(trace, rank, reason);
        self.finish(ticket, |_, _| Outcome::Refused { class, reason });
    }

    /// Ends a collection. `outcome` is given each host, and the bytes of its stream that are stored.
    pub(super) fn finish(&mut self, ticket: Ticket, outcome: impl Fn(HostId, u64) -> Outcome) {
        self.table.reopen(ticket, Reopening::Other);
        self.recharge(ticket, Charge::default());
        let Some(mut collection) = self.table.close(ticket) else { return };
        let (shared, trace) = (&mut self.shared, collection.trace);
        collection.spool.close(shared);
        // A stored trace that has been forgotten here can be refused as a new one, with its revisit unmade.
        let is_unjudged = matches!(outcome(HostId::API, 0), Outcome::Later | Outcome::Refused { .. });
        let unmade = collection.history.revisit.filter(|_| is_unjudged);
        if let Some(revisit) = unmade.max(collection.history.next_revisit) {
            shared.defer(Effect::Revisit(trace, revisit));
        }
        for stream in collection.walk.iter() {
            let id = stream.lead.host();
            let outcome = outcome(id, stream.taken);
            if stream.is_subscribed(&shared.fleet) {
                let link = (id, stream.host, stream.generation);
                collection.triggers.release((trace, ticket), link, outcome, shared);
            } else if stream.lead.unread().is_some() && !matches!(outcome, Outcome::Stored { .. }) {
                // A host with no subscription offers again, unless its offer is answered here.
                shared.send(stream.host, ToAgent::Release { trace, ticket: None, outcome });
            }
        }
        shared.output.effects.extend(collection.triggers.manual.iter().map(|&id| match outcome(HostId::API, 0) {
            Outcome::Stored { by, .. } if by == Some(id) => Effect::Manual(id, ManualOutcome::Stored),
            Outcome::Refused { reason, .. } => Effect::Manual(id, ManualOutcome::Refused(reason)),
            Outcome::Later => Effect::PutBack(id),
            _ => Effect::Manual(id, ManualOutcome::Merged),
        }));
    }
}
