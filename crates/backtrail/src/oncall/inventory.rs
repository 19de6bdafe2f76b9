//! `backtrail inventory`: shows or declares which hosts exist.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use backtrail_node::parse;
use serde::Deserialize;
use serde_json::json;

use super::client::{Client, ClientArgs, decode, print_json, through_elections};
use super::text::harmless;

pub const UNCONFIRMED: &str = "The roster may lack hosts since a restore, so traces are unverified. If `backtrail status \
    --all` lists every host, run `backtrail inventory --confirm-roster`.";

#[derive(clap::Args)]
pub struct Args {
    /// Declare that exactly the hosts in this file exist, one name a line, with # before a comment; - is standard input
    #[arg(long, value_name = "FILE")]
    set: Option<PathBuf>,

    /// Read that file as a list of Kubernetes nodes, such as `kubectl get nodes -o json` prints
    #[arg(long, requires = "set")]
    kubernetes: bool,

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

pub async fn run(Args { set, kubernetes, confirm, confirm_roster, client: args }: Args) -> anyhow::Result<()> {
    let client = Client::new(&args)?;
    let answer = match set {
        Some(file) => {
            client.put("inventory", &json!({"hosts": read_names(&file, kubernetes)?, "confirm": confirm})).await?
        }
        // It follows a restore, whose nodes are still moving their leads.
        None if confirm_roster => {
            through_elections(async || client.post("fleet/confirmation", &json!({})).await).await?
        }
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
        false => writeln!(out, "{UNCONFIRMED}")?,
    }
    Ok(())
}

pub(super) fn read_names(file: &Path, is_node_list: bool) -> anyhow::Result<Vec<String>> {
    let text = if file == "-" { std::io::read_to_string(std::io::stdin()) } else { std::fs::read_to_string(file) };
    let text = text.with_context(|| format!("cannot read {} as UTF-8 text", file.display()))?;
    let text = text.trim_start_matches('\u{feff}');
    match is_node_list {
        true => node_names(text).context("this is not a whole list of Kubernetes nodes"),
        false => listed_names(text).with_context(|| file.display().to_string()),
    }
}

fn listed_names(text: &str) -> anyhow::Result<Vec<String>> {
    let text = text.replace("\r\n", "\n");
    let lines = text.split(['\n', '\r']).map(|line| line.split_once('#').map_or(line, |(name, _)| name).trim());
    let parse = |(name, line): (&str, usize)| {
        parse::name(name).map_err(|advice| anyhow!("line {line}: {name:.300?} is no host's name: {advice}"))
    };
    lines.zip(1..).filter(|(name, _)| !name.is_empty()).map(parse).collect()
}

fn node_names(text: &str) -> anyhow::Result<Vec<String>> {
    let list: serde_json::Value = serde_json::from_str(text)?;
    ensure!(list["metadata"]["continue"].as_str().is_none_or(str::is_empty), "it is only the first page");
    let name = |node: &serde_json::Value| {
        ensure!(node["metadata"]["namespace"].is_null(), "it has an object that is no node");
        Ok(node["metadata"]["name"].as_str().context("a node has no name")?.to_owned())
    };
    list["items"].as_array().context("it has no items")?.iter().map(name).collect()
}

#[test]
fn only_a_whole_list_of_nodes_is_an_inventory() {
    let items = r#""items": [{"metadata": {"name": "a"}}, {"metadata": {"name": "b"}}]"#;
    assert_eq!(node_names(&format!(r#"{{"metadata": {{"continue": ""}}, {items}}}"#)).unwrap(), ["a", "b"]);
    let page = format!(r#"{{"metadata": {{"continue": "x"}}, {items}}}"#);
    let pods = r#"{"items": [{"metadata": {"name": "a", "namespace": "default"}}]}"#;
    for text in ["", r#"{"kind": "Status", "code": 403}"#, r#"{"items": [{}]}"#, &page, &page[..60], pods] {
        assert!(node_names(text).is_err(), "{text}");
    }
}

#[test]
fn a_list_of_hosts_reads_the_same_however_it_was_saved() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read = |text: &str| std::fs::write(&file, text).map(|()| read_names(file.path(), false)).unwrap();
    for text in ["a\nb", "\u{feff}a\r\nb\r\n", "a\rb\r", "# Web\n a # rates\n\nb\u{a0}\n"] {
        assert_eq!(read(text).unwrap(), ["a", "b"], "{text:?}");
    }
    assert!(format!("{:#}", read("a\r\nb,c").unwrap_err()).contains("line 2: \"b,c\" is no host's name"));
}
