//! How an agent's shell reaches a coordinator: directly, or else through another.
//!
//! The real shell finds a stalled link by its pings. Here the fault that stalls it sets the time of that discovery.

use backtrail_wire::link::HEARTBEAT_MS;
use rand::Rng;

use super::{Event, World};
use crate::agenda::{MS, SECOND, Time};
use crate::coordinator_id;
use crate::host::clocks;
use crate::network::{Frame, Link, Pipe};
use crate::scenario::{Fault, FaultKind};

/// The wait for a ping's answer.
const STALLED_AFTER: Time = 400 * MS;
/// The longest that a link is stalled before the agent dials another way.
pub(super) const DISCOVERY: Time = HEARTBEAT_MS * MS + STALLED_AFTER;
/// The time on a relay before the direct way is tried again.
const RETURN_AFTER: Time = 5 * SECOND;
const REDIAL: Time = 500 * MS;

impl World<'_> {
    pub(super) fn dial_soon(&mut self, host: usize, coordinator: usize, longest_wait: Time) {
        let wait = self.rng.random_range(0..=longest_wait + 2 * self.scenario.link_delay);
        self.dial_by(host, coordinator, self.now + wait);
    }

    fn dial_by(&mut self, host: usize, coordinator: usize, time: Time) {
        let route = &mut self.routes[host][coordinator];
        if route.dials_at.is_none_or(|planned| time < planned) {
            route.dials_at = Some(time);
            self.agenda.add(time, Event::Dial { host, coordinator });
        }
    }

    /// Until when the way of a link carries nothing: up, and down.
    pub(super) fn blocked_until(&self, link: usize) -> (Time, Time) {
        let Link { host, coordinator, via, .. } = self.links[link];
        let route = self.routes[host][via.unwrap_or(coordinator)];
        let relay = via.map_or(0, |via| {
            let state = &self.coordinators[via];
            state.paused_until.max(state.off_until).max(self.parted_until(via, coordinator))
        });
        let far = &self.coordinators[coordinator];
        (route.up_blocked_until.max(relay).max(far.deaf_until), route.down_blocked_until.max(relay).max(far.mute_until))
    }

    fn parted_until(&self, one: usize, other: usize) -> Time {
        self.coordinators[one].peers_cut_until.max(self.coordinators[other].peers_cut_until)
    }

    fn is_stalled(&self, link: usize) -> bool {
        let (up, down) = self.blocked_until(link);
        self.now < up.max(down)
    }

    /// Has each agent dial again for the links that a fault has just stalled.
    pub(super) fn discover_stalls(&mut self) {
        let open = self.routes.iter().flatten().filter_map(|route| route.link);
        for link in open.filter(|&link| self.is_stalled(link)).collect::<Vec<_>>() {
            // A fault on the way to a relay also cuts the host from the coordinator behind it.
            if let Link { host, coordinator, via: Some(_), .. } = self.links[link] {
                let (up, down) = self.blocked_until(link);
                self.truth.hosts[host].links[coordinator]
                    .add(self.now, up.max(down).min(self.now + DISCOVERY + REDIAL));
            }
            let wait = self.rng.random_range(STALLED_AFTER..=DISCOVERY);
            self.dial_by(self.links[link].host, self.links[link].coordinator, self.now + wait);
        }
    }

    /// Whether the coordinator would answer a connection that got to it.
    fn is_serving(&self, coordinator: usize) -> bool {
        let state = &self.coordinators[coordinator];
        state.core.is_some() && self.now >= state.paused_until.max(state.deaf_until).max(state.mute_until)
    }

    /// A coordinator with a sound direct link, whose table lists `coordinator` as the agent's does.
    fn relay_to(&self, host: usize, coordinator: usize) -> Option<usize> {
        let id = coordinator_id(coordinator);
        self.hosts[host].agent.as_ref()?.tier().member(id)?;
        (0..self.scenario.coordinators).find(|&via| {
            self.routes[host][via].link.is_some_and(|link| self.links[link].via.is_none() && !self.is_stalled(link))
                && self.is_serving(via)
                && self.now >= self.parted_until(via, coordinator)
                && self.coordinators[via].core.as_ref().is_some_and(|core| core.tier().member(id).is_some())
        })
    }

    pub(super) fn dial(&mut self, host: usize, coordinator: usize) {
        let now = self.now;
        let route = &mut self.routes[host][coordinator];
        if route.dials_at.take_if(|time| *time == now).is_none() || self.hosts[host].agent.is_none() {
            return;
        }
        let (open, is_clear) = (route.link, now >= route.up_blocked_until.max(route.down_blocked_until));
        let sound = open.filter(|&link| !self.is_stalled(link));
        if sound.is_some_and(|link| self.links[link].via.is_none()) {
            return;
        }
        let relay = self.relay_to(host, coordinator).filter(|_| !is_clear && sound.is_none());
        let is_awake = now >= self.hosts[host].paused_until;
        if is_awake && self.is_serving(coordinator) && (is_clear || relay.is_some()) {
            return self.open_link(host, coordinator, relay);
        }
        if is_awake && is_clear && open.is_none() && self.coordinators[coordinator].core.is_none() {
            let clocks = clocks(&self.applications.hosts[host], now);
            self.hosts[host].agent.iter_mut().for_each(|agent| agent.link_down(clocks, coordinator));
            self.wake_agent_by(host, now);
        }
        self.dial_soon(host, coordinator, REDIAL);
    }

    fn open_link(&mut self, host: usize, coordinator: usize, via: Option<usize>) {
        if let Some(former) = self.routes[host][coordinator].link.replace(self.links.len()) {
            self.send_up(former, Frame::Closed);
        }
        let (up, down, intake) = (Pipe::default(), Pipe::default(), Some(Default::default()));
        self.links.push(Link { host, coordinator, via, up, down, intake });
        let agent = self.hosts[host].agent.as_mut().expect("only a running agent dials");
        agent.link_up(clocks(&self.applications.hosts[host], self.now), coordinator);
        self.wake_agent_by(host, self.now);
        if let Some(via) = via {
            self.log(|| format!("host-{host} reaches coordinator-{coordinator} through coordinator-{via}"));
            self.dial_by(host, coordinator, self.now + RETURN_AFTER);
        }
    }

    /// Whether a host that this fault cuts from one coordinator has a relay for as long as it lasts: there is another
    /// coordinator, and nothing else befalls the host's links, the tier or the store.
    pub(super) fn has_relay(&self, cut: Fault) -> bool {
        use FaultKind::*;
        let is_in_the_way = |other: &Fault| match other.kind {
            KillProcess | Redeploy | FillRing | StepClock | ManualTrigger | FillStore(_) => false,
            KillAgent
            | LosePool
            | LoseHost
            | PauseAgent
            | CutOffHost
            | BlockUp
            | BlockDown
            | ResetLink
            | LoseSomePackets
            | JoinLate
            | Leave
            | StarveAgent { .. }
            | SlowHost { .. } => other.host == cut.host,
            _ => true,
        };
        let faults = self.scenario.faults.iter().filter(|other| other.at <= cut.at.saturating_add(cut.lasts));
        self.scenario.coordinators > 1 && faults.filter(|other| is_in_the_way(other)).count() == 1
    }
}
