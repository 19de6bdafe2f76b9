//! Verdicts and doubts as rulings have left them. A row has its seal's own, and a ruling writes no row.
//!
//! Rulings turn `complete` into `unverified` and back, and a remote doubt into a near one and back. They never touch `partial`,
//! a class or a kind.

use backtrail_pack::{Outline, Verdict};

use super::Bounds;
use super::index::View;
use super::segment::Row;

/// Whether a row is within a search's bounds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admitted {
    No,
    /// A ruling may have changed its verdict or its doubt, and only a read can tell.
    Perhaps,
    Yes,
}

impl View {
    /// The bounds that hold for the seals' own outlines, and so for the term index.
    pub(super) fn unruled(&self, bounds: &Bounds) -> Bounds {
        let verdict = bounds.verdict.or(bounds.doubt.map(|_| Verdict::Unverified));
        Bounds { verdict: verdict.filter(|&it| it == Verdict::Partial || self.docket.is_none()), ..bounds.clone() }
    }

    #[inline]
    pub(super) fn admits(&self, bounds: &Bounds, row: &Row) -> Admitted {
        let (wanted, own) = (bounds.judgement(), &row.outline);
        let sure = |outline: &Outline| if wanted.admit(outline) { Admitted::Yes } else { Admitted::No };
        if !bounds.admit_unjudged(own) || bounds.trace.is_some_and(|trace| trace != row.trace) {
            return Admitted::No;
        }
        let may_differ =
            !wanted.is_any() && bounds.verdict != Some(Verdict::Partial) && own.verdict != Verdict::Partial;
        let (docket, cohort) = match (self.docket.as_ref().filter(|_| may_differ), row.cohort) {
            // Rulings on its trace's earlier seals reach it too.
            (Some(_), _) if row.revision > 1 => return Admitted::Perhaps,
            (Some(docket), Some(cohort)) => (docket, cohort),
            _ => return sure(own),
        };
        match docket.case(row.trace, row.sealer, cohort, row.position) {
            Ok(case) if case.is_complete() => sure(&Outline { verdict: Verdict::Complete, ..*own }),
            Ok(case) if bounds.doubt.is_some() && case.may_change_doubt(own.suspects, own.is_near) => Admitted::Perhaps,
            Ok(_) => sure(&Outline { verdict: Verdict::Unverified, ..*own }),
            // If the rulings cannot be read, the trace's read says why.
            Err(_) => Admitted::Perhaps,
        }
    }
}
