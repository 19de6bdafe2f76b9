//! `backtrail rates`: all requests over time, flagged or not.

use std::io::Write;
use std::time::SystemTime;

use serde::Deserialize;

use super::client::{Client, ClientArgs, print_json};
use super::search::api_times;
use super::text::{self, count, table};

#[derive(clap::Args)]
pub struct Args {
    /// This service's requests. Without it, each request counts where it entered the fleet
    #[arg(long)]
    service: Option<String>,

    /// Requests of this name. A stored trace must have shown it
    #[arg(long)]
    operation: Option<String>,

    /// From this time on: 15m (ago), 02:40 (the last such time in UTC), or RFC 3339
    #[arg(long, visible_alias = "since", value_name = "TIME")]
    start: Option<String>,

    /// Before this time
    #[arg(long, visible_alias = "until", value_name = "TIME")]
    end: Option<String>,

    /// The time that each line covers, from 10s up
    #[arg(long, value_name = "DURATION")]
    step: Option<String>,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Deserialize)]
struct Rates {
    points: Vec<Point>,
    named: bool,
}

#[derive(Deserialize)]
struct Point {
    time: String,
    requests: u64,
    failed: u64,
    p50_ns: Option<u64>,
    p99_ns: Option<u64>,
    slow_ns: Option<u64>,
    complete: bool,
    unattributed: u64,
    unreported_count: u64,
    unreported_hosts: Vec<String>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&args.client)?;
    let (start, end) = api_times(args.start, args.end, SystemTime::now());
    let filters =
        [("service", args.service), ("operation", args.operation), ("start", start), ("end", end), ("step", args.step)];
    let query = Vec::from_iter(filters.into_iter().filter_map(|(name, value)| Some((name, value?))));
    if args.client.json {
        return print_json(client.get("rates", &query).await?.error_for_status()?).await;
    }
    let text = match client.read("rates", &query).await? {
        Rates { named: false, .. } => "No stored trace has this operation, so its rates stay hidden.\n".into(),
        Rates { points, .. } if points.is_empty() => "No request was counted in this time.\n".into(),
        Rates { points, .. } => table(
            ["TIME (UTC)", "REQUESTS", "FAILED", "SHARE", "P50", "P99", "SLOW ABOVE", "LACKS"],
            points.iter().map(Point::row),
        ),
    };
    Ok(write!(std::io::stdout(), "{text}")?)
}

impl Point {
    fn row(&self) -> [String; 8] {
        let share = format!("{:.2}%", 100.0 * self.failed as f64 / self.requests.max(1) as f64);
        let [p50, p99, slow] = [self.p50_ns, self.p99_ns, self.slow_ns].map(|ns| ns.map_or("-".into(), text::duration));
        let lacks = match (self.unreported_count, self.unattributed) {
            _ if self.complete => String::new(),
            (0, 0) => "every host, for some of the time".into(),
            (0, requests) => format!("up to {}", count(requests, "request")),
            (hosts, _) => format!("{}: {}", count(hosts, "host"), self.unreported_hosts.join(", ")),
        };
        [text::time(&self.time), self.requests.to_string(), self.failed.to_string(), share, p50, p99, slow, lacks]
    }
}
