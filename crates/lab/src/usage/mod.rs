//! What each role costs, read from the kernel once a second.

pub mod machine;
pub mod sockets;
pub mod steady;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use backtrail_node::Role;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use self::machine::Ticks;
use crate::truth::Clock;

/// The product's roles in the order of [`Role`], then the lab itself.
pub const ROLES: [&str; 4] = ["agent", "coordinator", "store", "lab"];
pub const LAB: usize = 3;

/// One second of the load. Arrays are indexed as [`ROLES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub second: u32,
    pub cpu_s: [f64; 4],
    /// Resident, shared memory included.
    pub memory: [u64; 4],
    pub largest_process: [u64; 4],
    /// Both ways, on the connections that the role accepts from other nodes.
    pub network: [u64; 4],
    /// Of the whole machine that reports it. A [`Timeline`] does not sum these.
    pub ticks: Ticks,
}

/// The usage of all machines, by second.
#[derive(Clone, Debug, Default)]
pub struct Timeline(pub Vec<Usage>);

impl Timeline {
    fn add(&mut self, usage: Usage) {
        self.0.resize(self.0.len().max(usage.second as usize + 1), Usage::default());
        let sum = &mut self.0[usage.second as usize];
        for role in 0..ROLES.len() {
            sum.cpu_s[role] += usage.cpu_s[role];
            sum.memory[role] += usage.memory[role];
            sum.largest_process[role] = sum.largest_process[role].max(usage.largest_process[role]);
            sum.network[role] += usage.network[role];
        }
    }

    pub fn between(&self, from_s: f64, until_s: f64) -> &[Usage] {
        self.0.get(from_s as usize..(until_s.ceil() as usize).min(self.0.len())).unwrap_or_default()
    }
}

impl FromIterator<Usage> for Timeline {
    fn from_iter<I: IntoIterator<Item = Usage>>(readings: I) -> Self {
        let mut timeline = Self::default();
        readings.into_iter().for_each(|usage| timeline.add(usage));
        timeline
    }
}

#[derive(Debug, Default)]
struct Counters {
    /// Each process's role, and its CPU time at the last reading.
    processes: HashMap<u32, (usize, u64)>,
    ports: HashMap<u16, usize>,
    connections: HashMap<u64, u64>,
    ticks: Ticks,
}

/// Follows the processes and ports that it is told of.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<Mutex<Counters>>);

/// CPU ticks, and resident bytes without mapped files: 2,000 agents share one copy of their program.
fn process_counts(pid: u32) -> Option<(u64, u64)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = |name: &str| status.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok();
    Some((number(14)? + number(15)?, (kib("RssAnon:")? + kib("RssShmem:")?) << 10))
}

/// The CPU time that the process has used so far, in seconds.
#[allow(unsafe_code, reason = "another process's clock has no safe wrapper")]
pub fn cpu_s(pid: u32) -> f64 {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call only fills the value that it is given. For a process that is gone, the time stays zero.
    unsafe {
        if libc::clock_getcpuclockid(pid as i32, &raw mut clock) == 0 {
            libc::clock_gettime(clock, &raw mut time);
        }
    }
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Waits, for a minute at most, until these processes have touched their warm memory. That can take a core for seconds.
pub async fn await_warmth(pids: &[u32]) {
    let (resident, mut before) = (|| pids.iter().filter_map(|&pid| Some(process_counts(pid)?.1)).sum::<u64>(), 0);
    for _ in 0..120 {
        let now = resident();
        if now < std::mem::replace(&mut before, now) + (2 << 20) {
            return;
        }
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
}

impl Meter {
    fn counters(&self) -> MutexGuard<'_, Counters> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn follow_process(&self, pid: u32, role: usize) {
        self.counters().processes.insert(pid, (role, 0));
    }

    pub fn follow_port(&self, port: u16, role: Role) {
        self.counters().ports.insert(port, role as usize);
    }

    fn read(&self, second: u32) -> Usage {
        let Counters { processes, ports, connections, ticks } = &mut *self.counters();
        let before = std::mem::replace(ticks, Ticks::read());
        let mut usage = Usage { second, ticks: ticks.since(before), ..Usage::default() };
        processes.retain(|&pid, (role, last_ticks)| {
            let Some((ticks, bytes)) = process_counts(pid) else { return false };
            let used = ticks.saturating_sub(std::mem::replace(last_ticks, ticks));
            usage.cpu_s[*role] += used as f64 / rustix::param::clock_ticks_per_second() as f64;
            usage.memory[*role] += bytes;
            usage.largest_process[*role] = usage.largest_process[*role].max(bytes);
            true
        });
        let last = std::mem::take(connections);
        for connection in sockets::connections().unwrap_or_default() {
            if let Some(&role) = ports.get(&connection.local.port()).filter(|_| !connection.is_relayed()) {
                usage.network[role] += connection.bytes.saturating_sub(*last.get(&connection.cookie).unwrap_or(&0));
                connections.insert(connection.cookie, connection.bytes);
            }
        }
        usage
    }

    /// Reports each second until `until_s`, on a thread of its own, since a reading of 2,000 processes takes a while.
    pub fn start(&self, clock: Clock, until_s: u32) -> UnboundedReceiver<Usage> {
        let (meter, (report, readings)) = (self.clone(), unbounded_channel());
        meter.follow_process(std::process::id(), LAB);
        std::thread::spawn(move || {
            std::thread::sleep(clock.until(0));
            let first = clock.ms() / 1000;
            meter.read(first);
            for second in first..until_s {
                std::thread::sleep(clock.until(u64::from(second + 1) * 1_000_000));
                report.send(meter.read(second)).ok();
            }
        });
        readings
    }
}
