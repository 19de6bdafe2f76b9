//! What agents are told of a coordinator's load. They move traces from a *busy* coordinator to one that is not *full*.

use backtrail_wire::link::ToAgent;

use super::HOLD_AFTER;
use crate::time::{Instant, Micros, SILENCE};

/// An overloaded coordinator's queue can run empty for a moment, which must not draw its peers' queues to it.
const STAYS_FULL: Micros = SILENCE.times(3);

#[derive(Debug, Default)]
pub(crate) struct Crowding {
    busy_until: Option<Instant>,
    full_until: Option<Instant>,
    backlog_since: Option<Instant>,
}

impl Crowding {
    /// Returns what agents must be told. They pass a busy coordinator long before the store could cut its weight.
    pub(crate) fn end_period(
        &mut self,
        are_hosts_delayed: bool,
        has_backlog: bool,
        now: Instant,
    ) -> [Option<ToAgent>; 2] {
        self.backlog_since = has_backlog.then(|| self.backlog_since.unwrap_or(now));
        let is_busy = are_hosts_delayed || self.busy_until.is_some() && has_backlog;
        let is_full = is_busy || self.has_standing_backlog(now);
        [
            extend(&mut self.busy_until, is_busy.then_some(now + SILENCE), now).map(ToAgent::Busy),
            extend(&mut self.full_until, is_full.then_some(now + STAYS_FULL), now).map(ToAgent::Full),
        ]
    }

    pub(crate) fn is_full(&self) -> bool {
        self.full_until.is_some()
    }

    pub(crate) fn has_standing_backlog(&self, now: Instant) -> bool {
        self.backlog_since.is_some_and(|since| now - since >= HOLD_AFTER)
    }

    /// What a new link must be told.
    pub(crate) fn greeting(&self) -> [Option<ToAgent>; 2] {
        [self.busy_until.map(|_| ToAgent::Busy(true)), self.full_until.map(|_| ToAgent::Full(true))]
    }
}

/// Renews a state or lets it lapse. Returns whether it holds, if that has changed.
fn extend(until: &mut Option<Instant>, renewed: Option<Instant>, now: Instant) -> Option<bool> {
    let held = until.is_some();
    *until = renewed.or(until.filter(|&until| now < until));
    (until.is_some() != held).then_some(!held)
}
