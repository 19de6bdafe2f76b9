//! Scenarios in which a node is slow, and bursts that the tier must delay and not refuse.

use backtrail_node::Role::{self, Coordinator, Store};

use super::Act::*;
use super::Expect::*;
use super::Who::{self, Agents, Applications, Every, One};
use super::{Gate, PEAK_SHARE, REAL_RPS_PER_HOST, STORM, STORM_SHARE, Scenario, Size, Step};
use crate::load::{Mix, Shape, Stream};

const SECONDS: f64 = 52.0;
/// The load opens with a storm. The usual rates are measured in these seconds of it, once its first traces have had their wait.
const MEASURED_S: [f64; 2] = [7.0, 10.0];
/// By then that storm's last traces have had theirs.
const QUIET_S: f64 = 17.0;
const STORM_FROM_S: f64 = 22.0;
const PEAK_S: f64 = 32.0;
const NORMAL_PEAK: f64 = PEAK_SHARE / STORM_SHARE;

fn storm_after_calm(size: &Size) -> Vec<Stream> {
    let phases = [
        ("measured", (0.0, MEASURED_S[1] / SECONDS), 1.0),
        ("calm", (MEASURED_S[1] / SECONDS, STORM_FROM_S / SECONDS), NORMAL_PEAK),
        ("storm", (STORM_FROM_S / SECONDS, 1.0), 1.0),
    ];
    phases.into_iter().flat_map(|(name, when, times)| size.traffic(name, Mix::USUAL, when, times)).collect()
}

/// The node is measured, and then these steps strike it, each at its second.
const fn measured<const N: usize, const ALL: usize>(who: Who, steps: [(f64, super::Act); N]) -> [Step; ALL] {
    let mut all = [Step(MEASURED_S[0] / SECONDS, Measure, who); ALL];
    all[1].0 = MEASURED_S[1] / SECONDS;
    let mut place = 0;
    while place < N {
        all[place + 2] = Step(steps[place].0 / SECONDS, steps[place].1, who);
        place += 1;
    }
    all
}

const fn from_start(who: Who) -> [Step; 3] {
    measured(who, [(QUIET_S, Slow)])
}

const fn from_peak(who: Who) -> [Step; 3] {
    measured(who, [(PEAK_S, Slow)])
}

/// Spells of different lengths, so that no one pace of reacting suits them all.
const fn flapping(who: Who) -> [Step; 9] {
    measured(
        who,
        [(24.0, Slow), (26.0, Recover), (28.0, Slow), (34.0, Recover), (40.0, Slow), (44.0, Recover), (45.0, Slow)],
    )
}

const fn recovering(who: Who) -> [Step; 4] {
    measured(who, [(QUIET_S, Slow), (30.0, Recover)])
}

const fn beside_dead(role: Role) -> [Step; 4] {
    let [first, second, slow] = from_start(One(role, 0));
    [first, second, slow, Step(PEAK_S / SECONDS, Kill, One(role, 1))]
}

const SLOW: Scenario = Scenario { seconds: SECONDS, streams: storm_after_calm, ..STORM };
const COORDINATOR: Scenario = Scenario { coordinators: 3, gate: Gate::OneNode, ..SLOW };
const STORE: Scenario = Scenario { stores: 6, gate: Gate::SlowStore, ..SLOW };
const BOTH: Scenario = SLOW.with_gate(Gate::SlowAndDead);

/// A storm, `times` that between two shares of the load, and then a normal peak, amid unflagged requests at a steady rate.
fn burst(size: &Size, mix: Mix, times: f64, (from, until): (f64, f64)) -> Vec<Stream> {
    let stream = |name, mix, (from, until), share: f64| {
        Stream::flagged(name, Shape::Mixed(mix), size.window(from, until), size.rps * share)
    };
    vec![
        stream("storm", Mix::USUAL, (0.0, from), size.flagged),
        stream("burst", mix, (from, until), times * size.flagged),
        stream("normal peak", Mix::USUAL, (until, 1.0), NORMAL_PEAK * size.flagged),
        stream("unflagged", Mix::USUAL, (0.0, 1.0), (1.0 - size.flagged).max(0.01)).unflagged(),
    ]
}

/// The length of `burst`, and its 15 s of burst. The store's usual rates are measured in the 6 s before those.
const BURST_S: f64 = 81.0;
const LIMITED: (f64, f64) = (13.5 / BURST_S, 28.5 / BURST_S);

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
        name: "storm-starved",
        about: "The storm while the agents of the hottest hosts, one in 40, are short of CPU; a control runs first",
        rps_per_host: 25.0,
        victims: |hosts| hosts.div_ceil(40),
        steps: &[Step(0.0, Starve, Agents)],
        coordinators: 3,
        ..STORM.with_gate(Gate::Starved)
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
        streams: |size| burst(size, Mix { errors: 0.1, ..Mix::USUAL }, 3.0, LIMITED),
        seconds: BURST_S,
        steps: &[
            Step(7.5 / BURST_S, Measure, Every(Store)),
            Step(LIMITED.0, Measure, Every(Store)),
            Step(LIMITED.0, Limit, Every(Store)),
        ],
        ..BURST
    },
    Scenario {
        name: "storm-twice",
        about: "Twice the storm for 15 s, then a normal peak; unthinned",
        streams: |size| burst(size, Mix::USUAL, 2.0, (0.1, 0.3)),
        ..BURST
    },
];
