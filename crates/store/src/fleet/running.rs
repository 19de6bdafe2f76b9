//! The stored traces whose last seal has shown a visit as running for a long time, by that visit's pool.
//!
//! Only the pool offers such a visit's end, so a coordinator must judge the trace again if the pool is lost. An heir reads only
//! the last minutes' seals, and gets the older ones from here.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::{Crumb, TraceId};
use backtrail_wire::store::RunningVisit;
use serde::{Deserialize, Serialize};

use super::Fleet;
use super::absences::INHERITED_MS;

/// In all, which is 4 MB.
const MOST_VISITS: usize = 250_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Running {
    /// Each with the fleet's clock when the pool was last in the roster.
    pools: BTreeMap<Crumb, (BTreeSet<TraceId>, u64)>,
}

impl Running {
    pub fn change(&mut self, changes: &[(RunningVisit, bool)], clock_ms: u64) {
        let mut count: usize = self.pools.values().take_while(|_| !changes.is_empty()).map(|it| it.0.len()).sum();
        for &(RunningVisit { pool, trace }, is_running) in changes {
            let (traces, _) = self.pools.entry(pool).or_insert((BTreeSet::new(), clock_ms));
            if !is_running {
                count -= usize::from(traces.remove(&trace));
            } else if count < MOST_VISITS && traces.len() < RunningVisit::MOST_IN_A_POOL {
                count += usize::from(traces.insert(trace));
            }
        }
    }

    pub fn all(&self) -> Vec<RunningVisit> {
        let of_pool = |(&pool, (traces, _)): (&Crumb, &(BTreeSet<_>, _))| {
            Vec::from_iter(traces.iter().map(|&trace| RunningVisit { pool, trace }))
        };
        self.pools.iter().flat_map(of_pool).collect()
    }
}

impl Fleet {
    /// A pool that is gone keeps its list for as long as a seal can need an heir.
    pub(super) fn forget_lost_visits(&mut self) {
        self.running.pools.retain(|pool, (traces, listed_ms)| {
            if self.hosts.get(&pool.host).is_some_and(|it| !it.has_departed() && it.info.epoch.tag() == pool.epoch_tag)
            {
                *listed_ms = self.clock_ms;
            }
            !traces.is_empty() && self.clock_ms - *listed_ms <= INHERITED_MS
        });
    }
}

#[test]
fn a_visit_is_listed_until_it_ends_or_its_pool_has_long_been_lost() {
    use backtrail_model::{Epoch, HostId, HostInfo};
    use backtrail_wire::store::Sync;

    let pool = Crumb::new(HostId::of("host"), Epoch(1));
    let [ended, hung] = [1, 2].map(|id| RunningVisit { pool, trace: TraceId([id; 16]) });
    let mut fleet = Fleet::default();
    let mut after = |seconds: u64, epoch, running: Vec<_>| {
        let registered = vec![HostInfo { name: "host".into(), epoch: Epoch(epoch), ..HostInfo::default() }];
        let sync = Sync { registered, running, ..Sync::default() };
        (0..seconds).for_each(|_| fleet.sync(&sync, fleet.synced_unix_ms + 1000));
        fleet.running.all()
    };
    assert_eq!(after(1, 1, vec![(ended, true), (hung, true)]), [ended, hung]);
    assert_eq!(after(1000, 1, vec![(ended, false)]), [hung]);
    assert_eq!([after(300, 2, Vec::new()), after(100, 2, Vec::new())], [vec![hung], vec![]]);
}
