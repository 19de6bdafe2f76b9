//! Why a pin exists, and when it must next be looked at.

use super::{Asked, Pin, Subscription};

/// A link loses nothing, and pings find a dead coordinator, so one that is live and has not answered is most likely
/// behind. A repeat only adds to its queue, and the wait for the next doubles.
const FIRST_RETRY_MS: u64 = 2_000;
const MOST_DOUBLINGS: u8 = 3;
/// A slow coordinator gets this long to finish a trace that should leave it, which is then offered to another. Nine
/// traces in ten of a healthy storm are stored sooner, and the other has 1.3 s left to pin this one.
const MOVE_AFTER_MS: u64 = 700;
/// A trigger that its coordinator has not answered after this long also goes to another, whatever that one's weight,
/// which has a second left to pin the trace.
const SECOND_OFFER_MS: u64 = 1_000;
/// A host that was only asked gives the trace's origin this long to offer it to another coordinator.
const ORPHAN_MS: u64 = 2_000;
/// It gives a coordinator that has the trace in its queue this long to ask for it.
const QUEUED_ORPHAN_MS: u64 = 10_000;

/// A pin can have several reasons to exist at once. Its phase is the first of these that holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// A trigger that fired here is in no revision yet. The pin is always on offer.
    Flagged,
    /// A live coordinator subscribes to it, and will release it.
    Collected,
    /// Its subscribers have vanished. It is offered at [`Timer::Orphan`].
    Orphaned,
    /// It waits its turn at a coordinator, and is not stored. It ends at [`Timer::Hold`].
    Held,
    /// It has records that no revision is known to have. It is offered at [`Timer::LateWork`].
    Unstored,
    /// A visit is running, or a silent subscriber may wake. Nothing is due.
    Idle,
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    Orphan,
    Hold,
    /// A visit that is running is offered only at this interval.
    LateWork {
        running_interval_ms: Option<u64>,
    },
    /// An offer with no answer is repeated.
    Retry,
    /// An offer leaves a coordinator that is slow.
    Move,
    /// A trigger that no coordinator has heeded goes to a second one.
    SecondOffer,
}

impl Pin {
    pub fn phase(&self, has_live_subscriber: bool, is_running: impl FnOnce() -> bool) -> Phase {
        match self {
            Self { pending, .. } if !pending.is_empty() => Phase::Flagged,
            _ if has_live_subscriber => Phase::Collected,
            Self { asked: Some(_), .. } => Phase::Orphaned,
            Self { held: Some(_), revisions, .. } if !revisions.may_exist => Phase::Held,
            Self { ending: true, revisions, .. } if !revisions.may_exist => Phase::Over,
            Self { revisions, .. } if revisions.unstored => Phase::Unstored,
            Self { subscriptions, .. } if !subscriptions.is_empty() || is_running() => Phase::Idle,
            _ => Phase::Over,
        }
    }

    /// When a timer ends, if it is running.
    pub fn due_ms(&self, timer: Timer) -> Option<u64> {
        match timer {
            Timer::Orphan => {
                // A subscriber that is only silent may be about to seal the trace.
                let is_own = self.late.is_origin && self.subscriptions.is_empty();
                let Asked { orphaned_ms, queued_ms, .. } = self.asked?;
                Some(orphaned_ms? + if is_own { 0 } else { ORPHAN_MS })
                    .max((queued_ms > 0).then_some(queued_ms + QUEUED_ORPHAN_MS))
            }
            Timer::Hold => Some(self.held?.until_ms),
            Timer::LateWork { running_interval_ms } => {
                // Retries of a trace that no coordinator knows end after half a minute, running or not.
                let rest = self.late.released_ms.zip(running_interval_ms).filter(|_| self.late.denials == 0);
                Some(self.late.not_before_ms.max(rest.map_or(0, |(since_ms, interval_ms)| since_ms + interval_ms)))
            }
            Timer::Retry => {
                let offered = self.offered.filter(|offered| !offered.answered)?;
                Some(offered.at_ms + (FIRST_RETRY_MS << offered.repeats.min(MOST_DOUBLINGS)))
            }
            Timer::Move => Some(self.offered?.at_ms + MOVE_AFTER_MS),
            Timer::SecondOffer => {
                Some(self.pending.first().filter(|_| self.asked.is_none())?.since_ms + SECOND_OFFER_MS)
            }
        }
    }

    /// What holds whenever a pin is reviewed.
    pub fn check(&self) {
        let ranks = self.pending.iter().map(|pending| pending.cause.rank(pending.class));
        assert!(ranks.max() <= Some(self.rank), "a pin has the rank of its highest trigger");
        assert!(!self.ending || self.is_late_work(), "a trigger or an ask keeps a pin from ending");
        assert!(self.listing.charge as usize >= Self::BASE_CHARGE, "every pin has its share of the journal");
        for (place, subscription) in self.subscriptions.iter().enumerate() {
            assert_eq!(self.subscription(subscription.link.into()), Some(place), "a link subscribes once");
            assert!(
                subscription.ticket != Subscription::QUEUED || subscription.sent == 0,
                "a queued trace is sent nothing"
            );
        }
    }
}
