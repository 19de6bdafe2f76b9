//! Times each flagged request from its first trigger to its acknowledgement, by polling the store nodes.
//!
//! Polling every trace finely would load the store more than the storm does. So a sample is polled finely and gives
//! the percentiles, and the others are polled just often enough to tell whether they made their deadline.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use backtrail_model::TraceId;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, JoinSet};

use super::Subject;
use super::drafts::{self, Shown};
use super::pins::{self, PinProbe};
use super::readers::{self, Reads};
use super::tier::{self, Tier};
use crate::api::{Api, Status};
use crate::check::deadlines::DEADLINE_MS;
use crate::check::gates::HARMED_DEADLINE_MS;
use crate::load::{Key, Load, Shape, Stream};
use crate::random::mix;
use crate::truth::{Book, Facts, NEVER, TriggerFact};

const TICK_MS: u32 = 20;
const DRAFT_INTERVAL_MS: u32 = 30;
const FINELY_POLLED_PER_S: f64 = 1000.0;
const COARSE_AGES_MS: [u32; 5] = [2500, 7500, HARMED_DEADLINE_MS + 1, 9000, 9700];
/// A request that plans to take this long is polled on, since its deadline counts from its end.
const LONG_REQUEST_US: u64 = 2_000_000;
/// What a call between machines may add to that plan.
const CALL_US: u64 = 20_000;
const LONG_REQUEST_POLL_MS: u32 = 2000;
const RETRY_MS: u32 = 100;
/// A poll that has no answer by then is put to another store node too.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const MAX_POLLS_AT_ONCE: usize = 64;
/// Pins are probed for one trace each tick from its trigger on, and for this many that are overdue.
const OVERDUE_PROBES_PER_TICK: usize = 2;
const OVERDUE_MS: u32 = 900;
const MAX_PROBES_AT_ONCE: usize = 32;

/// When the lab first saw each stage of a request.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub fired_ms: u32,
    pub readable_ms: u32,
    pub complete_ms: u32,
    /// When the last poll was sent that found it absent or incomplete; zero if none did.
    pub lacking_ms: u32,
    /// When the last poll was sent that found it absent; zero if none did.
    pub absent_ms: u32,
    /// When the last poll was sent that got an answer.
    pub asked_ms: u32,
    is_overdue: bool,
}

impl Sighting {
    const NONE: Self = Self {
        fired_ms: NEVER,
        readable_ms: NEVER,
        complete_ms: NEVER,
        lacking_ms: 0,
        absent_ms: 0,
        asked_ms: NEVER,
        is_overdue: false,
    };
}

pub fn is_finely_polled(stream: &Stream, key: Key) -> bool {
    mix(key.bits(), 0).is_multiple_of((stream.per_s / FINELY_POLLED_PER_S).ceil() as u64)
}

#[derive(Default)]
pub struct Watched {
    pub book: Book,
    sightings: Vec<Vec<Sighting>>,
    pub pins: Vec<PinProbe>,
    pub shown: Vec<Shown>,
    pub reads: Reads,
    pub tier: Tier,
    pub polling: Polling,
}

/// How well the poller kept its own times.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Polling {
    pub lookups: u64,
    /// Requests to a store node that failed, and were made again.
    pub failures: u64,
    /// The longest from a trigger until the poller knew of it.
    pub news_max_ms: u32,
    /// The longest that a poll was sent after its time.
    pub late_max_ms: u32,
    pub answer_max_ms: u32,
}

impl Watched {
    pub fn flagged(&self) -> impl Iterator<Item = &Sighting> {
        self.sightings.iter().flatten().filter(|sighting| sighting.fired_ms != NEVER)
    }

    pub fn sighting(&self, key: Key) -> Sighting {
        self.sightings[key.stream()].get(key.index() as usize).copied().unwrap_or(Sighting::NONE)
    }
}

pub struct Watcher {
    close: oneshot::Sender<()>,
    finish: oneshot::Sender<u32>,
    task: JoinHandle<anyhow::Result<Watched>>,
}

impl Watcher {
    pub fn start(subject: Arc<Subject>, mut facts: mpsc::UnboundedReceiver<Facts>) -> Self {
        let (finish, finished) = oneshot::channel();
        let flagged = |stream: &Stream| if stream.is_followed() { stream.requests() as usize } else { 0 };
        let sightings = subject.schedule.streams.iter().map(|stream| vec![Sighting::NONE; flagged(stream)]).collect();
        let (acknowledged, to_read) = mpsc::channel(1);
        let readers = tokio::spawn(readers::run(subject.clone(), to_read));
        let tier = tokio::spawn(tier::run(subject.clone()));
        // The book takes gigabytes of fresh memory in a storm, which must not hold up the polls.
        let (news, heard) = mpsc::unbounded_channel();
        let (close, mut closed) = oneshot::channel::<()>();
        let keeper = tokio::spawn(async move {
            let mut book = Book::default();
            while let Some(facts) = tokio::select! { biased; facts = facts.recv() => facts, _ = &mut closed => None } {
                let ended_ms = facts.visits.iter().map(|visit| visit.ended_ms).filter(|&ms| ms != NEVER).max();
                news.send((facts.triggers.clone(), ended_ms.unwrap_or_default())).ok();
                book.add(facts);
            }
            book.sort();
            book
        });
        let (due, polls, probes, drafts) = Default::default();
        let watched = Watched { sightings, ..Watched::default() };
        let poller = Poller {
            subject,
            watched,
            due,
            polls,
            probes,
            drafts,
            next_draft_ms: 0,
            probes_left: [0; 2],
            last_event_ms: 0,
            acknowledged,
        };
        let task = tokio::spawn(async {
            let watched = poller.run(heard, finished).await;
            Ok(Watched { book: keeper.await?, reads: readers.await?, tier: tier.await?, ..watched })
        });
        Self { close, finish, task }
    }

    /// Goes on until every flagged request is complete or past its deadline. Every fact must have been sent.
    pub async fn finish(self, is_timed: bool) -> anyhow::Result<Watched> {
        drop(self.close);
        self.finish.send(if is_timed { DEADLINE_MS } else { 1000 }).ok();
        self.task.await?
    }
}

/// The keys asked for, the answer if there was one, and when it was asked and came.
type Poll = (Vec<Key>, Option<Vec<Status>>, u32, u32);
/// Triggers, and the latest end of a visit.
type News = (Vec<TriggerFact>, u32);

/// A poll to a node that has just vanished would otherwise outlast its traces' deadlines. It still runs to its end, so
/// that the node is passed over afterwards.
async fn first_answer(subject: &Arc<Subject>, traces: Arc<[TraceId]>) -> Option<Vec<Status>> {
    let store = subject.stores.next(None).ok()?;
    let (own_subject, own_store, own_traces) = (subject.clone(), store.clone(), traces.clone());
    let first = tokio::spawn(async move { own_subject.statuses_at(own_store, &own_traces).await });
    let second = async {
        tokio::time::sleep(HEDGE_AFTER).await;
        subject.statuses_at(subject.stores.next(Some(&store))?, &traces).await
    };
    tokio::select! {
        answer = first => answer.ok()?.ok(),
        Ok(answer) = second => Some(answer),
    }
}

struct Poller {
    subject: Arc<Subject>,
    watched: Watched,
    due: BinaryHeap<Reverse<(u32, Key)>>,
    polls: JoinSet<Poll>,
    probes: JoinSet<Vec<PinProbe>>,
    drafts: JoinSet<Shown>,
    next_draft_ms: u32,
    /// In this tick: from the trigger on, and overdue.
    probes_left: [usize; 2],
    /// The latest trigger or end of a visit.
    last_event_ms: u32,
    acknowledged: mpsc::Sender<Key>,
}

impl Poller {
    async fn run(mut self, mut news: mpsc::UnboundedReceiver<News>, mut finish: oneshot::Receiver<u32>) -> Watched {
        let mut ticks = tokio::time::interval(Duration::from_millis(TICK_MS.into()));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        let (mut patience_ms, mut is_over) = (None, false);
        while !(is_over && self.polls.is_empty()) {
            tokio::select! {
                Some(news) = news.recv() => self.note(news),
                Some(Ok(poll)) = self.polls.join_next() => self.answered(poll),
                Some(Ok(probes)) = self.probes.join_next() => self.watched.pins.extend(probes),
                ms = &mut finish, if patience_ms.is_none() => patience_ms = Some(ms.unwrap_or_default()),
                _ = ticks.tick(), if !is_over => {
                    let now_ms = self.subject.clock.ms();
                    let is_idle = self.due.is_empty() && self.polls.is_empty();
                    let has_waited = patience_ms.is_some_and(|ms| is_idle || now_ms >= self.last_event_ms + ms);
                    is_over = news.is_closed() && news.is_empty() && has_waited;
                    self.poll(if is_over { NEVER } else { now_ms });
                }
            }
        }
        self.watched.pins.extend(self.probes.join_all().await.into_iter().flatten());
        self.watched.shown = self.drafts.join_all().await;
        self.watched
    }

    fn sighting(&mut self, key: Key) -> &mut Sighting {
        &mut self.watched.sightings[key.stream()][key.index() as usize]
    }

    fn note(&mut self, (triggers, ended_ms): News) {
        let now_ms = self.subject.clock.ms();
        self.last_event_ms = self.last_event_ms.max(ended_ms);
        for trigger in &triggers {
            self.last_event_ms = self.last_event_ms.max(trigger.at_ms());
            let news_max_ms = &mut self.watched.polling.news_max_ms;
            *news_max_ms = now_ms.saturating_sub(trigger.at_ms()).max(*news_max_ms);
            let sighting = self.sighting(trigger.key);
            let is_first = sighting.fired_ms == NEVER;
            sighting.fired_ms = sighting.fired_ms.min(trigger.at_ms());
            if is_first {
                self.schedule(trigger.key, trigger.at_ms());
                self.probe(trigger.key, false);
                if self.subject.takes_drafts && trigger.at_ms() >= self.next_draft_ms {
                    self.next_draft_ms = trigger.at_ms() + DRAFT_INTERVAL_MS;
                    self.drafts.spawn(drafts::probe(self.subject.clone(), trigger.key, trigger.at_ms()));
                }
            }
        }
    }

    fn probe(&mut self, key: Key, is_overdue: bool) {
        let shape = &self.subject.schedule.streams[key.stream()].shape;
        let left = &mut self.probes_left[usize::from(is_overdue)];
        let is_aimed = matches!(shape, Shape::Through { .. } | Shape::Behind { .. });
        // The few requests that are made to hide hosts behind a victim are all probed, from their triggers on.
        let is_probed = match is_aimed {
            true => !is_overdue,
            false => *left > 0 && self.probes.len() < MAX_PROBES_AT_ONCE << usize::from(is_overdue),
        };
        if is_probed {
            *left -= usize::from(!is_aimed);
            let fired_ms = self.sighting(key).fired_ms;
            self.probes.spawn(pins::probe(self.subject.clone(), key, fired_ms, is_overdue));
        }
    }

    fn schedule(&mut self, key: Key, now_ms: u32) {
        let Sighting { fired_ms, readable_ms, .. } = *self.sighting(key);
        let age_ms = now_ms.saturating_sub(fired_ms);
        let coarse = COARSE_AGES_MS.into_iter().find(|&coarse| coarse > age_ms);
        let schedule = &self.subject.schedule;
        let is_long = || {
            schedule.request(key).visits.iter().map(|visit| visit.work_us + visit.delay_us + CALL_US).sum::<u64>()
                > LONG_REQUEST_US
        };
        let next_age_ms = match coarse {
            // Past its deadline a trace that is stored is a miss, and one that is not still has a wait to measure.
            None if readable_ms != NEVER && is_long() => age_ms + LONG_REQUEST_POLL_MS,
            None if readable_ms != NEVER => return,
            _ if is_finely_polled(&schedule.streams[key.stream()], key) => {
                (age_ms + (age_ms / 25).min(500)).min(coarse.unwrap_or(NEVER))
            }
            Some(coarse) => coarse,
            None if is_long() => age_ms + LONG_REQUEST_POLL_MS,
            None => return,
        };
        self.due.push(Reverse((fired_ms + next_age_ms, key)));
    }

    fn poll(&mut self, until_ms: u32) {
        // Ordinary probes take every third tick, so that they cost the agents next to nothing.
        self.probes_left = [usize::from((until_ms / TICK_MS).is_multiple_of(3)), OVERDUE_PROBES_PER_TICK];
        while self.polls.len() < MAX_POLLS_AT_ONCE {
            let asked_ms = self.subject.clock.ms();
            let late_ms = self.due.peek().map_or(0, |Reverse((ms, _))| asked_ms.saturating_sub(*ms));
            self.watched.polling.late_max_ms = self.watched.polling.late_max_ms.max(late_ms);
            let next = || self.due.peek().is_some_and(|Reverse((ms, _))| *ms <= until_ms).then(|| self.due.pop())?;
            let keys: Vec<Key> = std::iter::from_fn(next).take(Api::MAX_BULK).map(|Reverse((_, key))| key).collect();
            if keys.is_empty() {
                break;
            }
            let subject = self.subject.clone();
            self.polls.spawn(async move {
                let traces = keys.iter().map(|&key| subject.schedule.trace(key)).collect();
                (keys, first_answer(&subject, traces).await, asked_ms, subject.clock.ms())
            });
        }
    }

    fn answered(&mut self, (keys, statuses, asked_ms, at_ms): Poll) {
        let polling = &mut self.watched.polling;
        polling.lookups += keys.len() as u64;
        polling.failures += u64::from(statuses.is_none());
        polling.answer_max_ms = polling.answer_max_ms.max(at_ms - asked_ms);
        let Some(statuses) = statuses else {
            return self.due.extend(keys.into_iter().map(|key| Reverse((at_ms + RETRY_MS, key))));
        };
        for (key, status) in keys.into_iter().zip(statuses) {
            let sighting = self.sighting(key);
            sighting.asked_ms = asked_ms;
            match status.complete {
                true => sighting.complete_ms = at_ms,
                false => sighting.lacking_ms = asked_ms,
            }
            if !status.readable && sighting.readable_ms == NEVER {
                sighting.absent_ms = asked_ms;
            }
            if status.readable && sighting.readable_ms == NEVER {
                sighting.readable_ms = at_ms;
                self.acknowledged.try_send(key).ok();
            } else if !status.readable && !sighting.is_overdue && at_ms > sighting.fired_ms + OVERDUE_MS {
                sighting.is_overdue = true;
                self.probe(key, true);
            }
            if !status.complete {
                self.schedule(key, at_ms);
            }
        }
    }
}
