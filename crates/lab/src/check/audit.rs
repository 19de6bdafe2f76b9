//! The sweep after a load: it reads every tracked request back from the store nodes and judges it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use backtrail_model::Class;
use futures::{StreamExt, stream};

use super::{Case, Circumstances, Finding, Findings, Promise, Revision, Tally};
use crate::api::Frame;
use crate::load::{Key, Load, Request};
use crate::random::mix;
use crate::truth::{Book, NEVER, Page};
use crate::watch::{Read, Subject, Watched};

/// Past this many pages, the other store nodes are compared on an even sample of this many.
const PAGES_COMPARED: usize = 256;
const RETRY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    pub ended_ms: u32,
    pub is_harmed: bool,
    /// Its first trigger was fired on a host that was never struck.
    pub has_safe_trigger: bool,
    /// One of its triggers cannot have been lost with its host.
    pub is_owed: bool,
    /// Its spans or its refusal were read back. Otherwise its fate is known only from the store's index.
    pub is_read: bool,
    /// When the store says that it committed the first revision; [`NEVER`] if it was not asked.
    pub stamped_ms: u32,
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
    pub spans_checked: u64,
    pub compared_on_every_store: u64,
    pub unflagged_checked: u64,
    /// The number of first revisions that have each reason.
    pub gaps: BTreeMap<String, u64>,
    /// For each reason that a lookup gave, the number of refused traces. The store keeps only some of their IDs.
    pub refusals: BTreeMap<String, u64>,
    /// Requests whose findings may yet go away.
    unsettled: Vec<Key>,
}

impl Audited {
    fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.outcomes.extend(other.outcomes);
        self.unflagged_stored += other.unflagged_stored;
        self.later_revisions += other.later_revisions;
        self.spans_checked += other.spans_checked;
        self.compared_on_every_store += other.compared_on_every_store;
        other.gaps.into_iter().for_each(|(reason, count)| *self.gaps.entry(reason).or_default() += count);
        other.refusals.into_iter().for_each(|(reason, count)| *self.refusals.entry(reason).or_default() += count);
        self.unsettled.extend(other.unsettled);
    }
}

pub struct Audit {
    pub subject: Arc<Subject>,
    pub watched: Watched,
    pub circumstances: Circumstances,
    /// The store nodes that must all give the same answers.
    pub stores: Vec<String>,
    /// Only one page in this many is read back.
    pub one_in: usize,
    /// No page is begun after this. Pages are taken in no order, so those read by then are an even sample.
    pub time_limit: Duration,
}

impl Audit {
    /// What is merely not there yet is looked for again, for as long as `patience`.
    pub async fn run(self: &Arc<Self>, patience: Duration) -> Result<Audited> {
        let census = self.census().await?;
        let mut audited = Audited::default();
        let pages = self.watched.book.pages.keys().step_by(self.one_in);
        let mut work: Vec<(u64, Option<Vec<Key>>)> = pages.map(|&page| (page, None)).collect();
        // A stream of a few extreme requests would be missed by any sample, so it goes first.
        let streams = &self.subject.schedule.streams;
        let few: Vec<u64> = (0..streams.len())
            .filter(|&stream| streams[stream].requests() <= Book::PAGE)
            .map(|stream| Key::new(stream, 0).bits() / Book::PAGE)
            .collect();
        work.sort_by_key(|&(page, _)| (!few.contains(&page), mix(page, 0)));
        // Before even those come the requests that were not seen complete in time.
        let by_page = |keys: &[Key]| -> Vec<(u64, Option<Vec<Key>>)> {
            let page = |key: &Key| key.bits() / Book::PAGE;
            keys.chunk_by(|a, b| page(a) == page(b)).map(|keys| (page(&keys[0]), Some(keys.to_vec()))).collect()
        };
        let suspects = self.suspects(&census);
        let mut suspect_pages = by_page(&suspects).len();
        work.splice(0..0, by_page(&suspects));
        let suspects: Arc<[Key]> = suspects.into();
        let mut start = Instant::now();
        let compare_one_in = work.len().div_ceil(PAGES_COMPARED).max(1);
        let workers = crate::cores().div_ceil(2).max(2);
        let mut first_round_ended: Option<Instant> = None;
        while !work.is_empty() {
            let is_last = first_round_ended.is_some_and(|ended| ended.elapsed() > patience);
            let is_last = is_last || start.elapsed() > self.time_limit;
            // The last look at what is unsettled has time of its own.
            let limit = if is_last { start.elapsed() + patience } else { self.time_limit };
            let mut work_left = work.into_iter();
            let examine = |(turn, (page, keys)): (usize, (u64, Option<Vec<Key>>))| {
                let (audit, suspects, compare) = (self.clone(), suspects.clone(), turn % compare_one_in == 0);
                tokio::spawn(async move {
                    let is_other = |key: &Key| suspects.binary_search(key).is_err();
                    let keys =
                        keys.unwrap_or_else(|| audit.watched.book.pages[&page].keys().filter(is_other).collect());
                    audit.page(page, keys, turn / compare_one_in + turn, compare, is_last).await
                })
            };
            let in_time = std::iter::from_fn(|| {
                // The misses take none of the sample's time.
                if suspect_pages > 0 {
                    (suspect_pages, start) = (suspect_pages - 1, Instant::now());
                }
                (start.elapsed() < limit).then(|| work_left.next())?
            });
            let mut parts = stream::iter(in_time.enumerate()).map(examine).buffer_unordered(workers);
            while let Some(part) = parts.next().await {
                audited.merge(part?);
            }
            drop(parts);
            let put_off: Vec<Key> = work_left.flat_map(|(_, keys)| keys).flatten().collect();
            if is_last && !put_off.is_empty() {
                audited.findings.add(
                    Promise::Scenario,
                    "unsettled when time ran out",
                    format!("{} requests", put_off.len()),
                );
            } else {
                audited.unsettled.extend(put_off);
            }
            first_round_ended.get_or_insert_with(Instant::now);
            work = by_page(&std::mem::take(&mut audited.unsettled));
            if !work.is_empty() {
                tokio::time::sleep(RETRY).await;
            }
        }
        if let Err(error) = self.complete(census, &mut audited).await.and(self.unflagged(&mut audited).await) {
            audited.findings.add(Promise::Durable, "unreadable", format!("{error:#}"));
        }
        let is_readable = !audited.findings.kinds.contains_key(&(Promise::Durable, "unreadable"));
        audited.is_whole = is_readable && streams.iter().all(|stream| stream.tracked || !stream.flagged);
        Ok(audited)
    }

    /// `requests` are the plans of `keys`, and `page` has their facts in order of key.
    pub(super) fn cases<'a>(&'a self, page: &'a Page, keys: &[Key], requests: &'a [Arc<Request>]) -> Vec<Case<'a>> {
        fn of<T>(facts: &[T], key: Key, key_of: impl Fn(&T) -> Key) -> &[T] {
            &facts[facts.partition_point(|fact| key_of(fact) < key)..facts.partition_point(|fact| key_of(fact) <= key)]
        }
        let case = |(&key, request): (&Key, &'a Arc<Request>)| {
            let (visits, triggers) = (of(&page.visits, key, |fact| fact.key), of(&page.triggers, key, |fact| fact.key));
            Case::new(request, self.subject.schedule.cast(), &self.circumstances, visits, triggers)
        };
        keys.iter().zip(requests).map(case).collect()
    }

    async fn page(&self, page: u64, keys: Vec<Key>, turn: usize, compare: bool, is_last: bool) -> Audited {
        let requests: Vec<_> = keys.iter().map(|&key| self.subject.schedule.request(key)).collect();
        let cases = self.cases(&self.watched.book.pages[&page], &keys, &requests);
        let mut audited = Audited::default();
        match self.examine(&keys, &cases, turn, compare, is_last).await {
            Ok(examined) => audited = examined,
            Err(error) if is_last => audited.findings.add(Promise::Durable, "unreadable", format!("{error:#}")),
            Err(error) => {
                eprintln!("Reading {} traces again: {error:#}", keys.len());
                audited.unsettled = keys;
            }
        }
        audited
    }

    async fn fetch<'a>(&'a self, store: usize, revision: &str, cases: &[&'a Case<'a>]) -> Result<Vec<Revision<'a>>> {
        let mut revisions: Vec<Revision<'a>> = Vec::with_capacity(cases.len());
        if cases.is_empty() {
            return Ok(revisions);
        }
        let (store, traces) = (&self.stores[store % self.stores.len()], cases.iter().map(|case| case.request.trace));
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

    async fn examine(
        &self,
        keys: &[Key],
        cases: &[Case<'_>],
        turn: usize,
        compare: bool,
        is_last: bool,
    ) -> Result<Audited> {
        let cases: Vec<_> = cases.iter().collect();
        let firsts = self.fetch(turn, "1", &cases).await?;
        let revised = cases.iter().zip(&firsts).filter(|(_, first)| first.head.latest_revision > 1);
        let revised: Vec<_> = revised.map(|(&case, _)| case).collect();
        let mut latests = self.fetch(turn, "latest", &revised).await?.into_iter();
        let mut elsewhere = Vec::new();
        for other in (1..self.stores.len()).filter(|_| compare) {
            elsewhere.push(self.fetch(turn + other, "1", &cases).await?);
        }
        let page = keys.first().map(|key| key.bits() / Book::PAGE);
        let reads = self.watched.reads.answered.iter().filter(|read| Some(read.key.bits() / Book::PAGE) == page);
        let reads: Vec<_> = reads.collect();

        let mut audited = Audited::default();
        for (place, ((&key, case), first)) in keys.iter().zip(cases).zip(&firsts).enumerate() {
            let latest = (first.head.latest_revision > 1).then(|| latests.next()).flatten();
            let (fate, mut passing) = self.fate(key, case, first);
            let mut lasting = Vec::new();
            if fate == Fate::Stored {
                lasting.extend(std::iter::once(first).chain(&latest).flat_map(|revision| case.judge(revision)));
                lasting.extend(latest.iter().flat_map(|latest| case.judge_growth(first, latest)));
                passing.extend(case.judge_latest(latest.as_ref().unwrap_or(first)));
                passing.extend(elsewhere.iter().find_map(|others| self.differs(key, first, &others[place])));
            }
            lasting.extend(reads.iter().filter(|read| read.key == key).find_map(|read| self.misread(read, first)));
            if !passing.is_empty() && !is_last && lasting.is_empty() {
                audited.unsettled.push(key);
                continue;
            }
            audited.findings.extend(lasting.into_iter().chain(passing));
            self.count(&mut audited, key, case, fate, latest.as_ref().unwrap_or(first));
            let reasons: std::collections::BTreeSet<_> = first.head.gaps.iter().map(|gap| &gap.reason).collect();
            reasons.into_iter().for_each(|reason| *audited.gaps.entry(reason.clone()).or_default() += 1);
            audited.compared_on_every_store += u64::from(compare && fate == Fate::Stored);
        }
        Ok(audited)
    }

    fn count(&self, audited: &mut Audited, key: Key, case: &Case<'_>, fate: Fate, latest: &Revision<'_>) {
        audited.unflagged_stored += u64::from(case.triggers.is_empty() && matches!(fate, Fate::Stored | Fate::Expired));
        if let Some(reason) = latest.head.reason.as_ref().filter(|_| fate == Fate::Refused) {
            *audited.refusals.entry(reason.clone()).or_default() += 1;
        }
        audited.later_revisions += u64::from(latest.head.revision > 1);
        audited.spans_checked += latest.tally.visits.iter().map(|visit| u64::from(visit.spans)).sum::<u64>();
        audited.outcomes.extend(self.outcome(key, case, fate).map(|outcome| Outcome { is_read: true, ..outcome }));
    }

    /// `None` for a request that was not flagged.
    pub(super) fn outcome(&self, key: Key, case: &Case<'_>, fate: Fate) -> Option<Outcome> {
        let first = case.triggers.iter().min_by_key(|trigger| trigger.at_us)?;
        Some(Outcome {
            key,
            fate,
            class: case.triggers.iter().map(|trigger| trigger.class).max()?,
            spans: case.request.spans() as u32,
            ended_ms: case.ended_ms(),
            is_harmed: case.is_harmed(),
            has_safe_trigger: !self.circumstances.harms.contains_key(&first.host),
            is_owed: case.is_owed(),
            is_read: false,
            stamped_ms: NEVER,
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
