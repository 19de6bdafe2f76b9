//! One thread for each part, so that a trace stays on one core from its offer to its commit.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};

use super::driver::{Event, Inbox};
use super::strain::Strain;
use crate::Job;

/// The threads end when it is dropped.
pub(super) struct Workers(Vec<mpsc::Sender<Job>>);

impl Workers {
    pub(super) fn start(count: usize, inbox: &Arc<Inbox>, strain: &mut Strain) -> std::io::Result<Self> {
        let start = |_| {
            let ((sender, jobs), inbox, rests) = (mpsc::channel::<Job>(), Arc::clone(inbox), strain.add_thread());
            let run = move || {
                rests.begin();
                for job in jobs {
                    rests.end();
                    inbox.push(Event::Done(catch_unwind(AssertUnwindSafe(|| job.run()))));
                    rests.begin();
                }
            };
            std::thread::Builder::new().name("parts".into()).spawn(run).map(|_| sender)
        };
        (0..count).map(start).collect::<Result<_, _>>().map(Self)
    }

    pub(super) fn run(&self, job: Job) {
        self.0[job.part()].send(job).expect("a part's thread outlives its jobs");
    }
}
