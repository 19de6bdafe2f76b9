//! The coordinator as a process. Link tasks read, decompress and split pieces on the runtime's threads, the store's
//! client packs on them too, and one thread of its own runs the core.

mod driver;
mod link;
mod metrics;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use backtrail_node::{Node, NodeConfig, Role, parse};
use backtrail_rules::MergerConfig;
use backtrail_store::StoreClient;
use tokio_util::sync::CancellationToken;

use self::driver::{Driver, Event, Inbox};
use crate::{Coordinator, LinkId, Settings};

#[derive(Clone, Debug, clap::Args)]
#[group(id = "coordinator")]
pub struct Config {
    #[command(flatten)]
    pub node: NodeConfig,
    /// Where agents connect.
    #[arg(long, env = "BACKTRAIL_LISTEN", default_value = "127.0.0.1:7420", value_parser = parse::listen_address)]
    pub listen: SocketAddr,
    /// The store nodes, as host:port.
    #[arg(long, env = "BACKTRAIL_STORES", default_value = "127.0.0.1:7430", value_delimiter = ',', value_parser = parse::peer_address)]
    pub stores: Vec<String>,
    /// Threads for links and compression, beside the one that decides. The default is one for each core, up to 8.
    #[arg(long, env = "BACKTRAIL_THREADS")]
    pub threads: Option<std::num::NonZeroUsize>,
    /// Span bytes to hold before pulls are delayed. The process needs about twice this at its busiest.
    #[arg(long, env = "BACKTRAIL_MEMORY", default_value = "2GiB", value_parser = memory)]
    pub memory: u64,
    /// Traces to collect at once, at about 3 kB each. Slow traces are refused at 70% of this, and errors at 95%.
    #[arg(long, env = "BACKTRAIL_MAX_TRACES", default_value_t = 500_000, value_parser = clap::value_parser!(u32).range(1..=524_288))]
    pub max_traces: u32,
    /// How long to wait for a parent or callee that left no trail, in case a stock OpenTelemetry SDK holds its spans.
    #[arg(long, env = "BACKTRAIL_EXPORT_DELAY", default_value = "6s", value_parser = parse::duration)]
    pub export_delay: Duration,
    #[command(flatten)]
    pub merger: MergerConfig,
}

fn memory(text: &str) -> Result<u64, String> {
    Some(parse::size(text)?).filter(|&bytes| bytes >= 1 << 20).ok_or_else(|| "give at least 1MiB".into())
}

impl Config {
    /// The number of threads that the runtime should have.
    pub fn worker_threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
        self.threads.map_or(cores, std::num::NonZeroUsize::get)
    }
}

/// Runs until `shutdown`, then finishes the traces in progress.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let node = Node::new(&config.node, Role::Coordinator)?;
    config.stores.iter().try_for_each(|address| node.security.check_dialable(address))?;
    let listener = node.security.listen(config.listen, &[Role::Agent])?;
    let stopped = CancellationToken::new();
    let http = node.serve_http(axum::Router::new(), stopped.clone())?;
    let (store, mut replies) = StoreClient::start(&config.stores, &node);
    let core = Coordinator::new(Settings {
        name: node.name.as_str().into(),
        cluster_key: node.cluster_key,
        sealer: rand::random(),
        memory: config.memory,
        max_traces: config.max_traces as usize,
        export_delay: config.export_delay,
        merger: config.merger,
    });
    let traffic = link::Traffic::new(&node.metrics);
    let inbox = Arc::new(Inbox::default());
    let driver = Driver::new(core, Arc::clone(&inbox), store, node, shutdown);
    let mut driver = tokio::task::spawn_blocking(move || driver.run());
    let mut links = 0;
    let result = loop {
        tokio::select! {
            incoming = listener.accept() => {
                links += 1;
                let serve = link::serve(incoming, LinkId(links), Arc::clone(&inbox), traffic.clone());
                tokio::spawn(stopped.clone().run_until_cancelled_owned(serve));
            }
            Some(replies) = replies.recv() => inbox.push(Event::Store(replies)),
            result = &mut driver => break result.context("the coordinator's core stopped"),
        }
    };
    stopped.cancel();
    http.stopped().await;
    result
}
