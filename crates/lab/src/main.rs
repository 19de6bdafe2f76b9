//! The `backtrail-lab` program.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail};
use backtrail_lab::{machines, replay, run, slow_disk, stock};
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, faults and checking for Backtrail. Exits with 1 on a violation, and with 2 if the run could not be made
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Play a file of requests through the SDK into a running `backtrail up`
    Replay(replay::Args),
    /// Start a cluster, load it, inject a scenario's faults and check every promise
    Run(Box<run::Args>),
    /// As `run storm-stock`: a storm in a fleet of stock SDKs, where a quarter of the requests survive an inner error
    StormStock(stock::Args),
    /// As `run storm-mixed`: the same, where every second service has Backtrail's SDK
    StormMixed(stock::Args),
    /// Do one machine's share of a run across many; give each the same flags but --index
    Machine(Box<machines::Args>),
    /// Write the certificates and the token for a run across machines
    Credentials { dir: PathBuf },
    /// Play the applications that `run` is going to kill
    #[command(hide = true)]
    Play { part: PathBuf },
    /// Run a store node on a disk that can be made slow
    #[command(hide = true)]
    SlowDisk(slow_disk::Args),
}

/// Tells whether the command found nothing wrong. A signal drops the work, which cleans up after itself.
async fn execute(command: Command) -> Result<bool> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let work = async {
        match command {
            Command::Replay(args) => replay::run(args).await.map(|()| true),
            Command::Run(args) => run::run(*args).await,
            Command::StormStock(args) => stock::run(args, false).await,
            Command::StormMixed(args) => stock::run(args, true).await,
            Command::Machine(args) => machines::run(*args).await,
            Command::Credentials { dir } => machines::credentials::write(&dir).map(|()| true),
            Command::Play { part } => run::play(&part).await.map(|()| true),
            Command::SlowDisk(args) => slow_disk::run(args).map(|()| true),
        }
    };
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        passed = work => passed,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
        _ = hangup.recv() => bail!("hung up"),
    }
}

#[tokio::main]
async fn main() -> ExitCode {
    let mut words = Vec::from_iter(std::env::args_os());
    // These scenarios have flags of their own.
    if matches!(&words[..], [_, run, name, ..] if run == "run" && stock::SCENARIOS.iter().any(|own| name == own)) {
        words.remove(1);
    }
    match execute(Command::parse_from(words)).await {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
