//! The flags of `backtrail-lab machine`.

use std::path::PathBuf;

use backtrail_node::parse;
use clap::value_parser;

use super::faults::Fault;
use super::layout::Address;
use super::programme;
use crate::load::Topology;
use crate::run::share;
use crate::scenario::{self, Gate, STORM_SHARE, Scenario};
use crate::verdict::Checking;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// This machine's place in --addresses, from 0
    #[arg(long, value_name = "N")]
    pub index: u32,

    /// Every machine: the checker, the store nodes, the coordinators, then those for hosts. Each uses the ports
    /// from its own (by default 7400) up
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST[:PORT],...")]
    pub addresses: Vec<Address>,

    /// When the load begins, in seconds since 1970. Leave time for every machine to start
    #[arg(long, value_name = "UNIX TIME")]
    pub start: u32,

    /// A copy of the folder that `backtrail-lab credentials` wrote
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,

    /// The number of machines that are store nodes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..=1000))]
    pub stores: u32,

    /// Store nodes on each of those. Losing such a machine can take a shard's majority
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..=64))]
    pub stores_per_machine: u16,

    /// The number of machines that are coordinators
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u32).range(1..=1000))]
    pub coordinators: u32,

    /// The number of agents, shared among the remaining machines
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(i64::from(Topology::MIN_HOSTS)..=100_000))]
    pub hosts: u32,

    /// The hosts on the first of those machines, so that a fault there strikes a chosen share [default: as many as on the others]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub hosts_on_first: Option<u32>,

    /// Play a scenario of `backtrail-lab run` in place of the three phases
    #[arg(long, value_name = "NAME", value_parser = scenario::parser(programme::can_play))]
    #[arg(conflicts_with_all = ["phases", "storm", "giant_spans"])]
    pub scenario: Option<&'static Scenario>,

    /// A fault that the machines inject into the storm, with the figures that the run must then reach
    #[arg(long, conflicts_with = "scenario")]
    pub fault: Option<Fault>,

    /// The program with which the coordinators and store nodes restart under --fault churn [default: the one that they ran]
    #[arg(long, value_name = "FILE", requires = "fault")]
    pub upgrade_to: Option<PathBuf>,

    /// The figures that the run must reach, for the faults that you inject [default: the scenario's; for the phases
    /// healthy, or giants if it has any, or none in an overload]
    #[arg(long)]
    pub gate: Option<Gate>,

    /// The length of the scenario's load [default: its own]
    #[arg(long, value_name = "N", requires = "scenario", value_parser = value_parser!(u32).range(1..=86_400))]
    pub seconds: Option<u32>,

    /// The share of the scenario's --rps that is flagged [default: its own]
    #[arg(long, value_name = "SHARE", requires = "scenario", value_parser = share)]
    pub flagged: Option<f64>,

    /// The most flagged requests a second that cross machines and are checked. The rest of a larger flood stay
    /// within one machine, and only their triggers are counted
    #[arg(long, value_name = "N", default_value_t = 150_000, value_parser = value_parser!(u32).range(1..))]
    pub followed: u32,

    /// The fleet's requests a second, of which each phase flags its share [default: 750 for each host, or the
    /// scenario's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub rps: Option<u32>,

    /// The share of the unflagged requests that is played; below 1 thins them
    #[arg(long, value_name = "SHARE", default_value_t = 1.0, value_parser = share)]
    pub unflagged: f64,

    /// The seconds of each phase: 0.1% flagged, 1.1% flagged, and the storm
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', default_value = "30,30,90")]
    pub phases: Vec<u16>,

    /// The share that the storm flags. Above 0.05 it is an overload, and triggers may be delayed or refused
    #[arg(long, value_name = "SHARE", default_value_t = STORM_SHARE, value_parser = share)]
    pub storm: f64,

    /// The spans of the two giant requests in the storm; 0 leaves them and the wide request out
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    pub giant_spans: u32,

    /// Decides the traffic [default: the start time]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,

    /// The least time between two writes to a peer's lab, which lengthens flagged requests [default: 0.15 ms for
    /// each machine with hosts]
    #[arg(long, value_name = "N")]
    pub batch_ms: Option<u8>,

    /// The size of each agent's pool [default: 360MiB or the scenario's; in a thinned run with no giants, at most 8 GiB
    /// for all of a machine's]
    #[arg(long, value_name = "SIZE", value_parser = parse::size)]
    pub pool_size: Option<u64>,

    /// The largest ring of an application, which is rounded up to a power of two
    #[arg(long, value_name = "SIZE", default_value = "32MiB", value_parser = parse::size)]
    pub ring_size: u64,

    /// The player's threads on each machine with hosts [default: one for each 8,000 requests a second, and at most
    /// one a core]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub threads: Option<u16>,

    /// End when the checker has ended, and not only on SIGTERM
    #[arg(long)]
    pub end_with_checker: bool,

    /// Where to make the folder for a store node's data, which is removed at the end
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    pub dir: PathBuf,

    /// Where to make the folder for pools and rings, on tmpfs
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    pub memory_dir: PathBuf,

    /// Write this machine's nodes' logs here
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,

    /// On the checker: write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,

    /// On the checker: write every coordinator's metrics here, as a line of JSON for each second
    #[arg(long, value_name = "FILE")]
    pub metrics: Option<PathBuf>,

    #[command(flatten)]
    pub checking: Checking,

    /// Further flags for every agent, split at spaces
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, default_value = "")]
    pub agent_flags: String,

    /// Further flags for every coordinator
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, default_value = "")]
    pub coordinator_flags: String,

    /// Further flags for every store node
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, default_value = "")]
    pub store_flags: String,
}
