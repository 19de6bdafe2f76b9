//! A store node.

mod answer;
mod clock;
mod context;
mod metrics;
mod notes;
mod priors;
pub mod proxy;
mod readers;
mod store;
mod tally;
mod upkeep;
mod watched;

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use backtrail_api::Api;
use backtrail_node::{Listener, Node, Role, throttled};
pub use clock::WallClock;
pub use context::Context;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::disk::log::{Limits, Log};
use crate::disk::{self, small};
use crate::layout::Layout;
use crate::raft::{Group, founding_entry, log_id};
use crate::{Config, replica, rpc};

const MAX_SHARDS: u32 = 256;
const CLUSTER_FILE: &str = "cluster";
const NOT_JOINED: (StatusCode, &str) =
    (StatusCode::SERVICE_UNAVAILABLE, "{\"error\":\"this store node has not joined a cluster yet\"}\n");

/// Whose data folder this is, and the last layout that the node knew.
#[derive(Serialize, Deserialize)]
struct Cluster {
    address: String,
    layout: Layout,
}

/// Prepares the data folder of one founder of a new cluster. Every founder is given the same `founders` and `shards`.
/// A folder that is already part of a cluster is left alone.
///
/// A node never does this by itself, so one whose folder is lost comes back empty and is rebuilt from the others.
pub fn bootstrap(data_dir: &Path, address: &str, founders: &[String], shards: u32) -> anyhow::Result<()> {
    if data_dir.join(CLUSTER_FILE).exists() {
        return Ok(());
    }
    found(data_dir, lock(data_dir)?, address, founders, shards).map(drop)
}

fn found(dir: &Path, lock: Arc<File>, address: &str, founders: &[String], shards: u32) -> anyhow::Result<Layout> {
    ensure!((1..=MAX_SHARDS).contains(&shards), "a cluster has 1 to {MAX_SHARDS} shards");
    ensure!(founders.iter().any(|founder| founder == address), "{address} is not among the founders");
    let layout = Layout::founding(founders, shards);
    for (nodes, group) in layout.places.iter().zip(0..).filter(|(nodes, _)| nodes.iter().any(|node| node == address)) {
        let log = Log::open(&group_dir(dir, group), Limits { bytes: u64::MAX, age: Duration::MAX }, lock.clone())?;
        if log.last().is_none() {
            log.append(vec![founding_entry(log_id(0, 0, 0), nodes)], || {});
        }
        futures::executor::block_on(log.close());
    }
    small::save(&dir.join(CLUSTER_FILE), &Cluster { address: address.into(), layout: layout.clone() })?;
    Ok(layout)
}

fn group_dir(data_dir: &Path, group: Group) -> std::path::PathBuf {
    data_dir.join(format!("group-{group}"))
}

fn lock(data_dir: &Path) -> anyhow::Result<Arc<File>> {
    let file = disk::create_dir(data_dir).and_then(|()| File::open(data_dir));
    let file = file.with_context(|| format!("cannot use --data-dir {}", data_dir.display()))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another store node is using --data-dir {}", data_dir.display()),
        result => result?,
    }
    if let Err(error) = disk::make_private(data_dir) {
        tracing::warn!(dir = %data_dir.display(), %error, "cannot close the data folder to other users");
    }
    Ok(file.into())
}

/// Runs a store node until `shutdown`, and then hands its groups' leadership to the others.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let node = Node::new(&config.node, Role::Store)?;
    let listener = node.security.listen(config.listen, &[Role::Coordinator, Role::Store]).context("--listen")?;
    ensure!(
        config.advertise.is_some() || !config.listen.ip().is_unspecified(),
        "--listen {} does not say where others reach this node: give --advertise",
        config.listen
    );
    let address = config.advertise.clone().unwrap_or_else(|| listener.address().to_string());
    config.peers.iter().chain([&address]).try_for_each(|peer| node.security.check_dialable(peer))?;
    let lock = lock(&config.data_dir)?;
    let saved = small::load_or_forget::<Cluster>(&config.data_dir.join(CLUSTER_FILE))?;
    if let Some(Cluster { address: owner, .. }) = saved.as_ref().filter(|saved| saved.address != address) {
        bail!("{} belongs to the node at {owner}: advertise that address, or empty it", config.data_dir.display());
    }
    let threads = readers::Readers::start(config.worker_threads())?;
    let readers = threads.handle();
    let context = Context::new(&config, &node, address, lock, readers);
    saved.iter().for_each(|saved| context.view.offer(&saved.layout));
    context.view.export_metrics(&node.metrics);
    metrics::export_lags(&node.metrics, Arc::downgrade(&context));

    let stop = CancellationToken::new();
    let _on_return = (stop.clone().drop_guard(), Untangle(context.clone()));
    tokio::spawn(stop.clone().run_until_cancelled_owned(accept(listener, context.clone(), readers.clone())));
    let joining = async {
        while tokio::time::timeout(Duration::from_secs(5), context.view.wait_for_layout()).await.is_err() {
            let advice = "check --peers, or for a new cluster run `backtrail stores bootstrap`";
            tracing::warn!("this node has no data, and no peer that it reached is in a cluster: {advice}");
        }
    };
    let waiting = shutdown.child_token();
    let unready = node.serve_http(axum::Router::new().fallback(async || NOT_JOINED), waiting.clone())?;
    if shutdown.run_until_cancelled(joining).await.is_none() {
        return Ok(());
    }
    waiting.cancel();
    unready.stopped().await;

    let layout = context.view.wait_for_layout().await;
    tracing::info!(address = context.address, shards = layout.shards(), "the store node is starting");
    let searchers = readers::Readers::for_searches()?;
    let api = Api::new(context.clone(), config.api, &config.data_dir.join("search"), searchers.handle().clone())?;
    api.export_metrics(&node.metrics);
    let http = {
        let _on_their_threads = readers.enter();
        let router = context.router.lock().insert(api.router()).clone();
        node.serve_http(router.layer(from_fn_with_state(context.clone(), proxy::while_slow)), shutdown.clone())?
    };
    *context.api.lock() = Some(api.clone());
    let mut chores = JoinSet::new();
    chores.spawn_on(api.run(shutdown.clone()), readers);
    chores.spawn(upkeep::run(context.clone(), node, shutdown.clone()));
    let keep = |group| {
        let keeping = tokio::spawn(replica::keep(context.clone(), group, stop.clone()));
        async { keeping.await? }
    };
    let leaving = async {
        shutdown.cancelled().await;
        context.stopping.cancel();
        join_all(context.replicas().iter().map(|replica| replica.resign())).await;
        http.stopped().await;
        chores.join_all().await;
        stop.cancel();
        Ok(())
    };
    tokio::try_join!(try_join_all((0..=layout.fleet_group()).map(keep)), leaving).map(drop)
}

/// Lets a context be freed however its node ends: its replicas and its API refer back to it.
struct Untangle(Arc<Context>);

impl Drop for Untangle {
    fn drop(&mut self) {
        self.0.api.lock().take();
        self.0.router.lock().take();
        self.0.replicas().iter().for_each(|replica| self.0.set_replica(replica.group, None));
    }
}

async fn accept(listener: Listener, context: Arc<Context>, readers: Handle) {
    let mut connections = JoinSet::new();
    loop {
        let (incoming, context, readers) = (listener.accept().await, context.clone(), readers.clone());
        while connections.try_join_next().is_some() {}
        connections.spawn(async move {
            let Ok((stream, peer)) = incoming.handshake().await else { return };
            let (is_store, key) = (peer.may_act_as(Role::Store), context.key);
            let served =
                rpc::serve(stream, key, &readers, move |request| context.clone().answer(request, is_store)).await;
            if let Some(error) = served.err().filter(|error| error.kind() == std::io::ErrorKind::InvalidData) {
                throttled!(warn, address = %peer.address, %error, "refused a connection");
            }
        });
    }
}
