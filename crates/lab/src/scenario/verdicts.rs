//! Scenarios that each aim a few kinds of request at one way in which a verdict, a later revision or the ledger can
//! be wrong.

use backtrail_model::Class;
use backtrail_node::Role::Coordinator;

use super::Act::*;
use super::Expect::*;
use super::Who::{Agents, IdleAgent, One};
use super::{STORM, Scenario, Size, Step};
use crate::load::{Hop, Mix, Shape, Stream, Topology, Visit};

const AIMED: Scenario = Scenario { seconds: 15.0, victims: |_| 1, tail_s: |_| 7.0, ..STORM };
/// Its late work and its faults come seconds after the trigger, and must come after the seal.
const AFTER_SEAL: Scenario = Scenario { export_wait: false, ..AIMED };
const AIMED_PER_S: f64 = 20.0;
const WHOLE: (f64, f64) = (0.0, 1.0);
const MESSAGE: Hop = Hop::Message { service_known: false };
const REBOOT: &[Step] = &[Step(0.3, Kill, Agents), Step(0.3, Wipe, Agents), Step(0.3, Start, Agents)];

fn us(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

fn visit(host: u32, parent: u32) -> Visit {
    Visit { process: host, parent, spans: 3, span_bytes: 500, work_us: 500, ..Visit::default() }
}

fn failing(visit: Visit, trigger_delay_s: f64) -> Visit {
    Visit { error: true, trigger: Some(Class::Error), trigger_delay_us: us(trigger_delay_s), ..visit }
}

fn entry(trigger_delay_s: f64) -> Visit {
    failing(visit(0, 0), trigger_delay_s)
}

fn aimed(size: &Size, (from, until): (f64, f64), visits: Vec<Visit>) -> Stream {
    Stream::flagged("aimed", Shape::Fixed(visits), size.window(from, until), AIMED_PER_S)
}

/// One call that reaches `first`, and the victim too after `delay_s`.
fn delivered_twice(size: &Size, hop: Hop, first: u32, delay_s: f64) -> Vec<Visit> {
    let again = Visit { hop, copy: true, delay_us: us(delay_s), ..visit(size.victims[0], 0) };
    vec![entry(0.2), Visit { hop, ..visit(first, 0) }, again]
}

/// A proxy delivers a call to the service that it names, and to the victim, which is known for another.
fn copied_elsewhere(size: &Size) -> Vec<Stream> {
    let named = (size.victims[0] + 1) % size.hosts;
    vec![aimed(size, WHOLE, delivered_twice(size, Hop::Proxied, named, 0.0))]
}

/// The traces are sealed before the faults at 0.3, and their messages come again after those.
fn redelivered_after_faults(size: &Size) -> Vec<Stream> {
    vec![aimed(size, (0.0, 0.15), delivered_twice(size, MESSAGE, twin(size), 0.3 * size.seconds + 4.0))]
}

fn twin(size: &Size) -> u32 {
    Topology::new(size.hosts).twin(size.victims[0])
}

/// The whole rate in small flagged requests, each with one open edge, that avoid the victim.
fn flood(size: &Size, hop: Hop) -> Stream {
    let visits = vec![entry(0.0), Visit { hop, spans: 1, ..visit(twin(size), 0) }];
    Stream::flagged("others", Shape::Fixed(visits), size.window(0.0, 1.0), size.rps)
}

/// Unflagged requests that record so many MB on the victim in half a second.
fn filler(size: &Size, at: f64, megabytes: f64, span_bytes: u32) -> Stream {
    let large = Visit { spans: 1_000_000 / span_bytes, span_bytes, ..visit(size.victims[0], 0) };
    let window = (at * size.seconds, at * size.seconds + 0.5);
    Stream::flagged("filler", Shape::Fixed(vec![visit(0, 0), large]), window, 2.0 * megabytes).unflagged()
}

pub const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "mirror-elsewhere",
        about: "A call that names one service is mirrored to another",
        streams: copied_elsewhere,
        ..AIMED
    },
    Scenario {
        name: "retry-on-silent-host",
        about: "A proxy retries a call on a host whose agent is down, and that was last known for another service",
        streams: copied_elsewhere,
        steps: &[Step(0.2, Kill, Agents), Step(1.0, Start, Agents)],
        expects: &[Gap(&["unverified"]), LaterRevisions],
        ..AIMED
    },
    Scenario {
        name: "retry-on-new-host",
        about: "A proxy retries a call on a host whose agent joins the fleet only seconds later",
        streams: |size| vec![aimed(size, (0.0, 0.5), delivered_twice(size, Hop::Proxied, twin(size), 0.0))],
        steps: &[Step(-1.0, Leave, Agents), Step(0.6, Start, Agents)],
        expects: &[LaterRevisions],
        ..AFTER_SEAL
    },
    Scenario {
        name: "storm-late-mirrors",
        about: "Mirrored copies start after their seals, amid 6,000 proxied requests a second; give --hosts 500",
        rps_per_host: 12.0,
        least_rps: 6000.0,
        coordinators: 1,
        streams: |size| {
            let late = aimed(size, (0.3, 0.8), delivered_twice(size, Hop::Routed, twin(size), 2.0));
            vec![flood(size, Hop::Routed), late]
        },
        expects: &[LaterRevisions],
        ..AFTER_SEAL
    },
    Scenario {
        name: "late-redelivery",
        about: "Messages are delivered again after 45 s, and after 180,000 other flagged messages",
        rps_per_host: 2.0,
        least_rps: 4000.0,
        seconds: 50.0,
        streams: |size| {
            let late = aimed(size, (0.0, 0.05), delivered_twice(size, MESSAGE, twin(size), 0.9 * size.seconds));
            vec![flood(size, MESSAGE), late]
        },
        pool_size: "64MiB",
        expects: &[LaterRevisions],
        ..AIMED
    },
    Scenario {
        name: "redelivery-after-reboot",
        about: "Messages are delivered again to a host that has lost its pool since their traces were sealed",
        streams: redelivered_after_faults,
        steps: REBOOT,
        expects: &[LaterRevisions],
        ..AFTER_SEAL
    },
    Scenario {
        name: "redelivery-after-two-deaths",
        about: "Messages are delivered again to a host that has lost its pool, and the coordinator that sealed their \
                traces has been killed and restarted too",
        streams: redelivered_after_faults,
        coordinators: 1,
        steps: &[
            Step(0.3, Kill, One(Coordinator, 0)),
            REBOOT[0],
            REBOOT[1],
            REBOOT[2],
            Step(0.3, Start, One(Coordinator, 0)),
        ],
        expects: &[LaterRevisions],
        ..AFTER_SEAL
    },
    Scenario {
        name: "redelivery-after-eviction",
        about: "A request of 101,000 calls (fewer in a run under 20 s) has a message delivered again to a host that \
                has evicted the first delivery",
        seconds: 20.0,
        streams: |size| {
            let calls = (101_000.0 * (size.seconds / 20.0).min(1.0).powi(2)) as usize;
            let callee = Visit { spans: 1, span_bytes: 0, work_us: 10, ..visit((size.victims[0] + 1) % size.hosts, 0) };
            let mut visits = delivered_twice(size, MESSAGE, size.victims[0], 0.9 * size.seconds);
            visits.extend(std::iter::repeat_n(callee, calls));
            let fillers =
                (10..16).map(|twentieths| filler(size, f64::from(twentieths) / 20.0, size.seconds * 2.5, 10_000));
            fillers.chain([Stream::flagged("aimed", Shape::Fixed(visits), (0.0, 1.0), 1.0)]).collect()
        },
        pool_size: "24MiB",
        expects: &[LaterRevisions, PoolsEvict],
        ..AIMED
    },
    Scenario {
        name: "mirrors-in-overload",
        about: "Mirrored copies of stored traces start while the coordinator refuses others",
        streams: |size| {
            let late = aimed(size, (0.0, 0.1), delivered_twice(size, Hop::Proxied, twin(size), 0.4 * size.seconds));
            [size.traffic("overload", Mix::USUAL, (0.2, 0.8), 2.0), vec![late]].concat()
        },
        least_rps: super::loads::STORM_PER_CORE,
        coordinators: 1,
        coordinator_cores: |_| Some(1),
        refuses: true,
        delays: true,
        expects: &[LaterRevisions],
        ..AFTER_SEAL
    },
    Scenario {
        name: "message-hosts-lost",
        about: "A message passes two hosts that both die, and later return with nothing",
        victims: |_| 2,
        streams: |size| {
            let consumer = |place: usize| Visit { hop: MESSAGE, ..visit(size.victims[place], place as u32) };
            vec![aimed(size, WHOLE, vec![entry(1.0), consumer(0), consumer(1)])]
        },
        steps: &[Step(0.3, Kill, Agents), Step(0.6, Wipe, Agents), Step(0.6, Start, Agents)],
        expects: &[Gap(&["unverified"])],
        ..AIMED
    },
    Scenario {
        name: "ring-full",
        about: "In a storm an agent stalls until its ring is full, and callers that dialled it time out",
        streams: |size| {
            let callee = Visit { work_us: 50_000, timeout_us: Some(10_000), ..visit(size.victims[0], 0) };
            // Large spans fill the ring quickly, even though templates leave only a fifth of their bytes. Small ones then
            // fill the end of each of its chunks.
            let [large, small] = [filler(size, 0.31, 512.0, 10_000), filler(size, 0.38, 6.0, 200)];
            let callers = aimed(size, (0.2, 0.6), vec![entry(0.3 * size.seconds), callee]);
            [callers, large, small].into_iter().chain(size.usual()).collect()
        },
        steps: &[Step(0.3, Pause, Agents), Step(0.55, Resume, Agents)],
        expects: &[Gap(&["evicted"]), NoBystanderDoubted],
        ..AIMED
    },
    Scenario {
        name: "outside-calls",
        about: "Requests call an API outside the fleet, whose reply has no trail: no gap, and no wait",
        streams: |size| {
            vec![aimed(size, WHOLE, vec![entry(0.0), Visit { calls_outside: true, ..visit(size.victims[0], 0) }])]
        },
        expects: &[CompleteWithin("aimed", 2000)],
        ..AIMED
    },
    Scenario {
        name: "host-one-coordinator",
        about: "A live host reaches only one of two coordinators, and must still be pinned and collected",
        steps: &[Step(-1.0, CutFromOne, Agents)],
        ..AIMED
    },
    Scenario {
        name: "coordinator-added",
        about: "A coordinator joins that no agent was told of, and the others are then killed",
        seconds: 20.0,
        steps: &[
            Step(0.1, Add, One(Coordinator, 0)),
            Step(0.8, Kill, One(Coordinator, 0)),
            Step(0.8, Kill, One(Coordinator, 1)),
        ],
        ..STORM
    },
    Scenario {
        name: "host-leaves",
        about: "An agent with no application gets SIGTERM, which must leave no doubt in other hosts' traces",
        streams: |size| size.traffic("queued", Mix { queues: 0.1, proxies: 0.1, ..Mix::USUAL }, WHOLE, 1.0),
        steps: &[Step(0.3, Leave, IdleAgent)],
        ..AIMED
    },
    Scenario {
        name: "origin-reboots",
        about: "Requests are flagged while a callee runs on, and the host that flagged them reboots: none is refused",
        streams: |size| {
            let callee = (size.victims[0] + 1) % size.hosts;
            let runs_on = Visit { work_us: us(0.3 * size.seconds + 1.0), timeout_us: Some(10_000), ..visit(callee, 1) };
            vec![aimed(size, (0.0, 0.1), vec![visit(0, 0), failing(visit(size.victims[0], 0), 0.0), runs_on])]
        },
        steps: REBOOT,
        ..AIMED
    },
];
