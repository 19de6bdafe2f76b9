//! The goodbyes from before a succession. The store remembers which sealers have dealt with each, and the others' watches need it judged.

use backtrail_model::{Epoch, HostId};
use foldhash::HashMap;

use super::{Inherited, OUTLIVED_BY, Unfinished};
use crate::fleet::watcher::{Turn, Watch};
use crate::fleet::{Fleet, Host, RemoteClock};
use crate::rulings::{Lost, Rulings};
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Goodbyes {
    /// By pool: the time, and the sealers that need nothing more.
    listed: HashMap<(HostId, Epoch), (Instant, Vec<u64>)>,
    /// Those of them that have yet to be looked at.
    unread: Vec<(HostId, Epoch)>,
    /// The store listed every goodbye that this coordinator had learnt of by then, if it can matter.
    listed_by: Instant,
}

impl Goodbyes {
    /// Whether the host is out of the roster by a goodbye that the sealer's watches need nothing more for.
    pub(super) fn is_settled(&self, host: &Host, sealer: u64, kept_until: Instant) -> bool {
        let Some(departure) = host.departure.as_ref().filter(|departure| departure.is_orderly) else { return false };
        let is_listed = |(_, settled): &(_, Vec<u64>)| settled.contains(&sealer);
        let is_earlier = departure.known_at <= self.listed_by;
        // An earlier one that was not heard here is ruled on from the store's list.
        kept_until >= departure.at + OUTLIVED_BY
            || is_earlier
                && (departure.farewell.is_none() || self.listed.get(&(host.id, host.info.epoch)).is_some_and(is_listed))
    }
}

impl Inherited {
    pub(super) fn list_goodbyes(&mut self, clock: RemoteClock, now: Instant) {
        let goodbyes = &mut self.dead.goodbyes;
        *goodbyes = Goodbyes { listed_by: self.succeeded.end, ..Goodbyes::default() };
        for (goodbye, unix_ms) in self.succession.iter().flat_map(|succession| &succession.goodbyes_unix_ms) {
            let (pool, at) = ((goodbye.host, goodbye.epoch), clock.latest(*unix_ms, now).instant());
            goodbyes.listed.insert(pool, (at, goodbye.sealers.clone()));
            goodbyes.unread.push(pool);
        }
    }

    /// The dead, once every host has answered for all their watches.
    pub(crate) fn finished_sealers(&self) -> impl Iterator<Item = u64> {
        self.dead.kept_until.keys().copied().filter(|_| self.watcher.watches().is_empty())
    }

    /// Rules on each listed goodbye that this coordinator does not have. Its host may have a new pool by now.
    pub(super) fn judge_listed_goodbyes(&mut self, fleet: &Fleet, rulings: &mut Rulings, now: Instant) {
        for (id, epoch) in std::mem::take(&mut self.dead.goodbyes.unread) {
            let Some(host) = fleet.get(id) else { continue };
            let departure = host.departure.as_ref().filter(|_| host.info.epoch == epoch);
            if departure.is_none_or(|departure| departure.farewell.is_none()) {
                let (at, settled) = &self.dead.goodbyes.listed[&(id, epoch)];
                let is_open = |watch: &Watch| {
                    !settled.contains(&watch.sealer) && self.dead.kept_until[&watch.sealer] < *at + OUTLIVED_BY
                };
                let (places, source) = (0..self.watcher.first_begun_after(*at), Unfinished(&self.dead, is_open));
                self.watcher.doubt(places, host, (Lost::Goodbye, *at), &mut Turn::new(&source, rulings, now));
            }
        }
    }

    /// Tells the store if the host's goodbye shows that it has kept the watches of the dead.
    pub(crate) fn review_duty(&mut self, host: &Host, rulings: &mut Rulings, now: Instant) {
        if !self.watcher.watches().is_empty()
            && self.watcher.review_duty(host, &mut Turn::new(&self.dead, rulings, now))
        {
            self.settled_goodbyes.extend(host.settled_goodbye(self.dead.kept_until.keys().copied().collect()));
        }
    }
}
