//! Scenarios in which hosts, applications, coordinators and store nodes fail during a storm.

use backtrail_node::Role::{self, Coordinator, Store};

use super::Act::*;
use super::Expect::*;
use super::Who::{Agents, Applications, Every, One};
use super::{Gate, STORM, Scenario, Size, Step};
use crate::load::{Shape, Stream};

/// The storm, and requests through the victims that are sure to be in flight or untriggered when the fault strikes.
fn through_victims(size: &Size) -> Vec<Stream> {
    let hosts: Vec<u32> = size.victims.iter().copied().take(3).collect();
    let shape = Shape::Through { hosts, work_us: 50_000, trigger_delay_us: 300_000 };
    let stream = |(name, shape)| Stream::flagged(name, shape, size.window(0.0, 1.0), 40.0);
    let behind = Shape::Behind { host: size.victims[0] };
    size.usual().into_iter().chain([("through", shape), ("behind", behind)].map(stream)).collect()
}

const HOST: Scenario = Scenario { seconds: 20.0, streams: through_victims, victims: |_| 1, tail_s: |_| 7.0, ..STORM };
const KILLED: Scenario = Scenario {
    steps: &[Step(0.5, Kill, Agents), Step(0.5, Kill, Applications)],
    expects: &[Gap(&["unreachable"])],
    ..HOST
};
const NODE: Scenario = Scenario { seconds: 20.0, ..STORM };
const SILENCE: &[super::Expect] = &[Gap(&["unreachable"]), LaterRevisions];

pub const SCENARIOS: &[Scenario] = &[
    Scenario { name: "host-killed", about: "A host dies with its application, and stays dead", ..KILLED },
    Scenario {
        name: "host-killed-direct",
        about: "The same where all calls are declared direct, so that most traces owe the dead host nothing",
        flags: |_| vec![(Coordinator, "--all-calls-direct".into())],
        all_calls_direct: true,
        ..KILLED
    },
    Scenario { name: "host-chain", about: "Three hosts of one chain of calls die at once", victims: |_| 3, ..KILLED },
    Scenario {
        name: "hosts-killed",
        about: "5% of the hosts die at once",
        victims: |hosts| hosts.div_ceil(20),
        ..KILLED
    },
    Scenario {
        name: "host-paused",
        about: "A host is frozen for half the run",
        steps: &[
            Step(0.3, Pause, Agents),
            Step(0.3, Pause, Applications),
            Step(0.8, Resume, Agents),
            Step(0.8, Resume, Applications),
        ],
        expects: SILENCE,
        ..HOST
    },
    Scenario {
        name: "host-cut-off",
        about: "A host serves requests, but cannot reach the coordinators for half the run",
        steps: &[Step(0.3, CutOff, Agents), Step(0.8, Reconnect, Agents)],
        expects: SILENCE,
        ..HOST
    },
    Scenario {
        name: "host-back-empty",
        about: "A host dies, and comes back at once with nothing",
        steps: &[
            Step(0.5, Kill, Agents),
            Step(0.5, Kill, Applications),
            Step(0.5, Wipe, Agents),
            Step(0.5, Start, Agents),
            Step(0.6, Start, Applications),
        ],
        expects: &[Gap(&["crashed"])],
        ..HOST
    },
    Scenario {
        name: "application-killed",
        about: "An application is killed beside a live agent; its requests in flight must fire by themselves",
        streams: |size| {
            let shape = Shape::Through { hosts: size.victims.clone(), work_us: 800_000, trigger_delay_us: 0 };
            let in_flight = Stream::flagged("in flight", shape, size.window(0.0, 1.0), 40.0);
            [through_victims(size), vec![Stream { flagged: false, ..in_flight }]].concat()
        },
        steps: &[Step(0.5, Kill, Applications)],
        fires_on_crash: true,
        expects: &[Gap(&["crashed"])],
        ..HOST
    },
    Scenario {
        name: "ring-corrupted",
        about: "An application's ring is overwritten with noise while it holds records",
        steps: &[Step(0.5, Pause, Agents), Step(0.52, CorruptRings, Agents), Step(0.52, Resume, Agents)],
        expects: &[Gap(&["evicted"])],
        ..HOST
    },
    Scenario {
        name: "ring-truncated",
        about: "An application's ring is cut short while it holds records, and the application is then killed",
        steps: &[
            Step(0.5, Pause, Agents),
            Step(0.52, TruncateRings, Agents),
            Step(0.52, Kill, Applications),
            Step(0.52, Resume, Agents),
        ],
        expects: &[Gap(&["evicted", "crashed"])],
        ..HOST
    },
    Scenario {
        name: "agent-restart",
        about: "A fifth of the agents are killed and started again, then stopped and started again",
        victims: |hosts| hosts.div_ceil(5),
        steps: &[Step(0.3, Kill, Agents), Step(0.3, Start, Agents), Step(0.6, Stop, Agents), Step(0.6, Start, Agents)],
        ..HOST
    },
    Scenario {
        name: "coordinator-killed",
        about: "A coordinator is killed at the peak, and stays dead",
        steps: &[Step(0.5, Kill, One(Coordinator, 0))],
        gate: Gate::OneNode,
        ..NODE
    },
    Scenario {
        name: "coordinator-cut-off",
        about: "One of three coordinators is cut off from the hosts and the store in the middle of the storm",
        coordinators: 3,
        steps: &[Step(0.3, CutOff, One(Coordinator, 0)), Step(1.0, Reconnect, One(Coordinator, 0))],
        gate: Gate::OneNode,
        ..NODE
    },
    Scenario {
        name: "coordinator-paused",
        about: "A coordinator is frozen for half the run, and wakes with traces that others have sealed",
        steps: &[Step(0.3, Pause, One(Coordinator, 0)), Step(0.8, Resume, One(Coordinator, 0))],
        ..NODE
    },
    Scenario {
        name: "coordinator-split",
        about: "Half the hosts know the coordinators by other addresses than the rest do",
        victims: |hosts| hosts / 2,
        steps: &[Step(-1.0, Respell, Agents)],
        ..NODE
    },
    Scenario {
        name: "coordinator-rolling",
        about: "The coordinators are stopped and started, one by one",
        steps: &[
            Step(0.2, Stop, One(Coordinator, 0)),
            Step(0.2, Start, One(Coordinator, 0)),
            Step(0.2, AwaitReady, One(Coordinator, 0)),
            Step(0.6, Stop, One(Coordinator, 1)),
            Step(0.6, Start, One(Coordinator, 1)),
        ],
        ..NODE
    },
    Scenario {
        name: "tier-upgrade",
        about: "The store nodes and then the coordinators are upgraded, one by one",
        seconds: 40.0,
        steps: &[Step(0.3, Upgrade, Every(Store)), Step(0.65, Upgrade, Every(Coordinator))],
        ..NODE
    },
    Scenario {
        name: "store-killed",
        about: "A store node is killed at the peak, and started again after the load",
        steps: &[Step(0.5, Kill, One(Store, 0)), Step(1.0, Start, One(Store, 0))],
        ..NODE
    },
    Scenario {
        name: "store-disk-lost",
        about: "Each store node in turn loses its disk, once the last one has been rebuilt",
        steps: &[
            Step(0.3, Kill, One(Store, 0)),
            Step(0.3, Wipe, One(Store, 0)),
            Step(0.3, Start, One(Store, 0)),
            Step(0.6, AwaitRebuilt, One(Store, 0)),
            Step(0.6, Kill, One(Store, 1)),
            Step(0.6, Wipe, One(Store, 1)),
            Step(0.6, Start, One(Store, 1)),
            Step(1.0, AwaitRebuilt, One(Store, 1)),
            Step(1.0, Kill, One(Store, 2)),
            Step(1.0, Wipe, One(Store, 2)),
            Step(1.0, Start, One(Store, 2)),
        ],
        ..NODE
    },
    Scenario {
        name: "store-old-disk",
        about: "A store node comes back with an old copy of its disk, while a second one is frozen",
        steps: &[
            Step(0.1, Kill, One(Store, 0)),
            Step(0.1, Save, One(Store, 0)),
            Step(0.1, Start, One(Store, 0)),
            Step(0.5, AwaitRebuilt, One(Store, 0)),
            Step(0.5, Pause, One(Store, 1)),
            Step(0.6, Kill, One(Store, 0)),
            Step(0.6, Restore, One(Store, 0)),
            Step(0.6, Pause, One(Store, 2)),
            Step(0.6, Resume, One(Store, 1)),
            Step(0.6, Start, One(Store, 0)),
            Step(0.75, Resume, One(Store, 2)),
        ],
        delays: true,
        refuses: true,
        ..NODE
    },
    Scenario {
        name: "store-flipped-bit",
        about: "Bits flip in a store node's files, while it runs and while it is down",
        steps: &[
            Step(0.4, FlipBits, One(Store, 0)),
            Step(0.7, Kill, One(Store, 0)),
            Step(0.7, FlipBits, One(Store, 0)),
            Step(0.7, Start, One(Store, 0)),
        ],
        ..NODE
    },
    Scenario {
        name: "store-full",
        about: "The store nodes' disks fill up part of the way through",
        flags: |size| vec![(Role::Store, format!("--max-disk {}", (size.rps * size.seconds * 2500.0) as u64))],
        refuses: true,
        expects: &[Refusals],
        ..NODE
    },
    Scenario {
        name: "stores-killed",
        about: "Every store node is killed at once, and started again",
        steps: &[Step(0.5, Kill, Every(Store)), Step(0.5, Start, Every(Store))],
        refuses: true,
        ..NODE
    },
    Scenario {
        name: "store-replaced",
        about: "A store node dies for good, and a new one takes its replicas with no operator's command",
        flags: |_| vec![(Role::Store, "--rebuild-after 3s".into())],
        steps: &[
            Step(0.3, Kill, One(Store, 0)),
            Step(0.3, Forget, One(Store, 0)),
            Step(0.3, Add, One(Store, 1)),
            Step(1.0, AwaitRebuilt, One(Store, 1)),
            Step(1.0, Kill, One(Store, 1)),
            Step(1.0, Forget, One(Store, 1)),
        ],
        ..NODE
    },
    Scenario {
        name: "store-added",
        about: "A fourth store node joins under load",
        steps: &[Step(0.3, Add, One(Store, 0))],
        ..NODE
    },
    Scenario {
        name: "store-removed",
        about: "One of four store nodes is removed under load",
        stores: 4,
        steps: &[Step(0.3, Remove, One(Store, 0)), Step(0.3, Forget, One(Store, 0)), Step(0.3, Kill, One(Store, 0))],
        ..NODE
    },
    Scenario {
        name: "store-retention",
        about: "Traces expire by age under load, and their disk is freed",
        retention_s: Some(8),
        expects: &[Expired],
        ..NODE
    },
    Scenario {
        name: "store-outage",
        about: "The whole store is frozen for 30 s of a 50 s storm",
        seconds: 50.0,
        steps: &[Step(0.2, Pause, Every(Store)), Step(0.8, Resume, Every(Store))],
        pool_size: "64MiB",
        refuses: true,
        delays: true,
        expects: &[MemoryBelow(Role::Agent, 128 << 20), MemoryBelow(Coordinator, 4 << 30), MemoryBelow(Store, 4 << 30)],
        ..NODE
    },
];
