//! What the fleet's leader decides without consensus. It may be lost at any time.

use std::collections::BTreeMap;

use backtrail_model::{Cause, Epoch, HostId, Text, TraceId, Trigger};
use backtrail_wire::store::{Manual, Sync, Synced};

use super::Fleet;
use super::balancer::Balancer;
use super::sealers::{Fitness, Sealers};

const HANDOVER_MS: u64 = 700;
/// A trigger that this node first hands out counts as no older, since it may never have had time for its search.
const LONGEST_INHERITED_WAIT_MS: u64 = 5000;

/// Screens the coordinators' registrations, weighs them, and gives each pending manual trigger to one that has weight.
#[derive(Clone, Debug, Default)]
pub struct Dispatcher {
    balancer: Balancer,
    sealers: Sealers,
    pub(crate) twins: super::twins::Twins,
    /// When each coordinator that has weight last synced.
    synced_ms: BTreeMap<Text, u64>,
    /// When this node applied each trigger, whether or not it led.
    noted_ms: BTreeMap<u64, u64>,
    /// Each trigger's coordinator, and when its wait began.
    owners: BTreeMap<u64, (Text, u64)>,
    /// For each host that a coordinator wants to give a new pool: the present one, and a roster version that has it.
    contested: BTreeMap<HostId, (Epoch, u64)>,
    /// Each shard's last [`Answer::may_have_lost`](super::Answer::may_have_lost).
    pub may_have_lost: BTreeMap<u32, bool>,
}

impl Dispatcher {
    /// Drops each registration that would replace a pool, or undo a removal, which its coordinator may not have known of.
    /// A delayed one could otherwise mark the live pool as lost, or bring back a dead host. The coordinator gets the roster,
    /// and repeats the registration if its pool still answers.
    ///
    /// No other new pool may reach `fleet` between this call and the sync.
    pub fn screen(&mut self, fleet: &Fleet, sync: &mut Sync) {
        sync.registered.retain(|info| {
            let is_contested = |&present: &Epoch| present != info.epoch || fleet.is_removed(info);
            let Some(present) = fleet.epoch_of(info).filter(is_contested) else { return true };
            let id = HostId::of(&info.name);
            // The version is fixed at the first try, so that changes to other hosts cannot hold this one back for ever.
            let known = self.contested.remove(&id).filter(|&(epoch, _)| epoch == present);
            let version = known.map_or(fleet.roster_version(), |(_, version)| version);
            if sync.roster_version < version {
                self.contested.insert(id, (present, version));
            }
            sync.roster_version >= version
        });
    }

    /// Drops each goodbye that its host has taken back. A coordinator that was paused or cut off passes one on late.
    pub fn screen_goodbyes(fleet: &Fleet, sync: &mut Sync) {
        for &(id, epoch, sequence) in &sync.vitals.goodbyes {
            if fleet.hosts.get(&id).is_some_and(|host| host.info.epoch != epoch || host.status.sequence > sequence) {
                sync.departed.retain(|&departed| departed != id);
            }
        }
    }

    /// Every replica dates what [`Fleet::trigger`] has fired, so that a new leader does not begin the wait again.
    /// `now_ms` is on the steady clock of [`Self::answer`], so no wrong time of day can cut a wait short.
    pub fn note_trigger(&mut self, fleet: &Fleet, sequence: u64, related: usize, now_ms: u64) {
        for place in 0..=related as u64 {
            self.noted_ms.entry(sequence.wrapping_add(place)).or_insert(now_ms);
        }
        if self.noted_ms.len() > 2 * fleet.pending.len() {
            self.noted_ms.retain(|sequence, _| fleet.pending.contains_key(sequence));
        }
    }

    /// Answers a sync that `fleet` has applied. `now_ms` is on any steady clock.
    pub fn answer(&mut self, fleet: &Fleet, sync: &Sync, now_ms: u64) -> Synced {
        let tier = self.balancer.weigh(&sync.vitals, now_ms, fleet.synced_unix_ms);
        let has_weight = tier.weight(sync.vitals.identity.id()) > 0;
        if has_weight {
            self.synced_ms.insert(sync.coordinator.clone(), now_ms);
        }
        self.synced_ms.retain(|_, synced_ms| now_ms.saturating_sub(*synced_ms) < HANDOVER_MS);
        self.owners.retain(|sequence, _| fleet.pending.contains_key(sequence));
        self.contested.retain(|id, _| fleet.hosts.contains_key(id));
        let may_take = has_weight || self.synced_ms.is_empty();
        let hand_out = |&(trace, trigger): &(TraceId, Trigger)| {
            let (owner, since_ms) = self.owners.entry(trigger.id.sequence).or_insert_with(|| {
                let noted_ms = self.noted_ms.get(&trigger.id.sequence).copied().unwrap_or(now_ms);
                (sync.coordinator.clone(), noted_ms.max(now_ms.saturating_sub(LONGEST_INHERITED_WAIT_MS)))
            });
            if !self.synced_ms.contains_key(owner) {
                owner.clone_from(&sync.coordinator);
            }
            let waited_ms = now_ms.saturating_sub(*since_ms).try_into().unwrap_or(u32::MAX);
            let cause = || fleet.books.causes.get(&trigger.id.sequence).cloned().unwrap_or_else(Cause::manual).into();
            (*owner == sync.coordinator).then(|| Manual { trace, trigger, cause: cause(), waited_ms })
        };
        self.sealers.awaited.insert(sync.vitals.sealer, sync.vitals.awaited_since_unix_ms.clone());
        self.sealers.watched_rounds.insert(sync.vitals.sealer, sync.vitals.watched_rounds.clone());
        let fitness = match self.balancer.is_in_touch(&sync.vitals.identity) {
            true if has_weight => Fitness::Fit,
            true => Fitness::Slow,
            false => Fitness::OutOfTouch,
        };
        let succession = self.sealers.hear(sync.vitals.sealer, fitness, fleet, now_ms);
        let is_new_heir = succession.as_ref().is_some_and(|it| Some(it.id) != sync.vitals.succeeded_id);
        let version = fleet.roster_version();
        Synced {
            thresholds: Default::default(),
            cluster_version: Default::default(),
            unix_ms: fleet.synced_unix_ms,
            roster: (sync.roster_version != version).then(|| (version, fleet.roster())),
            manual: fleet.pending.values().filter(|_| may_take).filter_map(hand_out).collect(),
            tier,
            named: sync.statuses.iter().filter_map(|report| fleet.books.named(report)).collect(),
            lessons: fleet.lessons.page_after(sync.vitals.lessons_read),
            is_behind_with_refusals: fleet.books.is_behind_with_refusals(),
            rejoined: sync
                .vitals
                .goodbyes
                .iter()
                .map(|&(id, ..)| id)
                .filter(|&id| !sync.departed.contains(&id) || fleet.is_seen_after_goodbye(id, sync))
                .collect(),
            running: if is_new_heir { fleet.running.all() } else { Vec::new() },
            succession,
            clock_step: Default::default(),
            late_stays: fleet.late_stays.all(),
            rules: (sync.vitals.rules_serial < fleet.rules.serial).then(|| fleet.rules.clone()),
            watched_rounds: self.sealers.watched_rounds.clone().into_iter().collect(),
        }
    }
}
