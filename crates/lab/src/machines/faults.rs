//! The faults that the machines inject into their own storm.

use std::ops::Range;

use backtrail_node::Role;

use super::Args;
use crate::load::Topology;
use crate::scenario::{Act, Changes, Expect, Gate, Scenario, Size, Who};

const REPLACED_PER_MINUTE: f64 = 0.01;
const HOSTS_PER_DEATH: u32 = 400;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Fault {
    /// 1% of the hosts are replaced each minute, one in 400 dies, and the coordinators and store nodes restart in turn
    Churn,
    /// The last zone's coordinators and store nodes die a third into the storm
    Zone,
    /// A store node loses its disk a fifth into the storm, and must have its replicas again before the storm ends
    Disk,
}

impl Fault {
    /// Gives the scenario the figures that it must reach under this fault.
    pub fn judged(self, scenario: Scenario) -> Scenario {
        let (gate, expects): (_, &[_]) = match self {
            Self::Churn => (Gate::HostsLost, &[Expect::CompleteOrRemoteShare("storm", 0.9), Expect::Spared("storm")]),
            Self::Zone => (Gate::None, &[Expect::ErrorsInTime(1.0), Expect::WholeShare(0.999)]),
            Self::Disk => (Gate::OneNode, &[]),
        };
        Scenario { gate, expects, delays: scenario.delays || matches!(self, Self::Zone), ..scenario }
    }

    /// `storm` is in seconds of the load.
    pub fn changes(self, args: &Args, size: &Size, storm: Range<f64>) -> Changes {
        let (mut changes, at_s) = (Changes::default(), |share: f64| storm.start + share * (storm.end - storm.start));
        match self {
            Self::Churn => {
                replace_hosts(&mut changes, size, &storm);
                let stores = args.stores * u32::from(args.stores_per_machine);
                for (role, count) in [(Role::Coordinator, args.coordinators), (Role::Store, stores)] {
                    for (number, at_s) in spread(count, &storm).enumerate() {
                        [Act::Stop, Act::Start]
                            .into_iter()
                            .for_each(|act| changes.step(at_s, act, Who::One(role, number)));
                    }
                }
            }
            Self::Zone => {
                for role in [Role::Store, Role::Coordinator] {
                    changes.step(at_s(1.0 / 3.0), Act::Kill, Who::LastZone(role));
                }
            }
            Self::Disk => {
                for act in [Act::Kill, Act::Wipe, Act::Start, Act::AwaitRebuilt] {
                    changes.step(at_s(0.2), act, Who::One(Role::Store, 0));
                }
            }
        }
        changes
    }
}

fn replace_hosts(changes: &mut Changes, size: &Size, storm: &Range<f64>) {
    let replaced = (f64::from(size.hosts) * REPLACED_PER_MINUTE * (storm.end - storm.start) / 60.0).ceil() as u32;
    let (replaced, dead) = (replaced.min(size.hosts / 4), size.hosts.div_ceil(HOSTS_PER_DEATH));
    let mut victims = Topology::new(size.hosts - replaced).victims(replaced + dead).into_iter();
    victims.by_ref().take(dead as usize).for_each(|host| changes.lose(host, storm.start, None));
    for (at_s, leaver) in spread(replaced, storm).zip(victims) {
        changes.join(size, at_s);
        changes.leave(leaver, at_s);
    }
}

/// The middles of so many equal parts of the storm.
fn spread(count: u32, storm: &Range<f64>) -> impl Iterator<Item = f64> {
    (0..count).map(move |turn| storm.start + (f64::from(turn) + 0.5) / f64::from(count) * (storm.end - storm.start))
}
