//! Which machine does what, and on which ports.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::IpAddr;
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Result, ensure};
use backtrail_node::Role;

use crate::load::Topology;

const USUAL_PORT: u16 = 7400;
/// Counted from a machine's own port, on which the lab listens. Its agents serve HTTP from `HTTP_PORT` up.
const NODE_PORT: u16 = 1;
const HTTP_PORT: u16 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    host: String,
    port: u16,
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (host, port) =
            text.trim().split_once(':').map_or((text.trim(), Ok(USUAL_PORT)), |(host, port)| (host, port.parse()));
        let address =
            port.ok().filter(|&port| port > 0 && !host.is_empty()).map(|port| Self { host: host.into(), port });
        address.ok_or("give a name or an IPv4 address, with or without a port")
    }
}

impl Address {
    fn is_loopback(&self) -> bool {
        self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    pub fn dialled(&self, offset: u16) -> String {
        format!("{}:{}", self.host, self.port + offset)
    }

    /// A loopback IP address listens only there, and any other address on every interface.
    pub fn bound(&self, offset: u16) -> String {
        if self.is_loopback() { self.dialled(offset) } else { format!("0.0.0.0:{}", self.port + offset) }
    }

    pub fn url(&self, offset: u16) -> String {
        format!("{}://{}", if self.is_loopback() { "http" } else { "https" }, self.dialled(offset))
    }
}

/// Where a coordinator or a store node runs. Its ports are counted from the machine's own.
pub struct Place<'a> {
    pub name: String,
    pub machine: u32,
    pub address: &'a Address,
    pub node_port: u16,
    pub http_port: u16,
}

impl Place<'_> {
    pub fn url(&self) -> String {
        self.address.url(self.http_port)
    }
}

pub struct Layout {
    pub addresses: Vec<Address>,
    /// For each host, its machine.
    pub placement: Vec<u32>,
    /// For each host, its place among its machine's.
    seats: Vec<u16>,
    /// Indexed by role.
    machines: [Range<u32>; 3],
    stores_per_machine: u16,
}

impl Layout {
    pub fn new(
        addresses: Vec<Address>,
        (stores, stores_per_machine): (u32, u16),
        coordinators: u32,
        (hosts, hosts_on_first): (u32, Option<u32>),
    ) -> Result<Self> {
        let players = 1 + stores + coordinators..addresses.len() as u32;
        ensure!(
            !players.is_empty(),
            "give more than {} addresses: a checker, the store nodes and the coordinators come first",
            players.start
        );
        let (apart, sharers) =
            (hosts_on_first.unwrap_or(0), players.start + u32::from(hosts_on_first.is_some())..players.end);
        let (count, shared) = (sharers.len() as u32, hosts.saturating_sub(apart));
        ensure!(count > 0, "--hosts-on-first needs a second machine for hosts");
        ensure!(count <= shared, "there are {count} machines for {shared} hosts: give more hosts or fewer addresses");
        let last_port = u32::from(HTTP_PORT) + shared.div_ceil(count).max(apart).max(2 * u32::from(stores_per_machine));
        ensure!(
            addresses.iter().all(|at| u32::from(at.port) + last_port <= 65_535),
            "a port is too high for its nodes"
        );
        let (topology, mut order) = (Topology::new(hosts), Vec::from_iter(0..hosts));
        order.sort_by(|&a, &b| topology.popularity(b).total_cmp(&topology.popularity(a)));
        let (mut placement, mut seats) = (vec![0; order.len()], vec![0; order.len()]);
        // The hosts that are set apart are a fair sample: the middle one of each so many, from the busiest down.
        for seat in (0..apart as usize).rev() {
            let host = order.remove((2 * seat + 1) * hosts as usize / (2 * apart as usize)) as usize;
            (placement[host], seats[host]) = (players.start, seat as u16);
        }
        // The busiest hosts first, each to the machine that has the fewest visits and still has room.
        let mut open: BinaryHeap<_> = sharers.map(|machine| Reverse((0u64, machine, 0))).collect();
        for host in order {
            let Reverse((visits, machine, seat)) = open.pop().expect("there is room for every host");
            (placement[host as usize], seats[host as usize]) = (machine, seat as u16);
            let room = shared / count + u32::from(players.end - machine <= shared % count);
            open.extend(
                (seat + 1 < room)
                    .then(|| Reverse((visits + (1e9 * topology.popularity(host)) as u64, machine, seat + 1))),
            );
        }
        Ok(Self {
            addresses,
            placement,
            seats,
            stores_per_machine,
            machines: [players.clone(), 1 + stores..players.start, 1..1 + stores],
        })
    }

    pub fn machines(&self, role: Role) -> Range<u32> {
        self.machines[role as usize].clone()
    }

    /// `None` for the checker.
    pub fn role(&self, machine: u32) -> Option<Role> {
        Role::ALL.into_iter().find(|&role| self.machines(role).contains(&machine))
    }

    /// The nodes of a role other than the agents, in order of their numbers.
    pub fn nodes(&self, role: Role) -> impl Iterator<Item = Place<'_>> {
        let each = if role == Role::Store { self.stores_per_machine } else { 1 };
        let seats = self.machines(role).flat_map(move |machine| (0..each).map(move |seat| (machine, seat)));
        seats.enumerate().map(move |(number, (machine, seat))| Place {
            name: format!("{role}-{number}"),
            machine,
            address: &self.addresses[machine as usize],
            node_port: NODE_PORT + 2 * seat,
            http_port: HTTP_PORT + 2 * seat,
        })
    }

    /// The addresses of a role's nodes, as a flag takes them.
    pub fn peers(&self, role: Role) -> String {
        self.nodes(role).map(|node| node.address.dialled(node.node_port)).collect::<Vec<_>>().join(",")
    }

    /// The host's machine, and its agent's HTTP port there.
    pub fn agent(&self, host: u32) -> (&Address, u16) {
        (&self.addresses[self.placement[host as usize] as usize], HTTP_PORT + self.seats[host as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_get_equally_many_hosts_and_about_equally_many_visits() {
        let layout = Layout::new(vec!["machine".parse().unwrap(); 102], (3, 1), 2, (2000, None)).unwrap();
        let topology = Topology::new(2000);
        for machine in layout.machines(Role::Agent) {
            let hosts: Vec<u32> = (0..2000).filter(|&host| layout.placement[host as usize] == machine).collect();
            let visits: f64 = hosts.iter().map(|&host| topology.popularity(host)).sum();
            assert!((20..=21).contains(&hosts.len()) && visits < 1.5 * 12.5 / 96.0, "{machine}: {visits} on {hosts:?}");
        }
    }

    #[test]
    fn the_hosts_that_are_set_apart_have_about_their_share_of_the_visits() {
        let layout = Layout::new(vec!["machine".parse().unwrap(); 17], (3, 1), 2, (500, Some(10))).unwrap();
        let visits =
            |hosts: &mut dyn Iterator<Item = u32>| hosts.map(|host| Topology::new(500).popularity(host)).sum::<f64>();
        let placement = &layout.placement;
        let on = |machine| (0..500).filter(move |&host| placement[host as usize] == machine);
        assert_eq!((on(6).count(), on(7).count()), (10, 49));
        let share = visits(&mut on(6)) / visits(&mut (0..500));
        assert!((0.01..0.03).contains(&share), "{share}");
    }
}
