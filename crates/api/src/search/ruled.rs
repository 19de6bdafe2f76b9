//! Verdicts as rulings have left them. A row has its seal's own verdict, and a ruling writes no row.
//!
//! Rulings turn `complete` into `unverified` and back, and never touch `partial`.

use backtrail_pack::Verdict;

use super::Bounds;
use super::index::View;
use super::segment::Row;

/// Whether a row is within a search's bounds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admitted {
    No,
    /// A ruling on one of its trace's earlier seals may have changed its verdict, so only a read can tell.
    Perhaps,
    Yes,
}

impl View {
    /// The bounds that hold for the seals' own outlines, and so for the term index.
    pub(super) fn unruled(&self, bounds: &Bounds) -> Bounds {
        let verdict = bounds.verdict.filter(|&verdict| verdict == Verdict::Partial || self.docket.is_none());
        Bounds { verdict, ..bounds.clone() }
    }

    #[inline]
    pub(super) fn admits(&self, bounds: &Bounds, row: &Row) -> Admitted {
        let sure = |is_admitted| if is_admitted { Admitted::Yes } else { Admitted::No };
        let may_differ = |wanted| wanted != Verdict::Partial && row.outline.verdict != Verdict::Partial;
        let Some((docket, wanted)) = self.docket.as_ref().zip(bounds.verdict.filter(|&it| may_differ(it))) else {
            return sure(bounds.admit(&row.outline));
        };
        if !bounds.admit(&backtrail_pack::Outline { verdict: wanted, ..row.outline }) {
            return Admitted::No;
        }
        match row.cohort {
            _ if row.revision > 1 => Admitted::Perhaps,
            // If the rulings cannot be read, the trace's read says why.
            Some(cohort) => docket
                .case(row.trace, row.sealer, cohort, row.position)
                .map_or(Admitted::Perhaps, |case| sure(case.is_complete() == (wanted == Verdict::Complete))),
            None => sure(row.outline.verdict == wanted),
        }
    }
}
