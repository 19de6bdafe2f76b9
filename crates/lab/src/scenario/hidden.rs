//! Scenarios of work that breadcrumbs do not show, or that the pools no longer hold.

use backtrail_node::Role;

use super::Expect::*;
use super::{STORM, Scenario, Size};
use crate::load::{Mix, Shape, Stream};

const HIDDEN: Scenario = Scenario { seconds: 15.0, ..STORM };
const HORIZON_S: f64 = 4.0;

/// The storm, with a fifth of its requests of another mix.
fn amid_storm(size: &Size, mix: Mix) -> Vec<Stream> {
    [size.traffic("usual", Mix::USUAL, (0.0, 1.0), 0.8), size.traffic("hidden", mix, (0.0, 1.0), 0.2)].concat()
}

/// Unflagged requests that turn the small pools over, beside flagged ones whose triggers come ever later.
fn late_triggers(size: &Size) -> Vec<Stream> {
    let late = |&share: &f64| {
        let mix = Mix { trigger_delay_us: (share * size.seconds * 1e6) as u64, ..Mix::USUAL };
        Stream::flagged(&format!("after {share} of the run"), Shape::Mixed(mix), size.window(0.0, 0.2), 20.0)
    };
    size.usual().into_iter().chain([0.1, 0.3, 0.5, 0.8].iter().map(late)).collect()
}

pub const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "queues",
        about: "Consumers start up to 9 s later, and messages are redelivered or have several consumers",
        streams: |size| {
            let mix = Mix { size: 0.5, queues: 0.1, copies: 0.4, delivery_us: 9_000_000, ..Mix::USUAL };
            amid_storm(size, mix)
        },
        tail_s: |_| 60.0,
        expects: &[Gap(&["unanswered"]), LaterRevisions],
        ..HIDDEN
    },
    Scenario {
        name: "mirrors",
        about: "Proxies retry and mirror calls, up to 2 s later",
        streams: |size| amid_storm(size, Mix { proxies: 0.2, copies: 0.5, delivery_us: 2_000_000, ..Mix::USUAL }),
        tail_s: |_| 30.0,
        expects: &[LaterRevisions],
        // The copies must come after the seal.
        export_wait: false,
        ..HIDDEN
    },
    Scenario {
        name: "stripped",
        about: "Trails are stripped from a third of the calls",
        streams: |size| amid_storm(size, Mix { stripped: 0.33, ..Mix::USUAL }),
        ..HIDDEN
    },
    Scenario {
        name: "outliving-callees",
        about: "Callees run on for up to 10 s after their callers gave up",
        streams: |size| amid_storm(size, Mix { timeouts: 0.05, outlive_us: 10_000_000, ..Mix::USUAL }),
        tail_s: |_| 15.0,
        expects: &[Gap(&["running"]), LaterRevisions],
        ..HIDDEN
    },
    Scenario {
        name: "outliving-horizon",
        about: "A child fires at once, and the request runs on for three horizons while the pools turn over",
        rps_per_host: 50.0,
        seconds: 16.0,
        flagged: 0.02,
        streams: |size| {
            let shape = Shape::Lingering { spans: 500, work_us: (3e6 * HORIZON_S) as u64 };
            [size.usual(), vec![Stream::flagged("outliving", shape, (0.0, 2.0), 10.0)]].concat()
        },
        tail_s: |_| 15.0,
        pool_size: "8MiB",
        flags: |_| vec![(Role::Agent, format!("--horizon {HORIZON_S}s"))],
        expects: &[Gap(&["running"]), LaterRevisions],
        ..HIDDEN
    },
    Scenario {
        name: "eviction",
        about: "Triggers come near and past the horizon of small pools",
        rps_per_host: 100.0,
        seconds: 20.0,
        flagged: 0.01,
        streams: late_triggers,
        pool_size: "4MiB",
        evicts: true,
        expects: &[Gap(&["evicted"])],
        ..HIDDEN
    },
];
