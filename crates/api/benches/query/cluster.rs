//! Store nodes as child processes, and a coordinator's client that fills them.

use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use backtrail_node::{Node, NodeConfig, Role};
use backtrail_store::{DEFAULT_SHARDS, StoreClient};
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;

const WRITES_IN_FLIGHT: u32 = 20_000;

pub struct Cluster {
    pub urls: Vec<String>,
    children: Vec<Child>,
    client: StoreClient,
    room: Arc<Semaphore>,
}

impl Cluster {
    pub async fn start(stores: usize, dir: &Path) -> Self {
        let sockets: Vec<_> = (0..2 * stores).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        let addresses: Vec<String> =
            sockets.into_iter().map(|socket| socket.local_addr().unwrap().to_string()).collect();
        let (peers, https) = addresses.split_at(stores);
        let start = |(number, (peer, http)): (usize, (&String, &String))| {
            let (name, mut command) = (format!("store-{number}"), Command::new(std::env::current_exe().unwrap()));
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

    /// The CPU time that the first node has used.
    pub fn cpu(&self) -> Duration {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.children[0].id().unwrap())).unwrap();
        let user_and_system = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
        Duration::from_millis(10) * user_and_system.map(|ticks| ticks.parse::<u32>().unwrap()).sum::<u32>()
    }

    /// The first node's resident memory.
    pub fn resident_mib(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.children[0].id().unwrap())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
        line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1024
    }
}
