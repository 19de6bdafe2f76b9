//! Scenarios without faults: peaks, storms, overload, and requests of extreme size.

use backtrail_node::Role;

use super::Expect::*;
use super::{Gate, PEAK_SHARE, REAL_RPS_PER_HOST, STORM, STORM_SHARE, Scenario, Size};
use crate::load::{Mix, Shape, Stream};

const WHOLE: (f64, f64) = (0.0, 1.0);
const MIB: u64 = 1 << 20;
const OVERLOAD: Scenario = Scenario {
    seconds: 60.0,
    refuses: true,
    delays: true,
    // `backtrail up` gives a small fleet less than a coordinator's default, which is too little for thousands a second.
    flags: |size| Vec::from_iter((size.rps >= 1000.0).then(|| (Role::Coordinator, "--warm-memory 2GiB".into()))),
    ..STORM
};
/// A normal peak, with its unflagged requests thinned away.
const PEAK: Scenario = Scenario { rps_per_host: 8.25, seconds: 20.0, ..STORM };

const LINKS: Scenario =
    Scenario { is_about_links: true, seconds: 20.0, coordinators: 1, expects: &[LoadOnTime], ..STORM };

/// A coordinator core stores more than this many traces a second, and fewer than twice as many.
pub const STORM_PER_CORE: f64 = 9000.0;

fn cores_for_storm(size: &Size, share: f64) -> usize {
    ((share * size.rps * size.flagged / STORM_PER_CORE) as usize).max(1)
}

/// Ordinary traces alone for a while, then beside `others`.
fn beside(size: &Size, others: impl IntoIterator<Item = Stream>) -> Vec<Stream> {
    let ordinary = [("alone", (0.0, 0.3)), ("beside", (0.3, 1.0))];
    ordinary.into_iter().flat_map(|(name, when)| size.traffic(name, Mix::USUAL, when, 1.0)).chain(others).collect()
}

/// `count` requests within a tenth of a second.
fn burst(size: &Size, name: &str, shape: Shape, at: f64, count: u32) -> Stream {
    Stream::flagged(name, shape, (at * size.seconds, at * size.seconds + 0.1), 10.0 * f64::from(count))
}

/// A ramp up to `times` the rate, beside a rare kind of error, and then calm. Waits count again 10 s into the calm.
/// The ramp passes through the tier's capacity in small steps, which measures the steady rate.
fn overload(size: &Size, flood: Mix, times: f64) -> Vec<Stream> {
    const STEPS: u8 = 12;
    let (start, end, least) = (0.075, 0.475, 0.4_f64);
    let ramp = (0..STEPS).flat_map(|step| {
        let [from, until] = [step, step + 1].map(|step| f64::from(step) / f64::from(STEPS));
        let rate = least * (times / least).powf(from);
        let when = (start + (end - start) * from, start + (end - start) * until);
        size.traffic(&format!("step {}", step + 1), if rate > 1.0 { flood } else { Mix::USUAL }, when, rate)
    });
    let rest = [
        ("overload", flood, (end, 0.7375), times),
        ("calming", Mix::USUAL, (0.7375, 0.91), 0.1),
        ("after", Mix::USUAL, (0.91, 1.0), 0.1),
    ];
    let mut streams = size.traffic("before", Mix::USUAL, (0.0, start), 0.1);
    streams.extend(ramp);
    streams.extend(rest.into_iter().flat_map(|(name, mix, when, times)| size.traffic(name, mix, when, times)));
    let rare = Shape::Lingering { spans: 3, work_us: 500 };
    streams.push(Stream::flagged("rare", rare, size.window(0.475, 0.7375), 5.0));
    streams
}

const HOLDS: &[super::Expect] =
    &[ErrorsFavoured, Spared("rare"), Spared("after"), KeepsUp("overload"), WaitAtMostDoubled("before", "after")];

pub const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "steady",
        about: "A normal peak: 50 requests a second for each host, of which 1.1% are flagged",
        rps_per_host: 50.0,
        seconds: 20.0,
        flagged: PEAK_SHARE,
        pool_size: "64MiB",
        ..STORM
    },
    Scenario { gate: Gate::Healthy, ..STORM },
    Scenario {
        name: "storm-drafts",
        about: "The storm, with readers who take drafts: a trace must be shown within a second of its trigger",
        expects: &[ShownWithin(1000), DraftsAcknowledgeNothing, LoadOnTime],
        ..STORM
    },
    Scenario {
        name: "storm-unthinned",
        about: "The storm amid all of a real host's unflagged requests, with pools that evict them",
        rps_per_host: REAL_RPS_PER_HOST,
        flagged: STORM_SHARE,
        pool_size: "128MiB",
        ..STORM
    },
    Scenario {
        name: "storm-hot",
        about: "The storm, through the five hosts of one failing service",
        streams: |size| size.traffic("hot", Mix { hot: true, errors: 1.0, ..Mix::USUAL }, WHOLE, 1.0),
        expects: &[MemoryBelow(Role::Agent, 128 * MIB)],
        ..STORM
    },
    Scenario {
        name: "storm-proxied",
        about: "The storm with every call through a proxy, so that every trace needs a roll call",
        streams: |size| size.traffic("proxied", Mix { proxies: 1.0, copies: 0.01, ..Mix::USUAL }, WHOLE, 1.0),
        ..STORM
    },
    Scenario {
        name: "storm-timeouts",
        about: "The storm as a timeout incident, in which one call in five is given up",
        streams: |size| size.traffic("timeouts", Mix { timeouts: 0.2, ..Mix::USUAL }, WHOLE, 1.0),
        ..STORM
    },
    Scenario {
        name: "storm-large",
        about: "A storm of a quarter as many traces, each four times as large",
        streams: |size| size.traffic("large", Mix { size: 4.0, ..Mix::USUAL }, WHOLE, 0.25),
        ..STORM
    },
    Scenario {
        name: "walk",
        about: "The walk alone: twelve hosts a trace with one bare span each, on one coordinator; give --hosts 12",
        rps_per_host: 2500.0,
        seconds: 10.0,
        streams: |size| vec![Stream::flagged("bare", Shape::Bare, size.window(0.0, 1.0), size.rps)],
        coordinators: 1,
        ..STORM
    },
    Scenario {
        name: "links",
        about: "One coordinator with TLS links to 2,000 light hosts, at half of their storm",
        hosts: 2000,
        rps_per_host: 18.75,
        gate: Gate::Links,
        ..LINKS
    },
    Scenario {
        name: "links-many",
        about: "One coordinator with TLS links to 10,000 light hosts, at a trace a second for each",
        hosts: 10_000,
        rps_per_host: 1.0,
        gate: Gate::OneNode,
        ..LINKS
    },
    Scenario {
        name: "overload",
        about: "Twice the storm, mostly of slow requests",
        streams: |size| overload(size, Mix { errors: 0.1, ..Mix::USUAL }, 2.0),
        least_rps: STORM_PER_CORE,
        coordinator_cores: |size| Some(cores_for_storm(size, 1.0)),
        expects: HOLDS,
        ..OVERLOAD
    },
    Scenario {
        name: "overload-all",
        about: "A fleet-wide slowdown flags every request: twenty times the storm",
        streams: |size| overload(size, Mix { errors: 0.02, inner_triggers: 0.0, ..Mix::USUAL }, 20.0),
        expects: HOLDS,
        ..OVERLOAD
    },
    Scenario {
        name: "overload-small-tier",
        about: "A flood of one common error, at twice the storm, on one coordinator with a quarter of the cores",
        streams: |size| overload(size, Mix { hot: true, errors: 0.9, inner_triggers: 0.0, ..Mix::USUAL }, 2.0),
        coordinators: 1,
        least_rps: STORM_PER_CORE,
        coordinator_cores: |size| Some(cores_for_storm(size, 0.25)),
        expects: HOLDS,
        ..OVERLOAD
    },
    Scenario {
        name: "wide",
        about: "One request on every host, fired by a leaf; one fired by every host; then two dozen at once",
        streams: |size| {
            let wide = |name, all_fire, at, count| burst(size, name, Shape::Wide { all_fire }, at, count);
            let dozens = [wide("dozen, by a leaf", false, 0.7, 12), wide("dozen, by all", true, 0.7, 12)];
            beside(size, [wide("by a leaf", false, 0.35, 1), wide("by all", true, 0.5, 1)].into_iter().chain(dozens))
        },
        expects: &[
            CompleteWithin("by a leaf", 2000),
            CompleteWithin("by all", 2000),
            WaitAtMostDoubled("alone", "beside"),
        ],
        ..PEAK
    },
    Scenario {
        name: "giant",
        about: "A million spans on one host, on 200 hosts, unflagged, and without end (fewer in a run under 30 s)",
        seconds: 30.0,
        streams: |size| {
            let scale = (size.seconds / 30.0).min(1.0);
            let (spans, work_us) = ((1e6 * scale * scale) as u32, (5e6 * scale) as u64);
            let giant = |name, hosts, at| burst(size, name, Shape::Giant { spans, hosts, work_us }, at, 1);
            let endless = burst(size, "endless", Shape::Lingering { spans, work_us: 200 * work_us }, 0.3, 1);
            let giants =
                [giant("one host", 1, 0.3), giant("200 hosts", 200, 0.55), giant("unflagged", 200, 0.8).unflagged()];
            beside(size, giants.into_iter().chain([endless]))
        },
        pool_size: "448MiB",
        expects: &[
            CompleteWithin("one host", 10_000),
            CompleteWithin("200 hosts", 10_000),
            WaitAtMostDoubled("alone", "beside"),
            Gap(&["running"]),
            // Half the bytes of one giant.
            MemoryGrowthBelow(Role::Coordinator, "alone", 250_000_000),
            MemoryGrowthBelow(Role::Store, "alone", 250_000_000),
        ],
        ..PEAK
    },
    Scenario {
        name: "quiet",
        about: "No triggers, and then ten times the requests: traffic between nodes must not grow",
        rps_per_host: 100.0,
        seconds: 40.0,
        flagged: 0.0,
        streams: |size| {
            let phases = [("start", (0.0, 0.25), 0.1), ("slow", (0.25, 0.5), 0.1), ("fast", (0.5, 1.0), 1.0)];
            phases.into_iter().flat_map(|(name, when, times)| size.traffic(name, Mix::USUAL, when, times)).collect()
        },
        pool_size: "16MiB",
        expects: &[NoMoreTraffic("slow, unflagged", "fast, unflagged")],
        ..STORM
    },
    Scenario {
        name: "network",
        about: "The bytes between nodes with 0.1% and then 1.1% of a real fleet's requests flagged",
        seconds: 30.0,
        streams: |size| {
            let phases = [("0.1%", (0.0, 0.5), 1.0 / 11.0), ("1.1%", (0.5, 1.0), 1.0)];
            phases.into_iter().flat_map(|(name, when, times)| size.traffic(name, Mix::USUAL, when, times)).collect()
        },
        expects: &[BytesPerTrace("0.1%", 60_000_000 / 1500), BytesPerTrace("1.1%", 600_000_000 / 16_500)],
        ..PEAK
    },
    Scenario {
        name: "soak",
        about: "Half an hour of a normal peak, with pools that evict: memory must stay flat",
        rps_per_host: 100.0,
        seconds: 1800.0,
        flagged: PEAK_SHARE,
        pool_size: "32MiB",
        expects: &[FlatMemory],
        ..STORM
    },
];
