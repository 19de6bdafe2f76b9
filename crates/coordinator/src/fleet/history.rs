//! Asking each host for its *history*: the [notes](crate::notes) of followed slots from before they were followed.
//!
//! A history rides on a round's answer. A few hosts are asked in each round, so the rest of the answers stay prompt. A host gets
//! whole rounds until its history has come, and again after an outage that its new link's notes do not cover.

use backtrail_wire::link::RollCall;
use backtrail_wire::notes::Wanted;

use super::host::SentRound;
use super::{Fleet, Host, Rounds};
use crate::notes::{Basis, REMEMBERED};
use crate::time::{HORIZON, Instant, LONG_AGO, NEVER, SILENCE};

/// The histories that are on their way should have no more notes than this: about 20 MB.
const MOST_NOTES_ASKED_FOR: usize = 6_000_000;
/// Traces are narrowed by history once no more than one host in so many lacks it.
const STRAGGLER: usize = 20;

/// What the coordinator has of one pool's past.
#[derive(Clone, Copy, Debug)]
pub(crate) struct History {
    /// It has all the notes of the slots of this version.
    version: u64,
    /// Since then the pool has had every version that rounds rested on.
    whole_since: Instant,
    /// A history that is too large for a frame ends its link. So each one that is lost puts off the next try for longer.
    tries: u32,
    next_try_at: Instant,
}

impl Default for History {
    fn default() -> Self {
        Self { version: 0, whole_since: NEVER, tries: 0, next_try_at: LONG_AGO }
    }
}

impl History {
    /// Some notes may have been lost.
    pub(super) fn forget(&mut self) {
        (self.version, self.whole_since) = (0, NEVER);
    }
}

impl Host {
    /// A host that is meant to remember more than the notes reach is itself asked about each trace that may be older. So is an
    /// agent of version 11, which does not note a running visit again.
    pub(super) fn can_be_recalled(&self) -> bool {
        self.link.is_some() && self.horizon <= Some(HORIZON) && self.takes_noted_holds
    }

    pub(super) fn has_history_for(&self, basis: Basis) -> bool {
        let History { version, whole_since, .. } = self.watching.proxy.history;
        self.can_be_recalled() && version >= basis.version && whole_since < basis.since
    }

    fn owes_history(&self) -> bool {
        self.link.iter().flat_map(|link| &link.rounds).any(|sent| sent.recalls.is_some())
    }
}

impl Rounds {
    /// Call it as a round begins.
    pub(super) fn allow_recalls(&mut self, fleet: &Fleet, now: Instant) {
        if self.is_following {
            let version = self.notebook.recalled_version;
            let slots = self.notebook.slots_added_after(version);
            let each = self.notebook.history_len(if slots.is_empty() { &self.notebook.slots } else { &slots });
            let owing = fleet.iter().filter(|(_, host)| host.owes_history() && host.is_heard(now)).count();
            self.recalls_left = (MOST_NOTES_ASKED_FOR * fleet.len() / each.max(1)).max(1).saturating_sub(owing);
        }
    }

    /// Has the call ask for what the host's history lacks, if it is that host's turn. Returns the version that the answer completes.
    pub(super) fn recall(&mut self, host: &mut Host, call: &mut RollCall, now: Instant) -> Option<u64> {
        let history = host.watching.proxy.history;
        let is_due = self.is_following && history.version < self.notebook.version && history.next_try_at <= now;
        if !(is_due && self.recalls_left > 0 && host.can_be_recalled() && host.clock.is_measured())
            || host.owes_history()
        {
            return None;
        }
        let slots = self.notebook.slots_added_after(history.version);
        let since_ms = host.clock.remote_us(now - REMEMBERED, now) / 1000;
        self.recalls_left -= usize::from(!slots.is_empty());
        call.recall = (!slots.is_empty()).then(|| Box::new(Wanted { slots, since_ms }));
        let next_try_at = now + SILENCE * (1 << (2 * history.tries.min(8)));
        host.watching.proxy.history = History { tries: history.tries + 1, next_try_at, ..history };
        Some(self.notebook.version)
    }

    /// The link's thread has filed the history before the answer comes here.
    pub(super) fn take_history(&self, host: &mut Host, sent: SentRound, now: Instant) {
        let Some(version) = sent.recalls else { return };
        let history = &mut host.watching.proxy.history;
        let has_lagged = history.version < self.notebook.recalled_version;
        let whole_since = if has_lagged { now } else { history.whole_since.min(now) };
        *history = History { version, whole_since, ..History::default() };
    }

    pub(super) fn review_histories(&mut self, fleet: &Fleet, now: Instant) {
        if self.is_following && self.notebook.recalled_version < self.notebook.version {
            let heard = fleet.iter().filter(|(_, host)| host.can_be_recalled() && host.is_heard(now));
            let mut versions = Vec::from_iter(heard.map(|(_, host)| host.watching.proxy.history.version));
            versions.sort_unstable();
            let usual = versions.get(versions.len() / STRAGGLER).copied().unwrap_or_default();
            self.notebook.recalled_version = self.notebook.recalled_version.max(usual);
        }
    }
}
