//! Searches the pool for requests that on-call wants to keep, newest first and a little in each turn.
//!
//! A search only names traces. The store fires the triggers. See journal/searching-pools.md.

mod matcher;
mod vetting;

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use backtrail_model::TraceId;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::records;
use backtrail_wire::inquiry::{HostAnswer, MOST_MATCHES, Match, Matches, PoolMatches, PoolSearch};
use matcher::{Context, Matcher};

use super::Agent;
use super::pin_redactor::MOST_READ_BYTES;
use super::templates::span_of;
use crate::pool::log::Walk;

/// Work is counted in bytes that are unfolded or looked through. All searches together earn this much in a millisecond,
/// which is about a third of a core.
const WORK_PER_MS: usize = 2_000_000;
const RECORD_WORK: usize = 128;
/// A turn spends the earnings of at most this long, so it holds up no pin for more than about a third of that.
const LONGEST_SAVING_MS: u64 = 50;
const TURN_INTERVAL_MS: u64 = 5;
/// A further search is answered at once, as having reached nothing.
const MOST_SEARCHES: usize = 16;
const ANSWERS_KEPT: usize = 32;
/// A baseline is drawn from the latest stretch of this length, and from earlier ones only if that has too few requests. A sample of
/// whole pools would favour the quiet hosts, whose history is longer.
const BASELINE_STRETCH_MS: u64 = 30_000;

#[derive(Default)]
pub struct PoolSearches {
    running: VecDeque<Search>,
    /// For a coordinator whose question comes late.
    answered: VecDeque<PoolMatches>,
    /// The work that was earned up to this time has been done.
    spent_until_ms: u64,
}

struct Search {
    task: Task,
    links: Vec<usize>,
    asked_ms: u64,
    ends_ms: u64,
    answer: PoolMatches,
}

enum Task {
    Scan(Box<Scan>),
    /// The traces that are still to be vetted.
    Vet(std::vec::IntoIter<TraceId>),
}

struct Scan {
    matcher: Matcher,
    times: RangeInclusive<u64>,
    walk: Walk,
}

impl PoolSearches {
    pub fn due_ms(&self) -> Option<u64> {
        (!self.running.is_empty()).then_some(self.spent_until_ms + TURN_INTERVAL_MS)
    }
}

impl Agent {
    pub(super) fn begin_search(&mut self, link: usize, wanted: &PoolSearch) {
        let (searches, now_ms) = (&mut self.searches, self.now.ms);
        if let Some(search) = searches.running.iter_mut().find(|search| search.answer.id == wanted.id) {
            return search.links.push(link);
        }
        if let Some(answer) = searches.answered.iter().find(|answer| answer.id == wanted.id).cloned() {
            return self.answer(link, HostAnswer::Matches(answer));
        }
        let asked_ms = wanted.asked_at_ms.unwrap_or(now_ms).min(now_ms);
        let (task, reached_age_ms) = self.plan_search(wanted, asked_ms);
        let (searches, matches) = (&mut self.searches, Matches::default());
        let answer = PoolMatches { id: wanted.id, matches, reached_age_ms };
        let Some(task) = task.filter(|_| searches.running.len() < MOST_SEARCHES) else {
            return self.answer(link, HostAnswer::Matches(answer));
        };
        if searches.running.is_empty() {
            searches.spent_until_ms = searches.spent_until_ms.max(now_ms);
        }
        searches.running.push_back(Search {
            task,
            links: vec![link],
            asked_ms,
            ends_ms: asked_ms + wanted.time_ms(),
            answer,
        });
    }

    /// What there is to do, if anything, and the answer's `reached_age_ms` before it is done.
    fn plan_search(&self, wanted: &PoolSearch, asked_ms: u64) -> (Option<Task>, Option<u64>) {
        if !wanted.vetted.is_empty() {
            return (Some(Task::Vet(wanted.vetted.clone().into_iter())), Some(0));
        }
        let (&youngest_ms, &oldest_ms) = (wanted.age_ms.start(), wanted.age_ms.end());
        let Some(matcher) = Matcher::new(wanted) else { return (None, Some(youngest_ms)) };
        let mut sources = self.sources.numbers().filter_map(|number| self.sources.get(number));
        if !sources.any(|held| matcher.wants_service(&held.source, self.judge.redactor())) {
            return (None, None);
        }
        // An agent that was away has only now read the requests that ended before the question.
        let until_ms = if youngest_ms == 0 { self.now.ms } else { asked_ms.saturating_sub(youngest_ms) };
        let scan =
            Scan { matcher, times: asked_ms.saturating_sub(oldest_ms)..=until_ms, walk: self.pool.log.begin_walk() };
        (Some(Task::Scan(scan.into())), Some(youngest_ms))
    }

    /// The searches take a block each in turn.
    pub(super) fn advance_searches(&mut self) {
        let now_ms = self.now.ms;
        if self.searches.due_ms().is_none_or(|due_ms| now_ms < due_ms) {
            return;
        }
        let since_ms = self.searches.spent_until_ms.max(now_ms.saturating_sub(LONGEST_SAVING_MS));
        let mut work = 0;
        while work < (now_ms - since_ms) as usize * WORK_PER_MS
            && let Some(mut search) = self.searches.running.pop_front()
        {
            work += match &mut search.task {
                Task::Scan(scan) => self.search_block(scan, search.asked_ms, &mut search.answer),
                Task::Vet(traces) => self.vet(traces.next(), &mut search.answer),
            };
            if search.answer.reached_age_ms.is_some() && now_ms < search.ends_ms {
                self.searches.running.push_back(search);
                continue;
            }
            search.links.iter().for_each(|&link| self.answer(link, HostAnswer::Matches(search.answer.clone())));
            self.searches.answered.truncate(ANSWERS_KEPT - 1);
            self.searches.answered.push_front(search.answer);
        }
        self.searches.spent_until_ms = now_ms.max(since_ms + (work / WORK_PER_MS) as u64);
    }

    /// Returns the work that it took. The search has ended once its answer has no `reached_age_ms`.
    fn search_block(
        &mut self,
        Scan { matcher, times, walk }: &mut Scan,
        asked_ms: u64,
        answer: &mut PoolMatches,
    ) -> usize {
        let Some((bytes, came_ms)) = self.pool.log.walk(&self.pool.memory, walk, times) else {
            answer.reached_age_ms = None;
            return 0;
        };
        let PoolSearch { id, is_baseline, limit, .. } = matcher.wanted;
        let (age_ms, limit) = (asked_ms.saturating_sub(*came_ms.end()), limit.min(MOST_MATCHES));
        let last = answer.matches.least.last().filter(|_| answer.matches.has_more).map_or(u64::MAX, |it| it.order);
        let stretch = (age_ms / BASELINE_STRETCH_MS).min(u16::MAX.into()) << 48;
        let drawn = |trace: TraceId| stretch | trace.spread(id) >> 16;
        let context = Context {
            sources: &self.sources,
            templates: &self.templates,
            redactor: self.judge.redactor(),
            host: &self.settings.name,
            came_ms: *came_ms.start(),
        };
        let mut work = bytes.len();
        let candidates = records(bytes).flatten().map(|(record, _)| record).inspect(|_| work += RECORD_WORK);
        let candidates = candidates.filter(|record| !is_baseline || drawn(record.header.trace) < last);
        let traces = Vec::from_iter(candidates.filter(|it| matcher.completes(it, &context)).map(|it| it.header.trace));
        work += std::mem::take(&mut matcher.work);
        // A record has no time of its own, so the block's matches are taken to be spread over the time that it was open.
        let (open_ms, count) = (came_ms.end().saturating_sub(*came_ms.start()), traces.len() as u64);
        let order = |place: u64, trace: TraceId| match is_baseline {
            true => drawn(trace),
            false => 1000 * age_ms + place * 1000 * (open_ms + 1) / count,
        };
        let mut least = Vec::new();
        for (place, trace) in (0..).zip(traces.into_iter().rev()) {
            let name = matcher.wanted.operation.as_deref();
            if !(is_baseline && self.is_flagged_or_running(trace)
                || name.is_some_and(|name| self.hides_name(trace, name, &mut work)))
            {
                least.push(Match { order: order(place, trace), trace });
            }
        }
        if !least.is_empty() {
            answer.matches.merge(Matches { least, has_more: false }, limit);
            work += 64 * answer.matches.least.len();
        }
        // A block that a pin has carried round the log is older than the blocks before it, which are still to be read.
        let is_in_order = self.pool.log.whole_since_ms().is_none_or(|since_ms| *came_ms.start() > since_ms);
        let reached_age_ms = answer.reached_age_ms.max(is_in_order.then_some(age_ms));
        let has_enough = is_in_order && answer.matches.has_more && (!is_baseline || last < stretch);
        answer.reached_age_ms = reached_age_ms.filter(|_| !has_enough);
        work
    }

    /// Whether a span's name repeats a value that another span of the trace hides.
    fn hides_name(&mut self, trace: TraceId, name: &str, work: &mut usize) -> bool {
        if self.judge.redactor().is_empty() {
            return false;
        }
        let (mut redactor, mut named, mut read) = (self.judge.redactor().clone(), Vec::new(), 0);
        for extent in Vec::from_iter(self.pool.log.extents(self.settings.key.hash(trace))) {
            if read >= MOST_READ_BYTES {
                break;
            }
            for (record, bytes) in self.pool.log.read(&self.pool.memory, extent, trace) {
                read += bytes.len();
                let Some(span) = span_of(&self.templates, record.body) else { continue };
                self.sources.get(record.header.source).into_iter().for_each(|it| redactor.learn_source(&it.source));
                redactor.learn(&span);
                *work += matcher::REDACTION_WORK * span.len();
                named.extend((SpanHead::scan(&span).name == name.as_bytes()).then(|| span.into_owned()));
            }
        }
        !named.is_empty() && named.iter().all(|span| *redactor.name(name.as_bytes(), span) != *name.as_bytes())
    }
}
