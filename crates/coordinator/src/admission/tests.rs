use std::collections::{BTreeSet, VecDeque};

use super::*;

/// Where the tier's work waits.
#[derive(Clone, Copy, PartialEq)]
enum Queue {
    BeforeStore,
    InWalks,
    /// In walks, but the median answer does not show it.
    AtHotHosts,
    /// On the links of the hosts that give one answer in twelve, while the threads have time to spare.
    OnBusyLinks,
}

struct Tier {
    admission: Admission,
    queue: Queue,
    /// Traces finished in a step; usually 10,000 a second.
    pace: u64,
    /// The round trip with nothing queued.
    latency: Time,
    /// That of one answer in twelve.
    tail: Time,
    /// Traces that are out for that long, and wait for nothing here.
    travelling: u64,
    /// Traces that wait for a shard with no quorum.
    stuck: u64,
    step: i64,
    waiting: u64,
}

struct Outcome {
    /// Of each stream, the share admitted in the last ten seconds.
    shares: Vec<f64>,
    rate: u64,
    most_waiting: u64,
}

impl Tier {
    fn new(queue: Queue) -> Self {
        Self {
            admission: Admission::default(),
            queue,
            pace: 100,
            latency: millis(100),
            tail: 0,
            travelling: 0,
            stuck: 0,
            step: 0,
            waiting: 0,
        }
    }

    fn load(&self) -> Load {
        match self.queue {
            Queue::BeforeStore => {
                Load { backlog: self.waiting + self.stuck, held: self.waiting as f64 / 1e5, ..Load::default() }
            }
            Queue::InWalks | Queue::AtHotHosts | Queue::OnBusyLinks => {
                Load { pulling: self.waiting + self.travelling, ..Load::default() }
            }
        }
    }

    /// Offers each (class, kind, rate), in steps of 10 ms.
    fn run(&mut self, seconds: i64, offered: &[(Class, u32, u64)]) -> Outcome {
        let (mut admitted, mut finished, mut most_waiting) = (vec![0; offered.len()], 0, 0);
        for left in (0..seconds * 100).rev() {
            self.step += 1;
            let (now, is_measured) = (millis(self.step as u64 * 10), u64::from(left < 1000));
            for (place, &(class, kind, rate)) in offered.iter().enumerate() {
                for number in 0..rate / 100 {
                    let trace = TraceId::from(u128::from((self.step as u64) << 32 | (place as u64) << 24 | number));
                    if self.admission.advertised.admits(trace, class, kind)
                        && self.admission.admit(trace, class, kind, self.load(), now)
                    {
                        self.waiting += 1;
                        admitted[place] += is_measured;
                    }
                }
            }
            most_waiting = most_waiting.max(self.waiting);
            self.admission.pressure.strain =
                if self.queue == Queue::OnBusyLinks { 0.5 } else { self.waiting.min(100) as f64 / 100.0 };
            // A walk has three rounds, and twelve answers.
            let queued = if self.queue == Queue::InWalks { self.waiting as Time * 100 / 3 } else { 0 };
            let slowest = if self.queue == Queue::OnBusyLinks { self.waiting as Time * 100 / 2 } else { self.tail };
            for _ in 0..self.waiting.min(self.pace) {
                (0..11).for_each(|_| self.admission.pressure.note_round_trip(self.latency.max(queued)));
                self.admission.pressure.note_round_trip(self.latency.max(queued).max(slowest));
                self.admission.pressure.note_finished(self.waiting > 100 * self.pace);
                (self.waiting, finished) = (self.waiting - 1, finished + is_measured);
            }
            self.admission.tick(now, self.load());
        }
        let shares = admitted
            .iter()
            .zip(offered)
            .map(|(&count, offer)| count as f64 / (offer.2 * seconds.min(10) as u64) as f64);
        Outcome { shares: shares.collect(), rate: finished / 10, most_waiting }
    }
}

#[test]
fn slow_traces_are_shed_before_any_error() {
    for queue in [Queue::BeforeStore, Queue::InWalks] {
        let mut tier = Tier::new(queue);
        let Outcome { shares, rate, .. } = tier.run(30, &[(Class::Error, 1, 6000), (Class::Slow, 2, 30_000)]);
        assert_eq!(shares[0], 1.0);
        assert!(rate >= 9900 && tier.waiting < 25_000, "{rate} a second, {} waiting", tier.waiting);
    }
}

#[test]
fn a_rare_error_survives_a_flood_and_shedding_ends_with_it() {
    for queue in [Queue::BeforeStore, Queue::InWalks] {
        let mut tier = Tier::new(queue);
        let offered = [(Class::Error, 1, 40_000), (Class::Error, 2, 100), (Class::Slow, 3, 1000)];
        let Outcome { shares, rate, .. } = tier.run(40, &offered);
        assert_eq!((shares[1], shares[2]), (1.0, 0.0));
        assert!(rate >= 9900, "{rate} a second");
        assert_eq!(tier.run(18, &[(Class::Error, 1, 500), (Class::Slow, 3, 1000)]).shares, [1.0, 1.0]);
    }
}

#[test]
fn a_sudden_flood_admits_only_seconds_of_work() {
    for (queue, limit) in [(Queue::BeforeStore, 46_000), (Queue::InWalks, 18_000)] {
        let mut tier = Tier::new(queue);
        tier.run(5, &[(Class::Slow, 3, 1000)]);
        let most = tier.run(10, &[(Class::Error, 1, 100_000), (Class::Slow, 3, 100_000)]).most_waiting;
        assert!(most < limit, "{most} waiting");
    }
}

#[test]
fn no_error_is_refused_to_clear_a_queue_of_slow_traces() {
    let mut tier = Tier::new(Queue::InWalks);
    tier.run(5, &[(Class::Error, 1, 2000), (Class::Slow, 2, 7000)]);
    assert_eq!(tier.run(10, &[(Class::Error, 1, 2000), (Class::Slow, 2, 200_000)]).shares[0], 1.0);
}

#[test]
fn nothing_is_shed_within_capacity_however_slow_the_hosts() {
    let shares = |mut tier: Tier, slow| tier.run(10, &[(Class::Error, 1, 4000), (Class::Slow, 2, slow)]).shares;
    assert_eq!(shares(Tier::new(Queue::BeforeStore), 5900), [1.0, 1.0]);
    assert_eq!(
        shares(Tier { latency: millis(900), travelling: 20_000, ..Tier::new(Queue::InWalks) }, 4000),
        [1.0, 1.0]
    );
}

#[test]
fn a_store_that_crawls_for_seconds_at_a_light_load_costs_no_trace() {
    let mut tier = Tier { pace: 1, ..Tier::new(Queue::BeforeStore) };
    assert_eq!(tier.run(4, &[(Class::Slow, 2, 1200)]).shares, [1.0]);
}

#[test]
fn errors_wait_for_a_store_that_is_away_until_they_fill_the_memory() {
    let mut tier = Tier::new(Queue::BeforeStore);
    let offered = [(Class::Error, 1, 4000), (Class::Slow, 2, 4000)];
    tier.run(5, &offered);
    tier.pace = 0;
    assert_eq!(tier.run(10, &offered).shares[0], 1.0);
    assert!(tier.run(20, &offered).most_waiting < 66_000);
    tier.pace = 100;
    assert_eq!(tier.run(30, &offered).shares, [1.0, 1.0]);
}

#[test]
fn walks_that_queue_at_a_few_hosts_are_held_to_a_second() {
    let mut tier = Tier { latency: millis(220), ..Tier::new(Queue::AtHotHosts) };
    let rate = tier.run(30, &[(Class::Error, 1, 30_000)]).rate;
    assert!(rate >= 9900 && tier.waiting < 11_000, "{rate} a second, {} waiting", tier.waiting);
}

#[test]
fn a_queue_on_the_busiest_links_is_seen_early_and_kept_short() {
    let mut tier = Tier::new(Queue::OnBusyLinks);
    tier.run(5, &[(Class::Error, 1, 9000)]);
    let Outcome { rate, most_waiting, .. } = tier.run(30, &[(Class::Error, 1, 20_000)]);
    assert!(rate >= 9900 && most_waiting < 20_000 && tier.waiting < 8000, "{rate}, {most_waiting}, {}", tier.waiting);
    assert_eq!(tier.run(15, &[(Class::Error, 1, 4000), (Class::Slow, 2, 4000)]).shares, [1.0, 1.0]);
}

#[test]
fn some_slow_answers_are_no_reason_to_shed_while_walks_are_short() {
    let mut tier = Tier { tail: millis(800), travelling: 2500, ..Tier::new(Queue::InWalks) };
    tier.run(2, &[(Class::Slow, 2, 8000)]);
    assert_eq!(tier.run(10, &[(Class::Slow, 2, 8000)]).shares, [1.0]);
}

#[test]
fn agents_hear_that_errors_are_refused_however_few_and_only_meanwhile() {
    let mut tier = Tier::new(Queue::InWalks);
    tier.run(10, &[(Class::Error, 1, 2000), (Class::Slow, 2, 40_000)]);
    assert!(!tier.admission.advertised.refuses_errors());
    assert!(tier.run(20, &[(Class::Error, 1, 11_000)]).shares[0] < 1.0);
    assert!(tier.admission.advertised.refuses_errors());
    tier.run(3, &[(Class::Error, 1, 2000)]);
    assert!(!tier.admission.advertised.refuses_errors());
}

#[test]
fn a_slow_store_is_kept_busy_and_its_queue_short() {
    let mut tier = Tier { pace: 10, ..Tier::new(Queue::BeforeStore) };
    let Outcome { rate, most_waiting, .. } = tier.run(30, &[(Class::Slow, 2, 3000)]);
    assert!(rate == 1000 && most_waiting < 9000 && tier.waiting < 3000, "{rate}, {most_waiting}, {}", tier.waiting);
}

#[test]
fn traces_that_wait_for_one_shard_are_no_reason_to_refuse_others() {
    let mut tier = Tier { stuck: 5000, ..Tier::new(Queue::BeforeStore) };
    assert_eq!(tier.run(10, &[(Class::Slow, 2, 300)]).shares, [1.0]);
}

#[test]
fn shedding_ends_on_a_busy_tier_whose_requests_run_long() {
    let mut tier = Tier { latency: millis(180), travelling: 12_000, ..Tier::new(Queue::InWalks) };
    tier.run(10, &[(Class::Slow, 2, 30_000)]);
    assert_eq!(tier.run(20, &[(Class::Slow, 2, 9500)]).shares, [1.0]);
}

/// Twelve shards that each store 1,000 traces a second, but for the first. Returns the traces stored a second in
/// the last ten, the longest wait in them, and the shards for which any was refused.
fn sharded(class: Class, first_per_s: u64, offered_per_s: u64) -> (u64, Time, BTreeSet<usize>) {
    let mut admission = Admission::default();
    let mut queues = vec![VecDeque::<(TraceId, Time)>::new(); 12];
    let (mut stored, mut longest, mut refused) = (0, 0, BTreeSet::new());
    for step in 1..=9000 {
        let (now, is_measured) = (millis(step * 10), step > 8000);
        let backlog = queues.iter().map(|queue| queue.len() as u64).sum();
        let load = Load { backlog, ..Load::default() };
        for trace in (0..offered_per_s / 100).map(|number| TraceId::from(u128::from(step << 32 | number))) {
            let shard = trace.shard(12) as usize;
            if admission.advertised.admits(trace, class, 1) && admission.admit(trace, class, 1, load, now) {
                admission.pressure.slices.note(trace, true);
                queues[shard].push_back((trace, now));
            } else {
                refused.insert(shard);
            }
        }
        for (shard, queue) in queues.iter_mut().enumerate() {
            let count = if shard == 0 { first_per_s as usize / 100 } else { 10 };
            for (trace, since) in queue.drain(..count.min(queue.len())) {
                admission.pressure.slices.note(trace, false);
                admission.pressure.note_finished(now - since > millis(1000));
                stored += u64::from(is_measured);
                longest = longest.max(if is_measured { now - since } else { 0 });
            }
        }
        admission.tick(now, load);
    }
    (stored / 10, longest, refused)
}

#[test]
fn a_slow_shard_in_an_overload_neither_takes_the_whole_backlog_nor_slows_the_others() {
    for class in [Class::Slow, Class::Error] {
        let (rate, longest, _) = sharded(class, 500, 24_000);
        assert!(rate >= 11_400 && longest < millis(7000), "{rate} {class:?} a second, after up to {longest} us");
    }
}

#[test]
fn a_shard_that_stays_away_costs_only_its_own_traces() {
    assert_eq!(sharded(Class::Slow, 0, 1200).2, BTreeSet::new());
    assert_eq!(sharded(Class::Slow, 0, 9000).2, BTreeSet::from([0]));
}
