//! Store nodes as child processes, and a coordinator's client that fills them.

use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use backtrail_node::{Node, NodeConfig, Role};
use backtrail_store::DEFAULT_SHARDS;
use backtrail_store_client::StoreClient;
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;

const WRITES_IN_FLIGHT: u32 = 20_000;

/// A benchmark's program is also its store nodes'.
#[derive(clap::Subcommand)]
pub enum ChildCommand {
    #[command(hide = true)]
    Store(backtrail_store::Config),
}

/// Runs the store node if this process is one, and otherwise the benchmark.
pub fn run(child: Option<ChildCommand>, benchmark: impl Future<Output = ()>) {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    match child {
        Some(ChildCommand::Store(config)) => {
            let runtime = runtime.worker_threads(config.worker_threads()).enable_all().build().unwrap();
            runtime.block_on(backtrail_store::run(config, Default::default())).unwrap();
        }
        None => runtime.enable_all().build().unwrap().block_on(benchmark),
    }
}

/// Prints the median, the 99th percentile and the greatest, in milliseconds.
pub fn report(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let at = |share: f64| times[(times.len() as f64 * share).ceil() as usize - 1].as_secs_f64() * 1e3;
    println!("{name:34} {:8.1} {:8.1} {:8.1}", at(0.5), at(0.99), at(1.0));
}

pub struct Cluster {
    pub urls: Vec<String>,
    pub children: Vec<Child>,
    client: StoreClient,
    room: Arc<Semaphore>,
}

impl Cluster {
    /// Runs `program store` for each node. A `dir` that was used before keeps its addresses and its traces.
    pub async fn start(program: &Path, stores: usize, dir: &Path) -> Self {
        let addresses = std::fs::read_to_string(dir.join("addresses")).unwrap_or_else(|_| {
            let sockets: Vec<_> = (0..2 * stores).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
            sockets.iter().map(|socket| format!("{}\n", socket.local_addr().unwrap())).collect()
        });
        std::fs::write(dir.join("addresses"), &addresses).unwrap();
        let addresses: Vec<String> = addresses.lines().map(String::from).collect();
        let (peers, https) = addresses.split_at(stores);
        let start = |(number, (peer, http)): (usize, (&String, &String))| {
            let (name, mut command) = (format!("store-{number}"), Command::new(program));
            backtrail_store::bootstrap(&dir.join(&name), peer, peers, DEFAULT_SHARDS).unwrap();
            command.args(["store", "--name", &name, "--listen", peer, "--http", http, "--peers", &peers.join(",")]);
            // As in `backtrail store`, freed memory is kept.
            command.env("MIMALLOC_PURGE_DELAY", "-1");
            command.arg("--data-dir").arg(dir.join(name)).stdin(Stdio::null()).kill_on_drop(true).spawn().unwrap()
        };
        let children = peers.iter().zip(https).enumerate().map(start).collect();
        let urls: Vec<String> = https.iter().map(|http| format!("http://{http}")).collect();
        for url in &urls {
            while !reqwest::get(format!("{url}/ready")).await.is_ok_and(|answer| answer.status().is_success()) {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }

        let (client, mut replies) =
            StoreClient::start(peers, &Node::new(&NodeConfig::default(), Role::Coordinator).unwrap());
        let room = Arc::new(Semaphore::new(WRITES_IN_FLIGHT as usize));
        let freed = room.clone();
        tokio::spawn(async move {
            while let Some(replies) = replies.recv().await {
                for reply in replies {
                    match reply {
                        StoreReply::Seal { result: SealResult::Committed, .. }
                        | StoreReply::Chunk { result: Ok(()), .. } => freed.add_permits(1),
                        other => {
                            eprintln!("the store answered {other:?}");
                            freed.close();
                        }
                    }
                }
            }
        });
        Self { urls, children, client, room }
    }

    pub async fn write(&self, request: StoreRequest) {
        self.room.acquire().await.expect("every write commits").forget();
        self.client.send(request);
    }

    /// Waits until every write is acknowledged.
    pub async fn drain(&self) {
        drop(self.room.acquire_many(WRITES_IN_FLIGHT).await.expect("every write commits"));
    }

    pub async fn wait_for_term_index(&self) {
        for url in &self.urls {
            let metrics = async || reqwest::get(format!("{url}/metrics")).await.unwrap().text().await.unwrap();
            tokio::time::sleep(Duration::from_secs(5)).await;
            while !metrics().await.lines().any(|line| line == "backtrail_store_unindexed_segments 0") {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
    }

    /// The CPU time that all nodes have used.
    pub fn cpu(&self) -> Duration {
        let ticks = |child: &Child| {
            let stat = std::fs::read_to_string(format!("/proc/{}/stat", child.id().unwrap())).unwrap();
            let user_and_system = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
            user_and_system.map(|ticks| ticks.parse::<u32>().unwrap()).sum::<u32>()
        };
        Duration::from_millis(10) * self.children.iter().map(ticks).sum::<u32>()
    }

    /// The first node's resident memory.
    pub fn resident_mib(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.children[0].id().unwrap())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
        line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1024
    }
}
