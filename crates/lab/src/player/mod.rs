//! Plays a load through the real SDK, open loop: a request starts when it is due, whatever became of the others.

mod message;
mod stage;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use backtrail_sdk::Recorder;
pub use message::{Inbox, Message};
use tokio::sync::mpsc::UnboundedSender;

use self::stage::Stage;
use crate::load::Load;
use crate::truth::{Clock, Facts};

/// Unless the rings would then take over four times their budget.
const MIN_RING_BYTES: u64 = 2 << 20;
/// A smaller ring is outgrown by one visit in some tens of millions, which a run of a large fleet has.
const ROOMY_RING_BYTES: u64 = 8 << 20;
/// Every ring has the usual size if they then take no more than this in all.
const RINGS_BUDGET: u64 = 2 << 30;
/// The SDK's default.
pub const USUAL_RING_BYTES: u64 = 32 << 20;
const ATTACH_TIMEOUT: Duration = Duration::from_secs(20);

/// The way to the lab processes that play other hosts.
pub struct Remote {
    /// For each host, the lab process that plays it.
    pub placement: Vec<u32>,
    pub own: u32,
    /// The longest that a message is held back.
    pub hop_us: u64,
    pub send: Box<dyn Fn(u32, Message, Pace) + Send + Sync>,
}

/// Whether a message may wait for others to share its packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Batched,
    /// For a request with so many calls that batching would stretch it by seconds.
    Prompt,
}

/// The threads that play so many requests a second at about half load, which leaves room for a machine that stalls.
pub fn threads_for(requests_per_s: f64) -> usize {
    (requests_per_s / 4_000.0).ceil() as usize
}

pub struct Setup {
    pub load: Arc<dyn Load>,
    /// For each host that this process plays, its agent's data directory.
    pub data_dirs: Vec<Option<PathBuf>>,
    pub max_ring_bytes: u64,
    pub automatic_triggers: bool,
    /// This process may be killed, so it reports every step of a visit at once.
    pub is_mortal: bool,
}

/// The applications of a load. The agents see them die when this is dropped.
pub struct Player {
    setup: Setup,
    /// For each process. Those of other machines record nothing.
    recorders: Mutex<Vec<Recorder>>,
    is_stopping: AtomicBool,
}

pub struct Performance {
    pub clock: Clock,
    pub threads: usize,
    /// Further threads, which take the untracked streams from the others. A machine that falls behind with those then
    /// still answers its peers' calls.
    pub untracked_threads: usize,
    /// Visits that are still running then never end.
    pub stop_us: u64,
    /// Requests that are far behind their time may be left out.
    pub may_skip: bool,
    /// A thread sleeps at least this long, so that it takes events in batches.
    pub shortest_sleep: Duration,
    pub remote: Option<Remote>,
    pub facts: UnboundedSender<Facts>,
}

impl Player {
    /// Makes a ring for each process, with room for at least two seconds of its spans, and for its largest visit.
    pub fn new(setup: Setup) -> Result<Self> {
        let own = setup.load.cast().processes.iter().filter(|process| setup.data_dirs[process.host as usize].is_some());
        let even = |budget: u64| budget / (own.clone().count() as u64).next_power_of_two();
        let least = even(RINGS_BUDGET).clamp(MIN_RING_BYTES.min(even(4 * RINGS_BUDGET)), USUAL_RING_BYTES);
        let recorder = |(process, peak): (&crate::load::Process, u64)| {
            let Some(data_dir) = &setup.data_dirs[process.host as usize] else { return Ok(Recorder::default()) };
            let ring_bytes = peak.saturating_mul(2).max(least).min(setup.max_ring_bytes).next_power_of_two();
            let builder = Recorder::builder(&process.service).data_dir(data_dir).ring_bytes(ring_bytes as usize);
            let built = builder.automatic_triggers(setup.automatic_triggers).build();
            built.with_context(|| format!("cannot make a ring in {}", data_dir.display()))
        };
        let mut peaks = setup.load.peak_bytes_per_s();
        if least < ROOMY_RING_BYTES {
            peaks.iter_mut().zip(setup.load.largest_visits()).for_each(|(peak, visit)| *peak = visit.max(*peak));
        }
        let processes = setup.load.cast().processes.iter().zip(peaks);
        Ok(Self {
            recorders: Mutex::new(processes.map(recorder).collect::<Result<_>>()?),
            setup,
            is_stopping: AtomicBool::new(false),
        })
    }

    fn recorders(&self) -> MutexGuard<'_, Vec<Recorder>> {
        self.recorders.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives each thread the recorders. One whose process exits is kept only by them, and closes when the last lets it go.
    fn share_recorders(&self, threads: usize) -> Vec<Vec<Recorder>> {
        let mut recorders = self.recorders();
        let shares = vec![recorders.clone(); threads];
        self.setup.load.exits().into_iter().for_each(|(process, _)| recorders[process as usize] = Recorder::default());
        shares
    }

    /// Waits until the agents of the hosts that are `expected` to run have found their rings, and tells if they did.
    pub async fn attach(&self, expected: impl Fn(u32) -> bool) -> bool {
        let start = Instant::now();
        let recorders = self.recorders().clone();
        for (process, recorder) in self.setup.load.cast().processes.iter().zip(recorders) {
            while self.setup.data_dirs[process.host as usize].is_some()
                && !recorder.is_attached()
                && expected(process.host)
            {
                if start.elapsed() > ATTACH_TIMEOUT {
                    return false;
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        true
    }

    /// Starts the threads. The future ends when they have sent their last facts, and dropping it stops them.
    pub fn play(self: &Arc<Self>, performance: Performance) -> (Inbox, impl Future<Output = Result<()>> + use<>) {
        let all_threads = performance.threads + performance.untracked_threads;
        let (senders, receivers): (Vec<_>, Vec<_>) = (0..all_threads).map(|_| mpsc::channel()).unzip();
        let (player, inbox) = (self.clone(), Inbox::new(senders[..performance.threads].into()));
        let (done, finished) = tokio::sync::oneshot::channel();
        let thread = std::thread::spawn(move || {
            std::thread::scope(|scope| {
                let shares = player.share_recorders(all_threads);
                for (thread, (messages, recorders)) in receivers.into_iter().zip(shares).enumerate() {
                    let (player, performance) = (&*player, &performance);
                    scope.spawn(move || Stage::new(player, performance, thread, recorders).run(&messages));
                }
            });
            let mut last = Facts::default();
            let processes = player.setup.load.cast().processes.iter().zip(player.recorders().clone());
            let overflowed = processes.filter(|(_, recorder)| recorder.dropped_records() > 0);
            last.totals.overflowed.extend(overflowed.map(|(process, _)| process.host));
            performance.facts.send(last).ok();
            drop((senders, performance));
            done.send(()).ok();
        });
        let threads = Threads(self.clone(), Some(thread));
        (inbox, async move {
            let _threads = threads;
            finished.await.context("the player failed")
        })
    }
}

/// A recorder that outlived its cluster would make its ring, and the folders above it, anew.
struct Threads(Arc<Player>, Option<JoinHandle<()>>);

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.is_stopping.store(true, Ordering::Relaxed);
        self.1.take().map(JoinHandle::join);
    }
}
