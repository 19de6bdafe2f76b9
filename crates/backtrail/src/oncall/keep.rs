//! `backtrail trigger` with no ID: the hosts search their pools.

use std::io::Write;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::client::{Client, decode};
use super::search::api_times;
use super::text::{self, JsonEscaper, count, harmless};
use super::trace::{COLLECTION_TIME, fetch};

#[derive(clap::Args, Serialize)]
#[group(id = "search")]
#[command(next_help_heading = "Searching the hosts, in place of an ID")]
pub struct Search {
    /// Requests with such an attribute: key=value, key!=value, key^=prefix, or key>5 with <, <=, > or >=. Repeatable
    #[arg(long = "attribute", value_name = "FILTER")]
    attributes: Vec<String>,

    /// Only this service's spans are searched
    #[arg(long)]
    service: Option<String>,

    /// Requests with a span of this name
    #[arg(long)]
    operation: Option<String>,

    /// That span lasted at least this long, such as 250ms
    #[arg(long, value_name = "DURATION")]
    min_duration: Option<String>,

    /// Requests from this time on: 30s (ago), 02:40:10 or RFC 3339
    #[arg(long, value_name = "TIME")]
    since: Option<String>,

    /// Requests before this time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,

    /// The most requests to keep, newest first [default: 100]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,

    /// Keep a random sample of the healthy requests, for `search --distinctive` to compare with
    #[arg(long)]
    baseline: bool,
}

#[derive(Deserialize)]
struct Kept {
    trace_ids: Vec<String>,
    more: bool,
    searched_hosts: u64,
    unanswered_hosts: Vec<String>,
    unfinished_hosts: Vec<Unfinished>,
}

#[derive(Deserialize)]
struct Unfinished {
    host: String,
    searched_back_to: String,
}

pub async fn run(client: &Client, mut search: Search, waits: bool, is_json: bool) -> anyhow::Result<()> {
    (search.since, search.until) = api_times(search.since, search.until, SystemTime::now());
    let answer: serde_json::Value = decode(client.post("triggers", &serde_json::to_value(&search)?).await?).await?;
    let (kept, mut out) = (Kept::deserialize(&answer)?, std::io::stdout());
    if is_json {
        out.write_all(&JsonEscaper::default().pass(answer.to_string().as_bytes()))?;
        writeln!(out)?;
    } else {
        kept.trace_ids.iter().try_for_each(|id| writeln!(out, "{}", harmless(id)))?;
        kept.explain(search.baseline);
    }
    for id in kept.trace_ids.iter().filter(|_| waits) {
        fetch(client, id.parse()?, "", &[("limit", "0".into())], COLLECTION_TIME, false).await?;
    }
    Ok(())
}

impl Kept {
    fn explain(&self, is_sample: bool) {
        let hosts = count(self.searched_hosts, "host");
        match self.trace_ids.len() as u64 {
            0 => eprintln!(
                "No request matched on {hosts}. A host holds about a minute of requests, and redacted values match nothing."
            ),
            found => eprintln!(
                "Triggered {} after searching {hosts}. To read one: backtrail trace ID",
                count(found, "request")
            ),
        }
        if self.more && !is_sample {
            eprintln!("warning: older requests match too. Narrow the search, or raise --limit");
        }
        if !self.unanswered_hosts.is_empty() {
            eprintln!("warning: these hosts did not answer: {}", harmless(&self.unanswered_hosts.join(", ")));
        }
        for Unfinished { host, searched_back_to } in &self.unfinished_hosts {
            let (host, time) = (harmless(host), harmless(&text::time(searched_back_to)));
            eprintln!("warning: {host} ran out of time at {time}. To go on from there, give --until");
        }
    }
}
