//! Credit: how many record bytes each agent may have on their way here.
//!
//! Credit is given back as bytes arrive, unless the coordinator is at its memory budget. A link with a backlog gets
//! a wider window from a shared allowance, so one busy host is not held to a window sized for 2,000 quiet ones.

use backtrail_wire::link::{INITIAL_CREDIT, ToAgent};

use crate::fleet::{Fleet, HostIndex};
use crate::time::{Time, millis};

/// A link that has had no backlog for this long gives its extra window back.
const BACKLOG_MEMORY: Time = millis(5000);

/// The bytes that one link or trace needs on their way to keep moving. Round trips lengthen with the fleet, as frames
/// and packs are sent less often.
pub(crate) fn bulk_window(fleet: &Fleet) -> u64 {
    (8 << 20) * (fleet.hosts.len() as u64 / 400).clamp(1, 5)
}

#[derive(Debug, Default)]
pub(crate) struct Window {
    /// Received and not yet given back.
    owed: u32,
    extra: u32,
    backlog_at: Option<Time>,
    is_listed: bool,
}

impl Window {
    pub(crate) fn has_backlog(&self, now: Time) -> bool {
        self.backlog_at.is_some_and(|at| now - at < BACKLOG_MEMORY)
    }
}

#[derive(Debug)]
pub(crate) struct Credit {
    /// What is left of the allowance for wider windows.
    spare: u64,
    due: Vec<HostIndex>,
}

impl Credit {
    pub(crate) fn new(allowance: u64) -> Self {
        Self { spare: allowance, due: Vec::new() }
    }

    /// Notes bytes whose credit may be given back, and whether the agent has more waiting.
    pub(crate) fn received(&mut self, fleet: &mut Fleet, host: HostIndex, bytes: u32, has_more: bool, now: Time) {
        let Some(link) = &mut fleet[host].link else { return };
        let window = &mut link.window;
        window.owed = window.owed.saturating_add(bytes);
        if has_more {
            window.backlog_at = Some(now);
        }
        if !window.is_listed && window.owed > 0 && (has_more || window.owed >= INITIAL_CREDIT / 8) {
            window.is_listed = true;
            self.due.push(host);
        }
    }

    pub(crate) fn give_back(&mut self, fleet: &mut Fleet, now: Time) {
        let widest = bulk_window(fleet);
        for host in self.due.drain(..) {
            let Some(link) = &mut fleet[host].link else { continue };
            let window = &mut link.window;
            let mut grant = std::mem::take(&mut window.owed);
            window.is_listed = false;
            let has_backlog = window.has_backlog(now);
            if !has_backlog {
                let narrowed = window.extra.min(grant);
                (window.extra, grant) = (window.extra - narrowed, grant - narrowed);
                self.spare += u64::from(narrowed);
            } else {
                let room = (widest as u32).saturating_sub(window.extra);
                let widened = u64::from(grant.min(room)).min(self.spare) as u32;
                (window.extra, grant) = (window.extra + widened, grant + widened);
                self.spare -= u64::from(widened);
            }
            link.urgent |= has_backlog;
            fleet.send(host, ToAgent::Credit(grant));
        }
    }

    pub(crate) fn close(&mut self, window: &Window) {
        self.spare += u64::from(window.extra);
    }
}
