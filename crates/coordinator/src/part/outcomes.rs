//! What the store answers, and how a collection ends.

use backtrail_model::{Cause, Class, HostId, Refusal, RefusalReason, Text, Ticket};
use backtrail_wire::link::{Outcome, ToAgent};
use backtrail_wire::store::{Manual, ManualOutcome, Prior, SealResult, StoreReply, StoreRequest};

use crate::collection::{Collection, Phase, Standing};
use crate::shared::Effect;

use super::Turn;

impl Turn<'_, '_> {
    pub(super) fn handle_manual(&mut self, Manual { trace, trigger, waited_ms }: Manual) {
        let ticket = match self.find_or_admit(trace, Some(trigger), waited_ms) {
            Ok(ticket) => ticket,
            Err(_) => {
                let reason = RefusalReason::Overload;
                self.shared.defer(Effect::Refusal(Refusal { trace, class: Class::Manual, reason, host: HostId::API }));
                return self.shared.defer(Effect::Manual(trigger.id, ManualOutcome::Refused(reason)));
            }
        };
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        // A seal in flight cannot list it.
        if collection.phase == Phase::Sealing {
            return self.shared.defer(Effect::PutBack(trigger.id));
        }
        let cause = Cause { rule: Text::const_new("manual"), ..Cause::default() };
        collection.add_trigger(trigger, cause, self.shared.fleet);
        collection.manual.push(trigger.id);
        collection.is_recheck = true;
    }

    pub(super) fn handle_store(&mut self, reply: StoreReply) {
        let shared = &mut self.shared;
        match reply {
            StoreReply::Chunk { attempt, index, result: Ok(()) } => {
                if let Some(collection) = self.table.touch(attempt.ticket) {
                    collection.spool.acknowledge(index, shared);
                }
            }
            StoreReply::Chunk { attempt, result: Err(reason), .. } => self.refuse(attempt.ticket, reason),
            StoreReply::Seal { attempt, result } => self.handle_sealed(attempt.ticket, result),
            StoreReply::Prior { ticket, prior } => self.handle_prior(ticket, prior),
            StoreReply::Sync(_) => {}
            StoreReply::IsPending { query, trace } => {
                let collection = self.table.ticket_of(trace).and_then(|ticket| self.table.get(ticket));
                let pending = collection.is_some_and(|collection| collection.first.is_some());
                shared.output.to_store.push(StoreRequest::Pending { query, pending });
            }
        }
    }

    fn handle_prior(&mut self, ticket: Ticket, prior: Option<Prior>) {
        let Some(collection) = self.table.touch(ticket).filter(|collection| collection.phase == Phase::Reading) else {
            return;
        };
        // The hosts that a revision blames can be carried on only once they are known.
        if prior.is_some() && self.shared.fleet.roster_version == 0 {
            return collection.read_store(&mut self.shared);
        }
        (collection.phase, collection.has_read_store) = (Phase::Collecting, true);
        let is_open = match prior {
            Some(prior) => collection.build_on(prior, &mut self.shared),
            None if collection.first.is_none() => return self.finish(ticket, |_| Outcome::Unflagged),
            // A revision that it built on has expired, and took with it spans that were not kept here.
            None => collection.base.is_none(),
        };
        if !is_open {
            self.finish(ticket, |_| Outcome::Closed);
        }
    }

    fn handle_sealed(&mut self, ticket: Ticket, result: SealResult) {
        let Some(collection) = self.table.get(ticket).filter(|collection| collection.phase == Phase::Sealing) else {
            return;
        };
        let stats = &mut self.shared.stats;
        match result {
            SealResult::Committed => {
                let sealed = &collection.sealed;
                stats.complete += u64::from(sealed.is_complete);
                stats.partial += u64::from(sealed.is_partial);
                stats.unverified += u64::from(!sealed.is_complete && !sealed.is_partial);
                stats.later_revisions += u64::from(collection.base.is_some());
                self.shared.defer(Effect::Finished { had_queued: self.shared.now > sealed.prompt_until });
                self.finish_stored(ticket);
            }
            SealResult::Conflict if collection.has_lost_pin => self.refuse(ticket, RefusalReason::PinSpace),
            SealResult::Conflict => {
                stats.conflicts += 1;
                collection.spool.take_back();
                collection.is_recheck = true;
                collection.read_store(&mut self.shared);
            }
            SealResult::Refused(reason) => self.refuse(ticket, reason),
        }
    }

    pub(super) fn finish_stored(&mut self, ticket: Ticket) {
        let Some(collection) = self.table.get(ticket) else { return };
        let (trace, first) = (collection.trace, collection.first.map(|first| first.id));
        let class = collection.sealed.class.unwrap_or(collection.class);
        self.recently.stored.insert(trace.spread(0));
        for &(host, is_named) in &collection.sealed.absent {
            self.shared.defer(Effect::Absent { host, trace, is_named });
        }
        if collection.is_over_limit {
            return self.finish(ticket, |_| Outcome::Closed);
        }
        self.finish(ticket, |(host, taken)| Outcome::Stored {
            class,
            by: first.filter(|first| first.host == host),
            taken,
        });
    }

    pub(super) fn refuse(&mut self, ticket: Ticket, reason: RefusalReason) {
        let Some(&mut Collection { trace, class, ref manual, .. }) = self.table.get(ticket) else { return };
        self.shared.stats.refused[class as usize] += 1;
        if !manual.is_empty() {
            self.shared.defer(Effect::Refusal(Refusal { trace, class: Class::Manual, reason, host: HostId::API }));
        }
        self.finish(ticket, |_| Outcome::Refused { class, reason });
    }

    /// Ends a collection. `outcome` is given each host, with the bytes of its stream that are stored.
    fn finish(&mut self, ticket: Ticket, outcome: impl Fn((HostId, u64)) -> Outcome) {
        let Some(mut collection) = self.table.close(ticket) else { return };
        let (shared, trace) = (&mut self.shared, collection.trace);
        collection.set_standing(Standing::Waiting, shared);
        collection.spool.close(shared);
        shared.stats.traces -= 1;
        for asked in collection.walk.iter() {
            let host = &shared.fleet[asked.host];
            let (ticket, outcome) = (asked.is_subscribed(host).then_some(ticket), outcome((host.id, asked.taken)));
            // A host with no subscription offers again, unless its offer is answered here.
            if ticket.is_some() || matches!(outcome, Outcome::Unflagged | Outcome::Closed) {
                shared.send(asked.host, ToAgent::Release { trace, ticket, outcome });
            }
        }
        shared.output.effects.extend(collection.manual.iter().map(|&id| {
            let outcome = match outcome((HostId::API, 0)) {
                Outcome::Stored { by, .. } if by == Some(id) => ManualOutcome::Stored,
                Outcome::Refused { reason, .. } => ManualOutcome::Refused(reason),
                _ => ManualOutcome::Merged,
            };
            Effect::Manual(id, outcome)
        }));
        self.table.recycle(collection);
    }
}
