//! Gives each coordinator a weight, by how its delay compares with its peers'.
//!
//! Only differences count: a slow store or a storm that delays every coordinator moves nothing. Weight goes quickly and
//! comes back slowly, so a coordinator that is still slow is found out while it owns few traces. Delay says when to cut,
//! and throughput says how far: a delay outlasts its cause, so cutting by delay alone would empty a coordinator that is
//! only a little short, and overload its peers.

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::tier::{FULL_WEIGHT, Identity, Tier};
use backtrail_wire::store::Vitals;

/// A coordinator syncs every 200 to 325 ms. One that takes longer than this is late by the rest, which counts as delay:
/// a coordinator with a bad link or no CPU may have nothing else to report.
const SYNC_MS: u64 = 400;
/// Weights are reviewed about once for each sync.
const ROUND_MS: u64 = 250;
/// Delays are compared with this added to both. It is a quarter of the 2 s in which a storm's traces should be stored,
/// so that differences which no trace would notice move nothing.
const SLACK_MS: f64 = 500.0;
/// Past this ratio one coordinator is slower than another. Beside peers at a storm's usual 300 ms, that is 700 ms.
const SLOWER: f64 = 1.5;
/// The reports of one moment reach the leader up to a round apart, so one slow round proves nothing.
const SLOW_ROUNDS: u64 = 2;
/// Peers with this much delay are *loaded*. Their delays swing slowly and widely, and a cut for one swing would take a whole
/// coordinator from a tier that has none to spare. So beside them one must be slower for twice their delay, or for
/// [`MOST_SLOW_ROUNDS`]. See journal/collapse-after-a-failover.md.
const LOADED_FROM_MS: u64 = 1_250;
const MOST_SLOW_ROUNDS: u64 = 16;
/// A slow coordinator keeps this share of the traces that it is finishing, and works off its queue with the rest.
const KEPT: f64 = 0.8;
/// From this rate on one coordinator, a cut can overload its peers. In such a *storm* a slow coordinator keeps the weight that its
/// usual rate has proven: for [`STUMBLE_ROUNDS`], and for longer if its peers have been loaded within [`LATELY_MS`].
/// See journal/pacing-a-failover.md.
const STORM_TRACES_PER_S: f64 = 3_000.0;
const STUMBLE_ROUNDS: u64 = 12;
const LATELY_MS: u64 = 10_000;
/// The rounds that a recent rate and a usual one follow.
const RECENT_ROUNDS: f64 = 8.0;
const USUAL_ROUNDS: f64 = 32.0;
/// With a recent rate under this share of the best usual one, a coordinator is of little help even to loaded peers.
const HELPFUL_SHARE: f64 = 0.25;
/// The step in which weight comes back, and the least that is worth having. A coordinator that is still slow delays
/// a twentieth of its share before it loses that again.
const STEP: u8 = FULL_WEIGHT / 20;
/// Beside peers with this much delay, a slow coordinator keeps a step of its weight. With none, its whole queue would move
/// to theirs.
const FULL_FROM_MS: u64 = 2_000;
/// Long enough for a step's traces to show in the delay. The whole weight is back in 15 s.
const STEP_MS: u64 = 750;
/// The wait for the first step after a cut: the time in which a coordinator should have finished what it had.
const REST_MS: u64 = 2_000;
/// A coordinator owns nothing until it hears this share of the hosts that its best peer does. Each host that it lacks
/// would be missing from its traces. A tenth leaves room for agents that are restarting.
const REACH: f64 = 0.9;
/// A coordinator that has stopped syncing stays listed for this long, so that agents keep dialling it while it restarts.
const LISTED_MS: u64 = 60_000;
/// Agents keep a link to each. It is far more than any fleet needs, and bounds the table.
const MOST_MEMBERS: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Balancer {
    /// The time for which coordinators have been syncing. A pause of this node makes none of them late.
    clock_ms: u64,
    synced_ms: u64,
    round_ms: u64,
    members: BTreeMap<Identity, Member>,
    tier: Arc<Tier>,
}

#[derive(Clone, Debug, Default)]
struct Member {
    /// Its weight, if it reaches enough hosts.
    capacity: u8,
    hosts: u32,
    reported_delay_ms: u64,
    traces_per_s: u32,
    /// How late its last sync was.
    late_ms: u64,
    heard_ms: u64,
    slow_rounds: u64,
    /// The capacity that its rate has earned, as a mean over the last of those rounds.
    earned: f64,
    recent_per_s: f64,
    usual_per_s: f64,
    /// When its peers were last loaded.
    peers_loaded_ms: Option<u64>,
    /// The earliest time for the next step up.
    step_ms: u64,
}

/// What a coordinator's peers are compared with.
#[derive(Clone, Copy)]
struct Load {
    delay_ms: u64,
    traces_per_s: u32,
    capacity: u8,
}

impl Member {
    fn lateness_ms(&self, clock_ms: u64) -> u64 {
        clock_ms.saturating_sub(self.heard_ms + SYNC_MS)
    }

    fn delay_ms(&self, clock_ms: u64) -> u64 {
        self.reported_delay_ms + self.late_ms.max(self.lateness_ms(clock_ms))
    }

    /// The capacity that no cut takes from it.
    fn proven(&self, best_per_s: f64, clock_ms: u64) -> f64 {
        let is_needed = self.peers_loaded_ms.is_some_and(|at_ms| clock_ms < at_ms + LATELY_MS)
            && self.recent_per_s >= HELPFUL_SHARE * best_per_s;
        let is_spared = (self.slow_rounds < STUMBLE_ROUNDS || is_needed) && self.lateness_ms(clock_ms) < REST_MS;
        let share = if is_spared && best_per_s >= STORM_TRACES_PER_S { self.usual_per_s / best_per_s } else { 0.0 };
        share * f64::from(FULL_WEIGHT)
    }

    /// `best_per_s` is the tier's highest usual rate.
    fn review(&mut self, peers: &[Load], best_per_s: f64, clock_ms: u64) {
        let own_ms = self.delay_ms(clock_ms);
        let peers_ms = median_delay_ms(peers).unwrap_or(own_ms);
        let ratio = (own_ms as f64 + SLACK_MS) / (peers_ms as f64 + SLACK_MS);
        self.slow_rounds = if ratio > SLOWER { self.slow_rounds.saturating_add(1) } else { 0 };
        let needed_rounds =
            if peers_ms < LOADED_FROM_MS { SLOW_ROUNDS } else { MOST_SLOW_ROUNDS.min(2 * peers_ms / ROUND_MS) };
        // A sync is a commit, so a loaded store makes every coordinator a little late.
        let traces_per_s = if self.lateness_ms(clock_ms) < REST_MS / 2 { self.traces_per_s } else { 0 };
        let earned = KEPT * f64::from(traces_per_s) * capacity_per_trace(peers);
        self.earned += (earned - self.earned) / self.slow_rounds.clamp(1, needed_rounds - 1) as f64;
        self.recent_per_s += (f64::from(traces_per_s) - self.recent_per_s) / RECENT_ROUNDS;
        self.usual_per_s += (f64::from(traces_per_s) - self.usual_per_s) / USUAL_ROUNDS;
        self.peers_loaded_ms = self.peers_loaded_ms.max((peers_ms >= LOADED_FROM_MS).then_some(clock_ms));
        if self.slow_rounds >= needed_rounds {
            let kept = self.earned.max(self.proven(best_per_s, clock_ms));
            let cut = ((f64::from(self.capacity) / ratio).max(kept) as u8).min(self.capacity);
            let are_peers_full = peers.iter().all(|peer| peer.delay_ms >= FULL_FROM_MS);
            let least =
                if are_peers_full && self.lateness_ms(clock_ms) < REST_MS { STEP.min(self.capacity) } else { 0 };
            (self.capacity, self.step_ms) = (if cut < STEP { least } else { cut }, clock_ms + REST_MS);
        } else if self.slow_rounds == 0 && clock_ms >= self.step_ms && self.lateness_ms(clock_ms) == 0 {
            self.capacity = self.capacity.saturating_add(STEP).min(FULL_WEIGHT);
            // Peers that are slower than this one need its help sooner.
            self.step_ms = clock_ms + if ratio * SLOWER < 1.0 { 0 } else { STEP_MS };
        }
    }
}

impl Balancer {
    /// Takes a coordinator's report, and returns the table. `now_ms` is on any steady clock.
    pub(super) fn weigh(&mut self, vitals: &Vitals, now_ms: u64, unix_ms: u64) -> Arc<Tier> {
        self.clock_ms += now_ms.saturating_sub(std::mem::replace(&mut self.synced_ms, now_ms)).min(SYNC_MS);
        if vitals.tier.version > self.tier.version {
            self.adopt(vitals);
        }
        let (clock_ms, is_new) = (self.clock_ms, !self.members.contains_key(&vitals.identity));
        if is_new && self.members.len() >= MOST_MEMBERS {
            return self.tier.clone();
        }
        let new = Member { capacity: FULL_WEIGHT, heard_ms: clock_ms, ..Member::default() };
        let member = self.members.entry(vitals.identity.clone()).or_insert(new);
        (member.hosts, member.reported_delay_ms) = (vitals.hosts, vitals.delay_ms.into());
        member.traces_per_s = vitals.traces_per_s;
        (member.late_ms, member.heard_ms) = (member.lateness_ms(clock_ms), clock_ms);
        let is_due = clock_ms >= self.round_ms;
        if is_due {
            self.round_ms = clock_ms + ROUND_MS;
            self.review();
        }
        if is_due || is_new {
            self.publish(unix_ms);
        }
        self.tier.clone()
    }

    /// Carries on from another leader's table.
    fn adopt(&mut self, vitals: &Vitals) {
        let adopted = |(identity, weight): &(Identity, u8)| {
            let member =
                Member { capacity: *weight, hosts: vitals.hosts, heard_ms: self.clock_ms, ..Member::default() };
            // One that is slow to find this leader has probably been storing as much for its weight as the first to do so.
            let per_s = f64::from(vitals.traces_per_s) * f64::from(*weight) / f64::from(FULL_WEIGHT);
            (identity.clone(), Member { recent_per_s: per_s, usual_per_s: per_s, ..member })
        };
        self.members = vitals.tier.members.iter().map(adopted).collect();
        self.tier = vitals.tier.clone();
    }

    fn review(&mut self) {
        let clock_ms = self.clock_ms;
        self.members.retain(|_, member| clock_ms - member.heard_ms < LISTED_MS);
        let load = |(member, weight): (&Member, u8)| {
            // One that owns nothing is quick for no merit.
            let Member { traces_per_s, capacity, .. } = *member;
            (weight > 0).then_some(Load {
                delay_ms: member.delay_ms(clock_ms),
                traces_per_s,
                capacity: capacity.max(1),
            })
        };
        let loads: Vec<Option<Load>> = self.members.values().zip(self.weights()).map(load).collect();
        let best_per_s = self.members.values().map(|member| member.usual_per_s).fold(0.0, f64::max);
        for (place, member) in self.members.values_mut().enumerate() {
            let peers: Vec<Load> = loads[..place].iter().chain(&loads[place + 1..]).flatten().copied().collect();
            member.review(&peers, best_per_s, clock_ms);
        }
        // Coordinators that are cut in turn would otherwise all sink, until one step doubled a weight.
        if let Some(greatest @ 1..) = self.members.values().map(|member| u32::from(member.capacity)).max() {
            for Member { capacity, .. } in self.members.values_mut() {
                *capacity = (u32::from(*capacity) * u32::from(FULL_WEIGHT) / greatest) as u8;
            }
        }
    }

    /// As [`RELIEVED_AFTER_MS`](backtrail_model::tier::RELIEVED_AFTER_MS) defines it.
    pub(super) fn is_in_touch(&self, identity: &Identity) -> bool {
        self.members.get(identity).filter(self.touch_test()).is_some()
    }

    fn touch_test(&self) -> impl Fn(&&Member) -> bool + Copy {
        // What a coordinator last said of its hosts is no measure for the others once it has gone quiet.
        let is_heard = |member: &&Member| member.lateness_ms(self.clock_ms) < REST_MS;
        // Nor is it once that one is far slower than the rest, since it then takes longer to find that a host has died.
        let quickest = self.members.values().filter(is_heard).map(|member| member.capacity).max().unwrap_or(0);
        let is_measure = |member: &&Member| is_heard(member) && member.capacity >= quickest / 2;
        let most_hosts = self.members.values().filter(is_measure).map(|member| member.hosts).max().unwrap_or(0);
        move |member| is_heard(member) && f64::from(member.hosts) >= REACH * f64::from(most_hosts)
    }

    /// In the members' order. The greatest is always the full weight.
    fn weights(&self) -> Vec<u8> {
        let may_own = self.touch_test();
        let greatest = self.members.values().filter(may_own).map(|member| u32::from(member.capacity)).max();
        let scaled = |member: &Member| (u32::from(member.capacity) * u32::from(FULL_WEIGHT)).checked_div(greatest?);
        let weight = |member| if may_own(&member) { scaled(member).map_or(FULL_WEIGHT, |own| own as u8) } else { 0 };
        self.members.values().map(weight).collect()
    }

    fn publish(&mut self, unix_ms: u64) {
        let members: Vec<(Identity, u8)> = self.members.keys().cloned().zip(self.weights()).collect();
        if members != self.tier.members {
            // The date puts it after the tables of earlier leaders, even those that no coordinator has shown to this one.
            self.tier = Arc::new(Tier { version: unix_ms.max(self.tier.version + 1), members });
        }
    }
}

/// The delay of the median trace.
fn median_delay_ms(loads: &[Load]) -> Option<u64> {
    let mut loads = loads.to_vec();
    loads.sort_unstable_by_key(|load| load.delay_ms);
    let total: u32 = loads.iter().map(|load| u32::from(load.capacity)).sum();
    let mut below = 0;
    loads.into_iter().find_map(|load| {
        below += u32::from(load.capacity);
        (2 * below >= total).then_some(load.delay_ms)
    })
}

/// The capacity that brings a coordinator one trace a second.
fn capacity_per_trace(loads: &[Load]) -> f64 {
    let sum = |of: fn(&Load) -> f64| loads.iter().map(of).sum::<f64>();
    sum(|load| load.capacity.into()) / sum(|load| load.traces_per_s.into()).max(1.0)
}

#[cfg(test)]
mod tests;
