//! The reads of a node's disk that its groups wait for, so that a disk that only hangs on reads makes the node slow.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::blocking;

/// A large read may take this long on a healthy disk.
const USUAL: Duration = Duration::from_secs(1);

/// When each read began, oldest first.
#[derive(Default)]
pub struct Reads(Mutex<Vec<Weak<Instant>>>);

impl Reads {
    /// Runs a read off the runtime's threads. It counts until it ends, even if its caller gives up.
    pub async fn run<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        let began = Arc::new(Instant::now());
        self.0.lock().push(Arc::downgrade(&began));
        blocking(move || (read(), began).0).await
    }

    /// How much longer than usual the oldest has taken. Each status asks, which keeps the list short.
    pub fn overdue(&self) -> Duration {
        let mut reads = self.0.lock();
        reads.retain(|began| began.strong_count() > 0);
        reads.iter().find_map(Weak::upgrade).map_or(Duration::ZERO, |began| began.elapsed().saturating_sub(USUAL))
    }
}
