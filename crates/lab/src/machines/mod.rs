//! `backtrail-lab machine`: one machine's share of a run across many.
//!
//! Every machine gets the same flags but its index, and works out from them what to start and what to play. Of faults
//! that come from outside, the checker learns only by who falls silent.

mod args;
mod checker;
pub mod credentials;
mod faults;
mod layout;
mod presence;
mod programme;
mod steps;

use std::cell::RefCell;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use backtrail_node::Role;
use tokio::net::{TcpListener, TcpStream};

pub use self::args::Args;
use self::credentials::Credentials;
use self::layout::{Layout, Place};
use self::programme::Programme;
use crate::cluster::{Node, Site, product};
use crate::load::{Stream, host_name};
use crate::part::{CHECKER, Part, Script};
use crate::player::threads_for;
use crate::scenario::{Act, Scenario, ZONES};
use crate::truth::Clock;
use crate::usage::Meter;

/// A request that crosses machines costs so many times one that does not, since each callee makes its plan again.
const CROSSING_COST: f64 = 4.0;
/// Keeps a machine under 7,000 writes a second however many peers it has.
const BATCH_US_PER_MACHINE: u64 = 150;

struct Machine {
    args: Args,
    programme: Programme,
    layout: Layout,
    credentials: Credentials,
    clock: Clock,
    part: Part,
}

/// On the checker it tells whether the run passed. Other machines serve until they are stopped.
pub async fn run(args: Args) -> Result<bool> {
    let programme = Programme::new(&args)?;
    let seed = args.seed.unwrap_or(args.start.into());
    let layout = Layout::new(
        args.addresses.clone(),
        (args.stores, args.stores_per_machine),
        args.coordinators,
        (args.hosts, args.hosts_on_first),
    )?;
    let Scenario { coordinators, stores, steps, .. } = programme.scenario;
    let has_spares = args.coordinators >= coordinators && layout.nodes(Role::Store).count() >= stores as usize;
    ensure!(has_spares || steps.is_empty(), "this scenario needs {coordinators} coordinators and {stores} store nodes");
    let own = layout.addresses.get(args.index as usize).context("--index is past the end of --addresses")?;
    let listener =
        TcpListener::bind(own.bound(0)).await.with_context(|| format!("cannot listen on {}", own.bound(0)))?;
    let role = layout.role(args.index);
    let base = if role == Some(Role::Agent) { &args.memory_dir } else { &args.dir };
    // Runs on one machine may begin in the same second, but never share an address.
    let dir =
        std::path::absolute(base)?.join(format!("backtrail-lab-{}-{}", args.start, own.dialled(0).replace(':', "-")));
    if role == Some(Role::Agent) {
        // The lab is started again after a loss of power, which no pool survives.
        std::fs::remove_dir_all(&dir).ok();
    }
    let site = Site::new(dir, args.logs.clone())?;

    let players = layout.machines(Role::Agent);
    let script = Script {
        seed,
        streams: programme.streams.clone(),
        absences: programme.changes.absences.clone(),
        placement: layout.placement.clone(),
        addresses: layout.addresses.iter().map(|address| address.dialled(0)).collect(),
        stop_s: programme.stop_s,
        batch_us: args.batch_ms.map_or(BATCH_US_PER_MACHINE * players.len() as u64, |ms| 1000 * u64::from(ms)),
    };
    let [threads, untracked_threads] = [(true, CROSSING_COST), (false, 1.0)].map(|(is_tracked, cost)| {
        let streams = Vec::from_iter(programme.streams.iter().filter(|it| it.tracked == is_tracked).cloned());
        threads_for(cost * Stream::peak_per_s(&streams) / players.len() as f64).min(crate::cores())
    });
    let part = Part {
        script,
        machine: args.index,
        untracked: players.contains(&args.index).then(|| (u64::from(args.index - players.start), players.len() as u64)),
        data_dirs: (0..args.hosts).map(|host| site.dir.join(host_name(host))).collect(),
        threads: args.threads.map_or(threads, usize::from),
        untracked_threads,
        automatic_triggers: false,
        is_mortal: false,
        max_ring_bytes: args.ring_size,
    };
    let clock = Clock::starting_at(u64::from(args.start) * 1_000_000);
    let machine = Machine { credentials: Credentials::open(&args.credentials)?, args, programme, layout, clock, part };
    match role {
        None => checker::run(&machine, listener).await,
        Some(role) => machine.serve(role, site, listener).await,
    }
}

impl Machine {
    fn node(&self, role: Role, name: String, http: String, flags: &[(&'static str, String)]) -> Result<Node> {
        let Args { agent_flags, coordinator_flags, store_flags, .. } = &self.args;
        let command = vec![product()?.display().to_string(), role.name().to_owned()];
        let mut node = Node { role: role.name().into(), name: name.clone(), command, ..Node::default() };
        let common = [("--name", name), ("--http", http)].into_iter().chain(self.credentials.of_node(role));
        common.chain(flags.iter().cloned()).for_each(|(flag, value)| node.set_flag(flag, &value));
        node.data_dir = node.flag("--data-dir").map(Into::into);
        let of_scenario = self.programme.scenario.node_flags(&self.programme.size);
        let of_scenario = of_scenario.iter().filter(|(of, _)| *of == role).map(|(_, flags)| flags);
        let further = of_scenario.chain([[agent_flags, coordinator_flags, store_flags][role as usize]]);
        node.command.extend(further.flat_map(|flags| flags.split_whitespace()).map(String::from));
        Ok(node)
    }

    fn nodes(&self, role: Role, site: &Site) -> Result<Vec<Node>> {
        let (index, stores) = (self.args.index, self.layout.peers(Role::Store));
        if role == Role::Agent {
            return self.part.script.hosts_of(index).into_iter().map(|host| self.agent(host)).collect();
        }
        let node = |(Place { name, address, node_port, http_port, .. }, number): (Place<'_>, u32)| {
            let mut flags =
                vec![("--listen", address.bound(node_port)), ("--zone", format!("zone-{}", number % ZONES))];
            match role {
                Role::Store => flags.extend([
                    ("--advertise", address.dialled(node_port)),
                    ("--peers", stores.clone()),
                    ("--data-dir", site.dir.join(&name).display().to_string()),
                ]),
                _ => flags.extend([("--advertise", address.dialled(node_port)), ("--stores", stores.clone())]),
            }
            self.node(role, name, address.bound(http_port), &flags)
        };
        self.layout.nodes(role).zip(0..).filter(|(place, _)| place.machine == index).map(node).collect()
    }

    fn agent(&self, host: u32) -> Result<Node> {
        let (address, port) = self.layout.agent(host);
        let flags = [
            ("--data-dir", self.part.data_dirs[host as usize].display().to_string()),
            ("--pool-size", self.programme.pool_size.to_string()),
            ("--coordinators", self.layout.peers(Role::Coordinator)),
            ("--otlp-grpc", "127.0.0.1:0".into()),
            ("--otlp-http", "127.0.0.1:0".into()),
        ];
        self.node(Role::Agent, host_name(host), address.bound(port), &flags)
    }

    async fn serve(&self, role: Role, mut site: Site, listener: TcpListener) -> Result<bool> {
        let (meter, mut nodes) = (Meter::default(), self.nodes(role, &site)?);
        let starts_now = |name: &str| self.programme.count(Act::Join, name) == 0;
        for node in nodes.iter_mut().filter(|node| starts_now(&node.name)) {
            site.start(node)?;
            node.meter(&meter);
        }
        let player = self.part.player()?;
        let is_attached = player.attach(|host| starts_now(&host_name(host))).await;
        for node in nodes.iter().filter(|node| starts_now(&node.name) && !node.is_running()) {
            eprintln!("{} has ended:\n{}", node.name, site.last_words(&node.name));
        }
        ensure!(is_attached, "the agents did not find the applications' rings");
        let ahead_s = -self.clock.signed_us() / 1_000_000;
        println!("Started {} {role} processes on {}, {ahead_s} s before the load.", nodes.len(), site.medium());
        let usage = meter.start(self.clock, self.programme.size.seconds as u32 + 2);
        let site = RefCell::new(site);
        let played = self.part.play_and_report(&player, self.clock, listener, usage, || site.borrow_mut().deaths());
        tokio::try_join!(played, self.take_steps(&mut nodes, &site, &meter))?;
        if !self.args.end_with_checker {
            println!("The load is over. Stop this process once machine {CHECKER} has its report.");
            return std::future::pending().await;
        }
        let checker = &self.part.script.addresses[CHECKER as usize];
        while !TcpStream::connect(checker).await.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused) {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        Ok(true)
    }
}
