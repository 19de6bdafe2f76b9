//! The threads that run the parts' turns.
//!
//! A thread that wakes finds its caches cold, so as few are woken as keep up. One takes job after job, and another joins
//! it only for a job that has waited for a whole tick. See journal/parts-on-snapshots.md.

use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};

use super::driver::{Event, Inbox};
use super::strain::Strain;
use crate::Job;

struct Queue {
    jobs: VecDeque<Job>,
    /// The threads that wait to be woken. The lowest is woken first, so the others stay asleep.
    idle: BTreeSet<usize>,
}

fn lock(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A thread that finds no job counts as idle from then on.
fn next_job(queue: &Mutex<Queue>, thread: usize) -> Option<Job> {
    let mut queue = lock(queue);
    if queue.jobs.is_empty() {
        queue.idle.insert(thread);
    }
    queue.jobs.pop_front()
}

/// The threads end when it is dropped.
pub(super) struct Workers {
    queue: Arc<Mutex<Queue>>,
    wakers: Vec<mpsc::Sender<()>>,
}

impl Workers {
    pub(super) fn start(count: usize, inbox: &Arc<Inbox>, strain: &mut Strain) -> std::io::Result<Self> {
        let queue = Arc::new(Mutex::new(Queue { jobs: VecDeque::new(), idle: (0..count).collect() }));
        let start = |thread| {
            let ((waker, wakes), rests) = (mpsc::channel(), strain.add_thread());
            let (queue, inbox) = (Arc::clone(&queue), Arc::clone(inbox));
            let run = move || {
                rests.begin();
                for () in wakes {
                    rests.end();
                    while let Some(job) = next_job(&queue, thread) {
                        inbox.push(Event::Done(catch_unwind(AssertUnwindSafe(|| job.run()))));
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
        let mut queue = lock(&self.queue);
        let overdue = queue.jobs.len();
        queue.jobs.extend(jobs);
        let are_all_idle = queue.idle.len() == self.wakers.len();
        for _ in 0..(overdue + usize::from(are_all_idle)).min(queue.jobs.len()) {
            let Some(thread) = queue.idle.pop_first() else { break };
            self.wakers[thread].send(()).expect("a worker outlives its waker");
        }
    }
}
