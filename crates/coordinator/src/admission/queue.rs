//! The traces that wait their turn, in one order: by class, then those that can still be in time, then in turns between
//! kinds. Related traces come after every class.
//!
//! A kind's traces go oldest first while all can be in time, so that a burst or a failover makes none late. Once one cannot, they go
//! newest first, so that only the excess is late.
//!
//! Refusal starts from the other end: the lowest class, a kind with at least its share of that class, then the ID's hash.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use backtrail_model::{Class, Rank, TraceId, Trigger};

use crate::time::{Instant, LONG_AGO, NEVER};

/// The last tenth of the room is shared out by the hash of the ID. Most refusals are then of new offers, which cost
/// nothing, and few are of traces that hosts have already pinned.
const RATIONED_SHARE: usize = 10;

/// Where a trace stands in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub class: Class,
    pub kind: u32,
    pub since: Instant,
}

/// A waiting trace's number in its backlog.
pub(crate) type Seat = usize;

impl Place {
    pub(crate) fn rank(self) -> Rank {
        Rank::of(self.class, self.kind >= Trigger::BASELINE)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Admit,
    /// Admit it, once this trace has been refused.
    Displace(Seat),
    Refuse,
}

#[derive(Debug, Default)]
struct Kinds {
    queues: BTreeMap<u32, BTreeSet<(Instant, Seat)>>,
    len: usize,
    /// The kinds that were last served, and last displaced from.
    served: u32,
    displaced: u32,
}

impl Kinds {
    fn in_turn_after(&self, kind: u32) -> impl Iterator<Item = (u32, &BTreeSet<(Instant, Seat)>)> {
        let later = self.queues.range((Bound::Excluded(kind), Bound::Unbounded));
        later.chain(self.queues.range(..=kind)).map(|(&kind, queue)| (kind, queue))
    }

    /// A trace of the next kind that has one from after `time`: the oldest if that came after `in_order_from`, or else the newest.
    fn next_newer_than(&mut self, time: Instant, in_order_from: Instant) -> Option<Seat> {
        let has_one =
            |(_, queue): &(u32, &BTreeSet<(Instant, Seat)>)| queue.last().is_some_and(|newest| newest.0 > time);
        let (kind, queue) = self.in_turn_after(self.served).find(has_one)?;
        let &(_, seat) = queue.first().filter(|oldest| oldest.0 > in_order_from).or(queue.last())?;
        self.served = kind;
        Some(seat)
    }

    fn has_its_share(&self, kind: u32) -> bool {
        self.queues.get(&kind).is_some_and(|queue| queue.len() >= self.len / self.queues.len())
    }
}

#[derive(Debug, Default)]
pub(crate) struct Queue([Kinds; Rank::ALL.len()]);

impl Queue {
    /// The traces of this rank and above.
    pub(crate) fn len_from(&self, lowest: Rank) -> usize {
        self.0[lowest as usize..].iter().map(|kinds| kinds.len).sum()
    }

    pub(crate) fn push(&mut self, place: Place, seat: Seat) {
        let kinds = &mut self.0[place.rank() as usize];
        let is_new = kinds.queues.entry(place.kind).or_default().insert((place.since, seat));
        assert!(is_new, "a trace is queued once");
        kinds.len += 1;
    }

    pub(crate) fn remove(&mut self, place: Place, seat: Seat) {
        let kinds = &mut self.0[place.rank() as usize];
        let queue = kinds.queues.get_mut(&place.kind).expect("a queued trace's kind is listed");
        assert!(queue.remove(&(place.since, seat)), "the trace was queued");
        if queue.is_empty() {
            kinds.queues.remove(&place.kind);
        }
        kinds.len -= 1;
    }

    /// The trace whose turn it is, unless its rank is under `lowest`. The caller removes it. Only traces from after `in_time_from`
    /// can be in time. Where `are_too_many` slow traces wait, the newest goes first, since one that begins at once needs no hold.
    pub(crate) fn next(&mut self, lowest: Rank, in_time_from: Instant, are_too_many: bool) -> Option<Seat> {
        let in_order_from = if are_too_many && self.len_from(Rank::Error) == 0 { NEVER } else { in_time_from };
        let kinds = self.0[lowest as usize..].iter_mut().rfind(|kinds| kinds.len > 0)?;
        kinds.next_newer_than(in_time_from, in_order_from).or_else(|| kinds.next_newer_than(LONG_AGO, NEVER))
    }

    /// The traces of this rank or lower that began to wait in that time.
    pub(crate) fn overdue(&self, highest: Rank, since: Range<Instant>) -> Vec<Seat> {
        let queues = self.0[..=highest as usize].iter().flat_map(|kinds| kinds.queues.values());
        queues.flat_map(|queue| queue.range((since.start, 0)..(since.end, 0))).map(|&(_, seat)| seat).collect()
    }

    /// The trace of any rank that has waited longest, and since when.
    pub(crate) fn oldest(&self) -> Option<(Instant, Seat)> {
        self.0.iter().flat_map(|kinds| kinds.queues.values()).filter_map(|queue| queue.first().copied()).min()
    }

    /// The same among the traces of one kind.
    pub(crate) fn oldest_of(&self, rank: Rank, kind: u32) -> Option<(Instant, Seat)> {
        self.0[rank as usize].queues.get(&kind)?.first().copied()
    }

    /// Decides on a new trace, when `free` of `room` places are left.
    pub(crate) fn admit(&mut self, trace: TraceId, place: Place, free: usize, room: usize) -> Admission {
        let rationed = room.div_ceil(RATIONED_SHARE);
        if free >= rationed {
            return Admission::Admit;
        }
        let rank = place.rank() as usize;
        let lowest = self.0.iter().position(|kinds| kinds.len > 0).filter(|&lowest| lowest <= rank);
        match lowest.filter(|&lowest| lowest < rank || !self.0[lowest].has_its_share(place.kind)) {
            None if usize::from(trace.shed_rank()) * rationed < free << 16 => Admission::Admit,
            None => Admission::Refuse,
            Some(_) if free > 0 => Admission::Admit,
            Some(lowest) => {
                let kinds = &mut self.0[lowest];
                let victim = kinds.in_turn_after(kinds.displaced).find(|&(kind, _)| kinds.has_its_share(kind));
                let (kind, queue) = victim.expect("some kind has at least the mean");
                let &(_, oldest) = queue.first().expect("no kind's queue is empty");
                kinds.displaced = kind;
                Admission::Displace(oldest)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::time::{DEADLINE, Micros};

    const ROOM: usize = 1000;

    /// Offers each (class, kind, traces a step) for 2,000 steps of 100 ms and serves ten a step. Returns for each how many were
    /// served in their own step, and how many were refused.
    fn run(demand: &[(Class, u32, u64)]) -> Vec<(u64, u64)> {
        let (mut queue, mut places, mut counts) =
            (Queue::default(), Vec::<(Place, usize)>::new(), vec![(0, 0); demand.len()]);
        for since in (0..2000).map(|step| Instant::START + step * crate::admission::PERIOD) {
            for (source, &(class, kind, count)) in demand.iter().enumerate() {
                for _ in 0..count {
                    let (place, seat) = (Place { class, kind, since }, places.len());
                    places.push((place, source));
                    match queue.admit((seat as u128 + 1).into(), place, ROOM - queue.len_from(Rank::Related), ROOM) {
                        Admission::Admit => queue.push(place, seat),
                        Admission::Refuse => counts[source].1 += 1,
                        Admission::Displace(victim) => {
                            queue.remove(places[victim].0, victim);
                            counts[places[victim].1].1 += 1;
                            queue.push(place, seat);
                        }
                    }
                }
            }
            for _ in 0..10 {
                let Some(seat) = queue.next(Rank::Related, since - DEADLINE, true) else { break };
                let (place, source) = places[seat];
                queue.remove(place, seat);
                counts[source].0 += u64::from(place.since == since);
            }
        }
        counts
    }

    #[test]
    fn slow_traces_are_refused_before_any_error() {
        let counts = run(&[(Class::Slow, 1, 20), (Class::Error, 2, 8)]);
        assert_eq!(counts[1], (16_000, 0));
        assert!(counts[0].1 >= 36_000 - ROOM as u64);
    }

    #[test]
    fn related_traces_are_delayed_and_refused_before_any_slow_one() {
        let counts = run(&[(Class::Slow, Trigger::RELATED, 5), (Class::Slow, 1, 9)]);
        assert_eq!(counts[1], (18_000, 0));
        assert!(counts[0].1 >= 8_000 - ROOM as u64);
    }

    #[test]
    fn a_rare_error_is_neither_delayed_nor_refused_by_a_flood_of_another() {
        let counts = run(&[(Class::Error, 1, 100), (Class::Error, 2, 1), (Class::Slow, 3, 5)]);
        assert_eq!(counts[1], (2000, 0));
        assert_eq!(counts[2].0, 0);
    }

    #[test]
    fn an_error_goes_before_a_slow_trace_however_long_it_has_waited() {
        for now in [DEADLINE - Micros(1), DEADLINE, 3 * DEADLINE].map(|age| Instant::START + age) {
            let mut queue = Queue::default();
            queue.push(Place { class: Class::Error, kind: 1, since: Instant::START }, 0);
            queue.push(Place { class: Class::Slow, kind: 1, since: Instant::START + DEADLINE / 2 }, 1);
            assert_eq!(queue.next(Rank::Related, now - DEADLINE, true), Some(0));
            assert_eq!(queue.next(Rank::Error, now - DEADLINE, true), Some(0));
        }
    }

    #[test]
    fn a_burst_of_errors_that_can_all_be_in_time_is_not_overtaken_by_later_ones() {
        let mut queue = Queue::default();
        (0..3).for_each(|seat| queue.push(Place { class: Class::Error, kind: 1, since: Instant(seat as i64) }, seat));
        assert_eq!(queue.next(Rank::Related, Instant::START - Micros(1), true), Some(0));
        assert_eq!(queue.next(Rank::Related, Instant::START, true), Some(2));
    }

    #[test]
    fn most_of_what_is_served_under_overload_is_fresh() {
        let [(fresh, _)] = run(&[(Class::Error, 1, 30)])[..] else { panic!() };
        assert!(fresh > 16_000, "{fresh} of 20,000");
    }
}
