//! Times pins by asking the agents.
//!
//! A pin ends when its trace is stored, often before a probe sees it. So a probe gives bounds: the last time at which
//! the pin was seen missing while the trace was not stored, and the first time at which either was seen.
//! While the store cannot say, the probe keeps the times at which it found no pin. They are judged after the run, by
//! when the store says that it committed the trace, which is before any acknowledgement.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use super::Subject;
use crate::load::{Key, Load};
use crate::truth::NEVER;

const MAX_HOSTS: usize = 16;
const GIVE_UP_MS: u32 = 3000;
const INTERVAL: Duration = Duration::from_millis(50);
const STORE_PATIENCE: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct PinProbe {
    pub key: Key,
    pub host: u32,
    /// When the request that found it missing was sent.
    pub missing_ms: Option<u32>,
    /// Later requests that found none, when the store could not say whether it had the trace: sent, and answered.
    pub unpinned_ms: Vec<(u32, u32)>,
    pub pinned_ms: u32,
    /// The probe began late, so it says nothing unless it found the pin missing.
    pub is_overdue: bool,
}

impl PinProbe {
    /// The last time at which the pin was certainly missing, given that the trace was not stored before `unstored_ms`.
    pub fn last_missing_ms(&self, unstored_ms: u32) -> Option<u32> {
        let before = self.unpinned_ms.iter().rfind(|&&(_, answered_ms)| answered_ms < unstored_ms);
        before.map(|&(asked_ms, _)| asked_ms).or(self.missing_ms)
    }
}

pub async fn probe(subject: Arc<Subject>, key: Key, fired_ms: u32, is_overdue: bool) -> Vec<PinProbe> {
    let request = subject.schedule.request(key);
    let mut hosts: Vec<u32> = request.visits.iter().map(|visit| visit.process).collect();
    hosts.sort_unstable();
    hosts.dedup();
    let (subject, trace) = (&*subject, request.trace);
    // Each host is probed on its own, so that a silent one does not hold up the others.
    let watch = |&host: &u32| {
        let mut found = PinProbe { key, host, missing_ms: None, unpinned_ms: Vec::new(), pinned_ms: NEVER, is_overdue };
        async move {
            while subject.clock.ms() < fired_ms + GIVE_UP_MS {
                tokio::time::sleep(INTERVAL).await;
                let asked_ms = subject.clock.ms();
                let Ok(pinned) = subject.agent_api.is_pinned(&subject.agents[found.host as usize], trace).await else {
                    continue;
                };
                let answered_ms = subject.clock.ms();
                let stored = if pinned {
                    Some(true)
                } else {
                    timeout(STORE_PATIENCE, subject.is_stored(trace)).await.unwrap_or(None)
                };
                match stored {
                    Some(true) => return PinProbe { pinned_ms: subject.clock.ms(), ..found },
                    Some(false) => (found.missing_ms, found.unpinned_ms) = (Some(asked_ms), Vec::new()),
                    None => found.unpinned_ms.push((asked_ms, answered_ms)),
                }
            }
            found
        }
    };
    join_all(hosts.iter().step_by(hosts.len().div_ceil(MAX_HOSTS)).map(watch)).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_that_was_absent_before_its_trace_was_committed_was_missing() {
        let unpinned_ms = vec![(1000, 1010), (2500, 2510), (2900, 3100)];
        let probe = PinProbe {
            key: Key::default(),
            host: 0,
            missing_ms: Some(50),
            unpinned_ms,
            pinned_ms: NEVER,
            is_overdue: false,
        };
        assert_eq!([600, 2505, 3000, 30_000].map(|ms| probe.last_missing_ms(ms)), [50, 1000, 2500, 2900].map(Some));
    }
}
