//! How a group's leader moves its membership toward the layout, one safe step at a time.

use std::collections::BTreeSet;

use crate::layout::REPLICAS;

/// A node that is in the group, or should be, as the leader sees it.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    pub id: u64,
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

pub fn next_step(me: u64, seats: &[Seat]) -> Option<Step> {
    let having = |role| seats.iter().filter(move |seat| seat.role == role);
    let voters = || having(Some(Role::Voter));
    let count = voters().count();
    let change = |add: Option<&Seat>, remove: Option<&Seat>| {
        if remove.is_some_and(|seat| seat.id == me) {
            let heirs = voters().filter(|seat| seat.id != me && seat.health >= Health::Current);
            return heirs
                .filter(|seat| seat.rank.is_some())
                .min_by_key(|seat| seat.rank)
                .map(|seat| Step::HandOver(seat.id));
        }
        let kept = voters().filter(|seat| remove.is_none_or(|removed| removed.id != seat.id)).copied();
        let kept = kept.chain(add.copied());
        // The new voters must be able to commit at once.
        let current = kept.clone().filter(|seat| seat.health >= Health::Current).count();
        (2 * current > kept.clone().count()).then(|| Step::SetVoters(kept.map(|seat| seat.id).collect()))
    };

    // Two live voters commit just as three do with one gone, and either can then restart without hearing from it.
    let demote = || {
        let gone = voters().find(|seat| seat.health == Health::Gone && seat.id != me && count >= REPLICAS)?;
        change(None, Some(gone))
    };
    // A third voter adds to a quorum's chances even while it is behind. Any other must have caught up.
    let promote = || {
        let least = if count == REPLICAS - 1 { Health::Behind } else { Health::Current };
        let learner = having(Some(Role::Learner)).find(|seat| seat.rank.is_some() && seat.health >= least)?;
        change(Some(learner), None)
    };
    let add = || having(None).find(|seat| seat.health >= Health::Behind).map(|seat| Step::AddLearner(seat.id));
    let retire = || {
        let is_settled = |seat: &Seat| seat.role == Some(Role::Voter) && seat.health >= Health::Current;
        let are_all_placed = seats.iter().filter(|seat| seat.rank.is_some()).all(is_settled);
        let spare = voters().filter(|seat| seat.rank.is_none()).min_by_key(|seat| (seat.id == me, seat.health))?;
        (count > REPLICAS || are_all_placed).then(|| change(None, Some(spare)))?
    };
    let remove =
        || having(Some(Role::Learner)).find(|seat| seat.rank.is_none()).map(|seat| Step::RemoveLearner(seat.id));
    let hand_over = || {
        let heirs = || voters().filter(|seat| seat.id != me && !seat.is_full && !seat.is_slow && seat.rank.is_some());
        let heir = match voters().any(|seat| seat.id == me && seat.is_full) {
            true => heirs().filter(|seat| seat.health >= Health::Current).min_by_key(|seat| seat.rank)?,
            false => heirs().find(|seat| seat.rank == Some(0) && seat.health == Health::Steady)?,
        };
        Some(Step::HandOver(heir.id))
    };
    demote().or_else(promote).or_else(add).or_else(retire).or_else(remove).or_else(hand_over)
}

#[cfg(test)]
mod tests {
    use Health::*;
    use Role::*;

    use super::*;

    /// Node 0 leads. Each seat is (rank, role, health).
    fn step(seats: &[(Option<usize>, Option<Role>, Health)]) -> Option<Step> {
        let seats = seats.iter().zip(0..).map(|(&(rank, role, health), id)| Seat {
            id,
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
