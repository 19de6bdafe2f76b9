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
    /// The store has said what the rules are.
    is_known: bool,
    /// Until then, the hosts that await them.
    waiting: BTreeSet<HostIndex>,
}

impl Rules {
    pub(super) fn serial(&self) -> u64 {
        self.present.serial
    }

    /// Call it for each new link, with what its `Hello` says.
    pub(super) fn greet(&mut self, host: HostIndex, (serial, awaits): (Option<u64>, bool), fleet: &mut Fleet) {
        let Some(serial) = serial else {
            self.takers.remove(&host);
            return;
        };
        self.takers.insert(host);
        if awaits && !self.is_known {
            self.waiting.insert(host);
        } else if awaits || serial < self.serial() {
            fleet.send(host, ToAgent::Rules(self.present.clone()));
        }
    }

    /// Call it for each sync, which has the rules only if they are later than these.
    pub(super) fn take(&mut self, rules: Option<Arc<FleetRules>>, fleet: &mut Fleet) {
        let mut hosts = std::mem::take(&mut self.waiting);
        hosts.retain(|host| self.takers.contains(host));
        if let Some(rules) = rules.filter(|rules| rules.serial > self.serial()) {
            self.present = rules;
            hosts.clone_from(&self.takers);
        }
        self.is_known = true;
        hosts.into_iter().for_each(|host| fleet.send(host, ToAgent::Rules(self.present.clone())));
    }
}
