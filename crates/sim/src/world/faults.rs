//! Injects faults, and tells the truth which nodes they excuse and for how long.

use backtrail_model::Class;
use rand::Rng;

use super::dialling::DISCOVERY;
use super::{Drag, Event, World};
use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::network::Frame;
use crate::scenario::{Fault, FaultKind};
use crate::truth::Trigger;

/// After a fault ends, a node has this long to dial again and be heard.
const RECOVERY: Time = 1500 * MS;
/// TCP keep-alive: a quiet link is probed after the first time, then each second, and is given up after the second.
const KEEP_ALIVE: (Time, Time) = (3 * SECOND, 15 * SECOND);
/// The longest that the real shell drains a coordinator.
const DRAIN_LIMIT: Time = 9 * SECOND;

/// When the peers of a machine that is off until `end` have all found their links dead.
fn probed(now: Time, end: Time) -> Time {
    (end + SECOND).clamp(now + KEEP_ALIVE.0, now + KEEP_ALIVE.1)
}

fn extend(until: &mut Time, end: Time) {
    *until = end.max(*until);
}

impl World<'_> {
    pub(super) fn inject(&mut self, fault: Fault) {
        use FaultKind::*;
        self.log(|| format!("{fault:?}"));
        let (Fault { host, coordinator, kind, .. }, now) = (fault, self.now);
        let end = (now + fault.lasts).min(NEVER);
        if matches!(kind, KillAgent | LosePool | LoseHost | PauseAgent | CutOffHost) {
            self.truth.hosts[host].mute.add(now, end);
        }
        match kind {
            KillAgent
            | LosePool
            | LoseHost
            | PauseAgent
            | CutOffHost
            | LoseSomePackets
            | JoinLate
            | StarveAgent { .. }
            | SlowHost { .. } => {
                self.truth.hosts[host].troubled.add(now, end + RECOVERY);
            }
            BlockUp | BlockDown => {
                let cut_until = if self.has_relay(fault) { end.min(now + DISCOVERY) } else { end };
                self.truth.hosts[host].links[coordinator].add(now, cut_until + RECOVERY);
            }
            ResetLink => self.truth.hosts[host].links[coordinator].add(now, now + RECOVERY),
            LoseCoordinator => {
                self.truth.coordinators[coordinator].add(now, end + RECOVERY);
                // A machine that is back before its old links are probed cannot reach the hosts that still trust them.
                let found = probed(now, end);
                for history in self.truth.hosts.iter_mut().filter(|_| end < found) {
                    history.links[coordinator].add(end, found + RECOVERY);
                }
            }
            KillCoordinator
            | PauseCoordinator
            | SlowCoordinatorLink { .. }
            | CapCoordinator { .. }
            | SlowCoordinatorCpu { .. } => self.truth.coordinators[coordinator].add(now, end + RECOVERY),
            DeafenCoordinator | MuteCoordinator => {
                self.truth.coordinators[coordinator].add(now, end + RECOVERY);
                self.truth.hosts.iter_mut().for_each(|history| history.links[coordinator].add(now, end + RECOVERY));
            }
            CutOffZone => {
                self.truth.coordinators[coordinator].add(now, end + RECOVERY);
                self.truth.store.add(now, end + RECOVERY);
            }
            DrainCoordinator => self.truth.coordinators[coordinator].add(now, end + DRAIN_LIMIT + RECOVERY),
            StopStore | CutOffStore | FillStore(_) => self.truth.store.add(now, end + RECOVERY),
            FlakyStore => self.truth.store.add(now, end + 4 * SECOND),
            SlowStore { delay } => self.truth.store.add(now, end + delay + RECOVERY),
            KillProcess | Redeploy | FillRing | StepClock | ManualTrigger | Leave => {}
        }
        match kind {
            KillAgent | JoinLate => self.kill_agent(host, end),
            // No agent has read a record yet, and an SDK moves unread ones to its new ring.
            LosePool if self.hosts[host].last_pool.is_none() => self.kill_agent(host, end),
            LosePool => self.lose_pool(host, end),
            LoseHost => {
                self.kill_process(host, end, self.applications.hosts[host].service);
                extend(&mut self.hosts[host].off_until, end);
                self.lose_pool(host, end);
                self.applications.hosts[host].reboot(now);
            }
            PauseAgent => extend(&mut self.hosts[host].paused_until, end),
            KillProcess => self.kill_process(host, end, self.applications.hosts[host].service),
            Redeploy => {
                let service = self.rng.random_range(0..self.scenario.workload.services);
                self.kill_process(host, now + MS, service);
            }
            FillRing => {
                extend(&mut self.hosts[host].ring_full_until, end);
                self.applications.hosts[host].staging.is_full = true;
                self.agenda.add(end, Event::EmptyRing(host));
            }
            StepClock => {
                let clock = &mut self.applications.hosts[host].unix_us;
                *clock = if self.rng.random() { *clock + 10 * fault.lasts } else { *clock - 10 * fault.lasts };
            }
            CutOffHost => self.routes[host].iter_mut().for_each(|route| {
                extend(&mut route.up_blocked_until, end);
                extend(&mut route.down_blocked_until, end);
            }),
            BlockUp => extend(&mut self.routes[host][coordinator].up_blocked_until, end),
            BlockDown => extend(&mut self.routes[host][coordinator].down_blocked_until, end),
            ResetLink => self.routes[host][coordinator].link.into_iter().for_each(|link| self.reset(link)),
            LoseSomePackets => extend(&mut self.hosts[host].lossy_until, end),
            KillCoordinator => self.kill_coordinator(coordinator, end),
            LoseCoordinator => {
                extend(&mut self.coordinators[coordinator].off_until, end);
                self.kill_coordinator(coordinator, end);
            }
            DeafenCoordinator => extend(&mut self.coordinators[coordinator].deaf_until, end),
            MuteCoordinator => extend(&mut self.coordinators[coordinator].mute_until, end),
            PauseCoordinator => extend(&mut self.coordinators[coordinator].paused_until, end),
            DrainCoordinator => {
                let state = &mut self.coordinators[coordinator];
                if let Some(core) = state.core.as_mut().filter(|_| state.stops_by.is_none()) {
                    core.drain();
                    state.stops_by = Some(now + DRAIN_LIMIT);
                    extend(&mut state.down_until, end);
                    self.agenda.add(now + 50 * MS, Event::CheckStopped(coordinator));
                }
            }
            StopStore => {
                extend(&mut self.store.down_until, end);
                self.store.dispatcher = Default::default();
            }
            CutOffStore => extend(&mut self.coordinators[coordinator].store_cut_until, end),
            CutOffZone => self.cut_off_zone(host, coordinator, end),
            FlakyStore => extend(&mut self.store.flaky_until, end),
            FillStore(class) => self.store.full = Some((class, end)),
            ManualTrigger if self.truth.traces.is_empty() || now < self.store.down_until => {}
            ManualTrigger => {
                let place = self.rng.random_range(0..self.truth.traces.len());
                self.trigger_by_api(place);
            }
            Leave => self.begin_leaving(host),
            SlowHost { bytes_per_s } => self.hosts[host].bottleneck.narrow(bytes_per_s, end),
            StarveAgent { per_message, slice_halvings } => {
                self.hosts[host].starvation.begin(Drag { each: per_message, until: end }, slice_halvings)
            }
            SlowCoordinatorLink { bytes_per_s } => self.coordinators[coordinator].bottleneck.narrow(bytes_per_s, end),
            CapCoordinator { seals_per_s } => self.coordinators[coordinator].bottleneck.cap(seals_per_s, end),
            SlowCoordinatorCpu { per_message } => {
                self.coordinators[coordinator].cpu = Drag { each: per_message, until: end }
            }
            SlowStore { delay } => self.store_drag = Drag { each: delay, until: end },
        }
        self.discover_stalls();
    }

    fn cut_off_zone(&mut self, first_host: usize, inside: usize, end: Time) {
        extend(&mut self.coordinators[inside].store_cut_until, end);
        extend(&mut self.coordinators[inside].peers_cut_until, end);
        for (host, routes) in self.routes.iter_mut().enumerate() {
            for (coordinator, route) in routes.iter_mut().enumerate() {
                if (host >= first_host) != (coordinator == inside) {
                    extend(&mut route.up_blocked_until, end);
                    extend(&mut route.down_blocked_until, end);
                    self.truth.hosts[host].links[coordinator].add(self.now, end + RECOVERY);
                }
            }
        }
    }

    pub(super) fn reset(&mut self, link: usize) {
        self.links[link].up.clear();
        self.links[link].down.clear();
        self.send_up(link, Frame::Closed);
        self.send_down(link, Frame::Closed);
    }

    fn kill_agent(&mut self, host: usize, end: Time) {
        let state = &mut self.hosts[host];
        state.kill(&mut self.applications.hosts[host]);
        state.paused_until = 0;
        extend(&mut state.down_until, end);
        let is_off = self.now < state.off_until;
        self.agenda.add(end, Event::StartAgent(host));
        for coordinator in 0..self.scenario.coordinators {
            let Some(link) = self.routes[host][coordinator].link.take() else { continue };
            if is_off {
                self.agenda.add(probed(self.now, end), Event::KeepAlive(link));
            } else {
                self.send_up(link, Frame::Closed);
            }
        }
    }

    pub(super) fn lose_pool(&mut self, host: usize, end: Time) {
        self.kill_agent(host, end);
        self.hosts[host].pool = None;
        self.truth.hosts[host].pool_losses.push(self.now);
        self.truth.hosts[host].poolless.add(self.now, end);
        self.renew_epoch(host);
        self.applications.hosts[host].staging.rings.clear();
        self.applications.attach(host);
    }

    fn kill_process(&mut self, host: usize, end: Time, service: usize) {
        self.applications.kill_process(host, self.now, &mut self.truth);
        self.wake_agent_by(host, self.now + 250 * MS);
        self.agenda.add(end, Event::StartProcess { host, service });
    }

    pub(super) fn start_process(&mut self, host: usize, service: usize) {
        if self.now >= self.hosts[host].off_until && !self.hosts[host].is_leaving {
            self.applications.start_process(host, service);
            self.wake_agent_by(host, self.now + 20 * MS);
        }
    }

    fn kill_coordinator(&mut self, coordinator: usize, end: Time) {
        let state = &mut self.coordinators[coordinator];
        (state.core, state.paused_until, state.stops_by) = (None, 0, None);
        extend(&mut state.down_until, end);
        let is_off = self.now < state.off_until;
        self.agenda.add(state.down_until, Event::StartCoordinator(coordinator));
        for link in 0..self.links.len() {
            match self.links[link].via == Some(coordinator) {
                true if is_off => self.agenda.add(probed(self.now, end), Event::KeepAlive(link)),
                true => self.reset(link),
                false => {}
            }
            if self.links[link].coordinator != coordinator || self.links[link].intake.take().is_none() {
                continue;
            }
            if is_off {
                self.agenda.add(probed(self.now, end), Event::KeepAlive(link));
            } else {
                self.send_down(link, Frame::Closed);
            }
        }
    }

    pub(super) fn check_stopped(&mut self, coordinator: usize) {
        let state = &self.coordinators[coordinator];
        let (Some(core), Some(limit)) = (&state.core, state.stops_by) else { return };
        if core.is_idle() || self.now >= limit {
            self.kill_coordinator(coordinator, self.now + MS);
        } else {
            self.agenda.add(self.now + 50 * MS, Event::CheckStopped(coordinator));
        }
    }

    pub(crate) fn trigger_by_api(&mut self, place: usize) {
        let trace = &mut self.truth.traces[place];
        trace.add_trigger(Trigger { at: self.now, class: Class::Manual, origin: None, dropped: false });
        self.store.fleet.trigger(trace.id, &[], self.rng.random(), self.now);
    }
}
