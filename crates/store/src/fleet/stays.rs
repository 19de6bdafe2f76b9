//! When each host's [stay](backtrail_wire::stays) began, and the stays that the roster lacked for a time.
//!
//! Each host has one cursor, `covered_from_unix_ms`. From then on the host was in the roster or in a [`LateStay`]. A coordinator
//! that tells of an earlier start moves the cursor back, and the difference becomes a late stay.

use backtrail_model::HostId;
use backtrail_wire::stays::{IN_TIME_MS, LateStay, REMEMBERED_MS, ToldStay};
use serde::{Deserialize, Serialize};

use super::absences::INHERITED_MS;
use super::{Fleet, MAX_HOSTS};

/// All zero for a host that joined before cluster version 12.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stay {
    /// When the roster took it.
    pub listed_unix_ms: u64,
    covered_from_unix_ms: u64,
    /// When the host last left the roster. A stay that began before then does not bring it back.
    pub left_unix_ms: u64,
}

impl Stay {
    pub fn list(&mut self, unix_ms: u64) {
        (self.listed_unix_ms, self.covered_from_unix_ms) = (unix_ms, unix_ms);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LateStays {
    count: u64,
    /// Each with the fleet's clock when it was made. It is listed for as long as a seal can need an heir.
    listed: Vec<(LateStay, u64)>,
}

impl LateStays {
    pub fn settle(&mut self, number: u64, sealers: &[u64]) {
        let Ok(place) = self.listed.binary_search_by_key(&number, |(stay, _)| stay.number) else { return };
        let settled_for = &mut self.listed[place].0.settled_for;
        settled_for.extend(sealers);
        settled_for.sort_unstable();
        settled_for.dedup();
    }

    pub fn forget_old(&mut self, clock_ms: u64) {
        self.listed.retain(|(_, made_ms)| clock_ms - made_ms <= INHERITED_MS);
    }

    pub fn all(&self) -> Vec<LateStay> {
        self.listed.iter().map(|(stay, _)| stay.clone()).collect()
    }
}

impl Fleet {
    pub(super) fn take_stay(&mut self, &ToldStay { ref info, has_left, is_heard, began_unix_ms }: &ToldStay) {
        let (id, unix_ms) = (HostId::of(&info.name), self.synced_unix_ms);
        let known = self.hosts.get(&id);
        let is_over = began_unix_ms.saturating_add(IN_TIME_MS) < known.map_or(0, |host| host.stay.left_unix_ms);
        // A goodbye is dated by its arrival, so the stay of the roster's own pool may still have a part that nothing covers.
        let may_be_last = known.is_some_and(|host| host.info.epoch == info.epoch && (host.deregistered || !has_left));
        if is_over && !may_be_last || unix_ms.saturating_sub(began_unix_ms) >= REMEMBERED_MS {
            return;
        }
        let is_new = known.is_none_or(|host| host.deregistered && began_unix_ms >= host.stay.left_unix_ms);
        if is_new {
            self.make_room(std::slice::from_ref(info));
            self.register(info);
        }
        let Some(host) = self.hosts.get_mut(&id) else { return };
        let unlisted_unix_ms = began_unix_ms..host.stay.covered_from_unix_ms;
        let late = &mut self.late_stays;
        if began_unix_ms.saturating_add(IN_TIME_MS) < unlisted_unix_ms.end && late.listed.len() < MAX_HOSTS {
            (host.stay.covered_from_unix_ms, late.count) = (began_unix_ms, late.count + 1);
            let (number, host) = (late.count, info.name.clone());
            let stay = LateStay { number, host, unlisted_unix_ms, was_heard: is_heard, settled_for: Vec::new() };
            late.listed.push((stay, self.clock_ms));
        }
        // The goodbye and the last status are lost, so this is a removal.
        if has_left && host.info.epoch == info.epoch && (is_new || host.reported_unix_ms.is_none()) {
            self.take_out(id, unix_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use backtrail_model::{Epoch, HostInfo};
    use backtrail_wire::store::Sync;

    use super::*;

    fn tell(fleet: &mut Fleet, began_s: u64, has_left: bool, at_s: u64) {
        let info = HostInfo { name: "host".into(), epoch: Epoch(1), ..HostInfo::default() };
        let stays = vec![ToldStay { info, has_left, is_heard: false, began_unix_ms: began_s * 1000 }];
        fleet.sync(&Sync { stays, ..Sync::default() }, at_s * 1000);
    }

    fn late_s(fleet: &Fleet) -> Vec<(u64, u64)> {
        let all = fleet.late_stays.all().into_iter().map(|stay| stay.unlisted_unix_ms);
        all.map(|ms| (ms.start / 1000, ms.end / 1000)).collect()
    }

    #[test]
    fn each_moment_before_the_roster_had_a_host_is_in_one_late_stay() {
        let fleet = &mut Fleet::default();
        [100, 100, 99, 150, 40].into_iter().for_each(|began_s| tell(fleet, began_s, false, 200));
        assert_eq!(late_s(fleet), [(100, 200), (40, 100)]);
        assert!(matches!(&fleet.roster()[..], [entry] if !entry.departed && entry.listed_unix_ms == 200_000));
        fleet.sync(
            &Sync { settled_stays: vec![(2, vec![9, 7]), (2, vec![7]), (3, vec![1])], ..<_>::default() },
            200_000,
        );
        assert_eq!(Vec::from_iter(fleet.late_stays.all().into_iter().map(|it| it.settled_for)), [vec![], vec![7, 9]]);
        (201..700).for_each(|second| fleet.sync(&Sync::default(), second * 1000));
        assert_eq!(late_s(fleet), []);
    }

    #[test]
    fn a_keeper_that_was_away_brings_back_no_host_that_has_left() {
        let fleet = &mut Fleet::default();
        tell(fleet, 100, true, 200);
        assert!(matches!(&fleet.roster()[..], [entry] if entry.departed && !entry.has_said_goodbye));
        [100, 50].into_iter().for_each(|began_s| tell(fleet, began_s, false, 300));
        assert!(fleet.roster()[0].departed);
        tell(fleet, 250, false, 300);
        tell(fleet, 100, true, 310);
        assert!(!fleet.roster()[0].departed, "it has joined again");
        assert_eq!(late_s(fleet), [(100, 200), (50, 100), (250, 300)]);

        let fleet = &mut Fleet::default();
        tell(fleet, 100, false, 100 + REMEMBERED_MS / 1000);
        assert_eq!(fleet.roster(), []);
    }

    fn sync(fleet: &mut Fleet, joins: bool, at_s: u64) {
        let info = HostInfo { name: "host".into(), epoch: Epoch(1), ..HostInfo::default() };
        let departed = Vec::from_iter((!joins).then(|| HostId::of(&info.name)));
        fleet
            .sync(&Sync { registered: Vec::from_iter(joins.then_some(info)), departed, ..<_>::default() }, at_s * 1000);
    }

    #[test]
    fn a_stay_is_late_though_its_goodbye_reaches_the_store_before_its_date() {
        let fleet = &mut Fleet::default();
        sync(fleet, true, 200);
        sync(fleet, false, 201);
        tell(fleet, 100, true, 201);
        assert_eq!(late_s(fleet), [(100, 200)]);
        assert!(fleet.roster()[0].departed);
    }

    /// The host says goodbye while the store is down, and joins again at 100 s in a zone that is cut off.
    fn after_a_late_goodbye(is_registered_again: bool) -> Vec<(u64, u64)> {
        let fleet = &mut Fleet::default();
        sync(fleet, true, 10);
        sync(fleet, false, 110);
        is_registered_again.then(|| sync(fleet, true, 200));
        tell(fleet, 100, false, 200);
        late_s(fleet)
    }

    #[test]
    fn a_stay_is_late_though_the_goodbye_before_it_reaches_the_store_after_its_start() {
        assert_eq!(after_a_late_goodbye(true), [(100, 200)]);
    }

    #[test]
    #[should_panic(expected = "KNOWN ISSUE: the store dates a goodbye")]
    fn known_issue_a_stay_that_only_keepers_know_outlasts_a_late_goodbye_from_before_it() {
        assert_eq!(after_a_late_goodbye(false), [(100, 200)], "KNOWN ISSUE: the store dates a goodbye by its arrival");
    }
}
