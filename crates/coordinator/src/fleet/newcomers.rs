//! The hosts that join while the store is away. Other agents keep their registrations until the store has them.
//!
//! Such a host serves at once, and may die before the store is back. Coordinators keep nothing on disk, so after their restart
//! only those *keepers* can tell that it existed.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::{Epoch, HostId, HostInfo};
use backtrail_wire::link::{Newcomer, ToAgent};

use super::{Fleet, Host, Rounds};
use crate::ids::HostIndex;
use crate::time::{Instant, Micros, millis};

const KEEPERS: usize = 8;
/// The store answers a sync about five times a second.
const STORE_AWAY_AFTER: Micros = millis(500);

#[derive(Debug, Default)]
struct Kept {
    info: HostInfo,
    /// Each with the generation of its link. A new link tells again what its agent keeps.
    keepers: BTreeSet<(HostIndex, u32)>,
}

#[derive(Debug, Default)]
pub(crate) struct Newcomers(BTreeMap<HostId, Kept>);

fn is_unlisted(host: &Host) -> bool {
    host.stored_epoch.is_none() && host.departure.is_none()
}

impl Newcomers {
    /// Takes what an agent keeps, as its link opens.
    pub(crate) fn hand_in(&mut self, keeper: HostIndex, kept: Vec<HostInfo>, fleet: &Fleet) {
        for info in kept.into_iter().take(Newcomer::MOST_KEPT) {
            let entry = self.0.entry(HostId::of(&info.name)).or_insert_with(|| Kept { info, ..Kept::default() });
            entry.keepers.insert((keeper, fleet[keeper].generation));
        }
    }

    /// Adds to the fleet each kept host that the roster lacks. It is then registered like any other, and is silent.
    pub(crate) fn adopt(&self, fleet: &mut Fleet, rounds: &mut Rounds, now: Instant) {
        if fleet.roster_version == 0 {
            return;
        }
        for (&id, Kept { info, .. }) in &self.0 {
            if fleet.get(id).is_none()
                && let Ok(index) = fleet.admit(&info.name, now)
            {
                fleet.describe(index, info.clone());
                rounds.meet_absent(&mut fleet[index], now);
            }
        }
    }

    /// Finds keepers for the hosts that the store may lack, and relieves those of the hosts that it has or that have left.
    pub(crate) fn review(&mut self, fleet: &mut Fleet, now: Instant) {
        let is_store_away = now - fleet.store_heard_at > STORE_AWAY_AFTER;
        let joined = fleet.iter().take_while(|_| is_store_away).map(|(_, host)| host);
        for host in joined.filter(|host| is_unlisted(host) && host.info.epoch != Epoch::default()) {
            let kept = self.0.entry(host.id).or_default();
            if kept.info != host.info {
                // The same keepers are chosen again, and replace what they have.
                *kept = Kept { info: host.info.clone(), ..Kept::default() };
            }
        }
        if self.0.is_empty() {
            return;
        }
        let able = fleet.iter().filter(|(_, host)| host.keeps_newcomers && host.link.is_some());
        let able = Vec::from_iter(able.map(|(index, host)| (index, host.generation)));
        self.0.retain(|&id, Kept { info, keepers }| {
            keepers.retain(|keeper| able.binary_search(keeper).is_ok());
            if fleet.get(id).is_some_and(|host| !is_unlisted(host)) {
                keepers.iter().for_each(|&(index, _)| fleet.send(index, ToAgent::Newcomer(Newcomer::Forget(id))));
                return false;
            }
            let (before, after) = able.split_at((id.0 % able.len().max(1) as u64) as usize);
            for &keeper in after.iter().chain(before) {
                if keepers.len() >= KEEPERS {
                    break;
                }
                if fleet[keeper.0].id != id && keepers.insert(keeper) {
                    fleet.send(keeper.0, ToAgent::Newcomer(Newcomer::Keep(Box::new(info.clone()))));
                }
            }
            true
        });
    }
}
