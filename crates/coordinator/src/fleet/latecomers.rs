//! The watches that ended before this coordinator knew of a host, which may have served during them.
//!
//! A host can run for long beside a coordinator that is cut off from the store, and so be in no roster.
//!
//! | the round | the host |
//! | --- | --- |
//! | is in the log, and its watch ended after the host's pool was made | Is sent the round. |
//! | has left the log, and its watch ended after some coordinator had welcomed the host | Has its gap in the round's seals. |

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use super::looks::TIME_TO_VOUCH;
use super::{Fleet, Host, Rounds};
use crate::rulings::{Loss, Lost};
use crate::time::{Instant, Micros, WATCH, millis};

const RUN: Micros = millis(1000);
/// At least a day's, in under 3 MB.
const MOST_RUNS: usize = 86_400;

/// When the rounds that have left the log were called, in runs of a second.
#[derive(Clone, Debug, Default)]
pub(super) struct DroppedRounds(VecDeque<(RangeInclusive<Instant>, Range<u64>)>);

impl DroppedRounds {
    pub(super) fn add(&mut self, number: u64, asked_at: Instant) {
        match self.0.back_mut().filter(|(times, _)| asked_at - *times.start() < RUN) {
            Some((times, numbers)) => (*times, numbers.end) = (*times.start()..=asked_at, number + 1),
            None => self.0.push_back((asked_at..=asked_at, number..number + 1)),
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_RUNS));
    }

    /// At least those that were called during that time, and when the first was.
    fn called(&self, during: Range<Instant>) -> Option<(Range<u64>, Instant)> {
        let first = self.0.partition_point(|(times, _)| *times.end() < during.start);
        let end = self.0.partition_point(|(times, _)| *times.start() < during.end);
        (first < end).then(|| (self.0[first].1.start..self.0[end - 1].1.end, *self.0[first].0.start()))
    }
}

impl Rounds {
    /// Deals with each host's past once, as soon as its clock can date that.
    pub(super) fn meet_latecomers(&mut self, fleet: &mut Fleet, now: Instant) {
        let is_due = |host: &Host| !host.is_met && host.link.is_some() && host.clock.is_measured();
        for index in Vec::from_iter(fleet.iter().filter(|(_, host)| is_due(host)).map(|(index, _)| index)) {
            let host = &mut fleet[index];
            let made_at = host.clock.earliest(host.pool_made_at_ms, now).instant();
            // The pool was sent the rounds that were still watched when it dialled.
            let unsent_until = self.first_asked_after(host.admitted_at - WATCH - TIME_TO_VOUCH);
            host.rounds_unsent.extend(self.first_asked_after(made_at - WATCH)..unsent_until);
            host.is_met = true;
            self.doubt_dropped(host, now);
            self.catch_up(fleet, index, now);
        }
    }

    fn doubt_dropped(&mut self, host: &Host, now: Instant) {
        let Some(unlisted_ms) = &host.unlisted_ms else { return };
        let since = host.clock.earliest(unlisted_ms.start, now).instant();
        let until = host.clock.latest(unlisted_ms.end, now).instant().min(host.admitted_at);
        // No round leaves the log so soon after its watch.
        let called = self.dropped.called(since - WATCH..until).filter(|_| until - since > TIME_TO_VOUCH);
        let Some((numbers, asked_at)) = called else { return };
        // A seal is filed under the round that closed it.
        let closes = |round: &super::Round| round.stands_on.as_ref().is_some_and(|on| *on.start() < numbers.end);
        let closing = self.log.iter().rposition(|round| closes(round));
        let end = closing.map_or(numbers.end, |place| self.first + place as u64 + 1);
        let loss = Loss { host: host.info.name.clone(), lost: Lost::Contact, at: now };
        self.rulings.doubt_run(numbers.start..end, asked_at, loss);
    }

    /// Takes in a host that only its keepers tell of. It has answered for no watch.
    pub(super) fn meet_absent(&mut self, host: &mut Host, now: Instant) {
        self.rewind(host, now);
        let loss = Loss { host: host.info.name.clone(), lost: Lost::Contact, at: now };
        self.doubt(self.watched(), host.id, &loss);
    }
}
