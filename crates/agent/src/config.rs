//! The agent's flags.

use std::path::PathBuf;
use std::time::Duration;

use backtrail_node::{NodeConfig, parse};

const SMALLEST_POOL: u64 = 1 << 20;
const LARGEST_POOL: u64 = 64 << 30;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "agent")]
pub struct Config {
    #[command(flatten)]
    pub node: NodeConfig,

    /// A folder on tmpfs for the pool and the applications' rings
    #[arg(long, env = "BACKTRAIL_DATA_DIR", value_name = "DIR", default_value = "/dev/shm/backtrail")]
    pub data_dir: PathBuf,

    /// The memory for this host's records, pins and pending triggers. Changing it discards the pool
    #[arg(long, env = "BACKTRAIL_POOL_SIZE", value_name = "SIZE", default_value = "360MiB", value_parser = pool_size)]
    pub pool_size: u64,

    /// Coordinators to dial first. The agent learns the rest from any one of them
    #[arg(long, env = "BACKTRAIL_COORDINATORS", value_name = "HOST:PORT", default_value = "127.0.0.1:7420")]
    #[arg(value_delimiter = ',', value_parser = parse::peer_address)]
    pub coordinators: Vec<String>,

    /// Another name or address by which callers dial this host, with or without a port; repeatable
    #[arg(long = "address", env = "BACKTRAIL_ADDRESS", value_name = "ADDRESS", value_delimiter = ',')]
    pub addresses: Vec<String>,

    /// A TOML file of trigger rules and attributes to redact, read again whenever it changes [default: the
    /// rules.toml beside --config, if there is one]
    #[arg(long, env = "BACKTRAIL_RULES", value_name = "FILE")]
    pub rules: Option<PathBuf>,

    /// The history that the pool is meant to hold. Stored traces are watched this long, and a request that is still
    /// open after half of it is flagged
    #[arg(long, env = "BACKTRAIL_HORIZON", value_name = "DURATION", default_value = "60s", value_parser = horizon)]
    pub horizon: Duration,

    /// Deregister on SIGTERM even while applications use the agent: for a host that never comes back
    #[arg(long, env = "BACKTRAIL_LEAVE_ON_STOP")]
    pub leave_on_stop: bool,

    /// The device by which a hypervisor shows that this machine was restored from a snapshot
    #[arg(long, env = "BACKTRAIL_VMCLOCK", value_name = "FILE", default_value = "/dev/vmclock0")]
    pub vmclock: PathBuf,

    #[command(flatten)]
    pub otlp: backtrail_otlp::Config,

    #[command(flatten)]
    pub kubernetes: Box<crate::shell::pods::Config>,
}

fn pool_size(text: &str) -> Result<u64, String> {
    let size = parse::size(text)?;
    (SMALLEST_POOL..=LARGEST_POOL).contains(&size).then_some(size).ok_or("give a size from 1MiB to 64GiB".into())
}

fn horizon(text: &str) -> Result<Duration, String> {
    let horizon = parse::duration(text)?;
    (1..=86_400).contains(&horizon.as_secs()).then_some(horizon).ok_or("give a duration from 1s to 24h".into())
}
