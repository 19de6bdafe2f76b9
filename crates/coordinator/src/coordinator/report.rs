//! What the coordinator passes on to the store about the fleet, one sync at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use backtrail_model::tier::Tier;
use backtrail_model::version::Version;
use backtrail_model::{Epoch, HostId, Refusal, ThresholdsToSave, TriggerId};
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::{HostReport, Manual, ManualOutcome, SettledGoodbye, StoreRequest, Sync, Vitals};

use crate::fleet::{Fleet, Host, Rounds};
use crate::time::{Instant, Micros, millis};
use crate::trace::Common;

const SYNC_EVERY: Micros = millis(200);
/// While seals wait for a sync, each round of roll calls gets one, but no more often than this.
const HASTENED_SYNC_EVERY: Micros = millis(25);
/// A sync takes statuses until they list this many triggers, about 5 MB, and leaves the rest to the next.
const MOST_LISTED: usize = 200_000;

#[derive(Debug, Default)]
pub(crate) struct Report {
    /// Each with a time on its host's boot clock that it is no older than, or zero. They are dated as they are sent, since a
    /// link's first status comes before that clock is known.
    statuses: BTreeMap<(HostId, Epoch), (HostReport, u64)>,
    /// The pools whose refusals are in the sync that is in flight, and how many each has made.
    uncounted: Vec<(HostId, Epoch, u64)>,
    /// The earlier and the stopping pools whose statuses are in that sync, and the number of each status.
    former: Vec<(HostId, Epoch, u64)>,
    /// The host whose status was the last to be sent.
    last_host: HostId,
    refusals: Vec<Refusal>,
    /// Each host's last, as in [`Vitals::goodbyes`], with its date.
    goodbyes: BTreeMap<HostId, (Epoch, u64, Instant)>,
    /// The dates of those in the sync that is in flight.
    pub sent_goodbyes: BTreeMap<HostId, Instant>,
    pub settled_goodbyes: Vec<SettledGoodbye>,
    pub manual_outcomes: Vec<(TriggerId, ManualOutcome)>,
    /// The API triggers that the store has handed over and still shows as pending.
    manual_taken: BTreeSet<TriggerId>,
    pub lessons_read: u64,
    pub succeeded_id: Option<u64>,
    pub rules_serial: u64,
    /// The store has no room for refusals, so statuses go without them and their hosts repeat them.
    pub holds_back_refusals: bool,
    is_in_flight: bool,
    sent_at: Instant,
    next_at: Instant,
}

/// A stock SDK may still have held the span of a request that failed shortly before the status was made.
fn counted_until_unix_ms(report: &HostReport, made_at_ms: u64, common: &Common) -> Option<u64> {
    let host = common.fleet.get(report.host).filter(|host| host.info.epoch == report.epoch && made_at_ms > 0)?;
    let made_at = host.clock.earliest(made_at_ms, common.now).instant();
    Some(common.store_clock.remote_us(made_at - host.export_delay(), common.now) / 1000)
}

impl Report {
    pub(crate) fn add_status(&mut self, report: HostReport, made_at_ms: u64) {
        let key = (report.host, report.epoch);
        if self.statuses.get(&key).is_none_or(|(known, _)| known.status.sequence <= report.status.sequence) {
            self.statuses.insert(key, (report, made_at_ms));
        }
    }

    /// Call it once the store has answered the sync. The hosts then stop repeating the refusals and trace IDs that were in it.
    pub(crate) fn acknowledge(&mut self, fleet: &mut Fleet, named: &[(HostId, Epoch, u64)]) {
        let counted = self.uncounted.drain(..).map(|(id, epoch, refusals)| (id, epoch, ToAgent::Counted { refusals }));
        let named = named.iter().map(|&(id, epoch, below)| (id, epoch, ToAgent::Named { below }));
        for (id, epoch, message) in counted.chain(named) {
            if let Some(host) = fleet.find(id).filter(|&host| fleet[host].info.epoch == epoch) {
                fleet.send(host, message);
            }
        }
        for (id, epoch, sequence) in self.former.drain(..) {
            fleet.find(id).into_iter().for_each(|host| fleet.send(host, ToAgent::CountedFormer { epoch, sequence }));
        }
    }

    pub(crate) fn add_goodbye(&mut self, host: &Host, status_sequence: u64, now: Instant) {
        self.goodbyes.insert(host.id, (host.info.epoch, status_sequence, host.left_at(now).unwrap_or(now)));
    }

    pub(crate) fn add_refusal(&mut self, refusal: Refusal) {
        self.refusals.push(refusal);
    }

    /// When the last sync was sent.
    pub(crate) fn sent_at(&self) -> Instant {
        self.sent_at
    }

    pub(crate) fn hasten(&mut self, fleet: &Fleet) {
        self.next_at = self.next_at.min(self.sent_at + Rounds::interval(fleet).max(HASTENED_SYNC_EVERY));
    }

    pub(crate) fn is_idle(&self) -> bool {
        !self.is_in_flight
            && self.statuses.is_empty()
            && self.manual_outcomes.is_empty()
            && self.goodbyes.is_empty()
            && self.settled_goodbyes.is_empty()
    }

    pub(super) fn tick(
        &mut self,
        common: &Common,
        tier: &Arc<Tier>,
        thresholds: impl FnOnce() -> ThresholdsToSave,
    ) -> Option<StoreRequest> {
        if self.is_in_flight || common.now < self.next_at {
            return None;
        }
        (self.is_in_flight, self.sent_at, self.next_at) = (true, common.now, common.now + SYNC_EVERY);
        let unregistered = common.fleet.iter().map(|(_, host)| host).filter(|host| host.should_register());
        let fleet = &common.fleet;
        let is_due =
            |&(id, _): &(HostId, Epoch), _: &mut _| fleet.find(id).is_none_or(|host| !fleet[host].is_joining());
        let mut waiting: Vec<_> = self.statuses.extract_if(.., is_due).map(|(_, report)| report).collect();
        // Hosts take turns, so that none is left out every time.
        let first = waiting.partition_point(|(report, _)| report.host <= self.last_host);
        waiting.rotate_left(first);
        let (mut statuses, mut listed) = (Vec::new(), 0);
        for (mut report, made_at_ms) in waiting {
            if listed < MOST_LISTED {
                let may_repeat = |host: &Host| host.info.epoch == report.epoch && host.departure.is_none();
                if self.holds_back_refusals && fleet.get(report.host).is_some_and(may_repeat) {
                    let held_back = std::mem::take(&mut report.open.refused).len() as u64;
                    report.open.refusals_made = report.open.refusals_made.saturating_sub(held_back);
                }
                listed += report.open.pending.len() + report.open.refused.len();
                self.last_host = report.host;
                report.unix_ms = counted_until_unix_ms(&report, made_at_ms, common).unwrap_or(0);
                statuses.push(report);
            } else {
                self.add_status(report, made_at_ms);
            }
        }
        for HostReport { host, epoch, open, .. } in statuses.iter().filter(|report| !report.open.refused.is_empty()) {
            self.uncounted.push((*host, *epoch, open.refusals_made));
            self.refusals.extend(open.refused.iter().map(|refused| refused.on(*host)));
        }
        let is_stopping = |it: &HostReport| !it.status.means_to_stay && common.cluster_version >= Version(11);
        let is_former = |it: &HostReport| fleet.get(it.host).is_some_and(|host| host.info.epoch != it.epoch);
        let former = statuses.iter().filter(|it| is_former(it) || is_stopping(it));
        self.former.extend(former.map(|report| (report.host, report.epoch, report.status.sequence)));
        let hosts = fleet.answering(common.now);
        let identity = common.settings.identity.clone();
        let dated = |(id, since)| (id, common.store_clock.remote_us(since, common.now) / 1000);
        // A goodbye waits until it can be dated on the store's clock.
        let may_leave =
            |id| common.store_clock.is_measured() && fleet.get(id).is_none_or(|host| !host.has_left_unregistered());
        let goodbyes = Vec::from_iter(self.goodbyes.extract_if(.., |&id, _| may_leave(id)));
        self.sent_goodbyes = goodbyes.iter().map(|&(id, (.., at))| (id, at)).collect();
        let vitals = Vitals {
            identity,
            sealer: common.settings.sealer,
            hosts: hosts as u32,
            delay_ms: (fleet.usual_wait() / millis(1)) as u32,
            traces_per_s: 0,
            goodbyes: goodbyes.iter().map(|&(id, (epoch, sequence, _))| (id, epoch, sequence)).collect(),
            tier: tier.clone(),
            thresholds: thresholds(),
            lessons_read: self.lessons_read,
            rules_serial: self.rules_serial,
            awaited_since_unix_ms: common.rounds.awaited_hosts(fleet).map(dated).collect(),
            succeeded_id: self.succeeded_id,
            watched_rounds: common.rounds.watched(),
        };
        let has_left_for_good =
            |&id: &HostId| fleet.get(id).and_then(|host| host.departure.as_ref()).is_some_and(|it| !it.is_powering_off);
        Some(StoreRequest::Sync(Box::new(Sync {
            coordinator: common.settings.identity.name.clone(),
            roster_version: common.fleet.settled_roster_version(common.now),
            registered: unregistered.map(|host| host.info.clone()).collect(),
            departed: vitals.goodbyes.iter().map(|&(id, ..)| id).collect(),
            departed_unix_ms: self.sent_goodbyes.clone().into_iter().map(dated).collect(),
            unregistered_pools: statuses.iter().filter_map(|it| fleet.get(it.host)?.unregistered_pool()).collect(),
            statuses,
            refusals: std::mem::take(&mut self.refusals),
            manual_outcomes: std::mem::take(&mut self.manual_outcomes),
            reserved: None,
            keeps_removals: common.cluster_version > Version::FIRST,
            lessons: common.routes.take_unsaved(),
            left_for_good: vitals.goodbyes.iter().map(|&(id, ..)| id).filter(has_left_for_good).collect(),
            settled_goodbyes: self.settled_goodbyes.extract_if(.., |settled| may_leave(settled.host)).collect(),
            vitals,
            ..Sync::default()
        })))
    }

    /// Has an API trigger count as new in the store's next answer.
    pub(crate) fn put_back(&mut self, trigger: TriggerId) {
        self.manual_taken.remove(&trigger);
    }

    /// Takes the store's answer, and returns the API triggers that are new.
    pub(crate) fn synced(&mut self, mut manual: Vec<Manual>) -> Vec<Manual> {
        self.is_in_flight = false;
        let taken = std::mem::replace(&mut self.manual_taken, manual.iter().map(|manual| manual.trigger.id).collect());
        manual.retain(|manual| !taken.contains(&manual.trigger.id));
        manual
    }
}
