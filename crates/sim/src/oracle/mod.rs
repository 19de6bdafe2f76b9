//! Judges a run against what really happened. It shares no logic with the coordinator: it knows every span that
//! was made and every fault, and never reads a trail.

mod progress;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use backtrail_model::record::records;
use backtrail_model::{Gap, Refusal, RefusalReason, TraceId};
use backtrail_wire::link::{Outcome, ToAgent, ToCoordinator};
pub use progress::Aftermath;
use verdict::Case;

use crate::agenda::Time;
use crate::store::{Commit, Spans};
use crate::truth::{Trace, Truth};

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    FalseComplete,
    HostNotNamed,
    WrongReason,
    /// The latest revision lacks work that its host kept, and either says `complete` or had no fault to excuse it.
    LateWorkLost,
    /// A gap in a run where nothing went wrong.
    NeedlessGap,
    PinnedLate,
    StoredLate,
    ForeignSpan,
    /// A revision was written twice.
    Rewritten,
    /// An agent was told that a trace is stored, and it is not.
    FalseAcknowledgement,
    UnflaggedStored,
    UnflaggedLeftHost,
    Ledger,
    NeedlessRefusal,
    /// A pin, a trigger or a collection outlasted the faults.
    NeverEnds,
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub check: Check,
    pub trace: Option<TraceId>,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: ", self.check)?;
        self.trace.iter().try_for_each(|trace| write!(f, "trace {trace}: "))?;
        f.write_str(&self.detail)
    }
}

pub struct Revision {
    pub sealer: usize,
    pub sealed: Time,
    pub committed: Time,
    pub spans: Spans,
    pub gaps: Vec<Gap>,
}

#[derive(Default)]
pub struct Oracle {
    pub revisions: BTreeMap<TraceId, Vec<Revision>>,
    /// When each host first had each trace pinned.
    pub pinned: BTreeMap<(TraceId, usize), Time>,
    /// Traces that some node said it had refused.
    pub refused: BTreeSet<TraceId>,
    pub store_was_full: BTreeSet<TraceId>,
    pub violations: Vec<Violation>,
}

impl Oracle {
    pub fn report(&mut self, check: Check, trace: impl Into<Option<TraceId>>, detail: impl Into<String>) {
        self.violations.push(Violation { check, trace: trace.into(), detail: detail.into() });
    }

    pub fn sent_up(&mut self, message: &ToCoordinator, truth: &Truth, now: Time) {
        match message {
            ToCoordinator::Piece(piece) => {
                let trace = records(&piece.records).flatten().next().map(|(record, _)| record.header.trace);
                if trace.and_then(|trace| truth.trace(trace)).is_some_and(|trace| trace.flagged > now) {
                    self.report(Check::UnflaggedLeftHost, trace, "its records were sent to a coordinator");
                }
            }
            ToCoordinator::Status { refusals, .. } => self.refused.extend(refusals.iter().map(|refusal| refusal.trace)),
            _ => {}
        }
    }

    /// A refusal on its way to the store.
    pub fn refuse(&mut self, refusal: &Refusal, truth: &Truth, now: Time) {
        self.refused.insert(refusal.trace);
        let is_held = |trace: &Trace| {
            trace
                .visits
                .iter()
                .any(|visit| !visit.exported && visit.begun < trace.flagged && truth.is_intact(visit, now))
        };
        if refusal.reason == RefusalReason::NotFound && truth.trace(refusal.trace).is_some_and(is_held) {
            self.report(Check::NeedlessRefusal, refusal.trace, "it was called not found, and a host holds it");
        }
    }

    pub fn sent_down(&mut self, message: &ToAgent) {
        match *message {
            ToAgent::Release { trace, outcome: Outcome::Refused { reason, .. }, .. } => {
                self.refused.insert(trace);
                self.store_was_full.extend((reason == RefusalReason::StoreFull).then_some(trace));
            }
            ToAgent::Release { trace, outcome: Outcome::Stored { .. } | Outcome::Closed, .. }
                if !self.revisions.contains_key(&trace) =>
            {
                self.report(Check::FalseAcknowledgement, trace, "a pin was released as stored");
            }
            _ => {}
        }
    }

    pub fn committed(&mut self, commit: Commit<'_>, sealer: usize, sealed: Time, truth: &Truth, now: Time) {
        let Commit { seal, mut spans } = commit;
        let Some(trace) = truth.trace(seal.trace) else {
            return self.report(Check::UnflaggedStored, seal.trace, "no request had this ID");
        };
        let revisions = self.revisions.entry(seal.trace).or_default();
        if revisions.len() != seal.base as usize {
            return self.report(Check::Rewritten, seal.trace, format!("revision {} was written again", seal.base + 1));
        }
        spans.extend(revisions.last().into_iter().flat_map(|base| &base.spans));
        revisions.push(Revision { sealer, sealed, committed: now, spans, gaps: seal.gaps.clone() });
        self.violations.extend(Case { truth, trace, revisions }.check().err());
    }
}
