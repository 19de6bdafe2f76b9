//! `backtrail trigger`: collects a trace that nothing flagged.

use std::io::Write;

use backtrail_model::TraceId;

use super::client::{Client, ClientArgs, decode, print_json};
use super::search::Summary;
use super::text::count;
use super::trace::{COLLECTION_TIME, fetch};

#[derive(clap::Args)]
pub struct Args {
    /// The trace's ID, or a whole traceparent
    #[arg(required_unless_present = "search", conflicts_with = "search")]
    id: Option<TraceId>,

    /// Another trace to collect with it, at the lowest priority. Repeatable
    #[arg(long, value_name = "ID", conflicts_with = "search")]
    related: Vec<TraceId>,

    /// Wait until the trace is stored, and fail if it is refused
    #[arg(long)]
    wait: bool,

    #[command(flatten)]
    search: super::keep::Search,

    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(Args { id, related, wait, search, client: args }: Args) -> anyhow::Result<()> {
    let client = Client::new(&args)?;
    let Some(id) = id else { return super::keep::run(&client, search, wait, args.json).await };
    let related: Vec<String> = related.iter().map(ToString::to_string).collect();
    let mut answer =
        client.post("triggers", &serde_json::json!({"trace_id": id.to_string(), "related": related})).await?;
    if wait {
        answer = fetch(&client, id, "", &[("limit", "0".into())], COLLECTION_TIME, args.json).await?;
    }
    if args.json {
        return print_json(answer).await;
    }
    let outcome = match wait {
        true => format!("Stored {}", count(decode::<Summary>(answer).await?.span_count, "span")),
        false => "Triggered".into(),
    };
    Ok(writeln!(std::io::stdout(), "{outcome}. To read it: backtrail trace {id}")?)
}
