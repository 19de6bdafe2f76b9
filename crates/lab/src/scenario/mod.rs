//! Scenarios as data: a load, the faults that strike during it, and what the run must show.

mod changes;
mod faults;
mod fleet;
mod hidden;
mod loads;
pub(crate) mod pressure;
mod slow;
mod verdicts;

use anyhow::{Context, Result, ensure};
use backtrail_node::{Role, parse};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};

pub use self::changes::{Changes, WARM_UP_S, ZONES};
use crate::check::Circumstances;
pub use crate::check::gates::Gate;
use crate::load::{Mix, Shape, Stream, Topology};

/// The share of a fleet's requests that an incident flags, and that a normal peak does.
pub const STORM_SHARE: f64 = 0.05;
pub const PEAK_SHARE: f64 = 0.011;
/// A real host's share of 1.5 million requests a second on 2,000 hosts.
pub const REAL_RPS_PER_HOST: f64 = 750.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Who {
    /// The victims' agents.
    Agents,
    /// The victims' applications, which run in a lab process of their own.
    Applications,
    /// A further agent, which no application ever uses.
    IdleAgent,
    /// This host's agent.
    Host(u32),
    One(Role, usize),
    /// The role's nodes in the last of the [`ZONES`].
    LastZone(Role),
    Every(Role),
}

impl Who {
    /// Whether it means the node of this name, in any cluster.
    pub fn includes(self, name: &str) -> bool {
        let number = |role: Role| name.strip_prefix(role.name())?.strip_prefix('-')?.parse::<usize>().ok();
        match self {
            Self::Host(host) => name == crate::load::host_name(host),
            Self::One(role, place) => number(role) == Some(place),
            Self::LastZone(role) => number(role).is_some_and(|place| place as u32 % ZONES == ZONES - 1),
            Self::Every(role) => number(role).is_some(),
            Self::Agents | Self::Applications | Self::IdleAgent => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Kill,
    /// SIGTERM, and waits for the end.
    Stop,
    /// The same for an agent with no application, which takes its host out of the roster.
    Leave,
    /// SIGUSR1, as when an agent's machine shuts down. The step does not wait for its end.
    ShutDown,
    /// Starts an agent that has never run.
    Join,
    /// Takes a silent host out of the roster with on-call's command, as soon as that is accepted.
    RemoveHost,
    /// A stock SDK sends the agent one span of a request that nothing flags.
    Export,
    Pause,
    Resume,
    Start,
    AwaitReady,
    /// Stops each node in turn, starts it as the program of `--upgrade-to`, and waits until it is ready.
    Upgrade,
    /// Removes a stopped node's data directory.
    Wipe,
    /// Copies a stopped node's data directory, and later puts the copy in its place.
    Save,
    Restore,
    /// Flips one bit in the middle of each large file of a store node.
    FlipBits,
    /// Waits until every shard has all its replicas again.
    AwaitRebuilt,
    /// Starts a further coordinator or store node, which takes the next number.
    Add,
    /// Takes a store node out of the cluster with the operator's command.
    Remove,
    /// The lab expects no more answers from this store node.
    Forget,
    /// Restarts agents with other spellings of the coordinators' addresses than the rest of the fleet has.
    Respell,
    /// The node reaches no other, and then all again.
    CutOff,
    Reconnect,
    /// The node no longer reaches the first coordinator.
    CutFromOne,
    /// A node's usual rate is the one between two of these steps.
    Measure,
    /// Makes the node slow in the run's chosen way.
    Slow,
    /// Holds the node to its usual rate.
    Limit,
    Recover,
    /// Holds a coordinator to the run's cap, or to a quarter of it.
    Cap,
    CapQuarter,
    /// The nodes lose 30% of their time in stalls, until the next step. Hosts stall in groups.
    Stall,
    EndStalls,
    /// From now on the agent waits for a core, in stretches, for longer than it runs.
    Starve,
    CorruptRings,
    TruncateRings,
}

/// Steps run in order. `at` is a share of the load's length; a negative one is before the load.
#[derive(Clone, Copy, Debug)]
pub struct Step(pub f64, pub Act, pub Who);

/// What a scenario must show beyond the promises. Streams are given by name.
#[derive(Clone, Copy, Debug)]
pub enum Expect {
    /// Some first revision has a gap with one of these reasons, which shows that the fault struck.
    Gap(&'static [&'static str]),
    LaterRevisions,
    /// No trace that ran only on unharmed hosts ends with a doubt for lost records.
    NoBystanderDoubted,
    /// Some traces are refused, and a lookup says why.
    Refusals,
    /// Nothing of the stream is refused.
    Spared(&'static str),
    /// No two seconds in a row refuse errors while they store over a twentieth of their slow requests.
    ErrorsFavoured,
    /// Every request of the stream is complete this many milliseconds after its first trigger.
    CompleteWithin(&'static str, u32),
    /// The second stream's p99 wait is at most twice the first's, beyond the wait for a first export.
    WaitAtMostDoubled(&'static str, &'static str),
    /// While this stream runs, traces are stored at 95% of the steady rate that the ramp before it measured.
    KeepsUp(&'static str),
    /// The second stream makes no more traffic between nodes than the first.
    NoMoreTraffic(&'static str, &'static str),
    /// The stream makes at most this many bytes between nodes for each flagged request.
    BytesPerTrace(&'static str, u64),
    /// No process of the role ever has more than this many bytes, beyond an agent's pool and ring.
    MemoryBelow(Role, u64),
    /// The role's largest process never has this many bytes more than it had during the stream.
    MemoryGrowthBelow(Role, &'static str, u64),
    /// Memory in the last third of the run is within a tenth of that in the middle third.
    FlatMemory,
    /// Every trace has expired, and the store nodes' disks are nearly empty again.
    Expired,
    /// The node that was slow has at least half of an even share of the work again at the end of the load.
    SharesAgain(Role),
    /// Some pools are full, and evict.
    PoolsEvict,
    /// At least this share of the stream is complete in 10 s.
    CompleteShare(&'static str, f64),
    /// The same, counting those that are whole with only a remote doubt.
    CompleteOrRemoteShare(&'static str, f64),
    /// At least this share of the traces that are whole, and not complete in 10 s, have only a remote doubt.
    RemoteShare(f64),
    /// At least this share of the traces that lost no record are whole in 10 s.
    WholeShare(f64),
    /// At least this share of the errors are whole in 10 s.
    ErrorsInTime(f64),
    /// At least this share of the stream's stored traces are whole in 10 s.
    StoredInTime(&'static str, f64),
    /// Traces are stored during the second stream at this share of the rate during the first, at least.
    StoresShareOf(&'static str, &'static str, f64),
    /// The coordinators and store nodes use at most so many more CPU seconds during the second stream than at the first's rate.
    ExtraCpuAtMost(&'static str, &'static str, f64),
    /// No trace that was watched when a host lost its pool is complete so many milliseconds after the host's return or removal.
    WatchedDoubtedWithin(u32),
    /// Every read of an acknowledged trace's latest revision is answered within 5 s.
    LatestReadsAnswered,
    /// A reader who takes drafts is shown 99% of the traces within so many milliseconds of their first triggers.
    ShownWithin(u32),
    /// No draft has a revision or is called complete.
    DraftsAcknowledgeNothing,
    /// No request begins over two seconds late, so the cluster had the whole load.
    LoadOnTime,
}

/// A scenario's size, from its defaults and the command line.
#[derive(Clone, Debug)]
pub struct Size {
    pub hosts: u32,
    pub rps: f64,
    pub seconds: f64,
    /// The share of `rps` that is flagged.
    pub flagged: f64,
    pub victims: Vec<u32>,
}

impl Size {
    /// The load between two shares of its length.
    fn window(&self, from: f64, until: f64) -> (f64, f64) {
        (from * self.seconds, until * self.seconds)
    }

    /// Ordinary requests at `times` the rate. At least one in a hundred is unflagged, to show that none is stored.
    fn traffic(&self, name: &str, mix: Mix, (from, until): (f64, f64), times: f64) -> Vec<Stream> {
        let stream = |name: &str, share: f64| {
            Stream::flagged(name, Shape::Mixed(mix), self.window(from, until), self.rps * times * share)
        };
        let unflagged = stream(&format!("{name}, unflagged"), (1.0 - self.flagged).max(0.01)).unflagged();
        [stream(name, self.flagged), unflagged].into_iter().filter(|stream| stream.per_s > 0.0).collect()
    }

    fn usual(&self) -> Vec<Stream> {
        self.traffic("usual", Mix::USUAL, (0.0, 1.0), 1.0)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub about: &'static str,
    pub hosts: u32,
    /// Its hosts are light ones, and its links have TLS.
    pub is_about_links: bool,
    pub rps_per_host: f64,
    /// However few the hosts.
    pub least_rps: f64,
    pub seconds: f64,
    pub flagged: f64,
    pub streams: fn(&Size) -> Vec<Stream>,
    /// How long after the last request began the last one has ended.
    pub tail_s: fn(&Size) -> f64,
    /// The number of hosts that steps strike, of so many.
    pub victims: fn(u32) -> u32,
    pub steps: &'static [Step],
    /// Further steps, for hosts that come and go.
    pub changes: Option<fn(&Size) -> Changes>,
    pub expects: &'static [Expect],
    /// The figures that a timed run must reach.
    pub gate: Gate,
    /// The fewest.
    pub coordinators: u32,
    pub stores: u32,
    /// On one machine: the cores to hold the coordinators to, so that the load is more than they can take.
    pub coordinator_cores: fn(&Size) -> Option<usize>,
    pub pool_size: &'static str,
    /// Flags for the nodes of a role.
    pub flags: fn(&Size) -> Vec<(Role, String)>,
    pub retention_s: Option<u32>,
    pub evicts: bool,
    pub refuses: bool,
    /// Traces may miss their 10 s.
    pub delays: bool,
    pub fires_on_crash: bool,
    /// Its `flags` tell the coordinators that every call is traced and direct.
    pub all_calls_direct: bool,
    /// Each trace waits for a new stock SDK, as by default. Otherwise the coordinators are told that there is none, for
    /// scenarios that need traces to be stored within their first seconds.
    pub export_wait: bool,
}

impl Scenario {
    /// What is not given is the scenario's own.
    pub fn size(&self, hosts: u32, rps: Option<u32>, seconds: Option<u32>, flagged: Option<f64>) -> Result<Size> {
        let flagged = flagged.unwrap_or(self.flagged);
        ensure!(flagged > 0.0 || self.flagged == 0.0, "this scenario needs flagged requests");
        let (topology, victims) = (Topology::new(hosts), (self.victims)(hosts));
        Ok(Size {
            hosts,
            rps: rps.map_or((self.rps_per_host * f64::from(hosts)).max(self.least_rps), f64::from),
            seconds: seconds.map_or(self.seconds, f64::from),
            flagged,
            victims: if self.starves() { topology.hottest(victims) } else { topology.victims(victims) },
        })
    }

    pub fn takes_drafts(&self) -> bool {
        self.expects.iter().any(|expect| matches!(expect, Expect::ShownWithin(_)))
    }

    /// Its coordinators are held to a cap, and its rates are multiples of the capacity under that.
    pub fn is_capped(&self) -> bool {
        self.steps.iter().any(|step| step.1 == Act::Cap)
    }

    /// Its victims are the hottest hosts, and a control without its steps runs first.
    pub fn starves(&self) -> bool {
        self.steps.iter().any(|step| step.1 == Act::Starve)
    }

    pub fn has_faults(&self) -> bool {
        !self.steps.is_empty() || self.changes.is_some()
    }

    pub fn strikes_hosts(&self, size: &Size) -> bool {
        let is_of_hosts = |step: &Step| match step.2 {
            Who::One(role, _) | Who::LastZone(role) | Who::Every(role) => role == Role::Agent,
            Who::Agents | Who::Applications | Who::IdleAgent | Who::Host(_) => true,
        };
        self.all_steps(size).iter().any(is_of_hosts)
    }

    pub fn changes_at(&self, size: &Size) -> Changes {
        self.changes.map(|plan| plan(size)).unwrap_or_default()
    }

    /// Its own steps and those of its changes, in order.
    pub fn all_steps(&self, size: &Size) -> Vec<Step> {
        let mut steps: Vec<Step> = self.steps.iter().copied().chain(self.changes_at(size).steps(size)).collect();
        if self.changes.is_some() {
            steps.sort_by(|one, other| one.0.total_cmp(&other.0));
        }
        steps
    }

    /// Three gates let traces other than errors be late, and one of them lets those be refused.
    pub const fn with_gate(self, gate: Gate) -> Self {
        match gate {
            Gate::SlowAndDead => Self { gate, refuses: true, delays: true, ..self },
            Gate::Burst | Gate::Starved => Self { gate, delays: true, ..self },
            _ => Self { gate, ..self },
        }
    }

    pub fn with_export_wait(self, chosen: Option<bool>) -> Self {
        Self { export_wait: chosen.unwrap_or(self.export_wait), ..self }
    }

    pub fn node_flags(&self, size: &Size) -> Vec<(Role, String)> {
        let no_wait = (!self.export_wait).then(|| (Role::Coordinator, "--export-delay 0s".into()));
        (self.flags)(size).into_iter().chain(no_wait).collect()
    }

    /// What the wait adds to every limit on the time to store a trace, but not to the promised 10 s.
    pub fn export_wait_ms(&self) -> u32 {
        if self.export_wait { 5400 } else { 0 }
    }

    /// Before any fault.
    pub(crate) fn circumstances(&self) -> Circumstances {
        let Self { evicts, refuses, fires_on_crash, all_calls_direct, export_wait, retention_s, .. } = *self;
        let retention_ms = retention_s.map(|seconds| seconds * 1000);
        Circumstances {
            evicts,
            refuses,
            fires_on_crash,
            all_calls_direct,
            export_wait,
            is_strained: self.has_faults() || evicts || refuses || self.delays,
            retention_ms,
            ..Circumstances::default()
        }
    }

    /// An agent reserves its whole pool, so many hosts on one machine share `budget`, unless a giant needs the room.
    pub fn pool_size_for(&self, streams: &[Stream], hosts: u32, budget: u64) -> Result<u64> {
        let own = parse::size(self.pool_size).map_err(anyhow::Error::msg)?;
        let has_giant = streams.iter().any(|stream| matches!(stream.shape, Shape::Giant { .. }));
        Ok(if has_giant { own } else { own.min((budget / u64::from(hosts.max(1))) >> 20 << 20) })
    }

    /// One for each 20,000 flagged requests a second, unless the scenario is about a single one.
    pub fn coordinators_for(&self, size: &Size) -> u32 {
        let needed = (size.rps * size.flagged / 20_000.0).ceil() as u32;
        if self.coordinators == 1 { 1 } else { self.coordinators.max(needed) }
    }
}

pub(crate) const STORM: Scenario = Scenario {
    name: "storm",
    about: "An incident: 37.5 flagged requests a second for each host, with several triggers each",
    hosts: 200,
    is_about_links: false,
    rps_per_host: REAL_RPS_PER_HOST * STORM_SHARE,
    least_rps: 0.0,
    seconds: 30.0,
    flagged: 1.0,
    streams: Size::usual,
    tail_s: |_| 4.0,
    victims: |_| 0,
    steps: &[],
    changes: None,
    expects: &[],
    gate: Gate::None,
    coordinators: 2,
    stores: 3,
    coordinator_cores: |_| None,
    pool_size: "256MiB",
    flags: |_| Vec::new(),
    retention_s: None,
    evicts: false,
    refuses: false,
    delays: false,
    fires_on_crash: false,
    all_calls_direct: false,
    export_wait: true,
};

pub fn all() -> impl Iterator<Item = &'static Scenario> {
    [loads::SCENARIOS, faults::SCENARIOS, slow::SCENARIOS, hidden::SCENARIOS, verdicts::SCENARIOS, fleet::SCENARIOS]
        .into_iter()
        .flatten()
        .chain(pressure::SCENARIOS)
}

/// Reads the name of one of the scenarios that are `offered`.
pub fn parser(offered: fn(&Scenario) -> bool) -> impl TypedValueParser<Value = &'static Scenario> {
    let names = all().filter(|scenario| offered(scenario)).map(|s| PossibleValue::new(s.name).help(s.about));
    PossibleValuesParser::new(names)
        .try_map(|name| all().find(|scenario| scenario.name == name).context("no such scenario"))
}
