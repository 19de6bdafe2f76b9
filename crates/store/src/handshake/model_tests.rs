//! Every run of the [model](super::model) within small bounds, by the real rule and by rules with a planted bug.

use stateright::{Checker, HasDiscoveries, Model};

use super::model::{Budget, Group, RECOVERS, Rule, SAFE};
use super::*;

/// Node 0 may found a group alone, and its settings name node 1.
const REAL: Rule = |me, heard| judge(me, heard, &[(1, String::new())].into(), &BTreeSet::new(), None);
const WITHOUT_PEERS: Rule = |me, heard| judge(me, heard, &BTreeMap::new(), &BTreeSet::new(), None);

fn three_voters(rule: Rule) -> Group {
    let budget = Budget { elections: 2, restarts: 1, ..Budget::default() };
    Group { size: 3, founders: 0b111, targets: &[], budget, rule }
}

fn one_is_demoted(rule: Rule) -> Group {
    let group = three_voters(rule);
    Group { targets: &[0b011], budget: Budget { changes: 1, ..group.budget }, ..group }
}

fn one_grows_to_two(rule: Rule) -> Group {
    let budget = Budget { elections: 3, restarts: 2, changes: 1, ..Budget::default() };
    Group { size: 2, founders: 0b01, targets: &[0b11], budget, rule }
}

fn one_is_copied_and_grows(rule: Rule) -> Group {
    Group { budget: Budget { elections: 2, writes: 1, restarts: 1, copies: 1, changes: 1 }, ..one_grows_to_two(rule) }
}

fn two_voters_with_a_copy(rule: Rule) -> Group {
    let budget = Budget { elections: 2, writes: 1, restarts: 1, copies: 1, changes: 0 };
    Group { size: 2, founders: 0b11, targets: &[], budget, rule }
}

fn check(group: Group) -> impl Checker<Group> {
    group.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

/// The finding of a replica whose settings name no other node, with some of it replaced.
fn spoiled(me: u64, heard: &BTreeMap<u64, Testimony>, spoil: fn(&mut Testimony, &Testimony)) -> Finding {
    let Finding::Join { vote, floor, membership } = WITHOUT_PEERS(me, heard) else {
        return Finding::Waiting(Vec::new());
    };
    let mut found = Testimony { vote, last: floor, membership };
    spoil(&mut found, &heard[&me]);
    Finding::Join { vote: found.vote, floor: found.last, membership: found.membership }
}

#[test]
fn no_committed_entry_is_lost() {
    for group in [one_is_demoted, one_grows_to_two, one_is_copied_and_grows, two_voters_with_a_copy] {
        let checker = check(group(REAL));
        checker.assert_no_discovery(SAFE);
        checker.assert_any_discovery(RECOVERS);
        println!("{} states", checker.unique_state_count());
    }
}

#[test]
fn backing_a_log_below_the_floor_loses_an_entry() {
    check(three_voters(|me, heard| spoiled(me, heard, |found, _| found.last = None))).assert_any_discovery(SAFE);
}

#[test]
fn keeping_ones_own_vote_loses_an_entry() {
    check(three_voters(|me, heard| spoiled(me, heard, |found, own| found.vote = own.vote))).assert_any_discovery(SAFE);
}

#[test]
fn hearing_from_only_a_majority_loses_an_entry() {
    let hasty: Rule = |me, heard| {
        judge(me, heard, &BTreeMap::new(), &if heard.len() > 1 { [0, 1, 2].into() } else { BTreeSet::new() }, None)
    };
    check(three_voters(hasty)).assert_any_discovery(SAFE);
}

#[test]
fn forgetting_the_membership_that_was_heard_loses_an_entry() {
    let forgetful: Rule = |me, heard| spoiled(me, heard, |found, _| found.membership = Membership::default());
    check(one_grows_to_two(forgetful)).assert_any_discovery(SAFE);
}

#[test]
fn a_sole_voter_that_hears_from_nobody_loses_an_entry() {
    check(one_is_copied_and_grows(WITHOUT_PEERS)).assert_any_discovery(SAFE);
}
