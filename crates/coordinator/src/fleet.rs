//! The hosts: who they are, whether they answer, and what each may have lost.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use backtrail_model::{Epoch, HostId, HostInfo, RosterEntry, Text};
use backtrail_wire::link::ToAgent;
use foldhash::HashMap;

use crate::credit::Window;
use crate::evidence::{Sent, ServiceId};
use crate::time::{LONG_AGO, PATIENCE_UNNAMED, PAUSE, SILENCE, Time, millis};
use backtrail_model::fetch::fetch_end;

/// A host's place in the fleet's table.
pub(crate) type HostIndex = u32;

/// Hosts get their frames at this many moments of the flush interval, chosen by their ID. So an agent wakes once for all
/// its coordinators, and no queue in the network gets a whole fleet's frames at once.
pub(crate) const PHASES: usize = 32;
/// Further hosts are rejected.
const MAX_HOSTS: usize = 200_000;
const LOST_EPOCHS_KEPT: usize = 8;
/// A host's last loss is rounded up by this much, so that one that evicts steadily is rarely sorted again.
const LOSS_STEP: Time = millis(20);

/// One connection from an agent. The caller numbers them, and never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

#[derive(Debug)]
pub(crate) struct Link {
    pub id: LinkId,
    pub outbox: Vec<ToAgent>,
    /// The outbox holds something that a walk is waiting for.
    pub urgent: bool,
    /// When each unanswered ping was sent.
    pub pings: VecDeque<Time>,
    pub heard_at: Time,
    /// When it last answered after a long silence.
    pub resumed_at: Time,
    pub window: Window,
    /// Roll calls before this one have been sent.
    pub next_round: u64,
}

#[derive(Debug)]
pub(crate) struct Host {
    pub id: HostId,
    pub info: HostInfo,
    /// Sorted. It is replaced whenever the host's services change.
    pub services: Arc<[ServiceId]>,
    /// Every other pool that is known of. Until `info` is registered, one of them may prove to be the live one.
    pub lost_epochs: Vec<Epoch>,
    /// The pools that the store's roster shows as lost, which never come back, and the one that it shows as live.
    pub barred_epochs: Vec<Epoch>,
    stored_epoch: Option<Epoch>,
    /// Epochs have no order. Once this many more pings are answered, `info`'s pool is known to have outlived the
    /// stored one.
    pongs_wanted: usize,
    pub departed: bool,
    /// The store's roster has `info`.
    pub registered: bool,
    /// Apart, since it changes with every frame, and other cores read the rest.
    pub link: Option<Box<Link>>,
    /// Counts the host's links from one, and so names each one's streams.
    pub generation: u32,
    down_since: Time,
    pool_born: Time,
    /// The last moment at which a record may have been written that the host neither holds nor remembers.
    pub lost_at: Time,
    /// The same, leaving out the loss of a pool.
    pub dropped_at: Time,
}

impl Host {
    /// Since when the host has owed an answer without being heard.
    pub(crate) fn quiet_since(&self) -> Option<Time> {
        match &self.link {
            Some(link) => link.pings.front().map(|&sent| sent.max(link.heard_at)),
            None => Some(self.down_since),
        }
    }

    pub(crate) fn is_silent(&self, now: Time) -> bool {
        self.link.is_none() || self.quiet_since().is_some_and(|since| now - since >= SILENCE)
    }

    /// Call it when anything comes from the host.
    pub(crate) fn note_resumption(&mut self, now: Time) {
        if self.quiet_since().is_some_and(|since| now - since >= PAUSE) {
            self.link.iter_mut().for_each(|link| link.resumed_at = now);
        }
    }

    /// Whether it was paused or cut off after this time, so that the delay of an answer says nothing about load.
    pub(crate) fn has_paused_since(&self, time: Time) -> bool {
        self.link.as_ref().is_some_and(|link| link.resumed_at > time)
    }

    /// Whether it has been quiet for a while, and owes nothing that would show it to be silent.
    pub(crate) fn is_idle(&self, now: Time) -> bool {
        let is_idle = |link: &Link| link.pings.is_empty() && link.outbox.is_empty() && now - link.heard_at > SILENCE;
        self.link.as_deref().is_some_and(is_idle)
    }

    pub(crate) fn has_lost(&self, epoch_tag: u32) -> bool {
        epoch_tag != self.info.epoch.tag() && self.lost_epochs.iter().any(|epoch| epoch.tag() == epoch_tag)
    }

    /// Whether the host's pool replaced an earlier one after `time`.
    pub(crate) fn lost_pool_since(&self, time: Time) -> bool {
        !self.lost_epochs.is_empty() && self.pool_born >= time
    }

    /// A new pool counts the rings that it finds cut short as dropped, which is part of the same loss.
    pub(crate) fn has_dropped_from_this_pool(&self) -> bool {
        self.dropped_at > self.pool_born + millis(1000)
    }

    pub(crate) fn runs(&self, service: ServiceId) -> bool {
        self.services.binary_search(&service).is_ok()
    }

    pub(crate) fn take_pong(&mut self) {
        if self.link.as_mut().and_then(|link| link.pings.pop_front()).is_some() {
            self.pongs_wanted = self.pongs_wanted.saturating_sub(1);
        }
    }

    /// Whether the store has yet to take the pool that is on the link, and would drop its reports.
    pub(crate) fn is_joining(&self) -> bool {
        self.link.is_some()
            && self.stored_epoch != Some(self.info.epoch)
            && !self.barred_epochs.contains(&self.info.epoch)
    }

    pub(crate) fn should_register(&self) -> bool {
        !self.registered && !self.departed && self.pongs_wanted == 0
    }

    fn lose(&mut self, epoch: Epoch) {
        if epoch != self.info.epoch && !self.lost_epochs.contains(&epoch) {
            self.lost_epochs.push(epoch);
            self.lost_epochs.drain(..self.lost_epochs.len().saturating_sub(LOST_EPOCHS_KEPT));
        }
    }
}

/// Lookups derived from every host's registration.
#[derive(Debug, Default)]
struct Directory {
    /// `None` where several hosts claim the address.
    by_address: HashMap<Text, Option<HostIndex>>,
    export_delays: HashMap<ServiceId, Time>,
    export_delay: Time,
    uncounted: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Fleet {
    pub hosts: Vec<Host>,
    by_id: HashMap<HostId, HostIndex>,
    directory: Directory,
    directory_is_stale: bool,
    losses: BTreeSet<(Time, HostIndex)>,
    /// Zero until the store's roster has been read. Before that no roll call can be whole.
    pub roster_version: u64,
    /// Until then, the roster's live hosts may still be dialling this coordinator, which has just started.
    pub gathering_until: Time,
    /// By phase, the hosts whose outbox may hold something.
    pub to_flush: [Vec<HostIndex>; PHASES],
}

impl std::ops::Index<HostIndex> for Fleet {
    type Output = Host;

    fn index(&self, index: HostIndex) -> &Host {
        &self.hosts[index as usize]
    }
}

impl std::ops::IndexMut<HostIndex> for Fleet {
    fn index_mut(&mut self, index: HostIndex) -> &mut Host {
        &mut self.hosts[index as usize]
    }
}

impl Fleet {
    pub(crate) fn find(&self, id: HostId) -> Option<HostIndex> {
        self.by_id.get(&id).copied()
    }

    pub(crate) fn indices(&self) -> std::ops::Range<HostIndex> {
        0..self.hosts.len() as HostIndex
    }

    /// The one host that a dialled `name`, `ip` or either with `:port` stands for.
    pub(crate) fn dialled_by(&self, sent: &Sent) -> Option<HostIndex> {
        let dialled = &sent.target.as_ref()?.dialled;
        let known = |address: &str| self.directory.by_address.get(address).copied();
        known(dialled).or_else(|| known(dialled.rsplit_once(':')?.0.trim_matches(['[', ']']))).flatten()
    }

    /// The longest that an SDK may hold a span of the service, or with `None` of any service.
    pub(crate) fn export_delay(&self, service: Option<ServiceId>) -> Time {
        service.map_or(self.directory.export_delay, |service| {
            self.directory.export_delays.get(&service).copied().unwrap_or(0)
        })
    }

    pub(crate) fn has_service(&self, service: ServiceId) -> bool {
        self.directory.export_delays.contains_key(&service)
    }

    /// Whether some host takes spans from an SDK that could lose them without a sign.
    pub(crate) fn has_uncounted_spans(&self) -> bool {
        self.directory.uncounted
    }

    /// The hosts that cannot say "no" about a trace born at `time`.
    pub(crate) fn lossy_since(&self, time: Time) -> impl Iterator<Item = HostIndex> + '_ {
        self.losses.range((time, 0)..).map(|&(_, index)| index)
    }

    pub(crate) fn note_loss(&mut self, index: HostIndex, time: Time) {
        let known = self[index].lost_at;
        if time > known {
            self.losses.remove(&(known, index));
            self[index].lost_at = time + LOSS_STEP;
            self.losses.insert((time + LOSS_STEP, index));
        }
    }

    /// Queues a message, unless the host has no link.
    pub(crate) fn send(&mut self, index: HostIndex, message: ToAgent) {
        let Host { id, link: Some(link), .. } = &mut self.hosts[index as usize] else { return };
        if link.outbox.is_empty() {
            self.to_flush[id.0 as usize % PHASES].push(index);
        }
        link.urgent |= !matches!(message, ToAgent::Release { ticket: Some(_), .. } | ToAgent::Credit(_));
        link.outbox.push(message);
        fetch_end(&link.outbox);
    }

    /// Finds or adds the host, or says why it cannot join.
    pub(crate) fn admit(&mut self, name: &Text, now: Time) -> Result<HostIndex, &'static str> {
        let id = HostId::of(name);
        match self.find(id) {
            Some(index) if self[index].info.name == *name => Ok(index),
            Some(_) => Err("its name has the same short ID as another host's; rename one of them"),
            None if self.hosts.len() >= MAX_HOSTS => Err("the fleet is at its limit of hosts"),
            None => {
                self.by_id.insert(id, self.hosts.len() as HostIndex);
                self.hosts.push(Host {
                    id,
                    info: HostInfo { name: name.clone(), ..HostInfo::default() },
                    services: Arc::default(),
                    lost_epochs: Vec::new(),
                    barred_epochs: Vec::new(),
                    stored_epoch: None,
                    pongs_wanted: 0,
                    departed: false,
                    registered: false,
                    link: None,
                    generation: 0,
                    down_since: now,
                    pool_born: LONG_AGO,
                    lost_at: LONG_AGO,
                    dropped_at: LONG_AGO,
                });
                Ok(self.hosts.len() as HostIndex - 1)
            }
        }
    }

    pub(crate) fn connect(&mut self, index: HostIndex, id: LinkId, now: Time) {
        let host = &mut self[index];
        host.generation += 1;
        let (outbox, pings, window) = (Vec::new(), VecDeque::new(), Window::default());
        host.link = Some(Box::new(Link {
            id,
            outbox,
            urgent: false,
            pings,
            heard_at: now,
            resumed_at: LONG_AGO,
            window,
            next_round: 0,
        }));
    }

    pub(crate) fn disconnect(&mut self, index: HostIndex, now: Time) -> Option<Box<Link>> {
        let host = &mut self[index];
        host.down_since = host.quiet_since().unwrap_or(now);
        host.link.take()
    }

    /// Takes a registration from the host itself.
    pub(crate) fn hello(&mut self, index: HostIndex, info: HostInfo, pool_born: Time) {
        let host = &mut self[index];
        host.registered &= host.info == info && !host.departed;
        host.departed = false;
        host.pool_born = pool_born;
        let is_in_doubt = host.info.epoch != info.epoch || host.pongs_wanted > 0;
        self.describe(index, info);
        self.note_lost_pool(index);
        if is_in_doubt {
            self.challenge(index);
        }
    }

    /// Asks for a sign that the host's pool has outlived the stored one. A link can outlast its pool, and a `Hello`
    /// can be read late, so only the answer to a ping that is sent from now on will do.
    fn challenge(&mut self, index: HostIndex) {
        let host = &mut self[index];
        if host.stored_epoch.is_none_or(|stored| stored == host.info.epoch) {
            host.pongs_wanted = 0;
        } else {
            host.pongs_wanted = 1 + host.link.as_ref().map_or(0, |link| link.pings.len());
            self.send(index, ToAgent::Ping);
        }
    }

    /// Takes the store's roster. What a connected host says of itself is newer.
    pub(crate) fn load_roster(&mut self, version: u64, roster: Vec<RosterEntry>, now: Time) {
        if std::mem::replace(&mut self.roster_version, version) == 0 {
            self.gathering_until = now + PATIENCE_UNNAMED;
        }
        // A host that is in neither the roster nor a link has been forgotten by the store.
        self.hosts
            .iter_mut()
            .filter(|host| host.link.is_none() && host.registered)
            .for_each(|host| host.departed = true);
        for entry in roster {
            let Ok(index) = self.admit(&entry.info.name, now) else { continue };
            let host = &mut self[index];
            let stored_epoch = entry.info.epoch;
            let is_replaced = host.stored_epoch.replace(stored_epoch) != Some(stored_epoch);
            host.barred_epochs.clone_from(&entry.lost_epochs);
            // A pool that went away before it could register expires with the stored one.
            let has_expired = entry.departed && host.pongs_wanted > 0;
            let is_ours_newer = host.link.is_some() || (!host.registered && host.generation > 0 && !has_expired);
            // A link can outlast its pool, and then the store's epoch is the live one.
            let is_ours_lost = entry.lost_epochs.contains(&host.info.epoch);
            if is_ours_newer && !is_ours_lost {
                host.registered = host.info == entry.info && !entry.departed;
            } else if host.link.is_none() {
                (host.registered, host.departed) = (true, entry.departed);
                self.describe(index, entry.info);
            }
            let lost = entry.lost_epochs.into_iter().chain((!is_ours_lost).then_some(stored_epoch));
            lost.for_each(|epoch| self[index].lose(epoch));
            self.note_lost_pool(index);
            if is_replaced || self[index].info.epoch == stored_epoch {
                self.challenge(index);
            }
        }
    }

    fn describe(&mut self, index: HostIndex, info: HostInfo) {
        let host = &mut self.hosts[index as usize];
        self.directory_is_stale |= host.info != info;
        if host.info.services != info.services {
            let mut services: Vec<_> = info.services.iter().map(|name| ServiceId::of(name.as_bytes())).collect();
            services.sort_unstable();
            services.dedup();
            host.services = services.into();
        }
        host.lost_epochs.retain(|&epoch| epoch != info.epoch);
        let former = std::mem::replace(&mut host.info, info).epoch;
        if former != Epoch::default() {
            host.lose(former);
        }
    }

    /// A host's first pool lost nothing by beginning; a later one did.
    fn note_lost_pool(&mut self, index: HostIndex) {
        if !self[index].lost_epochs.is_empty() {
            self.note_loss(index, self[index].pool_born);
        }
    }

    /// Brings the lookups up to date with the registrations.
    pub(crate) fn refresh(&mut self) {
        if !std::mem::take(&mut self.directory_is_stale) {
            return;
        }
        let mut directory = Directory::default();
        for (index, host) in self.indices().zip(&self.hosts) {
            for address in host.info.addresses.iter().chain([&host.info.name]) {
                let owner = directory.by_address.entry(address.clone()).or_insert(Some(index));
                *owner = owner.filter(|&owner| owner == index);
            }
            let delay = if host.departed { 0 } else { millis(host.info.export_delay_ms.into()) };
            for &service in host.services.iter() {
                let longest = directory.export_delays.entry(service).or_default();
                *longest = delay.max(*longest);
            }
            directory.export_delay = directory.export_delay.max(delay);
            directory.uncounted |= host.info.uncounted && !host.departed;
        }
        self.directory = directory;
    }
}
