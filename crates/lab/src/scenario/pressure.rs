//! Scenarios that press the coordinators to their capacity and past it.
//!
//! Each holds the coordinators' links or their CPU to a cap. `Size::rps` is the *capacity* of the cluster under that
//! cap, and every rate is a multiple of it. Only the pressure grows with `Size::seconds`.

use std::ops::Range;

use backtrail_node::Role::{self, Coordinator, Store};

use super::Act::{self, *};
use super::Expect::{self, ErrorsFavoured, LoadOnTime};
use super::Who::{self, Every, LastZone, One};
use super::{Changes, Gate, STORM, Scenario, Size, Step};
use crate::check::pressure::Demand;
use crate::load::{Mix, Shape, Stream, Topology};

/// The streams that the gate compares.
pub const BEFORE: &str = "before";
pub const PRESSED: &str = "pressure";
pub const AFTER: &str = "after";

/// A normal peak, as a multiple of the capacity.
const CALM: f64 = 0.2;
/// The most that the load reaches before the pressure.
const STORMY: f64 = 0.7;
/// The length of each calm in which waits are measured.
const MEASURED_S: f64 = 6.0;
const PRESSED_FROM_S: f64 = 14.0;
/// Waits must be as usual this long after the pressure.
const CALMING_S: f64 = 10.0;
/// A pool of 36 MiB has a full-size host's room for pins if the busiest host has 2,500 visits a second at the capacity.
const POOL_BYTES_PER_VISIT: f64 = (36 << 20) as f64 / 2500.0;

#[derive(Clone, Copy)]
struct Case {
    /// The flagged requests under pressure, and the errors among them, as multiples of the capacity.
    load: f64,
    errors: f64,
    /// The errors that must wait for the end of the pressure, in seconds of the capacity.
    backlog_s: f64,
}

impl Case {
    const fn usual(load: f64) -> Self {
        Self { load, errors: load * Mix::USUAL.errors, backlog_s: 0.0 }
    }

    /// A backlog is part of the pressure, until 90% of the capacity would have stored it.
    const fn calming_s(self) -> f64 {
        CALMING_S + (self.backlog_s / (0.9 - CALM)).ceil()
    }

    const fn seconds(self, pressed_s: f64) -> f64 {
        PRESSED_FROM_S + pressed_s + self.calming_s() + MEASURED_S
    }

    fn pressed_until_s(self, size: &Size) -> f64 {
        (size.seconds - MEASURED_S - self.calming_s()).max(PRESSED_FROM_S + 1.0)
    }

    fn streams(self, size: &Size) -> Vec<Stream> {
        let stream = |name, mix, when, times: f64| Stream::flagged(name, Shape::Mixed(mix), when, size.rps * times);
        let (until_s, calm_s) = (self.pressed_until_s(size), self.pressed_until_s(size) + self.calming_s());
        vec![
            stream(BEFORE, Mix::USUAL, (0.0, MEASURED_S), CALM),
            stream("rising", Mix::USUAL, (MEASURED_S, PRESSED_FROM_S), self.load.min(STORMY)),
            stream(
                PRESSED,
                Mix { errors: self.errors / self.load, ..Mix::USUAL },
                (PRESSED_FROM_S, until_s),
                self.load,
            ),
            stream("calming", Mix::USUAL, (until_s, calm_s), CALM),
            stream(AFTER, Mix::USUAL, (calm_s, calm_s + MEASURED_S), CALM),
            stream("unflagged", Mix::USUAL, (0.0, calm_s + MEASURED_S), 0.01).unflagged(),
        ]
    }

    /// The steps that begin the pressure, and those that end it.
    fn changes(self, size: &Size, begin: &[(Act, Who)], end: &[(Act, Who)]) -> Changes {
        let mut changes = Changes::in_zones();
        begin.iter().for_each(|&(act, who)| changes.step(PRESSED_FROM_S, act, who));
        end.iter().for_each(|&(act, who)| changes.step(self.pressed_until_s(size), act, who));
        changes
    }
}

const ZONE: Case = Case::usual(0.86 * 2.0 / 3.0);
const HALF: Case = Case::usual(0.5);
const TWICE: Case = Case { load: 2.0, errors: 0.7, backlog_s: 0.0 };
const THRICE: Case = Case { load: 3.0, ..TWICE };
const ERRORS: Case = Case { load: 2.0, errors: 2.0, backlog_s: 0.0 };
const BURST: Case = Case { load: 3.0, errors: 3.0, backlog_s: 10.0 };
const OUTAGE_S: f64 = 300.0;
/// Its slow requests overfill the room for pins, and the backlog is all that fits there.
const OUTAGE: Case = Case { load: CALM, errors: 10.0 / OUTAGE_S, backlog_s: 45.0 };

/// The pool that has as much room for pins, against the capacity, as a full-size host's. Errors that must all wait get
/// twice that, so that the pins have room for them.
pub fn pool_size(scenario: &Scenario, size: &Size) -> u64 {
    let topology = Topology::new(size.hosts);
    let busiest = (0..size.hosts).map(|host| topology.popularity(host)).fold(0.0, f64::max);
    let times = if scenario.gate == Gate::Pressure(Demand::ErrorsWait) { 2.0 } else { 1.0 };
    ((times * POOL_BYTES_PER_VISIT * busiest * size.rps) as u64 >> 20).max(16) << 20
}

/// From the start of the pressure until waits must be as usual again.
pub fn pressed_ms(streams: &[Stream]) -> Range<u32> {
    let start_ms = |name| streams.iter().find(|it| it.name == name).map_or(0, |it| (it.from_s * 1e3) as u32);
    start_ms(PRESSED)..start_ms(AFTER)
}

const PRESSURE: Scenario = Scenario {
    hosts: 60,
    seconds: HALF.seconds(30.0),
    steps: &[Step(-1.0, Cap, Every(Coordinator))],
    changes: Some(|_| Changes::in_zones()),
    expects: &[LoadOnTime],
    coordinators: 3,
    stores: 6,
    // `backtrail up` gives a small fleet's coordinators too little for thousands of traces a second.
    flags: |_| vec![(Coordinator, "--warm-memory 256MiB".into())],
    // A busy host's history is shorter than a trace's watch, so a new coordinator may doubt a stored trace.
    evicts: true,
    // The gate judges both.
    refuses: true,
    delays: true,
    ..STORM
};
const OVERLOAD: &[Expect] = &[LoadOnTime, ErrorsFavoured];

/// The run that measures the capacity: a ramp from `Size::rps` to four times that. Without the wait for a first export,
/// all of a trace's cost falls in the second in which it is stored.
pub const SIZING: Scenario = Scenario {
    name: "sizing",
    seconds: 20.0,
    streams: |size| {
        let step = |second: f64| {
            let (mix, rate) = (Mix { errors: 0.2, ..Mix::USUAL }, size.rps * 4_f64.powf(second / size.seconds));
            Stream::flagged(&format!("second {second}"), Shape::Mixed(mix), (second, second + 1.0), rate)
        };
        (0..size.seconds as u32).map(f64::from).map(step).collect()
    },
    tail_s: |_| 0.5,
    export_wait: false,
    ..PRESSURE
};

pub const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "pressure-zone",
        about: "A zone's coordinator and store nodes die, and the survivors need 86% of their capacity; see --bound",
        streams: |size| ZONE.streams(size),
        changes: Some(|size| {
            let (stores, coordinators) = (LastZone(Store), LastZone(Coordinator));
            ZONE.changes(size, &[(Forget, stores), (Kill, stores), (Kill, coordinators)], &[])
        }),
        gate: Gate::Pressure(Demand::All),
        ..PRESSURE
    },
    Scenario {
        name: "pressure-slow",
        about: "At half the capacity, one coordinator of three falls to a quarter of its cap",
        streams: |size| HALF.streams(size),
        changes: Some(|size| HALF.changes(size, &[(CapQuarter, One(Coordinator, 0))], &[(Cap, One(Coordinator, 0))])),
        gate: Gate::Pressure(Demand::All),
        ..PRESSURE
    },
    Scenario {
        name: "pressure-twice",
        about: "Twice the capacity, with errors at 70% of it",
        streams: |size| TWICE.streams(size),
        expects: OVERLOAD,
        gate: Gate::Pressure(Demand::ErrorsAndRate),
        ..PRESSURE
    },
    Scenario {
        name: "pressure-thrice",
        about: "Three times the capacity, with errors at 70% of it",
        streams: |size| THRICE.streams(size),
        expects: OVERLOAD,
        gate: Gate::Pressure(Demand::ErrorsAndRate),
        ..PRESSURE
    },
    Scenario {
        name: "pressure-errors",
        about: "Errors alone are twice the capacity",
        streams: |size| ERRORS.streams(size),
        expects: OVERLOAD,
        gate: Gate::Pressure(Demand::Rate),
        ..PRESSURE
    },
    Scenario {
        name: "pressure-stalls",
        about: "At half the capacity, groups of hosts and every node lose 30% of their time, in stalls of 50 ms to 2 s",
        streams: |size| HALF.streams(size),
        changes: Some(|size| {
            let [begin, end] = [Stall, EndStalls].map(|act| Role::ALL.map(|role| (act, Every(role))));
            HALF.changes(size, &begin, &end)
        }),
        gate: Gate::Pressure(Demand::NearlyAll),
        ..PRESSURE
    },
    Scenario {
        name: "pressure-burst",
        about: "Errors at three times the capacity for 5 s, of which none may be refused",
        seconds: BURST.seconds(5.0),
        streams: |size| BURST.streams(size),
        gate: Gate::Pressure(Demand::ErrorsWait),
        ..PRESSURE
    },
    Scenario {
        name: "pressure-outage",
        about: "The store is frozen for five minutes of a normal peak, and no error may be refused",
        seconds: OUTAGE.seconds(OUTAGE_S),
        streams: |size| OUTAGE.streams(size),
        changes: Some(|size| OUTAGE.changes(size, &[(Pause, Every(Store))], &[(Resume, Every(Store))])),
        gate: Gate::Pressure(Demand::ErrorsWait),
        ..PRESSURE
    },
];
