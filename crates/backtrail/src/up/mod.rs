//! `backtrail up`: a whole cluster on one machine.

mod children;
pub mod manifest;
pub mod memory;
mod plan;
mod ports;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, ensure};
use backtrail_node::{Role, parse};
use clap::value_parser;
use tokio::signal::unix::SignalKind;

use self::children::Children;
use self::manifest::{Manifest, write_json};
use self::memory::MemoryFolder;
use self::plan::Planner;
use crate::{demo, process};

pub const DEFAULT_DIR: &str = ".backtrail";

#[derive(clap::Args)]
pub struct Args {
    /// The number of agents, named host-0, host-1 and so on
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = value_parser!(u16).range(1..))]
    hosts: u16,

    /// The number of coordinators
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    coordinators: u16,

    /// The number of store nodes [default: 3, or as many as the folder already has]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    stores: Option<u16>,

    /// The number of zones, named zone-0, zone-1 and so on. Each role's nodes take them in turn
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    zones: Option<u16>,

    /// The size of each agent's pool, in /dev/shm
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = parse::size)]
    pool_size: u64,

    /// Where to keep stored traces, logs and cluster.json; a later `up` serves the same traces [default: .backtrail]
    #[arg(long)]
    dir: Option<PathBuf>,

    /// Add six sample services and their traffic
    #[arg(long)]
    demo: bool,

    /// Give the demo a bad deploy, and an instance that turns slow after 15 s
    #[arg(long, requires = "demo")]
    incidents: bool,

    /// Use mutual TLS between the nodes, and make tokens to try in tls/oncall and tls/reader
    #[arg(long)]
    tls: bool,

    /// A file of trigger and redaction rules for every agent
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,

    /// More flags for every agent, split as a shell would
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, value_parser = Words::parse)]
    agent_flags: Vec<Words>,

    /// More flags for every coordinator, as in '--threads 4'
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, value_parser = Words::parse)]
    coordinator_flags: Vec<Words>,

    /// More flags for every store node, as in '--retention 1h'
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, value_parser = Words::parse)]
    store_flags: Vec<Words>,
}

#[derive(Clone)]
struct Words(Vec<String>);

impl Words {
    fn parse(text: &str) -> Result<Self, &'static str> {
        shlex::split(text).map(Self).ok_or("a quote is not closed")
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let stop = process::stop_on(&[SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()])?;
    process::raise_file_limit()?;
    let (dir, _lock) = claim(args.dir.as_deref().unwrap_or(DEFAULT_DIR.as_ref()))?;
    let manifest_path = dir.join(manifest::FILE);
    fs::remove_file(&manifest_path).ok();
    let memory = MemoryFolder::create(&dir)?;
    let mut planner = Planner::new(&args, &dir)?;
    let manifest = planner.plan(&memory.path)?;

    let mut children = Children::new()?;
    let result = stop.run_until_cancelled(serve(manifest, &dir, &mut children)).await;
    say("Stopping.");
    // Each role outlives those that still have work to hand it.
    children.stop(demo::COMMAND).await;
    children.dismiss_agents().await;
    for role in Role::ALL {
        children.stop(role.name()).await;
    }
    fs::remove_file(&manifest_path).ok();
    result.unwrap_or(Ok(()))
}

/// Makes the folder, and keeps any other `up` out of it.
fn claim(dir: &Path) -> anyhow::Result<(PathBuf, File)> {
    let open = || {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir.join("logs"))?;
        std::io::Result::Ok((dir.canonicalize()?, File::open(dir.join("logs"))?))
    };
    let (dir, lock) = open().with_context(|| format!("cannot use {} as the cluster's folder", dir.display()))?;
    ensure!(lock.try_lock().is_ok(), "another `backtrail up` is running in {}: choose another --dir", dir.display());
    Ok((dir, lock))
}

/// Ends only on an error.
async fn serve(mut manifest: Manifest, dir: &Path, children: &mut Children) -> anyhow::Result<()> {
    let start = Instant::now();
    let hosts = manifest.with_role(Role::Agent).count();
    // Agents come last, so that their first dial succeeds and none starts in a backoff.
    let (agents, collectors) = manifest.nodes.split_at_mut(hosts);
    children.start(collectors).await?;
    children.start(agents).await?;
    children.start(&mut manifest.demo).await?;
    write_json(&dir.join(manifest::FILE), &manifest)?;
    say(&greeting(&manifest, dir, start));
    // Dropping this stops the traffic.
    let mut traffic = tokio::task::JoinSet::new();
    if let [gateway, ..] = &manifest.demo[..] {
        let is_found_unasked = dir.ends_with(DEFAULT_DIR);
        let dir_flag = if is_found_unasked {
            String::new()
        } else {
            format!(" --dir {}", shlex::try_quote(&dir.to_string_lossy())?)
        };
        let victim = &manifest.nodes[demo::Service::Rates as usize % hosts];
        say(&demo::instructions(&gateway.http, &dir_flag, &victim.name, victim.pid));
        traffic.spawn(demo::send_traffic(gateway.http.clone()));
    }
    loop {
        let (node, status) = children.next_exit().await;
        say(&format!("{} ended with {status}. Its command in {} starts it again.", node.name, manifest::FILE));
    }
}

fn greeting(manifest: &Manifest, dir: &Path, start: Instant) -> String {
    let [hosts, coordinators, stores] = Role::ALL.map(|role| manifest.with_role(role).collect::<Vec<_>>());
    let (otlp_http, otlp_grpc) = (hosts[0].otlp_http.as_deref(), hosts[0].otlp_grpc.as_deref());
    format!(
        "Backtrail is up after {:.1} s (hosts: {}, coordinators: {}, store nodes: {}). Ctrl-C stops it.\n\n  \
         Web page and API  {}\n  \
         OTLP to host-0    {} (HTTP), {} (gRPC)\n  \
         Nodes and logs    {}\n",
        start.elapsed().as_secs_f64(),
        hosts.len(),
        coordinators.len(),
        stores.len(),
        stores[0].http,
        otlp_http.unwrap_or_default(),
        otlp_grpc.unwrap_or_default(),
        dir.join(manifest::FILE).display(),
    )
}

/// The cluster runs on even if nobody reads its output.
fn say(text: &str) {
    writeln!(std::io::stdout(), "{text}").ok();
}
