//! What one seed does: a fleet, a workload and faults. Each seed turns on only some features, since a bug that
//! needs two of them together is hidden by the noise of the rest.

use backtrail_model::Class;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::workload::{Hop, Workload};

/// The first request comes after the fleet has registered.
pub const START: Time = 3 * SECOND;
pub const HORIZON: Time = 60 * SECOND;
/// A pool that evicts within seconds, and has room for few pins.
const SMALL_POOL_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub hosts: usize,
    pub coordinators: usize,
    pub pool_bytes: usize,
    /// Coordinators have far too little memory for the load.
    pub overloaded: bool,
    /// The longest one-way delay of a healthy link, and of a healthy store's answer.
    pub link_delay: Time,
    pub store_delay: Time,
    /// Wall clocks differ by up to this much.
    pub skew: Time,
    /// Coordinators are told that only calls which name a stock service reach it.
    pub declares_routes: bool,
    /// Coordinators are told that every call is traced, and that every proxy marks its replies.
    pub all_calls_direct: bool,
    /// Each trace waits for a new stock SDK, as by default. Otherwise coordinators are told that there is none.
    pub export_wait: bool,
    /// How long the coordinators then wait. The oracle knows only the simulated SDKs' delay, which is under the product's default.
    pub export_delay: Time,
    /// In place of the default in the coordinators' settings.
    pub giant_facts: Option<usize>,
    pub workload: Workload,
    pub faults: Vec<Fault>,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub at: Time,
    /// [`NEVER`] for a host that does not come back.
    pub lasts: Time,
    pub kind: FaultKind,
    /// Each kind uses those that it needs.
    pub host: usize,
    pub coordinator: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    KillAgent,
    /// The agent is killed and its folder removed. The application runs on.
    LosePool,
    /// The application, the agent and the pool vanish, and no connection is closed.
    LoseHost,
    PauseAgent,
    KillProcess,
    /// The process is replaced by one of another service.
    Redeploy,
    FillRing,
    StepClock,
    CutOffHost,
    /// One direction of one link delivers nothing for a while.
    BlockUp,
    BlockDown,
    ResetLink,
    /// Lost packets hold up the host's links for a retransmission timeout or two.
    LoseSomePackets,
    KillCoordinator,
    /// As [`Self::LoseHost`].
    LoseCoordinator,
    PauseCoordinator,
    DrainCoordinator,
    /// Nothing that hosts send reaches the coordinator, or nothing that it sends reaches them, even through a relay.
    DeafenCoordinator,
    MuteCoordinator,
    StopStore,
    CutOffStore,
    /// The coordinator and the hosts from this one on reach only each other.
    CutOffZone,
    /// Store requests are applied twice, late, and out of order.
    FlakyStore,
    FillStore(Class),
    /// Someone asks the query API to trigger a recent trace.
    ManualTrigger,
    /// The host's application runs from the start, and its agent only once the fault ends.
    JoinLate,
    /// The machine shuts down for good, and its agent says so.
    Leave,
    SlowHost {
        bytes_per_s: u64,
    },
    /// The agent is short of CPU. Each turn sends a smaller slice, and is followed by a wait for a core that grows with
    /// the turn's messages. So its drains, answers and pieces lag, and pile up.
    StarveAgent {
        per_message: Time,
        slice_halvings: u32,
    },
    SlowCoordinatorLink {
        bytes_per_s: u64,
    },
    /// The coordinator's link is narrow, and carries its seals too.
    CapCoordinator {
        seals_per_s: u64,
    },
    SlowCoordinatorCpu {
        per_message: Time,
    },
    SlowStore {
        delay: Time,
    },
}

const FAULT_KINDS: [FaultKind; 23] = {
    use FaultKind::*;
    [
        KillAgent,
        LosePool,
        LoseHost,
        PauseAgent,
        KillProcess,
        Redeploy,
        FillRing,
        StepClock,
        CutOffHost,
        BlockUp,
        BlockDown,
        ResetLink,
        LoseSomePackets,
        KillCoordinator,
        LoseCoordinator,
        PauseCoordinator,
        DrainCoordinator,
        StopStore,
        CutOffStore,
        FlakyStore,
        FillStore(Class::Slow),
        FillStore(Class::Error),
        ManualTrigger,
    ]
};

/// The faults that lose records, and the calls that only a roll call can follow.
const LOSSES: [FaultKind; 4] = [FaultKind::LosePool, FaultKind::LosePool, FaultKind::LoseHost, FaultKind::FillRing];
const OPEN_HOPS: [Hop; 4] = [Hop::Redelivered, Hop::Queue, Hop::Mirrored, Hop::Timeout];

impl Scenario {
    pub fn has_small_pools(&self) -> bool {
        self.pool_bytes == SMALL_POOL_BYTES
    }

    /// The seed's scenario made harder where most bugs have been: records are lost on a few hosts, among late triggers
    /// and calls that crumbs do not show.
    pub fn harsh(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::of_seed(seed), &mut SmallRng::seed_from_u64(!seed));
        let workload = &mut scenario.workload;
        (workload.late, workload.requests) = (0.3, workload.requests.min(120));
        workload.hops.extend(OPEN_HOPS.choose(rng));
        for _ in 0..rng.random_range(2..7) {
            let kinds = if rng.random_bool(0.7) { &LOSSES[..] } else { &FAULT_KINDS[..] };
            let longest = *[100 * MS, 2 * SECOND, 20 * SECOND].choose(rng).expect("not empty");
            scenario.faults.push(Fault {
                at: START - 100 * MS + rng.random_range(0..workload.period + 2 * SECOND),
                lasts: rng.random_range(MS..longest),
                kind: *kinds.choose(rng).expect("not empty"),
                host: rng.random_range(0..scenario.hosts.min(3)),
                coordinator: rng.random_range(0..scenario.coordinators),
            });
        }
        scenario
    }

    /// The seed's scenario on more hosts, with requests that keep calling new ones while links stall for up to 2 s.
    pub fn stalling(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::of_seed(seed), &mut SmallRng::seed_from_u64(!seed));
        scenario.hosts += rng.random_range(0..30);
        scenario.link_delay = *[2 * MS, 50 * MS].choose(rng).expect("not empty");
        let workload = &mut scenario.workload;
        (workload.requests, workload.visits) = (workload.requests.min(8), (5, 40));
        workload.work = rng.random_range(200 * MS..2 * SECOND);
        // A copy of a call repeats all that lies behind it.
        workload.hops.retain(|hop| !matches!(hop, Hop::Hedge | Hop::Redelivered | Hop::RedeliveredLate));
        if rng.random() {
            scenario.faults.clear();
        }
        let kinds = [FaultKind::CutOffHost, FaultKind::PauseAgent, FaultKind::BlockUp, FaultKind::BlockDown];
        for _ in 0..rng.random_range(1..20) {
            scenario.faults.push(Fault {
                at: START + rng.random_range(0..workload.period + 12 * SECOND),
                lasts: rng.random_range(200 * MS..2 * SECOND),
                kind: *kinds.choose(rng).expect("not empty"),
                host: rng.random_range(0..scenario.hosts),
                coordinator: rng.random_range(0..scenario.coordinators),
            });
        }
        scenario
    }

    /// The seed's scenario with messages that come again while links and coordinators fail. Requests go on
    /// past the first watches' end, so hosts vouch for those, and no last look makes up for a missed watch.
    pub fn watching(seed: u64) -> Self {
        use FaultKind::{CutOffHost, DrainCoordinator, KillCoordinator, LoseCoordinator, ResetLink};
        let (mut scenario, rng) = (Self::of_seed(seed), &mut SmallRng::seed_from_u64(!seed));
        (scenario.hosts, scenario.all_calls_direct) = (scenario.hosts + 6, false);
        let workload = &mut scenario.workload;
        (workload.requests, workload.period, workload.visits, workload.flagged) = (100, 90 * SECOND, (2, 3), 1.0);
        (workload.hops, workload.busy_hosts) = (vec![Hop::RedeliveredLate, Hop::Mirrored], workload.busy_hosts.min(1));
        let usual = [CutOffHost, CutOffHost, ResetLink, KillCoordinator, LoseCoordinator, DrainCoordinator];
        scenario.faults.clear();
        for _ in 0..rng.random_range(1..7) {
            let kinds = if rng.random_bool(0.7) { &usual[..] } else { &FAULT_KINDS[..] };
            scenario.faults.push(Fault {
                at: START + rng.random_range(0..workload.period),
                lasts: rng.random_range(MS..45 * SECOND),
                kind: *kinds.choose(rng).expect("not empty"),
                host: rng.random_range(0..scenario.hosts),
                coordinator: rng.random_range(0..scenario.coordinators),
            });
        }
        scenario
    }

    /// The [watching](Self::watching) scenario, in which rings also fill up again and again.
    pub fn overflowing(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::watching(seed), &mut SmallRng::seed_from_u64(seed));
        scenario.all_calls_direct = rng.random_bool(0.3);
        for _ in 0..rng.random_range(2..8) {
            scenario.faults.push(Fault {
                at: START + rng.random_range(0..scenario.workload.period),
                lasts: rng.random_range(MS..15 * SECOND),
                kind: FaultKind::FillRing,
                host: rng.random_range(0..scenario.hosts),
                coordinator: 0,
            });
        }
        scenario
    }

    /// The seed's scenario in a fleet that never stands still: most hosts join, leave or are reset, one after another, while
    /// earlier traces are watched. Sometimes the coordinators are restarted in turn too.
    pub fn churning(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::of_seed(seed), &mut SmallRng::seed_from_u64(!seed));
        let (first_changing, period) = (scenario.hosts, 20 * SECOND);
        scenario.hosts += rng.random_range(4..16);
        let workload = &mut scenario.workload;
        (workload.requests, workload.period) = (workload.requests.min(120), period);
        workload.hops.extend(OPEN_HOPS.choose(rng));
        scenario.faults.truncate(usize::from(rng.random_bool(0.3)));
        for host in first_changing..scenario.hosts {
            let moment = START + rng.random_range(0..period + 10 * SECOND);
            let (kind, at, lasts) = match rng.random_range(0..3) {
                0 => (FaultKind::JoinLate, 0, moment),
                1 => (FaultKind::Leave, moment, NEVER),
                _ => (FaultKind::LoseHost, moment, rng.random_range(100 * MS..3 * SECOND)),
            };
            scenario.faults.push(Fault { at, lasts, kind, host, coordinator: 0 });
        }
        let deploy_at = START + rng.random_range(0..2 * period);
        for coordinator in (0..scenario.coordinators).take(if rng.random_bool(0.3) { usize::MAX } else { 0 }) {
            let (at, kind) = (deploy_at + coordinator as Time * 11 * SECOND, FaultKind::DrainCoordinator);
            scenario.faults.push(Fault { at, lasts: 500 * MS, kind, host: 0, coordinator });
        }
        scenario
    }

    /// The seed's scenario under a storm, with one slow node: from the start, from the peak, or flapping.
    pub fn slow(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::of_seed(seed), &mut SmallRng::seed_from_u64(!seed));
        (scenario.coordinators, scenario.overloaded) = (scenario.coordinators.max(2), false);
        let workload = &mut scenario.workload;
        (workload.requests, workload.period) = (rng.random_range(50..200), 8 * SECOND);
        (workload.spans_per_visit, workload.span_noise) = ((1, 4), 400);
        scenario.faults.truncate(usize::from(rng.random_bool(0.3)));
        // The storm brings a coordinator up to 100 kB and 1,000 messages a second.
        let kind = match rng.random_range(0..4) {
            0 => FaultKind::SlowHost { bytes_per_s: rng.random_range(1_000..20_000) },
            1 => FaultKind::SlowCoordinatorLink { bytes_per_s: rng.random_range(5_000..60_000) },
            2 => FaultKind::SlowCoordinatorCpu { per_message: rng.random_range(MS..20 * MS) },
            _ => FaultKind::SlowStore { delay: rng.random_range(200 * MS..4 * SECOND) },
        };
        let (peak, end, beat) = (START + 4 * SECOND, START + 30 * SECOND, rng.random_range(300 * MS..3 * SECOND));
        let spells: Vec<(Time, Time)> = match rng.random_range(0..3) {
            0 => vec![(0, end)],
            1 => vec![(peak, end - peak)],
            _ => (START..end).step_by(2 * beat as usize).map(|at| (at, beat)).collect(),
        };
        let (host, coordinator) = (rng.random_range(0..scenario.hosts), rng.random_range(0..scenario.coordinators));
        scenario.faults.extend(spells.into_iter().map(|(at, lasts)| Fault { at, lasts, kind, host, coordinator }));
        scenario
    }

    /// The seed's scenario under a storm, in which up to three agents are short of CPU. Many requests come to a host again
    /// during the wait for their seal, with no sign of that anywhere else.
    pub fn starved(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::of_seed(seed), &mut SmallRng::seed_from_u64(!seed));
        scenario.overloaded = false;
        let workload = &mut scenario.workload;
        (workload.requests, workload.period) = (rng.random_range(40..120), 8 * SECOND);
        (workload.visits.1, workload.spans_per_visit) = (workload.visits.1.min(6), (1, 4));
        workload.hops.extend([Hop::Redelivered].iter().chain(OPEN_HOPS.choose(rng)));
        scenario.faults.truncate(usize::from(rng.random_bool(0.3)));
        let mut starved = rng.random_range(1..=3);
        // Only a trace that could be complete can be falsely so. In half of the seeds, nothing else stands in its way.
        if rng.random() {
            (scenario.hosts, scenario.pool_bytes, scenario.export_wait, starved) = (3, 64 << 20, true, 1);
            (workload.services, workload.loose_services, workload.ringless_services) = (3, 0, 0);
            (workload.visits, workload.hops, workload.flagged) = ((2, 2), vec![Hop::Redelivered], 1.0);
            (workload.requests, workload.busy_hosts, workload.late) = (4 * workload.requests, 0, 0.0);
            scenario.faults.clear();
        }
        for host in (0..scenario.hosts).take(starved) {
            // The product halves its slice four times at most, but a real storm has a hundred times these pieces.
            let kind = FaultKind::StarveAgent {
                per_message: rng.random_range(2 * MS..60 * MS),
                slice_halvings: rng.random_range(5..=8),
            };
            let at = START + rng.random_range(0..4 * SECOND);
            scenario.faults.push(Fault {
                at,
                lasts: rng.random_range(8 * SECOND..25 * SECOND),
                kind,
                host,
                coordinator: 0,
            });
        }
        scenario
    }

    pub fn of_seed(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (hosts, coordinators) = (rng.random_range(2..=12), rng.random_range(1..=3));
        let (evicts, overloaded) = (rng.random_bool(0.1), rng.random_bool(0.04));
        let mut sometimes = |value: f64| if rng.random_bool(0.3) { value } else { 0.0 };
        let [refired, late, long, endless, outside] = [0.5, 0.3, 0.05, 0.01, 0.3].map(&mut sometimes);
        let services = rng.random_range(1..=hosts.min(5));
        let mut workload = Workload {
            requests: if evicts || overloaded { rng.random_range(100..300) } else { rng.random_range(5..40) },
            period: *[200 * MS, 2 * SECOND, 8 * SECOND].choose(rng).expect("not empty"),
            services,
            loose_services: usize::from(services > 1 && rng.random_bool(0.15)),
            busy_hosts: 0,
            ringless_services: 0,
            is_threaded: false,
            is_warm: rng.random_bool(0.7),
            visits: (1, rng.random_range(2..14)),
            work: 20 * MS,
            spans_per_visit: (1, if rng.random_bool(0.03) { 200 } else { 4 }),
            span_noise: if evicts || overloaded { 400 } else { 8 },
            hops: [Hop::Direct].into_iter().chain(Hop::COMMON.into_iter().filter(|_| rng.random_bool(0.25))).collect(),
            named: *[0.0, 0.7, 1.0].choose(rng).expect("not empty"),
            flagged: if evicts && !overloaded { rng.random_range(0.02..0.6) } else { 0.7 },
            class: None,
            refired,
            late,
            long,
            endless,
            outside,
            automatic: rng.random(),
            // A pool that evicts has a shorter horizon.
            open_limit: if evicts || overloaded { 400 * MS } else { HORIZON / 2 - SECOND },
        };
        let kinds: Vec<FaultKind> =
            (0..rng.random_range(1..5)).filter_map(|_| FAULT_KINDS.choose(rng).copied()).collect();
        let count = if rng.random_bool(0.15) { 0 } else { rng.random_range(1..9) };
        let fault = |_| {
            let kind = *kinds.choose(rng).expect("not empty");
            let longest = *[100 * MS, SECOND, 5 * SECOND, 25 * SECOND].choose(rng).expect("not empty");
            let is_final = kind == FaultKind::LoseHost && rng.random_bool(0.3);
            let slack = if rng.random_bool(0.2) { 15 * SECOND } else { 500 * MS };
            Fault {
                at: START - 100 * MS + rng.random_range(0..workload.period + slack),
                lasts: if is_final { NEVER } else { rng.random_range(MS..longest) },
                kind,
                host: rng.random_range(0..hosts),
                coordinator: rng.random_range(0..coordinators),
            }
        };
        let mut faults: Vec<Fault> = (0..count).map(fault).collect();
        let (link_delay, store_delay, skew) = (
            *[200, 2 * MS, 20 * MS].choose(rng).expect("not empty"),
            *[5 * MS, 100 * MS].choose(rng).expect("not empty"),
            if rng.random() { 300 * SECOND } else { 1 },
        );
        workload.ringless_services = usize::from(services > 1 + workload.loose_services && rng.random_bool(0.2));
        workload.is_threaded = rng.random_bool(0.2);
        workload.busy_hosts = if evicts && rng.random() { rng.random_range(1..=hosts) } else { 0 };
        workload.hops.extend(Hop::RARE.into_iter().filter(|_| rng.random_bool(0.15)));
        if count > 0 && rng.random_bool(0.15) {
            let lasts = START + rng.random_range(0..workload.period + 10 * SECOND);
            faults.push(Fault {
                at: 0,
                lasts,
                kind: FaultKind::JoinLate,
                host: rng.random_range(0..hosts),
                coordinator: 0,
            });
        }
        if count > 0 && rng.random_bool(0.15) {
            let (at, host) = (START + rng.random_range(0..workload.period), rng.random_range(0..hosts));
            faults.push(Fault { at, lasts: NEVER, kind: FaultKind::Leave, host, coordinator: 0 });
        }
        workload.hops.extend(rng.random_bool(0.1).then_some(Hop::StrippedMessage));
        Self {
            seed,
            hosts,
            coordinators,
            pool_bytes: if evicts { SMALL_POOL_BYTES } else { 64 << 20 },
            overloaded,
            link_delay,
            store_delay,
            skew,
            declares_routes: false,
            all_calls_direct: rng.random_bool(0.3),
            export_wait: seed % 2 == 1 || (0..services).any(|service| workload.is_exported(service)),
            workload,
            export_delay: crate::application::ANNOUNCED_EXPORT_DELAY,
            giant_facts: None,
            faults,
        }
    }
}
