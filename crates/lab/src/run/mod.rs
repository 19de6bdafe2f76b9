//! `backtrail-lab run`: one scenario on a cluster of its own, on this machine.

mod bound;
mod cores;
mod files;
mod governor;
mod light;
mod network;
mod refusals;
mod saboteur;
pub(crate) mod series;
mod slowness;
mod starved;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use backtrail_node::{Role, parse};
use clap::value_parser;
use futures::future::{OptionFuture, join_all};
use tokio::net::TcpListener;
use tokio::sync::mpsc::unbounded_channel;

use self::bound::Bound;
pub(crate) use self::bound::Cap;
use self::cores::Cores;
use self::saboteur::{APPLICATIONS, Saboteur};
use self::slowness::Slowness;
pub(crate) use self::starved::Starved;
use self::starved::{Stopwatch, Toll};
use crate::api::Metrics;
use crate::check::deadlines::DEADLINE_MS;
use crate::cluster::{Node, Site, eventually, free_address};
use crate::load::{Stream, Topology, host_number};
use crate::part::{CHECKER, Part, Script};
use crate::player::{USUAL_RING_BYTES, threads_for};
use crate::report::{Capped, Setting};
use crate::scenario::{self, Act, Expect, Scenario, Size, Step, Who, ZONES, pressure};
use crate::truth::Clock;
use crate::usage::{await_warmth, steady};
use crate::verdict::{Checking, Trial};
use crate::watch::{Stores, Subject, Watcher};

/// The lab process that plays the victims.
const VICTIMS: u32 = 1;
/// By then the first traces have had their wait, and as many are stored as are flagged.
const STEADY_FROM_S: f64 = 8.0;
/// A light host's pool takes memory only as it fills. This one has room to watch 35 s of half a storm.
const LIGHT_POOL_BYTES: u64 = 64 << 20;
const POOLS_BUDGET: u64 = 32 << 30;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(value_parser = scenario::parser(|_| true))]
    scenario: &'static Scenario,

    /// The number of agents [default: the scenario's, mostly 200]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(i64::from(Topology::MIN_HOSTS)..=20_000))]
    hosts: Option<u32>,

    /// Run the agents a hundred to a process, so that one machine has thousands. No fault can strike them
    #[arg(long)]
    light_hosts: bool,

    /// Requests played a second, flagged or not; under pressure, the capacity [default: the scenario's, or measured]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    rps: Option<u32>,

    /// The length of the load. Faults and phases keep their places in it [default: the scenario's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=86_400))]
    seconds: Option<u32>,

    /// The share of those requests that is flagged; 0.05 makes a storm unthinned [default: the scenario's]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    flagged: Option<f64>,

    /// What makes a node slow, in the scenarios that have one
    #[arg(long, value_name = "KIND", default_value = "bandwidth")]
    slowness: Slowness,

    /// What bounds the coordinators, in the scenarios of pressure
    #[arg(long, value_name = "KIND", default_value = "link")]
    bound: Bound,

    /// Each coordinator's MB a second, or its cores [default: 6, or 0.25]
    #[arg(long, value_name = "N", value_parser = positive)]
    cap: Option<f64>,

    /// In storm-starved: the seconds that a starved agent waits for each that it runs. The default is 2 at full size,
    /// scaled to a hot agent that has about a twelfth of that work
    #[arg(long, value_name = "N", default_value_t = 36.0, value_parser = positive)]
    wait_factor: f64,

    /// In storm-starved: the control's microseconds of CPU for a trace, if you know them [default: measured]
    #[arg(long, value_name = "N", value_parser = positive)]
    control_us: Option<f64>,

    /// The product's program [default: the `backtrail` beside this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,

    /// Write every coordinator's metrics here, as a line of JSON for each second
    #[arg(long, value_name = "FILE")]
    metrics: Option<PathBuf>,

    /// The program to which tier-upgrade rolls the nodes [default: the one that they ran]
    #[arg(long, value_name = "FILE")]
    upgrade_to: Option<PathBuf>,

    /// Decides the traffic [default: a fresh one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,

    /// Where to make the run's folder, which holds the store nodes' data and is removed at the end
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,

    /// Write the nodes' logs here, where they are kept
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,

    #[command(flatten)]
    checking: Checking,

    /// The player's threads [default: one for each 8,000 requests a second]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,

    /// The number of coordinators [default: the scenario's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    coordinators: Option<u32>,

    /// The number of store nodes [default: the scenario's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    stores: Option<u32>,

    /// Hold the coordinators to so many cores, which nothing else of the run uses [default: the scenario's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    coordinator_cores: Option<u16>,

    /// Likewise the store nodes
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    store_cores: Option<u16>,

    /// The size of each agent's pool [default: the scenario's, or less where all would take over 32 GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse::size)]
    pool_size: Option<u64>,

    /// Further flags for `backtrail up`, such as --tls or --coordinator-flags '--threads 4'
    #[arg(last = true, value_name = "UP FLAGS")]
    up_flags: Vec<String>,
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1")
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number| (0.01..1e6).contains(number)).ok_or("give a number from 0.01 to a million")
}

impl Args {
    fn cap(&self) -> Cap {
        Cap::new(self.bound, self.cap)
    }

    fn site(&self) -> Result<Site> {
        let dir = std::path::absolute(&self.dir)?.join(format!("backtrail-lab-{:08x}", rand::random::<u32>()));
        let mut site = Site::new(dir, self.logs.clone())?;
        site.program = self.program.as_ref().map(std::path::absolute).transpose()?;
        Ok(site)
    }
}

struct Run<'a> {
    args: &'a Args,
    scenario: &'a Scenario,
    size: Size,
    setting: Setting,
}

/// Tells whether the run passed.
pub async fn run(args: Args) -> Result<bool> {
    let scenario = &args.scenario.with_export_wait(args.checking.export_wait);
    if let Some(path) = &args.report {
        std::fs::write(path, "").with_context(|| format!("cannot write {}", path.display()))?;
    }
    let hosts = args.hosts.unwrap_or(scenario.hosts);
    let rps = match args.rps {
        None if scenario.is_capped() => Some(measure_capacity(&args, hosts).await?),
        given => given,
    };
    let mut run = Run::new(&args, scenario, scenario.size(hosts, rps, args.seconds, args.flagged)?)?;
    if scenario.starves() && run.setting.timed {
        let control_cpu_us = match args.control_us {
            Some(given) => given,
            None => run.measure_control().await?,
        };
        run.setting.starved = Some(Starved { control_cpu_us, ..Starved::default() });
    }
    let mut site = args.site()?;
    run.on(&mut site).await?.judge(args.report.as_deref()).await
}

/// Plays a ramp into a cluster like the scenario's.
async fn measure_capacity(args: &Args, hosts: u32) -> Result<u32> {
    let (cap, scenario) = (args.cap(), &pressure::SIZING);
    let low_rate = cap.low_rate() * f64::from(args.coordinators.unwrap_or(scenario.coordinators));
    let mut run = Run::new(args, scenario, scenario.size(hosts, Some(low_rate as u32), None, None)?)?;
    run.setting.timed = false;
    let Trial { watched, setting, .. } = run.on(&mut args.site()?).await?;
    let capped = setting.capped.context("the ramp has no cap")?;
    let seconds = watched.tier.seconds.iter().enumerate();
    let seconds = Vec::from_iter(seconds.map(|(second, work)| (work.stored, capped.used_in(second..second + 1))));
    let ramp = Vec::from_iter(seconds.iter().map(|(stored, used)| format!("{stored} at {:.0}%", 100.0 * used)));
    eprintln!("Traces stored in each second of the ramp, and the share of the caps used: {}.", ramp.join(", "));
    let capacity = bound::capacity(&seconds);
    ensure!(capacity >= 1.0, "the ramp stored nothing");
    eprintln!("The capacity is {capacity} traces/s. `--rps {capacity}` skips this step.");
    Ok(capacity as u32)
}

impl<'a> Run<'a> {
    fn new(args: &'a Args, scenario: &'a Scenario, size: Size) -> Result<Self> {
        let light_hosts = args.light_hosts || scenario.is_about_links;
        ensure!(!light_hosts || !scenario.strikes_hosts(&size), "this scenario strikes hosts, so they cannot be light");
        let pool_size = match args.pool_size {
            Some(given) => given,
            None if scenario.is_capped() => pressure::pool_size(scenario, &size),
            None if light_hosts => LIGHT_POOL_BYTES,
            None => scenario.pool_size_for(&(scenario.streams)(&size), size.hosts, POOLS_BUDGET)?,
        };
        let setting = Setting {
            scenario: scenario.name.into(),
            seed: args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            seconds: size.seconds,
            hosts: size.hosts,
            coordinators: args.coordinators.unwrap_or_else(|| scenario.coordinators_for(&size)) as usize,
            stores: args.stores.unwrap_or(scenario.stores) as usize,
            machines: 1,
            cores_of_checker: crate::cores(),
            // An untimed run may be on a machine that has no core to spare.
            cores_set_apart: [
                args.coordinator_cores
                    .map(usize::from)
                    .or((scenario.coordinator_cores)(&size).filter(|_| !args.checking.untimed)),
                args.store_cores.map(usize::from),
            ],
            pool_size,
            capped: scenario.is_capped().then(|| Capped { cap: args.cap(), capacity: size.rps, used: Vec::new() }),
            light_hosts,
            tls: scenario.is_about_links || args.up_flags.iter().any(|flag| flag == "--tls"),
            timed: !args.checking.untimed,
            gate: scenario.gate,
            export_wait_ms: scenario.export_wait_ms(),
            ..Setting::default()
        };
        let has_faults = scenario.has_faults();
        let has_spares =
            setting.coordinators >= scenario.coordinators as usize && setting.stores >= scenario.stores as usize;
        let (coordinators, stores) = (scenario.coordinators, scenario.stores);
        ensure!(has_spares || !has_faults, "this scenario needs {coordinators} coordinators and {stores} store nodes");
        Ok(Self { args, scenario, size, setting })
    }

    /// Plays the same requests, with no fault, into a cluster like this run's.
    async fn measure_control(&self) -> Result<f64> {
        let setting = Setting { starved: Some(Starved::default()), ..self.setting.clone() };
        let control =
            Run { scenario: &Scenario { steps: &[], ..*self.scenario }, size: self.size.clone(), setting, ..*self };
        let Trial { watched, setting, .. } = control.on(&mut self.args.site()?).await?;
        let toll = setting.starved.context("the control was not measured")?.for_a_trace;
        let missed = watched.flagged().filter(|it| it.complete_ms.saturating_sub(it.fired_ms) > DEADLINE_MS).count();
        eprintln!("The control took, for a trace, {toll}. {missed} traces were not complete in 10 s.");
        eprintln!("`--control-us {:.0}` skips this step.", toll.cpu_us);
        Ok(toll.cpu_us)
    }

    fn up_flags(&self) -> Vec<String> {
        let Setting { hosts, coordinators, stores, pool_size, .. } = self.setting;
        let changes = self.scenario.changes_at(&self.size);
        let hosts =
            hosts + u32::from(self.scenario.steps.iter().any(|step| step.2 == Who::IdleAgent)) - changes.joiners;
        // `up` knows only the first of the light hosts, and would size the others' memory for that one.
        let warm = [Role::Coordinator, Role::Store]
            .map(|role| (role, format!("--warm-memory {}KiB", (512 * hosts).min(1 << 20))));
        let (hosts, warm) = if self.setting.light_hosts { (1, &warm[..]) } else { (hosts, &[][..]) };
        let tls = (self.setting.tls && !self.args.up_flags.iter().any(|flag| flag == "--tls")).then(|| "--tls".into());
        let zones = changes.has_zones.then(|| format!("--zones={ZONES}"));
        let sizes = format!("--hosts {hosts} --coordinators {coordinators} --stores {stores} --pool-size {pool_size}");
        let retention = self.scenario.retention_s.map(|seconds| (Role::Store, format!("--retention {seconds}s")));
        let threads = self.setting.cores_set_apart[0]
            .or((self.scenario.coordinator_cores)(&self.size))
            .map(|cores| cores.div_ceil(coordinators))
            .or(self.setting.capped.as_ref().and_then(|capped| capped.cap.threads()));
        let threads = threads.map(|threads| (Role::Coordinator, format!("--threads {threads}")));
        let of_roles = warm.iter().cloned().chain(self.scenario.node_flags(&self.size)).chain(retention).chain(threads);
        let of_roles = of_roles.map(|(role, flags)| format!("--{role}-flags={flags}"));
        sizes
            .split(' ')
            .map(String::from)
            .chain(zones)
            .chain(tls)
            .chain(of_roles)
            .chain(self.args.up_flags.iter().cloned())
            .collect()
    }

    async fn saboteur<'s>(&self, site: &'s mut Site) -> Result<Saboteur<'s>> {
        let manifest = site.up(self.up_flags()).await?;
        let mut saboteur = Saboteur::new(
            site,
            &manifest,
            self.scenario,
            &self.size,
            self.setting.seed,
            self.args.slowness,
            self.args.cap(),
        )?;
        saboteur.upgrade_to.clone_from(&self.args.upgrade_to);
        saboteur.wait_factor = self.args.wait_factor;
        if self.setting.light_hosts {
            light::start(&mut saboteur).await?;
        }
        saboteur.prepare(self.scenario.steps).await?;
        Ok(saboteur)
    }

    fn set_cores_apart(&self, nodes: &[Vec<Node>]) -> Result<()> {
        let pids = |role: Role| nodes[role as usize].iter().map(|node| node.pid).filter(|&pid| pid != 0);
        let (mut cores, mut others) = (Cores::all()?, Vec::from_iter(pids(Role::Agent).chain([std::process::id()])));
        for (role, count) in [Role::Coordinator, Role::Store].into_iter().zip(self.setting.cores_set_apart) {
            match count {
                Some(count) => cores.set_apart(count, pids(role))?,
                None => others.extend(pids(role)),
            }
        }
        cores.share(others);
        Ok(())
    }

    fn part(&self, agents: &[Node], own_address: String) -> Result<Part> {
        let is_apart = self.scenario.steps.iter().any(|step| step.2 == Who::Applications);
        let place = |host| if is_apart && self.size.victims.contains(&host) { VICTIMS } else { CHECKER };
        let victims_address = is_apart.then(free_address).transpose()?;
        let streams = (self.scenario.streams)(&self.size);
        // The player must keep its pace among coordinators that a fault has made twice as busy.
        let peak_rps = Stream::peak_per_s(&streams) * if self.scenario.starves() { 2.0 } else { 1.0 };
        let script = Script {
            seed: self.setting.seed,
            streams,
            absences: self.scenario.changes_at(&self.size).absences,
            placement: (0..self.size.hosts).map(place).collect(),
            addresses: std::iter::once(own_address).chain(victims_address).collect(),
            batch_us: 0,
            stop_s: self.size.seconds + (self.scenario.tail_s)(&self.size),
        };
        Ok(Part {
            script,
            machine: CHECKER,
            untracked: Some((0, 1)),
            data_dirs: agents.iter().map(|agent| agent.data_dir.clone().unwrap_or_default()).collect(),
            threads: self.args.threads.map_or(threads_for(peak_rps), usize::from),
            untracked_threads: 0,
            automatic_triggers: false,
            is_mortal: false,
            max_ring_bytes: USUAL_RING_BYTES,
        })
    }

    /// Starts the victims' applications in a process of their own, so that they can really be killed.
    fn start_victims(&self, part: &Part, clock: Clock, saboteur: &mut Saboteur<'_>) -> Result<()> {
        let automatic_triggers = self.scenario.fires_on_crash;
        let part =
            Part { machine: VICTIMS, untracked: None, threads: 1, automatic_triggers, is_mortal: true, ..part.clone() };
        let path = saboteur.site.dir.join("victims.json");
        std::fs::write(&path, serde_json::to_vec(&(part, clock.start_unix_us))?)?;
        let command = vec![std::env::current_exe()?.display().to_string(), "play".into(), path.display().to_string()];
        let mut node = Node { name: "victims".into(), command, ..Node::default() };
        saboteur.start(&mut node)?;
        saboteur.nodes[APPLICATIONS].push(node);
        Ok(())
    }

    async fn on(mut self, site: &mut Site) -> Result<Trial> {
        self.setting.store_medium = site.medium().into();
        let mut saboteur = self.saboteur(site).await?;
        if self.setting.timed || self.scenario.is_capped() {
            let tier = [Role::Coordinator, Role::Store].map(|role| &saboteur.nodes[role as usize]);
            await_warmth(&Vec::from_iter(tier.into_iter().flatten().map(|node| node.pid))).await;
        }
        self.set_cores_apart(&saboteur.nodes)?;
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let part = self.part(&saboteur.nodes[Role::Agent as usize], listener.local_addr()?.to_string())?;
        let player = part.player()?;
        let is_running = |host: u32| saboteur.nodes[Role::Agent as usize][host as usize].is_running();
        ensure!(player.attach(is_running).await, "the agents did not find the applications' rings");
        let has_victims = part.script.addresses.len() > 1;
        let clock = Clock::starting_in(Duration::from_millis(if has_victims { 2000 } else { 300 }));
        if has_victims {
            self.start_victims(&part, clock, &mut saboteur)?;
        }
        let urls = |role: Role| saboteur.nodes[role as usize].iter().map(|node| node.http.clone());
        let first_agent = &saboteur.nodes[Role::Agent as usize][0];
        let subject = Arc::new(Subject {
            schedule: part.script.schedule(),
            clock,
            takes_drafts: self.scenario.takes_drafts(),
            store_api: saboteur.api.clone(),
            stores: Stores::new(urls(Role::Store)),
            agent_api: saboteur.api.clone(),
            agents: urls(Role::Agent).collect(),
            coordinator_api: saboteur.api.clone(),
            coordinators: urls(Role::Coordinator).collect(),
            coordinator_addresses: first_agent
                .flag("--coordinators")
                .unwrap_or_default()
                .split(',')
                .map(String::from)
                .collect(),
        });
        let mut usage = saboteur.meter.start(clock, self.size.seconds as u32 + 2);

        let (facts, received) = unbounded_channel();
        let watcher = Watcher::start(subject.clone(), received);
        let played = part.play(&player, clock, listener, facts.clone(), move |bulletin| {
            bulletin.facts.into_iter().for_each(|batch| _ = facts.send(batch));
        });
        let steps = self.scenario.all_steps(&self.size);
        let (coordinators, gauge) = (saboteur.nodes[Role::Coordinator as usize].clone(), saboteur.gauge());
        let victims = self.size.victims.iter().map(|&host| &saboteur.nodes[Role::Agent as usize][host as usize]);
        let (of_victims, of_coordinators) = (Stopwatch::start(victims), Stopwatch::start(&coordinators));
        let until_s = part.script.stop_s as u32;
        let is_followed = self.args.metrics.is_some() || self.scenario.is_capped();
        let coordinators = if is_followed { &coordinators[..] } else { &[] };
        let followed = series::record(&subject, coordinators, gauge, until_s, self.args.metrics.as_deref());
        // Relays hide who talks to whom.
        let seconds = self.steady_seconds(&steps).filter(|_| !saboteur.has_relays());
        let steady = OptionFuture::from(seconds.map(|it| steady::measure(saboteur.nodes.concat(), clock, it)));
        let struck = saboteur.strike(&steps, self.size.seconds, clock, &subject.stores);
        let ((), (), used, steady) = tokio::try_join!(played, struck, followed, async { steady.await.transpose() })?;
        if let Some(capped) = &mut self.setting.capped {
            capped.used = used;
            saboteur.circumstances.pressed_ms = pressure::pressed_ms(&subject.schedule.streams);
        }
        let ended_s = clock.us() as f64 / 1e6;
        let watched = watcher.finish(self.setting.timed).await?;
        self.setting.steady = steady.map(|steady| {
            let seconds = watched.tier.seconds.get(steady.seconds.clone()).unwrap_or_default();
            steady::Steady { traces: seconds.iter().map(|work| work.stored).sum(), ..steady }
        });
        saboteur.release_all(clock);
        if let Some(starved) = &mut self.setting.starved {
            starved.victims = saboteur.starved_victims(&of_victims.seconds());
            starved.for_a_trace = Toll::measure(&subject, &watched, &of_coordinators).await?;
        }
        if self.scenario.is_capped() {
            saboteur.circumstances.unfilled_pools = unfilled_pools(&subject).await;
        }
        let disk_kept = self.await_expiry(&saboteur.nodes[Role::Store as usize]).await;
        let died = self.unexpected_deaths(&saboteur);
        let dead_stores = saboteur.nodes[Role::Store as usize].iter().filter(|store| !store.is_running());
        dead_stores.for_each(|store| subject.stores.set_member(&store.http, false));

        // A light host has no log.
        let has_log =
            |host| !saboteur.circumstances.harms.contains_key(&host) && (host == 0 || !self.setting.light_hosts);
        let unshown =
            refusals::check(saboteur.site, &subject, |host| !host_number(host).is_some_and(has_log)).await.err();
        let unshown = unshown.map(|error| ("refusals not shown", format!("{error:#}")));

        let is_held_back = (self.scenario.coordinator_cores)(&self.size).is_some() && self.setting.timed;
        Ok(Trial {
            subject,
            watched,
            circumstances: saboteur.circumstances,
            setting: Setting { faults: saboteur.history, ..self.setting },
            timeline: std::iter::from_fn(|| usage.try_recv().ok()).collect(),
            expects: self.scenario.expects.iter().copied().chain(is_held_back.then_some(Expect::Refusals)).collect(),
            delays: self.scenario.delays,
            checking: self.args.checking,
            ended_s,
            troubles: disk_kept.into_iter().chain(died).chain(unshown).collect(),
        })
    }

    /// From the last fault to the end of the load, if no node starts during it.
    fn steady_seconds(&self, steps: &[Step]) -> Option<Range<usize>> {
        let starts = |step: &Step| matches!(step.1, Act::Start | Act::Join | Act::Add | Act::Upgrade | Act::Respell);
        let from_s = steps.iter().map(|step| step.0 * self.size.seconds).fold(STEADY_FROM_S, f64::max);
        let seconds = from_s.ceil() as usize..self.size.seconds as usize;
        (!seconds.is_empty() && !steps.iter().any(starts)).then_some(seconds)
    }

    fn unexpected_deaths(&self, saboteur: &Saboteur<'_>) -> Vec<(&'static str, String)> {
        let dead =
            saboteur.nodes.iter().flatten().filter(|node| !node.is_running() && !saboteur.ended.contains(&node.pid));
        let words = |name| format!("{name}: {}: {}", saboteur.site.ending(name), saboteur.site.last_words(name));
        dead.map(|node| ("node died by itself", words(&node.name))).collect()
    }

    /// Waits for the store nodes to free the disk of their traces, and says so if they do not.
    async fn await_expiry(&self, stores: &[Node]) -> Option<(&'static str, String)> {
        let retention = Duration::from_secs(self.scenario.retention_s?.into());
        let bytes = |dir: &Path| files::files(dir).iter().map(|(_, len)| len).sum::<u64>();
        let used = || stores.iter().flat_map(|store| &store.data_dir).map(|dir| bytes(dir)).sum::<u64>();
        let before = used();
        tokio::time::sleep(retention).await;
        let is_freed = eventually(Duration::from_secs(60), || async { used() < before / 2 }).await;
        (!is_freed).then(|| ("retention did not free the disk", format!("{before} bytes, then {}", used())))
    }
}

/// The hosts whose agents say that they have yet to evict anything.
async fn unfilled_pools(subject: &Subject) -> BTreeSet<u32> {
    let metrics = join_all(subject.agents.iter().map(|agent| subject.agent_api.metrics(agent))).await;
    let is_unfilled = |metrics: &Metrics| metrics.sum(&["backtrail_agent_evicting "]) == 0.0;
    (0..).zip(metrics).filter(|(_, metrics)| metrics.as_ref().is_ok_and(is_unfilled)).map(|(host, _)| host).collect()
}

/// `backtrail-lab play`: the victims' applications. They end when the lab that started them does.
pub async fn play(path: &Path) -> Result<()> {
    let (part, start_unix_us): (Part, u64) = serde_json::from_slice(&std::fs::read(path)?)?;
    std::thread::spawn(|| {
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
        std::process::exit(0);
    });
    let player = part.player()?;
    ensure!(player.attach(|_| true).await, "the agents did not find the applications' rings");
    let listener = TcpListener::bind(&part.script.addresses[part.machine as usize]).await?;
    part.play_and_report(&player, Clock::starting_at(start_unix_us), listener, unbounded_channel().1, Vec::new).await?;
    std::future::pending().await
}
