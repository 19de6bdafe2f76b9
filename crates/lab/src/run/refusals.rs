//! Refusals must reach an operator who does not use the API: in `backtrail status`, and in the host's log.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::api::Refused;
use crate::cluster::{Site, eventually};
use crate::watch::Subject;

/// Longer than the log's pause between lines.
const PATIENCE: Duration = Duration::from_secs(15);

pub async fn check(site: &Site, subject: &Subject, is_harmed: impl Fn(&str) -> bool) -> Result<()> {
    let are_shown = eventually(PATIENCE, || async { look(site, subject, &is_harmed).await.is_ok() }).await;
    if are_shown { Ok(()) } else { look(site, subject, &is_harmed).await }
}

/// Looks for the ledger's largest row of refusals in both.
async fn look(site: &Site, subject: &Subject, is_harmed: impl Fn(&str) -> bool) -> Result<()> {
    // A ledger that cannot be read is found out later.
    let refusals = subject.ledger().await.map(|(_, refusals)| refusals).unwrap_or_default();
    let rows = refusals.iter().filter_map(|row| Some((row, row.host.as_deref().filter(|host| !is_harmed(host))?)));
    let Some((Refused { class, reason, .. }, host)) = rows.max_by_key(|(row, _)| row.count) else { return Ok(()) };

    let mut status = tokio::process::Command::new(site.product()?);
    let status = status.args(["status", "--all", "--dir"]).arg(&site.dir).kill_on_drop(true).output().await?;
    let is_row = |line: &str| line.split_whitespace().skip(1).eq([class.name(), reason, host]);
    let is_listed = String::from_utf8_lossy(&status.stdout).lines().any(is_row);
    ensure!(is_listed, "`backtrail status` lacks {} {reason} {host}", class.name());

    let log = std::fs::read_to_string(site.logs.join(format!("{host}.log"))).context("the host's log")?;
    let lines =
        log.lines().filter(|line| ["refused", class.name(), reason].iter().all(|word| line.contains(word))).count();
    let seconds = subject.clock.ms() as usize / 1000;
    ensure!((1..=seconds).contains(&lines), "{host} logged {} {reason} {lines} times in {seconds} s", class.name());
    Ok(())
}
