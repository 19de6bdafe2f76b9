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
    step_ns: u64,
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
    counted_ns: u64,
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
        Rates { points, .. } if points.is_empty() => "There are no rates for this time.\n".into(),
        Rates { points, step_ns, .. } => table(
            ["TIME (UTC)", "REQUESTS", "FAILED", "SHARE", "P50", "P99", "SLOW ABOVE", "LACKS"],
            points.iter().map(|point| point.row(step_ns)),
        ),
    };
    Ok(write!(std::io::stdout(), "{text}")?)
}

impl Point {
    fn row(&self, step_ns: u64) -> [String; 8] {
        // A failure after the response may count in a later point than its request.
        let share = format!("{:.2}%", 100.0 * self.failed as f64 / self.requests.max(self.failed).max(1) as f64);
        let [p50, p99, slow] = [self.p50_ns, self.p99_ns, self.slow_ns].map(|ns| ns.map_or("-".into(), text::duration));
        let (uncounted_ns, hosts) = (step_ns.saturating_sub(self.counted_ns), self.unreported_count);
        let lacks = [
            // Time that the clock has passed twice is marked by a millisecond.
            (uncounted_ns >= 1_000_000_000).then(|| format!("every host for {}", text::duration(uncounted_ns))),
            (1..1_000_000_000).contains(&uncounted_ns).then(|| "every host, for some of the time".into()),
            (self.unattributed > 0).then(|| format!("up to {}", count(self.unattributed, "request"))),
            (hosts > 0).then(|| format!("{}: {}", count(hosts, "host"), self.unreported_hosts.join(", "))),
        ];
        let lacks = Vec::from_iter(lacks.into_iter().flatten()).join("; ");
        [text::time(&self.time), self.requests.to_string(), self.failed.to_string(), share, p50, p99, slow, lacks]
    }
}
