//! Agents' links as the core sees them: who is on each, and when what is queued for it goes out.

use backtrail_model::{ClusterKey, HostId, RosterEntry, Text};
use backtrail_wire::link::{Hello, ToAgent};
use foldhash::HashMap;

use super::host::Link;
use super::outboxes::{Outbox, Outboxes};
use super::{Fleet, Host, PHASES, Rounds};
use crate::ids::{HostIndex, LinkId};
use crate::time::{Instant, LONGEST_ROUND_INTERVAL, Micros, halved_to, millis, next_beat};

/// A frame costs both ends a system call, so the flush interval grows with the links, to keep to about this many a
/// second.
const FRAMES_PER_S: i64 = 4000;
/// Or to this, when the coordinator is short of time or has a storm's traces.
const FEWER_FRAMES_PER_S: i64 = 1000;
const MAX_FLUSH_INTERVAL: Micros = millis(100);
/// From so many links, a host gets one frame for each round. Two would double the packets, and leave the rounds' bytes to
/// half of the time. See journal/a-failover-at-full-size.md.
const ONE_FRAME_A_ROUND_FROM: usize = 1600;
const PHASE_STEP: Micros = MAX_FLUSH_INTERVAL.over(PHASES as i64);
/// Phases are flushed together only up to this many links, so that no queue in the network gets a large burst.
const LINKS_IN_A_STEP: i64 = 128;
/// A frame waits this long for the answer to the last one, so that a slow host or network gets fewer, larger frames.
const AWAIT_ANSWER: Micros = millis(150);
/// A link that owes an answer for this long is closed, which bounds what is queued for it.
const CLOSE_AFTER: Micros = millis(30_000);

/// A pool keeps its host's name for this long without a link, so that a restart does not hand it to an earlier one.
const NAME_KEPT: Micros = millis(5_000);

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
    flushed_at: Instant,
    interval: Micros,
}

impl Links {
    pub(crate) fn len(&self) -> usize {
        self.hosts.len()
    }

    pub(crate) fn host(&self, link: LinkId) -> Option<HostIndex> {
        self.hosts.get(&link).copied()
    }

    /// How often parts are lent. A walk waits for its frames anyway, and each turn costs a snapshot and a thread's wake-up.
    pub(crate) fn turn_interval(&self) -> Micros {
        (self.interval.min(MAX_FLUSH_INTERVAL) / 4).max(PHASE_STEP)
    }

    /// How often frames fall due. Waking a thread costs as much as several frames, so a small fleet's phases go together.
    pub(crate) fn step(&self) -> Micros {
        let for_a_batch = self.interval * LINKS_IN_A_STEP / self.len().max(1) as i64;
        halved_to(self.turn_interval(), for_a_batch.max(PHASE_STEP).min(self.turn_interval()))
    }

    /// Returns the host if the link is new.
    pub(crate) fn hello(
        &mut self,
        id: LinkId,
        hello: Hello,
        key: ClusterKey,
        (fleet, rounds): (&mut Fleet, &mut Rounds),
        now: Instant,
    ) -> Option<HostIndex> {
        let (known, info) = (self.host(id), &hello.info);
        let admitted = match hello.key_check == key.check() {
            true => fleet.admit(&info.name, now),
            false => Err("its cluster key differs from the coordinator's"),
        };
        let rejected = |reason| ToAgent::Rejected(Text::const_new(reason));
        let checked = admitted.map_err(rejected).and_then(|index| match known {
            Some(known) if known != index || fleet[index].info.epoch != info.epoch => {
                Err(rejected("it changed its name or epoch on one link"))
            }
            _ if fleet[index].barred_epochs.contains(&info.epoch) => {
                let is_gone = fleet[index].link.is_none() && now - fleet[index].down_since >= NAME_KEPT;
                Err(if is_gone {
                    ToAgent::Superseded
                } else {
                    rejected("another agent runs under its name; give each a name of its own")
                })
            }
            _ => Ok(index),
        });
        let index = match checked {
            Ok(index) => index,
            Err(answer) => {
                self.actions.push((id, LinkAction::Send(vec![answer])));
                self.close(id, fleet, now);
                return None;
            }
        };
        if known.is_some() {
            fleet.hello(index, hello, now);
            return None;
        }
        if let Some(former) = fleet[index].link.as_ref().map(|link| link.id) {
            self.close(former, fleet, now);
        }
        if fleet[index].linked_epoch.replace(info.epoch) != Some(info.epoch) || fleet[index].departure.is_some() {
            rounds.rewind(&mut fleet[index], now);
        }
        let mut link = Box::new(Link::new(id, now));
        link.pings.push_back(now);
        let greeting =
            [fleet[index].heard_of(info.epoch), fleet[index].last_report(info.epoch), Some(ToAgent::Welcome)];
        self.actions.push((id, LinkAction::Send(greeting.into_iter().flatten().collect())));
        self.hosts.insert(id, index);
        self.has_news = true;
        (fleet[index].link, fleet[index].generation) = (Some(link), fleet[index].generation + 1);
        let Host { id: host_id, generation, .. } = fleet[index];
        fleet.note_link(index);
        fleet.outboxes.open(index, host_id, generation);
        fleet.hello(index, hello, now);
        rounds.catch_up(fleet, index, now);
        if fleet.listening_since > now && fleet.is_gathered() {
            fleet.end_excuse(now);
        }
        Some(index)
    }

    /// The link of an agent that hangs, or that has said goodbye, can stay open, and would pass for newer than the roster. One
    /// that lives dials again.
    pub(crate) fn close_removed(&mut self, roster: &[RosterEntry], fleet: &mut Fleet, now: Instant) {
        for entry in roster {
            let Some(host) = fleet.get(HostId::of(&entry.info.name)) else { continue };
            let is_removed = entry.departed && !entry.may_be_serving && (host.is_registered || host.pongs_wanted > 0);
            let is_stale = |link: &&Link| host.has_been_back(entry) || (is_removed && link.is_long_unheard(now));
            if let Some(id) = host.link.as_deref().filter(is_stale).map(|link| link.id) {
                self.close(id, fleet, now);
            }
        }
    }

    fn close(&mut self, id: LinkId, fleet: &mut Fleet, now: Instant) {
        self.actions.push((id, LinkAction::Close));
        self.forget(id, fleet, now);
    }

    pub(crate) fn forget(&mut self, id: LinkId, fleet: &mut Fleet, now: Instant) {
        let Some(index) = self.hosts.remove(&id) else { return };
        fleet.outboxes.close(index);
        let host = &mut fleet[index];
        host.down_since = host.quiet_since().unwrap_or(now);
        let link = host.link.take().expect("a listed link is its host's");
        for sent in &link.rounds {
            let unsent =
                if sent.look_since.is_some() { &mut host.watching.looks_unsent } else { &mut host.rounds_unsent };
            unsent.insert(sent.number);
        }
        fleet.note_link(index);
    }

    fn send(&mut self, link: &mut Link, outbox: &mut Outbox, now: Instant) {
        let room = outbox.messages.len() * 5 / 4 + 4;
        let mut messages = std::mem::replace(&mut outbox.messages, Vec::with_capacity(room.min(1024)));
        let wants_answer = |message: &ToAgent| {
            matches!(message, ToAgent::Ask { .. } | ToAgent::Allow { .. } | ToAgent::RollCall(_) | ToAgent::Ping)
        };
        let interval_ms = (self.interval / millis(1)) as u16;
        if std::mem::replace(&mut outbox.interval_ms, interval_ms) != interval_ms {
            messages.push(ToAgent::Beat { interval_ms });
        }
        if messages.iter().any(wants_answer) {
            messages.retain(|message| !matches!(message, ToAgent::Ping));
            messages.push(ToAgent::Ping);
            link.pings.push_back(now);
        }
        (outbox.is_urgent, outbox.traffic) = (false, outbox.traffic + messages.len());
        self.actions.push((link.id, LinkAction::Send(messages)));
    }

    /// Releases, which no walk waits for, go with the next urgent frame or with the slowest of the beats.
    pub(crate) fn flush(&mut self, fleet: &mut Fleet, saves_frames: bool, now: Instant) {
        let before = std::mem::replace(&mut self.flushed_at, now);
        let per_s = if saves_frames { FEWER_FRAMES_PER_S } else { FRAMES_PER_S };
        let longest = if self.len() >= ONE_FRAME_A_ROUND_FROM { LONGEST_ROUND_INTERVAL } else { MAX_FLUSH_INTERVAL };
        let interval = halved_to(longest, self.len() as i64 * millis(1000) / per_s);
        (self.interval, fleet.flush_interval) = (interval, interval);
        let lazy_interval = MAX_FLUSH_INTERVAL.max(Rounds::interval(fleet));
        for phase in 0..PHASES {
            let offset = phase as i64 * longest.over(PHASES as i64) % interval.max(PHASE_STEP);
            let is_due = |period| next_beat(before - offset, period) <= now - offset;
            if is_due(interval) {
                self.flush_phase(phase, is_due(lazy_interval), fleet, now);
            }
        }
    }

    fn flush_phase(&mut self, phase: usize, is_lazy_due: bool, fleet: &mut Fleet, now: Instant) {
        let mut dead = Vec::new();
        let Outboxes { by_host, to_flush } = &mut *fleet.outboxes;
        to_flush[phase].retain(|&index| {
            let (host, outbox) = (&mut fleet.hosts[index as usize], &mut by_host[index as usize]);
            let is_dead = host.quiet_since().is_some_and(|since| now - since.max(fleet.listening_since) > CLOSE_AFTER);
            let Some(link) = host.link.as_ref().filter(|_| !outbox.messages.is_empty()) else { return false };
            let is_awaited = link.pings.back().is_some_and(|&sent| now - sent < AWAIT_ANSWER);
            if is_dead {
                dead.push(link.id);
            } else if !is_awaited && (outbox.is_urgent || is_lazy_due) {
                host.link.iter_mut().for_each(|link| self.send(link, outbox, now));
            } else {
                return true;
            }
            false
        });
        dead.into_iter().for_each(|id| self.close(id, fleet, now));
    }
}
