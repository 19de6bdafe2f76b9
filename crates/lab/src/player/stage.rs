//! One thread of the player: an event loop over the visits of its requests.
//!
//! Each event is timed from the planned time of its cause, and events run in that order. So a thread that falls
//! behind plays the same requests with the same timeouts, only later.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use backtrail_model::Class;
use backtrail_sdk::{Call, Inbound, Peer, Reason, Recorder, Route, Span};
use slab::Slab;
use smallvec::SmallVec;

use super::message::{CallId, Delivery, Message};
use super::{Pace, Performance, Player};
use crate::content::{Content, Value};
use crate::load::{Cast, Hop, Key, Request, Visit};
use crate::random::mix;
use crate::truth::{Facts, NEVER, TriggerFact, VisitFact, id_digest};

const LONGEST_SLEEP: Duration = Duration::from_millis(100);
/// A generated request that is later than this is left out, so that a run on too small a machine still ends.
const MAX_LAG_US: u64 = 10_000_000;
const REPORT_INTERVAL_US: u64 = 5_000;
/// A visit records this much at once, and takes at least `BATCH_US` for it: 160 MB/s.
const BATCH_BYTES: u64 = 32 << 10;
const BATCH_US: u64 = 200;
/// A call to another machine is given up this long after its reply was due, and is not served if it is older.
const REMOTE_PATIENCE_US: u64 = 2_000_000;
/// Only a name in a record: the lab dials nothing.
const OUTSIDE_API: &str = "api.example:443";
const LARGE_PLANS: usize = 1024;
const LARGE_PLAN_VISITS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Start(Key),
    Arrive(usize),
    Record(usize),
    Advance(usize),
    Fire(usize),
    Exit(u32),
    GiveUp { slot: usize, serial: u64 },
}

/// A visit in progress.
struct Stay {
    request: Arc<Request>,
    span: Span,
    reply_to: Option<CallId>,
    fact: VisitFact,
    /// The next call to make, and the number that await their replies.
    next_call: u32,
    waiting: u32,
}

struct Awaited {
    stay: usize,
    call: Call,
    callee: u32,
    serial: u64,
}

pub struct Stage<'a> {
    player: &'a Player,
    performance: &'a Performance,
    cast: &'a Cast,
    thread: usize,
    /// `None` once the process has exited. A late call to it then finds nobody, and it fires nothing.
    recorders: Vec<Option<Recorder>>,
    /// The planned time of the event in hand, and the real time.
    planned_us: u64,
    now_us: u64,
    events: BinaryHeap<Reverse<(u64, Event)>>,
    deliveries: Slab<(Arc<Request>, Delivery)>,
    stays: Slab<Stay>,
    awaited: Slab<Awaited>,
    delayed_triggers: Slab<(Arc<Request>, Key, u32)>,
    large_plans: Vec<Option<(Key, Arc<Request>)>>,
    serial: u64,
    content: Content,
    facts: Facts,
    reported_us: u64,
}

fn describe(span: &mut Span, content: &mut Content, request: &Request, visit: u32, index: u32) -> u64 {
    let spec = request.span_spec(visit, index);
    for (key, value) in content.attributes(spec).into_iter().take(Content::attribute_count(spec.bytes)) {
        match value {
            Value::Int(number) => span.attribute(key, number),
            Value::Text(text) => span.attribute(key, text),
        };
    }
    id_digest(index, span.span_id())
}

impl<'a> Stage<'a> {
    pub fn new(player: &'a Player, performance: &'a Performance, thread: usize, recorders: Vec<Recorder>) -> Self {
        let (events, deliveries, stays, awaited, delayed_triggers, content, facts) = Default::default();
        Self {
            player,
            performance,
            cast: player.setup.load.cast(),
            thread,
            recorders: recorders.into_iter().map(Some).collect(),
            planned_us: 0,
            now_us: 0,
            events,
            deliveries,
            stays,
            awaited,
            delayed_triggers,
            large_plans: vec![None; LARGE_PLANS],
            // A process that is started again must not take the replies of its former life.
            serial: performance.clock.us() << 20,
            content,
            facts,
            reported_us: 0,
        }
    }

    pub fn run(mut self, messages: &Receiver<Message>) {
        let Performance { clock, stop_us, ref remote, .. } = *self.performance;
        let shortest_sleep = self.set_pace();
        let missed_us = if remote.is_some() { clock.us() } else { 0 };
        for stream in 0..self.player.setup.load.streams() {
            let turn = self.threads_of(stream).position(|thread| thread == self.thread);
            let mut next = turn.and_then(|turn| self.nth_request(Key::new(stream, 0), turn));
            while let Some((key, _)) = next.filter(|&(_, due_us)| due_us < missed_us) {
                next = self.following(key);
            }
            self.events.extend(next.map(|(key, due_us)| Reverse((due_us, Event::Start(key)))));
        }
        let exits = self.player.setup.load.exits().into_iter();
        self.events.extend(exits.map(|(process, at_us)| Reverse((at_us, Event::Exit(process)))));
        while !self.is_stopping() && clock.signed_us() < 0 {
            std::thread::sleep(clock.until(0).min(LONGEST_SLEEP));
        }
        while !self.is_stopping() {
            self.now_us = clock.us();
            self.catch_up(self.now_us.min(stop_us));
            let next_us = self.events.peek().map(|&Reverse((due_us, _))| due_us).filter(|&due_us| due_us <= stop_us);
            if next_us.is_none() && (remote.is_none() || self.now_us > stop_us) {
                break;
            }
            if self.player.setup.is_mortal || self.now_us >= self.reported_us + REPORT_INTERVAL_US {
                self.report();
            }
            let has_news = !self.facts.visits.is_empty() || !self.facts.triggers.is_empty();
            let wake_us =
                next_us.unwrap_or(stop_us).min(if has_news { self.reported_us + REPORT_INTERVAL_US } else { u64::MAX });
            // Messages that come meanwhile wake nobody.
            std::thread::sleep(shortest_sleep);
            let first = messages.recv_timeout(clock.until(wake_us).min(LONGEST_SLEEP));
            first.into_iter().chain(messages.try_iter()).for_each(|message| self.receive(message));
        }
        self.abandon();
    }

    /// Returns the thread's shortest sleep. A machine that plays many hosts and loses its CPU must fall behind with something,
    /// so threads of untracked requests give way to the agents. A timed run fails if they leave out over 1%.
    fn set_pace(&self) -> Duration {
        if self.thread < self.performance.threads {
            return self.performance.shortest_sleep;
        }
        rustix::process::nice(10).expect("a thread may lower its own priority");
        4 * self.performance.shortest_sleep
    }

    fn catch_up(&mut self, until_us: u64) {
        let mut handled = 0u32;
        while let Some(&Reverse((due_us, event))) =
            self.events.peek().filter(|Reverse((due_us, _))| *due_us <= until_us)
        {
            self.events.pop();
            self.planned_us = due_us;
            match event {
                Event::Start(key) => self.start(key),
                Event::Arrive(slot) => {
                    let (request, delivery) = self.deliveries.remove(slot);
                    self.begin(request, &delivery);
                }
                Event::Record(stay) => self.record(stay),
                Event::Advance(stay) => self.advance(stay),
                Event::Fire(slot) => {
                    let (request, key, visit) = self.delayed_triggers.remove(slot);
                    self.fire(&request, key, visit);
                }
                Event::Exit(process) => self.recorders[process as usize] = None,
                Event::GiveUp { slot, serial } => self.conclude(slot, serial, None),
            }
            handled += 1;
            if handled.is_multiple_of(1024) {
                self.report();
                if self.is_stopping() {
                    return;
                }
            }
        }
    }

    fn is_stopping(&self) -> bool {
        self.player.is_stopping.load(Ordering::Relaxed)
    }

    fn report(&mut self) {
        self.reported_us = self.now_us;
        if self.facts != Facts::default() {
            self.performance.facts.send(std::mem::take(&mut self.facts)).ok();
        }
    }

    /// Leaves the visits that are still running open for good.
    fn abandon(mut self) {
        self.awaited.drain().for_each(std::mem::forget);
        for stay in self.stays.drain() {
            self.facts.visits.extend(self.player.setup.load.is_tracked(stay.fact.key.stream()).then_some(stay.fact));
            std::mem::forget(stay.span);
        }
        self.report();
    }

    fn after(&mut self, delay_us: u64, event: Event) {
        self.events.push(Reverse((self.planned_us + delay_us, event)));
    }

    fn read_clock(&mut self) -> u32 {
        self.now_us = self.performance.clock.us();
        (self.now_us / 1000) as u32
    }

    fn nth_request(&self, from: Key, skipped: usize) -> Option<(Key, u64)> {
        let load = &self.player.setup.load;
        (0..skipped).try_fold(load.next(from)?, |(key, _), _| load.next(Key::new(key.stream(), key.index() + 1)))
    }

    /// The threads take a stream's requests in turn.
    fn following(&self, key: Key) -> Option<(Key, u64)> {
        self.nth_request(Key::new(key.stream(), key.index() + 1), self.threads_of(key.stream()).len() - 1)
    }

    fn threads_of(&self, stream: usize) -> Range<usize> {
        let Performance { threads, untracked_threads, .. } = *self.performance;
        let is_apart = untracked_threads > 0 && !self.player.setup.load.is_tracked(stream);
        if is_apart { threads..threads + untracked_threads } else { 0..threads }
    }

    fn start(&mut self, key: Key) {
        self.events.extend(self.following(key).map(|(key, due_us)| Reverse((due_us, Event::Start(key)))));
        if self.performance.may_skip && self.now_us > self.planned_us + MAX_LAG_US {
            self.facts.totals.skipped[usize::from(self.player.setup.load.is_tracked(key.stream()))] += 1;
            self.read_clock();
            return;
        }
        self.begin(self.player.setup.load.request(key), &Delivery { key, ..Delivery::default() });
        let totals = &mut self.facts.totals;
        totals.requests += 1;
        totals.lag_max_us = totals.lag_max_us.max(self.now_us.saturating_sub(self.planned_us));
        totals.last_start_us = self.now_us;
    }

    fn receive(&mut self, message: Message) {
        self.read_clock();
        self.planned_us = self.now_us;
        match message {
            Message::Call(delivery) if delivery.sent_us + REMOTE_PATIENCE_US < self.now_us => {}
            Message::Call(delivery) => {
                let request = self.plan(delivery.key);
                self.accept(request, delivery)
            }
            Message::Reply { call, trail } => self.conclude(call.slot as usize, call.serial, Some(&trail)),
        }
    }

    /// A large request calls one machine many times, and making its plan each time would cost the square of its size.
    fn plan(&mut self, key: Key) -> Arc<Request> {
        let known = &mut self.large_plans[mix(key.bits(), 0) as usize % LARGE_PLANS];
        if let Some((_, request)) = known.as_ref().filter(|(of, _)| *of == key) {
            return request.clone();
        }
        let request = self.player.setup.load.request(key);
        if request.visits.len() >= LARGE_PLAN_VISITS {
            *known = Some((key, request.clone()));
        }
        request
    }

    fn accept(&mut self, request: Arc<Request>, delivery: Delivery) {
        let delay_us = request.visits[delivery.visit as usize].delay_us;
        let slot = self.deliveries.insert((request, delivery));
        self.after(delay_us, Event::Arrive(slot));
    }

    fn begin(&mut self, request: Arc<Request>, delivery: &Delivery) {
        let &Delivery { key, visit, reply_to, .. } = delivery;
        let plan = &request.visits[visit as usize];
        let Some(recorder) = &self.recorders[plan.process as usize] else {
            // A caller on another machine gives up by itself.
            let own = self.performance.remote.as_ref().map_or(0, |remote| remote.own);
            if let Some(call) = reply_to.filter(|call| call.machine == own) {
                self.after(0, Event::GiveUp { slot: call.slot as usize, serial: call.serial });
            }
            return;
        };
        let inbound = match (visit, plan.hop) {
            (0, _) => Inbound::first_root(request.trace),
            (_, Hop::Message { .. }) => Inbound::new(&delivery.traceparent, &delivery.tracestate).consumer(),
            _ => Inbound::new(&delivery.traceparent, &delivery.tracestate),
        };
        let span = recorder.visit(&self.cast.operations[plan.operation as usize], inbound);
        if plan.calls_outside {
            span.call(Peer { dialled: OUTSIDE_API, service: "" }).replied("", Route::Dialled(OUTSIDE_API));
        }
        // Taken afterwards: the checker holds the product to every visit that had begun by a given time.
        let began_ms = self.read_clock();
        let fact = VisitFact { key, visit, spans: 0, began_ms, ended_ms: NEVER, ids: 0 };
        let stay = self.stays.insert(Stay { request, span, reply_to, fact, next_call: visit + 1, waiting: 0 });
        self.record(stay);
    }

    /// Records one batch of the visit's inner spans. The batches are spread over its time of work.
    fn record(&mut self, slot: usize) {
        let Stay { request, span, fact, .. } = &mut self.stays[slot];
        let Visit { operation, spans, span_bytes, work_us, .. } = request.visits[fact.visit as usize];
        let (inner, batch) = (spans - 1, (BATCH_BYTES / u64::from(span_bytes.max(100))).max(1) as u32);
        for _ in 0..batch.min(inner - fact.spans) {
            fact.spans += 1;
            let mut child = span.span(&self.cast.operations[operation as usize]);
            fact.ids = fact.ids.wrapping_add(describe(&mut child, &mut self.content, request, fact.visit, fact.spans));
        }
        self.facts.visits.extend(self.player.setup.is_mortal.then_some(*fact));
        let (step_us, is_last) = (work_us / u64::from(inner.div_ceil(batch).max(1)), fact.spans == inner);
        match is_last {
            true => self.after(step_us, Event::Advance(slot)),
            false => {
                self.after(step_us.max(BATCH_US * (u64::from(span_bytes) / BATCH_BYTES).max(1)), Event::Record(slot))
            }
        }
    }

    /// Makes the calls that the visit can make now, and ends it once none is left or awaited.
    fn advance(&mut self, slot: usize) {
        loop {
            let stay = &self.stays[slot];
            let plan = &stay.request.visits[stay.fact.visit as usize];
            match (stay.next_call < plan.end, stay.waiting) {
                (false, 0) => return self.end(slot),
                (true, waiting) if waiting == 0 || plan.parallel => self.call(slot),
                _ => return,
            }
        }
    }

    fn call(&mut self, slot: usize) {
        let stay = &mut self.stays[slot];
        let (request, key, callee) = (stay.request.clone(), stay.fact.key, stay.next_call);
        let plan = request.visits[callee as usize];
        let process = &self.cast.processes[plan.process as usize];
        let call = match plan.hop {
            Hop::Direct => stay.span.call(Peer { dialled: &process.host_name, service: &process.service }),
            Hop::Proxied => stay.span.call(Peer { dialled: "proxy:8080", service: &process.service }),
            Hop::Routed => stay.span.call(Peer { dialled: "proxy:8080", service: "" }),
            Hop::Message { service_known: true } => stay.span.message(Peer { dialled: "", service: &process.service }),
            Hop::Message { service_known: false } => stay.span.message(Peer::default()),
        };
        let (traceparent, tracestate) = (call.traceparent(), call.tracestate());
        let tracestate = if plan.stripped { &[] } else { tracestate.as_bytes() };
        self.count_header(tracestate.len());
        let mut reply_to = None;
        if !matches!(plan.hop, Hop::Message { .. }) {
            self.serial += 1;
            self.stays[slot].waiting += 1;
            let (serial, awaited) =
                (self.serial, self.awaited.insert(Awaited { stay: slot, call, callee, serial: self.serial }));
            let machine = self.performance.remote.as_ref().map_or(0, |remote| remote.own);
            reply_to = Some(CallId { machine, thread: self.thread as u32, slot: awaited as u32, serial });
            let patience = || {
                let behind = &request.visits[callee as usize..plan.end as usize];
                let planned_us: u64 = behind.iter().map(|visit| visit.work_us + visit.delay_us).sum();
                let hops_us =
                    self.performance.remote.as_ref().map_or(0, |remote| 2 * remote.hop_us) * behind.len() as u64;
                planned_us + hops_us + REMOTE_PATIENCE_US / 2 + REMOTE_PATIENCE_US / 40 * behind.len().min(20) as u64
            };
            if let Some(timeout_us) = plan.timeout_us.or_else(|| self.machine_of(&plan).map(|_| patience())) {
                self.after(timeout_us, Event::GiveUp { slot: awaited, serial });
            }
        }
        for visit in request.deliveries(callee) {
            let plan = &request.visits[visit as usize];
            let (traceparent, tracestate) =
                (SmallVec::from_slice(traceparent.as_bytes()), SmallVec::from_slice(tracestate));
            let delivery =
                Delivery { key, visit, traceparent, tracestate, reply_to: reply_to.take(), sent_us: self.now_us };
            self.stays[slot].next_call = plan.end;
            match self.machine_of(plan) {
                Some(machine) => self.send(&request, machine, Message::Call(delivery)),
                None => self.accept(request.clone(), delivery),
            }
        }
    }

    /// `None` for this machine.
    fn machine_of(&self, plan: &Visit) -> Option<u32> {
        let remote = self.performance.remote.as_ref()?;
        Some(remote.placement[self.cast.processes[plan.process as usize].host as usize]).filter(|&of| of != remote.own)
    }

    fn send(&self, request: &Request, machine: u32, message: Message) {
        if let Some(remote) = &self.performance.remote {
            let is_large = request.visits.len() >= LARGE_PLAN_VISITS;
            (remote.send)(machine, message, if is_large { Pace::Prompt } else { Pace::Batched });
        }
    }

    fn count_header(&mut self, len: usize) {
        self.facts.totals.header_bytes += len as u64;
        self.facts.totals.longest_header = self.facts.totals.longest_header.max(len as u64);
    }

    /// Ends a call, with its reply's trail or by giving up, unless it has ended already.
    fn conclude(&mut self, slot: usize, serial: u64, trail: Option<&[u8]>) {
        if self.awaited.get(slot).is_none_or(|awaited| awaited.serial != serial) {
            return;
        }
        let Awaited { stay: caller, call, callee, .. } = self.awaited.remove(slot);
        let stay = &mut self.stays[caller];
        let plan = &stay.request.visits[callee as usize];
        match trail {
            Some(trail) => call.replied(trail, if plan.hop == Hop::Direct { Route::Direct } else { Route::Unknown }),
            None => self.facts.totals.calls_lost += u64::from(plan.timeout_us.is_none()),
        }
        stay.waiting -= 1;
        if stay.waiting == 0 {
            self.after(0, Event::Advance(caller));
        }
    }

    fn end(&mut self, slot: usize) {
        let Stay { request, mut span, reply_to, mut fact, .. } = self.stays.remove(slot);
        let plan = &request.visits[fact.visit as usize];
        fact.ids = fact.ids.wrapping_add(describe(&mut span, &mut self.content, &request, fact.visit, 0));
        if plan.error {
            span.fail("upstream failed");
        }
        let trail = reply_to.and_then(|_| span.reply_trail("")).unwrap_or_default();
        span.end();
        let totals = &mut self.facts.totals;
        totals.visits += 1;
        totals.spans += u64::from(plan.spans);
        totals.span_bytes += u64::from(plan.spans) * u64::from(plan.span_bytes);
        if self.player.setup.load.is_tracked(fact.key.stream()) {
            let ended_ms = self.read_clock();
            self.facts.visits.push(VisitFact { spans: plan.spans, ended_ms, ..fact });
        }
        if let Some(call) = reply_to {
            self.count_header(trail.as_bytes().len());
            match self.performance.remote.as_ref().filter(|remote| remote.own != call.machine) {
                Some(_) => self.send(&request, call.machine, Message::Reply { call, trail: trail.as_bytes().into() }),
                None => self.conclude(call.slot as usize, call.serial, Some(trail.as_bytes())),
            }
        }
        match (plan.trigger, plan.trigger_delay_us) {
            (None, _) => {}
            (_, 0) => self.fire(&request, fact.key, fact.visit),
            (_, delay_us) => {
                let slot = self.delayed_triggers.insert((request, fact.key, fact.visit));
                self.after(delay_us, Event::Fire(slot));
            }
        }
    }

    fn fire(&mut self, request: &Request, key: Key, visit: u32) {
        let plan = &request.visits[visit as usize];
        let Some(class) = plan.trigger else { return };
        self.read_clock();
        let error = match class {
            Class::Error if plan.is_odd => "checksum mismatch",
            Class::Error => "upstream failed",
            _ => "",
        };
        let reason = Reason { operation: &self.cast.operations[plan.operation as usize], error };
        let Some(recorder) = &self.recorders[plan.process as usize] else { return };
        recorder.trigger(request.trace, class, reason);
        let host = self.cast.processes[plan.process as usize].host;
        match self.player.setup.load.is_tracked(key.stream()) {
            true => self.facts.triggers.push(TriggerFact { key, host, class, at_us: self.now_us }),
            false => self.facts.totals.untracked_triggers[class as usize] += 1,
        }
    }
}
