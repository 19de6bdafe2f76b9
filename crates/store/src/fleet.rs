//! The fleet's state: the roster, the ledger and manual triggers.
//!
//! [`Fleet`] is replicated, and changes only by [`Fleet::sync`], [`Fleet::trigger`], [`Fleet::tally`] and an operator's word.
//! [`Dispatcher`] is each node's own, and may be lost at any time.

mod absences;
mod account;
mod balancer;
mod books;
mod certificates;
mod counted;
mod dispatcher;
mod format_3;
mod goodbyes;
mod inventory;
#[cfg(test)]
mod ledger_tests;
mod lessons;
mod manual;
mod refused;
mod revivable;
mod roster;
mod running;
mod sealers;
mod stays;
#[cfg(test)]
mod tests;
mod thresholds;
mod twins;
mod unaccounted;
mod unnamed;
mod view;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

pub use backtrail_api::Declaration;
use backtrail_model::{Counts, Epoch, HostId, HostInfo, HostStatus, Ledger, RosterEntry, Text, TraceId, Trigger};
pub use backtrail_wire::store::EXPIRE_MS;
use backtrail_wire::store::{HostReport, SettledGoodbye, Sync};
use serde::{Deserialize, Serialize};

use self::absences::Absences;
use self::account::add;
use self::books::Books;
pub use self::books::{Answer, Claims, MemoryShard, Question, Questions, Tally};
pub use self::counted::{Count, Survey, by_class};
pub use self::dispatcher::Dispatcher;
pub use self::format_3::FormerSync;
use self::inventory::Inventory;
pub use self::refused::{Filed, Refusals, Row, Sifted, sift};
pub use self::thresholds::Thresholds;

/// A host that has left or been removed is forgotten after this long. One that is only silent may still be serving.
const FORGET_MS: u64 = backtrail_wire::stays::REMEMBERED_MS;
/// Each listed host costs every roll call and every open trace a little, and an inventory can name hosts that do not exist. So one
/// entry stands for the expected hosts beyond the first number, and one for the excused hosts beyond the second.
const MOST_EXPECTED_LISTED: usize = 1024;
const MOST_EXCUSED_LISTED: usize = 64;
/// A full roster makes room by forgetting departed hosts. Only live ones can keep a new host out.
const MAX_HOSTS: usize = 100_000;
/// Coordinators are told of a departed host by name for this long. Quiet hosts hold its traces for longer, so one entry
/// then stands for it and the others.
const DEPARTED_LISTED_MS: u64 = 10 * 60_000;
const KEPT_EPOCHS: usize = 8;
/// The most that one sync adds to the fleet's clock, so that hosts do not expire while no coordinator could hear them.
const LONGEST_STEP_MS: u64 = 2000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    /// The time for which coordinators have been syncing.
    clock_ms: u64,
    synced_unix_ms: u64,
    roster_changes: u64,
    hosts: BTreeMap<HostId, Host>,
    forgotten: Ledger,
    api: Ledger,
    pending: BTreeMap<u64, (TraceId, Trigger)>,
    /// The last manual triggers to get an outcome, so that one proposed twice fires once.
    settled: VecDeque<u64>,
    #[serde(default, with = "backtrail_model::version::Since::<10>")]
    lessons: lessons::Lessons,
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    late_stays: stays::LateStays,
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    running: running::Running,
    /// A snapshot holds them after the rest.
    #[serde(skip)]
    pub(crate) books: Books,
    #[serde(skip)]
    absences: Absences,
    #[serde(skip)]
    pub(crate) inventory: Inventory,
    #[serde(skip)]
    pub(crate) certificates: certificates::Certificates,
    #[serde(skip)]
    pub(crate) rules: std::sync::Arc<backtrail_model::fleet_rules::FleetRules>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Host {
    info: HostInfo,
    status: HostStatus,
    /// Lost epochs, oldest first. A report of one can still arrive through another coordinator.
    lost: Vec<(Epoch, HostStatus)>,
    /// The counts of epochs lost before those.
    retired: Ledger,
    /// How many epochs ended without a goodbye, so that their last moments are in no count.
    abrupt_losses: u32,
    deregistered: bool,
    expired: bool,
    heard_clock_ms: u64,
    reported_unix_ms: Option<u64>,
    /// As of its last goodbye.
    #[serde(default, with = "backtrail_model::version::Since::<10>")]
    has_left_for_good: bool,
    /// At most one for each of its pools, with its time of day.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    goodbyes_unix_ms: Vec<(SettledGoodbye, u64)>,
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    stay: stays::Stay,
}

impl Host {
    fn entry(&self) -> RosterEntry {
        let lost_epochs = self.lost.iter().map(|(epoch, _)| *epoch).collect();
        let (departed, may_be_serving) = (self.has_departed(), self.may_be_serving());
        RosterEntry { info: self.info.clone(), lost_epochs, departed, may_be_serving, ..RosterEntry::default() }
    }

    fn may_be_serving(&self) -> bool {
        self.expired && !self.deregistered
    }

    fn has_said_goodbye(&self, books: &Books) -> bool {
        self.deregistered && books.unknown((HostId::of(&self.info.name), self.info.epoch)).is_none()
    }

    fn has_departed(&self) -> bool {
        self.deregistered || self.expired
    }

    /// The lost pools and then the present one, each with its last status.
    fn pools(&self) -> impl Iterator<Item = (Epoch, &HostStatus)> {
        self.lost.iter().map(|(epoch, status)| (*epoch, status)).chain([(self.info.epoch, &self.status)])
    }
}

impl Fleet {
    pub fn sync(&mut self, sync: &Sync, unix_ms: u64) {
        self.open_books();
        self.apply(sync, unix_ms);
    }

    fn apply(&mut self, sync: &Sync, unix_ms: u64) {
        let second = self.clock_ms / 1000;
        let step_ms = unix_ms.saturating_sub(self.synced_unix_ms);
        self.absences.note_outage(self.clock_ms, step_ms.saturating_sub(LONGEST_STEP_MS));
        self.clock_ms += step_ms.min(LONGEST_STEP_MS);
        self.synced_unix_ms = unix_ms;
        self.make_room(&sync.registered);
        sync.registered.iter().for_each(|info| self.register(info));
        sync.statuses.iter().for_each(|report| self.report(report, sync.keeps_removals));
        sync.unregistered_pools.iter().for_each(|&origin| self.note_if_unregistered(origin));
        sync.departed.iter().for_each(|&id| self.take_goodbye(id, sync));
        sync.stays.iter().for_each(|stay| self.take_stay(stay));
        sync.settled_stays.iter().for_each(|(number, sealers)| self.late_stays.settle(*number, sealers));
        self.running.change(&sync.running, self.clock_ms);
        sync.settled_goodbyes.iter().for_each(|settled| self.settle_goodbye(settled));
        sync.manual_outcomes.iter().for_each(|(id, outcome)| self.settle(id.sequence, *outcome));
        self.lessons.save(&sync.lessons, unix_ms.saturating_mul(1000));
        if self.clock_ms / 1000 != second {
            self.expire();
            self.follow_inventory(unix_ms);
            self.absences.forget_old(self.clock_ms);
            self.late_stays.forget_old(self.clock_ms);
            self.forget_lost_visits();
        }
    }

    /// Returns whether the host was in the fleet. The roster dates its departure by this moment, since its last report may not
    /// have come.
    fn deregister(&mut self, id: HostId, left_unix_ms: u64) -> bool {
        let Some(host) = self.hosts.get_mut(&id).filter(|host| !host.deregistered) else { return false };
        (host.deregistered, host.heard_clock_ms) = (true, self.clock_ms);
        host.stay.end(left_unix_ms);
        self.roster_changes += 1;
        true
    }

    /// Takes an operator's word that the host is gone. Unlike a goodbye, that does not make its last report final.
    pub fn remove_host(&mut self, id: HostId, unix_ms: u64) {
        self.sync(&Sync::default(), unix_ms);
        self.strike_from_inventory(id);
        self.take_out(id, unix_ms);
    }

    fn take_out(&mut self, id: HostId, left_unix_ms: u64) {
        let (is_in_fleet, unix_ms) = (self.deregister(id, left_unix_ms), self.synced_unix_ms);
        if let Some(host) = self.hosts.get_mut(&id).filter(|_| is_in_fleet) {
            match std::mem::replace(&mut host.expired, true) {
                true => self.books.prolong((id, host.info.epoch), unix_ms),
                false => self.books.end((id, host.info.epoch), unix_ms, false),
            }
        }
    }

    /// Drops the statuses that would make a removal pass for a goodbye. Their triggers lie in the host's unknown stretch.
    pub fn screen_statuses(&self, sync: &mut Sync) {
        let is_removed = |host: &Host| host.deregistered && !host.has_said_goodbye(&self.books);
        let stays_removed =
            |host: &Host| is_removed(host) && sync.registered.iter().all(|it| it.name != host.info.name);
        sync.statuses.retain(|report| sync.keeps_removals || !self.hosts.get(&report.host).is_some_and(stays_removed));
    }

    /// Whether [`Fleet::sync`] would do more than move the clock by under a second.
    pub fn is_news(&self, sync: &Sync, unix_ms: u64) -> bool {
        let items = sync.registered.len() + sync.departed.len() + sync.statuses.len() + sync.manual_outcomes.len();
        let settled = sync.settled_goodbyes.len() + sync.settled_stays.len();
        items + settled + sync.lessons.len() + sync.stays.len() + sync.running.len() > 0
            || unix_ms.abs_diff(self.synced_unix_ms) >= 1000
    }

    /// Whether the sync registers a pool that is not its host's present one, or a host that has been removed.
    pub fn has_new_pool(&self, sync: &Sync) -> bool {
        sync.registered.iter().any(|info| self.epoch_of(info) != Some(info.epoch) || self.is_removed(info))
    }

    fn is_removed(&self, info: &HostInfo) -> bool {
        let host = self.hosts.get(&HostId::of(&info.name));
        host.is_some_and(|host| host.deregistered && !host.has_said_goodbye(&self.books))
    }

    fn epoch_of(&self, info: &HostInfo) -> Option<Epoch> {
        self.hosts.get(&HostId::of(&info.name)).map(|host| host.info.epoch)
    }

    fn register(&mut self, info: &HostInfo) {
        let id = HostId::of(&info.name);
        if self.hosts.len() >= MAX_HOSTS && !self.hosts.contains_key(&id) {
            return;
        }
        let before = self.hosts.get(&id).map(Host::entry);
        let new = || Host { info: info.clone(), heard_clock_ms: self.clock_ms, ..Host::default() };
        let host = self.hosts.entry(id).or_insert_with(new);
        if host.lost.iter().any(|(epoch, _)| *epoch == info.epoch) {
            return;
        }
        self.absences.hear(id, host, host.info.epoch != info.epoch, (self.clock_ms, self.synced_unix_ms));
        if before.is_none() || host.deregistered {
            host.stay.list(self.synced_unix_ms);
        }
        if host.deregistered && !host.has_said_goodbye(&self.books) {
            self.absences.hear_removed(id, host, (self.clock_ms, self.synced_unix_ms));
        }
        if host.info.epoch != info.epoch {
            host.lost.push((host.info.epoch, std::mem::take(&mut host.status)));
            host.reported_unix_ms = None;
            let has_said_goodbye = host.has_said_goodbye(&self.books);
            host.abrupt_losses += u32::from(!has_said_goodbye);
            self.books.end((id, host.info.epoch), self.synced_unix_ms, has_said_goodbye);
        }
        if host.lost.len() > KEPT_EPOCHS {
            let (epoch, status) = host.lost.remove(0);
            host.retired = add(host.retired, self.books.retire((id, epoch), status.ledger));
        }
        self.books.resume((id, info.epoch));
        self.inventory.arrive(id);
        (host.info, host.deregistered, host.expired, host.heard_clock_ms) = (info.clone(), false, false, self.clock_ms);
        self.roster_changes += u64::from(before != Some(host.entry()));
    }

    fn report(
        &mut self,
        &HostReport { host: id, epoch, ref status, ref open, unix_ms }: &HostReport,
        keeps_removals: bool,
    ) {
        let named = self.books.read_refusals((id, epoch), open);
        let Some(host) = self.hosts.get_mut(&id) else { return };
        let refused =
            |status: &HostStatus| status.ledger.iter().map(Counts::refused_total).fold(0, u64::saturating_add);
        if let Some((_, last)) = host.pools().find(|(pool, _)| *pool == epoch && self.books.is_open) {
            let counted = refused(status).saturating_sub(refused(last));
            self.books.unnamed.report((id, epoch), counted, named, self.synced_unix_ms);
            if status.dropped_records > last.dropped_records {
                self.books.accounts.entry((id, epoch)).or_default().note_drop(self.synced_unix_ms);
            }
        }
        if let Some((_, last)) = host.lost.iter_mut().find(|(lost, _)| *lost == epoch) {
            if status.sequence > last.sequence {
                *last = status.clone();
                self.books.report((id, epoch), open, unix_ms);
            }
        } else if host.info.epoch == epoch
            && (status.sequence > host.status.sequence || host.reported_unix_ms.is_none())
        {
            self.absences.hear(id, host, false, (self.clock_ms, self.synced_unix_ms));
            host.status = status.clone();
            (host.heard_clock_ms, host.reported_unix_ms) = (self.clock_ms, Some(self.synced_unix_ms));
            // A status may have been on its way for long, so only a registration brings back a host that has left.
            if !(keeps_removals && host.deregistered) {
                self.roster_changes += u64::from(std::mem::take(&mut host.expired));
                self.books.resume((id, epoch));
            }
            self.books.report((id, epoch), open, unix_ms);
        }
    }

    fn expire(&mut self) {
        let mut over = Vec::new();
        for (id, host) in &mut self.hosts {
            let silent_ms = self.clock_ms - host.heard_clock_ms;
            if silent_ms >= EXPIRE_MS && !host.expired {
                host.expired = true;
                self.books.end((*id, host.info.epoch), self.synced_unix_ms, host.deregistered);
                self.roster_changes += 1;
            }
            over.extend((host.deregistered && silent_ms >= FORGET_MS).then_some(*id));
        }
        over.into_iter().for_each(|id| self.forget(id));
    }

    /// Forgets as many departed hosts as the arriving ones need places: those that left, then those silent for longest.
    fn make_room(&mut self, arriving: &[HostInfo]) {
        let arriving: BTreeSet<HostId> = arriving.iter().map(|info| HostId::of(&info.name)).collect();
        let new = arriving.iter().filter(|id| !self.hosts.contains_key(id)).count();
        let Some(lacking @ 1..) = (self.hosts.len() + new).checked_sub(MAX_HOSTS) else { return };
        let departed = self.hosts.iter().filter(|(id, host)| host.has_departed() && !arriving.contains(id));
        let turn = |(id, host): (&HostId, &Host)| Reverse((host.may_be_serving(), host.heard_clock_ms, *id));
        let mut departed: BinaryHeap<_> = departed.map(turn).collect();
        std::iter::from_fn(|| departed.pop()).take(lacking).for_each(|Reverse((.., id))| self.forget(id));
    }

    /// Takes a host off the roster. Its counts stay in the ledger.
    fn forget(&mut self, id: HostId) {
        if let Some(host) = self.hosts.remove(&id) {
            let pools = host.pools().map(|(epoch, status)| self.books.retire((id, epoch), status.ledger));
            self.forgotten = pools.fold(add(self.forgotten, host.retired), add);
            self.roster_changes += 1;
        }
    }

    pub fn host_name(&self, id: HostId) -> Option<Text> {
        self.hosts.get(&id).map(|host| host.info.name.clone())
    }
}

#[test]
fn golden_snapshot() {
    backtrail_golden::versioned::<(Fleet, Books, unnamed::Unnamed, Inventory, Thresholds)>("fleet-snapshot");
    backtrail_golden::versioned::<certificates::Certificates>("fleet-certificates");
    backtrail_golden::fixed::<backtrail_model::fleet_rules::FleetRules>("fleet-rules");
    backtrail_golden::fixed::<unaccounted::Unaccounted>("fleet-unaccounted");
}
