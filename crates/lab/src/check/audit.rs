//! Reads tracked requests back from the store nodes, and judges them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use backtrail_model::Class;
use futures::future::try_join_all;

use super::sweep::Limits;
use super::{Case, Circumstances, Finding, Findings, Promise, Revision, Tally};
use crate::api::Frame;
use crate::load::{Key, Load, Request};
use crate::truth::NEVER;
use crate::watch::{Read, Subject, Watched};

/// A first read that takes longer than this, and so much more for each span, is made again on another connection.
const SLOW_READ: (Duration, Duration) = (Duration::from_secs(3), Duration::from_micros(50));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Stored,
    Refused,
    Expired,
    /// Neither stored nor refused. It is a violation unless every trigger was lost with its host.
    Missing,
}

/// What became of one flagged request.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub key: Key,
    pub fate: Fate,
    /// The highest that was fired.
    pub class: Class,
    pub spans: u32,
    pub triggers: u32,
    pub ended_ms: u32,
    pub is_harmed: bool,
    /// Its first trigger on a live host; [`NEVER`] if it has none.
    pub live_trigger_ms: u32,
    /// One of its triggers cannot have been lost with its host.
    pub is_owed: bool,
    /// Its spans or its refusal were read back. Otherwise its fate is known only from the store's index.
    pub is_read: bool,
    /// When the store says that it committed the first revision; [`NEVER`] if it was not asked.
    pub stamped_ms: u32,
    /// The first or else the latest revision, if that was found whole; otherwise zero.
    pub whole_revision: u32,
    /// That revision has only a remote doubt.
    pub is_remote: bool,
    /// When that revision was seen or, for a later one, committed; [`NEVER`] if that is not known.
    pub whole_ms: u32,
}

impl Outcome {
    pub fn has_live_trigger(&self) -> bool {
        self.live_trigger_ms != NEVER
    }
}

#[derive(Debug, Default)]
pub struct Audited {
    pub findings: Findings,
    /// Of every flagged request that is tracked, in order of key.
    pub outcomes: Vec<Outcome>,
    /// Tracked requests that the lab did not flag, and that fired by a crash.
    pub unflagged_stored: u64,
    /// The fate of every request that can have been stored is known.
    pub is_whole: bool,
    pub later_revisions: u64,
    /// The traces that ran on no harmed host, and whose latest revision doubts a host for lost records.
    pub doubted_bystanders: u64,
    pub doubts: BTreeMap<String, u64>,
    pub spans_checked: u64,
    pub compared_on_every_store: u64,
    pub unflagged_checked: u64,
    /// The number of first revisions that have each reason.
    pub gaps: BTreeMap<String, u64>,
    /// For each reason that a lookup gave, the number of refused traces. The store keeps only some of their IDs, and the
    /// others count as `unknown`.
    pub refusals: BTreeMap<String, u64>,
}

impl Audited {
    pub(super) fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.outcomes.extend(other.outcomes);
        self.unflagged_stored += other.unflagged_stored;
        self.later_revisions += other.later_revisions;
        self.doubted_bystanders += other.doubted_bystanders;
        other.doubts.into_iter().for_each(|(doubt, count)| *self.doubts.entry(doubt).or_default() += count);
        self.spans_checked += other.spans_checked;
        self.compared_on_every_store += other.compared_on_every_store;
        self.unflagged_checked += other.unflagged_checked;
        other.gaps.into_iter().for_each(|(reason, count)| *self.gaps.entry(reason).or_default() += count);
        other.refusals.into_iter().for_each(|(reason, count)| *self.refusals.entry(reason).or_default() += count);
    }

    /// Adds the requests of the `census` that were not read back to those that were.
    pub(super) fn place_among(&mut self, census: Vec<Outcome>) {
        for read in std::mem::replace(&mut self.outcomes, census) {
            if let Ok(place) = self.outcomes.binary_search_by_key(&read.key, |outcome| outcome.key) {
                self.outcomes[place] = read;
            }
        }
    }
}

/// One reading of some requests.
#[derive(Clone, Copy, Debug)]
pub(super) struct Look {
    /// Counted round the store nodes.
    pub store: usize,
    /// The other store nodes must give the same.
    pub compare: bool,
    /// From one.
    pub number: u32,
    /// What is wrong now counts, and is not looked at again.
    pub is_last: bool,
}

pub struct Audit {
    pub subject: Arc<Subject>,
    pub watched: Watched,
    pub circumstances: Circumstances,
    /// The store nodes that must all give the same answers.
    pub stores: Vec<String>,
    /// Only one page in this many is read back.
    pub one_in: usize,
    pub limits: Limits,
}

impl Audit {
    /// `requests` are the plans of `keys`.
    pub(super) fn cases<'a>(&'a self, keys: &[Key], requests: &'a [Arc<Request>]) -> Vec<Case<'a>> {
        fn of<T>(facts: &[T], key: Key, key_of: impl Fn(&T) -> Key) -> &[T] {
            &facts[facts.partition_point(|fact| key_of(fact) < key)..facts.partition_point(|fact| key_of(fact) <= key)]
        }
        let case = |(&key, request): (&Key, &'a Arc<Request>)| {
            let page = self.watched.book.page(key);
            let (visits, triggers) = (of(&page.visits, key, |fact| fact.key), of(&page.triggers, key, |fact| fact.key));
            Case::new(request, self.subject.schedule.cast(), &self.circumstances, visits, triggers)
        };
        keys.iter().zip(requests).map(case).collect()
    }

    async fn fetch<'a>(&'a self, look: Look, revision: &str, cases: &[&'a Case<'a>]) -> Result<Vec<Revision<'a>>> {
        let store = &self.stores[look.store % self.stores.len()];
        let spans: u64 = cases.iter().map(|case| case.request.spans()).sum();
        let patience =
            if look.is_last { Duration::MAX } else { (SLOW_READ.0 + SLOW_READ.1 * spans as u32) * look.number };
        let fetched = tokio::time::timeout(patience, self.fetch_from(store, revision, cases)).await;
        fetched.with_context(|| format!("{store} took over {patience:.1?}"))?
    }

    async fn fetch_from<'a>(
        &'a self,
        store: &str,
        revision: &str,
        cases: &[&'a Case<'a>],
    ) -> Result<Vec<Revision<'a>>> {
        let mut revisions: Vec<Revision<'a>> = Vec::with_capacity(cases.len());
        if cases.is_empty() {
            return Ok(revisions);
        }
        let traces = cases.iter().map(|case| case.request.trace);
        let mut frames = self.subject.store_api.traces(store, revision, traces.collect()).await?;
        let place = |read: usize| format!("{store}, revision {revision}, after {read} traces");
        while let Some(frame) = frames.next().await.with_context(|| place(revisions.len()))? {
            match frame {
                Frame::Head(head) => {
                    let case = cases.get(revisions.len()).context("more traces than were asked for")?;
                    revisions.push(Revision { head, tally: Tally::new(case.request, self.subject.schedule.cast()) });
                }
                Frame::Spans(spans) => revisions.last_mut().context("spans before a head")?.tally.add_protobuf(&spans),
                Frame::Failed(why) => bail!("{store}: {why}"),
            }
        }
        ensure!(revisions.len() == cases.len(), "{store} sent {} of {} traces", revisions.len(), cases.len());
        Ok(revisions)
    }

    /// Judges `keys`, which are in order. Also returns those whose findings may yet go away. `faulted` has the keys
    /// whose lasting findings an earlier look has reported.
    pub(super) async fn examine(
        &self,
        keys: &[Key],
        look: Look,
        faulted: &mut BTreeSet<Key>,
    ) -> Result<(Audited, Vec<Key>)> {
        let Look { store, compare, is_last, .. } = look;
        let requests: Vec<_> = keys.iter().map(|&key| self.subject.schedule.request(key)).collect();
        let cases = self.cases(keys, &requests);
        let cases: Vec<_> = cases.iter().collect();
        let firsts = self.fetch(look, "1", &cases).await?;
        let revised = cases.iter().zip(&firsts).filter(|(_, first)| first.head.revisions() > 1);
        let revised: Vec<_> = revised.map(|(&case, _)| case).collect();
        let mut latests = self.fetch(look, "latest", &revised).await?.into_iter();
        let others = (1..self.stores.len()).filter(|_| compare).map(|other| Look { store: store + other, ..look });
        let elsewhere = try_join_all(others.map(|look| self.fetch(look, "1", &cases))).await?;
        let reads = self.watched.reads.answered.iter().filter(|read| keys.binary_search(&read.key).is_ok());
        let reads: Vec<_> = reads.collect();

        let (mut audited, mut unsettled) = (Audited::default(), Vec::new());
        for (place, ((&key, case), first)) in keys.iter().zip(cases).zip(&firsts).enumerate() {
            let latest = (first.head.revisions() > 1).then(|| latests.next()).flatten();
            let (fate, mut passing) = self.fate(key, case, first);
            let mut lasting = Vec::new();
            if fate == Fate::Stored {
                let (now, once_settled) = case.judge_stored(first, latest.as_ref());
                lasting.extend(now);
                passing.extend(once_settled);
                passing.extend(elsewhere.iter().find_map(|others| self.differs(key, first, &others[place])));
            }
            lasting.extend(reads.iter().filter(|read| read.key == key).find_map(|read| self.misread(read, first)));
            if !lasting.is_empty() && faulted.insert(key) {
                audited.findings.extend(lasting);
            }
            if !passing.is_empty() && !is_last {
                unsettled.push(key);
                continue;
            }
            audited.findings.extend(passing);
            self.count(&mut audited, key, case, fate, [first, latest.as_ref().unwrap_or(first)]);
            // The gap for a first export is counted apart, so that it cannot pass for the sign of a fault.
            let reasons =
                first.head.gaps.iter().map(|gap| if gap.awaits_export() { "first_export" } else { &gap.reason });
            for reason in BTreeSet::from_iter(reasons) {
                *audited.gaps.entry(reason.into()).or_default() += 1;
            }
            audited.compared_on_every_store += u64::from(compare && fate == Fate::Stored);
        }
        Ok((audited, unsettled))
    }

    fn count(&self, audited: &mut Audited, key: Key, case: &Case<'_>, fate: Fate, revisions: [&Revision<'_>; 2]) {
        let latest = revisions[1];
        audited.unflagged_stored += u64::from(case.triggers.is_empty() && matches!(fate, Fate::Stored | Fate::Expired));
        if fate == Fate::Refused {
            *audited.refusals.entry(latest.head.reason.as_ref().unwrap_or(&latest.head.state).clone()).or_default() +=
                1;
        }
        audited.later_revisions += u64::from(latest.head.revision > 1);
        let doubts_records = latest.head.gaps.iter().any(|gap| gap.cause.as_deref() == Some("evicted"));
        audited.doubted_bystanders += u64::from(doubts_records && !case.is_harmed());
        audited.spans_checked += latest.tally.visits.iter().map(|visit| u64::from(visit.spans)).sum::<u64>();
        let whole = revisions.iter().find(|one| case.is_whole(one)).map(|one| &one.head);
        if let Some(doubt) = whole.and_then(|head| head.doubt.clone()) {
            *audited.doubts.entry(doubt).or_default() += 1;
        }
        let (whole_revision, is_remote) = whole.map_or((0, false), |head| (head.revision, head.is_remote()));
        let whole_ms = if whole_revision == 1 { self.watched.sighting(key).readable_ms } else { NEVER };
        let read = |outcome| Outcome { is_read: true, whole_revision, is_remote, whole_ms, ..outcome };
        audited.outcomes.extend(self.outcome(key, case, fate).map(read));
    }

    /// `None` for a request that was not flagged.
    pub(super) fn outcome(&self, key: Key, case: &Case<'_>, fate: Fate) -> Option<Outcome> {
        Some(Outcome {
            key,
            fate,
            class: case.triggers.iter().map(|trigger| trigger.class).max()?,
            spans: case.request.spans() as u32,
            triggers: case.triggers.len() as u32,
            ended_ms: case.ended_ms(),
            is_harmed: case.is_harmed(),
            live_trigger_ms: case.live_trigger_ms(),
            is_owed: case.is_owed(),
            is_read: false,
            stamped_ms: NEVER,
            whole_revision: 0,
            is_remote: false,
            whole_ms: NEVER,
        })
    }

    pub(super) fn may_have_expired(&self, key: Key, at_ms: u32) -> bool {
        let fired_ms = self.watched.sighting(key).fired_ms;
        self.circumstances.retention_ms.is_some_and(|retention_ms| at_ms.saturating_sub(fired_ms) >= retention_ms)
    }

    fn fate(&self, key: Key, case: &Case<'_>, first: &Revision<'_>) -> (Fate, Vec<Finding>) {
        let (head, is_flagged) = (&first.head, !case.triggers.is_empty());
        let was_acknowledged = self.watched.sighting(key).readable_ms != NEVER;
        let is_owed = case.is_owed();
        let (fate, problem) = match head.state.as_str() {
            _ if head.revision > 0 && (is_flagged || case.may_have_fired_unseen()) => (Fate::Stored, None),
            _ if head.revision > 0 => (Fate::Stored, Some((Promise::Scenario, "unflagged request stored"))),
            "unavailable" => (Fate::Missing, Some((Promise::Durable, "unavailable"))),
            state
                if (was_acknowledged || state == "expired") && self.may_have_expired(key, self.subject.clock.ms()) =>
            {
                (Fate::Expired, None)
            }
            _ if was_acknowledged => (Fate::Missing, Some((Promise::Durable, "acknowledged trace lost"))),
            "refused" if head.reason.is_none() => (Fate::Refused, Some((Promise::Counted, "refused without a reason"))),
            "refused" if self.circumstances.refuses || !is_owed => (Fate::Refused, None),
            "refused" => (Fate::Refused, Some((Promise::Scenario, "refused"))),
            // Refused IDs are kept only within a budget. The ledger must still have counted this one.
            "unknown" if self.circumstances.refuses => (Fate::Refused, None),
            "pending" if is_owed => (Fate::Missing, Some((Promise::Counted, "still pending after the time to settle"))),
            _ if is_owed => (Fate::Missing, Some((Promise::Counted, "neither stored nor refused"))),
            _ if case.must_fire_by_crash() => (Fate::Missing, Some((Promise::Scenario, "crash did not fire"))),
            _ => (Fate::Missing, None),
        };
        let detail = || {
            format!(
                "{} is {:?} ({:?}); triggers {:?}",
                case.request.trace,
                head.state,
                head.reason,
                case.triggers.first()
            )
        };
        (fate, problem.map(|(promise, kind)| Finding { promise, kind, detail: detail() }).into_iter().collect())
    }

    fn differs(&self, key: Key, first: &Revision<'_>, other: &Revision<'_>) -> Option<Finding> {
        let is_same = (other.tally.digest, &other.head.gaps) == (first.tally.digest, &first.head.gaps);
        let has_expired = other.head.revision == 0 && self.may_have_expired(key, self.subject.clock.ms());
        (!(is_same && other.tally.findings.is_empty() || has_expired)).then(|| {
            let detail = format!("{}: {:?} against {:?}", self.subject.schedule.trace(key), other.head, first.head);
            Finding { promise: Promise::Durable, kind: "store nodes disagree", detail }
        })
    }

    fn misread(&self, read: &Read, first: &Revision<'_>) -> Option<Finding> {
        let kind = match (read.head.revision, first.head.revision) {
            (0, _) if self.may_have_expired(read.key, read.at_ms + read.took_us.div_ceil(1000)) => return None,
            (0, _) => "acknowledged trace reported as not found",
            (1, 0) => return None,
            (1, _) if (read.digest, &read.head.gaps) == (first.tally.digest, &first.head.gaps) => return None,
            _ => "a trace changed between reads",
        };
        let detail = format!("{} at {} ms: {:?}", self.subject.schedule.trace(read.key), read.at_ms, read.head);
        Some(Finding { promise: Promise::Durable, kind, detail })
    }
}
