//! `backtrail rules`: shows or sets the rules that every host adds to its own.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::Deserialize;
use serde_json::{Value, json};

use super::client::{Client, ClientArgs, decode};
use super::text::{self, JsonEscaper, count, harmless};

/// By then a host has reported, or counts as silent.
const PATIENCE: Duration = Duration::from_secs(20);
/// By then each coordinator has synced several times. It has passed the rules on, and named the hosts that had only just joined.
const SYNCED_AFTER: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// Give every host the rules in this file, beside its own; - is standard input
    #[arg(long, value_name = "FILE")]
    set: Option<PathBuf>,

    /// Let --set stop hiding something
    #[arg(long, requires = "set")]
    confirm: bool,

    /// Change nothing, and say what --set would find wrong with this file
    #[arg(long, value_name = "FILE", conflicts_with = "set")]
    check: Option<PathBuf>,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Answer {
    text: Option<String>,
    set_at: Option<String>,
    unmatched: Vec<String>,
    reveals: Vec<String>,
    hosts: u64,
    behind: Vec<String>,
    ahead: Vec<String>,
    silent: Vec<String>,
    /// The most common comes first.
    own_files: Vec<OwnFile>,
    own_file_rejected: Vec<String>,
}

#[derive(Deserialize)]
struct OwnFile {
    hosts: Vec<String>,
}

fn read(file: &Path) -> anyhow::Result<String> {
    let text = if file == "-" { std::io::read_to_string(std::io::stdin()) } else { std::fs::read_to_string(file) };
    text.with_context(|| format!("cannot read {} as UTF-8 text", file.display()))
}

pub async fn run(Args { set, confirm, check, client: args }: Args) -> anyhow::Result<()> {
    let client = Client::new(&args)?;
    let answer: Value = match set.as_ref().or(check.as_ref()) {
        Some(file) => {
            let request = json!({"text": read(file)?, "confirm": confirm, "dry_run": check.is_some()});
            let answer = decode(client.put("rules", &request).await?).await?;
            if set.is_some() { await_hosts(&client, answer).await } else { answer }
        }
        None => client.read("rules", &[]).await?,
    };
    let (mut out, json, answer) = (std::io::stdout(), format!("{answer}\n"), Answer::deserialize(answer)?);
    let outcome = if set.is_some() { answer.check_hosts() } else { Ok(()) };
    if args.json {
        out.write_all(&JsonEscaper::default().pass(json.as_bytes()))?;
        return outcome;
    } else if check.is_some() {
        return Ok(write!(out, "The file is valid.\n{}", answer.warnings(usize::MAX))?);
    } else if set.is_some() {
        write!(out, "{}", answer.summary(usize::MAX))?;
        return outcome;
    }
    // The text alone goes to standard output, so that it can be edited and set again.
    for line in answer.text.iter().flat_map(|text| text.lines()) {
        writeln!(out, "{}", Vec::from_iter(line.split('\t').map(harmless)).join("\t"))?;
    }
    let none = if answer.text.is_none() { "No rules have been set for the fleet.\n" } else { "" };
    Ok(write!(std::io::stderr(), "{none}{}", answer.summary(usize::MAX))?)
}

/// The last answer, once every live host has the rules or the time is up.
async fn await_hosts(client: &Client, mut answer: Value) -> Value {
    let (began, mut is_done) = (Instant::now(), false);
    tokio::time::sleep(SYNCED_AFTER - BETWEEN_LOOKS).await;
    while !is_done && began.elapsed() < PATIENCE {
        tokio::time::sleep(BETWEEN_LOOKS).await;
        if let Ok(read) = client.read("rules", &[]).await {
            answer = read;
            is_done = Answer::deserialize(&answer).is_ok_and(|it| it.check_hosts().is_ok());
        }
    }
    answer
}

/// For `backtrail status`: its lines and a blank one, or nothing.
pub(super) async fn status(client: &Client, most: usize) -> anyhow::Result<String> {
    let answer = client.get("rules", &[]).await?;
    let lines = decode::<Answer>(answer.error_for_status()?).await?.summary(most);
    Ok(if lines.is_empty() { lines } else { lines + "\n" })
}

impl Answer {
    /// A silent host gets the rules before it sends anything more. If all are silent, the fault may be between them and the store.
    fn check_hosts(&self) -> anyhow::Result<()> {
        let lacking = Vec::from_iter(self.behind.iter().chain(&self.ahead));
        let have_none = self.hosts > 0 && lacking.len() as u64 == self.hosts;
        anyhow::ensure!(
            !have_none && lacking.iter().all(|host| self.silent.contains(host)),
            "the store has the rules, but hosts that may be running do not have them yet: `backtrail rules` shows when they do"
        );
        Ok(())
    }

    fn summary(&self, most: usize) -> String {
        let line = |set_at: &String| {
            let (have, hosts) = (self.hosts.saturating_sub((self.behind.len() + self.ahead.len()) as u64), self.hosts);
            format!("The fleet's rules of {} UTC are on {have} of {}.\n", text::time(set_at), count(hosts, "host"))
        };
        self.set_at.as_ref().map(line).unwrap_or_default() + &self.warnings(most)
    }

    fn warnings(&self, most: usize) -> String {
        let unusual = Vec::from_iter(self.own_files.iter().skip(1).flat_map(|file| file.hosts.iter().cloned()));
        let lists = [
            ("WARNING: these hosts do not have the fleet's present rules", &self.behind),
            ("WARNING: these hosts have later rules than the store, so set the rules again", &self.ahead),
            ("WARNING: these hosts' own rules file has a mistake", &self.own_file_rejected),
            ("These hosts' own rules differ from the most common ones", &unusual),
            ("WARNING: no host has a service that matches", &self.unmatched),
            ("WARNING: these rules no longer hide", &self.reveals),
        ];
        let line = |(title, items): (&str, &Vec<String>)| {
            let more = if items.len() > most { format!(", and {} more", items.len() - most) } else { String::new() };
            format!("{title}: {}{more}\n", harmless(&items[..items.len().min(most)].join(", ")))
        };
        lists.into_iter().filter(|(_, items)| !items.is_empty()).map(line).collect()
    }
}

#[test]
fn setting_rules_succeeds_only_once_every_live_host_has_them() {
    let succeeds = |answer| Answer::deserialize::<Value>(answer).unwrap().check_hosts().is_ok();
    assert!(succeeds(json!({"hosts": 0})) && succeeds(json!({"hosts": 2, "behind": ["a"], "silent": ["a"]})));
    assert!(!succeeds(json!({"hosts": 2, "behind": ["a"]})) && !succeeds(json!({"hosts": 2, "ahead": ["a"]})));
    assert!(!succeeds(json!({"hosts": 2, "behind": ["a", "b"], "silent": ["a", "b"]})));
}
