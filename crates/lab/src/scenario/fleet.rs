//! Scenarios of a fleet that never stands still. They are sized for `--hosts 120 --coordinators 3 --stores 6` on ten cores.

use backtrail_model::Class;
use backtrail_node::Role::{Agent, Coordinator};

use super::Act::*;
use super::Expect::*;
use super::Who::{Agents, Host, One};
use super::{Changes, STORM, Scenario, Size, Step};
use crate::load::{Hop, Mix, Shape, Stream, Topology, Visit};

/// A fifth of the requests are errors, a tenth have a hidden mirror, and a fifth a queue.
const LIVELY: Mix = Mix { errors: 0.2, inner_triggers: 0.02, proxies: 0.018, queues: 0.018, copies: 0.5, ..Mix::USUAL };
const REDELIVERY_S: f64 = 20.0;
const FLEET: Scenario = Scenario {
    rps_per_host: 4000.0 / 120.0,
    seconds: 80.0,
    streams: |size| lively(size, &[("usual", (0.0, 1.0), 1.0)]),
    tail_s: |size| 7.0 + redelivery_s(size),
    coordinators: 3,
    pool_size: "128MiB",
    ..STORM
};

fn redelivery_s(size: &Size) -> f64 {
    REDELIVERY_S.min(size.seconds / 2.0)
}

/// Each phase has a name, its shares of the run, and a multiple of the rate. One request in a hundred of the usual rate
/// has a message that is delivered again much later.
fn lively(size: &Size, phases: &[(&str, (f64, f64), f64)]) -> Vec<Stream> {
    phased(size, LIVELY, phases)
}

fn phased(size: &Size, mix: Mix, phases: &[(&str, (f64, f64), f64)]) -> Vec<Stream> {
    let redelivered = Mix { redelivery_us: (redelivery_s(size) * 1e6) as u64, ..mix };
    let phases = phases.iter().flat_map(|&(name, when, times)| size.traffic(name, mix, when, times));
    phases.chain(size.traffic("redelivered", redelivered, (0.0, 1.0), 0.01).into_iter().take(1)).collect()
}

/// A third of the requests call an API outside the fleet, so a call with no receiver is nothing rare.
fn with_outside_calls(size: &Size) -> Vec<Stream> {
    phased(size, Mix { outside_calls: 0.035, ..LIVELY }, &[("usual", (0.0, 1.0), 1.0)])
}

/// Requests that reach the victim through a proxy which strips trails, whether or not its agent runs. Without that
/// agent, only the call's route shows that their callee is missing.
fn behind_a_proxy(size: &Size) -> Stream {
    let visit = Visit { spans: 2, span_bytes: 400, ..Visit::default() };
    let entry = Visit { error: true, trigger: Some(Class::Error), ..visit };
    let callee = Visit { process: size.victims[0], hop: Hop::Routed, stripped: true, ..visit };
    Stream::flagged("behind a proxy", Shape::Fixed(vec![entry, callee]), size.window(0.0, 1.0), 10.0)
}

/// From an eighth of the run to seven eighths, every `every_s`.
fn moments(size: &Size, every_s: f64) -> impl Iterator<Item = f64> {
    (0..)
        .map(move |turn| size.seconds / 8.0 + f64::from(turn) * every_s)
        .take_while(|at_s| *at_s < size.seconds * 0.875)
}

fn churn(size: &Size) -> Changes {
    let mut changes = Changes::default();
    let turns = moments(size, 4.0).count().min(size.hosts as usize / 4) as u32;
    for (at_s, leaver) in moments(size, 4.0).zip(Topology::new(size.hosts - turns).victims(turns)) {
        changes.join(size, at_s);
        changes.leave(leaver, at_s + 2.0);
    }
    changes
}

fn resets(size: &Size) -> Changes {
    let mut changes = Changes::default();
    // A small fleet must keep some hosts that serve.
    let hosts = (0..size.hosts).take(if size.hosts > 20 { usize::MAX } else { 2 });
    moments(size, 0.5).zip(hosts).for_each(|(at_s, host)| changes.lose(host, at_s, Some(at_s + 0.25)));
    changes
}

fn of_victim(size: &Size, plan: impl FnOnce(&mut Changes, u32)) -> Changes {
    let mut changes = Changes::default();
    plan(&mut changes, size.victims[0]);
    changes
}

/// The host hangs for 3 s, so that late work waits in it, and then dies.
fn death_and_deploy(size: &Size) -> Changes {
    of_victim(size, |changes, host| {
        let (died_s, removed_s) = (0.6 * size.seconds, 0.8 * size.seconds);
        changes.step(died_s - (size.seconds / 10.0).min(3.0), Pause, Host(host));
        changes.lose(host, died_s, None);
        changes.step(removed_s, RemoveHost, Host(host));
        for coordinator in 0..3 {
            [Stop, Start, AwaitReady]
                .into_iter()
                .for_each(|act| changes.step(removed_s, act, One(Coordinator, coordinator)));
        }
    })
}

pub const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "fleet-churn",
        about: "A new host joins and another leaves cleanly every 4 s",
        streams: |size| {
            lively(size, &[("before", (0.0, 0.125), 1.0), ("churn", (0.125, 0.875), 1.0), ("after", (0.875, 1.0), 1.0)])
        },
        changes: Some(churn),
        expects: &[CompleteShare("churn", 0.9), CompleteOrRemoteShare("churn", 0.99), LoadOnTime],
        ..FLEET
    },
    Scenario {
        name: "fleet-dead-host",
        about: "A host stays dead: the traces that never ran there must show only a remote doubt, and no other may",
        seconds: 40.0,
        streams: |size| [with_outside_calls(size), vec![behind_a_proxy(size)]].concat(),
        victims: |_| 1,
        changes: Some(|size| of_victim(size, |changes, host| changes.lose(host, 0.25 * size.seconds, None))),
        expects: &[Gap(&["unverified"]), RemoteShare(0.9), LoadOnTime],
        ..FLEET
    },
    Scenario {
        name: "fleet-stock-sdk",
        about: "A host that serves requests has a stock SDK: the whole traces must show only a remote doubt",
        seconds: 40.0,
        streams: with_outside_calls,
        victims: |_| 1,
        steps: &[Step(-1.0, Export, Agents)],
        expects: &[Gap(&["unverified"]), RemoteShare(0.9), LoadOnTime],
        ..FLEET
    },
    Scenario {
        name: "fleet-bystander",
        about: "A host that serves nothing loses its pool: a minute of verdicts must be right within 5 s, and cheaply",
        seconds: 100.0,
        streams: |size| {
            let phases = [("start", (0.0, 0.4)), ("before", (0.4, 0.7)), ("after", (0.7, 0.8)), ("end", (0.8, 1.0))];
            lively(size, &phases.map(|(name, when)| (name, when, 1.0)))
        },
        victims: |_| 1,
        changes: Some(|size| {
            of_victim(size, |changes, host| {
                changes.idle(host);
                changes.lose(host, 0.7 * size.seconds, Some(0.7 * size.seconds));
            })
        }),
        expects: &[WatchedDoubtedWithin(5_000), ExtraCpuAtMost("before", "after", 3.35)],
        ..FLEET
    },
    Scenario {
        name: "fleet-death-and-deploy",
        about: "A host dies with late work and is removed, and then the coordinators restart in turn",
        victims: |_| 1,
        changes: Some(death_and_deploy),
        expects: &[WatchedDoubtedWithin(30_000)],
        ..FLEET
    },
    Scenario {
        name: "fleet-resets",
        about: "Two hosts a second are reset without a goodbye",
        changes: Some(resets),
        delays: true,
        expects: &[Gap(&["unverified"]), WholeShare(0.99)],
        ..FLEET
    },
    Scenario {
        name: "fleet-overload",
        about: "The load rises to what ten cores can store, and then to three times that for a minute",
        seconds: 125.0,
        streams: |size| {
            let rising = [("before", (0.0, 0.08), 1.0), ("rising", (0.08, 0.16), 2.25), ("steady", (0.16, 0.28), 2.25)];
            let falling =
                [("overload", (0.28, 0.76), 6.75), ("calming", (0.76, 0.84), 1.0), ("after", (0.84, 1.0), 1.0)];
            lively(size, &[rising, falling].concat())
        },
        refuses: true,
        delays: true,
        expects: &[
            ErrorsFavoured,
            ErrorsInTime(0.999),
            StoresShareOf("steady", "overload", 0.95),
            StoredInTime("overload", 0.8),
            Spared("after"),
            WaitAtMostDoubled("before", "after"),
            MemoryBelow(Agent, 128 << 20),
            MemoryBelow(Coordinator, 4 << 30),
        ],
        ..FLEET
    },
    Scenario {
        name: "fleet-zone-lost",
        about: "One zone of three loses power: its hosts, a coordinator and two store nodes",
        seconds: 60.0,
        stores: 6,
        changes: Some(|size| {
            let mut changes = Changes::default();
            changes.lose_zone(size, size.seconds / 3.0);
            changes
        }),
        expects: &[Gap(&["unverified"]), LatestReadsAnswered],
        ..FLEET
    },
];
