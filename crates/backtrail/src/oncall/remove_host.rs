//! `backtrail remove-host`: says that a silent host is gone, so that traces stop listing it.

use std::io::Write;

use super::client::{Client, ClientArgs, print_json};
use super::text::harmless;

#[derive(clap::Args)]
pub struct Args {
    /// The host's name, as `backtrail status` shows it
    name: String,

    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(Args { name, client: args }: Args) -> anyhow::Result<()> {
    let answer = Client::new(&args)?.post("fleet/removals", &serde_json::json!({"host": name})).await?;
    if args.json {
        return print_json(answer).await;
    }
    Ok(writeln!(std::io::stdout(), "Removed {}. It joins again if its agent comes back.", harmless(&name))?)
}
