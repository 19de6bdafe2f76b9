//! Joining a folder's segments into one log with consecutive indexes, when the log is opened.
//!
//! Damage can hide the IDs of some entries. A replica that has others in its group cuts its log there, and gets the rest
//! from them, as it would with an old disk. A group's only replica keeps every intact record, and guesses those IDs.

use std::collections::VecDeque;
use std::io;
use std::path::Path;

use openraft::LogIdOptionExt;

use super::log::Base;
use super::record::PAGE;
use super::segment::{self, Segment};
use crate::raft::LogId;

/// Whose log it is.
#[derive(Clone, Copy, Debug)]
pub struct Holder {
    pub node: u64,
    /// By the layout. The log's own word for that may be in the very entry that is damaged.
    pub is_sole_member: bool,
}

/// The closed segments that follow the base. `mark` was both committed and durable.
///
/// Nothing is changed until every file has been read, so a read that fails costs nothing.
pub fn load(dir: &Path, base: &Base, mark: Option<LogId>, holder: Option<Holder>) -> io::Result<VecDeque<Segment>> {
    let mut found = find(dir, mark.index())?;
    let memberships = found.iter().flat_map(|segment| &segment.memberships).chain([&base.membership]);
    let newest = memberships.max_by_key(|membership| membership.log_id().index());
    let is_alone = holder.is_some_and(|holder| {
        holder.is_sole_member || newest.is_some_and(|newest| newest.nodes().map(|(id, _)| *id).eq([holder.node]))
    });
    if is_alone && mark.is_none() {
        found = find_unmarked(dir, base.last)?;
    }
    // A snapshot from another replica can end among entries that never committed. None of those follows it.
    let conflicts = |segment: &Segment| {
        let last = base.last.filter(|last| (segment.first..segment.next()).contains(&last.index));
        last.is_some_and(|last| segment.log_id(last.index) != last)
    };

    let (mut chain, mut last, mut is_cut) = (VecDeque::new(), base.last, !is_alone && found.iter().any(conflicts));
    for mut segment in found {
        let next = last.next_index();
        if let Some(index) = segment.guessed_from.filter(|_| !is_alone && segment.next() > next) {
            tracing::warn!(dir = %dir.display(), index, "the log is damaged; it will get the rest from other replicas");
            segment.cut(index);
        }
        if segment.next() <= next.max(segment.first) {
            segment::remove(dir, segment.first)?;
            continue;
        }
        if is_alone && segment.first > next {
            let leader = last.unwrap_or(segment.log_id(segment.first));
            chain.push_back(Segment::missing(next..segment.first, leader, segment.newest_unix_us));
        } else if is_cut || segment.first > next || (segment.first < next && !chain.is_empty()) {
            tracing::warn!(dir = %dir.display(), segment.first, "dropping a segment that does not follow the log");
            segment::remove(dir, segment.first)?;
            is_cut = true;
            continue;
        }
        if !segment.is_closed {
            segment.close(dir)?;
        }
        last = Some(segment.log_id(segment.next() - 1));
        chain.push_back(segment);
    }
    if let Some(mark) = mark.filter(|mark| is_alone && mark.index >= last.next_index()) {
        chain.push_back(Segment::missing(last.next_index()..mark.index + 1, mark, 0));
    }
    Ok(chain)
}

/// Every segment in the folder. Records up to `trusted` are not torn.
pub(super) fn find(dir: &Path, trusted: Option<u64>) -> io::Result<Vec<Segment>> {
    let firsts = segment::list(dir)?;
    let ends = firsts.iter().skip(1).copied().chain([u64::MAX]);
    firsts.iter().zip(ends).map(|(&first, end)| Segment::load(dir, first..end, trusted)).collect()
}

/// Every segment of a log that has lost its mark. Any record may have been acknowledged, so none passes for torn, and
/// bytes that follow the last readable one are a hole.
fn find_unmarked(dir: &Path, base_last: Option<LogId>) -> io::Result<Vec<Segment>> {
    let mut found = find(dir, Some(u64::MAX))?;
    let leader = found.iter().flat_map(Segment::leaders).last().copied().or(base_last);
    if let Some((last, leader)) = found.last_mut().filter(|last| !last.is_closed).zip(leader) {
        let rest = segment::path(dir, last.first).metadata()?.len().saturating_sub(last.len());
        if rest > 0 {
            last.push_holes(leader, last.next() + 1, (rest as usize).div_ceil(PAGE), false);
        }
    }
    Ok(found)
}
