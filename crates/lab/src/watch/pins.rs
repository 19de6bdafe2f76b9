//! Times pins by asking the agents.
//!
//! A pin ends when its trace is stored, often before a probe sees it, so a host without the pin is at fault only while
//! the trace is not stored. The store shows that in two ways: by saying so afterwards, or, if it could not answer
//! then, by the time of its commit, which is before any acknowledgement.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;

use super::Subject;
use crate::load::{Key, Load};
use crate::truth::NEVER;

const MAX_HOSTS: usize = 16;
/// After the trigger. One is just past the promise's 2 s.
const AGES_MS: [u32; 14] = [50, 100, 150, 200, 300, 400, 600, 800, 1000, 1300, 1600, 2001, 2400, 3000];
/// No longer than the step to 2 s, so that a silent store does not put that look off.
const STORE_PATIENCE: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub struct PinProbe {
    pub key: Key,
    pub host: u32,
    /// The requests that found no pin: when each was sent, and when it was answered.
    pub unpinned_ms: Vec<(u32, u32)>,
    /// When the last request was sent to which the store said that it lacked the trace.
    pub unstored_ms: u32,
    /// When the pin was first seen, or the trace in the store.
    pub pinned_ms: u32,
    /// The probe began late, so it says nothing unless it found the pin missing.
    pub is_overdue: bool,
}

impl PinProbe {
    /// The last time at which the pin was certainly missing, if the trace was not committed before `committed_ms`.
    pub fn last_missing_ms(&self, committed_ms: u32) -> Option<u32> {
        let is_certain =
            |&&(_, answered_ms): &&(u32, u32)| answered_ms <= self.unstored_ms || answered_ms < committed_ms;
        self.unpinned_ms.iter().rfind(is_certain).map(|&(asked_ms, _)| asked_ms)
    }
}

pub async fn probe(subject: Arc<Subject>, key: Key, fired_ms: u32, is_overdue: bool) -> Vec<PinProbe> {
    let request = subject.schedule.request(key);
    let mut hosts: Vec<u32> = request.visits.iter().map(|visit| visit.process).collect();
    hosts.sort_unstable();
    hosts.dedup();
    let (subject, trace, clock) = (&*subject, request.trace, subject.clock);
    let (unstored_ms, stored_ms, store) = (&AtomicU32::new(0), &AtomicU32::new(NEVER), &tokio::sync::Mutex::new(0));
    // The hosts that lack the pin share one question to the store.
    let ask_store = async |after_ms: u32| {
        let mut last_asked_ms = store.lock().await;
        let asked_ms = clock.ms();
        if *last_asked_ms < after_ms && stored_ms.load(Relaxed) == NEVER {
            *last_asked_ms = asked_ms;
            match subject.is_stored(trace).await {
                Some(true) => stored_ms.store(clock.ms(), Relaxed),
                Some(false) => unstored_ms.store(asked_ms, Relaxed),
                None => {}
            }
        }
    };
    // Each host is probed on its own, so that a silent one does not hold up the others.
    let watch = async |&host: &u32| {
        let (mut unpinned_ms, mut pinned_ms) = (Vec::new(), NEVER);
        let next_ms = || AGES_MS.iter().map(|age_ms| fired_ms + age_ms).find(|&ms| ms > clock.ms());
        let mut due_ms = next_ms().filter(|_| !is_overdue).or(Some(0));
        while let Some(ms) = due_ms.filter(|_| pinned_ms == NEVER) {
            clock.reach(f64::from(ms) / 1e3).await;
            let asked_ms = clock.ms();
            let answer = subject.agent_api.is_pinned(&subject.agents[host as usize], trace).await;
            let answered_ms = clock.ms();
            due_ms = next_ms();
            match answer {
                Ok(true) => pinned_ms = answered_ms,
                Ok(false) => {
                    unpinned_ms.push((asked_ms, answered_ms));
                    tokio::time::timeout(STORE_PATIENCE, ask_store(answered_ms)).await.ok();
                    pinned_ms = stored_ms.load(Relaxed);
                }
                Err(_) => {}
            }
        }
        PinProbe { key, host, unpinned_ms, unstored_ms: unstored_ms.load(Relaxed), pinned_ms, is_overdue }
    };
    join_all(hosts.iter().step_by(hosts.len().div_ceil(MAX_HOSTS)).map(watch)).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_that_was_absent_before_its_trace_was_stored_was_missing() {
        let unpinned_ms = vec![(50, 55), (1000, 1010), (2500, 2510), (2900, 3100)];
        let probe = PinProbe {
            key: Key::default(),
            host: 0,
            unpinned_ms,
            unstored_ms: 55,
            pinned_ms: NEVER,
            is_overdue: false,
        };
        assert_eq!([0, 2505, 3000, 30_000].map(|ms| probe.last_missing_ms(ms)), [50, 1000, 2500, 2900].map(Some));
        assert_eq!(PinProbe { unstored_ms: 54, ..probe }.last_missing_ms(0), None);
    }
}
