//! The tier: the coordinators, and the share of traces that each one owns.

use serde::{Deserialize, Serialize};

use crate::{HostId, Slot, Text, TraceId};

/// The weight of a coordinator that is no slower than its peers.
pub const FULL_WEIGHT: u8 = 100;
/// A coordinator is *in touch* while it syncs with the store and hears nearly as many hosts as its peers do. Otherwise it has no
/// weight, and after this long it is *relieved*: no pin waits for it, and an heir keeps its watches.
pub const RELIEVED_AFTER_MS: u64 = 2_000;

/// Who a coordinator says it is. Agents go by this, whatever address they dialled.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    pub name: Text,
    /// Where it asks to be dialled.
    pub address: Text,
}

impl Identity {
    /// Both parts count, since coordinators on one machine share a default name.
    pub fn id(&self) -> HostId {
        HostId::of(&format!("{} {}", self.name, self.address))
    }
}

/// The table that all agents share. The store's fleet leader writes it, and every coordinator passes it on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tier {
    /// Grows with every change. Zero is the empty table.
    pub version: u64,
    /// Each with its weight, from zero to [`FULL_WEIGHT`].
    pub members: Vec<(Identity, u8)>,
}

impl Tier {
    pub fn member(&self, id: HostId) -> Option<&(Identity, u8)> {
        self.members.iter().find(|(identity, _)| identity.id() == id)
    }

    /// Zero for a coordinator that is not listed.
    pub fn weight(&self, id: HostId) -> u8 {
        self.member(id).map_or(0, |&(_, weight)| weight)
    }

    /// Each slot, with the number of members that have a higher claim on it. A coordinator that is not listed has no slots.
    pub fn ranks_of(&self, id: HostId) -> impl Iterator<Item = (Slot, usize)> {
        let members = Vec::from_iter(self.members.iter().map(|(identity, weight)| (identity.id(), *weight)));
        let weight = self.member(id).map(|&(_, weight)| weight);
        Slot::all().map_while(move |slot| {
            let own = claim_on_slot(slot, id, weight?);
            Some((slot, members.iter().filter(|&&(member, weight)| claim_on_slot(slot, member, weight) > own).count()))
        })
    }
}

/// A coordinator's claim on a trace. The highest claim owns it, so each coordinator owns traces in proportion to its
/// weight, and a change in one weight moves traces only to or from that coordinator.
///
/// The claim is `weight / -ln(hash)`, with the hash between 0 and 1. The bare hash orders coordinators with no weight.
pub fn claim(trace: TraceId, coordinator: HostId, weight: u8) -> (u64, u64) {
    claim_on_slot(Slot::of(trace), coordinator, weight)
}

fn claim_on_slot(slot: Slot, coordinator: HostId, weight: u8) -> (u64, u64) {
    let hash = slot.rendezvous(coordinator);
    let fraction = ((hash >> 12) as f64 + 0.5) / (1_u64 << 52) as f64;
    // Positive floats are ordered as their bits are.
    ((f64::from(weight) / -fraction.ln()).to_bits(), hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owners(weights: [u8; 3]) -> Vec<usize> {
        let owner = |trace: u128| (0..3).max_by_key(|&place| claim(trace.into(), HostId(place as u64), weights[place]));
        (1..=30_000).filter_map(owner).collect()
    }

    #[test]
    fn shares_follow_weights_and_only_the_changed_coordinator_loses_traces() {
        let even = owners([100; 3]);
        assert_eq!(even, owners([0; 3]));
        for (weight, expected) in [(100, 10_000), (50, 6_000), (5, 732), (0, 0)] {
            let uneven = owners([weight, 100, 100]);
            let share = uneven.iter().filter(|&&owner| owner == 0).count();
            assert!(share.abs_diff(expected) <= expected / 10, "{share} at weight {weight}");
            assert!(even.iter().zip(uneven).all(|(&before, after)| before == after || before == 0));
        }
    }
}
