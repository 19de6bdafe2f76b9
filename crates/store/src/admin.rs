//! An operator's commands for the store nodes: `backtrail stores`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use backtrail_archive::Location;
use backtrail_model::ClusterKey;
use backtrail_model::version::Version;
use backtrail_node::{Role, Security, parse};
use tokio::time::sleep;

use crate::beat::BEAT;
use crate::layout::{Layout, REPLICAS};
use crate::protocol::{Inner, ReplicaStatus, Request, Status};
use crate::raft::node_id;
use crate::rpc::{Dialer, Message};
use crate::view::{Live, View, Viewer};
use crate::{DEFAULT_SHARDS, Zones, backup};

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
    /// Copy the whole store into a new folder, while it goes on taking writes
    Backup {
        #[arg(value_name = "DIR", value_parser = parse::folder)]
        folder: PathBuf,
    },
    /// Make a new cluster of the empty, running nodes in --stores, with the traces of a backup
    Restore {
        /// A backup, copies of the store nodes' data folders, or the URL of their --bucket
        #[arg(value_name = "DIR", required = true, value_parser = folder_or_bucket)]
        folders: Vec<PathBuf>,

        #[command(flatten)]
        purpose: Purpose,

        /// Restore what is intact, although some of the backup is damaged or missing
        #[arg(long)]
        despite_damage: bool,
    },
    /// Finish an upgrade: store everything in this release's formats. No older release can run afterwards
    RaiseVersion,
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

/// Why a backup is restored. The nodes cannot tell that while the backed-up cluster is down.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(required = true, multiple = false)]
pub struct Purpose {
    /// The new cluster takes the backed-up one's place, and coordinators follow it
    #[arg(long)]
    pub replace: bool,

    /// The new cluster only tests the backup. A coordinator uses it only if its --stores name no other node
    #[arg(long)]
    pub trial: bool,
}

fn folder_or_bucket(text: &str) -> Result<PathBuf, String> {
    parse::folder(text).or_else(|_| text.parse::<Location>().map(|_| text.into()))
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    let security = Security::new(command.tls_dir.as_deref(), Role::Store).context("--tls-dir")?;
    let view = View::start(Dialer::new(security, command.cluster_key), Viewer::Command, &command.stores);
    view.until_all_tried().await;
    view.check_version()?;
    ensure!(!view.live().is_empty(), "no store node answers: check --stores, --cluster-key and --tls-dir");
    let outcome = match command.action {
        Action::Bootstrap { shards } => bootstrap(&view, shards).await?,
        Action::Backup { folder } => backup::save(&view, &folder).await?,
        Action::Restore { folders, purpose, despite_damage } => {
            let advice = "stop every store node, and start those in --stores with empty folders";
            let founders = founders(&view)?.with_context(|| format!("these nodes are in a cluster: {advice}"))?;
            match folders.iter().filter_map(|it| it.to_str()).find(|it| it.parse::<Location>().is_ok()) {
                Some(url) => {
                    ensure!(folders.len() == 1, "a bucket has the whole store, so name no other folder");
                    let dir = tempfile::tempdir().context("cannot make a temporary folder")?;
                    let lack = backup::published::download(url, dir.path()).await?;
                    let done =
                        backup::restore(founders, vec![dir.path().into()], purpose.trial, despite_damage).await?;
                    format!("{done} {lack}")
                }
                None => backup::restore(founders, folders, purpose.trial, despite_damage).await?,
            }
        }
        Action::RaiseVersion => raise_version(&view).await?,
        Action::Remove { address } => remove(&view, address).await?,
        Action::Abandon { address } => abandon(&view, address).await?,
    };
    println!("{outcome}");
    Ok(())
}

/// `also` says whether an address that is no member will do.
fn layout_with(view: &View, address: &str, also: impl Fn(&Layout) -> bool) -> anyhow::Result<Arc<Layout>> {
    let layout = view.layout().context("these nodes are in no cluster, or not in the same one")?;
    let members: Vec<_> = layout.members.keys().map(String::as_str).collect();
    let is_known = members.contains(&address) || also(&layout);
    ensure!(is_known, "{address} is not a member; the members are {}", members.join(", "));
    Ok(layout)
}

/// The nodes of a new cluster, or `None` if one is in a cluster already.
fn founders(view: &View) -> anyhow::Result<Option<Vec<Live>>> {
    if view.layout().is_some() || view.live().iter().any(|(_, status)| status.cluster.is_some()) {
        return Ok(None);
    }
    for peer in view.peers() {
        ensure!(peer.fresh().is_some(), "{} does not answer, and might hold a cluster's data", peer.address);
    }
    for (_, status) in view.live() {
        let (name, release) = (&status.name, &status.build.release);
        let advice = "a new cluster's nodes and this command must be of one release";
        ensure!(status.build.format_version == Version::NEWEST, "{name} runs {release}: {advice}");
    }
    Ok(Some(view.live()))
}

pub(crate) fn addresses_and_zones(nodes: &[Live]) -> (Vec<String>, Zones) {
    let zones = nodes.iter().filter_map(|(_, it)| Some((it.address.clone(), it.zone.clone()?))).collect();
    (nodes.iter().map(|(_, status)| status.address.clone()).collect(), zones)
}

async fn bootstrap(view: &View, shards: u32) -> anyhow::Result<String> {
    let Some(live) = founders(view)? else {
        return Ok("These nodes are in a cluster already. Nothing was changed.".into());
    };
    let (founders, zones) = addresses_and_zones(&live);
    let tell_all = |start| {
        let bootstrap = Inner::Bootstrap { founders: founders.clone(), zones: zones.clone(), shards, start };
        let request = Message::new(&Request::from(bootstrap), []);
        futures::future::join_all(live.iter().map(move |(peer, _)| peer.control.call::<()>(request.clone(), PATIENCE)))
    };
    if let Some(error) = tell_all(false).await.into_iter().find_map(Result::err) {
        return Err(anyhow!("{error}"));
    }
    // One founder that starts is enough, since the others hear of the cluster from it.
    if let Some(Err(error)) = tell_all(true).await.into_iter().min_by_key(Result::is_err) {
        return Err(anyhow!("{error}"));
    }
    Ok(format!("Made a cluster of {} store nodes with {shards} shards.", founders.len()))
}

async fn raise_version(view: &View) -> anyhow::Result<String> {
    let layout = view.layout().context("these nodes are in no cluster, or not in the same one")?;
    let (from, to) = (layout.cluster_version, Version::NEWEST);
    if from == to {
        return Ok(format!("The cluster version is {to} already. Nothing was changed."));
    }
    view.call_leader::<Result<(), String>>(layout.fleet_group(), &Inner::RequireVersion(to).into(), None, PATIENCE)
        .await
        .map_err(|error| anyhow!("{error}; {}", stall_advice(view)))?
        .map_err(|refusal| anyhow!("{}", refusal.escape_debug()))?;
    let began = Instant::now();
    while view.cluster_version() < to {
        let waiting = "the raise has begun, and ends by itself once every store node has saved it";
        ensure!(began.elapsed() < PATIENCE, "{waiting}; {}", stall_advice(view));
        sleep(BEAT / 4).await;
    }
    Ok(format!("Raised the cluster version from {from} to {to}."))
}

async fn remove(view: &View, address: String) -> anyhow::Result<String> {
    let layout = layout_with(view, &address, |layout| layout.bars.contains_key(&address))?;
    let (fleet, request) = (layout.fleet_group(), Inner::Remove(address.clone()).into());
    if layout.members.contains_key(&address) {
        view.call_leader::<Result<(), String>>(fleet, &request, None, PATIENCE)
            .await
            .map_err(|error| anyhow!("{error}; {}", stall_advice(view)))?
            .map_err(|refusal| anyhow!(refusal))?;
    }
    let (mut reported, mut led) = (None, Instant::now());
    loop {
        let left = view.groups_with(&address);
        if left.is_empty() {
            let nodes = view.layout().map_or(0, |layout| layout.active().count());
            let warning = format!(" Each group now has at most {nodes} of its {REPLICAS} replicas: add a node.");
            let warning = if nodes < REPLICAS { &warning } else { "" };
            return Ok(format!("{address} holds no replica any more, and can be stopped.{warning}"));
        }
        let leaderless = left.iter().filter(|&&group| view.leader(group).is_none()).count();
        if leaderless == 0 {
            led = Instant::now();
        }
        ensure!(
            led.elapsed() < PATIENCE,
            "{address} is marked as leaving, but {leaderless} groups have no quorum to drop it; {}",
            stall_advice(view)
        );
        let progress = (left.len(), silent_members(view, None));
        if reported.replace(progress.clone()).as_ref() != Some(&progress) {
            let (left, silent) = progress;
            let silent = if silent.is_empty() { silent } else { format!(", and may be waiting for {silent}") };
            eprintln!("{left} of {} groups are still moving{silent}; this goes on if you interrupt it.", fleet + 1);
        }
        sleep(Duration::from_millis(250)).await;
    }
}

/// The members that do not answer and have not been abandoned, as a list for people.
fn silent_members(view: &View, but: Option<&String>) -> String {
    let Some(layout) = view.layout() else { return String::new() };
    let declared: Vec<_> = view.live().iter().flat_map(|(_, status)| status.declared.clone()).collect();
    let but: Vec<_> = declared.iter().map(|(node, _)| node).chain(but).collect();
    let is_silent =
        |node: &&String| !but.contains(node) && !layout.is_abandoned(node) && view.peer(node).fresh().is_none();
    layout.members.keys().filter(is_silent).cloned().collect::<Vec<_>>().join(", ")
}

fn stall_advice(view: &View) -> String {
    match silent_members(view, None) {
        silent if silent.is_empty() => "every member answers, so see the nodes' logs".into(),
        silent => format!("start {silent} again, or `abandon` each that is gone for good"),
    }
}

async fn abandon(view: &View, address: String) -> anyhow::Result<String> {
    let live = view.live();
    let is_awaited = |(_, status): &(_, Arc<Status>)| {
        let is_in = |replica: &ReplicaStatus| replica.members.contains(&node_id(&address));
        status.rumoured.contains(&address) || status.replicas.iter().flatten().any(is_in)
    };
    layout_with(view, &address, |layout| layout.bars.contains_key(&address) || live.iter().any(is_awaited))?;
    ensure!(view.peer(&address).fresh().is_none(), "{address} still answers: stop it first, or use `remove`");
    let running = live.iter().map(|(_, status)| status.address.clone()).collect();
    let request = Message::new(&Request::from(Inner::Abandon { address: address.clone(), running }), []);
    for (peer, _) in &live {
        peer.control.call::<()>(request.clone(), PATIENCE).await?;
    }
    let advice = match silent_members(view, Some(&address)) {
        silent if silent.is_empty() => silent,
        silent => format!(" A group that has lost its quorum still waits for {silent}: start or abandon each."),
    };
    Ok(format!(
        "{} store nodes no longer wait for {address}. Empty its data folder before it runs again, or else take it out \
         of the others' --peers.{advice}",
        live.len()
    ))
}
