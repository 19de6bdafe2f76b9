//! The way to the store and back. Its client retries for ever, so every request has one answer, but a retry may
//! reach the store after the original, or after its coordinator has died.

use backtrail_store::shard::Key;
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use rand::Rng;

use super::{Event, World};
use crate::agenda::{SECOND, Time};
use crate::bug::{Bug, Mistake};
use crate::store::Written;

impl World<'_> {
    fn store_delay(&mut self) -> Time {
        let is_late = self.now < self.store.flaky_until && self.rng.random_bool(0.3);
        self.rng.random_range(100..if is_late { 2 * SECOND } else { self.scenario.store_delay / 2 })
            + self.store_drag.at(self.now) / 2
    }

    pub(super) fn ask_store(&mut self, coordinator: usize, mut request: StoreRequest) {
        match (self.bug, &mut request) {
            (Some(bug), StoreRequest::Seal(seal)) => bug.sealing(std::sync::Arc::make_mut(seal)),
            (Some(bug), StoreRequest::Rule(decree)) => bug.ruling(std::sync::Arc::make_mut(decree)),
            _ => {}
        }
        if let StoreRequest::Sync(sync) = &request {
            sync.refusals.iter().for_each(|refusal| self.oracle.refuse(refusal, &self.truth, self.now));
        }
        let (sealer, sent) = (self.coordinators[coordinator].sealer, self.now);
        if self.now < self.store.flaky_until {
            let (at, request) = (self.now + self.store_delay(), request.clone());
            self.agenda.add(at, Event::StoreRequest { coordinator, sealer, sent, request, is_copy: true });
        }
        let link = &mut self.coordinators[coordinator].bottleneck;
        let left_at = if matches!(request, StoreRequest::Seal(_)) { link.pass_seal(sent) } else { sent };
        let at = left_at + self.store_delay();
        self.agenda.add(at, Event::StoreRequest { coordinator, sealer, sent, request, is_copy: false });
    }

    pub(super) fn serve_store(
        &mut self,
        coordinator: usize,
        sealer: u64,
        sent: Time,
        request: StoreRequest,
        is_copy: bool,
    ) {
        let state = &self.coordinators[coordinator];
        let ready = self.store.down_until.max(state.store_cut_until);
        match (self.bug, &request) {
            (Some(Bug::Other(Mistake::AcknowledgeEarly)), StoreRequest::Seal(seal)) if self.now < ready => {
                let reply = StoreReply::Seal { attempt: seal.attempt, result: SealResult::Committed };
                return self.deliver_store_reply(coordinator, sealer, reply);
            }
            (Some(Bug::Other(Mistake::NoCompareAndSet)), StoreRequest::Seal(seal)) if !is_copy => {
                self.store.catalog.remove(&Key::Revision(seal.trace, seal.base + 1));
            }
            _ => {}
        }
        if self.now < ready {
            if state.core.is_some() && state.sealer == sealer {
                let at = ready + self.store_delay();
                self.agenda.add(at, Event::StoreRequest { coordinator, sealer, sent, request, is_copy });
            }
            return;
        }
        let (reply, written) = self.store.apply(&request, self.now);
        self.observe_roster(&request);
        match written {
            Some(Written::Seal(commit)) => self.oracle.committed(commit, coordinator, sent, &self.truth, self.now),
            Some(Written::Decree(all)) => {
                for ruled in all {
                    self.log_ruled(coordinator, &ruled);
                    self.oracle.ruled(ruled, coordinator, sent, &self.truth, self.now);
                }
            }
            None => {}
        }
        self.log_store(coordinator, &request, reply.as_ref());
        if let Some(reply) = reply.filter(|_| !is_copy) {
            let at = self.now + self.store_delay();
            self.agenda.add(at, Event::StoreReply { coordinator, sealer, reply });
        }
    }

    pub(super) fn deliver_store_reply(&mut self, coordinator: usize, sealer: u64, reply: StoreReply) {
        let state = &mut self.coordinators[coordinator];
        let ready = state.paused_until.max(state.store_cut_until);
        if self.now < ready {
            self.agenda.add(ready, Event::StoreReply { coordinator, sealer, reply });
        } else if state.sealer == sealer
            && let Some((core, clock)) = state.at(self.now)
        {
            core.handle_store(clock, reply);
            self.tick_soon(coordinator);
        }
    }
}
