//! Every run of a move's steps within small bounds, by the real rules and with each rule left out.
//!
//! One trace gets seals while its shard moves. Raft is taken as given: a proposal commits in order, or is lost with its leader,
//! and a new leader acts only once it has applied all that will ever commit from earlier terms. The leader can be deposed
//! between any two steps, and its task then goes on. The spans of the first seal lie in another shard's log.

use stateright::{Checker, Model, Property};

const SEALS: u8 = 3;
const ELECTIONS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// An upload counts once it has been read back.
    ReadBack,
    /// The leader claims the traces from before its last look until `Moved` is applied.
    Claim,
    /// Under the claim it looks for seals that came since it read the traces.
    LookAgain,
    /// It proposes only in the term in which it read them.
    SameTerm,
    /// No shard deletes a date until every shard has moved it.
    AwaitOtherShards,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    Idle,
    Read,
    Uploaded,
    Claimed,
    Checked,
    Proposed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Mover {
    step: Step,
    term: u8,
    /// The seals that it has read, and the parts of the manifest that it builds on.
    seals: Vec<u8>,
    earlier: Vec<Vec<u8>>,
    has_claim: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Proposal {
    /// It builds on so many seals in the log.
    Seal {
        name: u8,
        base: usize,
    },
    Moved(Vec<Vec<u8>>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    term: u8,
    proposed: Vec<Proposal>,
    /// The seals that the log shows, each with its number there.
    log: Vec<(usize, u8)>,
    manifest: Vec<Vec<u8>>,
    bucket: std::collections::BTreeSet<Vec<u8>>,
    /// The present leader's task and a deposed one's, in either order.
    movers: [Mover; 2],
    sent: u8,
    acknowledged: Vec<u8>,
    is_body_deleted: bool,
}

impl Shard {
    fn in_log(&self) -> Vec<u8> {
        self.log.iter().zip(0..).take_while(|((base, _), place)| base == place).map(|((_, name), _)| *name).collect()
    }

    /// The trace's revisions, as far as their spans exist.
    fn read(&self) -> Vec<u8> {
        let moved = self.manifest.iter().filter(|part| self.bucket.contains(*part)).flatten().copied();
        moved.chain(self.in_log().into_iter().filter(|&name| name != 0 || !self.is_body_deleted)).collect()
    }

    fn has_seal_under_way(&self) -> bool {
        self.proposed.iter().any(|proposal| matches!(proposal, Proposal::Seal { .. }))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Seal,
    Commit,
    /// The proposals that have not committed are lost.
    Elect,
    Advance(usize),
    /// The bucket acknowledges an upload, and does not keep it.
    LoseUpload(usize),
    /// An upload fails or takes too long.
    GiveUp(usize),
    DeleteBody,
}

struct Move {
    without: Option<Rule>,
}

impl Move {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn advance(&self, shard: &mut Shard, mover: &mut Mover) -> Option<()> {
        let leads = mover.term == shard.term;
        mover.step = match mover.step {
            Step::Idle if shard.log.is_empty() => return None,
            Step::Idle => {
                (mover.term, mover.seals, mover.earlier) = (shard.term, shard.in_log(), shard.manifest.clone());
                Step::Read
            }
            Step::Read => {
                shard.bucket.insert(mover.seals.clone());
                if mover.has_claim { Step::Checked } else { Step::Uploaded }
            }
            Step::Uploaded if self.has(Rule::Claim) && leads && shard.has_seal_under_way() => return None,
            Step::Uploaded => {
                mover.has_claim = self.has(Rule::Claim);
                Step::Claimed
            }
            Step::Claimed if self.has(Rule::LookAgain) && mover.seals != shard.in_log() => {
                mover.seals = shard.in_log();
                Step::Read
            }
            Step::Claimed => Step::Checked,
            Step::Checked if leads || !self.has(Rule::SameTerm) => {
                shard.proposed.push(Proposal::Moved([&mover.earlier[..], std::slice::from_ref(&mover.seals)].concat()));
                Step::Proposed
            }
            Step::Proposed if leads && shard.proposed.iter().any(|it| matches!(it, Proposal::Moved(_))) => return None,
            Step::Checked | Step::Proposed => {
                *mover = Mover::default();
                Step::Idle
            }
        };
        Some(())
    }
}

impl Model for Move {
    type State = Shard;
    type Action = Event;

    fn init_states(&self) -> Vec<Shard> {
        vec![Shard::default()]
    }

    fn actions(&self, shard: &Shard, events: &mut Vec<Event>) {
        events.extend([Event::Seal, Event::Commit, Event::Elect, Event::DeleteBody]);
        let is_free = |other: &Mover| other.step == Step::Idle || other.term != shard.term;
        for (nth, mover) in shard.movers.iter().enumerate() {
            if mover.step != Step::Idle || is_free(&shard.movers[1 - nth]) {
                events.push(Event::Advance(nth));
            }
            if mover.step == Step::Read {
                events.extend([Event::LoseUpload(nth), Event::GiveUp(nth)]);
            }
        }
    }

    fn next_state(&self, before: &Shard, event: Event) -> Option<Shard> {
        let mut shard = before.clone();
        match event {
            Event::Seal => {
                let is_claimed = shard.movers.iter().any(|mover| mover.has_claim && mover.term == shard.term);
                (shard.sent < SEALS && !is_claimed && !shard.has_seal_under_way()).then_some(())?;
                shard.proposed.push(Proposal::Seal { name: shard.sent, base: shard.in_log().len() });
                shard.sent += 1;
            }
            Event::Commit => match (!shard.proposed.is_empty()).then(|| shard.proposed.remove(0))? {
                Proposal::Seal { name, base } => {
                    shard.log.push((base, name));
                    shard.acknowledged.push(name);
                }
                Proposal::Moved(manifest) => (shard.manifest, shard.log) = (manifest, Vec::new()),
            },
            Event::Elect => {
                (shard.term < ELECTIONS).then_some(())?;
                (shard.term, shard.proposed) = (shard.term + 1, Vec::new());
            }
            Event::Advance(nth) => {
                let mut mover = shard.movers[nth].clone();
                self.advance(&mut shard, &mut mover)?;
                shard.movers[nth] = mover;
            }
            Event::LoseUpload(nth) if !self.has(Rule::ReadBack) => shard.movers[nth].step = Step::Uploaded,
            Event::LoseUpload(nth) | Event::GiveUp(nth) => shard.movers[nth] = Mover::default(),
            Event::DeleteBody => {
                (!shard.manifest.is_empty() || !self.has(Rule::AwaitOtherShards)).then_some(())?;
                shard.is_body_deleted = true;
            }
        }
        Some(shard)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, shard: &Shard| shard.read() == shard.acknowledged),
            Property::sometimes("a third leader moves a sequel", |_, shard: &Shard| {
                shard.term == ELECTIONS && shard.manifest == [vec![0, 1], vec![2]]
            }),
        ]
    }
}

const SAFE: &str = "every acknowledged seal reads once, under the number that it first had";

#[test]
fn no_run_of_a_move_loses_repeats_or_renumbers_a_revision() {
    let checker = Move { without: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::ReadBack, Rule::Claim, Rule::LookAgain, Rule::SameTerm, Rule::AwaitOtherShards] {
        let run = Move { without: Some(rule) }.checker().spawn_bfs().join().discovery(SAFE);
        println!("without {rule:?}: {:?}", run.unwrap_or_else(|| panic!("{rule:?} is not needed")).into_actions());
    }
}
