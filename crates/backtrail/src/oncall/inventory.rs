//! `backtrail inventory`: shows or declares which hosts exist.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Deserialize;
use serde_json::json;

use super::client::{Client, ClientArgs, decode, print_json};
use super::text::harmless;

#[derive(clap::Args)]
pub struct Args {
    /// Declare that exactly the hosts in this file exist, one name a line; - is standard input
    #[arg(long, value_name = "FILE")]
    set: Option<PathBuf>,

    /// Let --set drop many hosts at once
    #[arg(long, requires = "set")]
    confirm: bool,

    /// Declare, after a restore, that `backtrail status` lists every host
    #[arg(long, conflicts_with = "set")]
    confirm_roster: bool,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Deserialize)]
struct Inventory {
    hosts: Option<Vec<String>>,
    expected: Vec<String>,
    unlisted: Vec<String>,
    roster_confirmed: bool,
}

pub async fn run(Args { set, confirm, confirm_roster, client: args }: Args) -> anyhow::Result<()> {
    let client = Client::new(&args)?;
    let answer = match set {
        Some(file) => client.put("inventory", &json!({"hosts": read_names(&file)?, "confirm": confirm})).await?,
        None if confirm_roster => client.post("fleet/confirmation", &json!({})).await?,
        None => client.get("inventory", &[]).await?.error_for_status()?,
    };
    if args.json {
        return print_json(answer).await;
    }
    let Inventory { hosts, expected, unlisted, roster_confirmed } = decode(answer).await?;
    let mut out = std::io::stdout();
    match hosts {
        Some(hosts) => writeln!(out, "Hosts in the inventory: {}", hosts.len())?,
        None => writeln!(out, "No inventory has been declared.")?,
    }
    let lists = [("In doubt until their agents register", expected), ("In the fleet, but not in it", unlisted)];
    for (title, names) in lists.into_iter().filter(|(_, names)| !names.is_empty()) {
        writeln!(out, "{title}: {}", harmless(&names.join(", ")))?;
    }
    match roster_confirmed {
        true if confirm_roster => writeln!(out, "The roster is confirmed.")?,
        true => {}
        false => writeln!(out, "The roster may lack hosts, so no trace is complete. Use --set or --confirm-roster.")?,
    }
    Ok(())
}

fn read_names(file: &Path) -> anyhow::Result<Vec<String>> {
    let text = if file == "-" { std::io::read_to_string(std::io::stdin()) } else { std::fs::read_to_string(file) };
    let text = text.with_context(|| format!("cannot read {}", file.display()))?;
    Ok(text.lines().map(str::trim).filter(|name| !name.is_empty()).map(String::from).collect())
}
