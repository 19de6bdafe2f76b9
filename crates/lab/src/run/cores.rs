//! Gives the collection tier cores of its own, as it has in a real fleet.

use anyhow::{Result, ensure};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The cores that the lab was given and has not handed out. They are for the lab and the agents.
pub struct Cores(Vec<usize>);

/// Threads that the process starts later inherit the cores.
fn confine(pid: u32, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    for thread in threads.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)) {
        // A thread may have ended meanwhile.
        sched_setaffinity(Some(thread), &set).ok();
    }
}

impl Cores {
    pub fn all() -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()))
    }

    /// The processes share `count` cores that nothing else of the run uses.
    pub fn set_apart(&mut self, count: usize, pids: impl IntoIterator<Item = u32>) -> Result<()> {
        ensure!(count < self.0.len(), "{count} cores cannot be set apart: {} are left", self.0.len());
        let own = self.0.split_off(self.0.len() - count);
        pids.into_iter().for_each(|pid| confine(pid, &own));
        Ok(())
    }

    pub fn share(self, pids: impl IntoIterator<Item = u32>) {
        pids.into_iter().for_each(|pid| confine(pid, &self.0));
    }
}
