//! `backtrail-lab replay`: plays a file into a running `backtrail up`.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use backtrail_node::Role;

use crate::api::Api;
use crate::cluster::Manifest;
use crate::load::{Load, ReplayFile, host_name};
use crate::player::{Performance, Player, Setup};
use crate::truth::{Clock, Totals};

const MAX_RING_BYTES: u64 = 128 << 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// JSON Lines, one request a line
    file: PathBuf,

    /// The folder of a running `backtrail up`
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,

    /// Waiting callers dial a proxy, and so do not know their callees' hosts
    #[arg(long)]
    proxied: bool,

    /// Write a JSON line for each trigger here
    #[arg(long, value_name = "FILE")]
    log: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    let agents = Manifest::read(&args.cluster)?.with_role(Role::Agent);
    let read = || ReplayFile::read(BufReader::new(File::open(&args.file)?), agents.len() as u32, args.proxied);
    let load = Arc::new(read().with_context(|| args.file.display().to_string())?);
    if !load.ignored_fields.is_empty() {
        eprintln!("warning: ignoring fields that the replay format does not have: {:?}", load.ignored_fields);
    }
    let create = |path: &PathBuf| File::create(path).with_context(|| format!("cannot write {}", path.display()));
    let mut log = args.log.as_ref().map(create).transpose()?.map(BufWriter::new);

    let player = Arc::new(Player::new(Setup {
        load: load.clone(),
        data_dirs: agents.iter().map(|agent| agent.data_dir.clone()).collect(),
        max_ring_bytes: MAX_RING_BYTES,
        automatic_triggers: false,
        is_mortal: false,
    })?);
    // An agent that is down or paused is not waited for. Its ring keeps what fits until it returns.
    let api = Api::new(reqwest::Client::builder().pool_max_idle_per_host(0), None)?;
    let is_up = futures::future::join_all(agents.iter().map(|agent| api.is_ready(&agent.http))).await;
    player.attach(|host| is_up[host as usize]).await;

    let (sender, mut facts) = tokio::sync::mpsc::unbounded_channel();
    let (clock, threads) = (Clock::starting_in(Duration::from_millis(10)), crate::cores().div_ceil(4).max(2));
    let (_, played) = player.play(Performance {
        clock,
        threads,
        untracked_threads: 0,
        stop_us: u64::MAX / 4,
        may_skip: false,
        shortest_sleep: Duration::from_micros(250),
        remote: None,
        facts: sender,
    });
    let (mut totals, mut triggers) = (Totals::default(), 0);
    while let Some(facts) = facts.recv().await {
        triggers += facts.triggers.len();
        totals.add(facts.totals);
        let Some(log) = &mut log else { continue };
        for trigger in facts.triggers {
            let line = serde_json::json!({
                "trace_id": load.request(trigger.key).trace.to_string(),
                "host": host_name(trigger.host),
                "class": trigger.class,
                "unix_us": clock.start_unix_us + trigger.at_us,
            });
            writeln!(log, "{line}")?;
        }
        log.flush()?;
    }
    played.await?;
    let Totals { requests, visits, spans, lag_max_us, overflowed, .. } = totals;
    println!("Played {requests} requests: {visits} visits, {spans} spans, {triggers} triggers.");
    eprintln!("It took {:.1} s, and was at most {} ms behind.", clock.us() as f64 / 1e6, lag_max_us / 1000);
    if !overflowed.is_empty() {
        eprintln!("warning: rings filled and dropped records on hosts {overflowed:?}");
    }
    Ok(())
}
