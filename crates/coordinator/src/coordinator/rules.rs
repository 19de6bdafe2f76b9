//! Passes the fleet's rules from the store to the agents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use backtrail_model::fleet_rules::FleetRules;
use backtrail_wire::link::ToAgent;

use crate::fleet::{Fleet, Host};
use crate::ids::HostIndex;

#[derive(Debug, Default)]
pub(super) struct Rules {
    present: Arc<FleetRules>,
    /// The hosts that take [`ToAgent::Rules`], each with the serial that it had when its link began.
    takers: BTreeMap<HostIndex, u64>,
    /// The store has said what the rules are.
    is_known: bool,
    /// The new hosts that await the rules.
    waiting: BTreeSet<HostIndex>,
}

impl Rules {
    pub(super) fn serial(&self) -> u64 {
        self.present.serial
    }

    /// Call it for each new link, with what its `Hello` says.
    pub(super) fn greet(&mut self, host: HostIndex, (serial, awaits): (Option<u64>, bool), fleet: &mut Fleet) {
        self.waiting.remove(&host);
        let Some(serial) = serial else {
            self.takers.remove(&host);
            return;
        };
        self.takers.insert(host, serial);
        if awaits {
            self.waiting.insert(host);
            self.end_waits(fleet);
        } else if serial < self.serial() {
            fleet.send(host, ToAgent::Rules(self.present.clone()));
        }
    }

    /// Call it for each sync, which has the rules only if they are later than these.
    pub(super) fn take(&mut self, rules: Option<Arc<FleetRules>>, fleet: &mut Fleet) {
        if let Some(rules) = rules.filter(|rules| rules.serial > self.serial()) {
            self.present = rules;
            let hosts = self.takers.keys().filter(|host| !self.waiting.contains(host));
            hosts.for_each(|&host| fleet.send(host, ToAgent::Rules(self.present.clone())));
        }
        self.is_known = true;
        self.end_waits(fleet);
    }

    /// A host with later rules shows that the store has lost some, as in a restore. Those may hide more, so new hosts go on waiting.
    fn end_waits(&mut self, fleet: &mut Fleet) {
        if self.waiting.is_empty() || !self.is_known {
            return;
        }
        let is_ahead =
            |(index, host): (_, &Host)| host.departure.is_none() && self.takers.get(&index) > Some(&self.serial());
        if !fleet.iter().any(is_ahead) {
            let hosts = std::mem::take(&mut self.waiting).into_iter();
            hosts.for_each(|host| fleet.send(host, ToAgent::Rules(self.present.clone())));
        }
    }
}
