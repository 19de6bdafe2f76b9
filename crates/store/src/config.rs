//! A store node's settings.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use backtrail_archive::Location;
use backtrail_model::Category;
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

    /// How long a trace is kept after it was stored. With --bucket it may differ by class, as in error=30d,slow=7d. The
    /// value that most store nodes have is used [default: the cluster's last, or 72h]
    #[arg(long, env = "BACKTRAIL_RETENTION", value_name = "DURATION")]
    pub retention: Option<Retention>,

    /// Where old traces move to: s3://NAME/PREFIX, or file:///PATH for a folder that all store nodes share. S3's address
    /// and keys come from the AWS_ variables
    #[arg(long, env = "BACKTRAIL_BUCKET", value_name = "URL")]
    pub bucket: Option<Location>,

    /// How long a trace stays on the nodes' disks before it moves to the bucket
    #[arg(long, env = "BACKTRAIL_MOVE_AFTER", value_name = "DURATION", default_value = "1h", requires = "bucket")]
    #[arg(value_parser = at_least_a_second)]
    pub move_after: Duration,

    /// A trace moves only once it has had no new revision for this long, while its shard could take one. That outlasts its
    /// coordinator's watch, so that late work needs no bucket. Only tests shorten it
    #[arg(long, hide = true, default_value = "2m", value_parser = parse::duration)]
    pub move_once_quiet_for: Duration,

    /// In place of that, for how long the shard must have been able to. It is real time, which a test cannot skip.
    #[arg(skip)]
    pub move_once_served_for: Option<Duration>,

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

    #[command(flatten)]
    pub api: backtrail_api::Config,
}

impl Config {
    /// In a storm the fleet's group keeps one thread for tens of milliseconds at a time. With no second, polls would wait
    /// for that, and the node would be taken for slow (journal/full-size-runs.md).
    pub fn worker_threads(&self) -> usize {
        self.threads.map_or(2, usize::from)
    }

    pub(crate) fn check_bucket(&self) -> anyhow::Result<()> {
        for (class, time) in self.retention.iter().flat_map(|retention| &retention.shorter) {
            let class = class.name();
            ensure!(self.bucket.is_some(), "--retention differs by class, which needs --bucket");
            ensure!(*time >= self.move_after, "--retention of {class} is shorter than --move-after: shorten that too");
        }
        let expires_first = self.retention.as_ref().is_some_and(|retention| retention.longest < self.move_after);
        ensure!(self.bucket.is_none() || !expires_first, "--retention is shorter than --move-after: shorten that too");
        let is_inside = matches!(&self.bucket, Some(Location::Folder(path)) if path.starts_with(std::path::absolute(&self.data_dir)?));
        ensure!(!is_inside, "--bucket is inside --data-dir, and would be lost with it");
        Ok(())
    }
}

/// The value of `--retention`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Retention {
    pub longest: Duration,
    /// The classes that are kept for less time.
    pub shorter: Vec<(Category, Duration)>,
}

impl From<Duration> for Retention {
    fn from(longest: Duration) -> Self {
        Self { longest, shorter: Vec::new() }
    }
}

impl std::str::FromStr for Retention {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if !text.contains('=') {
            return at_least_a_second(text).map(Self::from);
        }
        let nameable = || Category::ALL.into_iter().filter(|class| *class != Category::Undecided);
        let mut all: Vec<(Category, Duration)> = Vec::new();
        for item in text.split(',') {
            let (name, time) = item.split_once('=').ok_or("give one duration, or a list such as error=30d,slow=7d")?;
            let Some(class) = nameable().find(|class| class.name() == name.trim()) else {
                let names = Vec::from_iter(nameable().map(Category::name)).join(", ");
                return Err(format!("name only {names}. Undecided traces are kept as long as errors"));
            };
            if all.iter().any(|(known, _)| *known == class) {
                return Err(format!("name {} only once", class.name()));
            }
            all.push((class, at_least_a_second(time.trim())?));
        }
        if !all.iter().any(|(class, _)| *class == Category::Error) {
            return Err(
                "name error too, as in error=30d,baseline=1d: a class that is left out gets the list's longest time"
                    .into(),
            );
        }
        let longest = all.iter().map(|(_, time)| *time).max().unwrap_or_default();
        all.retain(|(_, time)| *time < longest);
        Ok(Self { longest, shorter: all })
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

#[test]
fn a_retention_is_one_duration_or_one_for_each_named_class() {
    let [week, month] = [7, 30].map(|days| Duration::from_hours(24 * days));
    assert_eq!("7d".parse(), Ok(Retention::from(week)));
    assert_eq!("error=7d".parse(), Ok(Retention::from(week)));
    assert!("baseline=1d".parse::<Retention>().is_err_and(|problem| problem.contains("name error too")));
    assert_eq!("error=30d, slow=7d".parse(), Ok(Retention { longest: month, shorter: vec![(Category::Slow, week)] }));
    for bad in [
        "",
        "7d,error=1d",
        "error=",
        "error=0s",
        "error=1d,error=2d",
        "error=1d,undecided=1d",
        "error=1d,errors=1d",
        "error=1d,",
    ] {
        assert!(bad.parse::<Retention>().is_err(), "{bad}");
    }
}
