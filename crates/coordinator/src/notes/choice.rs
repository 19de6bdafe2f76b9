//! Which slots' new traces are narrowed.
//!
//! A coordinator's own slots come first. In a storm it also *stands by* for the slots on which it has the second claim. Their
//! traces come here all at once if their owner dies, stalls or is overloaded, which is too soon to ask for notes.

use backtrail_model::tier::Tier;
use backtrail_model::{HostId, Slot};
use backtrail_wire::notes::Slots;

use crate::time::{HORIZON, Instant};

#[derive(Debug, Default)]
pub(super) struct Choice {
    pub slots: Slots,
    /// The tier's version and the depth that gave those, and whether the choice took on no slots only to stand by.
    made_for: (u64, usize, bool),
    /// The tier's members with weight.
    members: usize,
    /// While there are fewer than there lately were: how many there were, and when the last one left.
    shrunk: Option<(usize, Instant)>,
}

impl Choice {
    /// Returns whether it has chosen again. For a horizon after a failover, the survivors have no time for further histories.
    pub(super) fn review(&mut self, (id, tier): (HostId, &Tier), depth: usize, now: Instant) -> bool {
        let members = tier.members.iter().filter(|&&(_, weight)| weight > 0).count();
        let former = std::mem::replace(&mut self.members, members);
        if members < former {
            self.shrunk = Some((self.shrunk.map_or(former, |(most, _)| most), now));
        }
        self.shrunk.take_if(|&mut (most, at)| members >= most || now - at >= HORIZON);
        let is_sparing = self.shrunk.is_some();
        let wanted = if depth > 0 { (tier.version, depth, is_sparing) } else { Default::default() };
        if std::mem::replace(&mut self.made_for, wanted) == wanted {
            return false;
        }
        let is_chosen =
            |&(slot, rank): &(Slot, usize)| rank < depth && (rank == 0 || !is_sparing || self.slots.contains(slot));
        self.slots = tier.ranks_of(id).filter(is_chosen).map(|(slot, _)| slot).collect();
        true
    }
}

#[test]
fn a_survivor_has_followed_the_slots_that_it_inherits_and_stands_by_for_more_only_later() {
    use backtrail_model::tier::Identity;
    let member = |name: &str| (Identity { name: name.into(), ..Identity::default() }, 100);
    let tier = |version, names: &[&str]| Tier { version, members: names.iter().copied().map(member).collect() };
    let (mut choice, id) = (Choice::default(), member("a").0.id());
    let mut chosen = |tier: &Tier, depth, now| {
        choice.review((id, tier), depth, now);
        choice.slots.clone()
    };
    let (all, rest) = (tier(1, &["a", "b", "c", "d"]), tier(2, &["a", "b", "c"]));
    let twelfths = |slots: Slots| (12.0 * slots.len() as f64 / Slot::COUNT as f64).round();
    assert_eq!([0, 1, 2].map(|depth| twelfths(chosen(&all, depth, Instant::START))), [0.0, 3.0, 6.0]);
    assert_eq!(chosen(&all, 2, Instant::START), chosen(&rest, 2, Instant::START));
    assert_eq!(twelfths(chosen(&rest, 2, Instant::START + HORIZON)), 8.0);
}
