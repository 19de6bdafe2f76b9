//! The rejoin handshake: how a replica that has just started comes to take part in its group.
//!
//! A replica cannot tell that its disk is old or empty, so it may have forgotten votes that it cast and entries that it
//! acknowledged. Every quorum that it was part of had another voter in it. So before it takes any part in Raft it hears
//! from every other voter, adopts their highest vote, and from then on backs no candidate whose log is behind theirs.
//!
//! A sole voter's quorums had no other voter, but its disk may be a copy from before the group grew. So it hears from every
//! node that its settings or its layout name. A cluster of one takes in only a node that its settings name, so one of those
//! knows of any growth.
//!
//! `model` checks the rule, and crates/store/README.md says how it departs from the Raft library's advice.

#[cfg(test)]
mod model;
#[cfg(test)]
mod model_tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::generation::Generation;
use crate::protocol::ReplicaStatus;
use crate::raft::{LogId, Membership, Vote, generation_of};

/// What a replica's disk says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// The newest that the replica knows of, committed or not.
    pub membership: Membership,
}

impl Testimony {
    /// `None` if it is corrupt. Its parts are on every replica's disk too, so no release may change their encoding.
    pub fn of(replica: &ReplicaStatus) -> Option<Self> {
        postcard::from_bytes(&replica.testimony).ok()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    /// The addresses of the voters still to be heard. None are named while no replica knows of the group.
    Waiting(Vec<String>),
    /// Start with this vote. Stand or vote only for a log that reaches `floor`.
    ///
    /// Testify to `membership` until the log has passed it, also after a restart. A replica that catches up passes through the group's
    /// old memberships, and one of those may have no other voter to hear from.
    Join { vote: Option<Vote>, floor: Option<LogId>, membership: Membership },
    /// Abandoned or emptied nodes took the quorum with them, and this replica has the best log that is left: it founds the group
    /// anew in the era of this term.
    Refound { term: u64 },
}

/// `heard` has this replica's testimony, and what others gave after it started. `known` are the addresses of all the nodes
/// that it knows of. `abandoned` are the nodes that an operator has declared gone for good. `committed` is an entry that the group
/// was seen to commit before they testified.
pub fn judge(
    me: u64,
    heard: &BTreeMap<u64, Testimony>,
    known: &BTreeMap<u64, String>,
    abandoned: &BTreeSet<u64>,
    committed: Option<LogId>,
) -> Finding {
    // A log that has reached a later generation without a membership shows that it belongs to a history that was given up.
    let is_given_up = |id: Option<LogId>| {
        heard.values().any(|one| generation_of(one.last) > generation_of(id) && *one.membership.log_id() < id)
    };
    let memberships = heard.values().map(|one| &one.membership).filter(|membership| !is_given_up(*membership.log_id()));
    let newest = memberships.max_by_key(|membership| *membership.log_id());
    // With every disk empty, they may only be unmounted. It takes an operator's abandon to give them up.
    let has_log = heard.values().any(|one| one.last.is_some());
    let Some(membership) = newest.filter(|it| (has_log && it.log_id().is_some()) || !abandoned.is_empty()) else {
        return Finding::Waiting(Vec::new());
    };
    let is_left = |id: &u64| heard.contains_key(id) || !abandoned.contains(id);
    let has_quorum = |voters: &BTreeSet<u64>| 2 * voters.iter().filter(|id| is_left(id)).count() > voters.len();
    // Such voters may have been the only ones to hold a committed entry.
    let is_lost = |id: &&u64| heard.get(id).map_or(abandoned.contains(id), |one| one.last.is_none());
    let has_lost_quorum = |voters: &BTreeSet<u64>| 2 * voters.iter().filter(is_lost).count() > voters.len();
    let configs = membership.get_joint_config();
    // Copies from different times can know of a membership that none of its voters' logs has reached. Disks that were
    // rolled back together can lack a commit.
    let has_reached = |one: &Testimony| one.last.is_some() && one.last >= committed.max(*membership.log_id());
    let is_vouched_for = membership.voter_ids().filter_map(|id| heard.get(&id)).any(has_reached);
    let is_viable = is_vouched_for && configs.iter().all(|voters| has_quorum(voters) && !has_lost_quorum(voters));
    let is_awaited = |id: &u64| !is_viable || membership.voter_ids().any(|voter| voter == *id);
    let unheard = membership.nodes().filter(|(id, _)| is_awaited(id) && is_left(id) && !heard.contains_key(id));
    let mut unheard: Vec<_> = unheard.map(|(_, node)| node.addr.clone()).collect();
    // The survivor of an emptied or abandoned quorum may have been replaced long ago.
    if membership.voter_ids().eq([me]) || !is_viable {
        let others = known.iter().filter(|(id, _)| is_left(id) && !heard.contains_key(id));
        unheard.extend(others.map(|(_, address)| address.clone()));
    }
    if !unheard.is_empty() {
        unheard.sort();
        unheard.dedup();
        return Finding::Waiting(unheard);
    }
    let votes = heard.values().filter_map(|one| one.vote);
    let vote = votes.max_by_key(|vote| (vote.leader_id, vote.committed));
    if !is_viable {
        let (best, testimony) = heard.iter().max_by_key(|(_, one)| one.last).expect("someone knew the membership");
        let term = vote.map_or(0, |vote| vote.leader_id.term).max(testimony.last.map_or(0, |id| id.leader_id.term));
        let term = Generation::of(term).next_era().first_term();
        return if *best == me { Finding::Refound { term } } else { Finding::Waiting(Vec::new()) };
    }
    // Only a voter's log can elect a leader, and every committed entry is in one of those.
    let floor = heard.iter().filter(|(id, _)| is_awaited(id)).filter_map(|(_, one)| one.last).max();
    // It may have forgotten entries that it proposed, so it never leads again in a term that it led before.
    let vote = vote.map(|vote| Vote { committed: vote.committed && vote.leader_id.node_id != me, ..vote });
    Finding::Join { vote, floor, membership: membership.clone() }
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;

    use super::*;
    use crate::raft::{founding_entry, log_id, node_id};

    /// A replica that follows `leader` in `term`, with `voters` as of index `since` and entries up to `last`.
    fn disk(term: u64, leader: &str, voters: &str, since: u64, last: u64) -> Testimony {
        let id = |index| log_id(term, node_id(leader), index);
        let entry = founding_entry(id(since), &voters.chars().map(String::from).collect::<Vec<_>>());
        let EntryPayload::Membership(membership) = entry.payload else { unreachable!() };
        let vote = Some(Vote::new_committed(term, node_id(leader)));
        Testimony { vote, last: Some(id(last)), membership: Membership::new(Some(id(since)), membership) }
    }

    fn a_finds(heard: &[(&str, Testimony)], abandoned: &str) -> Finding {
        let heard = heard.iter().map(|(name, testimony)| (node_id(name), testimony.clone())).collect();
        let known = ["a", "b", "c"].map(|name| (node_id(name), name.into())).into();
        judge(node_id("a"), &heard, &known, &abandoned.chars().map(|name| node_id(&name.to_string())).collect(), None)
    }

    #[test]
    fn an_old_or_empty_disk_waits_for_both_others_and_takes_their_best() {
        let (b, c) = (disk(1, "b", "abc", 0, 9), disk(2, "c", "abc", 0, 7));
        for a in [Testimony::default(), disk(1, "b", "abc", 0, 3)] {
            assert_eq!(a_finds(&[("a", a.clone()), ("b", b.clone())], ""), Finding::Waiting(vec!["c".into()]));
            let found = a_finds(&[("a", a), ("b", b.clone()), ("c", c.clone())], "");
            assert_eq!(found, Finding::Join { vote: c.vote, floor: c.last, membership: c.membership.clone() });
        }
    }

    #[test]
    fn a_sole_voter_waits_for_every_node_that_it_knows_of() {
        let (a, b) = (("a", disk(1, "a", "a", 0, 3)), ("b", Testimony::default()));
        assert_eq!(a_finds(&[a.clone(), b.clone()], ""), Finding::Waiting(vec!["c".into()]));
        assert!(matches!(a_finds(&[a, b], "c"), Finding::Join { .. }));
    }

    #[test]
    fn a_survivor_beside_an_emptied_quorum_hears_every_node() {
        let heard = [("a", disk(1, "a", "abd", 0, 3)), ("b", Testimony::default()), ("d", Testimony::default())];
        assert_eq!(a_finds(&heard, ""), Finding::Waiting(vec!["c".into()]));
    }

    #[test]
    fn a_survivor_beside_an_abandoned_quorum_hears_every_node() {
        assert_eq!(a_finds(&[("a", disk(1, "a", "abd", 0, 3))], "bd"), Finding::Waiting(vec!["c".into()]));
    }

    #[test]
    fn empty_disks_alone_never_found_a_group() {
        let empty = ["a", "b", "c"].map(|name| (name, Testimony::default()));
        assert_eq!(a_finds(&empty, ""), Finding::Waiting(vec![]));
    }

    #[test]
    fn a_voter_that_was_demoted_or_abandoned_is_not_awaited() {
        let a = disk(1, "b", "abc", 0, 3);
        for (b, abandoned) in [(disk(1, "b", "ab", 5, 9), ""), (disk(1, "b", "abc", 0, 9), "c")] {
            let found = a_finds(&[("a", a.clone()), ("b", b.clone())], abandoned);
            assert_eq!(found, Finding::Join { vote: b.vote, floor: b.last, membership: b.membership });
        }
    }

    #[test]
    fn a_former_leader_does_not_resume_its_term() {
        let all = ["a", "b", "c"].map(|name| (name, disk(4, "a", "abc", 0, 9)));
        assert_eq!(
            a_finds(&all, ""),
            Finding::Join {
                vote: Some(Vote::new(4, node_id("a"))),
                floor: all[0].1.last,
                membership: all[0].1.membership.clone()
            }
        );
    }

    #[test]
    fn only_the_best_log_refounds_a_group_without_a_quorum() {
        let (ahead, behind) = (disk(3, "b", "abcd", 5, 9), disk(3, "b", "abcd", 5, 6));
        assert_eq!(
            a_finds(&[("a", ahead.clone()), ("b", behind.clone())], "cd"),
            Finding::Refound { term: Generation::of(3).next_era().first_term() }
        );
        assert_eq!(a_finds(&[("a", behind), ("b", ahead)], "cd"), Finding::Waiting(vec![]));
    }
}
