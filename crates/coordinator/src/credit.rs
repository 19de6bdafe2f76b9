//! Credit: how many record bytes each agent may have on their way here.
//!
//! Credit is given back as bytes arrive, unless the coordinator is at its memory budget. A link with a backlog gets
//! a wider window from a shared allowance, in proportion to what it has lately sent, so one busy host is not held to a
//! window sized for 2,000 quiet ones. A storm's links can take all of that, so large pieces have a reserve besides.

use std::collections::BTreeSet;

use backtrail_wire::link::{INITIAL_CREDIT, ToAgent};

use crate::fleet::{Fleet, HostIndex, Link};
use crate::time::{Time, millis};

const BACKLOG_MEMORY: Time = millis(2000);
/// A link's recent bytes are those of this period and the one before.
const METER_PERIOD: Time = millis(300);
/// A wider window comes back only as the link sends more, which may take long, so such windows leave half the allowance
/// to the others.
const WIDE_BYTES: u32 = 4 << 20;
/// A large piece may have this many times what it has sent on its way. What it leaves unused is in proportion to it.
const BULK_GROWTH: u64 = 4;
/// A link that needs this much for one piece gets its credit ahead of the others.
const HURRIED_BYTES: u32 = 1 << 20;

/// The bytes that one link or trace needs on their way to keep moving. Round trips lengthen with the fleet, as frames
/// and packs are sent less often.
pub(crate) fn bulk_window(fleet: &Fleet) -> u64 {
    (8 << 20) * (fleet.hosts.len() as u64 / 400).clamp(1, 5)
}

#[derive(Debug, Default)]
pub(crate) struct Window {
    /// Received and not yet given back.
    owed: u32,
    /// Its shares of the allowance and of the reserve.
    extra: u32,
    reserved: u32,
    /// What a large piece last wanted of the reserve, and when.
    wanted: (u32, Time),
    /// The number of the present period, and the bytes received in it and in the last.
    meter: (Time, u32, u32),
    backlog_at: Option<Time>,
    is_listed: bool,
}

impl Window {
    fn count(&mut self, bytes: u32, now: Time) {
        let ((period, present, last), new) = (self.meter, now / METER_PERIOD);
        self.meter = match new - period {
            0 => (new, present.saturating_add(bytes), last),
            1 => (new, bytes, present),
            _ => (new, bytes, 0),
        };
        self.owed = self.owed.saturating_add(bytes);
    }

    fn wanted(&self, now: Time) -> u32 {
        if now - self.wanted.1 < BACKLOG_MEMORY { self.wanted.0 } else { 0 }
    }

    pub(crate) fn has_backlog(&self, now: Time) -> bool {
        self.backlog_at.is_some_and(|at| now - at < BACKLOG_MEMORY)
    }
}

#[derive(Debug)]
pub(crate) struct Credit {
    /// What is left of the allowance for wider windows.
    spare: u64,
    allowance: u64,
    /// What is left of the reserve for large pieces, which is half the allowance again.
    reserve: u64,
    due: Vec<HostIndex>,
    /// The links whose giant pieces wait for what is in their outbox.
    pub bulk: BTreeSet<HostIndex>,
}

impl Credit {
    pub(crate) fn new(allowance: u64) -> Self {
        Self { spare: allowance, allowance, reserve: allowance / 2, due: Vec::new(), bulk: BTreeSet::new() }
    }

    /// Notes bytes whose credit may be given back, and whether the agent has more waiting.
    pub(crate) fn received(&mut self, fleet: &mut Fleet, host: HostIndex, bytes: u32, has_more: bool, now: Time) {
        let Some(link) = &mut fleet[host].link else { return };
        let window = &mut link.window;
        window.count(bytes, now);
        if has_more {
            window.backlog_at = Some(now);
        }
        if !window.is_listed && window.owed > 0 && (has_more || window.owed >= INITIAL_CREDIT / 8) {
            window.is_listed = true;
            self.due.push(host);
        }
    }

    /// Notes that a piece on the link, which has `sent` so much, has been allowed `ahead` more.
    pub(crate) fn allowed(&mut self, fleet: &mut Fleet, host: HostIndex, sent: u64, ahead: u64, now: Time) {
        let Some(Link { window, .. }) = fleet[host].link.as_deref_mut() else { return };
        let wanted = (BULK_GROWTH * sent).min(ahead) as u32;
        if wanted >= window.wanted(now) {
            window.wanted = (wanted, now);
        }
        if !std::mem::replace(&mut window.is_listed, true) {
            self.due.push(host);
        }
    }

    pub(crate) fn give_back(&mut self, fleet: &mut Fleet, now: Time) {
        let widest = bulk_window(fleet) as u32;
        while let Some(host) = self.due.pop() {
            let Some(link) = &mut fleet[host].link else { continue };
            let window = &mut link.window;
            let (owed, has_backlog) = (std::mem::take(&mut window.owed), window.has_backlog(now));
            let useful = window.meter.1.saturating_add(window.meter.2).max(owed).saturating_mul(2).min(widest);
            // A share shrinks only by what is owed, since credit cannot be taken back.
            let available = self.reserve + u64::from(window.reserved);
            let reserved = (available.min(window.wanted(now).into()) as u32).max(window.reserved.saturating_sub(owed));
            let owed = owed + reserved - window.reserved;
            self.reserve = available - u64::from(reserved);

            let (held, for_wide) = (u64::from(window.extra), self.spare.saturating_sub(self.allowance / 2));
            let affordable = (held + self.spare).min(WIDE_BYTES.into()).max(held + for_wide);
            let most = if has_backlog { affordable } else { held };
            let extra =
                (most.min(useful.saturating_sub(reserved).into()) as u32).max(window.extra.saturating_sub(owed));
            let grant = owed + extra - window.extra;
            self.spare = self.spare + held - u64::from(extra);

            (window.extra, window.reserved, window.is_listed) = (extra, reserved, false);
            if window.wanted(now) >= HURRIED_BYTES || has_backlog && extra >= WIDE_BYTES {
                self.bulk.insert(host);
            }
            link.urgent |= has_backlog;
            if grant > 0 {
                fleet.send(host, ToAgent::Credit(grant));
            }
        }
    }

    pub(crate) fn close(&mut self, window: &Window) {
        self.spare += u64::from(window.extra);
        self.reserve += u64::from(window.reserved);
    }
}

#[cfg(test)]
mod tests {
    use compact_str::format_compact;

    use super::*;
    use crate::fleet::LinkId;

    fn linked(hosts: u64) -> Fleet {
        let mut fleet = Fleet::default();
        for link in 0..hosts {
            let host = fleet.admit(&format_compact!("host-{link}"), 0).unwrap();
            fleet.connect(host, LinkId(link), 0);
        }
        fleet
    }

    fn window(fleet: &Fleet, host: HostIndex) -> u32 {
        let window = &fleet[host].link.as_ref().unwrap().window;
        INITIAL_CREDIT + window.extra + window.reserved
    }

    /// Each round trip, every host sends what it wants to or has credit for, and says that it has more. Returns what
    /// each sent in the last.
    fn last_sent(credit: &mut Credit, fleet: &mut Fleet, rounds: std::ops::Range<i64>, wants: &[u32]) -> Vec<u32> {
        let mut sent = Vec::new();
        for now in rounds.map(|round| round * millis(300)) {
            sent = fleet.indices().zip(wants).map(|(host, &wanted)| wanted.min(window(fleet, host))).collect();
            (0..).zip(&sent).for_each(|(host, &bytes)| credit.received(fleet, host, bytes, bytes > 0, now));
            credit.give_back(fleet, now);
        }
        sent
    }

    #[test]
    fn neither_many_lagging_links_nor_finished_giants_starve_a_busy_one() {
        for others in [20_000, u32::MAX] {
            let (mut fleet, mut credit) = (linked(1000), Credit::new(256 << 20));
            let mut wants = vec![0; 1000];
            wants[1..if others == u32::MAX { 25 } else { 1000 }].fill(others);
            last_sent(&mut credit, &mut fleet, 0..100, &wants);
            assert_eq!(last_sent(&mut credit, &mut fleet, 100..105, &[2 << 20]), [2 << 20]);
        }
    }

    #[test]
    fn a_giant_gets_its_whole_window_while_a_storm_holds_the_allowance_and_then_gives_it_back() {
        let (mut fleet, mut credit, mut wants) = (linked(2000), Credit::new(512 << 20), vec![100_000; 2000]);
        last_sent(&mut credit, &mut fleet, 0..10, &wants);
        assert_eq!(credit.spare, 0);
        let (widest, mut sent) = (bulk_window(&fleet), 0);
        wants[0] = u32::MAX;
        for round in 10..15 {
            sent += u64::from(last_sent(&mut credit, &mut fleet, round..round + 1, &wants)[0]);
            credit.allowed(&mut fleet, 0, sent, widest, round * millis(300));
            credit.give_back(&mut fleet, round * millis(300));
        }
        assert!(u64::from(window(&fleet, 0)) >= widest);
        last_sent(&mut credit, &mut fleet, 15..100, &[1 << 20]);
        assert_eq!(credit.reserve, 256 << 20);
    }
}
