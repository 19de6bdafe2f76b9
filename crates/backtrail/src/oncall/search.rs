//! `backtrail search`: stored traces, or their kinds of failure.

use std::io::Write;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::Deserialize;

use super::client::{Client, ClientArgs, print_json};
use super::text::{self, harmless, table};

#[derive(clap::Args)]
pub struct Args {
    /// Traces with a span of this service
    #[arg(long, conflicts_with = "kinds")]
    service: Option<String>,

    /// Traces with a span of this name
    #[arg(long, conflicts_with = "kinds")]
    operation: Option<String>,

    /// Traces with a span, gap or trigger on this host
    #[arg(long, conflicts_with = "kinds")]
    host: Option<String>,

    /// Traces with this attribute; it can be repeated
    #[arg(long, value_name = "KEY=VALUE", conflicts_with = "kinds")]
    attribute: Vec<String>,

    /// Traces whose highest trigger has this class
    #[arg(long, value_parser = ["manual", "error", "slow"])]
    class: Option<String>,

    /// Traces with this verdict
    #[arg(long, value_parser = ["complete", "unverified", "partial"])]
    verdict: Option<String>,

    /// Traces of this kind of failure, as --kinds lists it
    #[arg(long, value_name = "ID")]
    kind: Option<String>,

    /// Requests that took at least this long, such as 250ms
    #[arg(long, value_name = "DURATION")]
    min_duration: Option<String>,

    /// Requests that took at most this long
    #[arg(long, value_name = "DURATION")]
    max_duration: Option<String>,

    /// Requests from this time on: 15m (ago), 02:40 (the last such time in UTC), or RFC 3339
    #[arg(long, visible_alias = "since", value_name = "TIME")]
    start: Option<String>,

    /// Requests before this time
    #[arg(long, visible_alias = "until", value_name = "TIME")]
    end: Option<String>,

    /// The most lines to print
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,

    /// Go on from where an earlier search stopped
    #[arg(long, value_name = "NEXT", conflicts_with = "kinds", allow_hyphen_values = true)]
    page: Option<String>,

    /// Group the traces by kind of failure, with counts
    #[arg(long)]
    kinds: bool,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Deserialize)]
pub struct Summary {
    pub trace_id: String,
    pub revision: u32,
    pub verdict: String,
    pub service: String,
    pub operation: String,
    pub start: String,
    pub duration_ns: u64,
    pub span_count: u64,
    pub host_count: u64,
    class: String,
    cause: Cause,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Cause {
    rule: String,
    error: String,
}

impl Cause {
    /// Empty, or starting with a space.
    pub fn in_brackets(&self) -> String {
        match (&*self.rule, &*self.error) {
            ("", "") => String::new(),
            (only, "") | ("", only) => format!(" ({only})"),
            (rule, error) => format!(" ({rule}: {error})"),
        }
    }
}

#[derive(Deserialize)]
struct Kind {
    kind: String,
    class: String,
    service: String,
    operation: String,
    error: String,
    count: u64,
    partial: u64,
    last: String,
}

/// An answer to either request.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Found {
    traces: Vec<Summary>,
    next: Option<String>,
    kinds: Vec<Kind>,
    truncated: bool,
    unreachable_shards: Vec<Unreachable>,
}

#[derive(Deserialize)]
struct Unreachable {
    shard: u32,
    error: String,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&args.client)?;
    let time = |text: &Option<String>| text.as_deref().map(|text| api_time(text, SystemTime::now()));
    let filters = [
        ("service", args.service),
        ("operation", args.operation),
        ("host", args.host),
        ("class", args.class),
        ("verdict", args.verdict),
        ("kind", args.kind),
        ("min_duration", args.min_duration),
        ("max_duration", args.max_duration),
        ("start", time(&args.start)),
        ("end", time(&args.end)),
        ("limit", Some(args.limit.to_string())),
        ("page", args.page),
    ];
    let filters = filters.into_iter().filter_map(|(name, value)| Some((name, value?)));
    let query: Vec<_> = filters.chain(args.attribute.into_iter().map(|pair| ("attribute", pair))).collect();
    let path = if args.kinds { "kinds" } else { "traces" };
    if args.client.json {
        return print_json(client.get(path, &query).await?.error_for_status()?).await;
    }
    let found: Found = client.read(path, &query).await?;
    write!(std::io::stdout(), "{}", found.table())?;
    if let Some(next) = &found.next {
        eprintln!("To go on, add --page {}", harmless(next));
    }
    if found.truncated {
        eprintln!("warning: time ran out, and the oldest traces are not counted");
    }
    for Unreachable { shard, error } in &found.unreachable_shards {
        eprintln!("warning: the traces of shard {shard} are missing from this answer: {}", harmless(error));
    }
    Ok(())
}

impl Found {
    fn table(&self) -> String {
        if !self.kinds.is_empty() {
            let row = |kind: &Kind| {
                let what = format!("{} {}  {}", kind.service, kind.operation, kind.error);
                [
                    kind.count.to_string(),
                    kind.partial.to_string(),
                    kind.class.clone(),
                    text::time(&kind.last),
                    kind.kind.clone(),
                    what,
                ]
            };
            return table(["TRACES", "PARTIAL", "CLASS", "LAST (UTC)", "KIND", "WHAT"], self.kinds.iter().map(row));
        }
        if self.traces.is_empty() {
            return "No trace found.\n".into();
        }
        let row = |trace: &Summary| {
            [
                trace.trace_id.clone(),
                text::time(&trace.start),
                text::duration(trace.duration_ns),
                trace.class.clone(),
                trace.verdict.clone(),
                trace.revision.to_string(),
                format!("{} {}  {}", trace.service, trace.operation, trace.cause.error),
            ]
        };
        table(["TRACE", "START (UTC)", "TOOK", "CLASS", "VERDICT", "REV", "REQUEST"], self.traces.iter().map(row))
    }
}

/// Turns a time of day into the last moment at which it was that time. The API reads every other form.
fn api_time(text: &str, now: SystemTime) -> String {
    const DAY: u64 = 24 * 60 * 60;
    let parts: Option<Vec<u64>> = text.split(':').map(|part| part.parse().ok()).collect();
    let second = match parts.as_deref() {
        Some(&[hour @ ..24, minute @ ..60]) => (hour * 60 + minute) * 60,
        Some(&[hour @ ..24, minute @ ..60, second @ ..60]) => (hour * 60 + minute) * 60 + second,
        _ => return text.into(),
    };
    let now = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let moment = now.saturating_sub((now + DAY - second) % DAY);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(moment)).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_of_day_is_the_last_one_that_has_passed() {
        let now = humantime::parse_rfc3339("2027-01-05T03:00:00Z").unwrap();
        let read = ["02:40", "23:59:30", "3:00", "15m", "25:00"].map(|text| api_time(text, now));
        assert_eq!(read, ["2027-01-05T02:40:00Z", "2027-01-04T23:59:30Z", "2027-01-05T03:00:00Z", "15m", "25:00"]);
    }
}
