//! One pool that has reported under both a provisional name and its host's own.
//!
//! An agent renews its pool as it changes its name, but a pool that 0.6.0 took over as it was can still be in use. Its counts then include
//! those that the ledger has under the other name.

use backtrail_model::HostId;
use backtrail_node::split_provisional;
use backtrail_wire::store::Sync;

use super::Fleet;
use super::account::combine;

#[derive(Clone, Debug, Default)]
pub struct Twins {
    roster_version: u64,
    /// Each pair of names, both ways round.
    pairs: Vec<[HostId; 2]>,
}

impl Twins {
    /// Leaves in each status only the counts that no other name has.
    pub fn screen(&mut self, fleet: &Fleet, sync: &mut Sync) {
        if std::mem::replace(&mut self.roster_version, fleet.roster_version()) != self.roster_version {
            let names = fleet.hosts.iter().filter_map(|(&id, host)| Some((id, split_provisional(&host.info.name)?.0)));
            self.pairs = names.flat_map(|(id, own)| [[id, HostId::of(own)], [HostId::of(own), id]]).collect();
        }
        for report in &mut sync.statuses {
            let others = self.pairs.iter().filter(|[id, _]| *id == report.host);
            let pools = others.filter_map(|[_, other]| fleet.hosts.get(other)).flat_map(|other| other.pools());
            for (_, counted) in pools.filter(|(epoch, _)| *epoch == report.epoch) {
                report.status.ledger = combine(report.status.ledger, counted.ledger, u64::saturating_sub);
            }
        }
    }
}
