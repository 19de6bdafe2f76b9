//! The threads that serve readers: the HTTP API, the search index, forwarding, and other nodes' reads.
//!
//! Raft and ingest share no thread, queue or connection with them, and come first when cores are short.
//! Searches have further threads, which come last.

use std::io;

use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};

/// On a busy core a reader gets about a third of the time that a writer does.
const NICER_BY: i32 = 5;
/// And a search gets a third of a reader's. With much less it would hold shared locks for long while it waits for a core.
const SEARCHES_NICER_BY: i32 = 10;
const LEAST_THREADS: usize = 4;
/// Further disk reads wait.
const BLOCKING_THREADS: usize = 64;
/// Each shard's scan for each search has a thread, which mostly waits for its turn.
const SEARCH_BLOCKING_THREADS: usize = 256;

pub struct Readers(Option<Runtime>);

impl Readers {
    pub fn start(threads: usize) -> io::Result<Self> {
        Self::named("reader", threads.max(LEAST_THREADS), BLOCKING_THREADS, NICER_BY)
    }

    pub fn for_searches() -> io::Result<Self> {
        Self::named("searcher", LEAST_THREADS, SEARCH_BLOCKING_THREADS, SEARCHES_NICER_BY)
    }

    fn named(name: &str, threads: usize, blocking_threads: usize, nicer_by: i32) -> io::Result<Self> {
        let nice = getpriority_process(None)? + nicer_by;
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .max_blocking_threads(blocking_threads)
            .thread_name(name)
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
