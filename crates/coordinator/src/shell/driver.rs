//! The thread that runs the core.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use backtrail_model::tier::Tier;
use backtrail_model::{Seal, TraceId};
use backtrail_node::Node;
use backtrail_store_client::StoreClient;
use backtrail_wire::store::StoreReply;
use foldhash::HashSet;
use futures::StreamExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::lanes::Lanes;
use super::metrics::CoreMetrics;
use super::strain::Strain;
use super::workers::Workers;
use crate::intake::Inbound;
use crate::part::DraftSink;
use crate::{Coordinator, Done, LinkAction, LinkId, MAX_TICK_INTERVAL, Progress};

/// A core that has not taken its input for this long is stuck, and its agents should turn to another coordinator.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// Traces that wait while the busiest thread is busier than this are waiting for CPU, and not for bytes.
const HURRIED_STRAIN: f64 = 0.7;
/// A stopping coordinator abandons what is left after this long. Agents offer it to another.
const DRAIN_LIMIT: Duration = Duration::from_secs(9);
const MEMO_PERIOD: Duration = Duration::from_millis(125);

pub(super) enum Event {
    Opened(LinkId),
    Messages(Box<Inbound>),
    Closed(LinkId),
    Store(Vec<StoreReply>),
    Done(std::thread::Result<Done>),
    Drafts(Option<Vec<TraceId>>, DraftSink),
    Call(Box<dyn FnOnce(&mut Coordinator) + Send>),
    Explain(TraceId, oneshot::Sender<Option<Progress>>),
}

/// The core's input. The limit on work in hand bounds the span bytes in it.
#[derive(Default)]
pub(super) struct Inbox {
    /// The events, and whether the core is asleep until the next.
    state: Mutex<(Vec<Event>, bool)>,
    arrival: Condvar,
    /// When the core last took its input.
    emptied_at: Mutex<Option<Instant>>,
    /// The core's table of coordinators, for the lanes to read.
    tier: Mutex<Arc<Tier>>,
    is_abandoned: AtomicBool,
    /// How many parts the links sort their messages for.
    pub parts: usize,
}

impl Inbox {
    pub(super) fn new(parts: usize) -> Self {
        Self { parts, ..Self::default() }
    }

    pub(super) fn push(&self, event: Event) {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        state.0.push(event);
        if std::mem::take(&mut state.1) {
            self.arrival.notify_one();
        }
    }

    /// Stops the core at once, as a kill would.
    pub(super) fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    /// See [`Coordinator::send_drafts`].
    pub(super) fn drafts(&self, traces: Option<Vec<TraceId>>) -> BoxFuture<'static, Vec<Arc<Seal>>> {
        let (sink, drafts) = futures::channel::mpsc::unbounded();
        self.push(Event::Drafts(traces, sink));
        Box::pin(drafts.concat())
    }

    /// Whether the core is at work, however far behind.
    pub(super) fn is_attended(&self) -> bool {
        self.emptied_at.lock().unwrap_or_else(PoisonError::into_inner).is_some_and(|at| at.elapsed() < STUCK_AFTER)
    }

    pub(super) fn tier(&self) -> Arc<Tier> {
        Arc::clone(&self.tier.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn swap(&self, events: &mut Vec<Event>, wait: bool) {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if wait && state.0.is_empty() {
            state.1 = true;
            state = self.arrival.wait_timeout(state, MAX_TICK_INTERVAL / 2).unwrap_or_else(PoisonError::into_inner).0;
            state.1 = false;
        }
        std::mem::swap(&mut state.0, events);
        *self.emptied_at.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
    }
}

pub(super) struct Driver {
    core: Coordinator,
    inbox: Arc<Inbox>,
    store: StoreClient,
    node: Node,
    shutdown: CancellationToken,
    lanes: Lanes,
    links: HashSet<LinkId>,
    /// Each waits until the part of its trace is back.
    questions: Vec<(TraceId, oneshot::Sender<Option<Progress>>)>,
}

impl Driver {
    pub(super) fn new(
        core: Coordinator,
        inbox: Arc<Inbox>,
        lanes: Lanes,
        store: StoreClient,
        node: Node,
        shutdown: CancellationToken,
    ) -> Self {
        Self { core, inbox, store, node, shutdown, lanes, links: HashSet::default(), questions: Vec::new() }
    }

    pub(super) fn run(mut self, mut strain: Strain, workers: &Workers) {
        let rests = strain.add_thread();
        let metrics = CoreMetrics::new(&self.node.metrics);
        // The core's clock starts on a whole second of the wall clock's. Clocks that differ cost the agents only CPU.
        let past_second = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos();
        let (began, mut events) = (Instant::now() - Duration::new(0, past_second), Vec::new());
        let (mut stop_by, mut memo_due) = (None, began);
        while !self.inbox.is_abandoned.load(Relaxed) {
            self.inbox.swap(&mut events, self.core.is_idle());
            rests.end();
            let woke = Instant::now();
            if let Some(share) = strain.measure(woke) {
                self.store.set_hurried(share > HURRIED_STRAIN && self.core.is_hurried());
            }
            events.drain(..).for_each(|event| self.handle(woke - began, event));
            self.answer_questions();
            self.core.poll_memos().into_iter().for_each(|memo| self.store.recall(memo));
            let is_memo_due = woke >= memo_due;
            if is_memo_due {
                memo_due = woke + MEMO_PERIOD;
                self.core.hand_out(self.store.memo().as_ref());
            }
            // Answers that came after `woke` are still in the inbox, so a later time would make their hosts look silent.
            self.core.tick(woke - began);
            if is_memo_due {
                self.store.set_hosts_clock(self.core.hosts_clock(), woke);
            }
            workers.run(self.core.poll_jobs());
            self.send();
            let busy = woke.elapsed();
            metrics.update(self.core.stats(), busy);
            metrics.observe(self.core.stages.drain(..));
            self.node.set_ready(self.core.is_ready());
            match stop_by {
                None if self.shutdown.is_cancelled() => {
                    self.core.drain();
                    stop_by = Some(woke + DRAIN_LIMIT);
                }
                Some(limit) if self.core.is_idle() || woke >= limit => break,
                _ => {}
            }
            rests.begin();
            // Input gathers until the next frames are due, so that no message costs a thread's wake-up.
            let next_tick = ((woke - began).as_micros() + 1).next_multiple_of(self.core.step().as_micros());
            std::thread::sleep(Duration::from_micros(next_tick as u64).saturating_sub(began.elapsed()));
        }
        // Lets the lanes write the last releases.
        std::thread::sleep(MAX_TICK_INTERVAL);
    }

    fn handle(&mut self, now: Duration, event: Event) {
        match event {
            Event::Opened(link) => drop(self.links.insert(link)),
            Event::Messages(mut inbound) => {
                // A link that the core has closed may still have messages on their way.
                for read in &mut inbound.reads {
                    read.link.take_if(|link| !self.links.contains(link));
                }
                self.core.handle_inbound(now, *inbound);
            }
            Event::Closed(link) => {
                self.links.remove(&link);
                self.core.handle_link_closed(now, link);
            }
            Event::Done(done) => self.core.handle_done(done.unwrap_or_else(|panic| std::panic::resume_unwind(panic))),
            Event::Drafts(traces, sink) => self.core.send_drafts(traces.as_deref(), &sink),
            Event::Call(work) => work(&mut self.core),
            Event::Explain(trace, asker) => self.questions.push((trace, asker)),
            Event::Store(replies) => replies.into_iter().for_each(|reply| self.core.handle_store(now, reply)),
        }
    }

    fn answer_questions(&mut self) {
        for (trace, asker) in std::mem::take(&mut self.questions) {
            match self.core.is_lent(trace) {
                true => self.questions.push((trace, asker)),
                false => drop(asker.send(self.core.progress(trace))),
            }
        }
    }

    fn send(&mut self) {
        self.inbox.tier.lock().unwrap_or_else(PoisonError::into_inner).clone_from(self.core.tier());
        self.core.poll_store().for_each(|request| self.store.send(request));
        let step = self.core.step();
        self.lanes.act(
            step,
            self.core.poll_links().inspect(|(link, action)| {
                if *action == LinkAction::Close {
                    self.links.remove(link);
                }
            }),
        );
    }
}
