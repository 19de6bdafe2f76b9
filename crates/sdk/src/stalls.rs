//! Responses that owe bytes of their `Content-Length`. One that stops is not polled, so the SDK's thread looks at them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use backtrail_model::TraceId;

/// Half the default horizon, as for a request that has not begun its response.
const STALLED_AFTER: Duration = Duration::from_secs(30);

/// A response is watched for as long as it holds this.
#[derive(Default)]
pub struct Progress(AtomicBool);

impl Progress {
    #[cfg(any(feature = "tower", test))]
    pub fn note(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

struct Download {
    progress: Weak<Progress>,
    trace: TraceId,
    operation: Box<[u8]>,
    moved_at: Instant,
}

#[derive(Default)]
pub struct Stalls(Mutex<Vec<Download>>);

impl Stalls {
    #[cfg(any(feature = "tower", test))]
    pub fn watch(&self, trace: TraceId, operation: &[u8]) -> Arc<Progress> {
        let own = Arc::<Progress>::default();
        let (progress, operation) = (Arc::downgrade(&own), operation.into());
        let download = Download { progress, trace, operation, moved_at: Instant::now() };
        self.0.lock().unwrap_or_else(std::sync::PoisonError::into_inner).push(download);
        own
    }

    /// Gives each response that has stalled, once.
    pub fn sweep(&self, now: Instant, mut stalled: impl FnMut(TraceId, &[u8])) {
        // The next sweep will do, if a request holds the lock.
        let Ok(mut downloads) = self.0.try_lock() else { return };
        downloads.retain_mut(|download| {
            let Some(progress): Option<Arc<Progress>> = download.progress.upgrade() else { return false };
            if progress.0.swap(false, Ordering::Relaxed) {
                download.moved_at = now;
            }
            let has_stalled = now >= download.moved_at + STALLED_AFTER;
            if has_stalled {
                stalled(download.trace, &download.operation);
            }
            !has_stalled
        });
    }
}

#[test]
fn only_an_open_response_that_has_long_written_nothing_has_stalled() {
    let stalls = Stalls::default();
    let [_stuck, moving, ended] = [1, 2, 3].map(|trace| stalls.watch(trace.into(), b"GET /label"));
    drop(ended);
    let (start, mut stalled) = (Instant::now(), Vec::new());
    for seconds in 1..100 {
        moving.note();
        stalls.sweep(start + Duration::from_secs(seconds), |trace, _| stalled.push((trace, seconds)));
    }
    assert_eq!(stalled, [(1.into(), 30)]);
}
