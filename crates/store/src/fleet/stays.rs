//! When each host's [stay](backtrail_wire::stays) began, and the stays that the roster lacked for a time.
//!
//! Each host has its *unlisted* times, in which it was neither in the roster nor in a [`LateStay`]. When a coordinator tells of a stay
//! in such a time, that part becomes a late stay. Goodbyes and stays carry their own dates, so they may arrive in any order.

#[cfg(test)]
mod model;

use std::ops::Range;

use backtrail_model::HostId;
use backtrail_wire::stays::{IN_TIME_MS, LateStay, REMEMBERED_MS, ToldStay};
use backtrail_wire::store::Sync;
use serde::{Deserialize, Serialize};

use super::absences::INHERITED_MS;
use super::{Fleet, MAX_HOSTS};

/// A host's older unlisted times are joined into one, which can only make a needless late stay.
const MOST_UNLISTED: usize = 8;
const OPEN: u64 = u64::MAX;

/// Empty for a host that joined before cluster version 12.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stay {
    /// When the roster took it.
    pub listed_unix_ms: u64,
    /// In order. The last is [`OPEN`] while the host is out of the roster.
    unlisted_unix_ms: Vec<Range<u64>>,
    /// The last moment at which a told stay had the host in the fleet. An earlier goodbye does not take it out.
    present_unix_ms: u64,
    /// When its last stay ended. Only a later word brings it back.
    left_unix_ms: u64,
}

impl Stay {
    pub fn list(&mut self, unix_ms: u64) {
        let open = self.unlisted_unix_ms.pop_if(|it| it.end == OPEN);
        self.unlisted_unix_ms.push(open.map_or(0, |it| it.start)..unix_ms);
        self.listed_unix_ms = unix_ms;
    }

    pub fn end(&mut self, unix_ms: u64) {
        self.left_unix_ms = unix_ms;
        self.unlisted_unix_ms.push(unix_ms..OPEN);
        if self.unlisted_unix_ms.len() > MOST_UNLISTED {
            let oldest = self.unlisted_unix_ms.remove(0);
            self.unlisted_unix_ms[0].start = self.unlisted_unix_ms[0].start.min(oldest.start);
        }
    }

    /// Takes the unlisted times that a stay has reached into, each from that stay's start on.
    fn cover(&mut self, began_unix_ms: u64, present_unix_ms: u64, now_unix_ms: u64) -> Vec<Range<u64>> {
        let (mut late, was_open) = (Vec::new(), self.unlisted_unix_ms.last().is_some_and(|it| it.end == OPEN));
        for unlisted in self.unlisted_unix_ms.iter_mut().filter(|it| it.start < present_unix_ms) {
            let part = unlisted.start.max(began_unix_ms)..unlisted.end.min(now_unix_ms);
            if part.start.saturating_add(IN_TIME_MS) < part.end {
                unlisted.end = part.start;
                late.push(part);
            }
        }
        self.unlisted_unix_ms.retain(|it| !it.is_empty());
        if was_open && self.unlisted_unix_ms.last().is_none_or(|it| it.end != OPEN) {
            self.end(self.left_unix_ms);
        }
        late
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
    /// A goodbye with no date counts from its arrival.
    fn date_goodbye(&self, id: HostId, sync: &Sync) -> u64 {
        let dated = sync.departed_unix_ms.iter().find(|(host, _)| *host == id);
        dated.map_or(OPEN, |&(_, unix_ms)| unix_ms).min(self.synced_unix_ms)
    }

    /// Whether the host has had a stay since its goodbye in this sync. A date in the future is from before a step of the clock.
    pub(super) fn is_seen_after_goodbye(&self, id: HostId, sync: &Sync) -> bool {
        let since = self.date_goodbye(id, sync).saturating_add(1)..=self.synced_unix_ms;
        self.hosts.get(&id).is_some_and(|host| since.contains(&host.stay.present_unix_ms))
    }

    pub(super) fn take_goodbye(&mut self, id: HostId, sync: &Sync) {
        let unix_ms = self.date_goodbye(id, sync);
        if !self.is_seen_after_goodbye(id, sync) {
            self.deregister(id, unix_ms);
            self.hosts.entry(id).and_modify(|host| {
                host.has_left_for_good = sync.left_for_good.contains(&id);
                host.stay.left_unix_ms = host.stay.left_unix_ms.max(unix_ms);
            });
        }
    }

    pub(super) fn take_stay(&mut self, told: &ToldStay) {
        let &ToldStay { ref info, has_left, is_heard, began_unix_ms, seen_unix_ms } = told;
        let (id, unix_ms) = (HostId::of(&info.name), self.synced_unix_ms);
        if unix_ms.saturating_sub(began_unix_ms) >= REMEMBERED_MS {
            return;
        }
        // Two coordinators can give one goodbye different dates.
        let margin_ms = if has_left { IN_TIME_MS } else { 0 };
        let present_unix_ms = seen_unix_ms.saturating_sub(margin_ms).max(began_unix_ms).min(unix_ms);
        let is_new = self.hosts.get(&id).is_none_or(|it| it.deregistered && it.stay.left_unix_ms < present_unix_ms);
        if is_new {
            self.make_room(std::slice::from_ref(info));
            self.register(info);
        }
        let Some(host) = self.hosts.get_mut(&id) else { return };
        let is_last_word = host.stay.present_unix_ms <= seen_unix_ms;
        host.stay.present_unix_ms = host.stay.present_unix_ms.max(present_unix_ms);
        let late = &mut self.late_stays;
        if late.listed.len() < MAX_HOSTS {
            for unlisted_unix_ms in host.stay.cover(began_unix_ms, present_unix_ms, unix_ms) {
                late.count += 1;
                let (number, host) = (late.count, info.name.clone());
                let stay = LateStay { number, host, unlisted_unix_ms, was_heard: is_heard, settled_for: Vec::new() };
                late.listed.push((stay, self.clock_ms));
            }
        }
        // The goodbye and the last status are lost, so this is a removal.
        let is_over = has_left && !is_heard && is_last_word;
        if is_over && host.info.epoch == info.epoch && (is_new || host.reported_unix_ms.is_none()) {
            self.take_out(id, seen_unix_ms.clamp(present_unix_ms, unix_ms));
        }
    }
}

#[cfg(test)]
mod tests {
    use backtrail_model::{Epoch, HostInfo};

    use super::*;

    fn tell(fleet: &mut Fleet, began_s: u64, has_left: bool, at_s: u64) {
        let info = HostInfo { name: "host".into(), epoch: Epoch(1), ..HostInfo::default() };
        let (began_unix_ms, seen_unix_ms) = (began_s * 1000, (began_s + if has_left { 10 } else { 0 }) * 1000);
        let stays = vec![ToldStay { info, has_left, is_heard: false, began_unix_ms, seen_unix_ms }];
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

    /// The host says goodbye at 50 s while the store is down, and joins again at 100 s in a zone that is cut off.
    fn after_a_late_goodbye(is_registered_again: bool) -> Vec<(u64, u64)> {
        let fleet = &mut Fleet::default();
        sync(fleet, true, 10);
        let id = HostId::of("host");
        fleet.sync(&Sync { departed: vec![id], departed_unix_ms: vec![(id, 50_000)], ..Sync::default() }, 110_000);
        is_registered_again.then(|| sync(fleet, true, 200));
        tell(fleet, 100, false, 200);
        late_s(fleet)
    }

    #[test]
    fn a_stay_is_late_though_the_goodbye_before_it_reaches_the_store_after_its_start() {
        assert_eq!(after_a_late_goodbye(true), [(100, 200)]);
    }

    #[test]
    fn a_stay_that_only_keepers_know_outlasts_a_late_goodbye_from_before_it() {
        assert_eq!(after_a_late_goodbye(false), [(100, 200)]);
    }
}
