//! The offers that wait to be read, by rank and then oldest first.
//!
//! When a coordinator falls silent, agents offer all that they have pinned to another. If that one read it all in one turn,
//! it would fall silent too, and the two would pass the whole backlog back and forth for ever.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use backtrail_model::{Rank, TraceId};
use backtrail_wire::link::Offer;
use foldhash::HashMap;

/// Past this many in one part, the oldest of the lowest rank is put aside.
const MOST_WAITING: usize = 1 << 16;

/// `T` says where an offer came from.
#[derive(Debug)]
pub(crate) struct Offers<T> {
    by_rank: [VecDeque<(T, Box<Offer>)>; Rank::ALL.len()],
    /// How many of them have a trigger for each trace.
    triggers: HashMap<TraceId, u32>,
}

impl<T> Default for Offers<T> {
    fn default() -> Self {
        Self { by_rank: Default::default(), triggers: HashMap::default() }
    }
}

impl<T> Offers<T> {
    pub(crate) fn len(&self) -> usize {
        self.by_rank.iter().map(VecDeque::len).sum()
    }

    pub(crate) fn origins(&self) -> impl Iterator<Item = &T> {
        self.by_rank.iter().flatten().map(|(origin, _)| origin)
    }

    pub(crate) fn has_trigger_for(&self, trace: TraceId) -> bool {
        self.triggers.contains_key(&trace)
    }

    /// Returns the offer that has had to make room, which needs an answer.
    #[must_use]
    pub(crate) fn push(&mut self, origin: T, offer: Box<Offer>) -> Option<(T, Box<Offer>)> {
        let rank = offer.reason.trigger().map(|trigger| trigger.rank());
        if rank.is_some() {
            *self.triggers.entry(offer.trace).or_default() += 1;
        }
        self.by_rank[rank.unwrap_or(Rank::Slow) as usize].push_back((origin, offer));
        if self.len() > MOST_WAITING { self.pop_first_of(0..Rank::ALL.len()) } else { None }
    }

    pub(crate) fn pop(&mut self) -> Option<(T, Box<Offer>)> {
        self.pop_first_of((0..Rank::ALL.len()).rev())
    }

    fn pop_first_of(&mut self, mut ranks: impl Iterator<Item = usize>) -> Option<(T, Box<Offer>)> {
        let (origin, offer) = ranks.find_map(|rank| self.by_rank[rank].pop_front())?;
        if let (Some(_), Entry::Occupied(mut count)) = (offer.reason.trigger(), self.triggers.entry(offer.trace)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        Some((origin, offer))
    }
}

#[test]
fn a_flood_of_slow_offers_is_bounded_and_displaces_no_error() {
    use backtrail_model::{Class, Epoch, HostId, Trigger, TriggerId};
    use backtrail_wire::link::OfferReason;
    let mut offers = Offers::default();
    for number in 0..=2 * MOST_WAITING {
        let id = TriggerId { host: HostId(1), epoch: Epoch(1), sequence: 0 };
        let trigger = Trigger::new(id, if number == 0 { Class::Error } else { Class::Slow }, 0, 0);
        let (trace, reason) = ((number as u128).into(), OfferReason::Orphaned { trigger, cause: None });
        _ = offers.push(
            number,
            Box::new(Offer {
                trace,
                reason,
                waited_ms: 0,
                is_pinned: false,
                crumbs: Default::default(),
                made_at_ms: 0,
            }),
        );
    }
    assert_eq!((offers.len(), offers.triggers.len()), (MOST_WAITING, MOST_WAITING));
    assert!(offers.has_trigger_for(0.into()));
    assert_eq!([offers.pop().unwrap().0, offers.pop().unwrap().0], [0, MOST_WAITING + 2]);
    assert!(!offers.has_trigger_for(0.into()));
}
