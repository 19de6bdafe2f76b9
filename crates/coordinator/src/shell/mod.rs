//! The coordinator as a process. Lanes read, decompress and split pieces, the driver keeps the fleet, workers
//! decide, and the store's client packs and sends on the runtime's threads.

mod door;
mod driver;
mod http;
mod inquiries;
mod lanes;
mod link;
mod metrics;
mod strain;
mod workers;

use std::net::{IpAddr, SocketAddr};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use backtrail_model::tier::Identity;
use backtrail_node::{Node, NodeConfig, Role, parse};
use backtrail_rules::MergerConfig;
use backtrail_store_client::StoreClient;
use tokio_util::sync::CancellationToken;

use self::door::Door;
use self::driver::{Driver, Event, Inbox};
use self::lanes::Lanes;
use self::strain::Strain;
use self::workers::Workers;
use crate::ids::MOST_PARTS;
use crate::{Coordinator, LinkId, RouteList, Settings};

#[derive(Clone, Debug, clap::Args)]
#[group(id = "coordinator")]
pub struct Config {
    #[command(flatten)]
    pub node: NodeConfig,
    /// Where agents connect.
    #[arg(long, env = "BACKTRAIL_LISTEN", default_value = "127.0.0.1:7420", value_parser = parse::listen_address)]
    pub listen: SocketAddr,
    /// The address at which agents and other coordinators reach this one. The default is --listen, with this machine's
    /// address on the way to the store nodes in place of 0.0.0.0.
    #[arg(long, env = "BACKTRAIL_ADVERTISE", value_name = "HOST:PORT", value_parser = parse::peer_address)]
    pub advertise: Option<String>,
    /// The store nodes, as host:port.
    #[arg(long, env = "BACKTRAIL_STORES", default_value = "127.0.0.1:7430", value_delimiter = ',', value_parser = parse::peer_address)]
    pub stores: Vec<String>,
    /// The cores to use. Decisions and packing can each use them all. The default is every core, up to 8.
    #[arg(long, env = "BACKTRAIL_THREADS")]
    pub threads: Option<std::num::NonZeroUsize>,
    /// Memory for spans. Past it, pulls are delayed. The process needs up to three times this at its busiest.
    #[arg(long, env = "BACKTRAIL_MEMORY", default_value = "2GiB", value_parser = memory)]
    pub memory: u64,
    /// Traces to collect or keep waiting at once, at about 3 kB each. Past this they are refused, slow ones first.
    #[arg(long, env = "BACKTRAIL_MAX_TRACES", default_value_t = 500_000, value_parser = clap::value_parser!(u32).range(1..=4_000_000))]
    pub max_traces: u32,
    /// How long each trace waits, in case a stock OpenTelemetry SDK that has never exported holds a span of it. A shorter
    /// time declares that every such SDK exports sooner, and 0s that you run none. If that is wrong, a partial trace
    /// can look complete.
    #[arg(long, env = "BACKTRAIL_EXPORT_DELAY", default_value = "6s", value_parser = parse::duration)]
    pub export_delay: Duration,
    /// Declares that a service with a stock SDK is reached only by calls that name it or dial ADDRESS, so that traces
    /// with no such call can be complete. Repeatable. A wrong route can make a partial trace look complete.
    #[arg(long = "route", env = "BACKTRAIL_ROUTE", value_name = "SERVICE[=ADDRESS]")]
    pub routes: Vec<RouteList>,
    /// Declares that every call is traced, and that every proxy marks its replies. A trace whose calls all got direct
    /// replies then skips the roll call, and no other host watches it. If that is untrue, a partial trace can look complete.
    #[arg(long, env = "BACKTRAIL_ALL_CALLS_DIRECT")]
    pub all_calls_direct: bool,
    #[command(flatten)]
    pub merger: MergerConfig,
}

fn memory(text: &str) -> Result<u64, String> {
    Some(parse::size(text)?).filter(|&bytes| bytes >= 1 << 20).ok_or_else(|| "give at least 1MiB".into())
}

impl Config {
    fn cores(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
        self.threads.map_or(cores, std::num::NonZeroUsize::get)
    }

    /// The number of threads that the runtime should have. Each further one wakes with cold caches.
    pub fn worker_threads(&self) -> usize {
        self.cores().isqrt()
    }

    /// At 37,500 traces a second, the links of 2,000 hosts take nearly two cores.
    fn link_threads(&self) -> usize {
        self.worker_threads().max(self.cores().min(8) / 2)
    }
}

/// What to advertise without `--advertise`.
async fn default_address(bound: SocketAddr, stores: &[String]) -> anyhow::Result<String> {
    if !bound.ip().is_unspecified() {
        return Ok(bound.to_string());
    }
    for store in stores {
        if let Ok(ip) = address_towards(store, bound.ip()).await {
            return Ok(SocketAddr::new(ip, bound.port()).to_string());
        }
    }
    anyhow::bail!(
        "--listen {bound} does not say where agents reach this node, and no store has a route: give --advertise"
    )
}

/// Connecting a UDP socket sends nothing, and has the kernel choose the source address.
async fn address_towards(peer: &str, any: IpAddr) -> std::io::Result<IpAddr> {
    let socket = tokio::net::UdpSocket::bind((any, 0)).await?;
    socket.connect(peer).await?;
    Ok(socket.local_addr()?.ip().to_canonical())
}

/// Runs until `shutdown`, then finishes the traces in progress.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let mut node = Node::new(&config.node, Role::Coordinator)?;
    let security = node.security.clone();
    while serve(&config, node, &shutdown).await?.is_continue() {
        tracing::warn!(
            "a key that has lost its name had a link, or the store was only a trial, so this coordinator drops all that it has heard"
        );
        node = Node::new(&config.node, Role::Coordinator)?;
        node.security = security.clone();
    }
    Ok(())
}

/// `Continue` calls for a new start, at which agents offer their traces again.
async fn serve(config: &Config, node: Node, shutdown: &CancellationToken) -> anyhow::Result<ControlFlow<()>> {
    let _keys = node.keep_keys(None)?;
    config.stores.iter().try_for_each(|address| node.security.check_dialable(address))?;
    let listener = node.security.listen(config.listen, &[Role::Agent])?;
    let address = match &config.advertise {
        Some(address) => address.clone(),
        None => default_address(listener.address(), &config.stores).await?,
    };
    node.security.check_dialable(&address).context("--advertise")?;
    let identity = Identity { name: node.name.as_str().into(), address: address.into() };
    let stopped = CancellationToken::new();
    let (store, mut replies) = StoreClient::start(&config.stores, &node);
    let mut resharded = std::pin::pin!(store.until_resharded());
    let (parts, lends_parts) = (config.cores().min(MOST_PARTS), config.cores() > 1);
    let inbox = Arc::new(Inbox::new(parts));
    let mut too_old = std::pin::pin!(store.until_too_old());
    let mut misled = std::pin::pin!(store.until_misled());
    let asked = Arc::clone(&inbox);
    let inquiries = inquiries::Inquiries::new(&inbox);
    tokio::spawn(stopped.clone().run_until_cancelled_owned(inquiries.clone().run()));
    store.serve_drafts(
        Arc::new(move |traces| asked.drafts(traces)),
        Arc::new(move |it| Box::pin(inquiries.clone().answer(it))),
    );
    let http = node.serve_http(http::routes(Arc::clone(&inbox)), stopped.clone())?;
    let mut strain = Strain::new();
    let (door, traffic) = (Door::new(identity.clone(), &node, &inbox), link::Traffic::new(&node.metrics));
    let lanes = Lanes::start(config.link_threads(), &inbox, &door, &traffic, &mut strain)?;
    let core = Coordinator::new(Settings {
        identity,
        cluster_key: node.cluster_key,
        sealer: rand::random(),
        memory: config.memory,
        max_traces: config.max_traces as usize,
        export_delay: config.export_delay,
        routes: config.routes.iter().flat_map(|list| list.0.clone()).collect(),
        all_calls_direct: config.all_calls_direct,
        merger: config.merger,
        parts,
        lends_parts,
        ..Settings::default()
    });
    let workers = Workers::start(if lends_parts { parts } else { 0 }, &inbox, &mut strain)?;
    let stop_driver = shutdown.child_token();
    let driver = Driver::new(core, Arc::clone(&inbox), lanes.clone(), store, node, stop_driver.clone());
    let mut driver = tokio::task::spawn_blocking(move || driver.run(strain, &workers));
    let mut links = 0;
    let mut lane_stopped = std::pin::pin!(lanes.stopped());
    let result = loop {
        tokio::select! {
            incoming = listener.accept() => {
                links += 1;
                lanes.serve(LinkId(links), incoming);
            }
            Some(replies) = replies.recv() => inbox.push(Event::Store(replies)),
            () = &mut lane_stopped => break Err(anyhow::anyhow!("a thread that serves links stopped")),
            too_new = &mut too_old => {
                stop_driver.cancel();
                break Err(too_new.into());
            }
            () = &mut resharded => {
                stop_driver.cancel();
                break Err(anyhow::anyhow!("the store was made anew with another number of shards: start this coordinator again"));
            }
            () = &mut misled => {
                inbox.abandon();
                break driver.await.map(ControlFlow::Continue).context("the coordinator's core stopped");
            }
            result = &mut driver => break result.map(ControlFlow::Break).context("the coordinator's core stopped"),
        }
    };
    stopped.cancel();
    http.stopped().await;
    result
}

#[tokio::test]
async fn a_coordinator_on_every_interface_advertises_its_address_towards_the_store() {
    let any = SocketAddr::from(([0, 0, 0, 0], 7420));
    assert_eq!(default_address(any, &["127.0.0.1:7430".into()]).await.unwrap(), "127.0.0.1:7420");
    assert!(default_address(any, &[]).await.unwrap_err().to_string().ends_with("give --advertise"));
}
