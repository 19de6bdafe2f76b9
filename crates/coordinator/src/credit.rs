//! Credit: how many record bytes each agent may have on their way here.
//!
//! Credit is given back as bytes arrive, unless the coordinator is at its memory budget. A link with a backlog gets
//! a wider window from a shared allowance, so one busy host is not held to a window sized for 2,000 quiet ones.

use std::collections::BTreeSet;

use backtrail_wire::link::{INITIAL_CREDIT, ToAgent};

use crate::fleet::{Fleet, HostIndex};
use crate::time::{Time, millis};

/// A link that has had no backlog for this long gives its extra window back.
const BACKLOG_MEMORY: Time = millis(5000);

/// A window this wide is for a giant piece.
const BULK_BYTES: u64 = 2 << 20;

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
    /// What one trace on the link was last allowed to have on its way.
    wanted: u32,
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
    /// The links whose giant pieces wait for what is in their outbox.
    pub bulk: BTreeSet<HostIndex>,
}

impl Credit {
    pub(crate) fn new(allowance: u64) -> Self {
        Self { spare: allowance, due: Vec::new(), bulk: BTreeSet::new() }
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

    /// Has the link's window widened at once, where doubling it would take a round trip each time.
    pub(crate) fn allowed(&mut self, fleet: &mut Fleet, host: HostIndex, bytes: u64) {
        if let Some(link) = fleet[host].link.as_mut().filter(|_| bytes >= BULK_BYTES) {
            link.window.wanted = bytes as u32;
            self.bulk.insert(host);
        }
    }

    pub(crate) fn give_back(&mut self, fleet: &mut Fleet, now: Time) {
        let widest = bulk_window(fleet);
        for host in self.due.drain(..) {
            let Some(link) = &mut fleet[host].link else { continue };
            let window = &mut link.window;
            let mut grant = std::mem::take(&mut window.owed);
            window.is_listed = false;
            let (has_backlog, wanted) = (window.has_backlog(now), std::mem::take(&mut window.wanted));
            if !has_backlog {
                let narrowed = window.extra.min(grant);
                (window.extra, grant) = (window.extra - narrowed, grant - narrowed);
                self.spare += u64::from(narrowed);
            } else {
                let room = (widest as u32).saturating_sub(window.extra);
                let widened =
                    u64::from(grant.max(wanted.saturating_sub(window.extra)).min(room)).min(self.spare) as u32;
                (window.extra, grant) = (window.extra + widened, grant + widened);
                self.spare -= u64::from(widened);
                self.bulk.extend((u64::from(window.extra) >= BULK_BYTES).then_some(host));
            }
            link.urgent |= has_backlog;
            fleet.send(host, ToAgent::Credit(grant));
        }
    }

    pub(crate) fn close(&mut self, window: &Window) {
        self.spare += u64::from(window.extra);
    }
}
