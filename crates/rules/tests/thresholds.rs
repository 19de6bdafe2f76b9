//! Slow triggers across a fleet. `cargo test -p backtrail-rules --test thresholds -- --nocapture` prints the shares.

mod support;

use backtrail_model::proto::Value;
use backtrail_model::{Sketch, Threshold};
use backtrail_rules::{Judge, Merger, MergerConfig, OTHER_OPERATIONS};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{REQUEST, header, message, source, span};

const MS: u64 = 1_000_000;

struct Fleet {
    judges: Vec<Judge>,
    merger: Merger,
    now_ms: u64,
    largest_sketch: usize,
}

impl Fleet {
    fn new(hosts: usize, config: MergerConfig) -> Self {
        let judges = (0..hosts).map(|_| Judge::default()).collect();
        Self { judges, merger: Merger::new(config), now_ms: 0, largest_sketch: 0 }
    }

    fn is_flagged(&mut self, host: usize, span: &[u8]) -> bool {
        self.judges[host].span(&header(1, REQUEST), span, &source("rates"), self.now_ms).is_some()
    }

    fn next_second(&mut self) {
        self.now_ms += 1000;
        for judge in &mut self.judges {
            let sketches = judge.take_sketches(self.now_ms);
            self.largest_sketch =
                sketches.iter().map(|sketch| sketch.buckets.len()).fold(self.largest_sketch, usize::max);
            judge.set_thresholds(self.merger.merge(&sketches, self.now_ms), self.now_ms);
        }
    }

    /// Returns each request's duration, and whether it was flagged.
    fn run(&mut self, seconds: u64, per_host: u64, mut duration: impl FnMut(usize) -> u64) -> Vec<(u64, bool)> {
        let mut requests = Vec::new();
        for _ in 0..seconds {
            for host in (0..self.judges.len()).flat_map(|host| (0..per_host).map(move |_| host)) {
                let duration_ns = duration(host);
                requests.push((duration_ns, self.is_flagged(host, &span("quote", duration_ns))));
            }
            self.next_second();
        }
        requests
    }
}

fn share(requests: &[(u64, bool)]) -> f64 {
    requests.iter().filter(|request| request.1).count() as f64 / requests.len() as f64
}

fn pareto(rng: &mut SmallRng) -> u64 {
    (5e6 * (1.0 - rng.random::<f64>()).powf(-1.0 / 1.5)) as u64
}

fn log_normal(rng: &mut SmallRng) -> u64 {
    let normal = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt() * (std::f64::consts::TAU * rng.random::<f64>()).cos();
    (5e6 * normal.exp()) as u64
}

fn cache_and_timeouts(rng: &mut SmallRng) -> u64 {
    match rng.random_range(0..1000) {
        0..3 => 2000 * MS + rng.random_range(0..MS),
        3..100 => 10 * pareto(rng).min(150 * MS),
        _ => rng.random_range(MS / 10..MS / 5),
    }
}

#[test]
fn the_fleets_tail_is_flagged_though_one_host_is_always_slow() {
    type Shape = fn(&mut SmallRng) -> u64;
    let shapes: [(&str, Shape); 3] = [("pareto", pareto), ("log-normal", log_normal), ("cache", cache_and_timeouts)];
    for (name, shape) in shapes {
        for (seed, hosts, slowdown) in [(1, 10, 5), (2, 50, 10), (3, 200, 100)] {
            let (mut fleet, mut rng) = (Fleet::new(hosts, MergerConfig::default()), SmallRng::seed_from_u64(seed));
            let mut duration = |host| shape(&mut rng) * if host == 0 { slowdown } else { 1 };
            fleet.run(20, 2000 / hosts as u64, &mut duration);
            let mut requests = fleet.run(150, 2000 / hosts as u64, &mut duration);
            requests.sort_unstable();
            let (of_tail, of_all) = (share(&requests[requests.len() * 99 / 100..]), share(&requests));
            println!("{name}, {hosts} hosts, one {slowdown}x slower: {of_tail:.4} of the tail, {of_all:.4} of all");
            assert!(of_tail >= 0.99 && of_all <= 0.013);
        }
    }
}

#[test]
fn the_quantile_is_configurable() {
    let (config, mut rng) = (MergerConfig { slow_quantile: 0.9, ..Default::default() }, SmallRng::seed_from_u64(4));
    let flagged = share(&Fleet::new(4, config).run(60, 200, |_| pareto(&mut rng)));
    assert!((0.1..0.13).contains(&flagged), "{flagged}");
}

#[test]
fn nothing_is_slow_before_two_hundred_requests_or_when_all_are_alike() {
    let mut fleet = Fleet::new(1, MergerConfig::default());
    fleet.run(1, 198, |_| MS);
    assert!(!fleet.is_flagged(0, &span("quote", 900 * MS)));
    fleet.run(1, 1, |_| MS);
    assert!(fleet.is_flagged(0, &span("quote", 900 * MS)));
    assert_eq!(share(&fleet.run(30, 100, |_| MS)), 0.0);
}

#[test]
fn an_incident_stays_slow_across_a_coordinator_restart_and_a_lasting_change_becomes_normal() {
    let (mut fleet, mut rng) = (Fleet::new(2, MergerConfig::default()), SmallRng::seed_from_u64(5));
    fleet.run(3600, 10, |_| pareto(&mut rng));
    fleet.merger = Merger::new(MergerConfig::default());
    assert_eq!(share(&fleet.run(300, 10, |_| 100 * pareto(&mut rng))), 1.0);
    fleet.run(1800, 10, |_| 100 * pareto(&mut rng));
    assert!(share(&fleet.run(600, 10, |_| 100 * pareto(&mut rng))) < 0.02);
    fleet.run(3 * 3600, 10, |_| pareto(&mut rng));
    let flagged = share(&fleet.run(1800, 10, |_| pareto(&mut rng)));
    assert!((0.009..0.014).contains(&flagged), "{flagged}");
}

#[test]
fn a_quiet_operation_gets_a_threshold_from_beyond_the_window() {
    let mut fleet = Fleet::new(1, MergerConfig::default());
    for _ in 0..200 {
        fleet.run(1, 1, |_| MS);
        fleet.now_ms += 600_000;
    }
    assert!(fleet.is_flagged(0, &span("quote", 2 * MS)));
}

#[test]
fn broken_timestamps_and_buckets_neither_fire_nor_count() {
    let mut fleet = Fleet::new(1, MergerConfig::default());
    fleet.run(1, 300, |_| MS);
    let before = fleet.merger.thresholds(fleet.now_ms);
    let today = 1_800_000_000_000 * MS;
    for (start, end) in [(today, today - 1), (today, 0), (0, today), (1, today), (today, u64::MAX)].repeat(100) {
        let span = message(&[(5, Value::Bytes(b"quote")), (7, Value::Fixed64(start)), (8, Value::Fixed64(end))]);
        assert!(!fleet.is_flagged(0, &span));
    }
    assert!(!fleet.judges[0].has_samples());
    let forged = Sketch { service: "rates".into(), operation: "quote".into(), buckets: vec![(u16::MAX, u32::MAX)] };
    assert_eq!(fleet.merger.merge(&[forged], 9000), before);
    let absurd = Threshold { slow_ns: u64::MAX, ..before[0].clone() };
    fleet.judges[0].set_thresholds(vec![absurd], 9000);
    assert!(!fleet.is_flagged(0, &span("quote", MS)));
}

#[test]
fn operations_with_ids_in_their_names_are_pooled_and_still_judged() {
    let mut fleet = Fleet::new(1, MergerConfig::default());
    (0..100_000).for_each(|id| assert!(!fleet.is_flagged(0, &span(&format!("GET /parcel/{id}"), MS))));
    let sketches = fleet.judges[0].take_sketches(0);
    assert_eq!(sketches.len(), 257);
    let thresholds = fleet.merger.merge(&sketches, 0);
    assert_eq!(thresholds.iter().map(|threshold| &threshold.operation).collect::<Vec<_>>(), [OTHER_OPERATIONS]);
    fleet.judges[0].set_thresholds(thresholds, 0);
    assert!(fleet.is_flagged(0, &span("GET /parcel/new", 2 * MS)));

    let bucket = sketches[0].buckets[0].0;
    let flood: Vec<_> = (0..100_000)
        .map(|id| Sketch {
            service: (id / 2).to_string().into(),
            operation: id.to_string().into(),
            buckets: vec![(bucket, 500)],
        })
        .collect();
    fleet.merger.merge(&flood, 0);
    assert!(fleet.merger.thresholds(0).len() <= 2 * 16_384);
}

#[test]
fn a_sketch_stays_small_at_any_rate() {
    let (mut fleet, mut rng) = (Fleet::new(1, MergerConfig::default()), SmallRng::seed_from_u64(6));
    fleet.run(2, 20_000, |_| log_normal(&mut rng));
    let cold = std::mem::take(&mut fleet.largest_sketch);
    fleet.run(30, 20_000, |_| log_normal(&mut rng));
    println!("buckets in a sketch: {cold} without a threshold, {} with one", fleet.largest_sketch);
    assert!(fleet.largest_sketch < 330);
}
