//! Of two coordinators that collect one trace, only one should seal it. See journal/stalls-are-no-shortage.md.
//!
//! Every host picks the same *keeper*, and tells the other that its copy is a *spare* once the keeper has all of this host's
//! part. A coordinator drops a trace only when all its hosts have said so. No host says so to both, so both never drop it.

use backtrail_model::tier::{FULL_WEIGHT, claim};
use backtrail_wire::link::ToCoordinator;

use super::links::Links;
use super::pin::{Pin, Subscription};

impl Links {
    /// `None` unless several live coordinators have asked for the trace.
    pub(super) fn keeper(&self, pin: &Pin) -> Option<usize> {
        let has_asked = |it: &&Subscription| it.ticket != Subscription::QUEUED && self[usize::from(it.link)].is_live();
        let asking = pin.subscriptions.iter().filter(has_asked);
        asking.clone().nth(1)?;
        let fit = asking.filter(|it| !it.is_spare).map(|it| usize::from(it.link));
        let fit = fit.filter(|&place| self[place].weight > 0 && !self[place].draining);
        let fit = fit.filter(|&place| !self.has_lost(&self[place], pin.trace));
        fit.max_by_key(|&place| (self[place].shares.kept.has(pin.trace), claim(pin.trace, self[place].id, FULL_WEIGHT)))
    }

    /// Call it whenever a keeper may have come to have the pin's records and triggers.
    pub(super) fn tell_spares(&mut self, pin: &mut Pin) {
        let Some(keeper) = self.keeper(pin).filter(|&keeper| pin.has_told_all(keeper)) else { return };
        let has_offer = pin.offered.is_some_and(|it| usize::from(it.link) == keeper && it.answered);
        if pin.pending.iter().all(|pending| pending.offered && has_offer) {
            self.call_spare(pin, Some(keeper));
        }
    }

    /// Tells every subscriber but the `keeper`. The store needs none.
    pub(super) fn call_spare(&mut self, pin: &mut Pin, keeper: Option<usize>) {
        for subscription in pin.subscriptions.iter_mut().filter(|it| Some(usize::from(it.link)) != keeper) {
            let link = &mut self[usize::from(subscription.link)];
            let has_begun = subscription.ticket != Subscription::QUEUED;
            if has_begun && !std::mem::replace(&mut subscription.is_spare, true) && link.knows_spares {
                link.out.push(ToCoordinator::Spare(pin.trace));
            }
        }
    }
}
