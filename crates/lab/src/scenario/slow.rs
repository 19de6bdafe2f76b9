//! Scenarios in which a node is slow, and bursts that the tier must delay and not refuse.

use backtrail_node::Role::{self, Coordinator, Store};

use super::Act::*;
use super::Expect::*;
use super::Who::{self, Agents, Applications, Every, One};
use super::{Gate, PEAK_SHARE, REAL_RPS_PER_HOST, STORM, STORM_SHARE, Scenario, Size, Step};
use crate::load::{Mix, Shape, Stream};

/// The load opens with a short storm, in which the usual rates are measured between these shares of its length.
const MEASURED: [f64; 2] = [0.025, 0.1];
const STORM_FROM: f64 = 0.25;
const NORMAL_PEAK: f64 = PEAK_SHARE / STORM_SHARE;

fn storm_after_calm(size: &Size) -> Vec<Stream> {
    let phases = [
        ("measured", (0.0, MEASURED[1]), 1.0),
        ("calm", (MEASURED[1], STORM_FROM), NORMAL_PEAK),
        ("storm", (STORM_FROM, 1.0), 1.0),
    ];
    phases.into_iter().flat_map(|(name, when, times)| size.traffic(name, Mix::USUAL, when, times)).collect()
}

/// The node is measured, and then these steps strike it.
const fn measured<const N: usize, const ALL: usize>(who: Who, steps: [(f64, super::Act); N]) -> [Step; ALL] {
    let mut all = [Step(MEASURED[0], Measure, who); ALL];
    all[1].0 = MEASURED[1];
    let mut place = 0;
    while place < N {
        all[place + 2] = Step(steps[place].0, steps[place].1, who);
        place += 1;
    }
    all
}

const fn from_start(who: Who) -> [Step; 3] {
    measured(who, [(0.125, Slow)])
}

const fn from_peak(who: Who) -> [Step; 3] {
    measured(who, [(0.5, Slow)])
}

/// Spells of different lengths, so that no one pace of reacting suits them all.
const fn flapping(who: Who) -> [Step; 9] {
    measured(
        who,
        [(0.3, Slow), (0.35, Recover), (0.4, Slow), (0.55, Recover), (0.7, Slow), (0.8, Recover), (0.825, Slow)],
    )
}

const fn recovering(who: Who) -> [Step; 4] {
    measured(who, [(0.125, Slow), (0.45, Recover)])
}

const fn beside_dead(role: Role) -> [Step; 4] {
    let [first, second, slow] = from_start(One(role, 0));
    [first, second, slow, Step(0.5, Kill, One(role, 1))]
}

/// With the wait for a first export, nothing would be stored while the usual rates are measured.
const SLOW: Scenario = Scenario { seconds: 40.0, streams: storm_after_calm, export_wait: false, ..STORM };
const COORDINATOR: Scenario = Scenario { coordinators: 3, gate: Gate::OneNode, ..SLOW };
const STORE: Scenario = Scenario { stores: 6, gate: Gate::SlowStore, ..SLOW };
const BOTH: Scenario = SLOW.with_gate(Gate::SlowAndDead);

/// A storm, `times` that for 15 s of 75, and then a normal peak, amid unflagged requests at a steady rate.
fn burst(size: &Size, mix: Mix, times: f64) -> Vec<Stream> {
    let stream = |name, mix, (from, until), share: f64| {
        Stream::flagged(name, Shape::Mixed(mix), size.window(from, until), size.rps * share)
    };
    vec![
        stream("storm", Mix::USUAL, (0.0, MEASURED[1]), size.flagged),
        stream("burst", mix, (MEASURED[1], 0.3), times * size.flagged),
        stream("normal peak", Mix::USUAL, (0.3, 1.0), NORMAL_PEAK * size.flagged),
        stream("unflagged", Mix::USUAL, (0.0, 1.0), (1.0 - size.flagged).max(0.01)).unflagged(),
    ]
}

const BURST: Scenario = Scenario {
    rps_per_host: REAL_RPS_PER_HOST,
    flagged: STORM_SHARE,
    seconds: 75.0,
    expects: &[PoolsEvict],
    ..STORM.with_gate(Gate::Burst)
};

pub const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "coordinator-slow",
        about: "One of three coordinators is slow from before the storm; see --slowness",
        steps: &from_start(One(Coordinator, 0)),
        ..COORDINATOR
    },
    Scenario {
        name: "coordinator-slow-at-peak",
        about: "A coordinator becomes slow in the middle of the storm",
        steps: &from_peak(One(Coordinator, 0)),
        ..COORDINATOR
    },
    Scenario {
        name: "coordinator-flapping",
        about: "A coordinator is slow and quick by turns",
        steps: &flapping(One(Coordinator, 0)),
        ..COORDINATOR
    },
    Scenario {
        name: "coordinator-recovers",
        about: "A slow coordinator recovers, and must take its share again",
        steps: &recovering(One(Coordinator, 0)),
        expects: &[SharesAgain(Coordinator)],
        ..COORDINATOR
    },
    Scenario {
        name: "coordinator-slow-and-dead",
        about: "Of three coordinators one is slow, and another is killed at the peak",
        steps: &beside_dead(Coordinator),
        coordinators: 3,
        ..BOTH
    },
    Scenario {
        name: "store-slow",
        about: "One of six store nodes is slow from before the storm; see --slowness",
        steps: &from_start(One(Store, 0)),
        ..STORE
    },
    Scenario {
        name: "store-slow-at-peak",
        about: "A store node becomes slow in the middle of the storm",
        steps: &from_peak(One(Store, 0)),
        ..STORE
    },
    Scenario {
        name: "store-flapping",
        about: "A store node is slow and quick by turns",
        steps: &flapping(One(Store, 0)),
        ..STORE
    },
    Scenario {
        name: "store-recovers",
        about: "A slow store node recovers, and must lead shards again",
        steps: &recovering(One(Store, 0)),
        expects: &[SharesAgain(Store)],
        ..STORE
    },
    Scenario {
        name: "store-slow-and-dead",
        about: "Of six store nodes one is slow, and another is killed at the peak",
        steps: &beside_dead(Store),
        stores: 6,
        ..BOTH
    },
    Scenario {
        name: "host-slow",
        about: "A host's agent is slow, which must delay only that host's traces",
        victims: |_| 1,
        steps: &from_start(Agents),
        gate: Gate::SlowHost,
        ..SLOW
    },
    Scenario {
        name: "fleet-losses",
        about: "2% of the hosts, a coordinator and a store node die in one storm",
        victims: |hosts| hosts.div_ceil(50),
        steps: &[
            Step(0.3, Kill, Agents),
            Step(0.3, Kill, Applications),
            Step(0.5, Kill, One(Coordinator, 0)),
            Step(0.7, Kill, One(Store, 0)),
        ],
        tail_s: |_| 7.0,
        gate: Gate::HostsLost,
        ..STORM
    },
    Scenario {
        name: "burst",
        about: "Three times what the store nodes' links can carry for 15 s, then a normal peak; unthinned",
        streams: |size| burst(size, Mix { errors: 0.1, ..Mix::USUAL }, 3.0),
        steps: &measured::<1, 3>(Every(Store), [(MEASURED[1], Limit)]),
        export_wait: false,
        ..BURST
    },
    Scenario {
        name: "storm-twice",
        about: "Twice the storm for 15 s, then a normal peak; unthinned",
        streams: |size| burst(size, Mix::USUAL, 2.0),
        ..BURST
    },
];
