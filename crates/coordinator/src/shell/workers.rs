//! The threads that run the parts' turns.
//!
//! A thread that wakes finds its caches cold, and memory is dear to free on another thread than made it. So each part stays
//! with one thread, and only as many threads as keep up have any: the *crew*. See journal/parts-on-snapshots.md.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};

use super::driver::{Event, Inbox};
use super::strain::Strain;
use crate::Job;

/// The crew doubles when a job has waited this long, so a long turn holds up no other part.
const LONGEST_WAIT: Duration = Duration::from_millis(10);
/// It halves after a period in which its threads were at work for under a fifth of the time.
const PERIOD: Duration = Duration::from_millis(500);
const SLACK: u32 = 5;

struct Queue {
    /// Each with the time at which it came.
    jobs: VecDeque<(Job, Instant)>,
    /// A power of two, or all the threads. A part's thread is its number modulo this.
    crew: usize,
    /// By thread, whether it waits to be woken.
    is_idle: Vec<bool>,
    /// The time that jobs have taken since the crew was last reviewed.
    worked: Duration,
    reviewed_at: Instant,
}

impl Queue {
    /// A thread that finds no job counts as idle from then on.
    fn next_job(&mut self, thread: usize, last_took: Duration) -> Option<Job> {
        let place = self.jobs.iter().position(|(job, _)| job.part() % self.crew == thread);
        (self.worked, self.is_idle[thread]) = (self.worked + last_took, place.is_none());
        self.jobs.remove(place?).map(|(job, _)| job)
    }

    fn review_crew(&mut self, now: Instant) {
        let period = now - self.reviewed_at;
        if self.jobs.front().is_some_and(|&(_, came_at)| period.min(now - came_at) > LONGEST_WAIT) {
            self.crew = (2 * self.crew).min(self.is_idle.len());
        } else if period < PERIOD {
            return;
        } else if SLACK * self.worked < period * self.crew as u32 {
            self.crew = self.crew.next_power_of_two().div_ceil(2);
        }
        (self.worked, self.reviewed_at) = (Duration::ZERO, now);
    }
}

fn lock(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().unwrap_or_else(PoisonError::into_inner)
}

fn run_job(job: Job, inbox: &Inbox) {
    inbox.push(Event::Done(catch_unwind(AssertUnwindSafe(|| job.run()))));
}

fn run_jobs(queue: &Mutex<Queue>, thread: usize, inbox: &Inbox) {
    let mut took = Duration::ZERO;
    loop {
        let Some(job) = lock(queue).next_job(thread, took) else { return };
        let began = Instant::now();
        run_job(job, inbox);
        took = began.elapsed();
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
        let (jobs, is_idle, reviewed_at) = (VecDeque::new(), vec![true; count], Instant::now());
        let queue = Arc::new(Mutex::new(Queue { jobs, crew: 1, is_idle, worked: Duration::ZERO, reviewed_at }));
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
        queue.review_crew(now);
        for job in jobs {
            match job.is_long() {
                true => self.run_apart(job),
                false => queue.jobs.push_back((job, now)),
            }
        }
        for thread in queue.jobs.iter().map(|(job, _)| job.part() % queue.crew) {
            if std::mem::take(&mut queue.is_idle[thread]) {
                self.wakers[thread].send(()).expect("a worker outlives its waker");
            }
        }
    }
}
