//! The bound on a port's connections. A new one never waits for an idle one: the least recently used is closed.
//!
//! An exporter keeps its connection for good, and gives a batch up after about 10 s. One whose connection has been
//! closed opens another for its next batch.

use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

const MOST_OPEN: usize = 1024;
/// As many more may be finishing their last request. Past that, new clients wait in the listen queue.
const MOST_CLOSING: usize = 1024;
/// A closing connection is dropped once it has been idle for this long, since an idle gRPC client may not answer GOAWAY.
const LINGER: Duration = Duration::from_secs(1);

pub struct Connections {
    open: Vec<Weak<Slot>>,
    room: Arc<Semaphore>,
}

/// One connection's place.
pub struct Slot {
    /// Cancelled when the connection is to take no further request.
    pub closing: CancellationToken,
    usage: Mutex<Usage>,
    _room: OwnedSemaphorePermit,
}

/// The least is the first to be closed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Usage {
    requests: usize,
    last_used: Instant,
}

/// A request in progress.
pub struct InUse(Arc<Slot>);

impl Connections {
    pub fn new() -> Self {
        Self { open: Vec::new(), room: Arc::new(Semaphore::new(MOST_OPEN + MOST_CLOSING)) }
    }

    /// Waits until one more connection may be accepted.
    pub async fn room(&self) -> OwnedSemaphorePermit {
        self.room.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Returns the new connection's slot, and whether another connection has been told to close for it.
    pub fn add(&mut self, room: OwnedSemaphorePermit, closing: CancellationToken) -> (Arc<Slot>, bool) {
        self.open.retain(|slot| slot.strong_count() > 0);
        let is_full = self.open.len() >= MOST_OPEN;
        if is_full {
            let oldest = (0..self.open.len()).min_by_key(|&place| self.open[place].upgrade().map(|slot| slot.usage()));
            oldest.and_then(|place| self.open.remove(place).upgrade()).inspect(|slot| slot.closing.cancel());
        }
        let usage = Mutex::new(Usage { requests: 0, last_used: Instant::now() });
        let slot = Arc::new(Slot { closing, usage, _room: room });
        self.open.push(Arc::downgrade(&slot));
        (slot, is_full)
    }
}

impl Slot {
    pub fn begin_request(self: &Arc<Self>) -> InUse {
        self.count_requests(1);
        InUse(self.clone())
    }

    /// Returns once a closing connection has had its time to send its last response.
    pub async fn lingered(&self) {
        loop {
            tokio::time::sleep(LINGER).await;
            let Usage { requests, last_used } = self.usage();
            if requests == 0 && last_used.elapsed() >= LINGER {
                return;
            }
        }
    }

    fn usage(&self) -> Usage {
        *self.usage.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn count_requests(&self, change: isize) {
        let mut usage = self.usage.lock().unwrap_or_else(PoisonError::into_inner);
        *usage = Usage { requests: usage.requests.saturating_add_signed(change), last_used: Instant::now() };
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.count_requests(-1);
    }
}
