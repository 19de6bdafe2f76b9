//! Many hosts' agents on one thread, so that the lab can give a coordinator thousands of links from one machine.
//!
//! A *light* host has a real agent's decisions, rings and links. It takes no OTLP, its pool has no file, and it never
//! rests its thread.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use backtrail_model::TraceId;
use backtrail_node::{Metrics, Node, Role};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::host::Host;
use super::trail_key::TrailKeyFile;
use super::{Shared, http, lock, now, open_in};
use crate::{Config, Memory};

/// Runs a light host for each name, in the folder of that name under `--data-dir`, until one fails. Each serves its
/// `/ready`, `/metrics` and `/api/v1/pins/{id}` under `/hosts/NAME`.
pub async fn run_light_hosts(config: Config, names: Vec<String>) -> Result<()> {
    let mut node = Node::new(&config.node, Role::Agent)?;
    let trail_key = TrailKeyFile::open(&config.node).context("--tls-dir")?.key;
    let (mut hosts, mut running) = (HashMap::new(), JoinSet::new());
    for name in names {
        let config = Config { data_dir: config.data_dir.join(&name), ..config.clone() };
        std::fs::create_dir_all(&config.data_dir).with_context(|| format!("{}", config.data_dir.display()))?;
        node.name.clone_from(&name);
        let memory = Memory::anonymous(config.pool_size as usize).context("--pool-size")?;
        let host = Arc::new(Mutex::new(open_in(memory, &config, &node, trail_key)?));
        running.spawn(take_turns(host.clone()));
        hosts.insert(name, host);
    }
    let _http = node.serve_http(routes(Arc::new(hosts)), CancellationToken::new())?;
    running.join_next().await.context("name at least one host")??;
    bail!("a host needs a new epoch, which a light one cannot take")
}

/// Ends if the host needs a new epoch.
async fn take_turns(shared: Shared) {
    let (mut alarm, mut due_ms) = (pin!(sleep(Duration::ZERO)), 0);
    poll_fn(|context| {
        let mut host = lock(&shared);
        if host.poll_links(context, now()) || now().ms >= due_ms {
            let now = host.drain_for_turn();
            due_ms = host.turn(now);
            if host.needs_new_epoch() {
                return Poll::Ready(());
            }
            if host.poll_links(context, now) {
                due_ms = 0;
            }
        }
        // A record is dated by its drain, so a drain cannot wait for a turn that is far off.
        let (Host { agent, drain, .. }, now_ms) = (&mut *host, now().ms);
        if now_ms >= drain.due_ms() {
            drain.run(agent, &now);
        }
        let wake_ms = if due_ms <= drain.due_ms() + drain.slack_ms() { due_ms } else { drain.due_ms() };
        alarm.as_mut().reset(Instant::now() + Duration::from_millis(wake_ms.saturating_sub(now_ms)));
        if alarm.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

fn routes(hosts: Arc<HashMap<String, Shared>>) -> Router {
    let (for_pins, for_metrics) = (hosts.clone(), hosts.clone());
    let found_if = |holds: bool| if holds { StatusCode::OK } else { StatusCode::NOT_FOUND };
    let ready = async move |Path(name): Path<String>| {
        let mesh_is_up = |host: &Shared| {
            let mesh = &lock(host).mesh;
            mesh.is_whole() && mesh.links.iter().all(|link| link.is_welcome)
        };
        found_if(hosts.get(&name).is_some_and(mesh_is_up))
    };
    let pin = async move |Path((name, id)): Path<(String, String)>| {
        let asked = for_pins.get(&name).zip(id.parse::<TraceId>().ok());
        found_if(asked.is_some_and(|(host, trace)| lock(host).agent.is_pinned(trace)))
    };
    let metrics = async move |Path(name): Path<String>| {
        let (metrics, host) = (Metrics::new(Role::Agent), for_metrics.get(&name).ok_or(StatusCode::NOT_FOUND)?);
        http::register_metrics(&metrics, Arc::downgrade(host), Arc::default());
        Ok::<_, StatusCode>(metrics.render())
    };
    Router::new()
        .route("/hosts/{name}/ready", get(ready))
        .route("/hosts/{name}/api/v1/pins/{id}", get(pin))
        .route("/hosts/{name}/metrics", get(metrics))
}
