//! What the coordinator passes on to the store about the fleet, one sync at a time.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::{Epoch, HostId, HostStatus, Refusal, Threshold, TriggerId};
use backtrail_wire::store::{Manual, ManualOutcome, StoreRequest, Sync};

use crate::time::{Time, millis};
use crate::trace::Common;

const SYNC_EVERY: Time = millis(200);
const THRESHOLDS_EVERY: Time = millis(5000);
/// Further refused IDs in one sync are dropped. Their counts are in the statuses all the same.
const MAX_REFUSALS: usize = 100_000;

#[derive(Debug, Default)]
pub(crate) struct Report {
    statuses: BTreeMap<(HostId, Epoch), HostStatus>,
    refusals: Vec<Refusal>,
    pub departed: Vec<HostId>,
    pub manual_outcomes: Vec<(TriggerId, ManualOutcome)>,
    /// The API triggers that the store has handed over and still shows as pending.
    manual_taken: BTreeSet<TriggerId>,
    is_in_flight: bool,
    next_at: Time,
    thresholds_at: Time,
}

impl Report {
    pub(crate) fn add_status(&mut self, host: HostId, epoch: Epoch, status: HostStatus, refusals: Vec<Refusal>) {
        let known = self.statuses.entry((host, epoch)).or_default();
        if status.sequence >= known.sequence {
            *known = status;
        }
        self.refusals.extend(refusals.into_iter().take(MAX_REFUSALS.saturating_sub(self.refusals.len())));
    }

    pub(crate) fn add_refusal(&mut self, refusal: Refusal) {
        self.refusals.push(refusal);
    }

    /// When the last sync was sent.
    pub(crate) fn sent_at(&self) -> Time {
        self.next_at - SYNC_EVERY
    }

    pub(crate) fn is_idle(&self) -> bool {
        !self.is_in_flight && self.statuses.is_empty() && self.manual_outcomes.is_empty() && self.departed.is_empty()
    }

    pub(crate) fn tick(
        &mut self,
        common: &Common,
        thresholds: impl FnOnce() -> Vec<Threshold>,
    ) -> Option<StoreRequest> {
        if self.is_in_flight || common.now < self.next_at {
            return None;
        }
        (self.is_in_flight, self.next_at) = (true, common.now + SYNC_EVERY);
        let thresholds = (common.now >= self.thresholds_at).then(thresholds).filter(|all| !all.is_empty());
        if common.now >= self.thresholds_at {
            self.thresholds_at = common.now + THRESHOLDS_EVERY;
        }
        let unregistered = common.fleet.iter().map(|(_, host)| host).filter(|host| host.should_register());
        let fleet = &common.fleet;
        let is_due = |&(id, _): &(HostId, Epoch), _: &mut HostStatus| {
            fleet.find(id).is_none_or(|host| !fleet[host].is_joining())
        };
        Some(StoreRequest::Sync(Box::new(Sync {
            coordinator: common.settings.name.clone(),
            roster_version: common.fleet.roster_version,
            registered: unregistered.map(|host| host.info.clone()).collect(),
            departed: std::mem::take(&mut self.departed),
            statuses: self.statuses.extract_if(.., is_due).map(|((id, epoch), status)| (id, epoch, status)).collect(),
            refusals: std::mem::take(&mut self.refusals),
            manual_outcomes: std::mem::take(&mut self.manual_outcomes),
            thresholds,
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
