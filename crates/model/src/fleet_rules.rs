//! The rules that an operator gives every host, and what a host says of the rules that it has.

use serde::{Deserialize, Serialize};

use crate::Text;

/// A rules file for every host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetRules {
    /// When they were set, in milliseconds since 1970, and above that of the rules before. Zero if none have been set.
    /// Nodes take only a higher one, so neither a stale coordinator nor a restored store brings back earlier rules.
    pub serial: u64,
    pub text: Text,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesChange {
    /// The serial of the rules that the operator's text was compared with. The change is void if those are no longer in force.
    pub replaces: u64,
    pub text: Text,
}

impl FleetRules {
    pub fn changed(&self, RulesChange { replaces, text }: RulesChange, unix_ms: u64) -> Option<Self> {
        (replaces == self.serial).then(|| Self { serial: unix_ms.max(self.serial + 1), text })
    }
}

/// The rules in force on a host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRules {
    pub fleet_serial: u64,
    /// A hash of the last good text of its own file, if it has one.
    pub own: Option<u64>,
    /// Its own file now has a mistake.
    pub is_own_rejected: bool,
}

#[test]
fn only_the_first_of_two_changes_counts_and_a_clock_that_is_behind_lowers_no_serial() {
    let change = |text: &str| RulesChange { replaces: 50, text: text.into() };
    let changed = FleetRules { serial: 50, text: "a".into() }.changed(change("b"), 7).unwrap();
    assert_eq!(changed, FleetRules { serial: 51, text: "b".into() });
    assert_eq!(changed.changed(change("c"), 99), None);
}
