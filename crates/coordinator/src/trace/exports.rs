//! The wait for a stock SDK that has never exported, which its host therefore knows nothing of.
//!
//! Such an SDK may have sent a reply with no trail, or have made a missing parent span that has no mark. Only a roll call
//! after its first export can rule it out. A seal that cannot wait for that says so, and a later revision settles it.

use backtrail_model::{Gap, GapReason};
use backtrail_proof::{FRESH, Obligation, Verdict};

use super::collection::Collection;
use super::{Common, Shared};
use crate::ids::PARTS;
use crate::time::{LONG_AGO, Time, millis};

/// A wait that would pass the last call ends this long before it, so that its roll call can stand in for a stalled one.
const MARGIN: Time = millis(400);
/// Traces wait only while less than one in this many parts of the memory, and of the room for traces, is in use.
const WAITING_SHARE: usize = 4;

/// One sixth of the export delay is slack: the default allows 6 s for SDKs that hold a span for 5.
fn least_delay(common: &Common) -> Time {
    common.settings.export_delay.as_micros() as Time * 5 / 6
}

impl Collection {
    /// By when such an SDK had ended a span of the request, unless a stored revision has ruled one out.
    fn stock_span_ended_by(&self, verdict: &Verdict, common: &Common) -> Option<Time> {
        let gaps = self.stored_gaps();
        let was_partial = gaps.iter().any(|gap| gap.reason != GapReason::Unverified);
        let is_unsettled = was_partial || gaps.iter().any(Gap::awaits_export);
        let stored_at = self.base.as_ref().filter(|_| is_unsettled).map(|base| base.changed_at);
        let replied_at = verdict.plain_reply_layer.and_then(|layer| match layer {
            FRESH => self.plain_reply_at.max(stored_at),
            _ => stored_at,
        });
        // A caller's span ends just after the visit that it called.
        let returned_at = |&(id, layer)| {
            let stream = common.fleet.find(id).and_then(|index| self.walk.get(index));
            let may_be_new = was_partial || layer == FRESH;
            stream.filter(|_| may_be_new).and_then(|stream| stream.newest_at).max(stored_at)
        };
        let ended_by = verdict.called_by_strangers.iter().map(returned_at).fold(replied_at, Option::max);
        ended_by.filter(|_| !common.settings.export_delay.is_zero())
    }

    /// Until when the seal waits before the roll call that is to rule such an SDK out.
    pub(super) fn export_wait_ends(&self, verdict: &Verdict, last_call: Time, common: &Common) -> Time {
        let Some(ended_by) = self.stock_span_ended_by(verdict, common).filter(|_| !self.skips_export_wait) else {
            return LONG_AGO;
        };
        let latest = (ended_by + least_delay(common)).clamp(last_call - MARGIN, last_call);
        (ended_by + common.settings.export_delay.as_micros() as Time).min(latest)
    }

    /// Traces that only wait must leave room for new ones: in their hosts' pins, and in this coordinator's memory and table.
    pub(super) fn has_room_to_wait(&self, shared: &Shared) -> bool {
        let (settings, stats, shares) = (&shared.settings, &shared.stats, (PARTS * WAITING_SHARE) as u64);
        stats.held_bytes < settings.memory / shares
            && stats.traces < settings.max_traces as u64 / shares
            && !self.walk.iter().any(|stream| shared.fleet[stream.host].is_short_of_pins)
    }

    /// What the trace owes if its search ended too soon for that.
    pub(super) fn first_export_owed(&self, verdict: &Verdict, common: &Common) -> Option<Obligation> {
        let exported_by = self.stock_span_ended_by(verdict, common)? + least_delay(common);
        (verdict.search.as_ref()?.until < exported_by).then_some(Obligation::FirstExport)
    }
}
