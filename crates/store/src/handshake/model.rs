//! A model of Raft whose replicas restart with old or empty disks, and rejoin by the real [`judge`].
//!
//! It has openraft's order of votes, joint consensus, learners that replay old memberships, and appends that outlive
//! their sender. A call and its answer are one step, since a late answer is the same as one that is acted on late.
//! Any replica may restart at any time. A disk is lost only when the last loss has been repaired, as the store promises,
//! and never by a sole voter.

use std::collections::{BTreeMap, BTreeSet};

use openraft::BasicNode;
use stateright::{Model, Property};

use super::{Finding, Testimony};
use crate::raft::{LogId, Membership, Vote, log_id};

/// A set of nodes, one bit for each.
pub type Nodes = u8;
/// A term and a node.
type Leader = (u8, u8);
/// A log ID: an entry's leader and its index.
type Id = (Leader, u8);
/// The voters before and after a change. They are the same outside joint consensus.
type Voters = [Nodes; 2];
pub type Rule = fn(u64, &BTreeMap<u64, Testimony>) -> Finding;

pub const SAFE: &str = "every leader has every entry that was committed before it";
pub const RECOVERS: &str = "a replica that lost its disk leads again, and commits an entry";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    leader: Leader,
    voters: Option<Voters>,
    /// Tells apart two writes that got the same log ID.
    write: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// With whether that leader is known to have been elected.
    vote: Option<(Leader, bool)>,
    log: Vec<Entry>,
    remembered: Option<(Id, Voters)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    Hearing,
    #[default]
    Follower,
    Candidate(Nodes),
    /// The length of the log that each node has acknowledged.
    Leader([u8; 4]),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    disk: Disk,
    old_copy: Disk,
    role: Role,
    floor: Option<Id>,
    heard: BTreeMap<u8, Disk>,
}

/// How many more times each thing may happen. These bounds make the model finite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub elections: u8,
    pub writes: u8,
    pub restarts: u8,
    pub copies: u8,
    pub changes: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    budget: Budget,
    /// Each committed entry, and the leader that first committed it.
    committed: Vec<(Entry, Leader)>,
    /// The disk of the last leader to restart. Its appends may still arrive.
    dead_leader: Option<Disk>,
    /// The replica that last lost its disk.
    last_loss: Option<u8>,
    has_diverged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Stand(u8),
    AskVote {
        from: u8,
        to: u8,
    },
    Lead(u8),
    Write(u8),
    ChangeVoters(u8, Nodes),
    Append {
        from: u8,
        to: u8,
    },
    LateAppend(u8),
    CopyDisk(u8),
    Restart(u8),
    RestartEmpty(u8),
    RestartOld(u8),
    Hear {
        listener: u8,
        from: u8,
    },
    Judge(u8),
    /// A replica that has joined hears everyone again, and may lower its floor.
    HearAgain(u8),
}

pub struct Group {
    pub size: u8,
    pub founders: Nodes,
    /// The sets of voters that a leader may change to.
    pub targets: &'static [Nodes],
    pub budget: Budget,
    pub rule: Rule,
}

fn members(nodes: Nodes) -> impl Iterator<Item = u8> {
    (0..8).filter(move |node| nodes >> node & 1 == 1)
}

fn has_others([old, new]: Voters, node: u8) -> bool {
    (old | new) != 1 << node
}

fn is_quorum(nodes: Nodes, voters: Voters) -> bool {
    voters.iter().all(|voters| 2 * (nodes & voters).count_ones() > voters.count_ones())
}

fn real_id(((term, node), index): Id) -> LogId {
    log_id(term.into(), node.into(), index.into())
}

fn model_id(id: LogId) -> Id {
    ((id.leader_id.term as u8, id.leader_id.node_id as u8), id.index as u8)
}

impl Disk {
    fn id(&self, index: usize) -> Id {
        (self.log[index].leader, index as u8)
    }

    fn last(&self) -> Option<Id> {
        self.log.len().checked_sub(1).map(|index| self.id(index))
    }

    fn voters(&self) -> Option<(Id, Voters)> {
        self.log.iter().enumerate().rev().find_map(|(index, entry)| Some((self.id(index), entry.voters?)))
    }

    fn testimony(&self) -> Testimony {
        let vote = self.vote.map(|((term, node), committed)| Vote { committed, ..Vote::new(term.into(), node.into()) });
        let membership =
            self.remembered.filter(|(id, _)| Some(*id) > self.last()).or(self.voters()).map(|(id, voters)| {
                let sets = voters.map(|nodes| members(nodes).map(u64::from).collect::<BTreeSet<_>>());
                let nodes: BTreeMap<_, _> = sets.iter().flatten().map(|&node| (node, BasicNode::default())).collect();
                Membership::new(Some(real_id(id)), openraft::Membership::new(sets.into(), nodes).unwrap())
            });
        Testimony { vote, last: self.last().map(real_id), membership: membership.unwrap_or_default() }
    }
}

impl Replica {
    fn may_back(&self, last: Option<Id>) -> bool {
        self.role != Role::Hearing && last >= self.floor
    }

    /// Takes the next entry that it lacks from a leader, and says how much of that leader's log it has.
    fn follow(&mut self, leader: &Disk) -> Option<u8> {
        (self.role != Role::Hearing && leader.vote >= self.disk.vote).then_some(())?;
        (self.disk.vote, self.role) = (leader.vote, Role::Follower);
        // As in Raft, two entries with one log ID are taken to be the same.
        let shared = self.disk.log.iter().zip(&leader.log).take_while(|(own, its)| own.leader == its.leader).count();
        let Some(next) = leader.log.get(shared) else { return Some(shared as u8) };
        self.disk.log.truncate(shared);
        self.disk.log.push(*next);
        Some(shared as u8 + 1)
    }

    fn judge(&mut self, me: u8, rule: Rule) -> Option<()> {
        let disks = self.heard.iter().chain([(&me, &self.disk)]);
        let heard = disks.map(|(&node, disk)| (node.into(), disk.testimony())).collect();
        let Finding::Join { vote, floor, membership } = rule(me.into(), &heard) else { return None };
        self.heard.clear();
        let floor = floor.map(model_id);
        if self.role != Role::Hearing {
            self.floor = self.floor.min(floor);
            return Some(());
        }
        let leader = |vote: Vote| (vote.leader_id.term as u8, vote.leader_id.node_id as u8);
        (self.role, self.floor, self.disk.vote) = (Role::Follower, floor, vote.map(|it| (leader(it), it.committed)));
        if let Some(id) = membership.log_id().map(model_id).filter(|id| Some(*id) > self.disk.last()) {
            let set = |place: usize| membership.get_joint_config()[place].iter().map(|node| 1 << node).sum();
            self.disk.remembered = Some((id, [set(0), set(1)]));
        }
        Some(())
    }
}

impl State {
    fn at(&mut self, node: u8) -> &mut Replica {
        &mut self.replicas[usize::from(node)]
    }

    fn has_committed(&self, disk: &Disk, before: Leader) -> bool {
        let due = self.committed.iter().take_while(|(_, by)| *by < before);
        due.enumerate().all(|(index, (entry, _))| disk.log.get(index) == Some(entry))
    }

    /// Appends an entry at a leader.
    fn propose(&mut self, node: u8, voters: Option<Voters>, write: u8) -> Option<()> {
        let Replica { role: Role::Leader(_), disk, .. } = self.at(node) else { return None };
        disk.log.push(Entry { leader: disk.vote?.0, voters, write });
        let len = disk.log.len() as u8;
        self.acknowledge(node, node, len)
    }

    /// Tells a leader how much of its log a node has, and commits what a quorum has.
    fn acknowledge(&mut self, leader: u8, node: u8, len: u8) -> Option<()> {
        let Replica { role: Role::Leader(lens), disk, .. } = &mut self.replicas[usize::from(leader)] else {
            return None;
        };
        lens[usize::from(node)] = len;
        let (id, (_, voters)) = (disk.vote?.0, disk.voters()?);
        let holders = |len: usize| (0..4).filter(|&node| usize::from(lens[node]) >= len).map(|node| 1 << node).sum();
        let is_committed = |len: &usize| disk.log[len - 1].leader == id && is_quorum(holders(*len), voters);
        let log = &disk.log[..(1..=disk.log.len()).rev().find(is_committed).unwrap_or(0)];
        self.has_diverged |= log.iter().zip(&self.committed).any(|(entry, (committed, _))| entry != committed);
        self.committed.extend(log.iter().skip(self.committed.len()).map(|entry| (*entry, id)));
        Some(())
    }

    fn restart(&mut self, node: u8, other_disk: Option<Disk>, founders: Nodes) -> Option<()> {
        self.budget.restarts -= 1;
        if other_disk.is_some() {
            let is_repaired = |replica: &Replica| {
                replica.may_back(replica.disk.last()) && self.has_committed(&replica.disk, (u8::MAX, 0))
            };
            let is_only_loss =
                self.last_loss.is_none_or(|last| last == node || is_repaired(&self.replicas[usize::from(last)]));
            let voters = self.committed.iter().rev().find_map(|(entry, _)| entry.voters).unwrap_or([founders; 2]);
            (is_only_loss && has_others(voters, node)).then_some(())?;
            self.last_loss = Some(node);
        }
        let Replica { disk, old_copy, role, .. } = std::mem::take(self.at(node));
        if let Role::Leader(_) = role {
            self.dead_leader = Some(disk.clone());
        }
        *self.at(node) = Replica { disk: other_disk.unwrap_or(disk), old_copy, role: Role::Hearing, ..<_>::default() };
        Some(())
    }

    /// `None` if the action is not possible now.
    fn take(&mut self, action: Action, group: &Group) -> Option<()> {
        match action {
            Action::Stand(node) => {
                self.budget.elections -= 1;
                let replica = self.at(node);
                let is_voter = replica.disk.voters()?.1.iter().any(|voters| voters >> node & 1 == 1);
                (is_voter && replica.may_back(replica.disk.last())).then_some(())?;
                let term = replica.disk.vote.map_or(0, |((term, _), _)| term) + 1;
                (replica.disk.vote, replica.role) = (Some(((term, node), false)), Role::Candidate(1 << node));
            }
            Action::AskVote { from, to } => {
                let Role::Candidate(votes) = self.at(from).role else { return None };
                let (vote, last) = (self.at(from).disk.vote, self.at(from).disk.last());
                let voter = self.at(to);
                (voter.may_back(last) && last >= voter.disk.last() && vote >= voter.disk.vote).then_some(())?;
                (voter.disk.vote, voter.role) = (vote, Role::Follower);
                self.at(from).role = Role::Candidate(votes | 1 << to);
            }
            Action::Lead(node) => {
                let replica = self.at(node);
                let Role::Candidate(votes) = replica.role else { return None };
                is_quorum(votes, replica.disk.voters()?.1).then_some(())?;
                (replica.disk.vote.as_mut()?.1, replica.role) = (true, Role::Leader([0; 4]));
                self.propose(node, None, 0)?;
            }
            Action::Write(node) => {
                self.budget.writes -= 1;
                self.propose(node, None, self.budget.writes + 1)?;
            }
            Action::ChangeVoters(node, target) => {
                let disk = &self.replicas[usize::from(node)].disk;
                let ((since, [old, new]), leader) = (disk.voters()?, disk.vote?.0);
                // A leader changes the voters only once the last change and an entry of its own are committed.
                self.committed[self.committed.len().min(since.1.into())..]
                    .iter()
                    .find(|(it, _)| it.leader == leader)?;
                if old == new && target != new && target >> node & 1 == 1 {
                    self.budget.changes = self.budget.changes.checked_sub(1)?;
                } else if old == new || target != new {
                    return None;
                }
                self.propose(node, Some([new, target]), 0)?;
            }
            Action::Append { from, to } => {
                let Replica { role: Role::Leader(_), disk, .. } = self.at(from) else { return None };
                let disk = disk.clone();
                let len = self.at(to).follow(&disk)?;
                self.acknowledge(from, to, len)?;
            }
            Action::LateAppend(to) => {
                let disk =
                    self.dead_leader.clone().filter(|disk| disk.vote.is_some_and(|((_, from), _)| from != to))?;
                self.at(to).follow(&disk)?;
            }
            Action::CopyDisk(node) => {
                self.budget.copies -= 1;
                self.at(node).old_copy = self.at(node).disk.clone();
            }
            Action::Restart(node) => self.restart(node, None, group.founders)?,
            Action::RestartEmpty(node) => self.restart(node, Some(Disk::default()), group.founders)?,
            Action::RestartOld(node) => {
                let copy = self.at(node).old_copy.clone();
                copy.voters()?;
                self.restart(node, Some(copy), group.founders)?;
            }
            Action::Hear { listener, from } => {
                let disk = self.at(from).disk.clone();
                self.at(listener).heard.insert(from, disk);
            }
            Action::Judge(node) => self.at(node).judge(node, group.rule)?,
            Action::HearAgain(node) => {
                let disks = (0..).zip(&self.replicas).map(|(other, replica)| (other, replica.disk.clone()));
                self.replicas[usize::from(node)].heard = disks.collect();
                self.at(node).judge(node, group.rule)?;
            }
        }
        Some(())
    }

    fn has_recovered(&self) -> bool {
        let Some(Replica { role: Role::Leader(_), disk, .. }) =
            self.last_loss.map(|node| &self.replicas[usize::from(node)])
        else {
            return false;
        };
        self.committed.last().is_some_and(|(_, by)| disk.vote == Some((*by, true)))
    }

    fn is_safe(&self) -> bool {
        let mut leaders = self.replicas.iter().filter(|replica| matches!(replica.role, Role::Leader(_)));
        !self.has_diverged && leaders.all(|leader| self.has_committed(&leader.disk, leader.disk.vote.unwrap().0))
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founding = Entry { leader: (0, 0), voters: Some([self.founders; 2]), write: 0 };
        let replica = |node: u8| {
            let disk =
                Disk { log: Vec::from_iter((self.founders >> node & 1 == 1).then_some(founding)), ..<_>::default() };
            Replica { old_copy: disk.clone(), disk, ..Replica::default() }
        };
        vec![State { replicas: (0..self.size).map(replica).collect(), budget: self.budget, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let Budget { elections, writes, restarts, copies, .. } = state.budget;
        for (node, replica) in (0..).zip(&state.replicas) {
            let others = (0..self.size).filter(|&other| other != node);
            match replica.role {
                Role::Hearing => {
                    let unheard = others.filter(|other| !replica.heard.contains_key(other));
                    actions.extend(unheard.map(|from| Hear { listener: node, from }).chain([Judge(node)]));
                }
                Role::Follower => actions.extend((replica.disk.last() < replica.floor).then_some(HearAgain(node))),
                Role::Candidate(_) => actions.extend(others.map(|to| AskVote { from: node, to }).chain([Lead(node)])),
                Role::Leader(_) => {
                    actions
                        .extend(others.map(|to| Append { from: node, to }).chain((writes > 0).then_some(Write(node))));
                    actions.extend(self.targets.iter().map(|&target| ChangeVoters(node, target)));
                }
            }
            actions.extend((elections > 0).then_some(Stand(node)));
            actions.extend((copies > 0).then_some(CopyDisk(node)));
            actions.extend(state.dead_leader.is_some().then_some(LateAppend(node)));
            if restarts > 0 {
                actions.extend([Restart(node), RestartEmpty(node), RestartOld(node)]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        next.take(action, self)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| state.is_safe()),
            Property::sometimes(RECOVERS, |_, state: &State| state.has_recovered()),
        ]
    }
}
