//! Makes a node of the lab's own cluster slow, and quick again.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError::Timeout};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::network::{Conditions, Interface, Network};
use crate::cluster::Node;
use crate::slow_disk;
use crate::usage::cpu_s;

const ROUND_TRIP: Duration = Duration::from_millis(50);
const LOSS: f64 = 0.05;
const SYNC_MS: u32 = 20;
/// A tenth of the period over which Linux enforces a container's CPU limit, and the rest of it.
const RUNS_FOR: Duration = Duration::from_millis(10);
const FROZEN_FOR: Duration = Duration::from_millis(90);
/// With a third of what it uses when nearly idle, a node could not even keep its links.
const LEAST_CORES: f64 = 0.03;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Slowness {
    /// A third of the bytes a second that it used in the storm, each way
    Bandwidth,
    /// It runs for at most 10 ms in every 100, and gets at most a third of the CPU time that it used in the storm
    Cpu,
    /// A third of the bytes a second that it wrote in the storm, and 20 ms more for each sync; for store nodes
    Disk,
    /// A round trip of 50 ms, and 5% loss each way
    Loss,
}

impl Slowness {
    pub fn is_on_network(self) -> bool {
        matches!(self, Self::Bandwidth | Self::Loss)
    }
}

pub struct Brakes {
    pub slowness: Slowness,
    network: Network,
    dir: PathBuf,
    /// For each node that is being measured: since when, and its count of bytes or CPU seconds then.
    marks: HashMap<String, (Instant, f64)>,
    usual_per_s: HashMap<String, f64>,
    /// Dropping one lets its node run freely.
    freezers: HashMap<String, mpsc::Sender<()>>,
}

impl Brakes {
    pub fn new(slowness: Slowness, network: Network, dir: &Path) -> Self {
        let (marks, usual_per_s, freezers) = Default::default();
        Self { slowness, network, dir: dir.to_owned(), marks, usual_per_s, freezers }
    }

    pub fn disk_control(&self, node: &Node) -> PathBuf {
        self.dir.join(format!("{}.disk", node.name))
    }

    fn interface(&self, node: &Node) -> Result<&Interface> {
        self.network.interface(&node.name).context("its links are not relayed")
    }

    /// The node's usual rate is the one between two calls of this.
    pub fn measure(&mut self, node: &Node) -> Result<()> {
        let count = match self.slowness {
            Slowness::Bandwidth | Slowness::Loss => self.interface(node)?.bytes() as f64,
            Slowness::Disk => slow_disk::written(node.pid) as f64,
            Slowness::Cpu => cpu_s(node.pid),
        };
        if let Some((since, before)) = self.marks.insert(node.name.clone(), (Instant::now(), count)) {
            self.usual_per_s.insert(node.name.clone(), (count - before) / since.elapsed().as_secs_f64());
            ensure!(count > 0.0 || !self.slowness.is_on_network(), "{}'s traffic avoids the relays", node.name);
        }
        Ok(())
    }

    /// Holds the node to a share of its usual rate, where the slowness has a rate. Returns a note for the report.
    pub fn slow(&mut self, node: &Node, share: f64) -> Result<String> {
        let rate = share * self.usual_per_s.get(&node.name).copied().unwrap_or_default();
        let free = Conditions::default();
        match self.slowness {
            Slowness::Bandwidth => self.set(node, Conditions { bytes_per_s: Some(rate), ..free })?,
            Slowness::Loss => self.set(node, Conditions { one_way: ROUND_TRIP / 2, loss: LOSS, ..free })?,
            Slowness::Disk => std::fs::write(self.disk_control(node), format!("{rate} {SYNC_MS}"))?,
            Slowness::Cpu => {
                _ = self.freezers.insert(node.name.clone(), freeze_in_turns(node.clone(), rate.max(LEAST_CORES)))
            }
        }
        Ok(match self.slowness {
            Slowness::Bandwidth | Slowness::Disk => format!(" ({:?}, {:.2} MB/s)", self.slowness, rate / 1e6),
            Slowness::Cpu => format!(" (Cpu, {:.2} cores)", rate.max(LEAST_CORES)),
            Slowness::Loss => " (Loss)".into(),
        })
    }

    pub fn release(&mut self, node: &Node) {
        self.set(node, Conditions::default()).ok();
        std::fs::remove_file(self.disk_control(node)).ok();
        self.freezers.remove(&node.name);
    }

    pub fn set(&self, node: &Node, conditions: Conditions) -> Result<()> {
        self.interface(node)?.conditions.send_replace(conditions);
        Ok(())
    }
}

fn freeze_in_turns(node: Node, cores: f64) -> mpsc::Sender<()> {
    let (keep, kept) = mpsc::channel();
    std::thread::spawn(move || {
        let mut used_s = cpu_s(node.pid);
        while kept.recv_timeout(RUNS_FOR) == Err(Timeout) {
            node.signal(Signal::STOP);
            let before_s = std::mem::replace(&mut used_s, cpu_s(node.pid));
            let turn = Duration::from_secs_f64((used_s - before_s).max(0.0) / cores);
            kept.recv_timeout(FROZEN_FOR.max(turn.saturating_sub(RUNS_FOR))).ok();
            node.signal(Signal::CONT);
        }
    });
    keep
}
