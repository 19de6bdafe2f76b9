//! The watch fails closed: a round's traces get the gap of each host that is not shown to have kept it.
//!
//! | the host | its gap goes to |
//! | --- | --- |
//! | says goodbye while it owes an answer | Each watched trace that it still held |
//! | leaves the roster, with no goodbye or one that is not heard here | Every round that it has not vouched for |
//! | stays in the roster and does not answer, as when only other coordinators hear it or its agent has yet to start | The same, once a silent host would have expired |

use std::collections::BTreeSet;

use backtrail_model::{Epoch, HostId, RosterEntry};
use backtrail_wire::store::EXPIRE_MS;

use super::rounds::Round;
use super::{Departure, Fleet, Host, Rounds};
use crate::rulings::{Loss, Lost};
use crate::time::{DELIVERY, Instant, LONG_AGO, Micros, NEVER, millis};

/// How long after a watch a host may take to answer for it. One that no coordinator hears has expired by then.
pub(super) const TIME_TO_ANSWER: Micros = Micros(millis(EXPIRE_MS).0 + DELIVERY.0);

/// What a host owes to the watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Duty {
    Present,
    /// Only a declaration knows it. Its agent answers for the rounds that were watched by then, and later seals list it.
    Expected,
    /// It is out of the roster.
    Over,
}

impl Host {
    pub(super) fn duty(&self) -> Duty {
        match self.departure {
            None => Duty::Present,
            Some(Departure { at: NEVER, .. }) if self.info.epoch == Epoch::default() => Duty::Expected,
            Some(_) => Duty::Over,
        }
    }

    /// The rounds that it has not answered or is owed a look at, and whose seals do not say so.
    fn owed_rounds(&self, from: u64) -> impl Iterator<Item = u64> {
        let (watching, until) = (&self.watching, self.watching.unawaited_until.max(from));
        let sent = self.link.iter().flat_map(|link| &link.rounds);
        let unanswered = sent.filter(move |it| it.look_since.is_some() || it.number < until).map(|it| it.number);
        let unsent = self.rounds_unsent.range(from..until).chain(watching.looks_unsent.range(from..)).copied();
        unsent.chain(unanswered).filter(move |&number| number >= from && !self.is_listed_in(number))
    }

    /// Whether the round's seals have a gap for its silence.
    fn is_listed_in(&self, number: u64) -> bool {
        number >= self.watching.unawaited_until && self.rounds_unsent.contains(&number)
    }

    fn loss(&self, lost: Lost, at: Instant) -> Loss {
        Loss { host: self.info.name.clone(), lost, at }
    }
}

impl Rounds {
    /// The rounds whose late work would be lost with the host's pool.
    pub(super) fn unvouched(&self, host: &Host) -> BTreeSet<u64> {
        let from = host.watching.unstored_from.unwrap_or(u64::MAX).min(self.watched_from).max(self.first);
        let watched = (from..self.next_number()).filter(|&number| !host.is_listed_in(number));
        host.owed_rounds(self.first).chain(watched).collect()
    }

    /// Follows a host into the roster or out of it. Returns whether a goodbye has just shown that its watch was kept.
    pub(crate) fn review_duty(&mut self, host: &mut Host) -> bool {
        let (former, duty, mut is_kept) = (host.watching.duty, host.duty(), false);
        match duty {
            Duty::Expected if former != duty => host.watching.looks_unsent = self.unvouched(host),
            Duty::Present | Duty::Expected => {}
            Duty::Over => {
                let has_had_pool = host.watching.answered_at > LONG_AGO || host.info.epoch != Epoch::default();
                let was_on_duty = match former {
                    Duty::Present => has_had_pool,
                    Duty::Expected => !RosterEntry::stands_for_many(&host.info.name),
                    Duty::Over => false,
                };
                is_kept = was_on_duty && host.departure.as_ref().is_some_and(|left| self.judge_departure(host, left));
                host.watching = Default::default();
            }
        }
        host.watching.duty = duty;
        is_kept
    }

    /// The hosts with no link that owe the last look at some round, each with the time of the oldest.
    pub(crate) fn awaited_hosts(&self, fleet: &Fleet) -> impl Iterator<Item = (HostId, Instant)> {
        fleet.iter().filter(|(_, host)| host.link.is_none()).filter_map(|(_, host)| {
            let unsent = host.rounds_unsent.range(..host.watching.unawaited_until).next();
            let oldest = *host.watching.looks_unsent.first().into_iter().chain(unsent).min()?;
            Some((host.id, self.get(oldest).filter(|_| oldest < self.watched_from)?.asked_at))
        })
    }

    fn judge_departure(&mut self, host: &Host, departure: &Departure) -> bool {
        let Some(goodbye) = departure.farewell.as_deref() else {
            let lost = if departure.is_orderly { Lost::Goodbye } else { Lost::Host };
            self.doubt(self.unvouched(host), host.id, &host.loss(lost, departure.at));
            return false;
        };
        let watching = &host.watching;
        let owed = BTreeSet::from_iter(host.owed_rounds(self.first).chain(watching.unwatched.keys().copied()));
        let mut held = Vec::new();
        if !owed.is_empty() || !goodbye.has_kept_watches {
            let from = owed.first().map_or(self.watched_from, |&first| first.min(self.watched_from));
            let watched = (from..self.next_number()).filter_map(|number| self.get(number)).flat_map(Round::watched);
            held.extend(watched.filter(|&(it, _)| goodbye.lists(it)).map(|(_, trace)| trace));
        }
        let mut is_kept = held.is_empty();
        self.evicted.append(&mut held);

        let date = |at_ms| host.clock.latest(at_ms, departure.at).instant();
        if let Some(at_ms) = goodbye.losses.dropped_at_ms.filter(|&it| Some(it) != watching.dropped_at_ms) {
            self.doubt(self.unvouched(host), host.id, &host.loss(Lost::Dropped, date(at_ms)));
            is_kept = false;
        }
        // The answers that it owes would have told of these.
        let untold =
            [(Lost::Pool, host.crashed_at(departure.at)), (Lost::Forgotten, goodbye.losses.forgot_at_ms.map(date))];
        for (lost, at) in untold.into_iter().filter_map(|(lost, at)| Some((lost, at?))) {
            let is_hit = |&number: &u64| self.get(number).is_some_and(|round| at > watching.look_since(number, round));
            let numbers =
                Vec::from_iter(owed.iter().copied().filter(is_hit).flat_map(|it| self.with_closing_rounds(it)));
            is_kept &= numbers.is_empty();
            self.doubt(numbers, host.id, &host.loss(lost, at));
        }
        is_kept
    }

    /// Stops waiting for the hosts in the roster that still owe an answer for a round before this number.
    pub(super) fn give_up_before(&mut self, number: u64, fleet: &Fleet, now: Instant) {
        let overdue = self.awaited_from..number;
        self.awaited_from = self.awaited_from.max(number);
        for (_, host) in fleet.iter().take_while(|_| !overdue.is_empty()).filter(|(_, host)| host.duty() != Duty::Over)
        {
            let owed = Vec::from_iter(host.owed_rounds(overdue.start).filter(|it| overdue.contains(it)));
            if !owed.is_empty() {
                self.doubt(owed, host.id, &host.loss(Lost::Contact, now));
            }
        }
    }
}
