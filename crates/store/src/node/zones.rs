//! Whether the cluster, as it is now, could lose each of its zones.

use std::collections::BTreeSet;

use backtrail_model::Text;
use serde::Serialize;

use super::Context;
use crate::handshake::Testimony;
use crate::layout::Layout;
use crate::raft::{Group, Membership, node_id};
use crate::space::Disk;
use crate::zones::{Exposure, Zones};

/// What the loss of a zone would cost. A node without a zone counts as lost with it, since it may stand there.
#[derive(Debug, Serialize)]
pub struct Outlook {
    pub name: String,
    pub can_be_lost: bool,
    /// The groups that might lose acknowledged entries.
    groups_at_risk: usize,
    /// The groups that would take no writes or refuse errors, those at risk included.
    groups_stalled: usize,
    /// No other zone has a coordinator that is in touch.
    has_every_coordinator: bool,
}

/// A group's voters, and the IDs of the replicas that keep up with its leader and have room for what it must store.
struct Voters {
    membership: Membership,
    current: BTreeSet<u64>,
}

impl Voters {
    fn exposure(&self, zone: &String, zones: &Zones) -> Exposure {
        let is_lost = |id: &&u64| {
            self.membership.get_node(id).and_then(|node| zones.get(&node.addr)).is_none_or(|its| its == zone)
        };
        let exposure = |voters: &BTreeSet<u64>| {
            let absent = voters.iter().filter(|id| is_lost(id) || !self.current.contains(id)).count();
            let of_absence = Exposure::of_losing(absent, voters.len()).min(Exposure::Writes);
            Exposure::of_losing(voters.iter().filter(is_lost).count(), voters.len()).max(of_absence)
        };
        self.membership.get_joint_config().iter().map(exposure).max().unwrap_or(Exposure::Data)
    }
}

impl Context {
    /// For each zone that a store node is in.
    pub(super) fn zone_outlooks(&self, layout: &Layout) -> Vec<Outlook> {
        let groups: Vec<_> =
            (0..=layout.fleet_group()).map(|group| self.voters(group, group < layout.shards())).collect();
        let coordinators = self.notes.coordinator_zones();
        let outlook = |zone: &String| {
            let count = |least| groups.iter().filter(|group| group.exposure(zone, &layout.zones) >= least).count();
            let is_elsewhere = |its: &Option<Text>| its.as_ref().is_some_and(|its| **its != **zone);
            let has_every_coordinator = !coordinators.is_empty() && !coordinators.iter().any(is_elsewhere);
            let (groups_at_risk, groups_stalled) = (count(Exposure::Data), count(Exposure::Writes));
            let can_be_lost = groups_stalled == 0 && !has_every_coordinator;
            Outlook { name: zone.clone(), can_be_lost, groups_at_risk, groups_stalled, has_every_coordinator }
        };
        layout.zones.values().collect::<BTreeSet<_>>().into_iter().map(outlook).collect()
    }

    /// By the newest membership that any live node has.
    fn voters(&self, group: Group, is_shard: bool) -> Voters {
        let live = self.view.live();
        let memberships = live.iter().filter_map(|(_, status)| Some(Testimony::of(status.replica(group)?)?.membership));
        let membership = memberships.max_by_key(|membership| *membership.log_id()).unwrap_or_default();
        let mut current = self.view.lead(group).map(|lead| lead.current).unwrap_or_default();
        let has_room = |disk: Disk| if is_shard { disk.will_take_errors() } else { !disk.is_full() };
        for (_, status) in live.iter().filter(|(_, status)| !has_room(status.disk)) {
            current.remove(&node_id(&status.address));
        }
        Voters { membership, current }
    }
}
