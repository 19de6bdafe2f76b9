//! Ports for a local cluster that stay free while a node is down.
//!
//! They lie outside the kernel's ephemeral range, so no outgoing connection takes one. Other local clusters keep off
//! them because each block of ports is claimed by an abstract Unix socket, which every user sees and which the kernel
//! frees when `up` ends.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr as UnixAddr, UnixListener};

use anyhow::Context;

const BLOCK: u16 = 16;
const LOWEST: u16 = 10_000;
const EPHEMERAL_RANGE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

pub struct Ports {
    /// For store nodes, whose address is their identity and must be free again when the cluster is next started.
    /// Keeping them apart stops one large cluster's agents from covering those of many stopped clusters.
    lasting: VecDeque<u16>,
    passing: VecDeque<u16>,
    claims: HashMap<u16, UnixListener>,
    taken: HashSet<u16>,
}

impl Ports {
    /// The same `seed` gives the same ports while they are free.
    pub fn new(seed: u64) -> anyhow::Result<Self> {
        let range = std::fs::read_to_string(EPHEMERAL_RANGE).context(EPHEMERAL_RANGE)?;
        let bounds: Vec<u16> = range.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
        let ephemeral = *bounds.first().context(EPHEMERAL_RANGE)?..=*bounds.last().context(EPHEMERAL_RANGE)?;
        let (mut lasting, outside): (VecDeque<_>, VecDeque<_>) =
            (LOWEST..=u16::MAX).partition(|port| !ephemeral.contains(port));
        let mut passing = lasting.split_off(lasting.len() / 6);
        for ports in [&mut lasting, &mut passing] {
            let blocks = (ports.len() / usize::from(BLOCK)).max(1);
            ports.rotate_left(seed as usize % blocks * usize::from(BLOCK));
            // Some machines make every port ephemeral. One of those is still better than none.
            ports.extend(&outside);
        }
        Ok(Self { lasting, passing, claims: HashMap::new(), taken: HashSet::new() })
    }

    /// Takes this very port, if it is free.
    pub fn take(&mut self, port: u16) -> Option<SocketAddr> {
        if let std::collections::hash_map::Entry::Vacant(claim) = self.claims.entry(port / BLOCK) {
            let name = UnixAddr::from_abstract_name(format!("backtrail-ports-{}", port / BLOCK)).ok()?;
            claim.insert(UnixListener::bind_addr(&name).ok()?);
        }
        let address = (Ipv4Addr::LOCALHOST, port).into();
        (self.taken.insert(port) && TcpListener::bind(address).is_ok()).then_some(address)
    }

    pub fn next(&mut self) -> anyhow::Result<SocketAddr> {
        self.first_free(|ports| ports.passing.pop_front())
    }

    pub fn next_lasting(&mut self) -> anyhow::Result<SocketAddr> {
        self.first_free(|ports| ports.lasting.pop_front())
    }

    /// The port that documents name, if it is `wanted` and free, and otherwise any.
    pub fn usual(&mut self, port: u16, wanted: bool) -> anyhow::Result<SocketAddr> {
        wanted.then(|| self.take(port)).flatten().map_or_else(|| self.next(), Ok)
    }

    fn first_free(&mut self, candidate: fn(&mut Self) -> Option<u16>) -> anyhow::Result<SocketAddr> {
        loop {
            let port = candidate(self).context("this machine has no free port left: ask for fewer hosts")?;
            if let Some(address) = self.take(port) {
                return Ok(address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clusters_with_one_seed_share_no_port_though_nothing_is_bound_yet() {
        let mut clusters = [Ports::new(7).unwrap(), Ports::new(7).unwrap()];
        let addresses: HashSet<_> = (0..100).map(|turn| clusters[turn % 2].next().unwrap()).collect();
        assert_eq!(addresses.len(), 100);
    }

    #[test]
    fn a_port_that_another_program_holds_is_not_taken() {
        let other = TcpListener::bind("127.0.0.1:0").unwrap();
        assert_eq!(Ports::new(7).unwrap().take(other.local_addr().unwrap().port()), None);
    }
}
