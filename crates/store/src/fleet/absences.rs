//! The recent times in which a host, or every coordinator, was away. An heir needs them, and cannot have seen them all.
//!
//! They are in no snapshot. What a restart loses of them is only the hosts that came back with the same pool, and the outages.

use std::collections::{BTreeMap, VecDeque};

use backtrail_api::Stretch;
use backtrail_model::{Epoch, HostId};
use backtrail_wire::store::ClockStep;

use super::{EXPIRE_MS, Fleet, Host};
use crate::past::Past;

/// A seal can need an heir for its minute's watch, for the silence of a host that stops as that ends, and a little more.
pub(super) const INHERITED_MS: u64 = 60_000 + backtrail_wire::link::WATCH_EXTRA_MS + EXPIRE_MS + 30_000;
/// A host that is unheard for less than this was not away. An idle one reports every 10 s.
const AWAY_MS: u64 = 15_000;
/// By then no seal from before a jump of the clock needs an heir.
const JUMP_HEEDED_MS: u64 = 600_000;

/// Times are on the fleet's clock, unless they say otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Absences {
    /// When the fleet's clock stood still, and for how long.
    outages: VecDeque<(u64, u64)>,
    /// By host and when it came back, the time of day of its last report before that.
    returns: BTreeMap<(HostId, u64), u64>,
    /// How often a host has returned after it was removed, and away for long.
    pub removed_returns: u64,
}

impl Absences {
    pub fn note_outage(&mut self, clock_ms: u64, length_ms: u64) {
        self.outages.extend((length_ms > 0 && clock_ms > 0).then_some((clock_ms, length_ms)));
    }

    /// Call it before the host counts as heard.
    pub fn hear(&mut self, id: HostId, host: &Host, is_new_pool: bool, (clock_ms, unix_ms): (u64, u64)) {
        if is_new_pool || host.is_away(clock_ms) {
            self.returns.entry((id, clock_ms)).or_insert(host.heard_unix_ms(clock_ms, unix_ms));
        }
    }

    /// The same for a host that was removed. No succession has listed it meanwhile, since most such hosts never return.
    pub fn hear_removed(&mut self, id: HostId, host: &Host, (clock_ms, unix_ms): (u64, u64)) {
        let since_unix_ms = host.heard_unix_ms(clock_ms, unix_ms);
        if since_unix_ms + EXPIRE_MS <= unix_ms {
            self.returns.insert((id, clock_ms), since_unix_ms);
            self.removed_returns += 1;
        }
    }

    fn stood_still_ms(&self) -> u64 {
        self.outages.iter().map(|(_, length_ms)| length_ms).sum()
    }

    pub fn forget_old(&mut self, clock_ms: u64) {
        self.outages.retain(|(at_ms, _)| clock_ms - at_ms <= INHERITED_MS);
        self.returns.retain(|(_, at_ms), _| clock_ms - at_ms <= INHERITED_MS);
    }
}

impl Host {
    pub(super) fn is_away(&self, clock_ms: u64) -> bool {
        !self.deregistered && clock_ms - self.heard_clock_ms >= AWAY_MS
    }

    pub(super) fn heard_unix_ms(&self, clock_ms: u64, unix_ms: u64) -> u64 {
        self.reported_unix_ms.unwrap_or(unix_ms.saturating_sub(clock_ms - self.heard_clock_ms))
    }
}

impl Fleet {
    /// The time of day from which seals can still need an heir. Time in which no coordinator ran does not count.
    pub fn inherited_since_unix_ms(&self) -> u64 {
        self.synced_unix_ms.saturating_sub(INHERITED_MS + self.absences.stood_still_ms())
    }

    /// Sums the clock's jumps that an heir must allow for. Time in which no coordinator ran does not count here either.
    pub fn clock_step(&self, past: &Past) -> ClockStep {
        let (mut step, mut outage_ms) = (ClockStep::default(), self.absences.stood_still_ms());
        for jump in past.jumps() {
            if jump.ms_ago > JUMP_HEEDED_MS + outage_ms {
                break;
            }
            let ahead_ms = jump.to_unix_ms.saturating_sub(jump.from_unix_ms);
            // A jump ahead has passed for an outage.
            outage_ms = outage_ms.saturating_sub(ahead_ms);
            step.ahead_ms += ahead_ms;
            step.back_ms += jump.from_unix_ms.saturating_sub(jump.to_unix_ms);
            step.to_unix_ms = step.to_unix_ms.max(jump.to_unix_ms);
        }
        step
    }

    /// For each pool that the host has lately lost with no goodbye, the time since its last report.
    pub(super) fn recent_losses(&self, host: &Host) -> impl Iterator<Item = Stretch> {
        let unknown = |(epoch, _): &(Epoch, _)| self.books.unknown((HostId::of(&host.info.name), *epoch));
        host.lost.iter().filter_map(unknown).filter(|stretch| stretch.to_unix_ms >= self.inherited_since_unix_ms())
    }

    /// The hosts that are away or lately were, each with the time of day since when.
    pub(super) fn away_since_unix_ms(&self) -> Vec<(HostId, u64)> {
        let since = |(&id, host): (&HostId, &Host)| {
            let returned = self.absences.returns.range((id, 0)..=(id, u64::MAX)).map(|(_, &since_ms)| since_ms);
            // A sealer that died just then has not ruled on the removal.
            let is_removed = host.deregistered && !host.has_said_goodbye(&self.books);
            let is_away =
                host.is_away(self.clock_ms) || (is_removed && self.clock_ms - host.heard_clock_ms <= INHERITED_MS);
            let away = is_away.then(|| host.heard_unix_ms(self.clock_ms, self.synced_unix_ms));
            let lost = self.recent_losses(host).filter_map(|stretch| stretch.from_unix_ms);
            Some((id, lost.chain(returned).chain(away).min()?))
        };
        self.hosts.iter().filter_map(since).collect()
    }
}

#[cfg(test)]
mod tests {
    use backtrail_model::HostInfo;
    use backtrail_wire::store::{HostReport, Sync};

    use super::*;

    const START_MS: u64 = 1_000_000_000;

    /// Syncs each second, and registers these pools each time.
    fn run(fleet: &mut Fleet, seconds: std::ops::Range<u64>, pools: &[(&str, u64)]) {
        let info = |&(name, epoch): &(&str, u64)| HostInfo { name: name.into(), epoch: Epoch(epoch), ..<_>::default() };
        let sync = Sync { registered: pools.iter().map(info).collect(), ..Sync::default() };
        seconds.for_each(|second| fleet.sync(&sync, START_MS + second * 1000));
    }

    #[test]
    fn an_heir_reads_back_past_an_outage_of_every_coordinator() {
        let fleet = &mut Fleet::default();
        run(fleet, 0..1000, &[]);
        run(fleet, 5000..5010, &[]);
        assert_eq!(fleet.inherited_since_unix_ms(), START_MS + 1_010_000 - INHERITED_MS);
        run(fleet, 5010..6001, &[]);
        assert_eq!(fleet.inherited_since_unix_ms(), START_MS + 6_000_000 - INHERITED_MS);
    }

    #[test]
    fn a_jump_is_heeded_after_a_long_outage_and_brings_no_old_one_back() {
        let (fleet, mut past) = (&mut Fleet::default(), Past::default());
        let mut after = |seconds: std::ops::Range<u64>, ahead_s: u64, is_synced: bool| {
            for second in seconds {
                let unix_ms = START_MS + (second + ahead_s) * 1000;
                past.observe(second as i64 * 1_000_000, unix_ms * 1000, std::time::Duration::from_hours(72));
                is_synced.then(|| fleet.sync(&Sync::default(), unix_ms));
            }
            let step = fleet.clock_step(&past);
            [step.ahead_ms / 1000, step.back_ms / 1000]
        };
        assert_eq!(after(0..10, 50, true), [0, 0]);
        assert_eq!([after(10..600, 0, true), after(600..700, 0, true)], [[0, 50], [0, 0]]);
        after(700..4000, 90_000, false);
        assert_eq!([after(4000..4300, 90_000, true), after(4300..4600, 90_000, true)], [[90_000, 0], [0, 0]]);
    }

    #[test]
    fn the_roster_tells_a_goodbye_from_a_lost_pool() {
        let fleet = &mut Fleet::default();
        let flags = |fleet: &Fleet| fleet.roster().iter().map(|it| (it.has_said_goodbye, it.follows_goodbye)).next();
        run(fleet, 0..1, &[("host", 1)]);
        fleet.sync(&Sync { departed: vec![HostId::of("host")], ..Sync::default() }, START_MS);
        assert_eq!(flags(fleet), Some((true, false)));
        run(fleet, 1..2, &[("host", 2)]);
        assert_eq!(flags(fleet), Some((false, true)));
        run(fleet, 2..3, &[("host", 3)]);
        fleet.remove_host(HostId::of("host"), START_MS + 3000);
        assert_eq!(flags(fleet), Some((false, false)));
    }

    #[test]
    fn an_heir_is_told_since_when_a_removed_host_was_away() {
        let (fleet, host) = (&mut Fleet::default(), HostId::of("host"));
        run(fleet, 0..1, &[("host", 1)]);
        let report = HostReport { host, epoch: Epoch(1), status: <_>::default(), open: <_>::default(), unix_ms: 0 };
        fleet.sync(&Sync { statuses: vec![report], ..Sync::default() }, START_MS);
        run(fleet, 1..100, &[]);
        fleet.remove_host(host, START_MS + 100_000);
        assert_eq!(fleet.away_since_unix_ms(), [(host, START_MS)]);
        run(fleet, 101..600, &[]);
        assert_eq!(fleet.away_since_unix_ms(), []);
    }

    #[test]
    fn an_heir_is_told_since_when_hosts_were_away_though_they_are_back() {
        let fleet = &mut Fleet::default();
        let all = [("steady", 1), ("back", 1), ("rebooted", 2)];
        run(fleet, 0..101, &[("steady", 1), ("back", 1), ("rebooted", 1), ("away", 1)]);
        run(fleet, 101..500, &[("steady", 1), ("rebooted", 2)]);
        run(fleet, 500..510, &all);
        let since =
            |names: &[&str]| BTreeMap::from_iter(names.iter().map(|name| (HostId::of(name), START_MS + 100_000)));
        assert_eq!(BTreeMap::from_iter(fleet.away_since_unix_ms()), since(&["back", "away"]));
        run(fleet, 510..1000, &all);
        assert_eq!(BTreeMap::from_iter(fleet.away_since_unix_ms()), since(&["away"]));
    }
}
