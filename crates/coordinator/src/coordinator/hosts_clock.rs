//! The hosts' word on the time, for store nodes whose clocks disagree.

use backtrail_wire::store::HostsClock;

use super::Coordinator;

impl Coordinator {
    /// As of the last tick.
    pub fn hosts_clock(&self) -> Option<HostsClock> {
        let (now, linked) = (self.common.now, self.common.fleet.iter().filter(|(_, host)| host.link.is_some()));
        let readings = linked.filter_map(|(_, host)| host.clock.wall_us(now, now)?.0.try_into().ok());
        HostsClock::of(readings.collect())
    }
}
