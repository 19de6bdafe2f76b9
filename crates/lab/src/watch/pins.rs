//! Times pins by asking the agents.
//!
//! A pin ends when its trace is stored, often before a probe sees it. So a probe gives bounds: the last time at which
//! the pin was seen missing while the trace was not stored, and the first time at which either was seen.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use super::Subject;
use crate::load::{Key, Load};
use crate::truth::NEVER;

const MAX_HOSTS: usize = 16;
const GIVE_UP_MS: u32 = 3000;
const INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub struct PinProbe {
    pub key: Key,
    pub host: u32,
    /// When the request that found it missing was sent.
    pub missing_ms: Option<u32>,
    pub pinned_ms: u32,
    /// The probe began late, so it says nothing unless it found the pin missing.
    pub is_overdue: bool,
}

pub async fn probe(subject: Arc<Subject>, key: Key, fired_ms: u32, is_overdue: bool) -> Vec<PinProbe> {
    let request = subject.schedule.request(key);
    let mut hosts: Vec<u32> = request.visits.iter().map(|visit| visit.process).collect();
    hosts.sort_unstable();
    hosts.dedup();
    let (subject, trace) = (&*subject, request.trace);
    // Each host is probed on its own, so that a silent one does not hold up the others.
    let watch = |&host: &u32| {
        let mut found = PinProbe { key, host, missing_ms: None, pinned_ms: NEVER, is_overdue };
        async move {
            while subject.clock.ms() < fired_ms + GIVE_UP_MS {
                tokio::time::sleep(INTERVAL).await;
                let asked_ms = subject.clock.ms();
                let Ok(pinned) = subject.agent_api.is_pinned(&subject.agents[found.host as usize], trace).await else {
                    continue;
                };
                let stored = if pinned { Some(true) } else { subject.is_stored(trace).await };
                match stored {
                    Some(true) => return PinProbe { pinned_ms: subject.clock.ms(), ..found },
                    Some(false) => found.missing_ms = Some(asked_ms),
                    None => {}
                }
            }
            found
        }
    };
    join_all(hosts.iter().step_by(hosts.len().div_ceil(MAX_HOSTS)).map(watch)).await
}
