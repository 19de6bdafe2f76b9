//! The threads that serve readers: the HTTP API, the search index, forwarding, and other nodes' reads.
//!
//! Raft and ingest share no thread, queue or connection with them, and come first when cores are short.

use std::io;

use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};

/// On a busy core a reader gets about a third of the time that a writer does.
const NICER_BY: i32 = 5;
const LEAST_THREADS: usize = 4;
/// Further disk reads and searches wait.
const BLOCKING_THREADS: usize = 64;

pub struct Readers(Option<Runtime>);

impl Readers {
    pub fn start(threads: usize) -> io::Result<Self> {
        let nice = getpriority_process(None)? + NICER_BY;
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads.max(LEAST_THREADS))
            .max_blocking_threads(BLOCKING_THREADS)
            .thread_name("reader")
            // On Linux this sets the calling thread's priority alone.
            .on_thread_start(move || _ = setpriority_process(None, nice))
            .enable_all()
            .build()?;
        Ok(Self(Some(runtime)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only on drop").handle()
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
