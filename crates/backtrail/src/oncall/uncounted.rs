//! The services that keep their hosts `unverified`: their part of `backtrail status`, and `backtrail clear-service`.

use std::io::Write;

use serde::Deserialize;
use serde_json::{Value, json};

use super::client::{Client, ClientArgs, decode};
use super::text::{JsonEscaper, count, harmless, table};

const MOST_NAMED_HOSTS: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The service's name, as `backtrail status` shows it
    name: String,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Deserialize)]
struct Service {
    service: String,
    reason: Option<String>,
    hosts: Vec<String>,
}

#[derive(Deserialize)]
struct Clearing {
    cleared: Vec<String>,
    kept: Vec<String>,
}

fn some_of(hosts: &[String]) -> String {
    let named = hosts[..hosts.len().min(MOST_NAMED_HOSTS)].join(", ");
    match hosts.len().saturating_sub(MOST_NAMED_HOSTS) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

/// Null if the store cannot say, as while it has no coordinator or runs an older release.
pub(super) async fn read(client: &Client) -> Value {
    client.read::<Value>("fleet/uncounted", &[]).await.map(|mut answer| answer["services"].take()).unwrap_or_default()
}

pub(super) fn show(services: &Value, most: usize) -> String {
    let Ok(mut services) = Vec::<Service>::deserialize(services) else {
        return "No coordinator has said which services keep no counts.\n\n".into();
    };
    if services.is_empty() {
        return String::new();
    }
    services.sort_by_key(|it| (it.reason.is_none(), std::cmp::Reverse(it.hosts.len())));
    let row = |it: &Service| {
        let reason = it.reason.as_deref().unwrap_or("a stock SDK, or a plug-in that has logged a warning");
        [it.service.clone(), some_of(&it.hosts), reason.into()]
    };
    let lines = table(["KEEPS NO COUNTS", "HOSTS", "REASON"], services.iter().take(most).map(row));
    let cure =
        "These services keep their hosts unverified. Once one has a sound plug-in, run `backtrail clear-service NAME`.";
    format!("{lines}{}{cure}\n\n", super::status::left_out(services.len(), most))
}

pub async fn clear(Args { name, client: args }: Args) -> anyhow::Result<()> {
    let answer: Value = decode(Client::new(&args)?.post("fleet/clearings", &json!({"service": name})).await?).await?;
    let (Clearing { cleared, kept }, mut out) = (Clearing::deserialize(&answer)?, std::io::stdout());
    if args.json {
        out.write_all(&JsonEscaper::default().pass(format!("{answer}\n").as_bytes()))?;
    } else if !cleared.is_empty() {
        let hosts = count(cleared.len() as u64, "host");
        writeln!(out, "Cleared {} on {hosts}. It is listed again if it exports.", harmless(&name))?;
    }
    anyhow::ensure!(
        kept.is_empty(),
        "{} is still listed on {}. A host clears it only if its agent is up and upgraded, and has not heard from it for one horizon",
        harmless(&name),
        harmless(&some_of(&kept))
    );
    Ok(())
}
