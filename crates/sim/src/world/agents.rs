//! What an agent's shell does: poll the rings and carry frames.

use backtrail_wire::link::{ToAgent, ToCoordinator};

use super::{Event, World};
use crate::agenda::{MS, NEVER, Time};
use crate::host::{Host, clocks};
use crate::network::{Frame, Link};

/// An agent hangs up on a coordinator that has been silent for this long.
const HANG_UP_MS: u64 = 15_000;

impl World<'_> {
    pub(super) fn start_agent(&mut self, host: usize) {
        let state = &mut self.hosts[host];
        if state.agent.is_some() || self.now < state.down_until {
            return;
        }
        let history = &mut self.truth.hosts[host];
        if let Some(&lost) = history.pool_losses.last().filter(|_| state.pool.is_none()) {
            history.poolless.add(lost, self.now);
        }
        history.unnamed_drops = history.drops_noticed.clone();
        state.start(host, &mut self.applications.hosts[host], self.scenario, self.now);
        self.log(|| format!("host-{host} starts its agent"));
        self.wake_agent_by(host, self.now);
        (0..self.scenario.coordinators).for_each(|coordinator| self.dial_soon(host, coordinator, 0));
    }

    pub(super) fn wake_agent_by(&mut self, host: usize, time: Time) {
        let state = &mut self.hosts[host];
        if state.agent.is_some() && time < state.wake {
            state.wake = time;
            self.agenda.add(time, Event::WakeAgent(host));
        }
    }

    pub(super) fn wake_agent(&mut self, host: usize) {
        let state = &mut self.hosts[host];
        if state.wake != self.now {
            return;
        }
        state.wake = NEVER;
        let runs_at = state.paused_until.max(state.starvation.waits_until);
        if self.now < runs_at {
            return self.wake_agent_by(host, runs_at);
        }
        self.drain(host);
        let mut read = 0;
        for (link, messages) in std::mem::take(&mut self.hosts[host].starvation.unread) {
            let coordinator = self.links[link].coordinator;
            if self.routes[host][coordinator].link == Some(link) {
                read += messages.len();
                self.hand_over(host, coordinator, messages);
            }
        }
        let sent = self.advance_agent(host);
        self.hosts[host].starvation.charge(read + sent, self.now, &mut self.rng);
    }

    fn drain(&mut self, host: usize) {
        let history = &mut self.truth.hosts[host];
        self.hosts[host].drain(&mut self.applications.hosts[host], history, self.scenario, self.now);
        self.observe_agent(host);
    }

    /// Returns the number of messages that it sent.
    pub(super) fn advance_agent(&mut self, host: usize) -> usize {
        let Host { agent: Some(agent), starvation, .. } = &mut self.hosts[host] else { return 0 };
        agent.slice_halvings = starvation.slice_halvings(self.now);
        agent.advance(clocks(&self.applications.hosts[host], self.now));
        let deadline = self.applications.hosts[host].time_of(agent.deadline_ms()).max(self.now + 100);
        self.observe_agent(host);
        let mut sent = 0;
        for coordinator in 0..self.scenario.coordinators {
            let state = &mut self.hosts[host];
            let agent = state.agent.as_mut().expect("it is running");
            if state.sends_checkpoints && !agent.output(coordinator).is_empty() {
                agent.add_checkpoint(coordinator);
            }
            let is_given_up = agent.useless_for_ms(coordinator) > Some(HANG_UP_MS);
            let messages = std::mem::take(agent.output(coordinator));
            let Some(link) = self.routes[host][coordinator].link else { continue };
            sent += messages.len();
            if !messages.is_empty() {
                self.send_messages_up(link, messages);
            }
            if is_given_up {
                self.send_up(link, Frame::Closed);
                self.lose_link(host, coordinator);
            }
        }
        self.wake_agent_by(host, deadline);
        sent
    }

    fn send_messages_up(&mut self, link: usize, mut messages: Vec<ToCoordinator>) {
        for message in &messages {
            self.oracle.sent_up(message, &self.truth, self.now);
            if matches!(message, ToCoordinator::RollAnswer(answer) if answer.is_short_of_pins) {
                self.truth.hosts[self.links[link].host].short_of_pins.add(self.now, self.now);
            }
            self.log_up(link, message);
        }
        if let Some(bug) = self.bug {
            messages.retain_mut(|message| bug.going_up(message));
        }
        self.meter.iter_mut().for_each(|meter| meter.going_up(&messages, self.now));
        self.send_up(link, Frame::Messages(messages));
    }

    pub(super) fn send_up(&mut self, link: usize, frame: Frame<ToCoordinator>) {
        let (queued, records) = self.queueing(link, true, &frame);
        let arrival = self.arrival(self.links[link].host) + queued;
        // A coordinator's link passes on each part of a large frame as a read with no message.
        let first_byte = self.links[link].up.last_arrival().unwrap_or_default().clamp(self.now, arrival);
        for record in 1..records {
            let at = first_byte + (arrival - first_byte) * record / (records - 1);
            self.agenda.add(self.links[link].up.send(Frame::Messages(Vec::new()), at), Event::DeliverUp(link));
        }
        self.agenda.add(self.links[link].up.send(frame, arrival), Event::DeliverUp(link));
    }

    /// The agent learns that its link is over.
    fn lose_link(&mut self, host: usize, coordinator: usize) {
        self.routes[host][coordinator].link = None;
        if let Some(agent) = &mut self.hosts[host].agent {
            agent.link_down(clocks(&self.applications.hosts[host], self.now), coordinator);
        }
        self.log(|| format!("host-{host} loses its link to coordinator-{coordinator}"));
        self.wake_agent_by(host, self.now);
        self.dial_soon(host, coordinator, 100 * MS);
    }

    pub(super) fn deliver_down(&mut self, link: usize) {
        let Link { host, coordinator, .. } = self.links[link];
        let state = &self.hosts[host];
        let ready = self.blocked_until(link).1.max(state.paused_until).max(state.off_until);
        if self.now < ready {
            return self.agenda.add(ready, Event::DeliverDown(link));
        }
        while let Some(frame) = self.links[link].down.receive(self.now) {
            match (frame, self.routes[host][coordinator].link == Some(link)) {
                (Frame::Messages(messages), true) if self.hosts[host].starvation.defers(self.now) => {
                    self.hosts[host].starvation.unread.push((link, messages));
                    self.wake_agent_by(host, self.now);
                }
                (Frame::Messages(messages), true) => self.receive(host, coordinator, messages),
                (Frame::Messages(_), false) => self.send_up(link, Frame::Closed),
                (Frame::Closed, true) => self.lose_link(host, coordinator),
                (Frame::Closed, false) => {}
            }
        }
    }

    fn receive(&mut self, host: usize, coordinator: usize, messages: Vec<ToAgent>) {
        self.drain(host);
        self.hand_over(host, coordinator, messages);
        self.advance_agent(host);
    }

    fn hand_over(&mut self, host: usize, coordinator: usize, messages: Vec<ToAgent>) {
        let now = clocks(&self.applications.hosts[host], self.now);
        for message in messages {
            let agent = self.hosts[host].agent.as_mut().expect("only a running agent has a link");
            let must_stay_linked = matches!(message, ToAgent::RollCall(_)) && agent.is_linked(coordinator);
            agent.receive(now, coordinator, message);
            assert!(!must_stay_linked || agent.is_linked(coordinator), "an agent can restore every roll call");
        }
    }
}
