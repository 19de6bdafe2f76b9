//! The processes under test, and the cores that they run on.

use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;
use std::{env, fs, thread};

use serde_json::Value;
use tempfile::TempDir;

use crate::SERVICES;

fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The cores that this process may use.
pub fn cores() -> Vec<usize> {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap().trim();
    let ranges = list.split(',').map(|range| range.split_once('-').unwrap_or((range, range)));
    ranges.flat_map(|(first, last)| first.parse::<usize>().unwrap()..=last.parse().unwrap()).collect()
}

pub fn pin_this_thread(core: usize) {
    let thread = fs::read_link("/proc/thread-self").unwrap();
    output(Command::new("taskset").arg("-pc").arg(core.to_string()).arg(thread.file_name().unwrap()));
}

fn poll<T>(what: &str, attempt: impl Fn() -> Option<T>) -> T {
    let mut attempts = (0..300).inspect(|_| thread::sleep(Duration::from_millis(100)));
    attempts.find_map(|_| attempt()).unwrap_or_else(|| panic!("gave up waiting for {what}"))
}

pub struct Chain {
    /// The first service's listeners.
    pub addresses: Vec<String>,
    pub client_core: usize,
    /// Each host's service and agent.
    pids: Vec<[u64; 2]>,
}

/// Nanoseconds that a chain's threads have spent.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub services: u64,
    pub agents: u64,
    /// The services' wait for a core.
    pub waiting: u64,
}

impl Usage {
    pub fn since(self, before: Self) -> Self {
        Self {
            services: self.services.saturating_sub(before.services),
            agents: self.agents.saturating_sub(before.agents),
            waiting: self.waiting.saturating_sub(before.waiting),
        }
    }
}

impl Chain {
    pub fn usage(&self) -> Usage {
        let sum = |role: usize, column: usize| {
            let threads = self.pids.iter().flat_map(|pids| fs::read_dir(format!("/proc/{}/task", pids[role])).unwrap());
            let lines = threads.flatten().filter_map(|thread| fs::read_to_string(thread.path().join("schedstat")).ok());
            lines.map(|line| line.split(' ').nth(column).unwrap().parse::<u64>().unwrap()).sum()
        };
        Usage { services: sum(0, 0), agents: sum(1, 0), waiting: sum(0, 1) }
    }
}

pub struct Cluster {
    pub chains: Vec<Chain>,
    services: Mutex<Vec<(Child, Lines<BufReader<ChildStdout>>)>>,
    agents: Vec<String>,
    store_url: String,
    up: Child,
    folder: TempDir,
}

impl Cluster {
    pub fn start(backtrail: &Path, chains: usize, chain_cores: usize, cores: &[usize]) -> Self {
        assert!(cores.len() > chain_cores * chains, "{chains} chains need more than {} cores", chain_cores * chains);
        let (folder, hosts) = (tempfile::tempdir().unwrap(), chains * SERVICES.len());
        let list = |cores: &[usize]| cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        let mut up = Command::new("taskset");
        up.arg("-c").arg(list(&cores[chain_cores * chains..])).arg(backtrail).args([
            "up",
            "--pool-size",
            "8MiB",
            "--hosts",
            &hosts.to_string(),
            "--dir",
        ]);
        let up = up.arg(folder.path()).stdout(Stdio::null()).spawn().unwrap();
        let mut cluster =
            Self { chains: vec![], services: Mutex::default(), agents: vec![], store_url: String::new(), up, folder };

        let path = cluster.folder.path().join("cluster.json");
        let file: Value = poll("the cluster", || serde_json::from_slice(&fs::read(&path).ok()?).ok());
        let nodes =
            |role: &'static str| file["nodes"].as_array().unwrap().iter().filter(move |node| node["role"] == role);
        cluster.store_url = nodes("store").next().unwrap()["http"].as_str().unwrap().to_owned();
        let mut agents = nodes("agent");
        for cores in cores[..chain_cores * chains].chunks(chain_cores) {
            let mut chain = Chain { addresses: vec![], client_core: cores[chain_cores - 1], pids: vec![] };
            for place in (0..SERVICES.len()).rev() {
                let host_cores = chain_cores / SERVICES.len();
                let (agent, core) = (agents.next().unwrap(), list(&cores[place * host_cores..][..host_cores]));
                output(Command::new("taskset").args(["-apc", &core, &agent["pid"].to_string()]));
                let mut service = Command::new("taskset");
                service.args(["-c", &core]).arg(env::current_exe().unwrap()).args(["--serve", &place.to_string()]);
                service.arg(agent["data_dir"].as_str().unwrap()).args(&chain.addresses);
                let mut service = service.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
                let mut lines = BufReader::new(service.stdout.take().unwrap()).lines();
                chain.addresses = lines.next().unwrap().unwrap().split(' ').map(str::to_owned).collect();
                chain.pids.push([service.id().into(), agent["pid"].as_u64().unwrap()]);
                cluster.agents.push(agent["pid"].to_string());
                cluster.services.get_mut().unwrap().push((service, lines));
            }
            cluster.chains.push(chain);
        }
        cluster
    }

    pub fn signal_agents(&self, signal: &str) {
        output(Command::new("kill").args(["-s", signal]).args(&self.agents));
    }

    fn get(&self, path: &str) -> Value {
        crate::runtime().block_on(async {
            let response = crate::service::client().get(format!("{}{path}", self.store_url).parse().unwrap()).await;
            let body = axum::body::to_bytes(axum::body::Body::new(response.unwrap().into_body()), 1 << 26).await;
            serde_json::from_slice(&body.unwrap()).unwrap()
        })
    }

    /// Stops the services, and returns the number of failed requests stored. Unless the rings were full, that must be
    /// all of them, with no record dropped.
    pub fn check(&self, failed: u64, rings_were_full: bool) -> u64 {
        for (mut service, mut lines) in self.services.lock().unwrap().drain(..) {
            drop(service.stdin.take());
            assert_eq!(lines.next().unwrap().unwrap() != "0", rings_were_full, "dropped records");
            service.wait().unwrap();
        }
        let stored = poll("the ledger", || {
            let ledger = self.get("/api/v1/ledger");
            let count = |name: &str| ledger["error"][name].as_u64().unwrap_or(0);
            (count("fired") >= failed && count("pending") == 0).then(|| count("stored") + count("merged"))
        });
        if !rings_were_full {
            assert_eq!(stored, failed);
            for found in self.get("/api/v1/traces?class=error&limit=50")["traces"].as_array().unwrap() {
                let trace = self.get(&format!("/api/v1/traces/{}", found["trace_id"].as_str().unwrap()));
                assert_eq!(trace["complete"], true, "{}", trace["gaps"]);
            }
        }
        stored
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = Command::new("kill").args(["-s", "CONT"]).args(&self.agents).output();
        let _ = Command::new("kill").arg(self.up.id().to_string()).output();
        let _ = self.up.wait();
    }
}
