//! What bounds the coordinators in the scenarios of pressure, and how much of it they use.

use anyhow::{Context, Result};
use serde::Serialize;

use super::governor::Governor;
use super::network::{Conditions, Network};
use crate::cluster::Node;
use crate::usage::cpu_s;

/// The capacity is the best that was held for so many seconds.
const STEADY_S: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Bound {
    /// Each coordinator sends at most so many MB a second
    Link,
    /// Each coordinator has so many cores
    Cpu,
}

/// Each coordinator's bound.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cap {
    pub bound: Bound,
    /// In MB a second, or in cores.
    pub cap: f64,
}

impl Cap {
    /// By default, eight cores can play three times what three coordinators store.
    pub fn new(bound: Bound, cap: Option<f64>) -> Self {
        Self { bound, cap: cap.unwrap_or(if bound == Bound::Link { 6.0 } else { 0.25 }) }
    }

    /// Fewer traces a second than one coordinator stores, and more than a quarter of that.
    pub fn low_rate(self) -> f64 {
        self.cap * if self.bound == Bound::Link { 70.0 } else { 2000.0 }
    }

    /// As many as a coordinator takes by default in a container with that cap.
    pub fn threads(self) -> Option<usize> {
        (self.bound == Bound::Cpu).then(|| self.cap.ceil() as usize)
    }

    pub fn unit(self) -> &'static str {
        if self.bound == Bound::Link { "MB/s" } else { "cores" }
    }

    /// Holds the coordinator to a share of the cap.
    pub fn hold(self, node: &Node, share: f64, network: &Network, governor: &Governor) -> Result<()> {
        match self.bound {
            Bound::Cpu => governor.cap(node, share * self.cap),
            Bound::Link => {
                let conditions = Conditions { sent_per_s: Some(share * self.cap * 1e6), ..Conditions::default() };
                network.interface(&node.name).context("its links are not relayed")?.conditions.send_replace(conditions);
            }
        }
        Ok(())
    }

    /// What the coordinator has used so far, in seconds of the cap.
    pub fn used_s(self, node: &Node, network: &Network) -> f64 {
        let sent_mb = || network.interface(&node.name).map_or(0.0, |interface| interface.sent() as f64 / 1e6);
        (if self.bound == Bound::Link { sent_mb() } else { cpu_s(node.pid) }) / self.cap
    }
}

/// The best steady rate, from each second's traces stored and the share of the caps that was used in it. The part of the
/// caps that was left idle counts as if it had stored at the same cost, so a product that holds back does not lower it.
pub fn capacity(seconds: &[(u64, f64)]) -> f64 {
    let rate = |seconds: &[(u64, f64)]| {
        let (stored, used) = seconds.iter().fold((0, 0.0), |sum, second| (sum.0 + second.0, sum.1 + second.1));
        stored as f64 / used
    };
    seconds.windows(STEADY_S).map(rate).filter(|rate| rate.is_finite()).fold(0.0, f64::max).round()
}

#[test]
fn neither_holding_back_nor_a_later_collapse_lowers_the_capacity() {
    let of = |steps: [(u64, f64); 3]| capacity(&steps.map(|step| [step; STEADY_S]).concat());
    assert_eq!(of([(400, 0.5), (1000, 1.0), (100, 1.0)]), 1000.0);
    assert_eq!(of([(0, 0.0), (400, 0.5), (700, 0.7)]), 1000.0);
}
