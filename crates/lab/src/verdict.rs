//! The end of every run, on one machine or many: wait, read everything back, judge it, and write the report.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::value_parser;
use futures::future::join_all;

use crate::check::audit::Audit;
use crate::check::deadlines::{self, DEADLINE_MS};
use crate::check::expectations::Evidence;
use crate::check::misses::Misses;
use crate::check::{Circumstances, Harm, Promise, ledger};
use crate::cluster::eventually;
use crate::report::{Cost, Report, Setting};
use crate::scenario::Expect;
use crate::truth::Totals;
use crate::usage::Timeline;
use crate::watch::{Sighting, Subject, Watched};

/// How long after a load its last traces may take to settle: a seal's deadline, and a late offer's.
const SETTLE: Duration = Duration::from_secs(25);
const STORE_RETURN: Duration = Duration::from_secs(60);

/// How much is judged.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Checking {
    /// Judge answers only, and no deadline or rate: for a machine that is small or busy
    #[arg(long)]
    pub untimed: bool,

    /// Read back only one trace in this many
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    check_one_in: u16,

    /// Stop reading back after this long. The report says what share was checked
    #[arg(long, value_name = "N", default_value_t = 300, value_parser = value_parser!(u32).range(1..))]
    check_seconds: u32,
}

pub struct Trial {
    pub subject: Arc<Subject>,
    pub watched: Watched,
    pub circumstances: Circumstances,
    pub setting: Setting,
    pub timeline: Timeline,
    pub expects: Vec<Expect>,
    pub delays: bool,
    pub checking: Checking,
    /// What the run itself found wrong: a kind, and the detail.
    pub troubles: Vec<(&'static str, String)>,
}

impl Trial {
    /// What polling alone has shown, since reading back can take minutes.
    fn announce(&self) {
        let in_time = |seen: &&Sighting| seen.complete_ms.saturating_sub(seen.fired_ms) <= DEADLINE_MS;
        let (flagged, complete) = (self.watched.flagged().count(), self.watched.flagged().filter(in_time).count());
        let Totals { requests, lag_max_us, .. } = self.watched.book.totals;
        let Cost { agent_cores, coordinator_cores, store_cores, .. } =
            Cost::of(self.timeline.between(0.0, self.setting.seconds));
        eprintln!(
            "Played {requests} requests, at most {} ms behind. Of {flagged} flagged, {complete} were called complete in 10 s.",
            lag_max_us / 1000
        );
        eprintln!(
            "Cores: agents {agent_cores}, coordinators {coordinator_cores}, store nodes {store_cores}. Reading back."
        );
        self.troubles.iter().for_each(|(kind, detail)| eprintln!("{kind}: {detail}"));
    }

    pub async fn judge(self) -> Result<Report> {
        self.announce();
        let Self { subject, watched, mut circumstances, setting, timeline, expects, delays, checking, troubles } = self;
        circumstances.may_starve = !setting.timed;
        let overflowed = &watched.book.totals.overflowed;
        let unprovoked: Vec<u32> =
            overflowed.iter().copied().filter(|host| !circumstances.harms.contains_key(host)).collect();
        for &host in overflowed {
            circumstances
                .harms
                .entry(host)
                .or_insert(Harm { from_ms: 0, until_ms: u32::MAX - 1, ..Harm::NONE })
                .ring_lost = true;
        }
        let (stores, api) = (subject.stores.all(), &subject.store_api);
        let are_ready = join_all(stores.iter().map(|store| eventually(STORE_RETURN, || api.is_ready(store)))).await;
        let (ready, absent): (Vec<_>, Vec<_>) = stores.into_iter().zip(are_ready).partition(|&(_, is_ready)| is_ready);
        anyhow::ensure!(!ready.is_empty(), "no store node is ready");

        let stores = ready.into_iter().map(|(store, _)| store).collect();
        let audit = Arc::new(Audit {
            subject,
            watched,
            circumstances,
            stores,
            one_in: checking.check_one_in.into(),
            time_limit: Duration::from_secs(checking.check_seconds.into()),
        });
        let mut audited = audit.run(SETTLE).await?;
        let mut findings = std::mem::take(&mut audited.findings);
        let ((accounts, unbalanced), misses) =
            tokio::join!(ledger::check(&audit, &audited, SETTLE), audit.misses(&audited));
        let misses = misses.unwrap_or_else(|error| {
            findings.add(Promise::Durable, "unreadable", format!("{error:#}"));
            Misses::default()
        });
        findings.merge(unbalanced);
        troubles.into_iter().for_each(|(kind, detail)| findings.add(Promise::Scenario, kind, detail));
        absent.into_iter().for_each(|(store, _)| findings.add(Promise::Scenario, "store node not ready", store));
        if setting.timed {
            deadlines::check(&audit, &audited, delays, &mut findings);
            unprovoked
                .iter()
                .for_each(|host| findings.add(Promise::Scenario, "ring overflowed", format!("host-{host}")));
        }
        let mut report = Report::new(setting, &audit, &audited, accounts, misses, &timeline);
        Evidence { report: &report, audit: &audit, audited: &audited, timeline: &timeline }
            .check(&expects, &mut findings);
        report.set_findings(findings);
        Ok(report)
    }
}

/// Prints the report, writes it to `path`, and tells whether the run passed.
pub fn publish(report: &Report, path: Option<&Path>) -> Result<bool> {
    println!("{report}");
    if let Some(path) = path {
        let text = serde_json::to_string_pretty(report)? + "\n";
        std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report.problems.is_empty())
}
