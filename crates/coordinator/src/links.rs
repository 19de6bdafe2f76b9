//! Agents' links as the core sees them: who is on each, and when what is queued for it goes out.

use backtrail_model::{HostInfo, Text};
use backtrail_wire::link::ToAgent;
use foldhash::HashMap;

use crate::fleet::{HostIndex, Link, LinkId, PHASES};
use crate::roll::Rolls;
use crate::shared::Common;
use crate::time::{Time, halved_to, millis, next_beat};

/// A frame costs both ends a system call, so the flush interval grows with the links, to keep to about this many a
/// second.
const FRAMES_PER_S: Time = 8000;
/// Or to this, when the coordinator is short of time.
const FRAMES_PER_S_STRAINED: Time = 1000;
const MAX_FLUSH_INTERVAL: Time = millis(100);
pub(crate) const PHASE_STEP: Time = MAX_FLUSH_INTERVAL / PHASES as Time;
/// A frame waits this long for the answer to the last one, so that a slow host or network gets fewer, larger frames.
const AWAIT_ANSWER: Time = millis(150);
/// Releases and credit, which no walk waits for, go with the next urgent frame or after this long, or at the
/// next moment for a roll call if those are rarer.
const LAZY_FLUSH_INTERVAL: Time = millis(100);
/// A few links that carry giant pieces get their credit this often, whatever the others wait for.
const BULK_FLUSH_INTERVAL: Time = millis(10);
const BULK_LINKS: usize = 8;
/// A link that owes an answer for this long is closed, which bounds what is queued for it.
const CLOSE_AFTER: Time = millis(30_000);

/// What the core wants done on a link.
#[derive(Debug, PartialEq, Eq)]
pub enum LinkAction {
    Send(Vec<ToAgent>),
    /// Close it, after what was sent before.
    Close,
}

#[derive(Debug, Default)]
pub(crate) struct Links {
    hosts: HashMap<LinkId, HostIndex>,
    pub actions: Vec<(LinkId, LinkAction)>,
    /// Some host has a new link since this was last cleared.
    pub has_news: bool,
    /// The hosts that the last flush pinged.
    pinged: Vec<HostIndex>,
    flushed_at: Time,
    next_bulk_flush: Time,
}

impl Links {
    pub(crate) fn len(&self) -> usize {
        self.hosts.len()
    }

    pub(crate) fn host(&self, link: LinkId) -> Option<HostIndex> {
        self.hosts.get(&link).copied()
    }

    /// Returns the host if the link is new.
    pub(crate) fn hello(
        &mut self,
        id: LinkId,
        info: HostInfo,
        key_check: u64,
        pool_born: Time,
        common: &mut Common,
    ) -> Option<HostIndex> {
        let admitted = if key_check == common.settings.cluster_key.check() {
            common.fleet.admit(&info.name, common.now)
        } else {
            Err("its cluster key differs from the coordinator's")
        };
        let known = self.host(id);
        let checked = admitted.and_then(|index| match known {
            Some(known) if known != index || common.fleet[index].info.epoch != info.epoch => {
                Err("it changed its name or epoch on one link")
            }
            _ if common.fleet[index].barred_epochs.contains(&info.epoch) => {
                Err("another pool has registered under its name since; give it a name of its own, or remove its pool")
            }
            _ => Ok(index),
        });
        let index = match checked {
            Ok(index) => index,
            Err(reason) => {
                self.actions.push((id, LinkAction::Send(vec![ToAgent::Rejected(Text::const_new(reason))])));
                self.close(id, common);
                return None;
            }
        };
        if known.is_none() {
            if let Some(former) = common.fleet[index].link.as_ref().map(|link| link.id) {
                self.close(former, common);
            }
            self.hosts.insert(id, index);
            common.fleet.connect(index, id, common.now);
            self.has_news = true;
        }
        common.fleet.hello(index, info, pool_born);
        known.is_none().then_some(index)
    }

    pub(crate) fn close(&mut self, id: LinkId, common: &mut Common) {
        self.actions.push((id, LinkAction::Close));
        self.forget(id, common);
    }

    pub(crate) fn forget(&mut self, id: LinkId, common: &mut Common) {
        if let Some(link) = self.hosts.remove(&id).and_then(|index| common.fleet.disconnect(index, common.now)) {
            common.credit.close(&link.window);
        }
    }

    /// A busy tick's output leaves well after the time that the tick was given, so silence counts from the next one.
    pub(crate) fn stamp_pings(&mut self, common: &mut Common) {
        for host in self.pinged.drain(..) {
            if let Some(sent) = common.fleet[host].link.as_mut().and_then(|link| link.pings.back_mut()) {
                *sent = common.now;
            }
        }
    }

    fn send(&mut self, host: HostIndex, link: &mut Link, now: Time) {
        let room = link.outbox.len() + 4;
        let mut messages = std::mem::replace(&mut link.outbox, Vec::with_capacity(room.min(64)));
        let wants_answer =
            |message: &ToAgent| matches!(message, ToAgent::Ask { .. } | ToAgent::RollCall { .. } | ToAgent::Ping);
        if messages.iter().any(wants_answer) {
            messages.retain(|message| !matches!(message, ToAgent::Ping));
            messages.push(ToAgent::Ping);
            link.pings.push_back(now);
            self.pinged.push(host);
        }
        link.urgent = false;
        self.actions.push((link.id, LinkAction::Send(messages)));
    }

    pub(crate) fn flush(&mut self, common: &mut Common, is_strained: bool) {
        let (now, before) = (common.now, std::mem::replace(&mut self.flushed_at, common.now));
        let per_s = if is_strained { FRAMES_PER_S_STRAINED } else { FRAMES_PER_S };
        let interval = halved_to(MAX_FLUSH_INTERVAL, self.len() as Time * millis(1000) / per_s);
        let lazy_interval = LAZY_FLUSH_INTERVAL.max(Rolls::interval(&common.fleet));
        for phase in 0..PHASES {
            let offset = phase as Time * PHASE_STEP % interval.max(PHASE_STEP);
            let is_due = |period| next_beat(before - offset, period) <= now - offset;
            if is_due(interval) {
                self.flush_phase(phase, is_due(lazy_interval), common);
            }
        }
        if now >= self.next_bulk_flush && !common.credit.bulk.is_empty() {
            self.next_bulk_flush = now + BULK_FLUSH_INTERVAL;
            for host in std::iter::from_fn(|| common.credit.bulk.pop_first()).take(BULK_LINKS) {
                let link = common.fleet[host].link.as_mut().filter(|link| !link.outbox.is_empty());
                link.into_iter().for_each(|link| self.send(host, link, now));
            }
        }
    }

    fn flush_phase(&mut self, phase: usize, is_lazy_due: bool, common: &mut Common) {
        let (now, fleet, mut dead) = (common.now, &mut common.fleet, Vec::new());
        fleet.to_flush[phase].retain(|&index| {
            let host = &mut fleet.hosts[index as usize];
            let is_dead = host.quiet_since().is_some_and(|since| now - since > CLOSE_AFTER && now > common.grace_until);
            let Some(link) = host.link.as_mut().filter(|link| !link.outbox.is_empty()) else { return false };
            let is_awaited =
                link.pings.back().is_some_and(|&sent| now - sent < AWAIT_ANSWER) && !link.window.has_backlog(now);
            if is_dead {
                dead.push(link.id);
            } else if !is_awaited && (link.urgent || is_lazy_due) {
                self.send(index, link, now);
            } else {
                return true;
            }
            false
        });
        dead.into_iter().for_each(|id| self.close(id, common));
    }
}
