//! The threads that run the parts' turns.
//!
//! A thread that wakes finds its caches cold. So each takes job after job, and only as many are woken as the jobs' last
//! lengths call for. See journal/cold-caches.md.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};

use super::driver::{Event, Inbox};
use super::strain::Strain;
use crate::Job;
use crate::ids::MOST_PARTS;

/// A thread is woken for about this much work. A job that has waited as long gets a thread of its own, so a long turn holds
/// up no other part.
const STINT: Duration = Duration::from_millis(10);

struct Queue {
    /// Each with the time at which it came.
    jobs: VecDeque<(Job, Instant)>,
    /// The threads that wait to be woken. They go in turn, so that one is busy only if all are.
    idle: Vec<usize>,
    /// By part, how long its last turn took.
    took: [Duration; MOST_PARTS],
}

impl Queue {
    /// A thread that finds no job counts as idle from then on.
    fn next_job(&mut self, thread: usize) -> Option<Job> {
        self.idle.extend(self.jobs.is_empty().then_some(thread));
        self.jobs.pop_front().map(|(job, _)| job)
    }

    /// For the jobs that have come `now`, or for all if one has waited too long.
    fn threads_wanted(&self, now: Instant) -> usize {
        if self.jobs.front().is_some_and(|&(_, came_at)| now - came_at > STINT) {
            return self.jobs.len();
        }
        let new = self.jobs.iter().filter(|&&(_, came_at)| came_at == now);
        let work_ns: u128 = new.map(|(job, _)| self.took[job.part()].min(STINT).as_nanos().max(1)).sum();
        work_ns.div_ceil(STINT.as_nanos()) as usize
    }
}

fn lock(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().unwrap_or_else(PoisonError::into_inner)
}

fn run_job(job: Job, inbox: &Inbox) {
    inbox.push(Event::Done(catch_unwind(AssertUnwindSafe(|| job.run()))));
}

fn run_jobs(queue: &Mutex<Queue>, thread: usize, inbox: &Inbox) {
    loop {
        let Some(job) = lock(queue).next_job(thread) else { return };
        let (part, began) = (job.part(), Instant::now());
        run_job(job, inbox);
        lock(queue).took[part] = began.elapsed();
    }
}

/// The threads end when it is dropped.
pub(super) struct Workers {
    queue: Arc<Mutex<Queue>>,
    wakers: Vec<mpsc::Sender<()>>,
    inbox: Arc<Inbox>,
}

impl Workers {
    pub(super) fn start(count: usize, inbox: &Arc<Inbox>, strain: &mut Strain) -> std::io::Result<Self> {
        let queue =
            Arc::new(Mutex::new(Queue { jobs: VecDeque::new(), idle: (0..count).collect(), took: <_>::default() }));
        let start = |thread| {
            let ((waker, wakes), rests) = (mpsc::channel(), strain.add_thread());
            let (queue, inbox) = (Arc::clone(&queue), Arc::clone(inbox));
            let run = move || {
                rests.begin();
                for () in wakes {
                    rests.end();
                    run_jobs(&queue, thread, &inbox);
                    rests.begin();
                }
            };
            std::thread::Builder::new().name("parts".into()).spawn(run).map(|_| waker)
        };
        Ok(Self { wakers: (0..count).map(start).collect::<Result<_, _>>()?, queue, inbox: Arc::clone(inbox) })
    }

    fn run_apart(&self, job: Job) {
        let inbox = Arc::clone(&self.inbox);
        std::thread::spawn(move || run_job(job, &inbox));
    }

    /// Call it after every tick, even with no jobs.
    pub(super) fn run(&self, jobs: impl Iterator<Item = Job>) {
        let (queue, now) = (&mut *lock(&self.queue), Instant::now());
        for job in jobs {
            match job.is_long() {
                true => self.run_apart(job),
                false => queue.jobs.push_back((job, now)),
            }
        }
        let count = queue.threads_wanted(now).min(queue.idle.len());
        for thread in queue.idle.drain(..count) {
            self.wakers[thread].send(()).expect("a worker outlives its waker");
        }
    }
}
