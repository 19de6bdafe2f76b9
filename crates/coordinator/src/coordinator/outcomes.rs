//! What the store answers, and how a collection ends.

use std::time::Duration;

use backtrail_model::{Cause, Class, HostId, Refusal, RefusalReason, Text, Ticket};
use backtrail_wire::link::{Outcome, ToAgent};
use backtrail_wire::store::{Manual, ManualOutcome, Prior, SealResult, StoreReply, StoreRequest};

use crate::collection::{Collection, Phase, Standing};
use crate::table::FETCHED_AT_ONCE;

use super::Coordinator;

impl Coordinator {
    fn handle_manual(&mut self, Manual { trace, trigger, waited_ms }: Manual) {
        let ticket = match self.find_or_admit(trace, Some(trigger), waited_ms) {
            Ok(ticket) => ticket,
            Err(_) => {
                let reason = RefusalReason::Overload;
                self.report.add_refusal(Refusal { trace, class: Class::Manual, reason, host: HostId::API });
                return self.report.manual_outcomes.push((trigger.id, ManualOutcome::Refused(reason)));
            }
        };
        let collection = self.table.touch(ticket).expect("it was just found or opened");
        // A seal in flight cannot list it.
        if collection.phase == Phase::Sealing {
            return self.report.put_back(trigger.id);
        }
        let cause = Cause { rule: Text::const_new("manual"), ..Cause::default() };
        collection.add_trigger(trigger, cause, &self.shared.fleet);
        collection.manual.push(trigger.id);
        collection.is_recheck = true;
    }

    pub(crate) fn handle_store_replies(&mut self, now: Duration, replies: Vec<StoreReply>) {
        let sealed = |reply: &StoreReply| match reply {
            StoreReply::Seal { attempt, .. } => Some(attempt.ticket),
            _ => None,
        };
        let mut replies = replies.into_iter();
        while replies.len() > 0 {
            let tickets = replies.as_slice().iter().take(FETCHED_AT_ONCE).filter_map(sealed);
            self.table.fetch(tickets, Collection::fetch_for_end);
            replies.by_ref().take(FETCHED_AT_ONCE).for_each(|reply| self.handle_store(now, reply));
        }
    }

    pub fn handle_store(&mut self, now: Duration, reply: StoreReply) {
        self.set_time(now);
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
            StoreReply::Sync(synced) => {
                if let Some((version, roster)) = synced.roster {
                    shared.fleet.load_roster(version, roster, shared.now);
                }
                for manual in self.report.synced(synced.manual) {
                    self.handle_manual(manual);
                }
            }
            StoreReply::IsPending { query, trace } => {
                let collection = self.table.ticket_of(trace).and_then(|ticket| self.table.get(ticket));
                let pending = collection.is_some_and(|collection| collection.first.is_some());
                shared.to_store.push(StoreRequest::Pending { query, pending });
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
                self.admission.pressure.note_finished(self.shared.now > sealed.prompt_until);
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
        self.recently_stored.insert(trace.spread(0));
        collection.sealed.absent.iter().for_each(|&(host, is_named)| self.returns.remember(host, trace, is_named));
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
            self.report.add_refusal(Refusal { trace, class: Class::Manual, reason, host: HostId::API });
        }
        self.finish(ticket, |_| Outcome::Refused { class, reason });
    }

    /// Ends a collection. `outcome` is given each host, with the bytes of its stream that are stored.
    fn finish(&mut self, ticket: Ticket, outcome: impl Fn((HostId, u64)) -> Outcome) {
        let Some(mut collection) = self.table.close(ticket) else { return };
        let (shared, trace) = (&mut self.shared, collection.trace);
        collection.set_standing(Standing::Waiting, shared);
        collection.spool.close(shared);
        for asked in collection.walk.iter() {
            let host = &shared.fleet[asked.host];
            let (ticket, outcome) = (asked.is_subscribed(host).then_some(ticket), outcome((host.id, asked.taken)));
            // A host with no subscription offers again, unless its offer is answered here.
            if ticket.is_some() || matches!(outcome, Outcome::Unflagged | Outcome::Closed) {
                shared.fleet.send(asked.host, ToAgent::Release { trace, ticket, outcome });
            }
        }
        self.report.manual_outcomes.extend(collection.manual.iter().map(|&id| {
            let outcome = match outcome((HostId::API, 0)) {
                Outcome::Stored { by, .. } if by == Some(id) => ManualOutcome::Stored,
                Outcome::Refused { reason, .. } => ManualOutcome::Refused(reason),
                _ => ManualOutcome::Merged,
            };
            (id, outcome)
        }));
    }
}
