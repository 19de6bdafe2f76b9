//! A sync as versions 0.2.0 and 0.3.0 wrote it to the fleet's log.

use backtrail_model::{Epoch, HostId, HostInfo, HostStatus, Refusal, Text, TriggerId};
use backtrail_wire::store::{HostReport, ManualOutcome, Sync};
use serde::{Deserialize, Serialize};

use super::Fleet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerSync {
    coordinator: Text,
    roster_version: u64,
    registered: Vec<HostInfo>,
    departed: Vec<HostId>,
    statuses: Vec<(HostId, Epoch, HostStatus)>,
    refusals: Vec<Refusal>,
    manual_outcomes: Vec<(TriggerId, ManualOutcome)>,
    thresholds: Option<Vec<(Text, Text, u64, u64)>>,
}

impl Fleet {
    /// The books stay closed, because the commits of those versions name no trigger.
    pub fn former_sync(&mut self, sync: FormerSync, unix_ms: u64) {
        let FormerSync { registered, departed, statuses, manual_outcomes, .. } = sync;
        let report = |(host, epoch, status)| HostReport { host, epoch, status, unix_ms, open: <_>::default() };
        let statuses = statuses.into_iter().map(report).collect();
        self.apply(&Sync { registered, departed, statuses, manual_outcomes, ..Sync::default() }, unix_ms);
    }
}
