//! Store nodes in this process, each with its own runtime, sockets and folder.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_model::TraceId;
use backtrail_node::NodeConfig;
use backtrail_store::{Config, admin};
use futures::future::{join_all, try_join_all};
use serde_json::Value;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::relay::{Faults, relay};

pub const SHARDS: u32 = 3;
/// Only a hang reaches this.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// In the binary status.
pub const CANNOT_KNOW: [u8; 2] = [0, 2];

type Read = Result<Vec<String>, (u16, String)>;

pub struct Store {
    pub config: Config,
    running: Option<Running>,
    /// While it is set, nothing passes on connections that others opened to this node.
    cut: watch::Sender<bool>,
    pub faults: Arc<Faults>,
}

struct Running {
    runtime: Runtime,
    shutdown: CancellationToken,
    task: JoinHandle<anyhow::Result<()>>,
}

pub struct Cluster {
    pub stores: Vec<Store>,
    pub dir: tempfile::TempDir,
    run_dir: tempfile::TempDir,
    ip: Ipv4Addr,
    settings: fn(&mut Config),
    http: reqwest::Client,
}

impl Cluster {
    /// Nodes that are neither bootstrapped nor started.
    pub fn plan(count: usize, settings: fn(&mut Config)) -> Self {
        let filter = std::env::var("BACKTRAIL_LOG").unwrap_or("off".into());
        tracing_subscriber::fmt().with_env_filter(filter).try_init().ok();
        // An address of its own keeps the cluster's ports free while a node is down.
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let http = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build().unwrap();
        let [dir, run_dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut cluster = Self { stores: Vec::new(), dir, run_dir, ip, settings, http };
        (0..count).for_each(|_| _ = cluster.add());
        let peers = cluster.addresses();
        cluster.stores.iter_mut().for_each(|store| store.config.peers = peers.clone());
        cluster
    }

    pub async fn start(count: usize, settings: fn(&mut Config)) -> Self {
        let mut cluster = Self::plan(count, settings);
        cluster.found(SHARDS).await;
        cluster
    }

    /// Bootstraps and starts the planned nodes.
    pub async fn found(&mut self, shards: u32) {
        for node in 0..self.stores.len() {
            backtrail_store::bootstrap(&self.data(node), &self.address(node), &self.addresses(), shards).unwrap();
            self.run(node);
        }
        self.settle().await;
    }

    pub fn add(&mut self) -> usize {
        let (node, taken) = (self.stores.len(), self.stores.iter().flat_map(|store| ports(&store.config)));
        let taken: Vec<_> = taken.collect();
        let sockets = std::iter::repeat_with(|| TcpListener::bind((self.ip, 0)).unwrap());
        let sockets: Vec<_> = sockets.filter(|socket| !taken.contains(&socket.local_addr().unwrap())).take(3).collect();
        let [listen, advertise, http] = [0, 1, 2].map(|place| sockets[place].local_addr().unwrap());
        let mut config = Config {
            node: NodeConfig { name: Some(format!("store-{node}")), http: Some(http), ..Default::default() },
            listen,
            advertise: Some(advertise.to_string()),
            data_dir: self.dir.path().join(format!("store-{node}")),
            run_dir: tempfile::tempdir_in(&self.run_dir).unwrap().keep(),
            peers: self.addresses(),
            retention: Some(Duration::from_secs(3600).into()),
            max_disk: None,
            rebuild_after: Duration::from_secs(600),
            threads: None,
            vmclock: self.dir.path().join(format!("vmclock-{node}")),
            wall_clock: Default::default(),
            bucket: None,
            move_after: Duration::from_secs(3600),
            move_once_quiet_for: Duration::from_mins(2),
            move_once_served_for: Some(Duration::from_millis(200)),
            api: Default::default(),
        };
        (self.settings)(&mut config);
        self.stores.push(Store { config, running: None, cut: watch::Sender::new(false), faults: Arc::default() });
        node
    }

    pub fn address(&self, node: usize) -> String {
        self.stores[node].config.advertise.clone().unwrap()
    }

    pub fn addresses(&self) -> Vec<String> {
        (0..self.stores.len()).map(|node| self.address(node)).collect()
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.stores[node].config.data_dir.clone()
    }

    /// The segments of a node's replica.
    pub fn logs(&self, node: usize, group: u32) -> Vec<PathBuf> {
        let files = std::fs::read_dir(self.data(node).join(format!("group-{group}"))).unwrap().flatten();
        files.map(|file| file.path()).filter(|path| path.extension() == Some("log".as_ref())).collect()
    }

    pub fn up(&self) -> Vec<usize> {
        (0..self.stores.len()).filter(|&node| self.stores[node].running.is_some()).collect()
    }

    pub fn run(&mut self, node: usize) {
        let store = &mut self.stores[node];
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(store.config.worker_threads())
            .enable_all()
            .build()
            .unwrap();
        let ([listen, advertise, _], shutdown) = (ports(&store.config), CancellationToken::new());
        runtime.spawn(relay(advertise, listen, store.cut.subscribe(), store.faults.clone()));
        let running = backtrail_store::run(store.config.clone(), shutdown.clone());
        let task =
            runtime.spawn(async move { running.await.inspect_err(|error| eprintln!("node {node} failed: {error:#}")) });
        store.running = Some(Running { runtime, shutdown, task });
    }

    /// Restarts a node with every planned node in its `--peers`.
    pub async fn introduce_all_to(&mut self, node: usize) {
        self.stop(node).await;
        self.stores[node].config.peers = self.addresses();
        self.run(node);
    }

    /// Ends the node's tasks where they stand.
    pub async fn crash(&mut self, node: usize) {
        self.crash_together(&[node]).await;
    }

    /// An end waits for the node's disk. One after the other, the cluster could get over the first before the second.
    pub async fn crash_together(&mut self, nodes: &[usize]) {
        let runtimes = nodes.iter().map(|&node| self.stores[node].running.take().unwrap().runtime);
        try_join_all(runtimes.map(|runtime| tokio::task::spawn_blocking(|| drop(runtime)))).await.unwrap();
        for &node in nodes {
            let folder = std::fs::File::open(self.data(node)).unwrap();
            until("the crashed node's files are closed", async || folder.try_lock().is_ok()).await;
        }
    }

    pub async fn stop(&mut self, node: usize) {
        let running = self.stores[node].running.as_mut().unwrap();
        running.shutdown.cancel();
        timeout(PATIENCE, &mut running.task).await.unwrap().unwrap().unwrap();
        self.crash(node).await;
    }

    pub fn has_ended(&self, node: usize) -> bool {
        self.stores[node].running.as_ref().is_none_or(|running| running.task.is_finished())
    }

    /// Waits for a node to end by itself, and gives its reason.
    pub async fn refusal(&mut self, node: usize) -> String {
        let running = self.stores[node].running.as_mut().unwrap();
        let ended = timeout(PATIENCE, &mut running.task).await.expect("the node ends by itself");
        self.crash(node).await;
        format!("{:#}", ended.unwrap().unwrap_err())
    }

    /// Empties the folder of a node that is not running.
    pub fn wipe(&self, node: usize) {
        std::fs::remove_dir_all(self.data(node)).unwrap();
    }

    /// As a reboot does, for a node that is not running.
    pub fn lose_receipts(&mut self, node: usize) {
        self.stores[node].config.run_dir = tempfile::tempdir_in(&self.run_dir).unwrap().keep();
    }

    /// Abandons a node as soon as the others have noticed that it is gone.
    pub async fn abandon(&self, node: usize) {
        let abandon = || admin::Action::Abandon { address: self.address(node) };
        until("it is abandoned", async || self.admin(abandon()).await.is_ok()).await;
    }

    /// For each group, the number of its voters by the first running node; zero without a leader.
    pub async fn voters(&self) -> Vec<usize> {
        let groups = self.get(self.up()[0], "/api/v1/cluster").await.1["groups"].take();
        groups.as_array().into_iter().flatten().map(|group| group["voters"].as_array().map_or(0, Vec::len)).collect()
    }

    /// A settled group still has no leader for a moment when it hands over the lead.
    pub async fn voters_once_led(&self) -> Vec<usize> {
        let mut voters = Vec::new();
        until("every group has a leader", async || {
            voters = self.voters().await;
            !voters.contains(&0)
        })
        .await;
        voters
    }

    pub async fn await_voters(&self, count: usize) {
        let are_there = |voters: Vec<usize>| !voters.is_empty() && voters.iter().all(|voters| *voters == count);
        until(&format!("each group has {count} voters"), async || are_there(self.voters().await)).await;
    }

    pub fn cut(&self, node: usize, is_cut: bool) {
        self.stores[node].cut.send_replace(is_cut);
    }

    pub async fn admin(&self, action: admin::Action) -> anyhow::Result<()> {
        Self::admin_at(self.up().into_iter().map(|node| self.address(node)).collect(), action).await
    }

    pub async fn admin_at(stores: Vec<String>, action: admin::Action) -> anyhow::Result<()> {
        let command = admin::Command { stores, cluster_key: Default::default(), tls_dir: None, action };
        timeout(PATIENCE, admin::run(command)).await.expect("the command ends")
    }

    pub fn url(&self, node: usize, path: &str) -> String {
        format!("http://{}{path}", self.stores[node].config.node.http.unwrap())
    }

    /// The status, which is zero if the node does not answer, and the body.
    pub async fn get(&self, node: usize, path: &str) -> (u16, Value) {
        let Ok(response) = self.http.get(self.url(node, path)).send().await else { return (0, Value::Null) };
        (response.status().as_u16(), response.json().await.unwrap_or_default())
    }

    /// As `get`, for the first answer to a change that is not 503.
    pub async fn change(&self, method: &str, path: &str) -> (u16, Value) {
        let mut answer = (0, Value::Null);
        until(&format!("{method} {path} is answered"), async || {
            let request = self.http.request(method.parse().unwrap(), self.url(self.up()[0], path));
            let response = request.send().await.unwrap();
            answer = (response.status().as_u16(), response.json().await.unwrap_or_default());
            answer.0 != 503
        })
        .await;
        answer
    }

    /// A node's entry in another's account of the cluster.
    pub async fn describe(&self, node: usize) -> Value {
        let teller = self.up().into_iter().find(|&other| other != node).unwrap();
        let stores = self.get(teller, "/api/v1/cluster").await.1["stores"].clone();
        stores.as_array().unwrap().iter().find(|store| store["address"] == self.address(node)).unwrap().clone()
    }

    /// The first shard's leader.
    pub async fn leader(&self) -> usize {
        let mut leader = None;
        until("the first shard has a leader", async || {
            let address = self.get(self.up()[0], "/api/v1/cluster").await.1["groups"][0]["leader"].clone();
            leader = self.addresses().iter().position(|one| *one == address);
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    /// The binary status: two bytes for each trace.
    pub async fn status(&self, node: usize, traces: &[TraceId]) -> Vec<u8> {
        let ids: Vec<u8> = traces.iter().flat_map(|trace| trace.0).collect();
        let response = self.http.post(self.url(node, "/api/v1/bulk/status")).body(ids).send().await.unwrap();
        response.error_for_status().unwrap().bytes().await.unwrap().into()
    }

    /// The first binary status must be right about every stored trace, and may be unsure only of an absent one, while its
    /// shard elects a leader.
    pub async fn check_status(&self, node: usize, traces: &[TraceId], expected: &[u8]) {
        until("the status is certain", async || self.has_certain_status(node, traces, expected).await).await;
    }

    /// It fails on any difference but doubt about an absent trace.
    pub async fn has_certain_status(&self, node: usize, traces: &[TraceId], expected: &[u8]) -> bool {
        let status = self.status(node, traces).await;
        assert_eq!(status.len(), expected.len());
        for (got, wanted) in status.chunks(2).zip(expected.chunks(2)) {
            assert!(got == wanted || (got == CANNOT_KNOW && wanted == [0, 0]), "{got:?} is not {wanted:?}");
        }
        status == expected
    }

    /// Fires a manual trigger, and returns the number of tries. One that got 503 may have left a trigger too.
    pub async fn trigger(&self, node: usize, trace: TraceId) -> usize {
        let (body, mut tries) = (serde_json::json!({ "trace_id": trace.to_string() }), 0);
        until("the trigger is accepted", async || {
            tries += 1;
            let status = self.http.post(self.url(node, "/api/v1/triggers")).json(&body).send().await.unwrap().status();
            assert!(status == 202 || status == 503, "{status}");
            status == 202
        })
        .await;
        tries
    }

    /// Summed over its labels.
    pub async fn metric(&self, node: usize, name: &str) -> u64 {
        self.series(node, name).await.unwrap()
    }

    /// As `metric`, for one with labels that the node may not have used yet.
    pub async fn series(&self, node: usize, name: &str) -> Option<u64> {
        let text = self.http.get(self.url(node, "/metrics")).send().await.unwrap().text().await.unwrap();
        sum_of_series(&text, &format!("backtrail_store_{name}"))
    }

    /// The first answer that the node does not call uncertain or cut short, as it may whenever the machine is busy.
    pub async fn answer(&self, node: usize, path: &str) -> (u16, Value) {
        let mut answer = (0, Value::Null);
        until(&format!("node {node} answers {path}"), async || {
            answer = self.get(node, path).await;
            let is_whole = answer.1["unreachable_shards"][0].is_null() && answer.1["searched_back_to"].is_null();
            !matches!(answer.0, 0 | 503) && is_whole
        })
        .await;
        answer
    }

    /// The names of a trace's spans, or the status and state that came instead, once the node knows.
    pub async fn read(&self, node: usize, trace: TraceId, revision: &str) -> Read {
        span_names(self.answer(node, &format!("/api/v1/traces/{trace}?revision={revision}")).await)
    }

    /// One read of the first revision, which may get 503.
    pub async fn try_read(&self, node: usize, trace: TraceId) -> Read {
        span_names(self.get(node, &format!("/api/v1/traces/{trace}")).await)
    }

    /// Waits until every running node is ready, every group is whole, and each replica has applied what any other had.
    pub async fn settle(&self) {
        for node in self.up() {
            until("the node is ready", async || self.get(node, "/ready").await.0 == 200).await;
            until("every group is settled", async || {
                let cluster = self.get(node, "/api/v1/cluster").await.1;
                cluster["groups"].as_array().is_some_and(|groups| groups.iter().all(|group| group["settled"] == true))
            })
            .await;
        }
        self.settle_replicas().await;
    }

    /// Waits until each running replica has applied what any other had.
    pub async fn settle_replicas(&self) {
        let groups = self.get(self.up()[0], "/api/v1/cluster").await.1["groups"].as_array().unwrap().len();
        for series in (0..groups).map(|group| format!("applied_entries{{group=\"{group}\"}}")) {
            let applied = async || join_all(self.up().into_iter().map(|node| self.series(node, &series))).await;
            let most = applied().await.into_iter().max().flatten();
            until("the replicas are level", async || applied().await.into_iter().flatten().min() >= most).await;
        }
    }

    /// Moves every node's time to this many seconds ahead, as if they had really passed.
    pub fn set_clocks(&self, seconds: i64) {
        self.stores.iter().for_each(|store| store.config.wall_clock.set_skipped(seconds));
    }

    /// The addresses of each group's nodes.
    pub async fn places(&self) -> Vec<Vec<Value>> {
        let groups = self.get(self.up()[0], "/api/v1/cluster").await.1["groups"].take();
        groups.as_array().unwrap().iter().map(|group| group["nodes"].as_array().unwrap().clone()).collect()
    }

    /// Summed over the running nodes.
    pub async fn total(&self, name: &str) -> u64 {
        join_all(self.up().into_iter().map(|node| self.series(node, name))).await.into_iter().flatten().sum()
    }

    /// Every acknowledged trace reads the same from each of these nodes, at the first request.
    pub async fn check_at_once(&self, nodes: &[usize], stored: &BTreeMap<TraceId, String>) {
        for &node in nodes {
            for (&trace, name) in stored {
                assert_eq!(self.try_read(node, trace).await, Ok(vec![name.clone()]), "{trace} from node {node}");
            }
        }
    }

    /// As `check_at_once`, for nodes that may still be starting or catching up, and so answer 503 for a while.
    pub async fn check(&self, nodes: &[usize], stored: &BTreeMap<TraceId, String>) {
        for &node in nodes {
            for (&trace, name) in stored {
                assert_eq!(self.read(node, trace, "1").await, Ok(vec![name.clone()]), "{trace} from node {node}");
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let runtimes = self.stores.iter_mut().filter_map(|store| store.running.take()).map(|running| running.runtime);
        let runtimes: Vec<_> = runtimes.collect();
        std::thread::spawn(|| drop(runtimes)).join().unwrap();
    }
}

fn span_names((status, body): (u16, Value)) -> Read {
    if status != 200 {
        if status == 503 {
            // A test that fails shows this.
            eprintln!("503: {body}");
        }
        return Err((status, body["state"].as_str().unwrap_or_default().into()));
    }
    let each = |value: &Value, field: &str| value[field].as_array().unwrap().clone();
    let scopes = each(&body, "resourceSpans").into_iter().flat_map(|resource| each(&resource, "scopeSpans"));
    let spans = scopes.flat_map(|scope| each(&scope, "spans"));
    let mut names: Vec<_> =
        spans.map(|span| span["name"].as_str().unwrap().split(' ').next().unwrap().into()).collect();
    names.sort();
    Ok(names)
}

pub fn sum_of_series(metrics: &str, name: &str) -> Option<u64> {
    let series = metrics.lines().filter_map(|line| line.strip_prefix(name)).filter(|rest| rest.starts_with([' ', '{']));
    series.map(|rest| rest.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).reduce(|a, b| a + b)
}

fn ports(config: &Config) -> [SocketAddr; 3] {
    [config.listen, config.advertise.as_ref().unwrap().parse().unwrap(), config.node.http.unwrap()]
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !holds().await {
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        sleep(Duration::from_millis(50)).await;
    }
}

pub fn files(dir: &Path) -> Vec<PathBuf> {
    let children = std::fs::read_dir(dir).unwrap().map(|child| child.unwrap().path());
    let mut files: Vec<_> = children.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

pub fn copy(from: &Path, to: &Path) {
    std::fs::remove_dir_all(to).ok();
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        std::fs::create_dir_all(copy.parent().unwrap()).unwrap();
        std::fs::copy(file, copy).unwrap();
    }
}
