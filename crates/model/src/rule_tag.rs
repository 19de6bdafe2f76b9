//! A trigger's rule in two bytes, which every host that holds a piece keeps. They outlive the origin and its coordinator.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Cause;
use crate::ending::ABORTED_RULE;

/// The built-in rules, and whether each is undecided. Tags are their places from 1, so a new one goes last.
const BUILT_IN: [(&str, bool); 12] = [
    ("failed", false),
    ("slow", false),
    ("cancelled", false),
    ("still_open", false),
    ("crash", false),
    ("explicit", false),
    ("manual", false),
    ("lane_full", false),
    (ABORTED_RULE, true),
    ("entry_lost", true),
    ("outcome_lost", true),
    ("failed", true),
];
/// Lower tags are kept for built-in rules.
const FIRST_HASH: u16 = 64;

/// The number of a built-in rule, or a hash of another's name and threshold. The default stands for an unknown rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleTag(pub u16);

impl RuleTag {
    pub fn of(cause: &Cause) -> Self {
        if cause.rule.is_empty() {
            return Self::default();
        }
        let place = BUILT_IN.iter().position(|&known| known == (&cause.rule, cause.is_undecided));
        let hash = || xxh3_64_with_seed(cause.rule.as_bytes(), cause.threshold_ns.unwrap_or(0)) as u16;
        Self(place.map_or_else(|| hash().max(FIRST_HASH), |place| place as u16 + 1))
    }

    pub fn is_built_in(self) -> bool {
        (1..FIRST_HASH).contains(&self.0)
    }

    /// All that the tag shows by itself.
    pub fn cause(self) -> Cause {
        let (rule, is_undecided) = BUILT_IN.get(usize::from(self.0).wrapping_sub(1)).copied().unwrap_or_default();
        Cause { rule: rule.into(), is_undecided, ..Cause::default() }
    }
}
