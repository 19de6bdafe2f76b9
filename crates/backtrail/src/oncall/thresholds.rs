//! `backtrail thresholds`: what counts as slow, which operations are slower than usual, and whose usual has changed.

use std::cmp::Reverse;
use std::io::Write;

use serde::Deserialize;

use super::client::{Client, ClientArgs, decode, print_json};
use super::text::{duration, table, time};

#[derive(clap::Args)]
pub struct Args {
    /// List only slowdowns, and the lasting changes of the last day
    #[arg(long)]
    news: bool,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Deserialize)]
struct Answer {
    thresholds: Vec<Threshold>,
}

#[derive(Deserialize)]
struct Threshold {
    service: String,
    operation: String,
    slow_ns: u64,
    samples: u64,
    slowdown: Option<Slowdown>,
    changes: Vec<Change>,
}

#[derive(Deserialize)]
struct Slowdown {
    since: String,
    recent_ns: u64,
}

#[derive(Deserialize)]
struct Change {
    time: String,
    from_ns: u64,
    to_ns: u64,
}

pub async fn run(Args { news, client: args }: Args) -> anyhow::Result<()> {
    let path = if news { "thresholds/news" } else { "thresholds" };
    let answer = Client::new(&args)?.get(path, &[]).await?.error_for_status()?;
    if args.json {
        return print_json(answer).await;
    }
    Ok(write!(std::io::stdout(), "{}", rows(&decode::<Answer>(answer).await?.thresholds))?)
}

/// For `backtrail status`: the busiest operations that have news, after a blank line, or nothing.
pub(super) async fn news(client: &Client, most: usize) -> anyhow::Result<String> {
    let Answer { mut thresholds } = client.read("thresholds/news", &[]).await?;
    thresholds.sort_by_key(|threshold| Reverse(threshold.samples));
    Ok(match thresholds.len() {
        0 => String::new(),
        all if all <= most => format!("\n{}", rows(&thresholds)),
        all => format!("\n{}and {} more\n", rows(&thresholds[..most]), all - most),
    })
}

fn rows(thresholds: &[Threshold]) -> String {
    let row = |Threshold { service, operation, slow_ns, slowdown, changes, .. }: &Threshold| {
        let slowdown = slowdown.iter().map(|it| format!("{} since {}", duration(it.recent_ns), time(&it.since)));
        let change = changes.last().map(|&Change { time: ref at, from_ns, to_ns }| {
            let way = if to_ns > from_ns { "rose" } else { "fell" };
            format!("the usual {way} from {} to {} at {}", duration(from_ns), duration(to_ns), time(at))
        });
        let lately = Vec::from_iter(slowdown.map(|text| format!("slower than usual: {text}")).chain(change));
        [service.clone(), operation.clone(), duration(*slow_ns), lately.join("; ")]
    };
    table(["SERVICE", "OPERATION", "SLOW ABOVE", "LATELY (UTC)"], thresholds.iter().map(row))
}

#[test]
fn a_row_tells_of_a_slowdown_and_of_the_last_change() {
    let threshold = serde_json::json!({
        "service": "rates", "operation": "quote", "slow_ns": 874_000_000, "samples": 9,
        "slowdown": {"since": "2027-01-08T12:30:00Z", "recent_ns": 2_000_000_000},
        "changes": [{"time": "2027-01-08T11:00:00Z", "from_ns": 34_000_000, "to_ns": 874_000_000}],
    });
    assert_eq!(
        rows(&[serde_json::from_value(threshold).unwrap()]).lines().last().unwrap(),
        "rates    quote      874 ms      slower than usual: 2.00 s since 2027-01-08 12:30:00; \
         the usual rose from 34.0 ms to 874 ms at 2027-01-08 11:00:00"
    );
}
