//! The search for visits that nothing names: what the roll calls of all a trace's revisions have shown together.

use backtrail_model::{Doubt, HostId};
use serde::{Deserialize, Serialize};

use crate::roll_call::{RollCall, Since};
use crate::{Closing, Instant, Start};

/// More hosts with a stock SDK than this are not listed one by one: in a fleet of them that would dwarf every trace.
pub const MOST_LISTED: usize = 64;

/// Every visit that began between `since` and `until` is among the facts or leads, or ran on a host in doubt.
///
/// A revision stores it, and the next one goes on from `until`. So a host that has vouched for the start of a long
/// request is not asked to again, when it has long forgotten that time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Search {
    pub since: Since,
    pub until: Instant,
    /// Sorted. An answer can clear only [`Doubt::Unreachable`], and routes only [`Doubt::NoCounts`].
    pub doubts: Vec<(HostId, Doubt)>,
    /// Over [`MOST_LISTED`] hosts have a stock SDK that could have served the request.
    pub has_many_stock_sdks: bool,
    /// The hosts that evicted the trace after a revision had their piece. Sorted, and all among the doubts.
    pub evicting: Vec<HostId>,
}

impl Search {
    /// A search that has covered nothing yet.
    pub(crate) fn new(since: Since) -> Self {
        Self { since, until: Instant::MIN, doubts: Vec::new(), has_many_stock_sdks: false, evicting: Vec::new() }
    }

    pub(crate) fn reaches_back_to(&self, since: Since) -> bool {
        self.since.lost <= since.lost && self.since.forgot <= since.forgot
    }

    /// Once the entry is found, a loss from before it no longer counts. Each host in doubt must then answer again.
    pub(crate) fn narrowed_to(mut self, since: Since) -> Self {
        if std::mem::replace(&mut self.since, since).lost < since.lost {
            let lossy = self.doubts.iter_mut().filter(|(_, doubt)| *doubt != Doubt::NoCounts);
            lossy.for_each(|(_, doubt)| *doubt = Doubt::Unreachable);
        }
        self
    }

    /// Takes the answers of the hosts that were silent before. A roll call from before `until` vouches for too little: a
    /// coordinator that was paused may hold one, and build on another's later revision.
    pub(crate) fn clear_silent(&mut self, roll: &RollCall) {
        if roll.asked_at() < self.until {
            return;
        }
        for (host, doubt) in std::mem::take(&mut self.doubts) {
            match roll.answer(host).filter(|_| doubt == Doubt::Unreachable) {
                Some(answer) => {
                    let no_counts =
                        (answer.has_stock_sdk && answer.loss(self.since).is_none()).then_some(Doubt::NoCounts);
                    self.doubts.extend(answer.losses(self.since).chain(no_counts).map(|left| (host, left)));
                }
                None => self.doubts.push((host, doubt)),
            }
        }
    }

    /// Adds hosts that may have evicted a visit which no revision has, and tidies the doubts. Such a host says so only
    /// until the next revision is stored, so no later answer clears it.
    pub(crate) fn doubt_for_good(&mut self, evicting: impl Iterator<Item = HostId>) {
        self.evicting.extend(evicting);
        self.evicting.sort_unstable();
        self.evicting.dedup();
        self.doubts.extend(self.evicting.iter().map(|&host| (host, Doubt::Evicted)));
        self.doubts.sort_unstable();
        self.doubts.dedup();
    }

    pub(crate) fn count_as_unheard(&mut self, hosts: impl Iterator<Item = HostId>) {
        for doubt in hosts.map(|host| (host, Doubt::Unreachable)) {
            if let Err(place) = self.doubts.binary_search(&doubt) {
                self.doubts.insert(place, doubt);
            }
        }
    }

    /// Extends the search to the moment of a later roll call.
    pub(crate) fn extend(&mut self, roll: &RollCall) {
        self.doubts.extend(roll.unable(self.since, self.until));
        self.reach(roll);
    }

    /// Takes all that hosts have said since a verdict that rested on the roll call which named the trace, up to their answers to
    /// the one that closed it. That verdict must have found no part lacking, and must not have rested on routes.
    pub fn conclude(&mut self, closing: Closing<'_>, start: Start) {
        assert_eq!(self.until, closing.named.asked_at(), "the search has reached the first roll call");
        self.clear_silent(closing.named);
        self.doubts.extend(start.young_hosts(closing.last, Some(closing)).map(|host| (host, Doubt::Crashed)));
        self.close(closing, false);
    }

    /// Whether a stock SDK may have served the request.
    pub fn doubts_stock_sdks(&self) -> bool {
        self.has_many_stock_sdks || self.doubts.iter().any(|&(_, doubt)| doubt == Doubt::NoCounts)
    }

    /// Extends a search that has reached the roll call which named the trace to the one that closed it.
    pub(crate) fn close(&mut self, closing: Closing<'_>, lacks_a_part: bool) {
        let Closing { named, last } = closing;
        self.doubts
            .retain(|&(host, doubt)| doubt != Doubt::Unreachable || !named.awaits(host) || last.answer(host).is_none());
        self.doubts.extend(last.awaited().map(|host| (host, Doubt::Unreachable)));
        self.doubts.extend(closing.losses(self.since, lacks_a_part));
        self.reach(last);
        self.doubt_for_good(std::iter::empty());
    }

    /// Takes the roll call's hosts with a stock SDK, and its moment.
    fn reach(&mut self, roll: &RollCall) {
        let stock: Vec<_> = roll.stock_hosts().take(MOST_LISTED + 1).collect();
        match stock.len() > MOST_LISTED {
            true => self.has_many_stock_sdks = true,
            false => self.doubts.extend(stock.into_iter().map(|host| (host, Doubt::NoCounts))),
        }
        self.until = roll.asked_at();
    }
}

#[test]
fn only_an_answer_that_covers_the_whole_search_clears_a_silent_host() {
    for (asked_at, is_cleared) in [(4, false), (5, true)] {
        let doubts = vec![(HostId(1), Doubt::Unreachable)];
        let mut search = Search { until: Instant(5), doubts, ..Search::new(Since::at(Instant(0))) };
        let mut roll = RollCall::new(Instant(asked_at), [HostId(1)]);
        roll.hear(HostId(1), crate::Answer::default());
        search.clear_silent(&roll);
        assert_eq!(search.doubts.is_empty(), is_cleared);
    }
}

#[test]
fn a_host_that_joined_after_the_last_roll_call_answers_for_the_whole_search() {
    for (joined_at, doubts) in [(4, vec![]), (6, vec![(HostId(1), Doubt::Evicted)])] {
        let mut search = Search { until: Instant(5), ..Search::new(Since::at(Instant(0))) };
        let mut roll = RollCall::new(Instant(9), [HostId(1)]);
        roll.hear(
            HostId(1),
            crate::Answer { dropped_at: Some(Instant(2)), joined_at: Some(Instant(joined_at)), ..Default::default() },
        );
        search.extend(&roll);
        assert_eq!(search.doubts, doubts);
    }
}
