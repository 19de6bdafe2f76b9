//! Which coordinator processes are alive, and which of them takes over the watch of those that are not.

use std::collections::BTreeMap;

use backtrail_wire::store::Succession;

use super::Fleet;

/// A process that has not synced for this long is taken for dead. A mistake costs one reading of the store.
const DEAD_AFTER_MS: u64 = 2_000;
/// With no sync at all for this long, this node may not have been the leader, and any process may have died unseen.
const BLIND_AFTER_MS: u64 = 700;

#[derive(Clone, Debug, Default)]
pub(super) struct Sealers {
    /// When each live process last synced.
    synced_ms: BTreeMap<u64, u64>,
    /// The time of day at which each process last synced, for as long as its seals need an heir.
    synced_unix_ms: BTreeMap<u64, u64>,
    /// When every process that is alive will have synced since this node was blind.
    census_ms: Option<u64>,
    /// The process that was chosen at the latest death, and what it is told.
    heir: Option<(u64, Succession)>,
    /// The fleet's count at the last sync. Each such host needs an heir to read back the seals that wait for it.
    removed_returns: u64,
}

impl Sealers {
    /// Takes a process's sync, and returns its succession if it is the heir.
    pub(super) fn hear(&mut self, sealer: u64, fleet: &Fleet, now_ms: u64) -> Option<Succession> {
        if self.synced_ms.values().all(|&synced_ms| now_ms.saturating_sub(synced_ms) >= BLIND_AFTER_MS) {
            self.synced_ms.clear();
            self.census_ms = Some(now_ms + DEAD_AFTER_MS);
        }
        if std::mem::replace(&mut self.removed_returns, fleet.absences.removed_returns) != self.removed_returns {
            self.census_ms.get_or_insert(now_ms + DEAD_AFTER_MS);
        }
        self.synced_ms.insert(sealer, now_ms);
        self.synced_unix_ms.insert(sealer, fleet.synced_unix_ms);
        let before = self.synced_ms.len();
        self.synced_ms.retain(|_, synced_ms| now_ms.saturating_sub(*synced_ms) < DEAD_AFTER_MS);
        if self.census_ms.take_if(|due_ms| *due_ms <= now_ms).is_some() || self.synced_ms.len() < before {
            let since_unix_ms = fleet.inherited_since_unix_ms();
            self.synced_unix_ms.retain(|_, unix_ms| *unix_ms >= since_unix_ms);
            let dead = self.synced_unix_ms.iter().filter(|(sealer, _)| !self.synced_ms.contains_key(sealer));
            let succession = Succession {
                id: now_ms,
                live: self.synced_ms.keys().copied().collect(),
                since_unix_ms,
                away_since_unix_ms: fleet.away_since_unix_ms(),
                last_syncs_unix_ms: dead.map(|(&sealer, &unix_ms)| (sealer, unix_ms)).collect(),
            };
            self.heir = Some((sealer, succession));
        }
        self.heir.as_ref().filter(|(heir, _)| *heir == sealer).map(|(_, succession)| succession.clone())
    }
}

#[cfg(test)]
mod tests {
    use backtrail_model::{HostId, HostInfo};
    use backtrail_wire::store::Sync;

    use super::*;

    /// The successions that are given out while these processes sync, each with its heir.
    fn run(sealers: &mut Sealers, live: &[u64], ms: std::ops::Range<u64>) -> Vec<(u64, Vec<u64>)> {
        let syncs = ms.step_by(200).flat_map(|now_ms| live.iter().map(move |&sealer| (sealer, now_ms)));
        let mut given: Vec<_> = syncs
            .filter_map(|(sealer, now_ms)| Some((sealer, sealers.hear(sealer, &Fleet::default(), now_ms)?)))
            .collect();
        given.dedup();
        given.into_iter().map(|(heir, succession)| (heir, succession.live)).collect()
    }

    #[test]
    fn one_live_process_succeeds_at_each_death_and_after_each_change_of_leader() {
        let mut sealers = Sealers::default();
        assert_eq!(run(&mut sealers, &[1, 2, 3], 0..10_000), [(1, vec![1, 2, 3])]);
        assert_eq!(run(&mut sealers, &[2, 3, 4], 10_000..20_000), [(2, vec![2, 3, 4])]);
        // Another node led for a second, and a process may have come and gone.
        assert_eq!(run(&mut sealers, &[3, 4], 21_000..30_000), [(3, vec![3, 4])]);
    }

    #[test]
    fn an_heir_is_told_of_a_removed_host_that_returns() {
        let (mut sealers, mut fleet, id) = (Sealers::default(), Fleet::default(), HostId::of("host"));
        let join = Sync { registered: vec![HostInfo { name: "host".into(), ..<_>::default() }], ..<_>::default() };
        let mut away = Vec::new();
        for now_ms in (0..=2_002_000).step_by(500) {
            match now_ms {
                0 | 2_000_000 => fleet.sync(&join, now_ms),
                400_000 => fleet.remove_host(id, now_ms),
                _ => fleet.sync(&Sync::default(), now_ms),
            }
            // The coordinator is replaced between the removal and the return.
            away = sealers.hear(u64::from(now_ms > 500_000), &fleet, now_ms).unwrap_or_default().away_since_unix_ms;
        }
        assert!(matches!(away[..], [(host, ..=400_000)] if host == id), "{away:?}");
    }

    #[test]
    fn an_heir_is_told_when_the_dead_last_synced_though_no_process_ran_between() {
        let (mut sealers, mut fleet) = (Sealers::default(), Fleet::default());
        let mut sync = |sealer, now_ms| {
            fleet.synced_unix_ms = 1_000_000 + now_ms;
            sealers.hear(sealer, &fleet, now_ms)
        };
        (0..=9000).step_by(200).for_each(|now_ms| _ = sync(1, now_ms));
        let succession = (20_000..23_000).step_by(200).find_map(|now_ms| sync(2, now_ms));
        assert_eq!(succession.unwrap().last_syncs_unix_ms, [(1, 1_009_000)]);
    }
}
