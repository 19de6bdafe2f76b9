//! Who is in the fleet: what hosts say of themselves, and the store's roster.

use backtrail_model::{ClusterKey, Epoch, HostId, HostInfo, RosterEntry, Text};
use backtrail_wire::link::{Goodbye, Hello, ToAgent, UNNAMED_EXPORTERS};
use foldhash::HashSet;

use super::clock::RemoteClock;
use super::unkept::Duty;
use super::{Departure, Fleet, Host};
use crate::ids::HostIndex;
use crate::time::{HORIZON, Instant, LONG_AGO, Micros, NEVER, SILENCE, millis};

/// How long agents may take to dial a coordinator that has just started: their keep-alive probes take this long to find
/// that an old link is dead.
const REDIAL: Micros = millis(3000);
/// How long an agent that has no link may take to dial: twice its longest pause between tries.
const FIRST_DIAL: Micros = millis(2000);
/// How long an agent may keep a trigger for a coordinator that does not answer, before it offers it to one that does.
const FIRST_OFFER: Micros = millis(1300);
/// A host that first appears this long after all the others is a newcomer.
const FOUNDING_PAUSE: Micros = millis(2000);

impl Fleet {
    /// Finds or adds the host, or says why it cannot join.
    pub(super) fn admit(&mut self, name: &Text, now: Instant) -> Result<HostIndex, &'static str> {
        let id = HostId::of(name);
        match self.find(id) {
            Some(index) if self[index].info.name == *name => Ok(index),
            Some(_) => Err("its name has the same short ID as another host's; rename one of them"),
            None => {
                let index = self.vacant.pop().unwrap_or_else(|| {
                    self.hosts.push(Default::default());
                    self.hosts.len() as HostIndex - 1
                });
                let info = HostInfo { name: name.clone(), ..HostInfo::default() };
                self[index] = Host { id, info, down_since: now, admitted_at: now, ..Host::default() };
                // It may be one of the many that were expected.
                let owed = self.get(HostId::of(RosterEntry::OTHERS)).map(|others| others.watching.looks_unsent.clone());
                self[index].watching.looks_unsent = owed.unwrap_or_default();
                self.by_id.insert(id, index);
                Ok(index)
            }
        }
    }

    /// Takes a registration from the host itself.
    pub(super) fn hello(&mut self, index: HostIndex, hello: Hello, now: Instant) {
        let Hello { info, pool_made_at_ms, horizon_ms, stock_services, copy_ends_at_ms, lineage, .. } = hello;
        let host = &mut self[index];
        (host.keeps_stays, host.has_true_answers) = (hello.keeps_stays, hello.has_true_answers);
        host.is_unlisted |= host.stored_epoch.is_none() || host.is_listed_as_left || !host.may_return();
        host.is_registered &= host.info == info && host.departure.is_none();
        let has_said_goodbye = host.departure.take().is_some_and(|departure| departure.is_orderly);
        let after_goodbye =
            (has_said_goodbye && host.info.epoch != info.epoch).then(|| (info.epoch, host.crashed_at(now)));
        if !has_said_goodbye && ![info.epoch, Epoch::default()].contains(&host.info.epoch) {
            host.abrupt_epoch = Some(info.epoch);
        }
        host.is_forgotten = false;
        let is_known = |&(epoch, _): &(Epoch, Instant)| epoch == info.epoch && host.pool_made_at_ms == pool_made_at_ms;
        host.pool_heard_at = host.pool_heard_at.filter(is_known).or(Some((info.epoch, now)));
        (host.pool_made_at_ms, host.stock_services) = (pool_made_at_ms, stock_services);
        (host.horizon, host.copy_ends_at_ms) = (Some(millis(horizon_ms)), copy_ends_at_ms);
        let (is_new_pool, former) = (host.info.epoch != info.epoch, host.info.clone());
        let is_in_doubt = is_new_pool || host.pongs_wanted > 0;
        host.has_told_of_exporters = info.uncounted || (host.has_told_of_exporters && !is_new_pool);
        self.describe(index, info);
        self[index].after_goodbye = after_goodbye.or(self[index].after_goodbye);
        self[index].take_lineage(lineage, now);
        self.pass_on_exporters(index, &former);
        self[index].unfit = hello.unfit;
        self[index].uncounted_names = self[index].describe_uncounted();
        if is_in_doubt {
            self.challenge(index);
        }
    }

    /// A stock SDK outlives its agent's pool, and a new pool would not know of it until its next export. The message
    /// can be lost with its link, so each registration gets it again until the pool shows that it has had it.
    fn pass_on_exporters(&mut self, index: HostIndex, former: &HostInfo) {
        let host = &mut self[index];
        // The coordinator that registered the new pool may have died before it could pass them on.
        let may_not_know = former.epoch != host.info.epoch || !host.has_told_of_exporters;
        host.is_owed_exporters |= former.uncounted && may_not_know;
        host.is_owed_exporters &= !host.stock_services.iter().any(|service| service == UNNAMED_EXPORTERS);
        if host.is_owed_exporters {
            let delay_ms = host.info.export_delay_ms.max(former.export_delay_ms);
            (host.info.uncounted, host.info.export_delay_ms) = (true, delay_ms);
            self.has_changed = true;
            self.send(index, ToAgent::HadExporters { delay_ms });
        }
    }

    /// Asks for a sign that the host's pool has outlived the stored one. A link can outlast its pool, and a `Hello`
    /// can be read late, so only the answer to a ping that is sent from now on will do.
    fn challenge(&mut self, index: HostIndex) {
        let host = &mut self[index];
        let may_have_left = host.is_listed_as_left && host.link.is_some() && host.departure.is_none();
        if host.stored_epoch.is_none_or(|stored| stored == host.info.epoch) && !may_have_left {
            host.pongs_wanted = 0;
        } else {
            host.pongs_wanted = 1 + host.link.as_ref().map_or(0, |link| link.pings.len());
            self.send(index, ToAgent::Ping);
        }
    }

    /// Takes the store's roster. What a connected host says of itself is newer.
    pub(crate) fn load_roster(&mut self, version: u64, roster: Vec<RosterEntry>, now: Instant) {
        let is_first = std::mem::replace(&mut self.roster_version, version) == 0;
        let listed: HashSet<HostId> = roster.iter().map(|entry| HostId::of(&entry.info.name)).collect();
        for host in self.hosts.iter_mut().filter(|host| host.id != HostId::API && !listed.contains(&host.id)) {
            host.is_listed_as_left = false;
            let was_listed = std::mem::take(&mut host.is_registered);
            // The sync that brought this roster may be older than the host's join.
            let awaits_store = host.has_left_unregistered()
                || (host.stored_epoch.is_none() && host.departure.is_none() && host.info.epoch != Epoch::default());
            if host.link.is_none() && !awaits_store && (was_listed || now - host.down_since > HORIZON) {
                let departure = host.departure.get_or_insert(Departure { at: now, ..Departure::default() });
                departure.at = departure.at.min(now);
                host.is_forgotten = true;
            }
        }
        // The store may have been restored, and then lacks the hosts that joined after its backup until they dial.
        if is_first && roster.iter().any(|entry| entry.status_sequence > 0) {
            self.denies_from = now + FIRST_OFFER;
            self.doubt_roster(now + FIRST_DIAL);
        }
        roster.into_iter().for_each(|entry| self.take_entry(entry, now));
        self.has_changed = true;
        if is_first && !self.is_gathered() {
            self.excuse_until(now + REDIAL);
        }
    }

    /// The version that a sync names. An older one has the roster sent again, for a host that has failed to outlive its departure.
    pub(crate) fn settled_roster_version(&self, now: Instant) -> u64 {
        let has_left = |(_, host): (_, &Host)| {
            let is_challenged = host.is_listed_as_left && host.pongs_wanted > 0 && host.departure.is_none();
            is_challenged && host.link.as_ref().is_none_or(|link| link.is_long_unheard(now))
        };
        self.roster_version - u64::from(self.iter().any(has_left))
    }

    pub(crate) fn date_founding(&mut self, now: Instant) {
        let mut dates: Vec<Instant> = self.iter().map(|(_, host)| host.known_since(now)).collect();
        dates.sort_unstable();
        let founders = dates.chunk_by(|&earlier, &later| later - earlier < FOUNDING_PAUSE).next();
        self.founded_by = founders.and_then(<[Instant]>::last).map_or(now, |&last| last + FOUNDING_PAUSE / 2);
    }

    /// Whether every host has dialled this coordinator.
    pub(super) fn is_gathered(&self) -> bool {
        self.iter().all(|(_, host)| host.link.is_some() || host.departure.is_some())
    }

    fn take_entry(&mut self, entry: RosterEntry, now: Instant) {
        let Ok(index) = self.admit(&entry.info.name, now) else { return };
        let host = &mut self[index];
        let stored_epoch = entry.info.epoch;
        let is_replaced = host.stored_epoch.replace(stored_epoch) != Some(stored_epoch);
        let has_left = entry.departed && !entry.may_be_serving;
        let is_same_departure = has_left && host.is_listed_as_left && host.stored_sequence == entry.status_sequence;
        (host.stored_sequence, host.is_listed_as_left) = (entry.status_sequence, has_left);
        (host.is_unlisted, host.listed_unix_ms) = (host.is_unlisted && has_left, entry.listed_unix_ms);
        if let Some(report) = host.last_report(host.info.epoch).filter(|_| is_replaced) {
            self.send(index, report);
        }
        let host = &mut self[index];
        host.barred_epochs.clone_from(&entry.lost_epochs);
        host.is_forgotten = false;
        if entry.may_be_serving && !entry.is_declared && host.link.is_none() {
            host.silent_since = Some(now - millis(entry.departed_ms_ago));
        }
        if let Some(departure) = host.departure.as_mut().filter(|_| host.info.epoch == stored_epoch) {
            departure.is_unregistered &= entry.departed && entry.status_sequence < departure.status_sequence;
        }
        if host.has_been_back(&entry) {
            host.take_back_departure();
        }
        let has_said_goodbye = host.departure.as_ref().is_some_and(|departure| departure.farewell.is_some());
        // A pool that went away before it could register expires with the stored one. Its goodbye speaks only for itself,
        // and stands until another pool registers.
        let has_expired =
            if has_said_goodbye { is_replaced && !entry.departed } else { entry.departed && host.pongs_wanted > 0 };
        // A removal outranks every sign of life that came before it.
        let is_removed = has_left && !entry.has_said_goodbye && host.down_since < now - millis(entry.departed_ms_ago);
        let is_over = has_expired || (is_removed && !has_said_goodbye && !is_same_departure);
        let is_ours_newer = host.link.is_some() || (!host.is_registered && host.generation > 0 && !is_over);
        // A link can outlast its pool, and then the store's epoch is the live one.
        let is_ours_lost = entry.lost_epochs.contains(&host.info.epoch);
        if is_ours_newer && !is_ours_lost {
            host.is_registered = host.info == entry.info && (!entry.departed || has_said_goodbye);
            if is_replaced {
                self.pass_on_exporters(index, &entry.info);
            }
        } else if host.link.is_none() {
            if ![stored_epoch, Epoch::default()].contains(&host.info.epoch) {
                let follows_known_departure =
                    host.departure.is_some() && entry.lost_epochs.last() == Some(&host.info.epoch);
                (host.abrupt_epoch, host.watching.duty) =
                    ((!follows_known_departure).then_some(stored_epoch), Duty::Present);
            }
            // For a moment, the roster may be older than the goodbye.
            let stays = entry.departed || (has_said_goodbye && !is_replaced && now - host.down_since < REDIAL);
            let at = if entry.may_be_serving { NEVER } else { now - millis(entry.departed_ms_ago) };
            // The stay that this coordinator met has ended, and the roster has another.
            host.met_at.take_if(|_| has_said_goodbye && !stays && !is_replaced);
            let known = host.departure.take().filter(|known| !is_ours_lost && known.at != NEVER);
            let known = known.filter(|_| !entry.may_be_serving || has_said_goodbye && !is_replaced);
            // A declaration that the host exists is newer than its goodbye.
            let known = known.filter(|_| entry.info.name != RosterEntry::LEFT && !entry.is_declared);
            let listed = Departure {
                at,
                known_at: now,
                is_orderly: entry.has_said_goodbye,
                is_powering_off: entry.has_said_goodbye && !entry.has_left_for_good,
                status_sequence: entry.status_sequence,
                ..Departure::default()
            };
            host.departure = stays.then(|| known.unwrap_or(listed));
            // It is sent no rounds from now on, so its next link must get all that are still watched.
            host.linked_epoch.take_if(|_| stays);
            host.is_registered = true;
            self.describe(index, entry.info);
        }
        let lost = entry.lost_epochs.into_iter().chain((!is_ours_lost).then_some(stored_epoch));
        if lost.filter(|&epoch| self[index].lose(epoch)).count() > 0 {
            self[index].unknown_pool_at = Some(now);
        }
        // A goodbye that only others heard says nothing of this coordinator's watches.
        if entry.follows_goodbye
            && self[index].info.epoch == stored_epoch
            && self[index].abrupt_epoch != Some(stored_epoch)
        {
            self[index].after_goodbye = Some((stored_epoch, None));
        }
        if is_replaced || (self[index].info.epoch == stored_epoch && !is_same_departure) {
            self.challenge(index);
        }
    }

    pub(super) fn describe(&mut self, index: HostIndex, info: HostInfo) {
        let host = &mut self.hosts[index as usize];
        self.has_changed |= host.info != info;
        host.lost_epochs.retain(|&epoch| epoch != info.epoch);
        let former = std::mem::replace(&mut host.info, info);
        if former.epoch != host.info.epoch && former.epoch != Epoch::default() {
            host.lose(former.epoch);
            host.lost_services.extend(former.services);
            host.lost_unstored_at = host.unstored_at.take();
            host.clock = RemoteClock::default();
        }
    }

    /// Only the store can say whether the host of a goodbye that was read late has joined again.
    pub(crate) fn depart(&mut self, index: HostIndex, goodbye: Box<Goodbye>, now: Instant) {
        if now - self[index].clock.earliest(goodbye.sent_at_ms, now).instant() > SILENCE {
            self.doubt_roster(now);
        }
        // A host can leave before its first pong. Its pool and its losses would then all seem to be from this moment.
        if !self[index].clock.is_measured() {
            self[index].clock.note_pong(LONG_AGO, goodbye.sent_at_ms, now);
        }
        let host = &self[index];
        let has_rejoined =
            host.is_listed_as_left && host.pongs_wanted == 0 && host.stored_sequence < goodbye.status_sequence;
        let departure = Departure {
            at: now,
            known_at: now,
            is_orderly: true,
            is_powering_off: goodbye.is_powering_off,
            status_sequence: goodbye.status_sequence,
            is_unregistered: !host.is_registered && (host.stored_epoch != Some(host.info.epoch) || has_rejoined),
            farewell: Some(goodbye),
        };
        (self[index].departure, self.has_changed) = (Some(departure), true);
    }

    /// The store has ignored the host's goodbye, so its roster is the newer word.
    pub(crate) fn take_back_goodbye(&mut self, id: HostId) {
        let Some(index) = self.find(id).filter(|&index| self[index].departure.is_some()) else { return };
        self[index].take_back_departure();
        self.has_changed = true;
    }

    pub(crate) fn has_forgotten_hosts(&self) -> bool {
        self.hosts.iter().any(|host| host.is_forgotten)
    }

    /// Frees the places of forgotten hosts, apart from those that a trace still refers to.
    pub(crate) fn free_places(&mut self, in_use: &HashSet<HostIndex>) {
        for (index, host) in (0..).zip(&mut self.hosts) {
            if host.is_forgotten && !in_use.contains(&index) {
                self.by_id.remove(&std::mem::take(host).id);
                self.vacant.push(index);
                self.has_changed = true;
            }
        }
    }

    /// Brings the lookups up to date with the registrations.
    pub(crate) fn refresh(&mut self, key: ClusterKey) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let mut by_address = std::mem::take(&mut self.by_address);
        by_address.clear();
        // A host that has left gives its addresses up to those that are here.
        let mut hosts: Vec<_> = self.iter().collect();
        hosts.sort_by_key(|(_, host)| host.departure.is_some());
        for (index, host) in hosts {
            for address in host.info.addresses.iter().chain([&host.info.name]) {
                // A caller that redacts addresses sends the alias.
                for name in [address.clone(), key.conceal_address(address)] {
                    let owner = by_address.entry(name).or_insert(Some(index));
                    *owner = owner.filter(|&owner| owner == index || host.departure.is_some());
                }
            }
        }
        self.services = super::services::Services::of(self.hosts.iter().flat_map(|host| &host.info.services)).into();
        let present = self.hosts.iter().filter(|host| host.departure.is_none());
        (self.export_delay, self.by_address) =
            (present.map(|host| host.export_delay()).max().unwrap_or_default(), by_address);
    }
}
