//! What a gap can say of its host, and how a planted bug changes that.

use backtrail_model::{Doubt, Gap, GapReason};

/// A reason other than `unverified`, or a cause of that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Label {
    Crashed,
    Evicted,
    Unreachable,
    Running,
    Unanswered,
    CauseCrashed,
    CauseEvicted,
    CauseUnreachable,
    CauseNoCounts,
}

/// A cause becomes the reason where the evidence names the host.
const NAMED: [(Doubt, GapReason); 3] = [
    (Doubt::Crashed, GapReason::Crashed),
    (Doubt::Evicted, GapReason::Evicted),
    (Doubt::Unreachable, GapReason::Unreachable),
];

impl Label {
    fn fields(self) -> (GapReason, Option<Doubt>) {
        match self {
            Self::Crashed => (GapReason::Crashed, None),
            Self::Evicted => (GapReason::Evicted, None),
            Self::Unreachable => (GapReason::Unreachable, None),
            Self::Running => (GapReason::Running, None),
            Self::Unanswered => (GapReason::Unanswered, None),
            Self::CauseCrashed => (GapReason::Unverified, Some(Doubt::Crashed)),
            Self::CauseEvicted => (GapReason::Unverified, Some(Doubt::Evicted)),
            Self::CauseUnreachable => (GapReason::Unverified, Some(Doubt::Unreachable)),
            Self::CauseNoCounts => (GapReason::Unverified, Some(Doubt::NoCounts)),
        }
    }

    pub(super) fn is_on(self, gap: &Gap) -> bool {
        (gap.reason, gap.cause) == self.fields()
    }

    pub(super) fn put_on(self, gap: &mut Gap) {
        let (reason, cause) = self.fields();
        if gap.host.is_some() && gap.cause.is_some() == cause.is_some() {
            (gap.reason, gap.cause) = (reason, cause);
        }
    }
}

pub(super) fn make_cause_the_reason(gap: &mut Gap) {
    if let Some((_, reason)) = NAMED.into_iter().find(|&(cause, _)| gap.cause == Some(cause)) {
        (gap.reason, gap.cause) = (reason, None);
    }
}

pub(super) fn make_reason_the_cause(gap: &mut Gap) {
    if let Some((cause, _)) = NAMED.into_iter().find(|&(_, reason)| gap.reason == reason) {
        (gap.reason, gap.cause) = (GapReason::Unverified, Some(cause));
    }
}
