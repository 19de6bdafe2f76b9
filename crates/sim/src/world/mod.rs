//! The event loop. It stands in for the nodes' shells, the network and the passing of time.

mod agents;
mod coordinators;
mod dialling;
mod faults;
mod log;
mod membership;
mod observe;
mod slowness;
mod storage;

use std::panic::{AssertUnwindSafe, catch_unwind};

use backtrail_model::{Epoch, TraceId};
use backtrail_wire::store::{StoreReply, StoreRequest};
use coordinators::Sealer;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub(crate) use slowness::{Bottleneck, Drag, Starvation};

use crate::agenda::{Agenda, MS, NEVER, SECOND, Time};
use crate::application::Applications;
use crate::cost::Meter;
use crate::host::Host;
use crate::network::{Link, Route};
use crate::oracle::{Aftermath, Oracle};
use crate::scenario::{HORIZON, START, Scenario};
use crate::store::Store;
use crate::truth::Truth;
use crate::{Bug, Check, UNIX_US, Violation};

/// The longest that an agent leaves a ring unread.
const RING_POLL: Time = 20 * MS;
/// More events than this at one instant mean that something spins.
const MOST_EVENTS_AT_ONCE: u64 = 1_000_000;
/// Everything must have ended this long after the last fault and the last request.
const SETTLING: Time = HORIZON + 15 * SECOND;

/// What one run showed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub violations: Vec<Violation>,
    pub events: u64,
    pub flagged: u64,
    pub revisions: u64,
    pub complete: u64,
    /// Indexed by `GapReason as usize`.
    pub gaps: [u64; 8],
    pub refused: u64,
}

pub(crate) enum Event {
    WakeAgent(usize),
    Dial {
        host: usize,
        coordinator: usize,
    },
    DeliverUp(usize),
    DeliverDown(usize),
    TickCoordinator(usize),
    /// `sealer` tells the coordinator's process from a later one.
    StoreRequest {
        coordinator: usize,
        sealer: u64,
        sent: Time,
        request: StoreRequest,
        is_copy: bool,
    },
    StoreReply {
        coordinator: usize,
        sealer: u64,
        reply: StoreReply,
    },
    Fault(usize),
    KeepAlive(usize),
    StartAgent(usize),
    StartProcess {
        host: usize,
        service: usize,
    },
    EmptyRing(usize),
    /// The host shuts down once its pins have ended, or at this time.
    Leave {
        host: usize,
        by: Time,
    },
    StartCoordinator(usize),
    CheckStopped(usize),
}

pub(crate) struct World<'a> {
    scenario: &'a Scenario,
    bug: Option<Bug>,
    /// Print the faults, and every message about this trace.
    follow: Option<log::Follow>,
    rng: SmallRng,
    now: Time,
    events: u64,
    agenda: Agenda<Event>,
    applications: Applications,
    pub hosts: Vec<Host>,
    pub coordinators: Vec<Sealer>,
    /// Each coordinator's `memory` and `max_traces`, in place of the defaults.
    room: Option<(u64, usize)>,
    /// By host, then coordinator.
    routes: Vec<Vec<Route>>,
    links: Vec<Link>,
    pub store: Store,
    /// What a slow store adds to each request.
    store_drag: Drag,
    pub truth: Truth,
    pub oracle: Oracle,
    pub meter: Option<Meter>,
}

/// Plays a scenario until all is quiet, and judges it. A panic in any state machine is a violation too.
pub fn run(scenario: &Scenario, bug: Option<Bug>, follow: Option<TraceId>) -> Outcome {
    let mut world = World::new(scenario, bug, follow);
    let play = || {
        world.run_until(world.last_fault_end());
        world.run_while(|world| world.applications.agenda.next_time() < NEVER);
        // An agent waits five horizons for an End that an exporter may have dropped.
        let longer = if scenario.workload.ringless_services > 0 { 4 * HORIZON } else { 0 };
        world.run_until(world.now + SETTLING + longer);
        world.judge();
    };
    if let Err(panic) = catch_unwind(AssertUnwindSafe(play)) {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        world.oracle.report(Check::Panic, None, format!("at {} us: {}", world.now, text.unwrap_or_default()));
    }
    world.log_truth();
    let mut outcome = Outcome {
        events: world.events,
        flagged: world.truth.traces.iter().filter(|trace| trace.flagged < NEVER).count() as u64,
        refused: world.oracle.refused.len() as u64,
        violations: world.oracle.violations,
        ..Outcome::default()
    };
    for revision in world.oracle.revisions.values().flatten() {
        outcome.revisions += 1;
        outcome.complete += u64::from(revision.gaps.is_empty());
        revision.gaps.iter().for_each(|gap| outcome.gaps[gap.reason as usize] += 1);
    }
    outcome
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, bug: Option<Bug>, follow: Option<TraceId>) -> Self {
        Self::with_room(scenario, bug, follow, scenario.overloaded.then_some((128 << 10, 24)))
    }

    pub fn with_room(
        scenario: &'a Scenario,
        bug: Option<Bug>,
        follow: Option<TraceId>,
        room: Option<(u64, usize)>,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(!scenario.seed);
        let mut world = Self {
            applications: Applications::new(scenario.workload.clone(), scenario.hosts, START, rng.random()),
            hosts: (0..scenario.hosts).map(|_| Host::new()).collect(),
            coordinators: (0..scenario.coordinators).map(|_| Sealer::default()).collect(),
            routes: vec![vec![Route::default(); scenario.coordinators]; scenario.hosts],
            room,
            scenario,
            bug,
            follow: follow.map(|trace| log::Follow { trace, ..log::Follow::default() }),
            rng,
            now: 0,
            events: 0,
            agenda: Agenda::default(),
            links: Vec::new(),
            store: Store::default(),
            store_drag: Drag::default(),
            truth: Truth {
                all_calls_direct: scenario.all_calls_direct,
                export_wait: scenario.export_wait,
                is_overloaded: scenario.overloaded,
                ..Truth::default()
            },
            oracle: Oracle::default(),
            meter: None,
        };
        world.truth.hosts.resize_with(scenario.hosts, Default::default);
        world.truth.coordinators.resize_with(scenario.coordinators, Default::default);
        (0..scenario.coordinators).for_each(|coordinator| world.start_coordinator(coordinator));
        for host in 0..scenario.hosts {
            world.applications.hosts[host].unix_us = UNIX_US + world.rng.random_range(0..scenario.skew);
            world.truth.hosts[host].links.resize_with(scenario.coordinators, Default::default);
            // Records carry 32 bits of the boot clock, which wrap during some runs.
            let uptime_ms = if world.rng.random() { 1 << 32 } else { world.rng.random_range(100_000..1 << 34) };
            world.applications.hosts[host].boot_lead_ms = uptime_ms - world.rng.random_range(0..20_000);
            world.renew_epoch(host);
            world.agenda.add(world.rng.random_range(1..SECOND), Event::StartAgent(host));
        }
        scenario.faults.iter().enumerate().for_each(|(place, fault)| world.agenda.add(fault.at, Event::Fault(place)));
        world
    }

    fn renew_epoch(&mut self, host: usize) {
        let epoch = Epoch(self.rng.random());
        (self.applications.hosts[host].epoch, self.truth.hosts[host].epoch) = (epoch, epoch);
    }

    fn last_fault_end(&self) -> Time {
        let ends =
            self.scenario.faults.iter().map(|fault| fault.at + if fault.lasts == NEVER { 0 } else { fault.lasts });
        ends.max().unwrap_or(0)
    }

    fn next_time(&self) -> Time {
        self.agenda.next_time().min(self.applications.agenda.next_time())
    }

    pub fn run_until(&mut self, end: Time) {
        self.run_while(|world| world.next_time() <= end);
    }

    fn run_while(&mut self, goes_on: impl Fn(&Self) -> bool) {
        let mut at_once = 0;
        while goes_on(self) {
            let time = self.next_time();
            at_once = if time == self.now { at_once + 1 } else { 0 };
            assert!(at_once < MOST_EVENTS_AT_ONCE, "time does not advance");
            (self.now, self.events) = (time, self.events + 1);
            if self.applications.agenda.next_time() == time {
                if let Some(host) = self.applications.step(time, &mut self.truth) {
                    let poll = self.rng.random_range(0..RING_POLL);
                    self.wake_agent_by(host, time + poll);
                }
            } else if let Some(event) = self.agenda.pop() {
                self.handle(event);
            }
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::WakeAgent(host) => self.wake_agent(host),
            Event::Dial { host, coordinator } => self.dial(host, coordinator),
            Event::DeliverUp(link) => self.deliver_up(link),
            Event::DeliverDown(link) => self.deliver_down(link),
            Event::TickCoordinator(coordinator) => self.tick_coordinator(coordinator),
            Event::StoreRequest { coordinator, sealer, sent, request, is_copy } => {
                self.serve_store(coordinator, sealer, sent, request, is_copy);
            }
            Event::StoreReply { coordinator, sealer, reply } => self.deliver_store_reply(coordinator, sealer, reply),
            Event::Fault(place) => self.inject(self.scenario.faults[place]),
            Event::KeepAlive(link) => self.reset(link),
            Event::StartAgent(host) => self.start_agent(host),
            Event::StartProcess { host, service } => self.start_process(host, service),
            Event::EmptyRing(host) => {
                self.applications.hosts[host].staging.is_full = self.now < self.hosts[host].ring_full_until;
            }
            Event::Leave { host, by } => self.leave(host, by),
            Event::StartCoordinator(coordinator) => self.start_coordinator(coordinator),
            Event::CheckStopped(coordinator) => self.check_stopped(coordinator),
        }
    }

    /// When a frame that the host sends or is sent now can arrive.
    fn arrival(&mut self, host: usize) -> Time {
        let is_lost = self.now < self.hosts[host].lossy_until && self.rng.random_bool(0.3);
        let retransmission = if is_lost { self.rng.random_range(200 * MS..1400 * MS) } else { 0 };
        self.now + self.rng.random_range(50..=self.scenario.link_delay) + retransmission
    }

    fn judge(&mut self) {
        let pins = self.hosts.iter().map(|host| {
            let agent = host.agent.as_ref()?;
            Some(self.truth.traces.iter().map(|trace| trace.id).filter(|&id| agent.is_pinned(id)).collect())
        });
        self.oracle.finish(&Aftermath {
            scenario: self.scenario,
            truth: &self.truth,
            now: self.now,
            fleet: self.store.fleet.view(self.now / MS),
            pins: pins.collect(),
            open_collections: self
                .coordinators
                .iter()
                .flat_map(|sealer| &sealer.core)
                .map(|core| core.stats().traces)
                .sum(),
        });
    }
}
