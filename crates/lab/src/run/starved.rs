//! What a few starved agents cost the coordinators, against a control that has the same traffic and prompt agents.

use std::fmt;

use futures::future::join_all;
use serde::Serialize;

use crate::cluster::Node;
use crate::usage::cpu_s;
use crate::watch::{Subject, Watched};

/// The coordinators' work for each flagged request, from the start of the load until the last one is complete or overdue.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Toll {
    pub cpu_us: f64,
    pub verdicts: f64,
    pub reopenings: f64,
    pub store_reads: f64,
}

/// The CPU time that some nodes have used since it was started.
pub struct Stopwatch(Vec<(u32, f64)>);

impl Stopwatch {
    pub fn start<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Self {
        Self(nodes.into_iter().map(|node| (node.pid, cpu_s(node.pid))).collect())
    }

    pub fn seconds(&self) -> Vec<f64> {
        self.0.iter().map(|&(pid, before_s)| cpu_s(pid) - before_s).collect()
    }
}

impl Toll {
    pub async fn measure(subject: &Subject, watched: &Watched, coordinators: &Stopwatch) -> anyhow::Result<Self> {
        let used_cpu_s: f64 = coordinators.seconds().iter().sum();
        let metrics = join_all(subject.coordinators.iter().map(|url| subject.coordinator_api.metrics(url))).await;
        let metrics = metrics.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
        let flagged = watched.flagged().count().max(1) as f64;
        let each = |name: &str| {
            metrics.iter().map(|own| own.sum(&[&format!("backtrail_coordinator_{name}_total")])).sum::<f64>() / flagged
        };
        Ok(Self {
            cpu_us: 1e6 * used_cpu_s / flagged,
            verdicts: each("verdicts"),
            reopenings: each("reopened"),
            store_reads: each("prior_reads"),
        })
    }
}

impl fmt::Display for Toll {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cpu_us, verdicts, reopenings, store_reads } = self;
        write!(f, "{cpu_us:.0} us of the coordinators' CPU, {verdicts:.2} verdicts, ")?;
        write!(f, "{reopenings:.2} reopenings and {store_reads:.2} reads of the store")
    }
}

/// One starved agent, from the start of its starvation until the last request is complete or overdue.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Victim {
    pub host: u32,
    pub ran_s: f64,
    pub waited_s: f64,
    pub longest_wait_s: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Starved {
    pub for_a_trace: Toll,
    pub control_cpu_us: f64,
    pub victims: Vec<Victim>,
}

impl Starved {
    pub fn cpu_ratio(&self) -> f64 {
        (100.0 * self.for_a_trace.cpu_us / self.control_cpu_us).round() / 100.0
    }
}

impl fmt::Display for Starved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ratio, control) = (self.cpu_ratio(), self.control_cpu_us);
        writeln!(f, "starved   for a trace: {}; {ratio} times the control's {control:.0} us", self.for_a_trace)?;
        self.victims.iter().try_for_each(|Victim { host, ran_s, waited_s, longest_wait_s }| {
            writeln!(f, "          host-{host} ran for {ran_s:.1} s and waited for {waited_s:.1}, at most {longest_wait_s:.1} at once")
        })
    }
}
