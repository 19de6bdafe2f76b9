//! Takes time from nodes of the lab's own cluster with SIGSTOP and SIGCONT: to cap their CPU, to stall them, and to starve them.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::cluster::Node;
use crate::random::Random;
use crate::usage::cpu_s;

const TICK: Duration = Duration::from_millis(2);
/// A capped node that has used up its time is frozen until it has earned this long of its cap. It can save twice that.
const PERIOD_S: f64 = 0.015;
/// Stalls take exactly this share of each block.
const STALLED_SHARE: f64 = 0.3;
const BLOCK_S: f64 = 10.0;
const STALL_S: Range<f64> = 0.05..2.0;

/// The lengths of stalls are even on a logarithmic scale.
fn stall_s(random: &mut Random) -> f64 {
    STALL_S.start * (STALL_S.end / STALL_S.start).powf(random.unit())
}

/// One block's stalls, in seconds from its start.
fn block_of_stalls(random: &mut Random) -> Vec<Range<f64>> {
    let (mut lengths, mut left_s) = (Vec::new(), STALLED_SHARE * BLOCK_S);
    while left_s >= STALL_S.start {
        let length_s = stall_s(random).min(left_s);
        lengths.insert(random.below(lengths.len() as u32 + 1) as usize, length_s);
        left_s -= length_s;
    }
    // A pause before each stall keeps two from becoming a longer one.
    let free_s = (1.0 - STALLED_SHARE) * BLOCK_S - STALL_S.start * lengths.len() as f64;
    let mut starts = Vec::from_iter(lengths.iter().map(|_| free_s * random.unit()));
    starts.sort_by(f64::total_cmp);
    let mut taken_s = 0.0;
    let place = |(start_s, length_s): (f64, f64)| {
        taken_s += STALL_S.start + length_s;
        start_s + taken_s - length_s..start_s + taken_s
    };
    starts.into_iter().zip(lengths).map(place).collect()
}

struct Plan {
    random: Random,
    planned_until: Instant,
    stalls: VecDeque<Range<Instant>>,
}

impl Plan {
    fn is_stalled(&mut self, now: Instant) -> bool {
        self.stalls.retain(|stall| stall.end > now);
        if self.stalls.is_empty() {
            let start = self.planned_until;
            let at = |seconds| start + Duration::from_secs_f64(seconds);
            self.stalls.extend(block_of_stalls(&mut self.random).into_iter().map(|it| at(it.start)..at(it.end)));
            self.planned_until = at(BLOCK_S);
        }
        self.stalls[0].contains(&now)
    }
}

struct Allowance {
    cores: f64,
    used_s: f64,
    /// Below zero if the governor came late, so the cap holds on average however busy the machine is.
    saved_s: f64,
    is_spent: bool,
}

impl Allowance {
    fn is_spent(&mut self, used_s: f64, passed: Duration) -> bool {
        let newly_s = (used_s - std::mem::replace(&mut self.used_s, used_s)).max(0.0);
        self.saved_s = (self.saved_s + self.cores * passed.as_secs_f64() - newly_s).min(2.0 * PERIOD_S * self.cores);
        self.is_spent = self.saved_s < if self.is_spent { PERIOD_S * self.cores } else { 0.0 };
        self.is_spent
    }
}

/// A starved node owes a wait for the CPU time that it uses, and pays each time that it owes a whole stretch.
struct Starvation {
    random: Random,
    /// The seconds that it waits for each that it runs.
    wait_factor: f64,
    used_s: f64,
    owed_s: f64,
    stretch_s: f64,
    is_waiting: bool,
}

impl Starvation {
    fn new(seed: u64, wait_factor: f64, used_s: f64) -> Self {
        Self {
            random: Random::new(seed),
            wait_factor,
            used_s,
            owed_s: 0.0,
            stretch_s: STALL_S.start,
            is_waiting: false,
        }
    }

    fn is_waiting(&mut self, used_s: f64, passed: Duration) -> bool {
        self.owed_s += self.wait_factor * (used_s - std::mem::replace(&mut self.used_s, used_s)).max(0.0);
        if !self.is_waiting {
            self.is_waiting = self.owed_s >= self.stretch_s;
            return self.is_waiting;
        }
        self.owed_s -= passed.as_secs_f64();
        if self.owed_s <= 0.0 {
            (self.is_waiting, self.stretch_s) = (false, stall_s(&mut self.random));
        }
        self.is_waiting
    }
}

#[derive(Default)]
struct Governed {
    node: Node,
    allowance: Option<Allowance>,
    plan: Option<Plan>,
    starvation: Option<Starvation>,
    is_frozen: bool,
    stalled_since: Option<Instant>,
    stalls: Vec<Range<Instant>>,
}

impl Governed {
    fn govern(&mut self, passed: Duration) {
        let now = Instant::now();
        let is_stalled = self.plan.as_mut().is_some_and(|plan| plan.is_stalled(now))
            || self.starvation.as_mut().is_some_and(|it| it.is_waiting(cpu_s(self.node.pid), passed));
        // A stall earns no time for later.
        let passed = if self.stalled_since.is_some() { Duration::ZERO } else { passed };
        let is_spent = self.allowance.as_mut().is_some_and(|it| it.is_spent(cpu_s(self.node.pid), passed));
        if std::mem::replace(&mut self.is_frozen, is_stalled || is_spent) != self.is_frozen {
            self.node.signal(if self.is_frozen { Signal::STOP } else { Signal::CONT });
        }
        if is_stalled {
            self.stalled_since.get_or_insert(now);
        } else {
            self.stalls.extend(self.stalled_since.take().map(|since| since..now));
        }
    }
}

/// Dropping it lets every node run freely.
#[derive(Default)]
pub struct Governor(Arc<Mutex<HashMap<String, Governed>>>);

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Governor {
    fn change(&self, node: &Node, change: impl FnOnce(&mut Governed)) {
        let mut all = lock(&self.0);
        if all.is_empty() {
            let shared = Arc::downgrade(&self.0);
            std::thread::spawn(move || {
                let mut last = Instant::now();
                while let Some(all) = shared.upgrade() {
                    let passed = std::mem::replace(&mut last, Instant::now()).elapsed();
                    lock(&all).values_mut().for_each(|governed| governed.govern(passed));
                    std::thread::sleep(TICK);
                }
            });
        }
        change(all.entry(node.name.clone()).or_insert_with(|| Governed { node: node.clone(), ..Governed::default() }));
    }

    pub fn cap(&self, node: &Node, cores: f64) {
        let allowance = Allowance { cores, used_s: cpu_s(node.pid), saved_s: 0.0, is_spent: false };
        self.change(node, |governed| governed.allowance = Some(allowance));
    }

    /// Nodes that are given the same seed and start stall together.
    pub fn stall(&self, node: &Node, seed: u64, start: Instant) {
        let plan = Plan { random: Random::new(seed), planned_until: start, stalls: VecDeque::new() };
        self.change(node, |governed| governed.plan = Some(plan));
    }

    pub fn starve(&self, node: &Node, seed: u64, wait_factor: f64) {
        let starvation = Starvation::new(seed, wait_factor, cpu_s(node.pid));
        self.change(node, |governed| governed.starvation = Some(starvation));
    }

    pub fn end_stalls(&self, node: &Node) {
        self.change(node, |governed| governed.plan = None);
    }

    /// Lets the node run freely, and returns its stalls.
    pub fn release(&self, node: &Node) -> Vec<Range<Instant>> {
        lock(&self.0).get_mut(&node.name).map(release).unwrap_or_default()
    }
}

fn release(governed: &mut Governed) -> Vec<Range<Instant>> {
    (governed.allowance, governed.plan, governed.starvation) = (None, None, None);
    governed.govern(Duration::ZERO);
    std::mem::take(&mut governed.stalls)
}

impl Drop for Governor {
    fn drop(&mut self) {
        lock(&self.0).values_mut().for_each(|governed| _ = release(governed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_take_their_share_of_every_block_and_never_touch() {
        for seed in 0..200 {
            let stalls = block_of_stalls(&mut Random::new(seed));
            let lengths = || stalls.iter().map(|stall| stall.end - stall.start);
            assert!((2.949..3.001).contains(&lengths().sum::<f64>()), "{stalls:?}");
            assert!(lengths().all(|length| (0.049..2.001).contains(&length)), "{stalls:?}");
            assert!(stalls.windows(2).all(|pair| pair[1].start - pair[0].end > 0.049), "{stalls:?}");
            assert!(stalls[0].start > 0.049 && stalls[stalls.len() - 1].end <= BLOCK_S, "{stalls:?}");
        }
    }

    #[test]
    fn a_starved_node_waits_in_proportion_to_what_it_runs_whatever_it_needs() {
        for cores in [0.1, 1.0] {
            let (mut starvation, mut ran_s, mut waited_s) = (Starvation::new(1, 2.0, 0.0), 0.0, 0.0);
            while ran_s < 100.0 {
                match starvation.is_waiting(ran_s, TICK) {
                    true => waited_s += TICK.as_secs_f64(),
                    false => ran_s += cores * TICK.as_secs_f64(),
                }
            }
            assert!((198.0..200.1).contains(&waited_s), "{waited_s}");
        }
    }

    #[test]
    fn a_busy_node_gets_its_cap_however_late_the_governor_comes() {
        let (mut allowance, mut used_s) = (Allowance { cores: 0.25, used_s: 0.0, saved_s: 0.0, is_spent: false }, 0.0);
        let (mut random, mut all_s) = (Random::new(1), 0.0);
        while all_s < 100.0 {
            let passed_s = 0.002 + 0.01 * random.unit();
            used_s += if allowance.is_spent { 0.0 } else { 2.0 * passed_s };
            all_s += passed_s;
            allowance.is_spent(used_s, Duration::from_secs_f64(passed_s));
        }
        assert!((24.9..25.1).contains(&used_s), "{used_s}");
    }
}
