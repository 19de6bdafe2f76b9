//! Passes the fleet's rules from the store to the agents.

use std::collections::BTreeSet;
use std::sync::Arc;

use backtrail_model::fleet_rules::FleetRules;
use backtrail_wire::link::ToAgent;

use crate::fleet::Fleet;
use crate::ids::HostIndex;

#[derive(Debug, Default)]
pub(super) struct Rules {
    present: Arc<FleetRules>,
    /// The hosts whose last link knew [`ToAgent::Rules`].
    takers: BTreeSet<HostIndex>,
}

impl Rules {
    pub(super) fn serial(&self) -> u64 {
        self.present.serial
    }

    /// Call it for each new link, with the serial that its `Hello` gives.
    pub(super) fn greet(&mut self, host: HostIndex, serial: Option<u64>, fleet: &mut Fleet) {
        let Some(serial) = serial else {
            self.takers.remove(&host);
            return;
        };
        self.takers.insert(host);
        if serial < self.serial() {
            fleet.send(host, ToAgent::Rules(self.present.clone()));
        }
    }

    pub(super) fn take(&mut self, rules: Option<Arc<FleetRules>>, fleet: &mut Fleet) {
        let Some(rules) = rules.filter(|rules| rules.serial > self.serial()) else { return };
        for &host in &self.takers {
            fleet.send(host, ToAgent::Rules(rules.clone()));
        }
        self.present = rules;
    }
}
