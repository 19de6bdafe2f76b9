//! The times at which hosts take no requests. As a load balancer would, the schedule sends their visits to a peer.

use serde::{Deserialize, Serialize};

use super::{Topology, Visit};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Absence {
    pub host: u32,
    pub from_s: f64,
    /// `None` if the host does not come back.
    pub until_s: Option<f64>,
    /// Its application exits a second after `from_s`.
    pub exits: bool,
}

impl Absence {
    pub fn exit_us(&self) -> Option<u64> {
        self.exits.then_some(((self.from_s + 1.0) * 1e6) as u64)
    }

    fn overlaps(&self, from_us: u64, until_us: u64) -> bool {
        self.from_s * 1e6 <= until_us as f64 && self.until_s.is_none_or(|until_s| (from_us as f64) < until_s * 1e6)
    }
}

/// For each host, its absences.
#[derive(Clone, Debug, Default)]
pub(super) struct Rota(Vec<Vec<Absence>>);

impl Rota {
    pub(super) fn new(absences: &[Absence]) -> Self {
        let hosts = absences.iter().map(|absence| absence.host + 1).max().unwrap_or(0);
        let of = |host| absences.iter().filter(|absence| absence.host == host).copied().collect();
        Self((0..hosts).map(of).collect())
    }

    pub(super) fn always_serves(&self, host: u32) -> bool {
        self.0.get(host as usize).is_none_or(Vec::is_empty)
    }

    /// Moves each visit whose host is absent at any time at which the plan could have it running. The `preferred` hosts
    /// come before those of its service.
    pub(super) fn reroute(&self, visits: &mut [Visit], topology: &Topology, preferred: &[u32], due_us: u64) {
        if self.0.is_empty() {
            return;
        }
        let work_us: u64 = visits.iter().map(|visit| visit.work_us).sum();
        let mut starts_us: Vec<u64> = Vec::with_capacity(visits.len());
        for visit in visits {
            let from_us = starts_us.get(visit.parent as usize).unwrap_or(&due_us) + visit.delay_us;
            starts_us.push(from_us);
            let until_us = from_us + work_us + visit.trigger_delay_us;
            let is_present = |&host: &u32| {
                !self.0.get(host as usize).into_iter().flatten().any(|absence| absence.overlaps(from_us, until_us))
            };
            let mut hosts =
                [visit.process].into_iter().chain(preferred.iter().copied()).chain(topology.stand_ins(visit.process));
            visit.process = hosts.find(is_present).expect("some host always serves");
            visit.operation = topology.operation(visit.process, visit.operation);
        }
    }
}

#[test]
fn a_visit_goes_to_a_peer_only_if_it_could_run_during_its_hosts_absence() {
    let rota = Rota::new(&[Absence { host: 5, from_s: 10.0, until_s: Some(20.0), exits: false }]);
    let host = |due_s: u64, work_us, delay_us| {
        let mut visits = [Visit::default(), Visit { process: 5, work_us, delay_us, ..Visit::default() }];
        rota.reroute(&mut visits, &Topology::new(20), &[], due_s * 1_000_000);
        visits[1].process
    };
    assert_eq!([host(9, 0, 0), host(15, 0, 0), host(20, 0, 0)], [5, 9, 5]);
    assert_eq!([host(9, 1_000_000, 0), host(1, 0, 12_000_000), host(15, 0, 6_000_000)], [9, 9, 5]);
}
