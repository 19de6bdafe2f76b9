//! Starts, watches and stops a local cluster's processes.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use backtrail_node::Role;
use futures::StreamExt;
use rustix::process::{Pid, Signal, WaitOptions, kill_process};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use super::manifest::Entry;
use crate::process::PARENT_VARIABLE;

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBES_AT_ONCE: usize = 32;
/// How long each role has to finish its work before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// It holds no file or thread for each child. A process ID here is not reaped yet, so it cannot be another's.
pub struct Children {
    running: HashMap<Pid, Entry>,
    client: reqwest::Client,
    exits: tokio::signal::unix::Signal,
}

impl Children {
    pub fn new() -> anyhow::Result<Self> {
        let client = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build()?;
        Ok(Self { running: HashMap::new(), client, exits: signal(SignalKind::child())? })
    }

    /// Starts the processes, notes their IDs, and waits until each is ready.
    pub async fn start(&mut self, entries: &mut [Entry]) -> anyhow::Result<()> {
        for entry in entries.iter_mut() {
            self.spawn(entry).with_context(|| format!("cannot start {}", entry.name))?;
        }
        let client = self.client.clone();
        let mut probes = futures::stream::iter(&*entries).map(|entry| ready(&client, entry)).buffered(PROBES_AT_ONCE);
        for entry in &*entries {
            tokio::select! {
                probe = timeout(READY_TIMEOUT, probes.next()) => if probe.is_err() {
                    bail!("{} is not ready after {READY_TIMEOUT:?}. {}", entry.name, last_words(entry));
                },
                (entry, status) = self.next_exit() => bail!("{} ended with {status}. {}", entry.name, last_words(&entry)),
            }
        }
        Ok(())
    }

    /// Call it only on the main thread: the kernel kills a child when the thread that started it ends.
    fn spawn(&mut self, entry: &mut Entry) -> std::io::Result<()> {
        let mut command = Command::new(&entry.command[0]);
        command.args(&entry.command[1..]).stdin(Stdio::null()).stdout(Stdio::null());
        let log = File::options().create(true).append(true).open(&entry.log)?;
        entry.log_start = log.metadata()?.len() as usize;
        command.stderr(log);
        // A node's command alone must start it again as it was.
        for (variable, _) in std::env::vars_os() {
            let name = variable.to_string_lossy();
            if name.starts_with("BACKTRAIL_") && !name.starts_with("BACKTRAIL_LOG") {
                command.env_remove(&variable);
            }
        }
        // In a group of its own, a child does not see Ctrl-C, and so can be stopped in its turn.
        let child = command.env(PARENT_VARIABLE, std::process::id().to_string()).process_group(0).spawn()?;
        entry.pid = child.id();
        self.running.insert(Pid::from_child(&child), entry.clone());
        Ok(())
    }

    /// Reaps the next child to end. It is safe to cancel.
    pub async fn next_exit(&mut self) -> (Entry, ExitStatus) {
        loop {
            while let Ok(Some((pid, status))) = rustix::process::wait(WaitOptions::NOHANG) {
                if let Some(entry) = self.running.remove(&pid) {
                    return (entry, ExitStatus::from_raw(status.as_raw()));
                }
            }
            self.exits.recv().await;
        }
    }

    /// Asks every agent to deregister. Its pool is about to be removed, and a later cluster in the same folder must
    /// not wait for it.
    pub async fn dismiss_agents(&self) {
        let agents = self.running.values().filter(|entry| entry.role == Role::Agent.name());
        let leave = async |agent: &Entry| _ = self.client.post(format!("{}/api/v1/leave", agent.http)).send().await;
        timeout(LEAVE_TIMEOUT, futures::stream::iter(agents).for_each_concurrent(PROBES_AT_ONCE, leave)).await.ok();
    }

    /// Stops the processes of one role, paused ones included.
    pub async fn stop(&mut self, role: &str) {
        for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
            let mut left = 0;
            for (&pid, _) in self.running.iter().filter(|(_, entry)| entry.role == role) {
                signals.iter().for_each(|&signal| _ = kill_process(pid, signal));
                left += 1;
            }
            let reap = async {
                while left > 0 {
                    left -= usize::from(self.next_exit().await.0.role == role);
                }
            };
            timeout(STOP_TIMEOUT, reap).await.ok();
        }
    }
}

async fn ready(client: &reqwest::Client, entry: &Entry) {
    let url = format!("{}/ready", entry.http);
    while !client.get(&url).send().await.is_ok_and(|answer| answer.status().is_success()) {
        sleep(Duration::from_millis(25)).await;
    }
}

fn last_words(entry: &Entry) -> String {
    let log = std::fs::read_to_string(&entry.log).unwrap_or_default();
    let lines: Vec<_> = log.get(entry.log_start..).unwrap_or(&log).lines().collect();
    format!("The end of {}:\n{}", entry.log.display(), lines[lines.len().saturating_sub(10)..].join("\n"))
}
