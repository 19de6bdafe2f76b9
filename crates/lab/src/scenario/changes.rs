//! Plans for hosts that come and go: the steps that strike them, and the times at which they take no requests.

use backtrail_node::Role;

use super::{Act, Size, Step, Who};
use crate::load::Absence;

/// A host takes requests this long after its agent has started, by when its application has found the new pool.
pub const WARM_UP_S: f64 = 3.0;
/// The lab's zones, into which `backtrail up` puts each role's nodes in turn.
pub const ZONES: u32 = 3;

/// Times are in seconds of the load.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    pub absences: Vec<Absence>,
    /// So many of the last hosts have no agent until they join.
    pub joiners: u32,
    pub has_zones: bool,
    steps: Vec<(f64, Act, Who)>,
}

impl Changes {
    pub fn in_zones() -> Self {
        Self { has_zones: true, ..Self::default() }
    }

    pub fn steps(&self, size: &Size) -> impl Iterator<Item = Step> {
        self.steps.iter().map(|&(at_s, act, who)| Step(at_s / size.seconds, act, who))
    }

    pub fn step(&mut self, at_s: f64, act: Act, who: Who) {
        self.steps.push((at_s, act, who));
    }

    /// The host takes no requests at all.
    pub fn idle(&mut self, host: u32) {
        self.absences.push(Absence { host, from_s: 0.0, until_s: None, exits: false });
    }

    /// A host that no node has heard of starts.
    pub fn join(&mut self, size: &Size, at_s: f64) {
        self.joiners += 1;
        let host = size.hosts - self.joiners;
        self.absences.push(Absence { host, from_s: 0.0, until_s: Some(at_s + WARM_UP_S), exits: false });
        self.step(at_s, Act::Join, Who::Host(host));
    }

    /// The host is drained and its application exits. Its agent is then told that the machine shuts down.
    pub fn leave(&mut self, host: u32, at_s: f64) {
        self.absences.push(Absence { host, from_s: at_s - 1.0, until_s: None, exits: true });
        self.step(at_s, Act::ShutDown, Who::Host(host));
    }

    /// The host loses power, and with it its pool. It starts again at `back_s`.
    pub fn lose(&mut self, host: u32, at_s: f64, back_s: Option<f64>) {
        self.lose_all([host], Who::Host(host), at_s, back_s);
    }

    /// The last zone loses power for good: its hosts, its coordinators and its store nodes.
    pub fn lose_zone(&mut self, size: &Size, at_s: f64) {
        self.has_zones = true;
        self.step((at_s - 0.2).max(0.0), Act::Forget, Who::LastZone(Role::Store));
        [Role::Store, Role::Coordinator].into_iter().for_each(|role| self.step(at_s, Act::Kill, Who::LastZone(role)));
        let hosts = (ZONES - 1..size.hosts).step_by(ZONES as usize);
        self.lose_all(hosts, Who::LastZone(Role::Agent), at_s, None);
    }

    fn lose_all(&mut self, hosts: impl IntoIterator<Item = u32>, who: Who, at_s: f64, back_s: Option<f64>) {
        let until_s = back_s.map(|back_s| back_s + WARM_UP_S);
        self.absences.extend(hosts.into_iter().map(|host| Absence { host, from_s: at_s, until_s, exits: false }));
        self.step(at_s, Act::Kill, who);
        self.step(at_s, Act::Wipe, who);
        back_s.into_iter().for_each(|back_s| self.step(back_s, Act::Start, who));
    }
}
