//! A host that is lost during a trace's watch may have taken late work with it, so that trace must stop being `complete`.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::Instant;

use super::audit::{Audit, Audited, Fate};
use super::deadlines::DEADLINE_MS;
use super::{Findings, Promise};
use crate::api::Stamp;
use crate::load::Key;
use crate::truth::NEVER;

/// A watch lasts over 60 s from a moment that the lab cannot see, which is after the trigger.
const WATCH_MS: u32 = 55_000;
const RETRY: Duration = Duration::from_millis(500);

impl Audit {
    /// `within_ms` counts from when the cluster could know of the loss, and is `None` in an untimed run.
    pub async fn check_corrections(&self, audited: &Audited, within_ms: Option<u32>) -> Result<Findings> {
        let lost = self.circumstances.harms.values().find(|harm| harm.pool_lost).context("no pool was lost")?;
        let shown_ms = self.circumstances.host_removed_ms.unwrap_or(lost.until_ms);
        let fired_ms = |key| self.watched.sighting(key).fired_ms;
        let stored = audited.outcomes.iter().filter(|outcome| outcome.fate == Fate::Stored).map(|outcome| outcome.key);
        let watched = lost.from_ms.saturating_sub(WATCH_MS)..lost.from_ms;
        let mut keys: Vec<Key> = stored.filter(|&key| watched.contains(&fired_ms(key))).collect();
        anyhow::ensure!(!keys.is_empty(), "no trace was being watched");
        let mut findings = Findings::default();
        while !keys.is_empty() {
            let is_last = Instant::now() > self.limits.settle_until;
            let stamps = self.stamps(&keys).await?;
            for (key, stamps) in std::mem::take(&mut keys).into_iter().zip(stamps) {
                let due_ms = within_ms.map_or(NEVER, |ms| (shown_ms + ms).max(fired_ms(key) + DEADLINE_MS));
                let doubted_ms = doubted_since(&stamps).map(|stamp| self.subject.clock.ms_at(stamp.stored_at));
                let detail = || {
                    format!("{} at {doubted_ms:?} ms, for a loss shown at {shown_ms}", self.subject.schedule.trace(key))
                };
                match doubted_ms {
                    None if is_last => findings.add(Promise::Declared, "still complete after a loss", detail()),
                    None => keys.push(key),
                    Some(ms) if ms > due_ms => findings.add(Promise::Scenario, "verdict corrected late", detail()),
                    Some(_) => {}
                }
            }
            tokio::time::sleep(RETRY).await;
        }
        Ok(findings)
    }
}

/// The first revision from which none is complete.
fn doubted_since(stamps: &[Stamp]) -> Option<&Stamp> {
    stamps.iter().rev().take_while(|stamp| !stamp.complete).last()
}

#[test]
fn a_doubt_counts_only_if_no_later_revision_lifts_it() {
    let stamp = |(second, complete)| Stamp { complete, stored_at: std::time::UNIX_EPOCH + Duration::from_secs(second) };
    let since = |verdicts: &[bool]| {
        let stamps: Vec<Stamp> = (0..).zip(verdicts.iter().copied()).map(stamp).collect();
        doubted_since(&stamps).map(|found| found.stored_at.duration_since(std::time::UNIX_EPOCH).unwrap().as_secs())
    };
    assert_eq!([since(&[true]), since(&[false, true]), since(&[])], [None; 3]);
    assert_eq!([since(&[false]), since(&[false, true, false, false])], [Some(0), Some(2)]);
}
