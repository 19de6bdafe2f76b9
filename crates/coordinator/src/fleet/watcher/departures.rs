//! Hosts that leave the roster, or have yet to enter it.
//!
//! A pool that leaves takes with it the late work of each trace that it was not watching. Only its goodbye shows whether there was any.

use backtrail_model::{Epoch, Fingerprint, RosterEntry};
use backtrail_proof::Told;
use backtrail_wire::link::Goodbye;

use super::{Post, Turn, Watcher};
use crate::fleet::{Departure, Host};
use crate::rulings::Lost;
use crate::time::{Instant, NEVER};

/// What a host owes to the watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Duty {
    Present,
    /// Only a declaration knows it. Its agent answers for the watches that had begun by then, and later seals list it.
    Expected,
    /// It is out of the roster.
    Over,
}

impl Host {
    pub(in crate::fleet) fn duty(&self) -> Duty {
        match self.departure {
            None => Duty::Present,
            Some(Departure { at: NEVER, .. }) if self.info.epoch == Epoch::default() => Duty::Expected,
            Some(_) => Duty::Over,
        }
    }
}

impl Watcher {
    /// Follows a host into the roster or out of it. Returns whether a goodbye has just shown that its watches were kept.
    pub(in crate::fleet) fn review_duty(&mut self, host: &Host, turn: &mut Turn<'_>) -> bool {
        self.with_post(host, |watcher, post| watcher.follow_duty(post, host, turn))
    }

    pub(super) fn follow_duty(&mut self, post: &mut Post, host: &Host, turn: &mut Turn<'_>) -> bool {
        let has_had_pool = host.met_at.is_some() || host.info.epoch != Epoch::default();
        let was_on_duty = match (std::mem::replace(&mut post.duty, host.duty()), post.duty) {
            (Duty::Present, Duty::Expected) => {
                post.listed = self.end()..u64::MAX;
                false
            }
            (Duty::Expected, Duty::Present) => {
                post.listed.end = self.ended;
                false
            }
            // The dead may have expected a host that this coordinator never did.
            (Duty::Present, Duty::Over) => has_had_pool || self.inherited_at.is_some(),
            (Duty::Expected, Duty::Over) => !RosterEntry::stands_for_many(&host.info.name),
            _ => false,
        };
        let Some(departure) = host.departure.as_ref().filter(|_| was_on_duty) else { return false };
        let mut losses = Vec::from_iter(host.losses(turn.now));
        let is_unheard = departure.is_orderly && departure.farewell.is_none();
        losses.extend(is_unheard.then_some((Lost::Goodbye, departure.at)));
        let has_lost = losses.into_iter().filter(|&loss| self.rule(post, host, loss, turn)).count() > 0;
        let goodbye = departure.farewell.as_deref();
        goodbye.is_some_and(|it| self.judge_goodbye(post, host, (it, departure.at), turn)) && !has_lost
    }

    /// Casts the doubts that the answers which the host still owed would have. Returns whether there are none.
    fn judge_goodbye(
        &mut self,
        post: &Post,
        host: &Host,
        (goodbye, left_at): (&Goodbye, Instant),
        turn: &mut Turn<'_>,
    ) -> bool {
        let open = (post.cursor.next()..self.end()).filter_map(|place| Some((place, self.get(place)?)));
        let open = Vec::from_iter(open.filter(|(_, watch)| turn.source.is_owed(host, watch, left_at)));
        let blind_since = |&(place, watch): &(u64, &super::Watch)| {
            let is_unvouched = place < self.ended && !host.vouched.covers(&watch.during);
            let is_unkept = is_unvouched
                || turn.source.told(host, watch) == Told::NotYet
                || (watch.is_by_notes && goodbye.was_followed);
            Some((
                place,
                post.cursor.blind_since(place, watch.during.start).or(is_unkept.then_some(watch.during.start))?,
            ))
        };
        let blind = Vec::from_iter(open.iter().filter_map(blind_since));
        let mut held = Vec::new();
        if !blind.is_empty() || host.may_owe_notes() || !goodbye.has_kept_watches {
            for (fingerprints, traces) in open.iter().flat_map(|(_, it)| it.fingerprints.iter().zip(&it.traces)) {
                let listed = Fingerprint::read_all(fingerprints).zip(traces).filter(|&(it, _)| goodbye.lists(it));
                held.extend(listed.map(|(_, &trace)| trace));
            }
        }
        let is_kept = held.is_empty();
        self.doubted.append(&mut held);
        let Some(at) = goodbye.losses.forgot_at_ms.map(|at_ms| host.clock.latest(at_ms, left_at).instant()) else {
            return is_kept;
        };
        let places = self.with_closing(blind.into_iter().filter(|&(_, since)| at > since).map(|(place, _)| place));
        !self.doubt(places, host, (Lost::Forgotten, at), turn) && is_kept
    }
}
