//! Limits on a node's searches, so that they never hold up a read by ID.
//!
//! Searches run on threads of their own. Each resource that they still share with reads has a limit for all of them
//! together, and gives turns in order of arrival.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::reader::ahead;
use crate::{Api, Unavailable};

/// From a search's arrival to its answer.
const TIME_LIMIT: Duration = Duration::from_secs(3);
const SEARCHES_AT_ONCE: usize = 8;
/// A search that has waited this long is refused. With less of its time left it would do little but delay the others.
const QUEUE_LIMIT: Duration = Duration::from_secs(1);
/// The index files that are being read or scanned at once.
const SCANS_AT_ONCE: usize = 4;
/// The traces that are being read at once. Other nodes serve such a read on the threads that serve reads by ID.
const READS_AT_ONCE: usize = 32;
/// The runs of blocks or directories that are being read at once. They share the disk with the log's writes.
const BULK_READS_AT_ONCE: usize = 4;

pub(crate) struct Scheduler {
    threads: Handle,
    searches: Semaphore,
    scans: Semaphore,
    reads: Semaphore,
    bulk_reads: Semaphore,
}

/// The right to run one search.
pub(crate) struct Admission<'a> {
    pub deadline: Instant,
    _permit: Option<SemaphorePermit<'a>>,
}

/// The time that one shard has for one question.
#[derive(Clone)]
pub(super) struct Allowance {
    pub scheduler: Arc<Scheduler>,
    /// Halfway to the deadline. The rest of the time is for reading the traces that the scan finds.
    pub scan_until: Instant,
    /// When the asker stops waiting.
    pub deadline: Instant,
}

impl Allowance {
    pub fn new(scheduler: &Arc<Scheduler>, time_left: Duration) -> Self {
        let (now, time_left) = (Instant::now(), time_left.min(TIME_LIMIT));
        Self { scheduler: scheduler.clone(), scan_until: now + time_left / 2, deadline: now + time_left }
    }

    /// When to give up on reads that are under way, so that the answer still arrives before the deadline.
    pub fn reply_at(&self) -> Instant {
        self.scan_until + (self.deadline - self.scan_until) / 2
    }

    /// Blocks until it is the caller's turn, and then reads one index file. Scans thus advance side by side, and a
    /// short one does not wait for the end of a long one.
    pub fn scan<T>(&self, read: impl FnOnce() -> T) -> T {
        let _turn = futures::executor::block_on(self.scheduler.scans.acquire());
        read()
    }
}

impl Scheduler {
    pub fn new(threads: Handle) -> Self {
        let [searches, scans, reads, bulk_reads] =
            [SEARCHES_AT_ONCE, SCANS_AT_ONCE, READS_AT_ONCE, BULK_READS_AT_ONCE].map(Semaphore::new);
        Self { threads, searches, scans, reads, bulk_reads }
    }

    /// Runs work on the searches' threads. Dropping the future stops it.
    pub fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(&self, work: F) -> impl Future<Output = T> {
        let _on_those_threads = self.threads.enter();
        ahead(work)
    }

    pub(crate) async fn admit(&self) -> Result<Admission<'_>, Unavailable> {
        let deadline = Instant::now() + TIME_LIMIT;
        let busy = |_| Unavailable(format!("this node is busy with {SEARCHES_AT_ONCE} other searches: try again"));
        let permit = tokio::time::timeout(QUEUE_LIMIT, self.searches.acquire()).await.map_err(busy)?;
        Ok(Admission { deadline, _permit: permit.ok() })
    }

    /// Waits for the caller's turn, and then reads one trace.
    pub(super) async fn read<T>(&self, read: impl Future<Output = T>) -> T {
        let _turn = self.reads.acquire().await;
        read.await
    }

    /// Waits for the caller's turn, and then reads many parts of the log.
    pub(super) async fn read_in_bulk<T>(&self, read: impl Future<Output = T>) -> T {
        let _turn = self.bulk_reads.acquire().await;
        read.await
    }
}

/// Middleware that handles a request, and renders its answer, on the searches' threads.
pub(crate) async fn on_search_threads(api: State<Api>, request: Request, next: Next) -> Response {
    api.scheduler.run(next.run(request)).await
}
