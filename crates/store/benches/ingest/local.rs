//! Store nodes as processes on this machine, and what they use.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::ensure;
use backtrail_node::Role;
use backtrail_node::certificates::Authority;
use backtrail_store::{Config, Zones};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::Options;

const POLL: Duration = Duration::from_millis(50);
/// Long enough for a node to lose its vote, and to have to catch up from the others' disks.
const DOWNTIME: Duration = Duration::from_secs(3);

pub struct Store {
    pub process: Child,
    pub http: String,
    command: Command,
}

impl Store {
    pub async fn until_ready(&self, http: &reqwest::Client) {
        while !http.get(format!("http://{}/ready", self.http)).send().await.is_ok_and(|it| it.status() == 200) {
            sleep(POLL).await;
        }
    }

    pub async fn restart(&mut self, http: &reqwest::Client) -> anyhow::Result<()> {
        kill_process(Pid::from_child(&self.process), Signal::TERM)?;
        while self.process.try_wait()?.is_none() {
            sleep(POLL).await;
        }
        sleep(DOWNTIME).await;
        self.process = self.command.spawn()?;
        self.until_ready(http).await;
        Ok(())
    }
}

/// Runs a store node until SIGTERM.
pub async fn serve(config: Config) -> anyhow::Result<()> {
    let (shutdown, mut terminate) = (CancellationToken::new(), signal(SignalKind::terminate())?);
    let stop = shutdown.clone();
    tokio::spawn(async move { terminate.recv().await.inspect(|()| stop.cancel()) });
    backtrail_store::run(config, shutdown).await
}

impl Drop for Store {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn cpu_seconds(task: &Path) -> anyhow::Result<f64> {
    let stat = std::fs::read_to_string(task.join("stat"))?;
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    Ok(fields.skip(11).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0)
}

pub struct Usage {
    pub cpu_seconds: f64,
    /// Of the readers' threads, which here do nothing but keep the search index.
    pub index_seconds: f64,
    pub peak_mib: u64,
}

pub fn usage(pid: u32) -> anyhow::Result<Usage> {
    let process = PathBuf::from(format!("/proc/{pid}"));
    let status = std::fs::read_to_string(process.join("status"))?;
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).and_then(|kib| kib.parse().ok());
    let threads = std::fs::read_dir(process.join("task"))?.flatten().map(|thread| thread.path());
    let readers = threads.filter(|thread| std::fs::read(thread.join("comm")).is_ok_and(|name| name == b"reader\n"));
    let index_seconds = readers.flat_map(|thread| cpu_seconds(&thread)).sum();
    Ok(Usage { cpu_seconds: cpu_seconds(&process)?, index_seconds, peak_mib: peak.unwrap_or(0u64) >> 10 })
}

/// A folder of certificates for the role.
pub fn issue(dir: &Path, role: Role) -> anyhow::Result<PathBuf> {
    Authority::open_or_create(dir)?.issue(role, None, &[], &dir.join(role.name()))?;
    Ok(dir.join(role.name()))
}

/// Threads and processes that the calling thread starts from now on are held to these CPUs.
fn hold_to(cpus: &[usize]) -> anyhow::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    Ok(sched_setaffinity(None, &set)?)
}

pub fn start(dir: &Path, options: &Options) -> anyhow::Result<(Vec<Store>, Vec<String>)> {
    let (count, tls) = (usize::from(options.stores), options.tls.then(|| issue(dir, Role::Store)).transpose()?);
    let allowed = sched_getaffinity(None)?;
    let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let sockets = (0..2 * count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let mut addresses: Vec<_> =
        sockets.into_iter().flat_map(|socket| socket.local_addr()).map(|it| it.to_string()).collect();
    let https = addresses.split_off(count);
    let zone = |(place, address): (usize, &String)| (address.clone(), format!("zone-{}", place * 3 / count));
    let zones: Zones = addresses.iter().enumerate().filter(|_| options.zones).map(zone).collect();
    let start = |(address, http): (&String, String)| {
        let data = dir.join(address.replace(':', "-"));
        backtrail_store::bootstrap_in_zones(&data, address, &addresses, &zones, options.shards)?;
        let arguments = ["store", "--listen", address, "--http", &http, "--peers", &addresses.join(","), "--data-dir"];
        let mut command = Command::new(std::env::current_exe()?);
        command.args(arguments).arg(data).envs(tls.iter().map(|tls| ("BACKTRAIL_TLS_DIR", tls)));
        command.envs(zones.get(address).map(|zone| ("BACKTRAIL_ZONE", zone)));
        // As in `backtrail store`, whose warm memory would hold all of this.
        command.env("MIMALLOC_PURGE_DELAY", "-1");
        if let Some(each) = options.store_cpus.map(usize::from) {
            ensure!(each < cpus.len(), "there are too few CPUs for {count} stores of {each}, and the clients");
            hold_to(cpus.drain(..each).as_slice())?;
        }
        let store = Store { process: command.spawn()?, http, command };
        hold_to(&cpus).map(|()| store)
    };
    Ok((addresses.iter().zip(https).map(start).collect::<anyhow::Result<_>>()?, addresses))
}
