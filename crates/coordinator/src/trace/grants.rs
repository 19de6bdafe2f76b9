//! What a trace counts for in the limit on work in hand, and how the streams of a large one get more of it.

use std::cmp::Reverse;

use backtrail_wire::link::{MAX_PIECE_BYTES, ToAgent};

use super::collection::{Charge, Collection};
use super::walk::Stream;
use super::{Common, Next, Shared};
use crate::admission::{Precedence, Reservation};
use crate::fleet::Fleet;
use crate::time::Instant;

/// The record bytes that a host may send for the asking. Nearly every piece fits, and so takes one round trip.
pub(super) const FIRST_ALLOWANCE: u64 = 2 * MAX_PIECE_BYTES as u64;

impl Stream {
    /// The bytes that it has and may send.
    fn granted(&self) -> u64 {
        self.left.min(self.allowed.saturating_sub(self.received))
    }

    fn wants(&self, fleet: &Fleet) -> u64 {
        if self.allowed > 0 && self.is_subscribed(fleet) { self.left - self.granted() } else { 0 }
    }
}

impl Collection {
    /// A trace counts from its first ask to its seal, as a usual trace until it proves larger. One that only waits for its request
    /// or for a silent host takes nothing from this coordinator, and counts for nothing. Nor does a silent host's unused
    /// allowance, which would keep a live host from ever getting its grant.
    pub(crate) fn due_charge(&self, next: &Next, usual_bytes: u64, Common { fleet, now, .. }: &Common) -> Charge {
        let is_flowing = |stream: &&Stream| {
            stream.left > 0 && stream.is_subscribed(fleet) && !fleet.is_silent(&fleet[stream.host], *now)
        };
        let granted =
            if self.schedule.is_pulling { self.walk.iter().filter(is_flowing).map(Stream::granted).sum() } else { 0 };
        let bulk = granted + self.spool.on_its_way();
        let own = match next {
            Next::Wait(_) | Next::Settle(_) => 0,
            _ if self.phase.is_committing() => 0,
            _ => usual_bytes.max(self.spool.buffered),
        };
        Charge { all: own + bulk, bulk }
    }

    /// The memory that a wide request needs for its facts. Those to come are taken to be as dense as those that have come.
    pub(crate) fn reservation(&self, since: Instant) -> Option<Reservation> {
        let (received, left) =
            self.walk.iter().fold((0, 0), |sum, it| (sum.0 + it.received, it.left.saturating_add(sum.1)));
        let facts = self.evidence.facts.len() + self.evidence.unread.len();
        let all = facts as f64 * (1.0 + left as f64 / received.max(1) as f64);
        let (has_more, rank) = (left > 0 && self.phase.is_collecting(), Reverse(self.triggers.rank()));
        let precedence = Precedence { has_more, rank, since, ticket: self.attempt.ticket };
        Reservation::for_facts(all as u64, precedence)
    }

    pub(crate) fn wants_grant(&self, fleet: &Fleet) -> bool {
        self.schedule.is_pulling && self.walk.iter().any(|stream| stream.wants(fleet) > 0)
    }

    /// Shares out about `room` bytes between its streams, and at least one piece. Returns what it has granted.
    pub(crate) fn grant(&mut self, room: u64, shared: &mut Shared) -> u64 {
        let fleet = &shared.common().fleet;
        let mut streams: Vec<&mut Stream> = self.walk.iter_mut().filter(|stream| stream.wants(fleet) > 0).collect();
        streams.sort_by_key(|stream| stream.granted());
        let (share, mut granted) = ((room / streams.len().max(1) as u64).max(MAX_PIECE_BYTES as u64), 0);
        for stream in streams {
            let (wanted, before) = (stream.wants(fleet), stream.granted());
            // A request that is still running will soon have more.
            let more = if wanted <= share { wanted + FIRST_ALLOWANCE } else { share };
            stream.allowed = stream.received + before + more;
            granted += stream.granted() - before;
            let (trace, ticket, allowance) = (self.trace, self.attempt.ticket, stream.allowed);
            shared.send(stream.host, ToAgent::Allow { trace, ticket, allowance });
            if granted >= room {
                break;
            }
        }
        granted
    }
}
