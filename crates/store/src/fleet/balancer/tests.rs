//! The balancer against three coordinators, each modelled as a queue.

use super::*;

const TICK_MS: u64 = 200;

struct Rig {
    balancer: Balancer,
    now_ms: u64,
    tier: Arc<Tier>,
    /// Traces a second: for the tier, and the most that each coordinator can store. One at zero does not sync.
    demand: f64,
    rates: [f64; 3],
    hosts: [u32; 3],
    backlogs: [f64; 3],
    /// The time that a trace takes apart from any backlog.
    base_ms: f64,
    extra_ms: [f64; 3],
    /// Traces that were offered, those that met over 2 s of delay, and those that were stored.
    counts: [f64; 3],
}

fn identity(place: usize) -> Identity {
    Identity { name: format!("c{place}").into(), address: "here".into() }
}

impl Rig {
    fn new(demand: f64) -> Self {
        let (balancer, tier, backlogs, extra_ms, counts) = Default::default();
        let (rates, hosts) = ([1000.0; 3], [500; 3]);
        let mut rig =
            Self { balancer, now_ms: 0, tier, demand, rates, hosts, backlogs, base_ms: 300.0, extra_ms, counts };
        rig.run(2_000);
        rig
    }

    fn weights(&self) -> [u8; 3] {
        [0, 1, 2].map(|place| self.tier.weight(identity(place).id()))
    }

    fn run(&mut self, ms: u64) -> [u8; 3] {
        for _ in 0..ms / TICK_MS {
            let (weights, seconds) = (self.weights().map(f64::from), TICK_MS as f64 / 1e3);
            for place in 0..3 {
                self.now_ms += TICK_MS / 3 + 1;
                let (rate, backlog) = (self.rates[place], &mut self.backlogs[place]);
                if rate == 0.0 {
                    continue;
                }
                let offered = self.demand * seconds * weights[place] / weights.iter().sum::<f64>().max(1.0);
                let stored = (*backlog + offered).min(rate * seconds);
                *backlog += offered - stored;
                let delay_ms = (self.base_ms + self.extra_ms[place] + *backlog / rate * 1e3) as u32;
                let late = if delay_ms > 2_000 { offered } else { 0.0 };
                self.counts = [self.counts[0] + offered, self.counts[1] + late, self.counts[2] + stored];
                let vitals = Vitals {
                    succeeded_id: None,
                    watched_rounds: 0..0,
                    thresholds: Default::default(),
                    lessons_read: 0,
                    awaited_since_unix_ms: Vec::new(),
                    goodbyes: Vec::new(),
                    sealer: 0,
                    identity: identity(place),
                    hosts: self.hosts[place],
                    delay_ms,
                    traces_per_s: (stored / seconds) as u32,
                    tier: self.tier.clone(),
                };
                self.tier = self.balancer.weigh(&vitals, self.now_ms, 0);
            }
        }
        self.weights()
    }
}

#[test]
fn a_slow_coordinator_delays_under_one_trace_in_a_hundred_and_gets_its_share_back() {
    for rate in [250.0, 170.0, 100.0] {
        let mut rig = Rig::new(1500.0);
        rig.rates[0] = rate;
        assert!(rig.run(3_000)[0] < 50);
        assert_eq!(rig.run(57_000)[1..], [100, 100]);
        let [offered, late, _] = rig.counts;
        assert!(late < offered / 100.0, "{late} of {offered} at {rate}");
        rig.rates[0] = 1000.0;
        assert!(rig.run(2_000)[0] < 100, "weight comes back by steps");
        assert_eq!(rig.run(20_000), [100; 3]);
    }
}

#[test]
fn a_coordinator_that_is_a_little_short_keeps_most_of_what_it_can_store() {
    let mut rig = Rig::new(2400.0);
    rig.rates[0] = 500.0;
    let least = (0..300).map(|_| rig.run(TICK_MS)[0]).min().unwrap();
    assert!((35..60).contains(&least), "{least}");
    assert_eq!(rig.counts[1], 0.0, "none met 2 s of delay");
}

#[test]
fn two_slow_coordinators_both_lose_weight() {
    let mut rig = Rig::new(900.0);
    rig.rates = [50.0, 1000.0, 50.0];
    assert_eq!(rig.run(4_000), [0, 100, 0]);
}

#[test]
fn nothing_moves_when_all_are_equally_slow_or_the_leader_pauses() {
    let mut rig = Rig::new(1500.0);
    let version = rig.tier.version;
    rig.base_ms = 4_000.0;
    rig.run(5_000);
    rig.now_ms += 30_000;
    (rig.base_ms, rig.demand) = (300.0, 6_000.0);
    rig.run(10_000);
    assert_eq!((rig.weights(), rig.tier.version), ([100; 3], version));
}

#[test]
fn an_overloaded_tier_keeps_every_coordinator_busy() {
    let mut rig = Rig::new(4_000.0);
    (rig.rates, rig.counts) = ([400.0, 1000.0, 900.0], [0.0; 3]);
    rig.run(60_000);
    assert!(rig.counts[2] > 0.97 * 60.0 * 2300.0, "{:?}", rig.counts);
}

#[test]
fn coordinators_that_are_each_a_little_slower_in_turn_do_not_swing_ever_wider() {
    let (mut rig, mut least) = (Rig::new(2_700.0), FULL_WEIGHT);
    for turn in 0..120 {
        rig.extra_ms = [0.0; 3];
        rig.extra_ms[turn % 3] = 1_500.0;
        rig.backlogs = [1_000.0; 3];
        least = rig.run(800).into_iter().fold(least, u8::min);
    }
    assert!(least >= 50, "{least}");
}

#[test]
fn a_slow_coordinator_keeps_some_weight_while_its_peers_are_full() {
    let mut rig = Rig::new(900.0);
    (rig.rates[0], rig.base_ms) = (20.0, 2_500.0);
    assert_eq!(rig.run(6_000), [STEP, 100, 100]);
}

#[test]
fn a_coordinator_owns_nothing_until_most_hosts_have_dialled_it() {
    let mut rig = Rig::new(100.0);
    rig.hosts[2] = 300;
    assert_eq!(rig.run(600), [100, 100, 0]);
    rig.hosts[2] = 490;
    assert_eq!(rig.run(600), [100; 3]);
}

#[test]
fn a_slow_coordinator_that_still_counts_dead_hosts_takes_no_traces_from_the_others() {
    let mut rig = Rig::new(1500.0);
    rig.rates[0] = 100.0;
    assert!(rig.run(3_000)[0] < 50);
    rig.hosts = [500, 400, 400];
    assert_eq!(rig.run(600)[1..], [100, 100]);
}

#[test]
fn a_coordinator_that_stops_syncing_loses_its_weight_and_later_its_place() {
    let mut rig = Rig::new(100.0);
    rig.rates[1] = 0.0;
    assert_eq!((rig.run(3_000), rig.tier.members.len()), ([100, 0, 100], 3));
    rig.run(LISTED_MS);
    assert_eq!(rig.tier.members.len(), 2);
}

#[test]
fn a_new_leader_carries_on_from_the_coordinators_table() {
    let mut rig = Rig::new(1500.0);
    rig.rates[0] = 20.0;
    let (weights, version) = (rig.run(3_000), rig.tier.version);
    rig.balancer = Balancer::default();
    assert_eq!((rig.run(1_000), rig.tier.version), (weights, version));
    assert_eq!(weights, [0, 100, 100]);
}

#[test]
fn a_coordinator_that_stumbles_beside_loaded_peers_keeps_its_weight() {
    for (base_ms, stumble_ms) in [(1_300.0, 1_600), (6_000.0, 3_600)] {
        let mut rig = Rig::new(2_400.0);
        rig.base_ms = base_ms;
        rig.run(2_000);
        for place in 0..3 {
            (rig.rates[place], rig.extra_ms[place]) = (100.0, base_ms);
            assert_eq!(rig.run(stumble_ms), [100; 3]);
            (rig.rates[place], rig.extra_ms[place], rig.backlogs[place]) = (1_000.0, 0.0, 0.0);
            rig.run(1_000);
        }
    }
}

/// Healthy coordinators report as much delay, and beside those a cut must be quick.
#[test]
#[should_panic(expected = "KNOWN ISSUE: a stumble")]
fn known_issue_a_coordinator_that_stumbles_beside_peers_with_a_second_of_delay_keeps_its_weight() {
    let mut rig = Rig::new(2_400.0);
    rig.base_ms = 1_000.0;
    rig.run(2_000);
    (rig.rates[0], rig.extra_ms[0]) = (100.0, 1_000.0);
    assert_eq!(rig.run(1_600), [100; 3], "KNOWN ISSUE: a stumble costs weight");
}

fn in_a_storm() -> Rig {
    let mut rig = Rig::new(0.0);
    (rig.rates, rig.demand) = ([22_000.0; 3], 56_000.0);
    rig.run(30_000);
    rig
}

#[test]
fn a_stumble_of_two_seconds_in_a_storm_moves_no_trace_that_has_begun() {
    let mut rig = in_a_storm();
    (rig.rates[0], rig.extra_ms[0]) = (4_000.0, 1_000.0);
    assert!(rig.run(2_000)[0] >= 75, "{:?}", rig.weights());
}

#[test]
fn coordinators_that_stumble_in_turn_in_a_full_tier_each_keep_over_half_their_weight() {
    let (mut rig, mut least) = (in_a_storm(), FULL_WEIGHT);
    for turn in 0..12 {
        (rig.rates, rig.backlogs) = ([22_000.0; 3], [40_000.0; 3]);
        rig.rates[turn % 3] = 7_000.0;
        least = (0..25).flat_map(|_| rig.run(TICK_MS)).fold(least, u8::min);
    }
    assert!(least > 50, "{least}");
}

#[test]
fn a_coordinator_that_stays_slow_in_a_storm_loses_its_weight_all_the_same() {
    for base_ms in [300.0, 1_500.0] {
        let mut rig = in_a_storm();
        (rig.rates, rig.base_ms) = ([2_000.0, 30_000.0, 30_000.0], base_ms);
        assert!(rig.run(5_000)[0] < 25, "{:?}", rig.weights());
    }
}

#[test]
fn a_coordinator_that_is_slow_to_find_a_new_leader_in_a_storm_keeps_most_of_its_weight() {
    let mut rig = in_a_storm();
    (rig.balancer, rig.rates[0]) = (Balancer::default(), 0.0);
    assert!(rig.run(2_000)[0] >= 75, "{:?}", rig.weights());
    assert_eq!(rig.run(1_000)[0], 0);
}

/// A coordinator counts its queue of slow traces for at most 2 s, however long that is.
#[test]
#[should_panic(expected = "KNOWN ISSUE: its queue")]
fn known_issue_a_coordinator_with_a_long_queue_loses_weight_beside_peers_whose_commits_are_slow() {
    let mut rig = in_a_storm();
    (rig.rates, rig.base_ms) = ([10_000.0, 30_000.0, 30_000.0], 4_000.0);
    for _ in 0..100 {
        rig.backlogs[0] = rig.backlogs[0].min(1.8 * rig.rates[0]);
        rig.run(TICK_MS);
    }
    assert_eq!(rig.backlogs[1..], [0.0; 2]);
    assert!(rig.weights()[0] < FULL_WEIGHT, "KNOWN ISSUE: its queue is lost in the delay that all share");
}
