//! Carries out a scenario's steps on the lab's own cluster, and keeps account of the harm.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use backtrail_node::Role;
use rustix::process::Signal;

use super::bound::{Bound, Cap};
use super::files;
use super::governor::Governor;
use super::network::{Conditions, Network};
use super::slowness::{Brakes, Slowness};
use super::starved::Victim;
use crate::api::Api;
use crate::check::Circumstances;
use crate::cluster::{Manifest, Node, Site, eventually};
use crate::load::host_name;
use crate::random::{Random, mix};
use crate::scenario::{Act, Scenario, Size, Step, Who, ZONES};
use crate::slow_disk;
use crate::truth::Clock;
use crate::usage::Meter;
use crate::watch::Stores;

const PATIENCE: Duration = Duration::from_secs(90);
/// Time for the nodes to notice a change before the load, and to dial again.
const REDIAL: Duration = Duration::from_secs(3);
/// Hosts stall in so many groups, as the guests of so many machines would.
const STALL_GROUPS: usize = 6;

pub struct Saboteur<'a> {
    pub site: &'a mut Site,
    /// Indexed by role. After them come the victims' applications, if they have a process.
    pub nodes: [Vec<Node>; 4],
    pub victims: Vec<u32>,
    pub api: Api,
    pub meter: Meter,
    pub random: Random,
    network: Network,
    brakes: Brakes,
    cap: Cap,
    governor: Governor,
    pub circumstances: Circumstances,
    pub history: Vec<String>,
    /// The processes that were ended on purpose.
    pub ended: Vec<u32>,
    pub upgrade_to: Option<PathBuf>,
    /// The seconds that a starved agent waits for each that it runs.
    pub wait_factor: f64,
}

pub const APPLICATIONS: usize = 3;

fn data_dir(node: &Node) -> Result<PathBuf> {
    node.data_dir.clone().with_context(|| format!("{} has no data directory", node.name))
}

/// The role, and the places among its nodes.
fn places(who: Who, nodes: &[Vec<Node>], victims: &[u32]) -> (usize, Vec<usize>) {
    match who {
        Who::Agents => (Role::Agent as usize, victims.iter().map(|&host| host as usize).collect()),
        Who::Applications => (APPLICATIONS, vec![0]),
        Who::IdleAgent => (Role::Agent as usize, vec![nodes[Role::Agent as usize].len() - 1]),
        Who::Host(host) => (Role::Agent as usize, vec![host as usize]),
        Who::LastZone(role) => {
            (role as usize, (ZONES as usize - 1..nodes[role as usize].len()).step_by(ZONES as usize).collect())
        }
        Who::One(role, place) => (role as usize, vec![place]),
        Who::Every(role) => (role as usize, (0..nodes[role as usize].len()).collect()),
    }
}

fn is_on_network(act: Act, slowness: Slowness, cap: Cap) -> bool {
    match act {
        Act::Measure => slowness.is_on_network(),
        Act::Cap => cap.bound == Bound::Link,
        _ => matches!(act, Act::CutOff | Act::CutFromOne),
    }
}

impl<'a> Saboteur<'a> {
    pub fn new(
        site: &'a mut Site,
        manifest: &Manifest,
        scenario: &Scenario,
        size: &Size,
        seed: u64,
        slowness: Slowness,
        cap: Cap,
    ) -> Result<Self> {
        let [mut agents, coordinators, stores] = Role::ALL.map(|role| manifest.with_role(role));
        for name in (agents.len() as u32..size.hosts).map(host_name) {
            let dir = data_dir(&agents[0])?.with_file_name(&name);
            agents.push(agents[0].sibling(name, dir)?);
        }
        let nodes = [agents, coordinators, stores, Vec::new()];
        let mut relayed = Vec::new();
        for step in scenario.steps.iter().filter(|step| is_on_network(step.1, slowness, cap)) {
            let (role, places) = places(step.2, &nodes, &size.victims);
            relayed.extend(places.into_iter().map(|place| (nodes[role][place].name.clone(), nodes[role][place].pid)));
        }
        let network = Network::new(relayed);
        Ok(Self {
            brakes: Brakes::new(slowness, network.clone(), &site.dir),
            cap,
            governor: Governor::default(),
            site,
            nodes,
            victims: size.victims.clone(),
            api: Api::new(reqwest::Client::builder(), None)?,
            meter: Meter::default(),
            random: Random::new(seed),
            network,
            circumstances: scenario.circumstances(),
            history: Vec::new(),
            ended: Vec::new(),
            upgrade_to: None,
            wait_factor: 0.0,
        })
    }

    /// Sets up what the steps need, and takes those from before the load.
    pub async fn prepare(&mut self, steps: &[Step]) -> Result<()> {
        let slowness = self.brakes.slowness;
        if steps.iter().any(|step| is_on_network(step.1, slowness, self.cap)) {
            self.insert_relays().await?;
        }
        if let Some(step) = steps.iter().find(|step| step.1 == Act::Measure && slowness == Slowness::Disk) {
            self.insert_slow_disks(step.2).await?;
        }
        self.nodes.iter().flatten().filter(|node| node.pid != 0).for_each(|node| node.meter(&self.meter));
        for &Step(_, act, who) in steps.iter().filter(|step| step.0 < 0.0) {
            self.act(act, who, &Stores::default()).await?;
            self.account(act, who, 0, 0);
            tokio::time::sleep(REDIAL).await;
        }
        Ok(())
    }

    pub async fn strike(&mut self, steps: &[Step], seconds: f64, clock: Clock, stores: &Stores) -> Result<()> {
        for &Step(at, act, who) in steps.iter().filter(|step| step.0 >= 0.0) {
            clock.reach(at * seconds).await;
            let from_ms = clock.ms();
            let note = self.act(act, who, stores).await.with_context(|| format!("{act:?} {who:?}"))?;
            self.account(act, who, from_ms, clock.ms());
            let hosts = if matches!(who, Who::Agents | Who::Applications) { &self.victims[..] } else { &[] };
            let hosts = if (1..6).contains(&hosts.len()) { format!(" of hosts {hosts:?}") } else { String::new() };
            self.history.push(format!("{from_ms} to {} ms: {act:?} {who:?}{hosts}{note}", clock.ms()));
        }
        Ok(())
    }

    /// Ends every slowness, so that reading back is quick.
    pub fn release_all(&mut self, clock: Clock) {
        self.nodes.iter().flatten().for_each(|node| self.brakes.release(node));
        self.circumstances.harms.values_mut().filter(|harm| harm.slow).for_each(|harm| harm.until_ms = clock.ms());
        let ms = |time: Instant| clock.ms().saturating_sub(time.elapsed().as_millis() as u32);
        let release = |node| Vec::from_iter(self.governor.release(node).iter().map(|it| ms(it.start)..ms(it.end)));
        let [hosts, coordinators, ..] = self.nodes.each_ref().map(|nodes| Vec::from_iter(nodes.iter().map(release)));
        if hosts.iter().any(|stalls| !stalls.is_empty()) {
            self.circumstances.stalls.hosts = (0..).zip(hosts).collect();
            self.circumstances.stalls.coordinators = coordinators;
        }
    }

    /// Call it after [`Self::release_all`]. `ran_s` has each victim's CPU time meanwhile.
    pub fn starved_victims(&self, ran_s: &[f64]) -> Vec<Victim> {
        let victim = |(&host, &ran_s): (&u32, &f64)| {
            let waits_s = self.circumstances.stalls.of(host).iter().map(|wait| wait.len() as f64 / 1e3);
            Victim { host, ran_s, waited_s: waits_s.clone().sum(), longest_wait_s: waits_s.fold(0.0, f64::max) }
        };
        self.victims.iter().zip(ran_s).map(victim).collect()
    }

    pub fn has_relays(&self) -> bool {
        self.nodes.iter().flatten().any(|node| self.network.interface(&node.name).is_some())
    }

    /// Tells what a coordinator has used so far, in seconds of the cap.
    pub fn gauge(&self) -> impl Fn(&Node) -> f64 + use<> {
        let (cap, network) = (self.cap, self.network.clone());
        move |node| cap.used_s(node, &network)
    }

    fn account(&mut self, act: Act, who: Who, from_ms: u32, until_ms: u32) {
        let (role, places) = places(who, &self.nodes, &self.victims);
        let hosts = match who {
            Who::Applications if act == Act::Kill => self.victims.clone(),
            Who::IdleAgent => return,
            _ if role == Role::Agent as usize => places.into_iter().map(|host| host as u32).collect(),
            _ => return,
        };
        self.circumstances.account(act, who, hosts, from_ms, until_ms);
    }

    /// Returns a note for the report.
    async fn act(&mut self, act: Act, who: Who, stores: &Stores) -> Result<String> {
        let ((role, places), mut note) = (places(who, &self.nodes, &self.victims), String::new());
        let mut nodes: Vec<Node> = places.iter().map(|&place| self.nodes[role][place].clone()).collect();
        match act {
            Act::Kill => self.end(&nodes, Signal::KILL).await?,
            Act::Stop | Act::Leave => self.end(&nodes, Signal::TERM).await?,
            Act::Slow | Act::Limit => {
                let share = if act == Act::Slow { 1.0 / 3.0 } else { 1.0 };
                note = nodes.iter().map(|node| self.brakes.slow(node, share)).collect::<Result<_>>()?;
            }
            Act::Stall => {
                let groups = if role == Role::Agent as usize { STALL_GROUPS } else { nodes.len() };
                let (seed, start, all) = (self.random.bits(), Instant::now(), nodes.len());
                for (place, node) in nodes.iter().enumerate() {
                    self.governor.stall(node, mix(seed, (place * groups / all) as u64), start);
                }
            }
            _ => {
                for node in &mut nodes {
                    self.act_on(act, node, stores).await?;
                }
            }
        }
        places.into_iter().zip(nodes).for_each(|(place, node)| self.nodes[role][place] = node);
        Ok(note)
    }

    async fn act_on(&mut self, act: Act, node: &mut Node, stores: &Stores) -> Result<()> {
        let saved = self.site.dir.join("saved");
        match act {
            Act::Pause => node.signal(Signal::STOP),
            Act::Resume => node.signal(Signal::CONT),
            Act::Start => self.start(node)?,
            Act::Join => {
                self.start(node)?;
                self.await_ready(node).await?
            }
            Act::Upgrade => {
                self.end(std::slice::from_ref(node), Signal::TERM).await?;
                node.set_program(self.upgrade_to.as_deref());
                self.start(node)?;
                self.await_ready(node).await?
            }
            Act::ShutDown => {
                self.ended.push(node.pid);
                node.signal(Signal::USR1)
            }
            Act::RemoveHost => self.remove_host(node).await?,
            Act::Export => self.api.export(node.otlp_http.as_deref().context("it takes no OTLP")?).await?,
            Act::AwaitReady => self.await_ready(node).await?,
            Act::Wipe => node.wipe()?,
            Act::Save => files::copy(&data_dir(node)?, &saved)?,
            Act::Restore => std::fs::remove_dir_all(data_dir(node)?).and(std::fs::rename(saved, data_dir(node)?))?,
            Act::FlipBits => ensure!(files::flip_bits(&data_dir(node)?, &mut self.random) > 0, "it has no large file"),
            Act::CorruptRings => files::corrupt_rings(&data_dir(node)?, &mut self.random)?,
            Act::TruncateRings => files::truncate_rings(&data_dir(node)?)?,
            Act::Forget => stores.set_member(&node.http, false),
            Act::Add => self.add(node, stores).await?,
            Act::Remove => self.remove_store(node).await?,
            Act::AwaitRebuilt => {
                self.await_ready(node).await?;
                let is_whole = eventually(PATIENCE, || self.api.has_all_replicas(&node.http)).await;
                ensure!(is_whole, "replicas are still missing after {PATIENCE:?}");
            }
            Act::Respell => {
                let addresses = node.flag("--coordinators").unwrap_or_default().replace("127.0.0.1", "localhost");
                node.set_flag("--coordinators", &addresses);
                self.restart(node).await?;
            }
            Act::CutOff => {
                // The network gives no name to a node that it does not strike.
                let cut_from =
                    self.nodes.iter().flatten().map(|node| node.name.clone()).chain([String::new()]).collect();
                self.brakes.set(node, Conditions { cut_from, ..Conditions::default() })?
            }
            Act::CutFromOne => {
                let cut_from = vec![self.nodes[Role::Coordinator as usize][0].name.clone()];
                self.brakes.set(node, Conditions { cut_from, ..Conditions::default() })?
            }
            Act::Measure => self.brakes.measure(node)?,
            Act::Reconnect | Act::Recover => self.brakes.release(node),
            Act::Cap => self.cap.hold(node, 1.0, &self.network, &self.governor)?,
            Act::CapQuarter => self.cap.hold(node, 0.25, &self.network, &self.governor)?,
            Act::Starve => self.governor.starve(node, self.random.bits(), self.wait_factor),
            Act::EndStalls => self.governor.end_stalls(node),
            Act::Kill | Act::Stop | Act::Leave | Act::Slow | Act::Limit | Act::Stall => {
                unreachable!("done for all at once")
            }
        }
        Ok(())
    }

    pub fn start(&mut self, node: &mut Node) -> Result<()> {
        self.site.start(node)?;
        node.meter(&self.meter);
        self.network.interface(&node.name).inspect(|interface| interface.pid.store(node.pid, Ordering::Relaxed));
        Ok(())
    }

    async fn restart(&mut self, node: &mut Node) -> Result<()> {
        self.end(std::slice::from_ref(node), Signal::KILL).await?;
        self.start(node)?;
        self.await_ready(node).await
    }

    async fn await_ready(&self, node: &Node) -> Result<()> {
        let is_ready = eventually(PATIENCE, || self.api.is_ready(&node.http)).await;
        ensure!(is_ready, "{} is not ready after {PATIENCE:?}:\n{}", node.name, self.site.last_words(&node.name));
        Ok(())
    }

    async fn end(&mut self, nodes: &[Node], signal: Signal) -> Result<()> {
        self.ended.extend(nodes.iter().map(|node| node.pid));
        nodes.iter().for_each(|node| _ = self.governor.release(node));
        nodes.iter().for_each(|node| node.signal(signal));
        let have_ended = eventually(PATIENCE, || async { !nodes.iter().any(Node::is_running) }).await;
        ensure!(have_ended, "still running after {PATIENCE:?}");
        Ok(())
    }

    /// Moves every coordinator and store node behind a relay.
    async fn insert_relays(&mut self) -> Result<()> {
        for role in [Role::Store, Role::Coordinator] {
            let mut nodes = self.nodes[role as usize].clone();
            self.end(&nodes, Signal::KILL).await?;
            for node in &mut nodes {
                // Another loopback address has the same port free, and no other process can be handed it meanwhile.
                let public = node.flag("--listen").context("no --listen")?.to_owned();
                let hidden = public.replace("127.0.0.1", "127.0.0.2");
                self.network.relay(&node.name, &public, &hidden)?;
                node.set_flag("--listen", &hidden);
                self.start(node)?;
            }
            self.nodes[role as usize] = nodes;
        }
        self.await_all_ready().await
    }

    async fn insert_slow_disks(&mut self, who: Who) -> Result<()> {
        let (role, places) = places(who, &self.nodes, &self.victims);
        ensure!(role == Role::Store as usize, "only a store node has a disk");
        for place in places {
            let mut node = self.nodes[role][place].clone();
            node.command = slow_disk::wrap(&self.brakes.disk_control(&node), &node.command)?;
            self.restart(&mut node).await?;
            self.nodes[role][place] = node;
        }
        self.await_all_ready().await
    }

    /// After a restart of the tier, the load waits until it is as it was, so that only the scenario's faults count.
    pub async fn await_all_ready(&self) -> Result<()> {
        for node in self.nodes.iter().flatten() {
            self.await_ready(node).await?;
        }
        let store = &self.nodes[Role::Store as usize][0].http;
        ensure!(eventually(PATIENCE, || self.api.has_all_replicas(store)).await, "the store did not recover");
        tokio::time::sleep(REDIAL).await;
        Ok(())
    }

    /// Starts a node like this one, with addresses and a folder of its own.
    async fn add(&mut self, model: &Node, stores: &Stores) -> Result<()> {
        let role = model.role().context("no role")?;
        let name = format!("{role}-{}", self.nodes[role as usize].len());
        let mut node = model.sibling(name.clone(), self.site.dir.join(name))?;
        self.start(&mut node)?;
        self.await_ready(&node).await?;
        stores.set_member(&node.http, role == Role::Store);
        self.nodes[role as usize].push(node);
        Ok(())
    }

    /// The store removes only a host that has been silent for some time.
    async fn remove_host(&self, node: &Node) -> Result<()> {
        let program = self.site.product()?;
        let is_removed = eventually(PATIENCE, || async {
            let mut command = tokio::process::Command::new(&program);
            command.args(["remove-host", &node.name, "--dir"]).arg(&self.site.dir).kill_on_drop(true);
            command.output().await.is_ok_and(|output| output.status.success())
        });
        ensure!(is_removed.await, "{} cannot be removed after {PATIENCE:?}", node.name);
        Ok(())
    }

    async fn remove_store(&self, node: &Node) -> Result<()> {
        let mut command = tokio::process::Command::new(self.site.product()?);
        command.args(["stores", "remove"]).args(node.flag("--advertise")).kill_on_drop(true);
        for (flag, of_node) in [("--stores", "--peers"), ("--cluster-key", "--cluster-key"), ("--tls-dir", "--tls-dir")]
        {
            command.args(node.flag(of_node).into_iter().flat_map(|value| [flag, value]));
        }
        let output = tokio::time::timeout(PATIENCE, command.output()).await??;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
