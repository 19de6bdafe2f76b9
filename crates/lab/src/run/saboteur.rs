//! Carries out a scenario's steps on the lab's own cluster, and keeps account of the harm.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use backtrail_node::Role;
use rustix::process::Signal;

use super::files;
use super::relay::Relay;
use crate::api::Api;
use crate::check::{Circumstances, Harm};
use crate::cluster::{Node, Site, eventually, product};
use crate::random::Random;
use crate::scenario::{Act, Step, Who};
use crate::truth::Clock;
use crate::usage::Meter;
use crate::watch::Stores;

const PATIENCE: Duration = Duration::from_secs(90);

pub struct Saboteur<'a> {
    pub site: &'a mut Site,
    /// Indexed by role. After them come the victims' applications, if they have a process.
    pub nodes: [Vec<Node>; 4],
    pub victims: Vec<u32>,
    pub api: Api,
    pub meter: Meter,
    pub random: Random,
    pub relay: Option<Relay>,
    pub circumstances: Circumstances,
    pub history: Vec<String>,
    /// The processes that were ended on purpose.
    pub ended: Vec<u32>,
}

pub const APPLICATIONS: usize = 3;

pub fn free_address() -> Result<String> {
    Ok(std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string())
}

fn data_dir(node: &Node) -> Result<PathBuf> {
    node.data_dir.clone().with_context(|| format!("{} has no data directory", node.name))
}

impl Saboteur<'_> {
    /// Takes the steps from before the load.
    pub async fn prepare(&mut self, steps: &[Step]) -> Result<()> {
        for &Step(_, act, who) in steps.iter().filter(|step| step.0 < 0.0) {
            self.act(act, who, &Stores::default()).await?;
        }
        Ok(())
    }

    pub async fn strike(&mut self, steps: &[Step], seconds: f64, clock: Clock, stores: &Stores) -> Result<()> {
        for &Step(at, act, who) in steps.iter().filter(|step| step.0 >= 0.0) {
            clock.reach(at * seconds).await;
            let from_ms = clock.ms();
            self.act(act, who, stores).await.with_context(|| format!("{act:?} {who:?}"))?;
            self.account(act, who, from_ms, clock.ms());
            let hosts = if matches!(who, Who::Agents | Who::Applications) { &self.victims[..] } else { &[] };
            let hosts = if (1..6).contains(&hosts.len()) { format!(" of hosts {hosts:?}") } else { String::new() };
            self.history.push(format!("{from_ms} to {} ms: {act:?} {who:?}{hosts}", clock.ms()));
        }
        Ok(())
    }

    fn account(&mut self, act: Act, who: Who, from_ms: u32, until_ms: u32) {
        let harm = match (who, act) {
            (Who::One(..) | Who::Every(_), _) => return self.circumstances.collection_harmed = true,
            (Who::Agents, Act::Kill | Act::Stop | Act::Pause | Act::CutOff) => Harm::SILENT,
            (Who::Agents, Act::Wipe) => Harm { pool_lost: true, ..Harm::NONE },
            (Who::Agents, Act::CorruptRings | Act::TruncateRings) => Harm { ring_lost: true, ..Harm::NONE },
            (Who::Agents, Act::Start | Act::Resume | Act::Reconnect) => {
                return self.victims.iter().for_each(|&host| self.circumstances.mend(host, until_ms));
            }
            (Who::Applications, Act::Kill) => Harm { application_died: true, ..Harm::NONE },
            _ => return,
        };
        self.victims.iter().for_each(|&host| self.circumstances.strike(host, from_ms, harm));
    }

    async fn act(&mut self, act: Act, who: Who, stores: &Stores) -> Result<()> {
        let (role, places): (usize, Vec<usize>) = match who {
            Who::Agents => (Role::Agent as usize, self.victims.iter().map(|&host| host as usize).collect()),
            Who::Applications => (APPLICATIONS, vec![0]),
            Who::One(role, place) => (role as usize, vec![place]),
            Who::Every(role) => (role as usize, (0..self.nodes[role as usize].len()).collect()),
        };
        let mut nodes: Vec<Node> = places.iter().map(|&place| self.nodes[role][place].clone()).collect();
        match act {
            Act::Kill => self.end(&nodes, Signal::KILL).await?,
            Act::Stop => self.end(&nodes, Signal::TERM).await?,
            Act::Relay => self.relay(&mut nodes).await?,
            Act::CutOff | Act::Reconnect => self.relay.as_ref().context("no relay")?.set_open(act == Act::Reconnect),
            _ => {
                for node in &mut nodes {
                    self.act_on(act, node, stores).await?;
                }
            }
        }
        places.into_iter().zip(nodes).for_each(|(place, node)| self.nodes[role][place] = node);
        Ok(())
    }

    async fn act_on(&mut self, act: Act, node: &mut Node, stores: &Stores) -> Result<()> {
        let saved = self.site.dir.join("saved");
        match act {
            Act::Pause => node.signal(Signal::STOP),
            Act::Resume => node.signal(Signal::CONT),
            Act::Start => self.start(node)?,
            Act::AwaitReady => self.await_ready(node).await?,
            Act::Wipe => std::fs::remove_dir_all(data_dir(node)?)?,
            Act::Save => files::copy(&data_dir(node)?, &saved)?,
            Act::Restore => std::fs::remove_dir_all(data_dir(node)?).and(std::fs::rename(saved, data_dir(node)?))?,
            Act::FlipBits => ensure!(files::flip_bits(&data_dir(node)?, &mut self.random) > 0, "it has no large file"),
            Act::CorruptRings => files::corrupt_rings(&data_dir(node)?, &mut self.random)?,
            Act::TruncateRings => files::truncate_rings(&data_dir(node)?)?,
            Act::Forget => stores.set_member(&node.http, false),
            Act::Add => self.add_store(node.clone(), stores).await?,
            Act::Remove => self.remove_store(node).await?,
            Act::AwaitRebuilt => {
                self.await_ready(node).await?;
                let is_whole = eventually(PATIENCE, || self.api.has_all_replicas(&node.http)).await;
                ensure!(is_whole, "replicas are still missing after {PATIENCE:?}");
            }
            Act::Kill | Act::Stop | Act::Relay | Act::CutOff | Act::Reconnect => unreachable!("done for all at once"),
        }
        Ok(())
    }

    pub fn start(&mut self, node: &mut Node) -> Result<()> {
        self.site.start(node)?;
        node.meter(&self.meter);
        Ok(())
    }

    async fn await_ready(&self, node: &Node) -> Result<()> {
        let is_ready = eventually(PATIENCE, || self.api.is_ready(&node.http)).await;
        ensure!(is_ready, "{} is not ready after {PATIENCE:?}:\n{}", node.name, self.site.last_words(&node.name));
        Ok(())
    }

    async fn end(&mut self, nodes: &[Node], signal: Signal) -> Result<()> {
        self.ended.extend(nodes.iter().map(|node| node.pid));
        nodes.iter().for_each(|node| node.signal(signal));
        let have_ended = eventually(PATIENCE, || async { !nodes.iter().any(Node::is_running) }).await;
        ensure!(have_ended, "still running after {PATIENCE:?}");
        Ok(())
    }

    async fn relay(&mut self, agents: &mut [Node]) -> Result<()> {
        let relay =
            Relay::start(self.nodes[Role::Coordinator as usize].iter().flat_map(|node| node.flag("--listen"))).await?;
        self.end(agents, Signal::KILL).await?;
        for agent in agents.iter_mut() {
            agent.set_flag("--coordinators", &relay.addresses.join(","));
            self.start(agent)?;
        }
        self.relay = Some(relay);
        for agent in agents {
            self.await_ready(agent).await?;
        }
        Ok(())
    }

    async fn add_store(&mut self, mut node: Node, stores: &Stores) -> Result<()> {
        let (listen, http) = (free_address()?, free_address()?);
        node.name = format!("store-{}", self.nodes[Role::Store as usize].len());
        let (name, dir) = (node.name.clone(), self.site.dir.join(&node.name));
        let dir_text = dir.display().to_string();
        let flags = [
            ("--name", &name),
            ("--listen", &listen),
            ("--advertise", &listen),
            ("--http", &http),
            ("--data-dir", &dir_text),
        ];
        flags.into_iter().for_each(|(flag, value)| node.set_flag(flag, value));
        (node.http, node.data_dir) = (format!("http://{http}"), Some(dir));
        self.start(&mut node)?;
        self.await_ready(&node).await?;
        stores.set_member(&node.http, true);
        self.nodes[Role::Store as usize].push(node);
        Ok(())
    }

    async fn remove_store(&self, node: &Node) -> Result<()> {
        let mut command = tokio::process::Command::new(product()?);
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
