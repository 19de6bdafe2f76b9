//! Why a flagged request was not seen complete within its 10 s.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use backtrail_model::Class;
use futures::future::try_join_all;
use serde::Serialize;

use super::audit::{Audit, Audited, Fate, Outcome};
use super::deadlines::{DEADLINE_MS, counted_from_ms};
use crate::api::{Frame, Gap, Head, Stamp};
use crate::load::{Key, Load, host_number};
use crate::truth::NEVER;
use crate::watch::Sighting;

const MAX_GAPS_SHOWN: usize = 4;
const HEADS_AT_ONCE: usize = 16;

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
    /// The one that owns it while all are up, and the store's shard for it.
    pub coordinator: usize,
    pub shard: u32,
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
    /// All but the refused, as in [`Miss`].
    pub by_coordinator: BTreeMap<usize, u64>,
    pub by_shard: BTreeMap<u32, u64>,
    /// The store nodes of each of those shards at the end, its leader first.
    pub shards: BTreeMap<u32, Vec<String>>,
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
    let brief = |gap: &Gap| format!("{gap}: {}", gap.detail);
    let gaps: Vec<String> = head.gaps.iter().take(MAX_GAPS_SHOWN).map(brief).collect();
    match head.revision {
        0 => format!("{} {}", head.state, head.reason.as_deref().unwrap_or_default()),
        _ if head.complete => "complete".into(),
        _ => format!("{} gaps: {}", head.gaps.len(), gaps.join("; ")),
    }
}

impl Audit {
    /// A store node at a time, a few traces each, so that one slow connection holds up little.
    async fn heads(&self, keys: &[Key]) -> Result<Vec<Head>> {
        let read = async |(keys, store): (&[Key], &String)| {
            let (traces, mut heads) = (keys.iter().map(|&key| self.subject.schedule.trace(key)).collect(), Vec::new());
            let mut frames = self.subject.store_api.traces(store, "1", traces).await?;
            // The last trace's spans are not waited for.
            while heads.len() < keys.len() {
                if let Frame::Head(head) = frames.next().await?.context("fewer traces than were asked for")? {
                    heads.push(head);
                }
            }
            anyhow::Ok(heads)
        };
        Ok(try_join_all(keys.chunks(HEADS_AT_ONCE).zip(self.stores.iter().cycle()).map(read)).await?.concat())
    }

    fn miss(&self, outcome: &Outcome, (coordinator, shard): (usize, u32), head: &Head, stamps: &[Stamp]) -> Miss {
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
            coordinator,
            shard,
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
        let (heads, stamps, shards) = tokio::join!(self.heads(&keys), self.stamps(&keys), self.subject.shards());
        let (heads, stamps) = (heads?, stamps?);
        for outcome in audited.outcomes.iter().filter(|outcome| self.is_miss(outcome)) {
            let place = keys.binary_search(&outcome.key).ok();
            let trace = self.subject.schedule.trace(outcome.key);
            let (coordinator, shard) = (self.subject.owner(trace), trace.shard(shards.len().max(1) as u32));
            if outcome.fate != Fate::Refused {
                *misses.by_coordinator.entry(coordinator).or_default() += 1;
                *misses.by_shard.entry(shard).or_default() += 1;
            }
            let miss = place
                .and_then(|place| Some(self.miss(outcome, (coordinator, shard), heads.get(place)?, &stamps[place])));
            let unexamined =
                || cause(outcome, self.watched.sighting(outcome.key), None, !self.circumstances.harms.is_empty());
            *misses.causes.entry(miss.as_ref().map_or_else(unexamined, |miss| miss.cause)).or_default() += 1;
            misses.count += 1;
            misses.examined.extend(miss);
        }
        misses.shards = (0..).zip(shards).filter(|(shard, _)| misses.by_shard.contains_key(shard)).collect();
        misses.examined.sort_by_key(|miss| (miss.cause, miss.fired_at_ms));
        Ok(misses)
    }
}

impl fmt::Display for Miss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cause, trace, stream, visits, coordinator, shard, fired_at_ms, verdict, .. } = self;
        let ms = |ms: Option<i64>| ms.map_or("never".into(), |ms| format!("{ms:+}"));
        let revision = |&(at, complete): &(Option<i64>, bool)| ms(at) + if complete { " complete" } else { " partial" };
        let revisions = self.revisions.iter().map(revision).collect::<Vec<_>>().join(", ");
        write!(f, "{cause:?} {trace} ({stream}, {visits} visits, coordinator {coordinator}, shard {shard}): ")?;
        write!(f, "fired at {fired_at_ms} ms, ended {}, ", ms(self.ended_ms))?;
        let [lacking, complete] = [self.last_seen_lacking_ms, self.seen_complete_ms].map(ms);
        write!(f, "stored [{revisions}], seen lacking {lacking}, seen complete {complete}; {verdict}")
    }
}
