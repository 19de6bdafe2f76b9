//! Findings as a revision lists them: named, in order, and with no more of one sort than a reader can use.

use backtrail_model::{Doubt, Gap, GapReason, HostId, RosterEntry, Text};
use backtrail_proof::MOST_LISTED;
use compact_str::format_compact;

use super::reasons::{Finding, LOST_RECORDS};
use crate::fleet::Fleet;

/// A revision lists at most this many gaps with the same host and reason.
const MOST_ALIKE: usize = 8;

/// The `stored` gaps still name a host that this coordinator has never known.
pub(super) fn gaps(findings: &[Finding], stored: &[Gap], fleet: &Fleet) -> Vec<Gap> {
    let is_loss = |found: &&Finding| {
        matches!(found.gap.broad_reason(), GapReason::Crashed | GapReason::Evicted | GapReason::Unreachable)
    };
    let mut blamed: Vec<HostId> = findings.iter().filter(is_loss).filter_map(|found| found.host).collect();
    blamed.sort_unstable();
    let is_listed = |found: &&Finding| {
        found.gap.reason != GapReason::Unverified || found.host.is_none_or(|host| blamed.binary_search(&host).is_err())
    };
    let stored_name = |id| stored.iter().filter_map(|gap| gap.host.as_ref()).find(|name| HostId::of(name) == id);
    let name = |id| {
        let name = fleet.get(id).map(|host| &host.info.name).or_else(|| stored_name(id));
        name.filter(|name| !RosterEntry::stands_for_many(name)).cloned()
    };
    let gap = |found: &Finding| Gap { host: found.host.and_then(name), ..found.gap.clone() };
    let mut all: Vec<Gap> = findings.iter().filter(is_listed).map(gap).collect();
    fn sort(gap: &Gap) -> (GapReason, Option<Doubt>, &Option<Text>) {
        (gap.reason, gap.cause, &gap.host)
    }
    all.sort_by(|a, b| (sort(a), a.parent_span).cmp(&(sort(b), b.parent_span)));
    all.dedup_by(|a, b| (sort(a), a.parent_span) == (sort(b), b.parent_span));
    let mut gaps = Vec::new();
    for same_cause in all.chunk_by(|a, b| (a.reason, a.cause) == (b.reason, b.cause)) {
        if same_cause[0].cause.is_some_and(|cause| cause != Doubt::NoCounts) && same_cause.len() > MOST_LISTED {
            gaps.push(crowd(same_cause));
        } else {
            same_cause.chunk_by(|a, b| a.host == b.host).for_each(|alike| list_alike(alike, &mut gaps));
        }
    }
    gaps.sort();
    gaps
}

/// A zone's worth of gaps in every trace would overload the tier just when it is needed, so one gap names them all.
fn crowd(doubts: &[Gap]) -> Gap {
    let names: Vec<&str> = doubts.iter().filter_map(|gap| gap.host.as_deref()).collect();
    let more = if names.len() < doubts.len() { ", and more" } else { "" };
    // Details that say by when a pool was lost sort by that time, and only the latest holds for every host.
    let latest = doubts.iter().map(|gap| &gap.detail).max().expect("a crowd is not empty");
    let is_mixed = doubts[0].cause == Some(Doubt::Evicted) && doubts.iter().any(|gap| gap.detail != latest);
    let latest = if is_mixed { LOST_RECORDS } else { latest };
    let detail = format_compact!("each of {} hosts {latest}: {}{more}", names.len(), names.join(", "));
    Gap { host: None, detail, ..doubts[0].clone() }
}

fn list_alike(alike: &[Gap], gaps: &mut Vec<Gap>) {
    // A gap that has a place in the tree says all that one without it would.
    let placed = &alike[usize::from(alike.len() > 1 && alike[0].parent_span == 0)..];
    gaps.extend(placed.iter().take(MOST_ALIKE).cloned());
    if let (Some(last), left @ 1..) = (gaps.last_mut(), placed.len().saturating_sub(MOST_ALIKE)) {
        last.detail = format_compact!("{} (and {left} more like it)", last.detail);
    }
}
