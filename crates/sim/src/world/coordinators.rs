//! What a coordinator's shell does: tick the core, and carry frames and store requests.

use std::time::Duration;

use backtrail_coordinator::{Coordinator, Done, LinkAction, LinkId, MAX_TICK_INTERVAL, Route, Settings};
use backtrail_wire::link::ToAgent;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Bottleneck, Drag, Event, World};
use crate::agenda::{MS, NEVER, Time};
use crate::network::{Frame, Link};
use crate::{KEY, coordinator_identity, service_name};

/// The real shell ticks every three milliseconds while it has work. Here ticks thin out while nothing arrives or leaves.
const BUSY_TICK: Time = MS;
const WAITING_TICK: Time = 20 * MS;
/// Long enough for rounds to begin, answers to come and links to change during one part's turn.
const LONGEST_TURN: Time = 40 * MS;

#[derive(Default)]
pub struct Sealer {
    pub core: Option<Coordinator>,
    pub sealer: u64,
    pub started: Time,
    pub tick: Time,
    /// When it last had input or output.
    pub stirred: Time,
    pub paused_until: Time,
    pub down_until: Time,
    /// The machine is off, so it does not even reset connections.
    pub off_until: Time,
    pub store_cut_until: Time,
    /// It relays no link, and none is relayed to it.
    pub peers_cut_until: Time,
    pub deaf_until: Time,
    pub mute_until: Time,
    pub bottleneck: Bottleneck,
    /// What each message costs it.
    pub cpu: Drag,
    /// It is draining, and stops by then.
    pub stops_by: Option<Time>,
    /// The parts that are away on other threads, and when each comes back.
    lent: Vec<(Time, Done)>,
    /// How long turns take. It is apart from the world's, so that it does not change which faults a seed has.
    turn_lengths: Option<SmallRng>,
}

impl Sealer {
    /// The core and its own clock.
    pub fn at(&mut self, now: Time) -> Option<(&mut Coordinator, Duration)> {
        Some((self.core.as_mut()?, Duration::from_micros(now - self.started)))
    }

    /// Takes back the parts whose turns have ended, ticks, and runs the new jobs.
    fn tick(&mut self, now: Time) -> Option<&mut Coordinator> {
        let (core, rng) = self.core.as_mut().zip(self.turn_lengths.as_mut())?;
        self.lent.extract_if(.., |(back_at, _)| *back_at <= now).for_each(|(_, done)| core.handle_done(done));
        core.tick(Duration::from_micros(now - self.started));
        for job in core.poll_jobs() {
            let longest = if rng.random_bool(0.02) { LONGEST_TURN } else { BUSY_TICK };
            self.lent.push((now + rng.random_range(1..=longest), job.run()));
        }
        Some(core)
    }
}

impl World<'_> {
    pub(super) fn start_coordinator(&mut self, coordinator: usize) {
        let state = &mut self.coordinators[coordinator];
        if state.core.is_some() || self.now < state.down_until {
            return;
        }
        let mut settings = Settings {
            identity: coordinator_identity(coordinator),
            cluster_key: KEY,
            sealer: self.rng.random(),
            export_delay: Duration::from_micros(if self.scenario.export_wait { self.scenario.export_delay } else { 0 }),
            all_calls_direct: self.scenario.all_calls_direct,
            ..Settings::default()
        };
        let workload = &self.scenario.workload;
        let declared =
            (0..workload.services).filter(|&service| self.scenario.declares_routes && workload.is_loose(service));
        settings.routes =
            declared.map(|service| Route { service: service_name(service).into(), address: None }).collect();
        if let Some(room) = self.room {
            (settings.memory, settings.max_traces) = room;
        }
        (state.sealer, state.started, state.tick, state.stops_by) = (settings.sealer, self.now, NEVER, None);
        let rng = state.turn_lengths.insert(SmallRng::seed_from_u64(settings.sealer));
        (settings.parts, settings.lends_parts) = (rng.random_range(1..=4), rng.random_bool(0.75));
        settings.giant_facts = self.scenario.giant_facts.unwrap_or(settings.giant_facts);
        state.lent.clear();
        state.core = Some(Coordinator::new(settings));
        self.log(|| format!("coordinator-{coordinator} starts"));
        self.tick_soon(coordinator);
    }

    pub(super) fn tick_soon(&mut self, coordinator: usize) {
        self.tick_by(coordinator, (self.now + 1).next_multiple_of(BUSY_TICK));
    }

    fn tick_by(&mut self, coordinator: usize, time: Time) {
        let state = &mut self.coordinators[coordinator];
        if time < state.tick {
            state.tick = time;
            self.agenda.add(time, Event::TickCoordinator(coordinator));
        }
    }

    pub(super) fn tick_coordinator(&mut self, coordinator: usize) {
        let state = &mut self.coordinators[coordinator];
        if state.tick != self.now {
            return;
        }
        state.tick = NEVER;
        if self.now < state.paused_until {
            return self.tick_by(coordinator, self.coordinators[coordinator].paused_until);
        }
        let Some(core) = state.tick(self.now) else { return };
        let (requests, actions): (Vec<_>, Vec<_>) = (core.poll_store().collect(), core.poll_links().collect());
        let wait = match core.is_idle() {
            true => MAX_TICK_INTERVAL.as_micros() as Time,
            false => (self.now - state.stirred).clamp(BUSY_TICK, WAITING_TICK),
        };
        self.tick_by(coordinator, self.now + wait);
        requests.into_iter().for_each(|request| self.ask_store(coordinator, request));
        for (LinkId(link), action) in actions {
            match action {
                LinkAction::Send(messages) => self.send_messages_down(link as usize, messages),
                LinkAction::Close => self.hang_up(link as usize),
            }
        }
    }

    fn send_messages_down(&mut self, link: usize, messages: Vec<ToAgent>) {
        for message in &messages {
            self.oracle.sent_down(message, self.now);
            self.log_down(link, message);
        }
        self.meter.iter_mut().for_each(|meter| meter.going_down(&messages, self.now));
        self.send_down(link, Frame::Messages(messages));
    }

    pub(super) fn send_down(&mut self, link: usize, frame: Frame<ToAgent>) {
        let arrival = self.arrival(self.links[link].host) + self.queueing(link, false, &frame).0;
        self.agenda.add(self.links[link].down.send(frame, arrival), Event::DeliverDown(link));
    }

    fn hang_up(&mut self, link: usize) {
        self.send_down(link, Frame::Closed);
        self.close_coordinator_end(link);
    }

    fn close_coordinator_end(&mut self, link: usize) {
        let coordinator = self.links[link].coordinator;
        if let (Some(_), Some((core, clock))) =
            (self.links[link].intake.take(), self.coordinators[coordinator].at(self.now))
        {
            core.handle_link_closed(clock, LinkId(link as u64));
        }
    }

    pub(super) fn deliver_up(&mut self, link: usize) {
        let Link { coordinator, .. } = self.links[link];
        let state = &self.coordinators[coordinator];
        let ready = self.blocked_until(link).0.max(state.paused_until).max(state.off_until);
        if self.now < ready {
            return self.agenda.add(ready, Event::DeliverUp(link));
        }
        while let Some(frame) = self.links[link].up.receive(self.now) {
            match (frame, &mut self.links[link].intake) {
                (Frame::Messages(messages), Some(intake)) => {
                    let (state, count) = (&mut self.coordinators[coordinator], messages.len());
                    state.stirred = self.now;
                    let (core, clock) = state.at(self.now).expect("only a running coordinator has a link");
                    core.handle_agent(clock, LinkId(link as u64), intake, messages)
                        .expect("an agent keeps to the protocol");
                    self.charge_cpu(coordinator, count);
                }
                (Frame::Messages(_), None) => self.send_down(link, Frame::Closed),
                (Frame::Closed, _) => self.close_coordinator_end(link),
            }
        }
        self.tick_soon(coordinator);
    }
}
