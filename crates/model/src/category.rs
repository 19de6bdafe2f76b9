//! Why a trace was kept, as searches and counts show it.

use serde::{Deserialize, Serialize};

use crate::ending::ABORTED_RULE;
use crate::{Cause, Class, Doubt, Gap, GapReason, RosterEntry, TriggerNote};

/// The rules that fire for a slow request and give no threshold. An orphaned pin's trigger has no rule, and formats
/// before 4 have no thresholds.
const SLOW_RULES: [&str; 7] = ["", "slow", "explicit", "cancelled", "still_open", "outcome_lost", ABORTED_RULE];

/// What a trigger says about its request. A [`Class`] is only a priority: `slow` is also that of sampled and related
/// traces, and `manual` outranks `error` though it says less.
///
/// The first three variants are stored as the classes of those names are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Category {
    Slow,
    Error,
    Manual,
    /// A rule of the class `slow` picked it, and that rule asks for no duration. Or a baseline picked it, and it failed.
    Sampled,
    Related,
    /// A healthy request, kept for comparison.
    Baseline,
    /// The request may have failed, and the records cannot tell. Versions before 12 lack this and the next.
    Undecided,
    /// It was undecided for a host's silence, and that host has since answered for it.
    Cleared,
}

impl Category {
    pub const ALL: [Self; 8] = [
        Self::Slow,
        Self::Error,
        Self::Manual,
        Self::Sampled,
        Self::Related,
        Self::Baseline,
        Self::Undecided,
        Self::Cleared,
    ];

    /// That of a trace's [main trigger](TriggerNote::main).
    pub fn of(triggers: &[TriggerNote], gaps: &[Gap]) -> Self {
        TriggerNote::main(triggers, gaps).map_or(Self::Slow, |main| main.category_with(gaps))
    }

    pub fn name(self) -> &'static str {
        ["slow", "error", "manual", "sampled", "related", "baseline", "undecided", "cleared"][self as usize]
    }

    fn precedence(self) -> u8 {
        match self {
            Self::Error => 0,
            Self::Undecided => 1,
            Self::Slow => 2,
            Self::Manual => 3,
            Self::Sampled => 4,
            Self::Related => 5,
            Self::Baseline => 6,
            Self::Cleared => 7,
        }
    }
}

impl Cause {
    /// Keeps all that decides a trigger's [category](TriggerNote::category_with), and no text from the application.
    pub fn class_only(&self) -> Self {
        let Self {
            rule,
            service: _,
            operation: _,
            error,
            threshold_ns,
            related: _,
            related_to,
            is_undecided,
            silent_host,
        } = self.clone();
        let has_failed = error == Self::REQUEST_FAILED || (self.is_baseline() && !error.is_empty());
        let error = if has_failed { Self::REQUEST_FAILED } else { "" }.into();
        Self { rule, error, threshold_ns, related_to, is_undecided, silent_host, ..Self::default() }
    }
}

impl TriggerNote {
    pub fn category(&self) -> Category {
        let cause = &self.cause;
        match self.class {
            _ if cause.is_undecided => Category::Undecided,
            Class::Error => Category::Error,
            Class::Manual => Category::Manual,
            Class::Slow if cause.related_to.is_some() => Category::Related,
            Class::Slow if cause.threshold_ns.is_some() || SLOW_RULES.contains(&&*cause.rule) => Category::Slow,
            Class::Slow if cause.is_baseline() && cause.error.is_empty() => Category::Baseline,
            Class::Slow => Category::Sampled,
        }
    }

    /// The category in a revision that has these gaps.
    pub fn category_with(&self, gaps: &[Gap]) -> Category {
        let silent = &self.cause.silent_host;
        // A host whose only gap is for its stock SDK has answered.
        let may_be_its = |gap: &Gap| {
            gap.cause != Some(Doubt::NoCounts)
                && gap.host.as_ref().is_none_or(|host| host == silent || RosterEntry::stands_for_many(host))
        };
        // A second host's loss fires nothing for a trace that is flagged already.
        let is_open =
            |gap: &Gap| may_be_its(gap) || matches!(gap.broad_reason(), GapReason::Crashed | GapReason::Unreachable);
        let may_clear = !silent.is_empty() && self.cause.error != Cause::REQUEST_FAILED;
        match self.category() {
            Category::Undecided if may_clear && !gaps.iter().any(is_open) => Category::Cleared,
            category => category,
        }
    }

    /// The trigger that says most about a trace: the first error, or else the first undecided, slow, manual, sampled, related, baseline or cleared one.
    pub fn main<'a>(triggers: &'a [Self], gaps: &[Gap]) -> Option<&'a Self> {
        triggers.iter().min_by_key(|trigger| trigger.category_with(gaps).precedence())
    }
}

#[test]
fn a_revision_is_cleared_once_no_gap_may_be_the_silent_hosts_and_nothing_else_has_fired() {
    let note = |class, cause| TriggerNote { host: "callee".into(), class, unix_us: 0, cause };
    let lost = note(Class::Error, Cause { is_undecided: true, silent_host: "entry".into(), ..Cause::default() });
    for (host, cause, expected) in [
        (Some("entry"), Doubt::Unreachable, Category::Undecided),
        (Some(RosterEntry::OTHERS), Doubt::Unreachable, Category::Undecided),
        (None, Doubt::Unreachable, Category::Undecided),
        (Some("entry"), Doubt::NoCounts, Category::Cleared),
        (Some("bystander"), Doubt::Unreachable, Category::Cleared),
    ] {
        let (host, cause, reason) = (host.map(Into::into), Some(cause), GapReason::Unverified);
        let gaps = [Gap { host, reason, cause, detail: "".into(), parent_span: 0 }];
        assert_eq!(Category::of(std::slice::from_ref(&lost), &gaps), expected, "{gaps:?}");
    }
    // A second host that fell silent fires nothing for a trace that is flagged already.
    for (reason, detail) in [(GapReason::Crashed, ""), (GapReason::Unreachable, ""), (GapReason::Late, Gap::NO_ANSWER)]
    {
        let gaps = [Gap { host: Some("consumer".into()), reason, cause: None, detail: detail.into(), parent_span: 0 }];
        assert_eq!(Category::of(std::slice::from_ref(&lost), &gaps), Category::Undecided);
    }
    let aborted = note(Class::Error, Cause { is_undecided: true, ..Cause::default() });
    for other in [note(Class::Slow, Cause::default()), note(Class::Error, Cause::default()), aborted] {
        assert_eq!(Category::of(&[lost.clone(), other.clone()], &[]), other.category());
    }
}
