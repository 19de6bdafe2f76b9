//! A store node.

mod absence;
mod answer;
mod audit;
mod bucket;
mod certificates;
mod clock;
mod context;
mod drafts;
mod folder;
pub mod glance;
pub mod mandate;
mod members;
mod metrics;
mod notes;
mod passing;
mod priors;
pub mod proxy;
mod readers;
mod reads;
mod restoring;
mod retention;
pub mod salvage;
mod sharing;
mod store;
mod tally;
pub mod triggered;
mod upkeep;
mod versions;
mod watched;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use backtrail_api::Api;
use backtrail_node::{Listener, Node, Role, throttled};
pub use bucket::NodeBucket;
pub use clock::{TimeMemory, WallClock, boot_id};
pub use context::Context;
pub use folder::{Owner, bootstrap, bootstrap_in_zones, founding_layout, group_dir};
use futures::future::{join_all, try_join_all};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::{Config, replica, rpc};

const NOT_JOINED: (StatusCode, &str) =
    (StatusCode::SERVICE_UNAVAILABLE, "{\"error\":\"this store node has not joined a cluster yet\"}\n");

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
    config.check_bucket()?;
    config.peers.iter().chain([&address]).try_for_each(|peer| node.security.check_dialable(peer))?;
    let lock = folder::lock(&config.data_dir)?;
    folder::finish_move_in(&config.data_dir.join(restoring::STAGING_DIR), &config.data_dir)?;
    let saved = Owner::load(&config.data_dir)?;
    if let Some(Owner { address: owner, .. }) = saved.as_ref().filter(|saved| saved.address != address) {
        bail!("{} belongs to the node at {owner}: advertise that address, or empty it", config.data_dir.display());
    }
    let threads = readers::Readers::start(config.worker_threads())?;
    let readers = threads.handle();
    let context = Context::new(&config, &node, address, lock, readers)?;
    context.recall(saved, &config.peers);
    context.view.export_metrics(&node.metrics);
    metrics::export_lags(&node.metrics, Arc::downgrade(&context));
    metrics::export_zones(&node.metrics, Arc::downgrade(&context));

    node.security.follow_time(context.agreed_time());
    let _keys = node.keep_keys(Some(context.registrar()))?;
    let stop = CancellationToken::new();
    let _on_return = (stop.clone().drop_guard(), Untangle(context.clone()));
    tokio::spawn(stop.clone().run_until_cancelled_owned(accept(listener, context.clone(), readers.clone())));
    let reason = tokio::select! {
        reason = context.until_expelled() => reason,
        reason = context.until_bucket_is_foreign() => bail!(reason),
        result = serve(config, node, &context, readers, shutdown.clone(), &stop) => return result,
    };
    // It serves no more, but the other voters may have yet to hear it.
    bail!(shutdown.run_until_cancelled(context.salvage()).await.map_or_else(
        || format!("{reason}. It may not have handed over all that it stored alone, so start it once more first"),
        |outcome| format!("{reason}{outcome}")
    ))
}

/// Waits for a cluster, and then runs the replicas and the API.
async fn serve(
    config: Config,
    node: Node,
    context: &Arc<Context>,
    readers: &Handle,
    shutdown: CancellationToken,
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    // Whatever this has started ends with it, however it ends.
    let shutdown = shutdown.child_token();
    let _on_return = shutdown.clone().drop_guard();
    let joining = async {
        while tokio::time::timeout(Duration::from_secs(5), context.view.wait_for_layout()).await.is_err() {
            let advice = "check --peers, or, only if no node holds data, run `backtrail stores bootstrap` or `restore`";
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
    context.end_restore(layout.cluster).await.context("cannot take in the restored logs")?;
    context.save_layout().await.ok();
    tracing::info!(address = context.address, cluster = %layout.cluster, shards = layout.shards(), "the store node is starting");
    let searchers = readers::Readers::for_searches()?;
    let rates = backtrail_api::Rates::open(config.data_dir.join("rates"), node.cluster_key);
    let api =
        Api::new(context.clone(), config.api, &config.data_dir.join("search"), rates, searchers.handle().clone())?;
    api.export_metrics(&node.metrics);
    context.search_bytes.get_or_init(|| api.search_bytes());
    let http = {
        let _on_their_threads = readers.enter();
        let router = context.router.lock().insert(api.router().merge(certificates::routes(context.clone()))).clone();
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
        context.shed_silent_voters().await;
        context.stopping.cancel();
        join_all(context.replicas().iter().map(|replica| replica.resign())).await;
        http.stopped().await;
        chores.join_all().await;
        context.save_layout().await.ok();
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
            let (caller, key, address) = (Arc::new(peer.clone()), context.key, context.address.clone());
            let served =
                rpc::serve(stream, key, &address, &readers, crate::disk::pack_buffer, move |request, cluster| {
                    context.clone().answer(request, cluster, caller.clone())
                })
                .await;
            if let Some(error) = served.err().filter(|error| error.kind() == std::io::ErrorKind::InvalidData) {
                throttled!(warn, address = %peer.address, %error, "refused a connection");
            }
        });
    }
}
