//! The triggers that fire for visits that hang, or whose process dies.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::outcome::KIND_CONSUMER;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, Header, Record, flag};
use backtrail_model::work::step;
use backtrail_model::{Cause, Class, RefusalReason, Text, TraceId};
use backtrail_rules::Role;

use super::Agent;
use super::long_visits::Key;
use super::rates::Crashed;
use super::saved::Totals;
use super::sources::Sources;
use super::templates::{FeedTemplates, span_of};
use super::visits::{ANSWERED, AUTOMATIC_ENTRY, OVERTAKEN_MS, State, Visit};
use super::watch::Ending;
use crate::pool::log::LONGEST_OPEN_MS;

/// The rule and the label for a visit that may have ended unseen.
const OUTCOME_LOST: (&str, &str) = ("outcome_lost", "its end was not recorded");
/// An exporter's visit is given up after this many horizons, since its process may have died unseen.
const EXPORTED_HORIZONS: u64 = 5;
/// And any visit after this many, in case its ring was removed.
const LONGEST_HORIZONS: u64 = 24 * 60;
/// An exporter's visit that is open this long may be a Begin that was sent again after its End.
const RESENT_MS: u64 = 5_000;
/// A survey reads this many extents of spans alone in a row, so that a giant trace is not decompressed for it.
const SPAN_EXTENTS: usize = 64;

/// What the pool shows of an open visit.
#[derive(Debug, Default)]
struct Survey {
    service: Text,
    /// From its Begin, if that is still here.
    operation: Text,
    /// The operation as it may leave the host.
    shown_operation: Text,
    /// A span has named the request, so a Begin that was sent again or carried round the log has an older name.
    is_renamed: bool,
    age_ms: Option<u64>,
    has_end: bool,
    /// A visit that has begun its response, like an event stream, is open on purpose.
    is_responding: bool,
    /// Its role and its parent span, from its Begin.
    begun: Option<(Role, u64)>,
    /// It began as an inner visit, by a call.
    is_called: bool,
    /// Its own span has come, so the rates have it: in this role, and under this name.
    counted: Option<(Role, Text)>,
    has_failed: bool,
    /// Some of its spans may not have been read.
    is_partial: bool,
}

/// The visit of a Begin that is read from the pool.
fn begun_by(header: &Header, came_ms: u64, sources: &Sources, totals: &Totals, loss_ms: Option<u64>) -> Visit {
    let process = sources.named(header.source, came_ms).and_then(|held| held.process);
    let doubted_ms = loss_ms.filter(|&loss_ms| loss_ms >= came_ms);
    let mut visit = Visit { doubted_ms, ..Visit::running(header, process, came_ms) };
    visit.mark_rewound(totals.rewound_ms);
    visit
}

impl Agent {
    /// The visits that found the table full when they began.
    pub fn untracked_visits(&self) -> u64 {
        self.visits.untracked
    }

    /// Ends the visits that a dead process left open. It is known to have left the `listed` ones, and no others if that list `is_whole`.
    pub(super) fn close_visits(&mut self, process: u64, listed: &[Key], is_whole: bool) {
        self.adopt_unbegun(|visit| visit.process == Some(process));
        let tracked = self.visits.of_process(process);
        let mut open = self.confirm_listed(process, listed);
        open.extend(self.untracked_of(process));
        open.extend(self.survey(&tracked));
        let counted = self.visits.counts.remove(process);
        // A visit is taken as the process lists it, or else as the pool shows it.
        let mut seen = BTreeSet::new();
        open.retain(|(trace, visit, _)| seen.insert((*trace, visit.id)));
        self.count_unanswered(&open, counted);
        for (trace, visit, survey) in open {
            // It may have ended long ago, so the death is no evidence of a crash during it.
            let is_doubted = visit.doubted_ms.is_some();
            if visit.is_rewound {
                if visit.flags & AUTOMATIC_ENTRY == AUTOMATIC_ENTRY {
                    self.fire_for_visit(trace, Class::Error, OUTCOME_LOST, survey);
                }
            } else if visit.flags & flag::AUTOMATIC != 0 && !(is_doubted && is_whole) {
                let cause = if is_doubted { OUTCOME_LOST } else { ("crash", "the process died") };
                self.fire_for_visit(trace, Class::Error, cause, survey);
            }
            let header = Header { trace, visit: visit.id, source: 0, flags: flag::CRASHED };
            // An End that an older copy lacks was lost with its pool, which is a crash too.
            if is_doubted && !visit.is_rewound {
                if self.visits.end(&header, None, self.now.ms) {
                    self.put_off(trace, None);
                }
                self.give_up_on_end(trace);
            } else {
                let mut end = Vec::new();
                Record { header, body: Body::End { records: 0 } }.append_to(&mut end);
                self.take_records(Some(process), &[], &mut FeedTemplates::default(), &end);
            }
        }
        self.visits.counts.remove(process);
        // The rest are in no table, and their Begins have been evicted.
        let forgotten = counted.saturating_sub(seen.len() as u64);
        let counts = &mut self.totals.ledger[Class::Error as usize];
        counts.fired += forgotten;
        counts.refused[RefusalReason::PinSpace as usize] += forgotten;
    }

    /// Puts in the rates the requests among a dead process's `open` visits. It has left at least `known_open` open.
    fn count_unanswered(&mut self, open: &[(TraceId, Visit, Survey)], known_open: u64) {
        self.close_interval_if_due();
        let (mut crashed, mut is_whole) = (Vec::new(), known_open <= open.len() as u64);
        let answered = self.requests_behind_late_work(open);
        is_whole &= answered.iter().all(|(.., survey)| matches!(survey.counted, Some((Role::Request { .. }, _))));
        for (_, visit, survey) in open.iter().chain(&answered).filter(|(.., survey)| !survey.has_failed) {
            let begun = survey.begun.map(|(role, _)| (role, survey.shown_operation.clone()));
            match survey.counted.clone().or(begun) {
                Some((Role::LateWork, _)) => {}
                Some((Role::Request { enters_fleet }, operation))
                    if visit.doubted_ms.is_none() && !survey.is_partial =>
                {
                    let service = self.judge.redactor().service(&survey.service).into_owned();
                    let is_counted = survey.counted.is_some();
                    let is_name_final = is_counted || survey.is_renamed;
                    crashed.push(Crashed { service, operation, is_name_final, enters_fleet, is_counted });
                }
                _ => is_whole = false,
            }
        }
        self.count_crashed(crashed);
        if !is_whole {
            self.rates.doubt();
        }
    }

    /// The ended visits that have left behind the late work among these.
    fn requests_behind_late_work(&mut self, open: &[(TraceId, Visit, Survey)]) -> Vec<(TraceId, Visit, Survey)> {
        let mut earlier = BTreeMap::new();
        for (trace, visit, survey) in open {
            if let Some((Role::LateWork, id)) = survey.begun {
                earlier.insert((*trace, id), (*trace, Visit { id, ..*visit }));
            }
        }
        open.iter().for_each(|(trace, visit, _)| _ = earlier.remove(&(*trace, visit.id)));
        self.survey(&Vec::from_iter(earlier.into_values()))
    }

    /// The visits that a dead process lists as open, less those that are ended here: a restart repeats the news of a death.
    fn confirm_listed(&mut self, process: u64, listed: &[Key]) -> Vec<(TraceId, Visit, Survey)> {
        let visit = |&(trace, visit): &Key| {
            let header = Header { trace, visit, source: 0, flags: flag::AUTOMATIC };
            (trace, Visit::running(&header, Some(process), self.now.ms))
        };
        let visits = Vec::from_iter(BTreeSet::from_iter(listed).into_iter().map(visit));
        let mut surveyed = self.survey(&visits);
        surveyed.retain(|(.., survey)| !survey.has_end);
        let service: Text =
            self.sources.service_of(process).into_iter().flat_map(|name| name.chars().take(128)).collect();
        for (trace, visit, survey) in &mut surveyed {
            if survey.service.is_empty() {
                survey.service = service.clone();
            }
            self.visits.adopt(*trace, *visit);
        }
        surveyed
    }

    /// Of the chosen visits that only a span or a listing has told of, tracks those whose Begin and End the pool has never had.
    fn adopt_unbegun(&mut self, is_chosen: impl Fn(&Visit) -> bool) {
        let (key, pool) = (self.settings.key, &self.pool);
        // Only a listing makes such a visit an entry, and no End had been written by then.
        let is_listed = |visit: &Visit| visit.flags & flag::ENTRY != 0;
        let chosen = self.visits.unbegun.waiting.extract_if(|_, visit| is_chosen(visit));
        let mut chosen = Vec::from_iter(chosen.map(|((trace, _), visit)| (trace, visit)));
        let forgotten_ms = pool.evicted.forgotten_ms(&pool.memory);
        chosen.retain(|&(trace, visit)| {
            let may_have_forgotten_end = forgotten_ms.is_some_and(|ms| visit.since_ms <= ms + OVERTAKEN_MS);
            is_listed(&visit) || !may_have_forgotten_end && !pool.evicted.contains(&pool.memory, key.hash(trace))
        });
        chosen.sort_unstable_by_key(|&(trace, visit)| (trace, visit.id));
        let lost_ms = self.untraceable_loss_ms().unwrap_or(0).max(self.pool.created_ms);
        for (trace, visit, survey) in self.survey(&chosen) {
            if survey.age_ms.is_none() && !survey.has_end {
                // Its End may have been lost since the span, or just before it.
                let may_lack_end = !is_listed(&visit) && visit.since_ms < lost_ms + OVERTAKEN_MS;
                let doubted_ms = may_lack_end.then_some(self.now.ms).or(visit.doubted_ms);
                self.visits.adopt(trace, Visit { doubted_ms, ..visit });
                // Its pin has ended for want of a running visit.
                if !self.is_pinned(trace) && self.ending(key.hash(trace)).is_some_and(Ending::is_stored) {
                    self.put_off(trace, None);
                }
            }
        }
    }

    /// Tracks the open visits of a pinned trace that found the table full, so that the pin stays for their ends.
    pub(super) fn adopt_untracked(&mut self, trace: TraceId, hash: u64) {
        let loss_ms = self.untraceable_loss_ms();
        let Some(pin) = self.pins.get(hash).filter(|pin| pin.trace == trace) else { return };
        let (pool, mut begun, mut ended) = (&mut self.pool, Vec::new(), BTreeSet::new());
        for extent in pin.records.parts.iter().filter_map(|part| part.extent) {
            if !pool.log.is_structural(extent) {
                continue;
            }
            let came_ms = pool.log.extent_ms(extent);
            for (Record { header, body }, _) in pool.log.read(&pool.memory, extent, trace).inspect(step) {
                match body {
                    Body::Begin { .. } => begun.push(begun_by(&header, came_ms, &self.sources, &self.totals, loss_ms)),
                    Body::End { .. } => drop(ended.insert(header.visit)),
                    _ => {}
                }
            }
        }
        for visit in begun.into_iter().filter(|visit| !ended.contains(&visit.id)) {
            // The trace is flagged, so no hang needs to fire. Nor does a death, if the End may have been evicted.
            let mut visit = match pin.records.may_lack_ends {
                true => Visit { flags: 0, doubted_ms: Some(self.now.ms), ..visit },
                false => visit,
            };
            visit.excuse();
            self.visits.adopt(trace, visit);
        }
        self.changes.any |= !self.visits.long.unsaved.is_empty();
    }

    /// Finds in the pool the open visits of a process that began while the table was full.
    fn untracked_of(&mut self, process: u64) -> Vec<(TraceId, Visit, Survey)> {
        let Some(since_ms) = self.visits.untracked_since_ms.remove(&process) else { return Vec::new() };
        self.find_untracked(since_ms, |visit| visit.process == Some(process))
    }

    /// Finds in the pool the requests that began while the table was full, and are still open after `half_ms`. That reads
    /// half the history, so it is done at most four times in `half_ms`.
    fn untracked_hangs(&mut self, half_ms: u64) -> Vec<(TraceId, Visit, Survey)> {
        // The pool dates a record by its block, which may be earlier.
        let until_ms = self.now.ms.saturating_sub(half_ms + LONGEST_OPEN_MS);
        let is_due = |&(first_ms, _): &(u64, u64)| first_ms < until_ms && self.examined_ms + half_ms / 4 <= until_ms;
        let Some((first_ms, last_ms)) = self.visits.unexamined_ms.filter(is_due) else { return Vec::new() };
        let began_ms = first_ms.saturating_sub(LONGEST_OPEN_MS).max(self.examined_ms)..until_ms;
        (self.examined_ms, self.visits.unexamined_ms) =
            (until_ms, (last_ms >= until_ms).then_some((until_ms, last_ms)));
        let has_push_tables = self.judge.has_push_tables();
        let is_chosen = |visit: &Visit| visit.may_hang(has_push_tables) && began_ms.contains(&visit.since_ms);
        let mut hung = self.find_untracked(began_ms.start, is_chosen);
        // An agent that ran before this one may have fired for it.
        hung.retain(|&(trace, ..)| !self.is_pinned(trace) && self.ending(self.settings.key.hash(trace)).is_none());
        hung
    }

    /// The chosen visits that have been open since `since_ms` or later, and for which the table does not fire.
    fn find_untracked(&mut self, since_ms: u64, is_chosen: impl Fn(&Visit) -> bool) -> Vec<(TraceId, Visit, Survey)> {
        let loss_ms = self.untraceable_loss_ms();
        let (pool, mut open) = (&mut self.pool, BTreeMap::new());
        pool.log.scan(&pool.memory, since_ms..=u64::MAX, |Record { header, body }, came_ms| match body {
            Body::Begin { .. } => {
                let visit = begun_by(&header, came_ms, &self.sources, &self.totals, loss_ms);
                if is_chosen(&visit) && !self.visits.is_armed(header.trace, header.visit) {
                    open.insert((header.trace, header.visit), visit);
                }
            }
            Body::End { .. } => drop(open.remove(&(header.trace, header.visit))),
            _ => {}
        });
        // A Begin that was carried round the log can outlive its End.
        open.retain(|&(trace, _), _| !pool.evicted.contains(&pool.memory, self.settings.key.hash(trace)));
        let mut surveyed = self.survey(&Vec::from_iter(open.into_iter().map(|((trace, _), visit)| (trace, visit))));
        surveyed.retain(|(.., survey)| !survey.has_end);
        surveyed
    }

    /// Fires for requests that are still open at half the horizon, and gives up visits whose other half is lost.
    pub(super) fn sweep_visits(&mut self) {
        let (now_ms, horizon_ms, half_ms) = (self.now.ms, self.settings.horizon_ms, self.real_horizon_ms() / 2);
        self.adopt_unbegun(|visit| visit.since_ms + OVERTAKEN_MS <= now_ms);
        let (mut due, mut ended, mut given_up) = (Vec::new(), Vec::new(), Vec::new());
        let (key, pins, mut long) = (self.settings.key, &self.pins, Vec::new());
        let (has_push_tables, mut forgotten) = (self.judge.has_push_tables(), Vec::new());
        self.visits.retain(|trace, visit| {
            let age_ms = now_ms.saturating_sub(visit.since_ms);
            let is_exported = visit.process.is_none() && visit.state == State::Running;
            let may_be_resent = is_exported && !visit.checked && age_ms >= half_ms.min(RESENT_MS);
            let is_hung = visit.may_hang(has_push_tables) && age_ms >= half_ms;
            if may_be_resent || is_hung {
                due.push((trace, Visit { flags: if is_hung { visit.flags } else { 0 }, ..*visit }));
            }
            visit.checked |= may_be_resent;
            if is_hung {
                visit.excuse();
                self.totals.hangs_fired_ms = self.totals.hangs_fired_ms.max(Some(visit.since_ms));
            }
            let mut keep_given_up = |visit: &Visit, is_kept: bool| {
                match is_kept {
                    true => long.push((trace, *visit)),
                    false => forgotten.push((trace, visit.id)),
                }
                is_kept
            };
            let is_awaited = match visit {
                Visit { state: State::GivenUp, .. } => {
                    return keep_given_up(visit, age_ms < LONGEST_HORIZONS * horizon_ms);
                }
                Visit { state: State::Ended, .. } => age_ms < horizon_ms / 2,
                Visit { doubted_ms: Some(doubted_ms), .. } => now_ms < *doubted_ms + horizon_ms,
                Visit { process: None, .. } => age_ms < EXPORTED_HORIZONS * horizon_ms,
                Visit { .. } => age_ms < LONGEST_HORIZONS * horizon_ms,
            };
            if is_awaited || visit.state == State::Ended {
                ended.extend((!is_awaited).then_some(trace));
                long.extend((visit.process.is_some() && age_ms >= half_ms).then_some((trace, *visit)));
                return is_awaited;
            }
            given_up.push((trace, visit.id));
            if visit.doubted_ms.is_some() {
                (self.totals.given_up_ms, self.changes.any) = (now_ms, true);
            }
            visit.state = State::GivenUp;
            // Its trace is stored or soon will be, and is owed the end that a death would bring.
            keep_given_up(visit, pins.get(key.hash(trace)).is_some() || is_hung || visit.is_rewound)
        });
        forgotten.into_iter().for_each(|visit| self.visits.long.remove(visit));
        long.into_iter().for_each(|(trace, visit)| self.visits.long.keep(trace, visit));
        self.changes.any |= !self.visits.long.unsaved.is_empty();
        for (trace, visit, survey) in self.survey(&due).into_iter().chain(self.untracked_hangs(half_ms)) {
            let is_exported = visit.process.is_none();
            // An exporter may send a Begin again. If that is older than the pool, its End may have gone to the last one.
            let predates_pool = is_exported && survey.age_ms > Some(now_ms.saturating_sub(self.pool.created_ms));
            if is_exported && survey.has_end {
                self.visits.forget(trace, visit.id);
                ended.push(trace);
            } else if visit.flags != 0 && (visit.is_rewound || !predates_pool && self.has_hung(&visit, &survey)) {
                let (class, cause) =
                    if visit.is_rewound { (Class::Error, OUTCOME_LOST) } else { (Class::Slow, ("still_open", "")) };
                self.fire_for_visit(trace, class, cause, survey);
            }
        }
        ended.into_iter().for_each(|trace| self.pins.touch(key.hash(trace)));
        given_up.into_iter().for_each(|(trace, _)| self.give_up_on_end(trace));
    }

    /// Fires for the visits of the exporting plug-ins that have fallen silent, as a killed one does.
    pub(super) fn fire_for_silent_senders(&mut self) {
        let visit = |(trace, visit): Key| {
            (trace, Visit::running(&Header { trace, visit, source: 0, flags: flag::AUTOMATIC }, None, self.now.ms))
        };
        let abandoned = self.senders.take_abandoned(self.now.ms).into_iter();
        let open = Vec::from_iter(abandoned.filter(|&(trace, id)| self.visits.is_armed(trace, id)).map(visit));
        for (trace, _, survey) in self.survey(&open).into_iter().filter(|(.., survey)| !survey.has_end) {
            self.fire_for_visit(trace, Class::Error, OUTCOME_LOST, survey);
        }
    }

    /// Whether a visit that has been open too long is a request for which no caller inside the fleet would fire.
    fn has_hung(&self, visit: &Visit, survey: &Survey) -> bool {
        let (service, operation) = (&survey.service, survey.operation.as_bytes());
        (visit.flags & flag::ENTRY != 0 || survey.is_called && self.judge.is_pushed_to(service, operation))
            && !(survey.is_responding || visit.flags & ANSWERED != 0)
            && self.judge.watches_open(service, operation)
    }

    fn fire_for_visit(&mut self, trace: TraceId, class: Class, (rule, error): (&str, &str), survey: Survey) {
        let (service, operation) =
            (self.judge.redactor().service(&survey.service).into_owned(), survey.shown_operation);
        let is_undecided = rule == OUTCOME_LOST.0;
        let cause =
            Cause { rule: rule.into(), error: error.into(), service, operation, is_undecided, ..Cause::default() };
        self.fire(trace, class, self.now.unix_us, cause, b"");
    }

    /// No End will come to replace a stored `running` gap, so the trace is offered for a verdict without it.
    fn give_up_on_end(&mut self, trace: TraceId) {
        self.rates.doubt();
        let hash = self.settings.key.hash(trace);
        self.pins.get_mut(hash).into_iter().for_each(|pin| pin.revisions.unstored |= pin.records.version > 0);
        self.pins.touch(hash);
    }

    /// Reads each trace once for all its visits, which must be in a row.
    fn survey(&mut self, visits: &[(TraceId, Visit)]) -> Vec<(TraceId, Visit, Survey)> {
        let mut surveyed = Vec::with_capacity(visits.len());
        for visits in visits.chunk_by(|(a, _), (b, _)| a == b) {
            let mut surveys = visits.iter().map(|(_, visit)| (visit.id, Survey::default())).collect();
            self.survey_trace(visits[0].0, &mut surveys);
            surveyed
                .extend(visits.iter().filter_map(|&(trace, visit)| Some((trace, visit, surveys.remove(&visit.id)?))));
        }
        surveyed
    }

    /// It may pass over spans of a large trace.
    fn survey_trace(&mut self, trace: TraceId, surveys: &mut BTreeMap<u64, Survey>) {
        let (pool, now) = (&mut self.pool, self.now);
        let mut extents: Vec<u64> = pool.log.extents(self.settings.key.hash(trace)).collect();
        extents.reverse();
        let cut = |name: &[u8]| String::from_utf8_lossy(name).chars().take(128).collect();
        let (mut spans_left, all_extents) = (1 + SPAN_EXTENTS, extents.len());
        extents.retain(|&extent| {
            spans_left = if pool.log.is_structural(extent) { 1 + SPAN_EXTENTS } else { spans_left.saturating_sub(1) };
            spans_left > 0
        });
        surveys.values_mut().for_each(|survey| survey.is_partial = extents.len() < all_extents);
        for extent in extents {
            let came_ms = pool.log.extent_ms(extent);
            for (record, _) in pool.log.read(&pool.memory, extent, trace).inspect(step) {
                let Some(survey) = surveys.get_mut(&record.header.visit) else { continue };
                let held = self.sources.named(record.header.source, came_ms).filter(|_| record.body.has_source());
                if let Some(held) =
                    held.filter(|_| survey.service.is_empty() || matches!(record.body, Body::Begin { .. }))
                {
                    survey.service = held.source.service.chars().take(128).collect();
                }
                match record.body {
                    Body::Begin { operation, parent_span, trail, .. } => {
                        survey.begun = Some((Role::of_begin(&record.header, parent_span, trail), parent_span));
                        survey.is_called = record.header.flags & flag::ENTRY == 0 && !trail.is_empty();
                        survey.age_ms = survey.age_ms.or(Some(now.age_of(&record, now.ms)));
                        if held.is_some() && !survey.is_renamed {
                            survey.operation = cut(operation);
                            survey.shown_operation = cut(&self.judge.bare_name(operation, self.judge.redactor()));
                        }
                    }
                    Body::End { .. } => survey.has_end = true,
                    Body::Span(_) | Body::Templated { .. } if record.header.flags & flag::TOP != 0 => {
                        let Some(span) = span_of(&self.templates, record.body) else { continue };
                        // A consumer's span inside the visit is another request's.
                        let head = SpanHead::scan(&span);
                        if u64::from(head.kind) != KIND_CONSUMER
                            || survey.begun.is_some_and(|(_, parent)| parent == head.parent)
                        {
                            let name = backtrail_rules::name(&self.judge.redactor().name(head.name, &span));
                            survey.counted.get_or_insert((Role::of_span(&record.header, &head, &span), name));
                            survey.has_failed |= backtrail_rules::record_has_failed(record.header.flags, &span);
                        }
                    }
                    _ if survey.is_responding => {}
                    body => {
                        let Some(span) = span_of(&self.templates, body) else { continue };
                        survey.is_responding = backtrail_rules::begins_response(&span);
                        if let Some(name) = backtrail_rules::request_name(&span) {
                            survey.is_renamed = true;
                            survey.operation = cut(name);
                            survey.shown_operation = cut(&self.judge.redactor().name(name, &span));
                        }
                    }
                }
            }
        }
    }
}
