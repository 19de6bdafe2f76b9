//! Offers that are put off while their coordinator is full.
//!
//! A failover, a false silence and a refusal each make more offers, and an overload makes more of all three. So only a new
//! trigger, which has yet to be pinned on the other hosts, goes to a full coordinator at once.
//! See journal/collapse-after-a-failover.md.

use backtrail_model::{Class, Rank};
use backtrail_wire::link::MOVABLE_FOR_MS;

use super::links::{Link, Links};
use super::pin::Pin;

/// How long a pinned trace stays with a full coordinator that is silent or has no weight. An error can still be stored in time
/// if that coordinator has died.
const STAY_MS: u64 = 5_000;
const ERROR_STAY_MS: u64 = 1_500;
/// A host that was only asked gives the origin's offer this long to get through the queue. It is under the 15 s for which a
/// coordinator remembers a refusal.
const ORPHAN_MS: u64 = 12_000;
/// The wait between one host's offers of the same late work.
pub const FULL_RETRY_MS: u64 = 16_000;
/// A coordinator that was silent and has answered again counts as behind for this long.
const BEHIND_FOR_MS: u64 = 5_000;
/// It has this long to answer the offers that it had not read.
const CATCH_UP_MS: u64 = 2_000;
const MOST_DOUBLINGS: u8 = 3;
/// A trace that is offered this long after its trigger can still be stored in the promised 10 s.
pub const LAST_CHANCE_MS: u64 = 7_000;

/// When a wait ends that began at `since_ms`. An error's is cut short at its last chance, but not to under [`ERROR_STAY_MS`].
fn wait_ends_ms(pin: &Pin, since_ms: u64, wait_ms: u64) -> u64 {
    let own = pin.pending.iter().find(|pending| pending.class >= Class::Error).map(|pending| pending.since_ms);
    let fired_ms = own.or(pin.asked.map(|asked| asked.since_ms)).filter(|_| pin.rank >= Rank::Error);
    let left_ms = fired_ms.and_then(|fired_ms| (fired_ms + LAST_CHANCE_MS).checked_sub(since_ms));
    since_ms + left_ms.map_or(wait_ms, |left_ms| left_ms.max(ERROR_STAY_MS).min(wait_ms))
}

impl Link {
    /// A coordinator that is far behind cannot even say that it is full, so a recent silence counts too, unless it is at ease.
    pub fn is_overloaded(&self, now_ms: u64) -> bool {
        !self.shares.is_at_ease && (!self.shares.has_room() || self.was_behind(now_ms))
    }

    fn was_behind(&self, at_ms: u64) -> bool {
        !self.shares.is_at_ease && self.woke_ms.is_some_and(|woke_ms| at_ms < woke_ms + BEHIND_FOR_MS)
    }
}

impl Links {
    /// The earliest time at which the pin may be offered to `owner`, which is overloaded.
    pub(super) fn backoff_until_ms(&self, owner: usize, pin: &Pin, was_called: bool) -> Option<u64> {
        let is_bystander = pin.pending.is_empty() && !pin.late.is_origin;
        let orphaned_ms = pin.asked.and_then(|asked| asked.orphaned_ms).filter(|_| is_bystander);
        orphaned_ms
            .map(|since_ms| wait_ends_ms(pin, since_ms, ORPHAN_MS))
            .max(self.stays_until_ms(owner, pin, was_called))
    }

    /// Whether a silent coordinator is likely to wake and collect a trace that has moved, in a tier that has no time for that.
    /// A new owner with no weight may be cut off from the store, so then the silent one keeps the trace.
    pub(super) fn would_both_collect(&self, former: usize, owner: usize, now_ms: u64) -> bool {
        let (former, owner) = (&self[former], &self[owner]);
        let can_store = owner.weight > 0 || former.weight == 0;
        !former.is_live() && former.is_overloaded(now_ms) && owner.is_overloaded(now_ms) && can_store
    }

    /// A link loses nothing, so a coordinator that is only behind still has the pin's last offer.
    fn stays_until_ms(&self, owner: usize, pin: &Pin, was_called: bool) -> Option<u64> {
        let offered = pin.offered.filter(|_| pin.pending.iter().all(|pending| pending.offered))?;
        let place = usize::from(offered.link);
        if offered.answered && pin.subscription(place).is_none() {
            return None;
        }
        if place == owner {
            return self[place].woke_ms.filter(|&woke_ms| woke_ms > offered.at_ms).map(|woke_ms| woke_ms + CATCH_UP_MS);
        }
        let since_ms = self[place].in_doubt_since_ms()?.max(offered.at_ms);
        let is_young = pin.pending.first().is_some_and(|first| since_ms < first.since_ms + MOVABLE_FOR_MS);
        // A coordinator that showed no strain has more likely died.
        let is_sudden = !self[place].is_overloaded(since_ms);
        let stay_ms = if pin.rank >= Rank::Error || is_sudden { ERROR_STAY_MS } else { STAY_MS };
        let are_both_behind = self[place].was_behind(since_ms) && self[owner].was_behind(since_ms);
        (was_called || !is_young || are_both_behind).then_some(wait_ends_ms(
            pin,
            since_ms,
            stay_ms << offered.moves.min(MOST_DOUBLINGS),
        ))
    }
}
