//! A verdict: what a trace lacks, and what its open edges need from a roll call.

use backtrail_model::{Gap, GapReason, Text};

use crate::evidence::VisitId;
use crate::fleet::{Fleet, HostIndex};
use crate::roll::Audience;
use crate::time::{LONG_AGO, NEVER, Time};

/// A revision lists at most this many gaps with the same host and reason.
const GAPS_PER_HOST_AND_REASON: usize = 8;

/// One thing missing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Finding {
    pub host: Option<HostIndex>,
    pub reason: GapReason,
    pub parent_span: u64,
    pub detail: Text,
    /// It may be filled until then.
    pub hope_until: Time,
    /// Until then, its host's silence may be no more than a stalled link.
    pub stalled_until: Time,
}

/// What the open edges need from a roll call.
#[derive(Debug, Default)]
pub(crate) struct Openings {
    /// The hosts to ask.
    pub audience: Audience,
    /// The hosts whose silence or losses leave the trace unverified.
    pub suspects: Audience,
    /// Receivers may still begin, so hosts should watch for them.
    pub expects_more: bool,
    /// Every open call is settled.
    pub is_settled: bool,
    /// The longest that an SDK may hold a span that belongs here.
    pub export_delay: Time,
    pub signature: Signature,
}

/// Changes whenever what is open does, so that an earlier roll call is known not to cover it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Signature {
    /// A hash of the open edges.
    pub edges: u64,
    /// A hash of the parents that nothing accounts for.
    pub parents: u64,
    /// Some host's missing records may be calls.
    pub has_hidden_calls: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Verdict {
    pub findings: Vec<Finding>,
    pub openings: Openings,
    pub has_outside_parent: bool,
    pub has_root: bool,
    /// The entry visit is missing, and may not be a parent from outside, so the trace's age is not known.
    pub has_lost_entry: bool,
    /// A trail shows that a caller is missing, and does not say where it ran.
    pub has_nameless_caller: bool,
    /// A visit that has not ended: the entry, if that is one.
    pub running: Option<VisitId>,
    /// One of the silent hosts that are too many to list.
    pub one_of_crowd: Option<HostIndex>,
}

impl Finding {
    /// Whether it stands only because its host does not answer.
    pub(crate) fn is_for_silence(&self) -> bool {
        let has_limit = self.hope_until != LONG_AGO && self.hope_until != NEVER;
        self.reason == GapReason::Unreachable || (self.reason == GapReason::Unverified && has_limit)
    }
}

impl Verdict {
    pub(crate) fn add(&mut self, host: Option<HostIndex>, reason: GapReason, detail: &'static str) -> &mut Finding {
        let detail = Text::const_new(detail);
        self.findings.push(Finding {
            host,
            reason,
            parent_span: 0,
            detail,
            hope_until: LONG_AGO,
            stalled_until: LONG_AGO,
        });
        self.findings.last_mut().expect("just pushed")
    }

    pub(crate) fn has(&self, reason: GapReason) -> bool {
        self.findings.iter().any(|finding| finding.reason == reason)
    }

    /// Sorted hosts that some finding names.
    pub(crate) fn blamed(&self) -> Vec<HostIndex> {
        let mut hosts: Vec<HostIndex> = self.findings.iter().filter_map(|finding| finding.host).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    pub(crate) fn hope_until(&self) -> Time {
        self.findings.iter().map(|finding| finding.hope_until).max().unwrap_or(LONG_AGO)
    }

    pub(crate) fn gaps(&self, fleet: &Fleet) -> Vec<Gap> {
        let mut findings: Vec<&Finding> = self.findings.iter().collect();
        findings.sort_unstable();
        findings.dedup_by(|a, b| {
            (a.host, a.reason, a.parent_span) == (b.host, b.reason, b.parent_span)
                && (a.host.is_some() || a.reason != GapReason::Unverified || a.detail == b.detail)
        });
        let mut gaps = Vec::new();
        for alike in findings.chunk_by(|a, b| (a.host, a.reason) == (b.host, b.reason)) {
            // A gap that has a place in the tree says all that one without it would.
            let placed = &alike[usize::from(alike[0].parent_span == 0 && alike[alike.len() - 1].parent_span != 0)..];
            gaps.extend(placed.iter().take(GAPS_PER_HOST_AND_REASON).map(|finding| Gap {
                host: finding.host.map(|host| fleet[host].info.name.clone()),
                reason: finding.reason,
                cause: None,
                detail: finding.detail.clone(),
                parent_span: finding.parent_span,
            }));
            if let (Some(last), left @ 1..) = (gaps.last_mut(), placed.len().saturating_sub(GAPS_PER_HOST_AND_REASON)) {
                last.detail = compact_str::format_compact!("{} (and {left} more like it)", last.detail);
            }
        }
        gaps.sort();
        gaps
    }
}
