//! What surrounds a node: its runtime, logs, limits and signals.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::settings::NodeArgs;

/// Set by `up` to its own process ID. It is not part of a node's command, so a node restarted by hand lives on.
pub const PARENT_VARIABLE: &str = "BACKTRAIL_UP_PID";

#[derive(Clone, Debug, clap::Args)]
pub struct LogArgs {
    /// What to log: a level, or levels by module, as in `warn,backtrail_store=debug`
    #[arg(long, env = "BACKTRAIL_LOG", value_name = "FILTER", default_value = "warn,backtrail=info,openraft=error")]
    #[arg(value_parser = parse_filter)]
    log: Targets,

    /// How to write each log line to standard error
    #[arg(long, env = "BACKTRAIL_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// The library reads an unknown word as a module's name, which would turn a misspelt level into silence.
fn parse_filter(text: &str) -> Result<Targets, &'static str> {
    let is_sound = |part: &str| part.contains('=') || part.parse::<tracing::level_filters::LevelFilter>().is_ok();
    let targets = text.parse().ok().filter(|_| text.split(',').all(is_sound));
    targets.ok_or("give off, error, warn, info, debug or trace, alone or as module=level, with commas between")
}

impl LogArgs {
    fn install(self) {
        let lines = tracing_subscriber::fmt::layer().log_internal_errors(false).with_writer(io::stderr);
        let lines = match self.log_format {
            LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            LogFormat::Json => lines.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(lines).with(self.log).init();
    }
}

pub fn run_node<C: clap::Args>(
    args: NodeArgs<C>,
    runtime: Builder,
    run: impl AsyncFnOnce(C, CancellationToken) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    die_with_parent()?;
    raise_file_limit()?;
    args.log.install();
    block_on(runtime, async { run(args.role, stop_on(&[SignalKind::interrupt(), SignalKind::terminate()])?).await })
}

pub fn block_on(mut runtime: Builder, work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = runtime.enable_all().build().context("cannot start the runtime")?;
    let result = runtime.block_on(work);
    // A name lookup that hangs must not keep a finished process alive.
    runtime.shutdown_timeout(Duration::from_secs(1));
    result
}

/// A token that any of the signals cancels.
pub fn stop_on(signals: &[SignalKind]) -> io::Result<CancellationToken> {
    let stop = CancellationToken::new();
    for &kind in signals {
        let (mut arrivals, stop) = (signal(kind)?, stop.clone());
        tokio::spawn(async move {
            arrivals.recv().await;
            stop.cancel();
        });
    }
    Ok(stop)
}

/// A coordinator has a connection for each host, and the usual soft limit is 1,024.
pub fn raise_file_limit() -> anyhow::Result<()> {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")
}

/// Has the kernel end this process with the `up` that started it, even if that one is killed outright.
pub fn die_with_parent() -> anyhow::Result<()> {
    let Ok(parent) = std::env::var(PARENT_VARIABLE) else { return Ok(()) };
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(rustix::process::getppid() == parent.parse().ok().and_then(Pid::from_raw), "`backtrail up` has ended");
    Ok(())
}
