//! The threads that run the parts' turns.
//!
//! A thread that wakes finds its caches cold, so as few are woken as keep up. Each takes job after job, and there is
//! one for every [`SHIFT`] of work. See journal/parts-on-snapshots.md.

use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};

use super::driver::{Event, Inbox};
use super::strain::Strain;
use crate::Job;

/// The work that is worth a thread of its own, and so about the longest that a job waits.
const SHIFT: Duration = Duration::from_millis(6);

struct Queue {
    /// Each with the time at which it came.
    jobs: VecDeque<(Job, Instant)>,
    /// A moving mean of the time that a job takes.
    usual: Duration,
    /// The threads that wait to be woken. The lowest is woken first, so the others stay asleep.
    idle: BTreeSet<usize>,
}

fn lock(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A thread that finds no job counts as idle from then on.
fn next_job(queue: &Mutex<Queue>, thread: usize, last_took: Option<Duration>) -> Option<Job> {
    let mut queue = lock(queue);
    queue.usual = (7 * queue.usual + last_took.unwrap_or(queue.usual)) / 8;
    if queue.jobs.is_empty() {
        queue.idle.insert(thread);
    }
    queue.jobs.pop_front().map(|(job, _)| job)
}

/// The threads end when it is dropped.
pub(super) struct Workers {
    queue: Arc<Mutex<Queue>>,
    wakers: Vec<mpsc::Sender<()>>,
}

impl Workers {
    pub(super) fn start(count: usize, inbox: &Arc<Inbox>, strain: &mut Strain) -> std::io::Result<Self> {
        let queue =
            Arc::new(Mutex::new(Queue { jobs: VecDeque::new(), usual: Duration::ZERO, idle: (0..count).collect() }));
        let start = |thread| {
            let ((waker, wakes), rests) = (mpsc::channel(), strain.add_thread());
            let (queue, inbox) = (Arc::clone(&queue), Arc::clone(inbox));
            let run = move || {
                rests.begin();
                for () in wakes {
                    rests.end();
                    let mut took = None;
                    while let Some(job) = next_job(&queue, thread, took) {
                        let began = Instant::now();
                        inbox.push(Event::Done(catch_unwind(AssertUnwindSafe(|| job.run()))));
                        took = Some(began.elapsed());
                    }
                    rests.begin();
                }
            };
            std::thread::Builder::new().name("parts".into()).spawn(run).map(|_| waker)
        };
        Ok(Self { wakers: (0..count).map(start).collect::<Result<_, _>>()?, queue })
    }

    /// Call it after every tick, even with no jobs.
    pub(super) fn run(&self, jobs: impl Iterator<Item = Job>) {
        let (mut queue, now) = (lock(&self.queue), Instant::now());
        queue.jobs.extend(jobs.map(|job| (job, now)));
        let (waiting, awake) = (queue.jobs.len(), self.wakers.len() - queue.idle.len());
        let wanted = (queue.usual.div_duration_f64(SHIFT) * (waiting + awake) as f64) as usize + 1;
        // A giant's verdict, or a thread that has lost its core, must hold up no other part.
        let is_overdue = queue.jobs.front().is_some_and(|&(_, came_at)| now - came_at > SHIFT);
        for _ in 0..wanted.saturating_sub(awake).max(is_overdue.into()).min(waiting) {
            let Some(thread) = queue.idle.pop_first() else { break };
            self.wakers[thread].send(()).expect("a worker outlives its waker");
        }
    }
}
