//! An operator's commands for the store nodes: `backtrail stores`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use backtrail_model::ClusterKey;
use backtrail_node::{Role, Security, parse};
use tokio::time::sleep;

use crate::DEFAULT_SHARDS;
use crate::layout::Layout;
use crate::protocol::{Inner, Request};
use crate::rpc::{Dialer, Message};
use crate::view::{Peer, View};

const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, clap::Args)]
#[group(id = "stores-command")]
pub struct Command {
    /// Store nodes' addresses, as in their --advertise
    #[arg(long, env = "BACKTRAIL_STORES", value_name = "HOST:PORT", value_delimiter = ',', global = true)]
    #[arg(default_value = "127.0.0.1:7430", value_parser = parse::peer_address)]
    pub stores: Vec<String>,

    /// The cluster's --cluster-key
    #[arg(long, env = "BACKTRAIL_CLUSTER_KEY", hide_env_values = true, value_name = "HEX", global = true)]
    #[arg(default_value = "0", value_parser = parse::cluster_key)]
    pub cluster_key: ClusterKey,

    /// A store node's --tls-dir
    #[arg(long, env = "BACKTRAIL_TLS_DIR", value_name = "DIR", global = true)]
    pub tls_dir: Option<PathBuf>,

    #[command(subcommand)]
    pub action: Action,
}

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Action {
    /// Make a new cluster of the running nodes in --stores. It does nothing if one is in a cluster already
    Bootstrap {
        /// The number of shards, which can never change
        #[arg(long, default_value_t = DEFAULT_SHARDS)]
        shards: u32,
    },
    /// Move a node's replicas to the others, and wait until it can be stopped
    Remove {
        #[arg(value_name = "HOST:PORT", value_parser = parse::peer_address)]
        address: String,
    },
    /// Stop waiting for a node that is gone for good. What only it held is lost. Never start it on its old data
    Abandon {
        #[arg(value_name = "HOST:PORT", value_parser = parse::peer_address)]
        address: String,
    },
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    let security = Security::new(command.tls_dir.as_deref(), Role::Store).context("--tls-dir")?;
    let view = View::start(Dialer::new(security, command.cluster_key), None, &command.stores);
    while !view.peers().iter().all(|peer| peer.seen().was_tried) {
        sleep(Duration::from_millis(20)).await;
    }
    ensure!(!view.live().is_empty(), "no store node answers: check --stores, --cluster-key and --tls-dir");
    let outcome = match command.action {
        Action::Bootstrap { shards } => bootstrap(&view, shards).await?,
        Action::Remove { address } => remove(&view, address).await?,
        Action::Abandon { address } => abandon(&view, address).await?,
    };
    println!("{outcome}");
    Ok(())
}

async fn tell(peer: &Peer, request: Inner) -> anyhow::Result<()> {
    peer.control.call::<()>(Message::new(&Request::from(request), []), PATIENCE).await?;
    Ok(())
}

fn layout_with(view: &View, address: &str) -> anyhow::Result<Arc<Layout>> {
    let layout = view.layout().context("these nodes are in no cluster")?;
    let members: Vec<_> = layout.members.keys().map(String::as_str).collect();
    ensure!(members.contains(&address), "{address} is not a member; the members are {}", members.join(", "));
    Ok(layout)
}

async fn bootstrap(view: &View, shards: u32) -> anyhow::Result<String> {
    if view.layout().is_some() {
        return Ok("These nodes are in a cluster already. Nothing was changed.".into());
    }
    for peer in view.peers() {
        ensure!(peer.fresh().is_some(), "{} does not answer, and might hold a cluster's data", peer.address);
    }
    let live = view.live();
    let founders: Vec<_> = live.iter().map(|(_, status)| status.address.clone()).collect();
    let tell_all = || {
        let bootstrap = || Inner::Bootstrap { founders: founders.clone(), shards };
        futures::future::join_all(live.iter().map(move |(peer, _)| tell(peer, bootstrap())))
    };
    if let Some(error) = tell_all().await.into_iter().find_map(Result::err) {
        return Err(anyhow!("{error}"));
    }
    // Every disk is prepared, and asking again starts the cluster. A node may hear of it from another first.
    if let Some(Err(error)) = tell_all().await.into_iter().min_by_key(Result::is_err) {
        return Err(anyhow!("{error}"));
    }
    Ok(format!("Made a cluster of {} store nodes with {shards} shards.", founders.len()))
}

async fn remove(view: &View, address: String) -> anyhow::Result<String> {
    let fleet = layout_with(view, &address)?.fleet_group();
    let request = Inner::Remove(address.clone()).into();
    view.call_leader::<Result<(), String>>(fleet, &request, None, PATIENCE)
        .await?
        .map_err(|refusal| anyhow!(refusal))?;
    let mut reported = None;
    loop {
        let is_free = |group| {
            let status = view.leader(group)?.fresh()?;
            let leader = status.replica(group)?;
            let is_out = leader.testimony.membership.nodes().all(|(_, node)| node.addr != address);
            Some(is_out && leader.lead.as_ref()?.is_settled)
        };
        let left = (0..=fleet).filter(|&group| is_free(group) != Some(true)).count();
        if left == 0 {
            return Ok(format!("{address} holds no replica any more, and can be stopped."));
        }
        if reported.replace(left) != Some(left) {
            eprintln!("{left} of {} groups are still moving; this goes on if you interrupt it.", fleet + 1);
        }
        sleep(Duration::from_millis(250)).await;
    }
}

async fn abandon(view: &View, address: String) -> anyhow::Result<String> {
    layout_with(view, &address)?;
    ensure!(view.peer(&address).fresh().is_none(), "{address} still answers: stop it first, or use `remove`");
    let live = view.live();
    for (peer, _) in &live {
        tell(peer, Inner::Abandon(address.clone())).await?;
    }
    Ok(format!("{} store nodes no longer wait for {address}. Empty its data folder before it runs again.", live.len()))
}
