//! Finding the requests that held another one up.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use backtrail_model::record::AHEAD_KEY;
use backtrail_model::{MAX_RELATED, TraceId};

use crate::span::{Link, Span};

/// Remembers the last requests through a queue, a pool or a lock.
///
/// A request that had to wait is linked to those before it. If it is then flagged, as slow or for any other reason, they
/// are collected with it.
///
/// ```
/// # use std::time::{Duration, Instant};
/// # let mut span = backtrail_sdk::Span::default();
/// let history = backtrail_sdk::QueueHistory::new(8, Duration::from_millis(5));
///
/// let asked = Instant::now();
/// // Wait for a connection from the pool.
/// history.admit(&mut span, asked.elapsed());
/// ```
#[derive(Debug)]
pub struct QueueHistory {
    /// A ring of trace and span IDs. Each lock is only ever tried: a request that is left out costs one link.
    recent: Box<[Mutex<(TraceId, u64)>]>,
    admitted: AtomicUsize,
    min_wait: Duration,
}

impl QueueHistory {
    /// Remembers the last `len` requests, from 1 to 32. A wait below `min_wait` makes no links.
    pub fn new(len: usize, min_wait: Duration) -> Self {
        let recent = (0..len.clamp(1, MAX_RELATED)).map(|_| Mutex::default()).collect();
        Self { recent, admitted: AtomicUsize::new(0), min_wait }
    }

    /// Call it when the request of `span` gets its turn, with how long it `waited`. It never blocks.
    pub fn admit(&self, span: &mut Span, waited: Duration) {
        if !span.is_recording() {
            return;
        }
        let oldest = self.admitted.fetch_add(1, Ordering::Relaxed) % self.recent.len();
        if waited >= self.min_wait {
            let (newer, older) = self.recent.split_at(oldest);
            for slot in older.iter().chain(newer).rev() {
                let (trace, id) = slot.try_lock().map(|request| *request).unwrap_or_default();
                if !trace.is_zero() && trace != span.trace_id() {
                    span.link(Link { trace, span: id, attributes: &[(AHEAD_KEY, true.into())], ..Link::default() });
                }
            }
        }
        if let Ok(mut slot) = self.recent[oldest].try_lock() {
            *slot = (span.trace_id(), span.span_id());
        }
    }
}
