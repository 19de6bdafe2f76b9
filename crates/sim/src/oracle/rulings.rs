//! The revisions that rulings make.

use super::case::Case;
use super::{Check, Oracle, Revision};
use crate::agenda::Time;
use crate::store::Ruled;
use crate::truth::Truth;

impl Oracle {
    /// A gap that a ruling adds must be true when it is sent. The gaps that it leaves must name all that the seal lacks.
    pub fn ruled(&mut self, ruled: Ruled, author: usize, sent: Time, truth: &Truth, now: Time) {
        let Ruled { trace, gaps, is_called_complete } = ruled;
        if is_called_complete != gaps.is_empty() {
            self.report(Check::FalseComplete, trace, format!("its status disagrees with its gaps, {gaps:?}"));
        }
        let (Some(revisions), Some(trace)) = (self.revisions.get_mut(&trace), truth.trace(trace)) else { return };
        let base = revisions.last().expect("a ruling follows a seal").clone();
        let added = gaps.iter().filter(|gap| !base.gaps.contains(gap)).cloned().collect();

        revisions.push(Revision { sealer: author, sealed: sent, gaps: added, ..base.clone() });
        let case = Case { truth, trace, revisions };
        self.violations.extend(case.check_reasons().and(case.check_closed()).err());

        revisions.pop();
        revisions.push(Revision { is_ruled: true, committed: now, gaps, ..base });
        self.violations.extend(Case { truth, trace, revisions }.check_missing().err());
    }
}
