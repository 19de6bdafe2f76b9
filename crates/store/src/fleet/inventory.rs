//! What an operator has declared about which hosts exist.
//!
//! A dead host looks like one that is cut off and still serving, and a host that has never registered looks like none at
//! all. Only a declaration tells them apart.
//!
//! | the host | the inventory names it | the inventory leaves it out |
//! | --- | --- | --- |
//! | has never registered, or was removed | It is *expected*: in doubt until its agent registers. | |
//! | has said goodbye | It is expected again after [`EXPIRE_MS`], since its machine is still there. | |
//! | is silent | | It is removed. |
//! | is up | | It stays. If it is not heard again, it is removed once it counts as silent. |
//!
//! An unconfirmed roster is one more expected host, [`RosterEntry::UNCONFIRMED`], which no inventory names.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use backtrail_api::{Declaration, FleetHost};
use backtrail_model::{HostId, HostInfo, RosterEntry, Text};
use serde::{Deserialize, Serialize};

use super::{DEPARTED_LISTED_MS, EXPIRE_MS, FORGET_MS, Fleet, Host, LONGEST_STEP_MS};

/// Times are on the fleet's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// `None` until the first inventory.
    named: Option<BTreeSet<Text>>,
    declared_ms: u64,
    /// The hosts that were up when the last inventory left them out, and have not been heard since.
    leaving: BTreeSet<HostId>,
    expected: BTreeMap<HostId, Text>,
    /// The hosts that were lately expected, and when that ended. Requests from before then keep their doubt.
    excused: BTreeMap<HostId, (Text, u64)>,
    /// The latest such time among the hosts that `excused` no longer lists.
    long_excused_ms: Option<u64>,
}

impl Inventory {
    /// Whether this host's roster entry comes from here.
    pub(super) fn speaks_for(&self, id: HostId) -> bool {
        self.expected.contains_key(&id) || self.excused.contains_key(&id)
    }

    pub(super) fn is_expected(&self, id: HostId) -> bool {
        self.expected.contains_key(&id)
    }

    /// The host's agent has registered, so the host answers for itself.
    pub(super) fn arrive(&mut self, id: HostId) {
        self.expected.remove(&id);
        self.excused.remove(&id);
    }

    /// Returns whether the host was not expected before.
    fn expect(&mut self, name: &Text) -> bool {
        self.excused.remove(&HostId::of(name));
        self.expected.insert(HostId::of(name), name.clone()).is_none()
    }
}

impl Fleet {
    pub fn declare(&mut self, declaration: Declaration, unix_ms: u64) {
        match declaration {
            Declaration::RosterInDoubt => {
                self.inventory.expect(&RosterEntry::UNCONFIRMED.into());
                self.inventory.leaving.clear();
                // A coordinator may hold a version from the history that was lost, so no such number may come again.
                self.roster_changes = (self.roster_changes + 1).max(unix_ms);
            }
            Declaration::RosterConfirmed => self.excuse(HostId::of(RosterEntry::UNCONFIRMED)),
            Declaration::Inventory(names) => self.take_inventory(names, unix_ms),
            Declaration::Rules(change) => {
                if let Some(rules) = self.rules.changed(change, unix_ms) {
                    self.rules = rules.into();
                }
            }
        }
    }

    fn take_inventory(&mut self, names: BTreeSet<Text>, unix_ms: u64) {
        // A host that a restored roster has as departed may have returned since the backup, so each name is news.
        let is_restored = self.inventory.is_expected(HostId::of(RosterEntry::UNCONFIRMED));
        let former = self.inventory.named.take().filter(|_| !is_restored).unwrap_or_default();
        let has_joined = |name: &&Text| self.hosts.get(&HostId::of(name)).is_some_and(|host| !host.deregistered);
        for name in names.difference(&former).filter(|name| !has_joined(name)) {
            self.roster_changes += u64::from(self.inventory.expect(name));
        }
        let unnamed = self.inventory.expected.iter().filter(|(_, name)| !names.contains(*name));
        unnamed.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.excuse(id));
        let left_out = self.hosts.iter().filter(|(_, host)| !host.deregistered && !names.contains(&host.info.name));
        self.inventory.leaving = left_out.map(|(&id, _)| id).collect();
        (self.inventory.named, self.inventory.declared_ms) = (Some(names), self.clock_ms);
        self.follow_inventory(unix_ms);
    }

    /// Applies the rows of the table that depend on time.
    pub(super) fn follow_inventory(&mut self, unix_ms: u64) {
        let (clock_ms, Inventory { leaving, declared_ms, excused, long_excused_ms, .. }) =
            (self.clock_ms, &mut self.inventory);
        // A report that was on its way does not show that the host has outlived the declaration.
        let is_unheard = |host: &Host| host.heard_clock_ms <= *declared_ms + LONGEST_STEP_MS;
        leaving.retain(|id| self.hosts.get(id).is_some_and(|host| !host.deregistered && is_unheard(host)));
        let gone: Vec<HostId> = leaving.extract_if(.., |id| self.hosts[id].is_away(clock_ms)).collect();
        let old = excused.extract_if(.., |_, (_, at_ms)| clock_ms - *at_ms >= DEPARTED_LISTED_MS);
        let latest = old.map(|(_, (_, at_ms))| at_ms).chain(*long_excused_ms).max();
        *long_excused_ms = latest.filter(|at_ms| clock_ms - at_ms < FORGET_MS);
        gone.into_iter().for_each(|id| self.take_out(id, unix_ms));
        for host in self.hosts.values().filter(|host| host.deregistered && clock_ms - host.heard_clock_ms >= EXPIRE_MS)
        {
            if self.inventory.named.as_ref().is_some_and(|named| named.contains(&host.info.name)) {
                self.roster_changes += u64::from(self.inventory.expect(&host.info.name));
            }
        }
    }

    /// An operator's removal is newer than the inventory that names the host.
    pub(super) fn strike_from_inventory(&mut self, id: HostId) {
        self.inventory.named.iter_mut().for_each(|named| named.retain(|name| HostId::of(name) != id));
        self.excuse(id);
    }

    fn excuse(&mut self, id: HostId) {
        if let Some(name) = self.inventory.expected.remove(&id) {
            self.inventory.excused.insert(id, (name, self.clock_ms));
            self.roster_changes += 1;
        }
    }

    fn absent_entry(&self, id: HostId, name: &Text) -> RosterEntry {
        let unknown =
            || RosterEntry { info: HostInfo { name: name.clone(), ..HostInfo::default() }, ..RosterEntry::default() };
        RosterEntry { departed: true, is_declared: true, ..self.hosts.get(&id).map_or_else(unknown, Host::entry) }
    }

    /// The expected hosts. An unconfirmed roster comes first, so that a list of bounded length has it.
    pub(super) fn expected_entries(&self) -> impl Iterator<Item = RosterEntry> {
        let (unconfirmed, expected) = (HostId::of(RosterEntry::UNCONFIRMED), &self.inventory.expected);
        let others = expected.iter().filter(move |(id, _)| **id != unconfirmed);
        let all = expected.get_key_value(&unconfirmed).into_iter().chain(others);
        all.map(|(&id, name)| RosterEntry { may_be_serving: true, ..self.absent_entry(id, name) })
    }

    /// The latest first.
    pub(super) fn excused_entries(&self) -> impl Iterator<Item = RosterEntry> {
        let dated = |(&id, (name, at_ms)): (&HostId, &(Text, u64))| RosterEntry {
            departed_ms_ago: self.at_least_ms_ago(*at_ms),
            ..self.absent_entry(id, name)
        };
        let mut excused = Vec::from_iter(&self.inventory.excused);
        excused.sort_by_key(|(_, (_, at_ms))| Reverse(*at_ms));
        excused.into_iter().map(dated)
    }

    pub(super) fn long_excused_ms_ago(&self) -> Option<u64> {
        self.inventory.long_excused_ms.map(|at_ms| self.at_least_ms_ago(at_ms))
    }

    /// Adds the inventory to the API's view, where an expected host is a silent one.
    pub(super) fn show_inventory(&self, view: &mut backtrail_api::Fleet) {
        let never_registered = |entry: &RosterEntry| {
            !RosterEntry::stands_for_many(&entry.info.name) && !self.hosts.contains_key(&HostId::of(&entry.info.name))
        };
        let hosts = self.expected_entries().filter(never_registered);
        view.hosts.extend(hosts.map(|entry| FleetHost { entry, ..FleetHost::default() }));
        view.inventory.clone_from(&self.inventory.named);
        view.is_unconfirmed = self.inventory.is_expected(HostId::of(RosterEntry::UNCONFIRMED));
    }
}

#[cfg(test)]
mod tests {
    use backtrail_model::Epoch;
    use backtrail_wire::store::Sync;

    use super::*;
    use crate::fleet::{MOST_EXCUSED_LISTED, MOST_EXPECTED_LISTED};

    /// Syncs each second, and hears these hosts each time.
    fn run(fleet: &mut Fleet, seconds: u64, heard: &[&str]) {
        let info = |&name: &&str| HostInfo { name: name.into(), epoch: Epoch(1), ..HostInfo::default() };
        let sync = Sync { registered: heard.iter().map(info).collect(), ..Sync::default() };
        (0..seconds).for_each(|_| fleet.sync(&sync, fleet.synced_unix_ms + 1000));
    }

    fn name(fleet: &mut Fleet, names: &[&str]) {
        fleet.declare(Declaration::Inventory(names.iter().map(|&name| name.into()).collect()), fleet.synced_unix_ms);
    }

    fn roster(fleet: &Fleet) -> Vec<String> {
        let show = |entry: RosterEntry| match (entry.departed, entry.may_be_serving) {
            (false, _) => entry.info.name.to_string(),
            (true, true) => format!("{} in doubt", entry.info.name),
            (true, false) => format!("{} left", entry.info.name),
        };
        BTreeSet::from_iter(fleet.roster().into_iter().map(show)).into_iter().collect()
    }

    #[test]
    fn a_named_host_is_in_doubt_until_it_registers() {
        let fleet = &mut Fleet::default();
        run(fleet, 1, &["a"]);
        let version = fleet.roster_version();
        name(fleet, &["a", "b"]);
        assert!(fleet.roster_version() > version);
        run(fleet, 3600, &["a"]);
        assert_eq!(roster(fleet), ["a", "b in doubt"]);
        assert_eq!(fleet.view(0).hosts.len(), 2);
        run(fleet, 1, &["a", "b"]);
        assert_eq!(roster(fleet), ["a", "b"]);
        assert!(fleet.view(0).hosts.iter().all(|host| host.abrupt_losses == 0 && host.entry.lost_epochs.is_empty()));
    }

    #[test]
    fn a_host_that_never_came_is_dated_by_the_inventory_that_drops_it() {
        let fleet = &mut Fleet::default();
        name(fleet, &["b"]);
        run(fleet, 100, &[]);
        name(fleet, &[]);
        let dates = |fleet: &Fleet| Vec::from_iter(fleet.roster().iter().map(|entry| entry.departed_ms_ago));
        assert_eq!((roster(fleet), dates(fleet)), (vec!["b left".into()], vec![0]));
        run(fleet, 1000, &[]);
        assert_eq!((roster(fleet), dates(fleet)), (vec![format!("{} left", RosterEntry::LEFT)], vec![998_000]));
    }

    #[test]
    fn an_inventory_removes_only_the_hosts_that_are_never_heard_again() {
        let fleet = &mut Fleet::default();
        run(fleet, 1, &["silent", "named"]);
        run(fleet, 20, &["dying", "live", "cut off later"]);
        name(fleet, &["named"]);
        assert_eq!(roster(fleet), ["cut off later", "dying", "live", "named", "silent left"]);
        run(fleet, 10, &["live", "cut off later"]);
        run(fleet, 60, &["live"]);
        assert_eq!(roster(fleet), ["cut off later", "dying left", "live", "named", "silent left"]);
        assert!(fleet.roster().iter().all(|entry| !entry.has_said_goodbye));
    }

    #[test]
    fn a_goodbye_stands_for_five_minutes_while_the_inventory_names_its_host() {
        let fleet = &mut Fleet::default();
        run(fleet, 1, &["a"]);
        name(fleet, &["a"]);
        fleet.sync(&Sync { departed: vec![HostId::of("a")], ..Sync::default() }, fleet.synced_unix_ms);
        name(fleet, &["a"]);
        assert_eq!(roster(fleet), ["a left"]);
        run(fleet, EXPIRE_MS / 1000, &[]);
        assert_eq!(roster(fleet), ["a in doubt"]);
        assert!(fleet.view(0).hosts[0].entry.may_be_serving);
        let version = fleet.roster_version();
        run(fleet, 1, &["a"]);
        assert_eq!((roster(fleet), fleet.roster_version() > version), (vec!["a".into()], true));
    }

    #[test]
    fn the_later_of_a_removal_and_an_inventory_counts() {
        let fleet = &mut Fleet::default();
        run(fleet, 1, &["a"]);
        name(fleet, &["a", "b"]);
        ["a", "b"].into_iter().for_each(|name| fleet.remove_host(HostId::of(name), fleet.synced_unix_ms));
        run(fleet, 400, &[]);
        assert_eq!(roster(fleet), ["a left", "b left"]);
        name(fleet, &["a", "b"]);
        assert_eq!(roster(fleet), ["a in doubt", "b in doubt"]);
    }

    #[test]
    fn a_roster_is_in_doubt_until_it_is_confirmed_or_an_inventory_comes() {
        for confirmation in [Declaration::RosterConfirmed, Declaration::Inventory(BTreeSet::new())] {
            let fleet = &mut Fleet::default();
            fleet.declare(Declaration::RosterInDoubt, 0);
            run(fleet, 3600, &["a"]);
            assert_eq!(roster(fleet), [format!("{} in doubt", RosterEntry::UNCONFIRMED), "a".into()]);
            assert!(fleet.view(0).is_unconfirmed && fleet.view(0).hosts.len() == 1);
            fleet.declare(confirmation, 0);
            assert_eq!(roster(fleet), [format!("{} left", RosterEntry::UNCONFIRMED), "a".into()]);
            assert!(!fleet.view(0).is_unconfirmed);
        }
    }

    #[test]
    fn a_goodbye_from_before_a_backup_does_not_stand_once_the_store_is_restored() {
        let fleet = &mut Fleet::default();
        run(fleet, 1, &["a"]);
        name(fleet, &["a"]);
        fleet.sync(&Sync { departed: vec![HostId::of("a")], ..Sync::default() }, fleet.synced_unix_ms);
        fleet.declare(Declaration::RosterInDoubt, 0);
        name(fleet, &["a"]);
        assert_eq!(roster(fleet), [format!("{} left", RosterEntry::UNCONFIRMED), "a in doubt".into()]);
    }

    /// A coordinator answers every round in the place of each entry that has left, so the entries are its work.
    #[test]
    fn a_long_inventory_that_is_corrected_leaves_a_short_roster_that_still_dates_the_doubt() {
        let fleet = &mut Fleet::default();
        let names = (0..100_000).map(|number| number.to_string().into()).chain(["last".into()]);
        fleet.declare(Declaration::Inventory(names.collect()), 0);
        name(fleet, &["last"]);
        run(fleet, 12, &[]);
        name(fleet, &[]);
        let listed = fleet.roster();
        assert_eq!(listed.len(), MOST_EXCUSED_LISTED + 1);
        let date = |name: &str| listed.iter().find(|entry| entry.info.name == name).map(|entry| entry.departed_ms_ago);
        assert_eq!([date("last"), date(RosterEntry::LEFT)], [Some(0), Some(10_000)]);
    }

    #[test]
    fn a_roster_lists_a_bounded_number_of_expected_hosts() {
        let fleet = &mut Fleet::default();
        fleet.declare(Declaration::Inventory((0..2000).map(|number| number.to_string().into()).collect()), 0);
        fleet.declare(Declaration::RosterInDoubt, 0);
        let listed = roster(fleet);
        assert_eq!(listed.len(), MOST_EXPECTED_LISTED + 1);
        assert!(
            [RosterEntry::OTHERS, RosterEntry::UNCONFIRMED].iter().all(|it| listed.contains(&format!("{it} in doubt")))
        );
    }
}
