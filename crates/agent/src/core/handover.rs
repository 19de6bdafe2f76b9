//! When a trace that is pinned everywhere leaves a silent coordinator. See journal/one-rule-for-admission.md.
//!
//! No heir may seal such a trace until its wait for a first export is over, and a coordinator has seconds' worth of them. If each
//! stall moved them all, the tier would collect most traces twice.

use backtrail_model::Rank;

use super::Agent;
use super::backoff::LAST_CHANCE_MS;
use super::pin::Pin;

/// With the 700 ms that it takes to notice a silence, this outlasts a stall of 2 s.
const STALL_MS: u64 = 1_600;
/// A coordinator that is found silent this long after a trigger had first called the roll on every host.
const PINNED_AFTER_MS: u64 = 1_700;
/// A dead coordinator's spans are only on their hosts. So an error waits only if a silence has ended within this time, and
/// its heir is not at ease.
const STALLS_RECUR_MS: u64 = 30_000;

impl Agent {
    /// The host is about to leave, so none of its traces should wait any longer.
    pub fn hurry(&mut self) {
        if !std::mem::replace(&mut self.is_in_a_hurry, true) {
            self.pins.touch_all();
        }
    }

    fn pinned_after_ms(&self) -> u64 {
        PINNED_AFTER_MS + self.extra_beat_ms()
    }

    /// Whether a coordinator that is now out of touch had pinned the trace on every host, for all of its triggers here.
    pub(super) fn is_inherited(&self, hash: u64) -> bool {
        self.pins.get(hash).is_some_and(|pin| {
            let Some((asked, orphaned_ms)) = pin.asked.and_then(|it| Some((it, it.orphaned_ms?))) else { return false };
            let fired_ms = pin.pending.first().map_or(asked.since_ms, |first| first.since_ms);
            (orphaned_ms >= fired_ms + self.pinned_after_ms() && pin.pending.iter().all(|it| it.offered))
                && self.was_called(hash)
        })
    }

    /// The earliest time at which the pin is offered to `owner`, if that would take it over.
    pub(super) fn handover_ms(&self, hash: u64, pin: &Pin, owner: usize) -> Option<u64> {
        let former = usize::from(pin.offered?.link);
        let silent_ms = self.links[former].silent_since_ms().filter(|_| former != owner)?;
        let fired_ms = pin.pending.first()?.since_ms;
        let is_pinned = pin.subscription(former).is_some()
            && silent_ms >= fired_ms + self.pinned_after_ms()
            && self.was_called(hash);
        let have_stalled = self.links.iter().flat_map(|link| link.woke_ms).any(|ms| silent_ms < ms + STALLS_RECUR_MS);
        let can_wait = (pin.rank < Rank::Error || have_stalled && !self.links[owner].shares.is_at_ease)
            && (!self.is_in_a_hurry && self.pins.has_room_to_wait())
            && pin.pending.iter().all(|it| it.offered);
        (is_pinned && can_wait).then_some((silent_ms + STALL_MS).min(fired_ms + LAST_CHANCE_MS))
    }
}
