//! The synthetic fleet: which service each host runs, and how unevenly requests choose among them.

use super::{Cast, Process};
use crate::random::Random;

const HOSTS_PER_SERVICE: u32 = 5;
const OPERATIONS_PER_SERVICE: u32 = 3;
const NOUNS: [&str; 10] =
    ["quotes", "parcels", "routes", "depots", "labels", "customs", "drivers", "invoices", "claims", "scans"];

/// Host `h` runs service `h % services`, in one process whose number is also `h`.
#[derive(Clone, Copy, Debug)]
pub struct Topology {
    pub hosts: u32,
    services: u32,
    /// Requests enter at the first few services, and calls go to the others.
    gateways: u32,
    /// The logarithms that [`Self::skewed`] needs, for gateways and for the others.
    spreads: [f64; 2],
}

/// Rank `r` is chosen in proportion to `1 / (r + OFFSET)`, so a tenth of 400 services take over half the visits.
const OFFSET: f64 = 2.5;

impl Topology {
    pub const MIN_HOSTS: u32 = 4;

    pub fn new(hosts: u32) -> Self {
        let services = (hosts / HOSTS_PER_SERVICE).max(Self::MIN_HOSTS);
        let gateways = (services / 20).max(1);
        let spread = |ranks: u32| (1.0 + f64::from(ranks) / OFFSET).ln();
        Self { hosts, services, gateways, spreads: [spread(gateways), spread(services - gateways)] }
    }

    pub fn cast(&self) -> Cast {
        let noun = |service: u32| NOUNS[service as usize % NOUNS.len()];
        let service_name = |service: u32| match service < self.gateways {
            true => format!("gateway-{service}"),
            false => format!("{}-{service}", noun(service)),
        };
        let operations = |service| ["GET", "POST", "PUT"].map(|verb| format!("{verb} /{}/{service}", noun(service)));
        Cast {
            processes: (0..self.hosts).map(|host| Process::new(host, service_name(host % self.services))).collect(),
            operations: (0..self.services).flat_map(operations).collect(),
        }
    }

    fn skewed(random: &mut Random, spread: f64, ranks: u32) -> u32 {
        ((((random.unit() * spread).exp() - 1.0) * OFFSET) as u32).min(ranks - 1)
    }

    fn host_of(&self, service: u32, random: &mut Random) -> u32 {
        service + self.services * random.below((self.hosts - service).div_ceil(self.services))
    }

    pub fn entry_host(&self, random: &mut Random) -> u32 {
        self.host_of(Self::skewed(random, self.spreads[0], self.gateways), random)
    }

    pub fn inner_host(&self, random: &mut Random) -> u32 {
        self.host_of(self.gateways + Self::skewed(random, self.spreads[1], self.services - self.gateways), random)
    }

    /// The visits that the host gets for each usual request.
    pub fn popularity(&self, host: u32) -> f64 {
        const INNER_VISITS: f64 = 11.5;
        let service = host % self.services;
        let (rank, visits) = match service.checked_sub(self.gateways) {
            None => (service, 1.0 / self.spreads[0]),
            Some(rank) => (rank, INNER_VISITS / self.spreads[1]),
        };
        visits * (1.0 + 1.0 / (f64::from(rank) + OFFSET)).ln()
            / f64::from((self.hosts - service).div_ceil(self.services))
    }

    /// Any host that runs the same service as `host`.
    pub fn peer_of(&self, host: u32, random: &mut Random) -> u32 {
        self.host_of(host % self.services, random)
    }

    /// Another host that runs the same service, or else the next host.
    pub fn twin(&self, host: u32) -> u32 {
        let mut peers = (host % self.services..self.hosts).step_by(self.services as usize);
        peers.find(|&peer| peer != host).unwrap_or((host + 1) % self.hosts)
    }

    /// The host, then those that run its service from the next one on, and then all.
    pub fn stand_ins(&self, host: u32) -> impl Iterator<Item = u32> {
        let peers = |from: u32, until: u32| (from..until).step_by(self.services as usize);
        peers(host, self.hosts).chain(peers(host % self.services, host)).chain(0..self.hosts)
    }

    /// A host of the least busy service, which the `hot` scenarios make fail.
    pub fn failing_host(&self, random: &mut Random) -> u32 {
        self.host_of(self.services - 1, random)
    }

    /// One of the operations of the host's service.
    pub fn operation(&self, host: u32, choice: u32) -> u32 {
        host % self.services * OPERATIONS_PER_SERVICE + choice % OPERATIONS_PER_SERVICE
    }

    /// The hosts that get the most calls.
    pub fn hottest(&self, count: u32) -> Vec<u32> {
        let mut inner = self.victims(self.hosts);
        inner.sort_by(|&one, &other| self.popularity(other).total_cmp(&self.popularity(one)));
        inner.truncate(count as usize);
        inner
    }

    /// Hosts for faults to strike, spread over the services. No request enters at them.
    pub fn victims(&self, count: u32) -> Vec<u32> {
        let inner: Vec<u32> = (0..self.hosts).filter(|host| host % self.services >= self.gateways).collect();
        let count = (count as usize).min(inner.len());
        (0..count).map(|place| inner[(2 * place + 1) * inner.len() / (2 * count)]).collect()
    }
}
