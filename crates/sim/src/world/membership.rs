//! Hosts that leave the fleet for good, as when a machine shuts down.

use super::{Event, World};
use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::host::clocks;

/// The longest that a leaving agent waits for its pins to end.
const LEAVE_LIMIT: Time = 10 * SECOND;

impl World<'_> {
    /// The application stops first.
    pub(super) fn begin_leaving(&mut self, host: usize) {
        self.applications.kill_process(host, self.now, &mut self.truth);
        self.hosts[host].is_leaving = true;
        self.wake_agent_by(host, self.now);
        self.agenda.add(self.now + 100 * MS, Event::Leave { host, by: self.now + LEAVE_LIMIT });
    }

    pub(super) fn leave(&mut self, host: usize, by: Time) {
        let (state, now) = (&mut self.hosts[host], self.now);
        let agent = state.agent.as_mut().filter(|_| now >= state.paused_until);
        if now < by && agent.as_ref().is_none_or(|agent| agent.status().pins > 0) {
            return self.agenda.add(now + 100 * MS, Event::Leave { host, by });
        }
        // With a trigger or late work pending the host stays in the roster, as one that has died.
        if let Some(agent) = agent.filter(|agent| agent.may_say_goodbye()) {
            agent.goodbye(clocks(&self.applications.hosts[host], now), false);
            self.advance_agent(host);
            self.truth.hosts[host].left.get_or_insert(now);
        }
        self.log(|| format!("host-{host} shuts down"));
        self.truth.hosts[host].troubled.add(now, NEVER);
        self.lose_pool(host, NEVER);
        self.hosts[host].off_until = NEVER;
    }
}
