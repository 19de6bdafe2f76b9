//! The evidence of a trace that has had a sequel.

use backtrail_model::TraceId;
use backtrail_pack::Evidence;

use crate::reader::Reader;
use crate::{Revision, Unavailable};

impl Reader {
    /// Joins the evidence of the last of these revisions to that with which each earlier stay ended.
    pub(crate) async fn with_earlier_stays(
        &self,
        trace: TraceId,
        revisions: &[Revision],
        mut evidence: Evidence,
    ) -> Result<Evidence, Unavailable> {
        for last in revisions.windows(2).rev().filter(|pair| pair[1].begins_sequel).map(|pair| &pair[0]) {
            let earlier = self.content(trace, last.seal).await?.evidence;
            let mut earlier = earlier.ok_or_else(|| Unavailable("a revision points at a chunk".into()))?;
            last.changes().for_each(|change| earlier.take_ruling(change));
            evidence = join(earlier, evidence);
        }
        Ok(evidence)
    }
}

/// The sequel's coordinator knew nothing of the earlier stay. So it closes none of that stay's gaps, and the trace keeps its title.
fn join(mut earlier: Evidence, sequel: Evidence) -> Evidence {
    let is_ruled = earlier.unruled_gaps.is_some() || sequel.unruled_gaps.is_some();
    earlier.unruled_gaps = is_ruled.then(|| [earlier.class_gaps(), sequel.class_gaps()].concat());
    let (headline, later) = (&mut earlier.headline, sequel.headline);
    if headline.spans == 0 {
        *headline = later;
    } else if later.spans > 0 {
        let start_unix_ns = later.start_unix_ns.saturating_sub_signed(later.clock_ahead_ns);
        let since_ns =
            start_unix_ns.saturating_sub(headline.start_unix_ns.saturating_sub_signed(headline.clock_ahead_ns));
        headline.duration_ns = headline.duration_ns.max(since_ns.saturating_add(later.duration_ns));
        headline.spans = headline.spans.saturating_add(later.spans);
        headline.hosts = headline.hosts.max(later.hosts);
        headline.cause = headline.cause.take().or(later.cause);
        // Either stay's calls may lead to a host in doubt.
        let calls = headline.open_calls.0.take().zip(later.open_calls.0);
        headline.open_calls.0 = calls.map(|(own, others)| own.into_iter().chain(others).collect());
    }
    earlier.gaps.extend(sequel.gaps);
    earlier.gaps.sort();
    earlier.gaps.dedup();
    earlier.trigger_count.merge(&sequel.trigger_count);
    let new: Vec<_> = sequel.triggers.into_iter().filter(|trigger| !earlier.triggers.contains(trigger)).collect();
    earlier.triggers.extend(new);
    Evidence { as_of_unix_us: sequel.as_of_unix_us, watched_until_unix_us: sequel.watched_until_unix_us, ..earlier }
}
