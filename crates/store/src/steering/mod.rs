//! How a group's leader moves its membership toward the layout, one safe step at a time.
//!
//! No step leaves the voters more [exposed](Exposure) to the loss of a zone than they were, or than the layout's nodes
//! are. The one exception is that a node that is gone loses its vote, which may expose writes but never data.

use std::collections::BTreeSet;

use crate::layout::REPLICAS;
use crate::zones::Exposure;

/// A node that is in the group, or should be, as the leader sees it.
#[derive(Clone, Debug)]
pub struct Seat {
    pub id: u64,
    pub zone: Option<String>,
    /// Its rank in the layout, where zero should lead; `None` if it has no place there.
    pub rank: Option<usize>,
    pub role: Option<Role>,
    pub health: Health,
    pub is_full: bool,
    pub is_slow: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Voter,
    Learner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Its process has ended, it has been silent for long, or it has no room for what it lacks.
    Gone,
    Silent,
    /// It lacks entries, or another voter hears it and the leader has long failed to.
    Behind,
    Current,
    /// Current, and quick for long enough to be given the lead.
    Steady,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    AddLearner(u64),
    /// Voters that are left out become learners.
    SetVoters(BTreeSet<u64>),
    RemoveLearner(u64),
    HandOver(u64),
}

/// How exposed the group would be with these seats as its voters.
pub fn exposure<'a>(voters: impl IntoIterator<Item = &'a Seat>) -> Exposure {
    Exposure::of(voters.into_iter().map(|seat| seat.zone.as_deref()))
}

pub fn next_step(me: u64, seats: &[Seat]) -> Option<Step> {
    let having = |role| seats.iter().filter(move |seat| seat.role == role);
    let group = Group { me, seats, voters: having(Some(Role::Voter)).collect() };
    let add = || having(None).find(|seat| seat.health >= Health::Behind).map(|seat| Step::AddLearner(seat.id));
    let remove =
        || having(Some(Role::Learner)).find(|seat| seat.rank.is_none()).map(|seat| Step::RemoveLearner(seat.id));
    let grow = group.demote().or_else(|| group.promote()).or_else(add);
    grow.or_else(|| group.retire()).or_else(remove).or_else(|| group.hand_over())
}

struct Group<'a> {
    me: u64,
    seats: &'a [Seat],
    voters: Vec<&'a Seat>,
}

/// A seat that gets a vote, and those that lose theirs. Raft's joint consensus does it all at once.
type Change<'a> = (Option<&'a Seat>, Vec<&'a Seat>);

impl<'a> Group<'a> {
    /// Two live voters commit just as three do with one gone, and either can then restart without hearing from it.
    fn demote(&self) -> Option<Step> {
        let is_gone = |seat: &&Seat| seat.health == Health::Gone && seat.id != self.me && self.voters.len() >= REPLICAS;
        let changes = self.voters.iter().copied().filter(is_gone).map(|gone| (None, vec![gone]));
        self.safest(changes, Exposure::Writes.max(exposure(self.voters.iter().copied())))
    }

    /// A learner joins the voters, or takes a spare one's place if both together would weigh too much in their zone.
    fn promote(&self) -> Option<Step> {
        let learners = |least| {
            let placed = self.placed().filter(|seat| seat.role == Some(Role::Learner));
            placed.filter(move |seat| seat.health >= least).map(Some)
        };
        // A third voter adds to a quorum's chances even while it is behind. Any other must have caught up.
        let least = if self.voters.len() == REPLICAS - 1 { Health::Behind } else { Health::Current };
        let additions = learners(least).map(|learner| (learner, Vec::new()));
        let swaps =
            learners(Health::Current).flat_map(|learner| self.spares().map(move |spare| (learner, vec![spare])));
        self.safest(additions.chain(swaps), self.most_exposure())
    }

    /// Spare voters go one by one, or together if each alone would tip the balance of the zones.
    fn retire(&self) -> Option<Step> {
        let is_settled = |seat: &Seat| seat.role == Some(Role::Voter) && seat.health >= Health::Current;
        let are_all_placed = self.placed().all(is_settled);
        (self.voters.len() > REPLICAS || are_all_placed).then_some(())?;
        let together = Some(self.spares().collect::<Vec<_>>()).filter(|spares| are_all_placed && !spares.is_empty());
        let removals = self.spares().map(|spare| vec![spare]).chain(together);
        self.safest(removals.map(|spares| (None, spares)), self.most_exposure())
    }

    fn hand_over(&self) -> Option<Step> {
        let mut heirs = self.heirs().filter(|seat| !seat.is_full && !seat.is_slow);
        let heir = match self.voters.iter().any(|seat| seat.id == self.me && seat.is_full) {
            true => heirs.min_by_key(|seat| seat.rank)?,
            false => heirs.find(|seat| seat.rank == Some(0) && seat.health == Health::Steady)?,
        };
        Some(Step::HandOver(heir.id))
    }

    /// Of the changes that can be made now, the first of those that leave the group least exposed.
    fn safest(&self, changes: impl Iterator<Item = Change<'a>>, most: Exposure) -> Option<Step> {
        let steps = changes.filter_map(|change| self.step(change)).filter(|(exposure, _)| *exposure <= most);
        steps.min_by_key(|(exposure, _)| *exposure).map(|(_, step)| step)
    }

    /// The first step of a change, and the exposure that the change leads to.
    fn step(&self, (add, remove): Change<'a>) -> Option<(Exposure, Step)> {
        let kept = self.voters.iter().copied().filter(|seat| remove.iter().all(|removed| removed.id != seat.id));
        let voters: Vec<_> = kept.chain(add).collect();
        let step = if remove.iter().any(|seat| seat.id == self.me) {
            Step::HandOver(self.heirs().min_by_key(|seat| seat.rank)?.id)
        } else {
            // The new voters must be able to commit at once.
            let current = voters.iter().filter(|seat| seat.health >= Health::Current).count();
            (2 * current > voters.len()).then(|| Step::SetVoters(voters.iter().map(|seat| seat.id).collect()))?
        };
        Some((exposure(voters), step))
    }

    /// A sole voter acknowledges no traces while it has company, so a second voter in its own zone would be a step back.
    fn most_exposure(&self) -> Exposure {
        let present = if self.voters.len() == 1 { Exposure::Writes } else { exposure(self.voters.iter().copied()) };
        present.max(exposure(self.placed()))
    }

    fn placed(&self) -> impl Iterator<Item = &'a Seat> + use<'a> {
        self.seats.iter().filter(|seat| seat.rank.is_some())
    }

    /// The voters that have no place in the layout: the least healthy first, and the leader last.
    fn spares(&self) -> impl Iterator<Item = &'a Seat> + use<'a> {
        let mut spares: Vec<_> = self.voters.iter().copied().filter(|seat| seat.rank.is_none()).collect();
        spares.sort_by_key(|seat| (seat.id == self.me, seat.health));
        spares.into_iter()
    }

    /// The other voters that could lead.
    fn heirs(&self) -> impl Iterator<Item = &'a Seat> {
        self.placed()
            .filter(|seat| seat.role == Some(Role::Voter) && seat.id != self.me && seat.health >= Health::Current)
    }
}

#[cfg(test)]
mod zone_tests;

#[cfg(test)]
mod tests {
    use Health::*;
    use Role::*;

    use super::*;

    /// Node 0 leads. Each seat is (rank, role, health).
    fn step(seats: &[(Option<usize>, Option<Role>, Health)]) -> Option<Step> {
        let seats = seats.iter().zip(0..).map(|(&(rank, role, health), id)| Seat {
            id,
            zone: None,
            rank,
            role,
            health,
            is_full: false,
            is_slow: false,
        });
        next_step(0, &seats.collect::<Vec<_>>())
    }

    fn voters<const N: usize>(ids: [u64; N]) -> Option<Step> {
        Some(Step::SetVoters(ids.into()))
    }

    const FIRST: (Option<usize>, Option<Role>, Health) = (Some(0), Some(Voter), Steady);
    const SECOND: (Option<usize>, Option<Role>, Health) = (Some(1), Some(Voter), Steady);

    #[test]
    fn a_dead_voter_is_demoted_and_votes_again_as_soon_as_it_is_back() {
        assert_eq!(step(&[FIRST, SECOND, (Some(2), Some(Voter), Silent)]), None);
        assert_eq!(step(&[FIRST, SECOND, (Some(2), Some(Voter), Gone)]), voters([0, 1]));
        assert_eq!(step(&[FIRST, (Some(1), Some(Voter), Silent), (Some(2), Some(Voter), Gone)]), None);
        assert_eq!(step(&[FIRST, SECOND, (Some(2), Some(Learner), Behind)]), voters([0, 1, 2]));
    }

    #[test]
    fn a_replica_is_dropped_only_after_its_replacement_has_caught_up() {
        let old = (None, Some(Voter), Steady);
        assert_eq!(step(&[FIRST, SECOND, old, (Some(2), None, Behind)]), Some(Step::AddLearner(3)));
        assert_eq!(step(&[FIRST, SECOND, old, (Some(2), Some(Learner), Behind)]), None);
        assert_eq!(step(&[FIRST, SECOND, old, (Some(2), Some(Learner), Current)]), voters([0, 1, 2, 3]));
        let new = (Some(2), Some(Voter), Current);
        assert_eq!(step(&[FIRST, SECOND, old, new]), voters([0, 1, 3]));
        assert_eq!(step(&[FIRST, SECOND, (None, Some(Learner), Steady), new]), Some(Step::RemoveLearner(2)));
        assert_eq!(step(&[old, SECOND, FIRST, new]), Some(Step::HandOver(2)));
    }

    #[test]
    fn a_single_node_does_not_wait_for_a_second_that_is_behind() {
        assert_eq!(step(&[FIRST, (Some(1), Some(Learner), Behind)]), None);
        assert_eq!(step(&[FIRST, (Some(1), Some(Learner), Current)]), voters([0, 1]));
    }
}
