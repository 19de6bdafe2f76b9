//! Moving gives way to a storm.
//!
//! A shard moves nothing while it takes packs at over twice the mean rate of its log. A storm that lasts raises that mean, so moving
//! goes on by itself: after 40 minutes at five times the usual rate, with an hour in the log. A disk that is filling ends the wait too.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;

use crate::blocking;
use crate::replica::Replica;

const WINDOW: Duration = Duration::from_secs(2);
/// A slower shard leaves its node enough CPU, whatever it took before.
const CALM_BYTES_PER_S: f64 = 1e6;

#[derive(Default)]
pub(super) struct Pace {
    /// The start of this window, and the bytes that had been applied by then.
    since: Option<(Instant, u64)>,
    is_storm: bool,
}

fn is_storm(bytes_per_s: f64, log_bytes: u64, log_age: Duration) -> bool {
    bytes_per_s > CALM_BYTES_PER_S && bytes_per_s * log_age.as_secs_f64() > 2.0 * log_bytes as f64
}

impl Replica {
    pub(super) async fn gives_way(self: &Arc<Self>, pace: &mut Pace) -> bool {
        let now = (Instant::now(), self.shelving.applied_bytes.load(Relaxed));
        let (began, bytes) = *pace.since.get_or_insert(now);
        if now.0 - began >= WINDOW {
            let (replica, positions) = (self.clone(), self.log.purged().next_index()..self.applied().next_index());
            let oldest_us = blocking(move || replica.log.first_date(positions)).await.unwrap_or(u64::MAX);
            let age = Duration::from_micros(self.context.now_us().saturating_sub(oldest_us));
            let bytes_per_s = (now.1 - bytes) as f64 / (now.0 - began).as_secs_f64();
            *pace = Pace { since: Some(now), is_storm: is_storm(bytes_per_s, self.log.disk_bytes(), age) };
        }
        pace.is_storm && self.can_wait()
    }
}

#[test]
fn moving_waits_for_a_storm_until_that_has_become_the_usual_load() {
    // An hour at 7 MB/s, and then so many minutes at this rate.
    let waits = |bytes_per_s: u64, minutes: u64| {
        is_storm(bytes_per_s as f64, 60 * (60 * 7_000_000 + minutes * bytes_per_s), Duration::from_mins(60 + minutes))
    };
    assert_eq!([waits(7_000_000, 0), waits(12_000_000, 1)], [false; 2]);
    assert_eq!([0, 30, 40].map(|minutes| waits(35_000_000, minutes)), [true, true, false]);
    assert!(!is_storm(900e3, 4096, Duration::from_hours(1)), "an idle shard's first traces are no storm");
}
