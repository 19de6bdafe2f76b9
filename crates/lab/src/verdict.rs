//! The end of every run, on one machine or many: wait, read everything back, judge it, and write the report.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::value_parser;
use futures::future::join_all;
use tokio::time::Instant;

use crate::check::audit::{Audit, Audited};
use crate::check::drain::{Pending, drain};
use crate::check::expectations::Evidence;
use crate::check::gates::{Gate, Storm, load_readings};
use crate::check::misses::Misses;
use crate::check::sweep::Limits;
use crate::check::{Circumstances, Harm, Promise, deadlines, ledger};
use crate::cluster::eventually;
use crate::report::{Report, Setting};
use crate::scenario::Expect;
use crate::usage::Timeline;
use crate::watch::{Subject, Watched};

/// How long after a load its last traces may take to settle: a seal's deadline, and a late offer's.
const SETTLE_S: f64 = 30.0;
const LEAST_SETTLE: Duration = Duration::from_secs(10);
const STORE_RETURN: Duration = Duration::from_secs(60);
/// With more flagged requests than this, reading back takes long enough to print the polls' figures first.
const LARGE_RUN: usize = 100_000;

/// How much is judged.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Checking {
    /// Judge answers only, and no deadline or rate: for a machine that is small or busy
    #[arg(long)]
    pub untimed: bool,

    /// Whether traces wait for a new stock SDK, as by default, or the coordinators get --export-delay 0s [default: the scenario's]
    #[arg(long, value_name = "BOOL")]
    pub export_wait: Option<bool>,

    /// Read back only one trace in this many
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    check_one_in: u16,

    /// Stop reading back after this long. The report says what share was checked [default: 300, or 10 under pressure and in storm-starved]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    check_seconds: Option<u32>,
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
    /// When the load and its faults were over.
    pub ended_s: f64,
    /// What the run itself found wrong: a kind, and the detail.
    pub troubles: Vec<(&'static str, String)>,
}

impl Trial {
    /// Prints the report, writes it to `path`, and tells whether the run passed.
    pub async fn judge(self, path: Option<&Path>) -> Result<bool> {
        let Self {
            subject,
            watched,
            mut circumstances,
            mut setting,
            timeline,
            expects,
            delays,
            checking,
            ended_s,
            troubles,
        } = self;
        troubles.iter().for_each(|(kind, detail)| eprintln!("{kind}: {detail}"));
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
        let stores = subject.stores.all();
        let usual_s = if setting.capped.is_some() || setting.starved.is_some() { 10 } else { 300 };
        let time = Duration::from_secs(checking.check_seconds.unwrap_or(usual_s).into());
        let limits = || Limits {
            sample_until: Instant::now() + time,
            settle_until: Instant::now() + subject.clock.until(((ended_s + SETTLE_S) * 1e6) as u64).max(LEAST_SETTLE),
        };
        let one_in = checking.check_one_in.into();
        let audit = Audit { subject: subject.clone(), watched, circumstances, stores, one_in, limits: limits() };
        let mut audit = Arc::new(audit);
        let mut polled = Audited { outcomes: audit.census().await?, ..Audited::default() };
        let accounts = ledger::accounts(&audit).await;
        let mut report = Report::new(setting.clone(), &audit, &polled, accounts, Misses::default(), &timeline);
        polled.findings.add(Promise::Scenario, "not read back", "this report is from the polls alone".into());
        report.set_findings(polled.findings);
        write(&report, path)?;
        if polled.outcomes.len() > LARGE_RUN && setting.capped.is_none() && setting.starved.is_none() {
            eprintln!("By the polls alone, {:.1} s after the load:\n{}", since(&subject, ended_s), report.figures());
        }

        if setting.machines > 1 && setting.timed {
            setting.drained = Some(drain(&subject, ended_s).await);
        }
        let (stores, api) = (subject.stores.all(), &subject.store_api);
        let are_ready =
            join_all(stores.iter().map(|store| eventually(STORE_RETURN.min(time), || api.is_ready(store)))).await;
        let (ready, absent): (Vec<_>, Vec<_>) = stores.into_iter().zip(are_ready).partition(|&(_, is_ready)| is_ready);
        anyhow::ensure!(!ready.is_empty(), "no store node is ready");
        let own = Arc::get_mut(&mut audit).expect("the census is over");
        (own.stores, own.limits) = (ready.into_iter().map(|(store, _)| store).collect(), limits());

        let mut audited = audit.run(polled.outcomes).await;
        let mut findings = std::mem::take(&mut audited.findings);
        let ((accounts, unbalanced), misses) =
            tokio::join!(ledger::check(&audit, &audited), audit.limits.hold(audit.misses(&audited)));
        let misses = misses.unwrap_or_else(|error| {
            findings.add(Promise::Durable, "unreadable", format!("{error:#}"));
            Misses::default()
        });
        findings.merge(unbalanced);
        for expect in &expects {
            let &Expect::WatchedDoubtedWithin(within_ms) = expect else { continue };
            match audit.check_corrections(&audited, setting.timed.then_some(within_ms)).await {
                Ok(wrong) => findings.merge(wrong),
                Err(error) => findings.add(Promise::Scenario, "corrections not checked", format!("{error:#}")),
            }
        }
        if let Some(late) = setting.drained.filter(|it| it.after_s > SETTLE_S || it.left != Pending::default()) {
            findings.add(Promise::Counted, "work pending after the time to settle", late.to_string());
        }
        troubles.into_iter().for_each(|(kind, detail)| findings.add(Promise::Scenario, kind, detail));
        absent.into_iter().for_each(|(store, _)| findings.add(Promise::Scenario, "store node not ready", store));
        if setting.timed {
            deadlines::check(&audit, &audited, delays, &mut findings);
            unprovoked
                .iter()
                .for_each(|host| findings.add(Promise::Scenario, "ring overflowed", format!("host-{host}")));
        }
        let mut report = Report::new(setting, &audit, &audited, accounts, misses, &timeline);
        let evidence = Evidence { report: &report, audit: &audit, audited: &audited, timeline: &timeline };
        evidence.check(&expects, &mut findings);
        if report.setting.timed {
            if let Gate::Pressure(demand) = report.setting.gate {
                report.gate_readings = evidence.pressure_readings(demand, &findings);
            }
            report.gate_readings.extend(report.setting.gate.readings(&Storm::of(&report, &audit, &audited)));
            report.gate_readings.extend(load_readings(&audit.watched.book.totals));
        }
        for reading in report.gate_readings.iter().filter(|reading| !reading.holds()) {
            findings.add(Promise::Scenario, "gate not met", reading.to_string());
        }
        report.set_findings(findings);
        eprintln!("Judged {:.1} s after the load.", since(&subject, ended_s));
        println!("{report}");
        write(&report, path)?;
        Ok(report.problems.is_empty())
    }
}

fn since(subject: &Subject, seconds: f64) -> f64 {
    subject.clock.us() as f64 / 1e6 - seconds
}

fn write(report: &Report, path: Option<&Path>) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    let text = serde_json::to_string_pretty(report)? + "\n";
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
