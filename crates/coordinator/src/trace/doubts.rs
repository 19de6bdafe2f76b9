//! Why a host that nothing in the trace names is in doubt, in words. This needs the roll call, and none of the trace's facts.

use backtrail_model::{Doubt, Epoch, Gap, HostId, RosterEntry, Text};
use backtrail_proof::{Answer, RollCall, Search, Since};
use compact_str::format_compact;

use super::Common;
use super::reasons::{Finding, LOST_RECORDS, doubt};
use crate::fleet::Host;
use crate::time::{Instant, LONG_AGO, Micros};

const DROPPED: &str = "dropped records that may have been of this request";

pub(super) struct Doubts<'a> {
    pub roll: Option<&'a RollCall>,
    /// The losses that can explain what a host lacks.
    pub since: Since,
    /// The gaps of the revision that the seal builds on.
    pub stored: &'a [Gap],
    pub fired_at: Instant,
    pub common: &'a Common,
}

pub(super) fn has_dropped(answer: &Answer, since: Since) -> bool {
    answer.dropped_at >= Some(since.lost)
}

impl Doubts<'_> {
    pub(super) fn of_search(&self, search: &Search) -> Vec<Finding> {
        let each = search.doubts.iter().map(|&(host, cause)| self.of(host, cause));
        each.chain(search.has_many_stock_sdks.then(|| self.of_many_stock_sdks())).collect()
    }

    pub(super) fn of(&self, id: HostId, cause: Doubt) -> Finding {
        let answer = self.answer(id);
        let (cause, detail) = match cause {
            Doubt::NoCounts => {
                return self
                    .uncounted(id, "has an SDK that keeps no counts, so it may hold spans that this trace lacks");
            }
            Doubt::Crashed => self.lost_pool(id),
            Doubt::Evicted if answer.is_some_and(|it| has_dropped(it, self.since)) => (cause, Text::const_new(DROPPED)),
            Doubt::Evicted => (cause, Text::const_new(LOST_RECORDS)),
            Doubt::Unreachable if answer.is_none() && self.may_only_be_late(id) => {
                (Doubt::Late, Text::const_new(self.silence(id)))
            }
            _ => (cause, Text::const_new(self.silence(id))),
        };
        doubt(Some(id), cause, detail, LONG_AGO)
    }

    /// A live host with a stock SDK is waited for until its export is due.
    pub(super) fn uncounted(&self, id: HostId, words: &'static str) -> Finding {
        let (host, mut detail) = (self.common.fleet.get(id), Text::const_new(words));
        detail.extend(host.map(|host| &*host.uncounted_names).filter(|names| !names.is_empty()));
        let delay = host.filter(|host| host.link.is_some()).map_or(Micros::ZERO, Host::export_delay);
        doubt(Some(id), Doubt::NoCounts, detail, self.fired_at + delay)
    }

    pub(super) fn of_many_stock_sdks(&self) -> Finding {
        let detail = "any host whose SDK keeps no counts may hold more, and they are too many to list";
        doubt(None, Doubt::NoCounts, Text::const_new(detail), self.fired_at + self.common.fleet.export_delay())
    }

    fn may_only_be_late(&self, id: HostId) -> bool {
        let Common { fleet, now, .. } = self.common;
        fleet.get(id).is_some_and(|host| fleet.may_only_be_late(host, *now))
    }

    fn answer(&self, host: HostId) -> Option<&Answer> {
        self.roll?.answer(host)
    }

    fn silence(&self, id: HostId) -> &'static str {
        match self.common.fleet.get(id).map(|host| &host.info) {
            Some(info) if info.name == RosterEntry::UNCONFIRMED => {
                "the store was restored and its roster had not been confirmed, so a host that it lacks may hold spans"
            }
            Some(info) if info.epoch == Epoch::default() && !RosterEntry::stands_for_many(&info.name) => {
                "is in the inventory and its agent has never connected, so it may hold spans that this trace lacks"
            }
            _ => "did not answer the roll call, so it may hold spans that this trace lacks",
        }
    }

    /// A loss is dated by the host's next pool, which may be from long after the request.
    fn lost_pool(&self, host: HostId) -> (Doubt, Text) {
        let Common { fleet, store_clock, now, .. } = self.common;
        let first_pool_at = self.answer(host).and_then(|answer| answer.first_pool_at);
        let pool_lost_at = self.answer(host).and_then(|answer| answer.pool_lost_at);
        let lost_at = first_pool_at.or(pool_lost_at);
        // A stored gap speaks for a host that has not answered this roll call, or that answered it before its loss.
        let is_its_own = |gap: &&Gap| gap.host.as_deref().map(HostId::of) == Some(host) && pool_lost_at.is_none();
        let stored = |cause| self.stored.iter().filter(is_its_own).find(|gap| gap.cause == Some(cause));
        let joined = || stored(Doubt::Joined).filter(|_| first_pool_at.is_none());
        if let Some(Gap { cause: Some(cause), detail, .. }) = stored(Doubt::Crashed).or_else(joined) {
            return (*cause, detail.clone());
        }
        let when = lost_at.map(|at| store_clock.by(at, *now)).unwrap_or_default();
        let has_lost_none = lost_at.is_none() && fleet.get(host).is_some_and(|host| host.lost_epochs.is_empty());
        if first_pool_at.is_some() || has_lost_none {
            return (Doubt::Joined, format_compact!("joined the fleet{when}, so it cannot vouch for the time before"));
        }
        (Doubt::Crashed, format_compact!("lost its pool{when}, which may have held spans that this trace lacks"))
    }
}
