//! `backtrail keep` and `backtrail delete`, and `backtrail search --delete`.

use std::io::Write;

use anyhow::{bail, ensure};
use backtrail_model::TraceId;
use reqwest::Method;
use serde_json::{Value, json};

use super::client::{Client, ClientArgs, decode};
use super::text::{self, count, harmless};

/// The most that one request deletes.
const PAGE: &str = "1000";

#[derive(clap::Args)]
pub struct KeepArgs {
    /// The trace's ID, or a whole traceparent
    id: TraceId,

    /// Stop keeping it. If it is past its retention, it expires at once
    #[arg(long)]
    release: bool,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub struct DeleteArgs {
    /// The trace's ID, or a whole traceparent
    id: TraceId,

    #[command(flatten)]
    client: ClientArgs,
}

/// Prints the answer, or else what `describe` makes of it. It fails if the trace is absent.
async fn change(
    args: &ClientArgs,
    method: Method,
    (id, path): (TraceId, &str),
    describe: impl Fn(&Value) -> String,
) -> anyhow::Result<()> {
    let answer = Client::new(args)?.call(method, &format!("traces/{id}{path}"), &[]).await?;
    let (is_done, answer): (_, Value) = (answer.status().is_success(), decode(answer).await?);
    if args.json || is_done {
        writeln!(std::io::stdout(), "{}", harmless(&if args.json { answer.to_string() } else { describe(&answer) }))?;
    }
    ensure!(is_done, "trace {id} {}", super::trace::explain(id, &answer));
    Ok(())
}

pub async fn keep(KeepArgs { id, release, client }: KeepArgs) -> anyhow::Result<()> {
    let describe = |answer: &Value| match answer["expires_at"].as_str() {
        Some(time) => format!("Trace {id} expires at {} UTC.", text::time(time)),
        None => format!("Trace {id} is kept until you run: backtrail keep --release {id}"),
    };
    change(&client, if release { Method::DELETE } else { Method::PUT }, (id, "/keep"), describe).await
}

pub async fn delete(DeleteArgs { id, client }: DeleteArgs) -> anyhow::Result<()> {
    change(&client, Method::DELETE, (id, ""), |_| format!("Deleted trace {id}.")).await
}

/// Deletes page after page. It fails if any match may be left.
pub(super) async fn delete_matching(
    client: &Client,
    mut query: Vec<(&str, String)>,
    as_json: bool,
) -> anyhow::Result<()> {
    query.retain(|(name, _)| *name != "limit");
    query.push(("limit", PAGE.into()));
    let (mut deleted, mut page) = (Vec::new(), None);
    let deleting = async {
        loop {
            let query = [query.clone(), Vec::from_iter(page.take())].concat();
            let answer: Value =
                decode(client.call(Method::DELETE, "traces", &query).await?.error_for_status()?).await?;
            deleted.extend(answer["deleted"].as_array().into_iter().flatten().cloned());
            if let Some(error) = answer["unreachable_shards"][0]["error"].as_str() {
                bail!("a shard was not searched, so run this again: {}", harmless(error));
            }
            let Some(next) = answer["next"].as_str() else { return Ok(()) };
            page = Some(("page", next.into()));
        }
    };
    let outcome = deleting.await;
    let told = if as_json {
        json!({"deleted": deleted}).to_string()
    } else {
        format!("Deleted {}.", count(deleted.len() as u64, "trace"))
    };
    writeln!(std::io::stdout(), "{}", harmless(&told))?;
    outcome
}
