//! Triggers, offers and hits, and the asks that they lead to.

use backtrail_model::{Cause, Class, Crumb, Epoch, HostId, Trigger};
use backtrail_wire::link::ToAgent;

use super::collection::Collection;
use super::grants::FIRST_ALLOWANCE;
use super::walk::Stream;
use super::{Common, Shared};
use crate::fleet::{Fleet, Revisit};
use crate::ids::HostIndex;
use crate::time::SILENCE;

/// Whether the trigger's origin is known, or known to be outside the roster.
fn may_place(trigger: Trigger, fleet: &Fleet) -> bool {
    fleet.roster_version != 0 || trigger.id.host == HostId::API || fleet.find(trigger.id.host).is_some()
}

impl Collection {
    pub(crate) fn add_trigger(&mut self, trigger: Trigger, cause: Cause, count: u32, shared: &mut Shared) {
        // Its pins were made for a lower rank, which hosts give up first.
        if trigger.rank() > self.triggers.rank() {
            self.rolls.hold_at = self.rolls.hold_at.min(shared.now);
        }
        self.triggers.count_in(trigger, &cause, count, self.phase.is_committing());
        match may_place(trigger, &shared.fleet) {
            true => self.place_trigger(trigger, cause, shared),
            false => self.triggers.unplaced.push((trigger, cause)),
        }
        self.place_triggers(shared);
    }

    pub(super) fn place_triggers(&mut self, shared: &mut Shared) {
        let fleet = &shared.common().fleet;
        while let Some((trigger, cause)) = self.triggers.unplaced.pop_if(|(trigger, _)| may_place(*trigger, fleet)) {
            self.place_trigger(trigger, cause, shared);
        }
    }

    /// A rule's trigger shows its origin's part in the request, whoever passed it on. A manual or related one may be
    /// for any ID.
    fn place_trigger(&mut self, trigger: Trigger, cause: Cause, shared: &mut Shared) {
        let fleet = &shared.common().fleet;
        self.triggers.list(trigger, cause, fleet);
        let has_served = trigger.class != Class::Manual && !trigger.is_related();
        if let Some(origin) = fleet.find(trigger.id.host).filter(|_| has_served) {
            // The visit may have gone into an earlier pool than the trigger did.
            let lead = &mut self.stream(origin, shared).lead;
            [trigger.id.epoch, Epoch::default()].into_iter().for_each(|epoch| lead.name(epoch.tag()));
            self.visit(origin, shared);
        }
    }

    pub(super) fn stream(&mut self, index: HostIndex, shared: &Shared) -> &mut Stream {
        let id = shared.fleet.id_of(index);
        let stream = self.walk.entry(index, id);
        stream.is_stored |= self.base.as_ref().is_some_and(|base| base.has_host(id));
        stream
    }

    /// An offer is answered with an ask, at the next decision. Otherwise it would be repeated. `holder` is the
    /// epoch tag of the pool that made it, if that held records.
    pub(crate) fn offered_by(&mut self, index: HostIndex, holder: Option<u32>, shared: &mut Shared) {
        let fleet = &shared.common().fleet;
        let is_last_call = self.phase.last_call().is_some();
        let stream = self.stream(index, shared);
        // An open stream brings what is new unasked, so an offer on it says nothing more. A host repeats its offers on each
        // new link, and after the last call its answer to that says whether it has more.
        if let Some(epoch_tag) = holder
            && !stream.is_subscribed(fleet)
            && !(is_last_call && stream.generation != 0)
        {
            stream.lead.claim(epoch_tag);
            if is_last_call {
                stream.make_due();
            }
        }
        // An ask that is still on its way will do. Another would keep a slow host owing for ever.
        stream.is_offering |= !(stream.is_subscribed(fleet) && stream.asks_open() > 0);
        stream.is_wanted = true;
    }

    /// A pool says at a roll call that it holds records which it has not sent.
    pub(crate) fn hit(&mut self, index: HostIndex, epoch_tag: u32, is_unpinned: bool, shared: &mut Shared) {
        let fleet = &shared.common().fleet;
        self.renew_last_call(shared.common());
        let stream = self.stream(index, shared);
        if is_unpinned {
            stream.lead.claim_unpinned(epoch_tag)
        } else {
            stream.lead.claim(epoch_tag)
        }
        stream.make_due();
        stream.is_wanted = true;
        if !(stream.is_subscribed(fleet) && stream.asks_open() > 0) {
            self.ask(index, shared);
        }
    }

    /// A round that the trace was in has settled.
    pub(crate) fn note_settled_round(&mut self) {
        self.phase.end_rest_if(|_| true);
        // Few roll calls follow the last call, and the seal is due as soon as one has settled.
        if self.phase.last_call().is_some() {
            self.pace.allow_one();
        }
    }

    pub(crate) fn revisit(&mut self, revisit: Revisit) {
        self.history.next_revisit = self.history.next_revisit.max(Some(revisit));
    }

    pub(crate) fn lose_late_work(&mut self, index: HostIndex, shared: &Shared) {
        self.stream(index, shared).lead.evict();
        if !self.evidence.lost_late_work.contains(&index) {
            self.evidence.lost_late_work.push(index);
        }
    }

    pub(crate) fn lose_pin(&mut self, index: HostIndex) {
        self.walk.has_lost_pin = true;
        self.walk.get_mut(index).into_iter().for_each(Stream::lose_pin);
    }

    /// A trace that waited past its deadline with nothing to store needs a last call for what has now turned up.
    pub(super) fn renew_last_call(&mut self, Common { fleet, now, .. }: &Common) {
        let is_over = self.phase.last_call().is_some_and(|call| fleet.is_overdue(call.since + SILENCE, *now));
        if is_over && self.dates.last_records.is_none() {
            self.phase.cancel_last_call();
        }
    }

    /// Asks a host, or asks it again. One with no link is asked when it has one.
    pub(super) fn ask(&mut self, index: HostIndex, shared: &mut Shared) {
        let allowance = if self.phase.is_reading() { 0 } else { FIRST_ALLOWANCE };
        let Some((trigger, generation)) = self.triggers.for_asks().zip(shared.fleet.link_of(index)) else { return };
        let is_second_stream = ![0, generation].contains(&self.stream(index, shared).generation);
        self.evidence.has_stale_whole |= is_second_stream;
        self.walk.count_ask(index, generation, trigger.rank(), allowance);
        let links = if self.are_links_due() { self.triggers.links_of(shared.fleet[index].id) } else { Box::default() };
        shared.send(index, ToAgent::Ask { trace: self.trace, ticket: self.attempt.ticket, trigger, allowance, links });
    }

    /// Asks each host whose offer has no answer yet. Unless the store is being read, it also asks each wanted host that
    /// has no stream which may send, and each whose pin has a lower rank than a trace with no revision now has.
    pub(super) fn ask_wanted(&mut self, shared: &mut Shared) {
        let rank = self.triggers.for_asks().filter(|_| self.base.is_none()).map(|trigger| trigger.rank());
        for place in 0..self.walk.iter().len() {
            let stream = &self.walk.iter().as_slice()[place];
            let is_outranked = rank.is_some_and(|rank| stream.is_asked_below(rank));
            let may_send = stream.is_subscribed(&shared.fleet) && stream.allowed > 0 && !is_outranked;
            if stream.is_offering || (stream.is_wanted && !may_send && self.phase.is_collecting()) {
                self.ask(stream.host, shared);
            }
        }
    }

    fn are_links_due(&self) -> bool {
        self.triggers.is_newly_flagged() || (self.history.revisit.is_some() && self.triggers.was_related())
    }

    /// A host follows a span's links only as it sends that span for a flagged trace. So when a trace that is stored as related
    /// is flagged itself, all its hosts are asked again, and given back their links. One that is silent then does so at a revisit.
    pub(super) fn want_links(&mut self, shared: &Shared) {
        let Some(base) = self.base.as_ref().filter(|_| self.are_links_due()) else { return };
        let mut hosts = Vec::from_iter(base.hosts.iter().filter_map(|&id| shared.fleet.find(id)));
        hosts.extend(self.pass_on_links(&shared.fleet));
        for index in hosts {
            self.stream(index, shared).is_wanted = true;
        }
    }

    /// Gives the links of the hosts that have left to one that is heard, and returns that host. Any host can fire for them.
    fn pass_on_links(&mut self, fleet: &Fleet) -> Option<HostIndex> {
        let has_left = |&(id, _): &(HostId, _)| fleet.get(id).is_none_or(|host| !host.may_return());
        self.triggers.links.iter().find(|link| has_left(link))?;
        let heard = fleet.iter().filter(|(_, host)| host.departure.is_none() && host.link.is_some());
        let (index, heir) = heard.min_by_key(|(_, host)| host.quiet_since().map(std::cmp::Reverse))?;
        let orphans = Vec::from_iter(self.triggers.links.extract_if(.., has_left));
        self.triggers.keep_links(orphans.into_iter().map(|(_, trace)| (heir.id, trace)));
        Some(index)
    }

    pub(crate) fn follow(&mut self, crumbs: &[Crumb], shared: &mut Shared) {
        for &crumb in crumbs {
            if self.walk.has_followed(crumb) {
                continue;
            }
            match shared.fleet.find(crumb.host) {
                Some(index) => {
                    self.stream(index, shared).lead.name(crumb.epoch_tag);
                    self.walk.note_followed(crumb);
                    self.visit(index, shared);
                }
                None if shared.fleet.roster_version == 0 => self.walk.unplaced_crumbs.push(crumb),
                None => {}
            }
        }
    }

    /// Adds a host to the walk, unless a stored revision has its piece: then only an obligation brings it in.
    pub(super) fn visit(&mut self, index: HostIndex, shared: &mut Shared) {
        let stream = self.stream(index, shared);
        if !stream.is_stored && !std::mem::replace(&mut stream.is_wanted, true) && !self.phase.is_reading() {
            self.ask(index, shared);
        }
    }
}
