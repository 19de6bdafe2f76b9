//! The balancer against three coordinators.

use super::*;

const TICK_MS: u64 = 200;

struct Rig {
    balancer: Balancer,
    now_ms: u64,
    tier: Arc<Tier>,
    /// A coordinator with no delay does not sync.
    delays_ms: [Option<u32>; 3],
    hosts: [u32; 3],
}

fn identity(place: usize) -> Identity {
    Identity { name: format!("c{place}").into(), address: "here".into() }
}

impl Rig {
    fn new() -> Self {
        let (balancer, tier) = Default::default();
        let mut rig = Self { balancer, now_ms: 0, tier, delays_ms: [Some(1_000); 3], hosts: [500; 3] };
        rig.run(2_000);
        rig
    }

    fn run(&mut self, ms: u64) -> [u8; 3] {
        for place in (0..ms / TICK_MS).flat_map(|_| 0..3) {
            self.now_ms += TICK_MS / 3 + 1;
            let Some(delay_ms) = self.delays_ms[place] else { continue };
            let vitals = Vitals {
                watched_rounds: 0..0,
                thresholds: Default::default(),
                lessons_read: 0,
                rules_serial: 0,
                awaited_since_unix_ms: Vec::new(),
                goodbyes: Vec::new(),
                sealer: 0,
                succeeded_id: None,
                identity: identity(place),
                hosts: self.hosts[place],
                delay_ms,
                traces_per_s: 0,
                tier: self.tier.clone(),
            };
            self.tier = self.balancer.weigh(&vitals, self.now_ms, 0);
        }
        [0, 1, 2].map(|place| self.tier.weight(identity(place).id()))
    }
}

#[test]
fn neither_a_slow_coordinator_nor_a_pause_of_the_leader_changes_the_table() {
    let mut rig = Rig::new();
    let version = rig.tier.version;
    rig.delays_ms[0] = Some(9_000);
    rig.now_ms += 30_000;
    assert_eq!((rig.run(10_000), rig.tier.version), ([100; 3], version));
}

#[test]
fn a_coordinator_owns_nothing_until_most_hosts_have_dialled_it() {
    let mut rig = Rig::new();
    rig.hosts[2] = 300;
    assert_eq!(rig.run(600), [100, 100, 0]);
    rig.hosts[2] = 490;
    assert_eq!(rig.run(600), [100; 3]);
}

#[test]
fn a_slow_coordinator_that_still_counts_dead_hosts_takes_no_traces_from_the_others() {
    let mut rig = Rig::new();
    rig.delays_ms[0] = Some(2_000);
    rig.run(3_000);
    rig.hosts = [500, 400, 400];
    assert_eq!(rig.run(600)[1..], [100, 100]);
}

#[test]
fn a_coordinator_that_stops_syncing_loses_its_weight_and_later_its_place() {
    let mut rig = Rig::new();
    rig.delays_ms[1] = None;
    assert_eq!((rig.run(3_000), rig.tier.members.len()), ([100, 0, 100], 3));
    rig.run(LISTED_MS);
    assert_eq!(rig.tier.members.len(), 2);
}

#[test]
fn a_new_leader_carries_on_from_the_coordinators_table() {
    let mut rig = Rig::new();
    rig.hosts[0] = 300;
    let (weights, version) = (rig.run(3_000), rig.tier.version);
    rig.balancer = Balancer::default();
    assert_eq!((rig.run(1_000), rig.tier.version), (weights, version));
    assert_eq!(weights, [0, 100, 100]);
}

#[test]
fn a_new_coordinator_owns_nothing_beside_loaded_peers_until_the_hosts_have_dialled_it() {
    let mut rig = Rig::new();
    (rig.delays_ms, rig.hosts[2]) = ([Some(3_000), Some(3_000), Some(1_000)], 20);
    assert_eq!(rig.run(600), [100, 100, 0]);
}

#[test]
fn the_first_coordinator_to_notice_a_death_in_a_small_fleet_keeps_its_traces() {
    let mut rig = Rig::new();
    rig.hosts = [5; 3];
    rig.run(2_000);
    rig.hosts[0] = 4;
    assert_eq!(rig.run(600), [FULL_WEIGHT; 3]);
    assert_eq!(rig.run(1_000), [0, FULL_WEIGHT, FULL_WEIGHT], "the others still hear that host");
}
