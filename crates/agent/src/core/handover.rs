//! Spreads a failover in a storm over the wait for a first export.
//!
//! A coordinator that dies has six seconds of traces that are pinned everywhere, and that no heir may seal until their wait is
//! over. Each is offered only then. The heirs so get them at the rate at which they were fired, and a coordinator that was only
//! stalled keeps nearly all of its own. See journal/pacing-a-failover.md.
//!
//! Meanwhile each host has the only copy of its spans. So an error or a manual trigger waits only for a coordinator that answers.

use std::collections::VecDeque;

use backtrail_model::{Fingerprint, Rank};
use backtrail_wire::link::{Pace, RollCall};

use super::Agent;
use super::pin::Pin;

/// A coordinator that still answers gets this much longer, in which it usually stores the trace.
const LIVE_GRACE_MS: u64 = 1_600;
/// A host that was only asked gives the origin's offer this long to bring another ask.
const BYSTANDER_MS: u64 = 1_500;

/// The coordinator on this link has pinned the trace on every host.
#[derive(Clone, Copy, Debug)]
pub struct Paced {
    link: u16,
    wait_ms: u16,
}

/// The hashes of the traces that a link's rounds have named, each with its round, until every host has answered that.
pub type Named = VecDeque<(u64, u64)>;

impl Agent {
    #[inline]
    pub(super) fn note_named(&mut self, link: usize, call: &RollCall, called: Fingerprint) {
        if call.pace.is_some() {
            let hash = self.pool.log.matches(called).next().map(|(_, extent)| extent.hash);
            self.links[link].named.extend(hash.map(|hash| (call.round, hash)));
        }
    }

    pub(super) fn take_pace(&mut self, link: usize, call: &RollCall) {
        let Some(Pace { pinned_before, wait_ms }) = call.pace else { return };
        while let Some((_, hash)) = self.links[link].named.pop_front_if(|(round, _)| *round < pinned_before) {
            if let Some(pin) = self.pins.get_mut(hash).filter(|pin| pin.subscription(link).is_some()) {
                pin.paced = Some(Paced { link: link as u16, wait_ms });
            }
        }
    }

    /// The host is about to leave, so none of its traces should wait any longer.
    pub fn hurry(&mut self) {
        if !std::mem::replace(&mut self.is_in_a_hurry, true) {
            self.pins.touch_all();
        }
    }

    /// The earliest time at which the pin is offered to `owner`, if that would take it over.
    pub(super) fn handover_ms(&self, pin: &Pin, owner: usize) -> Option<u64> {
        let (Paced { link, wait_ms }, asked) = pin.paced.zip(pin.asked)?;
        let is_heir = usize::from(link) != owner && pin.subscription(owner).is_none();
        let can_wait = !self.is_in_a_hurry && self.pins.has_room_to_wait() && pin.pending.iter().all(|it| it.offered);
        let since_ms = pin.pending.first().map_or(asked.since_ms + BYSTANDER_MS, |it| it.since_ms.min(asked.since_ms));
        let grace_ms = match self.links[usize::from(link)].is_live() {
            true => LIVE_GRACE_MS,
            false if pin.rank >= Rank::Error => return None,
            false => 0,
        };
        (is_heir && can_wait).then_some(since_ms + u64::from(wait_ms) + grace_ms)
    }
}
