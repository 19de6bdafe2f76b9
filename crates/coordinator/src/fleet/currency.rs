//! How current the roster behind a tally is.
//!
//! A seal holds as of some moment only if its tally has every host that the store had listed by then. An answered sync shows
//! that for the moment at which it was sent. See journal/a-seal-waits-for-its-roster.md.

use std::collections::VecDeque;

use backtrail_model::{HostId, RosterEntry};

use super::{Fleet, RemoteClock, StoreStep};
use crate::time::{HORIZON, Instant, LONG_AGO, millis};

/// The two moments on which a seal's search rests.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Footing {
    /// When the round that named the trace was called.
    pub as_of: Instant,
    /// When the search's last round was called, which fixed the hosts of its tally.
    pub tallied_at: Instant,
}

/// A time in which the store may have listed a host that this coordinator's tallies lacked.
#[derive(Clone, Copy, Debug)]
struct Lag {
    listed_from: Instant,
    tallied_from: Instant,
}

#[derive(Clone, Debug)]
pub(crate) struct Currency {
    /// When the last answered sync was sent.
    synced_at: Instant,
    /// Oldest first, each with the time at which a sync showed it.
    lags: VecDeque<(Instant, Lag)>,
}

impl Default for Currency {
    fn default() -> Self {
        Self { synced_at: LONG_AGO, lags: VecDeque::new() }
    }
}

impl Currency {
    /// Whether the search is known to have left out a host that the store may have listed by its `as_of`.
    pub(crate) fn refutes(&self, footing: Footing) -> bool {
        self.lags.iter().any(|(_, lag)| lag.listed_from < footing.as_of && footing.tallied_at <= lag.tallied_from)
    }

    /// Whether no later sync can refute the search.
    pub(crate) fn has_reached(&self, footing: Footing) -> bool {
        footing.as_of <= self.synced_at
    }

    /// When the last answered sync was sent, unless that was before `since`.
    pub(crate) fn synced_since(&self, since: Instant) -> Option<Instant> {
        Some(self.synced_at).filter(|&at| at >= since)
    }

    /// Call it for each answered sync, after [`Fleet::note_lags`]. A lag is kept for longer than any tally.
    pub(crate) fn note_sync(&mut self, sent_at: Instant) {
        self.synced_at = sent_at;
        while self.lags.pop_front_if(|(shown_at, _)| sent_at - *shown_at > HORIZON * 10).is_some() {}
    }
}

impl Fleet {
    /// Notes the hosts of a new roster that tallies have lacked. Call it before that roster is loaded.
    pub(crate) fn note_lags(&mut self, roster: &[RosterEntry], clock: (RemoteClock, StoreStep), now: Instant) {
        let lags = roster.iter().filter_map(|entry| self.lag(entry, clock, now));
        let joined = lags.reduce(|one, other| Lag {
            listed_from: one.listed_from.min(other.listed_from),
            tallied_from: one.tallied_from.max(other.tallied_from),
        });
        let lag = joined.filter(|_| self.roster_version != 0);
        lag.into_iter().for_each(|lag| self.currency.lags.push_back((now, lag)));
    }

    fn lag(&self, entry: &RosterEntry, (clock, step): (RemoteClock, StoreStep), now: Instant) -> Option<Lag> {
        let (host, synced_at) = (self.get(HostId::of(&entry.info.name)), self.currency.synced_at);
        let has_left = entry.departed && !entry.may_be_serving;
        if has_left && now - millis(entry.departed_ms_ago) < synced_at {
            return None;
        }
        let is_new_stay = ![0, host.map_or(0, |host| host.listed_unix_ms)].contains(&entry.listed_unix_ms);
        let tallied_from = match host {
            Some(host) if host.may_return() => host.met_at.filter(|_| is_new_stay)?,
            Some(_) if !is_new_stay && entry.info.name != RosterEntry::LEFT && has_left => return None,
            // The roster has yet to hear of a goodbye.
            Some(host) if !is_new_stay && host.departure.as_ref().is_some_and(|it| it.farewell.is_some()) => {
                return None;
            }
            _ => now,
        };
        let listed_at = if is_new_stay { clock.earliest(step.earliest(entry.listed_unix_ms), now).0 } else { LONG_AGO };
        Some(Lag { listed_from: listed_at.max(synced_at), tallied_from }).filter(|lag| lag.listed_from < tallied_from)
    }
}
