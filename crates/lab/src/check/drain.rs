//! Lets a cluster finish its backlog before its answers are judged, so that work which is late is not taken for lost.

use std::fmt;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::Serialize;

use crate::api::Api;
use crate::watch::Subject;

const INTERVAL: Duration = Duration::from_secs(1);
/// Longer than an agent waits before it repeats an offer that got no answer.
const STUCK_MS: u32 = 20_000;
const LONGEST_MS: u32 = 180_000;
const ASKED_AT_ONCE: usize = 256;
const ANSWER: Duration = Duration::from_secs(3);

/// The work that the nodes which answer say that they have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Pending {
    pub traces: u64,
    pub triggers: u64,
    pub pins: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Drained {
    /// Since the end of the load.
    pub after_s: f64,
    pub left: Pending,
}

async fn sums<const N: usize>(api: &Api, nodes: &[String], series: [&str; N]) -> [u64; N] {
    let read = async |node: &String| match tokio::time::timeout(ANSWER, api.metrics(node)).await {
        Ok(Ok(metrics)) => series.map(|name| metrics.sum(&[name]) as u64),
        _ => [0; N],
    };
    let add = async |sums: [u64; N], own: [u64; N]| std::array::from_fn(|place| sums[place] + own[place]);
    stream::iter(nodes).map(read).buffer_unordered(ASKED_AT_ONCE).fold([0; N], add).await
}

/// Waits until no node has work, and the coordinators have stored nothing for a second. It gives up once nothing changes.
pub async fn drain(subject: &Subject, ended_s: f64) -> Drained {
    let of_coordinators = [
        "backtrail_coordinator_traces ",
        "backtrail_coordinator_revisions_total",
        "backtrail_coordinator_rulings_total",
    ];
    let of_agents = ["backtrail_agent_triggers_pending", "backtrail_agent_pins "];
    let (start_ms, mut changed_ms, mut before) = (subject.clock.ms(), subject.clock.ms(), None);
    loop {
        let [traces, revisions, rulings] = sums(&subject.coordinator_api, &subject.coordinators, of_coordinators).await;
        let [triggers, pins] = sums(&subject.agent_api, &subject.agents, of_agents).await;
        let (left, now_ms) = (Pending { traces, triggers, pins }, subject.clock.ms());
        let state = Some((left, revisions, rulings));
        let has_changed = std::mem::replace(&mut before, state) != state;
        if has_changed {
            changed_ms = now_ms;
            eprintln!("At {now_ms} ms: {left:?}, after {revisions} revisions and {rulings} rulings.");
        }
        let is_idle = !has_changed && left == Pending::default();
        if is_idle || now_ms > changed_ms + STUCK_MS || now_ms > start_ms + LONGEST_MS {
            return Drained { after_s: f64::from(changed_ms) / 1e3 - ended_s, left };
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

impl fmt::Display for Drained {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { after_s, left: Pending { traces, triggers, pins } } = self;
        write!(
            f,
            "work ended by {after_s:.0} s after the load; {traces} traces, {triggers} triggers and {pins} pins were left"
        )
    }
}
