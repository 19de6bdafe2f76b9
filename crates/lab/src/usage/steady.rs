//! The cost of a steady stretch of the load in detail: who sends how much to whom, and how busy each thread is.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Instant;

use backtrail_node::Role;
use serde::Serialize;

use super::sockets;
use crate::cluster::Node;
use crate::truth::Clock;

/// Bytes are TCP payload, from the kernel.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Steady {
    pub seconds: Range<usize>,
    /// Those that the coordinators stored meanwhile.
    pub traces: u64,
    /// As in `coordinator to agent`.
    pub flows: BTreeMap<String, Flow>,
    /// For each coordinator, its threads' names and their shares of a core, the busiest first.
    pub threads: BTreeMap<String, Vec<(String, f64)>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Flow {
    pub bytes: u64,
    pub across_zones: u64,
}

impl Steady {
    /// `None` if nothing was stored.
    pub fn per_trace(&self, bytes: u64) -> Option<u64> {
        bytes.checked_div(self.traces)
    }

    pub fn sent_by_coordinators(&self) -> Option<u64> {
        let own = self.flows.iter().filter(|(name, _)| name.starts_with(Role::Coordinator.name()));
        self.per_trace(own.map(|(_, flow)| flow.bytes).sum())
    }

    pub fn across_zones(&self) -> Option<u64> {
        self.per_trace(self.flows.values().map(|flow| flow.across_zones).sum())
    }

    pub fn busiest_thread(&self) -> Option<f64> {
        self.threads.values().flatten().map(|&(_, share)| share).reduce(f64::max)
    }
}

/// The kernel's counts at one moment.
struct Counts {
    at: Instant,
    /// By connection: its flow's name, whether it crosses zones, and the bytes sent on it.
    connections: HashMap<u64, (String, bool, u64)>,
    /// By coordinator, thread and its name: nanoseconds on a core.
    threads: HashMap<(String, u32, String), u64>,
}

fn entries(pid: u32, folder: &str) -> impl Iterator<Item = std::fs::DirEntry> + use<> {
    std::fs::read_dir(format!("/proc/{pid}/{folder}")).into_iter().flatten().flatten()
}

impl Counts {
    fn read(nodes: &[Node]) -> Self {
        let (at, mut threads) = (Instant::now(), HashMap::new());
        for node in nodes.iter().filter(|node| node.role() == Some(Role::Coordinator)) {
            threads.extend(entries(node.pid, "task").filter_map(|task| {
                let read = |file| std::fs::read_to_string(task.path().join(file)).ok();
                let key = (node.name.clone(), task.file_name().to_str()?.parse().ok()?, read("comm")?.trim().into());
                Some((key, read("schedstat")?.split(' ').next()?.parse::<u64>().ok()?))
            }));
        }
        let all = sockets::connections().unwrap_or_default();
        // Light hosts share a process, and so a role and a zone.
        let processes: HashMap<u32, &Node> = nodes.iter().map(|node| (node.pid, node)).collect();
        let mut owners = HashMap::new();
        for (pid, node) in processes {
            let inode = |file: std::fs::DirEntry| {
                let target = std::fs::read_link(file.path()).ok()?;
                target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse::<u32>().ok()
            };
            owners.extend(entries(pid, "fd").filter_map(inode).map(|inode| (inode, node)));
        }
        let ends: HashMap<_, &Node> =
            all.iter().filter_map(|it| Some(((it.local, it.remote), *owners.get(&it.inode)?))).collect();
        let between_nodes = all.iter().filter_map(|it| {
            let (from, to) = (ends.get(&(it.local, it.remote))?, ends.get(&(it.remote, it.local))?);
            let crosses = from.flag("--zone") != to.flag("--zone");
            Some((it.cookie, (format!("{} to {}", from.role, to.role), crosses, it.sent)))
        });
        Self { at, connections: between_nodes.collect(), threads }
    }

    /// A connection that has closed meanwhile is left out.
    fn since(self, before: &Self) -> Steady {
        let mut steady = Steady::default();
        for (cookie, (name, crosses, sent)) in self.connections {
            let bytes = sent.saturating_sub(before.connections.get(&cookie).map_or(0, |it| it.2));
            let flow = steady.flows.entry(name).or_default();
            flow.bytes += bytes;
            flow.across_zones += if crosses { bytes } else { 0 };
        }
        for (key, ns) in self.threads {
            let ns = ns.saturating_sub(before.threads.get(&key).copied().unwrap_or_default());
            let share = (1e3 * ns as f64 / (self.at - before.at).as_nanos() as f64).round() / 1e3;
            steady.threads.entry(key.0).or_default().push((key.2, share));
        }
        steady.threads.values_mut().for_each(|own| own.sort_by(|one, other| other.1.total_cmp(&one.1)));
        steady
    }
}

/// Measures these seconds of the load. The caller fills in the traces.
pub async fn measure(nodes: Vec<Node>, clock: Clock, seconds: Range<usize>) -> anyhow::Result<Steady> {
    let read_at = async |second: usize| {
        let nodes = nodes.clone();
        clock.reach(second as f64).await;
        tokio::task::spawn_blocking(move || Counts::read(&nodes)).await
    };
    let before = read_at(seconds.start).await?;
    Ok(Steady { seconds: seconds.clone(), ..read_at(seconds.end).await?.since(&before) })
}

#[test]
fn bytes_count_for_their_sender_s_flow_and_across_zones_only_where_its_ends_differ() {
    let counts = |connections: &[(u64, &str, bool, u64)]| Counts {
        at: Instant::now(),
        connections: connections.iter().map(|&(id, name, crosses, sent)| (id, (name.into(), crosses, sent))).collect(),
        threads: HashMap::new(),
    };
    let before = counts(&[(1, "coordinator to agent", true, 500), (2, "agent to coordinator", true, 100)]);
    let after = counts(&[
        (1, "coordinator to agent", true, 1500),
        (2, "agent to coordinator", true, 400),
        (3, "coordinator to store", false, 2000),
    ]);
    let steady = Steady { traces: 10, ..after.since(&before) };
    assert_eq!([steady.sent_by_coordinators(), steady.across_zones()], [Some(300), Some(130)]);
}
