//! `backtrail-lab machine`: one machine's share of a run across many.
//!
//! Every machine gets the same flags but its index, and works out from them what to start and what to play. Faults
//! come from outside, so the checker learns of them only by who falls silent.

mod checker;
pub mod credentials;
mod layout;
mod presence;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use backtrail_node::{Role, parse};
use clap::value_parser;
use tokio::net::TcpListener;

use self::credentials::Credentials;
use self::layout::{Address, Layout};
use crate::cluster::{Node, Site, product};
use crate::load::{Mix, Shape, Stream, Topology, host_name};
use crate::part::{CHECKER, Part, Script};
use crate::run::share;
use crate::scenario::{PEAK_SHARE, REAL_RPS_PER_HOST, STORM_SHARE};
use crate::truth::Clock;
use crate::usage::Meter;
use crate::verdict::Checking;

/// After the last request begins: time for it to end, even if every call behind it is lost.
const TAIL_S: f64 = 12.0;
const REQUESTS_PER_THREAD: f64 = 4_000.0;
/// Keeps a machine under 7,000 writes a second however many peers it has.
const BATCH_US_PER_MACHINE: u64 = 150;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// This machine's place in --addresses, from 0
    #[arg(long, value_name = "N")]
    index: u32,

    /// Every machine: the checker, the store nodes, the coordinators, then those for hosts. Each uses the ports
    /// from its own (by default 7400) up
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST[:PORT],...")]
    addresses: Vec<Address>,

    /// When the load begins, in seconds since 1970. Leave time for every machine to start
    #[arg(long, value_name = "UNIX TIME")]
    start: u32,

    /// A copy of the folder that `backtrail-lab credentials` wrote
    #[arg(long, value_name = "DIR")]
    credentials: PathBuf,

    /// The number of machines that are store nodes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..=1000))]
    stores: u32,

    /// The number of machines that are coordinators
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u32).range(1..=1000))]
    coordinators: u32,

    /// The number of agents, shared among the remaining machines
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(i64::from(Topology::MIN_HOSTS)..=100_000))]
    hosts: u32,

    /// The fleet's requests a second, of which each phase flags its share [default: 750 for each host]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    rps: Option<u32>,

    /// The share of the unflagged requests that is played; below 1 thins them
    #[arg(long, value_name = "SHARE", default_value_t = 1.0, value_parser = share)]
    unflagged: f64,

    /// The seconds of each phase: 0.1% flagged, 1.1% flagged, and the storm
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', default_value = "30,30,90")]
    phases: Vec<u16>,

    /// The share that the storm flags. Above 0.05 it is an overload, and triggers may be delayed or refused
    #[arg(long, value_name = "SHARE", default_value_t = STORM_SHARE, value_parser = share)]
    storm: f64,

    /// The spans of the two giant requests in the storm; 0 leaves them and the wide request out
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    giant_spans: u32,

    /// Decides the traffic [default: the start time]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// The least time between two writes to a peer's lab, which lengthens flagged requests [default: 0.15 ms for
    /// each machine with hosts]
    #[arg(long, value_name = "N")]
    batch_ms: Option<u8>,

    /// The size of each agent's pool
    #[arg(long, value_name = "SIZE", default_value = "384MiB", value_parser = parse::size)]
    pool_size: u64,

    /// Where to make the folder for a store node's data, which is removed at the end
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,

    /// Where to make the folder for pools and rings, on tmpfs
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    memory_dir: PathBuf,

    /// Write this machine's nodes' logs here
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,

    /// On the checker: write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,

    #[command(flatten)]
    checking: Checking,

    /// Further flags for every agent, split at spaces
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, default_value = "")]
    agent_flags: String,

    /// Further flags for every coordinator
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, default_value = "")]
    coordinator_flags: String,

    /// Further flags for every store node
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, default_value = "")]
    store_flags: String,
}

impl Args {
    fn rps(&self) -> f64 {
        self.rps.map_or(REAL_RPS_PER_HOST * f64::from(self.hosts), f64::from)
    }

    fn seconds(&self) -> f64 {
        self.phases.iter().copied().map(f64::from).sum()
    }

    fn streams(&self) -> Vec<Stream> {
        let (mut streams, mut window) = (Vec::new(), (0.0, 0.0));
        for ((name, share), &seconds) in
            [("0.1%", 0.001), ("1.1%", PEAK_SHARE), ("storm", self.storm)].iter().zip(&self.phases)
        {
            window = (window.1, window.1 + f64::from(seconds));
            let stream =
                |name: &str, share: f64| Stream::flagged(name, Shape::Mixed(Mix::USUAL), window, self.rps() * share);
            let unflagged = stream(&format!("{name}, unflagged"), (1.0 - share) * self.unflagged).unflagged();
            streams.extend([stream(name, *share), unflagged].into_iter().filter(|stream| stream.requests() > 0));
        }
        let giant = |hosts| Shape::Giant {
            spans: self.giant_spans.max(hosts),
            hosts,
            work_us: 5 * u64::from(self.giant_spans),
        };
        let extremes = [
            ("wide", Shape::Wide { all_fire: false }, 0.05),
            ("giant, 200 hosts", giant(200), 0.1),
            ("giant, one host", giant(1), 0.2),
        ];
        for (name, shape, at) in extremes.into_iter().filter(|_| self.giant_spans > 0 && window.1 > window.0) {
            let from_s = window.0 + at * (window.1 - window.0);
            streams.push(Stream::flagged(name, shape, (from_s, from_s + 1.0), 1.0));
        }
        streams
    }
}

struct Machine {
    args: Args,
    layout: Layout,
    credentials: Credentials,
    clock: Clock,
    part: Part,
}

/// On the checker it tells whether the run passed. Other machines serve until they are stopped.
pub async fn run(args: Args) -> Result<bool> {
    ensure!(args.phases.len() == 3, "--phases takes three numbers of seconds");
    let seed = args.seed.unwrap_or(args.start.into());
    let layout = Layout::new(args.addresses.clone(), args.stores, args.coordinators, args.hosts)?;
    let own = layout.addresses.get(args.index as usize).context("--index is past the end of --addresses")?;
    let listener =
        TcpListener::bind(own.bound(0)).await.with_context(|| format!("cannot listen on {}", own.bound(0)))?;
    let role = layout.role(args.index);
    let base = if role == Some(Role::Agent) { &args.memory_dir } else { &args.dir };
    let dir = std::path::absolute(base)?.join(format!("backtrail-lab-{}-{}", args.start, args.index));
    if role == Some(Role::Agent) {
        // The lab is started again after a loss of power, which no pool survives.
        std::fs::remove_dir_all(&dir).ok();
    }
    let mut site = Site::new(dir, args.logs.clone())?;

    let players = layout.machines(Role::Agent);
    let script = Script {
        seed,
        streams: args.streams(),
        placement: layout.placement.clone(),
        addresses: layout.addresses.iter().map(|address| address.dialled(0)).collect(),
        stop_s: args.seconds() + TAIL_S,
        batch_us: args.batch_ms.map_or(BATCH_US_PER_MACHINE * players.len() as u64, |ms| 1000 * u64::from(ms)),
    };
    let rps = args.rps() * (args.storm + args.unflagged).min(1.0) / players.len() as f64;
    let part = Part {
        script,
        machine: args.index,
        untracked: players.contains(&args.index).then(|| (u64::from(args.index - players.start), players.len() as u64)),
        data_dirs: (0..args.hosts).map(|host| site.dir.join(host_name(host))).collect(),
        threads: ((rps / REQUESTS_PER_THREAD).ceil() as usize).clamp(1, crate::cores()),
        automatic_triggers: false,
        is_mortal: false,
    };
    let clock = Clock::starting_at(u64::from(args.start) * 1_000_000);
    let machine = Machine { credentials: Credentials::open(&args.credentials)?, args, layout, clock, part };
    match role {
        None => checker::run(&machine, listener).await,
        Some(role) => machine.serve(role, &mut site, listener).await,
    }
}

impl Machine {
    fn node(&self, role: Role, name: String, http: String, flags: &[(&'static str, String)]) -> Result<Node> {
        let Args { agent_flags, coordinator_flags, store_flags, .. } = &self.args;
        let command = vec![product()?.display().to_string(), role.name().to_owned()];
        let mut node = Node { role: role.name().into(), name: name.clone(), command, ..Node::default() };
        let common = [("--name", name), ("--http", http)].into_iter().chain(self.credentials.of_node(role));
        common.chain(flags.iter().cloned()).for_each(|(flag, value)| node.set_flag(flag, &value));
        node.command
            .extend([agent_flags, coordinator_flags, store_flags][role as usize].split_whitespace().map(String::from));
        Ok(node)
    }

    fn nodes(&self, role: Role, site: &Site) -> Result<Vec<Node>> {
        let (index, layout) = (self.args.index, &self.layout);
        let own = &layout.addresses[index as usize];
        let mut flags = vec![("--listen", own.bound(layout::NODE_PORT))];
        match role {
            Role::Agent => return self.part.script.hosts_of(index).into_iter().map(|host| self.agent(host)).collect(),
            Role::Coordinator => flags.push(("--stores", layout.peers(Role::Store))),
            Role::Store => flags.extend([
                ("--advertise", own.dialled(layout::NODE_PORT)),
                ("--peers", layout.peers(Role::Store)),
                ("--data-dir", site.dir.join("store").display().to_string()),
            ]),
        }
        let name = format!("{role}-{}", index - layout.machines(role).start);
        Ok(vec![self.node(role, name, own.bound(layout::HTTP_PORT), &flags)?])
    }

    fn agent(&self, host: u32) -> Result<Node> {
        let (address, port) = self.layout.agent(host);
        let flags = [
            ("--data-dir", self.part.data_dirs[host as usize].display().to_string()),
            ("--pool-size", self.args.pool_size.to_string()),
            ("--coordinators", self.layout.peers(Role::Coordinator)),
            ("--otlp-grpc", "127.0.0.1:0".into()),
            ("--otlp-http", "127.0.0.1:0".into()),
        ];
        self.node(Role::Agent, host_name(host), address.bound(port), &flags)
    }

    async fn serve(&self, role: Role, site: &mut Site, listener: TcpListener) -> Result<bool> {
        let (meter, mut nodes) = (Meter::default(), self.nodes(role, site)?);
        for node in &mut nodes {
            site.start(node)?;
            node.meter(&meter);
        }
        let player = self.part.player()?;
        let is_attached = player.attach(|_| true).await;
        for node in nodes.iter().filter(|node| !node.is_running()) {
            eprintln!("{} has ended:\n{}", node.name, site.last_words(&node.name));
        }
        ensure!(is_attached, "the agents did not find the applications' rings");
        let ahead_s = -self.clock.signed_us() / 1_000_000;
        println!("Started {} {role} processes on {}, {ahead_s} s before the load.", nodes.len(), site.medium());
        let usage = meter.start(self.clock, self.args.seconds() as u32 + 2);
        self.part.play_and_report(&player, self.clock, listener, usage).await?;
        println!("The load is over. Stop this process once machine {CHECKER} has its report.");
        std::future::pending().await
    }
}
