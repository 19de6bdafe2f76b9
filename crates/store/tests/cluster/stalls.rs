//! Measuring whether the machine has stalled, which can cause an election or an unsure answer in a healthy store.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{JoinHandle, sleep, spawn};
use std::time::{Duration, Instant};

const NAP: Duration = Duration::from_millis(5);
/// Nodes whose round trips are this much longer than the others' count as slow, and lose the lead.
const STALL: Duration = Duration::from_millis(20);

pub struct StallMeter {
    is_stopped: Arc<AtomicBool>,
    longest: JoinHandle<Duration>,
}

impl StallMeter {
    /// Naps and syncs a file by turns, as a store node does.
    pub fn start() -> Self {
        let (is_stopped, file) = (Arc::new(AtomicBool::new(false)), tempfile::tempfile().unwrap());
        let stop = is_stopped.clone();
        let longest = spawn(move || {
            let (mut longest, mut last) = (Duration::ZERO, Instant::now());
            while !stop.load(Relaxed) {
                sleep(NAP);
                file.write_all_at(&[1], 0).and_then(|()| file.sync_data()).unwrap();
                longest = longest.max(std::mem::replace(&mut last, Instant::now()).elapsed());
            }
            longest
        });
        Self { is_stopped, longest }
    }

    pub fn has_seen_stall(self) -> bool {
        self.is_stopped.store(true, Relaxed);
        self.longest.join().unwrap() > NAP + STALL
    }
}
