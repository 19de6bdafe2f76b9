//! The seals that wait for a sync to show that their tally lacked no host of the store's roster.
//!
//! They wait after the [window on commits](crate::admission::Commits), so admission sees an outage as it sees a slow store.

use std::sync::Arc;

use backtrail_model::{Seal, Ticket};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use foldhash::HashMap;

use super::Coordinator;
use crate::fleet::Footing;

#[derive(Debug, Default)]
pub(super) struct Unconfirmed {
    /// For each such seal that has yet to leave the window.
    pub footings: HashMap<Ticket, Footing>,
    held: Vec<(Arc<Seal>, Footing)>,
    /// `held` may have a seal whose fate is known.
    pub has_news: bool,
}

impl Unconfirmed {
    pub(super) fn awaits_sync(&self) -> bool {
        !self.held.is_empty()
    }
}

impl Coordinator {
    /// Takes the unconfirmed seals out of the output, and puts the confirmed ones back. A refuted one is treated as if it had
    /// lost a race, so its trace is judged again on a new roll call.
    pub(super) fn screen_seals(&mut self) {
        let Unconfirmed { footings, held, has_news } = &mut self.unconfirmed;
        if !footings.is_empty() {
            self.to_store.retain(|request| {
                let StoreRequest::Seal(seal) = request else { return true };
                let Some(footing) = footings.remove(&seal.attempt.ticket) else { return true };
                held.push((Arc::clone(seal), footing));
                *has_news = true;
                false
            });
        }
        if !std::mem::take(has_news) {
            return;
        }
        let (currency, mut refuted) = (&self.common.fleet.currency, Vec::new());
        for (seal, footing) in held.extract_if(.., |(_, it)| currency.has_reached(*it) || currency.refutes(*it)) {
            match currency.refutes(footing) {
                true => refuted.push(seal.attempt),
                false => self.to_store.push(StoreRequest::Seal(seal)),
            }
        }
        for attempt in refuted {
            self.commits.note_answer(attempt.ticket, self.clock.running(self.common.now));
            self.take_reply(StoreReply::Seal { attempt, result: SealResult::Conflict });
        }
    }
}
