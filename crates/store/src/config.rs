//! A store node's settings.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use backtrail_node::{NodeConfig, parse};

/// The number of shards in a new cluster. It spreads evenly over 1, 2, 3, 4, 6 or 12 nodes.
pub const DEFAULT_SHARDS: u32 = 12;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "store")]
pub struct Config {
    #[command(flatten)]
    pub node: NodeConfig,

    /// Where to listen for coordinators and other store nodes
    #[arg(long, env = "BACKTRAIL_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7430")]
    #[arg(value_parser = parse::listen_address)]
    pub listen: SocketAddr,

    /// The address at which other nodes reach this one, which is also its identity [default: --listen]
    #[arg(long, env = "BACKTRAIL_ADVERTISE", value_name = "HOST:PORT", value_parser = parse::peer_address)]
    pub advertise: Option<String>,

    /// The folder for this node's replicas
    #[arg(long, env = "BACKTRAIL_DATA_DIR", value_name = "DIR", value_parser = parse::folder)]
    pub data_dir: PathBuf,

    /// A folder in memory for one small file, by which a node that was killed shows that its disk is current. It must
    /// outlive the process, and never be copied or restored
    #[arg(long, env = "BACKTRAIL_RUN_DIR", value_name = "DIR", default_value = "/dev/shm")]
    pub run_dir: PathBuf,

    /// Store nodes to contact first. The rest of the cluster is learned from them. A cluster of one node takes in only
    /// a node that is named here
    #[arg(long, env = "BACKTRAIL_PEERS", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = parse::peer_address)]
    pub peers: Vec<String>,

    /// How long a trace is kept after it was stored. The value that most store nodes have is used [default: the
    /// cluster's last, or 72h]
    #[arg(long, env = "BACKTRAIL_RETENTION", value_name = "DURATION")]
    #[arg(value_parser = at_least_a_second)]
    pub retention: Option<Duration>,

    /// The most disk to use. Slow traces are refused from 80% of it, errors from 95% [default: all that is free]
    #[arg(long, env = "BACKTRAIL_MAX_DISK", value_name = "SIZE", value_parser = at_least_a_mebibyte)]
    pub max_disk: Option<u64>,

    /// How long a store node may be silent before its replicas are rebuilt on the others
    #[arg(long, env = "BACKTRAIL_REBUILD_AFTER", value_name = "DURATION", default_value = "30s")]
    #[arg(value_parser = at_least_a_second)]
    pub rebuild_after: Duration,

    /// Threads for Raft and ingest. The API has as many again and at least four, and disk work has its own [default: 2]
    #[arg(long, env = "BACKTRAIL_THREADS", value_name = "COUNT")]
    pub threads: Option<std::num::NonZeroUsize>,

    /// Where the hypervisor counts this machine's restores from a snapshot, if it does. After one, the node hears the other
    /// voters before it takes part again
    #[arg(long, env = "BACKTRAIL_VMCLOCK", value_name = "FILE", default_value = "/dev/vmclock0")]
    pub vmclock: PathBuf,

    #[arg(skip)]
    pub wall_clock: crate::WallClock,

    #[arg(skip)]
    pub bucket: Option<crate::BucketConfig>,

    #[command(flatten)]
    pub api: backtrail_api::Config,
}

impl Config {
    /// In a storm the fleet's group keeps one thread for tens of milliseconds at a time. With no second, polls would wait
    /// for that, and the node would be taken for slow (journal/full-size-runs.md).
    pub fn worker_threads(&self) -> usize {
        self.threads.map_or(2, usize::from)
    }
}

fn at_least_a_second(text: &str) -> Result<Duration, String> {
    let duration = parse::duration(text)?;
    if duration < Duration::from_secs(1) { Err("give at least 1s".into()) } else { Ok(duration) }
}

fn at_least_a_mebibyte(text: &str) -> Result<u64, String> {
    let bytes = parse::size(text)?;
    if bytes < 1 << 20 { Err("give at least 1MiB, with its unit, as in 500GB".into()) } else { Ok(bytes) }
}
