//! Why a flagged request was not seen complete within its 10 s.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use backtrail_model::Class;
use serde::Serialize;

use super::audit::{Audit, Audited, Fate, Outcome};
use super::deadlines::{DEADLINE_MS, counted_from_ms};
use crate::api::{Frame, Gap, Head, Stamp};
use crate::load::{Key, Load, host_number};
use crate::truth::NEVER;
use crate::watch::Sighting;

const MAX_GAPS_SHOWN: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// It was complete only after the deadline, by the store's own clock or by a poll.
    ProductLate,
    NeverComplete,
    NotStored,
    /// By the store's clock it was in time, and a poll sent in time was answered after the deadline.
    AnswerLate,
    /// By the store's clock it was in time, and no poll was sent between then and the deadline.
    PollerLate,
    Refused,
    /// One of its hosts was struck, or every gap names a host that was.
    HostHarmed,
    /// The lab stopped playing while the request ran.
    NeverEnded,
    /// It was stored, and there were too many misses to ask when.
    NotExamined,
}

/// Times but the first are from the first trigger.
#[derive(Clone, Debug, Serialize)]
pub struct Miss {
    pub cause: Cause,
    pub trace: String,
    pub stream: String,
    pub class: Class,
    pub visits: usize,
    pub spans: u32,
    pub fired_at_ms: u32,
    pub ended_ms: Option<i64>,
    pub deadline_ms: Option<i64>,
    pub seen_readable_ms: Option<i64>,
    pub last_seen_lacking_ms: Option<i64>,
    pub last_polled_ms: Option<i64>,
    pub seen_complete_ms: Option<i64>,
    /// For each revision: when the store says that it was committed, and whether it is complete.
    pub revisions: Vec<(Option<i64>, bool)>,
    /// The first few gaps of the first revision, or why there is none.
    pub verdict: String,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Misses {
    pub count: usize,
    pub causes: BTreeMap<Cause, u64>,
    pub examined: Vec<Miss>,
}

/// `complete_ms` is when the store says that it was first complete: `None` if it was not asked. `may_be_harm` tells
/// whether hosts that were struck can account for its gaps.
fn cause(outcome: &Outcome, seen: Sighting, complete_ms: Option<u32>, may_be_harm: bool) -> Cause {
    let deadline_ms = counted_from_ms(outcome, seen).saturating_add(DEADLINE_MS);
    match (outcome.fate, complete_ms) {
        (Fate::Refused, _) => Cause::Refused,
        _ if outcome.is_harmed => Cause::HostHarmed,
        (Fate::Missing, _) => Cause::NotStored,
        _ if outcome.ended_ms == NEVER => Cause::NeverEnded,
        (_, Some(_)) if may_be_harm && seen.readable_ms <= deadline_ms => Cause::HostHarmed,
        (_, None) if may_be_harm && seen.readable_ms <= deadline_ms => Cause::NotExamined,
        (_, Some(NEVER)) => Cause::NeverComplete,
        (_, Some(ms)) if ms <= deadline_ms && seen.lacking_ms < deadline_ms => {
            if seen.complete_ms != NEVER && seen.asked_ms <= deadline_ms {
                Cause::AnswerLate
            } else {
                Cause::PollerLate
            }
        }
        (_, None) if seen.lacking_ms < deadline_ms => Cause::NotExamined,
        _ => Cause::ProductLate,
    }
}

fn verdict(head: &Head) -> String {
    let brief = |gap: &Gap| format!("{} {}: {}", gap.host.as_deref().unwrap_or("(no host)"), gap.reason, gap.detail);
    let gaps: Vec<String> = head.gaps.iter().take(MAX_GAPS_SHOWN).map(brief).collect();
    match head.revision {
        0 => format!("{} {}", head.state, head.reason.as_deref().unwrap_or_default()),
        _ if head.complete => "complete".into(),
        _ => format!("{} gaps: {}", head.gaps.len(), gaps.join("; ")),
    }
}

impl Audit {
    async fn heads(&self, keys: &[Key]) -> Result<Vec<Head>> {
        let (traces, mut heads) = (keys.iter().map(|&key| self.subject.schedule.trace(key)).collect(), Vec::new());
        let mut frames = self.subject.store_api.traces(&self.stores[0], "1", traces).await?;
        while let Some(frame) = frames.next().await? {
            if let Frame::Head(head) = frame {
                heads.push(head);
            }
        }
        Ok(heads)
    }

    fn miss(&self, outcome: &Outcome, head: &Head, stamps: &[Stamp]) -> Miss {
        let (seen, schedule) = (self.watched.sighting(outcome.key), &self.subject.schedule);
        let after = |ms: u32| (ms != NEVER && ms != 0).then(|| i64::from(ms) - i64::from(seen.fired_ms));
        let stamped_ms = |stamp: &Stamp| self.subject.clock.ms_at(stamp.stored_at);
        let complete_ms = stamps.iter().find(|stamp| stamp.complete).map_or(NEVER, stamped_ms);
        let harms = &self.circumstances.harms;
        let is_harm = |gap: &Gap| {
            gap.host.as_deref().and_then(host_number).map_or(!harms.is_empty(), |host| harms.contains_key(&host))
        };
        Miss {
            cause: cause(outcome, seen, Some(complete_ms), !head.gaps.is_empty() && head.gaps.iter().all(is_harm)),
            trace: schedule.trace(outcome.key).to_string(),
            stream: schedule.streams[outcome.key.stream()].name.clone(),
            class: outcome.class,
            visits: schedule.request(outcome.key).visits.len(),
            spans: outcome.spans,
            fired_at_ms: seen.fired_ms,
            ended_ms: after(outcome.ended_ms),
            deadline_ms: after(counted_from_ms(outcome, seen).saturating_add(DEADLINE_MS)),
            seen_readable_ms: after(seen.readable_ms),
            last_seen_lacking_ms: after(seen.lacking_ms),
            last_polled_ms: after(seen.asked_ms),
            seen_complete_ms: after(seen.complete_ms),
            revisions: stamps.iter().map(|stamp| (after(stamped_ms(stamp)), stamp.complete)).collect(),
            verdict: verdict(head),
        }
    }

    pub async fn misses(&self, audited: &Audited) -> Result<Misses> {
        let (keys, mut misses) = (self.suspects(&audited.outcomes), Misses::default());
        if keys.is_empty() {
            return Ok(misses);
        }
        let (heads, stamps) = tokio::try_join!(self.heads(&keys), self.stamps(&keys))?;
        for outcome in audited.outcomes.iter().filter(|outcome| self.is_miss(outcome)) {
            let place = keys.binary_search(&outcome.key).ok();
            let miss = place.and_then(|place| Some(self.miss(outcome, heads.get(place)?, &stamps[place])));
            let unexamined =
                || cause(outcome, self.watched.sighting(outcome.key), None, !self.circumstances.harms.is_empty());
            *misses.causes.entry(miss.as_ref().map_or_else(unexamined, |miss| miss.cause)).or_default() += 1;
            misses.count += 1;
            misses.examined.extend(miss);
        }
        misses.examined.sort_by_key(|miss| (miss.cause, miss.fired_at_ms));
        Ok(misses)
    }
}

impl fmt::Display for Miss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cause, trace, stream, visits, fired_at_ms, verdict, .. } = self;
        let ms = |ms: Option<i64>| ms.map_or("never".into(), |ms| format!("{ms:+}"));
        let revision = |&(at, complete): &(Option<i64>, bool)| ms(at) + if complete { " complete" } else { " partial" };
        let revisions = self.revisions.iter().map(revision).collect::<Vec<_>>().join(", ");
        write!(
            f,
            "{cause:?} {trace} ({stream}, {visits} visits): fired at {fired_at_ms} ms, ended {}, ",
            ms(self.ended_ms)
        )?;
        let [lacking, complete] = [self.last_seen_lacking_ms, self.seen_complete_ms].map(ms);
        write!(f, "stored [{revisions}], seen lacking {lacking}, seen complete {complete}; {verdict}")
    }
}
